//! The two sides of `understudy.changes`. Each is a read `AS OF` its time, under the same rules.

use std::sync::Arc;

use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::Expr;
use understudy_binder::{self as binder, Catalog, RelationColumn};
use understudy_query::StoredTable;
use understudy_values::{Result, SqlType};

use super::Scope;

impl Scope {
    /// See [`Catalog::relation_at_two_times`].
    pub(super) fn sides_of_changes(
        &self,
        name: &[String],
        [from, to]: &[Expr; 2],
    ) -> Result<Option<[binder::Relation; 2]>> {
        self.notes.lock().reads_changes = true;
        // Both come first, so that the read of each knows of any salvage before the other.
        self.timestamp_at(from)?;
        self.timestamp_at(to)?;
        let sides = self.relation_as_of(name, from)?.zip(self.relation_as_of(name, to)?);
        Ok(sides.map(|(old, new)| match compared(&old, &new).zip(compared(&new, &old)) {
            Some(narrowed) => narrowed.into(),
            None => [old, new],
        }))
    }
}

/// Without most of the rows that the other has too, if both are read from one stored table.
fn compared(own: &binder::Relation, other: &binder::Relation) -> Option<binder::Relation> {
    let stored = |relation: &binder::Relation| {
        let binder::Relation::Table { source, columns, .. } = relation else { return None };
        let table = source_as_provider(source).ok()?.downcast_ref::<StoredTable>()?.clone();
        Some((table, columns.clone()))
    };
    let ((own, mut columns), (other, _)) = stored(own).zip(stored(other))?;
    let source = provider_as_source(Arc::new(own.compared_with(&other)?));
    let (name, sql_type) = (String::new(), SqlType::Int8);
    columns.push(RelationColumn { name, sql_type, hidden: true, precision: None });
    Some(binder::Relation::Table { source, columns, primary_key: Vec::new() })
}
