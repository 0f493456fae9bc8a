//! Rewrites of tokens, for what `sqlparser` would split, order or bracket differently from
//! PostgreSQL.

use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};
use understudy_values::{Result, SqlError, checkpoint};

use super::expressions::{is_string, keyword, opens_unusual_query};

/// A clause that is longer is left as it is. This keeps the rewrites linear in the length of a
/// text.
const MAX_CLAUSE_TOKENS: usize = 200;

/// The operators that mean something here. Any other is read as a custom one, and refused by name.
static OPERATORS: [Token; 43] = {
    use Token::*;
    [
        Plus,
        Minus,
        Mul,
        Div,
        Mod,
        Caret,
        Eq,
        Neq,
        Lt,
        LtEq,
        Gt,
        GtEq,
        RArrow,
        StringConcat,
        Ampersand,
        Pipe,
        Sharp,
        ShiftLeft,
        ShiftRight,
        Tilde,
        TildeAsterisk,
        ExclamationMarkTilde,
        ExclamationMarkTildeAsterisk,
        DoubleTilde,
        DoubleTildeAsterisk,
        ExclamationMarkDoubleTilde,
        ExclamationMarkDoubleTildeAsterisk,
        AtSign,
        PGSquareRoot,
        PGCubeRoot,
        Arrow,
        LongArrow,
        HashArrow,
        HashLongArrow,
        AtArrow,
        ArrowAt,
        HashMinus,
        Question,
        QuestionAnd,
        QuestionPipe,
        Overlap,
        CaretAt,
        DoubleExclamationMark,
    ]
};

/// Takes the tokens with their white space, and gives them without.
pub fn respelled(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    understudy_values::reserve(size_of_val(tokens.as_slice()))?;
    let mut tokens = relexed(tokens)?;
    order_final_clauses(&mut tokens)?;
    let tokens = with_flat_grouping_sets(with_exclusions_as_names(tokens)?)?;
    bracketed(with_grouping_items_enclosed(tokens)?)
}

/// Whether `tokens[at]` is the `TABLE` of a query such as `TABLE t LIMIT 1`, where no
/// parenthesis opens before it. `sqlparser` cannot read the clauses after it.
pub fn is_table_with_clauses(tokens: &[TokenWithSpan], at: usize) -> bool {
    use Keyword::{
        ANALYZE, AS, EXCEPT, EXPLAIN, FETCH, FOR, INTERSECT, LIMIT, OFFSET, ONLY, ORDER, TABLE,
        UNION, VERBOSE,
    };
    let token = |at: usize| tokens.get(at).map_or(&Token::EOF, |token| &token.token);
    let before = token(at.wrapping_sub(1));
    // The target's name has up to three parts.
    let follows_target = || {
        [3, 5, 7].map(|back| at.wrapping_sub(back)).iter().any(|&start| {
            [start, start.wrapping_add(1)].map(|it| keyword(token(it)))
                == [Some(Keyword::INSERT), Some(Keyword::INTO)]
                && (start + 3..at).step_by(2).all(|it| *token(it) == Token::Period)
        })
    };
    if keyword(token(at)) != Some(TABLE)
        || !(follows_target()
            || matches!(before, Token::EOF | Token::SemiColon | Token::RParen)
            || matches!(keyword(before), Some(ANALYZE | AS | EXPLAIN | FOR | VERBOSE)))
    {
        return false;
    }
    let mut name = at + 1 + usize::from(keyword(token(at + 1)) == Some(ONLY));
    // Before a reserved word it is the alias of a result.
    let is_reserved = |word: &str| super::reserved_words().any(|it| it.eq_ignore_ascii_case(word));
    let Token::Word(first) = token(name) else { return false };
    if first.quote_style.is_none() && is_reserved(&first.value) {
        return false;
    }
    while *token(name + 1) == Token::Period {
        name += 2;
    }
    match keyword(token(name + 1)) {
        // In `CREATE TABLE .. AS TABLE t`, this begins the new table's order on disk.
        Some(ORDER) => keyword(before) != Some(AS),
        // A view may be all of a table.
        Some(Keyword::WITH) => keyword(before) == Some(AS),
        None if matches!(token(name + 1), Token::EOF | Token::SemiColon) => {
            keyword(before) == Some(AS) || *before == Token::EOF
        }
        next => matches!(next, Some(EXCEPT | FETCH | FOR | INTERSECT | LIMIT | OFFSET | UNION)),
    }
}

