//! Errors as a PostgreSQL client sees them: a SQLSTATE, a message, and sometimes a detail and a
//! hint.
//!
//! An [`SqlError`] raised inside a running plan travels as `DataFusionError::External` and is
//! recovered whole. Where something on the way flattens it to text, its code and message are still
//! recovered from the form that `Display` gives it.

use std::error::Error;
use std::fmt;

use arrow::error::ArrowError;
use datafusion_common::{DataFusionError, SchemaError};
use serde::{Deserialize, Serialize};
use sqlparser::parser::ParserError;
use sqlparser::tokenizer::{Location, TokenizerError};
use understudy_budget::{Crowd, Stopped};

pub type Result<T, E = SqlError> = std::result::Result<T, E>;

/// A five-character error code.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqlState([u8; 5]);

macro_rules! states {
    ($($name:ident = $code:literal,)*) => {
        impl SqlState {
            $(#[doc = $code] pub const $name: SqlState = SqlState::new($code);)*
        }
    };
}

states! {
    SUCCESSFUL_COMPLETION = "00000",
    WARNING = "01000",
    PROTOCOL_VIOLATION = "08P01",
    FEATURE_NOT_SUPPORTED = "0A000",
    CARDINALITY_VIOLATION = "21000",
    DATA_EXCEPTION = "22000",
    STRING_DATA_RIGHT_TRUNCATION = "22001",
    NUMERIC_VALUE_OUT_OF_RANGE = "22003",
    NULL_VALUE_NOT_ALLOWED = "22004",
    INVALID_DATETIME_FORMAT = "22007",
    DATETIME_FIELD_OVERFLOW = "22008",
    SUBSTRING_ERROR = "22011",
    DIVISION_BY_ZERO = "22012",
    INVALID_PRECEDING_OR_FOLLOWING_SIZE = "22013",
    INVALID_REGULAR_EXPRESSION = "2201B",
    INVALID_ARGUMENT_FOR_LOGARITHM = "2201E",
    INVALID_ARGUMENT_FOR_POWER_FUNCTION = "2201F",
    INVALID_ARGUMENT_FOR_WIDTH_BUCKET = "2201G",
    INVALID_ROW_COUNT_IN_LIMIT_CLAUSE = "2201W",
    INVALID_ROW_COUNT_IN_OFFSET_CLAUSE = "2201X",
    CHARACTER_NOT_IN_REPERTOIRE = "22021",
    INVALID_PARAMETER_VALUE = "22023",
    INVALID_ESCAPE_SEQUENCE = "22025",
    INVALID_TEXT_REPRESENTATION = "22P02",
    INVALID_BINARY_REPRESENTATION = "22P03",
    BAD_COPY_FILE_FORMAT = "22P04",
    NOT_NULL_VIOLATION = "23502",
    UNIQUE_VIOLATION = "23505",
    CHECK_VIOLATION = "23514",
    INVALID_CURSOR_STATE = "24000",
    ACTIVE_SQL_TRANSACTION = "25001",
    READ_ONLY_SQL_TRANSACTION = "25006",
    NO_ACTIVE_SQL_TRANSACTION = "25P01",
    IN_FAILED_SQL_TRANSACTION = "25P02",
    INVALID_SQL_STATEMENT_NAME = "26000",
    INVALID_AUTHORIZATION_SPECIFICATION = "28000",
    INVALID_PASSWORD = "28P01",
    DEPENDENT_OBJECTS_STILL_EXIST = "2BP01",
    INVALID_CURSOR_NAME = "34000",
    INVALID_SAVEPOINT_SPECIFICATION = "3B001",
    INVALID_CATALOG_NAME = "3D000",
    INVALID_SCHEMA_NAME = "3F000",
    SERIALIZATION_FAILURE = "40001",
    STATEMENT_COMPLETION_UNKNOWN = "40003",
    DEADLOCK_DETECTED = "40P01",
    INSUFFICIENT_PRIVILEGE = "42501",
    SYNTAX_ERROR = "42601",
    DUPLICATE_COLUMN = "42701",
    AMBIGUOUS_COLUMN = "42702",
    UNDEFINED_COLUMN = "42703",
    UNDEFINED_OBJECT = "42704",
    DUPLICATE_OBJECT = "42710",
    DUPLICATE_ALIAS = "42712",
    AMBIGUOUS_FUNCTION = "42725",
    GROUPING_ERROR = "42803",
    DATATYPE_MISMATCH = "42804",
    WRONG_OBJECT_TYPE = "42809",
    CANNOT_COERCE = "42846",
    UNDEFINED_FUNCTION = "42883",
    UNDEFINED_TABLE = "42P01",
    UNDEFINED_PARAMETER = "42P02",
    DUPLICATE_CURSOR = "42P03",
    DUPLICATE_PREPARED_STATEMENT = "42P05",
    DUPLICATE_SCHEMA = "42P06",
    DUPLICATE_TABLE = "42P07",
    INVALID_COLUMN_REFERENCE = "42P10",
    INVALID_TABLE_DEFINITION = "42P16",
    INDETERMINATE_DATATYPE = "42P18",
    WINDOWING_ERROR = "42P20",
    INSUFFICIENT_RESOURCES = "53000",
    DISK_FULL = "53100",
    OUT_OF_MEMORY = "53200",
    TOO_MANY_CONNECTIONS = "53300",
    CONFIGURATION_LIMIT_EXCEEDED = "53400",
    PROGRAM_LIMIT_EXCEEDED = "54000",
    STATEMENT_TOO_COMPLEX = "54001",
    OBJECT_NOT_IN_PREREQUISITE_STATE = "55000",
    LOCK_NOT_AVAILABLE = "55P03",
    QUERY_CANCELED = "57014",
    ADMIN_SHUTDOWN = "57P01",
    SYSTEM_ERROR = "58000",
    IO_ERROR = "58030",
    UNDEFINED_FILE = "58P01",
    DUPLICATE_FILE = "58P02",
    SNAPSHOT_TOO_OLD = "72000",
    INTERNAL_ERROR = "XX000",
    DATA_CORRUPTED = "XX001",
}

impl SqlState {
    /// Panics unless `code` is five bytes long.
    pub const fn new(code: &str) -> SqlState {
        let code = code.as_bytes();
        assert!(code.len() == 5);
        SqlState([code[0], code[1], code[2], code[3], code[4]])
    }

    pub fn code(&self) -> &str {
        std::str::from_utf8(&self.0).unwrap_or("XX000")
    }

    /// An error with this code.
    pub fn error(self, message: impl Into<String>) -> SqlError {
        SqlError::new(self, message)
    }
}

impl fmt::Display for SqlState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.code())
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{message}{CODE_MARK}{state})")]
pub struct SqlError {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// Where in the statement's text, in characters counted from one.
    pub position: Option<u32>,
    #[serde(skip)]
    pub origin: Option<Box<Origin>>,
}

