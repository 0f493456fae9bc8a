//! The functions of [advisory locks](understudy_catalog::advisory), and the table that shows them.

use std::sync::Arc;
use std::time::Duration;

use datafusion::logical_expr::Volatility::Volatile;
use tokio::time::Instant;
use understudy_binder::ForeignFunction;
use understudy_budget::Budget;
use understudy_catalog::advisory::{Hold, Key, Mode, all_claims};
use understudy_catalog::sequences::wait_for;
use understudy_introspection::{Arguments, SystemTable, Table, function};
use understudy_values::SqlType::{Bool, Int4, Int8, Text, Void};
use understudy_values::{Result, SqlError, SqlState};

use super::Scope;
use crate::services::Services;

/// A function cannot await, so its thread waits for a task.
fn finish<T: Send + 'static>(
    services: &Services,
    work: impl Future<Output = T> + Send + 'static,
) -> Result<T> {
    let (sender, receiver) = futures::channel::oneshot::channel();
    services.host().spawn(async move { drop(sender.send(work.await)) });
    wait_for(receiver).map_err(SqlError::internal)
}

impl Scope {
    pub(super) fn advisory_function(
        &self,
        name: &str,
        arguments: usize,
    ) -> Result<Option<ForeignFunction>> {
        let (verb, mode) = match name.strip_suffix("_shared") {
            Some(verb) => (verb, Mode::Shared),
            None => (name, Mode::Exclusive),
        };
        let (waits, releases) = match verb {
            "pg_advisory_lock" | "pg_advisory_xact_lock" => (true, false),
            "pg_try_advisory_lock" | "pg_try_advisory_xact_lock" => (false, false),
            "pg_advisory_unlock" => (false, true),
            _ if name == "pg_advisory_unlock_all" => (false, true),
            _ => return Ok(None),
        };
        let locks = self.identity.advisory.clone().filter(|_| !self.notes.lock().cannot_wait);
        let locks = locks.ok_or_else(|| SqlError::unsupported(format!("{name} here")))?;
        self.notes.lock().dependencies.is_single_use = true;
        let (services, ends_with_transaction) = (self.services.clone(), verb.contains("xact"));
        let settle = {
            let (services, locks) = (services.clone(), locks.clone());
            move || {
                let locks = locks.is_unsettled().then(|| locks.clone());
                locks.map_or(Ok(()), |locks| finish(&services, async move { locks.settle().await }))
            }
        };
        if name == "pg_advisory_unlock_all" {
            return Ok(Some(function(name, (&[], 0), Void, Volatile, move |_| {
                locks.release_those_of_session();
                settle().map(|()| "")
            })));
        }
        let patience = if waits { self.variables.lock_timeout } else { Some(Duration::ZERO) };
        let run = move |given: &Arguments| {
            let key = match (given.integer(0), given.integer(1)) {
                (Some(first), Some(second)) => Key::Pair(first as i32, second as i32),
                (Some(number), _) if given.count() == 1 => Key::One(number),
                _ => return Ok(None),
            };
            let hold = Hold { key, mode, ends_with_transaction };
            if releases {
                let was_held = locks.release(hold);
                return settle().map(|()| Some(was_held.to_string()));
            }
            let (budget, deadline) = (Budget::current(), patience.map(|it| Instant::now() + it));
            let is_wanted = move || !budget.as_ref().is_some_and(Budget::is_abandoned);
            match finish(&services, locks.clone().acquire(hold, deadline, is_wanted))?? {
                is_granted if !waits => Ok(Some(is_granted.to_string())),
                true => Ok(Some(String::new())),
                false => {
                    Err(SqlState::LOCK_NOT_AVAILABLE
                        .error("canceling statement due to lock timeout"))
                }
            }
        };
        let parameters = if arguments == 2 { &[Int4, Int4][..] } else { &[Int8] };
        Ok(Some(function(name, (parameters, 0), if waits { Void } else { Bool }, Volatile, run)))
    }

    pub(super) fn advisory_table(&self) -> Arc<dyn SystemTable> {
        let council = self.services.council().clone();
        let list = move |_| {
            let council = council.clone();
            async move {
                council.timestamp().await.map_err(understudy_catalog::error::failed)?;
                all_claims(&council, &council.latest_catalog())
            }
        };
        Table::awaited("understudy.advisory_locks", list)
            .column("key", Text, |(key, _)| key.to_string())
            .column("pid", Int4, |(_, claim)| claim.holder.process_id)
            .column("is_shared", Bool, |(_, claim)| claim.mode == Mode::Shared)
            .column("is_granted", Bool, |(_, claim)| claim.is_granted)
            .finish()
    }
}
