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
//! | plan | `plan`, `keyed`, `bulk`, `expression` | chooses how to run a statement, and compiles it |
//! | names | `scope` | resolves names and checks privileges |
//! | services | `services`, `sequences`, `monitor` | what the gateway's sessions share |
//! | catalog | `access`, `catalog` | the stored definitions, roles and grants |
//! | syntax | `syntax`, `variables` | parses statements and settings |
//!
//! To follow one statement, read `session/run.rs`. Its commit is in `session/transactions.rs`.

mod access;
mod activity;
mod bulk;
mod catalog;
mod context;
mod database;
mod error;
mod expression;
mod interrupt;
mod key_swaps;
mod keyed;
mod monitor;
mod old_formats;
mod open_rows;
mod plan;
mod query;
mod results;
mod scope;
mod sequences;
mod services;
mod session;
mod statements;
mod syntax;
mod targets;
mod transition;
mod variables;

pub use access::{ADMINISTRATOR, Account, Actor, MAX_PASSWORD_BYTES, RoleId};
pub use activity::{
    CancelKey, CopyReport, Histogram, LatencyHistograms, PastStatement, Report, SessionReport,
    TransactionStatus, gateway_of,
};
pub use database::{Database, Login, Settings, TableChoice, table_in_entry};
pub use interrupt::HANG_UP_GRACE;
pub use monitor::{Signal, SystemMonitor, Viewer};
pub use old_formats::entry_of_unnumbered_backup;
pub use results::{Notice, Rows};
pub use session::{Prepared, SavepointNumber, Session, changed_result, is_changed_result};
pub use statements::Salvage;
pub use statements::{BindPoint, CopyOut, Response, serve_loads};
pub use syntax::Parsed;
pub use understudy_functions::Encoding;
pub use understudy_query::MessageTurn;
pub use variables::parse_milliseconds;
