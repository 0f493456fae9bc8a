//! The whole system, in Prometheus's text format. Any one gateway gives all of it.

use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use understudy_placement::NodeId;
use understudy_sql::{Report, SessionReport};

use crate::healing::Healing;
use crate::monitor::{Redundancy, SystemStatus};
use crate::polling::{State, WorkerFacts};
use crate::usage::Usage;

pub fn render(status: &SystemStatus, reports: Vec<Report>, usage: &[(NodeId, Usage)]) -> String {
    let mut registry = Registry::with_prefix("understudy");
    let following = crate::polling::following(&status.nodes);
    let lag = following.as_ref().and_then(|it| it.lag_seconds);
    let backup_age = crate::polling::backup_age_seconds(&status.nodes);
    for (name, help, seconds) in [
        ("backup_age_seconds", "Since the last complete backup began", backup_age),
        ("following_lag_seconds", "Since the time of the backup that a follower has", lag),
    ] {
        if let Some(seconds) = seconds {
            let age = Gauge::<i64>::default();
            age.set(seconds as i64);
            registry.register(name, help, age);
        }
    }
    let mut gauge = |name: &str,
                     help: &str,
                     label: &'static str,
                     values: &mut dyn Iterator<Item = (String, u64)>| {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key)]).set(value as i64);
        }
        registry.register(name, help, family);
    };

    let mut serving =
        status.nodes.iter().map(|node| (node.name.clone(), (node.state == State::Serving).into()));
    gauge("serving", "Whether the node is serving", "node", &mut serving);
    let is_stopped = following.map(|it| it.problem.is_some());
    let states = [("applying", false), ("stopped", true)].into_iter();
    let mut states = states.map(|(name, it)| (name.to_owned(), (is_stopped == Some(it)).into()));
    gauge("following", "Whether the system follows a series of backups", "state", &mut states);
    let covers = status.covers();
    let count = |wanted| covers.iter().filter(|cover| **cover == wanted).count() as u64;
    let named = [
        ("two_copies", Redundancy::TwoCopies),
        ("one_copy", Redundancy::OneCopy),
        ("refusing", Redundancy::Refusing),
    ];
    let mut clusters = named.into_iter().map(|(name, cover)| (name.to_owned(), count(cover)));
    gauge("clusters", "Clusters, by the state of their worst slice", "cover", &mut clusters);
    let Healing { silent, rebuilds, moves, alerts } = &status.healing;
    let counts = [
        ("silent", silent.len()),
        ("rebuilds", rebuilds.len()),
        ("moves", moves.len()),
        ("alerts", alerts.len()),
    ];
    let mut counts = counts.into_iter().map(|(kind, count)| (kind.to_owned(), count as u64));
    gauge("healing", "Silent machines, rebuilds, pending moves and alerts", "kind", &mut counts);

    let mut of_workers = |name, help, value: fn(&WorkerFacts) -> u64| {
        let alive = status.workers().filter(|(node, _)| node.state != State::Down);
        gauge(
            name,
            help,
            "node",
            &mut alive.map(|(node, facts)| (node.name.clone(), value(facts))),
        );
    };
    of_workers("undo_bytes", "The undo journal and its before-images", |it| it.undo_bytes);
    of_workers("history_bytes", "Old rows that are kept for AS OF", |it| it.history_bytes);
    of_workers("pinned_bytes", "Those before-images alone", |it| it.pinned_bytes);
    of_workers("unswept_bytes", "Files that wait to be deleted", |it| it.unswept_bytes);
    of_workers("missed_change_bytes", "Changes kept for absent peers", |it| it.missed_change_bytes);
    of_workers("third_copy_bytes", "Missed changes stored for other workers", |it| {
        it.third_copy_bytes
    });
    of_workers("slices_on_one_disk", "Slices whose latest commits are on this disk only", |it| {
        it.slices_on_one_disk.len() as u64
    });
    of_workers("log_bytes", "The physical log", |it| it.log_bytes);
    of_workers("stored_bytes", "The rows of all the worker's copies", |it| it.stored_bytes);
    of_workers("rows", "Rows for which the worker is the acting primary", |it| it.rows);
    of_workers("failovers", "Copies left alone since the worker started", |it| it.failovers);
    of_workers("catch_up_bytes_left", "What the worker has yet to copy", |it| {
        it.catch_up
            .as_ref()
            .map_or(0, |progress| progress.total_bytes.saturating_sub(progress.copied_bytes))
    });

    let mut of_sessions = |name, help, counts: fn(&SessionReport) -> bool| {
        let count = |report: &Report| {
            report.sessions.iter().filter(|session| counts(session)).count() as u64
        };
        gauge(
            name,
            help,
            "node",
            &mut reports.iter().map(|report| (report.gateway.to_string(), count(report))),
        );
    };
    of_sessions("sessions", "Connected clients", |_| true);
    of_sessions("active_sessions", "Clients that await an answer", SessionReport::is_active);
    of_sessions("queued_queries", "Queries that wait for room to run", |it| it.is_queued);
    of_sessions("lock_waits", "Statements that wait for a lock", SessionReport::is_blocked);

    let mut of_nodes = |name, help, value: fn(&Usage) -> Option<u64>| {
        let mut values =
            usage.iter().filter_map(|(node, usage)| Some((node.to_string(), value(usage)?)));
        gauge(name, help, "node", &mut values);
    };
    of_nodes("free_disk_bytes", "Free space where the node's directory is", |it| {
        it.free_disk_bytes
    });
    of_nodes("memory_bytes", "The node's own resident memory", |it| it.memory_bytes);
    register_counters(&mut registry, usage);
    register_places(&mut registry, status);
    let plans = Family::<[(&str, String); 2], Counter>::default();
    for Report { gateway, logical_plans, distributed_plans, .. } in &reports {
        for (kind, count) in [("logical", logical_plans), ("distributed", distributed_plans)] {
            let labels = [("node", gateway.to_string()), ("kind", kind.to_owned())];
            plans.get_or_create(&labels).inc_by(*count);
        }
    }
    registry.register("plans", "Plans that were made, for want of one to reuse", plans);

    for (index, kind) in ["query", "change", "commit"].into_iter().enumerate() {
        let waits = reports.iter().map(|report| {
            let (_, histogram) = report.waits.by_kind()[index];
            (report.gateway.to_string(), histogram.total_seconds(), histogram.buckets())
        });
        let help = format!("How long clients waited for a {kind}");
        registry.register(format!("{kind}_wait_seconds"), help, Histograms(waits.collect()));
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a string cannot fail");
    text
}

