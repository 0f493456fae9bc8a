//! A supervisor's deletion of the directories that nodes have given up. Nothing else deletes one.
//!
//! A directory goes only if no other node has it under another name, and no process is using it. A
//! worker's must also pass an [`Examination`](understudy_fallback::Examination). A member's need
//! not, since a majority of the council has just answered. Whatever the node did not make stays,
//! and so do the files that it has set aside.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use understudy_council::{Client, KeptDirectory};
use understudy_fallback::{FormerDirectory, Need, SET_ASIDE, finish_setting_aside};
use understudy_host::{Host, real};
use understudy_placement::{NodeId, SliceId};

use crate::system::{Contents, System, nodes_named_in};

/// The pause between two examinations grows from the first of these to the second.
const MIN_PAUSE: Duration = Duration::from_millis(250);
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// After this long, a finding that a directory may go is not acted on.
const VERDICT_LASTS: Duration = Duration::from_secs(2);
/// A slice has one copy for a while whenever one of its workers is restarted or moved.
const QUIET_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Tidying {
    examiners: BTreeMap<NodeId, Examiner>,
    /// Why each directory stayed when it was last looked at, unless that is not known yet.
    reasons: BTreeMap<NodeId, String>,
    /// Those that could not be deleted at the last attempt.
    has_failed: BTreeSet<NodeId>,
    pub kept: Vec<KeptDirectory>,
}

struct Examiner {
    /// That of the worker's seat. Under a later one it may have run here again.
    generation: u64,
    began: Instant,
    verdict: watch::Receiver<Option<Verdict>>,
    _task: JoinSet<()>,
}

#[derive(Clone)]
struct Verdict {
    /// When the directory was found to be redundant, or why it is not.
    redundant_at: Result<Instant, Need>,
    records: BTreeSet<SliceId>,
}

impl Tidying {
    /// Deletes what may go, and gives whose directories those were. It blocks. Call it only just
    /// after the council has confirmed the seats of `system`.
    pub fn follow(&mut self, system: &System, host: &Host, council: &Client) -> Vec<NodeId> {
        let mut nodes = nodes_named_in(&system.directory);
        nodes.retain(|&node| system.has_given_up(node, system.place() as u32));
        let (mut examiners, mut deleted) = (std::mem::take(&mut self.examiners), Vec::new());
        let reasons = std::mem::take(&mut self.reasons);
        let has_failed = std::mem::take(&mut self.has_failed);
        self.kept.clear();
        for node in nodes {
            let (path, generation) = (path_of(system, node), system.seats.generation(node));
            let contents = Contents::of(&path);
            if contents.own.is_empty() {
                if contents.has_files_set_aside {
                    let reason = format!(
                        "{} has files that were set aside. Convert, move or delete them",
                        path.join(SET_ASIDE).display()
                    );
                    self.keep_for_operator(node, reason);
                }
                continue;
            } else if let Some(other) = other_owner(system, node, &contents) {
                self.keep_for_operator(node, Need::Foreign(other).to_string());
                continue;
            } else if system.pid_of(node).is_some() {
                self.keep_for_now(node);
                continue;
            } else if let NodeId::Worker(worker) = node {
                let examiner = examiners.remove(&node).filter(|it| it.generation == generation);
                let (host, council, disk) = (host.clone(), council.clone(), real::disk(&path));
                let directory =
                    FormerDirectory { host, council, system: system.seats.system, worker, disk };
                let examiner = examiner.unwrap_or_else(|| Examiner::start(directory, generation));
                if !self.may_go(node, &examiner) {
                    self.examiners.insert(node, examiner);
                    continue;
                }
            }
            match delete(&path) {
                Ok(()) => {
                    tracing::info!("deleted the directory of {node}, which is whole elsewhere");
                    deleted.push(node);
                    if Contents::of(&path).has_files_set_aside {
                        self.keep_for_now(node);
                    }
                }
                // The node's own process may still have been dying.
                Err(_) if !has_failed.contains(&node) => {
                    self.has_failed.insert(node);
                    self.keep_for_now(node);
                }
                Err(error) => {
                    self.has_failed.insert(node);
                    self.keep_for_operator(node, error.to_string());
                }
            }
        }
        for (node, reason) in self.reasons.iter().filter(|it| reasons.get(it.0) != Some(it.1)) {
            tracing::warn!("the former directory of {node} stays, because {reason}");
        }
        deleted
    }

    /// Whether the node has a directory here for which no reason to stay has been found. One that
    /// has a reason may be waiting for the node itself, as when that is down elsewhere.
    pub fn is_pending(&self, node: NodeId) -> bool {
        self.kept.iter().any(|it| it.node == node) && !self.reasons.contains_key(&node)
    }

