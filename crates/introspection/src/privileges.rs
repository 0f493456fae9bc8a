//! `has_table_privilege`, `has_schema_privilege` and `has_database_privilege`.
//!
//! Their arguments are an optional user, an object, and a list of privileges, of which the user
//! must hold at least one. In each method, `first` is the position of the object among the
//! arguments.

use understudy_values::{Result, SqlError, SqlState};

use crate::tables::DATABASE;
use crate::{Arguments, Cell, Inventory, Oid, SYSTEM_SCHEMAS};

type Answer = Result<Option<String>>;

/// The letters by which access control lists name the privileges, in PostgreSQL's order.
const LETTERS: [(&str, char); 12] = [
    ("INSERT", 'a'),
    ("SELECT", 'r'),
    ("UPDATE", 'w'),
    ("DELETE", 'd'),
    ("TRUNCATE", 'D'),
    ("REFERENCES", 'x'),
    ("TRIGGER", 't'),
    ("EXECUTE", 'X'),
    ("USAGE", 'U'),
    ("CREATE", 'C'),
    ("TEMPORARY", 'T'),
    ("CONNECT", 'c'),
];

/// One entry of an access control list, such as `ann=arw/bob`. An empty `grantee` is `PUBLIC`.
pub fn acl_item(grantee: &str, privileges: &[&str], owner: &str) -> String {
    let held = LETTERS.iter().filter(|(name, _)| privileges.contains(name));
    spelled(grantee, &String::from_iter(held.map(|(_, letter)| letter)), owner)
}

fn spelled(grantee: &str, letters: &str, owner: &str) -> String {
    let quoted = |name: &str| match name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_') {
        true => name.to_owned(),
        false => format!("\"{}\"", name.replace('"', "\"\"")),
    };
    format!("{}={letters}/{}", quoted(grantee), quoted(owner))
}

/// `acldefault`: the list of an object of this kind on which nothing was ever granted or revoked.
pub(crate) fn default_acl(kind: &str, owner: &str) -> Vec<String> {
    let (public, own) = match kind {
        "r" => ("", "arwdDxt"),
        "s" => ("", "rwU"),
        "n" => ("", "UC"),
        "d" => ("Tc", "CTc"),
        "f" => ("X", "X"),
        "l" | "T" => ("U", "U"),
        "t" => ("", "C"),
        _ => ("", ""),
    };
    let granted =
        [("", public), (owner, own)].into_iter().filter(|(_, letters)| !letters.is_empty());
    granted.map(|(grantee, letters)| spelled(grantee, letters, owner)).collect()
}

impl Inventory {
    /// `aclexplode`: the grantor, the grantee and the name of each privilege in a list.
    pub(crate) fn exploded(&self, list: &Arguments) -> Vec<(Oid, Oid, &'static str)> {
        let role = |name: &str| {
            let name = name.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(name);
            let mut roles = self.access.roles.iter();
            roles.find(|role| role.name == name.replace("\"\"", "\"")).map_or(0, |role| role.oid)
        };
        let privileges = |item: &String| {
            let (grantee, rest) = item.rsplit_once('=')?;
            let (letters, grantor) = rest.split_once('/')?;
            let held = LETTERS.iter().filter(|(_, letter)| letters.contains(*letter));
            Some(Vec::from_iter(held.map(|(name, _)| (role(grantor), role(grantee), *name))))
        };
        list.texts().iter().filter_map(privileges).flatten().collect()
    }

    pub(crate) fn may_use_table(&self, arguments: &Arguments, first: usize) -> Answer {
        match self.classes.get(&arguments.oid(first)) {
            Some(class) => self.holds_any(&class.privileges, arguments, first),
            None => Ok(None),
        }
    }

    pub(crate) fn may_use_schema(&self, arguments: &Arguments, first: usize) -> Answer {
        let numbered = arguments.text(first).parse().ok().and_then(|oid| self.schema(oid));
        match numbered.map_or(arguments.text(first), |schema| &schema.name) {
            name if SYSTEM_SCHEMAS.contains(&name) => self.holds_any(&["USAGE"], arguments, first),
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
        self.require_database(arguments.text(first))?;
        self.holds_any(&self.access.database, arguments, first)
    }

    /// By its name or its oid.
    pub(crate) fn require_database(&self, name: &str) -> Result<()> {
        match name {
            name if name == self.database || name == DATABASE.to_string() => Ok(()),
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
