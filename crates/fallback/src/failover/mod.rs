//! Failover and other reconfiguration: changes a slice's roles through an external configuration
//! service, as in Vertical Paxos and PacificA. That service is the council.
//!
//! A current copy that sees a fault *proposes* new roles. The primary may evict its standby or
//! replace its third worker, and the standby may take over. The same path promotes a copy that has
//! caught up, and *hands back* a slice to its home primary, which the layout chose in order to
//! balance the load.
//!
//! # Invariants
//!
//! - The council accepts one proposal for each epoch, and a copy acts in a new role only after it
//!   has heard of the epoch that gives it. So two copies that suspect each other cannot both win.
//! - A primary that has asked for a promotion or a handback commits nothing until
//!   the epoch changes, because the request may take effect at any time.
//!
//! There are no leases, so a wrong suspicion costs time but never an answer. Only current copies
//! take part. A slice that has none is left to `last_copy`.

pub mod drain;
pub mod full_disk;
pub mod proposals;
pub mod reconfiguration;
