//! `understudy bench differential`: random SQL, sent to Understudy and to PostgreSQL, and the
//! answers compared.
//!
//! The work comes in rounds. A round makes its own tables, with nulls, skew and sometimes no rows,
//! and then sends queries and changes. It depends on nothing but the seed and its number, so a
//! difference can be replayed alone with `--round`.
//!
//! Every statement has one right answer. In most, any order that could matter is total, and floats
//! are multiples of a quarter, so that their sums are exact. The others are built on inputs with
//! several right answers, and ask whether an invariant holds (`invariants.rs`). Some are sent
//! again with other values, so that their plans are reused (`repeats.rs`). Chains of sorts,
//! groupings and windows test what the optimizer infers about rows (`pipelines.rs`). Caches and
//! adaptive indexes need larger tables, and get rounds of their own (`reports.rs`). So do rollups
//! with labels (`labels.rs`).
//!
//! Agreement alone does not pass a run. It also fails if it has excused too many differences
//! (`excuses.rs`), or if a system in miniature never took some shortcut (`shortcuts.rs`).

mod definitions;
mod excuses;
mod expression;
mod frames;
mod incremental;
mod invariants;
mod joins;
mod labels;
mod pipelines;
mod repeats;
mod reports;
mod shortcuts;
mod spellings;
mod statement;
mod tables;
mod verdict;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::{Duration, Instant, SystemTime};

use futures::{StreamExt, TryStreamExt};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio_postgres::{Client, NoTls};

use self::excuses::Excuse;
use self::statement::{Effect, Generator, Statement};
use self::verdict::{Answer, Verdict};
use crate::error::{BenchError, Failure};
use crate::profile::Profile;
use crate::random::{Purpose, Random};
use crate::target::{Node, Postgres, System, TargetOptions};

const STATEMENTS_IN_ROUND: u64 = 200;
/// Tables this small would never be sifted, exchanged or relayed, so some rounds ask for that.
const PLAN_SHAPES: [&str; 7] =
    ["none", "sifting", "exchanging", "none", "sifting", "relaying", "spooling"];
/// In a miniature, one round in so many is of reports, and one of reports by labels.
const ROUNDS_PER_ROUND_OF_REPORTS: u64 = 5;
const LITTLE_MEMORY: [&str; 2] = ["worker_memory=128MiB", "gateway_memory=128MiB"];
const STATEMENTS_BETWEEN_REPORTS: u64 = 10_000;
const TIME_BETWEEN_KILLS: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(120);
/// A statement that takes this many times as long as on PostgreSQL is printed. That never fails a
/// run, since it depends on the machine.
const SLOW_RATIO: u32 = 20;
/// A few messages between processes take twenty times as long as PostgreSQL's quickest statements.
const MIN_SLOW_TIME: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct Options {
    /// Decides the tables and the statements [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// How many statements to compare, in rounds of 200.
    #[arg(long, value_name = "N", default_value_t = 2000)]
    statements: u64,
    /// Run only this round, and print its statements.
    #[arg(long, value_name = "N", conflicts_with = "statements")]
    round: Option<u64>,
    /// How many rounds run at once.
    #[arg(long, value_name = "N", default_value_t = 4, value_parser =
        clap::value_parser!(u32).range(1..))]
    sessions: u32,
    /// A running Understudy [default: a temporary system]
    #[arg(long)]
    url: Option<String>,
    /// Workers in the temporary system. Past 32, small tables are read from the gateway's cache.
    #[arg(long, value_name = "N", default_value_t = Profile::SMALL.workers, conflicts_with = "url")]
    workers: u32,
    /// Send only queries of a large table, to nodes that have the least memory allowed.
    #[arg(long, conflicts_with = "url")]
    little_memory: bool,
    /// Send only reports of a large table, each many times, and changes in between.
    #[arg(long, conflicts_with = "little_memory")]
    reports: bool,
    /// Scale the system's thresholds down, so that small tables take the paths of large ones. Some
    /// rounds are then of reports, and every cache and shortcut must be used.
    #[arg(long, conflicts_with_all = ["url", "little_memory"])]
    miniature: bool,
    /// Have the workers share two processes, in clusters of two.
    #[arg(long, conflicts_with = "url")]
    shared_processes: bool,
    /// Kill and restart one worker after another meanwhile.
    #[arg(long, conflicts_with = "url")]
    kill: bool,
    /// A running PostgreSQL whose collation is C [default: a temporary one]
    #[arg(long, value_name = "URL")]
    postgres_url: Option<String>,
    /// Also print the statements whose difference has a known cause.
    #[arg(long)]
    verbose: bool,
}