/// Where an error arose.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    /// At this name, until [`SqlError::located_in`] has found its position.
    Name(UnknownName),
    /// At these places in procedures, with a line for each, innermost first.
    Procedures(String),
}

/// The name that an error is about, and the place that its syntax tree claims for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnknownName {
    pub parts: Vec<String>,
    pub claimed: Option<Location>,
}

const CODE_MARK: &str = " (SQLSTATE ";

impl SqlError {
    pub fn new(state: SqlState, message: impl Into<String>) -> SqlError {
        SqlError {
            state,
            message: message.into(),
            detail: None,
            hint: None,
            position: None,
            origin: None,
        }
    }

    /// The error as it leaves a procedure. Its position was in a text that the client did not send.
    pub fn within(self, place: String) -> SqlError {
        let places = self.context().map_or(place.clone(), |inner| format!("{inner}\n{place}"));
        SqlError { origin: Some(Box::new(Origin::Procedures(places))), position: None, ..self }
    }

    /// The places that it has been [`within`](Self::within).
    pub fn context(&self) -> Option<&str> {
        if let Origin::Procedures(places) = self.origin.as_deref()? { Some(places) } else { None }
    }

    /// `0A000`: "`feature` is not supported".
    pub fn unsupported(feature: impl fmt::Display) -> SqlError {
        SqlState::FEATURE_NOT_SUPPORTED.error(format!("{feature} is not supported"))
    }

    pub fn syntax(message: impl Into<String>) -> SqlError {
        SqlState::SYNTAX_ERROR.error(message)
    }

    pub fn internal(message: impl fmt::Display) -> SqlError {
        SqlState::INTERNAL_ERROR.error(message.to_string())
    }

