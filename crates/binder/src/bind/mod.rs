//! Binding: from a query's syntax to a logical plan, by PostgreSQL's rules of names and types.
//!
//! DataFusion's own SQL binder is not used. Its types are Arrow's, which cannot say `unknown`,
//! `char(3)` or unconstrained `numeric`, and it passes over some clauses in silence. Here every
//! expression is [`Typed`] from the leaves up, and whatever is not understood is refused by name.
//!
//! Invariants:
//! - An expression's Arrow type is exactly its `sql_type.arrow()`, so DataFusion has nothing to
//!   coerce.
//! - Within a statement every column of every plan node has a name of its own, so none is ever
//!   ambiguous. The names that the user wrote live in [`scope::Scope`]s.
//! - No subquery is left in a finished plan: each has become a join, or a [subplan](subplans).

mod aggregates;
mod aliases;
mod arithmetic;
mod arrays;
mod borrowed;
mod calls;
mod casts;
mod catalog;
mod changes;
mod common_tables;
mod comparison;
mod constant_keys;
mod constants;
mod decorrelate;
mod dependent_join;
mod expression;
mod foreign;
mod former_columns;
mod from;
mod grouping;
mod guards;
mod implicit_casts;
mod json;
mod limits;
mod listed_rows;
mod literals;
mod locked_tables;
mod long_lists;
mod narrowing;
mod overloads;
mod postgres_signatures;
mod query;
mod records;
mod resolution;
mod row_order;
mod scales;
mod scope;
mod select;
mod series;
mod session_literals;
mod set_operations;
mod special_forms;
mod sql_functions;
mod statistics;
mod stored_conditions;
mod subplans;
mod subquery;
mod table_functions;
mod table_names;
mod text_keys;
mod volatility;
mod windows;
mod written_keys;

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use datafusion::common::{Column, ScalarValue, TableReference};
use datafusion::logical_expr::{Expr, LogicalPlan};
use understudy_budget::catch_stop;
use understudy_parser::ast;
use understudy_rewrite::nodes;
use understudy_rows::Value;
use understudy_values::{Context, Result, ResultColumn, SqlError, SqlState, SqlType};

pub(crate) use aggregates::is_aggregate;
pub(crate) use calls::function_name;
pub use calls::is_value_keyword;
pub use catalog::{
    BuiltInRival, Catalog, ForeignFunction, KnownRelation, Relation, RelationColumn, Returns,
    RowTable, Session, SqlFunction,
};
pub use comparison::{sort_key, spelled_alike};
pub use constant_keys::may_group_by_constant;
pub(crate) use constants::looks_constant;
pub use constants::looks_immutable;
pub use expression::check_collation;
pub(crate) use expression::unparenthesized;
pub use former_columns::{FORMER_COLUMNS, FORMER_ROWS};
pub use listed_rows::is_list;
pub use locked_tables::LockedTables;
pub use records::NEWER_ROW;
pub use resolution::{Overload, choose_overload};
pub use row_order::has_written_order;
pub use scope::without_table;
pub use select::column_name;
pub use series::is_streamed;
pub use session_literals::{ConstantList, SessionLiteral};
pub use sql_functions::{is_built_in, with_built_ins_qualified};
pub use stored_conditions::StoredCondition;
pub use table_names::TableMention;
pub use volatility::{
    computed_once, is_volatile, subquery_result, with_all_effects_kept, with_effects_kept,
};

use casts::Coercion;
use query::Rows;
use scope::{Clause, Scope, ScopeColumn};
use table_names::Unaliased;
use understudy_functions::Effects;

#[derive(Clone, Debug)]
pub struct BoundQuery {
    /// Fully typed and not yet optimised. Its fields are the `columns`, in order, each of
    /// `sql_type.arrow()`.
    pub plan: LogicalPlan,
    pub columns: Vec<ResultColumn>,
    /// The [precision](RelationColumn::precision) of each column.
    pub precisions: Vec<Option<u8>>,
}

/// An expression and its type.
#[derive(Clone, Debug, PartialEq)]
pub struct Typed {
    pub expr: Expr,
    pub sql_type: SqlType,
}

impl Typed {
    fn new(expr: Expr, sql_type: SqlType) -> Typed {
        Typed { expr, sql_type }
    }

    fn constant(value: ScalarValue, sql_type: SqlType) -> Typed {
        Typed::new(Expr::Literal(value, None), sql_type)
    }