/// `GROUPING SETS` directly within another stands for its own items, and so is left out.
fn with_flat_grouping_sets(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    use Keyword::{GROUPING, SETS};
    use Token::{Comma, LBracket, LParen, RBracket, RParen};
    if !tokens.iter().any(|token| keyword(&token.token) == Some(SETS)) {
        return Ok(tokens);
    }
    let token = |at: usize| tokens.get(at).map_or(&Token::EOF, |token| &token.token);
    // For each open bracket, its position if it is that of `GROUPING SETS`.
    let (mut open, mut dropped) = (Vec::<Option<usize>>::new(), Vec::new());
    for at in 0..tokens.len() {
        checkpoint()?;
        match token(at) {
            LParen => {
                let words = [2, 1].map(|back| keyword(token(at.wrapping_sub(back))));
                open.push((words == [Some(GROUPING), Some(SETS)]).then_some(at));
            }
            LBracket => open.push(None),
            RParen | RBracket => {
                if let (Some(Some(start)), Some(Some(_))) = (open.pop(), open.last())
                    && matches!(token(start - 3), Comma | LParen)
                    && matches!((token(at), token(at + 1)), (RParen, Comma | RParen))
                {
                    dropped.extend([start - 2, start - 1, start, at]);
                }
            }
            _ => {}
        }
    }
    dropped.sort_unstable();
    edited(tokens, Vec::new(), &dropped)
}

/// Begins the name that stands for a frame's `EXCLUDE` clause. No real name has this character.
pub const EXCLUSION_MARK: char = '\0';

/// `sqlparser` has no place for a frame's `EXCLUDE` clause, so that travels in the name of the
/// window that is inherited from: the mark, the clause's words, the mark, and any real name.
fn with_exclusions_as_names(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    use Keyword::{CURRENT, EXCLUDE, FOLLOWING, PRECEDING, ROW};
    if !tokens.iter().any(|token| keyword(&token.token) == Some(EXCLUDE)) {
        return Ok(tokens);
    }
    understudy_values::reserve(size_of_val(tokens.as_slice()))?;
    let (mut result, mut open) = (Vec::<TokenWithSpan>::with_capacity(tokens.len()), Vec::new());
    let (mut at, word) = (0, |at: usize| keyword(&tokens.get(at)?.token));
    while let Some(token) = tokens.get(at) {
        checkpoint()?;
        match token.token {
            Token::LParen => open.push(result.len() + 1),
            Token::RParen => drop(open.pop()),
            _ => {}
        }
        let follows_bound = matches!(word(at.wrapping_sub(1)), Some(PRECEDING | FOLLOWING))
            || [word(at.wrapping_sub(2)), word(at.wrapping_sub(1))] == [Some(CURRENT), Some(ROW)];
        let clause = (follows_bound && word(at) == Some(EXCLUDE)).then(|| {
            let words = tokens[at + 1..].iter().take_while(|it| it.token != Token::RParen).take(3);
            Vec::from_iter(words.map(|word| word.to_string().to_ascii_lowercase())).join(" ")
        });
        let (Some(clause @ ("current row" | "group" | "ties" | "no others")), Some(&first)) =
            (clause.as_deref(), open.last())
        else {
            result.push(token.clone());
            at += 1;
            continue;
        };
        // The name is inserted before all that the window holds, other windows included.
        if open.len() > super::MAX_TREE_DEPTH {
            return Err(understudy_values::error::too_deep());
        }
        let inherited = match &result[first].token {
            Token::Word(name) if name.keyword == Keyword::NoKeyword => {
                let name = super::identifier(&name.to_ident(token.span));
                result.remove(first);
                name
            }
            _ => String::new(),
        };
        let name = format!("{EXCLUSION_MARK}{clause}{EXCLUSION_MARK}{inherited}");
        result.insert(first, TokenWithSpan::new(Token::make_word(&name, None), token.span));
        at += 1 + clause.split(' ').count();
    }
    Ok(result)
}

