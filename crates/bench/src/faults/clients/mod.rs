//! The clients. Each repeats one kind of work, and never tries a transaction again: every attempt
//! is evidence.

mod bank;
mod catalog;
mod counters;
mod lists;
mod predicates;
mod session;
mod stock;

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::session::{Outcome, Session};
use super::Options;
use super::history::{Ending, Recorder, Setup, Work};
use crate::connection::Server;
use crate::engine::Engine;
use crate::random::{Purpose, Random};

/// What all the clients of a run share.
struct Shared {
    recorder: Arc<Recorder>,
    begin: &'static str,
    patience: Duration,
    batch_rows: i64,
    /// How many clients increment counters.
    incrementers: u32,
    last_id: AtomicI64,
    /// These two move the clients on to new lists and queues, so that none grows long.
    appends: AtomicI64,
    tickets: AtomicI64,
    /// Told just before a batch is rolled back, so that a fault can land in the middle of its undo.
    rollbacks: Arc<Notify>,
    stop: CancellationToken,
}

pub struct Clients {
    shared: Arc<Shared>,
    auditor: Session,
    running: JoinSet<()>,
}

impl Clients {
    pub fn start(
        server: &Arc<Server>,
        setup: &Setup,
        options: &Options,
        recorder: &Arc<Recorder>,
    ) -> Self {
        let many = options.clients;
        let shared = Arc::new(Shared {
            recorder: recorder.clone(),
            begin: if options.read_committed {
                "BEGIN ISOLATION LEVEL READ COMMITTED"
            } else {
                "BEGIN"
            },
            patience: options.patience,
            batch_rows: setup.batch_rows,
            incrementers: many,
            last_id: AtomicI64::new(0),
            appends: AtomicI64::new(0),
            tickets: AtomicI64::new(0),
            rollbacks: Arc::default(),
            stop: CancellationToken::new(),
        });
        let mut sessions = 0;
        let mut session = |rank| {
            sessions += 1;
            Session::new(
                server,
                shared.clone(),
                rank,
                Random::new(setup.seed, Purpose::Clients, sessions),
            )
        };
        let on_understudy = u32::from(setup.engine == Engine::Understudy);
        let mut running = JoinSet::new();
        // Each kind of work, its clients, and the mean of their rest in milliseconds.
        for (work, clients, rest) in [
            (Work::Append, many, 2),
            (Work::ReadLists, many.div_ceil(2), 5),
            (Work::Linger, 2, 10),
            (Work::TakeTicket, many, 30),
            (Work::SwapShift, many, 20),
            (Work::Transfer, many, 2),
            (Work::ReadAccounts, many.div_ceil(2), 10),
            (Work::Batch, 1, 400),
            (Work::MoveStock, 2, 5),
            (Work::ReadStock, 2, 30),
            (Work::StreamStock, 1, 10),
            (Work::ReplaceTable, on_understudy, 200),
            (Work::ReadTable, on_understudy, 10),
            (Work::Increment, many, 5),
            (Work::ReadCounter, many, 5),
        ] {
            for rank in 0..clients {
                running.spawn(repeat(session(rank), work, Duration::from_millis(rest)));
            }
        }
        Self { auditor: session(0), shared, running }
    }

    pub fn rollbacks(&self) -> Arc<Notify> {
        self.shared.rollbacks.clone()
    }

    /// Lets every client end its transaction, and then reads everything.
    pub async fn finish(mut self) {
        self.shared.stop.cancel();
        self.running.join_all().await;
        let deadline = Instant::now() + self.shared.patience;
        while attempt(&mut self.auditor, Work::Audit).await != Some(Ending::Committed)
            && Instant::now() < deadline
        {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

async fn repeat(mut session: Session, work: Work, mean_rest: Duration) {
    while !session.shared.stop.is_cancelled() {
        let rest = match attempt(&mut session, work).await {
            Some(Ending::Failed { code, .. }) if !code.starts_with("40") => {
                Duration::from_millis(100)
            }
            _ => mean_rest.mul_f64(session.random.gap()),
        };
        tokio::time::sleep(rest).await;
    }
}

/// Nothing is sent if the gateway whose turn it is cannot be reached.
async fn attempt(session: &mut Session, work: Work) -> Option<Ending> {
    session.open().await.then_some(())?;
    let outcome = match work {
        Work::Append => lists::append(session).await,
        Work::ReadLists => lists::read(session).await,
        Work::Linger => lists::linger(session).await,
        Work::TakeTicket => predicates::take_ticket(session).await,
        Work::SwapShift => predicates::swap_shift(session).await,
        Work::Transfer => bank::transfer(session).await,
        Work::ReadAccounts => bank::read(session).await,
        Work::Batch => stock::batch(session).await,
        Work::MoveStock => stock::move_some(session).await,
        Work::ReadStock => stock::read(session).await,
        Work::StreamStock => stock::stream(session).await,
        Work::ReplaceTable => catalog::replace_table(session).await,
        Work::ReadTable => catalog::read(session).await,
        Work::Increment => counters::increment(session).await,
        Work::ReadCounter => counters::read(session).await,
        Work::Connect => unreachable!("no client only connects"),
        Work::Audit => audit(session).await,
    };
    Some(session.close(work, outcome).await)
}

async fn audit(session: &mut Session) -> Outcome {
    session.begin().await?;
    lists::audit(session).await?;
    predicates::audit(session).await?;
    bank::audit(session).await?;
    stock::read_both_tables(session).await?;
    catalog::read_table(session).await?;
    counters::audit(session).await?;
    session.commit().await
}
