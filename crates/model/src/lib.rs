//! A model of commit, failover and rejoin together, small enough to check exhaustively.
//!
//! There is one slice with two copies, a third worker, the council, and two transactions. The first
//! writes to the slice, and the council decides it. The other either reads the first one's row at a
//! snapshot, or is its rival in a write skew. [`Bounds`] limit the faults. Within them every order
//! of every [`Step`] is tried, and the four promises are checked in every state. Each [`Rule`] can
//! be left out, to show that the checker then finds the race that the rule is for.
//!
//! A call is one step at its receiver, and the caller acts on the reply in a later step, or never.
//! Any request may be made again at any time, of any copy. That covers messages that are delayed,
//! repeated or lost, and nodes that pause or are cut off, without a queue to multiply the states.
//! Requests to the council do wait in a queue, because they outlive both their sender's intent and
//! its process. Nothing here knows who is alive: any copy may report its peer as failed whenever it
//! likes.
//!
//! Left out: locks, the horizon, files and compaction, and the council's own replication.
//! The simulator has them. Locks, a second slice and the catalog have a model of their own, in
//! [`isolation`], and so have additions that share a row, in [`escrow`], and a worker that is
//! moved to another machine, in [`seats`].

mod commit;
pub mod escrow;
mod failover;
pub mod isolation;
mod log;
mod promises;
mod rejoin;
mod replication;
mod rules;
pub mod seats;
mod state;

use stateright::{Model, Property};

use log::Writer;
pub use promises::Promise;
pub use rules::Rule;
use state::{Side, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Second {
    /// Reads the first transaction's row at a snapshot.
    Reader,
    /// Each has read the row that the other writes, so at most one may commit.
    Rival,
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub second: Second,
    /// Changes of roles: removals, promotions, handbacks and new third workers.
    pub epochs: u8,
    /// Restarts of either copy. One of them may be on an old or empty disk.
    pub crashes: u8,
    pub third_worker_losses: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Design {
    pub bounds: Bounds,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Prepare(Writer, Side),
    /// A statement that defers its sync is answered.
    AnswerFromMemory(Writer, Side),
    /// A copy that believes itself the standby says that it has a statement.
    GiveReceipt(Writer, Side),
    TakeTimestamp(Writer),
    /// A snapshot read, or the check of a read at commit: they ask the same question.
    Read(Writer, Side),
    /// The reader's gateway gets a newer list of unsettled transactions.
    RefreshList(Writer),
    /// At the council.
    Decide(Writer),
    /// For the first transaction's gateway, or for anyone who takes that transaction for an orphan.
    Resolve(Side),
    /// The gateway reports the first transaction as settled.
    Forget,

    Ship(Side),
    CollectAcknowledgement(Side),
    TellThirdWorkerEarly(Side),
    Count(Side),

    AskToServeAlone(Side),
    AskToHandBack(Side),
    AskForNewThirdWorker(Side),
    /// The council gets to the nth waiting request.
    Swap(usize),
    HearFromCouncil(Side),

    /// The copy restarts with this many entries on its disk.
    Crash(Side, usize),
    /// The copy restarts with the log that it gave up when it last rejoined.
    RestoreDivergedDisk(Side),
    LoseThirdWorker,
    /// The third worker restarts on the disk that it had before it was appointed.
    RestoreThirdWorkersDisk,
    ClaimAlone(Side),
    ClaimWithPeer(Side),
    /// An evicted copy replays the third worker's record, and asks to replace the survivor.
    TakeOver(Side),
    Join(Side),
    AskToPromote(Side),
}

/// `None` if the step cannot be taken in this state.
type Taken = Option<()>;

fn require(condition: bool) -> Taken {
    condition.then_some(())
}

impl Design {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take(&self, state: &mut State, step: Step) -> Taken {
        match step {
            Step::Prepare(writer, side) => self.prepare(state, writer, side),
            Step::AnswerFromMemory(writer, side) => self.answer_from_memory(state, writer, side),
            Step::GiveReceipt(writer, side) => self.give_receipt(state, writer, side),
            Step::TakeTimestamp(writer) => self.take_timestamp(state, writer),
            Step::Read(writer, side) => self.read(state, writer, side),
            Step::RefreshList(reader) => self.refresh_list(state, reader),
            Step::Decide(writer) => self.decide(state, writer),
            Step::Resolve(side) => self.resolve(state, side),
            Step::Forget => self.forget(state),
            Step::Ship(side) => self.ship(state, side),
            Step::CollectAcknowledgement(side) => self.collect_acknowledgement(state, side),
            Step::TellThirdWorkerEarly(side) => self.tell_third_worker_early(state, side),
            Step::Count(side) => self.count(state, side),
            Step::AskToServeAlone(side) => self.ask_to_serve_alone(state, side),
            Step::AskToHandBack(side) => self.ask_to_hand_back(state, side),
            Step::AskForNewThirdWorker(side) => self.ask_for_new_third_worker(state, side),
            Step::Swap(nth) => self.swap(state, nth),
            Step::HearFromCouncil(side) => self.hear_from_council(state, side),
            Step::Crash(side, kept) => self.crash(state, side, kept),
            Step::RestoreDivergedDisk(side) => self.restore_diverged_disk(state, side),
            Step::LoseThirdWorker => self.lose_third_worker(state),
            Step::RestoreThirdWorkersDisk => self.restore_third_workers_disk(state),
            Step::ClaimAlone(side) => self.claim_alone(state, side),
            Step::ClaimWithPeer(side) => self.claim_with_peer(state, side),
            Step::TakeOver(side) => self.take_over(state, side),
            Step::Join(side) => self.join(state, side),
            Step::AskToPromote(side) => self.ask_to_promote(state, side),
        }
    }
}

impl Model for Design {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::initial()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        for side in Side::BOTH {
            for writer in Writer::BOTH {
                let of_copy = [Prepare, AnswerFromMemory, GiveReceipt, Read];
                steps.extend(of_copy.map(|step| step(writer, side)));
            }
            steps.extend(
                [Resolve, Ship, CollectAcknowledgement, TellThirdWorkerEarly, Count]
                    .map(|step| step(side)),
            );
            steps.extend(
                [AskToServeAlone, AskToHandBack, AskForNewThirdWorker, HearFromCouncil]
                    .map(|step| step(side)),
            );
            steps.extend(
                [ClaimAlone, ClaimWithPeer, TakeOver, Join, AskToPromote].map(|step| step(side)),
            );
            steps.extend((0..=state[side].log.len()).map(|kept| Crash(side, kept)));
            steps.push(RestoreDivergedDisk(side));
        }
        steps.extend(Writer::BOTH.map(TakeTimestamp));
        steps.extend(Writer::BOTH.map(RefreshList));
        steps.extend(Writer::BOTH.map(Decide));
        steps.extend((0..state.requests.len()).map(Swap));
        steps.extend([Forget, LoseThirdWorker, RestoreThirdWorkersDisk]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        (next != *state
            && next.requests.iter().all(|request| request.roles.epoch <= self.bounds.epochs))
        .then_some(next)
    }

    fn properties(&self) -> Vec<Property<Design>> {
        promises::properties()
    }
}
