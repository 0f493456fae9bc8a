//! The latest [`Mark`] that a node has had from the council, and the file that keeps it.
//!
//! The file is what says which system a worker's or a gateway's directory belongs to. It has two
//! slots, which are overwritten in turn, so a torn write or a flipped bit leaves the other. It
//! needs no room once it exists, and nothing that a client waits for waits for it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use understudy_formats::{seal, unseal};
use understudy_host::{Disk, File, Host, SystemId};
use understudy_placement::NodeId;

use crate::state::{Mark, Witness};

const FILE: &str = "identity";
/// Each slot has a page to itself, since a device may tear all of one.
const SLOT_BYTES: usize = 4 << 10;

/// The least time between two saves. Gateways are few, and hear of a commit first.
const GATEWAY_PAUSE: Duration = Duration::from_millis(20);
const WORKER_PAUSE: Duration = Duration::from_millis(250);
/// Saves take at most about one part in this many of a slow disk's time.
const PAUSE_PER_SAVE: u32 = 20;
const MAX_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Seen {
    host: Host,
    mark: watch::Sender<Option<Mark>>,
    saved: tokio::sync::Mutex<Saved>,
}

#[derive(Default)]
struct Saved {
    /// `None` until this process has made the file anew, or has found it to be of its system.
    file: Option<Arc<dyn File>>,
    mark: Option<Mark>,
    next_slot: usize,
}

impl Seen {
    pub fn new(host: &Host) -> Seen {
        Seen { host: host.clone(), mark: watch::Sender::new(None), saved: Default::default() }
    }

    pub fn mark(&self) -> Option<Mark> {
        *self.mark.borrow()
    }

    pub fn witness(&self) -> Witness {
        Witness { node: self.host.node, mark: self.mark() }
    }

    /// Takes the mark of an answer to `witness`. False if the answer must not be used, because its
    /// council has not been compared with a mark that has come since the question was sent.
    pub fn accept(&self, witness: Witness, mark: Mark) -> bool {
        let mut is_accepted = false;
        self.mark.send_if_modified(|latest| {
            let is_same_tenure = latest.is_some_and(|latest| latest.tenure == mark.tenure);
            is_accepted = is_same_tenure || *latest == witness.mark;
            let is_older = latest.is_some_and(|it| is_same_tenure && it.changes >= mark.changes);
            let is_news = is_accepted && !is_older;
            *latest = if is_news { Some(mark) } else { *latest };
            is_news
        });
        is_accepted
    }

    /// Takes a mark that another node has had. Only the council can say whether one of another
    /// tenure follows on from this node's own.
    pub fn overhear(&self, mark: Mark) {
        self.mark.send_if_modified(|latest| {
            let older = latest.as_mut().filter(|it| it.tenure == mark.tenure);
            older.filter(|it| it.changes < mark.changes).map(|it| *it = mark).is_some()
        });
    }

    /// Begins with the mark in the node's directory. One that cannot be read is no reason not to
    /// start, any more than other damage is.
    pub async fn load(&self) {
        let mut saved = self.saved.lock().await;
        if self.mark().is_some() {
            return;
        }
        let bytes = match self.host.disk.read(FILE) {
            Ok(None) => return,
            read => read.ok().flatten().unwrap_or_default(),
        };
        let slots = bytes.chunks(SLOT_BYTES).take(2).enumerate();
        let marks = slots.filter_map(|(slot, bytes)| Some((slot, decode_slot(bytes)?)));
        let Some((slot, mark)) = marks.max_by_key(|(_, mark)| mark.changes) else {
            tracing::warn!(
                "the file `{FILE}` is damaged; taking the directory to be this system's"
            );
            return;
        };
        let file = self.host.disk.open(FILE).ok();
        *saved = Saved { file, mark: Some(mark), next_slot: 1 - slot };
        self.mark.send_replace(Some(mark));
    }

    /// Returns once the latest mark is durable.
    pub async fn save(&self) -> io::Result<()> {
        let mut saved = self.saved.lock().await;
        let Some(mark) = self.mark().filter(|&mark| saved.mark != Some(mark)) else {
            return Ok(());
        };
        let mut slot = encode_slot(mark);
        match &saved.file {
            Some(file) if saved.mark.is_some_and(|saved| saved.system == mark.system) => {
                file.write_and_sync((saved.next_slot * SLOT_BYTES) as u64, slot.into()).await?;
            }
            _ => {
                let mut both = slot.clone();
                both.resize(SLOT_BYTES, 0);
                both.append(&mut slot);
                self.host.disk.replace(FILE, both.into()).await?;
                saved.file = Some(self.host.disk.open(FILE)?);
            }
        }
        (saved.mark, saved.next_slot) = (Some(mark), 1 - saved.next_slot);
        Ok(())
    }

    /// A save that fails is tried again. Whether a bad disk should stop the node is for its log to
    /// decide.
    pub async fn keep_saving(&self) {
        let is_gateway = matches!(self.host.node, NodeId::Gateway(_));
        let least_pause = if is_gateway { GATEWAY_PAUSE } else { WORKER_PAUSE };
        let mut marks = self.mark.subscribe();
        loop {
            let began = Instant::now();
            if self.save().await.is_err() {
                sleep(MAX_PAUSE).await;
                continue;
            }
            sleep((began.elapsed() * PAUSE_PER_SAVE).clamp(least_pause, MAX_PAUSE)).await;
            _ = marks.changed().await;
        }
    }
}

/// The system to which a worker's directory belongs, if it says.
pub fn system_of_worker(disk: &dyn Disk) -> Option<SystemId> {
    let bytes = disk.read(FILE).ok()??;
    bytes.chunks(SLOT_BYTES).find_map(decode_slot).map(|mark| mark.system)
}

fn encode_slot(mark: Mark) -> Vec<u8> {
    let sealed = seal(&mark);
    [&[sealed.len() as u8], &sealed[..]].concat()
}

fn decode_slot(bytes: &[u8]) -> Option<Mark> {
    let (&length, rest) = bytes.split_first()?;
    unseal(rest.get(..length.into())?).ok()
}
