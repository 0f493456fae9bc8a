//! Syntax trees for the queries that other statements are lowered to, and questions about such
//! trees.

use std::ops::ControlFlow;
use std::sync::LazyLock;

use sqlparser::tokenizer::Span;
use understudy_binder::is_value_keyword;
use understudy_parser::ast::helpers::attached_token::AttachedToken;
use understudy_parser::ast::{
    self, BinaryOperator, Expr, Ident, SelectItem, TableFactor, TableWithJoins,
};
use understudy_parser::{SqlText, hidden_identifier, walk};
use understudy_values::identifier;

/// `SELECT * FROM t`, whose parts are copied because sqlparser's have dozens of fields and no
/// defaults.
static TEMPLATE: LazyLock<(ast::Query, ast::Select)> = LazyLock::new(|| {
    let query = SqlText::of("SELECT * FROM t").query().expect("the template is valid");
    let select = query.body.as_select().expect("the template is a SELECT").clone();
    (*query, select)
});

pub fn ident(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

pub fn column(table: &str, name: &str) -> Expr {
    Expr::CompoundIdentifier(vec![ident(table), ident(name)])
}

/// As [`column`], with a qualifier of any number of parts.
pub fn qualified_column(qualifier: &[String], name: &str) -> Expr {
    Expr::CompoundIdentifier(
        qualifier.iter().map(|part| ident(part)).chain([ident(name)]).collect(),
    )
}

/// A column that no statement can name.
pub fn hidden_column(table: &str, name: &str) -> Expr {
    Expr::CompoundIdentifier(vec![ident(table), hidden_identifier(name)])
}

/// The parameter with this number, from one.
pub fn parameter(number: usize) -> Expr {
    Expr::value(ast::Value::Placeholder(format!("${number}")))
}

/// The keyword `DEFAULT`, as the value of an assignment.
pub fn default() -> Expr {
    Expr::Identifier(Ident::new("DEFAULT"))
}

pub fn is_not_null(value: Expr) -> Expr {
    Expr::IsNotNull(Box::new(value))
}

pub fn is_in(value: Expr, list: Vec<Expr>) -> Expr {
    Expr::InList { expr: Box::new(value), list, negated: false }
}

/// Whether no row of `table` meets the condition.
pub fn not_exists(table: TableWithJoins, condition: Option<Expr>) -> Expr {
    Expr::Exists { subquery: select(vec![number(1)], vec![table], condition), negated: true }
}

pub fn call(function: &'static str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args = arguments
        .into_iter()
        .map(|it| ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(it)))
        .collect();
    let list = ast::FunctionArgumentList { duplicate_treatment: None, args, clauses: Vec::new() };
    Expr::Function(ast::Function {
        name: vec![Ident::new("pg_catalog"), Ident::new(function)].into(),
        uses_odbc_syntax: false,
        parameters: ast::FunctionArguments::None,
        args: ast::FunctionArguments::List(list),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

pub fn null() -> Expr {
    Expr::value(ast::Value::Null)
}

pub fn number(number: usize) -> Expr {
    Expr::value(ast::Value::Number(number.to_string(), false))
}

pub fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

pub fn all(conditions: impl IntoIterator<Item = Expr>) -> Option<Expr> {
    conditions.into_iter().reduce(|left, right| binary(left, BinaryOperator::And, right))
}

pub fn case(branches: impl IntoIterator<Item = (Expr, Expr)>) -> Expr {
    Expr::Case {
        case_token: AttachedToken::empty(),
        end_token: AttachedToken::empty(),
        operand: None,
        conditions: branches
            .into_iter()
            .map(|(condition, result)| ast::CaseWhen { condition, result })
            .collect(),
        else_result: None,
    }
}

pub fn with(recursive: bool) -> ast::With {
    ast::With { with_token: AttachedToken::empty(), recursive, cte_tables: Vec::new() }
}

pub fn common_table(
    name: &str,
    columns: &[String],
    query: Box<ast::Query>,
    materialized: Option<bool>,
) -> ast::Cte {
    use ast::CteAsMaterialized::{Materialized, NotMaterialized};
    let columns = columns
        .iter()
        .map(|name| ast::TableAliasColumnDef { name: ident(name), data_type: None })
        .collect();
    ast::Cte {
        alias: ast::TableAlias { explicit: false, name: ident(name), columns, at: None },
        query,
        from: None,
        materialized: materialized
            .map(|is_asked| if is_asked { Materialized } else { NotMaterialized }),
        closing_paren_token: AttachedToken::empty(),
    }
}

pub fn table(parts: &[String], called: Option<&str>) -> TableWithJoins {
    let mut table = TEMPLATE.1.from[0].clone();
    if let TableFactor::Table { name, alias, .. } = &mut table.relation {
        *name = parts.iter().map(|part| ident(part)).collect::<Vec<_>>().into();
        *alias = called.map(|name| ast::TableAlias {
            explicit: true,
            name: ident(name),
            columns: vec![],
            at: None,
        });
    }
    table
}

pub fn join(
    mut left: TableWithJoins,
    right: TableWithJoins,
    on: Expr,
    keep_left: bool,
) -> TableWithJoins {
    let operator = if keep_left { ast::JoinOperator::LeftOuter } else { ast::JoinOperator::Inner };
    let join_operator = operator(ast::JoinConstraint::On(on));
    left.joins.push(ast::Join { relation: right.relation, global: false, join_operator });
    left
}

pub fn select(
    items: Vec<Expr>,
    from: Vec<TableWithJoins>,
    selection: Option<Expr>,
) -> Box<ast::Query> {
    let (query, select) = TEMPLATE.clone();
    let projection = match items.is_empty() {
        true => select.projection.clone(),
        false => items.into_iter().map(SelectItem::UnnamedExpr).collect(),
    };
    let body =
        ast::SetExpr::Select(Box::new(ast::Select { projection, from, selection, ..select }));
    Box::new(ast::Query { body: Box::new(body), ..query })
}

/// No `columns` selects all of them.
pub fn select_from(name: &[String], columns: &[String]) -> Box<ast::Query> {
    let items = columns.iter().map(|name| Expr::Identifier(ident(name))).collect();
    select(items, vec![table(name, None)], None)
}

/// Puts `query` in the scope of a statement's `WITH`.
pub fn within(with: Option<&ast::With>, mut query: Box<ast::Query>) -> Box<ast::Query> {
    if with.is_some() && query.with.is_some() {
        query = Box::new(ast::Query {
            body: Box::new(ast::SetExpr::Query(query)),
            ..TEMPLATE.0.clone()
        });
    }
    query.with = with.cloned().or(query.with);
    query
}

/// Has a query give no more than so many rows, or than its own limit if that is less.
pub fn limit(query: &mut ast::Query, rows: usize) {
    use ast::LimitClause::LimitOffset;
    if query.fetch.as_ref().is_some_and(|fetch| fetch.with_ties) {
        let inner = std::mem::replace(query, TEMPLATE.0.clone());
        *query.body = ast::SetExpr::Query(Box::new(inner));
    } else if query.order_by.is_none()
        && query.limit_clause.is_none()
        && query.fetch.is_none()
        && let ast::SetExpr::Query(inner) = &mut *query.body
    {
        return limit(inner, rows);
    }
    let count = match (&mut query.fetch, &mut query.limit_clause) {
        (Some(ast::Fetch { quantity: None, .. }), _) => return,
        (Some(ast::Fetch { quantity: count, .. }), _)
        | (None, Some(LimitOffset { limit: count, .. })) => count,
        // The binder refuses any other form.
        (None, Some(_)) => return,
        (None, absent @ None) => {
            let limit = Some(number(rows));
            *absent = Some(LimitOffset { limit, offset: None, limit_by: Vec::new() });
            return;
        }
    };
    let own = count.take().unwrap_or_else(null);
    // The binder checks a constant, and can do more with one.
    *count = Some(match own.to_string().parse::<i64>() {
        Ok(written) if written <= rows as i64 => own,
        Ok(_) => number(rows),
        Err(_) => call("least", [own, number(rows)]),
    });
}

/// The rows to which [`limit`] has held a query that had no limit, and that query.
pub fn without_added_limit(query: &ast::Query) -> Option<(usize, ast::Query)> {
    match &query.limit_clause {
        // What was not written has no place in the text.
        Some(ast::LimitClause::LimitOffset {
            limit: Some(Expr::Value(rows)),
            offset: None,
            ..
        }) if rows.span == Span::empty() => {
            let unlimited = ast::Query { limit_clause: None, ..query.clone() };
            Some((rows.to_string().parse().ok()?, unlimited))
        }
        _ => None,
    }
}

/// The body of a query that has no clause around it, other than perhaps `ORDER BY`.
pub fn bare_body(query: &ast::Query) -> Option<&ast::SetExpr> {
    let is_bare = query.with.is_none()
        && query.limit_clause.is_none()
        && query.fetch.is_none()
        && query.locks.is_empty()
        && query.for_clause.is_none()
        && query.pipe_operators.is_empty();
    is_bare.then_some(&query.body)
}

/// The rows of a query that is `VALUES` and nothing more.
pub fn rows_of_values(query: &ast::Query) -> Option<Vec<&[Expr]>> {
    match bare_body(query)? {
        ast::SetExpr::Values(values) if query.order_by.is_none() => {
            Some(values.rows.iter().map(|row| row.content.as_slice()).collect())
        }
        _ => None,
    }
}

/// Whether a `SELECT` has no clause but its list, `FROM` and `WHERE`.
pub fn is_plain(select: &ast::Select) -> bool {
    let expected = ast::Select {
        projection: select.projection.clone(),
        from: select.from.clone(),
        selection: select.selection.clone(),
        ..TEMPLATE.1.clone()
    };
    *select == expected
}

/// The name and alias of a table that is in `FROM` by itself, with no clause of its own.
pub fn plain_table(from: &TableWithJoins) -> Option<(Vec<String>, String)> {
    let TableFactor::Table {
        name,
        alias,
        args: None,
        version: None,
        sample: None,
        with_ordinality: false,
        ..
    } = &from.relation
    else {
        return None;
    };
    let parts = understudy_parser::name_parts(name);
    let called = match alias {
        Some(alias) if !alias.columns.is_empty() => return None,
        Some(alias) => identifier(&alias.name),
        None => parts.last()?.clone(),
    };
    from.joins.is_empty().then_some((parts, called))
}

pub fn is_default(expr: &Expr) -> bool {
    matches!(unnested(expr), Expr::Identifier(word)
        if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
}

pub fn unnested(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

/// The qualifier, which may be empty, and the name, if `expr` only names a column.
pub fn column_reference(expr: &Expr) -> Option<(Vec<String>, String)> {
    let is_variable = |name: &Ident| understudy_parser::Variable::named_by(name).is_some();
    match unnested(expr) {
        // Only the binder can tell which of the two it means.
        Expr::Identifier(name) if is_variable(name) => None,
        Expr::CompoundIdentifier(parts) if is_variable(&parts[0]) => None,
        Expr::Identifier(name) if !is_value_keyword(name) => Some((Vec::new(), identifier(name))),
        Expr::CompoundIdentifier(parts) if let [qualifier @ .., name] = &parts[..] => {
            Some((qualifier.iter().map(identifier).collect(), identifier(name)))
        }
        _ => None,
    }
}

pub fn has_parameter(tree: &impl walk::Tree) -> bool {
    let find = |part: &Expr| match part {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(_), .. }) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    walk::visit_expressions(tree, find).is_break()
}

/// The conditions that `AND` joins.
pub fn conjuncts(condition: Option<&Expr>) -> Vec<&Expr> {
    let (mut pending, mut found) = (Vec::from_iter(condition), Vec::new());
    while let Some(next) = pending.pop() {
        match unnested(next) {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                pending.extend([&**right, &**left])
            }
            other => found.push(other),
        }
    }
    found
}

/// Replaces columns by what `replacement` gives for their qualifier and name. Subqueries have
/// scopes of their own, and are left alone.
pub fn replace_columns(
    expr: &mut Expr,
    replacement: impl FnMut(Option<&str>, &str) -> Option<Expr>,
) {
    struct Replacer<F> {
        replacement: F,
        depth: usize,
    }
    impl<F: FnMut(Option<&str>, &str) -> Option<Expr>> ast::VisitorMut for Replacer<F> {
        type Break = ();

        fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
            self.depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
            self.depth -= 1;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if self.depth == 0
                && !matches!(expr, Expr::Nested(_))
                && let Some((qualifier, name)) = column_reference(expr)
                && let Some(replaced) =
                    (self.replacement)(qualifier.last().map(String::as_str), &name)
            {
                *expr = replaced;
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk::visit_mut(expr, &mut Replacer { replacement, depth: 0 });
}

/// The schema of [`provided`] relations. No statement can spell it, which matters because they may
/// hold rows that its user may not read.
pub const PROVIDED: &str = "\0";

/// The name of a relation whose rows the statement computes itself. It may be followed by the full
/// name of a table that it stands for, and then answers to that table's qualifiers.
pub fn provided(name: &str) -> [String; 2] {
    [PROVIDED.to_owned(), name.to_owned()]
}
