//! Giving a rewritten table back the rows that a salvage has taken from it.
//!
//! A salvaged copy from before a rewrite has its rows only in the old stored table. If the rewrite
//! is [recorded](Copying), it removed no row. So the rows that the table had just before it, and
//! lacks just after it, are those that the salvage took.
//!
//! No row is put back if the table has it now, or had it just after any later rewrite or refill. If
//! it is gone, it was then deleted. Nor is any put back from before a salvage whose refill did not
//! commit, since the operator may have done that by hand.
//!
//! A rewrite that places rows anew can also show *gained* rows: it took them from a salvaged slice,
//! whose copy never had them. They may have replaced rows that the copy does have. Only a key that
//! the table has kept rules out that both are then there. A key that was dropped can still serve if
//! every row is just as it was before that.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::NullEquality;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, JoinType, LogicalPlan, LogicalPlanBuilder, ident,
};
use futures::TryStreamExt;
use understudy_binder::explicit_cast;
use understudy_catalog::error::failed;
use understudy_catalog::{self as catalog, AddedWith, Conversion, Copying, Oid, Table};
use understudy_compiler::bulk::project;
use understudy_compiler::expression::Compiler;
use understudy_compiler::scope::Scope;
use understudy_council::SalvagedSlice;
use understudy_placement::Timestamp;
use understudy_rows::{ColumnId, TableId};
use understudy_transaction::LockMode;
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::create::fill_in_scope;
use crate::context::StatementContext;
use crate::statements::validate_unique_index;

/// What is known of a salvage that has just been done.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Salvage {
    /// All its copies had every commit up to this.
    pub whole_until: Timestamp,
    /// When the one before it was, if any.
    pub previous: Timestamp,
    /// The stored tables that all its copies have, but for the lost commits' changes.
    pub held: BTreeSet<TableId>,
    /// The council's account of it.
    pub slices: Vec<SalvagedSlice>,
}

/// What a refill has done.
#[derive(Clone, Copy, Default)]
pub struct Refilled {
    pub rows: u64,
    /// Whether the salvage may have taken other rows than these, and than those of lost changes.
    pub may_lack_others: bool,
}

impl Salvage {
    /// False if the copies may lack a stored table's rows altogether. One that is absent, but has
    /// not been written since they were whole, just has no rows there.
    pub fn holds(&self, table: TableId) -> bool {
        self.held.contains(&table) || !self.slices.iter().any(|it| it.may_affect(table))
    }

    /// Those of a table's copyings that its refill goes by.
    pub fn relevant(
        &self,
        table: &Table,
        mut all: Vec<(Copying, Timestamp)>,
    ) -> Vec<(Copying, Timestamp)> {
        let is_recent = |date: Timestamp| date > self.previous;
        let was_refilled = all.iter().any(|&(it, date)| it == Copying::Refill && is_recent(date));
        all.retain(|&(_, date)| was_refilled || is_recent(date));
        if Copying::last_made(&all) == Some(table.shape.id) { all } else { Vec::new() }
    }
}

/// The table as it was at a timestamp.
#[derive(Clone)]
struct Version(Arc<Table>, Timestamp);

impl Version {
    fn has_key_of(&self, table: &Table) -> bool {
        self.0.identifying_columns().eq(table.identifying_columns())
    }
}

/// A copying that the salvaged copies may have missed.
#[derive(Clone)]
struct Step {
    /// A refill has none.
    before: Option<Version>,
    after: Version,
}

/// How the rows from before one rewrite are found again in later versions of `table`. Positions are
/// those of today's columns.
#[derive(Clone)]
struct Matching {
    table: Arc<Table>,
    /// The columns whose values are known for those rows. The others get their defaults anew.
    known: Vec<usize>,
    /// The key that they had, if its columns are still there. Otherwise whole rows are compared.
    key: Option<Vec<usize>>,
    /// Whether that has been the table's key ever since.
    is_key_kept: bool,
}

