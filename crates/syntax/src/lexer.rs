//! A quick pass over a query string that finds its statements and their literals, and nothing else.
//!
//! It takes about a microsecond, where the parser's own tokenizer takes tens. It need not know all
//! of SQL: it gives up on any spelling of which it is unsure, and the text is then parsed as usual.

use std::ops::Range;

use understudy_parser::scanning::{comment_end, is_operator_byte, is_word_byte, quoted_end};
use understudy_values::checkpoint;

/// What stands for a literal in a skeleton. No statement can hold a zero byte.
pub const NUMBER_MARK: &str = "\0n";
pub const STRING_MARK: &str = "\0s";

/// One statement of a query string.
#[derive(Debug, PartialEq)]
pub struct Lexed<'t> {
    /// From its first token to just before its semicolon.
    pub text: &'t str,
    /// The text without its comments, and with a mark in place of each literal. Two statements with
    /// one skeleton have the same tokens, but for the contents of their literals.
    pub skeleton: String,
    pub literals: Vec<Literal>,
    /// The greatest `n` of any `$n`.
    pub parameters: usize,
}

/// A number without its sign, or a plain string in single quotes.
#[derive(Clone, Debug, PartialEq)]
pub struct Literal {
    pub is_string: bool,
    /// Where it is in the statement's text, quotes included.
    pub span: Range<usize>,
}

impl Literal {
    /// The digits, or the string without its quoting.
    pub fn content(&self, statement: &str) -> String {
        let written = &statement[self.span.clone()];
        if self.is_string {
            written[1..written.len() - 1].replace("''", "'")
        } else {
            written.into()
        }
    }
}

/// The statements of `sql` that are not empty, or `None` if it must be left to the parser.
pub fn lex(sql: &str) -> Option<Vec<Lexed<'_>>> {
    let (mut statements, mut rest) = (Vec::new(), sql);
    while !rest.is_empty() {
        let bytes = rest.as_bytes();
        let length = match bytes {
            [byte, ..] if *byte == b';' || byte.is_ascii_whitespace() => 1,
            [b'-', b'-', ..] | [b'/', b'*', ..] => comment_end(bytes, 0)?,
            _ => {
                // The parser's own checkpoints then give the reason.
                checkpoint().ok()?;
                statements.push(first_statement(rest)?);
                statements.last()?.text.len()
            }
        };
        assert!(length > 0, "each step of the lexer takes some of the text");
        rest = &rest[length..];
    }
    Some(statements)
}

fn first_statement(text: &str) -> Option<Lexed<'_>> {
    let bytes = text.as_bytes();
    let (mut skeleton, mut literals, mut parameters) = (String::new(), Vec::new(), 0);
    let (mut at, mut copied) = (0_usize, 0);
    loop {
        let before = at.checked_sub(1).map_or(b' ', |before| bytes[before]);
        let (end, replacement) = match bytes[at..] {
            [] | [b';', ..] => break,
            [byte, ..] if byte.is_ascii_control() && !byte.is_ascii_whitespace() => return None,
            [b'"', ..] => (quoted_end(bytes, at)?, None),
            // A prefix such as `E` or `U&` changes what a backslash means.
            [b'\'', ..] if is_word_byte(before) || before == b'&' => {
                let end = quoted_end(bytes, at)?;
                let is_type = at > 1 && before != b'&' && is_word_byte(bytes[at - 2]);
                (!bytes[at..end].contains(&b'\\'))
                    .then_some((end, is_type.then_some(STRING_MARK)))?
            }
            [b'\'', ..] => (quoted_end(bytes, at)?, Some(STRING_MARK)),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => {
                let end = number_end(bytes, at);
                let touches = |byte: &u8| is_word_byte(*byte) || *byte == b'.';
                (!touches(&before) && !bytes.get(end).is_some_and(touches))
                    .then_some((end, Some(NUMBER_MARK)))?
            }
            [b'$', ..] => {
                let end = digits_end(bytes, at + 1);
                parameters = parameters.max(text[at + 1..end].parse::<u16>().ok()?.into());
                (!bytes.get(end).is_some_and(|&next| is_word_byte(next))).then_some((end, None))?
            }
            [b'-', b'-', ..] | [b'/', b'*', ..] if is_operator_byte(before) => return None,
            // Two strings are joined only if there is a line break between them.
            [b'-', b'-', ..] | [b'/', b'*', ..] => {
                let end = comment_end(bytes, at)?;
                (end, Some(if bytes[at..end].contains(&b'\n') { "\n" } else { " " }))
            }
            [first, ..] if is_word_byte(first) => {
                (at + bytes[at..].iter().take_while(|&&byte| is_word_byte(byte)).count(), None)
            }
            _ => (at + 1, None),
        };
        if let Some(replacement) = replacement {
            skeleton.extend([&text[copied..at], replacement]);
            copied = end;
            if [NUMBER_MARK, STRING_MARK].contains(&replacement) {
                literals.push(Literal { is_string: replacement == STRING_MARK, span: at..end });
            }
        }
        at = end;
    }
    let text = text[..at].trim_ascii_end();
    skeleton.push_str(text.get(copied..).unwrap_or_default());
    Some(Lexed { text, skeleton, literals, parameters })
}

