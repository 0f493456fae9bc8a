//! How an evicted copy takes its slice back when the survivor is lost.
//!
//! 1. For as long as it cannot rely on the survivor, it follows the missed-change record on a third
//!    worker instead. If it was the primary, it first truncates the tail that its successor
//!    overwrote.
//! 2. It asks the witness to end the survivor's epoch. The witness agrees only if it has lost the
//!    survivor too, so two healthy workers that merely cannot hear each other do not take the slice
//!    from one another in turn.
//! 3. Nothing more can count now. If the copy reaches the floor and all that the witness knows of,
//!    it has everything that did, and asks the council to name it.
//!
//! The survivor may only have been paused or cut off. It is then a deposed primary like any other,
//! and the record goes on for its sake.

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_host::probe;
use understudy_placement::{Epoch, Position, Roles, Witness, WorkerId};

use crate::entry::Entry;
use crate::health::Fault;
use crate::messages::{PeerLogReport, Request, WitnessLogReport};
use crate::third_copy::Span;
use crate::{FileError, FilePath, Machine, Role, SliceCopy};

const MAX_CONCURRENT_DOWNLOADS: usize = 4;

impl<M: Machine> SliceCopy<M> {
    /// One attempt by a copy that the roles do not name. It does nothing while the survivor seems
    /// well.
    pub(crate) async fn take_over(&self, roles: Roles) -> Option<()> {
        let node = &self.node;
        let fault = node.health.borrow().fault(roles.acting).filter(|fault| fault.stops_commits())?;
        // Without a third worker a lone survivor grants locks on its own word, so it must be known
        // to have stopped.
        if node.is_leaving() || (self.candidates.is_empty() && fault != Fault::Restarted) {
            return None;
        }
        self.follow_third_copies(&roles, None).await;
        let (witness, suspect) = match roles.witness {
            Witness::Worker(witness) => {
                let asked = node.ask(witness.worker, self.slice.id, Request::Fence(roles));
                let report: Option<WitnessLogReport> =
                    timeout(node.settings.heartbeat_timeout, asked).await.ok()?.ok()?;
                // The witness may share this worker's bad network, so the council must see for itself.
                (report?, fault.needs_corroboration().then_some(self.peer))
            }
            Witness::Council => (self.ask_witness(&roles).await?, Some(self.peer)),
        };
        let committed = roles.floor.max(witness.log.last());
        let on_survivor = roles.floor.max(witness.log.replicated);
        if witness.has_restarted && !self.survivor_has_lost(roles, on_survivor).await {
            probe!("an evicted copy does not go by a restarted witness's word");
            return None;
        }
        self.follow_third_copies(&roles, Some(committed)).await;
        self.complete_from(&witness.log, roles.epoch).await;
        let own = self
            .copy_report(&roles)
            .filter(|own| witness.vouched && own.has_all_files && own.last >= committed)?;

        probe!("an evicted copy takes over");
        let floor = self.lowest_floor(committed, own.last).await;
        self.serve_alone(roles, floor, on_survivor, suspect).await;
        Some(())
    }

    /// Whether the survivor has come back without entries that it had synced. A witness that
    /// restarted on an old disk would agree with this copy, which is old too. One bad disk must
    /// never give a wrong answer, so such a witness is believed only once the bad disk is known to
    /// be the survivor's.
    async fn survivor_has_lost(&self, roles: Roles, synced: Position) -> bool {
        let asked = self.node.ask(self.peer, self.slice.id, Request::AskPeer { from: self.node.me, roles });
        matches!(asked.await, Ok(PeerLogReport::Restarted(survivor)) if survivor.last < synced)
    }

    /// Asks to be the only current copy, and returns once the council has answered. The peer is
    /// known to have the log up to `on_peer`.
    pub(crate) async fn serve_alone(
        &self,
        roles: Roles,
        floor: Position,
        on_peer: Position,
        suspect: Option<WorkerId>,
    ) {
        let node = &self.node;
        {
            let state = &mut *self.state.lock();
            if state.roles.epoch != roles.epoch {
                return;
            }
            let known = state.missed.base().filter(|base| *base <= state.last).unwrap_or_default();
            state.missed.clear(known.max(on_peer).min(state.last), &node.missed_change_budget);
        }
        let health = node.health.borrow().clone();
        self.watch_outside_candidates_if_needed(&health);
        // The present witness has the record already.
        let witness = self.candidates.keep_or_replace(roles.witness, &health);
        let proposed = Roles { acting: node.me, standby: None, witness, floor, ..roles };
        // A request that fails may still take effect, so until one is answered the copy must stay
        // as it is.
        while self.submit(proposed, suspect).await.is_err() {
            sleep(node.settings.tick()).await;
        }
    }

