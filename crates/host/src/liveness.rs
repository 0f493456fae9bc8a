//! Which nodes this one cannot hear: the only ground on which a request is refused.
//!
//! A slow answer says nothing, since either end may be short of the processor. So whoever has been
//! kept waiting asks here, and the node is *watched*: pinged from the heartbeats' thread to the
//! heartbeats' thread, where no work queues. Nothing is watched until somebody asks, and all who
//! ask about one node share one watch, as do the nodes of one process. The watches on the nodes of
//! one process share [their pings](crate::Network::ping). They keep to the
//! [budget](crate::health_budget).

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use understudy_placement::{Incarnation, Map, Member, NodeId, SliceId, WorkerId};

use crate::{
    Backoff, DOUBTFUL_AFTER, DOWN_AFTER, HUNG_AFTER, Host, LOST_AFTER, MachineId, NetworkError,
    REFUSAL_DUE, STALL, Service, TAKEOVER_TIMEOUT, codec,
};

/// A worker that has been silent for this long is avoided where there is a choice.
const AVOIDED_AFTER: Duration = Duration::from_secs(1);

const WAIT: Duration = Duration::from_millis(100);
/// Silence beyond this counts only while this node trusts [its own network](crate::self_check).
const SELF_CHECK_AFTER: Duration = Duration::from_secs(1);
const REST: Duration = Duration::from_millis(250);
/// Bounds the pings of a node that watches thousands.
const REST_PER_WATCH: Duration = Duration::from_micros(200);
/// The council is few, and every other node may be watching it.
const COUNCIL_REST: Duration = Duration::from_secs(1);
/// An answer vouches for the rest that follows it, and a refusal must still come in time.
const MAX_REST: Duration = Duration::from_secs(2);
const _: () = assert!(MAX_REST.as_secs() + TAKEOVER_TIMEOUT.as_secs() < REFUSAL_DUE.as_secs());
/// For how long a silent node is still watched when nobody asks.
const REMEMBERED: Duration = Duration::from_secs(2);

/// Measures a wait, but not a long pause of the waiter's own process, which is nobody else's fault.
/// It must be read at least every four seconds.
pub struct WaitTimer {
    waited: Duration,
    read_at: Instant,
}

impl WaitTimer {
    const MAX_STEP: Duration = Duration::from_secs(4);

    pub fn since(began: Instant) -> WaitTimer {
        WaitTimer { waited: Duration::ZERO, read_at: began }
    }

    pub fn waited(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.read_at, Instant::now());
        self.waited += (self.read_at - before).min(Self::MAX_STEP);
        self.waited
    }
}

#[derive(Clone, Default)]
pub(crate) struct Watches(Arc<Mutex<BTreeMap<NodeId, Watch>>>, Arc<WatchesByMachine>);

/// How many nodes are being watched on each machine.
type WatchesByMachine = Mutex<BTreeMap<MachineId, u32>>;

/// What a watch's own task knows of its node's other replies.
struct OtherReplies {
    /// See [`Network::replies_from`](crate::Network::replies_from).
    count: u64,
    /// They do not count once the node has answered a ping by saying that it cannot work.
    are_signs_of_life: bool,
}

/// A worker's answer to a ping.
#[derive(Default, Serialize, Deserialize)]
pub struct PingReply {
    /// This comes first, so that it can be decoded alone.
    pub incarnation: Incarnation,
    /// The slices that it is making progress in taking over.
    pub taking_over: Vec<SliceId>,
    /// The slices of which it has the only current copy, and for which no third worker is up.
    pub stranded: Vec<SliceId>,
    /// See [`DISK_STALL`](crate::DISK_STALL).
    pub has_stalled_disk: bool,
}

#[derive(Clone)]
struct Watch {
    /// Time since the watch began, less any in which the watcher itself did not run or could not
    /// hear.
    clock: Duration,
    incarnation: Incarnation,
    /// By `clock`: until when that incarnation is known to have lived, and the one before it.
    alive_until: Duration,
    predecessor_alive_until: Duration,
    /// As of the latest answer.
    taking_over: Vec<SliceId>,
    has_stalled_disk: bool,
    asked: Instant,
}

impl Host {
    /// For how long `node` has left pings unanswered. It counts from the first asking, and asking
    /// keeps it going.
    pub fn silence_of(&self, node: NodeId) -> Duration {
        let watch = self.watch(node);
        watch.clock - watch.alive_until
    }

    /// Whether `node` said in its latest answer that its [disk has stalled](crate::DISK_STALL).
    pub fn has_stalled_disk(&self, node: NodeId) -> bool {
        self.watch(node).has_stalled_disk
    }

    /// Like [`silence_of`](Self::silence_of), for one run of a worker. An answer from a later
    /// run is no sign of it.
    pub fn absence_of(&self, member: Member) -> Duration {
        let watch = self.watch(member.worker.into());
        let is_succeeded = watch.incarnation > member.incarnation;
        watch.clock - if is_succeeded { watch.predecessor_alive_until } else { watch.alive_until }
    }