pub async fn refill(
    context: &mut StatementContext<'_>,
    oid: Oid,
    salvage: &Salvage,
) -> Result<Refilled> {
    let table = context.scope().table_of(oid)?;
    let mut all = Copying::all_of(context.transaction.catalog(), oid)?;
    all.items = salvage.relevant(&table, all.items);
    let is_missed =
        |(it, date): &(Copying, _)| *it != Copying::Refill && *date > salvage.whole_until;
    let missed = all.items.iter().position(is_missed).map_or(&[][..], |first| &all.items[first..]);
    if !missed.is_empty() {
        context.lock_table(&table, LockMode::Exclusive).await?;
    }
    let mut steps = Vec::new();
    for &(copying, date) in missed {
        let after = Version(table_at(context, oid, date).await?, date);
        let Copying::Rewrite { from, to } = copying else {
            steps.push(Step { before: None, after });
            continue;
        };
        let at = Timestamp(date.0 - 1);
        let before = Version(table_at(context, oid, at).await?, at);
        // Otherwise the same transaction had made the table, truncated it or deleted from it.
        if (before.0.shape.id, after.0.shape.id) == (from, to) {
            steps.push(Step { before: Some(before), after });
        }
    }
    let sources = steps.iter().flat_map(|step| &step.before).map(|before| before.0.shape.id);
    let is_held = sources.chain([table.shape.id]).any(|id| salvage.holds(id));
    let refilled = put_back(context, &table, steps).await?;
    for index in table.definition.indexes.iter().filter(|it| refilled.rows > 0 && it.is_unique()) {
        validate_unique_index(context, &table, index).await?;
    }
    Copying::Refill.add_to(all, context.transaction, context.services.council().history_horizon());
    Ok(Refilled { may_lack_others: refilled.may_lack_others || !is_held, ..refilled })
}

/// While a backdated rewrite is undecided, this is the stored table that it copies. That is locked,
/// so it has just the rows that are copied.
pub(super) async fn table_at(
    context: &mut StatementContext<'_>,
    oid: Oid,
    at: Timestamp,
) -> Result<Arc<Table>> {
    let (key, seen_at) = (catalog::relation_key(oid), context.transaction.catalog().snapshot());
    let past = context.services.council().table_entry_at(key, at, seen_at).await.map_err(failed)?;
    Table::new(catalog::decode(&past.entry.ok_or_else(in_doubt)?.value)?)
}

/// Inserts the rows from before each rewrite that are neither in the table nor in a later version.
async fn put_back(
    context: &mut StatementContext<'_>,
    table: &Arc<Table>,
    mut steps: Vec<Step>,
) -> Result<Refilled> {
    // Only a later step that gained rows can have any that an earlier one lacks.
    let (mut refilled, mut gainers) = (Refilled::default(), Vec::<Step>::new());
    // The latest version of a row is put back first, and keeps the earlier ones out.
    let mut nth = steps.len();
    while nth > 0 {
        nth -= 1;
        let step = steps[nth].clone();
        let Step { before: Some(before), after } = step.clone() else {
            gainers.push(step);
            continue;
        };
        let matching = Matching::choose(context, table, &before, &steps[nth..]).await?;
        if !matching.is_key_kept && !gainers.is_empty() {
            // The values that are compared may since have been updated, or given to other rows. A
            // refill has at least updated none, so going on can only leave rows out.
            if matching.key.is_none() || gainers.iter().any(|it| it.before.is_some()) {
                return Err(in_doubt());
            }
            refilled.may_lack_others = true;
        }
        let others = gainers.iter().map(|it| it.after.clone()).chain([after.clone()]).collect();

        let is_keyless = before.0.row_id().is_some() || matching.key.is_none();
        if (is_keyless || nth > 0)
            && matching.has_others(context, &after, vec![before.clone()]).await?
        {
            if matching.key.is_none()
                && let Some(first) = start_of_rekeying(context, &matching, &steps, nth).await?
            {
                steps[first].after = after;
                steps.drain(first + 1..=nth);
                nth = first + 1;
                continue;
            }
            // Without a key, they must all be rows that an earlier rewrite is about to get back.
            let earlier = steps[..=nth].iter().flat_map(|step| step.before.clone());
            let earlier = earlier.filter(|it| it.has_key_of(&before.0)).collect();
            if matching.key.is_none()
                || is_keyless && matching.has_others(context, &after, earlier).await?
            {
                return Err(in_doubt());
            }
            gainers.push(step);
        }
        let rows = matching.plan(context, &before, others, matching.is_key_kept).await?;
        context.next_statement().await?;
        // The owner wrote the defaults and the checks that this evaluates.
        let scope = context.scope();
        let scope = scope.as_owner_of(&scope.relation_of(table.oid)?)?;
        refilled.rows +=
            fill_in_scope(scope, context, table.clone(), Some(matching.known), rows).await?;
    }
    Ok(refilled)
}

