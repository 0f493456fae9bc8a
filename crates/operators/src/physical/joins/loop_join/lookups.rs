//! What a join's condition says about where a row's matches can be.
//!
//! The condition is weakened to a disjunction of *lookups*, each a conjunction of terms that an
//! index can answer. The one premise is that every pair for which the condition is true passes all
//! the terms of some lookup. So a term may always be left out, and whatever is not understood is.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::JoinSide;
use datafusion::logical_expr::Operator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, IsNullExpr, Literal, lit};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::utils::JoinFilter;
use understudy_functions::quick_form;

use crate::physical::Expression;
use crate::physical::bounds::checked::without_checkpoint;

/// Enough for all the ways in which a comparison of five columns can be null.
const MAX_LOOKUPS: usize = 256;

/// The numbers of an operand of the left side, and of one of the right.
pub(super) type Pair = [usize; 2];

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Lookup {
    /// For each side, the operands that must be true.
    pub tests: [Vec<usize>; 2],
    pub equal: Vec<Pair>,
    /// The operand of this side is an array, which must hold the other.
    pub element: Option<(usize, Pair)>,
    pub bounds: Vec<Bound>,
}

impl Lookup {
    /// A single bound leaves about half of all pairs.
    pub fn is_selective(&self) -> bool {
        self.bounds.len() > 1 || Lookup { bounds: Vec::new(), ..self.clone() } != Lookup::default()
    }
}

/// Says that the left operand is at most the right one, or else at least that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Bound {
    pub operands: Pair,
    pub is_upper: bool,
}

#[derive(Debug)]
pub(super) struct Lookups {
    /// Expressions over the filter's columns, each of which uses those of only one side.
    pub operands: [Vec<Expression>; 2],
    pub all: Vec<Lookup>,
}

impl Lookups {
    pub fn of(filter: &JoinFilter) -> Lookups {
        let mut analysis = Analysis { filter, operands: Default::default() };
        let condition = without_checkpoint(filter.expression());
        let all = if is_volatile(condition) { any_pair() } else { analysis.if_true(condition) };
        let operands = if all == any_pair() { Default::default() } else { analysis.operands };
        Lookups { operands, all }
    }
}

fn any_pair() -> Vec<Lookup> {
    vec![Lookup::default()]
}

fn either(mut some: Vec<Lookup>, others: Vec<Lookup>) -> Vec<Lookup> {
    some.extend(others);
    if some.len() > MAX_LOOKUPS || some.contains(&Lookup::default()) { any_pair() } else { some }
}

fn both(some: &[Lookup], others: &[Lookup]) -> Vec<Lookup> {
    if some.len() * others.len() > MAX_LOOKUPS {
        return some.to_vec();
    }
    let merged = |one: &Lookup, other: &Lookup| Lookup {
        tests: [0, 1].map(|side| [&one.tests[side][..], &other.tests[side]].concat()),
        equal: [&one.equal[..], &other.equal].concat(),
        element: one.element.or(other.element),
        bounds: [&one.bounds[..], &other.bounds].concat(),
    };
    some.iter().flat_map(|one| others.iter().map(|other| merged(one, other))).collect()
}

struct Analysis<'f> {
    filter: &'f JoinFilter,
    operands: [Vec<Expression>; 2],
}

