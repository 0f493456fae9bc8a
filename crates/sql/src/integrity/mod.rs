//! The constraints that concern more than one row: `UNIQUE` and foreign keys.
//!
//! Rows that could clash lie on different workers, and no index brings them together. So a statement first writes, and
//! then a query in the same transaction looks for a violation. That query is a read like any other, which is all that
//! concurrency needs: of two transactions that would break a constraint only together, one gets `40001`.
//!
//! After a keyed statement the query is narrowed to the values that it wrote or removed. After a bulk one it covers the table.

mod search;
mod touch;
mod transition;

use std::collections::VecDeque;

use understudy_dialect::{Result, SqlError, SqlState, SqlText};
use understudy_transaction::LockMode;

pub use touch::{Touch, TouchedRows};
pub use transition::Transition;

use crate::access::Privileges;
use crate::catalog::{Index, Oid, Reaction, Table};
use crate::work::Work;
use search::{Bounds, References};

/// Past this many, a transaction's deferred searches give up their bounds, so that those of one key become one.
const MOST_DEFERRED: usize = 256;

/// A search for rows that refer to nothing. It names what it is about, since that may change before a commit.
#[derive(Clone, PartialEq)]
pub struct Doubt {
    child: Oid,
    constraint: String,
    bounds: Bounds,
    /// Whether it was the parent that changed.
    blames_parent: bool,
}

impl Work<'_> {
    /// Before a bulk write. The search after it locks the whole table, so two that both wrote first would deadlock.
    pub async fn prepare_for(&mut self, touch: Option<Touch>) -> Result<()> {
        match touch.filter(Touch::adds_doubt) {
            Some(touch) => self.lock_table(&touch.table, LockMode::Exclusive).await,
            None => Ok(()),
        }
    }

    /// Carries a statement's changes on to the rows that refer to them, and fails if any constraint is then broken.
    pub async fn uphold(&mut self, touches: impl IntoIterator<Item = Touch>) -> Result<()> {
        let (mut touches, mut doubts) = (VecDeque::from_iter(touches), Vec::<(Doubt, bool)>::new());
        while let Some(touch) = touches.pop_front() {
            let table = &touch.table;
            for index in table.definition.indexes.iter().filter(|index| index.is_unique()) {
                if let Some(bounds) = touch.new_in_index(index) {
                    self.ensure_unique(table, index, &bounds).await?;
                }
            }
            for key in &table.definition.foreign_keys {
                let doubt = |bounds| Doubt {
                    child: table.oid,
                    constraint: key.name.clone(),
                    bounds,
                    blames_parent: false,
                };
                doubts.extend(touch.new_references(key).map(|bounds| (doubt(bounds), key.is_deferred)));
            }
            for (child, key) in self.scope().references_to(table)? {
                let Some(bounds) = touch.lost_referents(&key) else { continue };
                let references = References { child: &child, key: &key, parent: table, bounds: &bounds };
                for (event, reaction) in touch.events(&key) {
                    if reaction != Reaction::NoAction {
                        // Looking first spares the usual case, of no such rows, a write and its locks.
                        let transition = touch.transition(&key)?;
                        let search = references.affected(&transition, event, Reaction::Restrict)?;
                        let Some(values) = self.first_text(search).await? else { continue };
                        if reaction == Reaction::Restrict {
                            return Err(self.still_referenced(&references, &values));
                        }
                        touches.push_back(
                            self.run_action(references.affected(&transition, event, reaction)?).await?,
                        );
                    }
                    // A default may be the very key that was taken away.
                    if matches!(reaction, Reaction::NoAction | Reaction::SetDefault) {
                        let (constraint, bounds) = (key.name.clone(), bounds.clone());
                        let doubt = Doubt { child: child.oid, constraint, bounds, blames_parent: true };
                        doubts.push((doubt, key.is_deferred && reaction == Reaction::NoAction));
                    }
                }
            }
        }
        for (doubt, may_wait) in doubts {
            if may_wait { self.defer(doubt) } else { self.settle(&doubt).await? }
        }
        Ok(())
    }

    fn defer(&mut self, doubt: Doubt) {
        let deferred = &mut self.client.at_commit.doubts;
        deferred.push(doubt);
        if deferred.len() > MOST_DEFERRED {
            deferred.iter_mut().for_each(|doubt| doubt.bounds = Bounds::default());
            deferred.sort_by(|one, other| {
                (one.child.0, &one.constraint).cmp(&(other.child.0, &other.constraint))
            });
            deferred.dedup();
        }
    }

    pub async fn settle(&mut self, doubt: &Doubt) -> Result<()> {
        let Some(child) = self.scope().find_oid(doubt.child)?.map(Table::new).transpose()? else {
            return Ok(());
        };
        let Some(key) = child.definition.foreign_keys.iter().find(|key| key.name == doubt.constraint) else {
            return Ok(());
        };
        let parent = self.scope().table_of(key.parent)?;
        let references = References { child: &child, key, parent: &parent, bounds: &doubt.bounds };
        let Some(values) = self.first_text(references.orphans()?).await? else { return Ok(()) };
        if doubt.blames_parent {
            return Err(self.still_referenced(&references, &values));
        }
        let (name, ours, theirs) = (&key.name, &child.name, &parent.name);
        let columns = child.definition.list(&key.columns);
        let error = SqlState::new("23503")
            .error(format!("insert or update on table \"{ours}\" violates foreign key constraint \"{name}\""))
            .with_detail(format!("Key ({columns})=({values}) is not present in table \"{theirs}\"."));
        Err(self.quoting(&child, error))
    }

    fn still_referenced(&self, References { child, key, parent, .. }: &References, values: &str) -> SqlError {
        let (name, ours, theirs) = (&key.name, &child.name, &parent.name);
        let columns = parent.definition.list(&key.referenced);
        let message = format!(
            "update or delete on table \"{theirs}\" violates foreign key constraint \"{name}\" \
             on table \"{ours}\""
        );
        let detail = format!("Key ({columns})=({values}) is still referenced from table \"{ours}\".");
        self.quoting(parent, SqlState::new("23503").error(message).with_detail(detail))
    }

    /// Removes the detail of an error that quotes a row of `table`, unless the user may read the table.
    fn quoting(&self, table: &Table, error: SqlError) -> SqlError {
        let scope = self.scope();
        match scope.relation_of(table.oid).and_then(|table| scope.may_use(&table, Privileges::SELECT)) {
            Ok(()) => error,
            Err(_) => SqlError { detail: None, ..error },
        }
    }

    /// Tests a new foreign key on every row.
    pub async fn prove_reference(&mut self, child: Oid, constraint: String) -> Result<()> {
        self.settle(&Doubt { child, constraint, bounds: Bounds::default(), blames_parent: false }).await
    }

    /// Tests a new index on every row.
    pub async fn prove_unique(&mut self, table: &Table, index: &Index) -> Result<()> {
        self.ensure_unique(table, index, &Bounds::default()).await
    }

    async fn ensure_unique(&mut self, table: &Table, index: &Index, bounds: &Bounds) -> Result<()> {
        let Some(values) = self.first_text(search::duplicates(table, index, bounds)?).await? else {
            return Ok(());
        };
        let keys = SqlText::default().list(table.definition.keys_of(index));
        let error = SqlState::UNIQUE_VIOLATION
            .error(format!("duplicate key value violates unique constraint \"{}\"", index.name))
            .with_detail(format!("Key ({keys})=({values}) already exists."));
        Err(self.quoting(table, error))
    }
}
