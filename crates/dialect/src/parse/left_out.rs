//! PostgreSQL's spellings that `sqlparser` cannot read. They are no syntax errors, and must not be called so.

use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

use crate::SqlError;

/// Words that come together, and the feature that they spell.
const SPELLINGS: [(&str, &str); 13] = [
    ("between symmetric", "BETWEEN SYMMETRIC"),
    ("using <", "ORDER BY .. USING"),
    ("using >", "ORDER BY .. USING"),
    ("exclude current", "EXCLUDE in a window frame"),
    ("exclude group", "EXCLUDE in a window frame"),
    ("exclude ties", "EXCLUDE in a window frame"),
    ("exclude no", "EXCLUDE in a window frame"),
    ("by distinct", "GROUP BY DISTINCT"),
    ("rows from", "ROWS FROM"),
    ("collation for", "COLLATION FOR"),
    ("similar '", "SUBSTRING .. SIMILAR"),
    ("current of", "WHERE CURRENT OF"),
    ("variadic array", "VARIADIC"),
];

/// The parser may have gone back before it gave up, so this looks at the whole statement that it is in.
pub fn explaining(error: SqlError, parser: &Parser) -> SqlError {
    let is_within = |&index: &usize| !matches!(parser.token_at(index).token, Token::SemiColon | Token::EOF);
    let start = (0..parser.get_current_index())
        .rev()
        .take_while(is_within)
        .last()
        .unwrap_or(parser.get_current_index());
    let shown = |index| match &parser.token_at(index).token {
        Token::SingleQuotedString(_) => "'".to_owned(),
        token => token.to_string().to_ascii_lowercase(),
    };
    let feature = (start..).take_while(is_within).find_map(|index| {
        let pair = format!("{} {}", shown(index), shown(index + 1));
        SPELLINGS.iter().find(|(words, _)| *words == pair)
    });
    feature.map_or(error, |(_, feature)| SqlError::unsupported(feature))
}
