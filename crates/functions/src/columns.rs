//! The Rust types that functions take and give, and how each is read from and gathered into an
//! Arrow array.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BinaryViewBuilder, BooleanBuilder,
    NullBufferBuilder, PrimitiveArray, StringViewBuilder,
};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type,
    Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType, TimestampMicrosecondType,
};
use understudy_values::calendar::{Date, Instant, Time, Timestamp};
use understudy_values::error::checkpoint_or_unwind;
use understudy_values::interval::Interval;
use understudy_values::{
    Numeric, NumericBatch, NumericColumn, Result, SqlState, SqlType, TimeZone, reserve,
};

pub trait Input<'a>: Sized {
    const TYPE: SqlType;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self>;
}

pub trait Output: Sized {
    const TYPE: SqlType;
    fn collect(
        length: usize,
        data_type: &DataType,
        compute: impl FnMut(usize) -> Result<Option<Self>>,
    ) -> Result<ArrayRef>;
}

macro_rules! primitives {
    ($($rust:ty: $sql:expr, $arrow:ty, $read:expr, $write:expr;)*) => {$(
        impl<'a> Input<'a> for $rust {
            const TYPE: SqlType = $sql;
            fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
                let values = &array.as_primitive::<$arrow>().values()[..];
                Ok(move |index: usize| $read(values[index]))
            }
        }

        impl Output for $rust {
            const TYPE: SqlType = $sql;
            fn collect(
                length: usize,
                data_type: &DataType,
                mut compute: impl FnMut(usize) -> Result<Option<Self>>,
            ) -> Result<ArrayRef> {
                let (mut values, mut nulls) =
                    (vec![Default::default(); length], NullBufferBuilder::new(length));
                for (row, slot) in values.iter_mut().enumerate() {
                    match compute(row)? {
                        Some(value) => *slot = $write(value),
                        None => {
                            nulls.append_n_non_nulls(row - nulls.len());
                            nulls.append_null();
                        }
                    }
                }
                nulls.append_n_non_nulls(length - nulls.len());
                Ok(Arc::new(PrimitiveArray::<$arrow>::new(values.into(), nulls.finish())
                    .with_data_type(data_type.clone())))
            }
        }
    )*};
}

// Every NaN that a function gives is the positive one, which Arrow sorts last as PostgreSQL does.
primitives! {
    i16: SqlType::Int2, Int16Type, i16::from, i16::from;
    i32: SqlType::Int4, Int32Type, i32::from, i32::from;
    i64: SqlType::Int8, Int64Type, i64::from, i64::from;
    i128: SqlType::Decimal { precision: 38, scale: 0 }, Decimal128Type, i128::from, i128::from;
    f32: SqlType::Float4, Float32Type, f32::from, |value: f32| if value.is_nan() {
        f32::NAN
    } else {
        value
    };
    f64: SqlType::Float8, Float64Type, f64::from, |value: f64| if value.is_nan() {
        f64::NAN
    } else {
        value
    };
    Date: SqlType::Date, Date32Type, Date, |date: Date| date.0;
    Time: SqlType::Time, Time64MicrosecondType, Time, |time: Time| time.0;
    Timestamp: SqlType::Timestamp, TimestampMicrosecondType, Timestamp,
        |timestamp: Timestamp| timestamp.0;
    Instant: SqlType::TimestampTz, TimestampMicrosecondType, Instant, |instant: Instant| instant.0;
    Interval: SqlType::Interval, IntervalMonthDayNanoType, Interval::from, Interval::into;
}

/// Each value is bounded by itself, but a batch of thousands of the longest would not fit in
/// memory.
const MAX_BATCH_BYTES: usize = 256 << 20;

/// A batch of results of this size is small, so none of them needs a checkpoint.
const MAX_UNCHECKED_BYTES: usize = 128;

pub fn check_batch(bytes: usize) -> Result<()> {
    let too_much = || {
        SqlState::OUT_OF_MEMORY.error("a function's results for one batch of rows exceed 256 MiB")
    };
    if bytes <= MAX_BATCH_BYTES { Ok(()) } else { Err(too_much()) }
}

/// For a batch that has grown by `more`, to so many `bytes`.
#[inline(always)]
pub fn check_growth(bytes: usize, more: usize) -> Result<()> {
    if more > MAX_UNCHECKED_BYTES || bytes > MAX_BATCH_BYTES {
        check_batch(bytes)?;
        reserve(more)?;
    }
    Ok(())
}

macro_rules! built {
    ($($rust:ty: $sql:expr, $builder:ty, $write:expr, $bytes:expr;)*) => {$(
        impl Output for $rust {
            const TYPE: SqlType = $sql;
            fn collect(
                length: usize,
                _: &DataType,
                mut compute: impl FnMut(usize) -> Result<Option<Self>>,
            ) -> Result<ArrayRef> {
                let (mut builder, mut bytes) = (<$builder>::with_capacity(length), 0);
                for row in 0..length {
                    let value = compute(row)?.map($write);
                    let more = value.as_ref().map_or(0, $bytes);
                    bytes += more;
                    check_growth(bytes, more)?;
                    builder.append_option(value);
                }
                Ok(Arc::new(builder.finish()))
            }
        }
    )*};
}