fn digits_end(bytes: &[u8], at: usize) -> usize {
    at + bytes[at..].iter().take_while(|byte| byte.is_ascii_digit()).count()
}

fn number_end(bytes: &[u8], at: usize) -> usize {
    let mut end = digits_end(bytes, at);
    if bytes.get(end) == Some(&b'.') {
        end = digits_end(bytes, end + 1);
    }
    match bytes[end..] {
        [b'e' | b'E', b'0'..=b'9', ..] => digits_end(bytes, end + 1),
        [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => digits_end(bytes, end + 2),
        _ => end,
    }
}

#[cfg(test)]
mod tests {
    use sqlparser::tokenizer::Token;
    use understudy_parser::SqlText;

    use super::*;

    fn skeletons(sql: &str) -> Option<Vec<String>> {
        Some(lex(sql)?.iter().map(|it| it.skeleton.replace('\0', "?")).collect())
    }

    #[test]
    fn literals_and_comments_are_taken_out() {
        let sql = "/* a; 'b' */ SELECT \"x;'1\", t2.a$1 -- it's\nFROM t WHERE a IN (1.5e-3, -.5) \
                   AND b = date'x''y' AND c = E'z' AND d = $12 ; ; COMMIT";
        let first = "SELECT \"x;'1\", t2.a$1  \nFROM t WHERE a IN (?n, -?n) AND b = date?s \
                     AND c = E'z' AND d = $12";
        assert_eq!(skeletons(sql).unwrap(), [first, "COMMIT"]);
        let Lexed { text, literals, parameters, .. } = lex(sql).unwrap().remove(0);
        let contents: Vec<_> = literals.iter().map(|literal| literal.content(text)).collect();
        assert_eq!((contents, parameters), (["1.5e-3", ".5", "x'y"].map(String::from).into(), 12));
    }

    #[test]
    fn doubtful_spellings_are_left_to_the_parser() {
        for sql in ["$$a$$", "E'\\''", "1x", "1_000", "a.1", "1..2", "'a", "/* /* */", "a <-- b"] {
            assert_eq!(skeletons(sql), None, "{sql}");
        }
    }

    /// The skeleton, with its literals put back, must be what the parser would have read.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "it stands for a client's text")]
    fn every_short_text_is_split_as_the_parser_splits_it() {
        let tokens = |text: &str| {
            let tokens = SqlText::as_written(text).and_then(|text| text.tokens()).ok()?;
            Some(Vec::from_iter(tokens.into_iter().map(|token| token.token)))
        };
        let alphabet: Vec<char> = "'\"-/*1.e$;\n\\\x0c".chars().collect();
        for number in 0..alphabet.len().pow(5) {
            let digit = |place| alphabet[number / alphabet.len().pow(place) % alphabet.len()];
            let sql: String = (0..5).map(digit).collect();
            let Some(statements) = lex(&sql) else { continue };
            let mut found = Some(Vec::new());
            for Lexed { text, mut skeleton, literals, .. } in statements {
                for literal in literals {
                    let mark = if literal.is_string { STRING_MARK } else { NUMBER_MARK };
                    skeleton = skeleton.replacen(mark, &format!(" {} ", &text[literal.span]), 1);
                }
                found = found.zip(tokens(&skeleton)).map(|(all, more)| [all, more].concat());
            }
            let expected = tokens(&sql).map(|mut tokens| {
                tokens.retain(|token| *token != Token::SemiColon);
                tokens
            });
            assert_eq!(found, expected, "{sql:?}");
        }
    }

    /// Both passes must end, and agree on how many statements there are.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "it stands for a client's text")]
    fn any_character_may_stand_anywhere() {
        let script = "SELECT 'a' || \"b\", 1.5 /* c */; -- d\nSELECT sum(k) OVER (ROWS 1 PRECEDING \
                      EXCLUDE TIES) FROM t GROUP BY ROLLUP ((k)) FETCH FIRST (1) ROW ONLY;";
        for (character, at) in
            ('\0'..='ÿ').flat_map(|it| (0..=script.len()).map(move |at| (it, at)))
        {
            let sql = format!("{}{character}{}", &script[..at], &script[at..]);
            if let (Some(lexed), Ok(parsed)) = (lex(&sql), crate::parse(&sql)) {
                assert_eq!(lexed.len(), parsed.len(), "{sql:?}");
            }
        }
        assert_eq!(skeletons("\x0cSELECT\x0c;\n\x0c\n").unwrap(), ["SELECT"]);
    }
}
