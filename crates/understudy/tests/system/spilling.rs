//! Work that is larger than its nodes' memory is answered, whatever the planner has expected of it
//! and however wide its rows are.

use tokio_postgres::Client;

use crate::memory::list;
use crate::support::{System, refusal, rows};

/// Every row passes it, and the planner expects one in a thousand to.
const MISJUDGED: &str = "note LIKE '_%' AND note LIKE '__%' AND note LIKE '___%'";

async fn start(worker_memory: &str) -> (System, Client) {
    let workers = format!("worker_memory={worker_memory}");
    let system =
        System::start(&["--workers", "2", "--set", &workers, "--set", "gateway_memory=128MiB"]);
    let client = system.connect().await;
    (system, client)
}

/// The notes are 100 MB in all, and are in the order of their keys.
async fn start_with_notes() -> (System, Client) {
    let (system, client) = start("96MiB").await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, note text, tags int[])").await;
    let values = "n, rpad(lpad(n::text, 6, '0'), 250, 'x'), ARRAY[n % 2]";
    rows(&client, &format!("INSERT INTO t SELECT {values} FROM generate_series(1, 400000) n"))
        .await;
    (system, client)
}

#[tokio::test]
async fn distinct_counts_spill_whatever_is_expected_of_their_rows() {
    let (_system, client) = start_with_notes().await;
    let counts = "SELECT count(DISTINCT k % 1000), count(DISTINCT note)";
    let misjudged = format!("{counts} FROM t WHERE {MISJUDGED}");
    assert_eq!(rows(&client, &misjudged).await, ["1000 400000"]);
    assert_eq!(rows(&client, &format!("{counts} FROM t GROUP BY tags")).await, ["500 200000"; 2]);
    let beside_lists = "SELECT sum(n), sum(length(list)) FROM
        (SELECT count(DISTINCT note) n, string_agg(note, '') list FROM t GROUP BY k % 1000) s";
    assert_eq!(rows(&client, beside_lists).await, ["400000 100000000"]);
}

#[tokio::test]
async fn lists_of_megabytes_fit_beside_a_distinct_count() {
    let (_system, client) = start("128MiB").await;
    let notes = "SELECT n, md5(n::text) note FROM generate_series(1, 1000000) n";
    rows(&client, &format!("CREATE TABLE t AS {notes}")).await;
    for (length, grouping) in [
        ("cardinality(array_agg(n))", ""),
        ("cardinality(array_agg(n))", "GROUP BY n % 2"),
        ("length(string_agg(note, '' ORDER BY n)) / 32", "GROUP BY n % 30"),
    ] {
        let groups = format!("SELECT count(DISTINCT note) a, {length} b FROM t {grouping}");
        let sums = rows(&client, &format!("SELECT sum(a), sum(b) FROM ({groups}) s")).await;
        assert_eq!(sums, ["1000000 1000000"]);
    }
}

#[tokio::test]
async fn percentiles_are_bounded_whatever_is_expected_of_their_rows() {
    let (_system, client) = start_with_notes().await;
    let median = "left(percentile_disc(0.5) WITHIN GROUP (ORDER BY note), 6)";
    let most_popular = "CASE WHEN k > 399000 THEN k END";
    let popular = "CASE WHEN k > 300000 THEN k END";
    for (query, answer) in [
        (format!("{median} FROM t WHERE {MISJUDGED}"), "200000"),
        (
            format!("{median}, count(DISTINCT k % 1000) FROM t WHERE note LIKE '_%' OR k * 2 > 0"),
            "200000 1000",
        ),
        (format!("{median}, count(DISTINCT k % 1000) FROM t WHERE k * 2 > 0"), "200000 1000"),
        (format!("{median} FROM t GROUP BY {most_popular} ORDER BY 1 LIMIT 1"), "199500"),
        (format!("{median} FROM t GROUP BY {popular} ORDER BY 1 LIMIT 1"), "150000"),
        (format!("{median} FROM t GROUP BY ROLLUP (k % 2) HAVING grouping(k % 2) = 1"), "200000"),
        (format!("{median} FROM (SELECT max(note) note FROM t GROUP BY k) s"), "200000"),
        ("left(mode() WITHIN GROUP (ORDER BY note), 6) FROM t".to_owned(), "000001"),
    ] {
        assert_eq!(rows(&client, &format!("SELECT {query}")).await, [answer]);
    }
}

