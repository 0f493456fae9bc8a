//! Binding a statement that has changes in its `WITH` clause. `statements::bulk` runs it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, LogicalTableSource};
use understudy_binder::{BoundQuery, RelationColumn};
use understudy_catalog::Table;
use understudy_functions::Effects;
use understudy_rewrite::subplan::visit_with_subplans;
use understudy_rewrite::turns::ends_calls;
use understudy_rows::TableId;
use understudy_syntax::Command;
use understudy_values::{Result, ResultColumn, SqlError};

use super::layout::{RepeatedKey, name_at};
use crate::expression::Compiler;
use crate::scope::Scope;

/// What must be known of all the parts before the first is run.
#[derive(Debug)]
pub struct ModifyingWith {
    /// For each part that is a `WITH` query, at least as many as the places that read it.
    pub readers: Vec<usize>,
    /// The tables whose existing rows some part changes.
    pub searched: Vec<TableId>,
    /// For each part, those whose rows it reads, directly or not.
    sources: Vec<BTreeSet<usize>>,
    /// Pairs of a part that calls `currval` or `lastval`, and a source that it may not yet have
    /// read to the end by then.
    unfinished: BTreeSet<(usize, usize)>,
    /// The table of each part that is a change, and what a repeated key means to it.
    changes: BTreeMap<usize, (TableId, RepeatedKey)>,
    /// The columns of each part that has a result, and a plan for them that cannot be run.
    stand_ins: Vec<(usize, LogicalPlan, Vec<RelationColumn>)>,
}

impl ModifyingWith {
    /// Binds every part, so as to learn the parameters' types, and gives the columns of the last.
    pub fn describe(
        compiler: &mut Compiler,
        parts: &[Arc<Command>],
    ) -> Result<(ModifyingWith, Option<Arc<[ResultColumn]>>)> {
        let (readers, sources) = (vec![0; parts.len()], vec![BTreeSet::new(); parts.len()]);
        let (searched, unfinished, changes, stand_ins) = Default::default();
        let mut with = ModifyingWith { readers, searched, sources, unfinished, changes, stand_ins };
        let mut columns = None;
        for (index, part) in parts.iter().enumerate() {
            match &**part {
                Command::Change(change) => {
                    let lowered = super::lower(compiler, change)?;
                    with.note_reader(index, &lowered.plan)?;
                    with.note_unfinished(index, &lowered.plan)?;
                    with.changes.insert(index, (lowered.table.shape.id, lowered.repeated_key));
                    if lowered.repeated_key != RepeatedKey::Duplicate {
                        // PostgreSQL does not say which of two changes to one row is made.
                        if with.searched.contains(&lowered.table.shape.id) {
                            return Err(SqlError::unsupported(
                                "changing the rows of one table in two parts of a statement",
                            ));
                        }
                        with.searched.push(lowered.table.shape.id);
                    }
                    columns = lowered.returning.as_ref().map(|returning| returning.columns.clone());
                    if let Some(returning) = &lowered.returning {
                        let rows = returning.of(lowered.plan)?;
                        with.note_result(compiler.scope, index, rows, returning.described())?;
                    }
                }
                Command::Select { query, .. } if index + 1 < parts.len() => {
                    let BoundQuery { plan, columns, .. } = compiler.binder.query(query)?;
                    with.note_result(compiler.scope, index, plan, described(columns))?;
                }
                Command::Select { query, .. } => {
                    let planned = compiler.binder.query(query)?;
                    with.note_reader(index, &planned.plan)?;
                    with.note_unfinished(index, &planned.plan)?;
                    columns = Some(planned.columns.into());
                }
                _ => return Err(SqlError::internal("WITH holds only queries and changes")),
            }
        }
        Ok((with, columns))
    }

    /// The parts in the order in which PostgreSQL would run them, which decides what happens if
    /// their keys collide. The main statement is first, and then the others from last to first,
    /// except that a part comes after those that it reads.
    pub fn order(&self) -> Vec<usize> {
        let mut order = Vec::new();
        for (index, sources) in self.sources.iter().enumerate().rev() {
            for &part in sources.iter().chain([&index]) {
                if !order.contains(&part) {
                    order.push(part);
                }
            }
        }
        order
    }

