//! What a statement did to a table, as far as its constraints care.

use std::collections::BTreeSet;
use std::sync::Arc;

use understudy_catalog::{ForeignKey, Index, IndexKey, Table};
use understudy_compiler::keyed::ChangedRows;
use understudy_compiler::scope::VolatileReads;
use understudy_compiler::transition::{NewReferences, Transition};
use understudy_placement::MAX_PRUNING_COMBINATIONS;
use understudy_rows::TableShape;
use understudy_rows::{ColumnId, Filter, Row, Test, Value};
use understudy_syntax::{Action, Change, Effect, ReferentialAction};
use understudy_transaction::MAX_LISTED_VALUES;
use understudy_values::{Result, SqlError, SqlType};

use crate::context::{Bound, Bounds};
use crate::open_rows::{OpenRows, Replaced};

/// More values than this are no quicker to look for than all.
pub(super) const MAX_VALUES: usize = 2000;
/// While slices are down, a list is worth its cost for as long as it can keep a search from them.
pub(super) const MAX_VALUES_IN_OUTAGE: usize = MAX_PRUNING_COMBINATIONS;

pub struct TableChange {
    pub table: Arc<Table>,
    /// Whether it is a plain `UPDATE` or `DELETE`.
    is_search: bool,
    inserts: bool,
    deletes: bool,
    pub(super) assigned: Vec<ColumnId>,
    /// The changed rows, which are known only for a keyed statement.
    rows: Option<ChangedRows>,
    /// What all the rows passed that a bulk statement has updated or deleted.
    search: Filter,
    /// Kept by a bulk statement if a foreign key has an action to take.
    transition: Option<Transition>,
    /// Kept by a staged change, of the columns by which its own rows refer to others.
    references: Option<NewReferences>,
    /// What is known of where the changed rows were and are, if `rows` are not.
    pub(super) written: Bounds,
    /// For some columns of foreign keys, all but null of what the rows with new references now
    /// hold, which may be nothing.
    pub(super) referred: Vec<Bound>,
    /// Whether it is a foreign key's action. Its rows have lost their parents, so a reference needs
    /// a check even if it is as it was: the new key may have been rounded back to the old one.
    pub(super) is_action: bool,
}

/// What a statement did to a referenced key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Event {
    Delete,
    Update,
}

/// When a change's new references are checked, beside the actions that it calls for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    BeforeActions,
    AfterActions,
}

impl TableChange {
    pub fn loading(table: Arc<Table>) -> TableChange {
        TableChange {
            table,
            is_search: false,
            inserts: true,
            deletes: false,
            assigned: Vec::new(),
            rows: None,
            search: Filter::default(),
            transition: None,
            references: None,
            written: Bounds::default(),
            referred: Vec::new(),
            is_action: false,
        }
    }

    /// `rows` are known only if they were inserted by key.
    pub fn inserting(table: Arc<Table>, rows: Option<ChangedRows>) -> TableChange {
        TableChange { rows, ..TableChange::loading(table) }
    }

    /// Whether it may update or delete rows.
    pub fn overwrites(&self) -> bool {
        self.deletes || !self.assigned.is_empty()
    }

    /// Adds what a bulk statement has read.
    pub fn searching(self, reads: &[(Arc<TableShape>, Filter)]) -> TableChange {
        match Vec::from_iter(reads.iter().filter(|it| it.0.id == self.table.shape.id))[..] {
            [(_, search)] => TableChange { search: search.clone(), ..self },
            _ => self,
        }
    }

    /// The columns that it sets, unless it adds or removes rows.
    fn only_assigned(&self) -> Option<&[ColumnId]> {
        (!self.inserts && !self.deletes).then_some(&self.assigned)
    }

    /// For the calls that the change itself makes.
    pub fn refuse_if_seen_by(&self, reads: &VolatileReads) -> Result<()> {
        self.refuse_if_read(&if self.is_search { reads.of_other_rows() } else { reads.clone() })
    }

    pub fn refuse_if_read(&self, reads: &VolatileReads) -> Result<()> {
        match reads.would_see(self.table.shape.id, self.only_assigned()) {
            true => Err(VolatileReads::refusal("its own statement changes")),
            false => Ok(()),
        }
    }

    pub(super) fn tell(&self, open_rows: &OpenRows) {
        let replaced = match &self.rows {
            _ if open_rows.is_empty() || self.rows.as_ref().is_some_and(Vec::is_empty) => return,
            None if self.overwrites() => Replaced::Passing(&self.search),
            rows => Replaced::Rows(rows.iter().flatten().filter_map(|it| it.0.as_ref()).collect()),
        };
        open_rows.note(&self.table.shape, self.only_assigned(), &replaced);
    }

