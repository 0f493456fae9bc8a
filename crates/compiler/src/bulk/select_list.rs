//! The query that a change becomes, once its join and its arms are known.
//!
//! It selects the old row, the number of its arm, and each arm's new values, which are computed
//! only for its own rows.

use std::ops::ControlFlow;
use std::sync::Arc;

use understudy_binder::{RelationColumn, RowTable, without_table};
use understudy_catalog::Table;
use understudy_parser::ast::{self, BinaryOperator, Expr, SelectItem};
use understudy_parser::name_parts;
use understudy_parser::walk;
use understudy_syntax::{Action, Arm, Change, Effect, Privileges, build};
use understudy_values::{Result, ResultColumn, SqlError, SqlType, identifier};

use super::conflicts::{Conflicts, KeyColumn};
use super::layout::{Lowered, RepeatedKey, Selected, SelectedArm};
use super::own_numbers::with_numbers_carried;
use super::returning::Returning;
use super::upserts::{EXCLUDED, IS_FIRST, ORDINAL, may_vacate, sets_once};
use crate::expression::Compiler;
use crate::scope::{Guard, Scope};
use crate::targets::{self, Arbiter, RowPattern};

/// What `RETURNING` calls the columns that it takes from other tables than the target.
const CARRIED: &str = "carried columns";

/// A change as a join and its arms.
pub struct Lowering<'c> {
    pub change: &'c Change,
    pub guard: Option<Arc<Guard>>,
    pub table: Arc<Table>,
    pub from: Vec<ast::TableWithJoins>,
    pub condition: Option<Expr>,
    pub arms: Vec<Arm>,
    pub repeated_key: RepeatedKey,
    /// The unique indexes under which the proposed rows must be compared with each other.
    pub arbiters: Vec<Arbiter>,
    /// See [`Lowered::kept_arbiters`].
    pub kept_arbiters: Vec<Arbiter>,
    pub is_source_ordered: bool,
}

/// The query's list, and the column that each item is assigned to.
#[derive(Default)]
struct List {
    items: Vec<Expr>,
    targets: Vec<Option<ResultColumn>>,
}

impl List {
    fn push(&mut self, item: Expr, target: Option<ResultColumn>) -> usize {
        self.items.push(item);
        self.targets.push(target);
        self.items.len() - 1
    }

    /// Has the query fail if a reference to the target's column could also mean another table's.
    /// `RETURNING` cannot tell, since it is bound without them.
    fn check(&mut self, column: Expr) {
        self.push(build::is_not_null(column), None);
    }
}

