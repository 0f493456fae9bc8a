//! Reading rows to which additions have been made that the stored versions do not show.
//!
//! There are three kinds: those of the transactions that the view has learned of, the reader's own,
//! and the [late](crate::escrow) ones. For each row that has any, the view hides the stored version
//! and shows the sum instead, in a run of its own. Scans need know nothing of that.
//!
//! A reader may thus see values that no stored version ever holds. So whenever a filter is compared
//! with a row in escrow, its conditions on the columns that are added to are taken to be met.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use understudy_placement::{Statement, Timestamp};
use understudy_rows::{Filter, Row, rows_of};

use super::TableView;
use crate::Result;
use crate::column::check_types;
use crate::escrow::{Address, EscrowRow, add_amounts};
use crate::journal::{Addition, UndoJournal};
use crate::key::IndexKey;
use crate::part::{Body, Part};
use crate::recent::{Run, project};

/// An addition that the reader sees.
struct Unfolded<'v> {
    addition: &'v Addition,
    row: &'v EscrowRow,
    /// The stored version that the reader sees is sure to be the one in `row`.
    is_on_newest: bool,
}

/// A row with the additions that the reader sees.
pub(super) struct Sum {
    stored: Address,
    additions: usize,
    values: Row,
}

pub(super) type Sums = BTreeMap<IndexKey, Sum>;

impl Sum {
    /// Whether no commit has touched the row between the two readers' snapshots. Over one stored
    /// version, the later reader sees every addition that the earlier does.
    pub fn is_same_as(&self, other: &Sum) -> bool {
        (self.stored, self.additions) == (other.stored, other.additions)
    }
}

impl TableView {
    /// How many additions [`add_amounts`](Self::add_amounts) has to add, at most.
    pub fn unfolded_additions(&self) -> usize {
        let has_archived =
            self.archive.as_ref().is_some_and(|it| it.has_late_after(self.reader.snapshot));
        // Those in the archive cannot be counted without reading it.
        if has_archived { usize::MAX } else { self.unfolded().count() }
    }

    /// Makes the view show the additions that its reader sees, in the rows that may pass one of the
    /// filters. Call it once, after the last outcome has been learned and before any scan.
    pub fn add_amounts(&mut self, filters: &[Filter]) -> Result<()> {
        self.show_sums(self.sums_among(filters)?, |_| true)
    }

    pub(super) fn sums_among(&self, filters: &[Filter]) -> Result<Sums> {
        assert!(self.sums.is_none(), "amounts are added once");
        let (shape, mut sums) = (self.shape(), Sums::new());
        let (store, snapshot) = (&self.reader.store, self.reader.snapshot);
        let archived = self.archive.as_ref().map(|it| it.late_between(store, snapshot, snapshot));
        let archived = archived.transpose()?;
        let archived = archived.iter().flatten().map(|(_, late)| Unfolded {
            addition: &late.addition,
            row: &late.row,
            is_on_newest: false,
        });
        for Unfolded { addition, row, is_on_newest } in self.unfolded().chain(archived) {
            if !filters.iter().any(|filter| row.may_pass(filter)) {
                continue;
            }
            if !sums.contains_key(&addition.key) {
                let stored = if is_on_newest {
                    let value = |index: usize| row.values[index].clone();
                    Some((row.address, project(&row.shape.columns, &shape.columns, value)))
                } else {
                    self.stored_version(row)?
                };
                let sum = stored.map(|(stored, values)| Sum { stored, additions: 0, values });
                sums.extend(sum.map(|sum| (addition.key.clone(), sum)));
            }
            if let Some(sum) = sums.get_mut(&addition.key) {
                add_amounts(shape, &mut sum.values, &addition.amounts);
                sum.additions += 1;
            }
        }
        Ok(sums)
    }

