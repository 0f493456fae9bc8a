//! Statements: what a gateway does between reading a client's message and answering it.
//!
//! A simple query is [`Session::parse`], then [`Session::run`] for each statement, then [`Session::sync`]. The
//! extended protocol calls [`Session::prepare`] and [`Session::execute`] instead of `run`. Whatever error the
//! client is told of, wherever it arose, must also be reported with [`Session::fail`].
//!
//! Inside, `syntax` reads a statement, `catalog` says what its names mean, and `plan` chooses one of two paths.
//! A statement that names its rows takes the `keyed` one, and is evaluated here. Any other becomes a query for
//! the workers, which also write the rows of a `bulk` change. `work` follows a plan inside the transaction that
//! the `session` keeps open. `ddl` changes the catalog, `copy` streams tables in and out, and `access` says who may.
//! `integrity` upholds `UNIQUE` and foreign keys after a change, and `sequences` hands out numbers.

mod access;
mod activity;
mod bulk;
mod catalog;
mod context;
mod database;
mod error;
mod expression;
mod interrupt;
mod keyed;
mod monitor;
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

pub use access::{ADMINISTRATOR, Account, Actor, RoleId};
pub use activity::{
    CancelKey, Histogram, LatencyHistograms, Report, SessionReport, TransactionStatus, gateway_of,
};
pub use database::{Database, Image, Login, NamedTable, Settings, Tables};
pub use interrupt::HANG_UP_GRACE;
pub use monitor::{Signal, SystemMonitor, Viewer};
pub use results::{Notice, Rows};
pub use session::{Prepared, Session};
pub use statements::{CopyOut, Response};
pub use syntax::Parsed;
pub use variables::parse_milliseconds;