impl Lowering<'_> {
    pub fn finish(self, compiler: &mut Compiler) -> Result<Lowered> {
        let (table, alias, mut list) = (&self.table, &self.change.alias, List::default());
        for position in 0..table.columns.len() {
            list.push(self.target_column(position), None);
        }
        for arm in &self.arms {
            self.check_assigned_columns(compiler.scope, &arm.effect)?;
        }
        let arm_number = self.arm_number();
        let arms = (self.arms.iter().enumerate())
            .map(|(number, arm)| {
                self.select_arm(arm, arm_number.as_ref().map(|chosen| (chosen, number)), &mut list)
            })
            .collect::<Result<_>>()?;
        let arm_number = arm_number.map(|number| list.push(number, None));
        let conflicts = self.select_conflicts(&mut list)?;
        let first_carried = list.items.len();
        let returning = super::stars::written_out(compiler, self.change, table)?;
        let returning = returning.iter().map(|item| self.carry(item, first_carried, &mut list));
        let returning: Vec<_> = returning.collect::<Result<_>>()?;
        let carried_ordinal = (self.is_source_ordered && !returning.is_empty())
            .then(|| list.push(build::hidden_column(EXCLUDED, ORDINAL), None) - first_carried);

        let query = build::select(list.items, self.from, self.condition);
        let mut planned = compiler.binder.assignments(self.change.verb(), &query, &list.targets)?;
        if sets_once(table, &self.arms[0], &self.arbiters) {
            planned.plan = with_numbers_carried(planned.plan)?;
        }
        let carried = planned.columns[first_carried..].iter().enumerate();
        let carried: Vec<_> =
            carried.map(|(index, column)| hidden(index.to_string(), column.sql_type)).collect();
        let tables = [table.called(alias), RowTable::aliased(CARRIED, &carried)];
        let returning = Returning::bind(compiler, &returning, &tables)?;
        let plan = match &conflicts {
            Some(conflicts) => conflicts.with_comparable_keys(planned)?,
            None => planned.plan,
        };
        let selected = Selected {
            plan,
            arms,
            arm_number,
            first_carried,
            carried_ordinal,
            conflicts,
            kept_arbiters: self.kept_arbiters,
            guard: self.guard.filter(|guard| guard.has_policies()),
        };
        Lowered::changing(compiler, self.table, selected, self.repeated_key, returning)
    }

    fn check_assigned_columns(&self, scope: &Scope, effect: &Effect) -> Result<()> {
        match (effect, &self.change.action) {
            (Effect::Update(written), _) => {
                let assigned = targets::assigned(&self.table, written)?.into_iter();
                scope.may_assign(&self.table, Privileges::UPDATE, assigned.map(|(at, _)| at))
            }
            // The columns of an `INSERT` are checked with its proposed rows.
            (Effect::Insert { columns, values }, Action::Merge { .. }) => {
                let given = RowPattern::new(&self.table, columns, values.len())?.given;
                scope.may_assign(&self.table, Privileges::INSERT, given)
            }
            _ => Ok(()),
        }
    }

    /// It has the table's schema where it can, since a joined table may have the same name.
    fn target_column(&self, position: usize) -> Expr {
        if self.guard.is_some() {
            return build::hidden_column(&self.change.alias, &self.table.columns[position].name);
        }
        let mut column = self.table.column_at(&self.change.alias, position);
        let schema = self.table.called(&self.change.alias).schema;
        if let (Expr::CompoundIdentifier(parts), Some(schema)) = (&mut column, schema) {
            parts.insert(0, build::ident(schema));
        }
        column
    }

    /// Selects what is needed to find the proposed rows that conflict with each other.
    fn select_conflicts(&self, list: &mut List) -> Result<Option<Conflicts>> {
        if self.arbiters.is_empty() {
            return Ok(None);
        }
        let ordinal = list.push(build::hidden_column(EXCLUDED, ORDINAL), None);
        let may_vacate = may_vacate(&self.table, &self.arms[0], &self.arbiters);
        let mut conflicts = Conflicts {
            arbiters: Vec::new(),
            ordinal,
            are_ordered: self.is_source_ordered,
            vacated: if may_vacate { self.arbiters.clone() } else { Vec::new() },
        };
        for arbiter in &self.arbiters {
            let select = |(part, nulls_are_distinct)| KeyColumn {
                position: list.push(part, None),
                nulls_are_distinct,
            };
            conflicts
                .arbiters
                .push(arbiter.key(&self.table, EXCLUDED)?.into_iter().map(select).collect());
        }
        Ok(Some(conflicts))
    }

    /// Null for a row that no arm takes. Not needed where one arm takes all.
    fn arm_number(&self) -> Option<Expr> {
        // The policies test a `MERGE`'s old rows by their arms.
        let is_tested = self.guard.is_some() && matches!(self.change.action, Action::Merge { .. });
        if let [Arm { matched: true, condition: None, effect }] = &self.arms[..]
            && matches!(effect, Effect::Update(_) | Effect::Delete)
            && !is_tested
        {
            return None;
        }
        let never_null = *self.table.shape.key.last().expect("a key has columns");
        let key_column = Box::new(self.target_column(never_null));
        let branch = |(number, arm): (usize, &Arm)| {
            let side = if arm.matched {
                Expr::IsNotNull(key_column.clone())
            } else {
                Expr::IsNull(key_column.clone())
            };
            let applies = match arm.condition.clone() {
                Some(condition) => build::case([(side, self.as_seen_by(arm, condition))]),
                None => side,
            };
            (applies, build::number(number))
        };
        // Each of the arms' values asks for it again.
        Some(understudy_binder::computed_once(build::case(
            self.arms.iter().enumerate().map(branch),
        )))
    }

    /// An arm for rows with no match cannot see the target.
    fn as_seen_by(&self, arm: &Arm, expr: Expr) -> Expr {
        let is_literal = matches!(build::unnested(&expr), Expr::Value(_));
        if arm.matched || is_literal { expr } else { without_table(&self.change.alias, expr) }
    }

    fn select_arm(
        &self,
        arm: &Arm,
        number: Option<(&Expr, usize)>,
        list: &mut List,
    ) -> Result<SelectedArm> {
        let table = &self.table;
        let is_first =
            sets_once(table, arm, &self.arbiters).then(|| build::hidden_column(EXCLUDED, IS_FIRST));
        let mut select = |(position, value): (usize, Expr)| {
            // Each value gets a copy of all the arms' conditions.
            understudy_values::checkpoint()?;
            // A literal or parameter must stay bare to take the column's type. Even a column can
            // fail to convert, but an upsert's proposed row has been converted already.
            let is_proposed = !arm.matched && matches!(self.change.action, Action::Insert { .. });
            let is_bare = is_proposed || matches!(build::unnested(&value), Expr::Value(_));
            let guarded = match number.filter(|_| !is_bare) {
                Some((chosen, number)) => {
                    let is_chosen =
                        build::binary(chosen.clone(), BinaryOperator::Eq, build::number(number));
                    let applies = build::all([is_chosen].into_iter().chain(is_first.clone()));
                    build::case([(applies.expect("there is a test"), self.as_seen_by(arm, value))])
                }
                None => value,
            };
            Ok((position, list.push(guarded, Some(table.target(position)))))
        };
        Ok(match &arm.effect {
            Effect::Nothing => SelectedArm::Nothing,
            Effect::Delete => SelectedArm::Delete,
            Effect::Update(written) => {
                // PostgreSQL computes the values in the table's order, which a sequence can show.
                let mut assigned = targets::assigned(table, written)?;
                assigned.sort_by_key(|&(position, _)| position);
                SelectedArm::Update(assigned.into_iter().map(select).collect::<Result<_>>()?)
            }
            Effect::Insert { columns, values } => {
                let pattern = RowPattern::new(table, columns, values.len())?;
                let row = pattern.complete(values)?.cloned().enumerate();
                SelectedArm::Insert(
                    row.filter(|(position, _)| Some(*position) != table.row_id())
                        .map(&mut select)
                        .collect::<Result<_>>()?,
                )
            }
        })
    }

    /// `RETURNING` sees the new row, so it is computed after the query. This adds to the query's
    /// list the columns that an item takes from the other tables, and makes the item take them from
    /// there.
    fn carry(
        &self,
        item: &SelectItem,
        first_carried: usize,
        list: &mut List,
    ) -> Result<SelectItem> {
        let has_others = match &self.change.action {
            Action::Insert { .. } => false,
            Action::Search { from, .. } => !from.is_empty(),
            Action::Merge { .. } => true,
        };
        let (mut expr, alias) = match item.clone() {
            item if !has_others => return Ok(item),
            SelectItem::UnnamedExpr(expr) => {
                (expr.clone(), build::ident(&understudy_binder::column_name(&expr)))
            }
            SelectItem::ExprWithAlias { expr, alias } => (expr, alias),
            SelectItem::QualifiedWildcard(
                ast::SelectItemQualifiedWildcardKind::ObjectName(name),
                _,
            ) if self.is_target(&name_parts(&name)) => {
                self.check_row(&name_parts(&name), list)?;
                return Ok(item.clone());
            }
            _ => return Err(SqlError::unsupported("RETURNING all the columns of a joined table")),
        };
        if has_subquery(&expr) {
            return Err(SqlError::unsupported("a subquery here"));
        }
        whole_rows_in(&expr).iter().try_for_each(|table| self.check_row(table, list))?;
        let _ = walk::visit_expressions_mut(&mut expr, |part| {
            let is_other = match &*part {
                Expr::Identifier(name) => self.table.find(&identifier(name)).is_none(),
                Expr::CompoundIdentifier(parts) => !self
                    .is_target(&Vec::from_iter(parts[..parts.len() - 1].iter().map(identifier))),
                _ => return ControlFlow::<()>::Continue(()),
            };
            if is_other {
                let position = list.push(part.clone(), None) - first_carried;
                *part = build::hidden_column(CARRIED, &position.to_string());
            } else {
                list.check(part.clone());
            }
            ControlFlow::Continue(())
        });
        Ok(SelectItem::ExprWithAlias { expr, alias })
    }

    /// Fails unless this can only be the target's whole row, since only columns are carried.
    fn check_row(&self, table: &[String], list: &mut List) -> Result<()> {
        if !self.is_target(table) {
            return Err(SqlError::unsupported("RETURNING the whole row of a joined table"));
        }
        let visible = self.table.columns.iter().find(|column| !column.hidden);
        visible.iter().for_each(|column| list.check(build::qualified_column(table, &column.name)));
        Ok(())
    }

    /// Whether a column's qualifier names the table that is changed.
    fn is_target(&self, qualifier: &[String]) -> bool {
        self.table.answers_to(&self.change.alias, qualifier)
    }
}

pub fn hidden(name: String, sql_type: SqlType) -> RelationColumn {
    RelationColumn { name, sql_type, hidden: true, precision: None }
}

fn has_subquery(expr: &Expr) -> bool {
    struct Finder;
    impl ast::Visitor for Finder {
        type Break = ();

        fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
            ControlFlow::Break(())
        }
    }
    walk::visit(expr, &mut Finder).is_break()
}

/// The qualifier of each `t.*` in an expression.
fn whole_rows_in(expr: &Expr) -> Vec<Vec<String>> {
    use ast::{FunctionArg::Unnamed, FunctionArgExpr::QualifiedWildcard};
    let mut found = Vec::new();
    let _ = walk::visit_expressions(expr, |part| {
        match part {
            Expr::QualifiedWildcard(name, _) => found.push(name_parts(name)),
            Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) => found
                .extend(list.args.iter().filter_map(|argument| match argument {
                    Unnamed(QualifiedWildcard(name)) => Some(name_parts(name)),
                    _ => None,
                })),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    found
}