    /// Hides the stored versions of all these rows, and shows the sums of some.
    pub(super) fn show_sums(
        &mut self,
        sums: Sums,
        is_shown: impl Fn(&IndexKey) -> bool,
    ) -> Result<()> {
        if sums.is_empty() {
            return Ok(());
        }
        let shape = self.shape().clone();
        let (reader, mut rows) = (Arc::make_mut(&mut self.reader), Vec::with_capacity(sums.len()));
        for (key, Sum { stored: (part, position), values, .. }) in sums {
            check_types(&values, shape.columns.iter().map(|column| column.column_type))?;
            reader.superseded.entry(part).or_default().replaced.insert(position);
            rows.extend(is_shown(&key).then(|| values.into()));
        }
        if !rows.is_empty() {
            let mut run = Run::default();
            run.append(&shape.columns, &rows);
            self.sums = Some(Arc::new(Part::new(Body::Recent(run))));
        }
        Ok(())
    }

    /// The part of [`changed`](Self::changed) that the stored versions cannot tell.
    pub(super) fn changed_by_additions(&self, filter: &Filter, after: Timestamp) -> Result<bool> {
        let snapshot = self.reader.snapshot;
        let learned = self.reader.learned.iter().filter(|(at, _)| *at > after);
        let mut learned = learned.flat_map(|(_, journal)| self.additions_in(journal, None));
        let late = |upto| self.escrow.late(after, upto).filter(|late| late.row.may_pass(filter));
        if learned.any(|(_, row)| row.may_pass(filter))
            || late(snapshot).any(|late| after < late.committed_at)
        {
            return Ok(true);
        }
        // The reader may have seen such a row pass with amounts that its stored versions lack.
        let in_escrow = self.escrow.rows.values().map(Arc::as_ref);
        let mut searched = BTreeSet::new();
        for row in in_escrow.chain(late(Timestamp(u64::MAX)).map(|late| &late.row)) {
            let is_tested = filter.conditions.iter().any(|it| row.pending_in(it.column).is_some());
            if is_tested
                && row.may_pass(filter)
                && searched.insert(row.shape.key_of(&row.values))
                && self.stored_changed(&key_filter(row), after)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the journal has an addition to a row that may pass the filter.
    pub(super) fn adds_within(&self, journal: &UndoJournal, filter: &Filter) -> bool {
        journal.additions.iter().any(|addition| self.escrow.rows[&addition.key].may_pass(filter))
    }

    fn unfolded(&self) -> impl Iterator<Item = Unfolded<'_>> {
        let snapshot = self.reader.snapshot;
        let learned = self.reader.learned.iter();
        let learned = learned.flat_map(|(_, journal)| self.additions_in(journal, None));
        // The row came into escrow before the commit that the reader has learned of.
        let learned = learned.map(move |(addition, row)| Unfolded {
            addition,
            row,
            is_on_newest: row.folded_at <= snapshot,
        });
        let own = self.reader.own.iter();
        let own = own.flat_map(|(journal, before)| self.additions_in(journal, Some(*before)));
        let late = self.escrow.late(snapshot, snapshot);
        let others = own.chain(late.map(|late| (&late.addition, &late.row)));
        learned.chain(others.map(|(addition, row)| Unfolded { addition, row, is_on_newest: false }))
    }

    pub(super) fn additions_in<'v>(
        &'v self,
        journal: &'v UndoJournal,
        before: Option<Statement>,
    ) -> impl Iterator<Item = (&'v Addition, &'v EscrowRow)> {
        let additions = self.escrow.effective(journal, before);
        additions.map(|addition| (addition, &*self.escrow.rows[&addition.key]))
    }

    /// The stored version of the row that the reader sees.
    fn stored_version(&self, row: &EscrowRow) -> Result<Option<(Address, Row)>> {
        let query = self.query(&Vec::from_iter(0..self.shape().columns.len()), &key_filter(row));
        for part in self.parts_for(&query) {
            if let Some((position, batch)) = query.first_of(&part)? {
                return Ok(rows_of(&batch)?.pop().map(|values| ((part.id, position), values)));
            }
        }
        Ok(None)
    }
}

fn key_filter(row: &EscrowRow) -> Filter {
    Filter::for_key(&row.shape, &row.shape.key_of(&row.values))
}
