//! The grammar of roles, `GRANT`, `REVOKE` and `OWNER TO`.

use std::fmt;

use datafusion::sql::sqlparser::tokenizer::Token;
use understudy_values::{Result, SqlError, SqlState};

use super::Name;
use super::definitions::{Definition, Kind};
use super::privileges::Privileges;
use super::reader::Reader;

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
    Membership {
        grant: bool,
        groups: Vec<String>,
        members: Vec<String>,
    },
    Privileges {
        grant: bool,
        privileges: Privileges,
        on: Target,
        roles: Vec<String>,
    },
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
            AccessChange::Privileges { grant: true, .. } => "GRANT",
            AccessChange::Privileges { grant: false, .. } => "REVOKE",
            AccessChange::Owner { kind, .. } => return format!("alter {kind}").to_uppercase(),
        }
        .to_owned()
    }
}

impl Definition {
    /// What is kept in place of a statement's text, if that may hold a password.
    pub(super) fn harmless_text(&self) -> Option<String> {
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
    pub(super) fn access_change(&mut self) -> Result<Option<AccessChange>> {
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
            _ => self.grant(opening)?,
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
        let true_of_all = ["INHERIT", "NOCREATEDB", "NOCREATEROLE", "NOREPLICATION", "NOBYPASSRLS"];
        let refused = "CREATEDB CREATEROLE NOINHERIT REPLICATION BYPASSRLS VALID RENAME ROLE \
                       ADMIN USER SYSID";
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

    fn grant(&mut self, verb: &str) -> Result<AccessChange> {
        self.refuse(&["GRANT OPTION", "ADMIN OPTION"], verb)?;
        let grant = verb == "GRANT";
        let all = self.take_any(&["ALL PRIVILEGES", "ALL"]).is_some();
        let words = if all { Vec::new() } else { self.list(Self::identifier)? };
        if *self.token() == Token::LParen {
            return Err(SqlError::unsupported("privileges on columns"));
        }
        let on = if all || self.sees("ON") {
            Some(self.expect("ON").and_then(|()| self.target(verb))?)
        } else {
            None
        };
        self.expect(if grant { "TO" } else { "FROM" })?;
        let roles = self.list(Self::identifier)?;
        self.refuse(&["WITH GRANT OPTION", "WITH ADMIN OPTION", "GRANTED BY"], verb)?;
        // Nobody can have passed a privilege on, so there is nothing to cascade to.
        self.take_any(if grant { &[] } else { &["CASCADE", "RESTRICT"] });
        let Some(on) = on else {
            return Ok(AccessChange::Membership { grant, groups: words, members: roles });
        };
        let known = match on {
            Target::Database(_) => Privileges::OF_DATABASE,
            Target::Schemas(_) => Privileges::OF_SCHEMAS,
            Target::Relations(_) | Target::AllIn(_) => Privileges::OF_TABLES,
            Target::Sequences(_) | Target::AllSequencesIn(_) => Privileges::OF_SEQUENCES,
        };
        let is_wanted =
            |name: &str| all || words.iter().any(|word| word.eq_ignore_ascii_case(name));
        if let Some(word) =
            words.iter().find(|word| !known.iter().any(|(name, _)| word.eq_ignore_ascii_case(name)))
        {
            return Err(SqlState::new("0LP01")
                .error(format!("invalid privilege type {}", word.to_uppercase())));
        }
        let wanted =
            known.iter().filter(|(name, _)| is_wanted(name)).map(|(_, privilege)| *privilege);
        Ok(AccessChange::Privileges {
            grant,
            privileges: wanted.fold(Privileges::NONE, Privileges::with),
            on,
            roles,
        })
    }

    fn target(&mut self, verb: &str) -> Result<Target> {
        if self.take("ALL TABLES IN SCHEMA") {
            return self.list(Self::identifier).map(Target::AllIn);
        } else if self.take("ALL SEQUENCES IN SCHEMA") {
            return self.list(Self::identifier).map(Target::AllSequencesIn);
        } else if self.take("SEQUENCE") {
            return self.list(Self::name).map(Target::Sequences);
        } else if self.take("SCHEMA") {
            return self.list(Self::identifier).map(Target::Schemas);
        } else if self.take("DATABASE") {
            return self.identifier().map(Target::Database);
        } else if !self.take("TABLE") {
            self.refuse(&["ALL FUNCTIONS", "FUNCTION", "PROCEDURE", "TYPE"], verb)?;
        }
        self.list(Self::name).map(Target::Relations)
    }
}
