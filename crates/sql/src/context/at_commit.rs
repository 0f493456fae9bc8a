//! What a transaction's statements leave to be done when it commits.

use understudy_catalog::{ForeignKey, Oid, Table};
use understudy_values::SqlType;

use understudy_rows::{ColumnId, TableId, Value};
use understudy_transaction::ReadPoint;

/// Rolling back to a savepoint restores only `rewrites`, since a new default can shorten that list.
/// Each step allows for what it names being gone.
#[derive(Default)]
pub struct AtCommit {
    /// The checks of deferred foreign keys.
    pub foreign_key_checks: Vec<ForeignKeyCheck>,
    /// Each sequence that the transaction created or restarted, with its new counter.
    pub counters: Vec<(Oid, Oid)>,
    /// Tables that are `ON COMMIT DROP`.
    pub to_drop: Vec<Oid>,
    pub rewrites: Vec<Rewrite>,
}

impl AtCommit {
    pub fn is_empty(&self) -> bool {
        self.foreign_key_checks.is_empty()
            && self.counters.is_empty()
            && self.to_drop.is_empty()
            && self.rewrites.is_empty()
    }
}

/// When it had been `filled`, `to` had a row for each that was committed in `from`.
#[derive(Clone)]
pub struct Rewrite {
    pub table: Oid,
    pub from: TableId,
    pub to: TableId,
    pub filled: ReadPoint,
    /// Whether the transaction had also written rows by then.
    pub has_other_writes: bool,
    /// Whether the table has had more than one key on the way.
    pub is_rekeyed: bool,
    /// The rows of `from` lack this column, and all later ones.
    pub next_column: ColumnId,
}

/// A search, still to be run, for rows whose foreign key refers to no row. It identifies the table
/// and the constraint by what no `ALTER TABLE` can change before the commit.
#[derive(Clone, PartialEq)]
pub struct ForeignKeyCheck {
    pub child: Oid,
    pub columns: Vec<ColumnId>,
    pub parent: Oid,
    pub referenced: Vec<ColumnId>,
    /// The child's rows, of which `bounds` are true. A copy of them may have other keys.
    pub rows: TableId,
    pub bounds: Bounds,
    /// Whether the referenced table was the one that changed, which decides how the error is
    /// worded.
    pub parent_changed: bool,
}

impl ForeignKeyCheck {
    pub fn new(child: &Table, key: &ForeignKey, bounds: Bounds) -> ForeignKeyCheck {
        ForeignKeyCheck {
            child: child.oid,
            columns: key.columns.clone(),
            parent: key.parent,
            referenced: key.referenced.clone(),
            rows: child.shape.id,
            bounds,
            parent_changed: false,
        }
    }

    pub fn is_of(&self, key: &ForeignKey) -> bool {
        (&self.columns, self.parent, &self.referenced)
            == (&key.columns, key.parent, &key.referenced)
    }
}

/// Lists of values that limit a search. Only rows that match all the lists need be examined.
#[derive(Clone, Default, PartialEq)]
pub struct Bounds(pub Vec<Bound>);

#[derive(Clone, PartialEq)]
pub struct Bound {
    pub column: ColumnId,
    pub sql_type: SqlType,
    pub values: Vec<Value>,
}

impl Bounds {
    /// The bounds on the columns that the table still has.
    pub fn within<'b>(&'b self, table: &'b Table) -> impl Iterator<Item = &'b Bound> {
        self.0
            .iter()
            .filter(|bound| table.definition.columns.iter().any(|column| column.id == bound.column))
    }
}
