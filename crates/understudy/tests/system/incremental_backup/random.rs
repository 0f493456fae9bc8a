//! Random changes, definitions and faults between the backups. Each restored time is compared with
//! what was recorded then.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const DEFINITIONS: &str = "
    SELECT relname, relkind, relacl, relrowsecurity, obj_description(c.oid), attname,
        format_type(atttypid, atttypmod)
    FROM pg_class c LEFT JOIN pg_attribute ON attrelid = c.oid AND attnum > 0
    WHERE relnamespace = 'public'::regnamespace ORDER BY 1, 6;
    SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint
    WHERE connamespace = 'public'::regnamespace ORDER BY 1, 2;
    SELECT tablename, policyname, qual FROM pg_policies ORDER BY 1, 2";
const RELATIONS: &str = "SELECT relname FROM pg_class
    WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'm', 'v') ORDER BY 1";

/// Every definition, and a digest of the rows of each relation.
async fn everything(client: &Client) -> Vec<String> {
    let mut all = rows(client, DEFINITIONS).await;
    for name in rows(client, RELATIONS).await {
        let digest = format!(
            "SELECT '{name}', count(*), md5(string_agg(text, ',' ORDER BY text))
            FROM (SELECT to_json({name})::text AS text FROM {name}) texts"
        );
        all.extend(rows(client, &digest).await);
    }
    all
}

/// Its segments have several blocks.
fn creation(table: &str) -> String {
    format!(
        "CREATE TABLE {table} (k int PRIMARY KEY, n int, note text);
        INSERT INTO {table} SELECT k, 0, k % 7 FROM generate_series(1, 40000) k"
    )
}

fn random_change(random: &mut ChaCha8Rng, step: u32, share_of_rows: f64) -> String {
    let (t, other) = *[("a", "b"), ("b", "a")].choose(random).unwrap();
    let k = random.random_range(1..40_000);
    let of_rows = [
        format!("UPDATE {t} SET n = n + 1 WHERE k = {k}"),
        format!("INSERT INTO {t} (k, n) VALUES (-{step}, 1); DELETE FROM {t} WHERE k = {step}"),
        format!("UPDATE {t} SET n = {step} WHERE k % 1000 = {step}"),
        format!("UPDATE {t} SET n = {step} WHERE k > 33000"),
        format!("DELETE FROM {t} WHERE k BETWEEN {k} / 2 AND {k} / 2 + 5000"),
        format!("INSERT INTO {t} (k, n) SELECT k + {step} * 100000, n FROM {other} WHERE k < 99"),
    ];
    let of_definitions = [
        format!("ALTER TABLE {t} ADD c{step} int DEFAULT {step}"),
        format!("ALTER TABLE {t} DROP note; ALTER TABLE {t} ADD note text DEFAULT '{step}'"),
        format!("ALTER TABLE {t} ALTER note TYPE varchar({step}) USING left(note, 1)"),
        format!("ALTER TABLE {t} ADD CONSTRAINT c{step} CHECK (n < 1000)"),
        format!("CREATE INDEX i{step} ON {t} (n); COMMENT ON TABLE {t} IS '{step}'"),
        format!("CREATE VIEW v{step} AS SELECT k FROM {t} WHERE n > 0"),
        format!("CREATE MATERIALIZED VIEW m{step} AS SELECT sum(n) FROM {t}"),
        format!("GRANT SELECT ON {t} TO PUBLIC; REVOKE ALL ON {other} FROM PUBLIC"),
        format!("CREATE POLICY p{step} ON {t} USING (n < {step})"),
        format!("DROP TABLE {t} CASCADE; {}", creation(t)),
        format!("TRUNCATE {t}; INSERT INTO {t} (k, n) SELECT k, n FROM {other} WHERE k > 0"),
        "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b".into(),
    ];
    let changes =
        if random.random_bool(share_of_rows) { &of_rows[..] } else { &of_definitions[..] };
    changes.choose(random).unwrap().clone()
}

#[tokio::test]
async fn random_times_are_restored_with_every_row_and_definition() {
    restore_random_times(0.6).await;
}

/// The tables then last, and their segments gather many changes.
#[tokio::test]
async fn random_times_are_restored_when_only_rows_change() {
    restore_random_times(1.0).await;
}

/// `SEED` chooses another run.
async fn restore_random_times(share_of_rows: f64) {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (old, new) = (System::start(&["--workers", "2"]), System::start(&["--workers", "3"]));
    let (mut client, restored, series) =
        (old.connect().await, new.connect().await, TempDir::new().unwrap());
    rows(&client, &["a", "b"].map(creation).join(";")).await;
    for (round, victim) in (0..).zip(["worker-0", "council-0", "gateway-0", "worker-1"]) {
        let mut moments = Vec::new();
        let is_new_chain = round % 2 == 0;
        succeed(add(&old, &series).args(is_new_chain.then_some("--new-chain")));
        for step in 15 * round + 1..=15 * round + 15 {
            rows(&client, &random_change(&mut random, step, share_of_rows)).await;
            if random.random_bool(0.25) {
                moments.push((step, now(&client).await, everything(&client).await));
            }
            if step % 15 == 7 {
                old.kill(victim);
                old.launch(victim);
                old.wait_until_serving();
                client = old.connect().await;
            }
        }
        assert_eq!(warnings_of(&mut add(&old, &series)), [""; 0]);
        succeed(without_system("--prune", series.path()).args(["--keep", "1"]));
        for (step, time, expected) in moments {
            let said = warnings_of(restore(&new, series.path()).args(["--at", &time]));
            assert!(said.iter().all(|it| it.contains("views were made after")), "{said:?}");
            assert_eq!(everything(&restored).await, expected, "after step {step}");
            rows(&restored, "DROP TABLE a, b CASCADE").await;
        }
    }
}
