//! `pg_export_snapshot()`, by which the connections of `pg_dump -j` all read at one timestamp.
//!
//! A snapshot has the privileges of its time too. So its name is a secret that lasts only as long
//! as its transaction, and not the timestamp, with which anybody could read the past.

use parking_lot::Mutex;
use understudy_placement::Timestamp;

/// That of one session's running transaction, whose own snapshot keeps it readable. It is named
/// when a statement is planned, and has no timestamp until the statement has ended, because the
/// transaction's snapshot may still move until then.
#[derive(Debug, Default)]
pub struct ExportedSnapshots(Mutex<Option<(String, Option<Timestamp>)>>);

impl ExportedSnapshots {
    pub fn name(&self, process_id: i32, secret: u64) -> String {
        let new = || (format!("{process_id:08X}-{secret:016X}"), None);
        self.0.lock().get_or_insert_with(new).0.clone()
    }

    /// Call this when a statement has ended. It calls `export` if the snapshot has just been named.
    pub fn complete<E>(
        &self,
        export: impl FnOnce() -> Result<Option<Timestamp>, E>,
    ) -> Result<(), E> {
        let mut exported = self.0.lock();
        if let Some((name, _)) = exported.take_if(|(_, snapshot)| snapshot.is_none()) {
            *exported = Some((name, export()?));
        }
        Ok(())
    }

    /// The process id of the session that would have given this name.
    pub fn session_of(name: &str) -> Option<i32> {
        i32::from_str_radix(name.split_once('-')?.0, 16).ok()
    }

    /// Calls `hold` with the snapshot, whose transaction cannot end meanwhile.
    pub fn import<T>(&self, name: &str, hold: impl FnOnce(Timestamp) -> T) -> Option<T> {
        self.0.lock().as_ref().filter(|(known, _)| known == name)?.1.map(hold)
    }

    /// Call this before the transaction ends.
    pub fn clear(&self) {
        self.0.lock().take();
    }
}
