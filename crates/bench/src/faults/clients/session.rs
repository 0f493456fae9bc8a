//! One client's connection, which writes down whatever passes through it.
//!
//! A write is noted before it is sent, since it may take effect whatever comes back. A transaction
//! begins before its first byte is sent and ends after its last is received, so the real-time order
//! in the history is never stricter than the true one.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use tokio::time::{sleep, timeout};
use tokio_postgres::SimpleQueryMessage;

use super::Shared;
use crate::connection::{Connection, Server};
use crate::error::Failure;
use crate::faults::history::{
    Ending, Event, Fact, Micros, Statement, Transaction, TransactionId, Work,
};
use crate::random::Random;

pub type Outcome = Result<Ending, Failure>;
/// The numbers in one row of an answer, in order. A list's text gives one for each element.
pub type Numbers = Vec<i64>;

/// Clients move between gateways now and then, so that one which was restarted gets some back.
const CHANCE_OF_MOVING: f64 = 0.01;

pub struct Session {
    pub shared: Arc<Shared>,
    /// Tells this client from the others that do the same work.
    pub rank: u32,
    pub random: Random,
    pub id: TransactionId,
    connection: Connection,
    began: Micros,
    statements: Vec<Statement>,
    /// Whether the last statement sent left a transaction open, and so cannot have committed
    /// anything.
    is_open: bool,
}

impl Session {
    pub fn new(server: &Arc<Server>, shared: Arc<Shared>, rank: u32, random: Random) -> Self {
        let connection = server.connect_later();
        Self {
            shared,
            rank,
            random,
            id: 0,
            connection,
            began: 0,
            statements: Vec::new(),
            is_open: false,
        }
    }

    /// Readies the session for a new transaction, and says whether it could. A failure is recorded,
    /// or a gateway that let nobody in would seem to have refused nothing.
    pub async fn open(&mut self) -> bool {
        let tried = self.shared.recorder.now();
        let connected = self.connect().await;
        self.id = self.shared.last_id.fetch_add(1, Ordering::Relaxed) + 1;
        (self.began, self.is_open) = (self.shared.recorder.now(), false);
        let Err(failure) = connected else { return true };
        self.began = tried;
        self.record(Work::Connect, failed(&failure, false));
        false
    }

    async fn connect(&mut self) -> Result<(), Failure> {
        if self.connection.client().await?.is_closed() || self.random.chance(CHANCE_OF_MOVING) {
            self.connection.close();
            self.connection.client().await?;
        }
        Ok(())
    }

    fn record(&mut self, work: Work, ending: Ending) {
        self.shared.recorder.write(&Event::Transaction(Transaction {
            id: self.id,
            work,
            gateway: self.connection.gateway,
            began: self.began,
            ended: self.shared.recorder.now(),
            statements: std::mem::take(&mut self.statements),
            ending,
        }));
    }

    pub async fn close(&mut self, work: Work, outcome: Outcome) -> Ending {
        let ending = outcome.unwrap_or_else(|failure| {
            failed(
                &failure,
                !self.is_open
                    && (failure.leaves_outcome_unknown() || matches!(failure, Failure::Wrong(_))),
            )
        });
        self.record(work, ending.clone());
        let is_usable = match &ending {
            Ending::Committed | Ending::RolledBack => true,
            Ending::Vanished { .. } => false,
            Ending::Failed { code, .. } if code == "connection" || code == "timeout" => false,
            Ending::Failed { .. } => {
                within(self.shared.patience, self.connection.command("ROLLBACK")).await.is_ok()
            }
        };
        if !is_usable {
            self.connection.close();
        }
        ending
    }

    /// Sends one statement, and hands each row to `take`, which says how long to dawdle before the
    /// next. Returns the count in the command's tag.
    pub async fn stream(
        &mut self,
        sql: String,
        intent: Option<Fact>,
        mut take: impl FnMut(Numbers) -> Option<Duration>,
    ) -> Result<u64, Failure> {
        let sent = self.shared.recorder.now();
        let exchange = async {
            let mut replies = pin!(self.connection.client().await?.simple_query_raw(&sql).await?);
            let mut count = 0;
            while let Some(reply) = replies.try_next().await? {
                match reply {
                    SimpleQueryMessage::Row(row) => {
                        let words = (0..row.len())
                            .flat_map(|at| row.get(at).unwrap_or("NULL").split_whitespace());
                        let number = |word: &str| {
                            word.parse().map_err(|_| Failure::Wrong(format!("{word} is no number")))
                        };
                        if let Some(pause) = take(words.map(number).collect::<Result<_, _>>()?) {
                            sleep(pause).await;
                        }
                    }
                    SimpleQueryMessage::CommandComplete(rows) => count = rows,
                    _ => {}
                }
            }
            Ok(count)
        };
        let outcome = within(self.shared.patience, exchange).await;
        self.note(sql, sent, intent);
        outcome
    }

