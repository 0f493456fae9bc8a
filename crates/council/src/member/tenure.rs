//! One spell as leader: answering questions, and issuing timestamps.
//!
//! A tenure begins by opening a new span of timestamps in the log. The span lies above all
//! that any earlier leader could issue, and once the entry is applied, so is everything before it.
//!
//! Every answer that does not go through the log waits for a confirmation: a round, begun after the question
//! arrived, in which a majority says that it has voted for nobody later. No later leader can then have answered
//! anything before the question was asked. The round reads one word of memory on each member. It involves no
//! disk, no lease and no clock, and all the questions that are waiting share it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use understudy_host::codec::encode;
use understudy_host::{NetworkError, PING_TIMEOUT, Service, probe};
use understudy_placement::{Member, NodeId, Timestamp, WorkerId};

use super::detector::Detector;
use super::gateways::Gateways;
use super::handover::hand_over_if_lossy;
use super::peers::{Message, send};
use super::runtime::{Commands, Raft, Vote, on_host};
use super::{Leader, RETRY_PAUSE, Seat};
use crate::batcher::Batcher;
use crate::news::{Cursor, Interest};
use crate::protocol::{Question, REPORT_PERIOD, StampsIssued, StampsWanted};
use crate::state::{Changes, Command, Run, SPAN, State};
use crate::{Accusation, Change, Refusal, Verdict};

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);

/// Every change wakes every worker's watch, though it concerns few. So after one that did not, a watch rests for longer
/// the more there are, which bounds their cost however fast the changes come.
const REST_PER_WORKER: Duration = Duration::from_micros(20);
const SHORTEST_REST: Duration = Duration::from_millis(2);

pub(super) struct Tenure {
    seat: Arc<Seat>,
    pub vote: Vote,
    last_issued: AtomicU64,
    running_low: Notify,
    /// The commits that took their timestamps from memory, and all before this tenure.
    changes: Mutex<Changes>,
    /// The last timestamp that each run of a gateway may have been issued, by this leader or another.
    issued_to: Mutex<BTreeMap<Run, Timestamp>>,
    confirmations: Batcher<(), ()>,
    proposals: Arc<Batcher<Command, Bytes>>,
    detector: Arc<Detector>,
    gateways: Mutex<Gateways>,
}

/// Leads under `vote` until it is aborted.
pub(super) async fn lead(seat: Arc<Seat>, raft: Raft, vote: Vote) {
    let tenure = loop {
        match Tenure::begin(&seat, &raft, vote).await {
            Some(tenure) => break Arc::new(tenure),
            None => sleep(RETRY_PAUSE).await,
        }
    };
    tracing::info!(member = %seat.id, term = vote.leader_id.term, "leading");
    seat.leader.send_if_modified(|leader| {
        let still_leading = seat.accepts(vote);
        if still_leading {
            *leader = Leader::This(tenure.clone());
        }
        still_leading
    });
    let review = async {
        loop {
            sleep(REPORT_PERIOD).await;
            tenure.review_gateways().await;
        }
    };
    // Each commit opens a new span too, so this is for long spells of reading alone.
    let renew = async {
        loop {
            tenure.running_low.notified().await;
            tenure.proposals.call(Command::NewSpan).await;
        }
    };
    let handover = hand_over_if_lossy(&seat.host, &raft, seat.remote_members().collect());
    futures::future::join4(review, renew, tenure.detector.review_quarantine(), handover).await;
}

impl Tenure {
    async fn begin(seat: &Arc<Seat>, raft: &Raft, vote: Vote) -> Option<Tenure> {
        let proposals = Batcher::start(&seat.host, {
            let (host, raft) = (seat.host.clone(), raft.clone());
            move |commands| on_host(&host, append(raft.clone(), vote, commands))
        });
        let confirmations = Batcher::start(&seat.host, {
            let seat = seat.clone();
            move |callers| confirm(seat.clone(), vote, callers)
        });
        proposals.call(Command::NewSpan).await?;
        let (proposals, members) = (Arc::new(proposals), seat.remote_members().map(NodeId::from).collect());
        let detector = Detector::new(&seat.host, seat.machine.clone(), proposals.clone(), members);
        let issued_to = {
            let state = seat.machine.state();
            let runs = state.nodes.gateways().iter().map(|(&gateway, it)| (gateway, it.incarnation));
            runs.map(|run| (run, Timestamp(state.timestamps.floor))).collect()
        };
        Some(Tenure {
            issued_to: Mutex::new(issued_to),
            seat: seat.clone(),
            vote,
            last_issued: AtomicU64::default(),
            running_low: Notify::new(),
            changes: Mutex::new(Changes::after(Timestamp(seat.machine.state().timestamps.floor))),
            confirmations,
            proposals,
            detector,
            gateways: Mutex::default(),
        })
    }

