//! What was seen of the victims of a fault as they caught up.

use indicatif::DecimalBytes;
use serde::Serialize;

#[derive(Debug, Default, Serialize)]
pub struct CatchUp {
    /// What the survivors were keeping for the victims when these came back. None, once it has outgrown its budget.
    pub missed_change_bytes: u64,
    /// What the victims held once they were serving. From empty disks, they had copied all of it.
    pub stored_bytes: u64,
    /// What `status` said meanwhile, summed over the victims.
    pub progress: Vec<Progress>,
}

#[derive(Debug, Serialize)]
pub struct Progress {
    /// From the return.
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
