//! Pushing a dependent join down, which is the general way to [decorrelate](super::decorrelate).
//!
//! The *domain* is the set of distinct outer values. It is joined in at the bottom of the subquery,
//! and every node above carries those values along as extra columns.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchemaRef, TableReference};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Join, JoinType, LogicalPlan, LogicalPlanBuilder, RecursiveQuery,
};
use understudy_rewrite::Barrier;
use understudy_rewrite::materialization::share;
use understudy_rewrite::nodes::{self, named, not_distinct};
use understudy_rewrite::shared::Shared;
use understudy_values::{Result, SqlError};

use super::Binder;
use super::common_tables::work_table;
use super::decorrelate::{counts_as_zero, is_correlated, references_in};

const OUTER_VALUE: &str = "outer value";

/// A plan, and its columns that hold the domain's values.
type WithOuterValues = (LogicalPlan, Vec<Expr>);

/// The distinct values of the outer columns to which a plan refers.
pub struct Domain {
    outer: DFSchemaRef,
    pub references: Vec<Expr>,
    values: LogicalPlan,
}

impl Domain {
    fn bind(&self, expr: &Expr, columns: &[Expr]) -> Result<Expr> {
        nodes::replace(expr.clone(), |part| {
            let Expr::OuterReferenceColumn(_, wanted) = part else { return Ok(None) };
            Ok(self
                .references
                .iter()
                .position(|known| known.try_as_col() == Some(wanted))
                .map(|position| columns[position].clone()))
        })
    }

    fn bind_all(&self, exprs: &[Expr], columns: &[Expr]) -> Result<Vec<Expr>> {
        exprs.iter().map(|expr| self.bind(expr, columns)).collect()
    }

    /// Binding changes an aggregate's derived name, by which the nodes above know it.
    pub fn bind_aggregates(&self, aggregate: &Aggregate, columns: &[Expr]) -> Result<Vec<Expr>> {
        let bind = |call: &Expr| {
            self.bind(call, columns)?
                .alias_if_changed(call.schema_name().to_string())
                .map_err(SqlError::from)
        };
        aggregate.aggr_expr.iter().map(bind).collect()
    }
}

pub fn matching(lefts: &[Expr], rights: &[Expr]) -> Vec<Expr> {
    lefts
        .iter()
        .zip(rights)
        .map(|(left, right)| not_distinct(left.clone(), right.clone()))
        .collect()
}

