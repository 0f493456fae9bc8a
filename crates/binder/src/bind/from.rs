//! The `FROM` clause: tables, views, derived tables and joins, and the names that they bring into
//! scope.

use datafusion::common::{ScalarValue, TableReference};
use datafusion::logical_expr::{
    Expr, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, cast, lit,
};
use understudy_functions::{Effects, has_effect, is_built_in};
use understudy_parser::ast::{self, JoinConstraint, JoinOperator, TableFactor};
use understudy_rewrite::nodes::{self, named};
use understudy_rewrite::{Apply, Runs, Shared, Subplan};
use understudy_values::{Result, SqlError, SqlState, identifier};

use super::catalog::KnownRelation;
use super::decorrelate::{can_graft, correlated, is_correlated, localized};
use super::narrowing::with_narrow_domains;
use super::query::{Rows, check_column_count, refuse};
use super::scope::{Clause, Scope, ScopeColumn};
use super::subplans::{Usage, has_endless_recursion};
use super::table_names::Unaliased;
use super::{Binder, Relation};

const MAX_JOINED_TABLES: usize = 100;

pub type Source = (LogicalPlan, Scope);

impl Binder<'_> {
    pub(super) fn from(&mut self, items: &[ast::TableWithJoins]) -> Result<Source> {
        if items.iter().map(|item| item.joins.len() + 1).sum::<usize>() > MAX_JOINED_TABLES {
            return Err(understudy_values::error::too_deep());
        }
        let Some((first, later)) = items.split_first() else {
            return Ok((nodes::one_row(), Scope::default()));
        };
        let mut source = self.joined_tables(first, &Scope::default())?;
        for item in later {
            let right = self.joined_tables(item, &source.1)?;
            source = self.join(source, right, JoinType::Inner, &JoinConstraint::None)?;
        }
        Ok(source)
    }

    /// `earlier` holds the names that a lateral item may use.
    #[recursive::recursive]
    pub(super) fn joined_tables(
        &mut self,
        item: &ast::TableWithJoins,
        earlier: &Scope,
    ) -> Result<Source> {
        let mut source = self.table(&item.relation, earlier)?;
        for join in &item.joins {
            let (kind, constraint) = match &join.join_operator {
                JoinOperator::CrossJoin(JoinConstraint::None) => (JoinType::Inner, None),
                JoinOperator::Join(on) | JoinOperator::Inner(on) => (JoinType::Inner, Some(on)),
                JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (JoinType::Left, Some(on)),
                JoinOperator::Right(on) | JoinOperator::RightOuter(on) => {
                    (JoinType::Right, Some(on))
                }
                JoinOperator::FullOuter(on) => (JoinType::Full, Some(on)),
                _ => return Err(SqlError::unsupported(join.to_string().trim())),
            };
            if constraint == Some(&JoinConstraint::None) {
                return Err(SqlError::syntax("syntax error: JOIN needs ON or USING"));
            }
            let right = match &join.relation {
                plain @ TableFactor::Table { args: None, .. } => self.table(plain, earlier)?,
                other => self.table(other, &earlier.clone().beside(source.1.clone())?)?,
            };
            source = self.join(source, right, kind, constraint.unwrap_or(&JoinConstraint::None))?;
        }
        Ok(source)
    }

    fn table(&mut self, factor: &TableFactor, earlier: &Scope) -> Result<Source> {
        let mut function = |name: &ast::ObjectName,
                            arguments: Vec<&ast::Expr>,
                            with_ordinality,
                            alias: &Option<ast::TableAlias>| {
            let bind = |binder: &mut Self| {
                binder.table_function(name, &arguments, with_ordinality, alias.as_ref())
            };
            let ((plan, mut scope), _) = self.within(earlier.clone(), Clause::Results, bind)?;
            let plan = kept_if_volatile(plan)?;
            if let [only] = &scope.columns[..]
                && !super::json::makes_records(&super::calls::function_name(name))
            {
                scope.lone_values.push(only.column.clone());
            }
            Ok::<_, SqlError>((plan, scope))
        };
        let (source, alias) = match factor {
            TableFactor::Table {
                name,
                alias,
                args: Some(ast::TableFunctionArgs { args, settings: None }),
                version: None,
                with_ordinality,
                ..
            }
            | TableFactor::Function { name, alias, args, with_ordinality, .. } => {
                let arguments = args.iter().map(super::calls::unnamed).collect::<Result<_>>()?;
                (function(name, arguments, *with_ordinality, alias)?, alias)
            }
            TableFactor::UNNEST {
                alias, array_exprs, with_offset: false, with_ordinality, ..
            } => (
                function(
                    &vec![ast::Ident::new("unnest")].into(),
                    array_exprs.iter().collect(),
                    *with_ordinality,
                    alias,
                )?,
                alias,
            ),
            TableFactor::Table {
                name,
                alias,
                args: None,
                with_hints,
                version: version @ (None | Some(ast::TableVersion::ForSystemTimeAsOf(_))),
                with_ordinality: false,
                partitions,
                sample,
                ..
            } => {
                refuse(&[(!with_hints.is_empty() || !partitions.is_empty(), "a hint on a table")])?;
                let time = match version {
                    Some(ast::TableVersion::ForSystemTimeAsOf(time)) => Some(self.moment(time)?),
                    _ => None,
                };
                let is_locked = self.calls.is_empty() && self.locked_tables.include(name);
                let (plan, scope) = self
                    .named_table(&understudy_parser::name_parts(name), time, is_locked)
                    .map_err(|error| {
                        error.written_as(name.0.iter().filter_map(|part| part.as_ident()))
                    })?;
                (
                    (
                        sample.iter().try_fold(plan, |plan, sample| self.sample(plan, sample))?,
                        scope,
                    ),
                    alias,
                )
            }
            TableFactor::Derived { subquery, alias: alias @ Some(_), sample, .. }
                if let Some((plan, scope)) = self.former_columns(subquery)? =>
            {
                let plan =
                    sample.iter().try_fold(plan, |plan, sample| self.sample(plan, sample))?;
                ((plan, scope), alias)
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let visible = if *lateral { earlier.clone() } else { Scope::default() };
                let (rows, _) = self.within(visible, Clause::Results, |binder| {
                    binder.rows_of_query(subquery, &[])
                })?;
                (self.derived(rows, None)?, alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let (plan, mut scope) = self.joined_tables(table_with_joins, earlier)?;
                // Unlike a table's row, that of a join is fixed when its query is written.
                if alias.is_some() {
                    scope.names_in_rows.clear();
                    scope.unaliased.clear();
                }
                ((plan, scope), alias)
            }
            other => return Err(SqlError::unsupported(format!("{other} in FROM"))),
        };
        let makes_records = matches!(factor, TableFactor::Table {
            name, ..
        } | TableFactor::Function {
            name, ..
        }
            if super::json::makes_records(&super::calls::function_name(name)));
        let has_types =
            alias.iter().flat_map(|alias| &alias.columns).any(|column| column.data_type.is_some());
        refuse(&[(has_types && !makes_records, "a column definition list")])?;
        alias
            .as_ref()
            .map_or(Ok(source.1.clone()), |alias| aliased(source.1, alias))
            .map(|scope| (source.0, scope))
    }

    pub(super) fn derived(&mut self, rows: Rows, name: Option<&str>) -> Result<Source> {
        let rows = self.projected(rows)?;
        let scope = rows.scope(name);
        Ok((super::volatility::with_all_effects_kept(rows.plan)?, scope))
    }

    /// The time of an `AS OF`, which is one for the whole statement and so sees no outer query.
    pub(super) fn moment(&mut self, time: &ast::Expr) -> Result<Expr> {
        // The time is looked up by the clock that dates the commits, so that must tell the present.
        let (offset, own) = (self.catalog.session().history_clock_offset()?, self.context);
        let literal_context = self.literal_context;
        (self.context.now, self.context.statement_start) =
            (own.now + offset, own.statement_start + offset);
        if literal_context.now == own.now {
            self.literal_context.now = self.context.now;
        }
        let outer = std::mem::take(&mut self.scopes);
        let bound = self.within(Scope::default(), Clause::SingleRow, |binder| binder.bind(time));
        self.scopes = outer;
        let time =
            bound.and_then(|bound| self.coerce(bound.0, understudy_values::SqlType::TimestampTz));
        (self.context, self.literal_context) = (own, literal_context);
        let time = nodes::replace(time?.expr, |part| {
            let reads_clock = matches!(part, Expr::ScalarFunction(call)
                if is_built_in(call.name()) && call.name().starts_with("clock_timestamp"));
            Ok(reads_clock.then(|| {
                let now = understudy_values::clock::now() + offset;
                lit(ScalarValue::TimestampMicrosecond(Some(now), Some("+00:00".into())))
            }))
        })?;
        // It is computed whenever the query is bound, which is not only when somebody runs it.
        let is_column =
            |part: &Expr| matches!(part, Expr::Column(_) | Expr::OuterReferenceColumn(..));
        refuse(&[
            (nodes::contains(&time, has_effect), "a function with an effect in the time of AS OF"),
            (nodes::contains(&time, is_column), "a column in the time of AS OF"),
        ])?;
        Ok(time)
    }

    fn named_table(
        &mut self,
        name: &[String],
        time: Option<Expr>,
        is_locked: bool,
    ) -> Result<Source> {
        if let [bare] = name
            && let Some(rows) = self.common_table(bare)?
        {
            refuse(&[(time.is_some(), "FOR SYSTEM_TIME on a WITH query")])?;
            let scope = rows.scope(Some(bare));
            return Ok((rows.plan, scope));
        }
        let missing = || match name.join(".") {
            name if understudy_values::postgres_names::has_relation(&name) => {
                SqlError::unsupported(format!("the system catalog {name}"))
            }
            name if super::calls::is_called_without_parentheses(&name) => {
                SqlError::unsupported(format!("{name} in FROM"))
            }
            _ => SqlError::no_relation(name, &self.catalog.relations_beside(name)),
        };
        let table = name.last().map_or("", String::as_str);
        let KnownRelation { relation, new_names, dropped } =
            self.find_relation(name, time.as_ref(), is_locked)?.ok_or_else(missing)?;
        let (plan, mut scope) = self.relation(relation, table)?;
        scope.unaliased.push(Unaliased {
            label: table.to_owned(),
            written: name.to_vec(),
            has_own_alias: false,
        });
        for (position, name) in new_names {
            scope.names_in_rows.insert(scope.columns[position].column.clone(), name);
        }
        for (place, name) in dropped {
            let mut listed = (0..scope.columns.len()).filter(|&at| scope.columns[at].is_listed());
            let at = listed.nth(place).unwrap_or(scope.columns.len());
            scope.columns.insert(at, ScopeColumn::dropped(table, self.fresh(&name), name));
        }
        Ok((plan, scope))
    }

    fn find_relation(
        &self,
        name: &[String],
        time: Option<&Expr>,
        is_locked: bool,
    ) -> Result<Option<KnownRelation>> {
        if let Some(call) = self.calls.last()
            && let Some(known) = self.catalog.relation_known_to(call.oid, name, time)?
        {
            return Ok(Some(known));
        }
        let found = match time {
            Some(time) => self.catalog.relation_as_of(name, time)?,
            None if is_locked => self.catalog.relation_to_lock(name)?,
            None => self.catalog.relation(name)?,
        };
        let Some(relation) = found else { return Ok(None) };
        let new_names = self.catalog.new_column_names(name)?;
        Ok(Some(KnownRelation {
            relation,
            new_names,
            dropped: self.catalog.dropped_columns(name)?,
        }))
    }

    pub(super) fn relation(&mut self, relation: Relation, name: &str) -> Result<Source> {
        let (source, columns, primary_key) = match relation {
            Relation::Table { source, columns, primary_key } => (source, columns, primary_key),
            Relation::Restricted { whole, denied, error } => {
                let (plan, mut scope) = self.relation(*whole, name)?;
                denied.into_iter().for_each(|at| scope.columns[at].denied = Some(error.clone()));
                return Ok((plan, scope));
            }
            Relation::View { query, column_names } => {
                let (tables, scopes) =
                    (std::mem::take(&mut self.common_tables), std::mem::take(&mut self.scopes));
                let mentions = self.table_mentions.take();
                let rows = self.rows_of_query(&query, &[]);
                (self.common_tables, self.scopes, self.table_mentions) = (tables, scopes, mentions);
                return self.derived(rows?.renamed(name, column_names.into_iter())?, Some(name));
            }
        };
        let mut qualifier = name.to_owned();
        if !self.qualifiers.insert(qualifier.clone()) {
            qualifier = self.fresh(name).name;
        }
        let plan =
            LogicalPlanBuilder::scan(TableReference::bare(qualifier), source, None)?.build()?;
        let (mut scope, mut converted) = (Scope::default(), Vec::new());
        for ((stored, mut column), field) in
            columns.iter().zip(plan.schema().columns()).zip(plan.schema().fields())
        {
            if *field.data_type() != stored.sql_type.arrow() {
                let held = std::mem::replace(&mut column, self.fresh(&stored.name));
                let value = match *field.data_type() == stored.sql_type.packed().arrow() {
                    true => understudy_functions::unpacked(Expr::Column(held), stored.sql_type),
                    false => cast(Expr::Column(held), stored.sql_type.arrow()),
                };
                converted.push(named(value, &column));
            }
            scope.columns.push(ScopeColumn::stored(name, stored, column));
        }
        if !primary_key.is_empty() {
            let all: Vec<_> = scope.columns.iter().map(|known| known.column.clone()).collect();
            scope
                .keys
                .push((primary_key.iter().map(|&position| all[position].clone()).collect(), all));
        }
        Ok((nodes::extend(plan, converted)?, scope))
    }

    fn join(
        &mut self,
        mut left: Source,
        mut right: Source,
        kind: JoinType,
        constraint: &JoinConstraint,
    ) -> Result<Source> {
        self.refuse_repeated_table(&left.1, &right.1)?;
        self.note_lateral_order(&mut left, &mut right, kind)?;
        if matches!(kind, JoinType::Right | JoinType::Full) {
            left = self.with_witnesses(left)?;
        }
        if matches!(kind, JoinType::Left | JoinType::Full) {
            right = self.with_witnesses(right)?;
        }
        let ((left, mut ours), (right, mut theirs)) = (left, right);
        let shared: Vec<String> = match constraint {
            JoinConstraint::Using(names) => {
                names.iter().map(|name| understudy_parser::name_parts(name).join(".")).collect()
            }
            JoinConstraint::Natural => {
                let visible = |scope: &Scope| -> Vec<String> {
                    scope
                        .columns
                        .iter()
                        .filter(|known| known.is_listed() && !known.merged)
                        .map(|known| known.name.clone())
                        .collect()
                };
                visible(&ours).into_iter().filter(|name| visible(&theirs).contains(name)).collect()
            }
            _ => Vec::new(),
        };
        let (mut conditions, mut merged, mut computed) = (Vec::new(), Vec::new(), Vec::new());
        let mut converted = Vec::new();
        for name in &shared {
            let (first, second) =
                (using_column(&ours, name, "left")?, using_column(&theirs, name, "right")?);
            self.use_column(first).and(self.use_column(second))?;
            let (values, sql_type) =
                self.unify(vec![first.value(), second.value()], "JOIN/USING")?;
            conditions.push(self.compare(first.value(), Operator::Eq, second.value())?);
            let [ours, theirs] = <[Expr; 2]>::try_from(values).expect("two were given");
            let value = match kind {
                JoinType::Full => nodes::coalesce(ours, theirs),
                JoinType::Right => theirs,
                _ => ours,
            };
            let column = value.try_as_col().cloned().unwrap_or_else(|| {
                let column = self.fresh(name);
                let sources = value.column_refs().into_iter().cloned().collect();
                converted.push((sources, vec![column.clone()]));
                computed.push(named(value, &column));
                column
            });
            let declared = first.declared && first.sql_type == second.sql_type;
            let precision = first.precision.filter(|_| first.precision == second.precision);
            merged.push(ScopeColumn {
                table: None,
                column,
                sql_type,
                declared,
                precision,
                ..first.clone()
            });
        }
        if matches!(kind, JoinType::Right | JoinType::Full) {
            ours.pad();
        }
        if matches!(kind, JoinType::Left | JoinType::Full) {
            theirs.pad();
        }
        let mut scope = ours.beside(theirs)?;
        scope.columns.iter_mut().for_each(|known| known.merged |= shared.contains(&known.name));
        scope.columns.splice(0..0, merged);
        scope.converted.extend(converted);
        if let JoinConstraint::On(condition) = constraint {
            let bound;
            (bound, scope) = self.within(scope, Clause::Results, |binder| {
                binder.row_condition(condition, "JOIN/ON")
            })?;
            conditions.push(bound);
        }
        Ok((nodes::extend(self.join_plans(left, right, kind, conditions)?, computed)?, scope))
    }

    fn join_plans(
        &mut self,
        mut left: LogicalPlan,
        mut right: LogicalPlan,
        kind: JoinType,
        mut conditions: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let lateral = is_correlated(&right, left.schema());
        if lateral && !matches!(kind, JoinType::Inner | JoinType::Left) {
            return Err(SqlState::INVALID_COLUMN_REFERENCE
                .error("a lateral item must be joined by INNER or LEFT JOIN"));
        }
        // A row that fails a test of its own side is dropped, unless the join keeps that side.
        let condition = nodes::all(conditions.clone());
        if matches!(kind, JoinType::Inner | JoinType::Right) {
            left = with_narrow_domains(left, &condition)?;
        }
        if matches!(kind, JoinType::Inner | JoinType::Left) {
            right = with_narrow_domains(right, &condition)?;
        }
        let has_subquery = conditions.iter().any(understudy_rewrite::markers::has_subquery);
        let is_applied = lateral && !(kind == JoinType::Inner && can_graft(&right)) && {
            let outer = (&**left.schema(), Effects::of_plan(&left).meets(self.statement));
            has_endless_recursion(&left, self.is_read_in_part)
                || self.runs_over(&mut right, outer, Usage::Joined)?.is_some()
        };
        if is_applied {
            if kind == JoinType::Left {
                let columns = nodes::columns_of(&right);
                let condition =
                    correlated(nodes::all(std::mem::take(&mut conditions)), left.schema())?;
                right = nodes::project(self.restrict(right, condition)?, columns)?;
            }
            let call = localized(Subplan::call(right, Runs::EachTime, &[])?, left.schema())?;
            let rows = Apply::over(left, call, kind == JoinType::Left)?;
            return self.restrict(rows, nodes::all(conditions));
        }
        if kind == JoinType::Inner && (lateral || has_subquery) {
            let product = if lateral {
                self.join_laterally(left, right)?
            } else {
                nodes::join(left, right, kind, Vec::new())?
            };
            return if conditions.is_empty() {
                Ok(product)
            } else {
                self.restrict(product, nodes::all(conditions))
            };
        }
        if lateral {
            let correlation;
            (right, correlation) = self.decorrelate(right, &mut left)?;
            conditions.extend(correlation);
        }
        if has_subquery {
            (left, right) = self.join_subqueries_to_either(left, right, &mut conditions)?;
        }
        nodes::join(left, right, kind, conditions)
    }
}