    pub fn with_detail(self, detail: impl Into<String>) -> SqlError {
        SqlError { detail: Some(detail.into()), ..self }
    }

    pub fn with_hint(self, hint: impl Into<String>) -> SqlError {
        SqlError { hint: Some(hint.into()), ..self }
    }

    #[cold]
    pub fn division_by_zero() -> SqlError {
        SqlState::DIVISION_BY_ZERO.error("division by zero")
    }

    #[cold]
    pub fn out_of_range(type_name: impl fmt::Display) -> SqlError {
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error(format!("{type_name} out of range"))
    }

    #[cold]
    pub fn invalid_text(type_name: impl fmt::Display, text: &str) -> SqlError {
        SqlState::INVALID_TEXT_REPRESENTATION
            .error(format!("invalid input syntax for type {type_name}: \"{text}\""))
    }

    #[cold]
    pub fn invalid_parameter(message: impl Into<String>) -> SqlError {
        SqlState::INVALID_PARAMETER_VALUE.error(message)
    }

    fn find_within(error: &(dyn Error + 'static)) -> Option<SqlError> {
        std::iter::successors(Some(error), |&error| error.source())
            .find_map(|error| error.downcast_ref::<SqlError>().cloned())
            .or_else(|| SqlError::from_flattened(&error.to_string()))
    }

    fn from_flattened(text: &str) -> Option<SqlError> {
        let (before, after) = text.rsplit_once(CODE_MARK)?;
        let message = before.rsplit_once("External error: ").map_or(before, |(_, message)| message);
        let message = message.strip_prefix("Arrow error: Io error: ").unwrap_or(message);
        Some(SqlState::new(after.get(..5)?).error(message))
    }
}

impl From<SqlError> for DataFusionError {
    fn from(error: SqlError) -> DataFusionError {
        DataFusionError::External(Box::new(error))
    }
}

impl From<DataFusionError> for SqlError {
    fn from(error: DataFusionError) -> SqlError {
        SqlError::from(&error)
    }
}

impl From<&DataFusionError> for SqlError {
    fn from(error: &DataFusionError) -> SqlError {
        if let Some(ours) = SqlError::find_within(error) {
            return ours;
        }
        let root = error.find_root();
        let message = root.message().into_owned();
        let state = match root {
            DataFusionError::ArrowError(error, _) => return SqlError::from(error.as_ref()),
            _ if message.contains("more than one row") || message.contains("at most one row") => {
                return SqlState::CARDINALITY_VIOLATION
                    .error("more than one row returned by a subquery used as an expression");
            }
            DataFusionError::SQL(..) => SqlState::SYNTAX_ERROR,
            DataFusionError::SchemaError(error, _) => match error.as_ref() {
                SchemaError::FieldNotFound { .. } => SqlState::UNDEFINED_COLUMN,
                SchemaError::AmbiguousReference { .. } => SqlState::AMBIGUOUS_COLUMN,
                _ => SqlState::DUPLICATE_COLUMN,
            },
            // Mistakes in a statement are found while binding it, so a plan refused later is our
            // limit.
            DataFusionError::NotImplemented(_) | DataFusionError::Plan(_) => {
                SqlState::FEATURE_NOT_SUPPORTED
            }
            DataFusionError::ResourcesExhausted(_) => SqlState::OUT_OF_MEMORY,
            DataFusionError::Execution(_) => SqlState::DATA_EXCEPTION,
            DataFusionError::IoError(_) => SqlState::IO_ERROR,
            _ => SqlState::INTERNAL_ERROR,
        };
        state.error(message)
    }
}

impl From<ArrowError> for SqlError {
    fn from(error: ArrowError) -> SqlError {
        SqlError::from(&error)
    }
}

impl From<&ArrowError> for SqlError {
    fn from(error: &ArrowError) -> SqlError {
        let state = match error {
            ArrowError::DivideByZero => return SqlError::division_by_zero(),
            ArrowError::ArithmeticOverflow(_) => SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
            ArrowError::CastError(_) | ArrowError::ParseError(_) => {
                SqlState::INVALID_TEXT_REPRESENTATION
            }
            ArrowError::MemoryError(_) => SqlState::OUT_OF_MEMORY,
            ArrowError::NotYetImplemented(_) => SqlState::FEATURE_NOT_SUPPORTED,
            ArrowError::OffsetOverflowError(_) => SqlState::PROGRAM_LIMIT_EXCEEDED,
            _ => SqlState::INTERNAL_ERROR,
        };
        SqlError::find_within(error).unwrap_or_else(|| state.error(error.to_string()))
    }
}

impl From<ParserError> for SqlError {
    fn from(error: ParserError) -> SqlError {
        let (ParserError::ParserError(text) | ParserError::TokenizerError(text)) = error else {
            return too_deep();
        };
        let found = text
            .rsplit_once("found: ")
            .map(|(_, found)| found.split(" at Line: ").next().unwrap_or(found));
        let message = match found {
            Some("EOF") => "syntax error at end of input".to_owned(),
            Some(token) => format!("syntax error at or near \"{token}\""),
            None => "syntax error".to_owned(),
        };
        SqlError::syntax(message).with_detail(text)
    }
}

impl From<TokenizerError> for SqlError {
    fn from(error: TokenizerError) -> SqlError {
        SqlError::syntax(error.message.to_lowercase()).with_detail(error.to_string())
    }
}

impl From<understudy_rows::ValueError> for SqlError {
    fn from(error: understudy_rows::ValueError) -> SqlError {
        SqlError::internal(error)
    }
}

impl From<Stopped> for SqlError {
    fn from(stopped: Stopped) -> SqlError {
        match &stopped {
            Stopped::OutOfMemory(shortage) => {
                SqlState::OUT_OF_MEMORY.error(match shortage.crowd() {
                    Some(crowd) => format!("{shortage}, which is used {}", blame(crowd)),
                    None => shortage.to_string(),
                })
            }
            Stopped::TooDeep => SqlState::STATEMENT_TOO_COMPLEX
                .error(stopped.to_string())
                .with_hint("Nest it less deeply."),
            Stopped::OutOfThreads => SqlState::INSUFFICIENT_RESOURCES.error(stopped.to_string()),
            _ => SqlState::QUERY_CANCELED.error(stopped.to_string()),
        }
    }
}

/// The part of the message of a `53200` that says who has the memory. It is in the message because
/// DataFusion's operators know a refusal of memory by its variant, which holds nothing else.
pub fn blame(crowd: Crowd) -> &'static str {
    match crowd {
        Crowd::Idle => "mostly by idle cursors and sessions",
        Crowd::Running => "mostly by others",
        Crowd::Long => "mostly by long statements",
    }
}

