//! The system tables that show the workers. What a dead worker cannot say is null.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use understudy_introspection::{SystemTable, Table};
use understudy_placement::WorkerId;
use understudy_rows::TableId;
use understudy_sql::Viewer;
use understudy_transaction::TableSize;
use understudy_values::SqlType::{Bool, Float8, Int4, Int8, Name, Text};
use understudy_worker::ListedRollup;

use super::{Monitor, SystemStatus};
use crate::admin::{self, Reply, Request};
use crate::polling::{ANSWER_LIMIT, CatchUp, Node, State, WorkerFacts};
use crate::settings::Settings;

pub fn all(monitor: &Arc<Monitor>, viewer: &Viewer) -> Vec<Arc<dyn SystemTable>> {
    let tables = [workers, slices, journals, cleanup, catch_up].map(|table| table(monitor));
    tables.into_iter().chain([skew(monitor, viewer), rollups(monitor, viewer)]).collect()
}

fn from_status<T: Send + 'static>(
    monitor: &Arc<Monitor>,
    name: &'static str,
    rows: fn(&SystemStatus) -> Vec<T>,
) -> Table<T> {
    let monitor = monitor.clone();
    Table::awaited(name, move |_| {
        let monitor = monitor.clone();
        async move { Ok(rows(&*monitor.system_status(Duration::ZERO).await)) }
    })
}

fn of_workers(monitor: &Arc<Monitor>, name: &'static str) -> Table<Node> {
    from_status(monitor, name, |status| status.workers().map(|(node, _)| node.clone()).collect())
        .column("worker", Text, |node| node.name.clone())
}

fn told(node: &Node) -> Option<&WorkerFacts> {
    node.worker.as_ref().filter(|_| node.state != State::Down)
}

fn workers(monitor: &Arc<Monitor>) -> Arc<dyn SystemTable> {
    of_workers(monitor, "understudy.workers")
        .column("cluster", Int4, |node| Some(node.worker.as_ref()?.cluster))
        .column("host", Text, |node| node.host.clone())
        .column("state", Text, |node| match node.state {
            State::Serving => "serving",
            State::CatchingUp => "catching_up",
            State::Down => "down",
        })
        .column("row_count", Int8, |node| Some(told(node)?.rows))
        .column("stored_bytes", Int8, |node| Some(told(node)?.stored_bytes))
        .column("segments", Int8, |node| Some(told(node)?.segments))
        .column("failovers", Int8, |node| Some(told(node)?.failovers))
        .finish()
}

fn slices(monitor: &Arc<Monitor>) -> Arc<dyn SystemTable> {
    from_status(monitor, "understudy.slices", |status| {
        let (map, layout) = (&status.map, &status.map.layout);
        let slices = layout.slices().iter();
        slices
            .map(|it| {
                (*it, layout.cluster_of(it.primary), *map.roles(it.id), status.live_copies(it.id))
            })
            .collect()
    })
    .column("slice", Int4, |(slice, ..)| slice.id.0)
    .column("cluster", Int4, |(_, cluster, ..)| cluster.0)
    .column("primary_worker", Text, |(slice, ..)| slice.primary.to_string())
    .column("fallback_worker", Text, |(slice, ..)| slice.fallback.to_string())
    .column("acting_worker", Text, |(.., roles, _)| roles.acting.worker.to_string())
    .column("epoch", Int8, |(.., roles, _)| roles.epoch.0)
    .column("live_copies", Int4, |(.., copies)| *copies)
    .finish()
}

fn journals(monitor: &Arc<Monitor>) -> Arc<dyn SystemTable> {
    let rows = |status: &SystemStatus| {
        status
            .workers()
            .map(|(node, _)| (node.clone(), status.system.topology.settings.clone()))
            .collect()
    };
    from_status::<(Node, Settings)>(monitor, "understudy.journals", rows)
        .column("worker", Text, |(node, _)| node.name.clone())
        .column("undo_bytes", Int8, |(node, _)| Some(told(node)?.undo_bytes))
        .column("undo_budget", Int8, |(_, settings)| settings.undo_budget_bytes())
        .column("missed_change_bytes", Int8, |(node, _)| Some(told(node)?.missed_change_bytes))
        .column("missed_change_budget", Int8, |(_, settings)| settings.missed_change_budget_bytes())
        .column("log_bytes", Int8, |(node, _)| Some(told(node)?.log_bytes))
        .column("open_transactions", Int8, |(node, _)| Some(told(node)?.open_transactions))
        .column("journal_bytes", Int8, |(node, _)| Some(told(node)?.journal_bytes))
        .column("pinned_bytes", Int8, |(node, _)| Some(told(node)?.pinned_bytes))
        .column("history_bytes", Int8, |(node, _)| Some(told(node)?.history_bytes))
        .column("undecided_bytes", Int8, |(node, _)| Some(told(node)?.undecided_bytes))
        .finish()
}

/// All that is left of undo once a rollback has returned.
fn cleanup(monitor: &Arc<Monitor>) -> Arc<dyn SystemTable> {
    of_workers(monitor, "understudy.cleanup")
        .column("files_left", Int8, |node| Some(told(node)?.unswept_files))
        .column("bytes_left", Int8, |node| Some(told(node)?.unswept_bytes))
        .column("dead_rows", Int8, |node| Some(told(node)?.dead_rows))
        .finish()
}