impl Binder<'_> {
    /// The values for which `plan` must be computed: those of the columns of `outer` to which it
    /// refers, and of `row_tag` if each row needs a computation of its own. They are read from a
    /// copy of `outer`, which is therefore [shared](share) first.
    pub(super) fn domain(
        &mut self,
        plan: &LogicalPlan,
        outer: &mut LogicalPlan,
        row_tag: Option<Expr>,
    ) -> Result<Domain> {
        let references = references_in(plan, outer.schema())?;
        let references = nodes::find_all(references.iter().chain(&row_tag), |_| true);
        *outer = share(outer.clone(), &references)?;
        // The joins of earlier subqueries keep every row, and to copy them would double the plan.
        let mut source = &*outer;
        while let LogicalPlan::Join(Join { left, join_type: JoinType::Left, .. }) = source
            && references.iter().flat_map(Expr::column_refs).all(|it| left.schema().has_column(it))
        {
            source = left;
        }
        Ok(Domain {
            outer: outer.schema().clone(),
            values: nodes::aggregate(source.clone(), references.clone(), Vec::new())?,
            references,
        })
    }

    fn copy_of(&mut self, domain: &Domain) -> Result<WithOuterValues> {
        self.renamed(domain.values.clone(), Vec::new(), domain.references.clone())
    }

    /// The domain's values for which one of `rows` passes the conditions. A semi-join finds them
    /// without making every matching pair.
    pub(super) fn values_with_match(
        &mut self,
        domain: &Domain,
        rows: LogicalPlan,
        conditions: &[Expr],
    ) -> Result<WithOuterValues> {
        let (values, columns) = self.copy_of(domain)?;
        Ok((
            nodes::join(values, rows, JoinType::LeftSemi, domain.bind_all(conditions, &columns)?)?,
            columns,
        ))
    }

    /// Projects `kept`, and the domain's `values` under fresh names.
    fn renamed(
        &mut self,
        input: LogicalPlan,
        mut kept: Vec<Expr>,
        values: Vec<Expr>,
    ) -> Result<WithOuterValues> {
        let fresh: Vec<Column> = values.iter().map(|_| self.fresh(OUTER_VALUE)).collect();
        kept.extend(values.into_iter().zip(&fresh).map(|(value, column)| named(value, column)));
        Ok((nodes::project(input, kept)?, fresh.into_iter().map(Expr::Column).collect()))
    }

    #[recursive::recursive]
    pub(super) fn push_domain_down(
        &mut self,
        plan: &LogicalPlan,
        domain: &Domain,
    ) -> Result<WithOuterValues> {
        if !is_correlated(plan, &domain.outer) {
            let (values, columns) = self.copy_of(domain)?;
            return Ok((nodes::join(values, plan.clone(), JoinType::Inner, Vec::new())?, columns));
        }
        let unsupported = || {
            SqlError::unsupported(
                "a reference to an outer query beneath grouping sets or recursion",
            )
        };
        let (input, columns) = match (plan, plan.inputs().as_slice()) {
            (LogicalPlan::Join(join), _) => return self.push_domain_into_join(join, domain),
            (LogicalPlan::Union(_), inputs) => {
                return self.push_domain_into_union(plan, inputs, domain);
            }
            (LogicalPlan::RecursiveQuery(recursion), _) => {
                return self.push_domain_into_recursion(recursion, domain);
            }
            // A view refers to the outer rows if a test has been moved beneath its volatile calls.
            (LogicalPlan::SubqueryAlias(view), _) => {
                self.avoid_names_in(view)?;
                let (input, columns) = self.push_domain_down(&view.input, domain)?;
                let names = nodes::columns_of(&view.input).into_iter().zip(view.schema.columns());
                let names =
                    names.map(|(held, name)| held.alias_qualified(name.relation, name.name));
                return self.renamed(input, names.collect(), columns);
            }
            (_, [input]) => self.push_domain_down(input, domain)?,
            _ => return Err(unsupported()),
        };
        let plan = match plan {
            LogicalPlan::Filter(filter) => {
                nodes::filter(input, vec![domain.bind(&filter.predicate, &columns)?])?
            }
            LogicalPlan::Projection(projection) => nodes::project(
                input,
                [domain.bind_all(&projection.expr, &columns)?, columns.clone()].concat(),
            )?,
            LogicalPlan::Sort(_) => input,
            _ if Barrier::of(plan).is_some() => Barrier::over(input),
            // It reads the last round of a recursion, so all its copies get this same domain.
            _ if let Some(shared) = Shared::of(plan) => shared.with_input(input).into_plan(),
            LogicalPlan::Limit(limit) => self.limit_each(input, columns.clone(), limit)?,
            LogicalPlan::Unnest(unnest) => nodes::unnest(input, unnest.exec_columns.clone())?,
            // It only records the order of the rounds, which a sort by the domain would lose.
            LogicalPlan::Window(window)
                if matches!(*window.input, LogicalPlan::RecursiveQuery(_)) =>
            {
                super::windows::window_node(input, window.window_expr.clone())?
            }
            LogicalPlan::Window(window) => {
                let mut calls = domain.bind_all(&window.window_expr, &columns)?;
                for call in &mut calls {
                    let Expr::Alias(alias) = call else { return Err(unsupported()) };
                    let Expr::WindowFunction(call) = &mut *alias.expr else {
                        return Err(unsupported());
                    };
                    call.params.partition_by.extend(columns.iter().cloned());
                }
                super::windows::window_node(input, calls)?
            }
            LogicalPlan::Aggregate(aggregate)
                if !matches!(aggregate.group_expr.as_slice(), [Expr::GroupingSet(_)]) =>
            {
                let keys = [aggregate.group_expr.clone(), columns.clone()].concat();
                let grouped =
                    nodes::aggregate(input, keys, domain.bind_aggregates(aggregate, &columns)?)?;
                if aggregate.group_expr.is_empty() {
                    return self.with_empty_groups(grouped, &columns, aggregate, domain);
                }
                grouped
            }
            _ => return Err(unsupported()),
        };
        Ok((plan, columns))
    }

    /// An aggregation without keys has a row even for the outer values that had no input.
    fn with_empty_groups(
        &mut self,
        grouped: LogicalPlan,
        keys: &[Expr],
        aggregate: &Aggregate,
        domain: &Domain,
    ) -> Result<WithOuterValues> {
        let ((values, columns), zeros) = (self.copy_of(domain)?, counts_as_zero(aggregate));
        let results = aggregate.schema.columns().into_iter().map(|column| {
            Ok(nodes::substitute(Expr::Column(column.clone()), &zeros)?
                .alias_if_changed(column.name)?)
        });
        let exprs = [results.collect::<Result<_>>()?, columns.clone()].concat();
        Ok((
            nodes::project(
                nodes::join(values, grouped, JoinType::Left, matching(&columns, keys))?,
                exprs,
            )?,
            columns,
        ))
    }

    fn push_domain_into_join(&mut self, join: &Join, domain: &Domain) -> Result<WithOuterValues> {
        let (left, ours) = self.push_domain_down(&join.left, domain)?;
        let mut conditions = domain.bind_all(join.filter.as_slice(), &ours)?;
        if !matches!(join.join_type, JoinType::Right | JoinType::Full)
            && !is_correlated(&join.right, &domain.outer)
        {
            return Ok((
                nodes::join(left, join.right.as_ref().clone(), join.join_type, conditions)?,
                ours,
            ));
        }
        let (right, theirs) = self.push_domain_down(&join.right, domain)?;
        conditions.extend(matching(&ours, &theirs));
        let joined = nodes::join(left, right, join.join_type, conditions)?;
        match join.join_type {
            JoinType::Right => Ok((joined, theirs)),
            JoinType::Full => {
                let kept = nodes::columns_of(&joined);
                self.renamed(
                    joined,
                    kept,
                    ours.into_iter()
                        .zip(theirs)
                        .map(|(ours, theirs)| nodes::coalesce(ours, theirs))
                        .collect(),
                )
            }
            _ => Ok((joined, ours)),
        }
    }

    /// The rows of each round carry the outer values that they belong to.
    fn push_domain_into_recursion(
        &mut self,
        recursion: &RecursiveQuery,
        domain: &Domain,
    ) -> Result<WithOuterValues> {
        let (first, columns) = self.push_domain_down(&recursion.static_term, domain)?;
        let first = nodes::project(
            first,
            [nodes::columns_of(&recursion.static_term), columns.clone()].concat(),
        )?;
        let name = self.fresh(&recursion.name).name;
        let widen = |node: LogicalPlan| -> Result<LogicalPlan> {
            let last_round = LogicalPlanBuilder::scan(
                TableReference::bare(&*name),
                work_table(&name, &first),
                None,
            )?
            .build()?;
            let (mut own, old) = (nodes::columns_of(&last_round), node.schema().columns());
            let belongs = |(carried, reference): (Expr, &Expr)| {
                let column = reference.try_as_col().expect("a domain is made of columns").clone();
                Ok(not_distinct(
                    carried,
                    Expr::OuterReferenceColumn(reference.to_field(&domain.outer)?.1, column),
                ))
            };
            let tests = own.split_off(old.len()).into_iter().zip(&domain.references).map(belongs);
            let as_before = own
                .into_iter()
                .zip(old)
                .map(|(new, old)| new.alias_qualified(old.relation, old.name));
            nodes::project(
                nodes::filter(last_round, tests.collect::<Result<_>>()?)?,
                as_before.collect(),
            )
        };
        let next = recursion.recursive_term.as_ref().clone().transform_up(|node| match &node {
            LogicalPlan::TableScan(scan) if scan.table_name.table() == recursion.name => {
                Ok(Transformed::yes(widen(node)?))
            }
            _ => Ok(Transformed::no(node)),
        })?;
        let (next, carried) = self.push_domain_down(&next.data, domain)?;
        let next =
            nodes::project(next, [nodes::columns_of(&recursion.recursive_term), carried].concat())?;
        let recursion =
            RecursiveQuery::try_new(name, first.into(), next.into(), recursion.is_distinct)?;
        Ok((LogicalPlan::RecursiveQuery(recursion), columns))
    }

    fn push_domain_into_union(
        &mut self,
        union: &LogicalPlan,
        inputs: &[&LogicalPlan],
        domain: &Domain,
    ) -> Result<WithOuterValues> {
        let names: Vec<Column> =
            domain.references.iter().map(|_| self.fresh(OUTER_VALUE)).collect();
        let mut sides = Vec::new();
        for input in inputs {
            let (side, columns) = self.push_domain_down(input, domain)?;
            let values = columns.into_iter().zip(&names).map(|(value, name)| named(value, name));
            sides.push(nodes::project(
                side,
                nodes::columns_of(union).into_iter().chain(values).collect(),
            )?);
        }
        Ok((nodes::union_all(sides)?, names.into_iter().map(Expr::Column).collect()))
    }
}
