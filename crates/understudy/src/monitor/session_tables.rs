//! The system tables that show the sessions of every gateway.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_introspection::{SystemTable, Table};
use understudy_placement::TransactionId;
use understudy_sql::{PastStatement, SessionReport, Viewer};
use understudy_values::SqlType::{Bool, Float8, Int4, Int8, Name, Oid, Text, TimestampTz};

use super::Monitor;

pub fn all(monitor: &Arc<Monitor>, viewer: &Viewer) -> Vec<Arc<dyn SystemTable>> {
    let source = Source(monitor, viewer);
    vec![
        source.activity(),
        source.queries(),
        source.history(),
        source.transactions(),
        source.lock_waits(),
        source.copies(),
    ]
}

struct Source<'s>(&'s Arc<Monitor>, &'s Viewer);

struct LockWait {
    waiter: SessionReport,
    blocker: TransactionId,
    /// `None` if its session has gone.
    holder: Option<SessionReport>,
}

impl Source<'_> {
    fn table<T: Send + 'static>(
        &self,
        name: &'static str,
        rows: fn(Vec<SessionReport>) -> Vec<T>,
    ) -> Table<T> {
        let (monitor, viewer) = (self.0.clone(), self.1.clone());
        Table::awaited(name, move |_| {
            let (monitor, actor) = (monitor.clone(), viewer.actor());
            async move {
                Ok(rows(
                    monitor.reports(&actor?).await.into_iter().flat_map(|it| it.sessions).collect(),
                ))
            }
        })
    }

    fn sessions(
        &self,
        name: &'static str,
        rows: fn(Vec<SessionReport>) -> Vec<SessionReport>,
    ) -> Table<SessionReport> {
        self.table(name, rows)
            .column("pid", Int4, |session| session.process_id)
            .column("gateway", Text, |session| session.gateway.to_string())
            .column("user_name", Name, |session| session.role.name.clone())
    }

    fn activity(&self) -> Arc<dyn SystemTable> {
        let wait = |session: &SessionReport| match () {
            () if session.is_queued => Some(("IPC", "Admission")),
            () if session.is_blocked() => Some(("Lock", "transactionid")),
            () => (!session.is_active()).then_some(("Client", "ClientRead")),
        };
        self.table("pg_stat_activity", |all| all)
            .fixed("datid", Oid, 5)
            .fixed("datname", Name, "understudy")
            .column("pid", Int4, |session| session.process_id)
            .null("leader_pid", Int4)
            .column("usesysid", Oid, |session| session.role.oid.0)
            .column("usename", Name, |session| session.role.name.clone())
            .column("application_name", Text, |session| session.application.clone())
            .null("client_addr client_hostname", Text)
            .null("client_port", Int4)
            .column("backend_start", TimestampTz, |session| instant(Some(session.connected)))
            .column("xact_start", TimestampTz, |session| instant(session.transaction_began))
            .column("query_start", TimestampTz, |session| instant(session.statement_began))
            .column("state_change", TimestampTz, |session| instant(Some(session.state_changed)))
            .column("wait_event_type", Text, move |session| wait(session).map(|(kind, _)| kind))
            .column("wait_event", Text, move |session| wait(session).map(|(_, event)| event))
            .column("state", Text, |session| session.state.clone())
            .null("backend_xid backend_xmin query_id", Int8)
            .column("query", Text, |session| session.text.clone())
            .fixed("backend_type", Text, "client backend")
            .finish()
    }

    fn queries(&self) -> Arc<dyn SystemTable> {
        self.sessions("understudy.queries", |all| {
            all.into_iter().filter(SessionReport::is_active).collect()
        })
        .column("state", Text, SessionReport::progress)
        .column("seconds", Float8, |session| session.seconds_since(session.statement_began))
        .column("rows_written", Int8, |session| session.transaction.as_ref()?.bulk_rows)
        .column("query", Text, |session| session.text.clone())
        .finish()
    }

    fn copies(&self) -> Arc<dyn SystemTable> {
        self.table("pg_stat_progress_copy", |all| {
            all.into_iter()
                .filter_map(|session| Some((session.process_id, session.copy?)))
                .collect()
        })
        .column("pid", Int4, |(pid, _)| *pid)
        .fixed("datid", Oid, 5)
        .fixed("datname", Name, "understudy")
        .column("relid", Oid, |(_, copy)| copy.table.unwrap_or(0))
        .column("command", Text, |(_, copy)| copy.table.map_or("COPY TO", |_| "COPY FROM"))
        .fixed("type", Text, "FILE")
        .column("bytes_processed", Int8, |(_, copy)| copy.done.bytes)
        .column("bytes_total", Int8, |(_, copy)| copy.total_bytes)
        .column("tuples_processed", Int8, |(_, copy)| copy.done.rows)
        .fixed("tuples_excluded", Int8, 0)
        .column("tuples_skipped", Int8, |(_, copy)| copy.done.rejected_rows)
        .finish()
    }

    fn history(&self) -> Arc<dyn SystemTable> {
        let (monitor, viewer) = (self.0.clone(), self.1.clone());
        Table::awaited("understudy.query_history", move |_| {
            let (monitor, actor) = (monitor.clone(), viewer.actor());
            async move { Ok(monitor.history(&actor?, usize::MAX).await) }
        })
        .column("pid", Int4, |it: &PastStatement| it.process_id)
        .column("gateway", Text, |it| it.gateway.to_string())
        .column("user_name", Name, |it| it.role.name.clone())
        .column("started_at", TimestampTz, |it| instant(Some(it.began)))
        .column("state", Text, |it| if it.failure.is_some() { "failed" } else { "finished" })
        .column("wait_seconds", Float8, |it| it.wait.as_secs_f64())
        .column("processor_seconds", Float8, |it| it.processor_time.map(|time| time.as_secs_f64()))
        .column("sqlstate", Text, |it| it.failure.as_ref().map(|(state, _)| state.to_string()))
        .column("error", Text, |it| it.failure.as_ref().map(|(_, message)| message.clone()))
        .column("query", Text, |it| it.text.clone())
        .column("plan", Text, |it| it.plan.clone())
        .finish()
    }

    fn transactions(&self) -> Arc<dyn SystemTable> {
        self.sessions("understudy.transactions", |all| {
            all.into_iter().filter(|it| it.transaction_began.is_some()).collect()
        })
        .column("transaction_id", Text, |session| id_of(session).map(|id| id.to_string()))
        .column("state", Text, |session| session.state.clone())
        .column("seconds", Float8, |session| session.seconds_since(session.transaction_began))
        .column("is_bulk", Bool, |session| {
            session.transaction.as_ref().is_some_and(|it| it.is_heavy)
        })
        .column("query", Text, |session| session.text.clone())
        .finish()
    }

    fn lock_waits(&self) -> Arc<dyn SystemTable> {
        self.table("understudy.lock_waits", lock_waits)
            .column("pid", Int4, |wait| wait.waiter.process_id)
            .column("seconds", Float8, |wait| {
                wait.waiter.seconds_since(wait.waiter.statement_began)
            })
            .column("query", Text, |wait| wait.waiter.text.clone())
            .column("blocking_transaction_id", Text, |wait| wait.blocker.to_string())
            .column("blocking_pid", Int4, |wait| Some(wait.holder.as_ref()?.process_id))
            .column("blocking_query", Text, |wait| Some(wait.holder.as_ref()?.text.clone()))
            .finish()
    }
}

fn lock_waits(sessions: Vec<SessionReport>) -> Vec<LockWait> {
    let holders: BTreeMap<_, _> =
        sessions.iter().filter_map(|session| Some((id_of(session)?, session))).collect();
    let waits = sessions.iter().flat_map(|waiter| {
        waiter.transaction.iter().flat_map(|transaction| &transaction.blockers).map(|blocker| {
            LockWait {
                waiter: waiter.clone(),
                blocker: *blocker,
                holder: holders.get(blocker).copied().cloned(),
            }
        })
    });
    waits.collect()
}

fn id_of(session: &SessionReport) -> Option<TransactionId> {
    Some(session.transaction.as_ref()?.id)
}

fn instant(micros: Option<i64>) -> Option<String> {
    Some(chrono::DateTime::from_timestamp_micros(micros?)?.to_rfc3339())
}
