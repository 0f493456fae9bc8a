//! Everything that can differ between two moments.

use std::ops::{Index, IndexMut};

use crate::log::{Entry, Few, Log, Position, Record, Writer};

/// One of the slice's two workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Side {
    #[default]
    Primary,
    Fallback,
}

impl Side {
    pub const BOTH: [Side; 2] = [Side::Primary, Side::Fallback];

    pub fn peer(self) -> Side {
        Side::BOTH[1 - self as usize]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    pub side: Side,
    pub incarnation: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Roles {
    pub epoch: u8,
    pub acting: Member,
    pub standby: Option<Member>,
    /// Which third worker: each one that is lost is followed by another. It has nothing to do while
    /// there is a standby.
    pub third_worker: u8,
}

impl Roles {
    pub fn copies(&self) -> impl Iterator<Item = Member> + use<> {
        [self.acting].into_iter().chain(self.standby)
    }

    pub fn names(&self, side: Side) -> bool {
        self.copies().any(|copy| copy.side == side)
    }
}

/// On its way to the council.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    pub from: Side,
    pub roles: Roles,
    /// Where the sender's log ends, if it is not a current copy.
    pub claim: Option<Position>,
}

/// The entries that a claim lost: those after `kept`, and before the epoch `resumed`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gap {
    pub kept: Position,
    pub resumed: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Stale,
    Joining,
    Standby,
    Acting,
}

/// What an acting primary has stopped doing, until the epoch changes, because of what it asked the
/// council.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Gate {
    #[default]
    Open,
    /// No more entries are committed.
    Asked,
    /// Nothing more is appended either.
    AskedToHandBack,
}

/// What a copy knows for as long as it is the acting primary. The numbers are lengths of its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PrimaryState {
    pub gate: Gate,
    /// The standby or joiner that it ships to, and how much that has synced.
    pub follower: Option<Member>,
    pub acknowledged: u8,
    /// Durable on every current copy.
    pub replicated: u8,
    /// Up to and including the no-op entry that opened the primary's term.
    pub opening: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SliceCopy {
    pub member: Member,
    pub role: Role,
    /// As this copy last heard them.
    pub roles: Roles,
    pub log: Log,
    pub synced: u8,
    pub primary_state: PrimaryState,
    /// A log that this copy gave up, and that an old disk might bring back.
    pub diverged: Log,
}

impl SliceCopy {
    pub fn is_current(&self) -> bool {
        matches!(self.role, Role::Acting | Role::Standby)
    }

    pub fn length(&self) -> u8 {
        self.log.len() as u8
    }

    pub fn sync(&mut self) {
        self.synced = self.length();
    }

    pub fn replicated(&self) -> Position {
        self.log.first(self.primary_state.replicated).end()
    }

    pub fn append(&mut self, record: Record) {
        self.log.push(Entry { epoch: self.roles.epoch, record });
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ThirdWorker {
    pub number: u8,
    pub epoch: u8,
    /// The missed-change record, taken to reach back to the start.
    pub log: Log,
    /// It hears nothing more from the epochs below this.
    pub fenced_below: u8,
    /// It has restarted on an old disk, and cannot tell.
    pub has_old_disk: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Preparing,
    /// It has its timestamp, and has a map of this epoch, and a list that says this of the other.
    Stamped {
        epoch: u8,
        other: Listed,
    },
    Checked,
    Failed,
    /// It had nothing to check, and asked the council for a timestamp and a decision at once.
    Proposed,
}

/// How a transaction appears in the council's list of unsettled ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Listed {
    No,
    Undecided,
    Committed,
}

/// What the council has on record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Decision {
    #[default]
    Undecided,
    Committed,
    Aborted,
    /// It had committed, but the council can no longer tell that from an abort.
    Forgotten,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Transaction {
    pub phase: Phase,
    pub decision: Decision,
    /// The log as of the acknowledgement that its gateway has yet to pass on to the council: that
    /// of its prepare, and later that of its settlement.
    pub acknowledged: Option<Log>,
    /// Whether anyone has acted on its being committed, or aborted. Never both.
    pub seen_committed: bool,
    pub seen_aborted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub copies: [SliceCopy; 2],
    pub third_worker: ThirdWorker,
    /// The council's word.
    pub roles: Roles,
    /// The log up to the highest position that the council has recorded.
    pub recorded: Log,
    pub gaps: Few<Gap, 8>,
    pub requests: Few<Request, 8>,
    pub transactions: [Transaction; 2],
    /// Only the order of the timestamps matters.
    pub lower_timestamp: Option<Writer>,
    /// The latest log that has committed.
    pub commit_index: Log,
    pub crashes: u8,
    pub bad_disk: Option<Side>,
}

impl State {
    pub fn initial() -> State {
        let [acting, standby] = Side::BOTH.map(|side| Member { side, incarnation: 0 });
        let roles = Roles { acting, standby: Some(standby), ..Roles::default() };
        let primary_state = PrimaryState { follower: Some(standby), ..PrimaryState::default() };
        let copies = [
            SliceCopy {
                member: acting,
                role: Role::Acting,
                roles,
                primary_state,
                ..SliceCopy::default()
            },
            SliceCopy { member: standby, role: Role::Standby, roles, ..SliceCopy::default() },
        ];
        State { copies, roles, ..State::default() }
    }

    /// The copy on `side`, and its peer.
    pub fn pair(&mut self, side: Side) -> [&mut SliceCopy; 2] {
        self.copies
            .get_disjoint_mut([side as usize, side.peer() as usize])
            .expect("the sides differ")
    }

    /// Whether the council names this very incarnation as a current copy.
    pub fn is_named(&self, side: Side) -> bool {
        self.roles.copies().any(|copy| copy == self[side].member)
    }
}

impl Index<Side> for State {
    type Output = SliceCopy;

    fn index(&self, side: Side) -> &SliceCopy {
        &self.copies[side as usize]
    }
}

impl IndexMut<Side> for State {
    fn index_mut(&mut self, side: Side) -> &mut SliceCopy {
        &mut self.copies[side as usize]
    }
}

impl Index<Writer> for State {
    type Output = Transaction;

    fn index(&self, writer: Writer) -> &Transaction {
        &self.transactions[writer as usize]
    }
}

impl IndexMut<Writer> for State {
    fn index_mut(&mut self, writer: Writer) -> &mut Transaction {
        &mut self.transactions[writer as usize]
    }
}
