//! Taking the rows of a `VALUES` list out of a change's text, before it is parsed.
//!
//! A loader that writes its values into the text sends a new text each time, and parsing and
//! binding those values costs several times as much as storing them. But the rows of such a list
//! nearly always look alike. So the list is replaced by one row of parameters, which gives a
//! *template* that is parsed and planned only once, whatever the number of rows:
//!
//! ```text
//! INSERT INTO t VALUES (1, 'a', now()), (2, NULL, now()) ON CONFLICT DO NOTHING
//! INSERT INTO t VALUES ($1,$2,now()) ON CONFLICT DO NOTHING
//! ```
//!
//! This is only ever a shortcut, and reports no errors. A statement whose template does not take
//! the keyed path, or whose values do not convert, is run from its original text.

use std::borrow::Cow;
use std::mem::discriminant;
use std::ops::Range;

use datafusion_common::ScalarValue;
use understudy_parser::scanning::is_word_byte;
use understudy_values::{Context, Format, SqlType, checkpoint, decode, reserve};

use super::lexer::{Lexed, NUMBER_MARK, STRING_MARK};

/// Literals outside the list stay in the template, which may then be new each time. Planning it
/// is worthwhile only for this many rows. A shorter list is left to the statement's shape.
const MIN_ROWS_BESIDE_LITERALS: usize = 32;

/// The literals of a list, row after row.
#[derive(Debug)]
pub struct LiteralRows {
    /// The types of the template's parameters, where its context does not give them.
    pub declared: Vec<Option<SqlType>>,
    literals: Vec<Literal>,
}

#[derive(Clone, Debug)]
struct Literal {
    kind: Kind,
    /// Where it is in the statement's text, without a string's quotes. It is empty for a word.
    span: Range<usize>,
}

/// The numbers are in the order in which one is promoted to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Null,
    Int4,
    Int8,
    Numeric,
    Boolean(bool),
    String,
}

/// What all the rows must have in common at one position.
#[derive(Clone, Copy, PartialEq)]
enum Cell<'t> {
    /// A literal, and the type that it is cast to if that is not empty.
    Literal { cast: &'t str },
    /// A word or a call without arguments, such as `DEFAULT` or `now()`.
    Fixed(&'t str),
}

impl LiteralRows {
    /// The template of a statement that has no parameters, and the literals that were taken out.
    pub fn take_from(lexed: &Lexed) -> Option<(String, LiteralRows)> {
        let mut scanner = Scanner { lexed, at: 0, literals_passed: 0 };
        is_any(scanner.word(), &["INSERT", "UPDATE", "DELETE", "MERGE"]).then_some(())?;
        scanner.skip_past_values()?;
        let before_list = scanner;
        // Only a list that is not in parentheses takes its types from the columns that it fills.
        let before_values = &lexed.skeleton[..scanner.at - "VALUES".len()];
        let is_assigned = !before_values.trim_ascii_end().ends_with('(');
        let (cells, literals) = scanner.rows()?;
        // A second list would be repeated too.
        let mut rest = scanner;
        rest.skip_past_values().is_none().then_some(())?;

        let (mut written, mut declared) = (Vec::new(), Vec::new());
        let width = cells.iter().filter(|cell| matches!(cell, Cell::Literal { .. })).count();
        for cell in cells {
            let (index, number) = (declared.len(), declared.len() + 1);
            let (text, sql_type) = match cell {
                Cell::Fixed(text) => {
                    written.push(text.to_owned());
                    continue;
                }
                Cell::Literal { cast: "" } if is_assigned => (format!("${number}"), None),
                Cell::Literal { cast: "" } => {
                    let column = literals[index..].iter().step_by(width);
                    (format!("${number}"), Some(common_type(column)?))
                }
                Cell::Literal { cast } => (format!("${number}::{cast}"), None),
            };
            written.push(text);
            declared.push(sql_type);
        }
        let has_others = literals.iter().filter(|it| it.is_marked()).count() < lexed.literals.len();
        let min_rows = if has_others { MIN_ROWS_BESIDE_LITERALS } else { 2 };
        (width > 0 && literals.len() / width >= min_rows).then_some(())?;
        let before = as_written(lexed, &lexed.skeleton[..before_list.at], 0);
        let after = as_written(lexed, &lexed.skeleton[scanner.at..], scanner.literals_passed);
        let template = format!("{before} ({}){after}", written.join(","));
        Some((template, LiteralRows { declared, literals }))
    }

    pub fn count(&self) -> usize {
        self.literals.len() / self.declared.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.literals)
    }

    /// The values of the template's parameters, for one row after another. `statement` is the text
    /// that the literals were taken from.
    pub fn values(
        &self,
        statement: &str,
        types: &[SqlType],
        context: Context,
    ) -> Option<Vec<ScalarValue>> {
        assert_eq!(types.len(), self.declared.len(), "a template has only the list's parameters");
        reserve(self.literals.len() * size_of::<ScalarValue>() + 2 * statement.len()).ok()?;
        let mut values = Vec::with_capacity(self.literals.len());
        for (literal, &sql_type) in self.literals.iter().zip(types.iter().cycle()) {
            checkpoint().ok()?;
            values.push(literal.value(statement, sql_type, context)?);
        }
        Some(values)
    }
}

