//! The bulk path: a change is lowered to a query, whose rows the workers write where they belong.
//!
//! DataFusion's own `UPDATE` and `DELETE` are not used, since they lose conditions with subqueries.
//! [`lower`] makes the query, [`layout`] turns its result into checked rows, and [`BulkWrite`] runs it.

mod conflicts;
mod layout;
mod lower;
mod modifying_with;
mod returning;
mod write;

pub use layout::{Lowered, RepeatedKey, checked, name_at, project, whole_rows};
pub use lower::lower;
pub use modifying_with::{ModifyingWith, described};
pub use write::BulkWrite;
