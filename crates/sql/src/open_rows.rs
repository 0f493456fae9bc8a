//! The rows of a cursor or a portal, beside the later changes of their own transaction.
//!
//! A query gives the rows as they were when it began. In two cases PostgreSQL's does not: under
//! `FOR UPDATE` it leaves out a row that has been replaced since, and a volatile function sees the
//! present tables. The rows here are computed ahead of the client, so the fetch of one that may
//! differ is refused. A loop that changes the rows which it has already fetched is not affected.
//!
//! A result's rows carry no key. One is taken to have been replaced if it agrees with a replaced
//! row in all the columns of that table which it shows.

use std::sync::{Arc, Weak};

use arrow::array::RecordBatch;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use understudy_compiler::keyed::Keyed;
use understudy_compiler::plan::{ExecutionPath, Plan};
use understudy_compiler::scope::VolatileReads;
use understudy_query::StoredTable;
use understudy_rows::{ColumnId, Filter, Row, TableId, TableShape, Test, Value, value_at};
use understudy_values::{Result, SqlError};

/// The watches on a session's open rows.
#[derive(Default)]
pub struct OpenRows(Vec<Weak<Watch>>);

/// What is known of the rows that a statement has updated or deleted.
pub enum Replaced<'c> {
    Rows(Vec<&'c Row>),
    Passing(&'c Filter),
}

impl OpenRows {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|watch| watch.strong_count() == 0)
    }

    /// Starts to watch a query's rows, for as long as the result is kept.
    pub fn watch(&mut self, plan: &Plan, locks_rows: bool) -> Arc<Watch> {
        let mut locked = match &plan.path {
            Some(ExecutionPath::Query(query)) if locks_rows => locked_by(query.logical()),
            Some(ExecutionPath::Keyed(keyed)) if locks_rows => vec![locked_by_key(keyed)],
            _ => Vec::new(),
        };
        locked.retain(|scan| plan.dependencies.locked_tables.contains(&scan.table));
        let volatile_reads = plan.dependencies.volatile_reads.clone();
        let watch =
            Arc::new(Watch(Mutex::new(Watched { locked, volatile_reads, is_stale: false })));
        self.0.retain(|watch| watch.strong_count() > 0);
        self.0.push(Arc::downgrade(&watch));
        watch
    }

    /// `assigned` is as for [`VolatileReads::would_see`].
    pub fn note(&self, table: &TableShape, assigned: Option<&[ColumnId]>, replaced: &Replaced) {
        for watch in self.0.iter().filter_map(Weak::upgrade) {
            let mut watched = watch.0.lock();
            watched.is_stale |= watched.volatile_reads.would_see(table.id, assigned);
            let scans = watched.locked.iter_mut().filter(|it| it.table == table.id);
            scans.for_each(|scan| scan.note(table, replaced));
        }
    }
}

pub struct Watch(Mutex<Watched>);

struct Watched {
    locked: Vec<Locked>,
    volatile_reads: VolatileReads,
    is_stale: bool,
}

impl Watch {
    /// For rows that the client is about to be given.
    pub fn check(&self, rows: &RecordBatch) -> Result<()> {
        let watched = self.0.lock();
        for row in 0..rows.num_rows() {
            if watched.is_stale {
                return Err(VolatileReads::refusal("has changed since its cursor was opened"));
            }
            for scan in &watched.locked {
                if scan.may_be_replaced(|at| Ok(value_at(rows.column(at), row)?))? {
                    return Err(SqlError::unsupported(
                        "fetching a locked row that may have changed since its cursor was opened",
                    )
                    .with_hint("Select the primary key, and fetch each row before changing it."));
                }
            }
        }
        Ok(())
    }
}

/// One scan of a table whose rows are locked. The positions here are in the result.
struct Locked {
    table: TableId,
    shown: Vec<(ColumnId, usize)>,
    /// What replaced rows held at these positions.
    values: HashMap<Vec<usize>, HashSet<Vec<Value>>>,
    /// What others passed.
    tests: Vec<Vec<(usize, Test)>>,
}

