//! From the options that were given, and the profile's for the rest, to what a run will do.

use std::time::{Duration, SystemTime};

use super::{FeedShape, NightOptions, Options, ProfileName, Workload};
use crate::error::BenchError;
use crate::feed::{LINES_PER_CHANGE, Stream};
use crate::grocery::calendar::DAYS;
use crate::grocery::schema::{Layout, Table};
use crate::grocery::{REGIONS, Size};
use crate::load::Loading;
use crate::plan::{Arrivals, Batches, FaultKind, FaultPlan, Overload, Plan, Script};
use crate::profile::Profile;
use crate::target::Target;

/// Beyond this, the numbers of today's lines and rounds would overflow.
const MAX_FED_ROUNDS: f64 = 10e6;

impl Workload {
    pub fn options(&self) -> &Options {
        match self {
            Self::Day(options) | Self::Stampede(options) | Self::Night { options, .. } => options,
        }
    }

    pub fn extras(&self) -> Option<&NightOptions> {
        match self {
            Self::Night { extras, .. } => Some(extras),
            Self::Day(_) | Self::Stampede(_) => None,
        }
    }

    pub fn plan(&self) -> Result<Plan, BenchError> {
        let options = self.options();
        let (profile, load) = (options.profile(), &options.load);
        let is_night = matches!(self, Self::Night { .. });
        let duration =
            options.duration.unwrap_or(Duration::from_secs(if is_night { 10 } else { 60 }));
        let invalid = |why: &str| Err(BenchError::Options(why.into()));
        if duration.is_zero() {
            return invalid("--duration must be more than nothing");
        }
        if options.fault.cut.is_some() && options.fault.fault != Some(FaultKind::CutOff) {
            return invalid("--cut goes with --fault cut-off");
        }
        if !is_night && options.fault.fault_at >= Some(duration) {
            return invalid("--fault-at must be within --duration");
        }
        if !(0.0..=1.0).contains(&load.heavy_share) {
            return invalid("--heavy-share must be from 0 to 1");
        }
        if let Self::Night {
            batch: Batches::Commit,
            extras: NightOptions { rollbacks: Some(_), .. },
            ..
        } = self
        {
            return invalid("--batch commit rolls nothing back: leave out --rollbacks");
        }
        if load.overload.is_some_and(|factor| factor <= 1.0 || !matches!(self, Self::Day(_))) {
            return invalid("--overload is for `day`, and must be more than 1");
        }
        let arrivals = match (self, load.queries_per_second) {
            (Self::Stampede(_), Some(_)) => {
                return invalid("a stampede has no rate: leave out --queries-per-second");
            }
            (Self::Stampede(_), None) => Arrivals::BackToBack,
            (_, rate) => Arrivals::PerSecond(rate.unwrap_or(profile.queries_per_second)),
        };

        let usual_changes = profile.changes_per_second / if is_night { 10 } else { 1 };
        let changes = f64::from(load.changes_per_second.unwrap_or(usual_changes));
        let mut streams = match load.feed.unwrap_or(if is_night {
            FeedShape::Basket
        } else {
            FeedShape::Mixed
        }) {
            FeedShape::Basket => vec![Stream::Basket],
            FeedShape::Upload => vec![Stream::Upload],
            FeedShape::Mixed => vec![Stream::Basket, Stream::Upload],
        };
        streams.extend(is_night.then_some(Stream::LinesOnly));
        let each = changes / streams.len() as f64;

        let fault = &options.fault;
        Ok(Plan {
            script: match self {
                Self::Night { batch, .. } => Script::Night(*batch),
                _ => Script::Day,
            },
            warm_up: options.warm_up,
            duration,
            analysts: load.analysts.unwrap_or(profile.analysts),
            arrivals,
            heavy_share: load.heavy_share,
            asks_extremes: load.extremes,
            feed: streams.into_iter().filter(|_| each > 0.0).map(|stream| (stream, each)).collect(),
            feeders: load.feeders.unwrap_or(profile.feeders),
            tills: load.tills,
            dashboard_style: load.dashboards,
            feed_style: load.feed_style,
            processes: Vec::new(),
            neighbours: load.neighbours.clone(),
            request_timeout: load.patience.unwrap_or(Duration::from_secs(if is_night {
                7200
            } else {
                300
            })),
            evicts_every: options.evicts_every(),
            rollbacks: self.extras().map_or(0, |extras| extras.rollbacks.unwrap_or(1)),
            crashes: self.extras().is_some_and(|extras| extras.crash),
            overload: load.overload.map(|factor| Overload {
                factor,
                length: load.overload_for,
                busy_threads: load.busy_threads,
            }),
            fault: fault.fault.map(|kind| FaultPlan {
                kind,
                at: fault.fault_at,
                length: fault.fault_for.unwrap_or(if is_night { duration } else { duration / 3 }),
                victims: fault.victim.clone(),
                commands: fault.cut.clone().zip(fault.heal.clone()),
            }),
        })
    }
}

