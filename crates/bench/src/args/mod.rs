//! The command line. Published figures name these options, so add to them but never change their
//! meaning.

mod meaning;

use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use humantime::parse_duration;

use crate::connection::Isolation;
use crate::feed::FeedStyle;
use crate::plan::{Batches, DashboardStyle, FaultKind, Neighbour};
use crate::target::TargetOptions;

#[derive(Debug, clap::Subcommand)]
pub enum Workload {
    /// Analysts' queries on a schedule, while the stores' changes keep committing.
    Day(Options),
    /// The same, with every analyst asking at once and never pausing.
    Stampede(Options),
    /// One transaction that changes every stock row, rolled back and then committed, under readers
    /// and a light feed.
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
    /// How long to measure; at night, each quiet stretch around the batches [default: 60s; 10s at
    /// night]
    #[arg(long, value_parser = parse_duration)]
    duration: Option<Duration>,
    /// How long to run before measuring.
    #[arg(long, value_parser = parse_duration, default_value = "5s")]
    warm_up: Duration,
    #[command(flatten)]
    pub target: TargetOptions,
    /// A weaker level spares PostgreSQL its predicate locks, which cannot keep up with the larger
    /// profiles.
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
    /// How many times to roll the batch back, for more samples of it and of the readers beside it
    /// [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    rollbacks: Option<u32>,
    /// At the end, kill every process in mid-batch and again during undo, and time the return of
    /// SQL.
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
    /// The box after eight hours of the feed, so that today has 720 million more lines.
    Late,
    /// The box with a billion lines, on workers of 256 MiB whose files keep leaving the page cache.
    Deep,
    /// The box's rows on 128 workers, with 20,000 stores and 200,000 products.
    Wide,
    /// The same load on 3,200 workers, 3.2 billion sale lines and 4 billion rows of stock.
    Full,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Data")]
struct DataOptions {
    /// Stores in the chain.
    #[arg(long, value_name = "N", value_parser = value_parser!(i32).range(1..=100_000))]
    stores: Option<i32>,
    /// Products. Stock has a row for each store and each product that it carries.
    #[arg(long, value_name = "N", value_parser = value_parser!(i32).range(20..=1_000_000))]
    products: Option<i32>,
    /// How many of the products each store carries [default: all; 1,000 if wide]
    #[arg(long, value_name = "N", value_parser = value_parser!(i32).range(20..))]
    carried: Option<i32>,
    /// Begin with this much of the profile's feed in today's rows, corrections included.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    fed_for: Option<Duration>,
    /// Lines of history, over two years.
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u64).range(10_000..=500_000_000_000))]
    sale_lines: Option<u64>,
    /// The exponent of Zipf's law for stores and products: 0 is even, and 2 is a promotion
    /// [default: 1]
    #[arg(long, value_name = "EXPONENT")]
    skew: Option<f64>,
    /// Divide the chain into this many like districts, of which the server makes all but the first.
    /// Unless they are given too, stores and sale lines are kept in the profile's proportion to it.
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
    /// Keep each store's sales and stock on this many workers, and the lists of stores and products
    /// on a few. This is not the standard schema, but 4 is what we recommend.
    #[arg(long, value_name = "N", conflicts_with = "postgres")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    workers_per_store: Option<u32>,
    /// Keep three incremental views of the sales. This is not the standard schema.
    #[arg(long, conflicts_with = "postgres")]
    summaries: bool,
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
    /// Send this many times the usual reports and ad hoc queries: fewer, or more than fit. The
    /// dashboards keep their rate.
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    heavy_share: f64,
    /// How dashboards are sent.
    #[arg(long, value_enum, value_name = "STYLE", default_value_t)]
    dashboards: DashboardStyle,
    /// Rows changed by the feed each second [default: the profile's; a tenth of it at night]
    #[arg(long, value_name = "N")]
    changes_per_second: Option<u32>,
    /// The shape of the feed's transactions [default: mixed; basket at night]
    #[arg(long, value_enum, value_name = "SHAPE")]
    feed: Option<FeedShape>,
    /// How the feed's statements are sent.
    #[arg(long, value_enum, value_name = "STYLE", default_value_t)]
    feed_style: FeedStyle,
    /// Connections for each shape of the feed.
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    feeders: Option<u32>,
    /// How many transactions of one shape a store may have open at once.
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(1..), default_value_t = 4)]
    tills: u32,
    /// Clients that misbehave throughout, separated by commas.
    #[arg(long, value_enum, value_delimiter = ',', value_name = "KINDS")]
    neighbours: Vec<Neighbour>,
    /// After --duration, bring as many analysts again, who raise the rate of queries this many
    /// times. When they have left, allow 30 s to recover, and measure for --duration once more.
    #[arg(long, value_name = "FACTOR", conflicts_with = "fault")]
    overload: Option<f64>,
    /// How long they stay.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "10m")]
    #[arg(requires = "overload")]
    overload_for: Duration,
    /// Threads that only use up processor time while they stay, as other programs would.
    #[arg(long, value_name = "N", default_value_t = 0, requires = "overload")]
    busy_threads: u32,
    /// Drop the workers' files from the page cache this often.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    #[arg(conflicts_with_all = ["url", "postgres"])]
    evict_every: Option<Duration>,
    /// Have one query in ten ask for a product's least and greatest sale. The figures then do not
    /// compare with those of the standard day.
    #[arg(long)]
    extremes: bool,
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
    /// When, from the start of measuring, or at night of the last batch [default: a third of the
    /// way in]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "fault")]
    fault_at: Option<Duration>,
    /// How long until the node is brought back [default: a third of --duration; at night, all of
    /// it]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "fault")]
    fault_for: Option<Duration>,
    /// A node's name, `leader`, or `each-cluster` for a worker in each. May be repeated [default: a
    /// worker]
    #[arg(long, value_name = "NODE", requires = "fault")]
    victim: Vec<String>,
    /// A shell command that cuts the victim off the network.
    #[arg(long, value_name = "COMMAND", required_if_eq("fault", "cut-off"))]
    #[arg(requires_all = ["heal", "victim"])]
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
