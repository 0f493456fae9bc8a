//! The names of SQLSTATEs, and which errors a handler catches.

use understudy_values::{Result, SqlError, SqlState};

/// A line for each error of PostgreSQL 15, with its code and its name. A few names have two codes.
const CONDITIONS: &str = include_str!("../conditions.txt");

pub const RAISE_EXCEPTION: SqlState = SqlState::new("P0001");
pub const NO_DATA_FOUND: SqlState = SqlState::new("P0002");
pub const TOO_MANY_ROWS: SqlState = SqlState::new("P0003");
pub const ASSERT_FAILURE: SqlState = SqlState::new("P0004");

#[derive(Clone, Copy, Debug)]
pub enum Condition {
    Others,
    /// One that ends in three zeros stands for its whole class.
    State(SqlState),
}

pub fn states_named(name: &str) -> Result<Vec<SqlState>> {
    let lines = CONDITIONS.lines().filter_map(|line| line.split_once(' '));
    let states = Vec::from_iter(lines.filter(|it| it.1 == name).map(|it| SqlState::new(it.0)));
    if states.is_empty() {
        let message = format!("unrecognized exception condition \"{name}\"");
        return Err(SqlState::UNDEFINED_OBJECT.error(message));
    }
    Ok(states)
}

pub fn state_with_code(code: &str) -> Option<SqlState> {
    let is_valid = |byte: u8| byte.is_ascii_digit() || byte.is_ascii_uppercase();
    (code.len() == 5 && code.bytes().all(is_valid)).then(|| SqlState::new(code))
}

impl Condition {
    pub fn catches(self, error: &SqlError) -> bool {
        let code = error.state.code();
        match self {
            // After a conflict or a lost snapshot, only the client can begin the transaction again.
            // A handler that went on would leave out work that had no fault of its own.
            Condition::Others => {
                !code.starts_with("40")
                    && ![SqlState::QUERY_CANCELED, ASSERT_FAILURE, SqlState::SNAPSHOT_TOO_OLD]
                        .contains(&error.state)
            }
            Condition::State(state) => {
                state == error.state
                    || state.code().strip_suffix("000").is_some_and(|class| code.starts_with(class))
            }
        }
    }
}
