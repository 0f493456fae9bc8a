//! The command line. Published figures name these options, so add to them but never change their meaning.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use clap::value_parser;
use humantime::parse_duration;

use crate::connection::Isolation;
use crate::drive::neighbours::Neighbour;
use crate::drive::plan::{Arrivals, Batches, FaultKind, FaultPlan, Plan, Script};
use crate::error::BenchError;
use crate::feed::Stream;
use crate::grocery::load::Loading;
use crate::grocery::schema::Table;
use crate::grocery::{REGIONS, Size};
use crate::profile::Profile;

/// Run a grocery chain's workload against Understudy or PostgreSQL, and check every answer.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) command: Command,
}

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Workload(Box<Workload>),
    /// Record what clients send and get back while nodes fail, and check the record against each promise.
    Faults(Box<crate::faults::Options>),
    /// Send random queries and changes to Understudy and to PostgreSQL, and compare the answers.
    Differential(crate::differential::Options),
    /// Time the 22 queries of TPC-H, warm and one at a time, and check their answers.
    Tpch(Box<crate::tpch::Options>),
}

#[derive(Debug, clap::Subcommand)]
pub enum Workload {
    /// Analysts' queries on a schedule, while the stores' changes keep committing.
    Day(Options),
    /// The same, with every analyst asking at once and never pausing.
    Stampede(Options),
    /// One transaction that changes every stock row, rolled back and then committed, under readers and a
    /// light feed.
    Night {
        /// Which runs of the batch to make.
        #[arg(long, value_enum, default_value_t = Batches::Both)]
        batch: Batches,
        #[command(flatten)]
        extras: NightOptions,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The standard sizes and rates, which the options below override one by one.
    #[arg(long, value_enum, default_value_t = ProfileName::Small)]
    profile: ProfileName,
    /// Decides the data, the queries and the feed [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// How long to measure; at night, each quiet stretch around the batches [default: 60s; 10s at night]
    #[arg(long, value_parser = parse_duration)]
    duration: Option<Duration>,
    /// How long to run before measuring.
    #[arg(long, value_parser = parse_duration, default_value = "5s")]
    warm_up: Duration,
    #[command(flatten)]
    pub target: TargetOptions,
    /// A weaker level spares PostgreSQL its predicate locks, which cannot keep up with the larger profiles.
    #[arg(long, value_enum, value_name = "LEVEL", default_value_t)]
    pub postgres_isolation: Isolation,
    #[command(flatten)]
    data: DataOptions,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    fault: FaultOptions,
    #[command(flatten)]
    pub output: OutputOptions,
}

#[derive(Debug, clap::Args)]
pub struct NightOptions {
    /// How many times to roll the batch back, for more samples of it and of the readers beside it [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    rollbacks: Option<u32>,
    /// At the end, kill every process in mid-batch and again during undo, and time the return of SQL.
    #[arg(long, conflicts_with_all = ["url", "postgres"])]
    crash: bool,
    /// First time one stream of COPY, of about this many sale lines.
    #[arg(long, value_name = "ROWS", value_parser = value_parser!(u64).range(1..))]
    pub copy_rows: Option<u64>,
    /// Afterwards time the batch on DuckDB, through a Python that has the `duckdb` package.
    #[arg(long, value_name = "PYTHON")]
    pub duckdb: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum ProfileName {
    /// 8 workers, 1 million sale lines, 50 analysts, 20 queries and 2,000 changes a second.
    Small,
    /// 16 workers, 100 million sale lines, 1,500 analysts, 300 queries and 50,000 changes a second.
    Box,
    /// The same load on 3,200 workers, 3.2 billion sale lines and 4 billion rows of stock.
    Full,
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Server (by default, a temporary Understudy system)")]
pub struct TargetOptions {
    /// A running server, Understudy or PostgreSQL. Repeat for several gateways.
    #[arg(long, group = "server")]
    pub url: Vec<String>,
    /// The directory of a running Understudy system.
    #[arg(long, group = "server")]
    pub dir: Option<PathBuf>,
    /// A temporary, tuned PostgreSQL with a synchronous standby.
    #[arg(long, group = "server")]
    pub postgres: bool,
    /// Where PostgreSQL's programs are [default: the newest installed]
    #[arg(long, value_name = "DIR", requires = "postgres")]
    pub postgres_bin: Option<PathBuf>,
    /// The Understudy program that starts and inspects the system [default: this one]
    #[arg(long, value_name = "FILE", conflicts_with_all = ["url", "postgres"])]
    pub program: Option<PathBuf>,
    /// Workers in the temporary system.
    #[arg(long, value_name = "N", conflicts_with = "server")]
    pub workers: Option<u32>,
    /// Workers in each of its clusters.
    #[arg(long, value_name = "K", conflicts_with = "server")]
    pub cluster_size: Option<u32>,
    /// Its gateways.
    #[arg(long, value_name = "G", conflicts_with = "server")]
    pub gateways: Option<u32>,
    /// Give the temporary system credentials, so that its nodes and its clients all use TLS.
    #[arg(long, conflicts_with = "server")]
    pub tls: bool,
    /// A setting of the temporary server, of either kind.
    #[arg(long, value_name = "KEY=VALUE", conflicts_with_all = ["url", "dir"])]
    pub set: Vec<String>,
    /// Where the temporary server keeps its files; it should be a real disk [default: $TMPDIR]
    #[arg(long, value_name = "DIR", conflicts_with_all = ["url", "dir"])]
    pub temp_dir: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Data")]
struct DataOptions {
    /// Stores in the chain.
    #[arg(long, value_name = "N", value_parser = value_parser!(i32).range(1..=100_000))]
    stores: Option<i32>,
    /// Products. Stock has a row for each store and product.
    #[arg(long, value_name = "N", value_parser = value_parser!(i32).range(20..=1_000_000))]
    products: Option<i32>,
    /// Lines of history, over two years.
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(10_000..=500_000_000_000))]
    sale_lines: Option<u64>,
    /// The exponent of Zipf's law for stores and products: 0 is even, and 2 is a promotion [default: 1]
    #[arg(long, value_name = "EXPONENT")]
    skew: Option<f64>,
    /// Divide the chain into this many like districts, of which the server makes all but the first. Unless
    /// they are given too, stores and sale lines are kept in the profile's proportion to it.
    #[arg(long, value_name = "N", value_parser = value_parser!(i32).range(1..=2_000))]
    districts: Option<i32>,
    /// How many COPY statements load at once.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    loaders: Option<u32>,
    /// Keep the history that an earlier run loaded, if it proves to be the same.
    #[arg(long, requires = "seed", requires = "server", conflicts_with = "postgres")]
    reuse: bool,
    /// Keep each store's stock on one slice. This is not the standard schema.
    #[arg(long, conflicts_with = "postgres")]
    stock_by_store: bool,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Load")]
struct LoadOptions {
    /// Analysts, each with a connection.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    analysts: Option<u32>,
    /// Queries a second, from all analysts together. Not for a stampede.
    #[arg(long, value_name = "N")]
    queries_per_second: Option<u32>,
    /// Send only this fraction of the reports and ad hoc queries. The dashboards keep their rate.
    #[arg(long, value_name = "FRACTION", default_value_t = 1.0)]
    heavy_share: f64,
    /// Rows changed by the feed each second [default: the profile's; a tenth of it at night]
    #[arg(long, value_name = "N")]
    changes_per_second: Option<u32>,
    /// The shape of the feed's transactions [default: mixed; basket at night]
    #[arg(long, value_enum, value_name = "SHAPE")]
    feed: Option<FeedShape>,
    /// Connections for each shape of the feed.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    feeders: Option<u32>,
    /// How many transactions of one shape a store may have open at once.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..), default_value_t = 4)]
    tills: u32,
    /// Clients that misbehave throughout, separated by commas.
    #[arg(long, value_enum, value_delimiter = ',', value_name = "KINDS")]
    neighbours: Vec<Neighbour>,
    /// How long a request is tried for before it has failed [default: 5m; 2h at night]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    patience: Option<Duration>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum FeedShape {
    /// One receipt: about 20 changes.
    Basket,
    /// A store's upload: 300 to 500 changes.
    Upload,
    /// Half of the changes in each shape.
    Mixed,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Fault")]
struct FaultOptions {
    /// What to do to a node during the run. It is brought back afterwards.
    #[arg(long, value_enum, conflicts_with_all = ["url", "postgres"])]
    fault: Option<FaultKind>,
    /// When, from the start of measuring, or at night of the last batch [default: a third of the way in]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "fault")]
    fault_at: Option<Duration>,
    /// How long until the node is brought back [default: a third of --duration; at night, all of it]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "fault")]
    fault_for: Option<Duration>,
    /// A node's name, `leader`, or `each-cluster` for a worker in each. May be repeated [default: a worker]
    #[arg(long, value_name = "NODE", requires = "fault")]
    victim: Vec<String>,
    /// A shell command that cuts the victim off the network.
    #[arg(long, value_name = "COMMAND", required_if_eq("fault", "cut-off"), requires_all = ["heal", "victim"])]
    cut: Option<String>,
    /// One that undoes that. It may be run more than once.
    #[arg(long, value_name = "COMMAND", requires = "cut")]
    heal: Option<String>,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Output")]
pub struct OutputOptions {
    /// Print the report as JSON.
    #[arg(long)]
    pub json: bool,
    /// Also draw wait against time, with the phases marked.
    #[arg(long, value_name = "FILE.svg")]
    pub plot: Option<PathBuf>,
    /// Show no progress.
    #[arg(long)]
    pub quiet: bool,
}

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
        let duration = options.duration.unwrap_or(Duration::from_secs(if is_night { 10 } else { 60 }));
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
            batch: Batches::Commit, extras: NightOptions { rollbacks: Some(_), .. }, ..
        } = self
        {
            return invalid("--batch commit rolls nothing back: leave out --rollbacks");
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
        let mut streams =
            match load.feed.unwrap_or(if is_night { FeedShape::Basket } else { FeedShape::Mixed }) {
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
            feed: streams.into_iter().filter(|_| each > 0.0).map(|stream| (stream, each)).collect(),
            feeders: load.feeders.unwrap_or(profile.feeders),
            tills: load.tills,
            neighbours: load.neighbours.clone(),
            patience: load.patience.unwrap_or(Duration::from_secs(if is_night { 7200 } else { 300 })),
            rollbacks: self.extras().map_or(0, |extras| extras.rollbacks.unwrap_or(1)),
            crashes: self.extras().is_some_and(|extras| extras.crash),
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
    pub fn profile(&self) -> Profile {
        match self.profile {
            ProfileName::Small => Profile::SMALL,
            ProfileName::Box => Profile::BOX,
            ProfileName::Full => Profile::FULL,
        }
    }

    pub fn seed(&self) -> u64 {
        self.seed
            .unwrap_or_else(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_micros().into())
    }

    pub fn size(&self) -> Result<Size, BenchError> {
        let usual = self.profile().size;
        let skew = self.data.skew.unwrap_or(usual.skew);
        if !(0.0..=4.0).contains(&skew) {
            return Err(BenchError::Options("--skew must be from 0 to 4".into()));
        }
        let districts = self.data.districts.unwrap_or(usual.districts);
        let size = Size {
            stores: self.data.stores.unwrap_or(usual.district_stores() * districts),
            products: self.data.products.unwrap_or(usual.products),
            sale_lines: self.data.sale_lines.unwrap_or(usual.district_lines() * districts as u64),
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
            stock_by_store: self.data.stock_by_store,
            quiet: self.output.quiet,
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Bench {
        #[command(flatten)]
        args: Args,
    }

    fn is_accepted(line: &str) -> bool {
        let words = ["bench"].into_iter().chain(line.split(' '));
        let command = Bench::try_parse_from(words).map(|bench| bench.args.command);
        matches!(command, Ok(Command::Workload(workload)) if workload.plan().is_ok())
    }

    #[test]
    fn published_command_lines_keep_working() {
        for line in [
            "day",
            "day --profile box --seed 1 --duration 2m --feed basket --json --plot day.svg",
            "day --dir system --fault kill --fault-at 10s --fault-for 20s --victim worker-3",
            "day --url postgresql://localhost/grocery --seed 1 --reuse",
            "day --postgres --postgres-isolation read-committed",
            "stampede --postgres --analysts 100 --set work_mem=1GB",
            "night --workers 16 --batch commit --fault pause --victim each-cluster",
            "night --profile box --rollbacks 5 --crash --copy-rows 5000000 --duckdb python",
        ] {
            assert!(is_accepted(line), "{line}");
        }
    }

    #[test]
    fn an_option_that_would_have_no_effect_is_refused() {
        for line in [
            "day --postgres --fault kill",
            "day --postgres --dir system",
            "day --dir system --workers 4",
            "day --fault-at 5s",
            "day --fault cut-off --victim worker-1",
            "day --fault kill --victim worker-1 --cut true --heal true",
            "day --fault kill --fault-at 2m",
            "day --seed 1 --reuse",
            "stampede --queries-per-second 5",
            "night --postgres --crash",
            "night --batch commit --rollbacks 2",
        ] {
            assert!(!is_accepted(line), "{line}");
        }
    }
}
