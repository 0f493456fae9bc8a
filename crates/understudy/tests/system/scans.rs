//! Random filters, aggregates and top-Ns over blocks of every encoding, beside PostgreSQL, and that
//! the scans which should read little do.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::support::{Postgres, System, connect, rows};

const COLUMNS: &str = "id bigint PRIMARY KEY, day date, store int, sku int, few smallint,
    gappy int, apart bigint, huge bigint, price numeric(9,2), wide numeric(30,3), share float8,
    kind text, note text, digits text, flag boolean, seen timestamp, cost numeric";

/// Runs, dictionaries, constants, nulls in runs and scattered, and numbers too large to add up.
fn lines(first: usize, last: usize) -> String {
    format!(
        "INSERT INTO line (id, day, store, sku, few, gappy, apart, huge, price, wide, share, kind,
            note, digits, flag, seen, cost)
         SELECT n, date '2026-01-01' + n / 1500, n / 40 % 30, r % 9000, r % 7 - 3,
            CASE WHEN n / 9000 % 3 <> 1 AND r % 5 > 0 THEN r % 50 END, r % 4 * 9000000007::bigint,
            (r % 2000 - 1000) * 9000000000000000, (r % 20000 - 300) * 0.01,
            CASE WHEN n > 30000 THEN 1000000000000000000000.5 ELSE 0 END + r,
            (ARRAY['NaN', '-0', '0', '0.5', '-Infinity', NULL, '3'])
                [1 + r % (2 + n / 7000)]::float8,
            (ARRAY['card', 'cash', 'a voucher of some kind'])[1 + n / 100 % 3],
            'note number ' || nullif(r % 300, 7),
            CASE WHEN r % 7 = 3 THEN 'none' ELSE (r % 11)::text END, nullif(r % 3, 2) = 1,
            timestamp '2026-01-01' + (n - r % 100) * interval '1 minute',
            (nullif(r % 30011, 5) - 9000) * 0.001
         FROM (SELECT n, (n * 7919::bigint % 100003)::int AS r
               FROM generate_series({first}, {last}) n) AS numbers"
    )
}

const NUMBERS: &str = "id|store|sku|few|gappy|apart|huge|price|wide|added|price * few|sku - gappy
    |price * (1 - price) * (2 + few)|wide * few|price + apart|3 * store + 1|few::numeric(5,1)
    |sku::bigint * id - 7|CASE WHEN flag THEN sku END|length(note)|gappy % 3|cost
    |price * few - cost|round(cost, 1) * length(kind)|abs(sku - 7 * store) / length(kind)
    |round(price * 1.175, 2)|abs(15 - price)|-price|least(price, 10)|greatest(few, gappy)
    |greatest(sku - 99, store)";
const OTHERS: &str = "day|kind|note|flag|seen|upper(kind)|day - store|left(note, 13)|label
    |date_trunc('month', day::timestamp)|few > 0";
const CONDITIONS: &str = "true|true|true|flag|NOT flag|few <> 0|sku = 77|sku < 300|store = 4
    |gappy IS NULL|gappy <> 3|day > '2026-01-09'|day = '2026-01-03'|kind = 'cash'|kind <> 'card'
    |note LIKE '%er 1%'|note IS NULL|kind LIKE '%a%' AND sku > store|id % 1000 > 0|share > 0
    |share <= 0|share IN ('NaN', 0)|added = 5|id < 0|extract(dow FROM day) = 2|price > wide
    |store IN (SELECT store FROM shop WHERE region = 1)|kind IN (SELECT name FROM shop)
    |upper(kind) = 'CARD' OR cost > price * 0.1";
/// These raise an error for some stored values, which must matter only if some row reaches it.
const RISKY: [&str; 8] = [
    "SELECT sum(digits::int) FROM line WHERE few <> 0",
    "SELECT digits::int, count(*) FROM line WHERE few > 0 GROUP BY 1",
    "SELECT sum(100 / few), max(100 / few) FROM line WHERE digits <> 'none'",
    "SELECT sum(digits::int) FROM line",
    "SELECT sum(sku * sku * sku) FROM line",
    "SELECT sum(sku * sku * sku) FROM line WHERE sku + 1 < 1000",
    "SELECT store, sum(huge + huge) FROM line GROUP BY 1",
    "SELECT sum(price::numeric(4,2)) FROM line",
];