    pub async fn query(
        &mut self,
        sql: String,
        intent: Option<Fact>,
    ) -> Result<Vec<Numbers>, Failure> {
        let mut rows = Vec::new();
        let keep = |row| {
            rows.push(row);
            None
        };
        self.stream(sql, intent, keep).await?;
        Ok(rows)
    }

    /// A query whose rows must each have `N` numbers.
    pub async fn table<const N: usize>(&mut self, sql: String) -> Result<Vec<[i64; N]>, Failure> {
        self.query(sql, None).await?.into_iter().map(fixed).collect()
    }

    /// A query that must give one number.
    pub async fn number(&mut self, sql: String, intent: Option<Fact>) -> Result<i64, Failure> {
        fixed(self.query(sql, intent).await?.concat()).map(|[number]| number)
    }

    /// A statement that must change exactly so many rows.
    pub async fn change(
        &mut self,
        rows: i64,
        sql: String,
        intent: Option<Fact>,
    ) -> Result<(), Failure> {
        match self.stream(sql, intent, |_| None).await? as i64 {
            count if count == rows => Ok(()),
            count => Err(Failure::Wrong(format!("{count} rows were changed, and not {rows}"))),
        }
    }

    pub async fn command(&mut self, sql: &str) -> Result<(), Failure> {
        self.stream(sql.to_owned(), None, |_| None).await.map(drop)
    }

    pub async fn copy_in(&mut self, sql: &str, text: String) -> Result<(), Failure> {
        let sent = self.shared.recorder.now();
        let exchange = async {
            let mut sink = pin!(self.connection.client().await?.copy_in(sql).await?);
            for piece in text.as_bytes().chunks(64 << 10) {
                sink.send(Bytes::copy_from_slice(piece)).await?;
            }
            Ok(sink.finish().await?)
        };
        let outcome = within(self.shared.patience, exchange).await;
        self.note(sql.to_owned(), sent, None);
        outcome.map(drop)
    }

    fn note(&mut self, sql: String, sent: Micros, intent: Option<Fact>) {
        let took = self.shared.recorder.now() - sent;
        self.statements.push(Statement { sql, took, facts: intent.into_iter().collect() });
    }

    /// Notes what the last statement's answer showed.
    pub fn saw(&mut self, fact: Fact) {
        self.statements.last_mut().expect("an answer follows a statement").facts.push(fact);
    }

    pub async fn begin(&mut self) -> Result<(), Failure> {
        self.is_open = true;
        self.command(self.shared.begin).await
    }

    pub async fn commit(&mut self) -> Outcome {
        self.is_open = false;
        self.command("COMMIT").await.map(|()| Ending::Committed)
    }

    pub async fn roll_back(&mut self) -> Outcome {
        self.command("ROLLBACK").await.map(|()| Ending::RolledBack)
    }

    /// Usually commits, but may roll back, or vanish before or during its commit.
    pub async fn end_somehow(&mut self) -> Outcome {
        match self.random.below(100) {
            0..5 => self.roll_back().await,
            5 => Ok(Ending::Vanished { in_doubt: false }),
            6 => {
                let waited =
                    timeout(Duration::from_millis(self.random.below(3)), self.commit()).await;
                waited.unwrap_or(Ok(Ending::Vanished { in_doubt: true }))
            }
            _ => self.commit().await,
        }
    }

    pub fn below(&mut self, limit: i64) -> i64 {
        self.random.below(limit as u64) as i64
    }

    pub async fn think(&mut self, at_most_ms: u64) {
        sleep(Duration::from_millis(self.random.below(at_most_ms))).await;
    }
}

fn failed(failure: &Failure, in_doubt: bool) -> Ending {
    Ending::Failed { code: failure.code().to_owned(), message: failure.to_string(), in_doubt }
}

async fn within(
    patience: Duration,
    exchange: impl Future<Output = Result<u64, Failure>>,
) -> Result<u64, Failure> {
    timeout(patience, exchange).await.unwrap_or(Err(Failure::Timeout(patience)))
}

pub fn fixed<const N: usize>(numbers: Numbers) -> Result<[i64; N], Failure> {
    numbers
        .try_into()
        .map_err(|numbers| Failure::Wrong(format!("the answer {numbers:?} is not {N} numbers")))
}
