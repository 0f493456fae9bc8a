//! A stand-in for an incremental view whose groups are whole rows, each with its count.
//!
//! Only the grouping is its own. The files, levels and corrections are those of any rollup. The
//! groups are spread into rows again, so the checkers judge the view as they do any other read.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int64Array, RecordBatch};
use arrow::datatypes::Int64Type;
use understudy_host::{codec, probe};
use understudy_rollups::{AtHand, Classes, Definition, Grouper, Refusal, Segment};
use understudy_rows::{Filter, Row, TableShape, rows_of};
use understudy_storage::{PartView, Result, TableView};
use understudy_worker::Worker;

use crate::tables::Item;

type Counts = BTreeMap<Item, i64>;

struct WholeRows(Arc<TableShape>);

pub fn serve(worker: &Worker) {
    worker.rollups().group_with(|definition| {
        Some(Arc::new(WholeRows(codec::decode(&definition.recipe).ok()?)))
    });
}

pub fn rows_through_view(worker: &Worker, table: &TableView, filter: &Filter) -> Result<Vec<Row>> {
    let shape = TableShape { as_of: None, ..TableShape::clone(table.shape()) };
    let definition = Arc::new(Definition {
        table: shape.id,
        view: Some(shape.id),
        fingerprint: 0,
        description: String::new(),
        keys: 1,
        labelled: Vec::new(),
        rows_per_group: 1,
        recipe: codec::encode(&shape),
    });
    let offer = worker.rollups().offer(&definition, &[], 0).expect("a view is always offered");
    let (mut counts, mut segments) = (Counts::new(), Vec::new());
    for part in table.parts(filter) {
        match Segment::of(&part) {
            Some(segment) => segments.push(segment),
            None => add_rows(&mut counts, &part)?,
        }
    }
    for stretch in offer.stretches(segments) {
        let groups = match offer.at_hand(&stretch) {
            AtHand::Groups(groups) => Some(groups),
            AtHand::Nothing => None,
            AtHand::Unknown => offer.fetch(&stretch),
        };
        match &groups {
            Some(groups) => add_groups(&mut counts, groups, 1),
            None => stretch.iter().try_for_each(|it| add_rows(&mut counts, it.part()))?,
        }
        if groups.is_some() && stretch.len() > 1 {
            probe!("a level of a rollup is read");
        }
    }
    // A negative count is wrong too, so it must show.
    let spread = |(item, count): (Item, i64)| vec![item.to_row(); count.unsigned_abs() as usize];
    let passes =
        |row: &Row| filter.conditions.iter().all(|it| it.test.passes(&row[it.column.0 as usize]));
    Ok(counts.into_iter().flat_map(spread).filter(passes).collect())
}

fn add_rows(counts: &mut Counts, part: &PartView) -> Result<()> {
    for batch in part.scan(&Vec::from_iter(0..part.shape().columns.len()), &Filter::default()) {
        for row in rows_of(&batch?)? {
            *counts.entry(Item::from_row(row)).or_default() += 1;
        }
    }
    Ok(())
}

fn add_groups(counts: &mut Counts, groups: &RecordBatch, sign: i64) {
    let items = groups.column(0).as_binary::<i32>().iter().flatten();
    for (item, count) in items.zip(groups.column(1).as_primitive::<Int64Type>().values()) {
        let item = codec::decode(item).expect("the file has passed its checksum");
        *counts.entry(item).or_default() += sign * count;
    }
}

fn groups_of(mut counts: Counts) -> RecordBatch {
    counts.retain(|_, count| *count != 0);
    let items: ArrayRef = Arc::new(BinaryArray::from_iter_values(counts.keys().map(codec::encode)));
    let counts: ArrayRef = Arc::new(Int64Array::from_iter_values(counts.into_values()));
    RecordBatch::try_from_iter([("item", items), ("count", counts)]).expect("they are as long")
}

impl Grouper for WholeRows {
    fn table(&self) -> Arc<TableShape> {
        self.0.clone()
    }

    fn group(
        &self,
        _: &[Arc<Classes>],
        rows: &[PartView],
        others: &[RecordBatch],
        most: usize,
    ) -> std::result::Result<RecordBatch, Refusal> {
        let mut counts = Counts::new();
        rows.iter().try_for_each(|it| add_rows(&mut counts, it)).map_err(|_| Refusal::Passing)?;
        others.iter().for_each(|groups| add_groups(&mut counts, groups, 1));
        (counts.len() <= most).then(|| groups_of(counts)).ok_or(Refusal::Lasting)
    }

    fn subtract(&self, all: &RecordBatch, deleted: &RecordBatch) -> Option<RecordBatch> {
        let mut counts = Counts::new();
        add_groups(&mut counts, all, 1);
        add_groups(&mut counts, deleted, -1);
        Some(groups_of(counts))
    }
}
