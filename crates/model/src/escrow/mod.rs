//! A model of additions that share a row: two slices, their lock queues, and settlements that
//! arrive in any order.
//!
//! Each slice holds one row under `CHECK (value >= 0)`, and is taken to be one reliable log. Each
//! transaction runs one [`Program`] of its choice, and then commits or rolls back. The commits are
//! also applied one at a time, in the order of their timestamps, and every answer and every
//! snapshot is compared with that.
//!
//! None of the programs could deadlock if it took exclusive locks, so the model has no deadlock
//! detector, and a deadlock shows as a stuck state.
//!
//! Left out: range locks, validation and inserts, which the simulator has. A lock call joins its
//! queues in one step, which is what its lock order achieves.

mod row;

use stateright::{Model, Property};

use row::{Row, Waiter};

/// The rules that additions rest on. The model can do without any one, and must then fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An addition is admitted only if it succeeds whichever of the pending ones commit.
    TestTheWorstCase,
    /// An addition is not admitted while an exclusive lock is ahead of it.
    AdditionsWaitForLocks,
    /// An exclusive lock is not granted while others have additions pending.
    LocksWaitForAdditions,
    /// A statement that one slice did not admit is withdrawn from the other before it waits.
    WithdrawBeforeWaiting,
    /// A transaction that has added to a row is queued ahead of those that have not.
    AddersQueueFirst,
    /// A lock does not wait for the adders that are queued behind it.
    PassQueuedAdders,
    /// A transaction that gave up waiting for a row that it has added to locks it before it
    /// commits.
    FinishTheLock,
    /// A reader adds the amounts of the commits that are listed and not settled.
    AddListedAmounts,
    /// An addition that is settled after a later one is folded at that one's timestamp.
    FoldInOrder,
    /// Such an addition is remembered, for the snapshots between the two.
    RememberLateAdditions,
}

/// What must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guarantee {
    /// Each commit was told what it would have been told if it had run alone at its timestamp.
    Serializable,
    /// A read at any timestamp sees exactly the commits up to it.
    ExactSnapshots,
    /// Some transaction can go on, until all are over.
    NoDeadlock,
}

impl Guarantee {
    pub const ALL: [Guarantee; 3] = [Self::Serializable, Self::ExactSnapshots, Self::NoDeadlock];

    pub fn name(self) -> &'static str {
        match self {
            Self::Serializable => "serializable",
            Self::ExactSnapshots => "exact snapshots",
            Self::NoDeadlock => "no deadlock",
        }
    }
}

/// The protocol, within bounds.
#[derive(Clone, Copy, Debug)]
pub struct Escrow {
    pub transactions: usize,
    /// A rule to leave out.
    pub without: Option<Rule>,
}

/// All that one transaction does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Program {
    /// Adds this amount to both rows, in one statement.
    AddToBoth(i8),
    /// Adds this amount to the first row, and then reads it back.
    AddAndRead(i8),
    /// Locks both rows, reads them, and sets them to zero.
    Clear,
}

impl Program {
    const ALL: [Program; 4] =
        [Self::AddToBoth(1), Self::AddToBoth(-1), Self::AddAndRead(-1), Self::Clear];

    fn rows(self) -> std::ops::Range<usize> {
        if matches!(self, Self::AddAndRead(_)) { 0..1 } else { 0..2 }
    }

    /// What it makes of a value.
    fn apply(self, value: i8) -> i8 {
        match self {
            Self::AddToBoth(amount) | Self::AddAndRead(amount) => value + amount,
            Self::Clear => 0,
        }
    }
}