    /// Takes what the witness's record adds to this copy. A witness that was appointed lately may
    /// have only part of it, so the workers that it may have replaced are tried too, for as long as
    /// the copy falls short of `goal`.
    pub(crate) async fn follow_third_copies(&self, roles: &Roles, goal: Option<Position>) {
        let witness = match roles.witness {
            Witness::Worker(witness) => Some(witness.worker),
            Witness::Council => None,
        };
        let others = self.candidates.all().filter(|worker| Some(*worker) != witness);
        for third in witness.into_iter().chain(others) {
            let is_short =
                self.state.lock().last < goal.unwrap_or(roles.floor) || !self.adopt_named_files().await;
            let is_wanted = is_short || (goal.is_none() && Some(third) == witness);
            if is_wanted && !self.node.health.borrow().is_unreachable(third) {
                self.follow_third_copy(third, roles.epoch).await;
            }
        }
        self.adopt_named_files().await;
        let record = self.state.lock().last_record();
        self.node.log.sync(record).await;
    }

    async fn follow_third_copy(&self, third: WorkerId, epoch: Epoch) -> Option<()> {
        let (node, slice) = (&self.node, self.slice.id);
        let asked =
            timeout(node.settings.heartbeat_timeout, node.ask(third, slice, Request::ThirdCopy)).await;
        let span: Option<Span> = asked.ok()?.ok()?;
        let span = span?;
        // From here on its silence is noticed, and ends any wait for it.
        node.watch(third);
        loop {
            let last = self.stop_following(epoch)?;
            if let Some(common) = span.divergence(last) {
                self.truncate(common).await?;
                continue;
            }
            if last < span.after {
                return None;
            }
            if last >= span.last() {
                return self.fetch_stored(third, self.lacking_files()).await;
            }
            let replay = Request::Replay { after: last, upto: span.last().index };
            let entries: Vec<Entry> = node.ask(third, slice, replay).await.ok()?;
            // Files come first, because a promotion that the survivor asked for may yet make this
            // copy current.
            self.fetch_stored(third, entries.iter().flat_map(Entry::files::<M>).collect()).await?;
            self.apply_backlog(&entries, Some(epoch)).await;
            if self.state.lock().last == last {
                return None;
            }
            probe!("an evicted copy follows the record on a third worker");
        }
    }

    /// Ends any catch-up from the survivor, and gives the end of the log. `None` if the epoch is
    /// over.
    fn stop_following(&self, epoch: Epoch) -> Option<Position> {
        let state = &mut *self.state.lock();
        (state.roles.epoch == epoch && state.role == Role::Stale).then(|| {
            state.following = None;
            state.last
        })
    }

    pub(crate) fn lacking_files(&self) -> Vec<FilePath> {
        let snapshot = self.state.lock().machine.snapshot();
        let named = M::files_of_snapshot(&snapshot);
        self.files.lock().lacking(named)
    }

    /// Takes the files that the state names and that are on the disk already. True if it then lacks
    /// none.
    async fn adopt_named_files(&self) -> bool {
        for file in self.lacking_files() {
            if self.node.host.disk.open(&file).is_ok()
                && self.is_intact(&file).await
                && self.sync_files(std::slice::from_ref(&file)).await.is_ok()
            {
                self.files.lock().complete.insert(file);
            }
        }
        self.lacking_files().is_empty()
    }

    /// Fetches those of the files that this disk lacks and that the third worker has.
    async fn fetch_stored(&self, third: WorkerId, files: Vec<FilePath>) -> Option<()> {
        let lacking = self.files.lock().lacking(files);
        if lacking.is_empty() {
            return Some(());
        }
        let stored: Vec<FilePath> =
            self.node.ask(third, self.slice.id, Request::Stored(lacking)).await.ok()?;
        let fetch = |file: FilePath| async move { self.obtain_from(third, &file).await };
        let fetched: Result<(), FileError> =
            stream::iter(stored).map(fetch).buffer_unordered(MAX_CONCURRENT_DOWNLOADS).try_collect().await;
        fetched
            .inspect_err(|error| tracing::info!(slice = %self.slice.id, %error, "cannot take over yet"))
            .ok()
    }
}
