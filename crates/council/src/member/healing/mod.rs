//! Healing: the leader finds silent machines, and has their nodes made again on others.
//!
//! A machine is *silent* while none of its nodes answers a ping. Each machine's supervisor
//! *attends*, which is a long poll for the seats, and says what room the machine has. This module
//! gathers both into a [`Survey`], and `policy` decides what follows from it.
//!
//! A `resize` reaches the supervisors the same way: the leader passes its [`Intent`] on to them,
//! and their rooms back.
//!
//! Only the seats are in the log, so a new leader counts every silence from its own start.

mod policy;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use understudy_host::codec::decode;
use understudy_host::{Bug, NetworkError, PING_TIMEOUT, Service, probe};
use understudy_placement::{CouncilId, NodeId};

use self::policy::{Plan, Survey};
use super::MemberContext;
use super::peers::Message;
use crate::batcher::Batcher;
use crate::protocol::ATTENDANCE_HOLD;
use crate::state::Command;
use crate::{
    Attendance, Findings, Fleet, Instructions, Intent, Move, PlannedMove, Prospects, Seats,
};

/// A supervisor that has not attended for this long is taken to be gone.
const ABSENT_AFTER: Duration = ATTENDANCE_HOLD.saturating_mul(3);
/// A resize that has not repeated its intent for this long is taken to have been interrupted.
const INTENT_LASTS: Duration = Duration::from_secs(3);
const SURVEYS_BEFORE_HEALING: u32 = 20;
const MIN_PERIOD: Duration = Duration::from_millis(250);
const MAX_PERIOD: Duration = Duration::from_secs(5);

pub(super) struct Healer {
    context: Arc<MemberContext>,
    proposals: Arc<Batcher<Command, Bytes>>,
    /// When each machine's supervisor last attended, and what it said.
    attendance: Mutex<BTreeMap<u32, (Instant, Attendance)>>,
    findings: Mutex<Findings>,
    intent: Mutex<Option<(Instant, Intent)>>,
    /// A resize is waiting for former seats to be released.
    survey_wanted: Notify,
}

#[derive(PartialEq)]
enum Answer {
    None,
    Starting,
    Ready,
}

impl Healer {
    pub fn new(context: Arc<MemberContext>, proposals: Arc<Batcher<Command, Bytes>>) -> Healer {
        let (attendance, findings, intent, survey_wanted) = Default::default();
        Healer { context, proposals, attendance, findings, intent, survey_wanted }
    }

    pub fn report(&self) -> (Seats, Findings) {
        let with_progress = |planned: PlannedMove| {
            let NodeId::Worker(worker) = planned.node else { return (planned, None) };
            let attendance = self.attendance.lock();
            let room = attendance.get(&planned.to).and_then(|(_, it)| it.room.as_ref());
            (planned, room.and_then(|room| room.seeds.get(&worker).cloned()))
        };
        let moves = self.intent().map(|it| it.moves.into_iter().map(with_progress).collect());
        let is_established = self.context.machine.state().has_most_workers();
        (self.seats(), Findings { moves, is_established, ..self.findings.lock().clone() })
    }

    fn intent(&self) -> Option<Intent> {
        let intent = self.intent.lock();
        intent.as_ref().filter(|(at, _)| at.elapsed() < INTENT_LASTS).map(|(_, it)| it.clone())
    }

    /// Two commands are kept apart only so that they do not undo each other's work. The log tests
    /// each move for itself.
    pub fn intend(&self, intent: &Intent) -> Option<Prospects> {
        if self.intent().is_some_and(|other| other.command != intent.command) {
            return None;
        }
        *self.intent.lock() = Some((Instant::now(), intent.clone()));
        let seats = self.seats();
        if seats.rebuilding().next().is_some() {
            self.survey_wanted.notify_one();
        }
        let attendance = self.attendance.lock();
        let attending = attendance.iter().filter(|(_, (at, _))| at.elapsed() < ABSENT_AFTER);
        let rooms =
            attending.clone().filter_map(|(&machine, (_, it))| Some((machine, it.room.clone()?)));
        let rooms = rooms.filter(|(_, room)| room.command == Some(intent.command));
        let informed = attending.clone().filter(|(_, (_, it))| it.known == Some(seats.version));
        let kept = informed.map(|(&machine, (_, it))| (machine, it.kept.clone())).collect();
        let attending = attending.map(|(&machine, _)| machine).collect();
        Some(Prospects { seats, rooms: rooms.collect(), attending, kept })
    }

