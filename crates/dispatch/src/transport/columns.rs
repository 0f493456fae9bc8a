//! Columns as bare values, for rows that travel in many small runs.
//!
//! An Arrow stream would give each run a header that takes longer to write and to check than a few
//! dozen rows do, and would leave its reader with a tiny batch for each. Both ends already know the
//! columns' types. So a run is only its columns' values, one column after another, and the reader
//! appends those of many runs to one array.
//!
//! Each column of a run has a byte that says whether a bitmap of its valid rows follows, and then:
//!
//! | type | values |
//! | --- | --- |
//! | of 1, 2, 4, 8 or 16 bytes | [packed integers](super::integers) |
//! | boolean | a bitmap |
//! | text or bytes | the lengths, a byte that says if one value stands for all, and the bytes |
//! | array | the lengths, and then the elements as a column |
//! | record | each field, as a column |
//! | any other | the length of an Arrow stream, and the stream |

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryArray, BinaryViewArray, BooleanArray,
    BooleanBufferBuilder, ListArray, NullArray, RecordBatch, RecordBatchOptions, StringArray,
    StringViewArray, StructArray, make_array, new_empty_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::concat;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion_common::{Result, internal_datafusion_err};

use super::integers::{Count, Integers, is_integer_width};
use super::{decode_batches, encode_batches};

/// The longest value that a view holds in itself.
const MAX_INLINE_BYTES: usize = 12;
/// A reader takes memory for every copy, so a page must not stand for far more than its length.
const MAX_REPEATED_BYTES: usize = 32;

/// Columns that have been made ready for runs of their rows to be written.
pub(crate) struct ColumnWriter(Vec<Column>);

struct Column {
    valid: Option<BooleanBuffer>,
    values: Values,
}

enum Values {
    Integers(Integers),
    Bits(BooleanBuffer),
    Bytes(Extents, Vec<u8>),
    /// Every row has this short value.
    Repeated(Extents, Vec<u8>),
    Lists(Extents, Box<Column>),
    Fields(ColumnWriter),
    Other(ArrayRef),
}

/// Where the bytes or the elements of each row are.
struct Extents {
    offsets: OffsetBuffer<i32>,
    lengths: Integers,
}

impl ColumnWriter {
    pub fn new(columns: &[ArrayRef]) -> ColumnWriter {
        ColumnWriter::of(columns, Count::OneForEachRow)
    }

    fn of(columns: &[ArrayRef], count: Count) -> ColumnWriter {
        ColumnWriter(columns.iter().map(|column| Column::new(column, count)).collect())
    }

    pub fn write(&self, rows: Range<usize>, out: &mut Vec<u8>) -> Result<()> {
        self.0.iter().try_for_each(|column| column.write(rows.clone(), out))
    }
}

impl Column {
    fn new(array: &ArrayRef, count: Count) -> Column {
        fn text(text: Option<&str>) -> Option<&[u8]> {
            text.map(str::as_bytes)
        }
        let values = match array.data_type() {
            DataType::Null => Values::Fields(ColumnWriter(Vec::new())),
            DataType::Boolean => Values::Bits(array.as_boolean().values().clone()),
            DataType::Utf8View => joined(array.as_string_view().iter().map(text), count),
            DataType::Utf8 => joined(array.as_string::<i32>().iter().map(text), count),
            DataType::BinaryView => joined(array.as_binary_view().iter(), count),
            DataType::Binary => joined(array.as_binary::<i32>().iter(), count),
            DataType::List(_) => {
                let lists = array.as_list::<i32>();
                let (start, end) = (lists.offsets()[0], lists.offsets()[lists.len()]);
                let elements = lists.values().slice(start as usize, (end - start) as usize);
                Values::Lists(
                    Extents::new(lists.offsets().lengths(), count),
                    Column::new(&elements, Count::Unlimited).into(),
                )
            }
            DataType::Struct(_) => {
                Values::Fields(ColumnWriter::of(array.as_struct().columns(), count))
            }
            other => match integer_width(other) {
                Some(width) => {
                    let data = array.to_data();
                    let (start, length) = (data.offset() * width, data.len() * width);
                    let bytes = data.buffers()[0].slice_with_length(start, length);
                    Values::Integers(Integers::new(width, bytes, count))
                }
                None => Values::Other(array.clone()),
            },
        };
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        Column { valid: nulls.map(|nulls| nulls.inner().clone()), values }
    }

