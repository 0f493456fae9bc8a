//! A node's client of the council.
//!
//! Reads of the map, the catalog and the horizon are served from a local cache. That is kept fresh
//! by the update that comes with every timestamp, and by one long poll of the leader.

mod cache;
mod clock;
mod commits;
mod fast_path;
mod history;
mod holds;
mod link;
mod reservations;
mod seating;
mod seen;
mod watched;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::sleep;
use understudy_host::{Bug, Host, PingReply, SystemId, codec};
use understudy_placement::{
    CouncilId, Epoch, GatewayId, Incarnation, Map, Member, NodeId, Outcome, Position, SliceId,
    Timestamp, TransactionId, WorkerId,
};
use understudy_rows::TableId;

use self::cache::StateCache;
use self::commits::Commits;
use self::fast_path::FastPath;
pub use self::holds::Hold;
use self::link::Link;
pub use self::seen::system_of_worker;
use crate::batcher::Batcher;
use crate::protocol::{
    HOLD_PER_WATCHER, Question, REPORT_PERIOD, Request, TimestampReply, TimestampRequest,
    WATCH_HOLD,
};
use crate::state::updates::Subscription;
use crate::state::{Command, GatewayProcess, Registration, fingerprint};
use crate::{
    CatalogChange, CatalogView, Change, ChangeResult, Config, CouncilError, Counter, Decision,
    Hearsay, IssuedTimestamp, Mark, MemberStatus, Positions, Suspicion,
};

/// A node's connection to the council. Clones share everything.
///
/// Every call finds the leader and retries by itself. It gives [`CouncilError::Unavailable`] after
/// 8 seconds, but only if a majority is down.
#[derive(Clone)]
pub struct Client {
    link: Arc<Link>,
    cache: Arc<StateCache>,
    /// Tells this process's registration from another's, however often it is sent.
    process: u64,
    /// That of the seat at which this process was started.
    generation: u64,
    /// Set once a gateway has registered.
    gateway: Arc<OnceLock<GatewayProcess>>,
    stamps: Arc<Batcher<(), IssuedTimestamp>>,
    commits: Arc<Commits>,
}

impl Client {
    /// Sends nothing yet. The map is the initial one until the first call that brings an update.
    pub fn new(host: &Host, config: Config) -> Client {
        let link = Arc::new(Link::new(host, &config));
        let cache = Arc::new(StateCache::new(config.layout));
        let commits = Arc::new(Commits::start(host, link.clone(), cache.clone()));
        let gateway = Arc::<OnceLock<GatewayProcess>>::default();
        let stamps = Batcher::overlapping(host, {
            let (link, cache, gateway) = (link.clone(), cache.clone(), gateway.clone());
            let fast_path = Arc::new(FastPath::new(host, config.members));
            move |callers| {
                fetch_timestamps(
                    link.clone(),
                    fast_path.clone(),
                    cache.clone(),
                    gateway.get().copied(),
                    callers,
                )
            }
        });
        Client {
            link,
            cache,
            process: host.random(),
            generation: 0,
            gateway,
            stamps: Arc::new(stamps),
            commits,
        }
    }

