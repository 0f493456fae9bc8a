//! The grammar of `INSERT`, `UPDATE`, `DELETE` and `MERGE`.

use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;
use understudy_parser::ast;
use understudy_values::{Result, SqlError, identifier};

use super::reader::Reader;
use super::{Name, build};

/// A statement that changes the rows of one table.
#[derive(Debug)]
pub struct Change {
    pub with: Option<ast::With>,
    pub table: Name,
    /// What the statement's expressions call the table: its alias, or else its own name.
    pub alias: String,
    pub action: Action,
    pub returning: Vec<ast::SelectItem>,
}

#[derive(Debug)]
pub enum Action {
    /// No `source` is `DEFAULT VALUES`; no `columns` is all of them.
    Insert {
        columns: Vec<String>,
        /// `OVERRIDING SYSTEM VALUE`.
        overrides: bool,
        source: Option<Box<ast::Query>>,
        conflict: Option<Conflict>,
    },
    /// `UPDATE` or `DELETE`, joined to the tables of `FROM` or `USING`.
    Search {
        effect: Effect,
        from: Vec<ast::TableWithJoins>,
        condition: Option<ast::Expr>,
    },
    Merge {
        source: Box<ast::TableWithJoins>,
        on: ast::Expr,
        arms: Vec<Arm>,
    },
}

/// What is done with one row.
#[derive(Clone, Debug)]
pub enum Effect {
    Insert { columns: Vec<String>, values: Vec<ast::Expr> },
    Update(Vec<Assignment>),
    Delete,
    Nothing,
}

#[derive(Clone, Debug)]
pub struct Assignment {
    pub column: String,
    pub value: ast::Expr,
}

impl Assignment {
    /// Whether it is `c = excluded.c`.
    pub fn keeps_proposed_value(&self) -> bool {
        matches!(build::unnested(&self.value), ast::Expr::CompoundIdentifier(parts)
            if parts.iter().map(identifier).eq(["excluded", &self.column]))
    }
}

/// One `WHEN` of a `MERGE`.
#[derive(Clone, Debug)]
pub struct Arm {
    pub matched: bool,
    pub condition: Option<ast::Expr>,
    pub effect: Effect,
}

/// `ON CONFLICT`, which is an arm for the rows that are matched.
#[derive(Debug)]
pub struct Conflict {
    pub target: ConflictTarget,
    pub arm: Arm,
}

#[derive(Debug)]
pub enum ConflictTarget {
    Any,
    /// The unique indexes on these keys, of which a partial one must be implied by the predicate.
    Inferred {
        keys: Vec<ast::Expr>,
        predicate: Option<Box<ast::Expr>>,
    },
    Constraint(String),
}

impl Change {
    /// Whether it may update or delete rows.
    pub fn may_overwrite(&self) -> bool {
        let overwrites = |arm: &Arm| matches!(arm.effect, Effect::Update(_) | Effect::Delete);
        match &self.action {
            Action::Insert { conflict, .. } => conflict.iter().any(|it| overwrites(&it.arm)),
            Action::Search { .. } => true,
            Action::Merge { arms, .. } => arms.iter().any(overwrites),
        }
    }

    /// Its command tag, once it has changed so many rows.
    pub fn tag(&self, count: u64) -> String {
        match self.verb() {
            // The zero is where PostgreSQL once gave the new row's oid.
            "INSERT" => format!("INSERT 0 {count}"),
            verb => format!("{verb} {count}"),
        }
    }

    pub fn verb(&self) -> &'static str {
        match self.action {
            Action::Insert { .. } => "INSERT",
            Action::Search { effect: Effect::Delete, .. } => "DELETE",
            Action::Search { .. } => "UPDATE",
            Action::Merge { .. } => "MERGE",
        }
    }
}

