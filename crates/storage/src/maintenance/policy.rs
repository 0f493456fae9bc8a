//! The compaction policy, which is size-tiered. Its rules, in order of urgency, are:
//!
//! 1. **Flush** runs that are full, or the largest if all together are too large, to free memory.
//! 2. **Merge** small segments that [overlap or are neighbours](super::merging). A row is rewritten
//!    once or twice before it reaches a full segment.
//! 3. **Clean** a segment that is a quarter garbage, or whose history takes too much memory.
//! 4. **Index** the keys of many overlapping segments, by [rules of their own](super::indexing).
//! 5. **Order** full segments that cover the same range, as they do after a load of unsorted rows.
//!
//! Full segments that do not overlap and do not change are never rewritten, however large the
//! table. Once a table is *quiet*, which means that writes to it have stopped, the thresholds fall,
//! since work done then will not soon have to be done again.
//!
//! The segments of an uncommitted bulk change are merged only with one another, and those that it
//! is replacing are left alone. Whether it commits or aborts, the versions that become garbage then
//! fill whole files, which can simply be dropped. Until it commits, the full segments of different
//! statements are not sorted together, since its journal would have to tell their rows apart.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use understudy_placement::{Statement, Timestamp, TransactionId};
use understudy_rows::TableId;

use super::Job;
use super::column_union::mergeable_sets;
use super::indexing::{self, IndexJob, Need};
use super::job::Kind;
use super::merging::{self, FAN_IN, Small};
use super::rewrite::Rewrite;
use crate::key::Keys;
use crate::part::Part;
use crate::part_id::PartId;
use crate::segment::Segment;
use crate::slice::State;
use crate::tablet::Tablet;
use crate::{Settings, SliceRows, StateSnapshot};

/// How many small parts of the archive are merged at once.
const ARCHIVE_FAN_IN: usize = 12;
/// The histories of a tablet's segments may take this many times the memory of the recent rows.
const HISTORY_SHARES: u64 = 2;
const QUIET_AFTER: Duration = Duration::from_secs(2);
/// The [`depth`] of overlap above which it pays to sort segments together, while the table is being
/// written and once it is quiet.
const BUSY_DEPTH: f64 = 3.0;
const QUIET_DEPTH: f64 = 1.3;
/// Examining a large table is costly. After finding nothing to do in one, the policy considers only
/// flushes there, for one second for each this many parts.
const PARTS_PER_SECOND_OF_PAUSE: usize = 1000;

/// Chooses one slice's flushes and compactions. Only the acting primary needs one. It must finish
/// or discard each job before it asks for the next.
#[derive(Default)]
pub struct Maintenance {
    /// For each table that may still need a job, its count of writes and the time at which that
    /// count was first seen.
    last_written: BTreeMap<TableId, (u64, Duration)>,
    flush_only_until: BTreeMap<TableId, Duration>,
}

impl Maintenance {
    /// A snapshot of only the tables that may need a job, to pass to [`next_job`](Self::next_job).
    /// They are those that have changed, and those that have not yet been found quiet with nothing
    /// to do. A slice with thousands of idle tables therefore pays nothing for them.
    pub fn candidates(&self, rows: &SliceRows) -> StateSnapshot {
        let mut tables = std::mem::take(&mut *rows.changed_tables.lock());
        tables.extend(self.last_written.keys());
        let tablet = |table| {
            let mut tablet = rows.state.tablets.get(&table)?.clone();
            tablet.archive.horizon = tablet.archive.horizon.max(rows.state.expiry_of(table));
            Some((table, tablet))
        };
        let is_short = rows.recent_usage.total_bytes > rows.store.settings.recent_bytes;
        let largest = is_short.then(|| rows.recent_usage.largest()).flatten();
        let mut state = State {
            tablets: tables.into_iter().chain(largest).filter_map(tablet).collect(),
            horizon: rows.horizon(),
            history_horizon: rows.history_horizon(),
            ..State::default()
        };
        // A run that is not open is flushed whatever its size.
        *rows.closing_run.lock() = largest
            .and_then(|table| Some((table, state.tablets.get_mut(&table)?.open_run.take()?)));
        StateSnapshot { store: rows.store.clone(), slice: rows.slice, state }
    }