/// For rows that PostgreSQL computes only once, even if the subquery around them is run again.
pub fn kept_if_volatile(plan: LogicalPlan) -> Result<LogicalPlan> {
    match Effects::of_plan(&plan).is_volatile && nodes::outer_references(&plan).is_empty() {
        true => Ok(Shared::keep_all(Shared::over(plan))?),
        false => Ok(plan),
    }
}

fn using_column<'s>(scope: &'s Scope, name: &str, side: &str) -> Result<&'s ScopeColumn> {
    let missing = || {
        SqlState::UNDEFINED_COLUMN.error(format!(
            "column \"{name}\" specified in USING clause does not exist in {side} table"
        ))
    };
    scope.find(None, name)?.ok_or_else(missing)
}

fn aliased(mut scope: Scope, alias: &ast::TableAlias) -> Result<Scope> {
    refuse(&[(alias.at.is_some(), "AT in an alias")])?;
    // A join's row is always there, and no hidden key of one of its tables speaks for it.
    if !std::mem::take(&mut scope.padded).is_empty() {
        scope.columns.retain(ScopeColumn::is_listed);
    }
    let table = identifier(&alias.name);
    scope.columns.retain(|known| !known.merged);
    scope.columns.iter_mut().for_each(|known| known.table = Some(table.clone()));
    let visible: Vec<&mut ScopeColumn> =
        scope.columns.iter_mut().filter(|known| known.is_listed()).collect();
    check_column_count(&table, visible.len(), alias.columns.len())?;
    let is_stored = !scope.unaliased.is_empty();
    scope.unaliased.retain(|it| it.label == table);
    scope.unaliased.iter_mut().for_each(|it| it.has_own_alias = true);
    for (known, column) in visible.into_iter().zip(&alias.columns) {
        let own_name = std::mem::replace(&mut known.name, identifier(&column.name));
        // The row of a table or view has that relation's type, and so its names.
        if is_stored {
            scope.names_in_rows.entry(known.column.clone()).or_insert(own_name);
        }
    }
    Ok(scope)
}
