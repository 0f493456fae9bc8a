//! The function with which a distinct count adds up its [bitmaps](crate::DistinctBits).

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::logical_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

/// How many bits of a `bigint` are one.
pub static BIT_COUNT: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
    let count = |arguments: &[ColumnarValue]| {
        let words = &ColumnarValue::values_to_arrays(arguments)?[0];
        let words = words.as_primitive::<Int64Type>();
        let counts = words.unary::<_, Int64Type>(|word| word.count_ones().into());
        Ok(ColumnarValue::Array(Arc::new(counts)))
    };
    let (from, to) = (vec![DataType::Int64], DataType::Int64);
    Arc::new(create_udf("bits_set", from, to, Volatility::Immutable, Arc::new(count)))
});
