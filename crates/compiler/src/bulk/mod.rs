//! The bulk path: a set-oriented change is rewritten ("lowered") as a query, whose rows the workers
//! write to the slices where they belong.
//!
//! This module only plans. `lower` builds the query, `layout` turns its result into rows that have
//! been checked against the table's constraints, and [`BulkWrite`] is the optimized outcome.
//! `statements::bulk` runs it.
//!
//! DataFusion's own `UPDATE` and `DELETE` are not used, since they lose conditions with subqueries.

mod conflicts;
mod layout;
mod lower;
mod modifying_with;
mod own_numbers;
mod policies;
mod returning;
mod select_list;
mod stars;
mod upserts;
mod write;

pub use conflicts::numbered;
pub use layout::{Lowered, RepeatedKey, UpdatedKey, checked, name_at, project, whole_rows};
pub use lower::lower;
pub use modifying_with::{ModifyingWith, described, inserted_earlier};
pub use returning::{Returning, by_position};
pub use write::BulkWrite;
