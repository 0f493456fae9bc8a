//! What storage keeps on disk, and how its earlier formats are read.
//!
//! A segment or an index file is never converted. Its `FileId` has its format, by which its pieces
//! are decoded for as long as it lasts. The log's changes are outlined with the entries that hold
//! them, in `understudy_transaction`.

use serde::Deserializer;
use understudy_formats::{Format, changed_in};

use crate::escrow::LateAddition;
use crate::file::FileKind;
use crate::segment::{Directory, Footer, KeyIndex, PageList, ParquetDirectory};
use crate::slice::State;
use crate::tablet_index::PageTable;

understudy_formats::stored_types! {
    "state" => State,
    "segment-directory" => ParquetDirectory,
    "index-page-table" => PageTable,
    "late-addition" => LateAddition,
    "block-directory" => Directory,
    "key-index" => KeyIndex,
    "segment-footer" => Footer,
    "secondary-index" => PageList,
}

/// Format 8 said only whether a file belonged to a tablet index.
pub fn file_kind<'de, D: Deserializer<'de>>(from: D) -> Result<FileKind, D::Error> {
    changed_in(Format(9), from, |is_index| match is_index {
        true => FileKind::TabletIndex,
        false => FileKind::ParquetSegment,
    })
}

/// The encodings that an outline cannot see into. Each is as format 8 has it.
#[cfg(test)]
mod tests {
    use roaring::{RoaringBitmap, RoaringTreemap};
    use understudy_formats::Format;
    use understudy_placement::{Hashing, Layout};
    use understudy_rows::{Float, Interval, Spread, TableId, Value};

    use crate::{key, tablet_index};

    #[test]
    fn keys_and_their_hashes_never_change() {
        let values = [
            Value::Null,
            Value::Boolean(true),
            Value::Integer(-300),
            Value::Integer(i64::MAX),
            Value::Float(Float(-1.5)),
            Value::Float(Float(f64::NAN)),
            Value::Numeric(-1 << 70),
            Value::Text("é".to_owned()),
            Value::Bytes(vec![0, 7]),
            Value::Interval(Interval { months: 1, days: -2, nanoseconds: 3_000 }),
        ];
        let layout = Layout::even(3_200, 4).unwrap();
        let hashings = [
            Hashing::OneLevel,
            Hashing::TwoLevel(Spread { leading: 1, workers: 4 }),
            Hashing::Narrow { table: TableId(7), workers: 16 },
        ];
        let line = |value: &Value| {
            let mut key = Vec::new();
            key::encode(value, &mut key);
            let slices = hashings.map(|it| layout.slice_for_values(it, [value; 2].into_iter()).0);
            let hash = tablet_index::hash(&key);
            let key = String::from_iter(key.iter().map(|byte| format!("{byte:02x}")));
            format!("key {key} slices {slices:?} index {hash:x}\n")
        };
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/formats/8/keys.txt");
        let saved = std::fs::read_to_string(path).unwrap();
        assert_eq!(String::from_iter(values.iter().map(line)), saved);
    }

    #[test]
    fn sets_of_positions_are_read_as_they_were_written() {
        let listed = [20, 58, 48, 0, 0, 1, 0, 0, 0, 0, 0, 1, 0, 16, 0, 0, 0, 3, 0, 0, 1];
        let set: RoaringBitmap = Format(8).decode(&listed).unwrap();
        assert_eq!(set, RoaringBitmap::from([3, 256]));
        let run = [15, 59, 48, 0, 0, 1, 0, 0, 99, 0, 1, 0, 5, 0, 99, 0];
        let set: RoaringBitmap = Format(8).decode(&run).unwrap();
        assert_eq!(set, RoaringBitmap::from_iter(5..105));
        let wide = [&[32, 1, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0], &listed[1..]].concat();
        let set: RoaringTreemap = Format(8).decode(&wide).unwrap();
        assert_eq!(set, RoaringTreemap::from([(2 << 32) + 3, (2 << 32) + 256]));
    }
}
