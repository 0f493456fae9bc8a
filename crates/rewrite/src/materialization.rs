//! Subplans that are computed once and read several times.
//!
//! A logical plan is a tree, so rows that are needed in two places appear in it twice: a `WITH`
//! query that is named twice, or the outer rows of a correlated subquery. That is harmless, and
//! lets the optimizer fit each copy to its reader, if the subplan is
//! [repeatable](crate::repeatability). Otherwise the copies must be one computation.
//!
//! The invariant: whoever may copy a plan first passes it through [`share`], which puts a
//! [`Shared`] node over whatever is not repeatable. Copies of that node keep its id. When the
//! statement is bound, [`optimize`] drops the nodes that were not copied after all, and turns the
//! others into scans of one [`Materialization`], which the engine computes before it runs their
//! readers. One that reads the last round of a recursion cannot be computed beforehand. It stays in
//! the plan, where no rule changes what it gives, and the engine computes it once in each round.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result as EngineResult, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Projection, TableScan, TableSource, TableType,
};
use understudy_values::Result;

use crate::failing_predicates::with_tests_in_turn;
use crate::repeatability::{Positions, requirements, used_columns};
use crate::shared::{Shared, reads_last_round};
use crate::subplan::subplan_calls;
use crate::turns::with_calls_in_turn;
use crate::{Parameters, Subplan, check_orderings, plan_with_values};

/// The same plan, made safe to copy for readers who use only the columns in `used`.
pub fn share(plan: LogicalPlan, used: &[Expr]) -> Result<LogicalPlan> {
    Ok(match share_within(&plan, &used_columns(plan.schema(), used))? {
        Sharing::NotNeeded => plan,
        Sharing::Within(plan) => plan,
        Sharing::Whole => Shared::over(plan),
    })
}

/// Whether whatever is not repeatable in the plan is shared already.
pub fn is_safe_to_copy(plan: &LogicalPlan) -> Result<bool> {
    let all = (0..plan.schema().fields().len()).collect();
    Ok(matches!(share_within(plan, &all)?, Sharing::NotNeeded))
}

enum Sharing {
    NotNeeded,
    /// The plan, with some of its parts shared.
    Within(LogicalPlan),
    Whole,
}

/// The shared part reaches up from a node that is not repeatable to the nearest join or union.
/// Below that, nodes mostly drop rows; above it, they may wait for conditions that have yet to be
/// pushed down to them, and no condition is pushed into a materialization.
#[recursive::recursive]
fn share_within(plan: &LogicalPlan, wanted: &Positions) -> Result<Sharing> {
    if Shared::of(plan).is_some() {
        return Ok(Sharing::NotNeeded);
    }
    let Some(needs) = requirements(plan, wanted) else { return Ok(Sharing::Whole) };
    let combines = matches!(plan, LogicalPlan::Join(_) | LogicalPlan::Union(_));
    let mut replacements = Vec::new();
    for (input, needs) in plan.inputs().into_iter().zip(&needs) {
        replacements.push(match share_within(input, needs)? {
            Sharing::NotNeeded => None,
            // What varies within a recursion varies with each round.
            _ if matches!(plan, LogicalPlan::RecursiveQuery(_)) => return Ok(Sharing::Whole),
            Sharing::Within(input) => Some(input),
            Sharing::Whole if combines => Some(Shared::over(input.clone())),
            Sharing::Whole => return Ok(Sharing::Whole),
        });
    }
    if replacements.iter().all(Option::is_none) {
        return Ok(Sharing::NotNeeded);
    }
    let mut replacements = replacements.into_iter();
    let replace =
        |input| Ok(replacements.next().flatten().map_or(Transformed::no(input), Transformed::yes));
    Ok(Sharing::Within(plan.clone().map_children(replace)?.data))
}

/// A table whose rows are those of a plan, computed once for all the scans of it in one run of a
/// statement.
#[derive(Debug)]
pub struct Materialization {
    id: u64,
    schema: SchemaRef,
    /// Known only after its readers have been optimized, and so have said which columns they need.
    definition: OnceLock<(LogicalPlan, Vec<usize>)>,
}

impl Materialization {
    /// The materialization that a scan reads, unless it reads another kind of table.
    pub fn scanned_by(scan: &TableScan) -> Option<&Materialization> {
        scan.source.downcast_ref()
    }