impl Options {
    /// A plan with no load of its own, under which each kind of request is timed alone.
    pub fn cost_plan(&self, usual_duration: Duration) -> Result<Plan, BenchError> {
        if self.fault.fault.is_some() || self.output.plot.is_some() || self.load.overload.is_some()
        {
            let why = "--fault, --overload and --plot are not for `bench cost`";
            return Err(BenchError::Options(why.into()));
        }
        Ok(Plan {
            script: Script::Cost,
            warm_up: self.warm_up,
            duration: self.duration.unwrap_or(usual_duration),
            analysts: 0,
            arrivals: Arrivals::PerSecond(0),
            heavy_share: 0.0,
            asks_extremes: false,
            dashboard_style: self.load.dashboards,
            feed: Vec::new(),
            feed_style: self.load.feed_style,
            feeders: 0,
            tills: self.load.tills,
            neighbours: self.load.neighbours.clone(),
            request_timeout: self.load.patience.unwrap_or(Duration::from_secs(300)),
            fault: None,
            overload: None,
            evicts_every: self.evicts_every(),
            rollbacks: 0,
            crashes: false,
            processes: Vec::new(),
        })
    }

    /// Finds the server, or starts a temporary one that is large enough for `plan`.
    pub async fn open_target(&self, plan: &Plan, say: impl Fn(&str)) -> Result<Target, BenchError> {
        let connections = plan.connections() + self.loaders();
        let mut target = self.target.clone();
        let Profile { worker_memory, workers_per_process, .. } = self.profile();
        let settings = [
            worker_memory.map(|size| format!("worker_memory={size}")),
            workers_per_process.map(|most| format!("workers_per_process={most}")),
        ];
        // A later setting overrides these.
        target.set.splice(..0, settings.into_iter().flatten().filter(|_| !self.target.postgres));
        Target::sized(&target, self.profile().workers, self.size()?, connections, say).await
    }

    /// The profile's period is for a system whose files are within reach.
    fn evicts_every(&self) -> Option<Duration> {
        let has_files = self.target.url.is_empty() && !self.target.postgres;
        self.load.evict_every.or(self.profile().evicts_every.filter(|_| has_files))
    }

    pub fn profile(&self) -> Profile {
        match self.profile {
            ProfileName::Small => Profile::SMALL,
            ProfileName::Box => Profile::BOX,
            ProfileName::Late => Profile::LATE,
            ProfileName::Deep => Profile::DEEP,
            ProfileName::Wide => Profile::WIDE,
            ProfileName::Full => Profile::FULL,
        }
    }

    pub fn seed(&self) -> u64 {
        self.seed.unwrap_or_else(|| {
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_micros().into()
        })
    }

    pub fn size(&self) -> Result<Size, BenchError> {
        let (profile, usual) = (self.profile(), self.profile().size);
        let skew = self.data.skew.unwrap_or(usual.skew);
        if !(0.0..=4.0).contains(&skew) {
            return Err(BenchError::Options("--skew must be from 0 to 4".into()));
        }
        let districts = self.data.districts.unwrap_or(usual.districts);
        let products = self.data.products.unwrap_or(usual.products);
        let sale_lines = self.data.sale_lines.unwrap_or(usual.district_lines() * districts as u64);
        let fed_lines = self.data.fed_for.unwrap_or(profile.fed_for).as_secs_f64()
            * f64::from(profile.changes_per_second)
            * LINES_PER_CHANGE;
        let fed_rounds = (fed_lines * f64::from(DAYS) / sale_lines as f64).ceil();
        if fed_rounds > MAX_FED_ROUNDS {
            return Err(BenchError::Options("--fed-for is too long for so few sale lines".into()));
        }
        let size = Size {
            stores: self.data.stores.unwrap_or(usual.district_stores() * districts),
            products,
            carried: self.data.carried.or(usual.carried).filter(|carried| *carried < products),
            sale_lines,
            fed_rounds: fed_rounds as i32,
            skew,
            districts,
        };
        let is_even = size.stores % (districts * REGIONS.len() as i32) == 0
            && size.sale_lines.is_multiple_of(districts as u64);
        if districts > 1 && !is_even {
            return Err(BenchError::Options(
                "districts must share the sale lines equally, and the stores in tens".into(),
            ));
        }
        Ok(size)
    }

    pub fn loaders(&self) -> u32 {
        self.data.loaders.unwrap_or(self.profile().loaders)
    }

    pub fn loading(&self, tables: &'static [Table]) -> Loading {
        Loading {
            tables,
            streams: self.loaders() as usize,
            reuse: self.data.reuse,
            layout: Layout {
                stock_by_store: self.data.stock_by_store,
                has_summaries: self.data.summaries,
                workers_per_store: self.data.workers_per_store,
            },
            quiet: self.output.quiet,
        }
    }
}