    /// Whether requests for the slice are to be refused, because its current copies have been
    /// absent for too long and no takeover is making progress.
    pub fn is_slice_down(&self, map: &Map, slice: SliceId) -> bool {
        let roles = map.roles(slice);
        let absence = roles.copies().map(|copy| self.absence_of(copy)).min().unwrap_or_default();
        // Asked from the first, because silence counts only from then.
        let is_absent = match self.watch_evicted(map, slice) {
            Some(evicted) => absence >= TAKEOVER_TIMEOUT && !evicted.taking_over.contains(&slice),
            None => absence >= DOWN_AFTER,
        };
        is_absent && self.may_refuse()
    }

    /// Whether the slice's evicted copy has just said that it is making progress in taking it over.
    /// Its last words must not count as progress for all the time that it takes to find it down.
    pub fn is_being_taken_over(&self, map: &Map, slice: SliceId) -> bool {
        self.watch_evicted(map, slice).is_some_and(|evicted| {
            evicted.taking_over.contains(&slice)
                && evicted.clock - evicted.alive_until < AVOIDED_AFTER
        })
    }

    /// Whether the slice has an evicted copy whose worker is not down.
    pub fn hears_evicted_copy(&self, map: &Map, slice: SliceId) -> bool {
        self.watch_evicted(map, slice).is_some()
    }

    /// The watch on the slice's evicted copy, if there is such a copy and its worker is not down.
    fn watch_evicted(&self, map: &Map, slice: SliceId) -> Option<Watch> {
        let roles = map.roles(slice);
        let evicted = map.layout.slice(slice).peer_of(roles.acting.worker);
        let watch = roles.standby.is_none().then(|| self.watch(evicted.into()))?;
        (watch.clock - watch.alive_until < DOWN_AFTER).then_some(watch)
    }

    /// The slices both of whose workers this node has lately found silent. It begins no watch, so
    /// it knows only of workers that have kept somebody here waiting.
    pub fn silent_slices(&self, map: &Map) -> BTreeSet<SliceId> {
        let mut silent = BTreeSet::new();
        for (node, watch) in self.watches.0.lock().iter_mut() {
            if watch.clock - watch.alive_until >= AVOIDED_AFTER {
                watch.asked = Instant::now();
                silent.insert(*node);
            }
        }
        let slices = if silent.len() < 2 { &[] } else { map.layout.slices() };
        let is_silent = |worker: WorkerId| silent.contains(&worker.into());
        let down = slices.iter().filter(|it| is_silent(it.primary) && is_silent(it.fallback));
        down.map(|slice| slice.id).collect()
    }

    /// The slices that are best avoided, by the map or by what this node has found.
    pub fn slices_that_seem_down(&self, map: &Map) -> BTreeSet<SliceId> {
        &map.slices_that_seem_down() | &self.silent_slices(map)
    }

    /// Ends once `node` has been silent for `limit`.
    pub async fn until_silent(&self, node: NodeId, limit: Duration) {
        while self.silence_of(node) < limit {
            sleep(WAIT).await;
        }
    }

    /// Waits for an answer of `node` for at least `least`, and then for as long as the node answers
    /// pings and is not taken to hang. Asking a slow node again would only give it more to do.
    pub async fn while_heard<T>(
        &self,
        node: NodeId,
        least: Duration,
        answer: impl Future<Output = T>,
    ) -> Option<T> {
        let lost = async {
            sleep(least.saturating_sub(LOST_AFTER)).await;
            _ = timeout(HUNG_AFTER, self.until_silent(node, LOST_AFTER)).await;
        };
        tokio::select! {
            biased;
            answer = answer => Some(answer),
            () = lost => None,
        }
    }

    /// Ends once `node` answers.
    pub async fn until_heard(&self, node: NodeId) {
        loop {
            sleep(WAIT).await;
            if self.silence_of(node) < WAIT {
                return;
            }
        }
    }

    /// For a node that has nothing more to say in its answers than that it lives.
    pub fn answer_pings(&self) {
        self.serve(Service::Ping, |_, ()| async {});
    }

    fn watch(&self, node: NodeId) -> Watch {
        let (zero, asked) = (Duration::ZERO, Instant::now());
        let (mut watches, mut is_new) = (self.watches.0.lock(), false);
        let watch = watches.entry(node).or_insert_with(|| {
            is_new = true;
            let incarnation = Incarnation::default();
            Watch {
                clock: zero,
                incarnation,
                alive_until: zero,
                predecessor_alive_until: zero,
                taking_over: Vec::new(),
                has_stalled_disk: false,
                asked,
            }
        });
        watch.asked = asked;
        let watch = watch.clone();
        // The woken thread preempts this one, and would then wait for the lock.
        drop(watches);
        if is_new {
            let machine = self.network.machine_of(node);
            *self.watches.1.lock().entry(machine).or_default() += 1;
            let abandon =
                move |host: &Host| host.end_watch(&mut host.watches.0.lock(), node, machine);
            self.spawn_check(self.clone().keep_watch(node, machine), abandon);
        }
        watch
    }

