//! Rollups: the groups of a table's segments, which a worker keeps in files of its own.
//!
//! A *rollup* has a [`Definition`], which says how rows are grouped and totalled. Somebody declares
//! one with an incremental view, or the planner suggests it and the worker takes it up once it
//! recurs. The query engine does the grouping, as a [`Grouper`]. This crate decides what is grouped
//! and when, and whom the result may serve.
//!
//! A rollup has a file for each segment, and above those *levels*, whose files are for a *stretch*
//! of neighbouring segments. Queries make the files of single segments as they read them, and the
//! worker makes the others, for all its copies, in [passes](Pass). Small slices share their groups,
//! as a [`Band`].
//!
//! # Why a rollup equals the scan
//!
//! Nothing here knows of snapshots, transactions or the catalog, and nothing is ever invalidated.
//! A reader brings what it sees, and is served only what has been checked against that.
//!
//! - **Rows.** Groups are kept with the positions of the rows that they are of. A reader brings a
//!   [`Segment`], which has the positions that it sees. The difference is added and subtracted.
//! - **Labels.** A key may stand for a whole *class* of values, as for all the products of one
//!   category. A reader brings the [`Lookup`]s that its query will really make. It gets an
//!   [`Offer`], through which alone groups are read, only if they treat each class's values alike.
//! - **Files.** They are no part of any slice's state, and are never synced or copied. Each has a
//!   checksum that covers its name, and one that fails it is made again. Groups hold the results of
//!   functions, which any build may have fixed, so a file serves only the build that made it.
//!
//! `docs/design/rollups.md` gives the overview.

#![warn(missing_docs)]

mod band;
mod classes;
mod definition;
mod demand;
mod files;
mod pass;
mod registry;
mod rollup;
mod stretch;

pub use band::{Band, slices_in_band};
pub use classes::{Classes, Lookup, NO_MATCH};
pub use definition::{Definition, Grouper, Labelled, Refusal};
pub use pass::Pass;
pub use registry::{Listed, Offer, Rollups};
pub use rollup::{AtHand, OfBand};
pub use stretch::Segment;