#[derive(Default)]
struct Tally {
    counts: BTreeMap<&'static str, u64>,
    differences: Vec<String>,
}

pub async fn run(options: Options) -> Result<(), BenchError> {
    let seed = options.seed.unwrap_or_else(|| {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_micros().into()
    });
    let defaults = TargetOptions::default();
    let set = LITTLE_MEMORY.iter().filter(|_| options.little_memory).map(|&it| it.to_owned());
    let sharing = format!("workers_per_process={}", options.workers.div_ceil(2));
    let ours = TargetOptions {
        set: set.chain(options.shared_processes.then_some(sharing)).collect(),
        cluster_size: options.shared_processes.then_some(2),
        miniature: options.miniature,
        ..defaults.clone()
    };
    let (our_url, system) = match &options.url {
        Some(url) => (url.clone(), None),
        None => {
            let system = System::temporary(&ours, options.workers)?;
            (system.status().await?.sql.remove(0), Some(system))
        }
    };
    let (their_url, _postgres) = match &options.postgres_url {
        Some(url) => (url.clone(), None),
        None => Postgres::start(&defaults, Profile::SMALL.size, 2 * options.sessions)
            .map(|postgres| (postgres.url(), Some(postgres)))?,
    };
    let rounds = options
        .round
        .map_or(0..options.statements.div_ceil(STATEMENTS_IN_ROUND), |round| round..round + 1);
    let mut finished = futures::stream::iter(rounds)
        .map(|round| run_round([&our_url, &their_url], seed, round, &options))
        .buffer_unordered(options.sessions as usize);
    let mut total = Tally::default();
    let kills = Cell::new(0);
    let mut killing = pin!(kill_in_turn(system.as_ref().filter(|_| options.kill), &kills));
    while let Some(tally) = tokio::select! {
        tally = finished.try_next() => tally?,
        Err(error) = &mut killing => return Err(error),
    } {
        tally
            .counts
            .into_iter()
            .for_each(|(verdict, count)| *total.counts.entry(verdict).or_default() += count);
        total.differences.extend(tally.differences);
        let compared: u64 = total.counts.values().sum();
        if compared % STATEMENTS_BETWEEN_REPORTS < STATEMENTS_IN_ROUND {
            eprintln!("So far {compared} statements: {:?}", total.counts);
        }
    }
    let statements = total.counts.values().sum::<u64>();
    println!("Seed {seed}: {statements} statements, {} kills", kills.get());
    total.counts.iter().for_each(|(verdict, count)| println!("{count:>9}  {verdict}"));
    let mut doubts = Vec::new();
    for excuse in Excuse::ALL {
        let (name, limit) = (excuse.name(), excuse.limit(statements));
        if total.counts.get(name).is_some_and(|&count| count > limit) {
            doubts.push(format!("over {limit} statements were excused as \"{name}\""));
        }
    }
    if let Some(system) = system.as_ref().filter(|_| options.miniature) {
        let counts = shortcuts::count(&system.logs()).map_err(BenchError::io("read the logs"))?;
        doubts.extend(counts.is_empty().then(|| "the logs name no shortcuts".to_owned()));
        println!("Each shortcut was taken at least so often:");
        for (shortcut, count) in counts {
            println!("{count:>9}  {shortcut}");
            let can_be_taken = options.shared_processes || !shortcut.ends_with("Band");
            doubts.extend(
                (count == 0 && can_be_taken).then(|| format!("{shortcut} was never taken")),
            );
        }
    }
    doubts.extend((options.kill && kills.get() == 0).then(|| "no worker was killed".to_owned()));
    match total.differences.first() {
        Some(first) => {
            Err(BenchError::WrongAnswers { count: total.differences.len(), first: first.clone() })
        }
        None if doubts.is_empty() || options.round.is_some() => Ok(()),
        None => Err(BenchError::Inconclusive(doubts.join("; "))),
    }
}

