//! Sending the feed, and keeping the commit log: the bench's own list of what was committed when.
//!
//! If the reply to `COMMIT` is lost, the transaction is simply sent again. Its first statement can
//! succeed only once, so either the retry commits or its refusal proves that the first attempt did.
//! The commit log therefore ends with no unknown outcome, unless the server never came back. Such a
//! retry is never pipelined, since its `COMMIT` depends on the first statement's answer.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::oneshot;

use super::attempts::Attempts;
use super::pool::Pool;
use super::run::Run;
use crate::connection::Connection;
use crate::error::Failure;
use crate::feed::FeedStyle;
use crate::feed::statements::Write;
use crate::feed::{Stream, Till, Transaction, Transactions};
use crate::record::{Commit, NEVER, Request, Work};
use crate::sql::Prepared;

/// Returns once the run has ended and every transaction has finished or been given up.
pub async fn feed(run: &Arc<Run>, pool: Arc<Pool>, stream: Stream, changes_per_second: f64) {
    run.on_schedule(move |launcher| {
        let run = &launcher.run;
        // For each till, whether its latest transaction succeeded, once that is known.
        let mut tills: HashMap<Till, oneshot::Receiver<bool>> = HashMap::default();
        for transaction in
            Transactions::new(&run.data.grocery, stream, changes_per_second, run.plan.tills)
        {
            let (finished, outcome) = oneshot::channel();
            let previous = tills.insert(transaction.till, outcome);
            let (run, pool, due) = (run.clone(), pool.clone(), transaction.due);
            let request = async move {
                let previous_succeeded = match previous {
                    Some(previous) => previous.await.unwrap_or(false),
                    None => true,
                };
                let can_be_sent = previous_succeeded || !transaction.change.amends();
                finished
                    .send(
                        request(
                            &run,
                            &pool,
                            (stream, run.plan.feed_style),
                            transaction,
                            can_be_sent,
                        )
                        .await,
                    )
                    .ok();
            };
            if !launcher.launch(due, request) {
                return;
            }
        }
    })
    .await;
}

pub async fn request(
    run: &Run,
    pool: &Pool,
    (stream, style): (Stream, FeedStyle),
    transaction: Transaction,
    can_be_sent: bool,
) -> bool {
    let Transaction { due, change, rolls_back, .. } = transaction;
    let mut connection = pool.borrow().await;
    *run.recent_receipt.lock() = Some((change.store, change.receipt()));
    let mut sending = Sending {
        run,
        lines: change.write_lines(style),
        stock: change.write_stock(style),
        rolls_back,
        is_pipelined: style == FeedStyle::Pipelined,
        sent: None,
    };
    let mut attempts = Attempts::new(run, change.name());
    let mut succeeded = false;
    let mut again = can_be_sent && !run.is_abandoned();
    while again {
        let outcome = attempts.make(sending.attempt(&mut connection)).await;
        succeeded = outcome.is_ok();
        again = match outcome {
            Ok(()) => false,
            Err(failure) => attempts.recover(&failure, &mut connection).await,
        };
    }

    let done = run.now();
    let mut record = run.record.lock();
    record.requests.push(Request {
        class: stream.class(),
        name: if rolls_back { "rollback" } else { change.name() },
        query: None,
        due,
        done,
        attempts: attempts.count,
        succeeded,
        rows_changed: change.rows() as u32,
    });
    let acknowledged = if succeeded { done } else { NEVER };
    record.commit_log.extend(sending.sent.map(|sent| Commit {
        work: Work::Feed(change),
        sent,
        acknowledged,
    }));
    succeeded
}

struct Sending<'a> {
    run: &'a Run,
    lines: Write,
    stock: Option<Write>,
    rolls_back: bool,
    is_pipelined: bool,
    /// When the first `COMMIT` was sent that is not known to have failed.
    sent: Option<Duration>,
}

impl Sending<'_> {
    async fn attempt(&mut self, connection: &mut Connection) -> Result<(), Failure> {
        let is_in_doubt = self.sent.is_some();
        if self.is_pipelined && !is_in_doubt {
            return self.send_whole(connection).await;
        }
        connection.begin("BEGIN").await?;
        match self.lines.send(connection).await {
            Ok(0) if is_in_doubt => return connection.roll_back().await,
            Err(failure) if is_in_doubt && failure.is_duplicate_key() => {
                return connection.roll_back().await;
            }
            changed => expect_rows("sale_line", changed?, self.lines.rows)?,
        }
        if let Some(stock) = &self.stock {
            expect_rows("stock", stock.send(connection).await?, stock.rows)?;
        }
        if self.rolls_back {
            return connection.roll_back().await;
        }
        commit(self.run, connection, &mut self.sent).await
    }

    async fn send_whole(&mut self, connection: &mut Connection) -> Result<(), Failure> {
        let end = if self.rolls_back { "ROLLBACK" } else { "COMMIT" };
        let [begin, end] = ["BEGIN", end].map(|text| Prepared::new(text, []));
        let writes = || [&self.lines].into_iter().chain(&self.stock);
        let all = [&begin].into_iter().chain(writes().filter_map(Write::prepared)).chain([&end]);
        let (all, pipeline) = (Vec::from_iter(all), connection.pipeline().await?);
        self.sent = (!self.rolls_back).then(|| self.run.now());
        let counts = pipeline.run(&all).await;
        self.sent.take_if(|_| counts.as_ref().is_err_and(|it| !it.leaves_outcome_unknown()));
        let counts = counts?;
        let count = |nth: usize| counts.get(nth + 1).copied().unwrap_or(0);
        let mut writes = ["sale_line", "stock"].into_iter().zip(writes()).enumerate();
        writes.try_for_each(|(nth, (table, write))| expect_rows(table, count(nth), write.rows))
    }
}

/// Commits, keeping `sent` as the time of the first `COMMIT` that may have succeeded.
pub async fn commit(
    run: &Run,
    connection: &mut Connection,
    sent: &mut Option<Duration>,
) -> Result<(), Failure> {
    let earlier = *sent;
    *sent = earlier.or(Some(run.now()));
    let outcome = connection.commit().await;
    if outcome.as_ref().is_err_and(|failure| !failure.leaves_outcome_unknown()) {
        *sent = earlier;
    }
    outcome
}

pub fn expect_rows(table: &str, changed: u64, expected: u64) -> Result<(), Failure> {
    if changed == expected {
        Ok(())
    } else {
        Err(Failure::Wrong(format!(
            "a statement changed {changed} rows of {table} instead of {expected}"
        )))
    }
}
