//! Whether a stranded survivor's peer is getting on with its catch-up. That will give the slice a
//! second disk again, so writes wait for it instead of being refused.
//!
//! The survivor judges by what the peer asks for. A catch-up that keeps failing asks for the same
//! things again, so only a step that has not been seen before is progress.

use std::collections::BTreeSet;

use tokio::time::Instant;
use understudy_host::TAKEOVER_TIMEOUT;
use understudy_placement::Position;

use crate::machine::FilePath;
use crate::messages::Request;

#[derive(Debug, Default)]
pub struct PeerProgress {
    steps: BTreeSet<Step>,
    latest: Option<Instant>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Join,
    Replay { after: Position },
    Checksum(FilePath),
    Read { file: FilePath, offset: u64 },
    PieceOfReply { offset: usize },
}

impl PeerProgress {
    pub fn note(&mut self, request: &Request) {
        let step = match request {
            Request::Join { .. } => Step::Join,
            Request::Replay { after, .. } => Step::Replay { after: *after },
            Request::Checksum(file) => Step::Checksum(file.clone()),
            Request::Read { file, offset, .. } => {
                Step::Read { file: file.clone(), offset: *offset }
            }
            Request::Piece { offset: Some(offset), .. } => Step::PieceOfReply { offset: *offset },
            _ => return,
        };
        if self.steps.insert(step) {
            self.latest = Some(Instant::now());
        }
    }

    /// A step is given as long as a takeover is.
    pub fn is_recent(&self) -> bool {
        self.latest.is_some_and(|at| at.elapsed() < TAKEOVER_TIMEOUT)
    }
}