    fn end_watch(&self, watches: &mut BTreeMap<NodeId, Watch>, node: NodeId, machine: MachineId) {
        watches.remove(&node);
        *self.watches.1.lock().entry(machine).or_default() -= 1;
    }

    async fn keep_watch(self, node: NodeId, machine: MachineId) {
        let mut retries = Backoff::new(WAIT.max(self.process_share()));
        let count = self.network.replies_from(node);
        let mut others = OtherReplies { count, are_signs_of_life: true };
        // No heartbeats measure such a link.
        let is_between_gateways =
            matches!((self.node, node), (NodeId::Gateway(_), NodeId::Gateway(_)));
        let mut began = Instant::now();
        loop {
            let (sent, ping) = (Instant::now(), self.network.ping(node, REST));
            let mut kept_for = REMEMBERED;
            match self.count_silence(node, &mut others, ping).await {
                Some(Ok(answer)) => {
                    if sent.elapsed() >= STALL {
                        self.note_late_answer(node);
                    }
                    let reply: PingReply = codec::decode(&answer.reply).unwrap_or_default();
                    let rest = self.rest_from_pinging(node, machine, answer.nodes);
                    let rest = rest.saturating_sub(answer.age);
                    // News must not be lost between one asking and the next.
                    if reply.taking_over.is_empty() && !reply.has_stalled_disk {
                        kept_for = rest;
                    }
                    self.revise(node, |watch| watch.note_answer(reply, rest));
                    if is_between_gateways {
                        self.note_round_trip(node, began.elapsed());
                    }
                    retries.reset();
                    sleep(rest).await;
                    began = Instant::now();
                    let count = self.network.replies_from(node);
                    others = OtherReplies { count, are_signs_of_life: true };
                }
                Some(Err(error)) => {
                    others.are_signs_of_life &=
                        matches!(error, NetworkError::Broken(_) | NetworkError::Congested(_));
                    let (due, count) = (sent + retries.defer(), self.network.replies_from(node));
                    // A node that has come back must not be left for silent.
                    let pause = async {
                        sleep(retries.least().saturating_sub(sent.elapsed()).max(WAIT)).await;
                        while Instant::now() < due && self.network.replies_from(node) == count {
                            sleep(WAIT).await;
                        }
                    };
                    self.count_silence(node, &mut others, pause).await;
                }
                None => {}
            }
            let mut watches = self.watches.0.lock();
            if watches[&node].asked.elapsed() >= kept_for {
                return self.end_watch(&mut watches, node, machine);
            }
        }
    }

    /// The nodes of another machine are usually late together, and have one budget between them.
    /// One ping serves `together` of them.
    fn rest_from_pinging(&self, node: NodeId, machine: MachineId, together: u32) -> Duration {
        let least = if matches!(node, NodeId::Council(_)) { COUNCIL_REST } else { REST };
        let sharers = if self.is_remote(node) { self.watches.1.lock()[&machine] } else { 1 };
        let own_limit = REST_PER_WATCH * self.watches.0.lock().len() as u32 / together;
        least.max(own_limit).max(MAX_REST.min(self.process_share() * sharers.div_ceil(together)))
    }

    /// Holds the time that `waiting` takes against `node`, or gives up once nobody asks about it.
    /// Time is counted in short waits, so that a watcher which was itself paused or starved blames
    /// nobody for it.
    async fn count_silence<T>(
        &self,
        node: NodeId,
        others: &mut OtherReplies,
        waiting: impl Future<Output = T>,
    ) -> Option<T> {
        let mut waiting = pin!(waiting);
        loop {
            let began = Instant::now();
            let outcome = timeout(WAIT, &mut waiting).await.ok();
            let step = began.elapsed().min(2 * WAIT);
            let count = self.network.replies_from(node);
            let has_replied = std::mem::replace(&mut others.count, count) != count;
            let Watch { clock, alive_until, asked, .. } = self.watches.0.lock()[&node];
            if has_replied && others.are_signs_of_life && clock - alive_until >= DOUBTFUL_AFTER {
                // It is not lost, but some calls may still fare better by another route.
                self.revise(node, |watch| watch.alive_until = watch.clock - DOUBTFUL_AFTER);
            } else if clock - alive_until < SELF_CHECK_AFTER || !self.doubts_own_network() {
                self.revise(node, |watch| watch.clock += step);
            }
            if outcome.is_some() || asked.elapsed() >= REMEMBERED {
                return outcome;
            }
        }
    }

    fn revise(&self, node: NodeId, change: impl FnOnce(&mut Watch)) {
        change(self.watches.0.lock().get_mut(&node).expect("only a watch's own task removes it"));
    }
}

impl Watch {
    /// An answer vouches for the rest that follows it.
    fn note_answer(&mut self, reply: PingReply, rest: Duration) {
        let PingReply { incarnation, taking_over, has_stalled_disk, .. } = reply;
        (self.taking_over, self.has_stalled_disk) = (taking_over, has_stalled_disk);
        if incarnation > self.incarnation {
            (self.incarnation, self.predecessor_alive_until) = (incarnation, self.alive_until);
        }
        self.clock += rest;
        self.alive_until = self.clock;
    }
}