    /// Gets this process its incarnation. Call it once, at each start. From then on the client
    /// follows the council's updates: a gateway all of them, and a worker those for the slices that
    /// it holds. Those parts of the cache are fresh when this returns.
    ///
    /// It fails, and changes nothing in the node's directory, if that is of another system or has
    /// seen more than the council. If the council goes back later, the node halts.
    pub async fn register(&self) -> Result<Incarnation, CouncilError> {
        let (host, layout) = (&self.link.host, fingerprint(&self.map().layout));
        self.join().await?;
        let (mut previous, mut generation) = (Incarnation::default(), self.generation);
        let incarnation = loop {
            match self
                .propose(Command::RegisterAtSeat {
                    node: host.node,
                    generation,
                    process: self.process,
                    previous,
                    layout,
                })
                .await?
            {
                Registration::Granted(incarnation) => break incarnation,
                Registration::After(newest) => previous = newest,
                Registration::WrongTopology => return Err(CouncilError::WrongTopology(host.node)),
                Registration::WrongSeat if host.planted(Bug::RegisterAtAnySeat) => generation += 1,
                Registration::WrongSeat => return Err(CouncilError::Reseated(host.node)),
            }
        };
        self.refresh(self.subscription()).await?;
        // The incarnation is not used before the directory shows that the council has given it out.
        _ = self.link.seen.save().await;
        self.link.has_registered.store(true, Ordering::Relaxed);
        let link = self.link.clone();
        host.spawn(async move { link.seen.keep_saving().await });
        host.spawn_routine(self.clone().follow_updates());
        match host.node {
            NodeId::Gateway(gateway) => {
                _ = self.gateway.set((gateway, incarnation));
                host.spawn(self.clone().keep_reporting(gateway, incarnation));
                host.spawn(self.link.clone().test_whenever_overdue());
            }
            _ => self.link.forward_for_peers(),
        }
        Ok(incarnation)
    }

    async fn join(&self) -> Result<(), CouncilError> {
        let Link { host, seen, .. } = &*self.link;
        seen.load().await;
        let former = self.system();
        self.ask::<()>(Question::Join).await?;
        // A gateway may change systems only until it has registered.
        if former.is_some() && former != self.system() {
            _ = seen.save().await;
        }
        self.system().into_iter().for_each(|system| host.network.join(system));
        Ok(())
    }

    /// Why the council has refused this client, if it ever has.
    pub fn refusal(&self) -> Option<CouncilError> {
        self.link.refusal.borrow().clone()
    }

    /// The identity of the system that this client has joined.
    pub fn system(&self) -> Option<SystemId> {
        self.mark().map(|mark| mark.system)
    }

    /// The latest point in the council's history that this client has heard of.
    pub fn mark(&self) -> Option<Mark> {
        self.link.seen.mark()
    }

    /// Notes the [`mark`](Self::mark) of a gateway whose commits this node is about to store, so
    /// that it will refuse a council that has lost them.
    pub fn overhear(&self, mark: Mark) {
        self.link.seen.overhear(mark);
    }

    /// A timestamp above every one issued before this call began. On return the map, the catalog
    /// and the list of unsettled transactions are at least as new as the timestamp.
    pub async fn timestamp(&self) -> Result<IssuedTimestamp, CouncilError> {
        self.link.bounded(self.stamps.call(())).await
    }

    /// Keeps `snapshot` readable. Call this as soon as [`Client::timestamp`] returns, or while
    /// holding an older snapshot.
    pub fn hold(&self, snapshot: Timestamp) -> Hold {
        self.cache.holds.hold(snapshot)
    }

    /// No live gateway reads below this.
    pub fn horizon(&self) -> Timestamp {
        self.cache.rest.read().horizon
    }

    /// Whether the council has given up on some gateway, which may still hold the horizon.
    pub fn has_expired_gateway(&self) -> bool {
        self.cache.rest.read().gateways.values().any(|status| status.expired)
    }

    /// Has the horizon pass the snapshots of the gateways that have long been silent.
    pub async fn make_room(&self) -> Result<(), CouncilError> {
        self.ask(Question::MakeRoom).await
    }

    /// Numbers for tables and other objects, from 1 up, that are never handed out again.
    pub async fn allocate_ids(&self, count: u32) -> Result<Range<u64>, CouncilError> {
        let first: u64 = self.propose(Command::AllocateIds { count }).await?;
        Ok(first..first + u64::from(count))
    }

    /// Leases `count` numbers from the counter that belongs to the catalog's entry `key`, and gives
    /// the counter as it was before. `None` if there is no such entry.
    pub async fn lease(&self, key: String, count: u32) -> Result<Option<Counter>, CouncilError> {
        self.ask(Question::ProposeOnce(self.link.host.random(), Command::Lease { key, count }))
            .await
    }