/// Kills the workers of the system, if there is one. No worker dies before the last one is back.
async fn kill_in_turn(system: Option<&System>, kills: &Cell<usize>) -> Result<(), BenchError> {
    let Some(system) = system else { return std::future::pending().await };
    loop {
        tokio::time::sleep(TIME_BETWEEN_KILLS).await;
        let mut workers = system.status().await?.nodes;
        workers.retain(|node| node.role == "worker");
        let victim = &workers[kills.get() % workers.len()];
        if let Some(pid) = victim.pid.filter(|_| workers.iter().all(Node::is_serving)) {
            kill(Pid::from_raw(pid), Signal::SIGKILL).map_err(BenchError::io("kill a worker"))?;
            kills.set(kills.get() + 1);
            tokio::time::sleep(TIME_BETWEEN_KILLS).await;
            let sharers = workers.iter().filter(|it| it.pid == victim.pid);
            system.start(&Vec::from_iter(sharers.map(|it| it.name.as_str()))).await?;
        }
    }
}

/// Understudy, and PostgreSQL.
struct Pair([Client; 2]);

impl Pair {
    async fn connect(urls: [&str; 2]) -> Result<Pair, BenchError> {
        let connect = async |url: &str| {
            let (client, connection) = tokio_postgres::connect(url, NoTls)
                .await
                .map_err(BenchError::sql(format!("connect to {url}")))?;
            tokio::spawn(connection);
            Ok::<_, BenchError>(client)
        };
        Ok(Pair([connect(urls[0]).await?, connect(urls[1]).await?]))
    }

    async fn set_up(&self, texts: [&str; 2]) -> Result<(), BenchError> {
        for (client, text) in self.0.iter().zip(texts) {
            client.batch_execute(text).await.map_err(BenchError::sql(format!("run `{text}`")))?;
        }
        Ok(())
    }

    async fn ask(&self, text: &str, ordered: bool) -> Result<[Answer; 2], BenchError> {
        let timed = async |client, text| {
            let started = Instant::now();
            Ok((Answer::of(client, text, ordered).await?, started.elapsed()))
        };
        let their_text = incremental::for_postgres(&pipelines::for_postgres(text));
        let both =
            futures::future::try_join(timed(&self.0[0], text), timed(&self.0[1], &their_text));
        let answers =
            tokio::time::timeout(TIMEOUT, both).await.unwrap_or(Err(Failure::Timeout(TIMEOUT)));
        let ((ours, our_time), (theirs, their_time)) =
            answers.map_err(BenchError::sql(format!("run `{text}`")))?;
        if our_time > MIN_SLOW_TIME.max(SLOW_RATIO * their_time) {
            println!("-- slow: {our_time:.0?}, where PostgreSQL took {their_time:.1?}\n{text};");
        }
        Ok([ours, theirs])
    }

    /// An answer that is right is asked for again, of a plan that the optimizer has left alone, and
    /// of a compiled plan. `shape` is the session's own `force_plan_shape`.
    async fn compare_query(
        &self,
        statement: &Statement,
        shape: &str,
    ) -> Result<Verdict, BenchError> {
        let [ours, theirs] = self.ask(&statement.text, statement.ordered).await?;
        let verdict_on = |mut ours: Answer| {
            if statement.rounds_floats {
                ours.allow_for_rounding(&theirs);
            }
            Verdict::of([ours, theirs.clone()])
        };
        let verdict = verdict_on(ours);
        if verdict != Verdict::Same {
            return Ok(verdict);
        }
        let variants = [
            ("without the optional rules", "forbid_optional_rules", "on", "DEFAULT"),
            ("with a compiled plan", "force_plan_shape", "compiled", shape),
            ("with a compiled plan that workers have kept", "force_plan_shape", "compiled", shape),
        ];
        let from_rows = ("without incremental views", "use_incremental_views", "off", "always");
        let from_rows = statement.text.contains(incremental::TABLE).then_some(from_rows);
        for (variant, setting, value, usual) in variants.into_iter().chain(from_rows) {
            self.set_up([&format!("SET {setting} = {value}"), ""]).await?;
            let again = Answer::of(&self.0[0], &statement.text, statement.ordered);
            let again = tokio::time::timeout(TIMEOUT, again).await;
            let again = again.unwrap_or(Err(Failure::Timeout(TIMEOUT)));
            let again = again.map_err(BenchError::sql(format!("run it {variant}")))?;
            self.set_up([&format!("SET {setting} = {usual}"), ""]).await?;
            // Another plan may compute more, and so meet an error or need more memory.
            if let Verdict::Different(how) = verdict_on(again) {
                return Ok(Verdict::Different(format!("{variant}, {how}")));
            }
        }
        Ok(verdict)
    }

