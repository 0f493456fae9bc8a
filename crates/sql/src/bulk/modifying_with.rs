//! Binding a statement that has changes in its `WITH` clause. `statements::bulk` runs it.

use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use understudy_dialect::{BoundQuery, RelationColumn, Result, ResultColumn, SqlError};
use understudy_rows::TableId;

use super::layout::RepeatedKey;
use crate::expression::Compiler;
use crate::syntax::Command;

/// What must be known of all the parts before the first is run.
#[derive(Debug)]
pub struct ModifyingWith {
    /// For each part that is a `WITH` query, at least as many as the places that read it.
    pub readers: Vec<usize>,
    /// The tables whose existing rows some part changes.
    pub searched: Vec<TableId>,
}

impl ModifyingWith {
    /// Binds every part, so as to learn the parameters' types, and gives the columns of the last.
    pub fn describe(
        compiler: &mut Compiler,
        parts: &[Arc<Command>],
    ) -> Result<(ModifyingWith, Option<Arc<[ResultColumn]>>)> {
        let (mut with, mut columns) =
            (ModifyingWith { readers: vec![0; parts.len()], searched: Vec::new() }, None);
        for (index, part) in parts.iter().enumerate() {
            match &**part {
                Command::Change(change) => {
                    let lowered = super::lower(compiler, change)?;
                    with.count_readers(&lowered.plan)?;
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
                        compiler.scope.provide(
                            &index.to_string(),
                            returning.of(lowered.plan)?,
                            returning.described(),
                        );
                    }
                }
                Command::Select { query, .. } if index + 1 < parts.len() => {
                    let BoundQuery { plan, columns, .. } = compiler.binder.query(query)?;
                    let labelled = LogicalPlanBuilder::new(plan).alias(label(index))?.build()?;
                    compiler.scope.provide(&index.to_string(), labelled, described(columns));
                }
                Command::Select { query, .. } => {
                    let planned = compiler.binder.query(query)?;
                    with.count_readers(&planned.plan)?;
                    columns = Some(planned.columns.into());
                }
                _ => return Err(SqlError::internal("WITH holds only queries and changes")),
            }
        }
        Ok((with, columns))
    }

    fn count_readers(&mut self, plan: &LogicalPlan) -> Result<()> {
        plan.apply(|node| {
            if let LogicalPlan::SubqueryAlias(named) = node {
                for (index, readers) in self.readers.iter_mut().enumerate() {
                    *readers += usize::from(named.alias.table() == label(index));
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(())
    }
}

/// Marks the plan of a `WITH` query, so that its copies can be found in the plans of later parts.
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
