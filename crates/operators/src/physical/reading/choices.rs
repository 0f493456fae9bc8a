//! `CASE`, without taking the rows apart for each of its branches.
//!
//! Every condition is tested for every row. The premise is that only the first can fail.

use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, Literal, NotExpr,
};
use understudy_storage::{Coded, Codes};

use super::rows::Rows;
use crate::physical::Expression;

/// With more, it is quicker to test only the rows that are left.
const MAX_CONDITIONS: usize = 8;

pub(super) struct Choice<'e>(&'e CaseExpr);

impl<'e> Choice<'e> {
    pub fn of(expression: &'e Expression) -> Option<Choice<'e>> {
        let case = expression.downcast_ref::<CaseExpr>()?;
        let branches = case.when_then_expr();
        let is_true = |operand| constant(operand) == Some(&ScalarValue::Boolean(Some(true)));
        let suits = case.expr().is_none_or(is_true)
            && branches.len() <= MAX_CONDITIONS
            && branches.iter().all(|(it, _)| constant(it).is_none())
            && branches.iter().skip(1).all(|(condition, _)| only_compares(condition));
        suits.then_some(Choice(case))
    }

    /// Whether testing its conditions may raise an error.
    pub fn can_fail(&self) -> bool {
        !self.0.when_then_expr().iter().all(|(condition, _)| only_compares(condition))
    }

    /// That of each branch, and last that of `ELSE`. `None` stands for null.
    pub fn results(&self) -> impl Iterator<Item = Option<&'e Expression>> {
        let written = self.0.when_then_expr().iter().map(|(_, result)| Some(result));
        let is_present = |it: &&Expression| !constant(it).is_some_and(ScalarValue::is_null);
        written.chain([self.0.else_expr()]).map(move |result| result.filter(is_present))
    }

    /// For each row, which of the results it takes.
    pub fn branches(&self, rows: &Rows) -> Result<Vec<u32>> {
        let conditions = self.0.when_then_expr();
        let mut taken = vec![conditions.len() as u32; rows.len()];
        for (nth, (condition, _)) in conditions.iter().enumerate().rev() {
            let passing = rows.passing(condition)?.to_mask(rows.len());
            passing.set_indices().for_each(|row| taken[row] = nth as u32);
        }
        Ok(taken)
    }

    /// Its values, if every result is a constant.
    pub fn coded(&self, rows: &Rows) -> Result<Option<Coded>> {
        let constants = self.results().flatten().map(constant).collect::<Option<Vec<_>>>();
        let Some([first, ..]) = constants.as_deref() else { return Ok(None) };
        let null = ScalarValue::try_new_null(&first.data_type())?;
        let values = self.results().map(|it| it.and_then(constant).unwrap_or(&null).clone());
        let values = ScalarValue::iter_to_array(values)?;
        Ok(Some(Coded::new(Codes::each(self.branches(rows)?), values)))
    }
}

fn constant(expression: &Expression) -> Option<&ScalarValue> {
    expression.downcast_ref().map(Literal::value)
}

#[recursive::recursive]
fn only_compares(condition: &Expression) -> bool {
    use datafusion::logical_expr::Operator::*;
    let is_safe = match condition.downcast_ref().map(BinaryExpr::op) {
        Some(operator) => matches!(operator, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq),
        None => {
            condition.is::<Column>()
                || condition.is::<Literal>()
                || condition.is::<InListExpr>()
                || condition.is::<IsNullExpr>()
                || condition.is::<IsNotNullExpr>()
                || condition.is::<NotExpr>()
        }
    };
    is_safe && condition.children().into_iter().all(only_compares)
}
