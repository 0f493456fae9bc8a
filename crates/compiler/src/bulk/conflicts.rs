//! Proposed rows of one `INSERT .. ON CONFLICT` that conflict with each other.
//!
//! PostgreSQL inserts one row at a time, so a later row conflicts with an earlier one as with any
//! other. A query has to find such rows by window functions, partitioned by each arbiter's key.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, ExprFuncBuilder, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, Operator, WindowFrame,
    WindowFrameBound, WindowFrameUnits, binary_expr, cast, ident, lit, when,
};
use understudy_binder::{BoundQuery, Typed, sort_key};
use understudy_catalog::Table;
use understudy_catalog::error::{UPSERT, affected_twice};
use understudy_query::{new_row_id, require};
use understudy_rewrite::KEPT_ORDER;
use understudy_values::{Result, SqlError};

use super::layout::{columns_of, project};
use super::returning::by_position;
use crate::expression::Compiler;
use crate::targets::Arbiter;

/// The numbers of an upsert's two arms.
const UPDATE_ARM: i32 = 0;
const INSERT_ARM: i32 = 1;

/// The keys of each arbiter, as columns of the lowered query.
pub struct Conflicts {
    pub arbiters: Vec<Vec<KeyColumn>>,
    /// The column that [`numbered`] added.
    pub ordinal: usize,
    /// Whether the rows have an order of their own, and so are all at the gateway.
    pub are_ordered: bool,
    /// The arbiters themselves, if `DO UPDATE` may take a row's keys from it.
    pub vacated: Vec<Arbiter>,
}

/// One part of an arbiter's key.
#[derive(Clone, Copy)]
pub struct KeyColumn {
    pub position: usize,
    pub nulls_are_distinct: bool,
}

/// Appends a column by which earlier rows sort first. Rows that have no order of their own get one
/// that costs no gathering: row ids, which ascend within a batch.
pub fn numbered(state: &SessionState, rows: LogicalPlan, are_ordered: bool) -> Result<LogicalPlan> {
    let mut columns = columns_of(&rows);
    if !are_ordered {
        columns.push(new_row_id());
        return project(rows, columns);
    }
    let number =
        Expr::from(WindowFunction::new(state.window_functions()["row_number"].clone(), Vec::new()));
    columns.push(cast(ident("ordinal"), DataType::Int64));
    project(LogicalPlanBuilder::new(rows).window([number.alias("ordinal")])?.build()?, columns)
}

/// Appends to [`numbered`] rows whether each is the first with its keys under all the arbiters.
pub fn with_firsts_marked(
    compiler: &mut Compiler,
    table: &Table,
    arbiters: &[Arbiter],
    (rows, are_ordered): (LogicalPlan, bool),
) -> Result<LogicalPlan> {
    let (mut columns, mut keys) = (columns_of(&rows), Vec::new());
    for arbiter in arbiters {
        keys.extend(key_of(compiler, table, arbiter, &columns)?);
    }
    let scope = compiler.scope;
    let row_number = scope.services.engine().state().window_functions()["row_number"].clone();
    let ordinal = columns.len() - 1;
    let order = vec![columns[ordinal].clone().sort(true, false)];
    let place =
        || Expr::from(WindowFunction::new(row_number.clone(), Vec::new())).order_by(order.clone());
    let [by_key, overall] = ["by key", "overall"].map(|it| format!("{KEPT_ORDER} {it}"));
    let mut plan = LogicalPlanBuilder::new(rows)
        .window([place().partition_by(keys).build()?.alias(&by_key)])?;
    // Numbering them anew puts them back in their order, which a sequence in `SET` can show.
    if are_ordered {
        plan = plan.window([place().build()?.alias(&overall)])?;
        columns[ordinal] = cast(ident(overall), DataType::Int64);
    }
    columns.push(ident(by_key).eq(lit(1)));
    project(plan.build()?, columns)
}

/// The key of a row of the table, in a form in which equal keys are identical.
pub fn key_of(
    compiler: &mut Compiler,
    table: &Table,
    arbiter: &Arbiter,
    row: &[Expr],
) -> Result<Vec<Expr>> {
    let tables = [table.called(&table.name)];
    let of_row = |(part, _)| {
        let part = sort_key(&compiler.binder.expression(&part, &tables, None)?)?;
        by_position(part, &tables, |at| row[at].clone())
    };
    arbiter.key(table, &table.name)?.into_iter().map(of_row).collect()
}

impl Conflicts {
    /// The query's plan, in which keys that are equal, as `1.0` and `1.00` are, are also identical.
    pub fn with_comparable_keys(&self, query: BoundQuery) -> Result<LogicalPlan> {
        let mut columns = columns_of(&query.plan);
        for &KeyColumn { position, .. } in self.arbiters.iter().flatten() {
            let value = Typed {
                expr: columns[position].clone(),
                sql_type: query.columns[position].sql_type,
            };
            columns[position] = sort_key(&value)?;
        }
        project(query.plan, columns)
    }