    /// The most urgent job, if there is any. Call it without the slice's lock. `now` may count from
    /// any fixed moment, since only differences matter.
    pub fn next_job(&mut self, rows: &StateSnapshot, now: Duration) -> Option<Job> {
        self.last_written.retain(|table, _| rows.state.tablets.contains_key(table));
        self.flush_only_until.retain(|_, until| *until > now);
        let mut policies = Vec::new();
        for (table, tablet) in &rows.state.tablets {
            let seen = self.last_written.entry(*table).or_insert((tablet.writes, now));
            if seen.0 != tablet.writes {
                *seen = (tablet.writes, now);
            }
            let quiet = now.saturating_sub(seen.1) >= QUIET_AFTER;
            let classes = match self.flush_only_until.contains_key(table) {
                true => Default::default(),
                false => TabletPolicy::classes_of(tablet, &rows.store.settings, rows.state.horizon),
            };
            policies.push(TabletPolicy { tablet, settings: &rows.store.settings, quiet, classes });
        }
        let rewrite = |tablet, inputs: &[PartId]| Kind::Rewrite(Rewrite::new(rows, tablet, inputs));
        let by = |rule: fn(&TabletPolicy<'_>) -> Option<Vec<PartId>>| {
            policies.iter().find_map(|policy| Some(rewrite(policy.tablet, &rule(policy)?)))
        };
        let index = |policy: &TabletPolicy<'_>| {
            let TabletPolicy { tablet, settings, .. } = *policy;
            let is_paused = self.flush_only_until.contains_key(&tablet.shape.id);
            Some(match (!is_paused).then(|| indexing::need_of(tablet, settings))?? {
                Need::Begin(section) => Kind::Index(IndexJob::new(rows, tablet, Some(section))),
                Need::Continue => Kind::Index(IndexJob::new(rows, tablet, None)),
                Need::Flush(run) => Kind::Rewrite(Rewrite::new(rows, tablet, &[run])),
            })
        };
        let merge_archive = |policy: &TabletPolicy<'_>| {
            Some(Kind::Rewrite(Rewrite::of_archive(rows, policy.tablet, policy.small_archived()?)))
        };
        // Writers wait for a table that is behind with its flushes, so no other may starve it.
        let flushes = policies.iter().filter_map(|policy| Some((policy.tablet, policy.flush()?)));
        let chosen = flushes
            .min_by_key(|(_, runs)| Reverse(runs.len()))
            .map(|(tablet, runs)| rewrite(tablet, &runs))
            .or_else(|| by(|policy| policy.merge()))
            .or_else(|| by(|policy| policy.clean()))
            .or_else(|| policies.iter().find_map(index))
            .or_else(|| policies.iter().find_map(merge_archive))
            .or_else(|| by(|policy| policy.order()));
        if chosen.is_none() {
            for (table, tablet) in &rows.state.tablets {
                let pause =
                    Duration::from_secs((tablet.parts.len() / PARTS_PER_SECOND_OF_PAUSE) as u64);
                if let Entry::Vacant(examined) = self.flush_only_until.entry(*table) {
                    examined.insert(now + pause);
                    if now.saturating_sub(self.last_written[table].1) >= QUIET_AFTER {
                        self.last_written.remove(table);
                    }
                }
            }
        }
        chosen.map(Job)
    }
}

/// The rules that rewrite, applied to one tablet. Each returns the parts that it would rewrite.
struct TabletPolicy<'a> {
    tablet: &'a Tablet,
    settings: &'a Settings,
    quiet: bool,
    /// The segments that may be rewritten, in the order of their median keys. The first class holds
    /// those that are mostly committed, and the second those that are mostly not.
    classes: [Vec<Candidate<'a>>; 2],
}

struct Candidate<'a> {
    id: PartId,
    /// The weight that it would have without its garbage.
    weight: usize,
    dirty: bool,
    /// The uncommitted statement that has changed it, if there is just one.
    writer: Option<(TransactionId, Statement)>,
    segment: &'a Segment,
}

