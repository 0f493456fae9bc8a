//! `COMMENT ON`. A comment is an entry of its own, so that writing one disturbs nobody who is using
//! the table.

use understudy_catalog::{self as catalog, ColumnDefinition, Subject};
use understudy_syntax::{Kind, Name};
use understudy_values::{Result, SqlError, SqlState};

use crate::context::StatementContext;

/// Without a `kind`, the name is a column's.
pub(super) fn comment_on(
    context: &mut StatementContext<'_>,
    kind: Option<Kind>,
    name: &Name,
    text: Option<&str>,
) -> Result<()> {
    let scope = context.scope();
    let subject = match (kind, name.as_slice()) {
        (Some(Kind::Schema), _) => Subject::Object(scope.schema_oid(&name.join("."))?),
        (Some(kind), _) if kind.is_routine() => Subject::Object(scope.own_routine(kind, name)?.oid),
        (Some(kind), _) => {
            let relation = scope.require(name)?;
            relation.expect_kind(kind)?;
            Subject::Object(relation.oid)
        }
        (None, [relation @ .., column]) if !relation.is_empty() => {
            let relation = scope.require(relation)?;
            let is_hidden = relation.table().is_some() && column == ColumnDefinition::ROW_ID;
            let found =
                relation.column_names().into_iter().find(|(_, name)| name == column && !is_hidden);
            let message =
                || format!("column \"{column}\" of relation \"{}\" does not exist", relation.name);
            Subject::Column(
                relation.oid,
                found.ok_or_else(|| SqlState::UNDEFINED_COLUMN.error(message()))?.0,
            )
        }
        (None, _) => return Err(SqlError::syntax("column name must be qualified")),
    };
    catalog::set_comment(context.transaction, subject, text.filter(|text| !text.is_empty()));
    Ok(())
}