    /// For `DO NOTHING`: drops each row that conflicts with an earlier row that is itself inserted.
    ///
    /// With several arbiters that is a chain of questions, since a row that loses under one arbiter
    /// frees its key under another. Each round drops the rows that conflict with a certain winner.
    /// A chain that outlasts the rounds is refused, not guessed at.
    pub fn keep_first(&self, state: &SessionState, mut rows: LogicalPlan) -> Result<LogicalPlan> {
        let columns = columns_of(&rows);
        let rounds = match self.arbiters.len() {
            1 => 0,
            _ if self.are_ordered => 4,
            // Here every window is a shuffle.
            _ => 1,
        };
        for _ in 0..rounds {
            let (plan, is_first) = self.ranked(state, rows)?;
            let mut plan = plan.project(columns.iter().cloned().chain([is_first.alias("wins")]))?;
            let mut may_win = lit(true);
            for (nth, key) in self.arbiters.iter().enumerate() {
                let any = WindowFunction::new(
                    state.aggregate_functions()["bool_or"].clone(),
                    vec![ident("wins")],
                );
                let is_taken = Expr::from(any).partition_by(values_of(key, &columns)).build()?;
                plan = plan.window([is_taken.alias(format!("taken {nth}"))])?;
                may_win = may_win.and(is_exempt(key, &columns).or(!ident(format!("taken {nth}"))));
            }
            rows = plan.filter(ident("wins").or(may_win))?.project(columns.clone())?.build()?;
        }
        let (plan, is_first) = self.ranked(state, rows)?;
        let too_long = SqlError::unsupported(
            "ON CONFLICT for a long chain of rows that conflict under different indexes",
        );
        let is_kept = if rounds == 0 { is_first } else { or_fail(is_first, too_long) };
        Ok(plan.filter(is_kept)?.project(columns)?.build()?)
    }

    /// Whether a proposed row gives the one that it meets `new_keys`, so that they conflict no
    /// more. `None` if that cannot be. `arm` is the column with the number of its arm.
    pub fn vacates(
        &self,
        (columns, arm): (&[Expr], usize),
        new_keys: &[Vec<Expr>],
    ) -> Result<Option<Expr>> {
        let mut leaves = Vec::new();
        for (new, proposed) in new_keys.iter().zip(&self.arbiters) {
            let mut differs = is_exempt(proposed, columns);
            for (new, proposed) in new.iter().cloned().zip(values_of(proposed, columns)) {
                differs = differs.or(binary_expr(new, Operator::IsDistinctFrom, proposed));
            }
            leaves.push(differs);
        }
        let Some(leaves) = leaves.into_iter().reduce(Expr::and) else { return Ok(None) };
        Ok(Some(when(columns[arm].clone().eq(lit(UPDATE_ARM)), leaves).otherwise(lit(false))?))
    }

    /// Makes an insert of each row that was joined to one which an earlier row
    /// [`vacates`](Self::vacates), just as if it had found no match.
    pub fn insert_where_vacated(
        &self,
        state: &SessionState,
        table: &Table,
        (rows, arm): (LogicalPlan, usize),
        vacates: Expr,
    ) -> Result<LogicalPlan> {
        let mut columns = columns_of(&rows);
        // The arbiter's key spreads the rows that have no match.
        let met =
            table.shape.key.iter().map(|&at| KeyColumn { position: at, ..self.arbiters[0][0] });
        let partition = Vec::from_iter(self.arbiters[0].iter().copied().chain(met));
        let partition = values_of(&partition, &columns);
        let plan = LogicalPlanBuilder::new(rows)
            .project(columns.iter().cloned().chain([vacates.alias("vacates")]))?
            .window([self.count_earlier(state, "vacates", partition, &columns)?.alias("gone")])?;
        let is_there = ident("gone").eq(lit(0));
        let names = Vec::from_iter(columns.iter().map(|it| it.schema_name().to_string()));
        for old in &mut columns[..table.columns.len()] {
            *old = when(is_there.clone(), old.clone()).end()?;
        }
        columns[arm] = when(is_there, columns[arm].clone()).otherwise(lit(INSERT_ARM))?;
        Ok(plan
            .project(columns.into_iter().zip(names).map(|(it, name)| it.alias(name)))?
            .build()?)
    }

