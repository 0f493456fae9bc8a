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
mod copy;
mod database;
mod ddl;
mod error;
mod image;
mod integrity;
mod interrupt;
mod keyed;
mod plan;
mod response;
mod sequences;
mod session;
mod syntax;
mod variables;
mod work;

pub use access::{ADMINISTRATOR, Account, Actor, RoleId};
pub use activity::{Histogram, Lookout, Report, SessionReport, Signal, Viewer, Waits, gateway_of};
pub use copy::CopyOut;
pub use database::{CancelKey, Database, Login, Settings};
pub use image::{Image, NamedTable, Tables};
pub use interrupt::HANG_UP_GRACE;
pub use response::{Notice, Response, Rows};
pub use session::{Prepared, Session, TransactionStatus};
pub use syntax::Parsed;
pub use variables::parse_milliseconds;
