//! The tables of a `WITH` clause, recursive ones included.
//!
//! A repeatable query is bound afresh at each mention, and each copy is optimized for its reader.
//! Any other is bound once, and its mentions [share](understudy_rewrite::materialization) its rows.

use std::rc::Rc;
use std::sync::Arc;

use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, RecursiveQuery, TableSource,
};
use understudy_parser::{ast, walk};
use understudy_rewrite::Barrier;
use understudy_rewrite::materialization::share;
use understudy_rewrite::nodes::{self, named};
use understudy_rewrite::repeatability::is_repeatable_but_for_tags;
use understudy_rewrite::shared::Shared;
use understudy_values::{Result, SqlError, SqlState, SqlType, identifier};

use super::query::{Output, Rows, refuse};
use super::volatility::with_effects_for_all_rows;
use super::{Binder, catch_stop};

#[derive(Clone)]
pub struct CommonTable {
    name: String,
    definition: Definition,
    uses: usize,
}

#[derive(Clone)]
enum Definition {
    /// The syntax, and how many scopes enclosed it.
    Query { table: Rc<ast::Cte>, recursive: bool, scopes: usize },
    /// A query that has been named before, and is not repeatable.
    Shared(Rows),
    /// Within a recursive table's second term: the rows of the last round.
    LastRound { source: Arc<dyn TableSource>, name: String, columns: Vec<Output> },
}

/// Where a recursive query that starts with the rows of `first` keeps those of its last round.
pub fn work_table(name: &str, first: &LogicalPlan) -> Arc<dyn TableSource> {
    let fields =
        first.schema().fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
    let schema = arrow::datatypes::Schema::new(fields.collect::<Vec<_>>());
    provider_as_source(Arc::new(CteWorkTable::new(name, Arc::new(schema))))
}