    /// A leader that simply left would hold up every request until the others had missed it.
    pub async fn hand_over(&self, member: CouncilId, successor: CouncilId) {
        if let Some(raft) = self.context.raft.get().filter(|_| member == self.context.id) {
            _ = raft.trigger().transfer_leader(successor.0).await;
        }
    }

    fn seats(&self) -> Seats {
        let state = self.context.machine.state();
        Seats { system: state.lineage.system(), ..Seats::clone(&state.seats) }
    }

    pub async fn attend(&self, attendance: &Attendance) -> Instructions {
        let Attendance { host, known, kept, .. } = attendance;
        let MemberContext { fleet, machine, .. } = &*self.context;
        let place = fleet.borrow().machines.iter().find(|it| it.1.0 == *host).map(|it| *it.0);
        self.attendance.lock().extend(place.map(|it| (it, (Instant::now(), attendance.clone()))));
        let is_known = || Some(machine.state().seats.version) == *known;
        let mut cursor = machine.watch_cursor();
        let arriving = || {
            let moves = self.intent().into_iter().flat_map(|intent| intent.moves);
            let next = moves.filter(|it| it.is_next && Some(it.to) == place);
            BTreeSet::from_iter(next.filter_map(|it| match it.node {
                NodeId::Worker(worker) => Some(worker),
                _ => None,
            }))
        };
        let hold = if arriving().is_empty() { ATTENDANCE_HOLD } else { MIN_PERIOD };
        _ = timeout(hold, async { while is_known() && cursor.changed().await.is_ok() {} }).await;
        let is_rebuilding = machine.state().seats.rebuilding().next().is_some();
        let command = self.intent().map(|intent| intent.command);
        let wants_room = is_rebuilding
            || command.is_some()
            || !self.findings.lock().silent.is_empty()
            || kept.iter().any(|it| !it.records.is_empty());
        let seats = (!is_known()).then(|| self.seats());
        let is_established = machine.state().has_most_workers();
        Instructions { seats, wants_room, seed: arriving(), command, is_established }
    }

    /// Runs for as long as this member leads.
    pub async fn run(&self) {
        let fleet = || self.context.fleet.borrow().clone();
        let (mut silent_since, mut was_stopped) = (BTreeMap::new(), false);
        let mut fleets = self.context.fleet.subscribe();
        while fleets.wait_for(|fleet| fleet.machines.len() > 1).await.is_ok() {
            let period = match fleet().heal_after {
                Duration::ZERO => MAX_PERIOD,
                after => (after / SURVEYS_BEFORE_HEALING).clamp(MIN_PERIOD, MAX_PERIOD),
            };
            _ = timeout(period, self.survey_wanted.notified()).await;
            let (fleet, seats) = (fleet(), self.context.machine.state().seats.clone());
            let survey = self.survey(&fleet, &seats, &mut silent_since).await;
            let Plan { moves, mut whole, alerts, is_stopped } = {
                let state = self.context.machine.state();
                if state.seats.version != seats.version {
                    continue;
                }
                policy::plan(&fleet, &state, &survey)
            };
            // Machines that fell silent together come back one by one, so the last get more time.
            if std::mem::replace(&mut was_stopped, is_stopped) && !is_stopped {
                silent_since.clear();
                continue;
            }
            if self.context.host.planted(Bug::ReleaseFormerSeatEarly) {
                whole.extend(seats.rebuilding().map(|(node, _)| node));
            }
            self.publish(Findings { silent: survey.silent, alerts, ..Findings::default() });
            join_all(moves.into_iter().map(|it| self.reseat(&fleet, it))).await;
            join_all(whole.into_iter().map(|it| self.release(it, seats.generation(it)))).await;
        }
    }

