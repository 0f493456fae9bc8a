//! Between the types of a file's columns and those of SQL.
//!
//! Parquet's interval is too coarse, so one is stored as its three parts. What has no counterpart
//! on the other side travels as text, which loses nothing.

use std::fmt::{Display, Write};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, IntervalMonthDayNanoArray, ListArray,
    StringViewBuilder, StructArray, new_empty_array,
};
use arrow::compute::{CastOptions, can_cast_types, cast_with_options};
use arrow::datatypes::{
    DataType, Date32Type, Field, Fields, Float32Type, Float64Type, Int32Type, Int64Type,
    IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit,
    TimestampMicrosecondType,
};
use arrow::error::ArrowError;
use understudy_functions::pack_column;
use understudy_values::{
    ColumnDecoder, Context, Format, Result, SqlError, SqlState, SqlType, admit_column,
};

use super::annotations::Annotation;

/// How a column of a file becomes a value of SQL, which can then be assigned to a table's column.
pub struct FileColumn {
    /// The type of what [`convert`](Self::convert) gives.
    pub sql_type: SqlType,
    annotation: Option<Annotation>,
    /// The nearest type to the file's.
    nearest: SqlType,
    /// A type through which the values pass on their way to `nearest`.
    by_way_of: Option<SqlType>,
    context: Context,
}

impl FileColumn {
    /// For a column that is meant for one of type `target`. Texts are read as that type, as in CSV.
    pub fn new(field: &Field, target: SqlType, context: Context) -> Result<FileColumn> {
        let unsupported = || {
            let (name, data_type) = (field.name(), field.data_type());
            SqlError::unsupported(format!("the type {data_type} of the file's column \"{name}\""))
        };
        let keeps_bytes = matches!(target, SqlType::Uuid | SqlType::Bytea);
        let annotation = Annotation::of(field).filter(|it| *it != Annotation::Uuid || !keeps_bytes);
        if annotation == Some(Annotation::Period) {
            let what = format!("a period of pandas, as in the file's column \"{}\",", field.name());
            return Err(
                SqlError::unsupported(what).with_hint("Save it as a timestamp or a string.")
            );
        }
        // The type is tried on no rows. A failure on real ones would be blamed on their values.
        let mut sample = new_empty_array(field.data_type());
        if let Some(annotation) = annotation {
            sample = annotation.decode(&sample).map_err(|_| unsupported())?;
        }
        let held = sample.data_type();
        let nearest = nearest_type(held, target).ok_or_else(unsupported)?;
        // An assignment to a `numeric` would keep 6 digits of a `real` and 15 of a `double
        // precision`, and make 12345.70 of 12345.67. So a float is read from its text.
        let would_round = |from: SqlType, to: SqlType| {
            matches!(from, SqlType::Float4 | SqlType::Float8)
                && to.unconstrained() == SqlType::Numeric
        };
        let (floats, nearest) = match nearest.element().zip(target.element()) {
            Some((from, to)) if would_round(from, to) => (Some(nearest), SqlType::Text.array()),
            None if would_round(nearest, target) => (Some(nearest), SqlType::Text),
            _ => (None, nearest),
        };
        let by_way_of = match held {
            _ if floats.is_some() => floats,
            // Arrow has no cast from bytes of a fixed length to text.
            DataType::FixedSizeBinary(_) => Some(SqlType::Bytea),
            DataType::List(it) if matches!(it.data_type(), DataType::FixedSizeBinary(_)) => {
                Some(SqlType::Bytea.array())
            }
            _ => None,
        };
        let first = by_way_of.unwrap_or(nearest).arrow();
        if !matches!(held, DataType::Struct(_)) && !can_cast_types(held, &first) {
            return Err(unsupported());
        }
        let is_parsed = match nearest {
            SqlType::Text => !target.is_text(),
            SqlType::Bytea => target == SqlType::Uuid,
            _ => nearest == SqlType::Text.array() && target.element().is_some(),
        };
        let sql_type = if is_parsed { target } else { nearest };
        Ok(FileColumn { sql_type, annotation, nearest, by_way_of, context })
    }

