//! Window functions over a frame with an `EXCLUDE` clause, which DataFusion does not have.
//!
//! Such a frame has a hole. The query engine follows the [parts](Exclusion::parts) on either side
//! of it by itself, for the aggregates that it can. Here, as in PostgreSQL, each row's frame is
//! aggregated afresh.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, make_comparator};
use arrow::datatypes::{Field, FieldRef, Int64Type, Schema, UInt8Type};
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion_expr::{
    AggregateUDF, PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl,
};
use datafusion_functions_aggregate::{count, min_max};
use datafusion_physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion_physical_expr::expressions::Column;

use super::gathering::GATHER_FRAME;
use super::present::{NTH_PRESENT, Present};
use super::total::FOLDS;

/// What a frame leaves out. A row's *peers* are the rows that tie with it in the window's order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exclusion {
    CurrentRow,
    /// The row and its peers.
    Group,
    /// Its peers, but not the row itself.
    Ties,
}

impl Exclusion {
    /// The inverse of `as u8`.
    pub fn numbered(number: u8) -> Option<Exclusion> {
        let all = [Exclusion::CurrentRow, Exclusion::Group, Exclusion::Ties];
        all.into_iter().find(|&it| it as u8 == number)
    }

    /// What is left of a row's frame: before its hole, within it and after it. As rows follow one
    /// another, no end of any part moves back.
    pub fn parts(self, frame: &Range<usize>, row: usize, peers: Range<usize>) -> [Range<usize>; 3] {
        let hole = if self == Exclusion::CurrentRow { row..row + 1 } else { peers };
        let own = row..row + usize::from(self == Exclusion::Ties);
        let within = |row: usize| row.max(frame.start).min(frame.end);
        [0..hole.start, own, hole.end..usize::MAX].map(|it| within(it.start)..within(it.end))
    }
}

/// One for each function that depends on the frame. It takes an [`Exclusion`] as a number, and then
/// that function's arguments.
pub static EXCLUDING: LazyLock<Vec<Arc<WindowUDF>>> = LazyLock::new(|| {
    let plain = [count::count_udaf(), min_max::min_udaf(), min_max::max_udaf()];
    let aggregates = plain.into_iter().chain(FOLDS.iter().chain([&*GATHER_FRAME]).cloned());
    let aggregates = aggregates.map(|function| (function.name().to_owned(), Some(function)));
    let values = ["first_value", "last_value", "nth_value", NTH_PRESENT.name()];
    let values = values.map(|name| (name.to_owned(), None));
    let excluding = |(name, aggregate)| {
        let signature = Signature::variadic_any(Volatility::Immutable);
        let function = Excluding { name: format!("{name}_excluding"), aggregate, signature };
        Arc::new(WindowUDF::new_from_impl(function))
    };
    aggregates.chain(values).map(excluding).collect()
});

/// What stands in for the function of this name, unless that ignores its frame.
pub fn excluding(name: &str) -> Option<Arc<WindowUDF>> {
    EXCLUDING.iter().find(|known| known.name().strip_suffix("_excluding") == Some(name)).cloned()
}

/// The aggregate that one of [`EXCLUDING`] stands in for.
pub fn aggregate_behind(function: &WindowUDF) -> Option<&AggregateUDF> {
    function.inner().downcast_ref::<Excluding>()?.aggregate.as_deref()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Excluding {
    name: String,
    /// `None` for a function that picks one of the frame's values.
    aggregate: Option<Arc<AggregateUDF>>,
    signature: Signature,
}

impl Excluding {
    fn aggregate_of(&self, arguments: &[FieldRef]) -> Result<Option<AggregateFunctionExpr>> {
        let Some(function) = self.aggregate.clone() else { return Ok(None) };
        let columns = (1..arguments.len()).map(|at| Arc::new(Column::new("", at)) as _).collect();
        let schema = Arc::new(Schema::new(arguments.to_vec()));
        AggregateExprBuilder::new(function, columns).schema(schema).alias("").build().map(Some)
    }
}

impl WindowUDFImpl for Excluding {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        let inputs = arguments.input_fields();
        let result = self.aggregate_of(inputs)?.map_or_else(|| inputs[1].clone(), |it| it.field());
        Ok(Arc::new(Field::new(arguments.name(), result.data_type().clone(), true)))
    }

    fn partition_evaluator(
        &self,
        arguments: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Evaluator {
            aggregate: self.aggregate_of(arguments.input_fields())?,
            arguments: arguments.input_fields().len(),
            picks_last: self.name.starts_with("last"),
            passes_nulls: self.name.starts_with(NTH_PRESENT.name()),
            present: None,
            row: 0,
            peers: 0..0,
        }))
    }
}

/// It is called for each row of one partition, in order.
#[derive(Debug)]
struct Evaluator {
    aggregate: Option<AggregateFunctionExpr>,
    arguments: usize,
    picks_last: bool,
    passes_nulls: bool,
    present: Option<Present>,
    row: usize,
    /// The current row and its peers.
    peers: Range<usize>,
}

impl Evaluator {
    /// The parts of `frame` that are left for the next row. `order` are the window's sort keys.
    fn next_frame(
        &mut self,
        exclusion: Exclusion,
        frame: &Range<usize>,
        order: &[ArrayRef],
        rows: usize,
    ) -> Result<[Range<usize>; 3]> {
        let row = self.row;
        self.row += 1;
        if exclusion != Exclusion::CurrentRow && row == self.peers.end {
            let comparators = order.iter().map(|key| make_comparator(key, key, Default::default()));
            let comparators = comparators.collect::<Result<Vec<_>, _>>()?;
            let differs = |&other: &usize| comparators.iter().any(|it| it(row, other).is_ne());
            self.peers = row..(row + 1..rows).find(differs).unwrap_or(rows);
        }
        Ok(exclusion.parts(frame, row, self.peers.clone()))
    }
}

impl PartitionEvaluator for Evaluator {
    fn uses_window_frame(&self) -> bool {
        true
    }

    /// DataFusion passes the sort keys after the arguments.
    fn evaluate(&mut self, columns: &[ArrayRef], frame: &Range<usize>) -> Result<ScalarValue> {
        understudy_values::checkpoint()?;
        let (arguments, order) = columns.split_at(self.arguments);
        let exclusion = Exclusion::numbered(arguments[0].as_primitive::<UInt8Type>().value(0));
        let exclusion = exclusion.expect("the binder gives the number");
        let parts = self.next_frame(exclusion, frame, order, arguments[0].len())?;
        if self.passes_nulls {
            let present = self.present.get_or_insert_with(|| Present::of(&arguments[1]));
            return present.pick(&arguments[1..], &parts);
        }
        let Some(aggregate) = &self.aggregate else {
            let nth = arguments.get(2).map_or(1, |nth| nth.as_primitive::<Int64Type>().value(0));
            let mut rows = parts.into_iter().flatten();
            let picked =
                if self.picks_last { rows.next_back() } else { rows.nth(nth as usize - 1) };
            return match picked {
                Some(row) => ScalarValue::try_from_array(&arguments[1], row),
                None => ScalarValue::try_from(arguments[1].data_type()),
            };
        };
        let mut accumulator = aggregate.create_accumulator()?;
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            let values = arguments[1..].iter().map(|values| values.slice(part.start, part.len()));
            accumulator.update_batch(&Vec::from_iter(values))?;
        }
        accumulator.evaluate()
    }
}