    /// The newest roles that this client has heard of. The `version` moves only when an update of
    /// the whole map arrives.
    pub fn map(&self) -> Arc<Map> {
        self.cache.map.borrow().clone()
    }

    /// Whether a copy that had no role in this epoch may have had one since, up to the map's epoch.
    /// The slice must have had one copy in `epoch`, by a map that this client has held.
    pub fn may_have_regained_copy_after(&self, slice: SliceId, epoch: Epoch) -> bool {
        self.cache.maybe_regained.lock().get(&slice).is_some_and(|last| *last > epoch)
    }

    /// Notifies the receiver whenever [`map`](Self::map) changes.
    pub fn watch_map(&self) -> watch::Receiver<Arc<Map>> {
        self.cache.map.subscribe()
    }

    /// Resolves once the map has taken from `worker` a copy that it has now, or gives it none. Such
    /// a worker may answer pings and yet never finish a task, as when its disk hangs. Only a
    /// gateway hears of every such change.
    pub async fn until_evicted(&self, worker: WorkerId) {
        let held = |map: &Map| -> Vec<SliceId> {
            let slices = map.layout.slices_on(worker).map(|slice| slice.id);
            slices.filter(|id| map.roles(*id).copies().any(|copy| copy.worker == worker)).collect()
        };
        let (mut maps, before) = (self.watch_map(), held(&self.map()));
        let is_evicted = |map: &Arc<Map>| {
            let now = held(map);
            now.is_empty() || before.iter().any(|slice| !now.contains(slice))
        };
        _ = maps.wait_for(is_evicted).await;
    }

    /// The whole map, with every change made before this call began.
    pub async fn refresh_map(&self) -> Result<Arc<Map>, CouncilError> {
        self.refresh(Subscription::Map).await
    }

    /// The same for these slices alone. Thousands of workers that each asked for the whole map
    /// would swamp the council.
    pub async fn refresh_slices(&self, slices: Vec<SliceId>) -> Result<(), CouncilError> {
        let roles: Vec<_> = self.ask(Question::Roles(slices)).await?;
        self.cache.learn_roles(&roles, None);
        Ok(())
    }

    /// Like [`Client::refresh_map`], but a worker gets only the slices that it holds.
    pub async fn refresh_own_slices(&self) -> Result<Arc<Map>, CouncilError> {
        self.refresh(self.subscription()).await
    }

    /// Changes each slice's roles by compare-and-swap, and gives a result for each, which `map`
    /// also learns. Pass a `suspicion` when dropping a copy that has not agreed to it,
    /// so that the leader checks for itself. After an error the changes may still be made, at any
    /// later time.
    pub async fn reconfigure(
        &self,
        from: Member,
        changes: Vec<Change>,
        suspicion: Option<Suspicion>,
    ) -> Result<Vec<ChangeResult>, CouncilError> {
        let slices: Vec<_> = changes.iter().map(|change| change.slice).collect();
        let results: Vec<ChangeResult> =
            self.ask(Question::Reconfigure { from, changes, suspicion }).await?;
        assert_eq!(results.len(), slices.len(), "every slice named is in the layout");
        let roles: Vec<_> =
            slices.into_iter().zip(results.iter().map(|result| result.roles)).collect();
        self.cache.learn_roles(&roles, None);
        Ok(results)
    }

    /// Moves the map's version, so that whoever gets a later timestamp can tell that something has
    /// happened.
    pub async fn advance_map_version(&self) -> Result<(), CouncilError> {
        self.propose(Command::AdvanceMapVersion).await
    }

    /// Makes sure that the log entries at these positions outlive any recovery of their slices, or
    /// fails if one is lost already. On success the map is at least as new as the entries.
    pub async fn record(&self, positions: Positions) -> Result<(), CouncilError> {
        let (subscription, command) = (Subscription::MapAndCatalog, Command::Record(positions));
        let known = self.cache.cursor(subscription);
        let (recorded, update): (Bytes, _) =
            self.ask(Question::ProposeAndUpdate { command, known }).await?;
        self.cache.learn(subscription, update);
        codec::decode(&recorded).map_err(|_| CouncilError::Unavailable { down: Vec::new() })?
    }

