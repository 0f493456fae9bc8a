//! The clauses around a query that are ours and not the dialect's: `WITH` where it may hold changes, `INTO`
//! and `FOR UPDATE`.

use std::sync::Arc;

use datafusion::sql::sqlparser::tokenizer::Token;
use understudy_dialect::{Result, SqlError, ast, name_parts};
use understudy_transaction::LockMode;

use super::{Command, Definition, NewTable, Reader, build};
use crate::catalog::Scope;

impl Reader<'_> {
    /// A query or a change, either of which may begin with `WITH`.
    pub(super) fn data_command(&mut self) -> Result<Command> {
        if !self.take("WITH") {
            return self.body(None);
        }
        let (mut with, mut parts) = (build::with(self.take("RECURSIVE")), Vec::new());
        self.list(|reader| reader.common_table(&mut with, &mut parts))?;
        match self.body(Some(with))? {
            last if parts.is_empty() => Ok(last),
            Command::Define(_) => Err(SqlError::unsupported("a change in the WITH of SELECT INTO")),
            last => Ok(Command::Chain(parts.into_iter().chain([last]).map(Arc::new).collect())),
        }
    }

    /// A change goes to `parts`, and leaves in `with` a query of what it returns.
    fn common_table(&mut self, with: &mut ast::With, parts: &mut Vec<Command>) -> Result<()> {
        let (name, columns) = (self.identifier()?, self.optional_list(Self::identifier)?);
        self.expect("AS")?;
        let materialized =
            self.take_any(&["MATERIALIZED", "NOT MATERIALIZED"]).map(|phrase| phrase == "MATERIALIZED");
        let query = self.parenthesized(|reader| {
            let Some(verb) = reader.take_any(&["INSERT", "UPDATE", "DELETE"]) else {
                return reader.query().map(Some);
            };
            let change = reader.change(verb, Some(with.clone()))?;
            let returned = build::select_from(&Scope::provided(&parts.len().to_string()), &[]);
            let returned = (!change.returning.is_empty()).then_some(returned);
            parts.push(Command::Change(Box::new(change)));
            Ok(returned)
        })?;
        self.refuse(&["SEARCH", "CYCLE"], "WITH")?;
        with.cte_tables.extend(query.map(|query| build::common_table(&name, &columns, query, materialized)));
        Ok(())
    }

    fn body(&mut self, with: Option<ast::With>) -> Result<Command> {
        if let Some(verb) = self.take_any(&["INSERT", "UPDATE", "DELETE", "MERGE"]) {
            return Ok(Command::Change(Box::new(self.change(verb, with)?)));
        }
        let mut query = if self.take("TABLE") {
            build::select_from(&self.table_name()?, &[])
        } else if self.sees("SELECT") || self.sees("VALUES") || *self.token() == Token::LParen {
            self.query()?
        } else {
            return Err(self.unexpected());
        };
        query.with = with;
        if let ast::SetExpr::Select(select) = query.body.as_mut()
            && let Some(into) = select.into.take()
        {
            let named = NewTable::named(name_parts(&into.name), into.temporary);
            let table = NewTable { query: Some(query), is_unlogged: into.unlogged, ..named };
            return Ok(Command::Define(Box::new(Definition::CreateTable(table))));
        }
        // `OF` would let fewer rows be locked; locking the others too is never wrong.
        let locks = std::mem::take(&mut query.locks);
        if locks.iter().any(|lock| lock.nonblock == Some(ast::NonBlock::SkipLocked)) {
            return Err(SqlError::unsupported("SKIP LOCKED"));
        }
        let never_waits = locks.iter().any(|lock| lock.nonblock.is_some());
        let exclusive = locks.iter().any(|lock| lock.lock_type == ast::LockType::Update);
        let lock =
            (!locks.is_empty()).then_some(if exclusive { LockMode::Exclusive } else { LockMode::Shared });
        Ok(Command::Select { query, lock, never_waits })
    }
}