/// What one transaction can do next. A number is that of a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Begin(Program),
    /// The slice admits the addition, or declines it.
    Operate(usize),
    Withdraw(usize),
    /// The coordinator acts on the answers of all its slices.
    Proceed,
    /// The slice grants an exclusive lock, and gives the row.
    Grant(usize),
    /// The client cancels the read of its own row, and will commit all the same.
    GiveUp,
    /// The slice logs the new row.
    Prepare(usize),
    Commit,
    RollBack,
    Settle(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Idle,
    /// `is_queued` if this is the second attempt, which waits for its turn.
    Operating {
        is_queued: bool,
        is_declined: bool,
    },
    AwaitingTurn,
    /// `writes` unless it is only reading back what it has added to.
    Locking {
        writes: bool,
    },
    GaveUp,
    Preparing,
    Prepared,
    Committed(u8),
    Aborted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Transaction {
    program: Option<Program>,
    phase: Phase,
    /// The committed value that each lock gave it.
    seen: [Option<i8>; 2],
}

/// The slices, the transactions, and what a serial run of the commits would have made.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    rows: [Row; 2],
    transactions: Vec<Transaction>,
    /// The rows at each timestamp.
    serial: Vec<[i8; 2]>,
    is_serializable: bool,
}

fn steps() -> impl Iterator<Item = Step> {
    use Step::*;
    let on_slices = [Operate, Withdraw, Grant, Prepare, Settle].map(|step| [step(0), step(1)]);
    let others = [Proceed, GiveUp, Commit, RollBack];
    Program::ALL.map(Begin).into_iter().chain(on_slices.into_iter().flatten()).chain(others)
}

impl Escrow {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The state after transaction `me` has taken the step, if it can.
    fn after(&self, before: &State, me: usize, step: Step) -> Option<State> {
        use Phase::*;
        let mut state = before.clone();
        let Transaction { program, phase, seen } = before.transactions[me];
        let program = if let Step::Begin(chosen) = step { chosen } else { program? };
        let all = |test: &dyn Fn(&Row) -> bool| program.rows().all(|row| test(&before.rows[row]));
        let is_mine = |row| program.rows().contains(&row);
        state.transactions[me].program = Some(program);
        state.transactions[me].phase = match (phase, step) {
            (Idle, Step::Begin(Program::Clear)) => self.lock(&mut state, me, program, true),
            (Idle, Step::Begin(_)) => Operating { is_queued: false, is_declined: false },
            (Operating { is_queued, is_declined: false }, Step::Operate(row)) if is_mine(row) => {
                let is_declined = !state.rows[row].operate(self, me, program.apply(0));
                Operating { is_queued, is_declined }
            }
            (Operating { is_declined: true, .. }, Step::Withdraw(row)) => {
                state.rows[row].withdraw(me);
                phase
            }
            (Operating { is_queued, is_declined: true }, Step::Proceed) => {
                let is_withdrawn = all(&|row| !row.is_adding(me) && !row.is_queued(me));
                if !is_withdrawn && (is_queued || self.keeps(Rule::WithdrawBeforeWaiting)) {
                    return None;
                } else if is_queued {
                    self.lock(&mut state, me, program, true)
                } else {
                    let waiter = Waiter { transaction: me, is_shared: true };
                    program.rows().for_each(|row| state.rows[row].enqueue(self, waiter));
                    AwaitingTurn
                }
            }
            (AwaitingTurn, Step::Proceed) if all(&|row| row.has_turn(me)) => {
                Operating { is_queued: true, is_declined: false }
            }
            (Operating { .. }, Step::Proceed) if all(&|row| row.is_adding(me)) => match program {
                Program::AddAndRead(_) => self.lock(&mut state, me, program, false),
                _ => Prepared,
            },
            (Locking { .. }, Step::Grant(row)) if seen[row].is_none() => {
                state.transactions[me].seen[row] = Some(before.rows[row].grant(self, me)?);
                phase
            }
            (Locking { writes: false }, Step::GiveUp) if seen[0].is_none() => {
                state.rows[0].dequeue(me);
                GaveUp
            }
            (GaveUp, Step::Proceed) if !self.keeps(Rule::FinishTheLock) => Prepared,
            (GaveUp, Step::Proceed) => self.lock(&mut state, me, program, false),
            (Locking { writes }, Step::Proceed) if program.rows().all(|it| seen[it].is_some()) => {
                match seen.into_iter().flatten().all(|value| program.apply(value) >= 0) {
                    true if writes => Preparing,
                    false if writes => Aborted,
                    _ => Prepared,
                }
            }
            (Preparing, Step::Prepare(row)) => {
                state.rows[row].write(me, program.apply(seen[row]?))?;
                phase
            }
            (Preparing, Step::Proceed) if all(&|row| row.is_written_by(me)) => Prepared,
            (Prepared, Step::RollBack) => Aborted,
            (Prepared, Step::Commit) => Committed(state.commit(program, seen)),
            (Committed(_) | Aborted, Step::Settle(row)) => {
                state.rows[row].settle(self, me, before.timestamp_of(me));
                phase
            }
            _ => return None,
        };
        (state != *before).then_some(state)
    }

