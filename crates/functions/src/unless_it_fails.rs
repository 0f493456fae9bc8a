//! `unless_it_fails(_ -> quick, _ -> careful)`: two forms of one condition.
//!
//! The quick form makes each test of all the rows, and the careful one only of those that earlier
//! tests have left undecided. The second is computed only for a batch in which the first fails, so
//! a guard that no row needs costs nothing.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion_common::{Result, internal_err};
use datafusion_expr::expr::{HigherOrderFunction, Lambda};
use datafusion_expr::{
    ColumnarValue, Expr, HigherOrderFunctionArgs, HigherOrderReturnFieldArgs, HigherOrderSignature,
    HigherOrderUDF, HigherOrderUDFImpl, LambdaArgument, LambdaParametersProgress, ValueOrLambda,
    Volatility,
};
use datafusion_physical_expr::{HigherOrderFunctionExpr, PhysicalExpr};

const NAME: &str = "unless_it_fails";

pub static UNLESS_IT_FAILS: LazyLock<Arc<HigherOrderUDF>> = LazyLock::new(|| {
    let signature = HigherOrderSignature::any(2, Volatility::Immutable);
    Arc::new(HigherOrderUDF::new_from_impl(UnlessItFails(signature)))
});

/// Neither form may be volatile.
pub fn unless_it_fails(quick: Expr, careful: Expr) -> Expr {
    let forms = [quick, careful].map(|it| Expr::Lambda(Lambda::new(vec!["unused".into()], it)));
    Expr::HigherOrderFunction(HigherOrderFunction::new(UNLESS_IT_FAILS.clone(), forms.into()))
}

/// The condition as it was written, for whoever estimates by it or shows it.
pub fn quick_form(condition: &Arc<dyn PhysicalExpr>) -> &Arc<dyn PhysicalExpr> {
    match condition.downcast_ref::<HigherOrderFunctionExpr>() {
        Some(call) if call.name() == NAME => call.args()[0].children()[0],
        _ => condition,
    }
}

fn boolean() -> FieldRef {
    Arc::new(Field::new("value", DataType::Boolean, true))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct UnlessItFails(HigherOrderSignature);

impl HigherOrderUDFImpl for UnlessItFails {
    fn name(&self) -> &str {
        NAME
    }

    fn signature(&self) -> &HigherOrderSignature {
        &self.0
    }

    fn lambda_parameters(
        &self,
        _: usize,
        _: &[ValueOrLambda<FieldRef, Option<FieldRef>>],
    ) -> Result<LambdaParametersProgress> {
        Ok(LambdaParametersProgress::Complete(vec![vec![boolean()]; 2]))
    }

    fn return_field_from_args(&self, _: HigherOrderReturnFieldArgs) -> Result<FieldRef> {
        Ok(boolean())
    }

    fn short_circuits(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, call: HigherOrderFunctionArgs) -> Result<ColumnarValue> {
        let [ValueOrLambda::Lambda(quick), ValueOrLambda::Lambda(careful)] = &call.args[..] else {
            return internal_err!("{NAME} takes two lambdas");
        };
        let unused = || Ok(arrow::array::new_null_array(&DataType::Boolean, call.number_rows));
        let compute = |form: &LambdaArgument| form.evaluate(&[&unused], |it| Ok(it.to_vec()));
        compute(quick).or_else(|_| compute(careful))
    }
}