impl Literal {
    /// Whether the lexer counts it as a literal.
    fn is_marked(&self) -> bool {
        !matches!(self.kind, Kind::Null | Kind::Boolean(_))
    }

    /// Gives a value only where reading the text as `sql_type` is the same as converting the
    /// literal to that type. So `1.5` is no integer here, and `007` is no text.
    fn value(&self, statement: &str, sql_type: SqlType, context: Context) -> Option<ScalarValue> {
        let mut text = Cow::Borrowed(&statement[self.span.clone()]);
        let is_same = match self.kind {
            Kind::Null | Kind::String => sql_type.column_type().is_ok(),
            Kind::Boolean(truth) => return (sql_type == SqlType::Bool).then(|| truth.into()),
            Kind::Int4 | Kind::Int8 | Kind::Numeric if sql_type.is_float() => {
                // A numeric has no negative zero.
                !text.starts_with('-') || text.parse::<f64>().is_ok_and(|number| number != 0.0)
            }
            Kind::Int4 | Kind::Int8 => {
                matches!(sql_type, SqlType::Int2 | SqlType::Int4 | SqlType::Int8 | SqlType::Numeric)
            }
            Kind::Numeric => sql_type == SqlType::Numeric,
        };
        if text.contains('\'') {
            text = text.replace("''", "'").into();
        }
        let bytes = (self.kind != Kind::Null).then_some(text.as_bytes());
        is_same.then(|| decode(bytes, sql_type, Format::Text, context).ok())?
    }
}

/// The type of a column of `VALUES` that is not assigned to anything.
fn common_type<'l>(column: impl Iterator<Item = &'l Literal>) -> Option<SqlType> {
    let mut kinds = column.map(|literal| literal.kind).filter(|kind| *kind != Kind::Null);
    let first = kinds.next().unwrap_or(Kind::Null);
    let promote = |common: Kind, kind| {
        Some(common.max(kind)).filter(|widest| {
            discriminant(&kind) == discriminant(&common) || *widest <= Kind::Numeric
        })
    };
    Some(match kinds.try_fold(first, promote)? {
        Kind::Int4 => SqlType::Int4,
        Kind::Int8 => SqlType::Int8,
        Kind::Numeric => SqlType::Numeric,
        Kind::Boolean(_) => SqlType::Bool,
        Kind::Null | Kind::String => SqlType::Text,
    })
}

fn is_any(token: &str, words: &[&str]) -> bool {
    words.iter().any(|word| token.eq_ignore_ascii_case(word))
}

