//! Whole runs against a real PostgreSQL, through a proxy that loses messages or tampers with them.
//!
//! An honest server must pass however many commits are left in doubt, and a dishonest one must not.
//! These runs also prove the checker's arithmetic for every query, against an engine that shares
//! nothing with it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use clap::Parser;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::command::Command;
use crate::connection::Server;
use crate::drive::run::Run;
use crate::grocery::Grocery;
use crate::grocery::sums::DataSet;
use crate::load::load;
use crate::target::Target;
use crate::{Args, BenchError, Report, drive};

#[derive(Parser)]
struct Bench {
    #[command(flatten)]
    args: Args,
}

#[derive(Clone, Copy)]
enum Trick {
    None,
    /// Breaks the connection around some commits: before the server has one, or after it has
    /// replied.
    LoseCommits,
    /// Turns some commits into rollbacks.
    ForgetCommits,
    /// Removes each `BEGIN`, so that every statement commits alone.
    SplitTransactions,
}

/// A run that has loaded nothing and sends nothing by itself. It lasts as long as its target.
pub async fn run_on_postgres(workload: &str) -> (Target, Run) {
    let line = format!("bench {workload} --postgres --stores 20 --sale-lines 40000");
    let Command::Workload(workload) = Bench::parse_from(line.split_whitespace()).args.command
    else {
        panic!("{line} is no workload")
    };
    let (options, plan) = (workload.options(), workload.plan().unwrap());
    let target = options.open_target(&plan, |_| {}).await.unwrap();
    let data = Arc::new(DataSet::new(Grocery::new(options.size().unwrap(), options.seed())));
    let server = Server::identify(&target.urls).await.unwrap();
    (target, Run::new(server, data, plan, true))
}

async fn run_through_proxy(workload: &str, trick: Trick) -> Report {
    let line = format!(
        "bench {workload} --postgres --seed 4 --stores 20 --products 700 --sale-lines 40000 \
         --analysts 3 --feeders 4 --warm-up 0s --quiet"
    );
    let Command::Workload(workload) = Bench::parse_from(line.split_whitespace()).args.command
    else {
        panic!("{line} is no workload")
    };
    let (options, plan) = (workload.options(), workload.plan().unwrap());
    let target = options.open_target(&plan, |_| {}).await.unwrap();
    let data = Arc::new(DataSet::new(Grocery::new(options.size().unwrap(), options.seed())));
    let server = Server::identify(&target.urls).await.unwrap();
    load(&server, &data, options.loading(plan.tables())).await.unwrap();

    let port = target.urls[0].parse::<tokio_postgres::Config>().unwrap().get_ports()[0];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!(
        "postgresql://postgres@{}/postgres?sslmode=disable",
        listener.local_addr().unwrap()
    );
    tokio::spawn(async move {
        let commits = Arc::new(AtomicU32::new(0));
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(proxy(client, port, trick, commits.clone()));
        }
    });
    drive::measure(&Server::identify(&[url]).await.unwrap(), &data, &plan, None, true)
        .await
        .unwrap()
}

/// Replacements keep a message's length, so the proxy need not understand the protocol.
async fn proxy(
    mut client: TcpStream,
    port: u16,
    trick: Trick,
    commits: Arc<AtomicU32>,
) -> std::io::Result<()> {
    let mut server = TcpStream::connect(("127.0.0.1", port)).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut request, mut reply) = (Vec::new(), Vec::new());
    loop {
        tokio::select! {
            read = server.read_buf(&mut reply) => {
                if read? == 0 {
                    return Ok(());
                }
                client.write_all(&std::mem::take(&mut reply)).await?;
            }
            read = client.read_buf(&mut request) => {
                if read? == 0 {
                    return Ok(());
                }
                let mut request = std::mem::take(&mut request);
                let is_commit = request.ends_with(b"COMMIT\0");
                let turn = is_commit.then(|| commits.fetch_add(1, Ordering::Relaxed) % 5);
                let length = request.len();
                match (trick, turn) {
                    (Trick::LoseCommits, Some(0)) => return Ok(()),
                    (Trick::LoseCommits, Some(1)) => {
                        server.write_all(&request).await?;
                        return server.read_u8().await.map(drop);
                    }
                    (Trick::ForgetCommits, Some(0)) => {
                        request[length - 7..].copy_from_slice(b"ABORT \0");
                    }
                    (Trick::SplitTransactions, _) if request.ends_with(b"BEGIN\0") => {
                        request[length - 6..].copy_from_slice(b"     \0");
                    }
                    _ => {}
                }
                server.write_all(&request).await?;
            }
        }
    }
}

fn as_json(report: &Report) -> serde_json::Value {
    serde_json::to_value(report).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_honest_server_passes_a_day_of_every_query() {
    let report = run_through_proxy(
        "day --duration 4s --queries-per-second 600 --changes-per-second 8000",
        Trick::None,
    )
    .await;
    report.verdict().unwrap();
    let json = as_json(&report);
    let kinds = |class: &str| json["classes"][class]["kinds"].as_object().unwrap().len();
    assert_eq!(["dashboard", "report", "ad_hoc", "basket"].map(kinds), [6, 5, 5, 4]);
    assert_eq!(json["tables_compared"], true);

    let plot = tempfile::NamedTempFile::new().unwrap();
    report.plot(plot.path()).unwrap();
    assert!(std::fs::read_to_string(plot.path()).unwrap().contains("dashboard, ms"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_honest_server_passes_late_in_the_day_with_stores_that_carry_few_products() {
    let workload = "day --duration 3s --queries-per-second 300 --fed-for 30s --carried 90";
    let report = run_through_proxy(workload, Trick::None).await;
    report.verdict().unwrap();
    let json = as_json(&report);
    assert_eq!(json["size"]["fed_rounds"], 548);
    assert_eq!(json["tables_compared"], true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_left_in_doubt_are_settled_and_applied_once() {
    let workload = "night --duration 1s --queries-per-second 200 --changes-per-second 8000";
    let report = run_through_proxy(workload, Trick::LoseCommits).await;
    report.verdict().unwrap();
    let json = as_json(&report);
    assert!(json["errors"]["connection"]["count"].as_u64() >= Some(2));
    assert_eq!(json["tables_compared"], true);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_forgets_commits_or_splits_transactions_fails() {
    for trick in [Trick::ForgetCommits, Trick::SplitTransactions] {
        let report = run_through_proxy("stampede --duration 2s --feed basket", trick).await;
        assert!(matches!(report.verdict(), Err(BenchError::WrongAnswers { .. })), "{report}");
    }
}