#[tokio::test]
async fn a_list_of_numbers_does_not_keep_the_texts_that_came_with_them() {
    let (_system, client) = start_with_notes().await;
    let groups = "SELECT array_agg(k) list, count(DISTINCT note) n
        FROM (SELECT * FROM t ORDER BY note DESC) s GROUP BY k % 1000";
    let in_order = format!("SELECT sum(n) FROM ({groups}) g WHERE list[1] = list[400] + 399000");
    assert_eq!(rows(&client, &in_order).await, ["400000"]);
}

#[tokio::test]
async fn distinct_values_spill_if_they_are_volatile_or_plain_numerics() {
    let (_system, client) = start_with_notes().await;
    let counts = "SELECT count(DISTINCT note || random()), count(*) FROM t";
    assert_eq!(rows(&client, counts).await, ["400000 400000"]);
    let median = "SELECT left(percentile_disc(0.5) WITHIN GROUP (ORDER BY note || random()), 6)";
    assert_eq!(rows(&client, &format!("{median} FROM t")).await, ["200000"]);
    let long = "repeat('123', 100)::numeric";
    let sum =
        format!("SELECT sum(DISTINCT k % 390000 + {long}) - 390000 * {long}, count(*) FROM t");
    assert_eq!(rows(&client, &sum).await, ["76049805000 400000"]);
}

/// Thousands of scattered values lie around a cluster, which is of the same kind within.
#[tokio::test]
async fn a_percentile_of_clustered_values_is_bounded() {
    let (_system, client) = start_with_notes().await;
    let value = "CASE k % 20 WHEN 0 THEN md5(k::text) WHEN 1 THEN '888888888' || md5(k::text)
        ELSE '888888888888888888' || note END";
    let median = format!("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY {value}) FROM t");
    let median = rows(&client, &median).await.remove(0);
    let rank = format!("SELECT count(*) FROM t WHERE {value} <= '{median}'");
    assert_eq!(rows(&client, &rank).await, ["200000"]);
}

#[tokio::test]
async fn one_partition_of_a_window_spills() {
    let (_system, client) = start_with_notes().await;
    let to_the_end = "ORDER BY k ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING";
    for (call, expected) in [
        ("max(note) OVER ()", "400000"),
        ("min(note || k) OVER (PARTITION BY k > 5)", "CASE WHEN k > 5 THEN 6 ELSE 1 END"),
        ("ntile(4) OVER (ORDER BY k)", "(k + 99999) / 100000"),
        ("lag(note, 390000) OVER (ORDER BY k)", "nullif(greatest(k - 390000, 0), 0)"),
        ("lead(note, 300000) OVER (ORDER BY k)", "CASE WHEN k <= 100000 THEN k + 300000 END"),
        (&format!("last_value(note) OVER ({to_the_end})"), "400000"),
    ] {
        let right = format!(
            "SELECT count(*) FROM (SELECT k, note, {call} AS answer FROM t OFFSET 0) s
            WHERE left(note, 6)::int = k
            AND left(answer::text, 6)::int IS NOT DISTINCT FROM {expected}"
        );
        assert_eq!(rows(&client, &right).await, ["400000"], "{call}");
    }
}

#[tokio::test]
async fn a_long_moving_frame_spills_and_so_does_one_with_a_hole() {
    let (_system, client) = start_with_notes().await;
    let all = "BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING";
    for (call, window, expected) in [
        ("min", "ORDER BY k ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", "k"),
        ("min", "ORDER BY k ROWS 350000 PRECEDING", "greatest(k - 350000, 1)"),
        ("max", &format!("ROWS {all} EXCLUDE CURRENT ROW"), "400000 - k / 400000"),
        (
            "min",
            &format!("ORDER BY k / 10 RANGE {all} EXCLUDE TIES"),
            "CASE WHEN k < 10 THEN k ELSE 1 END",
        ),
    ] {
        let right = format!(
            "SELECT count(*) FROM (SELECT k, {call}(note) OVER ({window}) answer FROM t OFFSET 0) s
            WHERE left(answer, 6)::int = {expected}"
        );
        assert_eq!(rows(&client, &right).await, ["400000"], "{window}");
    }
}

