//! What the council's catalog holds, and how a transaction reads and changes it.
//!
//! The council knows only keys and bytes. This crate gives them their meaning: the definitions of
//! schemas, tables, views and functions, whose keys `definitions` lists, the roles and rights in
//! [`access`], and the counters in [`sequences`]. It resolves no statement's names, and knows no
//! session.

pub mod access;
pub mod advisory;
mod definitions;
pub mod error;
mod old_formats;
pub mod sequences;

pub use definitions::*;
pub use old_formats::entry_of_unnumbered_backup;