    /// `None` if this member may no longer lead.
    pub async fn answer(&self, question: &Question) -> Option<Bytes> {
        let machine = &self.seat.machine;
        match *question {
            Question::Timestamps(ref wanted) => {
                self.confirmations.call(()).await?;
                self.timestamps(wanted)
            }
            Question::LastChanged(ref tables) => {
                self.confirmations.call(()).await?;
                let (state, issued) = (machine.state(), self.changes.lock());
                let latest = |&table| state.changes.latest(table).max(issued.latest(table));
                Some(encode(&tables.iter().map(latest).collect::<Vec<_>>()))
            }
            Question::News { interest, known } | Question::Watch { interest, known, .. } => {
                if let Question::Watch { hold, .. } = *question {
                    let _ = timeout(hold, self.await_news(interest, known)).await;
                }
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().news(interest, known)))
            }
            Question::Roles(ref slices) => {
                self.confirmations.call(()).await?;
                let state = machine.state();
                let roles = |&slice| Some((slice, state.slices.roles(slice)?));
                Some(encode(&slices.iter().filter_map(roles).collect::<Vec<_>>()))
            }
            Question::Witnessed(slice) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().slices.witnessed(slice)))
            }
            Question::Outcome(transaction) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().decisions.of(transaction)))
            }
            Question::LeftBehind((gateway, incarnation)) => {
                self.confirmations.call(()).await?;
                let state = machine.state();
                let commits = state.decisions.commits_of(gateway);
                Some(encode(&Vec::from_iter(commits.filter(|(id, _)| id.incarnation < incarnation))))
            }
            Question::GatewaysActiveSince(snapshot) => {
                self.confirmations.call(()).await?;
                let issued_to = self.issued_to.lock();
                let active = issued_to.iter().filter(|(_, last)| **last > snapshot);
                Some(encode(&Vec::from_iter(active.map(|(run, _)| run))))
            }
            Question::CanBackdate(transaction, snapshot) => {
                self.confirmations.call(()).await?;
                Some(encode(&machine.state().usage.can_backdate(transaction, snapshot)))
            }
            Question::Report { gateway, incarnation, oldest } => {
                self.gateways.lock().report(gateway, incarnation, oldest);
                Some(encode(&()))
            }
            Question::Reconfigure { from, ref changes, accusation } => {
                self.reconfigure(from, changes, accusation).await
            }
            Question::Propose(ref command) => self.proposals.call(command.clone()).await,
        }
    }

    /// They are good only with a confirmation.
    pub fn timestamps(&self, wanted: &StampsWanted) -> Option<Bytes> {
        // One state gives the timestamps and the news, which thus holds all that was stamped below them.
        let state = self.seat.machine.state();
        let commits_after = |((gateway, incarnation), since)| {
            let commits = state.decisions.commits_of(gateway);
            let new =
                commits.filter(|(id, commit)| id.incarnation == incarnation && commit.timestamp > since);
            new.map(|(id, commit)| (id.sequence, commit.timestamp)).collect()
        };
        // Under one lock, so that whoever has a later timestamp and then asks finds these noted.
        let mut changes = self.changes.lock();
        let first = self.issue(&state, wanted.count.into())?;
        changes.note(&wanted.changing, self.last_issued(&state));
        self.issued_to.lock().extend(wanted.commits.map(|(run, _)| (run, self.last_issued(&state))));
        drop(changes);
        let issued = StampsIssued {
            first,
            news: state.news(Interest::MapAndCatalog, wanted.known),
            commits: wanted.commits.map_or_else(Vec::new, commits_after),
            under: self.vote,
        };
        drop(state);
        // A member takes a later leader's vote before its entries, so this shows that the span was this tenure's own.
        self.seat.accepts(self.vote).then(|| encode(&issued))
    }

    fn issue(&self, state: &State, count: u64) -> Option<Timestamp> {
        let span = state.timestamps;
        let advance = |last: u64| Some(last.max(span.floor) + count).filter(|&last| last <= span.ceiling);
        let before = self.last_issued.fetch_update(Ordering::SeqCst, Ordering::SeqCst, advance);
        if self.last_issued(state).0 + count > span.floor + SPAN / 2 {
            self.running_low.notify_one();
        }
        Some(Timestamp(before.ok()?.max(span.floor) + 1))
    }

    fn last_issued(&self, state: &State) -> Timestamp {
        Timestamp(self.last_issued.load(Ordering::SeqCst).max(state.timestamps.floor))
    }

    async fn await_news(&self, interest: Interest, mut known: Cursor) {
        let mut cursor = self.seat.machine.watch_cursor();
        let rest = REST_PER_WORKER * self.seat.machine.state().slices.layout().worker_count() as u32;
        for round in 0.. {
            let news = self.seat.machine.state().news(interest, known);
            if !news.is_empty() {
                return;
            }
            if round > 0 && matches!(interest, Interest::Worker(_)) && rest >= SHORTEST_REST {
                sleep(rest).await;
            }
            if cursor.changed().await.is_err() {
                return;
            }
            known = news.cursor;
        }
    }

    async fn reconfigure(
        &self,
        from: Member,
        changes: &[Change],
        accusation: Option<Accusation>,
    ) -> Option<Bytes> {
        if let Some(accusation) = accusation.filter(|it| self.evicts_newest(changes, it.accused))
            && !self.detector.upholds(from, accusation).await
        {
            probe!("council: an accusation was not corroborated");
            self.confirmations.call(()).await?;
            let state = self.seat.machine.state();
            let refuse = |change: &Change| {
                let roles = state.slices.roles(change.slice)?;
                let refusal =
                    if roles.epoch == change.from_epoch { Refusal::Uncorroborated } else { Refusal::Epoch };
                Some(Verdict { roles, refusal: Some(refusal) })
            };
            return Some(encode(&changes.iter().filter_map(refuse).collect::<Vec<_>>()));
        }
        self.proposals.call(Command::Reconfigure { from, changes: changes.to_vec() }).await
    }

    /// Whether a change removes a copy held by the accused's newest incarnation. An older incarnation is dead
    /// for certain, and replacing a witness costs no redundancy, so neither needs to be corroborated.
    fn evicts_newest(&self, changes: &[Change], accused: WorkerId) -> bool {
        let state = self.seat.machine.state();
        changes.iter().any(|change| {
            let old = state.slices.roles(change.slice).filter(|roles| roles.epoch == change.from_epoch);
            let copy = old.and_then(|roles| roles.copies().find(|copy| copy.worker == accused));
            copy.is_some_and(|copy| {
                state.nodes.is_newest(copy) && change.roles.copies().all(|kept| kept != copy)
            })
        })
    }

    /// `None` if the node stays silent.
    async fn ping(&self, node: NodeId) -> Option<Result<(), NetworkError>> {
        let reply = self.seat.host.network.call(node, Service::Ping, Bytes::new());
        timeout(PING_TIMEOUT, reply).await.ok().map(|reply| reply.map(drop))
    }

    async fn review_gateways(self: &Arc<Tenure>) {
        let review = {
            let state = self.seat.machine.state();
            self.gateways.lock().review(&state, self.last_issued(&state))
        };
        for (gateway, incarnation) in review.missing {
            let tenure = self.clone();
            self.seat.host.spawn(async move {
                if let Some(Err(NetworkError::Refused(_))) = tenure.ping(gateway.into()).await {
                    tenure.gateways.lock().note_dead(gateway, incarnation);
                }
            });
        }
        // Whatever fails is proposed again by the next review.
        futures::future::join_all(review.commands.into_iter().map(|command| self.proposals.call(command)))
            .await;
    }
}

/// Gives no answers unless the entry was committed under `vote`.
async fn append(raft: Raft, vote: Vote, commands: Vec<Command>) -> Vec<Bytes> {
    match raft.client_write(Commands(commands)).await {
        Ok(written) if written.log_id.leader_id == vote.leader_id => written.data,
        _ => Vec::new(),
    }
}

/// Gives back the callers if a majority, this member included, still accepts `vote`.
async fn confirm(seat: Arc<Seat>, vote: Vote, callers: Vec<()>) -> Vec<()> {
    let ask = |member| send::<bool>(&seat.host, member, &Message::Confirm(vote), CONFIRM_TIMEOUT);
    let mut answers: FuturesUnordered<_> = seat.others().map(ask).collect();
    let mut needed = seat.members / 2;
    while needed > 0 {
        match answers.next().await {
            Some(answer) => needed -= u32::from(answer == Some(true)),
            None => return Vec::new(),
        }
    }
    if seat.accepts(vote) { callers } else { Vec::new() }
}
