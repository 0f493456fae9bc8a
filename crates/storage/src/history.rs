//! Weighing the history of one copy of a slice: see [`crate::history_usage`].

use roaring::RoaringTreemap;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use crate::SliceRows;
use crate::history_usage::{HistoryPiece, HistoryWeight};

/// What a tablet takes beside its rows, its columns and the summaries of its segments.
/// `tests/former_tables.rs` holds it to that.
const TABLET_BYTES: u64 = 2_560;

impl SliceRows {
    /// What all of its history takes, if the tables with these numbers are former ones.
    pub fn history_weight(&self, former: RoaringTreemap) -> HistoryWeight {
        let usage = &mut *self.history_usage.lock();
        let reclassed = &former ^ &usage.former;
        usage.changed.extend(reclassed.iter().map(|it| self.agenda.table_numbered(it)));
        usage.former = former;
        for table in std::mem::take(&mut usage.changed) {
            let until = usage.former.contains(table.number()).then_some(Timestamp::default());
            usage.set(table, self.history_of(table, until).map(|it| it.weight).sum());
        }
        usage.total()
    }

    /// The tables that had any history when it was last [weighed](Self::history_weight).
    pub fn tables_with_history(&self) -> Vec<TableId> {
        self.history_usage.lock().tables().collect()
    }

    /// Each archived file of a table, and then all the rest of it if it has been replaced.
    pub fn history_of(
        &self,
        table: TableId,
        replaced_at: Option<Timestamp>,
    ) -> impl Iterator<Item = HistoryPiece> {
        let tablet = self.tablet(table);
        let archived = tablet.into_iter().flat_map(|it| it.archive.files());
        let rest = tablet.zip(replaced_at).map(|(tablet, until)| {
            let segments = tablet.parts.values().filter_map(|part| part.segment());
            let slack: u64 =
                segments.map(|it| HistoryWeight::of_file(it).bytes - it.file_bytes).sum();
            let columns = tablet.column_bytes(self.store.settings.copies);
            let summaries = (columns + tablet.parts.summary_bytes) as u64;
            let bytes = self.size(table).bytes + slack;
            (until, HistoryWeight { bytes, summaries, tablets: TABLET_BYTES })
        });
        let all = archived.map(|(until, file)| (until, HistoryWeight::of_file(file))).chain(rest);
        all.map(move |(until, weight)| HistoryPiece { table, until, weight })
    }

    /// Each file that is kept only for `AS OF`. It visits every tablet.
    pub fn archived_files(&self) -> impl Iterator<Item = HistoryPiece> {
        self.state.tablets.keys().flat_map(|&table| self.history_of(table, None))
    }
}
