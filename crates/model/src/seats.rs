//! A model of a worker that is moved between two machines, and so has two directories.
//!
//! It shares two slices with each of two peers, one of which may be destroyed at any moment. The
//! worker may be evicted or moved at any time, since its machine may only seem to be dead. Both of
//! its processes run throughout. Each slice's log is reduced to a count of commits, and the third
//! worker to the count from which its record begins. The [main model](crate) has the rest.
//!
//! A *planned* move is one of those, with two more things beside it. A copier fills the other
//! directory first, and may die halfway. And the same resize may move the third worker.
//!
//! Left out: the choice of a machine, and the council's members. The simulator has them.

use stateright::{Model, Property};

const SLICES: usize = 4;
const DIRECTORIES: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug)]
pub struct Seats {
    pub moves: u8,
    pub commits: u8,
    pub is_planned: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Only a process at the present seat may register.
    RegisterOnlyAtSeat,
    /// A move ends the worker's incarnation.
    EndIncarnation,
    /// A worker that has the only current copy of a slice is not moved.
    LeaveLastCopies,
    /// The former directory is kept until the worker has been current for every slice in the other.
    KeepFormerDirectory,
    /// The third worker keeps its record until the slice has two current copies.
    KeepRecord,
    /// A moved worker becomes current for a slice only once it has the other of that pair too.
    PromoteInPairs,
    /// A copier names a file only once it is whole, since catch-up takes it unread.
    NameOnlyWholeSeeds,
    /// No worker is moved on purpose while it is some slice's third worker.
    LeaveThirdWorkers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guarantee {
    /// Every commit is on a live peer, or in some directory together with the record.
    NoRowLost,
    /// The worker can reach one directory from which to serve all the slices of a lost peer.
    ServiceReturns,
    /// No process becomes current at a seat that the worker has left.
    FormerNeverServes,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    slices: [Slice; SLICES],
    seat: usize,
    /// Where the newest incarnation runs.
    registered: Option<usize>,
    is_rebuilding: bool,
    lost_peer: Option<usize>,
    moves: u8,
    /// Of the second directory.
    seed: Seed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Seed {
    Absent,
    Partial,
    Whole,
    /// Catch-up has taken a partial one for a whole one.
    Trusted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Slice {
    committed: u8,
    /// How many commits each directory has, if it has a state and its files at all.
    copies: [Option<u8>; 2],
    /// The directory whose copy the roles name.
    current: Option<usize>,
    last_current: usize,
    /// Until then a commit waits for the lost peer, which only the newest incarnation can evict.
    is_taken_over: bool,
    /// The newest incarnation has fetched the slice.
    is_fetched: bool,
    /// The third worker has the commits after so many.
    record_from: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Commit(usize),
    Evict(usize),
    Fetch(usize),
    Promote(usize),
    TakeOver(usize),
    Move,
    Register(usize),
    DeleteFormer,
    DestroyPeer(usize),
    BeginSeed,
    FinishSeed,
    MoveThirdWorker,
}

impl Slice {
    fn can_be_served_from(&self, directory: usize) -> bool {
        self.copies[directory].is_some_and(|has| has >= self.record_from.unwrap_or(self.committed))
    }

    fn make_current(&mut self, directory: usize) {
        self.copies[directory] = Some(self.committed);
        (self.current, self.last_current, self.record_from) = (Some(directory), directory, None);
    }
}

impl State {
    fn has_peer(&self, slice: usize) -> bool {
        self.lost_peer != Some(slice / 2)
    }

    fn can_serve(&self, slice: &Slice, directory: usize) -> bool {
        slice.can_be_served_from(directory) && (directory, self.seed) != (1, Seed::Trusted)
    }

    fn orphans(&self) -> impl Iterator<Item = &Slice> {
        (0..SLICES).filter(|&it| !self.has_peer(it)).map(|it| &self.slices[it])
    }
}

impl Seats {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn may_move(&self, state: &State) -> bool {
        !self.keeps(Rule::LeaveLastCopies)
            || state.orphans().all(|it| it.current != Some(state.seat))
    }

    fn may_become_current(&self, state: &State, slice: usize) -> bool {
        let other = state.slices[slice ^ 1];
        !self.keeps(Rule::PromoteInPairs)
            || other.last_current == state.seat
            || other.is_fetched
            || !state.has_peer(slice) && other.can_be_served_from(state.seat)
    }

    /// `None` if the step cannot be taken.
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        match step {
            Step::Commit(at) => {
                require(state.slices.iter().map(|it| it.committed).sum::<u8>() < self.commits)?;
                require(state.has_peer(at) || state.slices[at].is_taken_over)?;
                let slice = &mut state.slices[at];
                slice.committed += 1;
                slice.current.into_iter().for_each(|it| slice.make_current(it));
            }
            Step::Evict(at) => {
                require(state.has_peer(at))?;
                let slice = &mut state.slices[at];
                slice.current.take()?;
                slice.record_from = Some(slice.committed);
            }
            Step::Fetch(at) => {
                require(state.has_peer(at) && state.slices[at].current.is_none())?;
                let slice = &mut state.slices[at];
                (slice.copies[state.registered?], slice.is_fetched) = (Some(slice.committed), true);
                if !self.keeps(Rule::KeepRecord) {
                    slice.record_from = Some(slice.committed);
                }
                let meets_partial = (state.registered, state.seed) == (Some(1), Seed::Partial);
                if meets_partial && !self.keeps(Rule::NameOnlyWholeSeeds) {
                    state.seed = Seed::Trusted;
                }
            }
            Step::Promote(at) => {
                let directory = state.registered?;
                require(state.has_peer(at) && self.may_become_current(state, at))?;
                let slice = &mut state.slices[at];
                require(slice.is_fetched && slice.current.is_none())?;
                slice.make_current(directory);
            }
            Step::TakeOver(at) => {
                let directory = state.registered?;
                require(!state.has_peer(at) && state.slices[at].can_be_served_from(directory))?;
                require(self.may_become_current(state, at))?;
                state.slices[at].make_current(directory);
                state.slices[at].is_taken_over = true;
            }
            Step::Move => {
                require(state.moves < self.moves && self.may_move(state))?;
                (state.seat, state.is_rebuilding) = (1 - state.seat, true);
                state.moves += 1;
                state.registered.take_if(|_| self.keeps(Rule::EndIncarnation));
            }
            Step::Register(directory) => {
                require(directory == state.seat || !self.keeps(Rule::RegisterOnlyAtSeat))?;
                state.registered = Some(directory);
                state.slices.iter_mut().for_each(|slice| slice.is_fetched = false);
            }
            Step::DeleteFormer => {
                let is_whole = state.slices.iter().all(|it| it.last_current == state.seat);
                require(
                    state.is_rebuilding && (is_whole || !self.keeps(Rule::KeepFormerDirectory)),
                )?;
                state.is_rebuilding = false;
                state.slices.iter_mut().for_each(|slice| slice.copies[1 - state.seat] = None);
            }
            Step::DestroyPeer(peer) => require(state.lost_peer.replace(peer).is_none())?,
            Step::BeginSeed => {
                require(state.seed == Seed::Absent && state.moves == 0)?;
                state.seed = Seed::Partial;
            }
            Step::FinishSeed => {
                require(state.seed == Seed::Partial)?;
                state.seed = Seed::Whole;
            }
            Step::MoveThirdWorker => {
                // Its records stay behind, in a directory that is then deleted.
                for slice in state.slices.iter_mut().filter(|it| it.record_from.is_some()) {
                    require(!self.keeps(Rule::LeaveThirdWorkers))?;
                    slice.record_from = Some(slice.committed);
                }
            }
        }
        Some(())
    }
}

impl Guarantee {
    pub const ALL: [Guarantee; 3] =
        [Guarantee::NoRowLost, Guarantee::ServiceReturns, Guarantee::FormerNeverServes];

    pub fn name(self) -> &'static str {
        match self {
            Guarantee::NoRowLost => "no row is lost",
            Guarantee::ServiceReturns => "service returns",
            Guarantee::FormerNeverServes => "a former process never serves",
        }
    }
}

impl Model for Seats {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let slice = Slice {
            committed: 0,
            copies: [Some(0), None],
            current: Some(0),
            last_current: 0,
            is_taken_over: false,
            is_fetched: false,
            record_from: None,
        };
        let (slices, registered) = ([slice; SLICES], Some(0));
        vec![State {
            slices,
            seat: 0,
            registered,
            is_rebuilding: false,
            lost_peer: None,
            moves: 0,
            seed: Seed::Absent,
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for step in [Step::Evict, Step::Fetch, Step::Promote, Step::TakeOver] {
            steps.extend((0..SLICES).map(step));
        }
        steps.extend([Step::Move, Step::DeleteFormer]);
        steps.extend(DIRECTORIES.map(Step::Register));
        // The peers are alike, and the commits of one that is never lost are never at risk.
        steps.extend([Step::DestroyPeer(0), Step::Commit(0), Step::Commit(1)]);
        if self.is_planned {
            steps.extend([Step::BeginSeed, Step::FinishSeed, Step::MoveThirdWorker]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        self.take(&mut state, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Seats>> {
        vec![
            Property::always(Guarantee::NoRowLost.name(), |_, state: &State| {
                state
                    .orphans()
                    .all(|slice| DIRECTORIES.iter().any(|&it| state.can_serve(slice, it)))
            }),
            Property::always(Guarantee::ServiceReturns.name(), |model: &Seats, state: &State| {
                let suffices = |it| state.orphans().all(|slice| state.can_serve(slice, it));
                suffices(state.seat) || suffices(1 - state.seat) && model.may_move(state)
            }),
            Property::always(
                Guarantee::FormerNeverServes.name(),
                |model: &Seats, state: &State| {
                    let mut steps =
                        (0..SLICES).flat_map(|it| [Step::Promote(it), Step::TakeOver(it)]);
                    state.registered != Some(1 - state.seat)
                        || steps.all(|step| model.next_state(state, step).is_none())
                },
            ),
        ]
    }
}
