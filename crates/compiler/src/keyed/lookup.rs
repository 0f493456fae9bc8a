//! Key lookup: finding a table's rows from a condition that names them.
//!
//! Each conjunct of the condition that equates columns with values from outside the table is a
//! [`Term`]. Terms that cover the primary key give a list of keys. Failing that, terms that cover
//! the distribution columns give a filter for a few slices.
//!
//! The rows that are fetched always include all those that satisfy the condition. Every conjunct
//! that the lookup does not enforce exactly is a residual condition, which is evaluated on them
//! afterwards.

use std::sync::Arc;

use foldhash::HashSet;
use understudy_binder::{RelationColumn, RowTable, assign_value};
use understudy_catalog::Table;
use understudy_catalog::error::{failed, unless_too_large};
use understudy_parser::ast::{self, BinaryOperator, Expr};
use understudy_rows::{Condition, FetchedBytes, Filter, Key, Row, Test, Value};
use understudy_syntax::build;
use understudy_transaction::{LockMode, Transaction};
use understudy_values::{Result, ResultColumn, SqlType, reserve};

use super::source::{Source, elements};
use crate::expression::{Arguments, CompiledExpression, Compiler, Tables, parameter_index};

/// Beyond these a query on the workers is cheaper, and holds less at the gateway.
const MAX_KEYS: usize = 50_000;
const MAX_BUCKETS: usize = 32;
const MAX_ROWS_PER_SLICE: usize = 4_000;

/// A compiled lookup. Each row that it returns holds the columns of the joined `VALUES` list or
/// `unnest` (the source), if there is one, and then the table's.
#[derive(Debug)]
pub struct Lookup {
    pub table: Arc<Table>,
    alias: String,
    source: Option<Source>,
    terms: Vec<Term>,
    pub has_whole_key: bool,
    residual_conditions: Vec<CompiledExpression>,
    /// Those of them that cannot be evaluated from a key alone, as they were written.
    pub conditions_on_rows: Vec<Expr>,
}

/// The keys that one run of a lookup asks for.
pub struct Wanted {
    /// The rows of the source, or one empty row if there is none.
    pub sources: Vec<Row>,
    /// For each key, the index of the source's row that it came from.
    pub origins: Vec<usize>,
    pub keys: Vec<Key>,
}

/// How the rows are fetched.
#[derive(Clone, Copy)]
pub enum Access {
    /// At the transaction's snapshot, without a lock.
    Read,
    Lock(LockMode),
}

/// `a = x`, `a IN (x, y)`, `(a, b) IN ((x, y), ..)`, `(a, b) IN (VALUES ..)` or `a = ANY (array)`.
#[derive(Debug)]
struct Term {
    positions: Vec<usize>,
    choices: Choices,
    /// Whether the values convert to the columns' types without rounding.
    is_exact: bool,
}

#[derive(Debug)]
enum Choices {
    /// Each choice has an expression for each position.
    Listed(Vec<Vec<CompiledExpression>>),
    Array(CompiledExpression),
    /// Each row is a choice.
    Values(Source),
}

