//! Decides how much of its reads a machine *sheds* to its peers, because it has no time to spare
//! while most machines have. The cause may be a slow processor, another program, or more work.
//!
//! It sheds by telling a lower [speed](crate::Speeds), one step at a time. Each step gives it spare
//! time, so having some is no reason to take the reads back. It does that only once it is as idle
//! as the usual machine. Between the two nothing changes, so reads do not go back and forth.
//! If one step spans that whole gap they must, and it then waits longer before each try.

use crate::speeds::SHEDDING_SHARES;

/// A machine is saturated if it has less than this share of its time to spare, and the usual
/// machine has more by as much again. Long work leaves a core in four to short work.
const SATURATED_BELOW: f32 = 0.2;
/// It is as idle as the usual machine if it has at most this much less.
const AS_IDLE_WITHIN: f32 = 0.05;

/// For how many readings in a row it is saturated before each step. In that time the gateways hear
/// of the step before, and its effect shows.
const READINGS_TO_SHED: u32 = 5;
/// By how many the readings at which it is as idle must outnumber the others, for each step back.
const READINGS_TO_TAKE_BACK: u32 = 20;
/// That doubles with each relapse, up to so many times.
const MAX_RELAPSES: u32 = 4;

#[derive(Clone, Copy, Default)]
pub struct Shedding {
    steps: usize,
    saturated_for: u32,
    idle_for: u32,
    /// Whether its latest step was one back.
    has_taken_back: bool,
    /// How many steps back in a row it has had to undo.
    relapses: u32,
}

impl Shedding {
    /// The share of its measured speed that the machine tells. If its peers shed as much, the reads
    /// thus go by the measured speeds again.
    pub fn share(&self) -> f32 {
        SHEDDING_SHARES[self.steps]
    }

    /// Takes one reading of this machine's spare time, and of the usual machine's.
    pub fn review(&mut self, spare: f32, usual: f32) {
        let is_saturated = spare < SATURATED_BELOW && usual - spare > SATURATED_BELOW;
        self.saturated_for = if is_saturated { self.saturated_for + 1 } else { 0 };
        let is_as_idle = usual - spare <= AS_IDLE_WITHIN;
        self.idle_for = self.idle_for.saturating_add_signed(if is_as_idle { 1 } else { -1 });
        let (steps, relapses) = if self.saturated_for == READINGS_TO_SHED {
            let relapses = self.relapses + u32::from(self.has_taken_back);
            ((self.steps + 1).min(SHEDDING_SHARES.len() - 1), relapses.min(MAX_RELAPSES))
        } else if self.idle_for == READINGS_TO_TAKE_BACK << self.relapses {
            let is_well = self.has_taken_back || self.steps == 0;
            (self.steps.saturating_sub(1), if is_well { 0 } else { self.relapses })
        } else {
            return;
        };
        if steps != self.steps {
            tracing::info!(spare, usual, "this machine sheds its reads by {steps} steps");
        }
        *self =
            Shedding { steps, relapses, has_taken_back: steps < self.steps, ..Shedding::default() };
    }
}