/// `sqlparser` takes a parenthesis that begins an item of `ROLLUP`, `CUBE` or `GROUPING SETS` for
/// that of a list, and so cannot read `(a + 1) * 2` or a subquery there. Each such item gets a pair
/// of parentheses for it to take. A list of keys then reaches the binder as a row.
fn with_grouping_items_enclosed(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    use Keyword::{BY, CUBE, GROUPING, ROLLUP, SETS};
    use Token::{Comma, LBracket, LParen, RBracket, RParen};
    if !tokens.iter().any(|token| matches!(keyword(&token.token), Some(CUBE | ROLLUP | SETS))) {
        return Ok(tokens);
    }
    let token = |at: usize| tokens.get(at).map_or(&Token::EOF, |token| &token.token);
    // For each open bracket that holds such items, where the current one began.
    let (mut open, mut additions) = (Vec::<Option<usize>>::new(), Vec::new());
    for at in 0..tokens.len() {
        checkpoint()?;
        if let (Comma | RParen, Some(Some(start))) = (token(at), open.last_mut()) {
            if *token(*start) == LParen && *token(*start + 1) != RParen {
                additions.extend([(*start, LParen), (at, RParen)]);
            }
            *start = at + 1;
        }
        match token(at) {
            LParen => {
                let before = token(at.wrapping_sub(2));
                // A call of a function with one of these names means the same with the additions.
                let holds_items = match keyword(token(at.wrapping_sub(1))) {
                    Some(CUBE | ROLLUP) => *before == Comma || keyword(before) == Some(BY),
                    Some(SETS) => keyword(before) == Some(GROUPING),
                    _ => false,
                };
                open.push(holds_items.then_some(at + 1));
            }
            LBracket => open.push(None),
            RParen | RBracket => drop(open.pop()),
            _ => {}
        }
    }
    edited(tokens, additions, &[])
}

/// The token's text, if it is made of the characters of operators.
pub fn operator_text(token: &Token) -> Option<String> {
    use Token::{Comma, LParen, Number, Period, RParen, Whitespace, Word};
    if matches!(token, Word(_) | Whitespace(_) | Number(..) | Comma | LParen | RParen | Period)
        || is_string(token)
    {
        return None;
    }
    Some(token.to_string()).filter(|text| text.bytes().all(super::scanning::is_operator_byte))
}

/// A run of operator characters is one operator, except that it ends in a sign only if it has one
/// of the rarer characters. Strings with only white space and a line break between them are one.
fn relexed(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let mut result: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    let mut tokens = tokens.into_iter().peekable();
    while let Some(token) = tokens.next() {
        checkpoint()?;
        if let Some(mut run) = operator_text(&token.token) {
            while let Some(more) = tokens.peek().and_then(|next| operator_text(&next.token)) {
                run += &more;
                tokens.next();
            }
            let is_rare = run.contains(['~', '!', '@', '#', '%', '^', '&', '|', '`', '?']);
            let length =
                if is_rare { run.len() } else { run.trim_end_matches(['+', '-']).len().max(1) };
            let symbols =
                [&run[..length]].into_iter().chain((length..run.len()).map(|at| &run[at..=at]));
            result.extend(symbols.map(|symbol| TokenWithSpan::new(operator(symbol), token.span)));
            continue;
        }
        match (result.last_mut(), &token.token) {
            (_, Token::Whitespace(_)) => {}
            (
                Some(TokenWithSpan { token: Token::SingleQuotedString(text), span }),
                Token::SingleQuotedString(more),
            ) if span.end.line < token.span.start.line => {
                *text += more;
                span.end = token.span.end;
            }
            (_, Token::Assignment) => result.push(TokenWithSpan::new(Token::RArrow, token.span)),
            (Some(before), Token::Word(word)) => {
                let touches =
                    before.token == Token::Ampersand && before.span.end == token.span.start;
                let is_prefix = |token: &TokenWithSpan| token.to_string().eq_ignore_ascii_case("u");
                if (before.token == Token::Ampersand || is_string(&before.token))
                    && (word.keyword == Keyword::UESCAPE
                        || (touches
                            && word.quote_style.is_some()
                            && result.iter().nth_back(1).is_some_and(is_prefix)))
                {
                    return Err(SqlError::unsupported("UESCAPE, or a name with Unicode escapes,"));
                }
                result.push(token);
            }
            _ => result.push(token),
        }
    }
    Ok(result)
}

