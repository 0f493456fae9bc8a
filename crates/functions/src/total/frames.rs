//! Aggregates over the frames of a window, a batch of rows at a time and in linear time.
//!
//! Rows are numbered from the first that the window takes, across all its partitions. The premise
//! is that neither end of a frame is ever before the same end of an earlier row's frame.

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
use understudy_values::{Result, SqlType, held_bytes, reserve};

use super::long_frame::{LongFrame, Parking};
use super::{Fold, absent, fold_over_frames};
use crate::{Input, Output};

/// A call's arguments for one batch of rows after another.
pub trait Arguments: Parking {
    /// The next batch, which a frame is known to reach.
    fn next_batch(&mut self) -> Result<Vec<ArrayRef>>;
}

/// One range of rows from each frame of a batch. Only a frame with `EXCLUDE` has several.
pub struct FramePart<'a> {
    pub frames: &'a [Range<usize>],
    /// Each part reads all the arguments for itself.
    pub unread: &'a mut dyn Arguments,
}

/// One call of a function whose answer depends on the values in a frame.
pub trait OverFrames: Send {
    /// The answers for the frames of the next batch, whose parts are in the order of their rows.
    fn answer(&mut self, first: FramePart, later: &mut [FramePart]) -> Result<ArrayRef>;

    /// What it keeps of the arguments that it has read.
    fn memory_bytes(&self) -> usize;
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
    first: Cursor<F>,
    /// These always slide.
    later: Vec<Cursor<F>>,
}

/// Follows one part of the frames.
struct Cursor<F: Fold> {
    /// The values of the rows just after `rows`, and about how much memory each takes.
    next: std::vec::IntoIter<Option<F::Value>>,
    row_bytes: usize,
    /// The latest range.
    rows: Range<usize>,
    /// Its values, if frames slide.
    queue: Option<LongFrame<F>>,
    /// Its total. Whoever moves a cursor that slides must see to this.
    total: Option<F::Value>,
}

impl<F: Fold> Folded<F> {
    pub fn new(data_type: &DataType, slides: bool) -> Folded<F> {
        let first = Cursor::new(data_type, slides);
        Folded { data_type: data_type.clone(), of_nothing: None, first, later: Vec::new() }
    }
}

impl<F: Fold> Cursor<F> {
    fn new(data_type: &DataType, slides: bool) -> Cursor<F> {
        let queue = slides.then(|| LongFrame::new(data_type));
        Cursor { next: Vec::new().into_iter(), row_bytes: 0, rows: 0..0, queue, total: None }
    }

    #[cold]
    fn read_batch(&mut self, unread: &mut dyn Arguments) -> Result<()> {
        let arguments = unread.next_batch()?;
        let (rows, bytes) = (arguments[0].len(), arguments.iter().map(|it| held_bytes(it)).sum());
        reserve(bytes)?;
        self.row_bytes = size_of::<F::Value>() + bytes / rows.max(1);
        let (value, absent) = (F::reader(&arguments)?, absent(&arguments, None));
        let present = |row| absent.as_ref().is_none_or(|it| it.is_valid(row)).then(|| value(row));
        self.next = Vec::from_iter((0..rows).map(present)).into_iter();
        Ok(())
    }

    #[inline(always)]
    fn next_value(&mut self, unread: &mut dyn Arguments) -> Result<Option<F::Value>> {
        while self.next.len() == 0 {
            self.read_batch(unread)?;
        }
        Ok(self.next.next().flatten())
    }

    #[inline(always)]
    fn move_to(&mut self, frame: &Range<usize>, unread: &mut dyn Arguments) -> Result<()> {
        let Range { start, end } = std::mem::replace(&mut self.rows, frame.clone());
        if frame.start > start {
            self.total = None;
            if let Some(queue) = &mut self.queue {
                queue.drop_oldest(end.min(frame.start) - start, unread)?;
            }
        }
        for row in end..frame.end {
            match (self.next_value(unread)?, &mut self.queue) {
                _ if row < frame.start => {}
                (value, Some(queue)) => queue.push(value, self.row_bytes, unread)?,
                (Some(value), None) => F::add(&mut self.total, value)?,
                (None, None) => {}
            }
        }
        Ok(())
    }
}

impl<F: Fold> OverFrames for Folded<F> {
    fn answer(&mut self, part: FramePart, later_parts: &mut [FramePart]) -> Result<ArrayRef> {
        let Folded { data_type, of_nothing, first, later } = self;
        later.resize_with(later_parts.len(), || Cursor::new(data_type, true));
        let answers = F::Value::collect(part.frames.len(), data_type, |row| {
            if part.frames[row] != first.rows {
                first.move_to(&part.frames[row], part.unread)?;
                if let Some(queue) = &mut first.queue {
                    first.total = queue.total_after(None)?;
                }
            }
            let mut total = first.total.clone();
            for (cursor, part) in later.iter_mut().zip(&mut *later_parts) {
                cursor.move_to(&part.frames[row], part.unread)?;
                total = cursor.queue.as_mut().expect("it slides").total_after(total)?;
            }
            Ok(total.or_else(|| of_nothing.clone()))
        });
        // Hundreds of calls must not each keep the room for a batch that they have read.
        for cursor in later.iter_mut().chain([first]).filter(|it| it.next.len() == 0) {
            cursor.next = Vec::new().into_iter();
        }
        answers
    }

    fn memory_bytes(&self) -> usize {
        let of_cursor = |cursor: &Cursor<F>| {
            let queued = cursor.queue.as_ref().map_or(0, LongFrame::memory_bytes);
            size_of_val(cursor.next.as_slice()) + queued
        };
        self.later.iter().chain([&self.first]).map(of_cursor).sum()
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
