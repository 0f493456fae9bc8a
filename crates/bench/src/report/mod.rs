//! What a run found. The fields are the JSON that `--json` prints, so they are added to and never
//! renamed.

mod night;
mod plot;
mod table;
mod waits;

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use serde::Serialize;

pub use self::waits::Wait;
use self::waits::{Waits, longest_stall, phase_of, worst_window_p99};
use crate::check::Checked;
use crate::class::Class;
use crate::connection::Server;
use crate::engine::Engine;
use crate::error::BenchError;
use crate::grocery::{Grocery, Size};
use crate::load::Loaded;
use crate::plan::Plan;
use crate::query::Query;
use crate::record::catch_up::CatchUp;
use crate::record::night::Night;
use crate::record::{Phase, Record, Request, Tally};

/// Prints as a table for people, and serializes as JSON.
#[derive(Serialize)]
pub struct Report {
    workload: &'static str,
    engine: Engine,
    version: String,
    seed: u64,
    size: Size,
    plan: Plan,
    pub(crate) load: Option<Loaded>,
    /// From the end of the warm-up. Longer than planned if a node took longer to catch up.
    measured_seconds: f64,
    queries_per_second: f64,
    changes_per_second: f64,
    never_repeated_share: f64,
    classes: BTreeMap<Class, ClassReport>,
    timeline: Vec<Mark>,
    /// How many requests of each class succeeded in a second of each phase, if there was an
    /// overload.
    rates: BTreeMap<Phase, BTreeMap<Class, f64>>,
    /// From bringing the victims back until every node was serving.
    catch_up_seconds: Option<f64>,
    catch_up: Option<CatchUp>,
    /// How often a slice was left with one copy, if the system could be asked. Without a fault it
    /// should be never.
    failovers: Option<u64>,
    pub(crate) night: Option<Night>,
    #[serde(skip)]
    pub(crate) costs: Vec<crate::record::Cost>,
    /// Requests that were still waiting their turn well after the end, because the server fell
    /// behind.
    unsent: usize,
    errors: BTreeMap<String, Tally>,
    failed: Tally,
    checked: Checked,
    tables_compared: bool,
    /// Every request, warm-up included, in order of due time.
    #[serde(skip)]
    requests: Vec<Request>,
}

#[derive(Serialize)]
struct ClassReport {
    all: Waits,
    /// Queries that were asked once in the whole run.
    never_repeated: Option<Waits>,
    phases: BTreeMap<Phase, Waits>,
    kinds: BTreeMap<&'static str, Waits>,
    worst_10s_p99_ms: Wait,
    longest_stall_ms: Wait,
}

#[derive(Serialize)]
struct Mark {
    at_seconds: f64,
    phase: Phase,
}

/// What happened in a run, and what the checks made of it.
pub struct Findings {
    pub record: Record,
    pub ended: Duration,
    pub night: Option<Night>,
    pub checked: Checked,
    pub tables_compared: bool,
    pub failovers: Option<u64>,
}

