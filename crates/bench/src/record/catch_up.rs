//! What was seen of the victims of a fault as they caught up.

use indicatif::DecimalBytes;
use serde::Serialize;

#[derive(Debug, Default, Serialize)]
pub struct CatchUp {
    /// The size of the missed-change records when the victims came back. It is zero if the records
    /// had outgrown their budget and been dropped.
    pub missed_change_bytes: u64,
    /// What the victims stored once they were serving. If they started with empty disks, they had
    /// copied all of it.
    pub stored_bytes: u64,
    /// What `status` said meanwhile, summed over the victims.
    pub progress: Vec<Progress>,
}

#[derive(Debug, Serialize)]
pub struct Progress {
    /// The time since the victims came back.
    pub at_seconds: f64,
    pub copied_bytes: u64,
    pub bytes_left: u64,
    pub seconds_left: Option<f64>,
}

impl std::fmt::Display for Progress {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (copied, left) = (DecimalBytes(self.copied_bytes), DecimalBytes(self.bytes_left));
        write!(out, "at {:.1} s, {copied} copied and {left} left", self.at_seconds)?;
        self.seconds_left.map_or(Ok(()), |seconds| write!(out, ", said to take {seconds:.1} s"))
    }
}
