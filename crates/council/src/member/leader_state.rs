//! The timestamp oracle, and everything else that a member does while it leads.
//!
//! The leader issues timestamps from memory, out of a range that the log has reserved. A new leader
//! first opens a new range. That lies above all that any earlier leader could issue, and once its
//! log entry is applied, so is every entry before it.
//!
//! An answer that does not go through the log waits for a *confirmation*, as in Raft's read index
//! protocol. That is a round, begun after the request arrived, in which a majority says that it has
//! voted for nobody later. No later leader can then have answered anything before the request was
//! made. The round reads one word of memory on each member, and all waiting requests share it.
//!
//! The invariants are these:
//!
//! 1. A timestamp is above every one that was issued before it was asked for, by any leader.
//! 2. The leader issues timestamps only from within the range that the log has reserved.
//! 3. A timestamp arrives with every change that was made below it to the map, the catalog and the
//!    list of unsettled transactions.
//! 4. A tenure that has ended logs nothing, even if the same member leads again.
//!
//! None of these rests on a lease or a clock. While history is kept, timestamps also carry the time
//! of day, but that only makes them skip ahead: see `state::chronology`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::impls::ProgressResponder;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use understudy_host::codec::{decode, encode};
use understudy_host::{Bug, NetworkError, PING_TIMEOUT, Service, probe};
use understudy_placement::{Member, NodeId, Timestamp, WorkerId};

use super::clock::Tenure;
use super::detector::Detector;
use super::gateways::Gateways;
use super::handover::hand_over_if_unfit;
use super::healing::Healer;
use super::machine::Raft;
use super::peers::Message;
use super::repeats::Repeats;
use super::retention::BUDGET_PER_ROOM;
use super::{Leader, MemberContext, RETRY_PAUSE};
use crate::batcher::Batcher;
use crate::indirect::{Hearsay, second_opinion};
use crate::protocol::{MAX_SKEW, Question, REPORT_PERIOD, Reply, TimestampReply, TimestampRequest};
use crate::raft::{Commands, Vote, on_host};
use crate::state::updates::{Cursor, Subscription};
use crate::state::{Command, GatewayProcess, State, Unreadable, Witness};
use crate::{Change, ChangeResult, CouncilError, Refusal, Suspicion};

/// On how many machines a worker is asked to call a gateway that refuses the leader.
const MACHINES_ASKED: usize = 4;

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);

/// How long after its start a member gives no answer as the leader. Nodes call a dead council more
/// often than this, so one that can show it to have gone back does so before any other believes it.
const WITNESS_WAIT: Duration = Duration::from_millis(400);

/// Every change wakes every worker's watch, though it concerns few of them. So after a change that
/// did not concern it, a watch pauses, for longer the more workers there are. That bounds their
/// cost however fast the changes come.
const PAUSE_PER_WORKER: Duration = Duration::from_micros(20);
/// The workers of a system with such a pause are a *crowd*. To answer them all at once would hold
/// up every statement, so they hear of what is not urgent only as their watches run out.
const MIN_PAUSE: Duration = Duration::from_millis(2);

pub(super) struct LeaderState {
    context: Arc<MemberContext>,
    pub vote: Vote,
    answers_from: Instant,
    last_issued: AtomicU64,
    running_low: Notify,
    tenure: Arc<Tenure>,
    /// The last timestamp that each incarnation of a gateway may have been issued, by this leader
    /// or another.
    issued_to: Mutex<BTreeMap<GatewayProcess, Timestamp>>,
    confirmations: Batcher<(), ()>,
    proposals: Arc<Batcher<Command, Bytes>>,
    repeats: Repeats,
    /// Held while large proposals are logged. An entry with those of every gateway might never be
    /// replicated in time.
    large_turn: tokio::sync::Mutex<()>,
    detector: Arc<Detector>,
    healer: Healer,
    gateways: Mutex<Gateways>,
}