struct Queries(ChaCha8Rng);

impl Queries {
    fn pick(&mut self, lists: &[&'static str]) -> &'static str {
        let all = Vec::from_iter(lists.iter().flat_map(|list| list.split('|')));
        all.choose(&mut self.0).unwrap().trim()
    }

    fn list(&mut self, least: usize, mut item: impl FnMut(&mut Self) -> String) -> Vec<String> {
        (0..self.0.random_range(least..=least + 2)).map(|_| item(self)).collect()
    }

    fn aggregate(&mut self, kinds: &'static str) -> String {
        let call = match self.pick(&[kinds]) {
            "rows" => "count(*)".to_owned(),
            "count" => format!("count({})", self.pick(&[NUMBERS, OTHERS])),
            "sum" => format!("sum({})", self.pick(&[NUMBERS])),
            extreme => format!("{extreme}({})", self.pick(&[NUMBERS, "day|kind|note|seen|label"])),
        };
        match self.0.random_ratio(1, 6) {
            true => format!("{call} FILTER (WHERE {})", self.pick(&["flag|id < 9|kind = 'cash'"])),
            false => call,
        }
    }

    fn next(&mut self) -> String {
        let source = self.pick(&["line|line|line|line|line JOIN shop USING (store)"]);
        let from = format!("FROM {source} WHERE {}", self.pick(&[CONDITIONS]));
        if self.0.random_ratio(1, 3) {
            let keys = self.list(1, |it| {
                let key = it.pick(&[NUMBERS, OTHERS, "day|day|gappy|gappy|store|share"]);
                format!("{key} {} NULLS {}", it.pick(&["ASC|DESC"]), it.pick(&["FIRST|LAST"]))
            });
            let (last, limit) = (self.pick(&["id|id DESC"]), self.pick(&["1|10|7 OFFSET 200"]));
            let order = keys.join(", ");
            return format!("SELECT id, note, price {from} ORDER BY {order}, {last} LIMIT {limit}");
        }
        let keys = self.list(0, |it| it.pick(&[OTHERS, "store|sku|few|gappy|apart|added"]).into());
        let kinds = if self.0.random() { "sum|sum|count|rows|max" } else { "rows|count|min|max" };
        let outputs = [keys.clone(), self.list(1, |it| it.aggregate(kinds))].concat().join(", ");
        let groups = if keys.is_empty() { "" } else { "GROUP BY" };
        format!("SELECT {outputs} {from} {groups} {}", keys.join(", "))
    }
}

/// The rows, or the error's code.
async fn outcome(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    let messages = client.simple_query(sql).await.map_err(|it| format!("{:?}", it.code()))?;
    let mut rows = Vec::from_iter(messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(it) => {
            Some(format!("{:?}", Vec::from_iter((0..it.len()).map(|n| it.get(n)))))
        }
        _ => None,
    }));
    if !sql.contains("ORDER BY") {
        rows.sort();
    }
    Ok(rows)
}

async fn compare([ours, theirs]: &[Client; 2], sql: &str) {
    let (ours, theirs) = tokio::join!(outcome(ours, sql), outcome(theirs, sql));
    assert!(theirs.is_ok() || RISKY.contains(&sql), "{sql}: {theirs:?}");
    match (ours, theirs) {
        (Ok(ours), Ok(theirs)) => {
            let difference = ours.iter().zip(&theirs).find(|(one, other)| one != other);
            assert_eq!((difference, ours.len()), (None, theirs.len()), "{sql}");
        }
        (ours, theirs) => assert_eq!(ours.err(), theirs.err(), "{sql}"),
    }
}

