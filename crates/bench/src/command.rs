//! The subcommands of `understudy bench`.

use crate::args::Workload;
use crate::{cost, differential, faults, tpch};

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
    /// Record what clients send and get back while nodes fail, and check the record against each
    /// promise.
    Faults(Box<faults::Options>),
    /// Send random queries and changes to Understudy and to PostgreSQL, and compare the answers.
    Differential(differential::Options),
    /// Measure the server's processor time for each kind of small request, at several numbers of
    /// workers.
    Cost(Box<cost::CostOptions>),
    /// Time the 22 queries of TPC-H, warm and one at a time, and check their answers.
    Tpch(Box<tpch::Options>),
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::{Args, Command};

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
            "day --profile late --fed-for 2h",
            "day --profile deep --evict-every 1s",
            "day --profile wide --carried 500",
            "day --postgres --postgres-isolation read-committed",
            "day --dashboards text --feed-style upsert --neighbours hostile",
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
            "day --postgres --evict-every 1s",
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
