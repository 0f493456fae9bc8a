//! Encoding the blocks of a column, of any type.

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type, IntervalMonthDayNanoType};

use super::floats::Divisor;
use super::strings::StringWriter;
use super::{Integers, without_nulls};
use crate::column::Native;

/// Writes what [`StoredColumn::read`](super::StoredColumn::read) reads.
pub(crate) struct ColumnWriter(StringWriter);

impl ColumnWriter {
    /// For a column that will have so many blocks.
    pub fn new(blocks: usize) -> ColumnWriter {
        ColumnWriter(StringWriter::new(blocks))
    }

    /// Appends a block. Its piece must begin at an [aligned](crate::file::pad) place in `into`.
    /// It may give a few rows that have the same zone map as the whole block.
    pub fn write(&mut self, array: &dyn Array, into: &mut Vec<u8>) -> Option<Vec<u32>> {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        into.push(nulls.is_some().into());
        if let Some(nulls) = nulls {
            Integers::write(&Vec::from_iter(nulls.iter().map(i64::from)), into);
        }
        let write = |values, into: &mut _| Integers::write(&without_nulls(values, nulls), into);
        match (Native::of(array), array.data_type()) {
            (Native::I16(values), _) => write(values.iter().map(|&it| it.into()).collect(), into),
            (Native::I32(values), _) => write(values.iter().map(|&it| it.into()).collect(), into),
            (Native::I64(values), _) if nulls.is_none() => Integers::write(values, into),
            (Native::I64(values), _) => write(values.to_vec(), into),
            (Native::I128(values), _) => {
                let is_wide = (0..).zip(values).any(|(row, &value)| {
                    i64::try_from(value).is_err() && nulls.is_none_or(|it| it.is_valid(row))
                });
                write(values.iter().map(|&value| value as i64).collect(), into);
                into.push(is_wide.into());
                if is_wide {
                    write(values.iter().map(|&value| (value >> 64) as i64).collect(), into);
                }
            }
            (Native::Text(texts), _) => return self.0.write(&texts.clone().to_binary_view(), into),
            (Native::Bytes(values), _) => return self.0.write(values, into),
            (Native::Other, DataType::Boolean) => {
                write(array.as_boolean().values().iter().map(i64::from).collect(), into)
            }
            (Native::Other, DataType::Float32) => {
                let values = array.as_primitive::<Float32Type>().values().to_vec();
                Integers::write(&Divisor::write(&without_nulls(values, nulls), into), into)
            }
            (Native::Other, DataType::Float64) => {
                let values = array.as_primitive::<Float64Type>().values().to_vec();
                Integers::write(&Divisor::write(&without_nulls(values, nulls), into), into)
            }
            (Native::Other, _) => {
                let spans = array.as_primitive::<IntervalMonthDayNanoType>().values().iter();
                write(spans.clone().map(|span| span.nanoseconds).collect(), into);
                into.push(true.into());
                let high = spans.map(|it| i64::from(it.months) << 32 | i64::from(it.days as u32));
                write(high.collect(), into);
            }
        }
        None
    }
}