    fn write(&self, rows: Range<usize>, out: &mut Vec<u8>) -> Result<()> {
        out.push(u8::from(self.valid.is_some()));
        if let Some(valid) = &self.valid {
            write_bits(valid, rows.clone(), out);
        }
        match &self.values {
            Values::Integers(integers) => integers.write(rows, out),
            Values::Bits(bits) => write_bits(bits, rows, out),
            Values::Bytes(extents, bytes) => {
                let range = extents.write(rows, out);
                out.push(0);
                out.extend_from_slice(&bytes[range]);
            }
            Values::Repeated(extents, value) => {
                let is_needed = !extents.write(rows, out).is_empty();
                out.push(is_needed.into());
                out.extend(value.iter().filter(|_| is_needed));
            }
            Values::Lists(extents, elements) => elements.write(extents.write(rows, out), out)?,
            Values::Fields(fields) => fields.write(rows, out)?,
            Values::Other(array) => {
                let run = RecordBatch::try_from_iter([("", array.slice(rows.start, rows.len()))])?;
                let stream = encode_batches([&run])?;
                out.extend((stream.len() as u64).to_le_bytes());
                out.extend_from_slice(&stream);
            }
        }
        Ok(())
    }
}

fn joined<'v>(values: impl Iterator<Item = Option<&'v [u8]>>, count: Count) -> Values {
    let mut bytes = Vec::new();
    let values = values.map(Option::unwrap_or_default).inspect(|it| bytes.extend_from_slice(it));
    let extents = Extents::new(values.map(<[u8]>::len), count);
    let first = extents.offsets.lengths().next().unwrap_or(0);
    if count == Count::OneForEachRow
        && (1..=MAX_REPEATED_BYTES).contains(&first)
        && extents.offsets.lengths().all(|length| length == first)
        && bytes[first..] == bytes[..bytes.len() - first]
    {
        bytes.truncate(first);
        return Values::Repeated(extents, bytes);
    }
    Values::Bytes(extents, bytes)
}

fn write_bits(bits: &BooleanBuffer, rows: Range<usize>, out: &mut Vec<u8>) {
    let end = out.len() + rows.len().div_ceil(8);
    let words = bits.inner().bit_chunks(bits.offset() + rows.start, rows.len());
    words.iter_padded().for_each(|word| out.extend(word.to_le_bytes()));
    out.truncate(end);
}

impl Extents {
    fn new(lengths: impl Iterator<Item = usize>, count: Count) -> Extents {
        let offsets = OffsetBuffer::from_lengths(lengths);
        let lengths = Vec::from_iter(offsets.lengths().map(|length| length as i32));
        Extents { offsets, lengths: Integers::new(size_of::<i32>(), lengths.into(), count) }
    }

    /// Writes the rows' lengths, and gives the range of what they hold.
    fn write(&self, rows: Range<usize>, out: &mut Vec<u8>) -> Range<usize> {
        self.lengths.write(rows.clone(), out);
        self.offsets[rows.start] as usize..self.offsets[rows.end] as usize
    }
}

/// The width of a type whose bits can pass for a signed integer's.
fn integer_width(data_type: &DataType) -> Option<usize> {
    data_type.primitive_width().filter(|&width| is_integer_width(width))
}

/// How many rows a run has, and those of its bytes that have not been read.
pub(crate) type Run<'b> = (usize, &'b [u8]);