impl<'a> TabletPolicy<'a> {
    fn classes_of(
        tablet: &'a Tablet,
        settings: &Settings,
        horizon: Timestamp,
    ) -> [Vec<Candidate<'a>>; 2] {
        let mut classes = [Vec::new(), Vec::new()];
        // Under an old snapshot the histories of many segments add up, though none is long. A
        // rewrite moves one into its file, so the largest are rewritten until the rest fit.
        let histories = || {
            let segments = tablet.parts.active().filter(|(_, part)| part.segment().is_some());
            segments.map(|(_, part)| part.history.memory_bytes)
        };
        let is_crowded = histories().sum::<u64>() > HISTORY_SHARES * settings.recent_bytes as u64;
        let too_large = histories().max().filter(|_| is_crowded).map_or(u64::MAX, |most| most / 2);
        for (&id, part) in tablet.parts.iter() {
            let Some(segment) = part.segment() else { continue };
            let rows = u64::from(segment.rows);
            let (uncommitted, being_replaced) =
                tablet.entries_of(id).fold((0, 0), |(created, replaced), (_, entries)| {
                    (created + entries.total.created.len(), replaced + entries.total.replaced.len())
                });
            let garbage = part
                .hidden
                .len()
                .saturating_sub(uncommitted + part.retained_before_images(horizon));
            let undecided = uncommitted * 2 > rows;
            let long_history =
                part.history.len() >= settings.flush_rows || part.history.memory_bytes > too_large;
            // A segment whose rows have all been replaced will be dropped when the horizon passes,
            // so rewriting it would be wasted. The old versions of frequently updated rows are
            // merged all the same, or their segments would pile up for as long as an old snapshot
            // is held. So is one that the horizon has passed, and that is still here for the sake
            // of `AS OF`.
            let replaced = part.hidden.len() == rows
                && garbage < rows
                && !long_history
                && segment.before_images * 2 < segment.rows;
            let obsolete = !undecided && (replaced || being_replaced * 2 > rows);
            let mut writers = tablet.entries_of(id).flat_map(|(transaction, entries)| {
                entries.by_statement.iter().map(move |(statement, _)| (transaction, *statement))
            });
            if !obsolete {
                classes[usize::from(undecided)].push(Candidate {
                    id,
                    weight: (part.weight() as u64 * (rows - garbage) / rows) as usize,
                    dirty: garbage * 4 >= rows || long_history,
                    writer: writers.next().filter(|_| writers.next().is_none()),
                    segment,
                });
            }
        }
        for class in &mut classes {
            class.sort_by_key(|it| it.segment.quantiles.get(it.segment.quantiles.len() / 2));
        }
        classes
    }

    fn flush(&self) -> Option<Vec<PartId>> {
        let enough =
            if self.quiet { self.settings.flush_rows / 16 } else { self.settings.flush_rows };
        let runs = self.tablet.parts.active().filter(|(_, part)| part.segment().is_none());
        let ready =
            runs.filter(|(id, run)| self.tablet.open_run != Some(*id) || run.weight() >= enough);
        Some(self.within_budget(ready.map(|(id, run)| (id, run.weight()))))
            .filter(|runs| !runs.is_empty())
    }

    fn merge(&self) -> Option<Vec<PartId>> {
        self.classes.iter().find_map(|class| {
            let (mut small, mut full_before) = (Vec::new(), 0);
            for candidate @ &Candidate { id, weight, segment, .. } in class {
                let quantiles = &segment.quantiles;
                match self.is_small(candidate) {
                    true => small.push((Small { id, weight, quantiles, full_before }, segment)),
                    false => full_before += 1,
                }
            }
            let choose =
                |set: Vec<_>| merging::choose(&set, full_before, self.settings, self.quiet);
            let chosen = self.mergeable(small.into_iter()).find_map(choose)?;
            Some(self.within_budget(chosen.iter().map(|it| (it.id, it.weight))))
        })
    }

    fn clean(&self) -> Option<Vec<PartId>> {
        self.classes
            .iter()
            .flatten()
            .find(|candidate| candidate.dirty)
            .map(|candidate| vec![candidate.id])
    }

