//! What some programs mean by the values that they write, which only the footer's notes tell.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Date32Type, Field, TimeUnit, TimestampMicrosecondType};
use arrow::error::ArrowError;
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;

use super::annotations::Annotation;

/// 15 October 1582, in days since 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
/// 1 March of the year 200, after which the two calendars agree for a century.
const CALENDARS_AGREE_FROM: i64 = -646_420;
const JULIAN_CENTURY_DAYS: i64 = 36_525;
/// 1 January 1900. Before it, Spark's old and new calendars differ in the offsets of time zones.
const FIRST_DAY_OF_ZONES: i64 = -25_567;
const DAY_MICROSECONDS: i64 = 86_400_000_000;

/// What a file's footer says about the program that wrote it.
#[derive(Default)]
pub struct Habits {
    duckdb_version: Option<(u32, u32)>,
    /// Whether old days count in the Julian calendar: in other types, and in an `INT96`.
    is_julian: [bool; 2],
    is_in_utc: bool,
    /// Spark's names for the types of the columns.
    spark_types: BTreeMap<String, String>,
}

#[derive(Deserialize)]
struct SparkSchema {
    fields: Vec<SparkField>,
}

#[derive(Deserialize)]
struct SparkField {
    name: String,
    r#type: SparkType,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum SparkType {
    Plain(String),
    Nested {
        #[serde(rename = "elementType")]
        element: Option<Box<SparkType>>,
    },
}

impl SparkType {
    /// That of its values, or of their elements.
    fn name(self) -> Option<String> {
        match self {
            SparkType::Plain(name) => Some(name),
            SparkType::Nested { element } => element?.name(),
        }
    }
}

fn version(text: &str) -> Option<(u32, u32)> {
    let mut numbers = text.split('.').map(|number| number.parse().ok());
    Some((numbers.next()??, numbers.next()??))
}