/// Leads under `vote` until it is aborted.
pub(super) async fn lead(context: Arc<MemberContext>, raft: Raft, vote: Vote) {
    let leader_state = loop {
        match LeaderState::begin(&context, &raft, vote).await {
            Some(leader_state) => break Arc::new(leader_state),
            None => sleep(RETRY_PAUSE).await,
        }
    };
    tracing::info!(member = %context.id, term = vote.leader_id.term, "leading");
    context.leader.send_if_modified(|leader| {
        let still_leading = context.accepts(vote);
        if still_leading {
            *leader = Leader::This(leader_state.clone());
        }
        still_leading
    });
    let review = async {
        loop {
            sleep(REPORT_PERIOD).await;
            leader_state.review_gateways().await;
            if let Some(change) = context.change_of_limits().await {
                leader_state.proposals.call(change).await;
            }
        }
    };
    // Each commit opens a new range too, so this is needed only when there are long spells without
    // one.
    let renew = async {
        loop {
            leader_state.running_low.notified().await;
            leader_state.proposals.call(Command::NewTimestampRange).await;
        }
    };
    let handover = hand_over_if_unfit(context.sender(), &raft, context.remote_members().collect());
    let (quarantine, heal) = (leader_state.detector.review_quarantine(), leader_state.healer.run());
    futures::future::join5(review, renew, quarantine, handover, heal).await;
}

impl LeaderState {
    async fn begin(context: &Arc<MemberContext>, raft: &Raft, vote: Vote) -> Option<LeaderState> {
        let tenure = Arc::new(context.clock.begin_tenure());
        let proposals = Batcher::overlapping(&context.host, {
            let (context, raft, tenure) = (context.clone(), raft.clone(), tenure.clone());
            move |commands| {
                let entry = append(context.clone(), raft.clone(), vote, commands, tenure.clone());
                on_host(&context.host, entry)
            }
        });
        let confirmations = Batcher::start(&context.host, {
            let context = context.clone();
            move |callers| confirm(context.clone(), vote, callers)
        });
        proposals.call(Command::BeginTenure(context.host.random())).await?;
        while let Some(change) = context.change_of_limits().await {
            proposals.call(change).await?;
        }
        let (proposals, members) =
            (Arc::new(proposals), context.remote_members().map(NodeId::from).collect());
        let (machine, pace) = (context.machine.clone(), context.pace.clone());
        let detector = Detector::new(&context.host, machine, pace, proposals.clone(), members);
        let issued_to = {
            let state = context.machine.state();
            let processes =
                state.nodes.gateways().iter().map(|(&gateway, it)| (gateway, it.incarnation));
            processes.map(|process| (process, Timestamp(state.timestamps.floor))).collect()
        };
        Some(LeaderState {
            issued_to: Mutex::new(issued_to),
            context: context.clone(),
            vote,
            answers_from: *context.recovered_at.get()? + WITNESS_WAIT,
            last_issued: AtomicU64::default(),
            running_low: Notify::new(),
            tenure,
            confirmations,
            healer: Healer::new(context.clone(), proposals.clone()),
            proposals,
            repeats: Repeats::default(),
            large_turn: tokio::sync::Mutex::default(),
            detector,
            gateways: Mutex::default(),
        })
    }

    /// `None` if this member may no longer lead.
    pub async fn reply(&self, question: &Question, witness: Witness) -> Option<Reply> {
        let admitted = match question {
            _ if self.context.host.planted(Bug::TrustAnyCouncil) => Ok(()),
            Question::Join => self.admit_joining(witness).await?,
            _ => self.admit(witness).await?,
        };
        let answer = match admitted {
            Ok(()) => self.answer(question, witness).await?,
            Err(refusal) => return Some(Reply::Refused(refusal)),
        };
        self.marked(answer)
    }

    /// The reply to [`Request::Timestamps`](crate::protocol::Request::Timestamps), unless the
    /// witness has to be heard first.
    pub fn reply_unconfirmed(&self, wanted: &TimestampRequest, witness: Witness) -> Option<Reply> {
        let agrees = self.context.machine.state().lineage.agrees_with(witness);
        let may_answer = agrees && Instant::now() >= self.answers_from;
        self.marked(may_answer.then(|| self.timestamps(wanted))??)
    }

