use arrow::array::{AsArray, BinaryViewArray, Int64Array, StringViewArray};
use arrow::compute::interleave;

use super::fuzzing::{PATTERNS, TYPES, block, blocks, decode, encode, noise, sample};
use super::*;
use crate::zone_map::ZoneMap;

fn ranges(rows: usize) -> impl Iterator<Item = Range<usize>> {
    let ends = [0, 1, 17, 64, 1000, 1024, 1030, 2048, 2060, rows].map(|end| end.min(rows));
    ends.into_iter().flat_map(move |start| ends.map(|end| start..end)).filter(|it| !it.is_empty())
}

#[test]
fn every_type_and_pattern_comes_back_whole_in_ranges_and_row_by_row() {
    for (column_type, (name, pattern)) in TYPES.iter().flat_map(|&it| PATTERNS.map(|of| (it, of))) {
        let (mut arrays, mut columns) = (Vec::new(), Vec::new());
        for (rows, null_period) in [(1, 0), (9, 1), (300, 2), (1024, 0), (2300, 0), (2300, 11)] {
            let array = sample(column_type, pattern, rows, null_period);
            let column = decode(&encode(column_type, &array)).unwrap();
            let case = format!("{column_type:?}, {name}, {rows} rows, nulls {null_period}");
            for range in ranges(rows) {
                let expected = array.slice(range.start, range.len());
                assert_eq!(&column.slice(range).unwrap(), &expected, "{case}");
            }
            for period in [1, 3, 50, 900] {
                let listed = (0..rows as u32).filter(|&row| noise(row.into()) % period == 0);
                let listed = UInt32Array::from_iter_values(listed);
                assert_eq!(
                    &column.take(listed.values()).unwrap(),
                    &take(&array, &listed),
                    "{case}"
                );
            }
            for row in (0..rows).step_by(37) {
                assert_eq!(column.value(row).unwrap(), stored_value(&array, row), "{case}");
            }
            columns.extend([column, StoredColumn::plain(column_type, array.clone())]);
            arrays.extend([array.clone(), array]);
        }
        let some_of = |(nth, array): (usize, &ArrayRef)| {
            (array.len() / 2..array.len()).step_by(1 + nth % 3).take(9).map(move |row| (nth, row))
        };
        let places = Vec::from_iter(arrays.iter().enumerate().flat_map(some_of));
        let expected = interleave(&Vec::from_iter(arrays.iter().map(|it| &**it)), &places).unwrap();
        assert_eq!(&gather(column_type, &Vec::from_iter(&columns), &places).unwrap(), &expected);
    }
}

fn check_tests_on(array: ArrayRef) {
    let column = decode(&encode(ColumnType::Int64, &array)).unwrap();
    let Shape::Integers(integers) = column.shape() else { panic!("they are integers") };
    let values = array.as_primitive::<Int64Type>().values();
    assert_eq!(integers.map(0..values.len(), |it| it), values[..]);
    let [one, other] = [values[5], values[values.len() / 2]];
    let near = (one.saturating_add(1), other.saturating_sub(1));
    for (low, high) in [(one, one), (one, other), near, (i64::MIN, one), (other, i64::MAX)] {
        for range in ranges(values.len()) {
            let expected = values[range.clone()].iter().map(|it| (low..=high).contains(it));
            assert!(integers.between(range.clone(), low, high).iter().eq(expected));
            if values.is_sorted() {
                let expected = range.start + values[range.clone()].partition_point(|&it| it < low);
                assert_eq!(integers.partition_point(range, |it| it < low), expected);
            }
        }
    }
}

#[test]
fn integers_of_every_width_and_pattern_are_tested_as_their_values_would_be() {
    for (_, pattern) in PATTERNS {
        let mut values = Vec::from_iter((0..2300).map(pattern));
        check_tests_on(Arc::new(Int64Array::from(values.clone())));
        values.sort_unstable();
        check_tests_on(Arc::new(Int64Array::from(values)));
    }
    for shift in 0..64 {
        check_tests_on(Arc::new(Int64Array::from_iter((0..1100).map(|row| noise(row) >> shift))));
    }
}

#[test]
fn each_pattern_takes_about_the_bits_that_it_needs() {
    let bits = |(_, pattern)| {
        let array = sample(ColumnType::Int64, pattern, 4096, 0);
        encode(ColumnType::Int64, &array).len() * 8 / array.len()
    };
    assert_eq!(PATTERNS.map(bits), [0, 3, 16, 24, 64, 2, 8, 0, 6, 10, 4, 3, 5]);
}

#[test]
fn text_gets_the_encoding_that_suits_it() {
    let stored = |pattern, rows| {
        decode(&encode(ColumnType::Text, &sample(ColumnType::Text, pattern, rows, 0))).unwrap()
    };
    assert!(matches!(stored(|row| row % 1000, 4096).shape, Shape::Dictionary { .. }));
    assert!(matches!(stored(noise, 50).shape, Shape::Plain(_)));
    let compressed = stored(noise, 4096);
    assert!(matches!(compressed.shape, Shape::Compressed(_)));
    for _ in 0..2 {
        assert!(!compressed.is_worth_expanding());
        compressed.slice(0..4096).unwrap();
    }
    assert!(compressed.is_worth_expanding());
}

#[test]
fn the_nulls_after_a_long_text_take_no_room() {
    let text = |row: i64| match row {
        0 => Some("long".repeat(2500)),
        1..1000 => None,
        _ => Some(row.to_string()),
    };
    let array: ArrayRef = Arc::new(StringViewArray::from_iter((0..4000).map(text)));
    let column = decode(&encode(ColumnType::Text, &array)).unwrap();
    assert_eq!(&column.slice(0..4000).unwrap(), &array);
    assert!(column.memory_bytes() < 100_000);
}

/// The library pads the end of a group with zeros. A symbol that ended in one could match that
/// padding, and would shift every later value. Its training makes none, but does not promise so.
#[test]
fn compressed_bytes_gain_no_zeros() {
    let value = |row: i64| {
        let words = [noise(row), noise(!row)].map(i64::to_le_bytes).concat();
        let bytes = words.into_iter().flat_map(|byte| [b'a' + byte % 16, 0, 0]);
        Vec::from_iter(bytes.take(30 + row as usize % 7))
    };
    let array: ArrayRef = Arc::new(BinaryViewArray::from_iter_values((0..4096).map(value)));
    let column = decode(&encode(ColumnType::Bytes, &array)).unwrap();
    assert!(matches!(column.shape, Shape::Compressed(_)));
    assert_eq!(&column.slice(0..4096).unwrap(), &array);
}

#[test]
fn damage_to_the_start_of_a_block_causes_no_panic() {
    for (nth, bytes) in blocks().into_iter().enumerate() {
        for offset in 1..bytes.len().min(40) {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1 << ((nth + offset) % 8);
            block(&damaged);
            block(&bytes[..offset]);
        }
    }
}

#[test]
fn the_few_rows_that_a_writer_gives_have_the_zone_map_of_their_block() {
    let texts = [None, Some(""), Some("b"), Some("a text that is too long for its view")];
    for number in 0..4_usize.pow(5) {
        let array = StringViewArray::from_iter((0..10).map(|row| texts[number >> (row & !1) & 3]));
        let telling = ColumnWriter::new(1).write(&array, &mut Vec::new()).unwrap();
        assert_eq!(ZoneMap::of(&take(&array, &telling.into())), ZoneMap::of(&array), "{array:?}");
    }
}
