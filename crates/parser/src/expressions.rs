//! The expressions that `sqlparser` reads differently from PostgreSQL, or not at all. Its parser
//! offers each operand and each operator here first.

use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;

use crate::ast::{self, DataType, DateTimeField, Expr, TrimWhereField, UnaryOperator};

/// On `sqlparser`'s scale: of every operator without a rank of its own, which is just below `+`.
const OTHER_OPERATOR: u8 = 70;
/// Above `^`, `AT TIME ZONE` and `COLLATE`, and below `[]` and `::`.
const SIGN: u8 = 125;

type Parsed = Result<Expr, ParserError>;

pub fn keyword(token: &Token) -> Option<Keyword> {
    if let Token::Word(word) = token { Some(word.keyword) } else { None }
}

pub fn is_string(token: &Token) -> bool {
    matches!(
        token,
        Token::SingleQuotedString(_)
            | Token::EscapedStringLiteral(_)
            | Token::UnicodeStringLiteral(_)
            | Token::DollarQuotedString(_)
    )
}

/// How tightly the next token binds as an infix operator, where `sqlparser` would be wrong.
pub fn precedence(parser: &Parser) -> Option<u8> {
    use Keyword::{DIV, MATCH, MEMBER, OPERATOR, REGEXP, RLIKE, SIMILAR, TO, XOR};
    let next = &parser.peek_nth_token_ref(1).token;
    match &parser.peek_token_ref().token {
        Token::Tilde
        | Token::TildeAsterisk
        | Token::ExclamationMarkTilde
        | Token::ExclamationMarkTildeAsterisk
        | Token::DoubleTilde
        | Token::DoubleTildeAsterisk
        | Token::ExclamationMarkDoubleTilde
        | Token::ExclamationMarkDoubleTildeAsterisk => Some(OTHER_OPERATOR),
        Token::Word(word) => match word.keyword {
            OPERATOR if *next == Token::LParen => Some(OTHER_OPERATOR),
            SIMILAR if keyword(next) == Some(TO) => None,
            DIV | MATCH | MEMBER | OPERATOR | REGEXP | RLIKE | SIMILAR | XOR => Some(0),
            _ => None,
        },
        _ => None,
    }
}

/// `sqlparser` reads only a constant after `ESCAPE`, and would apply what follows to the whole
/// test.
pub fn continues_escape(parser: &Parser) -> bool {
    matches!(parser.peek_token_ref().token, Token::StringConcat | Token::DoubleColon)
        && keyword(&parser.get_previous_token().token) == Some(Keyword::ESCAPE)
}

/// The operand that comes next, unless `sqlparser` is to read it.
pub fn operand(parser: &mut Parser) -> Option<Parsed> {
    let token = |ahead: usize| &parser.peek_nth_token_ref(ahead).token;
    let (op, rank) = match token(0) {
        Token::Minus => (UnaryOperator::Minus, SIGN),
        Token::Plus => (UnaryOperator::Plus, SIGN),
        Token::Tilde => (UnaryOperator::BitwiseNot, OTHER_OPERATOR),
        Token::AtSign => (UnaryOperator::PGAbs, OTHER_OPERATOR),
        Token::PGSquareRoot => (UnaryOperator::PGSquareRoot, OTHER_OPERATOR),
        Token::PGCubeRoot => (UnaryOperator::PGCubeRoot, OTHER_OPERATOR),
        Token::LParen if opens_unusual_query(token) => return Some(subquery(parser)),
        Token::Word(word) => {
            let read = match word.keyword {
                Keyword::TRIM if *token(1) == Token::LParen => trim,
                Keyword::SUBSTRING if *token(1) == Token::LParen => substring,
                Keyword::INTERVAL if is_string(token(1)) => interval,
                Keyword::INTERVAL if *token(1) == Token::LParen && is_string(token(4)) => {
                    typed_string
                }
                // `sqlparser` would not have it for a column.
                Keyword::INTERVAL if !matches!(token(1), Token::LParen | Token::Period) => {
                    |parser: &mut Parser| parser.parse_identifier().map(Expr::Identifier)
                }
                Keyword::NoKeyword | Keyword::NAME if is_string(token(1)) => typed_string,
                _ if *token(1) == Token::Period
                    && keyword(token(2)).is_some()
                    && is_string(token(3)) =>
                {
                    typed_string
                }
                _ => return None,
            };
            return Some(read(parser));
        }
        _ => return None,
    };
    parser.advance_token();
    Some(parser.parse_subexpr(rank).map(|operand| Expr::UnaryOp { op, expr: Box::new(operand) }))
}