    fn marked(&self, answer: Bytes) -> Option<Reply> {
        let state = self.context.machine.state();
        Some(match state.check_lineage() {
            Ok(()) => Reply::Answer { leader: self.context.id, answer, mark: state.lineage.now? },
            Err(refusal) => Reply::Refused(refusal),
        })
    }

    /// A leader that has been deposed lacks later marks too, so only the log may refuse a witness.
    async fn admit(&self, witness: Witness) -> Option<Result<(), CouncilError>> {
        let state = || self.context.machine.state();
        if !state().lineage.agrees_with(witness)
            && let Err(refusal) = self.hear(witness).await?
        {
            return Some(Err(refusal));
        }
        if Instant::now() < self.answers_from {
            sleep_until(self.answers_from).await;
        }
        if state().check_lineage().is_ok() {
            return Some(Ok(()));
        }
        self.confirmations.call(()).await?;
        Some(state().check_lineage())
    }

    async fn admit_joining(&self, witness: Witness) -> Option<Result<(), CouncilError>> {
        let state = || self.context.machine.state();
        let is_inherited = state().is_inherited_gateway(witness);
        let witness = Witness { mark: witness.mark.filter(|_| !is_inherited), ..witness };
        if state().lineage.has_evidence_from(witness.node)
            && let Err(refusal) = self.hear(witness).await?
        {
            return Some(Err(refusal));
        }
        let admitted = self.admit(witness).await?;
        (admitted.is_err() || !is_inherited || state().has_most_workers()).then_some(admitted)
    }

    async fn hear(&self, witness: Witness) -> Option<Result<(), CouncilError>> {
        decode(&self.proposals.call(Command::Hear(witness)).await?).ok()
    }