    /// Adds what a bulk statement kept of its old rows.
    pub fn with(self, transition: Option<Transition>) -> TableChange {
        TableChange { transition, ..self }
    }

    /// Adds what a staged change kept of the references that it wrote.
    pub fn referring(self, references: Option<NewReferences>) -> TableChange {
        TableChange { references, ..self }
    }

    /// The rows to check at this turn, with their old and new values of the key, if they were kept.
    ///
    /// PostgreSQL goes through the rows in order, and takes each one's actions before it checks it.
    /// So a row is checked before the actions if it precedes them all, or the one that takes its
    /// parent. It is checked after them unless it precedes them all.
    pub(super) fn written_references(
        &self,
        key: &ForeignKey,
        turn: Turn,
    ) -> Result<Option<Transition>> {
        let Some(rows) = &self.rows else {
            let has_key = |it: &Transition| key.columns.iter().all(|id| it.columns.contains(id));
            let all = self.references.clone().map(|it| it.rows).filter(has_key);
            return match turn {
                Turn::BeforeActions => all.map(Transition::unmarked).transpose(),
                Turn::AfterActions => Ok(all),
            };
        };
        let (mut first, mut is_early) = (None::<usize>, vec![false; rows.len()]);
        for own in self.table.keys_to_itself().filter(|it| self.calls_for_action(it)) {
            let values = |row: &Option<Row>, columns: &[ColumnId]| {
                let value =
                    |&id| Some(row.as_ref()?[self.table.definition.position_of(id)].clone());
                columns.iter().map(value).collect::<Option<Vec<_>>>()
            };
            let mut taken_later = BTreeSet::new();
            for (nth, (old, new)) in rows.iter().enumerate().rev() {
                is_early[nth] |=
                    values(new, &own.columns).is_some_and(|it| taken_later.contains(&it));
                if let Some(taken) = values(old, &own.referenced)
                    && values(new, &own.referenced).as_ref() != Some(&taken)
                {
                    taken_later.extend((!taken.iter().any(Value::is_null)).then_some(taken));
                    first = Some(first.map_or(nth, |first| first.min(nth)));
                }
            }
        }
        let first = first.filter(|_| self.has_early_rows()).unwrap_or(0);
        let is_due = |nth: usize| match turn {
            Turn::BeforeActions => nth < first || is_early[nth],
            Turn::AfterActions => nth >= first,
        };
        let written =
            rows.iter().enumerate().filter(|(nth, (_, new))| new.is_some() && is_due(*nth));
        self.references_in(written.map(|(_, pair)| pair).collect(), key)
    }

    /// The references that it may have written under a key of its table to itself.
    pub(super) fn references_to_itself(&self, key: &ForeignKey) -> Result<Option<NewReferences>> {
        if !self.inserts && !self.assigns(&key.columns) {
            return Ok(None);
        }
        let Some(changed) = self.changed(&key.columns) else { return Ok(self.references.clone()) };
        let rows = self.references_in(changed.filter(|(_, new)| new.is_some()).collect(), key)?;
        Ok(rows.map(|rows| NewReferences { rows, are_ordered: self.has_early_rows() }))
    }

    fn references_in(
        &self,
        written: Vec<&(Option<Row>, Option<Row>)>,
        key: &ForeignKey,
    ) -> Result<Option<Transition>> {
        let columns = key.columns.iter().copied().chain(self.table.identifying_columns());
        let columns = Vec::from_iter(BTreeSet::from_iter(columns));
        (!written.is_empty())
            .then(|| Transition::of_rows(&self.table, written, &columns))
            .transpose()
    }

    /// Whether it may call for an action of a key that refers to its table.
    pub(super) fn calls_for_action(&self, key: &ForeignKey) -> bool {
        self.events(key).any(|(_, reaction)| reaction != ReferentialAction::NoAction)
            && self.lost_referents(key).is_some()
    }

    /// Whether it is a `MERGE` or an upsert that calls for an action on its own table. The rows of
    /// an `UPDATE` have no order, so none of those need be checked before an action.
    pub(super) fn has_early_rows(&self) -> bool {
        (self.inserts || self.deletes)
            && self.table.keys_to_itself().any(|key| self.calls_for_action(key))
    }