/// Whether the parenthesis at `token(0)` holds a query that does not begin with `SELECT` or `WITH`.
pub fn opens_unusual_query<'t>(token: impl Fn(usize) -> &'t Token) -> bool {
    use Keyword::{
        EXCEPT, FETCH, FOR, INTERSECT, LIMIT, OFFSET, ORDER, SELECT, UNION, VALUES, WITH,
    };
    let opened = (0..).take_while(|&ahead| *token(ahead) == Token::LParen).count();
    let is_values = keyword(token(opened)) == Some(VALUES) && *token(opened + 1) == Token::LParen;
    if opened == 1 || !(is_values || matches!(keyword(token(opened)), Some(SELECT | WITH))) {
        return is_values;
    }
    let (mut ahead, mut depth) = (opened, opened);
    while depth > 1 && *token(ahead) != Token::EOF {
        depth = depth + usize::from(*token(ahead) == Token::LParen)
            - usize::from(*token(ahead) == Token::RParen);
        ahead += 1;
    }
    matches!(
        keyword(token(ahead)),
        Some(UNION | INTERSECT | EXCEPT | ORDER | LIMIT | OFFSET | FETCH | FOR)
    )
}

fn subquery(parser: &mut Parser) -> Parsed {
    parser.expect_token(&Token::LParen)?;
    let query = parser.parse_query()?;
    parser.expect_token(&Token::RParen).map(|_| Expr::Subquery(query))
}

/// `name 'text'`, a constant of any type.
fn typed_string(parser: &mut Parser) -> Parsed {
    let data_type: DataType = parser.parse_data_type()?;
    Ok(Expr::TypedString(ast::TypedString {
        data_type,
        value: parser.parse_value()?,
        uses_odbc_syntax: false,
    }))
}

/// `INTERVAL 'text' [field [TO field]]`. Only the singular words are fields: any other is an alias.
fn interval(parser: &mut Parser) -> Parsed {
    let field = |parser: &mut Parser| {
        let fields = [
            (Keyword::YEAR, DateTimeField::Year),
            (Keyword::MONTH, DateTimeField::Month),
            (Keyword::DAY, DateTimeField::Day),
            (Keyword::HOUR, DateTimeField::Hour),
            (Keyword::MINUTE, DateTimeField::Minute),
            (Keyword::SECOND, DateTimeField::Second),
        ];
        fields.into_iter().find(|(word, _)| parser.parse_keyword(*word)).map(|(_, field)| field)
    };
    parser.advance_token();
    let (value, leading_field) = (Box::new(Expr::Value(parser.parse_value()?)), field(parser));
    let last_field = match leading_field.is_some() && parser.parse_keyword(Keyword::TO) {
        true => Some(
            field(parser).map_or_else(|| parser.expected("a field", parser.peek_token()), Ok)?,
        ),
        false => None,
    };
    let has_seconds =
        last_field.as_ref().or(leading_field.as_ref()) == Some(&DateTimeField::Second);
    let precision = if has_seconds { parser.parse_optional_precision()? } else { None };
    // The tree prints `SECOND (p)` from its leading precision, and `TO SECOND (p)` from the other.
    let (leading_precision, fractional_seconds_precision) =
        if last_field.is_none() { (precision, None) } else { (None, precision) };
    Ok(Expr::Interval(ast::Interval {
        value,
        leading_field,
        leading_precision,
        last_field,
        fractional_seconds_precision,
    }))
}

/// `TRIM ([side] [characters] FROM text)` or `TRIM ([side] [FROM] text [, characters])`.
fn trim(parser: &mut Parser) -> Parsed {
    parser.advance_token();
    parser.expect_token(&Token::LParen)?;
    let sides = [
        (Keyword::BOTH, TrimWhereField::Both),
        (Keyword::LEADING, TrimWhereField::Leading),
        (Keyword::TRAILING, TrimWhereField::Trailing),
    ];
    let trim_where =
        sides.into_iter().find(|(word, _)| parser.parse_keyword(*word)).map(|(_, side)| side);
    let has_from = parser.parse_keyword(Keyword::FROM);
    let first = Box::new(parser.parse_expr()?);
    let (expr, trim_what) = if !has_from && parser.parse_keyword(Keyword::FROM) {
        (Box::new(parser.parse_expr()?), Some(first))
    } else {
        (
            first,
            parser
                .consume_token(&Token::Comma)
                .then(|| parser.parse_expr().map(Box::new))
                .transpose()?,
        )
    };
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Trim { expr, trim_where, trim_what, trim_characters: None })
}

/// `FROM` and `FOR` in either order, `SIMILAR .. ESCAPE` in their place, or plain arguments.
fn substring(parser: &mut Parser) -> Parsed {
    parser.advance_token();
    parser.expect_token(&Token::LParen)?;
    let expr = Box::new(parser.parse_expr()?);
    let special = parser.peek_token_ref().token == Token::Comma;
    let mut after = |word| {
        let comes =
            if special { parser.consume_token(&Token::Comma) } else { parser.parse_keyword(word) };
        comes.then(|| parser.parse_expr().map(Box::new)).transpose()
    };
    let (substring_from, substring_for) = match after(Keyword::SIMILAR)? {
        Some(pattern) => (Some(pattern), after(Keyword::ESCAPE)?),
        None => match (after(Keyword::FROM)?, after(Keyword::FOR)?) {
            (None, count) => (after(Keyword::FROM)?, count),
            both => both,
        },
    };
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Substring { expr, substring_from, substring_for, special, shorthand: false })
}