    async fn answer(&self, question: &Question, witness: Witness) -> Option<Bytes> {
        let machine = &self.context.machine;
        match *question {
            Question::Join => self.confirmations.call(()).await.map(|()| encode(&())),
            Question::Timestamps(ref wanted) => {
                self.confirmations.call(()).await?;
                self.timestamps(wanted)
            }
            Question::Update { subscription, known }
            | Question::Watch { subscription, known, .. } => {
                // A worker takes marks from gateways only within a tenure that it knows of.
                let tenures =
                    [witness.mark, machine.state().lineage.now].map(|it| Some(it?.tenure));
                if let Question::Watch { hold, .. } = *question
                    && tenures[0] == tenures[1]
                {
                    let _ = timeout(hold, self.await_update(subscription, known)).await;
                }
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().update(subscription, known)))
            }
            Question::Roles(ref slices) => {
                self.confirmations.call(()).await?;
                let state = machine.state();
                let roles = |&slice| Some((slice, state.slices.roles(slice)?));
                Some(encode(&slices.iter().filter_map(roles).collect::<Vec<_>>()))
            }
            Question::Recorded(slice) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().slices.positions.of(slice)))
            }
            Question::CommitsToGiveUp(slice, last) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().commits_to_give_up(slice, last)))
            }
            Question::WholeUntil(slice, ref copy) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().whole_until(slice, copy)))
            }
            Question::IsGivenUp(slice, position) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().slices.positions.is_given_up(slice, position)))
            }
            Question::WritesOf(ref commits) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().unsettled_writes.of(commits)))
            }
            Question::Outcome(transaction) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().decisions.of(transaction)))
            }
            Question::GatewaysActiveSince(snapshot) => {
                self.confirmations.call(()).await?;
                let issued_to = self.issued_to.lock();
                let active = issued_to.iter().filter(|(_, last)| **last > snapshot);
                Some(encode(&Vec::from_iter(active.map(|(process, _)| process))))
            }
            Question::CanBackdate(transaction, snapshot) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().usage.can_backdate(transaction, snapshot)))
            }
            Question::TimeOfDay { ago } => {
                Some(encode(&self.context.read_clock(&self.tenure, ago).await))
            }
            Question::TimestampAt(time) => Some(encode(&self.timestamp_at(time).await?)),
            Question::TimeOf(timestamp) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().history.time_of(timestamp)))
            }
            Question::HidesCommitsAt(ref tables, at) => {
                self.confirmations.call(()).await?;
                let history = &machine.state().history;
                Some(encode(&tables.iter().any(|&it| history.before_backdated(it, at).is_some())))
            }
            Question::TableEntryAt(ref key, timestamp, seen_at) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().table_entry_at(key, timestamp, seen_at)))
            }
            Question::Past(after) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().past(after)))
            }
            Question::HistoryAccounts(ref tables) => {
                Some(encode(&machine.state().history_accounts(tables)))
            }
            Question::Report { gateway, incarnation, oldest } => {
                self.gateways.lock().report(gateway, incarnation, oldest);
                Some(encode(&()))
            }
            Question::Attend(ref attendance) => {
                let instructions = self.healer.attend(attendance).await;
                // Even with no news, or a deposed leader would keep its supervisor for ever.
                self.confirmations.call(()).await?;
                Some(encode(&instructions))
            }
            Question::Intend(ref intent) => {
                self.confirmations.call(()).await?;
                Some(encode(&self.healer.intend(intent)))
            }
            Question::HandOver(member, successor) => {
                self.healer.hand_over(member, successor).await;
                Some(encode(&()))
            }
            Question::Healing => {
                self.confirmations.call(()).await?;
                Some(encode(&self.healer.report()))
            }
            Question::LimitReplacedTables { ref sizes, room } => {
                let horizon = machine.state().catalog.horizon_to_fit(sizes, room);
                self.gateways.lock().give_up_snapshots_before(horizon);
                Some(encode(&()))
            }
            Question::UndoBudget => {
                self.confirmations.call(()).await?;
                Some(encode(&(machine.state().history.room * BUDGET_PER_ROOM)))
            }
            Question::MakeRoom => {
                self.gateways.lock().make_room();
                Some(encode(&()))
            }
            Question::Reconfigure { from, ref changes, suspicion } => {
                self.reconfigure(from, changes, suspicion).await
            }
            Question::Propose(ref command) => self.proposals.call(command.clone()).await,
            Question::ProposeOnce(id, ref command) => {
                self.repeats.propose(id, command, &self.proposals).await
            }
            Question::ProposeAndUpdate { ref command, known } => {
                let _turn = match command.large_size() {
                    0 => None,
                    _ => Some(self.large_turn.lock().await),
                };
                let answer = self.proposals.call(command.clone()).await?;
                Some(encode(&(answer, machine.state().update_after(command, known))))
            }
        }
    }

    /// See [`Client::timestamp_at`](crate::Client::timestamp_at).
    async fn timestamp_at(&self, time: i64) -> Option<Result<Timestamp, Unreadable>> {
        let MemberContext { host, machine, .. } = &*self.context;
        self.confirmations.call(()).await?;
        loop {
            let now = self.context.time_of_day().await;
            let (answer, is_final) = {
                let history = &machine.state().history;
                (history.timestamp_at(time, now), history.is_final(time, now))
            };
            if let Err(Unreadable::TooEarly { .. }) = answer {
                return Some(answer);
            } else if time > now + MAX_SKEW {
                // It has an answer if the clock has been there before.
                return Some(answer.map_err(|_| Unreadable::InFuture));
            } else if is_final {
                return Some(answer);
            } else if host.planted(Bug::AnswerOpenTime) {
                return Some(answer.or(Ok(Timestamp(machine.state().timestamps.floor))));
            } else if time >= now {
                sleep(Duration::from_micros((time - now + 1) as u64)).await;
            } else {
                probe!("council: a time is made final");
                self.proposals.call(Command::FixTime(time)).await?;
            }
        }
    }

    /// Issues timestamps. The caller may use them only if a confirmation also succeeds.
    fn timestamps(&self, wanted: &TimestampRequest) -> Option<Bytes> {
        let (now, before_next_commit) = self.context.time_before_next_commit(&self.tenure);
        // One state gives both the timestamps and the update, which therefore holds every change
        // below them.
        let state = self.context.machine.state();
        // Under one lock, so that whoever has a later timestamp and then asks finds these noted.
        let mut issued_to = self.issued_to.lock();
        let first = self.issue(&state, wanted.count.into())?;
        assert!(first.0 > state.timestamps.floor, "a timestamp is above every commit in the log");
        assert!(
            self.last_issued(&state).0 <= state.timestamps.ceiling,
            "timestamps come only from the reserved range"
        );
        issued_to.extend(wanted.gateway.map(|process| (process, self.last_issued(&state))));
        drop(issued_to);
        let last_changed = wanted.watched.iter().map(|&it| state.changes.latest(it)).collect();
        let last_commit = state.history.time_of(first).unwrap_or(i64::MIN);
        let issued = TimestampReply {
            first,
            now: state.history.time_to_tell(now),
            time: before_next_commit.max(last_commit),
            update: state.update(Subscription::MapAndCatalog, wanted.known),
            last_changed,
            under: self.vote,
        };
        drop(state);
        // A member takes a later leader's vote before its entries, so this shows that the range was
        // this leader's own.
        self.context.accepts(self.vote).then(|| encode(&issued))
    }

    fn issue(&self, state: &State, count: u64) -> Option<Timestamp> {
        let range = state.timestamps;
        let advance =
            |last: u64| Some(last.max(range.floor) + count).filter(|&last| last <= range.ceiling);
        let before = self.last_issued.fetch_update(Ordering::SeqCst, Ordering::SeqCst, advance);
        if self.last_issued(state).0 + count > range.middle() {
            self.running_low.notify_one();
        }
        Some(Timestamp(before.ok()?.max(range.floor) + 1))
    }

    fn last_issued(&self, state: &State) -> Timestamp {
        Timestamp(self.last_issued.load(Ordering::SeqCst).max(state.timestamps.floor))
    }

    async fn await_update(&self, subscription: Subscription, mut known: Cursor) {
        let machine = &self.context.machine;
        let pause = PAUSE_PER_WORKER * machine.state().slices.layout().worker_count() as u32;
        let is_in_crowd = matches!(subscription, Subscription::Worker(_)) && pause >= MIN_PAUSE;
        let mut cursor =
            if is_in_crowd { machine.watch_urgent_cursor() } else { machine.watch_cursor() };
        for round in 0.. {
            let update = machine.state().update(subscription, known);
            if update.is_urgent() || !(is_in_crowd || update.is_empty()) {
                return;
            }
            if round > 0 && is_in_crowd {
                sleep(pause).await;
            }
            if cursor.changed().await.is_err() {
                return;
            }
            known = update.cursor;
        }
    }

    async fn reconfigure(
        &self,
        from: Member,
        changes: &[Change],
        suspicion: Option<Suspicion>,
    ) -> Option<Bytes> {
        let names_third_worker = changes.iter().any(|change| change.roles.third_worker.is_some());
        if let Some(suspicion) = suspicion.filter(|it| self.evicts_newest(changes, it.suspect))
            && !self.detector.should_evict(from, suspicion, names_third_worker).await
        {
            probe!("council: a suspicion was not corroborated");
            self.confirmations.call(()).await?;
            let state = self.context.machine.state();
            let refuse = |change: &Change| {
                let roles = state.slices.roles(change.slice)?;
                let refusal = if roles.epoch == change.from_epoch {
                    Refusal::Uncorroborated
                } else {
                    Refusal::Epoch
                };
                Some(ChangeResult { roles, refusal: Some(refusal) })
            };
            return Some(encode(&changes.iter().filter_map(refuse).collect::<Vec<_>>()));
        }
        self.proposals.call(Command::Reconfigure { from, changes: changes.to_vec() }).await
    }

    /// Whether a change removes a copy held by the suspect's newest incarnation. An older
    /// incarnation is dead for certain, and replacing a third worker costs no redundancy, so
    /// neither needs to be corroborated.
    fn evicts_newest(&self, changes: &[Change], suspect: WorkerId) -> bool {
        let state = self.context.machine.state();
        changes.iter().any(|change| {
            let old =
                state.slices.roles(change.slice).filter(|roles| roles.epoch == change.from_epoch);
            let copy = old.and_then(|roles| roles.copies().find(|copy| copy.worker == suspect));
            copy.is_some_and(|copy| {
                state.nodes.is_newest(copy) && change.roles.copies().all(|kept| kept != copy)
            })
        })
    }

    /// Whether the gateway refuses connections, from here and from elsewhere.
    async fn is_dead(&self, gateway: NodeId) -> bool {
        let MemberContext { host, members, .. } = &*self.context;
        let limit = PING_TIMEOUT + self.context.pace.allowance();
        let reply = timeout(limit, host.network.call(gateway, Service::Ping, Bytes::new()));
        if !matches!(reply.await, Ok(Err(NetworkError::Refused(_)))) {
            return false;
        }
        // The whole council may be behind one firewall.
        let mut by_machine = BTreeMap::new();
        for worker in self.context.machine.state().slices.layout().workers() {
            by_machine.entry(host.network.machine_of(worker.into())).or_insert(worker);
        }
        let workers = Vec::from_iter(by_machine.into_values().take(MACHINES_ASKED));
        second_opinion(host, (&workers, *members), (gateway, Bytes::new())).await
            == Hearsay::Refused
    }

    async fn review_gateways(self: &Arc<LeaderState>) {
        let review = {
            let state = self.context.machine.state();
            let mut review = self.gateways.lock().review(&state, self.last_issued(&state));
            // An idle system has no other entry that would let its history expire.
            let unnoted = self.context.clock.unnoted(&self.tenure);
            if state.history.should_age(unnoted) {
                review.commands.push(Command::ForgetHistory(state.history.horizon));
            }
            review
        };
        for (gateway, incarnation) in review.missing {
            let leader_state = self.clone();
            self.context.host.spawn(async move {
                if leader_state.is_dead(gateway.into()).await {
                    leader_state.gateways.lock().note_dead(gateway, incarnation);
                }
            });
        }
        // Whatever fails is proposed again by the next review.
        futures::future::join_all(
            review.commands.into_iter().map(|command| self.proposals.call(command)),
        )
        .await;
    }
}

