//! Comparing a value with more constants than an expression can hold.
//!
//! A shorter list has a node for each item, from which the planner chooses slices and skips
//! segments. That takes about a kilobyte an item. The constants of a long one are sorted into one
//! array, which is searched for each row.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};
use understudy_functions::call;
use understudy_rewrite::lists::max_listed_items;
use understudy_rewrite::nodes::{self, text};
use understudy_values::Result;

use super::comparison::one_of;

/// Tests other than of equality make no list, and are computed one after another.
const MAX_SEPARATE_TESTS: usize = 1_000;

/// Items of different types may each need the value in another form.
const MAX_SEARCHES: usize = 8;

/// The tests that differ only in their constants.
struct Search {
    value: Expr,
    operator: Operator,
    constants: Vec<ScalarValue>,
}

/// Any of the `tests`, each of which compares a value with an item by `operator`.
pub fn any_of(
    operator: Operator,
    tests: impl ExactSizeIterator<Item = Result<Expr>>,
) -> Result<Expr> {
    let most = if operator == Operator::Eq { max_listed_items() } else { MAX_SEPARATE_TESTS };
    if tests.len() <= most {
        return Ok(one_of(tests.collect::<Result<_>>()?));
    }
    understudy_values::reserve(2 * tests.len() * size_of::<ScalarValue>())?;
    let (mut searches, mut others) = (Vec::new(), Vec::new());
    for test in tests {
        let test = test?;
        if !add_to_a_search(&mut searches, &test) {
            others.push(test);
        }
    }
    let others = (!others.is_empty()).then(|| Ok(one_of(others)));
    Ok(nodes::any(searches.into_iter().map(searched).chain(others).collect::<Result<_>>()?))
}

fn add_to_a_search(searches: &mut Vec<Search>, test: &Expr) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = test else { return false };
    let is_comparison = || super::comparison::operator(&op.to_string()).is_some();
    let Some(constant) = right.as_literal().filter(|it| !it.data_type().is_nested()) else {
        return false;
    };
    let fits = |search: &Search| {
        (&search.value, search.operator) == (&**left, *op)
            && search.constants[0].data_type() == constant.data_type()
    };
    match searches.iter().position(fits) {
        Some(position) => searches[position].constants.push(constant.clone()),
        None if searches.len() < MAX_SEARCHES && is_comparison() => {
            let constants = vec![constant.clone()];
            searches.push(Search { value: (**left).clone(), operator: *op, constants });
        }
        None => return false,
    }
    true
}

fn searched(Search { value, operator, constants }: Search) -> Result<Expr> {
    let array = understudy_functions::sorted_array(ScalarValue::iter_to_array(constants)?)?;
    let signs = text(operator.to_string().replace("!=", "<>"));
    Ok(call("sorted_array_holds", [lit(array), value, signs]))
}