    /// The highest position that has been recorded for the slice. A claim is tested again when it
    /// is made, so one that is recorded in between is not missed.
    pub async fn recorded(&self, slice: SliceId) -> Result<Position, CouncilError> {
        self.ask(Question::Recorded(slice)).await
    }

    /// The commits that a salvaged copy whose log ends at `last` must undo, if it has them open.
    pub async fn commits_to_give_up(
        &self,
        slice: SliceId,
        last: Position,
    ) -> Result<Vec<TransactionId>, CouncilError> {
        self.ask(Question::CommitsToGiveUp(slice, last)).await
    }

    /// The latest timestamp up to which a stale copy is known to be exact: once salvaged, it will
    /// show every commit up to then. `AS OF` the [time of](Self::time_of) it shows no other.
    pub async fn whole_until(
        &self,
        slice: SliceId,
        copy: crate::CopyEnd,
    ) -> Result<Timestamp, CouncilError> {
        self.ask(Question::WholeUntil(slice, copy)).await
    }

    /// Whether a log that ends at `last` has entries that a salvage has given up.
    pub async fn is_given_up(&self, slice: SliceId, last: Position) -> Result<bool, CouncilError> {
        self.ask(Question::IsGivenUp(slice, last)).await
    }

    /// Where the writes of these commits are. One that has been settled is left out.
    pub async fn writes_of(
        &self,
        commits: Vec<TransactionId>,
    ) -> Result<BTreeMap<TransactionId, Positions>, CouncilError> {
        self.ask(Question::WritesOf(commits)).await
    }

    /// Whether the gateway process that began this transaction has died, been replaced, or been
    /// silent for 10 seconds. That is a reason to resolve its transactions, but no proof that it
    /// will never speak again.
    pub fn is_orphan(&self, transaction: TransactionId) -> bool {
        self.cache
            .rest
            .read()
            .gateways
            .get(&transaction.gateway)
            .is_some_and(|status| status.orphans(transaction))
    }

    /// Whether the council wants `worker` kept out of its slices, because its machine loses packets
    /// or it keeps falling silent. This is as fresh as the last update.
    pub fn is_quarantined(&self, worker: WorkerId) -> bool {
        self.cache.rest.read().quarantine.workers.contains(&worker)
    }

    /// Puts a worker's question to a gateway through other nodes. `None` means that for `max_wait`
    /// the gateway did not answer them either. While they themselves cannot be heard, this does not
    /// return.
    pub async fn ask_through_others(
        &self,
        gateway: GatewayId,
        question: Bytes,
        max_wait: Duration,
    ) -> Option<Bytes> {
        let Link { host, peers, members, .. } = &*self.link;
        crate::indirect::ask(host, (peers, *members), (gateway.into(), question), max_wait).await
    }

    /// Puts a question that a gateway has refused to it again, through other nodes.
    pub async fn ask_after_refusal(&self, gateway: GatewayId, question: Bytes) -> Hearsay {
        let Link { host, peers, members, .. } = &*self.link;
        crate::indirect::second_opinion(host, (peers, *members), (gateway.into(), question)).await
    }

    /// Whether a majority of the members get no answer from the worker either, within `max_wait`.
    /// No single bad link can make this true. While the members themselves cannot be heard, it does
    /// not return.
    pub async fn cannot_reach(&self, worker: WorkerId, max_wait: Duration) -> bool {
        self.ping_through_members(worker, max_wait).await.is_none()
    }

    /// The worker's answer to a ping that the members pass on, or `None` if they [cannot
    /// reach](Client::cannot_reach) it.
    pub async fn ping_through_members(
        &self,
        worker: WorkerId,
        max_wait: Duration,
    ) -> Option<PingReply> {
        let Link { host, members, .. } = &*self.link;
        let ping = (worker.into(), Bytes::new());
        let answer = crate::indirect::ask(host, (&[], *members), ping, max_wait).await?;
        Some(codec::decode(&answer).unwrap_or_default())
    }

