//! The clauses around a query that are ours and not the dialect's: `WITH` where it may hold
//! changes, `INTO` and `FOR UPDATE`.

use std::sync::Arc;

use sqlparser::tokenizer::Token;
use understudy_binder::LockedTables;
use understudy_parser::{ast, name_parts};
use understudy_transaction::LockMode;
use understudy_values::{Result, SqlError};

use super::changes::Change;
use super::ddl::definitions::{Definition, NewTable};
use super::reader::Reader;
use super::{Command, build};

/// One item of a `WITH` clause.
struct CommonTable {
    name: String,
    columns: Vec<String>,
    materialized: Option<bool>,
    body: Body,
}

enum Body {
    Query(Box<ast::Query>),
    Change(Box<Change>),
}

impl Reader<'_> {
    /// A query or a change, either of which may begin with `WITH`.
    pub(super) fn data_command(&mut self) -> Result<Command> {
        if !self.take("WITH") {
            return self.body(None);
        }
        let (mut with, mut parts) = (build::with(self.take("RECURSIVE")), Vec::new());
        let tables = self.list(Self::common_table)?;
        let has_changes = tables.iter().any(|table| matches!(table.body, Body::Change(_)));
        for CommonTable { name, columns, materialized, body } in tables {
            // Each part gets a copy of all the items before it.
            understudy_values::checkpoint()?;
            // If any item is a change, each item becomes a part, and leaves in `with` a query of
            // what that part gives.
            let result = build::select_from(&build::provided(&parts.len().to_string()), &[]);
            let table = |query| build::common_table(&name, &columns, query, materialized);
            let query = match body {
                Body::Query(query) if !has_changes => Some(query),
                Body::Query(query) => {
                    let mut with = with.clone();
                    with.cte_tables.push(table(query));
                    let query = build::within(
                        Some(&with),
                        build::select_from(std::slice::from_ref(&name), &[]),
                    );
                    parts.push(Command::Select { query, lock: None, never_waits: false });
                    Some(result)
                }
                Body::Change(mut change) => {
                    change.with = Some(with.clone());
                    let returns = !change.returning.is_empty();
                    parts.push(Command::Change(change));
                    returns.then_some(result)
                }
            };
            with.cte_tables.extend(query.map(table));
        }
        match self.body(Some(with))? {
            last if !has_changes => Ok(last),
            Command::Define(_) => Err(SqlError::unsupported("a change in the WITH of SELECT INTO")),
            last => {
                Ok(Command::ModifyingWith(parts.into_iter().chain([last]).map(Arc::new).collect()))
            }
        }
    }

    /// Whether a `WITH` comes next that has a change among its items.
    pub(super) fn sees_change_in_with(&self) -> bool {
        use sqlparser::keywords::Keyword::{AS, DELETE, INSERT, MATERIALIZED, UPDATE};
        let parser = &self.tokens.parser;
        let rest = (parser.index()..).map(|at| &parser.token_at(at).token);
        let rest = rest.filter(|token| !matches!(token, Token::Whitespace(_)));
        let rest = rest.take_while(|token| !matches!(token, Token::SemiColon | Token::EOF));
        let opens_change = |tokens: &[&Token]| {
            matches!(tokens, [Token::Word(before), Token::LParen, Token::Word(verb)]
                if [AS, MATERIALIZED].contains(&before.keyword)
                    && [INSERT, UPDATE, DELETE].contains(&verb.keyword))
        };
        self.sees("WITH") && Vec::from_iter(rest).windows(3).any(opens_change)
    }

    fn common_table(&mut self) -> Result<CommonTable> {
        let (name, columns) = (self.identifier()?, self.optional_list(Self::identifier)?);
        self.expect("AS")?;
        let materialized = self
            .take_any(&["MATERIALIZED", "NOT MATERIALIZED"])
            .map(|phrase| phrase == "MATERIALIZED");
        let body =
            self.parenthesized(|reader| match reader.take_any(&["INSERT", "UPDATE", "DELETE"]) {
                Some(verb) => Ok(Body::Change(Box::new(reader.change(verb, None)?))),
                None => reader.query().map(Body::Query),
            })?;
        self.refuse(&["SEARCH", "CYCLE"], "WITH")?;
        Ok(CommonTable { name, columns, materialized, body })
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
        let locks = std::mem::take(&mut query.locks);
        if locks.iter().any(|lock| lock.nonblock == Some(ast::NonBlock::SkipLocked)) {
            return Err(SqlError::unsupported("SKIP LOCKED"));
        }
        let tables = LockedTables::of_clauses(&query, &locks)?;
        let never_waits = locks.iter().any(|lock| lock.nonblock.is_some());
        let exclusive = locks.iter().any(|lock| lock.lock_type == ast::LockType::Update);
        let mode = if exclusive { LockMode::Exclusive } else { LockMode::Shared };
        let lock = (!locks.is_empty()).then_some((mode, tables));
        Ok(Command::Select { query, lock, never_waits })
    }
}