fn catch_up(monitor: &Arc<Monitor>) -> Arc<dyn SystemTable> {
    from_status::<(String, Option<CatchUp>)>(monitor, "understudy.catch_up", |status| {
        let behind = status.workers().filter(|(node, _)| node.state == State::CatchingUp);
        behind.map(|(node, facts)| (node.name.clone(), facts.catch_up.clone())).collect()
    })
    .column("worker", Text, |(name, _)| name.clone())
    .column("copied_bytes", Int8, |(_, progress)| Some(progress.as_ref()?.copied_bytes))
    .column("total_bytes", Int8, |(_, progress)| Some(progress.as_ref()?.total_bytes))
    .column("seconds_left", Float8, |(_, progress)| progress.as_ref()?.seconds_left)
    .finish()
}

/// One table's size on each worker that answered.
struct TableSkew {
    schema: String,
    name: String,
    sizes: Vec<(WorkerId, TableSize)>,
}

impl TableSkew {
    fn rows(&self) -> impl Iterator<Item = u64> {
        self.sizes.iter().map(|(_, size)| size.rows)
    }
}

fn skew(monitor: &Arc<Monitor>, viewer: &Viewer) -> Arc<dyn SystemTable> {
    let (monitor, viewer) = (monitor.clone(), viewer.clone());
    Table::awaited("understudy.table_skew", move |_| {
        let (monitor, tables) = (monitor.clone(), viewer.tables());
        async move {
            let workers = table_sizes(&monitor).await;
            let spread = |(schema, name, id)| {
                let sizes = workers
                    .iter()
                    .map(|(worker, sizes)| (*worker, sizes.get(&id).copied().unwrap_or_default()));
                TableSkew { schema, name, sizes: sizes.collect() }
            };
            Ok(tables?.into_iter().map(spread).collect())
        }
    })
    .column("schema_name", Name, |table: &TableSkew| table.schema.clone())
    .column("table_name", Name, |table| table.name.clone())
    .column("workers_counted", Int4, |table| table.sizes.len())
    .column("row_count", Int8, |table| table.rows().sum::<u64>())
    .column("stored_bytes", Int8, |table| {
        table.sizes.iter().map(|(_, size)| size.bytes).sum::<u64>()
    })
    .column("fewest_rows", Int8, |table| table.rows().min())
    .column("most_rows", Int8, |table| table.rows().max())
    .column("fullest_worker", Text, |table| {
        Some(table.sizes.iter().max_by_key(|(_, size)| size.rows)?.0.to_string())
    })
    .column("skew", Float8, |table| {
        let most = table.rows().max().filter(|&most| most > 0)?;
        Some(most as f64 * table.sizes.len() as f64 / table.rows().sum::<u64>() as f64)
    })
    .finish()
}

/// One rollup, as each worker that keeps it has told.
struct Rollup {
    schema: String,
    table: String,
    kept: Vec<ListedRollup>,
}

fn rollups(monitor: &Arc<Monitor>, viewer: &Viewer) -> Arc<dyn SystemTable> {
    let (monitor, viewer) = (monitor.clone(), viewer.clone());
    Table::awaited("understudy.rollups", move |_| {
        let (monitor, tables) = (monitor.clone(), viewer.tables());
        async move {
            let ask = |worker: WorkerId| {
                admin::ask(&monitor.host, worker.into(), Request::Rollups, ANSWER_LIMIT)
            };
            let mut all = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
            for reply in join_all(monitor.poller.map().layout.workers().map(ask)).await {
                let Some(Reply::Rollups(listed)) = reply else { continue };
                for it in listed {
                    all.entry(it.table).or_default().entry(it.fingerprint).or_default().push(it);
                }
            }
            let of_table = |(schema, table, id): (String, String, TableId)| {
                let each = all.remove(&id).unwrap_or_default().into_values();
                each.map(move |kept| Rollup { schema: schema.clone(), table: table.clone(), kept })
            };
            Ok(tables?.into_iter().flat_map(of_table).collect())
        }
    })
    .column("schema_name", Name, |rollup: &Rollup| rollup.schema.clone())
    .column("table_name", Name, |rollup| rollup.table.clone())
    .column("keys", Text, |rollup| rollup.kept[0].description.clone())
    .column("is_automatic", Bool, |rollup| rollup.kept[0].is_automatic)
    .column("workers", Int4, |rollup| rollup.kept.len())
    .column("bytes", Int8, |rollup| rollup.kept.iter().map(|it| it.bytes).sum::<u64>())
    .column("uses", Int8, |rollup| rollup.kept.iter().map(|it| it.uses).max())
    .finish()
}

pub(super) async fn table_sizes(
    monitor: &Monitor,
) -> Vec<(WorkerId, BTreeMap<TableId, TableSize>)> {
    let ask = async |worker: WorkerId| match admin::ask(
        &monitor.host,
        worker.into(),
        Request::TableSizes,
        ANSWER_LIMIT,
    )
    .await
    {
        Some(Reply::TableSizes(sizes)) => Some((worker, sizes)),
        _ => None,
    };
    join_all(monitor.poller.map().layout.workers().map(ask)).await.into_iter().flatten().collect()
}
