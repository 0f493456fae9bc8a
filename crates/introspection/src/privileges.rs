//! `has_table_privilege`, `has_schema_privilege` and `has_database_privilege`.
//!
//! Their arguments are an optional user, an object, and a list of privileges, of which the user
//! must hold at least one. In each method, `first` is the position of the object among the
//! arguments.

use understudy_dialect::{Result, SqlError, SqlState};

use crate::{Arguments, Cell, Inventory, SYSTEM_SCHEMAS};

type Answer = Result<Option<String>>;

impl Inventory {
    pub(crate) fn may_use_table(&self, arguments: &Arguments, first: usize) -> Answer {
        match self.classes.get(&arguments.oid(first)) {
            Some(class) => self.holds_any(&class.privileges, arguments, first),
            None => Ok(None),
        }
    }

    pub(crate) fn may_use_schema(&self, arguments: &Arguments, first: usize) -> Answer {
        match arguments.text(first) {
            name if SYSTEM_SCHEMAS.contains(&name) => self.holds_any(&["USAGE"], arguments, first),
            name if self.is_others_temporary(name) => self.holds_any(&[], arguments, first),
            name if self.schemas.contains_key(name) => match self.access.schemas.get(name) {
                Some(access) => self.holds_any(&access.privileges, arguments, first),
                None => self.holds_any(&["USAGE", "CREATE"], arguments, first),
            },
            name => {
                Err(SqlState::INVALID_SCHEMA_NAME
                    .error(format!("schema \"{name}\" does not exist")))
            }
        }
    }

    pub(crate) fn may_use_database(&self, arguments: &Arguments, first: usize) -> Answer {
        match arguments.text(first) {
            name if name == self.database => {
                self.holds_any(&self.access.database, arguments, first)
            }
            name => {
                Err(SqlState::INVALID_CATALOG_NAME
                    .error(format!("database \"{name}\" does not exist")))
            }
        }
    }

    fn holds_any(&self, held: &[&str], arguments: &Arguments, first: usize) -> Answer {
        if first > 0 && arguments.text(0) != self.user {
            return Err(SqlError::unsupported("asking about another user's privileges"));
        }
        let is_held =
            |wanted: &str| held.iter().any(|held| held.eq_ignore_ascii_case(wanted.trim()));
        Ok(arguments.text(first + 1).split(',').any(is_held).text())
    }
}
