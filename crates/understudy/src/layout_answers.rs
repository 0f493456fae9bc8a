//! A member's answers to the machines that are [waiting for the layout](crate::joining).
//!
//! They all ask while the members are founding the system, and must not keep them from it. So
//! nothing is built or encoded twice, and until there is a layout the answer is a few bytes.

use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::timeout;
use understudy_host::codec;
use understudy_placement::Layout;

use crate::error::Result;
use crate::system::System;

/// The encoded layout, or else the digest of the one that a new system would get.
pub type Answer = std::result::Result<Bytes, u64>;

#[derive(Default)]
pub struct LayoutAnswers {
    /// An answer with a layout is final.
    known: watch::Sender<Option<Bytes>>,
    proposed: OnceLock<u64>,
}

/// Tells whether two topologies would give a new system the same layout.
pub fn digest(layout: &Layout) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&codec::encode(layout))
}

impl LayoutAnswers {
    /// It blocks, to read the machine's directory, until it has once found a layout there.
    pub fn look_up(&self, system: &System) -> Result<Answer> {
        if let Some(known) = self.known.borrow().clone() {
            return Ok(Ok(known));
        }
        if let Some(layout) = system.known_layout()? {
            let known = codec::encode(&layout);
            self.known.send_replace(Some(known.clone()));
            return Ok(Ok(known));
        }
        if let Some(&proposed) = self.proposed.get() {
            return Ok(Err(proposed));
        }
        let proposed = digest(&system.topology.choose_layout()?);
        Ok(Err(*self.proposed.get_or_init(|| proposed)))
    }

    /// The encoded layout, if a look-up finds it within `hold`.
    pub async fn known_within(&self, hold: Duration) -> Option<Bytes> {
        let mut known = self.known.subscribe();
        timeout(hold, known.wait_for(Option::is_some)).await.ok()?.ok()?.clone()
    }
}
