//! The bodies of procedures and of `DO`: PL/pgSQL, or a list of SQL statements.
//!
//! A body is read into a [`Program`], whose expressions and statements stay as their text. This
//! crate runs the control flow and keeps the variables. It knows nothing of tables or sessions: a
//! [`Host`] parses and runs each piece of SQL, with the variables that it names as its parameters.
//! So no value is ever read as syntax. `docs/design/procedures.md` gives the overview.

mod conditions;
mod frame;
mod grammar;
mod host;
mod interpreter;
mod lexer;
mod program;

pub use host::{Datum, Declared, Host, Level, Outcome, Rows, Wanted};
pub use interpreter::run;
pub use program::{Language, Parameter, Program};
