//! The constraints that concern more than one row: `UNIQUE` and foreign keys.
//!
//! Rows that could clash lie on different workers, and no index brings them together. So a statement first writes, and
//! then a query in the same transaction looks for a violation. That query is a read like any other, which is all that
//! concurrency needs: of two transactions that would break a constraint only together, one gets `40001`.
//!
//! After a keyed statement the query is narrowed to the values that it wrote or removed. After a bulk one it covers the table.

mod search;
mod touch;

use std::collections::VecDeque;
use std::sync::Arc;

use understudy_dialect::{Result, SqlError, SqlState, SqlText};
use understudy_transaction::LockMode;

pub use touch::{Touch, TouchedRows};

use crate::access::Privileges;
use crate::catalog::{ForeignKey, Index, Oid, Reaction, Table};
use crate::syntax::build;
use crate::work::Work;
use search::{Bounds, Orphans};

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
                let reaction = touch.reaction(&key)?;
                if !matches!(reaction, Reaction::NoAction | Reaction::Restrict) {
                    // Rows that have never had a parent would be taken for rows that have just lost theirs.
                    let mut open =
                        self.client.at_commit.doubts.iter().chain(doubts.iter().map(|(doubt, _)| doubt));
                    let may_have_strays = open
                        .any(|it| it.child == child.oid && it.constraint == key.name && !it.blames_parent)
                        || touches.iter().any(|it| it.table.oid == child.oid && it.inserts);
                    if may_have_strays && !bounds.are_exact(key.columns.len()) {
                        let words = reaction.words();
                        return Err(SqlError::unsupported(format!(
                            "{words} from many rows while \"{}\" is yet to be checked",
                            key.name
                        )));
                    }
                    touches.extend(self.react(&touch, &child, &key, &bounds, reaction).await?);
                }
                if reaction != Reaction::Cascade && reaction != Reaction::SetNull {
                    let may_wait = key.is_deferred && reaction == Reaction::NoAction;
                    doubts.push((
                        Doubt { child: child.oid, constraint: key.name, bounds, blames_parent: true },
                        may_wait,
                    ));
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
        let search = Orphans { child: &child, key, parent: &parent, bounds: &doubt.bounds };
        let Some(values) = self.first_text(search.select(true)?).await? else { return Ok(()) };
        let (name, ours, theirs) = (&key.name, &child.name, &parent.name);
        let violation = SqlState::new("23503");
        let error = match doubt.blames_parent {
            true => violation
                .error(format!("update or delete on table \"{theirs}\" violates foreign key constraint \"{name}\" on table \"{ours}\""))
                .with_detail(format!("Key ({})=({values}) is still referenced from table \"{ours}\".", parent.definition.list(&key.referenced))),
            false => violation
                .error(format!("insert or update on table \"{ours}\" violates foreign key constraint \"{name}\""))
                .with_detail(format!("Key ({})=({values}) is not present in table \"{theirs}\".", child.definition.list(&key.columns))),
        };
        Err(self.quoting(if doubt.blames_parent { &parent } else { &child }, error))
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

    /// Changes the rows that have lost what they referred to, if there are any.
    async fn react(
        &mut self,
        touch: &Touch,
        child: &Arc<Table>,
        key: &ForeignKey,
        bounds: &Bounds,
        reaction: Reaction,
    ) -> Result<Option<Touch>> {
        let search = Orphans { child, key, parent: &touch.table, bounds };
        // Where several keys change, one may take the place of another, whose rows then seem to be no orphans.
        let is_update = touch.assigns(&key.referenced);
        if self.first_text(search.select(!is_update)?).await?.is_none() {
            return Ok(None);
        }
        let change = match (reaction, is_update.then(|| touch.only_new_key(key))) {
            (_, Some(None)) => {
                return Err(SqlError::unsupported(format!(
                    "ON UPDATE {} for a statement that does not name one row by its key",
                    reaction.words()
                )));
            }
            (Reaction::Cascade, Some(Some(new))) => search.repoint(&new)?,
            (Reaction::Cascade, None) => search.delete()?,
            (Reaction::SetNull, _) => search.assign(build::null())?,
            _ => search.assign(build::default())?,
        };
        self.run_action(change).await.map(Some)
    }
}
