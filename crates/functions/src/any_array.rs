//! The aggregate that gives any one of a group's arrays.
//!
//! DataFusion's `first_value` keeps a merged array as a slice of its batch. Each group would then
//! be charged for the whole batch, and a few thousand groups would seem to fill the memory.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::function::AccumulatorArgs;
use datafusion_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};

pub static ANY_ARRAY: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
    Arc::new(AggregateUDF::new_from_impl(AnyArray(Signature::any(1, Volatility::Immutable))))
});

#[derive(Debug, PartialEq, Eq, Hash)]
struct AnyArray(Signature);

impl AggregateUDFImpl for AnyArray {
    fn name(&self) -> &str {
        "any_array"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Kept(ScalarValue::try_from(arguments.return_type())?)))
    }
}

/// A copy of the first array that is not null.
#[derive(Debug)]
struct Kept(ScalarValue);

impl Accumulator for Kept {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let arrays = &values[0];
        if self.0.is_null()
            && let Some(row) = (0..arrays.len()).find(|&row| arrays.is_valid(row))
        {
            self.0 = ScalarValue::try_from_array(arrays, row)?.compacted();
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.0.clone())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.0.clone()])
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}
