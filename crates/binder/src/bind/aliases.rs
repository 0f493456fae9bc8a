//! A result's alias that is used later in its own query, as in `SELECT a - b AS gap .. WHERE gap >
//! 0`. It is the last thing that a name can mean, so it is tried only where PostgreSQL would fail.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use understudy_parser::{ast, walk};
use understudy_values::{Result, SqlError, SqlState, identifier};

use super::volatility::is_volatile;
use super::{Binder, Typed};

/// Each use binds its expression again, so aliases that are made of others can double at each step.
const MAX_USES: usize = 10_000;

#[derive(Clone, Default)]
pub struct Aliases {
    /// Each with the position of its result. Those that are never mentioned are left out.
    named: Vec<(usize, String, Arc<ast::Expr>)>,
    /// How many of the results may be named by now.
    pub visible: usize,
    uses: usize,
}

impl Aliases {
    pub fn of(select: &ast::Select, order: &[ast::OrderByExpr]) -> Aliases {
        let all = select.projection.iter().enumerate().filter_map(|(at, item)| match item {
            ast::SelectItem::ExprWithAlias { expr, alias } => Some((at, identifier(alias), expr)),
            _ => None,
        });
        let mut all = Vec::from_iter(all);
        if !all.is_empty() {
            let mut mentioned = HashSet::new();
            let mut note = |part: &ast::Expr| {
                if let ast::Expr::Identifier(name) = part {
                    mentioned.insert(identifier(name));
                }
                ControlFlow::<()>::Continue(())
            };
            let _ = walk::visit_expressions(select, &mut note);
            for ast::OrderByExpr { expr, .. } in order {
                let _ = walk::visit_expressions(expr, &mut note);
            }
            all.retain(|(_, name, _)| mentioned.contains(name));
        }
        let named = all.into_iter().map(|(at, name, expr)| (at, name, Arc::new(expr.clone())));
        Aliases { named: named.collect(), ..Aliases::default() }
    }
}

impl Binder<'_> {
    /// What an alias of the innermost query stands for, if it has one of this name.
    pub(super) fn aliased_result(&mut self, name: &str) -> Result<Option<Typed>> {
        let Some(aliases) = self.scopes.last_mut().map(|it| &mut it.aliases) else {
            return Ok(None);
        };
        let visible = aliases.visible;
        let mut matches = aliases.named.iter().filter(|it| it.0 < visible && it.1 == name);
        let Some((position, _, written)) = matches.next().cloned() else { return Ok(None) };
        if matches.next().is_some() {
            let message = format!("column reference \"{name}\" is ambiguous");
            return Err(SqlState::AMBIGUOUS_COLUMN.error(message));
        }
        aliases.uses += 1;
        if aliases.uses > MAX_USES {
            let message = format!("a query can use its own aliases at most {MAX_USES} times");
            return Err(SqlState::STATEMENT_TOO_COMPLEX.error(message));
        }
        aliases.visible = position;
        let value = self.bind(&written);
        self.scope().aliases.visible = visible;
        let value = value?;
        if is_volatile(&value.expr) || !super::volatility::volatile_steps([&value.expr]).is_empty()
        {
            let what = format!("using the alias \"{name}\" of a volatile result in its own query");
            return Err(SqlError::unsupported(what).with_hint("Compute it in a subquery."));
        }
        Ok(Some(value))
    }
}
