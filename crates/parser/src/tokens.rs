//! Queries and expressions, read from the midst of a caller's own grammar.

use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use understudy_budget::{catch_stop, or_unwind};
use understudy_values::{Result, SqlError, SqlState};

use super::effort::Effort;
use super::expressions::keyword;
use super::grammar::Grammar;
use super::respelling::respelled;
use super::scanning::for_tokenizer;
use super::variables::Variables;
use super::walk;
use super::{clauses, depth, invalid, precedence, references, reserved_words, with_position};

/// The tokens of one text, which may hold several statements.
pub struct Tokens<'t> {
    /// For looking at and stepping over single tokens. Trees must be taken through
    /// [`Tokens::read`].
    pub parser: Parser<'static>,
    /// The identifiers that were too long, as they were written.
    pub truncated_names: Vec<String>,
    /// Whether what is read is for the catalog to keep, and so may have a few invalid forms.
    pub is_kept: bool,
    /// The error that one of those would otherwise have got.
    pub invalid_form: Option<SqlError>,
    /// Those of the procedure that the text is a part of. What is kept sees none.
    pub variables: Variables,
    text: &'t str,
    effort: Effort,
    may_qualify: bool,
    may_be_deep: bool,
    may_be_misread: bool,
    may_misread_names: bool,
    may_split_clauses: bool,
}