async fn change([ours, theirs]: &[Client; 2], sql: &str) {
    tokio::join!(rows(ours, sql), rows(theirs, sql));
}

fn small_system() -> System {
    System::start(&["--workers", "2", "--cluster-size", "2"])
}

/// `SCAN_SEED` and `SCAN_QUERIES` make other and longer runs.
#[tokio::test]
async fn what_is_computed_on_stored_blocks_is_what_postgresql_computes() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let mut queries = Queries(ChaCha8Rng::seed_from_u64(setting("SCAN_SEED", 1)));
    let (system, postgres) = (small_system(), Postgres::start());
    let url = postgres.database("scans");
    let both = [system.connect().await, connect(&url).await];
    let earlier = [system.connect().await, connect(&url).await];
    rows(&both[0], &format!("CREATE TABLE line ({COLUMNS}) ORDER BY (day, store)")).await;
    rows(&both[1], &format!("CREATE TABLE line ({COLUMNS})")).await;
    change(&both, &lines(0, 40_000)).await;
    let rest = "ALTER TABLE line ADD added int DEFAULT 5; ALTER TABLE line ADD label text;
        CREATE TABLE shop AS SELECT n AS store, n % 4 AS region, 'cash'::text AS name
        FROM generate_series(3, 25) n";
    change(&both, rest).await;
    change(&earlier, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE shop").await;

    // These come again after each change, and so meet cached states for other rows.
    let count = setting("SCAN_QUERIES", 15);
    let repeated = Vec::from_iter((0..count).map(|_| queries.next()));
    let changes = [
        "SELECT 1",
        "SELECT 1",
        "DELETE FROM line WHERE id % 997 = 0 OR id > 39990",
        &lines(50_000, 50_700),
        "DELETE FROM line WHERE sku = 77 OR (store = 4 AND few > 0) OR gappy = 49 OR price > 196",
        "UPDATE line SET added = sku, label = kind, day = day + 40 WHERE id % 450 = 1",
        "BEGIN; DELETE FROM line WHERE day < '2026-01-03' OR day > '2026-02-20' OR few = 3",
        "ROLLBACK",
    ];
    for (nth, sql) in changes.into_iter().enumerate() {
        change(&both, sql).await;
        let fresh = Vec::from_iter((0..count).map(|_| queries.next()));
        for sql in repeated.iter().chain(&fresh).map(String::as_str).chain([RISKY[nth]]) {
            compare(&both, sql).await;
        }
    }
    for sql in &repeated {
        compare(&earlier, sql).await;
        compare(&both, sql).await;
    }
    // Every scan now gets threads and runtime filters.
    rows(&both[0], "SET force_plan_shape = sifting").await;
    // So many searches earn the column an adaptive index.
    for nth in 60..100 {
        let sql = format!("SELECT id, price FROM line WHERE sku IN ({nth}, 1{nth}, -1)");
        compare(&both, &sql).await;
        compare(&earlier, &sql).await;
    }
    for _ in 0..3 * count {
        compare(&both, &queries.next()).await;
    }
}

async fn rows_read(client: &Client, sql: &str) -> usize {
    let plan = rows(client, &format!("EXPLAIN ANALYZE {sql}")).await.join("\n");
    let counts = plan.match_indices(" rows read").map(|(end, _)| {
        plan[..end].rsplit(' ').next().unwrap().replace(',', "").parse::<usize>().unwrap()
    });
    counts.reduce(|one, other| one + other).unwrap_or_else(|| panic!("{plan}"))
}

