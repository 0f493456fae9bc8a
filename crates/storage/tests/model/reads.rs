//! The steps that ask storage a question, and compare its answer with the oracle's.

use std::ops::Bound;

use arrow::array::RecordBatch;
use rand::Rng;
use rand::seq::IteratorRandom;
use understudy_placement::{Outcome, Statement, Timestamp, TransactionId};
use understudy_rows::{
    ColumnId, ColumnType, Condition, Filter, Key, Row, TableShape, Test, rows_of,
};
use understudy_storage::{Allowance, Current, Few, PartView, Result, TableView};

use crate::oracle::{Cells, row_of};
use crate::{History, random, support};

impl History {
    pub fn look_up(&mut self, transaction: TransactionId) {
        let keys: Vec<Key> = (0..20)
            .map(|_| self.shape.key_of(&random::row(&mut self.random, &self.shape)))
            .collect();
        let snapshot = self.snapshot();
        let expected = keys.iter().map(|key| Current {
            adders: Vec::new(),
            row: self.oracle.current(key, transaction).map(|cells| row_of(&self.shape, cells)),
            changed_at: self.oracle.changed_at(key, snapshot),
            pending: self.oracle.other_writer(key, transaction),
        });
        let expected: Vec<Current> = expected.collect();
        for copy in &self.copies {
            assert_eq!(
                support::look_up(copy, &self.shape, &keys, transaction, snapshot).unwrap(),
                expected
            );
        }
    }

    pub fn read(&mut self, transaction: TransactionId) {
        let (shape, snapshot) = (self.shape.clone(), self.snapshot());
        let filter = random::filter(&mut self.random, &shape);
        let passes = |cells: &Cells| filter.passes(&shape, &row_of(&shape, cells));
        // A transaction moves its snapshot past the rows that it changes.
        let could_see = |history: &History, writer| history.earliest_commit(writer) <= snapshot.0;
        let statement = self.oracle.open[&transaction]
            .iter()
            .map(|edit| edit.0)
            .chain([Statement(u32::MAX)])
            .choose(&mut self.random);
        let own = Some(transaction).filter(|own| could_see(self, *own)).zip(statement);
        let mut view = self.copies[self.random.random_range(0..2)]
            .view(shape.clone(), snapshot, own, |_| true)
            .unwrap();

        let mut oracle = self.oracle.clone();
        let others: Vec<_> = oracle
            .open
            .keys()
            .copied()
            .filter(|other| own.is_none_or(|(own, _)| own != *other))
            .collect();
        let touches = |other: &&TransactionId| {
            let edits = oracle.net_edits(**other, Statement(u32::MAX));
            edits.iter().any(|(key, cells)| {
                cells.iter().chain(oracle.at(key, Timestamp(u64::MAX))).any(passes)
            })
        };
        assert_eq!(
            view.undecided(&filter).unwrap(),
            others.iter().filter(touches).copied().collect::<Vec<_>>()
        );
        for other in others {
            if could_see(self, other) && self.random.random_bool(0.2) {
                view.learn(other, Outcome::Committed(snapshot));
                oracle.commit(other, snapshot);
            }
        }

        let after = self.snapshot().min(snapshot);
        assert_eq!(
            view.changed(&filter, after).unwrap(),
            oracle.touched(after, snapshot).into_iter().any(passes)
        );

        let mut table = oracle.table_at(snapshot);
        table.extend(own.into_iter().flat_map(|(own, statement)| oracle.net_edits(own, statement)));
        let all = sorted(table.values().flatten().map(|cells| row_of(&shape, cells)).collect());
        let expected: Vec<Row> =
            all.iter().filter(|row| filter.passes(&shape, row)).cloned().collect();
        assert_eq!(sorted(view.rows(&filter).unwrap()), expected, "{filter:?}");
        let counted: usize = view.scan(&[], &filter).map(|batch| batch.unwrap().num_rows()).sum();
        assert_eq!(counted, expected.len());
        let (columns, every) = (
            Vec::from_iter(shape.columns.iter().map(|it| it.id)),
            Vec::from_iter(0..shape.columns.len()),
        );
        let found = view
            .scan(&every, &filter)
            .indexed_by(&columns)
            .flat_map(|batch| rows_of(&batch.unwrap()).unwrap());
        assert_eq!(sorted(found.collect()), expected, "{filter:?}, through secondary indexes");
        let indexed = if self.random.random_bool(0.5) { &columns[..] } else { &[] };
        check_few(&view, &filter, indexed, &expected);
        // This one recurs, so its window is met again after all kinds of change.
        let test = Test::Between(Bound::Unbounded, Bound::Unbounded);
        let first = shape.columns[shape.order.first().copied().unwrap_or(0)].id;
        let recurring = Filter { conditions: vec![Condition { column: first, test }] };
        let passing = all.iter().filter(|row| recurring.passes(&shape, row)).cloned();
        check_few(&view, &recurring, &[], &Vec::from_iter(passing));

        self.check_identities(&view).unwrap();
        if self.random.random_bool(0.1)
            && let Some((earlier, rows)) = self.held_view.replace((view, all))
        {
            assert_eq!(sorted(earlier.rows(&Filter::default()).unwrap()), rows);
        }
    }