/// One batch of the rows of all these runs.
pub(crate) fn read_runs(runs: &mut [Run], schema: SchemaRef) -> Result<RecordBatch> {
    let columns = schema.fields().iter().map(|field| read_column(runs, field.data_type()));
    let columns = columns.collect::<Option<_>>();
    let columns = columns.filter(|_| runs.iter().all(|(_, unread)| unread.is_empty()));
    let columns = columns.ok_or_else(|| internal_datafusion_err!("some rows are garbled"))?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows_in(runs)));
    Ok(RecordBatch::try_new_with_options(schema, columns, &options)?)
}

fn rows_in(runs: &[Run]) -> usize {
    runs.iter().map(|(rows, _)| rows).sum()
}

/// Takes the next column from each run. Gives `None` if the bytes do not fit the type.
fn read_column(runs: &mut [Run], data_type: &DataType) -> Option<ArrayRef> {
    let (rows, nulls) = (rows_in(runs), read_nulls(runs)?);
    Some(match data_type {
        DataType::Null => Arc::new(NullArray::new(rows)),
        DataType::Boolean => {
            let mut bits = BooleanBufferBuilder::new(rows);
            runs.iter_mut().try_for_each(|run| read_bits(run, &mut bits))?;
            Arc::new(BooleanArray::new(bits.finish(), nulls))
        }
        DataType::Binary | DataType::Utf8 | DataType::BinaryView | DataType::Utf8View => {
            let offsets = read_offsets(runs)?;
            let mut bytes = Vec::with_capacity(offsets[rows] as usize);
            for (length, (rows, unread)) in held_by_each(runs, &offsets).into_iter().zip(runs) {
                let copies = if *unread.split_off_first()? == 0 { 1 } else { *rows };
                let value = unread.split_off(..length.checked_div(copies)?)?;
                (0..copies).for_each(|_| bytes.extend_from_slice(value));
            }
            retyped(BinaryArray::try_new(offsets, bytes.into(), nulls).ok()?, data_type)?
        }
        DataType::List(field) => {
            let offsets = read_offsets(runs)?;
            let unread = runs.iter().map(|&(_, unread)| unread);
            let mut inner = Vec::from_iter(held_by_each(runs, &offsets).into_iter().zip(unread));
            let elements = read_column(&mut inner, field.data_type())?;
            runs.iter_mut().zip(inner).for_each(|((_, unread), (_, rest))| *unread = rest);
            Arc::new(ListArray::try_new(field.clone(), offsets, elements, nulls).ok()?)
        }
        DataType::Struct(fields) => {
            let columns = fields.iter().map(|field| read_column(runs, field.data_type()));
            let columns = columns.collect::<Option<_>>()?;
            Arc::new(StructArray::try_new_with_length(fields.clone(), columns, nulls, rows).ok()?)
        }
        _ if let Some(width) = integer_width(data_type) => {
            let data = ArrayData::builder(data_type.clone()).len(rows).nulls(nulls);
            make_array(data.add_buffer(Integers::read(runs, width)?).build().ok()?)
        }
        _ if runs.is_empty() => new_empty_array(data_type),
        _ => {
            let read = |(_, unread): &mut Run| {
                let length = unread.split_off(..size_of::<u64>())?.try_into().ok()?;
                let stream = unread.split_off(..u64::from_le_bytes(length) as usize)?;
                decode_batches(stream).ok()?.pop()?.columns().first().cloned()
            };
            let arrays = runs.iter_mut().map(read).collect::<Option<Vec<_>>>()?;
            concat(&Vec::from_iter(arrays.iter().map(AsRef::as_ref))).ok()?
        }
    })
}

