//! `count(DISTINCT ..)` of text or binary data in groups, and `sum(DISTINCT ..)` of a `numeric`.
//!
//! DataFusion's count gives each group a table and a buffer of over 20 KB before its first value,
//! so a few megabytes of text in small groups would take gigabytes.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, LargeBinaryArray};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion_common::utils::SingleRowListArrayBuilder;
use datafusion_common::{Result, ScalarValue, internal_err};
use datafusion_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion_expr::utils::AggregateOrderSensitivity;
use datafusion_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};

pub static COUNT_TEXTS: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| {
    Arc::new(AggregateUDF::new_from_impl(CountTexts(Signature::any(1, Volatility::Immutable))))
});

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
        Ok(Texts::state_fields(&arguments))
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::<Texts>::default())
    }
}

/// The distinct values of a group, which are counted unless they are [folded](Self::folded_by).
#[derive(Debug, Default)]
pub(crate) struct Texts {
    seen: foldhash::HashSet<Box<[u8]>>,
    bytes: usize,
    total: Option<Box<dyn Accumulator>>,
}

impl Texts {
    /// `total` gets each value once, as binary data, and gives the result.
    pub fn folded_by(total: Box<dyn Accumulator>) -> Texts {
        Texts { total: Some(total), ..Texts::default() }
    }

    pub fn state_fields(arguments: &StateFieldsArgs) -> Vec<FieldRef> {
        let element = Field::new_list_field(DataType::LargeBinary, true);
        vec![Field::new_list(format!("{}[texts]", arguments.name), element, true).into()]
    }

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
        let Some(total) = &mut self.total else { return Ok((self.seen.len() as i64).into()) };
        understudy_values::reserve(self.bytes)?;
        total.update_batch(&[Arc::new(BinaryViewArray::from_iter_values(self.seen.drain()))])?;
        total.evaluate()
    }

    fn size(&self) -> usize {
        let fixed = size_of::<Self>() + self.total.as_ref().map_or(0, |total| total.size());
        fixed + self.seen.capacity() * size_of::<Box<[u8]>>() + self.bytes
    }
}
