//! The stars in `RETURNING` that stand for columns of the tables that a change is joined to.

use understudy_catalog::Table;
use understudy_parser::ast::{
    self, SelectItem, SelectItemQualifiedWildcardKind::ObjectName, TableFactor,
};
use understudy_parser::name_parts;
use understudy_syntax::{Action, Change, build};
use understudy_values::Result;

use crate::expression::Compiler;

/// The change's `RETURNING`, with a reference to each column in place of such a star. A bare star
/// is left as it is, and so refused, if `FROM` has a `JOIN`.
pub(super) fn written_out(
    compiler: &mut Compiler,
    change: &Change,
    table: &Table,
) -> Result<Vec<SelectItem>> {
    let others = match &change.action {
        Action::Search { from, .. } if !from.is_empty() => &from[..],
        Action::Merge { source, .. } => std::slice::from_ref(&**source),
        _ => return Ok(change.returning.clone()),
    };
    let target = Some(vec![build::ident(&change.alias)].into());
    let names: Option<Vec<_>> = [target].into_iter().chain(others.iter().map(name_of)).collect();
    let qualified = change.returning.iter().flat_map(|item| match (item, &names, &change.action) {
        (SelectItem::Wildcard(options), Some(names), Action::Search { .. }) => {
            let star = |name| SelectItem::QualifiedWildcard(ObjectName(name), options.clone());
            names.iter().cloned().map(star).collect()
        }
        _ => vec![item.clone()],
    });
    let mut items = Vec::new();
    for item in qualified {
        match &item {
            SelectItem::QualifiedWildcard(ObjectName(name), _)
                if !table.answers_to(&change.alias, &name_parts(name)) =>
            {
                let mut query = build::select(Vec::new(), others.to_vec(), None);
                if let ast::SetExpr::Select(select) = &mut *query.body {
                    select.projection = vec![item.clone()];
                }
                let columns = compiler.binder.query(&query)?.columns.into_iter();
                let columns =
                    columns.map(|it| build::qualified_column(&name_parts(name), &it.name));
                items.extend(columns.map(SelectItem::UnnamedExpr));
            }
            _ => items.push(item),
        }
    }
    Ok(items)
}

fn name_of(item: &ast::TableWithJoins) -> Option<ast::ObjectName> {
    match &item.relation {
        _ if !item.joins.is_empty() => None,
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. } => Some(vec![alias.name.clone()].into()),
        TableFactor::Table { name, .. } => Some(name.clone()),
        _ => None,
    }
}
