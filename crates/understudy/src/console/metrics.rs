//! A survey, in Prometheus's text format.

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::survey::{Node, State, Survey};

pub fn render(survey: &Survey) -> String {
    let mut registry = Registry::with_prefix("understudy");
    let mut gauge = |name: &str, help: &str, value: fn(&Node) -> Option<u64>| {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        for (node, value) in survey.nodes.iter().filter_map(|node| Some((node, value(node)?))) {
            family.get_or_create(&[("node", node.name.clone())]).set(value as i64);
        }
        registry.register(name, help, family);
    };
    gauge("serving", "Whether the node is serving", |node| Some((node.state == State::Serving).into()));
    gauge("undo_bytes", "The undo journal and its before-images", |node| {
        Some(node.worker.as_ref()?.undo_bytes)
    });
    gauge("missed_change_bytes", "Changes kept for absent peers", |node| {
        Some(node.worker.as_ref()?.missed_change_bytes)
    });
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}
