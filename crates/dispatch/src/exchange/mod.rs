//! Carrying rows from the tasks of one stage to those of another.
//!
//! A *producer* sorts each batch by the *consumer* that its rows are for, and writes each one's run
//! of rows as a *parcel*. Only that consumer decodes it. A *relay* in between reads nothing but the
//! parcels' addresses, so it has no plan, and costs little more than copying the bytes.
//!
//! A task puts its parcels into the *lanes* of its *outlet*, one for each task that reads it, and
//! each reader pulls whole pages of them through its *inlet*. A pull is an ordinary call, so the
//! lanes of all queries between two workers share one connection, and a slow one holds up no other.
//!
//! `installing` brings the stages to their workers.

mod inlet;
mod installing;
mod outlet;
mod parcels;
mod shelf;

pub use inlet::{Inlet, Producers};
pub use installing::{install, install_each};
pub use outlet::{Outlet, OutletWriter};
pub use parcels::Parcel;
pub use parcels::{Packer, Sorter};