    /// If a part is `ON CONFLICT DO NOTHING`, the plain inserts into its table that come before it.
    /// It passes over their keys, although it cannot read their rows.
    pub fn inserts_before(&self, part: usize) -> Vec<usize> {
        let Some(&(table, RepeatedKey::InsertOne)) = self.changes.get(&part) else {
            return Vec::new();
        };
        let earlier = self.order().into_iter().take_while(|&other| other != part);
        earlier
            .filter(|it| self.changes.get(it) == Some(&(table, RepeatedKey::Duplicate)))
            .collect()
    }

    /// The parts as they are written, except that each comes after its
    /// [`inserts_before`](Self::inserts_before).
    pub fn staging_order(&self) -> Vec<usize> {
        let mut order = Vec::new();
        (0..self.sources.len()).for_each(|part| self.stage(part, &mut order));
        order
    }

    fn stage(&self, part: usize, order: &mut Vec<usize>) {
        if !order.contains(&part) {
            let needed = self.sources[part].iter().copied().chain(self.inserts_before(part));
            needed.for_each(|earlier| self.stage(earlier, order));
            order.push(part);
        }
    }

    /// Whether PostgreSQL may have made only some rows of `source`, when `reader` calls `currval`.
    pub fn is_unfinished_for(&self, reader: usize, source: usize) -> bool {
        self.unfinished.contains(&(reader, source))
    }

    /// Lets a part be bound before those that are written ahead of it, if it does not read them.
    pub fn provide_stand_ins(&self, scope: &Scope) {
        for (index, rows, columns) in &self.stand_ins {
            scope.provide(&index.to_string(), rows.clone(), columns.clone());
        }
    }

    fn note_result(
        &mut self,
        scope: &Scope,
        index: usize,
        rows: LogicalPlan,
        columns: Vec<RelationColumn>,
    ) -> Result<()> {
        self.note_unfinished(index, &rows)?;
        let types = rows.schema().fields().iter().enumerate();
        let fields = types.map(|(at, field)| field.as_ref().clone().with_name(name_at(at)));
        let source = LogicalTableSource::new(Arc::new(Schema::new(Vec::from_iter(fields))));
        let stand_in = LogicalPlanBuilder::scan("stand-in", Arc::new(source), None)?.build()?;
        self.stand_ins.push((index, stand_in, columns.clone()));
        scope.provide(&index.to_string(), labelled(index, rows)?, columns);
        Ok(())
    }

    /// Notes the parts of which PostgreSQL may have read only some rows, when the plan calls
    /// `currval` or `lastval`.
    fn note_unfinished(&mut self, reader: usize, plan: &LogicalPlan) -> Result<()> {
        let (mut names, reads) =
            (Vec::new(), |plan: &LogicalPlan| Effects::of_plan(plan).reads.any());
        if reads(plan) {
            visit_with_subplans(plan, &mut |node| {
                if let LogicalPlan::SubqueryAlias(named) = node {
                    names.push(named.alias.table().to_owned());
                }
                let is_finished = ends_calls(node) && !reads(node);
                Ok(if is_finished { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
            })?;
        }
        let sources = (0..reader).filter(|&source| names.contains(&label(source)));
        self.unfinished.extend(sources.map(|source| (reader, source)));
        Ok(())
    }

    fn note_reader(&mut self, reader: usize, plan: &LogicalPlan) -> Result<()> {
        visit_with_subplans(plan, &mut |node| {
            if let LogicalPlan::SubqueryAlias(named) = node
                && let Some(source) = (0..reader).find(|&it| named.alias.table() == label(it))
            {
                self.readers[source] += 1;
                self.sources[reader].insert(source);
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(())
    }
}

/// The name by which the rows of [`ModifyingWith::inserts_before`] are provided.
pub fn inserted_earlier(table: &Table) -> String {
    format!("inserted into {:?}", table.shape.id)
}

/// Marks the plan of a part, so that its copies can be found in the plans of later parts.
fn labelled(index: usize, plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(LogicalPlanBuilder::new(plan).alias(label(index))?.build()?)
}

fn label(index: usize) -> String {
    format!("part {index} of WITH")
}

pub fn described(columns: Vec<ResultColumn>) -> Vec<RelationColumn> {
    let described = |ResultColumn { name, sql_type }| RelationColumn {
        name,
        sql_type,
        hidden: false,
        precision: None,
    };
    columns.into_iter().map(described).collect()
}
