//! Listens to the system's own log: counts probes, notices errors, and learns when transactions
//! committed.
//!
//! A run has a thread to itself, so what is heard is kept by thread.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{DefaultHasher, Hash};
use std::io::{self, Write};
use std::sync::{Once, OnceLock};

use tokio::sync::oneshot;
use tokio::time::Instant;
use tracing::field::{Field, Visit};
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};
use understudy_council::CouncilError;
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
    /// Those that the council has moved, even if no supervisor knows of it yet.
    reseated: BTreeSet<String>,
    expects_damage: bool,
    /// The files of which a power cut has lost some bytes that were not yet synced.
    torn: BTreeSet<String>,
    /// The files that a log entry has named.
    named: BTreeSet<String>,
    /// Each file that was torn and then arrived damaged, with the report of that.
    torn_arrivals: Vec<(String, String)>,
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

/// A new file is offered to the other copy while it is being synced, so it may be fetched after a
/// power cut has torn it. That is harmless only if no entry ever names it.
pub fn end() -> Observed {
    let mut observed = OBSERVED.take().unwrap_or_default();
    let needed = observed.torn_arrivals.iter().find(|(file, _)| observed.named.contains(file));
    if let Some((_, report)) = needed {
        observed.unexpected_error.get_or_insert_with(|| report.clone());
    }
    observed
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
        let noted = ["probe", "committed_at", "torn_file", "named_file", "reseated"];
        metadata.is_event() && is_heard && (wanted || noted.into_iter().any(has))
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
            observed.torn.extend(fields.get("torn_file").map(str::to_owned));
            observed.named.extend(fields.get("named_file").map(str::to_owned));
            observed.reseated.extend(fields.get("reseated").map(str::to_owned));
            let halts_for_its_move = |node| {
                observed.reseated.contains(&name)
                    && fields.get("reason") == Some(&CouncilError::Reseated(node).to_string())
            };
            let is_ours = event.metadata().target().starts_with("understudy");
            let is_failure = is_ours
                && level == Level::ERROR
                && !node.is_some_and(|it| observed.excused.contains(&it) || halts_for_its_move(it));
            // The other copy would hide a file that was deleted too soon, or never synced.
            let is_damage = fields.get("probe").is_some_and(|probe| probe.contains("damage"));
            if is_failure || is_damage && !observed.expects_damage {
                let report = format!("{name}:{fields}");
                let has_arrived = fields.get("probe") == Some("a file arrives damaged");
                match fields.get("file").filter(|it| has_arrived && observed.torn.contains(*it)) {
                    Some(file) => observed.torn_arrivals.push((file.to_owned(), report)),
                    None => _ = observed.unexpected_error.get_or_insert(report),
                }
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

#[cfg(test)]
mod tests {
    use understudy_host::{probe, simulated};
    use understudy_placement::WorkerId;

    use super::*;

    /// Whether a run fails if `then` follows a power cut. Both files were written, but only one was
    /// synced.
    fn fails(then: fn()) -> bool {
        begin();
        simulated::run(0, async |world| {
            let disk = world.boot(WorkerId(0)).disk;
            let files = ["torn", "synced"].map(|path| disk.create(path).unwrap());
            disk.sync_directory("").await.unwrap();
            // Each write is kept or lost by itself, so with this many some are lost.
            for offset in 0..100 {
                files.iter().for_each(|file| file.write_at(offset, &[1]).unwrap());
            }
            files[1].sync().await.unwrap();
            world.cut_power(WorkerId(0));
            then();
        });
        end().unexpected_error.is_some()
    }

    #[test]
    fn a_node_may_halt_for_having_been_moved_only_if_it_was_by_then() {
        let node = NodeId::from(WorkerId(0));
        let fails = |reason: CouncilError, is_moved_first: bool| {
            begin();
            simulated::run(0, async |world| {
                let (host, reason) = (world.boot(node), reason.clone());
                let reseat = || tracing::debug!(reseated = %node);
                is_moved_first.then(reseat);
                host.clone().spawn(async move { host.halt(reason).await });
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
                reseat();
            });
            end().unexpected_error.is_some()
        };
        assert!(!fails(CouncilError::Reseated(node), true));
        assert!(fails(CouncilError::Reseated(node), false));
        assert!(fails(CouncilError::WrongTopology(node), true));
    }

    #[test]
    fn a_damaged_file_is_excused_only_if_it_was_torn_and_no_entry_ever_names_it() {
        assert!(!fails(|| probe!("a file arrives damaged", "torn")));
        assert!(fails(|| probe!("a file arrives damaged", "synced")));
        assert!(fails(|| probe!("a file arrives damaged")));
        assert!(fails(|| probe!("a new file is found damaged", "torn")));
        assert!(fails(|| {
            tracing::trace!(named_file = "torn");
            probe!("a file arrives damaged", "torn");
        }));
        assert!(fails(|| {
            probe!("a file arrives damaged", "torn");
            tracing::trace!(named_file = "torn");
        }));
    }
}
