//! Access control lists, and the functions like `has_table_privilege`.
//!
//! Their arguments are an optional user, an object, and a list of privileges, of which the user
//! must hold at least one. In each method, `first` is the position of the object among the
//! arguments.

use understudy_values::{Result, SqlState};

use crate::tables::DATABASE;
use crate::{Arguments, Cell, Grant, Inventory, Oid, Privilege, SYSTEM_SCHEMAS, Subject};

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

impl Grant {
    /// As an access control list has it, such as `ann=ar*w/bob`.
    pub(crate) fn item(&self) -> String {
        let letters = LETTERS.iter().filter_map(|(name, letter)| {
            let (_, is_grantable) = self.privileges.iter().find(|held| held.0 == *name)?;
            Some(format!("{letter}{}", if *is_grantable { "*" } else { "" }))
        });
        spelled(&self.grantee, &String::from_iter(letters), &self.grantor)
    }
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
    /// `aclexplode`: the grantor, the grantee and each privilege in a list.
    pub(crate) fn exploded(&self, list: &Arguments) -> Vec<(Oid, Oid, Privilege)> {
        let role = |name: &str| {
            let name = name.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(name);
            let mut roles = self.access().roles.iter();
            roles.find(|role| role.name == name.replace("\"\"", "\"")).map_or(0, |role| role.oid)
        };
        let privileges = |item: &String| {
            let (grantee, rest) = item.rsplit_once('=')?;
            let (letters, grantor) = rest.split_once('/')?;
            let held = LETTERS.iter().filter(|(_, letter)| letters.contains(*letter));
            Some(Vec::from_iter(held.map(|(name, letter)| {
                (role(grantor), role(grantee), (*name, letters.contains(&format!("{letter}*"))))
            })))
        };
        list.texts().iter().filter_map(privileges).flatten().collect()
    }

    pub(crate) fn may_use_table(&self, arguments: &Arguments, first: usize) -> Answer {
        self.may_use_class(arguments, first, Subject::Relation(arguments.oid(first)))
    }

    pub(crate) fn may_use_any_column(&self, arguments: &Arguments, first: usize) -> Answer {
        self.may_use_class(arguments, first, Subject::Column(arguments.oid(first), None))
    }

    /// The column follows its table, and is given by its name or its number.
    pub(crate) fn may_use_column(&self, arguments: &Arguments, first: usize) -> Answer {
        let Some(class) = self.class(arguments.oid(first)) else { return Ok(None) };
        let name = arguments.text(first + 1);
        let column = match (class.columns.iter().find(|it| it.name == name), name.parse::<i64>()) {
            (None, Ok(number)) => class.column(number.max(0) as usize),
            (None, _) => {
                let message =
                    format!("column \"{name}\" of relation \"{}\" does not exist", class.name);
                return Err(SqlState::UNDEFINED_COLUMN.error(message));
            }
            (found, _) => found,
        };
        let subject = column.map(|column| Subject::Column(class.oid, Some(&column.name)));
        subject.map_or(Ok(None), |subject| self.may_use_class(arguments, first, subject))
    }

    fn may_use_class(&self, arguments: &Arguments, first: usize, subject: Subject) -> Answer {
        match self.class(arguments.oid(first)) {
            Some(class) if class.access.grants.is_empty() => {
                holds_any(class.privileges.iter().map(|&name| (name, false)).collect(), arguments)
            }
            Some(_) => self.may_use(subject, arguments, first),
            None => Ok(None),
        }
    }

    pub(crate) fn has_role(&self, arguments: &Arguments, first: usize) -> Answer {
        let role = self.role_called(arguments.text(first))?;
        self.may_use(Subject::Role(role.oid), arguments, first)
    }

    pub(crate) fn may_use_schema(&self, arguments: &Arguments, first: usize) -> Answer {
        let numbered = arguments.text(first).parse().ok().and_then(|oid| self.schema(oid));
        match numbered.map_or(arguments.text(first), |schema| &schema.name) {
            name if SYSTEM_SCHEMAS.contains(&name) => holds_any(vec![("USAGE", false)], arguments),
            name if self.access().schemas.contains_key(name) => {
                self.may_use(Subject::Schema(name), arguments, first)
            }
            name if self.schemas().contains_key(name) => {
                holds_any(vec![("USAGE", false), ("CREATE", false)], arguments)
            }
            name => {
                Err(SqlState::INVALID_SCHEMA_NAME
                    .error(format!("schema \"{name}\" does not exist")))
            }
        }
    }

    pub(crate) fn may_use_database(&self, arguments: &Arguments, first: usize) -> Answer {
        self.require_database(arguments.text(first))?;
        self.may_use(Subject::Database, arguments, first)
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

    /// By its name or its oid.
    fn role_called(&self, name: &str) -> Result<&crate::Role> {
        let roles = || self.access().roles.iter();
        let numbered = || roles().find(|role| Ok(role.oid) == name.parse());
        (roles().find(|role| role.name == name).or_else(numbered)).ok_or_else(|| {
            SqlState::UNDEFINED_OBJECT.error(format!("role \"{name}\" does not exist"))
        })
    }

    fn may_use(&self, subject: Subject, arguments: &Arguments, first: usize) -> Answer {
        let role = match arguments.text(0) {
            _ if first == 0 => Some(&*self.user),
            "public" => None,
            name => Some(&*self.role_called(name)?.name),
        };
        holds_any(self.describer.privileges(role, subject)?, arguments)
    }
}

/// Whether one of the privileges in the last argument is held.
fn holds_any(held: Vec<Privilege>, arguments: &Arguments) -> Answer {
    let is_held = |wanted: &str| {
        let wanted = wanted.trim().to_ascii_uppercase();
        let options = [" WITH GRANT OPTION", " WITH ADMIN OPTION"];
        match options.iter().find_map(|option| wanted.strip_suffix(option)) {
            Some(wanted) => held.iter().any(|&(name, is_grantable)| name == wanted && is_grantable),
            None => held.iter().any(|&(name, _)| name == wanted),
        }
    };
    Ok(arguments.text(arguments.count() - 1).split(',').any(is_held).text())
}