    fn order(&self) -> Option<Vec<PartId>> {
        let mut best = (if self.quiet { QUIET_DEPTH } else { BUSY_DEPTH }, None);
        for (class, is_committed) in self.classes.iter().zip([true, false]) {
            let grown: Vec<&Candidate<'_>> =
                class.iter().filter(|candidate| !self.is_small(candidate)).collect();
            let groups = (2..=FAN_IN).flat_map(|size| grown.windows(size));
            for group in groups.filter(|group| self.fit_in_one_job(group)) {
                let depth = depth(group);
                let segments = group.iter().map(|candidate| ((), candidate.segment));
                let may_mix = is_committed
                    || group.iter().all(|it| it.writer.is_some() && it.writer == group[0].writer);
                if depth > best.0 && may_mix && self.mergeable(segments).count() == 1 {
                    best = (depth, Some(group.iter().map(|candidate| candidate.id).collect()));
                }
            }
        }
        best.1
    }

    /// Nearly every rewrite of a busy table adds a small file to the archive, and each file takes
    /// memory for as long as history is kept. So the latest small ones are merged.
    fn small_archived(&self) -> Option<Vec<(PartId, Arc<Part>)>> {
        let latest = self.tablet.archive.parts.iter().rev().take(FAN_IN * ARCHIVE_FAN_IN);
        let small = latest.filter(|(_, part)| part.weight() < self.settings.segment_rows / FAN_IN);
        let small = small.filter_map(|archived| Some((archived, &**archived.1.segment()?)));
        let set = self.mergeable(small).find(|set| set.len() >= ARCHIVE_FAN_IN)?;
        Some(set.into_iter().take(ARCHIVE_FAN_IN).cloned().collect())
    }

    /// Sorts segments into sets whose columns are [alike enough](super::column_union) for a merge.
    /// A job would leave any others apart, and so be chosen again for ever.
    fn mergeable<Item>(
        &self,
        segments: impl Iterator<Item = (Item, &'a Segment)>,
    ) -> impl Iterator<Item = Vec<Item>> {
        let items = segments.map(|(item, it)| (item, it.rows as usize, it.table_columns()));
        mergeable_sets(items, self.settings).into_iter().map(|(_, set)| set)
    }

    fn is_small(&self, candidate: &Candidate<'_>) -> bool {
        candidate.weight < self.settings.segment_rows / 2
    }

    /// A segment may be half as large again as a full one. A few huge rows can make it far larger.
    fn fit_in_one_job(&self, group: &[&Candidate<'_>]) -> bool {
        let weight: usize = group.iter().map(|candidate| candidate.weight).sum();
        weight <= FAN_IN * self.settings.segment_rows * 3 / 2
    }

    /// As many of `parts` as one job may hold in memory, and at least one.
    fn within_budget(&self, parts: impl Iterator<Item = (PartId, usize)>) -> Vec<PartId> {
        let mut taken = 0;
        let has_room = |(_, weight): &(PartId, usize)| {
            taken += weight;
            taken - weight < FAN_IN * self.settings.segment_rows
        };
        parts.take_while(has_room).map(|(id, _)| id).collect()
    }
}

/// The number of segments over which a typical key's range is spread. It is one for segments that
/// do not overlap, and nearly their number for segments that cover the same range. A wide segment
/// barely counts as overlapping a narrow one, because merging the two would leave it as wide.
fn depth(group: &[&Candidate<'_>]) -> f64 {
    let share_within = |inner: &Keys, outer: &Keys| {
        let (first, last) = (outer.get(0), outer.get(outer.len() - 1));
        // The range is half open. Otherwise the versions of one key, cut into two segments, would
        // count as overlapping however often they were merged.
        (inner.count_while(|key| key < last) - inner.count_while(|key| key < first)) as f64
            / inner.len() as f64
    };
    let mut overlap = 0.0;
    for (index, one) in group.iter().enumerate() {
        for other in &group[..index] {
            let (one, other) = (&one.segment.quantiles, &other.segment.quantiles);
            overlap += share_within(one, other).min(share_within(other, one));
        }
    }
    1.0 + 2.0 * overlap / group.len() as f64
}