#[tokio::test]
async fn a_long_array_is_copied_for_a_few_of_its_elements_at_a_time() {
    let (_system, client) = start("96MiB").await;
    let arrays = "array_agg(n ORDER BY n) a, array_agg(n ORDER BY n) FILTER (WHERE n < 100) b";
    rows(&client, &format!("CREATE TABLE t AS SELECT {arrays} FROM generate_series(1, 8000) n"))
        .await;
    rows(&client, "INSERT INTO t VALUES ('{1}', NULL), (NULL, '{1}'), ('{}', '{}')").await;
    let by_subscript = "SELECT sum(a[i]) FROM t, generate_series(1, cardinality(a)) i";
    assert_eq!(rows(&client, by_subscript).await, ["32004001"]);
    let side_by_side = "SELECT count(*), count(*) FILTER (WHERE a[n] = x), count(y),
        count(*) FILTER (WHERE x = y) FROM t, unnest(a, b) WITH ORDINALITY e (x, y, n)";
    assert_eq!(rows(&client, side_by_side).await, ["8002 8001 100 99"]);
}

#[tokio::test]
async fn a_grouping_by_many_small_arrays_of_texts_fits_small_workers() {
    let (_system, client) = start("128MiB").await;
    let tags = "ARRAY['long long text ' || n % 50000, 'x'] tags";
    rows(&client, &format!("CREATE TABLE t AS SELECT {tags} FROM generate_series(1, 300000) n"))
        .await;
    assert_eq!(rows(&client, "SELECT count(DISTINCT tags) FROM t").await, ["50000"]);
}

#[tokio::test]
async fn a_join_of_wide_rows_takes_a_few_at_a_time() {
    let (_system, client) = start("128MiB").await;
    rows(&client, "CREATE TABLE document (id int PRIMARY KEY, owner int, body text)").await;
    for first in (0..10_000).step_by(250) {
        let values = format!("{first} + n, 0, repeat(md5(({first} + n)::text), 500)");
        let insert = format!("INSERT INTO document SELECT {values} FROM generate_series(1, 250) n");
        rows(&client, &insert).await;
    }
    rows(&client, "CREATE TABLE transfer (id int PRIMARY KEY, owner int)").await;
    rows(&client, "INSERT INTO transfer SELECT n, 7 FROM generate_series(1, 10000) n").await;
    rows(&client, "UPDATE document d SET owner = t.owner FROM transfer t WHERE t.id = d.id").await;
    assert_eq!(rows(&client, "SELECT sum(owner) FROM document").await, ["70000"]);
}

#[tokio::test]
async fn a_broadcast_that_is_too_large_for_the_workers_is_not_sent_again() {
    let (_system, client) = start("128MiB").await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, note text)").await;
    rows(&client, "INSERT INTO t SELECT n, '' FROM generate_series(1, 200000) n").await;
    let staged = "SELECT n, repeat(md5(n::text), 20) note FROM generate_series(1, 20000) n";
    rows(&client, &format!("CREATE TABLE staged AS {staged}")).await;
    let upsert = "INSERT INTO t SELECT * FROM staged ORDER BY n LIMIT 15000
        ON CONFLICT (k) DO UPDATE SET note = excluded.note";
    rows(&client, upsert).await;
    assert_eq!(rows(&client, "SELECT sum(length(note)) FROM t").await, ["9600000"]);
}

#[tokio::test]
async fn a_join_at_the_gateway_spills_and_so_does_a_cross_join() {
    let (_system, client) = start("128MiB").await;
    let notes = "(SELECT rpad(n::text, 500, 'x') note FROM generate_series(1, 300000) n OFFSET 0)";
    let join = format!("SELECT count(*) FROM {notes} a JOIN {notes} b USING (note)");
    assert_eq!(rows(&client, &join).await, ["300000"]);
    let many = format!("(SELECT * FROM {notes} a WHERE {MISJUDGED})");
    let cross = format!("SELECT sum(length(note) + n) FROM {many} a, generate_series(1, 2) n");
    assert_eq!(rows(&client, &cross).await, ["300900000"]);
}

