//! `understudy bench cost`: processor time for each kind of request, at several numbers of workers.

use std::sync::Arc;
use std::time::Duration;

use crate::args::Options;
use crate::connection::Server;
use crate::error::BenchError;
use crate::grocery::Grocery;
use crate::grocery::sums::DataSet;
use crate::plan::Plan;
use crate::record::Cost;
use crate::target::{Target, TargetOptions};
use crate::{drive, load, parallel};

const TIME_FOR_EACH_KIND: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub struct CostOptions {
    /// The numbers of workers to measure, each in a temporary system that holds the same rows.
    #[arg(long, value_name = "N", value_delimiter = ',', default_value = "4,16,128")]
    #[arg(conflicts_with_all = ["server", "workers"])]
    sizes: Vec<u32>,
    /// Leave out the column for PostgreSQL and its standby.
    #[arg(long, conflicts_with = "server")]
    no_peer: bool,
    #[command(flatten)]
    options: Options,
}

pub async fn run(CostOptions { sizes, no_peer, options }: CostOptions) -> Result<(), BenchError> {
    let plan = options.cost_plan(TIME_FOR_EACH_KIND)?;
    let given = &options.target;
    if !given.url.is_empty() {
        return Err(BenchError::Options(
            "processor time cannot be seen through --url: use --dir".into(),
        ));
    }
    let mut servers = Vec::new();
    if given.dir.is_some() || given.postgres {
        servers.push(("the server".to_owned(), given.clone()));
    } else {
        let peer = TargetOptions {
            postgres: true,
            temp_dir: given.temp_dir.clone(),
            ..TargetOptions::default()
        };
        servers.extend((!no_peer).then(|| ("PostgreSQL".to_owned(), peer)));
        let sized = |count| {
            (format!("{count} workers"), TargetOptions { workers: Some(count), ..given.clone() })
        };
        servers.extend(sizes.into_iter().map(sized));
    }
    let grocery = Grocery::new(options.size()?, options.seed());
    let data = Arc::new(parallel::blocking(|| DataSet::new(grocery)).await);
    let mut columns = Vec::new();
    for (name, target) in servers {
        columns.push((name, measure(&options, &target, &data, &plan).await?));
    }
    if options.output.json {
        println!(
            "{}",
            serde_json::to_string_pretty(&columns).map_err(BenchError::io("write the report"))?
        );
        return Ok(());
    }
    println!(
        "Milliseconds of the server's processor time for each request, and in brackets of waiting"
    );
    let row = |label: &str, cells: Vec<String>| {
        println!(
            "{label:<24}{}",
            String::from_iter(cells.iter().map(|cell| format!("{cell:>18}")))
        );
    };
    row("", columns.iter().map(|(name, _)| name.clone()).collect());
    for (position, kind) in columns[0].1.iter().enumerate() {
        let cell = |cost: &Cost| {
            format!("{:.2} ({:.1})", cost.processor_milliseconds, cost.wait_milliseconds)
        };
        row(&kind.request, columns.iter().map(|(_, costs)| cell(&costs[position])).collect());
    }
    Ok(())
}

async fn measure(
    options: &Options,
    target: &TargetOptions,
    data: &Arc<DataSet>,
    plan: &Plan,
) -> Result<Vec<Cost>, BenchError> {
    let (quiet, workers) = (options.output.quiet, options.profile().workers);
    let say = |text: &str| _ = (!quiet).then(|| eprintln!("{text}"));
    let target = Target::sized(target, workers, data.grocery.size, options.loaders(), say).await?;
    let server = Server::identify_at(&target.urls, options.postgres_isolation).await?;
    load::load(&server, data, options.loading(plan.tables())).await?;
    target.settle(&server).await?;
    let plan = Plan { processes: target.processes().await?, ..plan.clone() };
    let report = drive::measure(&server, data, &plan, target.system.as_ref(), true).await?;
    report.verdict().map(|()| report.costs)
}
