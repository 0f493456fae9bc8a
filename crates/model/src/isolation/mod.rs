//! A model of isolation: two slices, the catalog, locks, and transactions of arbitrary statements.
//!
//! The crate's main model shows that a slice behaves as one reliable log through any failover. This
//! one takes that for granted, and checks what is built on top of it. Each slice holds one row, and
//! the catalog holds one entry. A transaction may run any statements in any order, up to a bound,
//! and then commit. The value of a row or of the entry is the number of its last writer.
//!
//! The model has no timeouts, so a wait that only a timeout would end shows as a stuck state. The
//! deadlock detector is a step that is open to any transaction on a cycle of *reported* waits.
//!
//! Left out: range locks, additions, and the death of gateways. The simulator has them.
//! Backdating, refreshes, sources and exported snapshots are in [`past`].

mod commit;
mod guarantees;
pub mod past;
mod state;
mod statements;

use stateright::{Model, Property};

pub use guarantees::Guarantee;
pub use state::{Object, SLICES};
use state::{Phase, State};

/// The rules that isolation rests on. The model can do without any one, and must then fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// When a lock moves a snapshot forward, the view of the catalog moves with it.
    MoveTheCatalogToo,
    /// A snapshot moves only if all that was read at the old one is unchanged.
    ValidateBeforeMoving,
    /// A transaction gets its timestamp only once all its slices have prepared it.
    PrepareEverywhereFirst,
    /// A writer fails if a catalog entry that it has read is newer than its snapshot.
    ValidateTheCatalog,
    /// One log entry validates, stamps and installs a catalog change. Without this rule the change
    /// is prepared at the council first, and whoever might be affected waits for its outcome.
    InstallTheCatalogAtTheDecision,
    /// A read set waits for the writers of its rows that prepared before it.
    AwaitEarlierWriters,
    /// A writer aborts the transactions that have its row in a logged read set.
    AbortInvalidatedReaders,
    /// The wait of a read set for a writer is reported to the deadlock detector.
    ReportReadSetWaits,
}

/// The protocol, within bounds.
#[derive(Clone, Copy, Debug)]
pub struct Isolation {
    /// For each transaction, how many statements it may run. There are three transactions at most.
    pub statements: &'static [u8],
    /// A rule to leave out.
    pub without: Option<Rule>,
}

/// What a client may ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Statement {
    /// A plain read of a row, or a look-up in the catalog.
    Read(Object),
    /// `SELECT .. FOR UPDATE`.
    Lock(Object),
    /// An `UPDATE` of a row, or DDL. Either reads the old value.
    Write(Object),
}

/// What one transaction can do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    TakeSnapshot,
    /// Begins a statement, which may then have to wait.
    Send(Statement),
    AcquireLock,
    /// Answers the statement that had to wait.
    Answer,
    AskToCommit,
    /// The row's slice logs the prepare.
    Prepare(Object),
    AbortReaders(Object),
    /// The row's slice answers the prepare.
    Acknowledge(Object),
    /// Only without [`Rule::InstallTheCatalogAtTheDecision`].
    PrepareCatalog,
    TakeTimestamp,
    /// Validates a read at the transaction's timestamp.
    Check(Object),
    Decide,
    /// The row's slice logs the outcome, and frees the lock.
    Resolve(Object),
    LoseDeadlock,
}

/// Why a step cannot be taken.
enum Refusal {
    NotApplicable,
    Waits { blocker: usize, is_reported: bool },
}

type Taken<T = ()> = Result<T, Refusal>;

fn require(condition: bool) -> Taken {
    condition.then_some(()).ok_or(Refusal::NotApplicable)
}

/// Waits for `blocker`, if there is one.
fn wait_for(blocker: Option<usize>, is_reported: bool) -> Taken {
    blocker.map_or(Ok(()), |blocker| Err(Refusal::Waits { blocker, is_reported }))
}

/// Every step but [`Step::LoseDeadlock`].
fn ordinary_steps() -> impl Iterator<Item = Step> {
    use Step::*;
    let on_rows = SLICES.into_iter().flat_map(|row| {
        [
            Send(Statement::Lock(row)),
            Prepare(row),
            AbortReaders(row),
            Acknowledge(row),
            Resolve(row),
        ]
    });
    let on_all = Object::ALL.into_iter().flat_map(|object| {
        [Send(Statement::Read(object)), Send(Statement::Write(object)), Check(object)]
    });
    [TakeSnapshot, AcquireLock, Answer, AskToCommit, PrepareCatalog, TakeTimestamp, Decide]
        .into_iter()
        .chain(on_rows)
        .chain(on_all)
}

impl Isolation {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn transactions(&self) -> std::ops::Range<usize> {
        0..self.statements.len()
    }

    /// The state after transaction `me` has taken the step.
    fn after(&self, before: &State, me: usize, step: Step) -> Taken<State> {
        let mut after = *before;
        let state = &mut after;
        match step {
            Step::TakeSnapshot => self.take_snapshot(state, me),
            Step::Send(statement) => self.send(state, me, statement),
            Step::AcquireLock => self.acquire_lock(state, me),
            Step::Answer => self.answer(state, me),
            Step::AskToCommit => self.ask_to_commit(state, me),
            Step::Prepare(row) => self.prepare(state, me, row),
            Step::AbortReaders(row) => self.abort_readers(state, me, row),
            Step::Acknowledge(row) => self.acknowledge(state, me, row),
            Step::PrepareCatalog => self.prepare_catalog(state, me),
            Step::TakeTimestamp => self.take_timestamp(state, me),
            Step::Check(object) => self.check(state, me, object),
            Step::Decide => self.decide(state, me),
            Step::Resolve(row) => self.resolve(state, me, row),
            Step::LoseDeadlock => require(self.is_deadlocked(state, me)).map(|()| state.abort(me)),
        }?;
        require(after != *before).map(|()| after)
    }

    /// Whom the transaction waits for, and whether the deadlock detector is told.
    fn waits(&self, state: &State, me: usize) -> impl Iterator<Item = (usize, bool)> {
        ordinary_steps().filter_map(move |step| match self.after(state, me, step) {
            Err(Refusal::Waits { blocker, is_reported }) => Some((blocker, is_reported)),
            _ => None,
        })
    }

    fn is_deadlocked(&self, state: &State, me: usize) -> bool {
        let (mut reached, mut frontier) = (Vec::new(), vec![me]);
        while let Some(waiter) = frontier.pop() {
            for (blocker, is_reported) in self.waits(state, waiter) {
                if is_reported && !reached.contains(&blocker) {
                    reached.push(blocker);
                    frontier.push(blocker);
                }
            }
        }
        reached.contains(&me)
    }
}

impl Model for Isolation {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        for me in self.transactions() {
            match state[me].phase {
                Phase::Idle => actions.push((me, Step::TakeSnapshot)),
                Phase::Committed | Phase::Aborted => {
                    actions.extend(SLICES.map(|row| (me, Step::Resolve(row))))
                }
                _ => actions
                    .extend(ordinary_steps().chain([Step::LoseDeadlock]).map(|step| (me, step))),
            }
        }
    }

    fn next_state(&self, state: &State, (me, step): (usize, Step)) -> Option<State> {
        self.after(state, me, step).ok()
    }

    fn properties(&self) -> Vec<Property<Isolation>> {
        guarantees::properties()
    }
}
