//! The cells of an `INSERT` that take the next value of a sequence by default, as those of identity
//! and `serial` columns do.
//!
//! A call of `nextval` in an expression belongs to one session, and blocks its thread while a lease
//! is renewed. These cells are filled in apart from the expressions, so that the plan can be shared
//! and the statement can stay on its thread.

use std::sync::Arc;

use understudy_binder::assign_value;
use understudy_catalog::Table;
use understudy_catalog::oid_literals;
use understudy_catalog::sequences::{Counters, Drawn, Sequence};
use understudy_syntax::Privileges;
use understudy_values::{Context, Result, SqlType, checkpoint};

use understudy_rows::{Row, Value};

use crate::scope::{Identity, Moments, Scope, next_value_of};

/// Where a session gets the values of sequences, and where it remembers them for `currval`.
#[derive(Clone, Copy)]
pub struct SerialSource<'s> {
    pub counters: &'s Arc<Counters>,
    pub identity: &'s Identity,
    pub moments: &'s Moments,
}

#[derive(Debug)]
pub struct Serial {
    pub position: usize,
    sql_type: SqlType,
    sequence: Sequence,
    /// For each row of the statement's `VALUES` list, whether it takes the default.
    is_drawn: Vec<bool>,
}

impl Serial {
    /// `None` unless the column's default is a call of `nextval` and nothing more, which some row
    /// takes.
    pub fn compile(
        scope: &Scope,
        table: &Table,
        position: usize,
        is_drawn: Vec<bool>,
    ) -> Result<Option<Serial>> {
        // A read-only transaction may write to a temporary table, but not to every sequence.
        let default = table.definition.columns[position].default.as_ref();
        let Some(default) = default.filter(|_| is_drawn.contains(&true) && !table.is_temporary)
        else {
            return Ok(None);
        };
        let sql_type = table.columns[position].sql_type;
        match oid_literals(default)?[..] {
            [(_, oid)] if *default == next_value_of(oid) && sql_type.is_integer() => {
                let sequence = scope.usable_sequence(&oid.0.to_string(), Privileges::INSERT)?;
                Ok(Some(Serial { position, sql_type, sequence, is_drawn }))
            }
            _ => Ok(None),
        }
    }

    /// The list may have been repeated, so `row` counts round it.
    pub fn is_drawn_in(&self, row: usize) -> bool {
        self.is_drawn[row % self.is_drawn.len()]
    }
}

impl SerialSource<'_> {
    /// Each value is also noted in `drawn`.
    pub async fn fill(
        self,
        rows: &mut [Row],
        serials: &[Serial],
        context: Context,
        drawn: &mut Vec<Drawn>,
    ) -> Result<()> {
        for (nth, row) in rows.iter_mut().enumerate() {
            for serial in serials.iter().filter(|serial| serial.is_drawn_in(nth)) {
                checkpoint()?;
                let asked = *self.moments.last_request.lock();
                let (value, place) =
                    self.counters.next(&serial.sequence, asked, &self.moments.draws, None).await?;
                drawn.push(place);
                self.identity.last_values.lock().note(serial.sequence.oid, value);
                row[serial.position] =
                    assign_value(Value::Integer(value), SqlType::Int8, serial.sql_type, context)?;
            }
        }
        Ok(())
    }
}