    pub fn of(table: Arc<Table>, change: &Change, rows: Option<ChangedRows>) -> TableChange {
        let effects: Vec<&Effect> = match &change.action {
            Action::Insert { conflict, .. } => {
                conflict.iter().map(|conflict| &conflict.arm.effect).collect()
            }
            Action::Search { effect, .. } => vec![effect],
            Action::Merge { arms, .. } => arms.iter().map(|arm| &arm.effect).collect(),
        };
        let mut table_change = TableChange {
            is_search: matches!(change.action, Action::Search { .. }),
            inserts: matches!(change.action, Action::Insert { .. }),
            rows,
            ..TableChange::loading(table)
        };
        for effect in effects {
            match effect {
                Effect::Insert { .. } => table_change.inserts = true,
                Effect::Delete => table_change.deletes = true,
                Effect::Update(assignments) => {
                    let positions = assignments
                        .iter()
                        .filter_map(|assignment| table_change.table.find(&assignment.column));
                    table_change.assigned.extend(
                        positions
                            .map(|position| table_change.table.definition.columns[position].id),
                    );
                }
                Effect::Nothing => {}
            }
        }
        table_change
    }

    /// Whether its table must afterwards be searched for what it wrote.
    pub(super) fn needs_check(&self) -> bool {
        let definition = &self.table.definition;
        definition
            .indexes
            .iter()
            .any(|index| index.is_unique() && self.new_in_index(index).is_some())
            || self.may_refer_anew()
    }

    pub(super) fn may_refer_anew(&self) -> bool {
        self.table.definition.foreign_keys.iter().any(|key| self.new_references(key).is_some())
    }

    pub(super) fn is_bulk(&self) -> bool {
        self.rows.is_none()
    }

    /// All the rows that its checks will read of its own table, if the change finds its rows by
    /// `search`, and that lists the distribution values to which both keep.
    pub(super) fn checked_rows(&self, search: &Filter) -> Option<Filter> {
        let (table, definition) = (&self.table, &self.table.definition);
        let shape = &table.shape;
        let columns = Vec::from_iter(shape.distribution.iter().map(|&at| shape.columns[at].id));
        let is_local = |index: &Index| {
            columns.iter().all(|&id| index.keys.iter().any(|key| key.column() == Some(id)))
        };
        let unique = definition.indexes.iter().filter(|index| index.is_unique());
        let stays = !self.inserts
            && !self.assigns(&columns)
            && unique.filter(|index| self.assigns(&index.columns)).all(is_local)
            && definition.foreign_keys.iter().all(|key| key.parent != table.oid)
            && shape.distribution.iter().all(|&at| can_be_bounded(table.columns[at].sql_type));
        let listed = |&column: &ColumnId| {
            search.conditions.iter().find(|it| {
                it.column == column
                    && matches!(&it.test, Test::OneOf(values) if values.len() <= MAX_LISTED_VALUES)
            })
        };
        let conditions = columns.iter().map(|id| listed(id).cloned()).collect::<Option<_>>()?;
        stays.then_some(Filter { conditions })
    }

    /// Whether it may have given rows other primary keys.
    pub(super) fn moves_rows(&self) -> bool {
        self.assigns(&self.table.definition.key)
    }

    fn assigns(&self, columns: &[ColumnId]) -> bool {
        columns.iter().any(|id| self.assigned.contains(id))
    }

