//! Random transactions, interleaved statement by statement, must have a serial order.
//!
//! They mix refreshes, `sources_as_of_start` and exported snapshots with `TRUNCATE`, fills,
//! savepoints, locks and a foreign key. One that gets an error, or would wait, is rolled back. A
//! seed fixes the statements and their order, whatever the product does. `ROUNDS` says how many
//! seeds to run.

mod serial;
mod statements;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio_postgres::{Client, SimpleQueryMessage};

use self::serial::{Record, Rows, has_serial_order};
use self::statements::{SCHEMA, Statement, TABLES, Table, draw_transaction};
use crate::support::{System, connect, rows};

const RESET: &str = "TRUNCATE stock, report, notes; INSERT INTO stock VALUES (1, 1), (2, 2);
    INSERT INTO report VALUES (1, 3), (2, 4); REFRESH MATERIALIZED VIEW counted";
/// That of each client.
const GATEWAYS: [usize; 3] = [0, 1, 1];
const FAIR_ERRORS: [&str; 5] = ["40001", "40P01", "55P03", "23503", "23505"];

/// Each of these has shown a bug that the first seeds miss.
const TELLING_SEEDS: [u64; 3] = [11_344, 31_234, 328_578];

/// A session, and another on its gateway that imports its snapshot.
struct Pair {
    client: Client,
    importer: Client,
}

/// The first and last column of each row. `None` if it has failed, and been rolled back.
async fn attempt(client: &Client, sql: &str) -> Option<Vec<(String, String)>> {
    match client.simple_query(sql).await {
        Ok(messages) => {
            let columns = |message: &SimpleQueryMessage| {
                let SimpleQueryMessage::Row(row) = message else { return None };
                Some((row.get(0)?.to_owned(), row.get(row.len() - 1)?.to_owned()))
            };
            Some(messages.iter().filter_map(columns).collect())
        }
        Err(error) => {
            assert!(FAIR_ERRORS.contains(&error.code().expect(sql).code()), "{sql}: {error:?}");
            rows(client, "ROLLBACK").await;
            None
        }
    }
}

fn parsed(rows: Vec<(String, String)>) -> Rows {
    rows.iter().map(|(k, v)| (k.parse().unwrap(), v.parse().unwrap())).collect()
}

async fn read(client: &Client, tables: &[Table]) -> Vec<(Statement, Rows)> {
    let mut answers = Vec::new();
    for statement in tables.iter().copied().map(Statement::Read) {
        let found = attempt(client, &statement.sql()).await.expect("a reader never fails");
        answers.push((statement, parsed(found)));
    }
    answers
}

/// One transaction of a round.
struct Running<'p> {
    pair: &'p Pair,
    statements: std::vec::IntoIter<Statement>,
    record: Record,
    import: Option<Record>,
}

impl Running<'_> {
    /// Runs the next statement. Once the transaction has ended, it says whether that committed.
    async fn step(&mut self, step: usize) -> Option<bool> {
        let (Pair { client, importer }, record) = (self.pair, &mut self.record);
        let first = if record.answers.is_empty() { step } else { *record.steps.start() };
        record.steps = first..=step;
        let Some(statement) = self.statements.next() else {
            return Some(attempt(client, "COMMIT").await.is_some());
        };
        let Some(mut found) = attempt(client, &statement.sql()).await else { return Some(false) };
        if let Some((name, _)) = found.pop_if(|_| statement == Statement::Export)
            && self.import.is_none()
        {
            rows(importer, &format!("BEGIN READ ONLY; SET TRANSACTION SNAPSHOT '{name}'")).await;
            let answers = read(importer, &TABLES[..2]).await;
            self.import = Some(Record { steps: first..=step, is_as_of_start: false, answers });
        }
        record.answers.push((statement, parsed(found)));
        None
    }
}

/// Each transaction, with whether it reads as of its start, and whose turn each step is.
fn draw_round(seed: u64) -> (Vec<(bool, Vec<Statement>)>, Vec<usize>) {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let count = dice.random_range(2..=GATEWAYS.len());
    let draw = |_| (dice.random_bool(0.25), draw_transaction(&mut dice));
    let transactions = Vec::from_iter((0..count).map(draw));
    let mut left = Vec::from_iter(transactions.iter().map(|(_, it)| it.len() + 1));
    let (mut turns, mut turn) = (Vec::new(), 0);
    while left.iter().any(|&steps| steps > 0) {
        if left[turn] == 0 || dice.random_bool(0.35) {
            turn = dice.random_range(0..count);
        } else {
            left[turn] -= 1;
            turns.push(turn);
        }
    }
    (transactions, turns)
}

/// Gives how many transactions committed.
async fn run_round(seed: u64, keeper: &Client, pairs: &[Pair]) -> usize {
    let (transactions, turns) = draw_round(seed);
    rows(keeper, RESET).await;
    let (before, mut open) = (read(keeper, &TABLES).await, Vec::new());
    for (pair, (is_as_of_start, statements)) in pairs.iter().zip(transactions) {
        let begin = format!("BEGIN; SET LOCAL sources_as_of_start = {is_as_of_start}");
        rows(&pair.client, &begin).await;
        let record = Record { steps: 0..=0, is_as_of_start, answers: Vec::new() };
        open.push(Some(Running { pair, statements: statements.into_iter(), record, import: None }));
    }
    let (mut records, mut imports) = (Vec::new(), Vec::new());
    for (step, turn) in turns.into_iter().enumerate() {
        let Some(mut running) = open[turn].take() else { continue };
        match running.step(step).await {
            Some(has_committed) => {
                records.extend(has_committed.then_some(running.record));
                imports.extend(running.import.map(|import| (&running.pair.importer, import)));
            }
            None => open[turn] = Some(running),
        }
    }
    let commits = records.len();
    for (importer, mut import) in imports {
        import.answers.extend(read(importer, &TABLES).await);
        rows(importer, "COMMIT").await;
        records.push(import);
    }
    let answers = read(keeper, &TABLES).await;
    records.push(Record { steps: usize::MAX..=usize::MAX, is_as_of_start: false, answers });
    let tables = std::array::from_fn(|table| Some(before[table].1.clone()));
    let is_serial = has_serial_order(&tables, &Vec::from_iter(&records));
    assert!(is_serial, "seed {seed} has no serial order: {records:?}");
    commits
}

#[tokio::test]
async fn interleaved_transactions_have_a_serial_order() {
    let system = System::start(&["--workers=2", "--gateways=2"]);
    let (keeper, status, mut pairs) = (system.connect().await, system.status(), Vec::new());
    rows(&keeper, SCHEMA).await;
    for gateway in GATEWAYS {
        let url = status["sql"][gateway].as_str().unwrap();
        let (client, importer) = (connect(url).await, connect(url).await);
        rows(&client, "SET lock_timeout = 20").await;
        pairs.push(Pair { client, importer });
    }
    let (rounds, mut commits) = (std::env::var("ROUNDS").map_or(100, |it| it.parse().unwrap()), 0);
    for seed in TELLING_SEEDS.into_iter().chain(0..rounds) {
        commits += run_round(seed, &keeper, &pairs).await;
    }
    assert!(commits as u64 > rounds / 4, "only {commits} transactions committed");
}
