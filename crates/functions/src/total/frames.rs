//! Aggregates over the frames of a window, a batch of rows at a time and in linear time.
//!
//! Rows are numbered from the first that the window takes, across all its partitions. The premise
//! is that neither end of a frame is ever before the same end of an earlier row's frame.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion_expr::AggregateUDF;
use datafusion_functions_aggregate::count::Count;
use datafusion_functions_aggregate::min_max::{Max, Min};
use understudy_values::calendar::{Date, Time, Timestamp};
use understudy_values::{Result, SqlError, SqlType, held_bytes, reserve};

use super::{Fold, Frame, absent, fold_over_frames};
use crate::{Input, Output};

/// A call's arguments for one batch of rows after another, as far as those have come.
pub type Arguments<'a> = &'a mut dyn Iterator<Item = Vec<ArrayRef>>;

/// One call of a function whose answer depends on the values in a frame.
pub trait OverFrames: Send {
    /// The answers for the frames of the next batch. `unread` reaches to the end of all of them.
    fn answer(&mut self, frames: &[Range<usize>], unread: Arguments) -> Result<ArrayRef>;

    /// What it keeps of the arguments that it has read.
    fn memory_bytes(&self) -> usize;
}

/// The next batch, which a frame is known to reach.
pub fn next_arguments(unread: Arguments) -> Result<Vec<ArrayRef>> {
    unread.next().ok_or_else(|| SqlError::internal("a frame ends beyond the rows of its window"))
}

/// Gives `None` for an aggregate that cannot be computed so. `slides` is false if every frame
/// begins with its partition.
pub fn over_frames(
    function: &AggregateUDF,
    result: &DataType,
    slides: bool,
) -> Option<Box<dyn OverFrames>> {
    match function.inner() {
        own if own.is::<Count>() => Some(Box::new(Folded::<Counting> {
            of_nothing: Some(0),
            ..Folded::new(result, slides)
        })),
        own if own.is::<Min>() => extreme::<false>(result, slides),
        own if own.is::<Max>() => extreme::<true>(result, slides),
        _ => fold_over_frames(function, result, slides),
    }
}

/// The binder has turned floats into integers.
fn extreme<const IS_GREATEST: bool>(of: &DataType, slides: bool) -> Option<Box<dyn OverFrames>> {
    macro_rules! over {
        ($value:ty) => {
            Some(Box::new(Folded::<Extreme<$value, IS_GREATEST>>::new(of, slides)))
        };
    }
    match of {
        DataType::Int16 => over!(i16),
        DataType::Int32 => over!(i32),
        DataType::Int64 => over!(i64),
        DataType::Decimal128(..) => over!(i128),
        DataType::Date32 => over!(Date),
        DataType::Time64(TimeUnit::Microsecond) => over!(Time),
        DataType::Timestamp(TimeUnit::Microsecond, _) => over!(Timestamp),
        DataType::Utf8View | DataType::BinaryView => over!(Bytes),
        _ => None,
    }
}

pub(super) struct Folded<F: Fold> {
    data_type: DataType,
    of_nothing: Option<F::Value>,
    /// The values of the rows just after `rows`.
    next: std::vec::IntoIter<Option<F::Value>>,
    /// The latest frame, and its total.
    rows: Range<usize>,
    total: Option<F::Value>,
    /// If frames slide: the values of `rows`, and which of the rows have one.
    queue: Option<(Frame<F>, VecDeque<bool>)>,
}

impl<F: Fold> Folded<F> {
    pub fn new(data_type: &DataType, slides: bool) -> Folded<F> {
        Folded {
            data_type: data_type.clone(),
            of_nothing: None,
            next: Vec::new().into_iter(),
            rows: 0..0,
            total: None,
            queue: slides.then(|| (Frame::new(data_type.clone()), VecDeque::new())),
        }
    }

    #[cold]
    fn read_batch(&mut self, unread: Arguments) -> Result<()> {
        let arguments = next_arguments(unread)?;
        reserve(arguments.iter().map(|it| held_bytes(it)).sum())?;
        let (value, absent) = (F::reader(&arguments)?, absent(&arguments, None));
        let present = |row| absent.as_ref().is_none_or(|it| it.is_valid(row)).then(|| value(row));
        self.next = Vec::from_iter((0..arguments[0].len()).map(present)).into_iter();
        Ok(())
    }