    /// Those that an optimized plan needs, each once, and after those that it needs itself.
    pub fn all_in(plan: &LogicalPlan) -> Vec<&Materialization> {
        #[recursive::recursive]
        fn collect<'p>(plan: &'p LogicalPlan, found: &mut Vec<&'p Materialization>) {
            for (table, _) in scans_in(plan) {
                if found.iter().all(|known| known.id != table.id) {
                    collect(table.plan(), found);
                    found.push(table);
                }
            }
        }
        let mut found = Vec::new();
        collect(plan, &mut found);
        found
    }

    /// Tells it from the statement's other materializations.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// The optimized plan of its rows. It has only the columns that some scan reads.
    pub fn plan(&self) -> &LogicalPlan {
        &self.definition().0
    }

    /// The same table, for a `plan` that gives the same rows.
    pub fn with_plan(&self, plan: LogicalPlan) -> Materialization {
        let definition = OnceLock::from((plan, self.definition().1.clone()));
        Materialization { id: self.id, schema: self.schema.clone(), definition }
    }

    /// For each column of the table that some scan reads, its position in [`plan`](Self::plan).
    pub fn position_of(&self, column: usize) -> usize {
        self.definition().1.binary_search(&column).expect("a column that is read was kept")
    }

    fn definition(&self) -> &(LogicalPlan, Vec<usize>) {
        self.definition.get().expect("optimizing a plan defines its materializations")
    }
}

impl TableSource for Materialization {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Not a base table, since another run of the statement may fill it with other rows.
    fn table_type(&self) -> TableType {
        TableType::View
    }
}

