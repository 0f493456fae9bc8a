//! Flushes and merges of rows that were written with very different columns.

use understudy_rows::Column;

use super::*;

impl Sales {
    /// Commits a receipt while the table has a hundred more columns, and gives that shape.
    fn put_wide(&mut self, receipt: i64) -> Arc<TableShape> {
        let (mut wide, mut values) = (TableShape::clone(&self.shape), row([receipt, 0, 1]));
        for id in (0..100).map(|nth| ColumnId(receipt as u32 * 100 + nth)) {
            wide.columns.push(Column { id, column_type: ColumnType::Int64, missing: Integer(-1) });
            values.push(Integer(receipt));
        }
        let (wide, edits) = (Arc::new(wide), vec![(Statement(1), Edit::Put(values))]);
        let mut write = Write::edits(wide.clone(), edits).unwrap();
        let planned = support::plan(&self.rows, &mut write, transaction(self.now), None).unwrap();
        self.rows.apply(&planned.change);
        self.commit();
        wide
    }

    /// The number of rows times the number of columns, over all files.
    fn stored_values(&self) -> i64 {
        let count = |path: &String| {
            let reader = self.as_parquet(path);
            reader.metadata().file_metadata().num_rows() * reader.schema().fields().len() as i64
        };
        self.rows.files().iter().map(count).sum()
    }
}

#[test]
fn old_rows_are_not_padded_with_every_column_that_the_table_has_had() {
    let mut sales = Sales::with(Settings { index_segments: 1000, ..Settings::tiny() });
    sales.bulk(BulkAction::Insert, (100..112).map(|n| [n, 0, 1])).unwrap();
    sales.commit();
    let mut shapes = Vec::new();
    for receipt in 1..=12 {
        (0..3).for_each(|nth| sales.put([200 + receipt * 3 + nth, 0, 1]));
        shapes.push(sales.put_wide(receipt));
    }
    // An open transaction's rows must be found at their new addresses.
    sales.put([0, 0, 1]);
    let before = sales.all(sales.now).unwrap().len();
    sales.maintain(0);
    sales.maintain(10);
    sales.commit();

    // With all 1,200 columns in every row there would be 70,000.
    assert!(sales.stored_values() < 20_000, "{}", sales.stored_values());
    for (receipt, shape) in (1..).zip(shapes) {
        let view = sales.rows.view(shape, Timestamp(sales.now), None, |_| false).unwrap();
        let rows = view.rows(&Filter::default()).unwrap();
        assert_eq!(rows.len(), before + 1);
        for row in rows {
            let added = if row[0] == Integer(receipt) { receipt } else { -1 };
            assert_eq!(row[3..], vec![Integer(added); 100]);
        }
    }
}
