//! `CREATE TABLE AS` of a query whose `WITH` has changes. The table is made empty, and the query
//! then becomes an `INSERT` with the same `WITH`.

use std::sync::Arc;

use understudy_binder::BoundQuery;
use understudy_catalog::Table;
use understudy_catalog::error::no_parameter;
use understudy_compiler::bulk::ModifyingWith;
use understudy_compiler::expression::Compiler;
use understudy_compiler::plan::{ExecutionPath, Plan};
use understudy_parser::ast;
use understudy_syntax::{Action, Change, Command, NewTable};
use understudy_values::{Result, SqlError};

use crate::context::StatementContext;
use crate::statements::bulk::run_modifying_with;

/// The query's columns. Its plan cannot be run.
pub(super) async fn describe(
    context: &mut StatementContext<'_>,
    new: &NewTable,
    query: Box<ast::Query>,
) -> Result<BoundQuery> {
    let (scope, parts, name) =
        (context.scope(), new.earlier_parts.clone(), new.name.last().cloned());
    let describing = move || {
        let mut compiler = Compiler::new(&scope, &[]);
        let last = Command::Select { query: query.clone(), lock: None, never_waits: false };
        ModifyingWith::describe(&mut compiler, &[parts, vec![Arc::new(last)]].concat())?;
        // The parts are bound again once the table is there, and it could then hide that one.
        if scope.notes.lock().bindings.iter().any(|it| it.written == name.as_slice()) {
            return Err(SqlError::unsupported(
                "a change in WITH, for a table named like its source,",
            ));
        }
        compiler.binder.query(&query)
    };
    let mut targets = new.earlier_parts.iter().filter_map(|part| part.change());
    if targets.any(|change| change.table == new.name[new.name.len() - 1..]) {
        return Err(SqlError::unsupported("a change in WITH, for a table named like its target,"));
    }
    context.services.on_planning_thread(describing).await
}

/// Makes the changes, and returns the number of rows that the table got.
pub(super) async fn fill(
    context: &mut StatementContext<'_>,
    table: &Table,
    new: &NewTable,
) -> Result<u64> {
    let mut source = new.query.clone();
    let insert = Change {
        with: source.as_mut().and_then(|query| query.with.take()),
        table: table.full_name(),
        alias: table.name.clone(),
        action: Action::Insert { columns: Vec::new(), overrides: false, source, conflict: None },
        returning: Vec::new(),
    };
    let parts = [&new.earlier_parts[..], &[Arc::new(Command::Change(Box::new(insert)))]].concat();
    context.next_statement().await?;
    let (scope, command) = (context.scope(), Command::ModifyingWith(parts.clone()));
    let planning = move || Plan::general(&scope, &command, &[], None);
    let plan = context.services.on_planning_thread(planning).await?;
    let (Some(ExecutionPath::ModifyingWith(with)), []) = (&plan.path, &*plan.parameter_types)
    else {
        return Err(no_parameter(1));
    };
    plan.dependencies.declare_private(context.transaction);
    let done = Box::pin(run_modifying_with(context, with, &parts, &[], &[])).await;
    Ok(done.map_err(|error| plan.dependencies.redacted(error))?.0)
}
