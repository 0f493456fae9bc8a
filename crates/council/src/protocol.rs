//! What clients and the council say to each other.
//!
//! A client may send a request to several members at once, and again after a failure, and any of
//! those copies may arrive late. So every request is harmless when repeated, at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_host::PING_TIMEOUT;
use understudy_placement::{
    CouncilId, GatewayId, Incarnation, MapVersion, Member, Position, SliceId, Timestamp,
    TransactionId, WorkerId,
};
use understudy_rows::TableId;

use crate::raft::Vote;
use crate::state::updates::{Cursor, Subscription, Update};
use crate::state::{Change, Command, GatewayProcess, Mark, Witness};
use crate::{Attendance, CatalogVersion, CouncilError, Intent};

/// How long the leader keeps a [`Question::Watch`] for which it has no update.
pub(crate) const WATCH_HOLD: Duration = Duration::from_millis(1_500);

/// Thousands of idle workers are kept for longer, so that together they cost the council little.
pub(crate) const HOLD_PER_WATCHER: Duration = Duration::from_millis(1);

/// How long the leader keeps a [`Question::Attend`] while the seats stay as they are.
pub(crate) const ATTENDANCE_HOLD: Duration = Duration::from_secs(1);

/// How fast even a busy council takes a large proposal into its log.
const LOGGED_BYTES_PER_SECOND: f64 = 8e6;
/// How often a gateway sends a [`Question::Report`].
pub(crate) const REPORT_PERIOD: Duration = Duration::from_millis(500);
/// How far a client's clock may be ahead of the council's, in microseconds. A question about such a
/// time waits until it has come.
pub const MAX_SKEW: i64 = 2_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// For the leader. Any other member passes it on, so a client need only reach one of them.
    Ask(Question, Witness),
    /// A question that a follower has forwarded. It is not forwarded again.
    Forwarded(Question, Witness),
    /// For the leader under this vote, which answers as to [`Question::Timestamps`] but without
    /// confirming that it leads. The client does that, with `ConfirmLeader`.
    Timestamps {
        under: Vote,
        wanted: TimestampRequest,
        witness: Witness,
    },
    /// Is confirmed if the member has voted for nobody later, and has this version of the seats. So
    /// a member that has been moved makes no majority with one that knows it.
    ConfirmLeader(Vote, u64),
    Status,
    StartWithFewer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The encoding of the type that the question names, and a mark from after it was worked out.
    Answer { leader: CouncilId, answer: Bytes, mark: Mark },
    /// The asker and the council do not have the same history.
    Refused(CouncilError),
    /// To `ConfirmLeader`.
    Confirmed,
    /// To a question: no leader was found in time.
    Status(MemberStatus),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Question {
    /// Gives [`TimestampReply`].
    Timestamps(TimestampRequest),
    /// Gives the `Update`.
    Update { subscription: Subscription, known: Cursor },
    /// Gives the `Update`, once there is some or `hold` has passed.
    Watch { subscription: Subscription, known: Cursor, hold: Duration },
    /// The gateway is alive, and will read nothing below `oldest`.
    Report { gateway: GatewayId, incarnation: Incarnation, oldest: Timestamp },
    /// Gives a [`ChangeResult`](crate::ChangeResult) for each change.
    Reconfigure { from: Member, changes: Vec<Change>, suspicion: Option<Suspicion> },
    /// Gives each slice with its `Roles`.
    Roles(Vec<SliceId>),
    /// Gives a `Position`.
    Recorded(SliceId),
    /// Gives a [`Decision`](crate::Decision).
    Outcome(TransactionId),
    /// Gives the [`GatewayProcess`] of each gateway that may have been issued a timestamp after
    /// this one.
    GatewaysActiveSince(Timestamp),
    /// Gives whether the transaction could be backdated to this snapshot just now.
    CanBackdate(TransactionId, Timestamp),
    /// Gives a `Result<Timestamp, Unreadable>` for a time of day.
    TimestampAt(i64),
    /// Gives an `Option<i64>`, which is a time of day.
    TimeOf(Timestamp),
    /// Gives a `bool`.
    HidesCommitsAt(BTreeSet<TableId>, Timestamp),
    /// Gives a `Result<PastTable, CouncilError>`.
    TableEntryAt(String, Timestamp, Timestamp),
    /// Goes into the log as it is, and gives what the command gives.
    Propose(Command),
    /// The same, but a leader logs only one of those that have this number.
    ProposeOnce(u64, Command),
    /// Gives the encoding of what the command gives, and an `Update` from after it was applied.
    ProposeAndUpdate { command: Command, known: Cursor },
    /// The first question of a node that is starting. Gives `()`.
    Join,
    /// A worker is short of room, and the horizon stands still. Gives `()`.
    MakeRoom,
    /// Gives `()`.
    LimitReplacedTables { sizes: BTreeMap<TableId, u64>, room: u64 },
    /// Gives a `BTreeMap<TableId, HistoryAccount>`.
    HistoryAccounts(BTreeSet<TableId>),
    /// Gives the `Past`, with the changes to the catalog after this timestamp.
    Past(Timestamp),
    /// Gives a [`ClockReading`](crate::ClockReading).
    TimeOfDay { ago: i64 },
    /// Gives the id of each commit that a salvage must undo, if the copy's log ends here.
    CommitsToGiveUp(SliceId, Position),
    /// Gives the timestamp up to which this copy of the slice is exact.
    WholeUntil(SliceId, crate::CopyEnd),
    /// Gives whether a salvage has given up the entry at this position.
    IsGivenUp(SliceId, Position),
    /// Gives a `BTreeMap<TransactionId, Positions>`, of those commits that are unsettled.
    WritesOf(Vec<TransactionId>),
    /// Gives [`Instructions`](crate::Instructions).
    Attend(Attendance),
    /// Gives the [`Seats`](crate::Seats) and the [`Findings`](crate::Findings).
    Healing,
    /// Gives the [`Prospects`](crate::Prospects), or `None` while another resize is running.
    Intend(Intent),
    /// If the first of these members leads, it hands over to the second. Gives `()`.
    HandOver(CouncilId, CouncilId),
    /// Gives a `u64`, which is the one that the history's room was set for.
    UndoBudget,
}

