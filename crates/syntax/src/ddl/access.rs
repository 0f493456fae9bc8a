//! The grammar of roles and owners.

use std::fmt;

use sqlparser::tokenizer::Token;
use understudy_values::{Result, SqlError, SqlState};

use super::definitions::{Definition, Kind};
use super::grants::Granting;
use super::policies::PolicyChange;
use crate::Name;
use crate::reader::Reader;

/// `grant` is false for `REVOKE`.
#[derive(Debug)]
pub enum AccessChange {
    CreateRole {
        name: String,
        options: Vec<RoleOption>,
    },
    AlterRole {
        name: String,
        options: Vec<RoleOption>,
    },
    /// `role` is `None` for `ALL`, which is also what `ALTER DATABASE .. SET` comes to.
    AlterVariables {
        tag: &'static str,
        role: Option<String>,
        database: Option<String>,
        change: VariableChange,
    },
    DropRoles {
        names: Vec<String>,
        if_exists: bool,
    },
    /// `option` is `WITH ADMIN OPTION`, or in a `REVOKE` it is `ADMIN OPTION FOR`.
    Membership {
        grant: bool,
        option: bool,
        groups: Vec<String>,
        members: Vec<String>,
    },
    Privileges(Granting),
    ReassignOwned {
        roles: Vec<String>,
        owner: String,
    },
    DropOwned {
        roles: Vec<String>,
        cascade: bool,
    },
    Policy(PolicyChange),
    Owner {
        kind: Kind,
        of: Target,
        owner: String,
    },
}

#[derive(Debug)]
pub enum RoleOption {
    Login(bool),
    Superuser(bool),
    Password(Option<Password>),
    InRole(String),
    CreatesRoles(bool),
    BypassesPolicies(bool),
    ValidUntil(String),
    ConnectionLimit(Option<u32>),
}

/// A change to the variables with which a role's sessions start.
#[derive(Debug)]
pub enum VariableChange {
    Set {
        name: String,
        values: Vec<String>,
    },
    SetFromCurrent(String),
    /// `None` resets all of them.
    Reset(Option<String>),
}

pub struct Password(pub String);

#[derive(Debug)]
pub enum Target {
    Database(String),
    Schemas(Vec<String>),
    Relations(Vec<Name>),
    /// The tables and views that these schemas hold now.
    AllIn(Vec<String>),
    Sequences(Vec<Name>),
    AllSequencesIn(Vec<String>),
    Procedures(Vec<Name>),
    AllProceduresIn(Vec<String>),
    /// What these roles will make in these schemas. No roles is the current one, and no schemas is
    /// all. The kind is [a letter](Kind::letter_of_defaults).
    Future {
        owners: Vec<String>,
        schemas: Vec<String>,
        kind: char,
    },
}

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("********")
    }
}

impl AccessChange {
    pub fn tag(&self) -> String {
        match self {
            AccessChange::CreateRole { .. } => "CREATE ROLE",
            AccessChange::AlterRole { .. } => "ALTER ROLE",
            AccessChange::AlterVariables { tag, .. } => tag,
            AccessChange::DropRoles { .. } => "DROP ROLE",
            AccessChange::Membership { grant: true, .. } => "GRANT ROLE",
            AccessChange::Membership { grant: false, .. } => "REVOKE ROLE",
            AccessChange::Privileges(Granting { on: Target::Future { .. }, .. }) => {
                "ALTER DEFAULT PRIVILEGES"
            }
            AccessChange::Privileges(Granting { grant: true, .. }) => "GRANT",
            AccessChange::Privileges(_) => "REVOKE",
            AccessChange::ReassignOwned { .. } => "REASSIGN OWNED",
            AccessChange::DropOwned { .. } => "DROP OWNED",
            AccessChange::Policy(change) => change.tag(),
            AccessChange::Owner { kind, .. } => return format!("alter {kind}").to_uppercase(),
        }
        .to_owned()
    }
}

impl Definition {
    /// What is kept in place of a statement's text, if that may hold a password.
    pub(crate) fn harmless_text(&self) -> Option<String> {
        match self {
            Definition::Access(
                AccessChange::CreateRole { name, .. } | AccessChange::AlterRole { name, .. },
            ) => Some(format!("{} {name} ...", self.tag())),
            _ => None,
        }
    }
}

