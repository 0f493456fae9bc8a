//! Reading. A [`TableView`] decides which versions a reader sees, and a [`Scan`] fetches those that
//! pass a filter, block by block.

mod adaptive_index;
mod additions;
mod archived;
mod block;
mod chosen;
mod coded;
mod deriving;
mod differences;
mod excerpt;
mod few;
mod narrow;
mod scan;
mod select;
mod selection;
mod selector;
mod stored;
mod versions;
mod view;
mod visible;
mod window;
mod zone;

pub use chosen::Chosen;
pub use coded::{Coded, Codes};
pub use few::{Allowance, Few};
pub use narrow::{Narrow, sums_of_runs};
pub(crate) use scan::ScanPlan;
pub use select::passing;
pub use selection::Selection;
pub use selector::{Concatenator, Scan, Selector};
pub use versions::{Lifetime, Versions};
pub use view::{PartIdentity, PartView, Seen, TableView};
pub(crate) use visible::Visible;
pub use zone::Zone;
