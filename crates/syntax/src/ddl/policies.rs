//! The grammar of `CREATE POLICY`, `ALTER POLICY` and `DROP POLICY`.

use understudy_parser::SqlText;
use understudy_values::Result;

use crate::Name;
use crate::privileges::Privileges;
use crate::reader::Reader;

#[derive(Debug)]
pub struct PolicyChange {
    pub name: String,
    pub table: Name,
    pub action: PolicyAction,
}

#[derive(Debug)]
pub enum PolicyAction {
    Create { is_permissive: bool, commands: Privileges, clauses: PolicyClauses },
    Alter(PolicyClauses),
    Rename(String),
    Drop { if_exists: bool },
}

/// What is left out stays as it is.
#[derive(Debug)]
pub struct PolicyClauses {
    pub roles: Option<Vec<String>>,
    pub using: Option<SqlText>,
    pub check: Option<SqlText>,
}

impl PolicyChange {
    pub fn tag(&self) -> &'static str {
        match self.action {
            PolicyAction::Create { .. } => "CREATE POLICY",
            PolicyAction::Alter(_) | PolicyAction::Rename(_) => "ALTER POLICY",
            PolicyAction::Drop { .. } => "DROP POLICY",
        }
    }
}

impl Reader<'_> {
    pub(crate) fn policy(&mut self, opening: &str) -> Result<PolicyChange> {
        let if_exists = opening == "DROP POLICY" && self.take("IF EXISTS");
        let name = self.identifier()?;
        let table = self.expect("ON").and_then(|()| self.name())?;
        let action = match opening {
            "CREATE POLICY" => {
                let is_permissive = self.take("AS PERMISSIVE") || !self.take("AS RESTRICTIVE");
                let commands = self.after("FOR", |reader| {
                    let found = Privileges::COMMANDS.iter().find(|(word, _)| reader.take(word));
                    found.map(|it| it.1).ok_or_else(|| reader.unexpected())
                })?;
                let commands = commands.unwrap_or(Privileges::ALL);
                PolicyAction::Create { is_permissive, commands, clauses: self.policy_clauses()? }
            }
            "DROP POLICY" => {
                // Nothing depends on a policy.
                self.cascade();
                PolicyAction::Drop { if_exists }
            }
            _ if self.take("RENAME TO") => PolicyAction::Rename(self.identifier()?),
            _ => PolicyAction::Alter(self.policy_clauses()?),
        };
        Ok(PolicyChange { name, table, action })
    }

    fn policy_clauses(&mut self) -> Result<PolicyClauses> {
        let condition = |it: &mut Self| it.parenthesized(|it| it.sql_text(Self::expression));
        Ok(PolicyClauses {
            roles: self.after("TO", |reader| reader.list(Self::identifier))?,
            using: self.after("USING", condition)?,
            check: self.after("WITH CHECK", condition)?,
        })
    }
}