    /// Any time since the history horizon shows what was committed by then, and no open change.
    pub fn read_as_of(&mut self, transaction: TransactionId) {
        let copy = &self.copies[self.random.random_range(0..2)];
        let (earliest, now) = (copy.history_horizon().0.max(1), Timestamp(self.clock));
        let view_at = |as_of| {
            let shape = TableShape { as_of: Some(as_of), ..TableShape::clone(&self.shape) };
            copy.view(shape.into(), now, Some((transaction, Statement(u32::MAX))), |_| false)
        };
        assert!(view_at(earliest - 1).is_err());
        let as_of = self.random.random_range(earliest..=now.0);
        let (view, filter) =
            (view_at(as_of).unwrap(), random::filter(&mut self.random, &self.shape));
        let table = self.oracle.table_at(Timestamp(as_of));
        let mut rows = sorted(table.values().flatten().map(|it| row_of(&self.shape, it)).collect());
        assert_eq!(sorted(view.rows(&Filter::default()).unwrap()), rows, "as of {as_of}");
        rows.retain(|row| filter.passes(&self.shape, row));
        assert_eq!(sorted(view.rows(&filter).unwrap()), rows, "{filter:?} as of {as_of}");
        check_few(&view, &filter, &[], &rows);

        // The versions since any earlier time lead to the same rows.
        let after = Timestamp(earliest.midpoint(as_of));
        let table = self.oracle.table_at(after);
        let first = Vec::from_iter(table.values().flatten().map(|it| row_of(&self.shape, it)));
        // So do the two sides of a comparison with that time.
        let side = |(own, other)| {
            let view = copy.view(self.shape.compared(own, other).into(), now, None, |_| false);
            let view = view.unwrap().compare(std::slice::from_ref(&filter)).unwrap();
            let rows = view.rows(&filter).unwrap();
            Vec::from_iter(rows.iter().map(|row| Row::from(&row[..row.len() - 1])))
        };
        let [gone, new] = [(after.0, as_of), (as_of, after.0)].map(side);
        assert!(side((as_of, as_of)).is_empty(), "a row that nothing has touched is on a side");
        let kept = first.iter().filter(|row| filter.passes(&self.shape, row)).cloned();
        let before_and_new = sorted(kept.chain(new).collect());
        assert_eq!(before_and_new, sorted([rows, gone].concat()), "{filter:?} {after:?} {as_of}");
        for with_unchanged in [false, true] {
            let mut latest = view_at(u64::MAX).unwrap();
            latest.add_amounts(&[Filter::default()]).unwrap();
            let versions = latest.versions(after, with_unchanged).unwrap();
            assert_eq!(versions.rows_before, first.len() as u64);
            let mut replayed = if with_unchanged { Vec::new() } else { first.clone() };
            for (batch, lifetimes) in versions.batches().map(Result::unwrap) {
                for (row, lifetime) in rows_of(&batch).unwrap().into_iter().zip(lifetimes) {
                    if !with_unchanged && lifetime.start == Timestamp(0) {
                        replayed.swap_remove(replayed.iter().position(|it| *it == row).unwrap());
                    }
                    replayed.extend(lifetime.contains(&Timestamp(as_of)).then_some(row));
                }
            }
            assert_eq!(sorted(replayed), sorted(view.rows(&Filter::default()).unwrap()));
        }
    }