impl Binder<'_> {
    /// Puts all that is bound from now on in the scope of a statement's `WITH`. Returns what
    /// [`end_with`](Self::end_with) needs.
    pub fn begin_with(&mut self, with: Option<&ast::With>) -> Result<usize> {
        let first = self.common_tables.len();
        self.declare_common_tables(with).map(|()| first)
    }

    pub fn end_with(&mut self, first: usize) -> Result<()> {
        catch_stop(|| self.bind_unused_common_tables(first))??;
        self.common_tables.truncate(first);
        Ok(())
    }

    pub(super) fn declare_common_tables(&mut self, with: Option<&ast::With>) -> Result<()> {
        let (first, mut mentioned) = (self.common_tables.len(), std::collections::BTreeSet::new());
        for (table, recursive) in
            with.iter().flat_map(|with| with.cte_tables.iter().map(|table| (table, with.recursive)))
        {
            let name = identifier(&table.alias.name);
            if self.common_tables[first..].iter().any(|earlier| earlier.name == name) {
                return Err(SqlState::DUPLICATE_ALIAS
                    .error(format!("WITH query name \"{name}\" specified more than once")));
            }
            if recursive {
                refuse(&[(
                    mentioned.contains([name.clone()].as_slice()),
                    "a WITH query that names a later one",
                )])?;
                _ = walk::visit_relations(&table.query, |relation| {
                    mentioned.insert(understudy_parser::name_parts(relation));
                    std::ops::ControlFlow::<()>::Continue(())
                });
            }
            let definition = Definition::Query {
                table: Rc::new(table.clone()),
                recursive,
                scopes: self.scopes.len(),
            };
            self.common_tables.push(CommonTable { name, definition, uses: 0 });
        }
        Ok(())
    }

    /// A table that nothing names may still hold mistakes, parameters, or a write that must not be
    /// skipped.
    pub(super) fn bind_unused_common_tables(&mut self, first: usize) -> Result<()> {
        for position in (first..self.common_tables.len()).rev() {
            if self.common_tables[position].uses == 0 {
                self.expand_common_table(position)?;
            }
        }
        Ok(())
    }

    /// The rows of the nearest common table with this name, if there is one.
    pub(super) fn common_table(&mut self, name: &str) -> Result<Option<Rows>> {
        self.common_tables
            .iter()
            .rposition(|table| table.name == name)
            .map(|position| self.expand_common_table(position))
            .transpose()
    }

    fn expand_common_table(&mut self, position: usize) -> Result<Rows> {
        self.common_tables[position].uses += 1;
        let CommonTable { name, definition, uses } = self.common_tables[position].clone();
        let (table, recursive, scopes) = match definition {
            Definition::Query { table, recursive, scopes } => (table, recursive, scopes),
            Definition::Shared(rows) => return self.projected(rows),
            Definition::LastRound { .. } if uses > 1 => {
                return Err(SqlState::new("42P19").error(format!(
                    "recursive reference to query \"{name}\" must not appear more than once"
                )));
            }
            Definition::LastRound { source, name, mut columns } => {
                let plan = LogicalPlanBuilder::scan(
                    datafusion::common::TableReference::bare(name),
                    source,
                    None,
                )?
                .build()?;
                columns
                    .iter_mut()
                    .zip(nodes::columns_of(&plan))
                    .for_each(|(output, column)| output.value.expr = column);
                return Ok(Rows { plan, columns });
            }
        };
        let (later_tables, inner_scopes) =
            (self.common_tables.split_off(position), self.scopes.split_off(scopes));
        let rows = if recursive {
            self.recursive_table(&name, &table)
        } else {
            self.rows_of_query(&table.query, &[])
        };
        self.common_tables.truncate(position);
        self.common_tables.extend(later_tables);
        self.scopes.extend(inner_scopes);
        // It was valid when it was first named, so it has only now read the last round twice.
        let repeats_round = rows.as_ref().is_err_and(|error| error.state == SqlState::new("42P19"));
        refuse(&[(uses > 1 && repeats_round, "reading a WITH query of recursive rows twice")])?;
        let mut rows =
            self.projected(rows?.renamed(
                &name,
                table.alias.columns.iter().map(|column| identifier(&column.name)),
            )?)?;
        if table.materialized == Some(ast::CteAsMaterialized::Materialized) {
            rows.plan = Barrier::over(rows.plan);
        }
        if is_repeatable_but_for_tags(&rows.plan) {
            return Ok(rows);
        }
        rows.plan = with_effects_for_all_rows(rows.plan)?;
        // Decorrelating copies of one plan separately would give two columns one name.
        let plan = match nodes::plan_contains(&rows.plan, |part| {
            matches!(part, Expr::OuterReferenceColumn(..))
        }) {
            true => Shared::over(rows.plan),
            false => Shared::keep_all(share(rows.plan.clone(), &nodes::columns_of(&rows.plan))?)?,
        };
        let rows = Rows { plan, ..rows };
        self.common_tables[position].definition = Definition::Shared(rows.clone());
        self.projected(rows)
    }

    fn recursive_table(&mut self, name: &str, table: &ast::Cte) -> Result<Rows> {
        let has_clauses = |query: &ast::Query| {
            query.with.is_some()
                || query.order_by.is_some()
                || super::limits::has_limit(query)
                || !matches!(
                    query.limit_clause,
                    None | Some(ast::LimitClause::LimitOffset { offset: None, .. })
                )
        };
        let mut query = &table.query;
        while let ast::SetExpr::Query(inner) = &*query.body
            && !has_clauses(query)
            && query.locks.is_empty()
        {
            query = inner;
        }
        let names_itself = walk::visit_relations(query, |relation| {
            match understudy_parser::name_parts(relation) == [name] {
                true => std::ops::ControlFlow::Break(()),
                false => std::ops::ControlFlow::Continue(()),
            }
        });
        let (
            ast::SetExpr::SetOperation { left, op: ast::SetOperator::Union, set_quantifier, right },
            true,
        ) = (&*query.body, names_itself.is_break())
        else {
            return self.rows_of_query(query, &[]);
        };
        refuse(&[(has_clauses(query), "WITH, ORDER BY or LIMIT in a recursive query")])?;
        let mut first = self
            .rows_of_body(left, &[])?
            .renamed(name, table.alias.columns.iter().map(|column| identifier(&column.name)))?;
        for output in &mut first.columns {
            let value = self.known(output.value.clone())?;
            let sql_type =
                if output.declared { value.sql_type } else { value.sql_type.unconstrained() };
            output.value = self.coerce(value, sql_type)?;
        }
        let (first, is_distinct) =
            (self.projected(first)?, *set_quantifier != ast::SetQuantifier::All);
        refuse(&[(
            is_distinct && first.columns.iter().any(|output| !output.value.sql_type.can_be_key()),
            "a recursive UNION of such types without ALL",
        )])?;
        let unique = self.fresh(name).name;
        let definition = Definition::LastRound {
            source: work_table(&unique, &first.plan),
            name: unique.clone(),
            columns: first.columns.clone(),
        };
        self.common_tables.push(CommonTable { name: name.to_owned(), definition, uses: 0 });
        // Each round is computed whole.
        let is_read_in_part = std::mem::take(&mut self.is_read_in_part);
        let next = self.rows_of_body(right, &[])?;
        self.is_read_in_part = is_read_in_part;
        if next.columns.len() != first.columns.len() {
            return Err(SqlError::syntax("each UNION query must have the same number of columns"));
        }
        let mut exprs = Vec::new();
        for (output, like) in next.columns.into_iter().zip(&first.columns) {
            let (ours, wanted) = (output.value.sql_type, like.value.sql_type);
            if matches!(wanted, SqlType::Decimal { .. }) && ours.is_number() && ours != wanted {
                return Err(SqlState::DATATYPE_MISMATCH.error(format!(
                    "recursive query \"{name}\" column {} has type {wanted} in non-recursive term \
                     but type numeric overall",
                    exprs.len() + 1
                )));
            }
            let column = self.fresh(&like.name);
            exprs.push(named(self.coerce(output.value, like.value.sql_type)?.expr, &column));
        }
        let recursion = RecursiveQuery::try_new(
            unique,
            Arc::new(first.plan),
            Arc::new(nodes::project(next.plan, exprs)?),
            is_distinct,
        )?;
        Ok(Rows { plan: LogicalPlan::RecursiveQuery(recursion), columns: first.columns })
    }
}
