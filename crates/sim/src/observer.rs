//! Listens to the system's own log: counts probes, notices errors, and learns when transactions
//! committed.
//!
//! A run has a thread to itself, so what is heard is kept by thread.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash};
use std::io::{self, Write};
use std::sync::{Once, OnceLock};

use tokio::sync::oneshot;
use tokio::time::Instant;
use tracing::field::{Field, Visit};
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};
use understudy_host::simulated::current_node;
use understudy_placement::{NodeId, Timestamp, TransactionId};

#[derive(Default)]
pub struct Observed {
    pub counts: BTreeMap<String, u64>,
    pub unexpected_error: Option<String>,
    pub panic: Option<String>,
    pub trace: DefaultHasher,
    start: Option<Instant>,
    commits: BTreeMap<String, Timestamp>,
    /// Nodes whose disks have misbehaved, and which therefore have something to complain of.
    excused: Vec<NodeId>,
    expects_damage: bool,
    ambush: Option<(&'static str, oneshot::Sender<NodeId>)>,
}

thread_local! {
    static OBSERVED: RefCell<Option<Observed>> = const { RefCell::new(None) };
}

static PRINTED_LEVEL: OnceLock<Level> = OnceLock::new();

/// Prints the log of every run, down to `level`. Call it before the first.
pub fn print_logs(level: Level) {
    PRINTED_LEVEL.get_or_init(|| level);
}

fn observed<T>(use_it: impl FnOnce(&mut Observed) -> T) -> Option<T> {
    OBSERVED.with_borrow_mut(|observed| observed.as_mut().map(use_it))
}

pub fn begin() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        tracing::subscriber::set_global_default(Observer)
            .expect("the simulator alone listens to the log");
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let kept =
                observed(|observed| _ = observed.panic.get_or_insert_with(|| panic.to_string()));
            if kept.is_none() || PRINTED_LEVEL.get().is_some() {
                print(panic);
            }
        }));
    });
    OBSERVED.set(Some(Observed::default()));
}

pub fn start_clock() {
    observed(|observed| observed.start = Some(Instant::now()));
}

pub fn end() -> Observed {
    OBSERVED.take().unwrap_or_default()
}

pub fn count(name: &str) {
    observed(|observed| *observed.counts.entry(name.to_owned()).or_default() += 1);
}

pub fn expect_damage() {
    observed(|observed| observed.expects_damage = true);
}

pub fn excuse(node: NodeId) {
    observed(|observed| observed.excused.push(node));
}

/// The timestamp with which some copy of some slice has resolved the transaction, if any has.
pub fn commit_of(transaction: TransactionId) -> Option<Timestamp> {
    observed(|observed| observed.commits.get(&transaction.to_string()).copied()).flatten()
}

/// The next node to take a rare path whose name starts so, within the millisecond in which it does.
pub fn next_probe(start: &'static str) -> oneshot::Receiver<NodeId> {
    let (sender, receiver) = oneshot::channel();
    observed(|observed| observed.ambush = Some((start, sender)));
    receiver
}

struct Observer;

impl Subscriber for Observer {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        let has = |field| metadata.fields().field(field).is_some();
        let wanted = *metadata.level() <= *PRINTED_LEVEL.get().unwrap_or(&Level::ERROR);
        // The libraries' logs are for a close look only: Raft calls every lost message an error.
        let is_heard = metadata.target().starts_with("understudy")
            || PRINTED_LEVEL.get() == Some(&Level::TRACE);
        metadata.is_event()
            && is_heard
            && (wanted || ["probe", "committed_at"].into_iter().any(has))
    }

    fn event(&self, event: &Event<'_>) {
        let (mut fields, level, node) =
            (Fields::default(), *event.metadata().level(), current_node());
        event.record(&mut fields);
        let name = node.map(|node| node.to_string()).unwrap_or_default();
        if let Some(probe) = fields.get("probe") {
            count(&format!("probes: {probe}"));
        }
        observed(|observed| {
            let elapsed = observed.start.map(|start| start.elapsed()).unwrap_or_default();
            if let Some((probe, node)) = fields.get("probe").zip(node) {
                (probe, node, elapsed).hash(&mut observed.trace);
                let sprung = observed.ambush.take_if(|(start, _)| probe.starts_with(*start));
                sprung.map(|(_, ambush)| ambush.send(node));
            }
            if let Some((transaction, at)) =
                fields.get("transaction").zip(fields.get("committed_at"))
            {
                observed
                    .commits
                    .insert(transaction.to_owned(), Timestamp(at.parse().expect("a timestamp")));
            }
            let is_ours = event.metadata().target().starts_with("understudy");
            let is_failure = is_ours
                && level == Level::ERROR
                && !node.is_some_and(|node| observed.excused.contains(&node));
            // The other copy would hide a file that was deleted too soon, or never synced.
            let is_damage = fields.get("probe").is_some_and(|probe| probe.contains("damage"));
            if is_failure || is_damage && !observed.expects_damage {
                observed.unexpected_error.get_or_insert_with(|| format!("{name}:{fields}"));
            }
            if PRINTED_LEVEL.get().is_some_and(|printed| level <= *printed) {
                // The reader may have had enough, as `head` does.
                _ = writeln!(
                    io::stdout(),
                    "{:8.3} {name:9} {level:5}{fields}",
                    elapsed.as_secs_f64()
                );
            }
        });
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}

#[derive(Default)]
struct Fields(Vec<(&'static str, String)>);

impl Fields {
    fn get(&self, name: &str) -> Option<&str> {
        self.0.iter().find(|(field, _)| *field == name).map(|(_, value)| value.as_str())
    }
}

impl Visit for Fields {
    fn record_str(&mut self, field: &Field, value: &str) {
        self.0.push((field.name(), value.to_owned()));
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.0.push((field.name(), format!("{value:?}")));
    }
}

impl fmt::Display for Fields {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, value)| {
            formatter.write_str(" ")?;
            if *name == "message" {
                formatter.write_str(value)
            } else {
                write!(formatter, "{name}={value}")
            }
        })
    }
}