    pub fn convert(&self, values: &ArrayRef) -> Result<ArrayRef> {
        let options = CastOptions { safe: false, ..CastOptions::default() };
        let cast = |values: &ArrayRef| {
            let values = match self.by_way_of {
                Some(first) => {
                    map_elements(&cast_with_options(values, &first.arrow(), &options)?, as_digits)
                }
                None => values.clone(),
            };
            cast_with_options(&values, &self.nearest.arrow(), &options)
        };
        let values = match (values.as_struct_opt(), self.annotation) {
            (Some(parts), _) => Ok(join_intervals(parts)),
            (None, Some(annotation)) => annotation.decode(values).and_then(|it| cast(&it)),
            (None, None) => cast(values),
        };
        let values = values.map_err(|error| SqlState::DATA_EXCEPTION.error(error.to_string()))?;
        let values = admit_column(map_elements(&values, as_loaded), self.nearest)?;
        if self.sql_type == self.nearest {
            return Ok(values);
        }
        let values = pack_column(&values, self.nearest)?;
        let format = if self.nearest == SqlType::Bytea { Format::Binary } else { Format::Text };
        let mut decoder = ColumnDecoder::new(self.sql_type, format, self.context);
        match values.as_binary_view_opt() {
            Some(bytes) => bytes.iter().try_for_each(|value| decoder.push(value))?,
            None => (values.as_string_view().iter())
                .try_for_each(|text| decoder.push(text.map(str::as_bytes)))?,
        }
        Ok(decoder.finish())
    }
}

/// Applies `change` to the values, or to their elements if they are lists.
pub(super) fn map_elements(values: &ArrayRef, change: fn(&ArrayRef) -> ArrayRef) -> ArrayRef {
    let Some(lists) = values.as_list_opt::<i32>() else { return change(values) };
    let (field, offsets, elements, nulls) = lists.clone().into_parts();
    let elements = change(&elements);
    let field = Field::clone(&field).with_data_type(elements.data_type().clone());
    Arc::new(ListArray::new(field.into(), offsets, elements, nulls))
}

/// Floats become the fewest digits that read back as the same floats. Other values stay.
fn as_digits(values: &ArrayRef) -> ArrayRef {
    fn spell<T: ArrowPrimitiveType<Native: Display>>(values: &ArrayRef) -> ArrayRef {
        let (mut texts, mut text) = (StringViewBuilder::with_capacity(values.len()), String::new());
        for value in values.as_primitive::<T>() {
            text.clear();
            texts.append_option(value.and_then(|it| write!(text, "{it}").ok()).map(|()| &text));
        }
        Arc::new(texts.finish())
    }
    match values.data_type() {
        DataType::Float32 => spell::<Float32Type>(values),
        DataType::Float64 => spell::<Float64Type>(values),
        _ => values.clone(),
    }
}

/// Intervals lose their nanoseconds, as timestamps do, and DuckDB's `-infinity` becomes ours.
fn as_loaded(values: &ArrayRef) -> ArrayRef {
    if *values.data_type() != DataType::Interval(IntervalUnit::MonthDayNano) {
        return replace_moment(values, (-i32::MAX, i32::MIN), (-i64::MAX, i64::MIN));
    }
    let spans = values.as_primitive::<IntervalMonthDayNanoType>();
    Arc::new(spans.unary::<_, IntervalMonthDayNanoType>(|span| IntervalMonthDayNano {
        nanoseconds: span.nanoseconds / 1000 * 1000,
        ..span
    }))
}

/// Parquet has no `-infinity`, so it is written as DuckDB does.
pub(super) fn as_exported(values: &ArrayRef) -> ArrayRef {
    replace_moment(values, (i32::MIN, -i32::MAX), (i64::MIN, -i64::MAX))
}