impl Analysis<'_> {
    /// Lookups that find every pair for which `test` is true.
    fn if_true(&mut self, test: &Expression) -> Vec<Lookup> {
        if let Some(side) = self.side_of(test) {
            return self.testing(side, test.clone());
        }
        let test = quick_form(test);
        if let Some(binary) = test.downcast_ref::<BinaryExpr>() {
            match binary.op() {
                And => both(&self.if_true(binary.left()), &self.if_true(binary.right())),
                Or => either(self.if_true(binary.left()), self.if_true(binary.right())),
                _ => vec![self.comparison(binary).unwrap_or_default()],
            }
        } else if let Some(is_null) = test.downcast_ref::<IsNullExpr>() {
            self.if_null(is_null.arg())
        } else if let Some(case) = test.downcast_ref::<CaseExpr>()
            && case.when_then_expr().iter().all(|(_, then)| then.eq(&lit(false)))
            && let Some(guarded) = case.else_expr()
        {
            self.if_true(guarded)
        } else {
            vec![self.membership(test).unwrap_or_default()]
        }
    }

    /// Lookups that find every pair for which `value` is null, which is what `NOT IN` asks.
    fn if_null(&mut self, value: &Expression) -> Vec<Lookup> {
        if let Some(side) = self.side_of(value) {
            return self.testing(side, Arc::new(IsNullExpr::new(value.clone())));
        }
        if value.downcast_ref::<Literal>().is_some_and(|it| !it.value().is_null()) {
            return Vec::new();
        }
        let Some(binary) = quick_form(value).downcast_ref::<BinaryExpr>() else {
            return any_pair();
        };
        let (first, second) = (self.if_null(binary.left()), self.if_null(binary.right()));
        match binary.op() {
            And => {
                let not_false = either(self.if_true(binary.right()), second.clone());
                either(both(&first, &not_false), both(&self.if_true(binary.left()), &second))
            }
            Or | Eq | NotEq | Lt | LtEq | Gt | GtEq => either(first, second),
            _ => any_pair(),
        }
    }

    fn testing(&mut self, side: usize, test: Expression) -> Vec<Lookup> {
        let mut lookup = Lookup::default();
        lookup.tests[side].push(self.number(side, &test));
        vec![lookup]
    }

    fn comparison(&mut self, test: &BinaryExpr) -> Option<Lookup> {
        let held = self.type_of(test.left())?;
        if !matches!(test.op(), Eq | Lt | LtEq | Gt | GtEq)
            || !can_index(&held)
            || held != self.type_of(test.right())?
        {
            return None;
        }
        let (first_side, operands) = self.pair(test.left(), test.right())?;
        let is_upper = matches!(test.op(), Lt | LtEq) == (first_side == 0);
        Some(match test.op() {
            Eq => Lookup { equal: vec![operands], ..Lookup::default() },
            _ => Lookup { bounds: vec![Bound { operands, is_upper }], ..Lookup::default() },
        })
    }

    /// `value = ANY (array)`.
    fn membership(&mut self, test: &Expression) -> Option<Lookup> {
        let call = test.downcast_ref::<ScalarFunctionExpr>()?;
        let ("array_holds", [array, value, signs, type_name]) = (call.name(), call.args()) else {
            return None;
        };
        let [signs, type_name] =
            [signs, type_name].map(|it| it.downcast_ref::<Literal>()?.value().try_as_str()?);
        let DataType::List(element) = self.type_of(array)? else { return None };
        // Equal values of these two types need not be identical.
        if signs? != "="
            || matches!(type_name?, "numeric" | "interval")
            || !can_index(element.data_type())
            || element.data_type().is_floating()
            || *element.data_type() != self.type_of(value)?
        {
            return None;
        }
        Some(Lookup { element: Some(self.pair(array, value)?), ..Lookup::default() })
    }

    /// If the two are of different sides: the side of the first, and their numbers.
    fn pair(&mut self, first: &Expression, second: &Expression) -> Option<(usize, Pair)> {
        let (side, left, right) = match (self.side_of(first)?, self.side_of(second)?) {
            (0, 1) => (0, first, second),
            (1, 0) => (1, second, first),
            _ => return None,
        };
        Some((side, [self.number(0, left), self.number(1, right)]))
    }

    fn number(&mut self, side: usize, operand: &Expression) -> usize {
        let known = &mut self.operands[side];
        known.iter().position(|it| it.eq(operand)).unwrap_or_else(|| {
            known.push(operand.clone());
            known.len() - 1
        })
    }

    fn side_of(&self, expression: &Expression) -> Option<usize> {
        let sources = self.filter.column_indices();
        let mut sides = collect_columns(expression).into_iter().map(|it| sources[it.index()].side);
        let first = sides.next()?;
        sides.all(|side| side == first).then_some(usize::from(first == JoinSide::Right))
    }

    fn type_of(&self, expression: &Expression) -> Option<DataType> {
        expression.data_type(self.filter.schema()).ok()
    }
}

pub(super) fn can_index(held: &DataType) -> bool {
    !held.is_nested() && !held.is_null()
}
