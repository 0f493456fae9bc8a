//! A change that has been lowered and optimized, and is ready to run.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    Expr, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, ident, lit, try_cast,
};
use understudy_catalog::Table;
use understudy_transaction::BulkAction;
use understudy_values::Result;

use super::layout::{Lowered, column_at, project};
use super::returning::Returning;
use crate::query::Query;
use crate::transition::{NewReferences, Transition};

#[derive(Debug)]
pub struct BulkWrite {
    pub lowered: Lowered,
    pub query: Query,
}

impl BulkWrite {
    pub fn new(state: &SessionState, lowered: Lowered) -> Result<BulkWrite> {
        // A plain `DELETE` gives only keys.
        let has_rows = lowered.returning.is_some()
            || lowered.outputs.iter().any(|output| output.action != BulkAction::Delete);
        let plan =
            if has_rows { lowered.table.pack(lowered.plan.clone())? } else { lowered.plan.clone() };
        Ok(BulkWrite { query: Query::optimize(state, &plan)?, lowered })
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.lowered.table
    }

    pub fn returning(&self) -> Option<&Returning> {
        self.lowered.returning.as_ref()
    }

    /// What the actions of foreign keys need to know of the staged rows, if anything.
    pub fn transition(&self, staged: &LogicalPlan) -> Result<Option<Transition>> {
        self.lowered.transition.as_ref().map(|layout| layout.over(staged.clone())).transpose()
    }

    /// The old and new references in the staged rows, if the change may have set any. A row is
    /// marked as deleted unless it is to be checked [before the actions](Self::early_rows).
    pub fn references(&self, staged: &LogicalPlan) -> Result<Option<NewReferences>> {
        let Lowered { table, references, place, .. } = &self.lowered;
        if references.is_empty() {
            return Ok(None);
        }
        let (rows, is_early) = self.early_rows(staged)?;
        let mut columns = BTreeMap::from_iter(table.identifying_columns().map(|id| (id, None)));
        columns.extend(references.iter().copied());
        let mut values = vec![!is_early];
        for (&id, old) in &columns {
            let new = table.definition.position_of(id);
            let null = ScalarValue::try_from(staged.schema().field(new).data_type())?;
            values.extend([old.map_or(lit(null), column_at), column_at(new)]);
        }
        let columns = columns.into_keys().collect();
        let rows = Transition { rows: project(rows, values)?, columns };
        Ok(Some(NewReferences { rows, are_ordered: place.is_some() }))
    }

    /// False for a staged row whose references are all as they were.
    pub fn may_refer_anew(&self) -> Expr {
        let Lowered { table, references, .. } = &self.lowered;
        let differs = |&(id, old): &(_, Option<usize>)| {
            let new = column_at(table.definition.position_of(id));
            old.map_or(lit(true), |old| binary_expr(column_at(old), Operator::IsDistinctFrom, new))
        };
        references.iter().map(differs).reduce(Expr::or).unwrap_or(lit(true))
    }

    /// The staged rows, and whether one comes before an action on this table that could reach it.
    ///
    /// Rows without an order could come in any. If an action may delete one, it is taken to be
    /// early, since an error is better than a row that vanishes. Otherwise none is.
    fn early_rows(&self, staged: &LogicalPlan) -> Result<(LogicalPlan, Expr)> {
        let Lowered { table, transition, deletes, place, .. } = &self.lowered;
        let (layout, place) = match (transition, place) {
            (Some(layout), Some(place)) => (layout, column_at(*place)),
            (Some(layout), None) if *deletes => {
                return Ok((staged.clone(), layout.takes_key().is_not_true()));
            }
            _ => return Ok((staged.clone(), lit(false))),
        };
        let (mut rows, mut is_early) = (LogicalPlanBuilder::new(staged.clone()), lit(false));
        for (nth, key) in table.keys_to_itself().enumerate() {
            let Some(old) = layout.old_values(&key.referenced) else { continue };
            let name = |at: usize| format!("parent {nth} {at}");
            let values = old.into_iter().chain([place.clone()]).enumerate();
            let parents = LogicalPlanBuilder::new(staged.clone())
                .filter(layout.takes_key())?
                .project(values.map(|(at, value)| value.alias(name(at))))?
                .alias(format!("parents {nth}"))?
                .build()?;
            let refers = key.columns.iter().enumerate().map(|(at, &id)| {
                let held = parents.schema().field(at).data_type().clone();
                try_cast(column_at(table.definition.position_of(id)), held).eq(ident(name(at)))
            });
            let refers = Vec::from_iter(refers);
            rows = rows.join_on(parents, JoinType::Left, refers)?;
            is_early = is_early.or(place.clone().lt(ident(name(key.columns.len()))).is_true());
        }
        Ok((rows.build()?, is_early))
    }
}
