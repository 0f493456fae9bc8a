//! What is kept for the next backup takes no room from the rest, and is not crowded out.

use super::*;

/// About 9 bytes a row, on each of two workers.
fn noise(rows: u32) -> String {
    format!("SELECT k, (random() * 1e18)::bigint AS v FROM generate_series(1, {rows}) k")
}

fn start_with_little_undo() -> System {
    System::start(&["--workers", "2", "--set", "undo_budget=2MiB"])
}

#[tokio::test]
async fn dropped_tables_give_way_to_the_history_of_the_others() {
    let (system, series) = (start_with_little_undo(), TempDir::new().unwrap());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE stock (k int PRIMARY KEY, v bigint)").await;
    rows(&client, &format!("INSERT INTO stock {}", noise(100_000))).await;
    succeed(&mut add(&system, &series));
    let time = now(&client).await;
    rows(&client, "TRUNCATE stock").await;
    for _ in 0..12 {
        rows(&client, &format!("CREATE TABLE scratch AS {}", noise(30_000))).await;
        rows(&client, "DROP TABLE scratch").await;
    }
    eventually("some are given up", || system.total("stored_bytes") <= 2 * (2 << 20));
    let earlier = format!("SELECT count(*) FROM stock FOR SYSTEM_TIME AS OF '{time}'");
    assert_eq!(rows(&client, &earlier).await, ["100000"]);
}

#[tokio::test]
async fn a_time_is_restored_without_a_scratch_table_that_was_given_up() {
    let (old, new) = (start_with_little_undo(), System::start(&["--workers", "2"]));
    let (client, series) = (old.connect().await, TempDir::new().unwrap());
    rows(&client, "CREATE TABLE stock AS SELECT 0 AS n; CREATE TABLE sale (k int, v bigint)").await;
    succeed(&mut add(&old, &series));
    let mut times = Vec::new();
    for change in [
        &format!("INSERT INTO sale {}", noise(300_000)),
        &format!("DROP TABLE sale; CREATE TABLE scratch AS {}", noise(300_000)),
        "UPDATE stock SET n = 1; CREATE VIEW counted AS SELECT count(*) FROM scratch",
        "CREATE POLICY few ON stock AS RESTRICTIVE USING (n IN (SELECT count FROM counted))",
        "DROP TABLE scratch CASCADE; UPDATE stock SET n = 2",
    ] {
        rows(&client, change).await;
        times.push(now(&client).await);
    }
    eventually("both are given up", || old.total("stored_bytes") < 1 << 20);
    assert!(warnings_of(&mut add(&old, &series)).concat().contains("public.sale, public.scratch"));

    assert!(fail(restore(&new, series.path()).args(["--at", &times[0]])).contains(" cover 20"));
    assert!(fail(restore(&new, series.path()).args(["--at", &times[3]])).contains("a policy"));
    let said = warnings_of(restore(&new, series.path()).args(["--at", &times[2]])).concat();
    assert!(said.contains("table public.scratch") && said.contains("view counted"), "{said}");
    let restored = new.connect().await;
    assert_eq!(rows(&restored, "TABLE stock").await, ["1"]);
    assert_eq!(refusal(&restored, "TABLE scratch").await.0, "42P01");
}

#[tokio::test]
async fn temporary_views_take_nothing_from_the_history_of_the_catalog() {
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t AS SELECT 1 AS n").await;
    let (time, text) = (now(&client).await, "x".repeat(100_000));
    let view = format!(
        "CREATE TEMP VIEW v WITH (security_barrier) AS SELECT n, '{text}' AS text FROM t;
        COMMENT ON VIEW v IS '{text}'"
    );
    for _ in 0..50 {
        rows(&client, &view).await;
        rows(&client, "DROP VIEW v").await;
    }
    rows(&client, &format!("UPDATE t SET n = 2; {view}")).await;
    let later = now(&client).await;
    rows(&client, "ALTER VIEW v RENAME TO w; COMMENT ON VIEW w IS 'other'").await;
    succeed(&mut add(&system, &series));
    // The system is empty again only if nothing of the view was restored.
    for (time, n) in [(later, "2"), (time, "1")] {
        rows(&client, "DROP TABLE t CASCADE").await;
        succeed(restore(&system, series.path()).args(["--at", &time]));
        assert_eq!(rows(&client, "TABLE t").await, [n]);
    }
}

#[tokio::test]
async fn dropping_a_table_frees_disks_that_are_short_of_room() {
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    succeed(&mut add(&system, &series));
    rows(&system.connect().await, &format!("CREATE TABLE t AS {}", noise(50_000))).await;
    succeed(&mut system.command("down"));
    succeed(system.command("up").args([
        "--detach",
        "--set",
        &crate::budgets::two_thirds_reserved(),
    ]));
    assert!(system.total("stored_bytes") > 0);
    rows(&system.connect().await, "DROP TABLE t").await;
    eventually("its rows have gone", || system.total("stored_bytes") == 0);
}

#[tokio::test]
async fn a_view_that_is_refreshed_very_often_leaves_no_gap() {
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    // Each definition takes over 30 KB, so these refreshes replace more than 4 MiB of them.
    let columns = Vec::from_iter((0..500).map(|nth| format!("n AS c{nth:060}"))).join(", ");
    rows(&client, "CREATE TABLE t AS SELECT 0 AS n").await;
    rows(&client, &format!("CREATE MATERIALIZED VIEW m AS SELECT n, {columns} FROM t")).await;
    succeed(&mut add(&system, &series));
    rows(&client, "UPDATE t SET n = 1").await;
    rows(&client, "REFRESH MATERIALIZED VIEW m").await;
    let time = now(&client).await;
    for _ in 0..150 {
        rows(&client, "REFRESH MATERIALIZED VIEW m").await;
    }
    assert_eq!(warnings_of(&mut add(&system, &series)), [""; 0]);
    rows(&client, "DROP TABLE t CASCADE").await;
    succeed(restore(&system, series.path()).args(["--at", &time]));
    assert_eq!(rows(&client, "SELECT n FROM m").await, ["1"]);
}

/// The timestamp of a backup's time can be later than its snapshot, if a commit follows at once.
#[tokio::test]
async fn backups_beside_a_feed_store_only_the_changes_however_far_apart_they_are() {
    let system = System::start(&["--workers", "2", "--set", "history_retention=1s"]);
    let (client, feeder) = (system.connect().await, system.connect().await);
    rows(&client, "CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE fed (k int)").await;
    let (series, has_ended) = (TempDir::new().unwrap(), AtomicBool::new(false));
    let feed = async {
        while !has_ended.load(Ordering::Relaxed) {
            rows(&feeder, "INSERT INTO fed VALUES (1)").await;
        }
    };
    let backups = async {
        for _ in 0..4 {
            rows(&client, "UPDATE t SET n = n + 1").await;
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
            let mut command = add(&system, &series);
            let warnings = tokio::task::spawn_blocking(move || warnings_of(&mut command));
            assert_eq!(warnings.await.unwrap(), [""; 0]);
        }
        has_ended.store(true, Ordering::Relaxed);
    };
    tokio::join!(feed, backups);
}