impl Lookup {
    pub fn compile(
        compiler: &mut Compiler,
        (table, alias): (Arc<Table>, &str),
        source: Option<Source>,
        condition: Option<&Expr>,
    ) -> Result<Option<Lookup>> {
        let alias = alias.to_owned();
        let mut lookup = Lookup {
            table,
            alias,
            source,
            terms: Vec::new(),
            has_whole_key: false,
            residual_conditions: Vec::new(),
            conditions_on_rows: Vec::new(),
        };
        let parts = build::conjuncts(condition);
        let mut terms = Vec::new();
        for part in &parts {
            let term = lookup.term(compiler, part)?;
            // A parameter takes its type from its first use, which need not be in a term.
            if term.is_none() && build::has_parameter(*part) {
                compiler.condition(part, &lookup.tables())?;
            }
            terms.push(term);
        }
        let shape = lookup.table.shape.clone();
        let (mut chosen, covered) =
            choose(&terms, |term| term.positions.iter().all(|at| shape.key.contains(at)));
        lookup.has_whole_key = covered.len() == shape.key.len();
        if !lookup.has_whole_key {
            let covered;
            (chosen, covered) = choose(&terms, |term| term.positions.len() == 1);
            if lookup.source.is_some()
                || !shape.distribution.iter().all(|position| covered.contains(position))
            {
                return Ok(None);
            }
        }
        for (index, part) in parts.into_iter().enumerate() {
            let term = terms[index].take().filter(|_| chosen.contains(&index));
            if !term.as_ref().is_some_and(|term| term.is_exact) {
                let compiled = compiler.condition(part, &lookup.tables())?;
                if !lookup.needs_only_the_key(&compiled) {
                    lookup.conditions_on_rows.push(part.clone());
                }
                lookup.residual_conditions.push(compiled);
            }
            lookup.terms.extend(term);
        }
        // A key's value is compiled without the table, and would not see a variable's namesake.
        let is_used = |name: &str| compiler.binder.has_used_variable(name);
        let may_be_ambiguous =
            is_used(&lookup.alias) || lookup.table.columns.iter().any(|it| is_used(&it.name));
        Ok((!may_be_ambiguous).then_some(lookup))
    }

