//! The server's processor time for each kind of small request.
//!
//! A few clients send one kind at a time, without pause, and the time that the server's processes
//! used is divided by the requests answered. Processor time holds still on a busy machine, where
//! waits do not. The requests are recorded like any others, so every answer is checked.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use clap::ValueEnum;
use futures::future::join_all;

use super::pool::{Order, Pool};
use super::run::Run;
use super::{analysts, feeders};
use crate::error::BenchError;
use crate::feed::FeedStyle;
use crate::feed::{Stream, Transaction, Transactions};
use crate::plan::DashboardStyle;
use crate::query::mix::Mix;
use crate::record::Cost;

const CLIENTS: u32 = 4;
/// These give today's dashboards live rows to read, and the same number on every server.
const UPLOADS_BEFOREHAND: usize = 200;
const DASHBOARDS: [&str; 6] =
    ["receipt", "stock level", "store day", "store week", "product today", "chain today"];
/// Linux reports processor time in hundredths of a second, whatever its timer's rate.
const MILLISECONDS_PER_TICK: f64 = 10.0;

/// `processes` are the server's. Their descendants count too.
pub async fn measure(run: &Run, processes: &[i32]) -> Result<Vec<Cost>, BenchError> {
    let pool = Pool::connect(&run.server, CLIENTS, Order::MostRecent, async |_| Ok(())).await?;
    let readers = analysts::connect(&run.server, CLIENTS).await?;
    let mut costs = Vec::new();
    let sales = [Stream::Basket, Stream::Upload].map(|stream| {
        let all = Transactions::new(&run.data.grocery, stream, 1.0, run.plan.tills);
        (stream, RefCell::new(all.filter(|it| !it.rolls_back && !it.change.amends())))
    });
    let sell = async |which: usize, style| {
        let (stream, sales) = &sales[which];
        let sale = sales.borrow_mut().next().expect("the feed has no end");
        feeders::request(
            run,
            &pool,
            (*stream, style),
            Transaction { due: run.now(), ..sale },
            true,
        )
        .await;
    };
    for _ in 0..UPLOADS_BEFOREHAND {
        sell(1, FeedStyle::Prepared).await;
    }
    let mix = RefCell::new(Mix::new(&run.data.grocery, 0, false));
    for name in DASHBOARDS {
        for style in [DashboardStyle::Prepared, DashboardStyle::Text] {
            let send = async || {
                let mut drawn = std::iter::repeat_with(|| mix.borrow_mut().draw(None));
                let query = drawn.find(|query| query.name() == name).expect("the mix has no end");
                analysts::request_as(run, &mut *readers.borrow().await, query, style, run.now())
                    .await;
            };
            costs.push(time(run, processes, format!("{name}, {style:?}"), send).await);
        }
    }
    for (which, name) in ["basket", "upload"].into_iter().enumerate() {
        for style in FeedStyle::value_variants().iter().copied() {
            costs.push(
                time(run, processes, format!("{name}, {style:?}"), async || {
                    sell(which, style).await
                })
                .await,
            );
        }
    }
    Ok(costs)
}

async fn time(run: &Run, processes: &[i32], request: String, send: impl AsyncFn()) -> Cost {
    let keep_busy = async |length: Duration| {
        let until = run.now() + length;
        let client = async |_| {
            let mut count = 0u32;
            while run.now() < until {
                send().await;
                count += 1;
            }
            count
        };
        f64::from(join_all((0..CLIENTS).map(client)).await.into_iter().sum::<u32>())
    };
    keep_busy(run.plan.duration / 4).await;
    let (began, ticks_before) = (run.now(), processor_ticks(processes));
    let count = keep_busy(run.plan.duration).await;
    let ticks = processor_ticks(processes).saturating_sub(ticks_before);
    Cost {
        request: request.to_lowercase(),
        processor_milliseconds: ticks as f64 * MILLISECONDS_PER_TICK / count,
        wait_milliseconds: (run.now() - began).as_secs_f64() * 1e3 * f64::from(CLIENTS) / count,
    }
}

/// The time used so far by these processes and their descendants, living or reaped.
fn processor_ticks(roots: &[i32]) -> u64 {
    let read = |entry: std::fs::DirEntry| {
        let id: i32 = entry.file_name().to_str()?.parse().ok()?;
        let stat = std::fs::read_to_string(entry.path().join("stat")).ok()?;
        // The program's name may hold spaces, so fields are counted from the parenthesis that ends
        // it.
        let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
        let ticks =
            fields.get(11..15)?.iter().filter_map(|field| field.parse::<u64>().ok()).sum::<u64>();
        Some((id, (fields.get(1)?.parse::<i32>().ok()?, ticks)))
    };
    let all: BTreeMap<_, _> =
        std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(read).collect();
    let is_of_server = |id: i32| {
        std::iter::successors(Some(id), |id| Some(all.get(id)?.0)).any(|id| roots.contains(&id))
    };
    all.iter().filter(|(id, _)| is_of_server(**id)).map(|(_, (_, ticks))| ticks).sum()
}