impl Locked {
    fn new(table: TableId, shown: Vec<(ColumnId, usize)>) -> Locked {
        Locked { table, shown, values: HashMap::default(), tests: Vec::new() }
    }

    fn note(&mut self, table: &TableShape, replaced: &Replaced) {
        let mut add = |pairs: Vec<(usize, Value)>| {
            let (positions, values) = pairs.into_iter().unzip();
            self.values.entry(positions).or_default().insert(values);
        };
        match replaced {
            Replaced::Rows(rows) => rows.iter().for_each(|row| {
                let value = |&(id, at): &(ColumnId, usize)| {
                    Some((at, row[table.columns.iter().position(|it| it.id == id)?].clone()))
                };
                add(self.shown.iter().filter_map(value).collect());
            }),
            Replaced::Passing(filter) => {
                let tests = Vec::from_iter(filter.conditions.iter().filter_map(|condition| {
                    let (_, at) = self.shown.iter().find(|(id, _)| *id == condition.column)?;
                    Some((*at, condition.test.clone()))
                }));
                let only_value = |(at, test): &(usize, Test)| match test {
                    Test::OneOf(values) if values.len() == 1 => Some((*at, values[0].clone())),
                    _ => None,
                };
                match tests.iter().map(only_value).collect() {
                    Some(pairs) => add(pairs),
                    None => self.tests.push(tests),
                }
            }
        }
    }

    fn may_be_replaced(&self, value: impl Fn(usize) -> Result<Value>) -> Result<bool> {
        let shown = self.shown.iter().map(|&(_, at)| Ok((at, value(at)?)));
        let row = shown.collect::<Result<HashMap<_, _>>>()?;
        let picked =
            |positions: &[usize]| Vec::from_iter(positions.iter().map(|at| row[at].clone()));
        Ok(self.values.iter().any(|(positions, known)| known.contains(&picked(positions)))
            || self.tests.iter().any(|all| all.iter().all(|(at, test)| test.passes(&row[at]))))
    }
}

fn locked_by_key(keyed: &Keyed) -> Locked {
    let table = keyed.table();
    let results = keyed.shown().into_iter().flat_map(|list| &list.expressions).enumerate();
    let shown = results.filter_map(|(at, result)| {
        let position = result.as_column()?;
        let sql_type = table.columns[position].sql_type;
        (sql_type == sql_type.packed()).then_some((table.shape.columns[position].id, at))
    });
    Locked::new(table.shape.id, shown.collect())
}

fn locked_by(plan: &LogicalPlan) -> Vec<Locked> {
    let mut found = Vec::new();
    find_locked(plan, &Vec::from_iter((0..plan.schema().fields().len()).map(Some)), &mut found);
    found
}

/// `shown` has, for each position in the result, the column of `plan` that it is a copy of.
fn find_locked(plan: &LogicalPlan, shown: &[Option<usize>], found: &mut Vec<Locked>) {
    let inputs = match plan {
        LogicalPlan::TableScan(scan) => {
            let Some(table) = StoredTable::scanned_by(scan) else { return };
            let stored = |(at, column): (usize, &Option<usize>)| {
                Some((table.column_named(plan.schema().field((*column)?).name())?.id, at))
            };
            let shown = shown.iter().enumerate().filter_map(stored).collect();
            return found.push(Locked::new(table.shape().id, shown));
        }
        // PostgreSQL locks no row that only a subquery reads.
        LogicalPlan::Aggregate(_) => return,
        LogicalPlan::Join(it)
            if [JoinType::LeftSemi, JoinType::LeftAnti].contains(&it.join_type) =>
        {
            vec![&*it.left]
        }
        _ => plan.inputs(),
    };
    for input in inputs {
        let source = |at: usize| {
            let column = match plan {
                LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => return Some(at),
                LogicalPlan::Projection(it) => it.expr[at].clone().unalias_nested().data,
                _ => Expr::from(plan.schema().qualified_field(at)),
            };
            input.schema().maybe_index_of_column(column.try_as_col()?)
        };
        find_locked(input, &Vec::from_iter(shown.iter().map(|at| source((*at)?))), found);
    }
}
