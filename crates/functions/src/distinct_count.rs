//! `count(DISTINCT ..)` of text or binary data in groups.
//!
//! DataFusion's own gives each group a table and a buffer of over 20 KB before its first value, so
//! a few megabytes of text in small groups would take gigabytes.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, LargeBinaryArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion_common::tree_node::{Transformed, TreeNode};
use datafusion_common::utils::SingleRowListArrayBuilder;
use datafusion_common::{Result, ScalarValue, internal_err};
use datafusion_expr::expr::AggregateFunction;
use datafusion_expr::expr_rewriter::NamePreserver;
use datafusion_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion_expr::utils::AggregateOrderSensitivity;
use datafusion_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, LogicalPlan, Signature,
    Volatility,
};
use datafusion_optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

pub static COUNT_TEXTS: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
    Arc::new(AggregateUDF::new_from_impl(CountTexts(Signature::any(1, Volatility::Immutable))))
});

/// Puts [`COUNT_TEXTS`] in place of the counts that have not become groupings of their own.
#[derive(Debug)]
pub struct CountTextsInSmallSets;

impl OptimizerRule for CountTextsInSmallSets {
    fn name(&self) -> &str {
        "count_texts_in_small_sets"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let input = match &plan {
            LogicalPlan::Aggregate(it) if !it.group_expr.is_empty() => it.input.schema().clone(),
            _ => return Ok(Transformed::no(plan)),
        };
        let is_view = |it: &Expr| {
            matches!(it.get_type(&input), Ok(DataType::Utf8View | DataType::BinaryView))
        };
        let replace = |part: Expr| match part {
            Expr::AggregateFunction(AggregateFunction { func, params })
                if func.name() == "count"
                    && params.distinct
                    && matches!(&params.args[..], [counted] if is_view(counted)) =>
            {
                let func = COUNT_TEXTS.clone();
                Ok(Transformed::yes(Expr::AggregateFunction(AggregateFunction { func, params })))
            }
            other => Ok(Transformed::no(other)),
        };
        let names = NamePreserver::new(&plan);
        plan.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_down(replace)?.update_data(|expr| name.restore(expr)))
        })
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct CountTexts(Signature);

impl AggregateUDFImpl for CountTexts {
    fn name(&self) -> &str {
        "count_texts"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn is_nullable(&self) -> bool {
        false
    }

    fn default_value(&self, _: &DataType) -> Result<ScalarValue> {
        Ok(0_i64.into())
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let element = Field::new_list_field(DataType::LargeBinary, true);
        Ok(vec![Field::new_list(format!("{}[texts]", arguments.name), element, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::<Texts>::default())
    }
}

#[derive(Debug, Default)]
struct Texts {
    seen: foldhash::HashSet<Box<[u8]>>,
    bytes: usize,
}

impl Texts {
    fn add(&mut self, text: &[u8]) {
        /// What the allocator adds to a block, by rounding and for its budget.
        const BLOCK_BYTES: usize = 16;
        if !self.seen.contains(text) {
            self.seen.insert(text.into());
            self.bytes += text.len() + BLOCK_BYTES;
        }
    }
}

impl Accumulator for Texts {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let values = &values[0];
        match values.data_type() {
            DataType::Utf8View => {
                values.as_string_view().iter().flatten().for_each(|it| self.add(it.as_bytes()));
            }
            DataType::BinaryView => {
                values.as_binary_view().iter().flatten().for_each(|it| self.add(it));
            }
            other => return internal_err!("{other} is counted as text"),
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for texts in states[0].as_list::<i32>().iter().flatten() {
            texts.as_binary::<i64>().iter().flatten().for_each(|it| self.add(it));
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        understudy_values::reserve(self.bytes)?;
        let texts = LargeBinaryArray::from_iter_values(std::mem::take(self).seen);
        Ok(vec![SingleRowListArrayBuilder::new(Arc::new(texts)).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok((self.seen.len() as i64).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.seen.capacity() * size_of::<Box<[u8]>>() + self.bytes
    }
}