    fn null(sql_type: SqlType) -> Typed {
        Typed::constant(sql_type.null(), sql_type)
    }

    fn boolean(expr: Expr) -> Typed {
        Typed::new(expr, SqlType::Bool)
    }

    fn is_null(&self) -> bool {
        self.expr.as_literal().is_some_and(ScalarValue::is_null)
    }

    fn text(&self) -> Option<&str> {
        self.expr.as_literal()?.try_as_str()?
    }
}

/// Binds the queries and expressions of one statement, which share its parameters.
pub struct Binder<'a> {
    catalog: &'a dyn Catalog,
    context: Context,
    parameter_types: Vec<Option<SqlType>>,
    parameter_values: Option<&'a [ScalarValue]>,
    momentary: bool,
    /// The items of select lists that made it so.
    momentary_results: Vec<Expr>,
    leaves_now_open: bool,
    locked_tables: LockedTables,
    /// In which the statement's literals are read.
    literal_context: Context,
    has_session_literals: bool,
    /// Whether a literal held a word such as `today`.
    has_relative_literals: bool,
    literal_notes: Option<session_literals::LiteralNotes>,
    /// Present only within [`Binder::fields_used`].
    used_fields: Option<RefCell<BTreeSet<String>>>,
    /// Present only within [`Binder::table_mentions`].
    table_mentions: Option<RefCell<Vec<TableMention>>>,
    /// The last parts of the names that have meant a procedure's variables.
    variables_used: RefCell<BTreeSet<String>>,
    pause: Duration,
    /// The queries that enclose what is being bound, outermost first.
    scopes: Vec<Scope>,
    common_tables: Vec<common_tables::CommonTable>,
    /// The calls of functions written in SQL that enclose it, outermost first.
    calls: Vec<sql_functions::Call>,
    /// Bound, and waiting for the plan that they will be joined to.
    subqueries: Vec<Rows>,
    /// The positions of those that compute a volatile `LIMIT` or `OFFSET`.
    row_counts: Vec<usize>,
    volatile_joins: usize,
    /// See [`Binder::knowing`].
    statement: Effects,
    /// What became of each shared subplan that referred to an outer query, by its id.
    decorrelated: HashMap<u64, (decorrelate::Freed, Vec<datafusion::logical_expr::SortExpr>)>,
    /// The volatile operands so far of the form that is being bound, if one is.
    operands: Option<volatility::Operands>,
    qualifiers: BTreeSet<String>,
    /// See [`Binder::note_row_names`].
    row_names: BTreeSet<String>,
    names_made: usize,
    queries_bound: usize,
    query_depth: usize,

    /// Set where only a number's value can matter, not its scale, so that `0` may be held as
    /// `0.00`.
    may_pad_scale: bool,
    /// What the outermost select list stands for.
    outermost_list: Clause,
    /// See [`Binder::assuming_keys`].
    assumes_keys: bool,
    /// Whether a limit may stop the query that is being bound before it has given all its rows.
    is_read_in_part: bool,
    /// That of the operand of the `TRY_CAST` that is being bound.
    tried_type: SqlType,
}