fn retyped(values: BinaryArray, data_type: &DataType) -> Option<ArrayRef> {
    // Kernels are quicker over views that have no buffer at all.
    let are_short = values.offsets().lengths().all(|length| length <= MAX_INLINE_BYTES);
    let texts = |values| StringArray::try_from_binary(values).ok();
    Some(match data_type {
        DataType::Utf8View if are_short => Arc::new(StringViewArray::from(&texts(values)?).gc()),
        DataType::Utf8View => Arc::new(StringViewArray::from(&texts(values)?)),
        DataType::Utf8 => Arc::new(texts(values)?),
        DataType::BinaryView if are_short => Arc::new(BinaryViewArray::from(&values).gc()),
        DataType::BinaryView => Arc::new(BinaryViewArray::from(&values)),
        _ => Arc::new(values),
    })
}

fn read_nulls(runs: &mut [Run]) -> Option<Option<NullBuffer>> {
    let (mut valid, mut rows) = (BooleanBufferBuilder::new(0), 0);
    for run in runs {
        if *run.1.split_off_first()? != 0 {
            valid.append_n(rows - valid.len(), true);
            read_bits(run, &mut valid)?;
        }
        rows += run.0;
    }
    Some((!valid.is_empty()).then(|| {
        valid.append_n(rows - valid.len(), true);
        NullBuffer::new(valid.finish())
    }))
}

fn read_bits((rows, unread): &mut Run, bits: &mut BooleanBufferBuilder) -> Option<()> {
    unread.split_off(..rows.div_ceil(8)).map(|packed| bits.append_packed_range(0..*rows, packed))
}

fn read_offsets(runs: &mut [Run]) -> Option<OffsetBuffer<i32>> {
    let lengths = Integers::read(runs, size_of::<u32>())?;
    Some(OffsetBuffer::from_lengths(lengths.typed_data::<u32>().iter().map(|&it| it as usize)))
}

