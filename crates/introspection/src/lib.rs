//! The system catalogs, `pg_catalog` and `information_schema`, as virtual tables.
//!
//! Nothing here is stored, and nothing tries to recognise a particular client's query. The SQL
//! layer describes what one statement can see, as [`Contents`]. An [`Inventory`] adds the objects
//! that PostgreSQL would also have, such as an index for each primary key, and gives each an oid.
//! Every [`SystemTable`] and catalog function is computed from the inventory, on the gateway.
//! [`SystemCatalog`] hands them to the planner.
//!
//! As a result, the catalogs show a transaction its own uncommitted tables and nobody else's, and
//! any query over them gets its true answer. `docs/design/introspection.md` gives the overview.

mod access;
mod catalog;
mod cell;
mod conditions;
mod contents;
mod create_statement;
mod deferred;
mod directory;
mod function;
mod functions;
mod inventory;
mod narrowing;
mod privileges;
mod table;
mod tables;

pub use access::{
    Access, DefaultPrivileges, Grant, ObjectAccess, Policy, Privilege, Role, RoleVariables,
    RowSecurity, Subject,
};
pub use catalog::SystemCatalog;
pub use cell::Cell;
pub use conditions::{Condition, Key};
pub use contents::{
    Column, Constraint, Contents, Described, Describer, Function, Index, KeyOrder, Kind, Layout,
    Procedure, Reference, Relation, Rule, Schema, Sequence,
};
pub use deferred::Deferred;
pub use directory::{Directory, Heading, Part, Sort};
pub use function::{Arguments, function};
pub use functions::catalog_function;
pub use inventory::{Inventory, SYSTEM_SCHEMAS};
pub use narrowing::narrow_system_scans;
pub use table::{SystemTable, Table};
pub use tables::built_in_tables;

/// PostgreSQL's object identifier. Zero stands for no object.
pub type Oid = u64;
