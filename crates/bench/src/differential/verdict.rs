//! Comparing two servers' answers to one statement: names and types of columns, rows, counts and
//! SQLSTATEs.
//!
//! A difference is excused only for the reasons listed here, each of which PostgreSQL itself leaves
//! open.

use tokio_postgres::{Client, SimpleQueryMessage};

use super::excuses::Excuse;
use crate::error::Failure;

type Row = Vec<Option<String>>;

/// The relative error allowed in a float that was summed in another order.
const ROUNDING_TOLERANCE: f64 = 1e-9;

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    Rows { columns: Vec<(String, String)>, rows: Vec<Row>, count: u64 },
    Error { state: String, message: String },
}

#[derive(PartialEq)]
pub enum Verdict {
    Same,
    SameError,
    /// The kind of cause, and the details.
    Explained(Excuse, String),
    /// Understudy refused for lack of memory, which is right only if it was given little.
    OutOfMemory(String),
    Different(String),
}

impl Answer {
    pub async fn of(client: &Client, text: &str, ordered: bool) -> Result<Answer, Failure> {
        let run = async {
            Ok::<_, tokio_postgres::Error>((
                client.prepare(text).await?,
                client.simple_query(text).await?,
            ))
        };
        let (described, messages) = match run.await {
            Ok(replies) => replies,
            Err(error) => {
                let refusal = error.as_db_error().map(|refusal| {
                    (refusal.code().code().to_owned(), refusal.message().to_owned())
                });
                return refusal
                    .map(|(state, message)| Answer::Error { state, message })
                    .ok_or(error.into());
            }
        };
        let columns: Vec<_> = described
            .columns()
            .iter()
            .map(|column| (column.name().to_owned(), column.type_().to_string()))
            .collect();
        let (mut rows, mut count) = (Vec::<Row>::new(), 0);
        for message in messages {
            match message {
                SimpleQueryMessage::Row(row) => rows
                    .push((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect()),
                SimpleQueryMessage::CommandComplete(affected) => count = affected,
                _ => {}
            }
        }
        if !ordered {
            rows.sort_by_cached_key(|row| (plain_row(row, &columns), row.clone()));
        }
        Ok(Answer::Rows { columns, rows, count })
    }

    /// Takes over those of the other answer's floats that differ from this one's only by rounding.
    pub fn allow_for_rounding(&mut self, other: &Answer) {
        let (Answer::Rows { columns, rows, .. }, Answer::Rows { rows: their_rows, .. }) =
            (self, other)
        else {
            return;
        };
        let number = |value: &Option<String>| value.as_deref()?.parse::<f64>().ok();
        for (row, their_row) in rows.iter_mut().zip(their_rows) {
            for ((ours, theirs), (_, type_name)) in
                row.iter_mut().zip(their_row).zip(columns.iter())
            {
                if let (Some(a), Some(b), "float8") =
                    (number(ours), number(theirs), type_name.as_str())
                    && (a - b).abs() < ROUNDING_TOLERANCE * a.abs().min(b.abs()).max(1.0)
                {
                    ours.clone_from(theirs);
                }
            }
        }
    }

    pub fn is_success(&self) -> bool {
        matches!(self, Answer::Rows { .. })
    }

    fn state(&self) -> &str {
        if let Answer::Error { state, .. } = self { state } else { "" }
    }
}

/// One spelling for all values that are equal. Which of them stands for a group is up to the
/// server.
fn plain_row(row: &Row, columns: &[(String, String)]) -> Row {
    let plain = |text: &str, type_name: &str| match type_name {
        "numeric" if text.contains('.') => {
            text.trim_end_matches('0').trim_end_matches('.').to_owned()
        }
        "bpchar" => text.trim_end().to_owned(),
        "float8" if text == "-0" => "0".to_owned(),
        _ => text.to_owned(),
    };
    row.iter()
        .zip(columns)
        .map(|(value, (_, type_name))| value.as_deref().map(|text| plain(text, type_name)))
        .collect()
}

impl Verdict {
    pub fn of([ours, theirs]: [Answer; 2]) -> Verdict {
        // Errors in the data, which arise or not according to which rows a plan computes an
        // expression for.
        let depends_on_plan = |answer: &Answer| {
            answer.is_success() || ["21", "22", "23"].contains(&&answer.state()[..2])
        };
        match (&ours, &theirs) {
            (Answer::Rows { .. }, _) if ours == theirs => Verdict::Same,
            (
                Answer::Rows { columns, rows, count },
                Answer::Rows { columns: their_columns, rows: their_rows, count: their_count },
            ) => {
                let mut pairs = rows.iter().zip(their_rows);
                if (columns, count) != (their_columns, their_count) {
                    Verdict::Different(format!(
                        "{count} rows of {columns:?}, and PostgreSQL {their_count} of \
                         {their_columns:?}"
                    ))
                } else if let Some((row, their_row)) = pairs
                    .clone()
                    .find(|(ours, theirs)| plain_row(ours, columns) != plain_row(theirs, columns))
                {
                    Verdict::Different(format!("{row:?}, and PostgreSQL {their_row:?}"))
                } else {
                    Verdict::Explained(
                        Excuse::Spelling,
                        format!("{:?}", pairs.find(|(ours, theirs)| ours != theirs)),
                    )
                }
            }
            _ if ours.state() == theirs.state() => Verdict::SameError,
            _ => {
                let brief = |answer: &Answer| {
                    if answer.is_success() { "an answer".to_owned() } else { format!("{answer:?}") }
                };
                let how = format!("{}, and PostgreSQL {}", brief(&ours), brief(&theirs));
                let is_constraint_alone = [(&ours, &theirs), (&theirs, &ours)]
                    .iter()
                    .any(|(one, other)| one.state().starts_with("23") && other.is_success());
                match (ours.state(), theirs.state()) {
                    ("XX000", _) => Verdict::Different(how),
                    ("53200", _) if theirs.state() != "0A000" => Verdict::OutOfMemory(how),
                    (_, "0A000") => Verdict::Explained(Excuse::UnsupportedByPostgres, how),
                    ("0A000", _) => Verdict::Explained(Excuse::of_refusal(&how), how),
                    _ if depends_on_plan(&ours)
                        && depends_on_plan(&theirs)
                        && !is_constraint_alone =>
                    {
                        let excuse = match (ours.is_success(), theirs.is_success()) {
                            (_, true) => Excuse::ErrorOnlyHere,
                            (true, _) => Excuse::ErrorOnlyInPostgres,
                            _ => Excuse::AnotherError,
                        };
                        Verdict::Explained(excuse, how)
                    }
                    _ => Verdict::Different(how),
                }
            }
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Verdict::Same => "the same answer",
            Verdict::SameError => "the same error",
            Verdict::Explained(excuse, _) => excuse.name(),
            Verdict::OutOfMemory(_) => "refused for lack of memory",
            Verdict::Different(_) => "DIFFERENT",
        }
    }
}