/// These labels are on no other series, which would otherwise break whenever its node moved.
fn register_places(registry: &mut Registry, status: &SystemStatus) {
    let places = Family::<[(&str, String); 3], Gauge>::default();
    for node in &status.nodes {
        let (machine, rack) = (node.machine.clone(), node.rack.clone().unwrap_or_default());
        places
            .get_or_create(&[("node", node.name.clone()), ("machine", machine), ("rack", rack)])
            .set(1);
    }
    registry.register("node_info", "Where the node is seated", places);
}

fn register_counters(registry: &mut Registry, usage: &[(NodeId, Usage)]) {
    let seconds = Family::<[(&str, String); 1], Counter<f64, AtomicU64>>::default();
    let errors = Family::<[(&str, String); 2], Counter>::default();
    for (node, usage) in usage {
        if let Some(time) = usage.processor_time {
            seconds.get_or_create(&[("node", node.to_string())]).inc_by(time.as_secs_f64());
        }
        for (class, &count) in &usage.errors {
            errors
                .get_or_create(&[("node", node.to_string()), ("class", class.clone())])
                .inc_by(count);
        }
    }
    registry.register("cpu_seconds", "Processor time that the node has used", seconds);
    registry.register("errors", "Statements that failed, by the class of their SQLSTATE", errors);
}

type Buckets = Vec<(f64, u64)>;

/// Each gateway's name, sum and buckets. They were counted elsewhere, so the library's own
/// histogram will not do.
#[derive(Debug)]
struct Histograms(Vec<(String, f64, Buckets)>);

impl EncodeMetric for Histograms {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.0.iter().try_for_each(|(node, sum, buckets)| {
            let count = buckets.iter().map(|(_, count)| count).sum();
            encoder
                .encode_family(&[("node", node.as_str())])?
                .encode_histogram::<NoLabelSet>(*sum, count, buckets, None)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