/// The latest step before `last` that began with a declared key, if the steps from there through
/// `last` can be taken for one rewrite. For that no row that is left may have been changed between
/// them, and each must be just as it was before the first. `matching` is that of `last`.
async fn start_of_rekeying(
    context: &mut StatementContext<'_>,
    matching: &Matching,
    steps: &[Step],
    last: usize,
) -> Result<Option<usize>> {
    let has_key = |(_, before): &(usize, &Version)| before.0.row_id().is_none();
    let befores = steps[..last].iter().enumerate();
    let mut befores = befores.filter_map(|(nth, step)| Some((nth, step.before.as_ref()?)));
    let Some((first, origin)) = befores.rfind(has_key) else { return Ok(None) };
    let by_key = Matching::choose(context, &matching.table, origin, &steps[last..]).await?;
    // Otherwise a column was drawn on the way, and a change of it would pass unseen.
    if by_key.known != matching.known {
        return Ok(None);
    }
    for (earlier, later) in steps[first..last].iter().zip(&steps[first + 1..]) {
        let is_next = |it: &&Version| it.0.shape.id == earlier.after.0.shape.id;
        let Some(between) = later.before.as_ref().filter(is_next) else { return Ok(None) };
        if matching.has_others(context, &earlier.after, vec![between.clone()]).await?
            || matching.has_others(context, between, vec![origin.clone()]).await?
        {
            return Ok(None);
        }
    }
    let has_new = matching.has_others(context, &steps[last].after, vec![origin.clone()]).await?;
    Ok((!has_new).then_some(first))
}

fn in_doubt() -> SqlError {
    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error("other changes leave it in doubt which")
}

impl Matching {
    /// For the rows of `before`, which have since been through `steps`.
    async fn choose(
        context: &mut StatementContext<'_>,
        table: &Arc<Table>,
        before: &Version,
        steps: &[Step],
    ) -> Result<Matching> {
        let (scope, table, before) = (context.scope(), table.clone(), before.clone());
        let later = Vec::from_iter(steps.iter().map(|step| step.after.clone()));
        let choose = move || Matching::of(&scope, &table, &before, &later);
        context.services.on_planning_thread(choose).await
    }

    /// `later` has the versions just after the rewrite, and after each step that followed.
    fn of(
        scope: &Scope,
        table: &Arc<Table>,
        before: &Version,
        later: &[Version],
    ) -> Result<Matching> {
        let Version(former, at) = before;
        let is_key_kept = later.iter().chain([before]).all(|it| it.has_key_of(table));
        let columns = &table.definition.columns;
        let conversions = Conversion::after(scope, table.oid, *at)?;
        let is_converted =
            |id| conversions.iter().flat_map(|it| &it.outputs).any(|it| it.0.id == id);
        let is_volatile = |at: usize| {
            let (default, target) = (table.default_of(at).ok()?, table.target(at));
            Some(
                Compiler::new(scope, &[]).compile(&default, &[], Some(&target)).ok()?.is_volatile(),
            )
        };
        let is_known = |&at: &usize| {
            let column = &columns[at];
            let was_drawn = matches!(table.definition.first_value_of(column), AddedWith::Unknown)
                && !is_converted(column.id)
                && is_volatile(at) == Some(true);
            former.definition.columns.iter().any(|it| it.id == column.id)
                || !(was_drawn || column.is_hidden())
        };
        let position = |id: ColumnId| columns.iter().position(|it| it.id == id);
        let is_key = |id| former.identifying_columns().any(|it| it == id);
        // A converted key finds a row only if it is still unique, and no other column went into it.
        for conversion in &conversions {
            for (column, using) in conversion.outputs.iter().filter(|it| is_key(it.0.id)) {
                let value = conversion.bind(column, using.as_ref().ok_or_else(in_doubt)?)?;
                let is_used = |name: &str| value.column_refs().iter().any(|it| it.name == name);
                let mut inputs = conversion.inputs.iter();
                if !is_key_kept || inputs.any(|(it, _)| is_used(&it.name) && !is_key(it.id)) {
                    return Err(in_doubt());
                }
            }
        }
        Ok(Matching {
            is_key_kept,
            table: table.clone(),
            known: (0..columns.len()).filter(is_known).collect(),
            key: former.identifying_columns().map(position).collect(),
        })
    }