    fn may_go(&mut self, node: NodeId, examiner: &Examiner) -> bool {
        match examiner.verdict.borrow().clone() {
            Some(Verdict { redundant_at: Ok(at), .. }) if at.elapsed() < VERDICT_LASTS => {
                return true;
            }
            None | Some(Verdict { redundant_at: Ok(_), .. }) => self.keep_for_now(node),
            Some(Verdict {
                redundant_at: Err(need @ (Need::Foreign(_) | Need::GivenUp(_))),
                ..
            }) => self.keep_for_operator(node, need.to_string()),
            Some(Verdict { redundant_at: Err(need), records }) => {
                let may_pass = matches!(need, Need::FewCopies(_) | Need::NoCouncil);
                let is_quiet = may_pass && examiner.began.elapsed() < QUIET_WAIT;
                let alert = (!is_quiet).then(|| need.to_string());
                let may_be_needed = !matches!(need, Need::Damaged { .. });
                self.reasons.insert(node, need.to_string());
                self.kept.push(KeptDirectory { node, may_be_needed, alert, records });
            }
        }
        false
    }

    fn keep_for_now(&mut self, node: NodeId) {
        let records = BTreeSet::new();
        self.kept.push(KeptDirectory { node, may_be_needed: true, alert: None, records });
    }

    fn keep_for_operator(&mut self, node: NodeId, reason: String) {
        let (alert, records) = (Some(reason.clone()), BTreeSet::new());
        self.reasons.insert(node, reason);
        self.kept.push(KeptDirectory { node, may_be_needed: false, alert, records });
    }
}

impl Examiner {
    fn start(directory: FormerDirectory, generation: u64) -> Examiner {
        let ((publisher, verdict), mut task) = (watch::channel(None), JoinSet::new());
        task.spawn(keep_examining(directory, publisher));
        Examiner { generation, began: Instant::now(), verdict, _task: task }
    }
}

async fn keep_examining(directory: FormerDirectory, verdict: watch::Sender<Option<Verdict>>) {
    let publish =
        |redundant_at, records| verdict.send_replace(Some(Verdict { redundant_at, records }));
    let mut examination = loop {
        match understudy_worker::examine(directory.clone()).await {
            Ok(examination) => break examination,
            Err(need) => publish(Err(need), BTreeSet::new()),
        };
        sleep(MAX_PAUSE).await;
    };
    let mut pause = MIN_PAUSE;
    loop {
        let outcome = examination.require_redundant().await;
        pause = if outcome.is_ok() { MIN_PAUSE } else { MAX_PAUSE.min(pause.mul_f32(1.1)) };
        publish(outcome.map(|()| Instant::now()), examination.records().clone());
        sleep(pause).await;
    }
}

fn path_of(system: &System, node: NodeId) -> PathBuf {
    system.directory.join(node.to_string())
}

/// Whose the directory under the node's name is, if it is seen to be another's. A link or a mount
/// may have been left in place when its disk was given to another node.
fn other_owner(system: &System, node: NodeId, contents: &Contents) -> Option<String> {
    let inode = |node| fs::metadata(path_of(system, node)).ok().map(|it| (it.dev(), it.ino()));
    let uses_it = |other: &NodeId| {
        !system.has_given_up(*other, system.place() as u32) && inode(*other) == inode(node)
    };
    if let Some(other) = nodes_named_in(&system.directory).into_iter().find(uses_it) {
        Some(other.to_string())
    } else if system.owner_of(node).is_some_and(|owner| Some(owner) != system.seats.system) {
        Some("another system".to_owned())
    } else {
        contents.is_of_other_kind_than(node).then(|| "another kind of node".to_owned())
    }
}

/// The directory itself may be a link or a mount point, which is left for the node's return.
fn delete(directory: &Path) -> io::Result<()> {
    // A node holds the same lock for as long as it runs.
    let lock = File::open(directory)?;
    lock.try_lock().map_err(|_| io::Error::other("a process is using it"))?;
    finish_setting_aside(&*real::disk(directory))?;
    let contents = Contents::of(directory);
    if contents.has_files_set_aside {
        File::open(directory.join(SET_ASIDE))?.sync_all()?;
    }
    for path in contents.seeds.iter().chain(&contents.own) {
        match fs::symlink_metadata(path)?.is_dir() {
            true => fs::remove_dir_all(path)?,
            false => fs::remove_file(path)?,
        }
    }
    _ = fs::remove_dir(directory.join(SET_ASIDE));
    _ = fs::remove_dir(directory);
    Ok(())
}
