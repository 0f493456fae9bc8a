//! Running one statement inside a transaction: finding its plan, and following it.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use datafusion::common::ScalarValue;
use futures::StreamExt;
use understudy_dialect::{Context, Result, ResultColumn, SqlError, SqlState, SqlType};
use understudy_query::{Engine, Reuse, Tuning, UserId};
use understudy_rows::Filter;
use understudy_transaction::{LockMode, Transaction};

use crate::Database;
use crate::access::Privileges;
use crate::catalog::{Body, Concealment, Scope, Table};
use crate::error::{failed, no_parameter};
use crate::integrity::Touch;
use crate::keyed::Arguments;
use crate::plan::{self, Plan, PlanKey, Query, Route};
use crate::response::{Batches, Response, Rows, Tag, one_batch};
use crate::session::Client;
use crate::syntax::{Change, Name, Parsed};

/// Up to this length, trying the keyed path costs less than moving to another thread would.
const LONGEST_INLINE_TEXT: usize = 1024;

/// What is shown in place of a [concealed](Concealment) plan.
pub const CONCEALED_PLAN: &str = "The plan is not shown, because it reads through a view that hides rows";

pub struct Work<'s> {
    pub database: &'s Database,
    pub transaction: &'s mut Transaction,
    pub client: &'s mut Client,
    pub context: Context,
}