    /// Whether no snapshot can reach this table's rows any more. Known to workers only.
    pub fn is_dropped(&self, table: TableId) -> bool {
        self.cache.rest.read().dropped.contains(table.number())
    }

    /// The catalog with every commit that this client has heard of, for use outside a transaction.
    pub fn latest_catalog(&self) -> CatalogView {
        self.cache.catalog.read().latest().clone()
    }

    /// Announces as dropped tables that no catalog entry owns, such as temporary ones.
    pub async fn discard_tables(&self, tables: Vec<TableId>) -> Result<(), CouncilError> {
        self.propose(Command::DiscardTables(tables)).await
    }

    /// The catalog changes that were backdated to `snapshot` or before, after it had been issued.
    pub fn backdated_changes(&self, snapshot: Timestamp) -> Vec<CatalogChange> {
        self.cache.catalog.read().backdated_changes(snapshot)
    }

    /// The commits to the catalog after `since` that this client has heard of, newest first.
    pub fn catalog_commits(&self, since: Timestamp) -> Vec<(Timestamp, Arc<[CatalogChange]>)> {
        self.cache.catalog.read().commits_after(since)
    }

    /// The timestamp of the newest change to the catalog that this client has heard of.
    pub fn last_catalog_change(&self) -> Timestamp {
        self.cache.catalog.read().last_change()
    }

    /// The catalog as of a timestamp no later than one that this client has obtained.
    pub fn catalog_at(&self, snapshot: Timestamp) -> Result<CatalogView, CouncilError> {
        self.cache.catalog.read().at(snapshot)
    }