    /// For `DO UPDATE`: fails if a row conflicts with an earlier one for which `acts` holds, and
    /// which has therefore been inserted or has updated the row that both conflict with.
    pub fn refuse_repeats(
        &self,
        state: &SessionState,
        rows: LogicalPlan,
        acts: Expr,
    ) -> Result<LogicalPlan> {
        let columns = columns_of(&rows);
        let mut plan = LogicalPlanBuilder::new(rows)
            .project(columns.iter().cloned().chain([acts.alias("acts")]))?;
        let mut is_first = lit(true);
        for (nth, key) in self.arbiters.iter().enumerate() {
            let earlier = self.count_earlier(state, "acts", values_of(key, &columns), &columns)?;
            plan = plan.window([earlier.alias(format!("earlier {nth}"))])?;
            is_first = is_first
                .and(is_exempt(key, &columns).or(ident(format!("earlier {nth}")).eq(lit(0))));
        }
        Ok(plan.filter(or_fail(is_first, affected_twice(UPSERT)))?.project(columns)?.build()?)
    }

    /// Fails if a row would be inserted under a key to which an earlier one has moved a row. All
    /// the `rows` are inserted or updated, and so get the `new_keys`.
    pub fn refuse_moved_keys(
        &self,
        state: &SessionState,
        (rows, arm): (LogicalPlan, usize),
        new_keys: &[Vec<Expr>],
    ) -> Result<LogicalPlan> {
        let (columns, mut plan) = (columns_of(&rows), LogicalPlanBuilder::new(rows));
        let updates = columns[arm].clone().eq(lit(UPDATE_ARM));
        for (new, proposed) in new_keys.iter().zip(&self.arbiters) {
            let names = (0..new.len()).map(|nth| format!("new key {nth}"));
            let parts = new.iter().zip(names.clone()).map(|(part, name)| part.clone().alias(name));
            let added = parts.chain([updates.clone().alias("updates")]);
            let key = names.map(ident).collect();
            let earlier = self.count_earlier(state, "updates", key, &columns)?;
            let is_free =
                ident("updates").or(is_exempt(proposed, &columns)).or(ident("moved").eq(lit(0)));
            plan = plan
                .project(columns.iter().cloned().chain(added))?
                .window([earlier.alias("moved")])?
                .filter(or_fail(is_free, affected_twice(UPSERT)))?
                .project(columns.clone())?;
        }
        Ok(plan.build()?)
    }

    /// How many of the earlier rows with a row's key have true in the column called `flag`.
    fn count_earlier(
        &self,
        state: &SessionState,
        flag: &str,
        key: Vec<Expr>,
        columns: &[Expr],
    ) -> Result<Expr> {
        let [start, end] =
            [None, Some(1)].map(|rows| WindowFrameBound::Preceding(ScalarValue::UInt64(rows)));
        let count = WindowFunction::new(
            state.aggregate_functions()["count"].clone(),
            vec![when(ident(flag), lit(1)).end()?],
        );
        let frame = WindowFrame::new_bounds(WindowFrameUnits::Rows, start, end);
        Ok(self.over(count, key, columns).window_frame(frame).build()?)
    }

    /// A window over the rows with one key, in the order in which they were proposed.
    fn over(&self, call: WindowFunction, key: Vec<Expr>, columns: &[Expr]) -> ExprFuncBuilder {
        let order = columns[self.ordinal].clone().sort(true, false);
        Expr::from(call).partition_by(key).order_by(vec![order])
    }

    /// Also returns the condition that no earlier row conflicts with a row.
    fn ranked(
        &self,
        state: &SessionState,
        rows: LogicalPlan,
    ) -> Result<(LogicalPlanBuilder, Expr)> {
        let columns = columns_of(&rows);
        let (mut plan, mut is_first) = (LogicalPlanBuilder::new(rows), lit(true));
        for (nth, key) in self.arbiters.iter().enumerate() {
            let number =
                WindowFunction::new(state.window_functions()["row_number"].clone(), Vec::new());
            let place = self.over(number, values_of(key, &columns), &columns);
            plan = plan.window([place.build()?.alias(format!("place {nth}"))])?;
            is_first =
                is_first.and(is_exempt(key, &columns).or(ident(format!("place {nth}")).eq(lit(1))));
        }
        Ok((plan, is_first))
    }
}

fn values_of(key: &[KeyColumn], columns: &[Expr]) -> Vec<Expr> {
    key.iter().map(|part| columns[part.position].clone()).collect()
}

/// Whether a null keeps the row from conflicting with any other.
fn is_exempt(key: &[KeyColumn], columns: &[Expr]) -> Expr {
    let parts = key.iter().filter(|part| part.nulls_are_distinct);
    parts.fold(lit(false), |exempt, part| exempt.or(columns[part.position].clone().is_null()))
}

fn or_fail(condition: Expr, error: SqlError) -> Expr {
    require(condition.clone(), vec![(condition, error)], Vec::new())
}
