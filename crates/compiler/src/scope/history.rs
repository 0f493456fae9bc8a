//! `FOR SYSTEM_TIME AS OF`: a table's rows at an earlier time, under today's name and columns.
//!
//! The council turns the time into a timestamp, which goes into the shape of the table that is
//! scanned. It also says which stored table held the rows then, since `TRUNCATE` and some kinds of
//! `ALTER` replace that. [`past_columns`](super::past_columns) gives those rows today's columns,
//! and [`past_privileges`](super::past_privileges) says who may read them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::Schema;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::TreeNode;
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::logical_expr::{Expr, LogicalPlan};
use understudy_binder::{self as binder, RelationColumn};
use understudy_catalog::error::failed;
use understudy_catalog::{self as catalog, Conversion, Relation, Table};
use understudy_council::{
    ClockReading, CouncilError, MAX_SKEW, PastTable, SerialPlace, Unreadable,
};
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::{Filter, Value};
use understudy_values::{Result, SqlError, SqlState, SqlType, clock, display_value};

use super::past_columns::PastRows;
use super::{Purpose, Scope};
use crate::services::wait_for;

const LIMITS_OF_HISTORY: &str = "History is kept for history_retention, while it fits in each \
    worker's undo_budget, in half of its free disk and in its shares of worker_memory: a twelfth \
    for files, and a sixth for replaced tables. The council's record of replaced tables and of \
    fills may take 1/512 of undo_budget.";

/// Stands for a time that cannot be looked up, in a plan that is made only for its types. No worker
/// would read a table at it.
pub(super) const UNKNOWN: Timestamp = Timestamp(0);

/// One time must mean one timestamp throughout a transaction.
pub struct PastTimes {
    /// When it began, by the council's clock as the gateway knew it then, and by its monotonic one.
    began: (i64, Instant),
    clock_offset: Option<i64>,
    timestamps: HashMap<i64, Timestamp>,
    /// The names of the tables that have been read as of each.
    tables: HashMap<Timestamp, BTreeMap<SerialPlace, String>>,
}

impl PastTimes {
    pub fn from_now() -> PastTimes {
        let (began, (timestamps, tables)) = ((clock::now(), Instant::now()), Default::default());
        PastTimes { began, clock_offset: None, timestamps, tables }
    }

    /// Fails unless the table shows the same point of the serial order as the others of that time.
    fn note_table(&mut self, asked: Timestamp, name: &str, place: SerialPlace) -> Result<()> {
        let read = self.tables.entry(asked).or_default();
        if let Some((_, other)) = read.iter().find(|(other, _)| !other.agrees_with(&place)) {
            let message = format!(
                "cannot read both \"{other}\" and \"{name}\" as of this time: one was being filled \
                 by a transaction that is ordered before changes to the other"
            );
            return Err(SqlState::SNAPSHOT_TOO_OLD
                .error(message)
                .with_hint("Use a time before that transaction began, or after it committed."));
        }
        read.entry(place).or_insert_with(|| name.to_owned());
        Ok(())
    }
}

impl Scope {
    /// See [`history_clock_offset`](binder::Catalog::history_clock_offset).
    pub(super) fn council_clock_offset(&self) -> Result<i64> {
        let PastTimes { began: (time, instant), clock_offset, .. } = *self.moments.as_of.lock();
        if clock_offset.is_some() || self.notes.lock().purpose != Purpose::Running {
            return Ok(clock_offset.unwrap_or(0));
        }
        let own_time = || time + instant.elapsed().as_micros() as i64;
        let asked = own_time();
        let reading = self.services.council().read_clock(instant.elapsed());
        let Some(reading) = wait_for(reading) else { return Ok(0) };
        let ClockReading { now, least_then } = reading.map_err(failed)?;
        // That time is used unless this shows it to have been wrong.
        let agrees = (asked..=own_time()).contains(&now);
        // The greatest that it can be, so that the present lacks no commit.
        let offset = if agrees { 0 } else { now - asked };
        // A clock that is behind may have gone back since then, any number of times.
        let offset = if time <= now + MAX_SKEW { offset.max(0) } else { offset };
        let offset = least_then.map_or(offset, |least| offset.max(least - time));
        Ok(*self.moments.as_of.lock().clock_offset.get_or_insert(offset))
    }