#[tokio::test]
async fn a_top_n_and_a_cached_aggregate_after_deletions_read_few_rows() {
    let system = small_system();
    let client = system.connect().await;
    rows(&client, &format!("CREATE TABLE line ({COLUMNS}) ORDER BY (day, store)")).await;
    rows(&client, &lines(0, 100_000)).await;
    for order in ["day DESC, id DESC", "day, price", "seen DESC"] {
        let sql = format!("SELECT * FROM line ORDER BY {order} LIMIT 10");
        assert!(rows_read(&client, &sql).await < 50_000, "{sql}");
    }
    let sql = "SELECT store, count(*), sum(price), max(sku) FROM line WHERE few < 3 GROUP BY 1";
    for round in 0..3 {
        // A compaction may replace the segments, and with them what is cached.
        let mut least = usize::MAX;
        for attempt in 0..3 {
            while rows_read(&client, sql).await > 0 {}
            let nth = 3 * round + attempt;
            rows(&client, &format!("DELETE FROM line WHERE id % 500 = {nth} AND sku < 8000")).await;
            least = least.min(rows_read(&client, sql).await);
        }
        assert!((1..=201).contains(&least), "{least}");
    }
}

#[tokio::test]
async fn aggregates_over_other_ranges_share_only_the_segments_that_no_range_cuts() {
    let system = small_system();
    let (client, uncached) = (system.connect().await, system.connect().await);
    rows(&uncached, "SET forbid_result_reuse = on").await;
    rows(&client, &format!("CREATE TABLE line ({COLUMNS}) ORDER BY (day, store)")).await;
    rows(&client, &lines(0, 100_000)).await;
    for round in 0..2 {
        for column in ["id", "gappy", "share"] {
            for (low, high) in [(-1, 200_000), (-2, 300_000), (3, 70_000), (0, 40)].repeat(3) {
                let sql = format!(
                    "SELECT few, count(*), sum(price) FROM line \
                     WHERE {column} BETWEEN {low} AND {high} GROUP BY 1 ORDER BY 1"
                );
                assert_eq!(rows(&client, &sql).await, rows(&uncached, &sql).await, "{sql}");
            }
        }
        rows(&client, &format!("DELETE FROM line WHERE id % 500 = {round}")).await;
    }
}

/// So many searches earn adaptive indexes, and then covering copies of every kind of column.
#[tokio::test]
async fn what_is_read_through_an_adaptive_index_is_what_a_filter_finds() {
    let system = small_system();
    let (client, earlier) = (system.connect().await, system.connect().await);
    rows(&client, &format!("CREATE TABLE line ({COLUMNS}) ORDER BY (day, store)")).await;
    rows(&client, &lines(0, 40_000)).await;
    rows(&earlier, "BEGIN READ ONLY; SELECT count(*) FROM line").await;
    rows(&client, "DELETE FROM line WHERE id % 37 = 0").await;
    for nth in 0..40 {
        let list = if nth % 2 == 0 { format!("{nth}") } else { format!("{nth}, {}", nth + 9) };
        let order = ["id", "id", "day DESC, id LIMIT 5"][nth % 3];
        let sql = |column| {
            format!("SELECT * FROM line WHERE {column} IN ({list}) AND few > -3 ORDER BY {order}")
        };
        for reader in [&client, &earlier] {
            assert_eq!(rows(reader, &sql("gappy")).await, rows(reader, &sql("abs(gappy)")).await);
        }
    }
}

/// What the index finds has the zone maps of its whole segment, with the bounds of other rows.
#[tokio::test]
async fn extremes_of_a_repeated_search_are_of_the_rows_that_it_finds() {
    let system = small_system();
    let client = system.connect().await;
    let fill = "CREATE TABLE sale (id int PRIMARY KEY, store int, amount int);
        INSERT INTO sale SELECT n, n % 20, 100 + n % 20 FROM generate_series(0, 199999) n";
    rows(&client, fill).await;
    for (run, store) in (0..100).zip((0..20).cycle()) {
        // The first result gives each query a new shape, so that no plan is compiled.
        let sql = format!("SELECT {run}, min(amount), max(amount) FROM sale WHERE store = {store}");
        assert_eq!(rows(&client, &sql).await, [format!("{run} {0} {0}", 100 + store)]);
    }
}