built! {
    bool: SqlType::Bool, BooleanBuilder, std::convert::identity, |_| 0;
    &str: SqlType::Text, StringViewBuilder, std::convert::identity, |text| text.len();
    Cow<'_, str>: SqlType::Text, StringViewBuilder, std::convert::identity, |text| text.len();
    String: SqlType::Text, StringViewBuilder, std::convert::identity, String::len;
    Vec<u8>: SqlType::Bytea, BinaryViewBuilder, std::convert::identity, Vec::len;
}

/// A numeric of few bytes, such as `1e130000`, may have very many digits. So the lengths in a batch
/// do not tell whether it will be slow, and each long value is a checkpoint.
#[inline(always)]
fn checkpoint_if_long(value: Numeric) -> Numeric {
    if matches!(value, Numeric::Long { .. }) {
        checkpoint_or_unwind();
    }
    value
}

impl Output for Numeric {
    const TYPE: SqlType = SqlType::Numeric;
    fn collect(
        length: usize,
        _: &DataType,
        mut compute: impl FnMut(usize) -> Result<Option<Self>>,
    ) -> Result<ArrayRef> {
        let mut column = NumericColumn::with_capacity(length);
        for row in 0..length {
            let earlier = column.bytes();
            column.push(compute(row)?.map(checkpoint_if_long).as_ref());
            check_growth(column.bytes(), column.bytes() - earlier)?;
        }
        Ok(Arc::new(column.finish()))
    }
}

impl<'a> Input<'a> for bool {
    const TYPE: SqlType = SqlType::Bool;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
        let values = array.as_boolean();
        Ok(move |index| values.value(index))
    }
}

impl<'a> Input<'a> for &'a str {
    const TYPE: SqlType = SqlType::Text;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
        let values = array.as_string_view();
        Ok(move |index| values.value(index))
    }
}

impl<'a> Input<'a> for &'a [u8] {
    const TYPE: SqlType = SqlType::Bytea;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
        let values = array.as_binary_view();
        Ok(move |index| values.value(index))
    }
}

/// Any exact number is read directly, so that none need be converted to the held form only to be
/// decoded.
impl<'a> Input<'a> for Numeric {
    const TYPE: SqlType = SqlType::Numeric;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
        enum Source<'a> {
            Int2(&'a [i16]),
            Int4(&'a [i32]),
            Int8(&'a [i64]),
            Decimal(&'a [i128], u32),
            Packed(&'a [i128]),
            Held(&'a BinaryViewArray),
        }
        let source = match *array.data_type() {
            DataType::Int16 => Source::Int2(array.as_primitive::<Int16Type>().values()),
            DataType::Int32 => Source::Int4(array.as_primitive::<Int32Type>().values()),
            DataType::Int64 => Source::Int8(array.as_primitive::<Int64Type>().values()),
            _ if *array.data_type() == NumericBatch::PACKED => {
                Source::Packed(array.as_primitive::<Decimal128Type>().values())
            }
            DataType::Decimal128(_, scale) => {
                Source::Decimal(array.as_primitive::<Decimal128Type>().values(), scale as u32)
            }
            _ => Source::Held(array.as_binary_view()),
        };
        Ok(
            #[inline(always)]
            move |index: usize| match source {
                Source::Int2(values) => Numeric::new(values[index], 0),
                Source::Int4(values) => Numeric::new(values[index], 0),
                Source::Int8(values) => Numeric::new(values[index], 0),
                Source::Decimal(values, scale) => Numeric::new(values[index], scale),
                Source::Packed(values) => NumericBatch::unpacked(values[index]),
                Source::Held(values) => checkpoint_if_long(Numeric::at(values, index)),
            },
        )
    }
}

/// The session's zone, which the planner passes as a constant name.
impl<'a> Input<'a> for TimeZone {
    const TYPE: SqlType = SqlType::Unknown;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
        let zone = TimeZone::parse(array.as_string_view().value(0))?;
        Ok(move |_| zone)
    }
}

/// A zone's name that the user gives. A constant is looked up only once.
pub struct ZoneName<'a>(&'a str, Option<TimeZone>);

impl ZoneName<'_> {
    #[inline]
    pub fn zone(&self) -> Result<TimeZone> {
        self.1.map_or_else(|| TimeZone::named(self.0), Ok)
    }
}

impl<'a> Input<'a> for ZoneName<'a> {
    const TYPE: SqlType = SqlType::Text;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
        let name = <&str>::reader(array)?;
        let constant = (array.len() == 1).then(|| TimeZone::named(name(0)).ok()).flatten();
        Ok(move |index| ZoneName(name(index), constant))
    }
}