fn scans_in(plan: &LogicalPlan) -> Vec<(&Materialization, &TableScan)> {
    let mut found = Vec::new();
    let visited = plan.apply(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            found.extend(Materialization::scanned_by(scan).map(|table| (table, scan)));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    visited.expect("the visitor does not fail");
    found
}

/// Optimizes a plan from the binder. The result may scan [`Materialization`]s.
pub fn optimize(state: &SessionState, plan: &LogicalPlan) -> Result<LogicalPlan> {
    optimize_with_subplans(state, with_calls_in_turn(plan)?.as_ref().unwrap_or(plan))
}

/// A plan for one run of a subplan, with the `values` of its arguments written in.
pub fn optimize_subplan(
    state: &SessionState,
    subplan: &Subplan,
    values: &[ScalarValue],
) -> Result<LogicalPlan> {
    let all = (0..values.len()).collect();
    optimize_with_subplans(state, &plan_with_values(subplan.plan.clone(), values, &all)?)
}

/// The plans of all the subplans that a plan may run, and their materializations. They are
/// optimized if it is.
pub fn within_subplans(plan: &LogicalPlan) -> Vec<LogicalPlan> {
    let (mut found, mut seen, mut calls) = (Vec::new(), BTreeSet::new(), all_subplan_calls(plan));
    while let Some(call) = calls.pop() {
        if let Some(subplan) = Subplan::called_by(&call).filter(|it| seen.insert(it.id)) {
            let plan = subplan.generic.get().map_or(&subplan.plan, |(optimized, _)| optimized);
            found.extend(Materialization::all_in(plan).iter().map(|it| it.plan().clone()));
            found.push(plan.clone());
            calls.extend(all_subplan_calls(plan));
        }
    }
    found
}

/// Those of an optimized plan and of its materializations.
fn all_subplan_calls(plan: &LogicalPlan) -> Vec<Expr> {
    let mut calls = Vec::new();
    for plan in Materialization::all_in(plan).into_iter().map(Materialization::plan).chain([plan]) {
        let visited = plan.apply(|node| {
            calls.extend(subplan_calls(node));
            Ok(TreeNodeRecursion::Continue)
        });
        visited.expect("the visitor does not fail");
    }
    calls
}

#[recursive::recursive]
fn optimize_with_subplans(state: &SessionState, plan: &LogicalPlan) -> Result<LogicalPlan> {
    let plan = optimize_with_materializations(state, plan)?;
    for subplan in all_subplan_calls(&plan).iter().filter_map(Subplan::called_by) {
        if subplan.generic.get().is_none() {
            let (generic, parameters) = Parameters::extract(subplan.plan.clone())?;
            let generic = optimize_with_subplans(state, &generic)?;
            check_orderings(&generic)?;
            subplan.generic.get_or_init(|| (generic, parameters));
        }
    }
    Ok(plan)
}

fn optimize_with_materializations(state: &SessionState, plan: &LogicalPlan) -> Result<LogicalPlan> {
    let mut resolver = Resolver::default();
    resolver.count_reads(plan, false);
    if resolver.reads.is_empty() {
        return Ok(apply_rules(state, plan)?);
    }
    let plan = apply_rules(state, &resolver.resolve(plan.clone())?)?;
    let mut read_columns = BTreeMap::<u64, BTreeSet<usize>>::new();
    let note_columns = |plan: &LogicalPlan, read_columns: &mut BTreeMap<_, BTreeSet<_>>| {
        for (table, scan) in scans_in(plan) {
            let columns = scan
                .projection
                .clone()
                .unwrap_or_else(|| (0..table.schema.fields().len()).collect());
            read_columns.entry(table.id).or_default().extend(columns);
        }
    };
    note_columns(&plan, &mut read_columns);
    // Each was listed after those that it reads, so all its readers come before it here.
    for (table, input) in resolver.materialized.into_iter().rev() {
        let Some(columns) = read_columns.remove(&table.id) else { continue };
        let column = |&at: &usize| Expr::Column(Column::from(input.schema().qualified_field(at)));
        let pruned = Projection::try_new(columns.iter().map(column).collect(), Arc::new(input))?;
        let definition = apply_rules(state, &LogicalPlan::Projection(pruned))?;
        note_columns(&definition, &mut read_columns);
        table
            .definition
            .set((definition, columns.into_iter().collect()))
            .expect("each is listed once");
    }
    Ok(plan)
}

fn apply_rules(state: &SessionState, plan: &LogicalPlan) -> EngineResult<LogicalPlan> {
    with_tests_in_turn(state.optimize(plan)?)
}

/// Rids a plan of its [`Shared`] nodes, but for those that each round of a recursion computes.
#[derive(Default)]
struct Resolver {
    /// How many times the rows of each are read. Only whether that is more than once matters.
    reads: HashMap<u64, usize>,
    materialized: Vec<(Arc<Materialization>, LogicalPlan)>,
}

impl Resolver {
    /// `in_loop` is true within the term of a recursive query that runs once for each round.
    #[recursive::recursive]
    fn count_reads(&mut self, plan: &LogicalPlan, in_loop: bool) {
        if let Some(Shared { id, input, .. }) = Shared::of(plan) {
            let is_reread = in_loop && !reads_last_round(input);
            let reads = self.reads.entry(*id).or_default();
            let is_first = *reads == 0;
            *reads += 1 + usize::from(is_reread);
            if is_first {
                self.count_reads(input, in_loop && !is_reread);
            }
        } else if let LogicalPlan::RecursiveQuery(recursion) = plan {
            self.count_reads(&recursion.static_term, in_loop);
            self.count_reads(&recursion.recursive_term, true);
        } else {
            plan.inputs().into_iter().for_each(|input| self.count_reads(input, in_loop));
        }
    }

    #[recursive::recursive]
    fn resolve(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let Some(shared @ Shared { id, input, .. }) = Shared::of(&plan) else {
            return Ok(plan.map_children(|input| Ok(Transformed::yes(self.resolve(input)?)))?.data);
        };
        if self.reads[id] == 1 {
            return self.resolve(input.clone());
        } else if reads_last_round(input) {
            return Ok(shared.with_input(self.resolve(input.clone())?).into_plan());
        }
        let table = match self.materialized.iter().find(|(table, _)| table.id == *id) {
            Some((table, _)) => table.clone(),
            None => self.materialize(*id, input)?,
        };
        assert_eq!(
            table.schema.fields().len(),
            input.schema().fields().len(),
            "copies have the same columns"
        );
        let scan = LogicalPlanBuilder::scan(format!("materialized_{id}"), table, None)?;
        let names = input.schema().columns();
        let columns = scan.schema().columns().into_iter().zip(names);
        let columns = columns
            .map(|(held, name)| Expr::Column(held).alias_qualified(name.relation, name.name));
        Ok(LogicalPlan::Projection(Projection::try_new(
            columns.collect(),
            Arc::new(scan.build()?),
        )?))
    }

    fn materialize(&mut self, id: u64, input: &LogicalPlan) -> Result<Arc<Materialization>> {
        let input = self.resolve(input.clone())?;
        let fields = input.schema().fields().iter().enumerate();
        let fields = fields.map(|(at, field)| field.as_ref().clone().with_name(format!("c{at}")));
        let schema = Arc::new(Schema::new(
            fields.map(|field| field.with_nullable(true)).collect::<Vec<_>>(),
        ));
        let table = Arc::new(Materialization { id, schema, definition: OnceLock::new() });
        self.materialized.push((table.clone(), input));
        Ok(table)
    }
}