fn operator(symbol: &str) -> Token {
    static SYMBOLS: std::sync::LazyLock<[String; OPERATORS.len()]> =
        std::sync::LazyLock::new(|| OPERATORS.each_ref().map(Token::to_string));
    let symbol = if symbol == "!=" { "<>" } else { symbol };
    let position = SYMBOLS.iter().position(|known| known == symbol);
    position.map_or_else(
        || Token::CustomBinaryOperator(symbol.to_owned()),
        |position| OPERATORS[position].clone(),
    )
}

fn nesting(token: &Token) -> isize {
    isize::from(*token == Token::LParen) - isize::from(*token == Token::RParen)
}

/// PostgreSQL takes `LIMIT`, `OFFSET`, `FETCH` and `FOR UPDATE` in other orders than this.
fn order_final_clauses(tokens: &mut [TokenWithSpan]) -> Result<()> {
    use Keyword::{
        FETCH, FIRST, FOR, KEY, LIMIT, NEXT, NO, OFFSET, ON, RETURNING, SHARE, TIES, UPDATE, WITH,
    };
    let word = |tokens: &[TokenWithSpan], at: usize| {
        tokens.get(at).and_then(|token| keyword(&token.token))
    };
    let clause_end = |tokens: &[TokenWithSpan], start: usize| {
        let mut depth = 0;
        (start + 1..=tokens.len()).take(MAX_CLAUSE_TOKENS).find(|&at| {
            let Some(TokenWithSpan { token, .. }) = tokens.get(at) else { return true };
            depth += nesting(token);
            let starts_next = match keyword(token) {
                Some(WITH) => word(tokens, at + 1) != Some(TIES),
                other => matches!(other, Some(LIMIT | OFFSET | FETCH | FOR | ON | RETURNING)),
            };
            depth < 0 || *token == Token::SemiColon || (depth == 0 && starts_next)
        })
    };
    for at in (0..tokens.len()).rev() {
        let outranking: &[Keyword] = match (word(tokens, at), word(tokens, at + 1)) {
            (Some(FETCH), Some(FIRST | NEXT)) => &[OFFSET],
            (Some(FOR), Some(UPDATE | SHARE | NO | KEY)) => &[LIMIT, OFFSET, FETCH],
            _ => continue,
        };
        checkpoint()?;
        let mut start = at;
        for _ in outranking {
            let next = clause_end(tokens, start)
                .filter(|&end| word(tokens, end).is_some_and(|it| outranking.contains(&it)));
            let Some((middle, end)) =
                next.and_then(|middle| Some((middle, clause_end(tokens, middle)?)))
            else {
                break;
            };
            tokens[start..end].rotate_left(middle - start);
            start += end - middle;
        }
    }
    Ok(())
}