/// Replaces the first of a pair by the second, among dates or timestamps. Few columns have it, and
/// the others are not copied.
fn replace_moment(values: &ArrayRef, days: (i32, i32), microseconds: (i64, i64)) -> ArrayRef {
    fn replace<T: ArrowPrimitiveType>(
        values: &ArrayRef,
        (old, new): (T::Native, T::Native),
    ) -> ArrayRef {
        let moments = values.as_primitive::<T>();
        if !moments.values().contains(&old) {
            return values.clone();
        }
        let replaced = moments.unary::<_, T>(|moment| if moment == old { new } else { moment });
        Arc::new(replaced.with_data_type(values.data_type().clone()))
    }
    match values.data_type() {
        DataType::Date32 => replace::<Date32Type>(values, days),
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            replace::<TimestampMicrosecondType>(values, microseconds)
        }
        _ => values.clone(),
    }
}

fn nearest_type(data_type: &DataType, target: SqlType) -> Option<SqlType> {
    Some(match *data_type {
        DataType::UInt32 => SqlType::Int8,
        DataType::UInt64 => SqlType::Decimal { precision: 20, scale: 0 },
        DataType::Float16 => SqlType::Float4,
        DataType::Decimal32(precision, scale)
        | DataType::Decimal64(precision, scale)
        | DataType::Decimal128(precision, scale)
        | DataType::Decimal256(precision, scale) => {
            let fits = precision <= 38 && (0..=precision as i8).contains(&scale);
            if fits { SqlType::Decimal { precision, scale } } else { SqlType::Text }
        }
        // Older writers do not mark their texts as such.
        DataType::BinaryView | DataType::FixedSizeBinary(_) if target.is_text() => SqlType::Text,
        DataType::FixedSizeBinary(_) => SqlType::Bytea,
        DataType::Struct(ref parts) => {
            let describe = |part: &Arc<Field>| (part.name().clone(), part.data_type().clone());
            let is_interval = parts.iter().map(describe).eq(interval_parts().iter().map(describe));
            is_interval.then_some(SqlType::Interval)?
        }
        DataType::List(ref element) => {
            let element = Some(element.data_type()).filter(|it| !it.is_nested())?;
            match nearest_type(element, target.element().unwrap_or(target))? {
                // An array's elements have no fixed scale.
                SqlType::Decimal { .. } => SqlType::Text.array(),
                element => element.array(),
            }
        }
        _ => SqlType::from_arrow(data_type).ok()?,
    })
}

/// The fields in which a file holds an interval.
pub fn interval_parts() -> Fields {
    let parts =
        [("months", DataType::Int32), ("days", DataType::Int32), ("nanoseconds", DataType::Int64)];
    parts.into_iter().map(|(name, data_type)| Field::new(name, data_type, true)).collect()
}

/// Intervals as their [parts](interval_parts).
pub fn split_intervals(intervals: &dyn Array) -> Result<ArrayRef, ArrowError> {
    let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
    let parts: Vec<ArrayRef> = vec![
        Arc::new(intervals.unary::<_, Int32Type>(|interval| interval.months)),
        Arc::new(intervals.unary::<_, Int32Type>(|interval| interval.days)),
        Arc::new(intervals.unary::<_, Int64Type>(|interval| interval.nanoseconds)),
    ];
    Ok(Arc::new(StructArray::try_new(interval_parts(), parts, intervals.nulls().cloned())?))
}

/// The inverse of [`split_intervals`].
pub fn join_intervals(parts: &StructArray) -> ArrayRef {
    let [months, days] = [0, 1].map(|part| parts.column(part).as_primitive::<Int32Type>());
    let nanoseconds = parts.column(2).as_primitive::<Int64Type>();
    let interval =
        |row| IntervalMonthDayNano::new(months.value(row), days.value(row), nanoseconds.value(row));
    let intervals = (0..parts.len()).map(interval).collect();
    Arc::new(IntervalMonthDayNanoArray::new(intervals, parts.nulls().cloned()))
}