    fn lock(&self, state: &mut State, me: usize, program: Program, writes: bool) -> Phase {
        let waiter = Waiter { transaction: me, is_shared: false };
        program.rows().for_each(|row| state.rows[row].enqueue(self, waiter));
        Phase::Locking { writes }
    }

    fn holds(&self, state: &State, guarantee: Guarantee) -> bool {
        match guarantee {
            Guarantee::Serializable => state.is_serializable,
            Guarantee::ExactSnapshots => (0..).zip(&state.serial).all(|(snapshot, expected)| {
                let read = |row: &Row| row.read(self, snapshot, |it| state.timestamp_of(it));
                state.rows.each_ref().map(read) == *expected
            }),
            Guarantee::NoDeadlock => {
                let is_over =
                    |it: &Transaction| matches!(it.phase, Phase::Committed(_) | Phase::Aborted);
                let goes_on = |me| {
                    steps()
                        .any(|step| step != Step::GiveUp && self.after(state, me, step).is_some())
                };
                state.transactions.iter().all(is_over) || (0..self.transactions).any(goes_on)
            }
        }
    }
}

impl State {
    fn timestamp_of(&self, transaction: usize) -> Option<u8> {
        let Phase::Committed(timestamp) = self.transactions[transaction].phase else { return None };
        Some(timestamp)
    }

    /// Runs the program alone on the newest serial state, and gives the timestamp of the next.
    fn commit(&mut self, program: Program, seen: [Option<i8>; 2]) -> u8 {
        let mut values = self.serial[self.serial.len() - 1];
        for row in program.rows() {
            self.is_serializable &= seen[row].is_none_or(|seen| seen == values[row]);
            values[row] = program.apply(values[row]);
            self.is_serializable &= values[row] >= 0;
        }
        self.serial.push(values);
        self.serial.len() as u8 - 1
    }
}

impl Model for Escrow {
    type State = State;
    type Action = (usize, Step);

    /// One row has room for two withdrawals, and the other for one.
    fn init_states(&self) -> Vec<State> {
        let (values, transactions) = ([2, 1], vec![Transaction::default(); self.transactions]);
        let rows = values.map(Row::new);
        vec![State { rows, transactions, serial: vec![values], is_serializable: true }]
    }

    /// The transactions are alike, so they may as well begin in order.
    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        let begun = state.transactions.iter().filter(|it| it.phase != Phase::Idle).count();
        for me in 0..self.transactions.min(begun + 1) {
            actions.extend(steps().map(|step| (me, step)));
        }
    }

    fn next_state(&self, state: &State, (me, step): (usize, Step)) -> Option<State> {
        self.after(state, me, step)
    }

    fn properties(&self) -> Vec<Property<Escrow>> {
        use Guarantee::*;
        vec![
            Property::always(Serializable.name(), |it: &Escrow, state| {
                it.holds(state, Serializable)
            }),
            Property::always(ExactSnapshots.name(), |it: &Escrow, state| {
                it.holds(state, ExactSnapshots)
            }),
            Property::always(NoDeadlock.name(), |it: &Escrow, state| it.holds(state, NoDeadlock)),
        ]
    }
}