#[tokio::test]
async fn a_join_on_the_elements_of_long_arrays_takes_them_in_blocks() {
    let (_system, client) = start("128MiB").await;
    let items = "(SELECT array_agg(n * 500 + i) FROM generate_series(0, 499) i)";
    rows(&client, "CREATE TABLE basket (id int PRIMARY KEY, items int[])").await;
    for first in (0..6000).step_by(500) {
        let numbers = format!("generate_series({first}, {first} + 499) n");
        rows(&client, &format!("INSERT INTO basket SELECT n, {items} FROM {numbers}")).await;
    }
    rows(&client, "CREATE TABLE item AS SELECT n * 100 id FROM generate_series(0, 49999) n").await;
    let join = "SELECT count(*) FROM item LEFT JOIN basket b ON item.id = ANY (items)";
    assert_eq!(rows(&client, &format!("{join} WHERE b.id IS NULL")).await, ["20000"]);
}

#[tokio::test]
async fn a_scan_that_makes_long_values_fits_with_a_worker_down() {
    let (system, client) = start("128MiB").await;
    rows(&client, "CREATE TABLE t AS SELECT md5(n::text) note FROM generate_series(1, 100000) n")
        .await;
    system.kill("worker-0");
    // The first run may be the one to find that the worker is dead.
    for times in [300, 301] {
        let query = format!("SELECT max(length(repeat(note, {times}))) FROM t");
        assert_eq!(rows(&client, &query).await, [(32 * times).to_string()]);
    }
}

#[tokio::test]
async fn idle_cursors_of_plain_scans_give_way_and_then_read_on() {
    let system = System::start(&["--workers", "4", "--set", "gateway_memory=256MiB"]);
    let client = system.connect().await;
    let notes = "SELECT n, repeat(md5(n::text), 2) note FROM generate_series(1, 800000) n";
    rows(&client, &format!("CREATE TABLE t AS {notes}")).await;
    let mut idle = Vec::new();
    for _ in 0..24 {
        let session = system.connect().await;
        rows(&session, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t").await;
        let first = rows(&session, "FETCH 10 FROM c").await;
        idle.push((session, first));
    }
    let report = "SELECT count(*) FROM (SELECT DISTINCT note FROM t WHERE n <= 100000) s";
    assert_eq!(rows(&client, report).await, ["100000"]);
    let (oldest, mut all) = idle.swap_remove(0);
    all.extend(rows(&oldest, "FETCH ALL FROM c").await);
    let different = std::collections::HashSet::<_>::from_iter(&all).len();
    assert_eq!((all.len(), different), (800_000, 800_000));
}

#[tokio::test]
async fn a_statement_has_room_for_several_very_long_lists() {
    let system = System::start(&["--workers", "2", "--set", "gateway_memory=1GiB"]);
    let [a, b, c] = [2, 3, 5].map(|step| list(200_000, |nth| (nth * step).to_string()));
    let query = format!("SELECT n IN ({a}), n IN ({b}), n IN ({c}) FROM generate_series(5, 6) n");
    assert_eq!(rows(&system.connect().await, &query).await, ["f f t", "t t f"]);
}

/// The others are taken for short, and each keeps a large hash table until its timeout.
#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_fits_alone_has_its_turn_among_ever_newer_ones() {
    let system = System::start(&["--workers", "2", "--set", "gateway_memory=256MiB"]);
    let join = "SELECT count(*) FROM generate_series(1, 1000000000000) b
        JOIN generate_series(1, 1000000) a ON (b % 1000000) * 1000003::int8 = a * 1000003::int8";
    let has_begun = tokio::sync::Notify::new();
    let crowd = async |milliseconds: u32| {
        let other = system.connect().await;
        rows(&other, &format!("SET statement_timeout = {milliseconds}")).await;
        loop {
            assert_eq!(refusal(&other, join).await.0, "57014");
            has_begun.notify_one();
        }
    };
    let long_text = async {
        has_begun.notified().await;
        let length = "length(string_agg(repeat(md5(g::text), 32), ''))";
        rows(&system.connect().await, &format!("SELECT {length} FROM generate_series(1, 39936) g"))
            .await
    };
    tokio::select! {
        length = long_text => assert_eq!(length, ["40894464"]),
        _ = futures::future::join(crowd(3100), crowd(4300)) => {}
    }
}