impl Report {
    pub(crate) fn new(server: &Server, grocery: &Grocery, plan: &Plan, findings: Findings) -> Self {
        let Findings { record, ended, night, checked, tables_compared, failovers } = findings;
        let Record { mut requests, phases, errors, failed, catch_up, costs, .. } = record;
        requests.sort_unstable_by_key(|request| request.due);
        let start_of =
            |wanted| phases.iter().find(|(_, phase)| *phase == wanted).map(|(start, _)| *start);
        let began = start_of(Phase::Healthy).unwrap_or_default();
        let measured = &requests[requests.partition_point(|request| request.due < began)..];

        let mut times_asked: HashMap<Query, u32> = HashMap::default();
        for query in requests.iter().filter_map(|request| request.query) {
            *times_asked.entry(query).or_default() += 1;
        }
        let is_never_repeated =
            |request: &&Request| request.query.is_some_and(|query| times_asked[&query] == 1);
        let class_report = |class: Class| {
            let requests: Vec<&Request> =
                measured.iter().filter(|request| request.class == class).collect();
            let report = ClassReport {
                all: Waits::of(requests.iter().copied())?,
                never_repeated: Waits::of(requests.iter().copied().filter(is_never_repeated)),
                phases: waits_by(&requests, |request| phase_of(request, &phases)),
                kinds: waits_by(&requests, |request| request.name),
                worst_10s_p99_ms: worst_window_p99(&requests),
                longest_stall_ms: longest_stall(&requests),
            };
            Some((class, report))
        };

        let measured_seconds = (ended - began).as_secs_f64();
        let finished = || {
            requests
                .iter()
                .filter(|request| request.succeeded && (began..ended).contains(&request.done))
        };
        let queries = measured.iter().filter(|request| request.class.is_query()).count();
        Self {
            workload: plan.name(),
            engine: server.engine,
            version: server.version.clone(),
            seed: grocery.seed,
            size: grocery.size,
            plan: plan.clone(),
            load: None,
            measured_seconds,
            queries_per_second: finished().filter(|request| request.class.is_query()).count()
                as f64
                / measured_seconds,
            changes_per_second: finished()
                .map(|request| f64::from(request.rows_changed))
                .sum::<f64>()
                / measured_seconds,
            never_repeated_share: measured.iter().filter(is_never_repeated).count() as f64
                / queries.max(1) as f64,
            classes: Class::ALL.into_iter().filter_map(class_report).collect(),
            rates: match plan.overload {
                Some(_) => rates_by_phase(&requests, &phases, ended),
                None => BTreeMap::new(),
            },
            timeline: phases
                .iter()
                .map(|(start, phase)| Mark { at_seconds: start.as_secs_f64(), phase: *phase })
                .collect(),
            catch_up_seconds: (start_of(Phase::CatchingUp).zip(start_of(Phase::Recovered)))
                .map(|(returned, recovered)| (recovered - returned).as_secs_f64()),
            catch_up,
            failovers,
            night,
            costs,
            unsent: requests.iter().filter(|request| request.attempts == 0).count(),
            errors,
            failed,
            checked,
            tables_compared,
            requests,
        }
    }

    /// An error if any answer was wrong or any request failed. Being slow is not an error.
    pub fn verdict(&self) -> Result<(), BenchError> {
        match (self.checked.wrong.examples.first().cloned(), self.failed.examples.first().cloned())
        {
            (Some(first), _) => {
                Err(BenchError::WrongAnswers { count: self.checked.wrong.count, first })
            }
            (None, Some(first)) => {
                Err(BenchError::FailedRequests { count: self.failed.count, first })
            }
            (None, None) => Ok(()),
        }
    }
}

fn rates_by_phase(
    requests: &[Request],
    phases: &[(Duration, Phase)],
    ended: Duration,
) -> BTreeMap<Phase, BTreeMap<Class, f64>> {
    let ends = phases.iter().skip(1).map(|(start, _)| *start).chain([ended]);
    let rates = |(&(start, phase), end): (&(Duration, Phase), Duration)| {
        let mut rates = BTreeMap::new();
        for request in requests.iter().filter(|it| it.succeeded && (start..end).contains(&it.done))
        {
            *rates.entry(request.class).or_default() += 1.0 / (end - start).as_secs_f64();
        }
        (phase, rates)
    };
    phases.iter().zip(ends).filter(|((_, phase), _)| *phase != Phase::WarmUp).map(rates).collect()
}

fn waits_by<K: Ord>(requests: &[&Request], key: impl Fn(&Request) -> K) -> BTreeMap<K, Waits> {
    let mut groups: BTreeMap<K, Vec<&Request>> = BTreeMap::new();
    for request in requests {
        groups.entry(key(request)).or_default().push(request);
    }
    groups.into_iter().filter_map(|(key, requests)| Some((key, Waits::of(requests)?))).collect()
}