    /// The timestamp for a bound `timestamptz` that reads no column.
    pub(super) fn timestamp_at(&self, time: &Expr) -> Result<Timestamp> {
        self.notes.lock().dependencies.is_single_use = true;
        let is_run = self.notes.lock().purpose == Purpose::Running;
        if !is_run || time.exists(|part| Ok(matches!(part, Expr::Placeholder(_))))? {
            return Ok(UNKNOWN);
        }
        let state = self.services.engine().state();
        let expression = state.create_physical_expr(time.clone(), &DFSchema::empty())?;
        let value = expression.evaluate(&one_row()?)?.into_array(1)?;
        let Value::Integer(time) = understudy_rows::value_at(&value, 0)? else {
            return Err(SqlState::NULL_VALUE_NOT_ALLOWED.error("the time of AS OF cannot be null"));
        };
        let show = |time| {
            display_value(&Value::Integer(time), SqlType::TimestampTz, self.context.time_zone)
        };
        if let Some(&known) = self.moments.as_of.lock().timestamps.get(&time) {
            return Ok(known);
        }
        let Some(answer) = wait_for(self.services.council().timestamp_at(time)) else {
            return Ok(UNKNOWN);
        };
        let unreadable = |reason| {
            let limit = match reason {
                Unreadable::TooEarly { earliest: None } => "no history is kept".to_owned(),
                Unreadable::TooEarly { earliest: Some(earliest) } => {
                    format!("the earliest time that can be read is {}", show(earliest))
                }
                Unreadable::Ambiguous => "the council's clock has jumped over that time".to_owned(),
                Unreadable::InFuture => {
                    let message = format!("the time of AS OF, {}, is in the future", show(time));
                    return SqlError::invalid_parameter(message);
                }
            };
            SqlState::SNAPSHOT_TOO_OLD
                .error(format!("cannot read as of {}: {limit}", show(time)))
                .with_hint(LIMITS_OF_HISTORY)
        };
        let timestamp = answer.map_err(failed)?.map_err(unreadable)?;
        Ok(*self.moments.as_of.lock().timestamps.entry(time).or_insert(timestamp))
    }

    /// The rows that `table` had at `timestamp`. `columns` are its own, by the reader's names.
    pub(super) fn table_as_of(
        &self,
        table: &Table,
        columns: Vec<RelationColumn>,
        timestamp: Timestamp,
    ) -> Result<binder::Relation> {
        if table.is_temporary {
            return Err(SqlError::unsupported("AS OF for a temporary table"));
        }
        let (key, seen_at) = (catalog::relation_key(table.oid), self.catalog.snapshot());
        let asking = self.services.council().table_entry_at(key, timestamp, seen_at);
        let entry = (timestamp != UNKNOWN).then(|| wait_for(asking)).flatten();
        let unreadable = |error| match error {
            CouncilError::HistoryCut { earliest: Some(earliest) } => {
                let (earliest, zone) = (Value::Integer(earliest), self.context.time_zone);
                let message = format!(
                    "the older history of \"{}\" has been given up: the earliest time that can be \
                     read is {}",
                    table.name,
                    display_value(&earliest, SqlType::TimestampTz, zone)
                );
                SqlState::SNAPSHOT_TOO_OLD.error(message).with_hint(LIMITS_OF_HISTORY)
            }
            error => failed(error),
        };
        let past = entry.transpose().map_err(unreadable)?.unwrap_or(PastTable::absent(timestamp));
        self.moments.as_of.lock().note_table(timestamp, &table.name, past.place)?;
        let PastTable { entry, at: timestamp, without, salvaged, .. } = past;
        let mut primary_key = table.row_id().map_or(table.shape.key.clone(), |_| Vec::new());
        let former = entry.filter(|entry| entry.table != Some(table.shape.id));
        let former = former.map(|it| Table::new(catalog::decode::<Relation>(&it.value)?));
        let former = former.transpose()?;
        self.refuse_if_salvaged(former.as_deref().unwrap_or(table), &salvaged)?;
        if former.is_none() && without.is_empty() {
            let source = table.as_of(timestamp).source();
            return Ok(binder::Relation::Table { source, columns, primary_key });
        }
        let former = former.as_deref().unwrap_or(table);
        let plan = self.past_rows(table, former, timestamp, &without)?;
        let conversions = Conversion::after(self, table.oid, timestamp)?;
        if !table.had_same_key(former, &conversions) {
            primary_key.clear();
        }
        let source = provider_as_source(Arc::new(ViewTable::new(plan, None)));
        Ok(binder::Relation::Table { source, columns, primary_key })
    }

    /// One time always gives the same rows, or none.
    fn refuse_if_salvaged(&self, stored: &Table, salvaged: &[SliceId]) -> Result<()> {
        if salvaged.is_empty() {
            return Ok(());
        }
        let map = self.services.council().map();
        let own = map.layout.slices_for_filter(&stored.shape, &Filter::default());
        let Some(slice) = salvaged.iter().find(|it| own.contains(it)) else { return Ok(()) };
        let message = format!(
            "cannot read \"{}\" as of this time: a salvage of {slice} may have lost commits to it",
            stored.name
        );
        Err(SqlState::SNAPSHOT_TOO_OLD
            .error(message)
            .with_hint("Use a time up to the one that the salvage named, or after the salvage."))
    }

    /// The rows of `former`, which is `table` as it was at `timestamp`, with today's columns.
    pub fn past_rows(
        &self,
        table: &Table,
        former: &Table,
        timestamp: Timestamp,
        without: &[Timestamp],
    ) -> Result<LogicalPlan> {
        let mut rows = PastRows::scan(former, &table.name, timestamp, without)?;
        for (step, conversion) in Conversion::after(self, table.oid, timestamp)?.iter().enumerate()
        {
            rows = rows.convert(conversion, step)?;
        }
        rows.into_columns_of(table, self.context)
    }
}

fn one_row() -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(1));
    let schema = Schema::empty().into();
    Ok(RecordBatch::try_new_with_options(schema, Vec::new(), &options)?)
}
