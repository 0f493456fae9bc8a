//! Statistics of waits, and which phase each request counts in.
//!
//! Percentiles are exact. A request that failed or was never sent counts with the wait that it had
//! reached, so giving up can only understate how bad it was, and never removes it.

use std::fmt;
use std::time::Duration;

use serde::{Serialize, Serializer};

use crate::record::{Phase, Request};

const WINDOW_SECONDS: u64 = 10;

/// Shown in a fitting unit, and in JSON as milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wait(pub Duration);

impl fmt::Display for Wait {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.as_secs_f64() * 1e3 {
            milliseconds @ ..10.0 => write!(out, "{milliseconds:.2} ms"),
            milliseconds @ ..100.0 => write!(out, "{milliseconds:.1} ms"),
            milliseconds @ ..1000.0 => write!(out, "{milliseconds:.0} ms"),
            milliseconds => write!(out, "{:.2} s", milliseconds / 1e3),
        }
    }
}

impl Serialize for Wait {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.0.as_micros() as f64 / 1e3)
    }
}

#[derive(Debug, Serialize)]
pub struct Waits {
    pub requests: usize,
    pub retried: usize,
    pub p50_ms: Wait,
    pub p99_ms: Wait,
    pub worst_ms: Wait,
}

impl Waits {
    /// `None` if there are no requests.
    pub fn of<'a>(requests: impl IntoIterator<Item = &'a Request>) -> Option<Self> {
        let mut retried = 0;
        let requests =
            requests.into_iter().inspect(|request| retried += usize::from(request.attempts > 1));
        let mut waits: Vec<Duration> = requests.map(Request::wait).collect();
        waits.sort_unstable();
        let worst_ms = Wait(*waits.last()?);
        let percentile = |percent: usize| Wait(waits[(waits.len() * percent).div_ceil(100) - 1]);
        Some(Self {
            requests: waits.len(),
            retried,
            p50_ms: percentile(50),
            p99_ms: percentile(99),
            worst_ms,
        })
    }
}

/// The highest p99 among the requests due in any ten seconds. They must be in order of due time.
pub fn worst_window_p99(requests: &[&Request]) -> Wait {
    let second = |request: Option<&&Request>| request.map_or(0, |request| request.due.as_secs());
    let (first, last) = (second(requests.first()), second(requests.last()));
    let position = |second: u64| requests.partition_point(|request| request.due.as_secs() < second);
    (first..=first.max((last + 1).saturating_sub(WINDOW_SECONDS)))
        .filter_map(|start| {
            Waits::of(requests[position(start)..position(start + WINDOW_SECONDS)].iter().copied())
        })
        .map(|waits| waits.p99_ms)
        .max()
        .unwrap_or_default()
}

/// The longest time in which some request was waiting and none succeeded.
pub fn longest_stall(requests: &[&Request]) -> Wait {
    let mut successes: Vec<Duration> =
        requests.iter().filter(|request| request.succeeded).map(|request| request.done).collect();
    successes.sort_unstable();
    // Whichever request has waited longest when a success or its own end comes has been through the
    // whole gap.
    let mut by_end: Vec<&Request> = requests.to_vec();
    by_end.sort_unstable_by_key(|request| std::cmp::Reverse(request.done));
    let mut earliest_due = Duration::MAX;
    let stalls = by_end.into_iter().map(|request| {
        earliest_due = earliest_due.min(request.due);
        let previous_success =
            successes[..successes.partition_point(|done| *done < request.done)].last();
        request.done.saturating_sub(earliest_due.max(previous_success.copied().unwrap_or_default()))
    });
    Wait(stalls.max().unwrap_or_default())
}

/// The phase in which a request fell due, unless a fault, an overload or a batch began while it was
/// waiting.
pub fn phase_of(request: &Request, phases: &[(Duration, Phase)]) -> Phase {
    let (before, after) =
        phases.split_at(phases.partition_point(|(start, _)| *start <= request.due));
    let latest = |is_fault: bool| {
        before.iter().map(|(_, phase)| *phase).rfind(|phase| (*phase >= Phase::Failure) == is_fault)
    };
    let met = after.iter().take_while(|(start, _)| *start < request.done).map(|(_, phase)| *phase);
    let met = met
        .filter(|phase| {
            matches!(
                phase,
                Phase::Failure
                    | Phase::Overload
                    | Phase::Crashes
                    | Phase::Batch
                    | Phase::RolledBackBatch
            )
        })
        .max();
    match (latest(false), latest(true), met) {
        (None | Some(Phase::WarmUp), ..) => Phase::WarmUp,
        (_, _, Some(met)) => met,
        (Some(activity), None, _) => activity,
        (Some(activity), Some(Phase::Recovered), _) if activity != Phase::Healthy => activity,
        (_, Some(fault), _) => fault,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::class::Class;

    fn request(due_ms: u64, done_ms: u64) -> Request {
        let (due, done) = (Duration::from_millis(due_ms), Duration::from_millis(done_ms));
        Request {
            class: Class::Dashboard,
            name: "",
            query: None,
            due,
            done,
            attempts: 1,
            succeeded: true,
            rows_changed: 0,
        }
    }

    #[test]
    fn a_freeze_that_the_p99_hides_shows_as_a_stall_and_in_its_window() {
        let frozen = 100_000..102_000;
        let done = |due| if frozen.contains(&due) { frozen.end } else { due + 1 };
        let requests: Vec<Request> =
            (0..600_000).step_by(10).map(|due| request(due, done(due))).collect();
        let requests: Vec<&Request> = requests.iter().collect();
        assert_eq!(Waits::of(requests.iter().copied()).unwrap().p99_ms.0.as_millis(), 1);
        assert_eq!(longest_stall(&requests).0.as_millis(), 2000);
        assert_eq!(worst_window_p99(&requests).0.as_millis(), 1900);
    }

    #[test]
    fn neither_idleness_nor_one_slow_request_is_a_stall() {
        let requests =
            [request(0, 1), request(5000, 5030), request(5009, 5010), request(5019, 5020)];
        assert_eq!(longest_stall(&requests.each_ref()).0.as_millis(), 10);
    }

    #[test]
    fn a_request_that_a_fault_interrupts_counts_in_the_failure() {
        use Phase::*;
        let phases = [
            (0, WarmUp),
            (10, Healthy),
            (20, Failure),
            (30, Degraded),
            (40, CatchingUp),
            (50, Recovered),
        ];
        let phases = phases.map(|(start, phase)| (Duration::from_millis(start), phase));
        let cases = [
            (5, 15, WarmUp),
            (11, 12, Healthy),
            (19, 35, Failure),
            (39, 45, Degraded),
            (60, 61, Recovered),
        ];
        for (due, done, phase) in cases {
            assert_eq!(phase_of(&request(due, done), &phases), phase);
        }
    }
}