/// How many bytes or elements the rows of each run hold.
fn held_by_each(runs: &[Run], offsets: &[i32]) -> Vec<usize> {
    let mut end = 0;
    let held = |(rows, _): &Run| {
        end += rows;
        (offsets[end] - offsets[end - rows]) as usize
    };
    runs.iter().map(held).collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::{Decimal128Array, FixedSizeBinaryArray, Float64Array};
    use arrow::compute::{cast, concat_batches};
    use arrow::datatypes::{Field, IntervalUnit};
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    const ROWS: usize = 200;

    /// Columns of every kind, whose integers need up to `bits` bits beside their sign.
    fn sample(bits: u32) -> RecordBatch {
        let drawn = |row: usize| xxh3_64_with_seed(&row.to_le_bytes(), bits.into());
        // Some batches have no nulls at all.
        let is_valid = |row| bits.is_multiple_of(3) || !drawn(row).is_multiple_of(7);
        let nulls = || Some(NullBuffer::from_iter((ROWS..2 * ROWS).map(is_valid)));
        let choices = || (0..ROWS).map(|row| is_valid(row).then_some(drawn(row) as usize % 4));
        let largest = i128::MAX >> (127 - bits);
        let integers = choices().map(|it| Some([largest, !largest, 0, -1][it?]));
        let integers =
            Decimal128Array::from_iter(integers).with_precision_and_scale(38, 0).unwrap();
        let long = if bits.is_multiple_of(2) { "longer than a view can hold" } else { "short" };
        let texts = StringViewArray::from_iter(choices().map(|it| Some(["", "é", long, "a"][it?])));
        let label =
            StringViewArray::from_iter_values(choices().map(|_| &long[bits as usize % 6..]));
        let floats = choices().map(|it| Some([-0.0, f64::NAN, 5e-324, 1.5][it?]));

        use DataType::*;
        let mut columns = Vec::from(
            [Int8, Int16, Int32, Int64, UInt8, UInt64, Float32, Decimal256(76, 0)]
                .map(|to| cast(&integers, &to).unwrap()),
        );
        let dictionary = Dictionary(Int32.into(), Utf8.into());
        columns
            .extend([Utf8View, Utf8, BinaryView, dictionary].map(|to| cast(&texts, &to).unwrap()));
        columns.push(cast(&columns[9], &Binary).unwrap());
        columns.push(cast(&columns[3], &Boolean).unwrap());
        let intervals = integers.to_data().into_builder();
        let intervals = intervals.data_type(Interval(IntervalUnit::MonthDayNano)).build().unwrap();
        let fixed = FixedSizeBinaryArray::new(16, integers.values().inner().clone(), nulls());
        columns.extend([make_array(intervals), Arc::new(fixed), Arc::new(integers)]);
        columns.push(Arc::new(Float64Array::from_iter(floats)));
        columns.push(Arc::new(NullArray::new(ROWS)));
        columns.push(Arc::new(label));

        let field = |of: &ArrayRef| Arc::new(Field::new("f", of.data_type().clone(), true));
        let records =
            StructArray::new(columns.iter().map(field).collect(), columns.clone(), nulls());
        let mut nested: ArrayRef = Arc::new(records);
        for _ in 0..2 {
            let offsets = OffsetBuffer::from_lengths((0..ROWS).map(|row| [0, 3, 1, 0][row % 4]));
            nested = Arc::new(ListArray::new(field(&nested), offsets, nested, nulls()));
            columns.push(nested.clone());
        }
        RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|it| ("c", it, true)))
            .unwrap()
    }

    #[test]
    fn runs_of_every_type_and_width_come_together_unchanged() -> Result<()> {
        for bits in 0..128 {
            let (one, other) = (sample(bits), sample((bits + 31) % 128).slice(5, 150));
            let cuts = [(&one, 1..3), (&other, 0..0), (&other, 2..150), (&one, 0..ROWS)];
            let written = cuts.clone().map(|(batch, rows)| {
                let mut out = Vec::new();
                ColumnWriter::new(batch.columns()).write(rows.clone(), &mut out).unwrap();
                (rows.len(), out)
            });
            let expected = cuts.map(|(batch, rows)| batch.slice(rows.start, rows.len()));
            let mut runs = written.each_ref().map(|(rows, bytes)| (*rows, &bytes[..]));
            assert!(
                read_runs(&mut runs, one.schema())? == concat_batches(&one.schema(), &expected)?
            );

            let (rows, bytes) = &written[0];
            assert!(read_runs(&mut [(*rows, &bytes[..bytes.len() - 1])], one.schema()).is_err());
            assert_eq!(read_runs(&mut [], one.schema())?.num_rows(), 0);
        }
        Ok(())
    }

    #[test]
    fn a_value_takes_only_the_bits_in_which_those_of_its_batch_differ() -> Result<()> {
        for least in [0, -5, i64::MIN, i64::MAX - 31, 1 << 40].map(i128::from) {
            let amounts = Decimal128Array::from_iter_values((0..800).map(|it| least + it * 7 % 32));
            let regions = StringViewArray::from_iter_values(["Borders"; 800]);
            let columns: [(_, ArrayRef); 2] = [("a", Arc::new(amounts)), ("r", Arc::new(regions))];
            let (batch, mut out) = (RecordBatch::try_from_iter(columns)?, Vec::new());
            ColumnWriter::new(batch.columns()).write(0..800, &mut out)?;
            assert!(out.len() <= 800 * 5 / 8 + 24, "{}", out.len());
            assert_eq!(read_runs(&mut [(800, &out)], batch.schema())?, batch);
        }
        Ok(())
    }

    #[test]
    fn equal_elements_of_an_array_take_a_byte_each() -> Result<()> {
        let zeros: ArrayRef = Arc::new(Decimal128Array::from_value(0, 1000));
        let texts =
            ["", "a"].map(|it| Arc::new(StringViewArray::from_iter_values([it; 1000])) as _);
        for elements in texts.into_iter().chain([zeros]) {
            let field = Arc::new(Field::new("f", elements.data_type().clone(), true));
            let list = ListArray::new(field, OffsetBuffer::from_lengths([1000]), elements, None);
            let mut out = Vec::new();
            ColumnWriter::new(&[Arc::new(list)]).write(0..1, &mut out)?;
            assert!(out.len() > 1000);
        }
        Ok(())
    }
}