    /// A change is kept only if both servers made it alike, so that their tables never drift apart.
    async fn compare(&self, statement: &Statement, shape: &str) -> Result<Verdict, BenchError> {
        if let Effect::None = statement.effect {
            return self.compare_query(statement, shape).await;
        }
        self.set_up(["BEGIN"; 2]).await?;
        let answers = self.ask(&statement.text, false).await?;
        let succeeded = answers.iter().all(Answer::is_success);
        let mut verdict = Verdict::of(answers);
        let mut keeps = succeeded;
        match &statement.effect {
            Effect::Changes(table) if succeeded && verdict == Verdict::Same => {
                verdict = Verdict::of(self.ask(&format!("SELECT * FROM {table}"), false).await?);
            }
            Effect::ChoosesRows { check } if succeeded => {
                verdict = Verdict::of(self.ask(check, false).await?);
                keeps = false;
            }
            _ => {}
        }
        self.set_up([if keeps && verdict == Verdict::Same { "COMMIT" } else { "ROLLBACK" }; 2])
            .await?;
        Ok(verdict)
    }
}

async fn run_round(
    urls: [&str; 2],
    seed: u64,
    round: u64,
    options: &Options,
) -> Result<Tally, BenchError> {
    let pairs = [Pair::connect(urls).await?, Pair::connect(urls).await?];
    let pair = &pairs[0];
    let mut generator = Generator::new(
        Random::new(seed, Purpose::Differential, round),
        format!("fuzz_{seed}_{round}"),
    );
    let drop_tables = generator.drop_tables();
    let echo = |text: &str| options.round.inspect(|_| println!("{text};"));
    let kind = round % if options.reports { 2 } else { ROUNDS_PER_ROUND_OF_REPORTS };
    let has_reports = options.reports || options.miniature && kind < 2;
    let shape = PLAN_SHAPES[if has_reports { 0 } else { round as usize % PLAN_SHAPES.len() }];
    // A gateway that has cached a small table answers by itself, and the workers go untested.
    let forbids_caching = if round.is_multiple_of(2) && !has_reports { "on" } else { "off" };
    let settings = format!(
        "SET force_plan_shape = {shape}; SET forbid_result_reuse = {forbids_caching}; \
         SET use_incremental_views = always"
    );
    for pair in &pairs {
        pair.set_up(["SET TimeZone = 'UTC'"; 2]).await?;
    }
    for [ours, theirs] in [[drop_tables.clone(), drop_tables.clone()]]
        .into_iter()
        .chain(generator.set_up(options.little_memory))
    {
        echo(&ours);
        pair.set_up([&ours, &theirs]).await?;
    }
    echo(&settings);
    for pair in &pairs {
        pair.set_up([&settings, ""]).await?;
    }
    let mut tally = Tally::default();
    let mut statements = Vec::new();
    // Levels and stretches take several segments on one worker, and bands several workers.
    let spread = if options.shared_processes { 4 } else { 2 };
    while statements.len() < STATEMENTS_IN_ROUND as usize {
        statements.extend(match options.little_memory {
            true if generator.random.chance(0.15) => vec![generator.large_join_or_count()],
            true => vec![generator.pipeline()],
            false if has_reports && kind == 1 => {
                generator.labelled_reports(STATEMENTS_IN_ROUND as usize, options.miniature, spread)
            }
            false if has_reports => {
                generator.reports(STATEMENTS_IN_ROUND as usize, options.miniature, spread)
            }
            false => generator.statements(),
        });
    }
    for statement in statements {
        echo(&format!("/* {:?} session */ {}", statement.session, statement.text));
        // After a statement that got no answer the two sessions are out of step, so the round ends
        // there.
        let outcome = pairs[statement.session as usize].compare(&statement, shape).await;
        let is_broken = outcome.is_err();
        let verdict = match outcome.unwrap_or_else(|error| Verdict::Different(error.to_string())) {
            Verdict::OutOfMemory(how) if !options.little_memory => Verdict::Different(how),
            Verdict::Explained(_, how) if has_reports => Verdict::Different(how),
            verdict => verdict,
        };
        *tally.counts.entry(verdict.name()).or_default() += 1;
        let described =
            |how: &str| format!("-- round {round}, {}: {how}\n{};", verdict.name(), statement.text);
        match &verdict {
            Verdict::Different(how) => {
                println!("{}", described(how));
                tally.differences.push(described(how));
            }
            Verdict::Explained(_, how) if options.verbose => println!("{}", described(how)),
            _ => {}
        }
        if is_broken {
            return Ok(tally);
        }
    }
    pair.set_up([&drop_tables; 2].map(String::as_str)).await?;
    Ok(tally)
}