impl Habits {
    pub(super) fn of(file: &FileMetaData) -> understudy_values::Result<Habits> {
        let spark_note = |name: &str| {
            let mut notes = file.key_value_metadata().into_iter().flatten();
            let note = notes.find(|it| it.key.strip_prefix("org.apache.spark.") == Some(name))?;
            Some(note.value.as_deref().unwrap_or_default())
        };
        let spark_is_before =
            |first| spark_note("version").and_then(version).is_some_and(|it| it < first);
        let schema = spark_note("sql.parquet.row.metadata").filter(|it| it.contains("\"interval"));
        // Each value within a type is held as a tree while the type is read.
        understudy_values::reserve(schema.map_or(0, |text| 64 * text.len()))?;
        let schema = schema.and_then(|text| serde_json::from_str::<SparkSchema>(text).ok());
        let fields = schema.into_iter().flat_map(|schema| schema.fields);
        let after_duckdb = file.created_by().and_then(|writer| writer.strip_prefix("DuckDB"));
        Ok(Habits {
            duckdb_version: after_duckdb
                .map(|rest| rest.strip_prefix(" version v").and_then(version).unwrap_or_default()),
            is_julian: [("legacyDateTime", (3, 0)), ("legacyINT96", (3, 1))]
                .map(|(note, first)| spark_note(note).is_some() || spark_is_before(first)),
            is_in_utc: matches!(spark_note("timeZone"), Some("UTC" | "Etc/UTC" | "GMT" | "Z")),
            spark_types: fields.filter_map(|it| Some((it.name, it.r#type.name()?))).collect(),
        })
    }

    /// Whether a folder with this value is the partition of the nulls.
    pub(super) fn is_null_partition(&self, value: &str) -> bool {
        value == "__HIVE_DEFAULT_PARTITION__"
            || (value == "NULL" && self.duckdb_version.is_some_and(|it| it < (1, 5)))
    }

    /// What a column's values mean, if their type does not say it all.
    pub(super) fn annotation(&self, field: &Field, is_int96: bool) -> Option<Annotation> {
        let values = if let DataType::List(element) = field.data_type() { element } else { field };
        let extension = values.metadata().get("ARROW:extension:name");
        let is_interval =
            self.spark_types.get(field.name()).is_some_and(|it| it.starts_with("interval"));
        match values.data_type() {
            _ if extension.is_some_and(|name| name == "pandas.period") => Some(Annotation::Period),
            DataType::Int32 | DataType::Int64 if is_interval => Some(Annotation::Interval),
            DataType::Timestamp(TimeUnit::Nanosecond, _) => {
                Some(Annotation::Nanoseconds { has_infinities: self.duckdb_version.is_some() })
            }
            DataType::Date32 | DataType::Timestamp(_, Some(_))
                if self.is_julian[usize::from(is_int96)] =>
            {
                Some(Annotation::Julian { is_in_utc: self.is_in_utc })
            }
            _ => None,
        }
    }
}

/// How many days must be added to a day so that the Gregorian calendar gives it the name that it
/// had in its own time. The Julian calendar has three more leap days in every four centuries.
fn julian_shift(day: i64) -> i64 {
    let centuries = (day - CALENDARS_AGREE_FROM).div_euclid(JULIAN_CENTURY_DAYS);
    if day < FIRST_GREGORIAN_DAY { (centuries + 2).div_euclid(4) - centuries } else { 0 }
}

/// Dates or timestamps in Spark's old calendar, as those that have the same names in ours.
pub(super) fn from_julian(values: &ArrayRef, is_in_utc: bool) -> Result<ArrayRef, ArrowError> {
    let DataType::Timestamp(_, zone) = values.data_type() else {
        let renamed = |day: i32| day.saturating_add(julian_shift(day.into()) as i32);
        return Ok(Arc::new(values.as_primitive::<Date32Type>().unary::<_, Date32Type>(renamed)));
    };
    let data_type = DataType::Timestamp(TimeUnit::Microsecond, zone.clone());
    let moments = cast_with_options(
        values,
        &data_type,
        &CastOptions { safe: false, ..CastOptions::default() },
    )?;
    let renamed = |moment: i64| match moment.div_euclid(DAY_MICROSECONDS) {
        ..FIRST_DAY_OF_ZONES if !is_in_utc => Err(ArrowError::CastError(
            "a time before 1900 is in Spark's legacy calendar, so write it again as CORRECTED"
                .into(),
        )),
        day => Ok(moment + julian_shift(day) * DAY_MICROSECONDS),
    };
    let moments = moments.as_primitive::<TimestampMicrosecondType>();
    Ok(Arc::new(
        moments.try_unary::<_, TimestampMicrosecondType, _>(renamed)?.with_data_type(data_type),
    ))
}

#[cfg(test)]
mod tests {
    use arrow::temporal_conversions::date32_to_datetime;

    use super::*;

    #[test]
    fn every_julian_day_keeps_its_name() {
        // Spark stores this for 1 January of the year 1.
        let mut day = -719_164;
        for (year, month) in (1..=1582).flat_map(|year| (1..=12).map(move |month| (year, month))) {
            let lengths =
                [31, 28 + u32::from(year % 4 == 0), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
            for nth in 1..=lengths[month - 1] {
                // As in Spark, a leap day that our calendar lacks becomes the next day.
                let is_lacking = (month, nth) == (2, 29) && year % 100 == 0 && year % 400 != 0;
                let (month, nth) = if is_lacking { (3, 1) } else { (month, nth) };
                if day < FIRST_GREGORIAN_DAY {
                    let found = date32_to_datetime((day + julian_shift(day)) as i32).unwrap();
                    assert_eq!(found.date().to_string(), format!("{year:04}-{month:02}-{nth:02}"));
                }
                day += 1;
            }
        }
        assert_eq!(julian_shift(FIRST_GREGORIAN_DAY), 0);
    }
}