    /// Gives [`CouncilError::Conflict`] if a commit changed one of these keys, present or absent,
    /// in `(snapshot, upto]`. This client must have obtained `upto`, or a later timestamp.
    pub fn check_catalog<'k>(
        &self,
        keys: impl IntoIterator<Item = &'k String, IntoIter: Clone>,
        snapshot: Timestamp,
        upto: Timestamp,
    ) -> Result<(), CouncilError> {
        self.cache.catalog.read().check(keys.into_iter(), snapshot, upto)
    }

    /// Aborts a transaction, unless it is decided already, and gives the outcome that stands.
    pub async fn abort(&self, transaction: TransactionId) -> Result<Outcome, CouncilError> {
        self.propose(Command::Abort(transaction)).await?
    }

    /// What the council has recorded for a transaction. Unlike [`abort`](Self::abort), this decides
    /// nothing.
    pub async fn outcome(&self, transaction: TransactionId) -> Result<Decision, CouncilError> {
        self.ask(Question::Outcome(transaction)).await
    }

    /// Whether this gateway, which `caller` has just called, can itself call neither that node nor
    /// most of the council. What has just been found for one worker needs only a brief test for
    /// the next.
    pub async fn can_call_nobody(&self, caller: NodeId) -> bool {
        self.link.can_call_nobody(caller).await
    }

    /// The error to give if no majority has answered pings for some seconds, counted from the first
    /// asking, and this node's own network is not to blame.
    pub fn outage(&self) -> Option<CouncilError> {
        self.link.outage()
    }

    /// Each member's own account of itself, in order, or `None` if it gives none within a second.
    pub async fn status(&self) -> Vec<Option<MemberStatus>> {
        self.link.ask_every_member(Request::Status).await
    }

    /// Whether a majority of the members answer within a second, and can vote. The rest are not
    /// waited for.
    pub async fn reaches_majority(&self) -> bool {
        self.link.reaches_majority().await
    }

    /// The operator's word that the members now running, a bare majority, have current disks and
    /// may start without the rest. Gives the members that heard it.
    pub async fn start_with_fewer(&self) -> Vec<CouncilId> {
        let replies = self.link.ask_every_member(Request::StartWithFewer).await;
        (0..).zip(replies).filter_map(|(member, reply)| reply.map(|_| CouncilId(member))).collect()
    }

    async fn ask<Answer: DeserializeOwned>(
        &self,
        question: Question,
    ) -> Result<Answer, CouncilError> {
        self.link.bounded(self.link.ask(question).map(Some)).await
    }

    async fn propose<Answer: DeserializeOwned>(
        &self,
        command: Command,
    ) -> Result<Answer, CouncilError> {
        self.ask(Question::Propose(command)).await
    }

    fn subscription(&self) -> Subscription {
        match self.link.host.node {
            NodeId::Worker(worker) => Subscription::Worker(worker),
            _ => Subscription::MapAndCatalog,
        }
    }

    async fn refresh(&self, subscription: Subscription) -> Result<Arc<Map>, CouncilError> {
        let update = self
            .ask(Question::Update { subscription, known: self.cache.cursor(subscription) })
            .await?;
        self.cache.learn(subscription, update);
        Ok(self.map())
    }

    async fn follow_updates(self) {
        let subscription = self.subscription();
        let watchers = if let Subscription::Worker(_) = subscription {
            self.map().layout.worker_count()
        } else {
            1
        };
        let hold = WATCH_HOLD.max(HOLD_PER_WATCHER * watchers as u32);
        loop {
            let (known, hold) =
                (self.cache.cursor(subscription), self.link.host.wait_in_step(hold));
            let update = self.link.ask(Question::Watch { subscription, known, hold }).await;
            self.cache.learn(subscription, update);
        }
    }

    /// Reports the gateway's oldest snapshot. A caller may have been given a timestamp and not yet
    /// be holding it, so the report is never later than any timestamp that had yet to come two
    /// reports ago. Whoever got an older one has therefore had two whole periods in which to hold
    /// it, however long the process was paused.
    async fn keep_reporting(self, gateway: GatewayId, incarnation: Incarnation) {
        let mut taken = [Timestamp::default(); 2];
        while self.stamps.call(()).await.is_some() {
            let least_to_come = self.cache.timestamps.least_to_come();
            let oldest = self.cache.holds.oldest().map_or(taken[0], |held| held.min(taken[0]));
            self.link.ask::<()>(Question::Report { gateway, incarnation, oldest }).await;
            let horizon = self.horizon();
            self.cache.reservations.lock().forget_before(horizon);
            taken = [taken[1], least_to_come];
            let client = self.clone();
            self.link.host.spawn(async move { client.flush_reports().await });
            sleep(REPORT_PERIOD).await;
        }
    }
}

async fn fetch_timestamps(
    link: Arc<Link>,
    fast_path: Arc<FastPath>,
    cache: Arc<StateCache>,
    gateway: Option<GatewayProcess>,
    callers: Vec<()>,
) -> Vec<IssuedTimestamp> {
    let (count, _floor) = (callers.len() as u32, cache.timestamps.begin());
    let known = cache.cursor(Subscription::MapAndCatalog);
    let watched = cache.watched.lock().wanted();
    let wanted = TimestampRequest { count, known, watched: watched.clone(), gateway };
    let asked = cache.clock.uptime();
    let TimestampReply { first, update, last_changed, under, now, time } =
        fast_path.timestamps(wanted, &link).await;
    fast_path.learn(under);
    cache.clock.learn(asked, now, link.host.time_of_day());
    cache.reservations.lock().note_start(first);
    let last = Timestamp(first.0 + u64::from(count) - 1);
    cache.timestamps.note(first);
    let changes = watched.into_iter().zip(last_changed);
    cache.watched.lock().learn(changes, last, update.cursor.reservations);
    let (map_version, catalog_version) = (update.cursor.map, update.cursor.catalog);
    cache.learn(Subscription::MapAndCatalog, update);
    let timestamps = (first.0..).take(count as usize).map(Timestamp);
    timestamps
        .map(|timestamp| IssuedTimestamp { timestamp, time, map_version, catalog_version })
        .collect()
}