/// A part of a skeleton, with its literals put back. `first` is the index of the first of them.
fn as_written(lexed: &Lexed, part: &str, first: usize) -> String {
    let mut pieces = part.split('\0');
    let start = pieces.next();
    let rest = pieces.zip(&lexed.literals[first..]);
    let rest = rest.flat_map(|(piece, literal)| [&lexed.text[literal.span.clone()], &piece[1..]]);
    start.into_iter().chain(rest).collect()
}

/// Reads a statement's skeleton, which has no comments, and has a mark for each literal.
#[derive(Clone, Copy)]
struct Scanner<'t> {
    lexed: &'t Lexed<'t>,
    at: usize,
    literals_passed: usize,
}

impl<'t> Scanner<'t> {
    fn rest(&self) -> &'t [u8] {
        &self.lexed.skeleton.as_bytes()[self.at..]
    }

    /// Consumes `symbol` if it comes next, and otherwise nothing.
    fn take(&mut self, symbol: &str) -> bool {
        let after = self.rest().trim_ascii_start().strip_prefix(symbol.as_bytes());
        after.inspect(|after| self.at = self.lexed.skeleton.len() - after.len()).is_some()
    }

    /// It is empty if no word comes next.
    fn word(&mut self) -> &'t str {
        self.take("");
        let start = self.at;
        self.at += self.rest().iter().take_while(|byte| is_word_byte(**byte)).count();
        &self.lexed.skeleton[start..self.at]
    }

    fn skip_past_values(&mut self) -> Option<()> {
        while !self.word().eq_ignore_ascii_case("VALUES") {
            match *self.rest() {
                // This is a string with a prefix, which has no mark.
                [] | [b'\'', ..] => return None,
                [b'"', ref name @ ..] => self.at += name.iter().position(|it| *it == b'"')? + 2,
                [0, ..] => {
                    (self.at, self.literals_passed) = (self.at + 2, self.literals_passed + 1)
                }
                _ => self.at += 1,
            }
        }
        Some(())
    }

    /// Reads a whole list, and gives what its rows have in common, and their literals.
    fn rows(&mut self) -> Option<(Vec<Cell<'t>>, Vec<Literal>)> {
        // A null takes whatever cast the other rows have.
        let (mut cells, mut literals) = (Vec::<Option<Cell>>::new(), Vec::new());
        for row in 0.. {
            self.take("(").then_some(())?;
            let mut width = 0;
            while width == 0 || self.take(",") {
                let (cell, literal) = self.cell()?;
                let is_null = literal.as_ref().is_some_and(|it| it.kind == Kind::Null);
                let cell = Some(cell).filter(|it| !is_null || *it != Cell::Literal { cast: "" });
                cells.extend((row == 0).then_some(cell));
                match (cells.get_mut(width)?, cell) {
                    (common @ None, Some(Cell::Literal { .. })) => *common = cell,
                    (Some(Cell::Literal { .. }), None) => {}
                    (common, cell) => (*common == cell).then_some(())?,
                }
                literals.extend(literal);
                width += 1;
            }
            (self.take(")") && width == cells.len()).then_some(())?;
            if !self.take(",") {
                break;
            }
        }
        let cells = cells.into_iter().map(|cell| cell.unwrap_or(Cell::Literal { cast: "" }));
        Some((cells.collect(), literals))
    }

    fn cell(&mut self) -> Option<(Cell<'t>, Option<Literal>)> {
        let word = self.word();
        let start = self.at - word.len();
        let literal = if word.is_empty() {
            self.string().or_else(|| self.number())?
        } else if is_any(word, &["NULL"]) {
            Literal { kind: Kind::Null, span: 0..0 }
        } else if is_any(word, &["TRUE", "FALSE"]) {
            Literal { kind: Kind::Boolean(is_any(word, &["TRUE"])), span: 0..0 }
        } else if is_any(word, &["DATE", "TIME", "TIMESTAMP", "TIMESTAMPTZ", "UUID"]) {
            return Some((Cell::Literal { cast: word }, Some(self.string()?)));
        } else {
            self.take("()");
            return Some((Cell::Fixed(&self.lexed.skeleton[start..self.at]), None));
        };
        // A cast binds more tightly than a minus sign.
        let may_be_cast = !self.lexed.skeleton[start..].starts_with('-');
        let cast = match may_be_cast && self.take("::") {
            true => Some(self.word()).filter(|name| !name.is_empty())?,
            false => "",
        };
        Some((Cell::Literal { cast }, Some(literal)))
    }

    /// The span of the literal that `mark` stands for, if that comes next.
    fn marked(&mut self, mark: &str) -> Option<Range<usize>> {
        self.take(mark).then(|| {
            self.literals_passed += 1;
            self.lexed.literals[self.literals_passed - 1].span.clone()
        })
    }

    fn string(&mut self) -> Option<Literal> {
        let Range { start, end } = self.marked(STRING_MARK)?;
        Some(Literal { kind: Kind::String, span: start + 1..end - 1 })
    }

    fn number(&mut self) -> Option<Literal> {
        let sign = usize::from(self.rest().starts_with(b"-\0"));
        self.at += sign;
        let Range { start, end } = self.marked(NUMBER_MARK)?;
        let kind = match self.lexed.text[start - sign..end].parse::<i64>() {
            Ok(whole) if i32::try_from(whole).is_ok() => Kind::Int4,
            Ok(_) => Kind::Int8,
            Err(_) => Kind::Numeric,
        };
        Some(Literal { kind, span: start - sign..end })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_from(statement: &str) -> Option<(String, LiteralRows)> {
        LiteralRows::take_from(&super::super::lex(statement)?[0])
    }

    fn template(statement: &str) -> Option<(String, usize)> {
        take_from(statement).map(|(template, rows)| (template, rows.count()))
    }

    #[test]
    fn lists_of_any_length_share_a_template() {
        let rows = ["(1,NULL,DEFAULT,now())", " ( -2.5 , '2020-01-01'::date, DEFAULT, now() )/**/"];
        for (count, end) in [(2, "RETURNING *"), (5, "RETURNING *"), (32, "RETURNING ';', 7")] {
            let list = Vec::from_iter(rows.iter().map(|row| row.trim()).cycle().take(count));
            let list = list.join(",");
            let statement =
                format!("INSERT INTO \"values\" VALUES{}{end}", list.trim_end_matches("/**/"));
            let expected =
                format!("INSERT INTO \"values\" VALUES ($1,$2::date,DEFAULT,now()){end}");
            assert_eq!(template(&statement), Some((expected, count)));
        }
    }

    #[test]
    fn a_joined_list_gets_the_types_that_its_literals_have_in_common() {
        let statement = "UPDATE t SET a = b FROM (VALUES (1, 1, 1, 'x', NULL, NULL), \
                         (-2147483648, 2147483648, .5, NULL, true, NULL)) v";
        let (_, rows) = take_from(statement).unwrap();
        use SqlType::{Bool, Int4, Int8, Numeric, Text};
        assert_eq!(rows.declared, [Int4, Int8, Numeric, Text, Bool, Text].map(Some));
    }

    #[test]
    fn anything_unusual_is_left_to_the_parser() {
        let lists = [
            "(1), (1, 2)",
            "(1, 2), (1)",
            "(1), (1 + 1)",
            "(1), (DEFAULT)",
            "(NULL), (DEFAULT)",
            "(DEFAULT), (NULL)",
            "(DEFAULT), (DEFAULT)",
            "('a'::text), ('b')",
            "('a'), ('a'\n'b')",
            "('a'), (E'a')",
            "(1), (- 1)",
            "(1::int), (-1::int)",
            "(1), (2) RETURNING 3",
        ];
        for list in lists {
            assert_eq!(template(&format!("INSERT INTO t VALUES {list}")), None, "{list}");
        }
        assert_eq!(template("DELETE FROM t USING (VALUES (1), ('1')) v"), None);
        assert_eq!(template("INSERT INTO t SELECT E'VALUES (true), (true)'"), None);
    }
}