/// Adds the parentheses, and the words, without which `sqlparser` would take one thing for another.
fn bracketed(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    use Keyword::{
        ALL, AND, ANY, AS, BETWEEN, EXCEPT, FETCH, FIRST, GROUPS, ILIKE, IN, INTERSECT, LIKE, NEXT,
        ONLY, RANGE, ROW, ROWS, SELECT, SOME, TABLE, UNION, WITH,
    };
    let token = |at: usize| tokens.get(at).map_or(&Token::EOF, |token| &token.token);
    let word_before = |at: usize, distance: usize| keyword(token(at.checked_sub(distance)?));
    let token_for = |word| match word {
        "*" => Token::Mul,
        "[" => Token::LBracket,
        "]" => Token::RBracket,
        _ => Token::make_keyword(word),
    };
    let (mut additions, mut dropped) = (Vec::new(), Vec::new());
    let mut open = Vec::new();
    // The parentheses that were closed last, and the start of the innermost pair that they repeat.
    let (mut last_pair, mut innermost) = ((0, 0), 0);
    for at in usize::from(!is_table_with_clauses(&tokens, 0))..tokens.len() {
        checkpoint()?;
        let before = word_before(at, 1);
        let replacement = match token(at) {
            _ if is_table_with_clauses(&tokens, at) => "SELECT * FROM",
            Token::LParen => {
                open.push(at);
                continue;
            }
            Token::RParen => {
                let Some(start) = open.pop() else { continue };
                if last_pair != (start + 1, at - 1) {
                    innermost = start;
                }
                last_pair = (start, at);
                // `FETCH` would take only a constant for its count, but `LIMIT` takes anything.
                if word_before(start, 2) == Some(FETCH)
                    && matches!(word_before(start, 1), Some(FIRST | NEXT))
                    && matches!(keyword(token(at + 1)), Some(ROW | ROWS))
                    && matches!(keyword(token(at + 2)), Some(ONLY | WITH))
                {
                    additions.push((start - 2, Token::make_keyword("LIMIT")));
                    dropped.extend([start - 2, start - 1]);
                    if keyword(token(at + 2)) == Some(ONLY) {
                        dropped.extend([at + 1, at + 2]);
                    } else {
                        let count = Token::Placeholder(super::clauses::COUNT_OF_LIMIT.to_owned());
                        let words = ["FETCH", "FIRST"].map(Token::make_keyword);
                        additions.extend(words.into_iter().chain([count]).map(|it| (at + 1, it)));
                    }
                }
                // `ESCAPE` takes only a bare constant.
                let is_escape = word_before(start, 1) == Some(Keyword::ESCAPE)
                    && [start.wrapping_sub(2), start + 1].iter().all(|&it| is_string(token(it)));
                if at == start + 2 && is_escape {
                    dropped.extend([start, at]);
                }
                // Only a table's row has fields, so `(t).*` is `t.*`.
                if at == start + 2
                    && keyword(token(start + 1)).is_some()
                    && [token(at + 1), token(at + 2)] == [&Token::Period, &Token::Mul]
                    && (*token(start.wrapping_sub(1)) == Token::Comma
                        || word_before(start, 1) == Some(SELECT))
                {
                    dropped.extend([start, at]);
                }
                let is_quantified = matches!(word_before(start, 1), Some(ANY | SOME | ALL))
                    && start > 1
                    && operator_text(token(start - 2)).is_some();
                // `x IN ((SELECT ..), y)` would be read as one subquery, but `coalesce((SELECT
                // ..))` is an item.
                let is_first_item = word_before(start, 2) == Some(IN)
                    && *token(at + 1) != Token::RParen
                    && *token(start - 1) == Token::LParen
                    && (matches!(keyword(token(innermost + 1)), Some(SELECT | WITH))
                        || opens_unusual_query(|ahead| token(innermost + ahead)))
                    && !opens_unusual_query(|ahead| token(start - 1 + ahead));
                // The `ALL` is taken for a function, whose argument needs parentheses of its own.
                let is_all_patterns = word_before(start, 1) == Some(ALL)
                    && matches!(word_before(start, 2), Some(LIKE | ILIKE))
                    && (matches!(keyword(token(start + 1)), Some(SELECT | WITH))
                        || opens_unusual_query(|ahead| token(start + ahead)));
                if is_first_item
                    || is_all_patterns
                    || (is_quantified && opens_unusual_query(|ahead| token(start + ahead)))
                {
                    additions
                        .extend(is_first_item.then(|| (start, Token::make_word("coalesce", None))));
                    additions.extend([(start, Token::LParen), (at, Token::RParen)]);
                }
                continue;
            }
            // A frame's offset that begins with a string would be read as an interval, and no
            // further.
            string
                if is_string(string)
                    && matches!(before, Some(RANGE | ROWS | GROUPS | BETWEEN | AND)) =>
            {
                let end = offset_length(&tokens[at..]).map(|length| at + length);
                additions.extend(
                    end.into_iter().flat_map(|end| [(at, Token::LParen), (end, Token::RParen)]),
                );
                continue;
            }
            Token::Word(word) if word.quote_style.is_none() => match word.keyword {
                TABLE if keyword(token(at + 1)).is_some() => {
                    let operator = if before == Some(ALL) { word_before(at, 2) } else { before };
                    if *token(at - 1) != Token::LParen
                        && !matches!(operator, Some(UNION | INTERSECT | EXCEPT))
                    {
                        continue;
                    }
                    "SELECT * FROM"
                }
                // After a type, where it would be taken for an alias.
                Keyword::ARRAY
                    if !matches!(token(at + 1), Token::LParen | Token::LBracket)
                        && (*token(at - 1) == Token::RParen
                            || before.is_some_and(|word| word != AS)) =>
                {
                    "[ ]"
                }
                // It is the default, and would be taken for all of the results.
                ALL if [word_before(at, 2), before] == [Keyword::GROUP, Keyword::BY].map(Some)
                    && !ends_clause(token(at + 1)) =>
                {
                    dropped.push(at);
                    continue;
                }
                // It would leave no trace, but keeps a reader's conditions out of its query.
                ALL if before == Some(Keyword::LIMIT) => "NULL",
                SOME if matches!(before, Some(LIKE | ILIKE)) => "ANY",
                // It would be taken for an alias.
                _ if word.value.eq_ignore_ascii_case("isnull")
                    && before != Some(AS)
                    && *token(at - 1) != Token::Period =>
                {
                    "IS NULL"
                }
                _ => continue,
            },
            _ => continue,
        };
        additions.extend(replacement.split(' ').map(|word| (at, token_for(word))));
        dropped.push(at);
    }
    dropped.sort_unstable();
    edited(tokens, additions, &dropped)
}

