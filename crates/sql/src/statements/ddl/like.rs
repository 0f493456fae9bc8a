//! `CREATE TABLE .. (LIKE other)`.

use std::sync::Arc;

use understudy_catalog::{self as catalog, Body, Oid, Relation, Subject, Table, TableDefinition};
use understudy_compiler::scope::Scope;
use understudy_rows::{TableId, Value};
use understudy_syntax::{
    ColumnSpec, Constraint, Distribution, IndexSpec, Likeness, NewTable, Privileges,
    SequenceOptions,
};
use understudy_values::Result;

use super::sequences::identity_sequence;
use crate::context::StatementContext;

/// What one table takes from another, as if it had been written out.
pub(super) fn written_out(scope: &Scope, new: &NewTable, like: &Likeness) -> Result<NewTable> {
    let (_, model) = model(scope, like)?;
    let options_of = |sequence: Relation| {
        let its = sequence.sequence()?;
        let [start, increment, least, greatest] =
            [its.start, its.increment, its.least, its.greatest].map(Some);
        Some(SequenceOptions {
            start,
            increment,
            least,
            greatest,
            cycles: its.cycles,
            ..SequenceOptions::default()
        })
    };
    let columns =
        model.definition.columns.iter().filter(|column| !column.is_hidden()).map(|column| {
            let default =
                column.default.as_ref().filter(|_| like.defaults && column.identity.is_none());
            Ok(ColumnSpec {
                name: column.name.clone(),
                sql_type: column.sql_type,
                not_null: column.not_null,
                default: default.map(|it| scope.with_calls_qualified(it)).transpose()?,
                precision: column.precision,
                identity: column.identity.filter(|_| like.identity),
                sequence: identity_sequence(scope, column)?
                    .filter(|_| like.identity)
                    .and_then(options_of),
            })
        });
    let mut constraints = Vec::new();
    for check in model.definition.checks.iter().filter(|_| like.checks) {
        let condition = scope.with_calls_qualified(&model.definition.current_condition(check)?)?;
        constraints.push(Constraint::Check { name: Some(check.name.clone()), condition });
    }
    let names = |positions: &[usize]| -> Vec<String> {
        let columns = positions
            .iter()
            .map(|&position| &model.columns[position])
            .filter(|column| like.key && !column.hidden);
        columns.map(|column| column.name.clone()).collect()
    };
    if like.key && model.row_id().is_none() {
        constraints.push(Constraint::PrimaryKey { name: None, columns: names(&model.shape.key) });
    }
    for index in model.definition.indexes.iter().filter(|_| like.key) {
        let spec = super::indexes::index_spec(scope, &model.definition, index)?;
        constraints.push(Constraint::Unique(IndexSpec { name: None, ..spec }));
    }
    let takes_distribution = like.key && new.distribution == Distribution::default();
    Ok(NewTable {
        columns: columns.chain(new.columns.iter().cloned().map(Ok)).collect::<Result<_>>()?,
        constraints: constraints.into_iter().chain(new.constraints.iter().cloned()).collect(),
        distribution: if takes_distribution {
            model.distribution()
        } else {
            new.distribution.clone()
        },
        order_by: if like.key && new.order_by.is_empty() {
            model.order_by()
        } else {
            new.order_by.clone()
        },
        ..NewTable::default()
    })
}

fn model(scope: &Scope, like: &Likeness) -> Result<(Oid, Arc<Table>)> {
    let mut relation: Relation = scope.require(&like.table)?;
    scope.may_use(&relation, Privileges::SELECT)?;
    if let Body::View(view) = &relation.body {
        // A view's columns are numbered as those of a new table are, so their comments are found.
        let mut table = TableDefinition::empty(TableId(0));
        for (name, sql_type) in &view.columns {
            table.add_column(&ColumnSpec::new(name.clone(), *sql_type), Value::Null)?;
        }
        table.arrange(None, &Distribution::default(), &[])?;
        relation.body = Body::Table(table);
    }
    Ok((relation.oid, Table::new(relation)?))
}

/// Call it before the new table is stored, when its name cannot yet hide the other's.
pub(super) fn copy_comments(
    context: &mut StatementContext<'_>,
    like: &Likeness,
    oid: Oid,
    new: &TableDefinition,
) -> Result<()> {
    let scope = context.scope();
    let (model_oid, model) = model(&scope, like)?;
    scope.catalog.rely_on_all(&catalog::comment_key(Subject::Object(model_oid)));
    let theirs = model.definition.columns.iter().filter(|column| !column.is_hidden());
    for (theirs, ours) in theirs.zip(&new.columns) {
        if let Some(text) = catalog::comment(&scope.catalog, Subject::Column(model_oid, theirs.id))
        {
            catalog::set_comment(context.transaction, Subject::Column(oid, ours.id), Some(&text));
        }
    }
    Ok(())
}
