//! `pg_catalog` and `information_schema`: how clients find out what is in the database.
//!
//! Nothing here is stored, and nothing recognises a client's query. The SQL layer says what one statement can
//! see, as [`Contents`]; an [`Inventory`] adds what PostgreSQL would have besides, such as an index for each
//! primary key; and every [`SystemTable`] and catalog function is computed from that, on the gateway. So they
//! show a transaction its own uncommitted tables and nobody else's, and any query over them has its true answer.

mod catalog;
mod cell;
mod contents;
mod function;
mod functions;
mod inventory;
mod privileges;
mod table;
mod tables;

pub use catalog::SystemCatalog;
pub use cell::Cell;
pub use contents::{
    Access, Column, Constraint, Contents, Index, Kind, ObjectAccess, Oid, Reference, Relation, Role,
    RoleVariables, Rule, Schema, Sequence,
};
pub use function::{Arguments, function};
pub use functions::catalog_function;
pub use inventory::{Inventory, SYSTEM_SCHEMAS};
pub use table::{SystemTable, Table};
pub use tables::built_in_tables;