/// Whether the token can follow the last key of `GROUP BY`.
fn ends_clause(token: &Token) -> bool {
    use Keyword::{EXCEPT, FETCH, FOR, HAVING, INTERSECT, LIMIT, OFFSET, ORDER, UNION, WINDOW};
    let words = [EXCEPT, FETCH, FOR, HAVING, INTERSECT, LIMIT, OFFSET, ORDER, UNION, WINDOW];
    matches!(token, Token::EOF | Token::SemiColon | Token::RParen)
        || keyword(token).is_some_and(|word| words.contains(&word))
}

/// Each addition has the position of the token that it goes before. `dropped` is in order.
fn edited(
    tokens: Vec<TokenWithSpan>,
    mut additions: Vec<(usize, Token)>,
    dropped: &[usize],
) -> Result<Vec<TokenWithSpan>> {
    if additions.is_empty() && dropped.is_empty() {
        return Ok(tokens);
    }
    additions.sort_by_key(|(at, _)| *at);
    understudy_values::reserve((tokens.len() + additions.len()) * size_of::<TokenWithSpan>())?;
    let mut result = Vec::with_capacity(tokens.len() + additions.len());
    let mut additions = additions.into_iter().peekable();
    for (at, token) in tokens.into_iter().enumerate() {
        while let Some((_, new)) = additions.next_if(|(place, _)| *place == at) {
            result.push(TokenWithSpan::new(new, token.span));
        }
        result.extend(dropped.binary_search(&at).is_err().then_some(token));
    }
    Ok(result)
}

/// How many tokens come before `PRECEDING` or `FOLLOWING`, if they are the offset of a frame.
fn offset_length(tokens: &[TokenWithSpan]) -> Option<usize> {
    use Keyword::{AND, FOLLOWING, GROUPS, PRECEDING, RANGE, ROWS};
    let mut depth = 0;
    for (length, TokenWithSpan { token, .. }) in tokens.iter().enumerate().take(MAX_CLAUSE_TOKENS) {
        depth += nesting(token);
        match keyword(token) {
            Some(PRECEDING | FOLLOWING) if depth == 0 => return Some(length),
            Some(AND | RANGE | ROWS | GROUPS) => break,
            _ if depth < 0 => break,
            _ => {}
        }
    }
    None
}
