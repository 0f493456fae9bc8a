//! Errors that more than one kind of statement reports.

use understudy_dialect::{SqlError, SqlState};
use understudy_transaction::TransactionError;

pub const UPSERT: &str = "ON CONFLICT DO UPDATE";

/// An error of the layers below, as the client sees it.
pub fn failed(error: impl Into<TransactionError>) -> SqlError {
    let error = error.into();
    SqlState::new(error.sqlstate()).error(error.to_string())
}

pub fn affected_twice(command: &str) -> SqlError {
    SqlState::CARDINALITY_VIOLATION.error(format!("{command} command cannot affect row a second time"))
}

pub fn no_parameter(number: usize) -> SqlError {
    SqlState::UNDEFINED_PARAMETER.error(format!("there is no parameter ${number}"))
}
