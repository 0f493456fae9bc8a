//! The [`State`] as Raft's state machine. It lives in memory, and is rebuilt at each start from the
//! snapshot and the log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use tokio::sync::watch;
use understudy_formats::Encoded;
use understudy_host::probe;

use super::seating::KnownSeats;
use super::store::Store;
use crate::raft::{Commands, Entry, LogId, Snapshot, SnapshotMeta, Types};
use crate::state::State;
use crate::state::updates::Cursor;

pub(super) type Raft = openraft::Raft<Types, StateMachine>;

#[derive(Clone)]
pub(super) struct StateMachine {
    applied: Arc<RwLock<Applied>>,
    cursor: watch::Sender<Cursor>,
    urgent_cursor: watch::Sender<Cursor>,
    store: Store,
    seats: Arc<KnownSeats>,
}

struct Applied {
    state: State,
    meta: SnapshotMeta,
}

impl StateMachine {
    pub fn new(state: State, store: Store, seats: Arc<KnownSeats>) -> StateMachine {
        let applied = Arc::new(RwLock::new(Applied { state, meta: SnapshotMeta::default() }));
        let (cursor, urgent_cursor) = Default::default();
        StateMachine { applied, cursor, urgent_cursor, store, seats }
    }

    pub fn state(&self) -> MappedRwLockReadGuard<'_, State> {
        RwLockReadGuard::map(self.applied.read(), |applied| &applied.state)
    }

    pub fn applied_count(&self) -> u64 {
        self.applied.read().meta.last_log_id.map_or(0, |last| last.index + 1)
    }

    /// Changes whenever there is an update for some client.
    pub fn watch_cursor(&self) -> watch::Receiver<Cursor> {
        self.cursor.subscribe()
    }

    /// The same for the urgent updates of workers.
    pub fn watch_urgent_cursor(&self) -> watch::Receiver<Cursor> {
        self.urgent_cursor.subscribe()
    }

    fn apply_entry(&self, entry: Entry) -> Vec<Bytes> {
        let Applied { state, meta } = &mut *self.applied.write();
        meta.last_log_id = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Normal(Commands(commands)) => return state.apply_all(commands),
            EntryPayload::Membership(members) => {
                meta.last_membership = StoredMembership::new(meta.last_log_id, members)
            }
            EntryPayload::Blank => {}
        }
        Vec::new()
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Encoded;
    type SnapshotBuilder = StateMachine;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = self.applied.read().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<Entries>(&mut self, mut entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let answers = self.apply_entry(entry);
            if let Some(responder) = responder {
                responder.send(answers);
            }
        }
        let mark = self.state().lineage.now;
        self.store.note_committed(mark).await?;
        let seats = self.state().seats.clone();
        self.seats.learn(seats).await;
        // Every commit changes the list of unsettled transactions, which nobody watches.
        let cursor = Cursor { unsettled: 0, ..self.state().cursor() };
        for (watch, now) in [(&self.cursor, cursor), (&self.urgent_cursor, cursor.urgent_part())] {
            watch.send_if_modified(|published| std::mem::replace(published, now) != now);
        }
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<StateMachine> {
        (force || !self.store.is_snapshot_premature()).then(|| self.clone())
    }

    async fn get_snapshot_builder(&mut self) -> StateMachine {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Encoded) -> io::Result<()> {
        probe!("council: a snapshot was installed");
        let state = State::from_snapshot(&snapshot).map_err(io::Error::other)?;
        self.store.note_committed(state.lineage.now).await?;
        self.store.save_snapshot(meta.clone(), snapshot).await?;
        self.seats.learn(state.seats.clone()).await;
        *self.applied.write() = Applied { state, meta: meta.clone() };
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.image().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Encoded;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        // Commits wait for the lock, and timestamps behind them. A copy shares the large parts.
        let (meta, state) = {
            let applied = self.applied.read();
            (applied.meta.clone(), applied.state.clone())
        };
        let mark = state.lineage.now;
        let snapshot = self.store.host().compute(move || state.to_snapshot()).await;
        self.store.note_committed(mark).await?;
        self.store.save_snapshot(meta.clone(), snapshot.clone()).await?;
        Ok(Snapshot { meta, snapshot })
    }
}
