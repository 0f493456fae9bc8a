//! Reading. A [`TableView`] decides which versions a reader sees, and a [`Scan`] fetches those that
//! pass a filter, block by block.

mod additions;
mod archived;
mod block;
mod few;
mod scan;
mod select;
mod stored;
mod view;
mod visible;

pub use few::{Allowance, Few};
pub use scan::Scan;
pub(crate) use scan::ScanPlan;
pub use select::passing;
pub use view::{PartIdentity, PartView, TableView};
pub(crate) use visible::Visible;
