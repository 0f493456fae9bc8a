//! The window functions that pass over nulls, for `IGNORE NULLS`.
//!
//! They are functions of their own because DataFusion's flag is lost when a plan is sent to a
//! worker.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, UInt64Array};
use arrow::compute::take;
use arrow::datatypes::{Field, FieldRef, Int64Type};
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion_expr::{PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl};

/// `(value, n)`: the nth value of the frame that is not null. A negative `n` counts from its end.
pub static NTH_PRESENT: LazyLock<Arc<WindowUDF>> = LazyLock::new(|| function(true));

/// `(value, n)`: the nth such value after the row, or before it for a negative `n`.
pub static NEXT_PRESENT: LazyLock<Arc<WindowUDF>> = LazyLock::new(|| function(false));

fn function(uses_frame: bool) -> Arc<WindowUDF> {
    let signature = Signature::any(2, Volatility::Immutable);
    Arc::new(WindowUDF::new_from_impl(PassingNulls { uses_frame, signature }))
}

/// Which rows of one partition have values.
#[derive(Debug)]
pub(super) struct Present {
    rows: Vec<usize>,
    /// For each row and for the end, how many of those come before it.
    before: Vec<usize>,
}

impl Present {
    pub fn of(values: &ArrayRef) -> Present {
        let mut present = Present { rows: Vec::new(), before: vec![0] };
        let nulls = values.logical_nulls();
        for row in 0..values.len() {
            present.rows.extend(nulls.as_ref().is_none_or(|it| it.is_valid(row)).then_some(row));
            present.before.push(present.rows.len());
        }
        present
    }

    /// The row of the nth value in these ranges, which are in order.
    fn nth(&self, parts: &[Range<usize>], nth: i64) -> Option<usize> {
        let mut skipped = (nth.unsigned_abs() as usize).checked_sub(1)?;
        for at in 0..parts.len() {
            let part = &parts[if nth > 0 { at } else { parts.len() - 1 - at }];
            let rows = &self.rows[self.before[part.start]..self.before[part.end.max(part.start)]];
            if skipped < rows.len() {
                return Some(rows[if nth > 0 { skipped } else { rows.len() - 1 - skipped }]);
            }
            skipped -= rows.len();
        }
        None
    }

    /// The answer of [`NTH_PRESENT`] for a frame of these parts.
    pub fn pick(&self, arguments: &[ArrayRef], parts: &[Range<usize>]) -> Result<ScalarValue> {
        match count_in(&arguments[1]).and_then(|nth| self.nth(parts, nth)) {
            Some(row) => ScalarValue::try_from_array(&arguments[0], row),
            None => ScalarValue::try_from(arguments[0].data_type()),
        }
    }
}

/// It is the same for all rows.
fn count_in(counts: &ArrayRef) -> Option<i64> {
    counts.as_primitive::<Int64Type>().iter().next().flatten()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct PassingNulls {
    uses_frame: bool,
    signature: Signature,
}

impl WindowUDFImpl for PassingNulls {
    fn name(&self) -> &str {
        if self.uses_frame { "nth_present" } else { "next_present" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        let data_type = arguments.input_fields()[0].data_type().clone();
        Ok(Arc::new(Field::new(arguments.name(), data_type, true)))
    }

    fn partition_evaluator(
        &self,
        _: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Evaluator { uses_frame: self.uses_frame, present: None }))
    }
}

/// It is given one whole partition.
#[derive(Debug)]
struct Evaluator {
    uses_frame: bool,
    present: Option<Present>,
}

impl PartitionEvaluator for Evaluator {
    fn uses_window_frame(&self) -> bool {
        self.uses_frame
    }

    fn evaluate(&mut self, columns: &[ArrayRef], frame: &Range<usize>) -> Result<ScalarValue> {
        understudy_values::checkpoint()?;
        let present = self.present.get_or_insert_with(|| Present::of(&columns[0]));
        present.pick(columns, std::slice::from_ref(frame))
    }

    fn evaluate_all(&mut self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let (present, count) = (Present::of(&columns[0]), count_in(&columns[1]));
        let picked = |row: usize| match count? {
            0 => Some(row),
            nth => {
                let side = if nth > 0 { row + 1..rows } else { 0..row };
                present.nth(std::slice::from_ref(&side), nth)
            }
        };
        let picked = UInt64Array::from_iter((0..rows).map(|row| Some(picked(row)? as u64)));
        Ok(take(&columns[0], &picked, None)?)
    }
}
