//! What a column means beyond the type that the library gives it, as a note on its field.
//!
//! The library reads an interval without its months, and a UUID as mere bytes, so both are read as
//! bytes here. The other meanings are the [habits](super::habits) of a file's writer.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, IntervalMonthDayNanoArray, ListArray, StringViewArray,
};
use arrow::datatypes::{
    DataType, DurationMicrosecondType, Field, Int32Type, Int64Type, IntervalMonthDayNano,
    IntervalYearMonthType, TimestampMicrosecondType, TimestampNanosecondType,
};
use arrow::error::ArrowError;
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::basic::{ConvertedType, LogicalType};
use parquet::errors::Result;
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use serde::{Deserialize, Serialize};

use super::habits::from_julian;

const METADATA_KEY: &str = "understudy:annotation";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Annotation {
    /// Parquet's 12 bytes, or Spark's count of months or of microseconds.
    Interval,
    Uuid,
    /// A period of pandas, which is a count of days, weeks, quarters or the like. It is refused.
    Period,
    /// A day before October 1582 counts in the Julian calendar.
    Julian {
        is_in_utc: bool,
    },
    /// Timestamps that are finer than ours. The greatest and the least may be the infinities.
    Nanoseconds {
        has_infinities: bool,
    },
}

impl Annotation {
    /// For each of a file's columns, that of its values or its elements.
    pub fn of_columns(footer: &ParquetMetaData) -> Vec<Option<Annotation>> {
        // Arrow's own intervals have either months or the other parts, and its schema says which.
        let is_arrows = has_arrow_schema(footer);
        let schema = footer.file_metadata().schema_descr();
        let mut annotations = vec![None; schema.root_schema().get_fields().len()];
        for (index, leaf) in schema.columns().iter().enumerate() {
            annotations[schema.get_column_root_idx(index)] = match leaf.type_length() {
                12 if leaf.converted_type() == ConvertedType::INTERVAL && !is_arrows => {
                    Some(Annotation::Interval)
                }
                16 if leaf.logical_type_ref() == Some(&LogicalType::Uuid) => Some(Annotation::Uuid),
                _ => None,
            };
        }
        annotations
    }

    /// The field with a note of its annotation, in place of any notes that the file made.
    pub fn note(annotation: Option<Annotation>, field: &Field) -> Field {
        let note =
            annotation.map(|it| (METADATA_KEY.to_owned(), serde_json::json!(it).to_string()));
        field.clone().with_metadata(note.into_iter().collect::<std::collections::HashMap<_, _>>())
    }

    /// What [`note`](Self::note) was given.
    pub fn of(field: &Field) -> Option<Annotation> {
        serde_json::from_str(field.metadata().get(METADATA_KEY)?).ok()
    }

    /// Turns the values, or lists of them, into ones whose type says what they mean. A UUID becomes
    /// its text.
    pub fn decode(self, values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
        match values.data_type() {
            DataType::List(_) => {
                let (_, offsets, elements, nulls) = values.as_list::<i32>().clone().into_parts();
                let elements = self.decode(&elements)?;
                let field = Field::new_list_field(elements.data_type().clone(), true);
                Ok(Arc::new(ListArray::try_new(field.into(), offsets, elements, nulls)?))
            }
            DataType::FixedSizeBinary(12) if self == Annotation::Interval => {
                let intervals = values.as_fixed_size_binary().iter().map(|it| it.map(interval));
                Ok(Arc::new(IntervalMonthDayNanoArray::from_iter(intervals)))
            }
            DataType::FixedSizeBinary(16) if self == Annotation::Uuid => {
                let texts = values.as_fixed_size_binary().iter().map(|it| it.map(uuid_text));
                Ok(Arc::new(StringViewArray::from_iter(texts)))
            }
            DataType::Int32 if self == Annotation::Interval => {
                let months = values.as_primitive::<Int32Type>();
                Ok(Arc::new(months.reinterpret_cast::<IntervalYearMonthType>()))
            }
            DataType::Int64 if self == Annotation::Interval => {
                let microseconds = values.as_primitive::<Int64Type>();
                Ok(Arc::new(microseconds.reinterpret_cast::<DurationMicrosecondType>()))
            }
            other => match self {
                Annotation::Nanoseconds { has_infinities } => {
                    Ok(in_microseconds(values, has_infinities))
                }
                Annotation::Julian { is_in_utc } => from_julian(values, is_in_utc),
                _ => Err(ArrowError::CastError(format!("{other} cannot be read as {self:?}"))),
            },
        }
    }
}

/// Cuts the nanoseconds off timestamps. Arrow's own cast would round those before 1970 up.
fn in_microseconds(values: &ArrayRef, has_infinities: bool) -> ArrayRef {
    let moments = values.as_primitive::<TimestampNanosecondType>();
    let cut = |moment: i64| match has_infinities && moment.unsigned_abs() == i64::MAX as u64 {
        true => moment,
        false => moment.div_euclid(1000),
    };
    let cut = moments.unary::<_, TimestampMicrosecondType>(cut);
    Arc::new(cut.with_timezone_opt(moments.timezone()))
}

pub(super) fn has_arrow_schema(footer: &ParquetMetaData) -> bool {
    let mut notes = footer.file_metadata().key_value_metadata().into_iter().flatten();
    notes.any(|note| note.key == ARROW_SCHEMA_META_KEY)
}

fn interval(bytes: &[u8]) -> IntervalMonthDayNano {
    let (parts, _) = bytes.as_chunks();
    let [months, days] = [parts[0], parts[1]].map(i32::from_le_bytes);
    IntervalMonthDayNano::new(months, days, i64::from(u32::from_le_bytes(parts[2])) * 1_000_000)
}

fn uuid_text(bytes: &[u8]) -> String {
    let hex = |part: &[u8]| part.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    [0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hex(&bytes[part])).join("-")
}

/// The footer of the same file, in which the library takes the intervals for bytes.
pub(super) fn with_intervals_as_bytes(footer: &ParquetMetaData) -> Result<ParquetMetaData> {
    let file = footer.file_metadata();
    let schema = SchemaDescriptor::new(without_intervals(&file.schema_descr().root_schema_ptr())?);
    let writer = file.created_by().map(str::to_owned);
    let file =
        FileMetaData::new(file.version(), file.num_rows(), writer, None, schema.into(), None);
    Ok(ParquetMetaData::new(file, footer.row_groups().to_vec()))
}

fn without_intervals(node: &TypePtr) -> Result<TypePtr> {
    Ok(Arc::new(match &**node {
        Type::GroupType { basic_info, fields } => Type::GroupType {
            basic_info: basic_info.clone(),
            fields: fields.iter().map(without_intervals).collect::<Result<_>>()?,
        },
        Type::PrimitiveType { basic_info, physical_type, type_length, .. }
            if basic_info.converted_type() == ConvertedType::INTERVAL =>
        {
            Type::primitive_type_builder(basic_info.name(), *physical_type)
                .with_repetition(basic_info.repetition())
                .with_length(*type_length)
                .build()?
        }
        Type::PrimitiveType { .. } => return Ok(node.clone()),
    }))
}
