//! The search for a serial order that explains what the clients were told.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::statements::{Statement, Table};

pub type Rows = BTreeMap<i32, i32>;

/// By [`Table`]. The view is `None` while it may hold the rows of an earlier moment.
pub type Tables = [Option<Rows>; 4];

/// What one client was told.
#[derive(Clone, Debug)]
pub struct Record {
    /// The numbers of its first and last steps, among those of all clients.
    pub steps: RangeInclusive<usize>,
    pub is_as_of_start: bool,
    pub answers: Vec<(Statement, Rows)>,
}

/// Whether the transactions can run one by one, in an order that agrees with real time.
pub fn has_serial_order(tables: &Tables, records: &[&Record]) -> bool {
    let can_be_first = |nth| {
        let mut rest = records.to_vec();
        let first = rest.remove(nth);
        rest.iter().all(|other| other.steps.end() >= first.steps.start())
            && first.replay(tables.clone()).is_some_and(|after| has_serial_order(&after, &rest))
    };
    records.is_empty() || (0..records.len()).any(can_be_first)
}

/// The table that the statement has certainly changed.
fn written((statement, rows): &(Statement, Rows)) -> Option<Table> {
    use Statement::*;
    match *statement {
        Upsert(table, ..) | Truncate(table) | Load(table, ..) => Some(table),
        Delete(table, _) | Fill(table, _) if !rows.is_empty() => Some(table),
        _ => None,
    }
}

impl Record {
    /// The tables afterwards. `None` if the client would have been told something else.
    fn replay(&self, mut tables: Tables) -> Option<Tables> {
        use Statement::*;
        let require = |condition: bool| condition.then_some(());
        let mut saved = tables.clone();
        for (nth, (statement, rows)) in self.answers.iter().enumerate() {
            if let Some(table) = statement.reads().filter(|&it| self.reads_serializably(it)) {
                require(tables[table as usize].get_or_insert_with(|| rows.clone()) == rows)?;
            }
            match *statement {
                Read(_) | LockTable(_) | Export => {}
                LockRow(table, k) => {
                    require(tables[table as usize].as_ref()?.get(&k) == rows.get(&k))?
                }
                Delete(table, k) => {
                    require(tables[table as usize].as_mut()?.remove(&k).as_ref() == rows.get(&k))?
                }
                Upsert(table, ..) | Fill(table, _) => tables[table as usize].as_mut()?.extend(rows),
                Load(table, k, v) => {
                    require(tables[table as usize].as_mut()?.insert(k, v).is_none())?
                }
                Truncate(table) => {
                    let cascade = (table == Table::Report).then_some(Table::Notes);
                    for table in cascade.into_iter().chain([table]) {
                        tables[table as usize] = Some(Rows::new());
                    }
                }
                Refresh => {
                    let stock = tables[Table::Stock as usize].clone();
                    tables[Table::Counted as usize] = stock.filter(|_| self.validates_refresh(nth));
                }
                Savepoint => saved = tables.clone(),
                RollBack => tables = saved.clone(),
            }
            let [_, Some(report), Some(notes), _] = &tables else { return None };
            require(notes.keys().all(|k| report.contains_key(k)))?;
        }
        Some(tables)
    }

    fn reads_serializably(&self, table: Table) -> bool {
        let is_claim = |answer: &(Statement, Rows)| match answer.0 {
            Statement::LockRow(locked, _) | Statement::LockTable(locked) => locked == table,
            _ => written(answer) == Some(table),
        };
        !self.is_as_of_start || self.answers.iter().any(is_claim)
    }

    /// Whether it reads the rows of its nth statement, a refresh, and goes on to write. A write
    /// before it counts only if sources are read as of the start.
    fn validates_refresh(&self, nth: usize) -> bool {
        let (earlier, later) = self.answers.split_at(nth + 1);
        let kept = earlier.iter().rev().take_while(|(it, _)| *it != Statement::RollBack);
        let kept = kept.filter(|_| self.is_as_of_start);
        let statements = later.iter().map(|(statement, _)| statement);
        let mut with_these_rows =
            statements.take_while(|it| !matches!(it, Statement::Refresh | Statement::RollBack));
        with_these_rows.any(|it| it.reads() == Some(Table::Counted))
            && kept.chain(later).any(|answer| written(answer).is_some())
            && self.reads_serializably(Table::Stock)
    }
}