#[tokio::test]
async fn a_case_guards_the_conditions_of_a_case_within_it() {
    let system = small_system();
    let client = system.connect().await;
    let fill = "CREATE TABLE line AS
        SELECT n % 100 AS total, n % 7 AS quantity FROM generate_series(1, 60000) n";
    rows(&client, fill).await;
    let inner = "CASE WHEN total / quantity > 1 THEN 1 ELSE 0 END";
    for outer in [
        format!("CASE WHEN quantity <> 0 THEN {inner} ELSE 0 END"),
        format!("CASE WHEN quantity = 0 THEN 0 ELSE abs({inner}) END"),
    ] {
        assert_eq!(rows(&client, &format!("SELECT sum({outer}) FROM line")).await, ["47828"]);
        let grouped = format!("SELECT {outer}, count(*) FROM line GROUP BY 1 ORDER BY 1");
        assert_eq!(rows(&client, &grouped).await, ["0 12172", "1 47828"]);
    }
}

/// With so little memory segments are small, so that each slice has many.
#[tokio::test]
async fn segments_that_share_a_cached_aggregate_follow_each_change_to_any_of_them() {
    let system =
        System::start(&["--workers", "2", "--cluster-size", "2", "--set", "worker_memory=96MiB"]);
    let (client, uncached) = (system.connect().await, system.connect().await);
    rows(&uncached, "SET forbid_result_reuse = on").await;
    rows(&client, "CREATE TABLE sale (id int PRIMARY KEY, sku int, till int)").await;
    let insert = |first: usize| {
        let series = format!("generate_series({first}, {})", first + 49_999);
        format!("INSERT INTO sale SELECT n, n % 19, n % 7 FROM {series} n")
    };
    for nth in 0..8 {
        rows(&client, &insert(nth * 50_000)).await;
    }
    let changes = [
        "DELETE FROM sale WHERE id % 1001 = 0",
        "UPDATE sale SET till = 9 WHERE id BETWEEN 300000 AND 300100",
        "DELETE FROM sale WHERE id BETWEEN 90000 AND 170000",
        &insert(500_000),
        "SELECT 1",
    ];
    for change in changes {
        for filter in ["sku = 3", "sku = 3 AND id > 120000", "id < 330000", "true"].repeat(3) {
            let sql = format!("SELECT till, count(*), sum(id) FROM sale WHERE {filter}");
            let sql = format!("{sql} GROUP BY 1 ORDER BY 1");
            assert_eq!(rows(&client, &sql).await, rows(&uncached, &sql).await, "{sql}");
        }
        rows(&client, change).await;
    }
}

#[tokio::test]
async fn an_early_aggregate_of_many_groups_is_cached_with_its_join() {
    let system = small_system();
    let (client, uncached) = (system.connect().await, system.connect().await);
    rows(&uncached, "SET forbid_result_reuse = on").await;
    // Some products have no label, and some have two.
    let tables = "CREATE TABLE sale AS SELECT n AS id, n % 11000 AS sku, n % 7 AS units
            FROM generate_series(1, 150000) n;
        CREATE TABLE item AS SELECT n % 9000 + 9 AS sku, n % 11 AS kind
            FROM generate_series(1, 9500) n";
    rows(&client, tables).await;
    let sql = "SELECT kind, count(*), sum(units), sum(id), max(units)
        FROM sale JOIN item USING (sku) GROUP BY 1 ORDER BY 1";
    // The plan needs the tables' sizes, for which no query waits long.
    let is_planned = |plan: String| {
        let steps = ["Cached for each segment", "Hash Join", "Partial Aggregate"];
        plan.contains(steps[0]) && steps.map(|step| plan.find(step)).is_sorted()
    };
    let planning =
        async { while !is_planned(rows(&client, &format!("EXPLAIN {sql}")).await.join("\n")) {} };
    tokio::time::timeout(std::time::Duration::from_secs(120), planning).await.unwrap();
    for deleted in ["id % 997 = 0 AND units < 6", "sku = 20", "id % 5 = 0", "false"] {
        for _ in 0..3 {
            assert_eq!(rows(&client, sql).await, rows(&uncached, sql).await);
        }
        rows(&client, &format!("DELETE FROM sale WHERE {deleted}")).await;
    }
}
