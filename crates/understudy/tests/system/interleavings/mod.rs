//! Random transactions, interleaved statement by statement, must have a serial order.
//!
//! They mix refreshes, `sources_as_of_start` and exported snapshots with `TRUNCATE`, fills,
//! savepoints, locks and a foreign key. One that gets an error, or would wait, is rolled back. A
//! seed fixes the statements and their order, whatever the product does.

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
const FAIR_ERRORS: [&str; 4] = ["40001", "55P03", "23503", "23505"];

/// Each of these has shown a bug that the first seeds miss.
const TELLING_SEEDS: [u64; 0] = [];

/// A session, and another on its gateway that imports its snapshot.
struct Pair {
    client: Client,
    importer: Client,
}

/// The first two columns of each row. `None` if the transaction has failed, and been rolled back.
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

/// Gives how many transactions committed.
async fn run_round(seed: u64, keeper: &Client, pairs: &[Pair]) -> usize {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    rows(keeper, RESET).await;
    let before = read(keeper, &TABLES).await;
    let mut open = Vec::new();
    for pair in &pairs[..dice.random_range(2..=pairs.len())] {
        let is_as_of_start = dice.random_bool(0.25);
        rows(&pair.client, &format!("BEGIN; SET LOCAL sources_as_of_start = {is_as_of_start}"))
            .await;
        let record = Record { steps: 0..=0, is_as_of_start, answers: Vec::new() };
        let statements = draw_transaction(&mut dice).into_iter();
        open.push(Running { pair, statements, record, import: None });
    }
    let (mut records, mut imports, mut turn) = (Vec::new(), Vec::new(), 0);
    for step in 0.. {
        if open.is_empty() {
            break;
        } else if turn >= open.len() || dice.random_bool(0.35) {
            turn = dice.random_range(0..open.len());
        }
        if let Some(has_committed) = open[turn].step(step).await {
            let Running { pair, record, import, .. } = open.remove(turn);
            records.extend(has_committed.then_some(record));
            imports.extend(import.map(|import| (&pair.importer, import)));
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
    for gateway in [0, 1, 1] {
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