    /// Rows are compared in order, since a cached sum of floats or a first row depends on it.
    fn check_identities(&mut self, view: &TableView) -> Result<()> {
        let rows_in = |part: &PartView| {
            let batches = part.scan(&[0, 1, 2], &Filter::default());
            batches
                .map(|batch| Ok(rows_of(&batch?)?))
                .collect::<Result<Vec<_>>>()
                .map(|it| it.concat())
        };
        for part in view.parts(&Filter::default()) {
            let mut of_pieces = Vec::new();
            for piece in part.clone().split(1) {
                let rows = rows_in(&piece)?;
                if let Some(identity) = piece.identity() {
                    assert_eq!(
                        *self.identified.entry(identity).or_insert_with(|| rows.clone()),
                        rows
                    );
                }
                of_pieces.extend(rows);
            }
            let rows = rows_in(&part)?;
            assert_eq!(of_pieces, rows);
            if let Some(identity) = part.identity() {
                assert_eq!(*self.identified.entry(identity).or_insert_with(|| rows.clone()), rows);
            }
        }
        Ok(())
    }
}

/// A bounded read gives exactly the rows of a scan, or none at all.
fn check_few(view: &TableView, filter: &Filter, indexed: &[ColumnId], expected: &[Row]) {
    let (views, every) =
        ([view.clone(), view.clone()], Vec::from_iter(0..view.shape().columns.len()));
    let read = |rows, may_read_disk| {
        let allowance = &mut Allowance { rows, tests: usize::MAX, may_read_disk };
        TableView::read_few(&views, &every, filter, indexed, allowance).unwrap()
    };
    let twice = sorted([expected, expected].concat());
    // The later ones may go through windows, which can have no texts.
    let is_short = |&it: &usize| {
        !matches!(view.shape().columns[it].column_type, ColumnType::Text | ColumnType::Bytes)
    };
    let short = Vec::from_iter(every.iter().copied().filter(is_short).take(4));
    let of_short = |row: &Row| Row::from_iter(short.iter().map(|&it| row[it].clone()));
    for may_read_disk in [false, true, true, true, false, true] {
        let allowance = &mut Allowance { rows: twice.len(), tests: usize::MAX, may_read_disk };
        match TableView::read_few(&views, &short, filter, &[], allowance).unwrap() {
            Few::Found { rows, .. } if short.is_empty() => assert_eq!(rows, twice.len()),
            Few::Found { columns, .. } => {
                let schema = view.shape().schema_of(short.iter().copied());
                let found = rows_of(&RecordBatch::try_new(schema, columns).unwrap()).unwrap();
                assert_eq!(sorted(found), sorted(twice.iter().map(of_short).collect()));
            }
            other => assert!(matches!(other, Few::Cold) && !may_read_disk, "{other:?}"),
        }
    }
    for may_read_disk in [false, true] {
        match read(twice.len(), may_read_disk) {
            Few::Found { columns, .. } => {
                let batch = RecordBatch::try_new(view.shape().schema(), columns).unwrap();
                assert_eq!(sorted(rows_of(&batch).unwrap()), twice, "{filter:?}");
            }
            other => assert!(matches!(other, Few::Cold) && !may_read_disk, "{other:?}"),
        }
    }
    assert!(twice.is_empty() || matches!(read(twice.len() - 1, true), Few::TooMany));
}

fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort();
    rows
}