impl<'a> Binder<'a> {
    /// `parameter_types` are those that the client declared; the rest are inferred. `$n` becomes a
    /// typed placeholder, for `LogicalPlan::with_param_values`.
    pub fn new(
        catalog: &'a dyn Catalog,
        context: Context,
        parameter_types: &[Option<SqlType>],
    ) -> Binder<'a> {
        Binder {
            catalog,
            context,
            parameter_types: parameter_types.to_vec(),
            parameter_values: None,
            momentary: false,
            momentary_results: Vec::new(),
            leaves_now_open: false,
            locked_tables: LockedTables::default(),
            literal_context: context,
            has_session_literals: false,
            has_relative_literals: false,
            literal_notes: None,
            used_fields: None,
            table_mentions: None,
            variables_used: RefCell::default(),
            tried_type: SqlType::Unknown,
            pause: Duration::ZERO,
            scopes: Vec::new(),
            common_tables: Vec::new(),
            calls: Vec::new(),
            subqueries: Vec::new(),
            row_counts: Vec::new(),
            volatile_joins: 0,
            statement: Effects::default(),
            decorrelated: HashMap::new(),
            operands: None,
            qualifiers: BTreeSet::new(),
            row_names: BTreeSet::new(),
            names_made: 0,
            queries_bound: 0,
            query_depth: 0,

            may_pad_scale: false,
            outermost_list: Clause::Results,
            assumes_keys: false,
            is_read_in_part: false,
        }
    }

    /// One that knows as much of the parameters, and whose failure leaves this one as it is.
    pub fn for_trial(&self) -> Binder<'a> {
        let fresh = Binder::new(self.catalog, self.context, &self.parameter_types);
        Binder { parameter_values: self.parameter_values, ..fresh }
            .reading_literals_in(self.literal_context)
    }

    /// Makes the first parameters literals, with these values. Every parameter's type must have
    /// been given to [`Binder::new`].
    pub fn with_values(self, values: &'a [ScalarValue]) -> Binder<'a> {
        Binder { parameter_values: Some(values), ..self }
    }

    /// Makes `now()` the placeholder [`Binder::NOW`], so that what is bound can be used again in
    /// another transaction.
    pub fn leaving_now_open(self) -> Binder<'a> {
        Binder { leaves_now_open: true, ..self }
    }

    /// Takes each `GROUP BY` to have the primary keys of its tables, which a dump adds only after
    /// its functions. The plans must not be run.
    pub fn assuming_keys(self) -> Binder<'a> {
        Binder { assumes_keys: true, ..self }
    }

    /// For a statement that is bound a second time, because it has these effects and the order of
    /// its calls shows. The subqueries that take part are then run when a row needs them.
    pub fn knowing(self, statement: Effects) -> Binder<'a> {
        Binder { statement, ..self }
    }

    /// The id of the placeholder for the transaction's start. No statement can spell it.
    pub const NOW: &'static str = understudy_rewrite::parameters::NOW;

    /// `FOR UPDATE` and `INTO` are refused: the caller takes them out first.
    pub fn query(&mut self, query: &ast::Query) -> Result<BoundQuery> {
        self.query_into(query, &[])
    }

    /// The same for a view, of whose reader nothing is known yet.
    pub fn view_query(&mut self, query: &ast::Query) -> Result<BoundQuery> {
        self.results_into(query, &[])
    }

    /// The names of the fields of table sources that the query uses, whether or not its plan would
    /// need them, and whether all of the query could be bound. As in PostgreSQL, a whole row uses
    /// no column in particular.
    pub fn fields_used(self, query: &ast::Query) -> (BTreeSet<String>, Result<()>) {
        self.noting_fields(|binder| binder.query(query).map(drop))
    }

    /// As [`Binder::fields_used`], for a function.
    pub fn fields_in_body(self, function: &SqlFunction<'a>) -> (BTreeSet<String>, Result<()>) {
        self.noting_fields(|binder| catch_stop(|| binder.check_function(function))?)
    }

    /// Whether only the names in a stored query are sought. They must be found even in a form that
    /// an earlier release took and this one refuses, so that it keeps its columns and is dumped.
    fn is_outlining(&self) -> bool {
        self.used_fields.is_some() || self.table_mentions.is_some()
    }

    fn noting_fields(
        mut self,
        bind: impl FnOnce(&mut Self) -> Result<()>,
    ) -> (BTreeSet<String>, Result<()>) {
        self.used_fields = Some(RefCell::default());
        let outcome = bind(&mut self);
        (self.used_fields.unwrap_or_default().into_inner(), outcome)
    }

    /// As [`Binder::query_into`], for a select list that stands for the values that `command` gives
    /// to each row, and so may hold no aggregate, window or set.
    pub fn assignments(
        &mut self,
        command: &'static str,
        query: &ast::Query,
        targets: &[Option<ResultColumn>],
    ) -> Result<BoundQuery> {
        self.outermost_list = Clause::Plain(command);
        let planned = self.query_into(query, targets);
        self.outermost_list = Clause::Results;
        planned
    }

    /// A query whose results are assigned to columns, as for `INSERT` and `UPDATE`: each column
    /// that has a target is cast to it as by [`assignment_cast`], and literals and parameters there
    /// (in every row of `VALUES`) take its type. Columns beyond `targets` are left alone.
    pub fn query_into(
        &mut self,
        query: &ast::Query,
        targets: &[Option<ResultColumn>],
    ) -> Result<BoundQuery> {
        let bound = self.results_into(query, targets)?;
        Ok(BoundQuery { plan: volatility::with_effects_of_views(bound.plan)?, ..bound })
    }

    fn results_into(
        &mut self,
        query: &ast::Query,
        targets: &[Option<ResultColumn>],
    ) -> Result<BoundQuery> {
        self.note_row_names(query);
        let rows = catch_stop(|| self.rows_of_query(query, targets))??;
        let precisions = rows.columns.iter().map(|output| output.precision).collect();
        let (mut exprs, mut columns, mut names) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (position, output) in rows.columns.into_iter().enumerate() {
            understudy_values::checkpoint()?;
            let value =
                match (targets.get(position).and_then(Option::as_ref), output.value.sql_type) {
                    (Some(target), _) => {
                        let is_immutable = !self.momentary_results.contains(&output.value.expr)
                            && !output.value.sql_type.has_text_by_session();
                        let value = self.assign(output.value, target)?;
                        // As in PostgreSQL, a bad constant fails even if no row would get it.
                        if is_immutable {
                            understudy_functions::evaluate(&value.expr).transpose()?;
                        }
                        value
                    }
                    // The precision of a computed decimal is ours, and must not become a new
                    // table's limit.
                    (None, SqlType::Decimal { .. }) if !output.declared => {
                        self.coerce(output.value, SqlType::Numeric)?
                    }
                    (None, named)
                        if named != SqlType::RegType
                            && named.element().unwrap_or(named).is_alias() =>
                    {
                        self.cast(output.value, SqlType::Text, Coercion::Explicit)?
                    }
                    (None, _) => self.known(output.value)?,
                };
            let mut field = output.name.replace('#', "_");
            while !names.insert(field.clone()) {
                field = format!("{field}:{position}");
            }
            exprs.push(value.expr.alias(field));
            columns.push(ResultColumn { name: output.name, sql_type: value.sql_type });
        }
        Ok(BoundQuery { plan: nodes::project(rows.plan, exprs)?, columns, precisions })
    }

    /// An expression without subqueries or aggregates over one row of each of `tables`, as for a
    /// default, a `CHECK` or a keyed write. Its columns are
    /// `Column::new(Some(TableReference::bare(table)), column)`, and it is ready for
    /// `create_physical_expr`. With a `target`, it is assigned to that column.
    pub fn expression(
        &mut self,
        expr: &ast::Expr,
        tables: &[RowTable],
        target: Option<&ResultColumn>,
    ) -> Result<Typed> {
        let mut scope = Scope::default();
        for &RowTable { schema, name: table, columns, is_lone_value } in tables {
            scope.unaliased.extend(schema.map(|schema| Unaliased {
                label: table.to_owned(),
                written: vec![schema.to_owned(), table.to_owned()],
                has_own_alias: false,
            }));
            scope.columns.extend(columns.iter().map(|column| {
                ScopeColumn::stored(
                    table,
                    column,
                    Column::new(Some(TableReference::bare(table)), &column.name),
                )
            }));
            let lone = scope.columns.last().filter(|_| is_lone_value);
            scope.lone_values.extend(lone.map(|known| known.column.clone()));
        }
        let (value, _) = self.within(scope, Clause::SingleRow, |binder| binder.bind(expr))?;
        match target {
            Some(target) => self.assign(value, target),
            None => self.known(value),
        }
    }

    /// The type of an argument, which is unknown for a string, a null or an open parameter.
    pub fn type_of(mut self, expr: &ast::Expr) -> Result<SqlType> {
        let (value, _) = self.within(Scope::default(), Clause::SingleRow, |it| it.bind(expr))?;
        Ok(value.sql_type.unconstrained())
    }

    /// The type of every parameter so far; `42P18` if one was skipped.
    pub fn parameter_types(&self) -> Result<Vec<SqlType>> {
        let undetermined = |index: usize| {
            SqlState::INDETERMINATE_DATATYPE
                .error(format!("could not determine data type of parameter ${}", index + 1))
        };
        self.parameter_types
            .iter()
            .enumerate()
            .map(|(index, known)| known.ok_or_else(|| undetermined(index)))
            .collect()
    }

    /// Whether what was bound holds `now()` or a function of the session as a literal, and so must
    /// be bound again for another statement. Otherwise it is good for as long as the catalog and
    /// the time zone stand.
    pub fn is_momentary(&self) -> bool {
        self.momentary
    }

    /// Whether this name, by itself or qualified, has meant a procedure's variable.
    pub fn has_used_variable(&self, name: &str) -> bool {
        self.variables_used.borrow().contains(name)
    }

    /// The sum of the calls of `pg_sleep`, each counted once. The caller does the waiting, and so
    /// holds no thread.
    pub fn pause(&self) -> Duration {
        self.pause
    }

    fn assign(&mut self, value: Typed, target: &ResultColumn) -> Result<Typed> {
        if !casts::can_cast(value.sql_type, target.sql_type, Coercion::Assignment) {
            let (wanted, found) = (target.sql_type.unconstrained(), value.sql_type.unconstrained());
            return Err(SqlState::DATATYPE_MISMATCH
                .error(format!(
                    "column \"{}\" is of type {wanted} but expression is of type {found}",
                    target.name
                ))
                .with_hint("You will need to rewrite or cast the expression."));
        }
        self.cast(value, target.sql_type, Coercion::Assignment)
    }

    /// A column name that nothing else in the statement has.
    fn fresh(&mut self, hint: &str) -> Column {
        self.names_made += 1;
        Column::new_unqualified(format!(
            "{}#{}",
            hint.split('#').next().unwrap_or(hint),
            self.names_made
        ))
    }

    /// The session's zone, as functions take it.
    fn zone(&self) -> Expr {
        nodes::text(self.context.time_zone.to_string())
    }

    /// The zone for a function that takes values of any type. Only an expression whose value
    /// depends on the session's zone may hold it, since an index must refuse such an expression.
    fn zone_for(&self, sql_type: SqlType) -> Expr {
        if sql_type.element().unwrap_or(sql_type) == SqlType::TimestampTz {
            self.zone()
        } else {
            nodes::text("UTC")
        }
    }
}

