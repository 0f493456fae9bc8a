//! The SQL layer: what a gateway does between reading a client's message and answering it.
//!
//! A simple query is [`Session::parse`], then [`Session::run`] for each statement, then
//! [`Session::sync`]. The extended protocol calls [`Session::prepare`] and [`Session::execute`]
//! instead of `run`. Every error that the client is told of, wherever it arose, must also be
//! reported with [`Session::fail`].
//!
//! The modules form layers, and none imports from a layer above its own.
//!
//! | layer | modules | what it does |
//! | --- | --- | --- |
//! | entry | `database` | starts the shared services, and makes sessions |
//! | session | `session` | keeps a client's transaction, prepared statements and cursors |
//! | statements | `statements` | has a function that runs each kind of statement |
//! | context | `context`, `activity` | what a statement works with, and shows to observers |
//!
//! Beneath them are the crates `compiler`, `catalog` and `syntax`.
//!
//! To follow one statement, read `session/run.rs`. Its commit is in `session/transactions.rs`.

mod activity;
mod context;
mod database;
mod interrupt;
mod open_rows;
mod results;
mod session;
mod statements;

pub use activity::{
    CancelKey, CopyReport, Histogram, LatencyHistograms, PastStatement, Report, SessionReport,
    TransactionStatus, gateway_of,
};
pub use database::{
    Database, Following, Login, RewindOffer, Settings, TableChoice, table_in_entry,
};
pub use interrupt::HANG_UP_GRACE;
pub use results::{Notice, Rows};
pub use session::{Prepared, SavepointNumber, Session, changed_result, is_changed_result};
pub use statements::Salvage;
pub use statements::{BindPoint, CopyOut, Response, serve_loads};
pub use understudy_catalog::access::{ADMINISTRATOR, Account, Actor, MAX_PASSWORD_BYTES, RoleId};
pub use understudy_catalog::entry_of_unnumbered_backup;
pub use understudy_compiler::monitor::{Signal, SystemMonitor, Viewer};
pub use understudy_functions::Encoding;
pub use understudy_query::MessageTurn;
pub use understudy_syntax::Parsed;
pub use understudy_syntax::variables::parse_milliseconds;
pub use understudy_transaction::Joining;
