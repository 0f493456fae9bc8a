//! Finding the constants among the keys of grouping sets, in a query that has not been bound.

use std::ops::ControlFlow;

use understudy_parser::{ast, walk};
use understudy_values::identifier;

use super::grouping::{has_sets, written_keys};
use super::{column_name, is_value_keyword};

/// Whether grouping sets anywhere in the query may have a constant as a key, be that written out or
/// a result's name or position. The `parameters` are a function's, and may be given constants.
pub fn may_group_by_constant(query: &ast::Query, parameters: &[&str]) -> bool {
    walk::visit(query, &mut Search { parameters }).is_break()
}

struct Search<'p> {
    parameters: &'p [&'p str],
}

impl Search<'_> {
    fn names_no_column(&self, expr: &ast::Expr) -> bool {
        let columns = walk::visit_expressions(expr, |part| match part {
            ast::Expr::Identifier(name) if is_value_keyword(name) => ControlFlow::Continue(()),
            ast::Expr::Identifier(name) => self.stop_at_column(Some(name)),
            ast::Expr::CompoundIdentifier(parts) => self.stop_at_column(parts.last()),
            _ => ControlFlow::Continue(()),
        });
        columns.is_continue()
    }

    fn stop_at_column(&self, name: Option<&ast::Ident>) -> ControlFlow<()> {
        match name.is_some_and(|it| self.parameters.contains(&&*identifier(it))) {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    }

    fn may_be_constant(&self, key: &ast::Expr, select: &ast::Select) -> bool {
        let mut is_after_star = false;
        let mut results = (1..).zip(&select.projection).filter_map(|(position, item): (u32, _)| {
            let (expr, name) = match item {
                ast::SelectItem::UnnamedExpr(expr) => (expr, column_name(expr)),
                ast::SelectItem::ExprWithAlias { expr, alias } => (expr, identifier(alias)),
                _ => {
                    is_after_star = true;
                    return None;
                }
            };
            let may_be_meant = match key {
                ast::Expr::Value(it) => is_after_star || it.to_string().parse() == Ok(position),
                ast::Expr::Identifier(it) => identifier(it) == name,
                _ => false,
            };
            may_be_meant.then_some(expr)
        });
        let is_position = matches!(key, ast::Expr::Value(it)
            if !matches!(it.value, ast::Value::Placeholder(_)));
        results.any(|it| self.names_no_column(it)) || !is_position && self.names_no_column(key)
    }
}

impl ast::Visitor for Search<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        if let ast::GroupByExpr::Expressions(items, _) = &select.group_by
            && has_sets(items)
            && written_keys(items).iter().flatten().any(|key| self.may_be_constant(key, select))
        {
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }
}

#[cfg(test)]
mod tests {
    use understudy_parser::parse_query;

    use super::*;

    #[test]
    fn a_constant_key_is_found_however_it_is_named() {
        for (results, keys, is_found) in [
            ("x", "ROLLUP (x, 1 + 1, y)", true),
            ("2 AS two, x + 2", "ROLLUP (two, x)", true),
            ("2 two, x + 2", "GROUPING SETS ((x, two), CUBE (x))", true),
            ("'a'::text, x", "CUBE (text)", true),
            ("x", "ROLLUP ('a'::text)", true),
            ("x", "GROUPING SETS ((x, 1 + 1), ())", true),
            ("x", "ROLLUP (parameter + 1)", true),
            ("x, 2", "ROLLUP (2)", true),
            ("*, 2", "ROLLUP (5)", true),
            ("x, y, 2", "ROLLUP (1, 2)", false),
            ("2 AS two, x + 2 AS more", "ROLLUP (more, left(y, 2))", false),
            ("2 AS two", "two", false),
        ] {
            let text =
                format!("SELECT (SELECT 1 FROM (SELECT {results} FROM t GROUP BY {keys}) q)");
            let query = parse_query(&text).unwrap();
            assert_eq!(may_group_by_constant(&query, &["parameter"]), is_found, "{text}");
        }
    }
}
