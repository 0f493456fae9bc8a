//! The options that say which server to use, which all of the bench's commands share.

use std::path::PathBuf;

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
    /// Whether the temporary system scales its thresholds down.
    #[arg(skip)]
    pub miniature: bool,
}