impl Reader<'_> {
    /// Reads nothing unless one of these statements comes next.
    pub(crate) fn access_change(&mut self) -> Result<Option<AccessChange>> {
        let openings = [
            "CREATE USER",
            "CREATE ROLE",
            "ALTER USER",
            "ALTER ROLE",
            "DROP USER",
            "DROP ROLE",
            "GRANT",
            "REVOKE",
            "ALTER SCHEMA",
            "ALTER DATABASE",
            "ALTER DEFAULT PRIVILEGES",
            "REASSIGN OWNED BY",
            "DROP OWNED BY",
            "CREATE POLICY",
            "ALTER POLICY",
            "DROP POLICY",
        ];
        let Some(opening) = self.take_any(&openings) else { return Ok(None) };
        Ok(Some(match opening {
            "CREATE USER" | "CREATE ROLE" => {
                let (name, mut options) =
                    (self.identifier()?, vec![RoleOption::Login(opening == "CREATE USER")]);
                options.extend(self.role_options(opening)?);
                AccessChange::CreateRole { name, options }
            }
            "ALTER USER" | "ALTER ROLE" => {
                let role = self.unless_all(Self::identifier)?;
                let database = self.after("IN DATABASE", Self::identifier)?;
                match (self.variable_change()?, role) {
                    (Some(change), role) => {
                        AccessChange::AlterVariables { tag: "ALTER ROLE", role, database, change }
                    }
                    (None, Some(name)) if database.is_none() => {
                        AccessChange::AlterRole { name, options: self.role_options(opening)? }
                    }
                    (None, _) => {
                        return Err(SqlError::syntax(format!(
                            "expected SET or RESET in {opening}"
                        )));
                    }
                }
            }
            "ALTER DATABASE" => {
                let database = Some(self.identifier()?);
                self.refuse(&["SET TABLESPACE"], opening)?;
                let change =
                    self.variable_change()?.ok_or_else(|| self.unsupported("ALTER DATABASE .."))?;
                AccessChange::AlterVariables { tag: opening, role: None, database, change }
            }
            "DROP USER" | "DROP ROLE" => {
                let if_exists = self.take("IF EXISTS");
                AccessChange::DropRoles { names: self.list(Self::identifier)?, if_exists }
            }
            "ALTER SCHEMA" => {
                let of = Target::Schemas(vec![self.identifier()?]);
                if !self.take("OWNER TO") {
                    return Err(self.unsupported("ALTER SCHEMA .."));
                }
                AccessChange::Owner { kind: Kind::Schema, of, owner: self.identifier()? }
            }
            "ALTER DEFAULT PRIVILEGES" => self.default_privileges()?,
            "REASSIGN OWNED BY" => {
                let roles = self.list(Self::identifier)?;
                self.expect("TO")?;
                AccessChange::ReassignOwned { roles, owner: self.identifier()? }
            }
            "DROP OWNED BY" => AccessChange::DropOwned {
                roles: self.list(Self::identifier)?,
                cascade: self.cascade(),
            },
            "GRANT" | "REVOKE" => self.grant(opening, |reader| reader.target(opening))?,
            _ => AccessChange::Policy(self.policy(opening)?),
        }))
    }

    /// Reads nothing unless `SET` or `RESET` comes next.
    fn variable_change(&mut self) -> Result<Option<VariableChange>> {
        if self.take("RESET") {
            return Ok(Some(VariableChange::Reset(self.unless_all(Self::variable)?)));
        } else if !self.take("SET") {
            return Ok(None);
        }
        let name = self.variable()?;
        if self.take("FROM CURRENT") {
            return Ok(Some(VariableChange::SetFromCurrent(name)));
        }
        Ok(Some(match self.assigned_values(&name)? {
            Some(values) => VariableChange::Set { name, values },
            None => VariableChange::Reset(Some(name)),
        }))
    }

    /// As in PostgreSQL, -1 means no limit.
    fn connection_limit(&mut self) -> Result<Option<u32>> {
        let written = self.value()?;
        match written.parse::<i32>() {
            Ok(limit) if limit >= -1 => Ok(u32::try_from(limit).ok()),
            Ok(_) => Err(SqlState::INVALID_PARAMETER_VALUE
                .error(format!("invalid connection limit: {written}"))),
            Err(_) => Err(SqlError::syntax("a connection limit must be an integer")),
        }
    }

    fn role_options(&mut self, statement: &str) -> Result<Vec<RoleOption>> {
        let true_of_all = ["INHERIT", "NOCREATEDB", "NOREPLICATION"];
        let refused = "CREATEDB NOINHERIT REPLICATION RENAME ROLE ADMIN USER SYSID";
        let mut options = Vec::new();
        self.take("WITH");
        while !self.is_at_end() {
            self.refuse(&Vec::from_iter(refused.split_whitespace()), statement)?;
            if let Some(word) = self.take_any(&["LOGIN", "NOLOGIN"]) {
                options.push(RoleOption::Login(word == "LOGIN"));
            } else if let Some(word) = self.take_any(&["SUPERUSER", "NOSUPERUSER"]) {
                options.push(RoleOption::Superuser(word == "SUPERUSER"));
            } else if self.take_any(&["PASSWORD", "ENCRYPTED PASSWORD"]).is_some() {
                options.push(RoleOption::Password(
                    (!self.take("NULL")).then(|| self.password()).transpose()?,
                ));
            } else if self.take_any(&["IN ROLE", "IN GROUP"]).is_some() {
                options.extend(self.list(Self::identifier)?.into_iter().map(RoleOption::InRole));
            } else if let Some(word) = self.take_any(&["CREATEROLE", "NOCREATEROLE"]) {
                options.push(RoleOption::CreatesRoles(word == "CREATEROLE"));
            } else if let Some(word) = self.take_any(&["BYPASSRLS", "NOBYPASSRLS"]) {
                options.push(RoleOption::BypassesPolicies(word == "BYPASSRLS"));
            } else if self.take("VALID UNTIL") {
                options.push(RoleOption::ValidUntil(self.value()?));
            } else if self.take("CONNECTION LIMIT") {
                options.push(RoleOption::ConnectionLimit(self.connection_limit()?));
            } else if self.take_any(&true_of_all).is_none() {
                // It may be a misplaced password, so it is not repeated.
                return Err(SqlError::syntax(format!("unrecognized option in {statement}")));
            }
        }
        Ok(options)
    }

    fn password(&mut self) -> Result<Password> {
        match self.token() {
            Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) => {
                self.value().map(Password)
            }
            _ => Err(SqlError::syntax("a password must be a string in single quotes")),
        }
    }
}