    async fn survey(
        &self,
        fleet: &Fleet,
        seats: &Seats,
        silent_since: &mut BTreeMap<u32, Instant>,
    ) -> Survey {
        let mut nodes = BTreeMap::<u32, Vec<NodeId>>::new();
        for (&node, &home) in &fleet.homes {
            nodes.entry(seats.machine(node, home)).or_default().push(node);
        }
        let answers = join_all(nodes.values().map(|nodes| self.does_any_answer(nodes))).await;
        let (mut survey, now) = (Survey::default(), Instant::now());
        for ((&machine, nodes), answers) in nodes.iter().zip(answers) {
            survey.answers.insert(machine, answers);
            if !answers && nodes.iter().any(|it| !matches!(it, NodeId::Gateway(_))) {
                survey.silent.insert(machine, now - *silent_since.entry(machine).or_insert(now));
            }
        }
        silent_since.retain(|machine, _| survey.silent.contains_key(machine));

        let troubled = survey.silent.keys().flat_map(|machine| nodes[machine].iter().copied());
        let mut troubled = Vec::from_iter(troubled.chain(seats.rebuilding().map(|(node, _)| node)));
        for (&machine, (_, attendance)) in &*self.attendance.lock() {
            survey.kept.extend(attendance.kept.iter().map(|it| (machine, it.clone())));
        }
        for (_, kept) in survey.kept.iter().filter(|(_, it)| fleet.homes.contains_key(&it.node)) {
            let state = self.context.machine.state();
            let slices = state.slices.layout().slices();
            for slice in kept.records.iter().filter_map(|it| slices.get(it.0 as usize)) {
                troubled.extend([kept.node, slice.primary.into()]);
            }
        }
        let mut concerned = BTreeSet::new();
        for node in troubled {
            concerned.extend(policy::group_of(fleet, &self.context.machine.state(), node));
        }
        let if_ready = async |node| self.is_ready(node, seats).await.then_some(node);
        let ready = join_all(concerned.into_iter().map(if_ready)).await;
        survey.ready = ready.into_iter().flatten().collect();

        let mut attendance = self.attendance.lock();
        attendance.retain(|_, (at, _)| at.elapsed() < ABSENT_AFTER);
        survey.attending = attendance.iter().map(|(&on, (_, it))| (on, it.room.clone())).collect();
        survey
    }

    /// A ping may reach a moved node's old process, through any address book that lags. A worker's
    /// incarnation shows that, but a member must answer under the generation of its new seat.
    async fn is_ready(&self, node: NodeId, seats: &Seats) -> bool {
        match node {
            NodeId::Council(member) if seats.is_rebuilding(node) => {
                let ask =
                    || self.context.sender().ask(member, &Message::HasRecovered, PING_TIMEOUT);
                self.context.seats.get().generation(node) == seats.generation(node)
                    && (member == self.context.id || ask().await == Some(true))
            }
            _ => self.ping(node).await == Answer::Ready,
        }
    }

    /// A machine that is well costs one ping.
    async fn does_any_answer(&self, nodes: &[NodeId]) -> bool {
        let Some((&first, rest)) = nodes.split_first() else { return false };
        self.ping(first).await != Answer::None
            || (join_all(rest.iter().map(|&it| self.ping(it))).await.iter())
                .any(|answer| *answer != Answer::None)
    }

    async fn ping(&self, node: NodeId) -> Answer {
        let host = &self.context.host;
        if node == host.node {
            return Answer::Ready;
        }
        match timeout(PING_TIMEOUT, host.network.call(node, Service::Ping, Bytes::new())).await {
            Ok(Ok(_)) => Answer::Ready,
            Ok(Err(NetworkError::Starting(_))) => Answer::Starting,
            _ => Answer::None,
        }
    }

    fn publish(&self, findings: Findings) {
        let mut published = self.findings.lock();
        for alert in findings.alerts.iter().filter(|it| !published.alerts.contains(it)) {
            probe!("council: healing needs an operator");
            tracing::warn!("healing needs an operator: {alert}");
        }
        *published = findings;
    }

    async fn reseat(&self, fleet: &Fleet, wanted: Move) {
        let answer = self.proposals.call(Command::Reseat(wanted)).await;
        if answer.is_some_and(|answer| decode(&answer).unwrap_or(false)) {
            probe!("council: a node is reseated");
            let [from, to] = [wanted.from, wanted.to].map(|it| policy::host_of(fleet, it));
            tracing::warn!("moved {} from {from} to {to}", wanted.node);
        }
    }

    async fn release(&self, node: NodeId, generation: u64) {
        if self.proposals.call(Command::ReleaseFormerSeats { node, generation }).await.is_some() {
            probe!("council: a former seat is released");
            tracing::info!("{node} is whole at its new seat");
        }
    }
}
