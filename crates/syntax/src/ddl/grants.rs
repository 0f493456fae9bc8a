//! The grammar of `GRANT`, `REVOKE` and `ALTER DEFAULT PRIVILEGES`.

use understudy_values::{Result, SqlError, SqlState};

use super::access::{AccessChange, Target};
use crate::privileges::Privileges;
use crate::reader::Reader;

/// A `GRANT` or a `REVOKE` of privileges.
#[derive(Debug)]
pub struct Granting {
    pub grant: bool,
    /// `WITH GRANT OPTION`, or in a `REVOKE` it is `GRANT OPTION FOR`.
    pub option: bool,
    /// Each with its columns, or with none if it is on the whole object.
    pub privileges: Vec<(Privileges, Vec<String>)>,
    /// `ALL` means as many as the grantor may grant.
    pub is_all: bool,
    pub on: Target,
    pub roles: Vec<String>,
    pub cascade: bool,
}

pub fn invalid_grant(message: impl Into<String>) -> SqlError {
    SqlState::new("0LP01").error(message)
}

impl Reader<'_> {
    pub(crate) fn default_privileges(&mut self) -> Result<AccessChange> {
        let (mut owners, mut schemas) = (Vec::new(), Vec::new());
        while let Some(phrase) = self.take_any(&["FOR ROLE", "FOR USER", "IN SCHEMA"]) {
            let names = if phrase == "IN SCHEMA" { &mut schemas } else { &mut owners };
            names.extend(self.list(Self::identifier)?);
        }
        let verb = self.take_any(&["GRANT", "REVOKE"]).ok_or_else(|| self.unexpected())?;
        let change = self.grant(verb, |reader| {
            let kind = match reader.take_any(&["TABLES", "SEQUENCES", "SCHEMAS"]) {
                Some("TABLES") => 'r',
                Some("SEQUENCES") => 'S',
                Some(_) if schemas.is_empty() => 'n',
                Some(_) => return Err(invalid_grant("cannot use IN SCHEMA with ON SCHEMAS")),
                None => return Err(reader.unsupported("ALTER DEFAULT PRIVILEGES .. ON")),
            };
            Ok(Target::Future { owners, schemas, kind })
        })?;
        if let AccessChange::Privileges(_) = change { Ok(change) } else { Err(self.unexpected()) }
    }

    /// `target` reads what follows `ON`.
    pub(crate) fn grant(
        &mut self,
        verb: &str,
        target: impl FnOnce(&mut Self) -> Result<Target>,
    ) -> Result<AccessChange> {
        let grant = verb == "GRANT";
        let before =
            self.take_any(if grant { &[] } else { &["GRANT OPTION FOR", "ADMIN OPTION FOR"] });
        let is_all = self.take_any(&["ALL PRIVILEGES", "ALL"]).is_some();
        let words = match is_all {
            true => vec![(String::new(), self.optional_list(Self::identifier)?)],
            false => self.list(|it| Ok((it.identifier()?, it.optional_list(Self::identifier)?)))?,
        };
        let is_of_roles = !is_all && !self.sees("ON") && words.iter().all(|it| it.1.is_empty());
        let on =
            (!is_of_roles).then(|| self.expect("ON").and_then(|()| target(self))).transpose()?;
        self.expect(if grant { "TO" } else { "FROM" })?;
        let roles = self.list(|reader| {
            reader.take("GROUP");
            reader.identifier()
        })?;
        let after =
            self.take_any(if grant { &["WITH GRANT OPTION", "WITH ADMIN OPTION"] } else { &[] });
        let option = match before.or(after) {
            Some(phrase) if phrase.contains("ADMIN") != is_of_roles => {
                return Err(SqlError::syntax(format!("{phrase} does not belong in this {verb}")));
            }
            phrase => phrase.is_some(),
        };
        // `pg_dumpall` writes it. In PostgreSQL 15 nothing depends on who granted a role.
        if is_of_roles {
            self.after("GRANTED BY", Self::identifier)?;
        }
        self.refuse(&["GRANTED BY"], verb)?;
        let cascade = !grant && self.cascade();
        let Some(on) = on else {
            let groups = words.into_iter().map(|(group, _)| group).collect();
            return Ok(AccessChange::Membership { grant, option, groups, members: roles });
        };
        let named = |(word, columns): (String, Vec<String>)| {
            // Only the catalog can tell whether a relation is a sequence.
            let may_be_sequence = matches!(on, Target::Relations(_)) && columns.is_empty();
            let more = if may_be_sequence { Privileges::OF_SEQUENCES } else { &[] };
            let known = privileges_of(&on, !columns.is_empty())?.iter().chain(more);
            let meant = known.filter(|(name, _)| is_all || word.eq_ignore_ascii_case(name));
            let invalid =
                || invalid_grant(format!("invalid privilege type {}", word.to_uppercase()));
            Ok((meant.map(|it| it.1).reduce(Privileges::with).ok_or_else(invalid)?, columns))
        };
        let privileges = words.into_iter().map(named).collect::<Result<_>>()?;
        Ok(AccessChange::Privileges(Granting {
            grant,
            option,
            privileges,
            is_all,
            on,
            roles,
            cascade,
        }))
    }

    pub(crate) fn target(&mut self, verb: &str) -> Result<Target> {
        if self.take("ALL TABLES IN SCHEMA") {
            return self.list(Self::identifier).map(Target::AllIn);
        } else if self.take("ALL SEQUENCES IN SCHEMA") {
            return self.list(Self::identifier).map(Target::AllSequencesIn);
        } else if self.take("ALL PROCEDURES IN SCHEMA") {
            return self.list(Self::identifier).map(Target::AllProceduresIn);
        } else if self.take("PROCEDURE") {
            return self.list(Self::function_name).map(Target::Procedures);
        } else if self.take("SEQUENCE") {
            return self.list(Self::name).map(Target::Sequences);
        } else if self.take("SCHEMA") {
            return self.list(Self::identifier).map(Target::Schemas);
        } else if self.take("DATABASE") {
            return self.identifier().map(Target::Database);
        } else if !self.take("TABLE") {
            self.refuse(&["ALL FUNCTIONS", "ALL ROUTINES", "FUNCTION", "ROUTINE", "TYPE"], verb)?;
        }
        self.list(Self::name).map(Target::Relations)
    }
}

fn privileges_of(on: &Target, has_columns: bool) -> Result<&'static [(&'static str, Privileges)]> {
    Ok(match on {
        Target::Relations(_) if has_columns => Privileges::OF_COLUMNS,
        _ if has_columns => {
            return Err(invalid_grant("column privileges are only valid for relations"));
        }
        Target::Database(_) => Privileges::OF_DATABASE,
        Target::Schemas(_) => Privileges::OF_SCHEMAS,
        Target::Relations(_) | Target::AllIn(_) => Privileges::OF_TABLES,
        Target::Sequences(_) | Target::AllSequencesIn(_) => Privileges::OF_SEQUENCES,
        Target::Procedures(_) | Target::AllProceduresIn(_) => Privileges::OF_PROCEDURES,
        Target::Future { kind, .. } => Privileges::of_future(*kind),
    })
}