    #[inline(always)]
    fn next_value(&mut self, unread: Arguments) -> Result<Option<F::Value>> {
        while self.next.len() == 0 {
            self.read_batch(unread)?;
        }
        Ok(self.next.next().flatten())
    }

    #[inline(always)]
    fn move_to(&mut self, frame: &Range<usize>, unread: Arguments) -> Result<()> {
        let Range { start, end } = std::mem::replace(&mut self.rows, frame.clone());
        if frame.start > start {
            self.total = None;
            if let Some((values, present)) = &mut self.queue {
                let leaving = (start..end.min(frame.start)).filter_map(|_| present.pop_front());
                values.drop_oldest(leaving.filter(|&is_present| is_present).count());
            }
        }
        for row in end..frame.end {
            match (self.next_value(unread)?, &mut self.queue) {
                _ if row < frame.start => {}
                (value, Some((values, present))) => {
                    present.push_back(value.is_some());
                    value.into_iter().for_each(|value| values.push(value));
                }
                (Some(value), None) => F::add(&mut self.total, value)?,
                (None, None) => {}
            }
        }
        if let Some((values, _)) = &mut self.queue {
            self.total = values.total()?;
        }
        Ok(())
    }
}

impl<F: Fold> OverFrames for Folded<F> {
    fn answer(&mut self, frames: &[Range<usize>], unread: Arguments) -> Result<ArrayRef> {
        let answers = F::Value::collect(frames.len(), &self.data_type.clone(), |row| {
            if frames[row] != self.rows {
                self.move_to(&frames[row], unread)?;
            }
            Ok(self.total.as_ref().or(self.of_nothing.as_ref()).cloned())
        });
        // Hundreds of calls must not each keep the room for a batch that they have read.
        if self.next.len() == 0 {
            self.next = Vec::new().into_iter();
        }
        answers
    }

    fn memory_bytes(&self) -> usize {
        let queued = self.queue.as_ref().map(|(values, of)| values.memory_bytes() + of.capacity());
        size_of_val(self.next.as_slice()) + queued.unwrap_or(0)
    }
}

#[derive(Debug)]
struct Counting;

impl Fold for Counting {
    type Value = i64;

    fn combine(earlier: &i64, later: &i64) -> Result<i64> {
        Ok(earlier + later)
    }

    /// A column of no type has nothing but nulls, and does not list them.
    fn reader(columns: &[ArrayRef]) -> Result<impl Fn(usize) -> i64> {
        let each = i64::from(!columns.iter().any(|it| it.data_type().is_null()));
        Ok(move |_| each)
    }
}

#[derive(Debug)]
struct Extreme<T, const IS_GREATEST: bool>(PhantomData<T>);

impl<T, const IS_GREATEST: bool> Fold for Extreme<T, IS_GREATEST>
where
    T: for<'a> Input<'a> + Output + Ord + Clone + Debug + Send + Sync + 'static,
{
    type Value = T;

    fn combine(earlier: &T, later: &T) -> Result<T> {
        Ok(if IS_GREATEST { earlier.max(later) } else { earlier.min(later) }.clone())
    }
}

/// A text, a `bytea` or the held form of a `numeric`, all of which are ordered by their bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Bytes(Arc<[u8]>);

impl<'a> Input<'a> for Bytes {
    const TYPE: SqlType = SqlType::Bytea;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
        let values = cast(array, &DataType::BinaryView)?.as_binary_view().clone();
        Ok(move |row| Bytes(values.value(row).into()))
    }
}

impl Output for Bytes {
    const TYPE: SqlType = SqlType::Bytea;
    fn collect(
        length: usize,
        data_type: &DataType,
        mut compute: impl FnMut(usize) -> Result<Option<Self>>,
    ) -> Result<ArrayRef> {
        let copy = |row| Ok(compute(row)?.map(|bytes| bytes.0.to_vec()));
        Ok(cast(&<Vec<u8> as Output>::collect(length, data_type, copy)?, data_type)?)
    }
}
