//! Errors that more than one kind of statement reports.

use understudy_values::{SqlError, SqlState};

use understudy_transaction::{CouncilError, TransactionError};

pub const UPSERT: &str = "ON CONFLICT DO UPDATE";

/// An error of the layers below, as the client sees it.
pub fn failed(error: impl Into<TransactionError>) -> SqlError {
    let error = error.into();
    let reported = SqlState::new(error.sqlstate()).error(error.to_string());
    match error {
        TransactionError::Council(CouncilError::TargetUsed) => reported.with_hint(
            "Fill a temporary table in a transaction of its own, and then copy that into the \
             table.",
        ),
        _ => reported,
    }
}

/// `None` if the rows are too large to be fetched by key, so that the statement must run in bulk.
pub fn unless_too_large<T>(fetched: Result<T, TransactionError>) -> Result<Option<T>, SqlError> {
    match fetched {
        Err(TransactionError::FetchTooLarge) => Ok(None),
        fetched => fetched.map(Some).map_err(failed),
    }
}

pub fn affected_twice(command: &str) -> SqlError {
    SqlState::CARDINALITY_VIOLATION
        .error(format!("{command} command cannot affect row a second time"))
}

pub fn no_parameter(number: usize) -> SqlError {
    SqlState::UNDEFINED_PARAMETER.error(format!("there is no parameter ${number}"))
}
