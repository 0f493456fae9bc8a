//! The expressions in a table's definition: its checks and its defaults, for `CREATE` and `ALTER`
//! alike.

use understudy_binder::{RelationColumn, RowTable};
use understudy_catalog::{Check, ColumnDefinition, TableDefinition};
use understudy_compiler::expression::{CompiledExpression, Compiler, Tables};
use understudy_compiler::scope::Scope;
use understudy_parser::SqlText;
use understudy_values::{Result, ResultColumn, SqlState, SqlType};

/// `pg_class` counts them in a `smallint`.
const MAX_CHECKS: usize = i16::MAX as usize;

pub(super) fn add_check(
    definition: &mut TableDefinition,
    scope: &Scope,
    (schema, table): (&str, &str),
    name: Option<&str>,
    condition: &SqlText,
) -> Result<()> {
    let described = |column: &ColumnDefinition| RelationColumn {
        name: column.name.clone(),
        sql_type: column.sql_type,
        hidden: column.is_hidden(),
        precision: None,
    };
    let all: Vec<_> = definition.columns.iter().map(described).collect();
    let tables = [RowTable { schema: Some(schema), ..RowTable::aliased(table, &all) }];
    let (condition, compiled) = scope
        .with_waiting(false, || compile_stored(scope, condition, &tables, Some(&boolean())))?;
    let used = compiled.columns().into_iter().map(|position| &definition.columns[position]);
    let columns: Vec<_> = used.map(|column| (column.id, column.name.clone())).collect();
    let column = match &columns[..] {
        [(_, column)] => column.as_str(),
        _ => "",
    };
    let name = match name {
        Some(name) => definition.ensure_no_constraint(name, table).map(|()| name.to_owned())?,
        None => super::names::invented_name(table, column, "check", |name| {
            Ok(definition.has_constraint(name))
        })?,
    };
    if definition.checks.len() >= MAX_CHECKS {
        let message = format!("tables can have at most {MAX_CHECKS} check constraints");
        return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(message));
    }
    definition.checks.push(Check { name, condition, columns });
    Ok(())
}

/// The target to which a condition is assigned.
pub(super) fn boolean() -> ResultColumn {
    ResultColumn { name: "condition".to_owned(), sql_type: SqlType::Bool }
}

/// As [`compile_stored`], for a column's default.
pub(super) fn compile_default(
    scope: &Scope,
    column: &str,
    sql_type: SqlType,
    default: &SqlText,
) -> Result<(SqlText, CompiledExpression)> {
    compile_stored(scope, default, &[], Some(&ResultColumn { name: column.to_owned(), sql_type }))
}

/// Returns an expression as the catalog is to keep it, with its meaning fixed, and compiled.
pub(super) fn compile_stored(
    scope: &Scope,
    written: &SqlText,
    tables: &Tables,
    target: Option<&ResultColumn>,
) -> Result<(SqlText, CompiledExpression)> {
    let tree = written.expression()?;
    let text =
        scope.fix_literals(written, |binder| binder.expression(&tree, tables, target).map(drop))?;
    let compiled = Compiler::new(scope, &[]).compile(&text.expression()?, tables, target)?;
    Ok((text, compiled))
}