impl Work<'_> {
    pub async fn next_statement(&mut self) -> Result<()> {
        self.transaction.next_statement().await.map_err(failed)
    }

    /// It does not see later changes to the catalog, even the transaction's own.
    pub fn scope(&self) -> Scope {
        Scope {
            database: self.database.clone(),
            catalog: self.transaction.catalog().clone(),
            identity: self.client.identity.clone(),
            environment: self.client.environment(),
            variables: self.client.variables.clone(),
            requests: self.client.requests.clone(),
            context: self.context,
            notes: Default::default(),
        }
    }

    pub fn engine(&self) -> Engine {
        let is_forbidden = self.client.variables.is_on("forbid_result_reuse");
        let reuse = if is_forbidden { Reuse::Forbidden } else { Reuse::Allowed };
        let engine = match self.client.variables.changed("force_plan_shape") {
            Some("sifting") => &self.database.engine().tuned(Tuning::runtime_filters()),
            Some("exchanging") => &self.database.engine().tuned(Tuning::exchanging()),
            _ => self.database.engine(),
        };
        let queueing = self.client.activity.queueing.holding_locks(self.transaction.may_hold_locks());
        engine.watched(&queueing.of_user(UserId(self.client.identity.role.oid.0))).with_reuse(reuse)
    }

    pub fn can_use(&self, plan: &Plan) -> bool {
        plan.environment == self.client.environment() && plan.dependencies.hold_in(self.transaction)
    }

    /// With `values`, a general plan that has them bound.
    pub async fn plan(
        &mut self,
        statement: &Parsed,
        declared: Vec<Option<SqlType>>,
        values: Option<&[ScalarValue]>,
    ) -> Result<Arc<Plan>> {
        let environment = self.client.environment();
        let key = PlanKey {
            text: statement.text.clone(),
            environment,
            declared,
            values: values.map(<[_]>::to_vec),
        };
        if let Some(plan) = self.database.plans().get(&key).filter(|plan| self.can_use(plan)) {
            return Ok(plan);
        }
        let (scope, command) = (self.scope(), statement.command.clone());
        let (may_be_keyed, is_short) = (values.is_none(), statement.text.len() <= LONGEST_INLINE_TEXT);
        let (plan, key) = match (may_be_keyed && is_short)
            .then(|| Plan::measured(|| Plan::keyed(&scope, &command, &key.declared).ok_or(())).ok())
            .flatten()
        {
            Some(plan) => (plan, key),
            None => {
                let planning = move || {
                    let keyed =
                        || (may_be_keyed && !is_short).then(|| Plan::keyed(&scope, &command, &key.declared));
                    let general = || Plan::general(&scope, &command, &key.declared, key.values.as_deref());
                    Ok((Plan::measured(|| keyed().flatten().map_or_else(general, Ok))?, key))
                };
                self.database.plan_aside(planning).await?
            }
        };
        let plan = Arc::new(plan);
        self.database.plans().insert(&key, &plan);
        Ok(plan)
    }

    async fn bind(&mut self, statement: &Parsed, plan: &Plan, values: &[ScalarValue]) -> Result<Arc<Plan>> {
        let declared = plan.parameter_types.iter().copied().map(Some).collect();
        self.plan(statement, declared, Some(values)).await
    }

    pub async fn follow(
        &mut self,
        statement: &Parsed,
        plan: &Plan,
        values: &[ScalarValue],
    ) -> Result<Response> {
        if plan.parameter_types.len() > values.len() {
            return Err(no_parameter(plan.parameter_types.len()));
        }
        plan.dependencies.declare_private(self.transaction);
        let command = &*statement.command;
        let verb = command.change().map(Change::verb);
        if let Some(table) = plan.table().filter(|_| verb.is_some()) {
            self.may_write(verb.unwrap_or_default(), Some(table))?;
        } else if plan::lock_of(command).is_some() {
            self.may_write("SELECT FOR UPDATE", None)?;
        }
        if !plan.pause.is_zero() && !matches!(plan.route, Route::Unbound) {
            Box::pin(tokio::time::sleep(plan.pause)).await;
        }
        let touch = |table: &Arc<Table>, rows| Some(Touch::of(table.clone(), command.change()?, rows));
        let done = match &plan.route {
            Route::Keyed(keyed) => {
                let mut effected =
                    keyed.run(self.transaction, Arguments { values, context: self.context }).await?;
                if let Some(rows) = effected.as_mut().and_then(|effected| effected.touched.take()) {
                    Box::pin(self.uphold(touch(keyed.table(), Some(rows)))).await?;
                }
                effected.map(|effected| (effected.count, effected.rows.map(one_batch)))
            }
            Route::Query(query) => {
                Some((0, Some(Box::pin(self.select(query, plan::lock_of(command))).await?)))
            }
            Route::Bulk(write) => {
                Box::pin(self.prepare_for(touch(write.table(), None))).await?;
                let written = Box::pin(write.run(self)).await?;
                let touch = touch(write.table(), None).filter(|_| written.count > 0);
                Box::pin(self.uphold(touch.map(|touch| touch.with(written.transition)))).await?;
                Some((written.count, written.returned))
            }
            Route::Chain(chain) => {
                Some(Box::pin(chain.run(self, command.parts(), &plan.parameter_types, values)).await?)
            }
            Route::Unbound => None,
        };
        let Some((count, batches)) = done else {
            let bound = self.bind(statement, plan, values).await?;
            self.client.activity.follow(&bound);
            return Box::pin(self.follow(statement, &bound, values)).await;
        };
        // The zero is where PostgreSQL once gave the new row's oid.
        let tag = verb.map(|verb| format!("{verb} {}{count}", if verb == "INSERT" { "0 " } else { "" }));
        Ok(match batches.zip(plan.columns.clone()) {
            Some((batches, columns)) => Response::Rows(self.client.rows(
                columns,
                batches,
                tag.map_or(Tag::Counting("SELECT"), Tag::Fixed),
            )),
            None => Response::Done(tag.unwrap_or_default()),
        })
    }

    /// A read-only transaction may still change the rows of a temporary table.
    pub fn may_write(&self, what: &str, table: Option<&Table>) -> Result<()> {
        if self.client.variables.is_on("transaction_read_only")
            && !table.is_some_and(|table| table.is_temporary)
        {
            let message = format!("cannot execute {what} in a read-only transaction");
            return Err(SqlState::READ_ONLY_SQL_TRANSACTION.error(message));
        }
        Ok(())
    }

    pub async fn select(&mut self, query: &Query, lock: Option<LockMode>) -> Result<Batches> {
        if let Some(mode) = lock {
            for (table, filter) in &query.reads {
                self.transaction.lock_where(table, filter, mode).await.map_err(failed)?;
            }
        }
        self.stream(query).await
    }

    pub async fn stream(&mut self, query: &Query) -> Result<Batches> {
        let view = self.transaction.view(&query.reads).await.map_err(failed)?;
        let rows = self.engine().run(query.plan.clone(), view);
        self.client.memory.open_query(rows.budget());
        Ok(rows.boxed())
    }

    pub async fn lock_table(&mut self, table: &Table, mode: LockMode) -> Result<()> {
        if table.is_temporary {
            self.transaction.mark_private(table.shape.id);
            return Ok(());
        }
        self.transaction.lock_where(&table.shape, &Filter::default(), mode).await.map_err(failed)
    }

    pub async fn lock_tables(&mut self, names: &[Name], mode: Option<LockMode>) -> Result<()> {
        for name in names {
            let (scope, relation) = (self.scope(), self.scope().require(name)?);
            let table = Table::new(relation.clone())?;
            if let Some(mode) = mode {
                scope.may_lock(&relation)?;
                self.may_write("LOCK TABLE", Some(&table))?;
                self.lock_table(&table, mode).await?;
            }
        }
        Ok(())
    }

    /// `ANALYZE` and `VACUUM`. Workers compact by themselves, and statistics are asked of them when a query
    /// needs them, so all that can be stale is what this gateway remembers.
    pub async fn maintain(&mut self, names: &[Name]) -> Result<()> {
        let scope = self.scope();
        let relations = match names {
            [] => crate::catalog::relations(&scope.catalog)?,
            _ => names.iter().map(|name| scope.require(name)).collect::<Result<_>>()?,
        };
        let view = self.transaction.view(&[]).await.map_err(failed)?;
        for relation in relations.into_iter().filter(|relation| matches!(relation.body, Body::Table(_))) {
            // Sampling reads the table on every worker.
            if scope.may_use(&relation, Privileges::SELECT).is_err() {
                if !names.is_empty() {
                    let message = format!("permission denied to analyze \"{}\", skipping it", relation.name);
                    self.client.warn(SqlState::new("01000").error(message));
                }
                continue;
            }
            self.database.engine().measure(&Table::new(relation)?.shape, view.clone()).await;
        }
        Ok(())
    }

    pub async fn explain(
        &mut self,
        statement: &Parsed,
        plan: &Plan,
        values: &[ScalarValue],
        analyze: bool,
    ) -> Result<Response> {
        let verb = statement.command.change().map_or("SELECT", Change::verb);
        let heading = |path| plan.table().map(|table| format!("{path} {verb} on {}", table.name));
        let forbidding = if analyze { Concealment::Execution } else { Concealment::Everything };
        let is_concealed = plan.dependencies.concealment >= forbidding;
        let mut lines = match &plan.route {
            Route::Unbound if plan.parameter_types.len() > values.len() => {
                return Err(no_parameter(values.len() + 1));
            }
            Route::Unbound => {
                let bound = self.bind(statement, plan, values).await?;
                return Box::pin(self.explain(statement, &bound, values, analyze)).await;
            }
            _ if is_concealed => vec![CONCEALED_PLAN.to_owned()],
            Route::Keyed(keyed) => {
                heading("Keyed").into_iter().chain([format!("  {}", keyed.explain())]).collect()
            }
            Route::Bulk(write) => {
                let below = self
                    .explain_query(&write.query, false)
                    .await?
                    .into_iter()
                    .map(|line| format!("  {line}"));
                heading("Bulk").into_iter().chain(below).collect()
            }
            Route::Query(query) => self.explain_query(query, analyze).await?,
            Route::Chain(_) => {
                return Err(SqlError::unsupported("EXPLAIN of a statement with a change in WITH"));
            }
        };
        if analyze && (is_concealed || !matches!(plan.route, Route::Query(_))) {
            let started = tokio::time::Instant::now();
            let tag = self.follow(statement, plan, values).await?.drain().await?;
            lines.push(format!("Result: {tag}"));
            lines.push(format!("Execution Time: {:.3} ms", started.elapsed().as_secs_f64() * 1e3));
        }
        self.client.text_rows(explain_columns(), vec![lines], "EXPLAIN").map(Response::Rows)
    }

    async fn explain_query(&mut self, query: &Query, analyze: bool) -> Result<Vec<String>> {
        let view = self.transaction.view(if analyze { &query.reads } else { &[] }).await.map_err(failed)?;
        self.engine().explain(query.plan.clone(), view, analyze).await
    }
}