impl SqlError {
    /// For a `53200`, those whom it [blames](blame).
    pub fn crowd(&self) -> Option<Crowd> {
        let is_blamed = |crowd: &Crowd| self.message.contains(blame(*crowd));
        let crowd = [Crowd::Idle, Crowd::Running, Crowd::Long].into_iter().find(is_blamed);
        crowd.filter(|_| self.state == SqlState::OUT_OF_MEMORY)
    }
}

/// [`understudy_budget::check`], with its error as a client sees it. `?` converts that for
/// DataFusion too.
#[inline]
pub fn checkpoint() -> Result<()> {
    Ok(understudy_budget::check()?)
}

/// A checkpoint for code that cannot return an error. It takes effect within the parser, the
/// binder, the optimizer and a function, each of which [catches](understudy_budget::catch_stop) it.
#[inline]
pub fn checkpoint_or_unwind() {
    understudy_budget::or_unwind(understudy_budget::check());
}

/// As [`checkpoint_or_unwind`], in a recursion whose depth the user decides. It also keeps `bytes`
/// of stack free.
pub fn keep_stack_or_unwind(bytes: usize) {
    if stacker::remaining_stack().is_some_and(|remaining| remaining < bytes) {
        understudy_budget::or_unwind(Err(Stopped::TooDeep));
    }
    checkpoint_or_unwind();
}

/// [`understudy_budget::reserve`], with its error as a client sees it.
#[inline]
pub fn reserve(bytes: usize) -> Result<()> {
    Ok(understudy_budget::reserve(bytes)?)
}

/// The error for anything that is nested too deeply for the stack.
pub fn too_deep() -> SqlError {
    SqlState::STATEMENT_TOO_COMPLEX
        .error("stack depth limit exceeded")
        .with_hint("Nest the statement less deeply.")
}
