//! Reading: a [`TableView`] decides which versions a reader sees, and a [`Scan`] fetches those that pass a
//! filter, block by block.

mod block;
mod scan;
mod select;
mod view;

pub use scan::Scan;
pub(crate) use scan::{Query, Visible};
pub use view::{PartIdentity, PartView, TableView};