/// The council's clock, in microseconds since 1970.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    /// What it showed at some moment of the call.
    pub now: i64,
    /// If it has gone back, `now` dates the moment that was asked about too early: before commits
    /// that had been made by then. This time is not before those.
    pub least_then: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TimestampRequest {
    pub count: u32,
    pub known: Cursor,
    /// The reply says when each of these last changed.
    pub watched: Vec<TableId>,
    /// Who is asking, if it is a gateway.
    pub gateway: Option<GatewayProcess>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TimestampReply {
    /// The first of the consecutive timestamps that were asked for.
    pub first: Timestamp,
    pub update: Update,
    /// For each watched table, a timestamp above which none has been given to a commit to it.
    pub last_changed: Vec<Timestamp>,
    pub under: Vote,
    /// The council's clock, or the time of the last commit if the clock has gone back behind that.
    pub now: i64,
    /// See [`IssuedTimestamp::time`].
    pub time: i64,
}

impl Question {
    /// How long a healthy council may take before it even starts on the answer.
    pub fn delay(&self) -> Duration {
        match self {
            Question::Watch { hold, .. } => *hold,
            Question::Attend(_) => ATTENDANCE_HOLD,
            Question::Reconfigure { suspicion: Some(_), .. } => PING_TIMEOUT,
            // Asking another member meanwhile would put it in the log twice, and so slow it more.
            Question::ProposeAndUpdate { command, .. } => {
                Duration::from_secs_f64(command.large_size() as f64 / LOGGED_BYTES_PER_SECOND)
            }
            _ => Duration::ZERO,
        }
    }
}

/// A timestamp, and how new the map and the catalog were when it was issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedTimestamp {
    /// A time for which `AS OF` shows just the commits below it, in microseconds since 1970.
    pub time: i64,
    /// Above every timestamp that was issued before it was asked for.
    pub timestamp: Timestamp,
    /// The client's map is at least this new by the time that it has the timestamp.
    pub map_version: MapVersion,
    /// The same for the client's catalog.
    pub catalog_version: CatalogVersion,
}

/// A worker's report that it cannot hear another. The leader checks it before it evicts anybody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspicion {
    /// The worker that has fallen silent.
    pub suspect: WorkerId,
    /// Rises each time that the reporter hears from the suspect again, so that two outages are not
    /// taken for one.
    pub episode: u32,
}

/// A member's role in Raft, as an operator is shown it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    /// Comparing its disk with the others'. It does not vote yet.
    Recovering,
    /// It votes, and forwards requests to the leader if it knows of one.
    Following,
    /// It has won an election, and answers requests.
    Leading,
}

/// One member's account of itself. No other member has confirmed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// What it is doing now.
    pub state: MemberState,
    /// The member that it takes for the leader, if any.
    pub leader: Option<CouncilId>,
    /// The Raft term of its latest vote.
    pub term: u64,
    /// How many entries of the council's log it has applied.
    pub applied: u64,
    /// Commits whose records it keeps, because a participant or their gateway may yet ask.
    pub kept_commits: usize,
    /// Its disk has long left a call unanswered, so it is of no use to a majority.
    pub has_hung_disk: bool,
}