    pub fn tables(&self) -> Vec<RowTable<'_>> {
        self.source.iter().map(Source::table).chain([self.table.called(&self.alias)]).collect()
    }

    /// Where the table's columns start in a row that was found.
    pub fn offset(&self) -> usize {
        self.source.as_ref().map_or(0, |source| source.columns.len())
    }

    /// The position in the table of the column that `expr` names, if it is only that.
    pub fn column(&self, expr: &Expr) -> Option<usize> {
        let (qualifier, name) = build::column_reference(expr)?;
        let is_ours = match qualifier.len() {
            0 => self.source.iter().flat_map(|source| &source.columns).all(|it| it.name != name),
            1 | 2 => self.table.answers_to(&self.alias, &qualifier),
            // Only the binder can check the name of a database.
            _ => false,
        };
        self.table.find(&name).filter(|_| is_ours)
    }

    fn term(&self, compiler: &mut Compiler, part: &Expr) -> Result<Option<Term>> {
        let (columns, choices) = match part {
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
                if self.column(right).is_some() =>
            {
                (right, std::slice::from_ref(&**left))
            }
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
            | Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
                (left, std::slice::from_ref(&**right))
            }
            Expr::InList { expr, list, negated: false } => (expr, list.as_slice()),
            Expr::InSubquery { expr, subquery, negated: false } => {
                return self.term_of_values(compiler, expr, subquery);
            }
            _ => return Ok(None),
        };
        let positions: Option<Vec<_>> =
            members(columns).iter().map(|column| self.column(column)).collect();
        let Some(positions) = positions else { return Ok(None) };
        let is_array = matches!(part, Expr::AnyOp { .. });
        let (tables, mut is_exact, mut listed) = (self.tables(), true, Vec::new());
        for choice in choices {
            let mut expressions = Vec::new();
            for (value, &position) in members(choice).iter().zip(&positions) {
                let Some((compiled, exact)) =
                    self.comparand(compiler, &tables, value, position, is_array)?
                else {
                    return Ok(None);
                };
                is_exact &= exact;
                expressions.push(compiled);
            }
            if members(choice).len() != positions.len() {
                return Ok(None);
            }
            listed.push(expressions);
        }
        let choices = if is_array {
            Choices::Array(listed.remove(0).remove(0))
        } else {
            Choices::Listed(listed)
        };
        Ok(Some(Term { positions, choices, is_exact }))
    }

    /// The term is always exact, because a residual condition cannot hold a subquery.
    fn term_of_values(
        &self,
        compiler: &mut Compiler,
        columns: &Expr,
        values: &ast::Query,
    ) -> Result<Option<Term>> {
        let positions: Option<Vec<_>> = members(columns).iter().map(|it| self.column(it)).collect();
        let Some((positions, source)) = positions.zip(Source::of_values(compiler, values)?) else {
            return Ok(None);
        };
        let is_exact = |(&position, value): (&usize, &RelationColumn)| {
            let (from, column) = (value.sql_type, self.table.columns[position].sql_type);
            column.can_be_key() && (from == column || (from.is_integer() && column.is_integer()))
        };
        let is_exact = positions.len() == source.columns.len()
            && positions.iter().zip(&source.columns).all(is_exact);
        Ok(is_exact.then_some(Term { positions, choices: Choices::Values(source), is_exact }))
    }

    /// Compiles a value that the column at `position` is compared with. Returns `None` unless every
    /// row that equals the value holds exactly that value, converted to the column's type. The flag
    /// says whether every row that holds it is also equal, so that no residual condition is needed.
    fn comparand(
        &self,
        compiler: &mut Compiler,
        tables: &Tables,
        value: &Expr,
        position: usize,
        is_array: bool,
    ) -> Result<Option<(CompiledExpression, bool)>> {
        let column = self.table.columns[position].sql_type;
        let compared_as = if matches!(column, SqlType::Varchar(_)) {
            SqlType::Text
        } else {
            column.unconstrained()
        };
        let sql_type = if is_array { compared_as.array() } else { compared_as };
        let inferred = ResultColumn { name: self.table.columns[position].name.clone(), sql_type };
        if parameter_index(value).is_some() {
            compiler.binder.expression(value, &[], Some(&inferred))?;
        }
        let is_string = matches!(value, Expr::Value(literal)
            if matches!(literal.value, ast::Value::SingleQuotedString(_)));
        let compiled = compiler.compile(value, tables, is_string.then_some(&inferred))?;
        let Some(from) =
            (if is_array { compiled.sql_type.element() } else { Some(compiled.sql_type) })
        else {
            return Ok(None);
        };
        let readable = if is_array { 0 } else { self.offset() };
        if !column.can_be_key()
            || compiled.is_volatile()
            || compiled.columns().iter().any(|&read| read >= readable)
        {
            return Ok(None);
        }
        let is_exact_number = |sql_type: SqlType| sql_type.is_number() && !sql_type.is_float();
        let is_padded = |sql_type| matches!(sql_type, SqlType::Char(_));
        let exact = from == column || (from.is_integer() && column.is_integer());
        let converts = (is_exact_number(from) && is_exact_number(column))
            || (from.is_text() && column.is_text() && (is_padded(column) || !is_padded(from)));
        Ok((exact || converts).then_some((compiled, exact)))
    }

    /// Whether the rows that it finds depend only on which keys have one.
    pub fn depends_only_on_keys(&self) -> bool {
        self.has_whole_key && self.residual_conditions.is_empty()
    }

    fn needs_only_the_key(&self, condition: &CompiledExpression) -> bool {
        let is_known = |at: &usize| {
            at.checked_sub(self.offset()).is_none_or(|at| self.table.shape.key.contains(&at))
        };
        !condition.is_volatile() && condition.columns().iter().all(is_known)
    }

    /// The indexes of the wanted keys whose rows would be found, if they exist and meet the
    /// [`conditions_on_rows`](Self::conditions_on_rows). Each key is given once, for the first row
    /// of the source that matches it.
    pub fn matches(&self, wanted: &Wanted, arguments: Arguments) -> Result<Vec<usize>> {
        let (shape, mut matches) = (&self.table.shape, Vec::from_iter(0..wanted.keys.len()));
        let joined = |&index: &usize| {
            let value =
                |at| shape.key_value(&wanted.keys[index], at).map_or(Value::Null, Value::clone);
            let source = wanted.sources[wanted.origins[index]].iter().cloned();
            source.chain((0..shape.columns.len()).map(value)).collect()
        };
        for condition in self.residual_conditions.iter().filter(|it| self.needs_only_the_key(it)) {
            let rows: Vec<Row> = matches.iter().map(joined).collect();
            let mut outcomes = condition.values(&rows, arguments)?.into_iter();
            matches.retain(|_| outcomes.next() == Some(Value::Boolean(true)));
        }
        let mut seen = HashSet::default();
        matches.retain(|&index| seen.insert(&wanted.keys[index]));
        Ok(matches)
    }

    /// For a lookup that has the whole key: the rows of the source, and the keys that they give.
    /// Returns `None` if there are too many.
    pub fn wanted(&self, arguments: Arguments) -> Result<Option<Wanted>> {
        let source = self.source.as_ref();
        let sources = source.map(|source| source.rows_within(MAX_KEYS, arguments)).transpose()?;
        let Some(sources) = sources.unwrap_or_else(|| Some(vec![Row::new()])) else {
            return Ok(None);
        };
        let keys = self.keys(&sources, arguments)?;
        Ok(keys.map(|(origins, keys)| Wanted { sources, origins, keys }))
    }

    /// Locks or reads the rows of these keys, as [`run`](Self::run) does.
    pub async fn fetch(
        &self,
        transaction: &mut Transaction,
        access: Access,
        Wanted { sources, origins, keys }: Wanted,
        arguments: Arguments<'_>,
    ) -> Result<Option<Vec<Row>>> {
        let shape = &self.table.shape;
        let found = match access {
            Access::Lock(_) => transaction.lock(shape, &keys).await,
            Access::Read => transaction.get(shape, &keys).await,
        };
        let Some(found) = unless_too_large(found)? else { return Ok(None) };
        let joined = |(origin, row): (usize, Option<Row>)| {
            Some(sources[origin].iter().cloned().chain(row?).collect())
        };
        let mut rows = origins.into_iter().zip(found).filter_map(joined).collect();
        self.apply_residual_conditions(&mut rows, arguments)?;
        if rows.len() > 1 {
            let mut seen = HashSet::default();
            rows.retain(|row| seen.insert(shape.key_of(&row[self.offset()..])));
        }
        Ok(Some(rows))
    }

    /// Returns each row that satisfies the condition, once, however many rows of the source match
    /// it. Returns `None` if there are too many.
    pub async fn run(
        &self,
        transaction: &mut Transaction,
        access: Access,
        arguments: Arguments<'_>,
    ) -> Result<Option<Vec<Row>>> {
        let shape = &self.table.shape;
        if self.has_whole_key {
            let Some(wanted) = self.wanted(arguments)? else { return Ok(None) };
            return self.fetch(transaction, access, wanted, arguments).await;
        }
        let filter = self.filter(arguments)?;
        if filter.combinations(shape, &shape.distribution, MAX_BUCKETS).is_none() {
            return Ok(None);
        }
        if let Access::Lock(mode) = access {
            transaction.lock_where(shape, &filter, mode).await.map_err(failed)?;
        }
        let rows = transaction.scan(shape, &filter, MAX_ROWS_PER_SLICE).await.map_err(failed)?;
        let Some(mut rows) = rows else { return Ok(None) };
        self.apply_residual_conditions(&mut rows, arguments).map(|()| Some(rows))
    }

    fn apply_residual_conditions(&self, rows: &mut Vec<Row>, arguments: Arguments) -> Result<()> {
        self.residual_conditions.iter().try_for_each(|condition| condition.retain(rows, arguments))
    }

    /// Every key that the terms allow, and for each the index of the source's row that it came
    /// from.
    fn keys(
        &self,
        sources: &[Row],
        arguments: Arguments,
    ) -> Result<Option<(Vec<usize>, Vec<Key>)>> {
        let key = &self.table.shape.key;
        let mut keys: Vec<_> =
            (0..sources.len()).map(|origin| (origin, vec![Value::Null; key.len()])).collect();
        for term in &self.terms {
            let choices = term.evaluate(&self.table, sources, arguments)?;
            if keys.len().saturating_mul(choices.len()) > MAX_KEYS {
                return Ok(None);
            }
            let mut bytes = FetchedBytes::default();
            let slots: Vec<_> = term
                .positions
                .iter()
                .filter_map(|at| key.iter().position(|part| part == at))
                .collect();
            let mut extended = Vec::with_capacity(keys.len() * choices.len());
            for (origin, start) in keys {
                for (choice, mut key) in
                    choices.iter().zip(std::iter::repeat_n(start, choices.len()))
                {
                    slots
                        .iter()
                        .zip(choice)
                        .for_each(|(&slot, values)| key[slot] = values[origin].clone());
                    // Each key is sent to a worker, and its row is joined to a copy of the
                    // source's.
                    if bytes.add(&key).and_then(|()| bytes.add(&sources[origin])).is_err() {
                        return Ok(None);
                    }
                    if slots.iter().all(|&slot| !key[slot].is_null()) {
                        extended.push((origin, key));
                    }
                }
            }
            keys = extended;
        }
        Ok(Some(keys.into_iter().unzip()))
    }

    fn filter(&self, arguments: Arguments) -> Result<Filter> {
        let condition = |term: &Term| {
            let values = term
                .evaluate(&self.table, &[Row::new()], arguments)?
                .into_iter()
                .flatten()
                .flatten();
            Ok(Condition {
                column: self.table.shape.columns[term.positions[0]].id,
                test: Test::one_of(values.collect()),
            })
        };
        Ok(Filter { conditions: self.terms.iter().map(condition).collect::<Result<_>>()? })
    }

    pub fn explain(&self) -> String {
        let positions = self.terms.iter().flat_map(|term| &term.positions);
        let names: Vec<_> =
            positions.map(|&position| &*self.table.columns[position].name).collect();
        format!(
            "By {}: {}",
            if self.has_whole_key { "primary key" } else { "distribution" },
            names.join(", ")
        )
    }
}

