//! The timeouts whose order matters, from the shortest to the longest.
//!
//! A request must outwait whatever can still rescue it, and yet be refused in the promised time.
//! The assertions at the end say so. A timeout that depends on no other stays beside its use.

use std::time::Duration;

/// After this much silence, a worker is called through its peer, and is given no new task.
pub const DOUBTFUL_AFTER: Duration = Duration::from_millis(500);

/// How long a node has to answer a single ping before it is taken to be silent.
pub const PING_TIMEOUT: Duration = Duration::from_millis(750);

/// A task whose worker has been silent for this long is run elsewhere. The council is usually
/// quicker. This is for a last copy, and for a worker that only one node cannot hear.
pub const LOST_AFTER: Duration = Duration::from_secs(2);

/// Work that arrives late in an outage still waits this long, in case a newer map is on its way.
pub const MIN_OUTAGE_WAIT: Duration = Duration::from_secs(2);

/// A worker whose disk has left a call unanswered for this long may never finish a request, though
/// it answers pings. Whoever waits for it should find out whether it has been evicted.
pub const DISK_STALL: Duration = Duration::from_secs(2);

/// A node that has been silent for this long is down. That is twice what the council takes to evict
/// a worker.
pub const DOWN_AFTER: Duration = Duration::from_secs(4);

/// How long a write waits for a second disk while the evicted copy is down.
pub const SECOND_DISK_TIMEOUT: Duration = Duration::from_secs(6);

/// How long a slice's only current copy may be absent while the evicted copy is up. That copy must
/// first replay what a third worker has stored, and the council may have lost its leader with the
/// same machine. Requests wait longer only while the copy says that it makes progress.
pub const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(7);

/// How long a call waits for a council that has no majority.
pub const COUNCIL_TIMEOUT: Duration = Duration::from_secs(8);

/// How long a file may stay damaged, unless an attempt to repair it is getting somewhere.
pub const REPAIR_TIMEOUT: Duration = Duration::from_secs(8);

/// The promised limit on the wait for a refusal.
pub const REFUSAL_DUE: Duration = Duration::from_secs(10);

/// A node that answers pings and yet does nothing for this long is taken to hang.
pub const HUNG_AFTER: Duration = Duration::from_secs(120);

const fn leaves(earlier: Duration, slack: Duration, later: Duration) -> bool {
    earlier.saturating_add(slack).as_millis() <= later.as_millis()
}

const _: () = {
    // One lost ping loses no task, and a task moves before anything is refused.
    assert!(leaves(DOUBTFUL_AFTER, PING_TIMEOUT, LOST_AFTER));
    assert!(leaves(LOST_AFTER, PING_TIMEOUT, DOWN_AFTER));
    assert!(leaves(DISK_STALL, PING_TIMEOUT, DOWN_AFTER));
    // A copy that may take over is given longer than a slice that has none.
    assert!(leaves(DOWN_AFTER, MIN_OUTAGE_WAIT, TAKEOVER_TIMEOUT));
    // A refusal is in time although its statement first waited for something else.
    assert!(leaves(SECOND_DISK_TIMEOUT, DOWN_AFTER, REFUSAL_DUE));
    assert!(leaves(TAKEOVER_TIMEOUT, MIN_OUTAGE_WAIT, REFUSAL_DUE));
    assert!(leaves(COUNCIL_TIMEOUT, LOST_AFTER, REFUSAL_DUE));
    assert!(leaves(REPAIR_TIMEOUT, LOST_AFTER, REFUSAL_DUE));
};