    /// Whether `version` has rows that none of the `others` has.
    async fn has_others(
        &self,
        context: &mut StatementContext<'_>,
        version: &Version,
        others: Vec<Version>,
    ) -> Result<bool> {
        let rows = LogicalPlanBuilder::new(self.plan(context, version, others, false).await?);
        let query = context.optimize(rows.limit(0, Some(1))?.build()?).await?;
        context.next_statement().await?;
        let batches: Vec<_> = context.stream(&query).await?.try_collect().await?;
        Ok(batches.iter().any(|batch| batch.num_rows() > 0))
    }

    /// The known columns of the rows of `version` that none of the `others` has, nor, if
    /// `and_present`, the table.
    async fn plan(
        &self,
        context: &mut StatementContext<'_>,
        version: &Version,
        others: Vec<Version>,
        and_present: bool,
    ) -> Result<LogicalPlan> {
        let (matching, scope, version) = (self.clone(), context.scope(), version.clone());
        let plan = move || matching.without(&scope, &version, &others, and_present);
        context.services.on_planning_thread(plan).await
    }

    fn without(
        &self,
        scope: &Scope,
        version: &Version,
        others: &[Version],
        and_present: bool,
    ) -> Result<LogicalPlan> {
        let rows_of =
            |Version(former, at): &Version| scope.past_rows(&self.table, former, *at, &[]);
        let present = and_present.then(|| self.table.scan("present"));
        let width = self.known.len();
        let identity = |rows: &LogicalPlanBuilder| rows.schema().columns().split_off(width);
        let mut kept = self.with_identity(scope, rows_of(version)?)?.alias("kept")?;
        for (nth, other) in others.iter().map(rows_of).chain(present).enumerate() {
            let other = self.with_identity(scope, other?)?.alias(format!("other_{nth}"))?;
            let (keys, nulls) = ((identity(&kept), identity(&other)), NullEquality::NullEqualsNull);
            kept = kept.join_detailed(other.build()?, JoinType::LeftAnti, keys, None, nulls)?;
        }
        Ok(kept.select(0..width)?.build()?)
    }

    /// The known columns, followed by values that tell each row from the others.
    fn with_identity(&self, scope: &Scope, mut rows: LogicalPlan) -> Result<LogicalPlanBuilder> {
        let columns = rows.schema().columns();
        let value = |&at: &usize| Expr::Column(columns[at].clone());
        // Not every type has an equality, and equal values need not be the same.
        let text = |at: &usize| {
            explicit_cast(value(at), self.table.columns[*at].sql_type, SqlType::Text, scope.context)
        };
        let compared = self.key.as_ref().unwrap_or(&self.known);
        let mut identity = compared.iter().map(text).collect::<Result<Vec<_>>>()?;
        if self.key.is_none() {
            let function = scope.services.engine().state().window_functions()["row_number"].clone();
            let number = Expr::from(WindowFunction::new(function, Vec::new()));
            let number = number.partition_by(identity.clone()).build()?.alias("repeat number");
            rows = LogicalPlanBuilder::new(rows).window([number])?.build()?;
            identity.push(ident("repeat number"));
        }
        Ok(project(rows, self.known.iter().map(value).chain(identity).collect())?.into())
    }
}
