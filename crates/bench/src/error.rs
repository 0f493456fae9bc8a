//! Why a run, or one request in it, did not succeed.

use std::error::Error as _;
use std::time::Duration;

use tokio_postgres::error::SqlState;

/// Why the bench ends with a non-zero exit.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error("{0}")]
    Options(String),
    #[error("could not {action}: {failure}")]
    Sql { action: String, failure: Failure },
    #[error("could not {action}: {cause}")]
    Io { action: String, cause: std::io::Error },
    #[error("`{command}` failed: {output}")]
    Command { command: String, output: String },
    #[error("table {0} exists and is not the bench's own; drop it, or use another database")]
    ForeignTable(&'static str),
    #[error("the fault did not go as planned: {0}")]
    Fault(String),
    #[error("{count} wrong answers; the first: {first}")]
    WrongAnswers { count: usize, first: String },
    #[error("{count} requests failed; the first: {first}")]
    FailedRequests { count: usize, first: String },
    #[error("{count} breaches of the promises; the first: {first}")]
    BrokenPromises { count: usize, first: String },
    #[error("the run proves too little: {0}")]
    Inconclusive(String),
    #[error("interrupted")]
    Interrupted,
}

impl BenchError {
    pub(crate) fn sql<E: Into<Failure>>(action: impl Into<String>) -> impl FnOnce(E) -> Self {
        |failure| Self::Sql { action: action.into(), failure: failure.into() }
    }

    pub(crate) fn io<E: Into<std::io::Error>>(action: impl Into<String>) -> impl FnOnce(E) -> Self {
        |cause| Self::Io { action: action.into(), cause: cause.into() }
    }
}

/// Why one attempt at a request did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{}", describe(.0))]
    Client(#[from] tokio_postgres::Error),
    /// An error in answer to a pipeline.
    #[error("{message} ({code})")]
    Server { code: String, message: String },
    /// That of a pipeline has broken.
    #[error("the connection failed: {0}")]
    Socket(#[from] std::io::Error),
    #[error("no reply within {}", humantime::format_duration(*.0))]
    Timeout(Duration),
    /// The server replied, and the reply cannot be right whatever else was going on.
    #[error("{0}")]
    Wrong(String),
}

impl Failure {
    /// The SQLSTATE, or a word where there is none.
    pub fn code(&self) -> &str {
        match self {
            Self::Client(error) => error.code().map_or("connection", SqlState::code),
            Self::Server { code, .. } => code,
            Self::Socket(_) => "connection",
            Self::Timeout(_) => "timeout",
            Self::Wrong(_) => "wrong",
        }
    }

    pub(crate) fn is_conflict(&self) -> bool {
        matches!(self.code(), "40001" | "40P01")
    }

    pub(crate) fn is_refusal(&self) -> bool {
        self.code() == "58000"
    }

    pub(crate) fn is_queue_full(&self) -> bool {
        self.code() == "53000"
    }

    pub(crate) fn is_duplicate_key(&self) -> bool {
        self.code() == "23505"
    }

    /// Whether a commit that ended this way may still have happened.
    pub(crate) fn leaves_outcome_unknown(&self) -> bool {
        let code = self.code();
        matches!(code, "connection" | "timeout" | "40003")
            || code.starts_with("08")
            || code.starts_with("57P")
    }

    pub(crate) fn is_worth_retrying(&self) -> bool {
        self.is_conflict() || self.leaves_outcome_unknown() || self.is_refusal()
    }
}

/// The client's own message is only "db error"; what happened is in its source.
fn describe(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(server), _) => format!("{} ({})", server.message(), server.code().code()),
        (None, Some(source)) => format!("{error}: {source}"),
        (None, None) => error.to_string(),
    }
}