impl Term {
    /// The term's values, indexed by choice, by column and by row of the source. A value that the
    /// column cannot hold becomes null, which no row equals.
    fn evaluate(
        &self,
        table: &Table,
        sources: &[Row],
        arguments: Arguments,
    ) -> Result<Vec<Vec<Vec<Value>>>> {
        let stored = |value, from: SqlType, position: usize| match table.columns[position].sql_type
        {
            to if to == from => value,
            to => assign_value(value, from, to, arguments.context).unwrap_or(Value::Null),
        };
        match &self.choices {
            Choices::Listed(choices) => {
                let column = |(compiled, &position): (&CompiledExpression, &usize)| {
                    let values = compiled.values(sources, arguments)?.into_iter();
                    Ok(values.map(|value| stored(value, compiled.sql_type, position)).collect())
                };
                choices
                    .iter()
                    .map(|choice| choice.iter().zip(&self.positions).map(column).collect())
                    .collect()
            }
            Choices::Values(values) => {
                let choice = |row: Row| {
                    let cells = row.into_iter().zip(&values.columns).zip(&self.positions);
                    let column = |((value, of), &position): ((_, &RelationColumn), _)| {
                        let value = stored(value, of.sql_type, position);
                        reserve(sources.len() * (size_of::<Value>() + value.heap_bytes()))?;
                        Ok(vec![value; sources.len()])
                    };
                    cells.map(column).collect()
                };
                values
                    .rows_within(usize::MAX, arguments)?
                    .into_iter()
                    .flatten()
                    .map(choice)
                    .collect()
            }
            Choices::Array(array) => {
                let from = array.sql_type.element().unwrap_or(array.sql_type);
                let choice = |value| {
                    let value = stored(value, from, self.positions[0]);
                    reserve(sources.len() * (size_of::<Value>() + value.heap_bytes()))?;
                    Ok(vec![vec![value; sources.len()]])
                };
                elements(array, arguments)?.into_iter().map(choice).collect()
            }
        }
    }
}

/// The indexes of the first suitable terms that share no column, and the columns that they cover.
fn choose(terms: &[Option<Term>], suits: impl Fn(&Term) -> bool) -> (Vec<usize>, Vec<usize>) {
    let (mut chosen, mut covered) = (Vec::new(), Vec::new());
    for (index, term) in terms.iter().enumerate() {
        let Some(term) = term.as_ref().filter(|term| suits(term)) else { continue };
        let is_new = |(at, position): (usize, &usize)| {
            !covered.contains(position) && !term.positions[..at].contains(position)
        };
        if term.positions.iter().enumerate().all(is_new) {
            covered.extend(&term.positions);
            chosen.push(index);
        }
    }
    (chosen, covered)
}

fn members(expr: &Expr) -> &[Expr] {
    match build::unnested(expr) {
        Expr::Tuple(members) => members,
        single => std::slice::from_ref(single),
    }
}