    /// The rows in which one of `columns` changed, if they are known.
    fn changed<'t>(
        &'t self,
        columns: &[ColumnId],
    ) -> Option<impl Iterator<Item = &'t (Option<Row>, Option<Row>)>> {
        let positions: Vec<_> =
            columns.iter().map(|&id| self.table.definition.position_of(id)).collect();
        Some(self.rows.as_ref()?.iter().filter(move |pair| match pair {
            (Some(old), Some(new)) => positions.iter().any(|&at| old[at] != new[at]),
            _ => true,
        }))
    }

    /// What `rows` hold in the first column of each pair, as a bound on the second.
    fn bounds<'r>(
        &self,
        rows: Option<impl Iterator<Item = &'r Row>>,
        pairs: impl Iterator<Item = (ColumnId, ColumnId)>,
    ) -> Option<Bounds> {
        let Some(rows) = rows.map(Vec::from_iter) else {
            let known = |(ours, column)| {
                let bound = self.written.0.iter().find(|bound| bound.column == ours)?;
                Some(Bound { column, ..bound.clone() })
            };
            return Some(Bounds(pairs.filter_map(known).collect()));
        };
        let bound = |(ours, column)| {
            let position = self.table.definition.position_of(ours);
            let mut values: Vec<Value> = rows.iter().map(|row| row[position].clone()).collect();
            values.sort();
            values.dedup();
            useful_bound(column, self.table.columns[position].sql_type, values, MAX_VALUES)
        };
        (!rows.is_empty()).then(|| Bounds(pairs.filter_map(bound).collect()))
    }

    fn has_no_null(&self, row: &Row, columns: &[ColumnId]) -> bool {
        columns.iter().all(|&id| !row[self.table.definition.position_of(id)].is_null())
    }

    /// Where a duplicate may now be. `None`, here and below, is nowhere.
    pub(super) fn new_in_index(&self, index: &Index) -> Option<Bounds> {
        let plain: Vec<_> = index.keys.iter().filter_map(IndexKey::column).collect();
        let may_clash = |row: &&Row| !index.nulls_are_distinct || self.has_no_null(row, &plain);
        let rows = self
            .changed(&index.columns)
            .map(|pairs| pairs.flat_map(|(_, new)| new).filter(may_clash));
        self.bounds(rows, plain.iter().map(|&id| (id, id)))
            .filter(|_| self.inserts || self.assigns(&index.columns))
    }

    /// Bounded by the rows' own keys too, or two transactions that refer to one row would read each
    /// other's.
    pub(super) fn new_references(&self, key: &ForeignKey) -> Option<Bounds> {
        let refers = |row: &&Row| self.has_no_null(row, &key.columns);
        // A deferred search would miss a row whose own key has changed meanwhile, so such a change
        // counts as a new row.
        let own_key = &self.table.definition.key;
        let moves = key.is_deferred && self.moves_rows();
        let both = [&key.columns[..], own_key].concat();
        let changed = self.changed(if moves { &both } else { &key.columns });
        let rows = changed.map(|pairs| pairs.flat_map(|(_, new)| new).filter(refers));
        let mut bounds = (self.bounds(rows, both.iter().map(|&id| (id, id))))
            .filter(|_| self.inserts || moves || self.assigns(&key.columns))?;
        for bound in self.referred.iter().filter(|it| key.columns.contains(&it.column)) {
            if bound.values.is_empty() {
                return None;
            }
            bounds.0.retain(|it| it.column != bound.column);
            bounds.0.push(bound.clone());
        }
        Some(bounds)
    }

    /// The values that rows of another table may no longer refer to.
    pub(super) fn lost_referents(&self, key: &ForeignKey) -> Option<Bounds> {
        let was_referent = |row: &&Row| self.has_no_null(row, &key.referenced);
        let rows = self
            .changed(&key.referenced)
            .map(|pairs| pairs.flat_map(|(old, _)| old).filter(was_referent));
        let pairs = key.referenced.iter().copied().zip(key.columns.iter().copied());
        self.bounds(rows, pairs).filter(|_| self.deletes || self.assigns(&key.referenced))
    }

    /// What the statement may have done to the key's referents, each with the key's action for it.
    pub(super) fn events(
        &self,
        key: &ForeignKey,
    ) -> impl Iterator<Item = (Event, ReferentialAction)> + use<> {
        let deleted = self.deletes.then_some((Event::Delete, key.on_delete));
        deleted
            .into_iter()
            .chain(self.assigns(&key.referenced).then_some((Event::Update, key.on_update)))
    }

    /// Call it only if the key has [lost referents](TableChange::lost_referents), and an action for
    /// that.
    pub(super) fn transition(&self, key: &ForeignKey) -> Result<Transition> {
        match &self.rows {
            Some(rows) => {
                let were_there = rows.iter().filter(|(old, _)| old.is_some());
                Transition::of_rows(&self.table, were_there, &key.referenced)
            }
            None => self
                .transition
                .clone()
                .ok_or_else(|| SqlError::internal("a change kept no transition table")),
        }
    }
}

/// A bound to these values, if a search can use one.
pub(super) fn useful_bound(
    column: ColumnId,
    sql_type: SqlType,
    values: Vec<Value>,
    most: usize,
) -> Option<Bound> {
    let is_useful = can_be_bounded(sql_type)
        && (1..=most).contains(&values.len())
        && !values.iter().any(Value::is_null);
    is_useful.then_some(Bound { column, sql_type, values })
}

/// An array is stored in another form than the one in which a search would compare it.
pub(super) fn can_be_bounded(sql_type: SqlType) -> bool {
    sql_type.can_be_key() && sql_type == sql_type.packed()
}
