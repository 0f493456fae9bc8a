//! `pg_export_snapshot()`, by which the connections of `pg_dump -j` all read at one timestamp.
//!
//! A snapshot has the privileges of its time too. So its name is a secret that lasts only as long
//! as its transaction, and not the timestamp, with which anybody could read the past.

use parking_lot::Mutex;
use understudy_placement::Timestamp;

/// Those of one session's running transaction, whose own snapshot keeps them readable.
#[derive(Debug, Default)]
pub struct ExportedSnapshots(Mutex<Vec<(String, Timestamp)>>);

impl ExportedSnapshots {
    /// Returns the snapshot's name.
    pub fn add(&self, process_id: i32, secret: u64, snapshot: Timestamp) -> String {
        let mut all = self.0.lock();
        if all.last().is_none_or(|(_, last)| *last != snapshot) {
            all.push((format!("{process_id:08X}-{secret:016X}"), snapshot));
        }
        all[all.len() - 1].0.clone()
    }

    /// The process id of the session that would have given this name.
    pub fn session_of(name: &str) -> Option<i32> {
        i32::from_str_radix(name.split_once('-')?.0, 16).ok()
    }

    /// Calls `hold` with the snapshot, whose transaction cannot end meanwhile.
    pub fn import<T>(&self, name: &str, hold: impl FnOnce(Timestamp) -> T) -> Option<T> {
        self.0.lock().iter().find(|(known, _)| known == name).map(|&(_, snapshot)| hold(snapshot))
    }

    /// Call this before the transaction ends.
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