/// A catalog with no tables, and no functions but the dialect's own.
pub struct NoTables;

impl Catalog for NoTables {
    fn relation(&self, _: &[String]) -> Result<Option<Relation>> {
        Ok(None)
    }
}

/// Converts as an assignment to a column does: rounds, and checks ranges and lengths. `42804` where
/// PostgreSQL has no assignment cast.
pub fn assignment_cast(expr: Expr, from: SqlType, to: SqlType, context: Context) -> Result<Expr> {
    let target = ResultColumn { name: "?column?".to_owned(), sql_type: to };
    Ok(Binder::new(&NoTables, context, &[]).assign(Typed::new(expr, from), &target)?.expr)
}

/// Converts an expression as `CAST` does.
pub fn explicit_cast(expr: Expr, from: SqlType, to: SqlType, context: Context) -> Result<Expr> {
    let value = Typed::new(expr, from);
    Ok(Binder::new(&NoTables, context, &[]).cast(value, to, Coercion::Explicit)?.expr)
}

/// Converts a stored value as an assignment to a column does.
pub fn assign_value(value: Value, from: SqlType, to: SqlType, context: Context) -> Result<Value> {
    // These are made for nearly every row of a keyed write, and need no array.
    match (&value, from, to) {
        _ if from == to => return Ok(value),
        (_, SqlType::Int2, SqlType::Int4) | (_, SqlType::Int2 | SqlType::Int4, SqlType::Int8) => {
            return Ok(value);
        }
        (Value::Null, ..) if from == to.unconstrained() => return Ok(value),
        (&Value::Integer(whole), SqlType::Int8, SqlType::Int4) if i32::try_from(whole).is_ok() => {
            return Ok(value);
        }
        (
            Value::Text(text),
            SqlType::Text | SqlType::Varchar(_),
            SqlType::Text | SqlType::Varchar(_),
        )
        | (
            Value::Text(text),
            SqlType::Text | SqlType::Varchar(_) | SqlType::Char(None),
            SqlType::Char(Some(_)),
        ) => {
            let fitted = understudy_values::primitive::fit_text(text, to, false)?;
            return Ok(if fitted.len() == text.len() { value } else { Value::Text(fitted.into()) });
        }
        (Value::Bytes(bytes), SqlType::Numeric, SqlType::Decimal { precision, scale }) => {
            let shape = understudy_values::decimal::Shape { precision, scale };
            return shape.fit(&understudy_values::Numeric::from_bytes(bytes)).map(Value::Numeric);
        }
        _ => {}
    }
    let held = if from == SqlType::Unknown { SqlType::Text } else { from };
    let constant =
        ScalarValue::try_from_array(&understudy_rows::array_of(held.column_type()?, [&value])?, 0)?;
    let cast = assignment_cast(Expr::Literal(constant, None), from, to, context)?;
    let converted = understudy_functions::evaluate(&cast)
        .ok_or_else(|| SqlError::internal("a constant's cast is constant"))??;
    Ok(understudy_rows::value_at(&converted.to_array()?, 0)?)
}