impl<'t> Tokens<'t> {
    pub fn new(text: &'t str) -> Result<Tokens<'t>> {
        Tokens::with_clauses(text, false)
    }

    /// Reads the text as PostgreSQL would, to which `QUALIFY` is a name. Only if that fails is it
    /// tried as a keyword, so no statement that PostgreSQL accepts has another meaning here.
    pub fn either_way<T>(
        text: &'t str,
        mut read: impl FnMut(Tokens<'t>) -> Result<T>,
    ) -> Result<T> {
        let tokens = Tokens::new(text)?;
        let may_qualify = tokens.may_qualify;
        match read(tokens) {
            Err(error) if may_qualify && error.state == SqlState::SYNTAX_ERROR => {
                read(Tokens::with_clauses(text, true)?)
            }
            outcome => outcome,
        }
    }

    fn with_clauses(text: &'t str, has_qualify: bool) -> Result<Tokens<'t>> {
        let mut tokens = respelled(tokenize(text)?)?;
        let truncated_names = super::names::truncate_names(&mut tokens);
        quote_qualified_names(&mut tokens);
        let clauses = Vec::from_iter((1..tokens.len()).filter(|&at| may_be_qualify(&tokens, at)));
        free_names(&mut tokens);
        for &at in clauses.iter().filter(|_| has_qualify) {
            tokens[at].token = Token::make_keyword("QUALIFY");
        }
        free_lone_words(&mut tokens);
        free_calls(&mut tokens);
        respell(&mut tokens);
        strengthen_row_locks(&mut tokens);
        let mut may_be_deep = false;
        for statement in tokens.split(|token| token.token == Token::SemiColon) {
            may_be_deep |= depth::check_tokens(statement)?;
        }
        let may_be_misread = precedence::may_be_misread(&tokens);
        let may_misread_names = references::may_be_misread(&tokens);
        let effort = Effort::for_tokens(tokens.len());
        let has = |keyword| {
            tokens
                .iter()
                .any(|it| matches!(&it.token, Token::Word(word) if word.keyword == keyword))
        };
        let sorts_parentheses = |pair: &[TokenWithSpan]| {
            pair[0].token == Token::RParen && keyword(&pair[1].token) == Some(Keyword::ORDER)
        };
        let may_split_clauses =
            [Keyword::FETCH, Keyword::LIMIT, Keyword::OFFSET].into_iter().any(has)
                || tokens.windows(2).any(sorts_parentheses);
        let grammar = match (has(Keyword::NATURAL), has(Keyword::SYSTEM_TIME)) {
            (false, false) => &Grammar { nests_joins: true, reads_history: false },
            (false, true) => &Grammar { nests_joins: true, reads_history: true },
            (true, false) => &Grammar { nests_joins: false, reads_history: false },
            (true, true) => &Grammar { nests_joins: false, reads_history: true },
        };
        let parser = Parser::new(grammar).with_recursion_limit(depth::MAX_TREE_DEPTH);
        Ok(Tokens {
            parser: parser.with_tokens_with_locations(tokens),
            truncated_names,
            is_kept: false,
            invalid_form: None,
            variables: Variables::default(),
            text,
            effort,
            may_qualify: !clauses.is_empty(),
            may_be_deep,
            may_be_misread,
            may_misread_names,
            may_split_clauses,
        })
    }

    /// The tree that `step` reads, grouped as PostgreSQL groups it and shallow enough for recursive
    /// code.
    pub fn read<T: walk::Tree>(
        &mut self,
        step: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>,
    ) -> Result<T> {
        let start = self.parser.index();
        let tree = self.effort.spend_on(self.may_be_deep, || step(&mut self.parser))?;
        let mut tree =
            tree.map_err(|error| self.explaining(with_position(error.into(), self.text)))?;
        if self.may_be_misread {
            walk::visit_mut(&mut tree, &mut precedence::Repair)
                .break_value()
                .map_or(Ok(()), Err)?;
        }
        if self.may_be_deep {
            walk::visit_mut(&mut tree, &mut depth::Limit::default())
                .break_value()
                .map_or(Ok(()), Err)?;
        }
        if self.may_misread_names {
            let _ = walk::visit_mut(&mut tree, &mut references::Repair);
        }
        match walk::visit_mut(&mut tree, &mut invalid::Refusal::since(start, &self.parser))
            .break_value()
        {
            Some(error) if self.is_kept => self.invalid_form = Some(error),
            Some(error) => return Err(error),
            None => {}
        }
        if self.may_split_clauses {
            let _ = walk::visit_mut(&mut tree, &mut clauses::Repair { is_kept: self.is_kept });
        }
        if !self.is_kept {
            self.variables.mark_in(&mut tree, &self.parser, start);
        }
        Ok(tree)
    }

    /// A syntax error, or `0A000` if the statement has a spelling that is valid but cannot be read.
    pub fn explaining(&self, error: SqlError) -> SqlError {
        super::left_out::explaining(error, &self.parser, self.text)
    }
}

/// Even a space is a token, of nearly a hundred bytes, and the list doubles as it grows.
fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>> {
    // The texts of the tokens, which may double too.
    understudy_values::reserve(2 * text.len())?;
    let text = &*for_tokenizer(text);
    let (mut tokens, mut count) = (Vec::new(), 0usize);
    let counted = |token| {
        let growth =
            if count.is_power_of_two() { 2 * count * size_of::<TokenWithSpan>() } else { 0 };
        or_unwind(understudy_budget::reserve(growth));
        count += 1;
        token
    };
    let mut tokenizer = Tokenizer::new(&Grammar { nests_joins: true, reads_history: false }, text);
    catch_stop(|| tokenizer.tokenize_with_location_into_buf_with_mapper(&mut tokens, counted))?
        .map_err(|error| with_position(error.into(), text))?;
    super::escapes::join_parts(&mut tokens)?;
    Ok(tokens)
}

/// `sqlparser` knows neither `FOR NO KEY UPDATE` nor `FOR KEY SHARE`. Each is read as the next
/// stronger lock.
fn strengthen_row_locks(tokens: &mut Vec<TokenWithSpan>) {
    use Keyword::{FOR, KEY, NO, SHARE, UPDATE};
    let is = |(token, keyword): (&TokenWithSpan, &Keyword)| {
        matches!(&token.token, Token::Word(word)
            if word.keyword == *keyword)
    };
    for phrase in [&[FOR, NO, KEY, UPDATE][..], &[FOR, KEY, SHARE]] {
        for at in 0..tokens.len() {
            if let Some(words) = tokens.get_mut(at..at + phrase.len())
                && words.iter().zip(phrase).all(is)
            {
                words[1..phrase.len() - 1].fill(TokenWithSpan::new_eof());
            }
        }
    }
    tokens.retain(|token| token.token != Token::EOF);
}

/// After a qualifier, a reserved word is a name. `sqlparser` would read the `user` of `t.user` as a
/// function and the `null` of `t.null` as a value.
fn quote_qualified_names(tokens: &mut [TokenWithSpan]) {
    for at in 1..tokens.len() {
        if tokens[at - 1].token == Token::Period
            && tokens.get(at + 1).is_none_or(|next| next.token != Token::LParen)
            && let Token::Word(word) = &tokens[at].token
            && word.keyword != Keyword::NoKeyword
            && let Some(name) = reserved_words().find(|it| it.eq_ignore_ascii_case(&word.value))
        {
            tokens[at].token = Token::make_word(name, Some('"'));
        }
    }
}

/// Whether the word stands where the clause could, and not where only a name can.
fn may_be_qualify(tokens: &[TokenWithSpan], at: usize) -> bool {
    use Keyword::{AS, BY, FROM, JOIN, QUALIFY, SELECT};
    let before = &tokens[at - 1].token;
    keyword(&tokens[at].token) == Some(QUALIFY)
        && !matches!(before, Token::Period | Token::Comma | Token::LParen)
        && !matches!(keyword(before), Some(AS | BY | FROM | JOIN | SELECT))
}

/// Other systems reserve these, and so `sqlparser` will not have them as aliases.
fn free_names(tokens: &mut [TokenWithSpan]) {
    use Keyword::{
        ANTI, ASOF, CLUSTER, CONNECT, DISTRIBUTE, EXCLUDE, EXPLAIN, FORMAT, GLOBAL, MAP, MINUS,
        OPEN, OUTPUT, PIVOT, PREWHERE, PRIOR, QUALIFY, SAMPLE, SEMI, SETTINGS, SORT, START, STRUCT,
        TOP, UNPIVOT, VIEW,
    };
    for token in tokens {
        if let Token::Word(word) = &mut token.token
            && let ANTI | ASOF | CLUSTER | CONNECT | DISTRIBUTE | EXCLUDE | EXPLAIN | FORMAT
            | GLOBAL | MAP | MINUS | OPEN | OUTPUT | PIVOT | PREWHERE | PRIOR | QUALIFY
            | SAMPLE | SEMI | SETTINGS | SORT | START | STRUCT | TOP | UNPIVOT | VIEW =
                word.keyword
        {
            word.keyword = Keyword::NoKeyword;
        }
    }
}

/// `sqlparser` demands what usually follows these words, although they may also be names.
fn free_lone_words(tokens: &mut [TokenWithSpan]) {
    use Keyword::{BY, CUBE, EXISTS, PARTITION, ROLLUP, TRIM};
    for at in 0..tokens.len() {
        let next = tokens.get(at + 1).map_or(&Token::EOF, |next| &next.token);
        let is_lone = match keyword(&tokens[at].token) {
            Some(CUBE | EXISTS | ROLLUP | TRIM) => *next != Token::LParen,
            Some(PARTITION) => keyword(next) != Some(BY),
            _ => false,
        };
        if is_lone && let Token::Word(word) = &mut tokens[at].token {
            word.keyword = Keyword::NoKeyword;
        }
    }
}

/// To PostgreSQL these are ordinary calls, and so may be of a user's function, unless keywords
/// separate their arguments. `sqlparser` would give them forms of their own.
fn free_calls(tokens: &mut [TokenWithSpan]) {
    use Keyword::{
        AS, CEIL, FLOOR, FOR, FROM, OVERLAY, PLACING, SIMILAR, SUBSTR, SUBSTRING, TRY_CAST,
    };
    // For each open parenthesis, its position and whether such a keyword is directly within it.
    let mut open = Vec::new();
    for at in 0..tokens.len() {
        match &mut tokens[at].token {
            Token::LParen => open.push((at, false)),
            Token::RParen => {
                if let Some((start @ 1.., has_keyword)) = open.pop()
                    && let Token::Word(name) = &mut tokens[start - 1].token
                {
                    let is_bare = name.quote_style.is_none();
                    if !has_keyword && matches!(name.keyword, OVERLAY | SUBSTRING | TRY_CAST) {
                        name.keyword = Keyword::NoKeyword;
                    } else if has_keyword && is_bare && name.value.eq_ignore_ascii_case("trycast") {
                        name.keyword = TRY_CAST;
                    }
                }
            }
            Token::Word(word) => match (word.keyword, open.last_mut()) {
                (CEIL | FLOOR | SUBSTR, _) => word.keyword = Keyword::NoKeyword,
                (AS | FOR | FROM | PLACING | SIMILAR, Some((_, has_keyword))) => {
                    *has_keyword = true
                }
                _ => {}
            },
            _ => {}
        }
    }
}

/// Phrases that `sqlparser` cannot read, and that mean the same with some of their words left out
/// or exchanged.
fn respell(tokens: &mut Vec<TokenWithSpan>) {
    use Keyword::{ASYMMETRIC, BETWEEN, FOR, FROM, JOIN, ONLY, READ};
    let keyword = |token: &TokenWithSpan| {
        if let Token::Word(word) = &token.token { Some(word.keyword) } else { None }
    };
    for at in 0..tokens.len() {
        let word = |ahead: usize| tokens.get(at + ahead).and_then(keyword);
        let dropped = match (word(0), word(1)) {
            (Some(FROM | JOIN), Some(ONLY))
                if tokens.get(at + 2).is_some_and(|next| *next == Token::LParen) =>
            {
                let end = tokens.iter().skip(at).take(9).position(|token| *token == Token::RParen);
                end.into_iter().for_each(|end| tokens[at + end] = TokenWithSpan::new_eof());
                1..3
            }
            (Some(FROM | JOIN), Some(ONLY)) | (Some(BETWEEN), Some(ASYMMETRIC)) => 1..2,
            (Some(FOR), Some(READ)) if word(2) == Some(ONLY) => 0..3,
            _ => continue,
        };
        tokens[at..][dropped].fill(TokenWithSpan::new_eof());
    }
    tokens.retain(|token| token.token != Token::EOF);
}
