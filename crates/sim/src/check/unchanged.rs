//! A gateway answers from the rows that it has kept of a table if the council says that nothing has
//! changed them.

use std::collections::BTreeSet;

use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::Violation;
use crate::history::{Count, Record, Step};
use crate::observer;

/// The council's word that no commit to the table lies after one timestamp and by another.
#[derive(Clone, Copy, Debug)]
pub struct Unchanged {
    pub table: TableId,
    pub after: Timestamp,
    pub upto: Timestamp,
}

pub fn unchanged(history: &[Record], claims: &[Unchanged]) -> Result<(), Violation> {
    let mut commits = BTreeSet::new();
    for record in history {
        if let Some(timestamp) = record.timestamp(observer::commit_of) {
            commits.extend(tables_changed_by(record).into_iter().map(|table| (table, timestamp)));
        }
    }
    for claim @ &Unchanged { table, after, upto } in claims {
        if let Some((_, at)) =
            commits.range(..=(table, upto)).next_back().filter(|&&it| it > (table, after))
        {
            return Err(Violation::WrongAnswer(format!("{claim:?} overlooks a commit at {at:?}")));
        }
    }
    Ok(())
}

fn tables_changed_by(record: &Record) -> Vec<TableId> {
    let (mut tables, mut savepoint) = (Vec::new(), 0);
    for step in &record.steps {
        match step {
            Step::Put { table, .. } | Step::Delete { table, .. } => tables.push(*table),
            Step::Operated(_, Count::Changed(0)) => {}
            Step::Operated(statement, _) => tables.push(statement.table),
            Step::Savepoint => savepoint = tables.len(),
            Step::RollBack => tables.truncate(savepoint),
            Step::Read { .. } | Step::Listed(_) | Step::Vacant { .. } | Step::Taken { .. } => {}
        }
    }
    tables
}