impl Reader<'_> {
    pub(super) fn change(&mut self, verb: &str, with: Option<ast::With>) -> Result<Change> {
        match verb {
            "INSERT" | "MERGE" => self.expect("INTO")?,
            "DELETE" => self.expect("FROM")?,
            _ => {}
        }
        let table = self.table_name()?;
        let is_bare_alias = verb != "INSERT"
            && matches!(self.token(), Token::Word(_))
            && !["SET", "USING", "WHERE", "RETURNING"].iter().any(|word| self.sees(word));
        let alias = if self.take("AS") || is_bare_alias {
            self.identifier()?
        } else {
            table[table.len() - 1].clone()
        };
        self.tokens.variables.note_table(&alias);
        let action = match verb {
            "INSERT" => self.insert()?,
            "UPDATE" => self.update().and_then(|effect| self.search(effect, "FROM"))?,
            "DELETE" => self.search(Effect::Delete, "USING")?,
            _ => self.merge()?,
        };
        let returning =
            self.after("RETURNING", |reader| reader.tokens.read(Parser::parse_projection))?;
        Ok(Change { with, table, alias, action, returning: returning.unwrap_or_default() })
    }

    fn insert(&mut self) -> Result<Action> {
        let opens_query = ["SELECT", "WITH", "VALUES"].iter().any(|word| self.sees_ahead(1, word))
            || self.tokens.parser.peek_nth_token_ref(1).token == Token::LParen;
        let columns = if opens_query { Vec::new() } else { self.optional_list(Self::identifier)? };
        let overrides = self.take("OVERRIDING SYSTEM VALUE");
        self.refuse(&["OVERRIDING"], "INSERT")?;
        let source = if columns.is_empty() && self.take("DEFAULT VALUES") {
            None
        } else if self.take("TABLE") {
            Some(build::select_from(&self.table_name()?, &[]))
        } else {
            Some(self.query_before(&["ON CONFLICT", "RETURNING"])?)
        };
        Ok(Action::Insert {
            columns,
            overrides,
            source,
            conflict: self.after("ON CONFLICT", Self::conflict)?,
        })
    }

    fn conflict(&mut self) -> Result<Conflict> {
        let target = if self.take("ON CONSTRAINT") {
            ConflictTarget::Constraint(self.identifier()?)
        } else if *self.token() == Token::LParen {
            let keys = self.parenthesized(|reader| reader.list(Self::expression))?;
            ConflictTarget::Inferred {
                keys,
                predicate: self.after("WHERE", Self::expression)?.map(Box::new),
            }
        } else {
            ConflictTarget::Any
        };
        if self.take("DO NOTHING") {
            return Ok(Conflict {
                target,
                arm: Arm { matched: true, condition: None, effect: Effect::Nothing },
            });
        }
        self.expect("DO UPDATE")?;
        if matches!(target, ConflictTarget::Any) {
            let message =
                "ON CONFLICT DO UPDATE requires inference specification or constraint name";
            return Err(SqlError::syntax(message));
        }
        let effect = self.update()?;
        let condition = self.after("WHERE", Self::expression)?;
        Ok(Conflict { target, arm: Arm { matched: true, condition, effect } })
    }

    fn update(&mut self) -> Result<Effect> {
        self.expect("SET")?;
        Ok(Effect::Update(self.list(Self::assignments)?.into_iter().flatten().collect()))
    }

    fn assignments(&mut self) -> Result<Vec<Assignment>> {
        let columns = self.optional_list(Self::identifier)?;
        if columns.is_empty() {
            let column = self.identifier()?;
            self.expect_token(Token::Eq)?;
            return Ok(vec![Assignment { column, value: self.expression()? }]);
        }
        self.expect_token(Token::Eq)?;
        let values = match self.take("ROW") {
            true => self.parenthesized(|reader| reader.list(Self::expression))?,
            false => self.assigned_row(columns.len())?,
        };
        if values.len() != columns.len() {
            return Err(SqlError::syntax("number of columns does not match number of values"));
        }
        Ok(columns
            .into_iter()
            .zip(values)
            .map(|(column, value)| Assignment { column, value })
            .collect())
    }

    /// The values of a list or a subquery, within any number of parentheses.
    fn assigned_row(&mut self, width: usize) -> Result<Vec<ast::Expr>> {
        let row = self.expression()?;
        match build::unnested(&row) {
            ast::Expr::Subquery(query) => {
                let one = |nth| {
                    // Each column gets a copy of the query.
                    understudy_values::checkpoint()?;
                    Ok(understudy_binder::subquery_result(query, nth, width))
                };
                (0..width).map(one).collect()
            }
            ast::Expr::Tuple(values) => Ok(values.clone()),
            single if matches!(row, ast::Expr::Nested(_)) => Ok(vec![single.clone()]),
            _ => Err(SqlError::unsupported("a source of several columns that is no row or query")),
        }
    }

    fn search(&mut self, effect: Effect, joining: &str) -> Result<Action> {
        let from =
            self.after(joining, |reader| reader.list(Self::joined_tables))?.unwrap_or_default();
        self.refuse(&["WHERE CURRENT OF"], "UPDATE and DELETE")?;
        Ok(Action::Search { effect, from, condition: self.after("WHERE", Self::expression)? })
    }

    fn joined_tables(&mut self) -> Result<ast::TableWithJoins> {
        self.tokens.read(Parser::parse_table_and_joins)
    }

    fn merge(&mut self) -> Result<Action> {
        self.expect("USING")?;
        let source = Box::new(self.joined_tables()?);
        self.expect("ON")?;
        let on = self.expression()?;
        let mut arms: Vec<Arm> = Vec::new();
        while arms.is_empty() || self.sees("WHEN") {
            let arm = self.arm()?;
            if arms
                .iter()
                .any(|earlier| earlier.matched == arm.matched && earlier.condition.is_none())
            {
                return Err(SqlError::syntax(
                    "unreachable WHEN clause specified after unconditional WHEN clause",
                ));
            }
            arms.push(arm);
        }
        Ok(Action::Merge { source, on, arms })
    }

    fn arm(&mut self) -> Result<Arm> {
        self.expect("WHEN")?;
        let matched = !self.take("NOT");
        self.expect("MATCHED")?;
        self.refuse(&["BY SOURCE", "BY TARGET"], "MERGE")?;
        let condition = self.after("AND", Self::expression)?;
        self.expect("THEN")?;
        let effect = if self.take("DO NOTHING") {
            Effect::Nothing
        } else if matched && self.take("DELETE") {
            Effect::Delete
        } else if matched {
            self.expect("UPDATE").and_then(|()| self.update())?
        } else if self.take("INSERT DEFAULT VALUES") {
            Effect::Insert { columns: Vec::new(), values: Vec::new() }
        } else {
            self.expect("INSERT")?;
            let columns = self.optional_list(Self::identifier)?;
            self.refuse(&["OVERRIDING"], "MERGE")?;
            self.expect("VALUES")?;
            Effect::Insert {
                columns,
                values: self.parenthesized(|reader| reader.list(Self::expression))?,
            }
        };
        Ok(Arm { matched, condition, effect })
    }
}