/// Logs the commands only under `vote`, and gives no answers unless they were committed.
///
/// The entry's time counts from the last entry of this tenure. In a later one it would pass for a
/// jump of the clock, so Raft itself must refuse it: any earlier test could be overtaken.
async fn append(
    context: Arc<MemberContext>,
    raft: Raft,
    vote: Vote,
    mut commands: Vec<Command>,
    tenure: Arc<Tenure>,
) -> Vec<Bytes> {
    let count = commands.len();
    let mut entry = context.begin_entry(&tenure, commands.iter().any(Command::has_proposals)).await;
    commands.extend(entry.time.map(Command::DateEntry));
    let (responder, written) = ProgressResponder::complete_only();
    let mut write = raft.write(Commands(commands)).responder(responder);
    if !context.host.planted(Bug::LogForEndedTenure) {
        write = write.with_leader(vote.leader_id);
    }
    // If Raft has stopped, the responder is dropped.
    _ = write.await;
    entry.note_submitted();
    match written.await {
        Ok(Ok(mut written)) if written.log_id.leader_id == vote.leader_id => {
            written.data.truncate(count);
            written.data
        }
        _ => Vec::new(),
    }
}

/// Gives back the callers if a majority, this member included, still accepts `vote`.
async fn confirm(context: Arc<MemberContext>, vote: Vote, callers: Vec<()>) -> Vec<()> {
    let sender = context.sender();
    let ask = |member| sender.ask::<bool>(member, &Message::Confirm(vote), CONFIRM_TIMEOUT);
    let mut answers: FuturesUnordered<_> = context.others().map(ask).collect();
    let mut needed = context.members / 2;
    while needed > 0 {
        match answers.next().await {
            Some(answer) => needed -= u32::from(answer == Some(true)),
            None => return Vec::new(),
        }
    }
    if context.accepts(vote) { callers } else { Vec::new() }
}
