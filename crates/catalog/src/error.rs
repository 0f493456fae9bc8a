//! Errors that more than one kind of statement reports.

use understudy_values::{SqlError, SqlState};

use understudy_rows::TableId;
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

/// The same for a commit, given its transaction's
/// [avoidable reads](understudy_transaction::Transaction::avoidable_reads).
pub fn failed_to_commit(error: TransactionError, avoidable: &[TableId]) -> SqlError {
    let is_avoidable = match &error {
        TransactionError::Conflict { table } => avoidable.contains(table),
        TransactionError::Council(CouncilError::TargetUsed) => !avoidable.is_empty(),
        TransactionError::Council(CouncilError::OldCopyUsed) => true,
        _ => false,
    };
    if is_avoidable { suggest_sources(failed(error)) } else { failed(error) }
}

pub fn suggest_sources(error: SqlError) -> SqlError {
    let hint = "If the transaction may work from an earlier state of the tables that it only \
                reads, SET sources_as_of_start = on.";
    let otherwise = error.hint.iter().map(|other| format!(" Otherwise: {other}"));
    let hint = format!("{hint}{}", String::from_iter(otherwise));
    error.with_hint(hint)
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

/// For a write to a system that follows a series of backups.
pub fn on_follower(what: &str) -> SqlError {
    SqlState::READ_ONLY_SQL_TRANSACTION
        .error(format!("cannot execute {what} while the system follows another's backups"))
        .with_hint("The command \"understudy promote\" makes it an ordinary system.")
}