pub fn explain_columns() -> Arc<[ResultColumn]> {
    text_columns(&["QUERY PLAN"])
}

pub fn text_columns(names: &[&str]) -> Arc<[ResultColumn]> {
    names.iter().map(|&name| ResultColumn { name: name.to_owned(), sql_type: SqlType::Text }).collect()
}

impl Client {
    pub fn rows(&self, columns: Arc<[ResultColumn]>, batches: Batches, tag: Tag) -> Rows {
        Rows { columns, batches, tag, interrupt: self.interrupt.clone() }
    }

    /// An answer that is given as the texts of each column.
    pub fn text_rows(
        &self,
        columns: Arc<[ResultColumn]>,
        texts: Vec<Vec<String>>,
        tag: &str,
    ) -> Result<Rows> {
        let arrays =
            texts.into_iter().map(|texts| Arc::new(StringViewArray::from_iter_values(texts)) as ArrayRef);
        let batch = RecordBatch::try_from_iter(columns.iter().map(|column| &column.name).zip(arrays))?;
        Ok(self.rows(columns, one_batch(batch), Tag::Fixed(tag.to_owned())))
    }
}

impl Response {
    /// Reads the rows, if any, and gives only the tag.
    pub(crate) async fn drain(self) -> Result<String> {
        match self {
            Response::Done(tag) => Ok(tag),
            Response::Rows(mut rows) => {
                let mut count = 0;
                while let Some(batch) = rows.next().await? {
                    count += batch.num_rows() as u64;
                }
                Ok(rows.tag(count))
            }
            _ => Err(SqlError::internal("this answer has no tag")),
        }
    }
}
