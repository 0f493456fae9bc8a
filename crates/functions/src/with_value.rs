//! `with_value(value, x -> body)`: the body, computed with `x` standing for the value.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion_common::tree_node::TreeNode;
use datafusion_common::{Result, internal_err};
use datafusion_expr::expr::{HigherOrderFunction, Lambda, LambdaVariable};
use datafusion_expr::{
    ColumnarValue, Expr, HigherOrderFunctionArgs, HigherOrderReturnFieldArgs, HigherOrderSignature,
    HigherOrderUDF, HigherOrderUDFImpl, LambdaParametersProgress, ValueOrLambda, Volatility,
};

pub static WITH_VALUE: LazyLock<Arc<HigherOrderUDF>> = LazyLock::new(|| {
    Arc::new(HigherOrderUDF::new_from_impl(WithValue(HigherOrderSignature::any(
        2,
        Volatility::Volatile,
    ))))
});

/// `body`, in which each [`variable`] of this name is the one result of computing `value`.
pub fn with_value(name: &str, value: Expr, body: Expr) -> Expr {
    let lambda = Expr::Lambda(Lambda::new(vec![name.to_owned()], body));
    Expr::HigherOrderFunction(HigherOrderFunction::new(WITH_VALUE.clone(), vec![value, lambda]))
}

pub fn variable(name: &str, data_type: &DataType) -> Expr {
    Expr::LambdaVariable(LambdaVariable::new(name.to_owned(), Some(field(data_type))))
}

/// Whether a value is better given to [`with_value`] than written twice. Copies are kinder to the
/// optimizer, but they double at each level of nesting.
pub fn is_large(value: &Expr) -> bool {
    const MAX_COPIED_NODES: usize = 200;
    let mut nodes = 0;
    let is_too_many = |_: &Expr| {
        nodes += 1;
        Ok(nodes > MAX_COPIED_NODES)
    };
    value.exists(is_too_many).unwrap_or(false)
}

/// Always nullable, since the optimizer may learn more of a value than the binder knew.
fn field(data_type: &DataType) -> FieldRef {
    Arc::new(Field::new("value", data_type.clone(), true))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct WithValue(HigherOrderSignature);

impl HigherOrderUDFImpl for WithValue {
    fn name(&self) -> &str {
        "with_value"
    }

    fn signature(&self) -> &HigherOrderSignature {
        &self.0
    }

    fn lambda_parameters(
        &self,
        _: usize,
        arguments: &[ValueOrLambda<FieldRef, Option<FieldRef>>],
    ) -> Result<LambdaParametersProgress> {
        let [ValueOrLambda::Value(value), _] = arguments else { return misused() };
        Ok(LambdaParametersProgress::Complete(vec![vec![field(value.data_type())]]))
    }

    fn return_field_from_args(&self, call: HigherOrderReturnFieldArgs) -> Result<FieldRef> {
        let [_, ValueOrLambda::Lambda(body)] = call.arg_fields else { return misused() };
        Ok(field(body.data_type()))
    }

    /// Keeps the optimizer from computing parts of the body outside it, where the variable is
    /// unknown.
    fn short_circuits(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, call: HigherOrderFunctionArgs) -> Result<ColumnarValue> {
        let [ValueOrLambda::Value(value), ValueOrLambda::Lambda(body)] = &call.args[..] else {
            return misused();
        };
        let values = value.to_array(call.number_rows)?;
        body.evaluate(&[&|| Ok(values.clone())], |columns| Ok(columns.to_vec()))
    }
}

fn misused<T>() -> Result<T> {
    internal_err!("with_value takes a value and a lambda")
}
