//! A stand-in for an incremental view whose groups are whole rows, each with its count.
//!
//! As in the query engine, the first reader of a segment keeps its groups in a derived file, and
//! later ones correct them by the rows that they see otherwise. The groups are then spread into
//! rows again, so the checkers judge the view as they do any other read.

use std::collections::BTreeMap;

use understudy_host::{Bug, Host, codec, probe};
use understudy_rows::{Filter, Row, TableShape, rows_of};
use understudy_storage::{GroupsName, PartView, Result, TableView};

use crate::tables::Item;

pub fn rows_through_view(host: &Host, table: &TableView, filter: &Filter) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for part in table.parts(filter) {
        for (item, count) in groups_of(host, &part, table.shape())? {
            // A negative count is wrong too, so it must show.
            rows.extend(std::iter::repeat_n(item.to_row(), count.unsigned_abs()));
        }
    }
    let conditions = || filter.conditions.iter();
    rows.retain(|row| conditions().all(|it| it.test.passes(&row[it.column.0 as usize])));
    Ok(rows)
}

type Groups = BTreeMap<Item, isize>;

fn groups_of(host: &Host, part: &PartView, shape: &TableShape) -> Result<Groups> {
    let add = |mut groups: Groups, rows: &PartView, sign: isize| -> Result<Groups> {
        for batch in rows.scan(&Vec::from_iter(0..shape.columns.len()), &Filter::default()) {
            for row in rows_of(&batch?)? {
                *groups.entry(Item::from_row(row)).or_default() += sign;
            }
        }
        Ok(groups)
    };
    let name = GroupsName { view: shape.id, fingerprint: 0 };
    let may_keep = shape.as_of.is_none() && part.whole_segment().is_some();
    let Some(seen) = part.seen().filter(|_| may_keep) else { return add(Groups::new(), part, 1) };
    let Some((earlier, bytes)) = part.read_groups(name) else {
        let groups = add(Groups::new(), part, 1)?;
        part.write_groups(name, &seen, &codec::encode(&groups));
        return Ok(groups);
    };
    let groups = codec::decode(&bytes).expect("the file has passed its checksum");
    if host.planted(Bug::TrustKeptGroups) {
        return Ok(groups);
    }
    let (added, added_rows) = part.difference(&seen, &earlier);
    let (deleted, deleted_rows) = part.difference(&earlier, &seen);
    if added_rows > 0 {
        probe!("a view's groups lack rows that the reader sees");
    }
    if deleted_rows > 0 {
        probe!("a view's groups have rows that the reader does not see");
    }
    add(add(groups, &added, 1)?, &deleted, -1)
}
