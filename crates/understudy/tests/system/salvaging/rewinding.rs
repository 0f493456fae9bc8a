//! `salvage --rewind`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use super::{Aged, contents};
use crate::support::{fail, refusal, rows, until};

const KEYED: &str = "k int PRIMARY KEY, n int";
const KEYLESS: &str = "k int, n int";

impl Aged {
    /// Gives what it said.
    fn rewind(&self) -> String {
        let (status, said) = self.confirm(&["--rewind"]);
        assert_eq!(status, 0, "{said}");
        self.system.wait_until_serving();
        said
    }
}

fn time_after<'s>(words: &str, said: &'s str) -> &'s str {
    let (_, rest) = said.split_once(words).unwrap_or_else(|| panic!("{said}"));
    rest.lines().next().unwrap().trim_end_matches(['.', ','])
}

#[tokio::test]
async fn a_rewind_leaves_no_half_of_a_transaction_and_writes_only_the_differences() {
    let odd = "k int PRIMARY KEY, n int, f float8 DEFAULT 0, d numeric DEFAULT 1.0,
        i interval DEFAULT '1 day', j json DEFAULT '{ }', a int[] DEFAULT '{1,NULL}', t text";
    let tables = [("keyed", KEYED), ("heap", KEYLESS), ("odd", odd), ("idle", KEYED)];
    let (aged, client) = Aged::after(&tables, "INSERT INTO heap SELECT * FROM heap", &[]).await;
    let expected = contents(&client, &tables).await;
    for change in [
        "UPDATE keyed SET n = -1 WHERE k <= 50; DELETE FROM keyed WHERE k > 590",
        "INSERT INTO keyed SELECT -k, 0 FROM generate_series(1, 20) k",
        "INSERT INTO heap SELECT * FROM heap WHERE k < 100; DELETE FROM heap WHERE k > 500",
        "UPDATE odd SET f = '-0' WHERE k % 7 = 0; UPDATE odd SET d = 1.00 WHERE k % 7 = 1;
         UPDATE odd SET i = '24 hours' WHERE k % 7 = 2; UPDATE odd SET j = '{}' WHERE k % 7 = 3;
         UPDATE odd SET a = '{1}' WHERE k % 7 = 4; UPDATE odd SET t = '' WHERE k % 7 = 5",
    ] {
        rows(&client, change).await;
    }
    let offered = aged.strand(0);
    let unconfirmed = fail(aged.system.command("salvage").arg("--rewind"));
    assert!(unconfirmed.contains("nothing was changed"), "{unconfirmed}");
    let said = aged.rewind();
    assert!(contents(&client, &tables).await == expected, "{said}");
    let time = time_after("Every table has been put back to ", &said);
    assert_eq!(time, time_after("instead put back to ", &offered));
    let then = format!("SELECT * FROM keyed FOR SYSTEM_TIME AS OF '{time}' ORDER BY 1");
    assert!(rows(&client, &then).await == expected[0]);
    let taken = time_after("public.keyed has had ", &said).split(' ').next().unwrap();
    assert!((1..70).contains(&taken.parse::<u32>().unwrap()) && !said.contains("idle"), "{said}");

    rows(&client, "DELETE FROM keyed WHERE k > 1").await;
    assert!(aged.rewind().contains("have been rewound"));
    assert_eq!(rows(&client, "TABLE keyed").await, ["1 1"]);
}

#[tokio::test]
async fn a_rewind_keeps_the_commits_to_other_slices_from_before_the_first_that_was_lost() {
    let (aged, client) =
        Aged::after(&[("t", KEYED)], "CREATE TABLE spared (k int PRIMARY KEY)", &[]).await;
    // The keys that outlive this salvage are those of the second cluster.
    rows(&client, "INSERT INTO spared SELECT generate_series(1, 40)").await;
    aged.salvage(0);
    let elsewhere = rows(&client, "SELECT min(k) FROM spared").await.remove(0);
    aged.system.check();
    aged.copy_again(0);
    rows(&client, &format!("DELETE FROM spared WHERE k = {elsewhere}")).await;
    let expected = contents(&client, &[("t", "")]).await;
    let kept = rows(&client, "SELECT k FROM spared ORDER BY k").await;
    // The council notes where a slice stands only so often.
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    rows(&client, "UPDATE t SET n = -1; DELETE FROM spared").await;
    aged.strand(0);
    let said = aged.rewind();
    assert!(contents(&client, &[("t", "")]).await == expected, "{said}");
    assert_eq!(rows(&client, "SELECT k FROM spared ORDER BY k").await, kept, "{said}");
}

#[tokio::test]
async fn a_rewind_gives_back_the_rows_of_tables_whose_definitions_have_changed() {
    let names = ["retyped", "drawn", "foreign_drawn", "rekeyed", "unkeyed", "truncated", "wider"];
    let tables = Vec::from_iter(names.map(|it| (it, KEYED)).into_iter().chain([("heap", KEYLESS)]));
    let (aged, client) = Aged::after(&tables, "CREATE TABLE gone (k int)", &[]).await;
    for change in [
        "ALTER TABLE retyped ALTER n TYPE bigint; DELETE FROM retyped WHERE k = 1",
        "ALTER TABLE drawn ADD id serial UNIQUE; UPDATE drawn SET n = 0",
        "CREATE ROLE ann; ALTER TABLE foreign_drawn OWNER TO ann; CREATE SEQUENCE s",
        "ALTER TABLE foreign_drawn ADD id bigint DEFAULT nextval('s')",
        "ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey",
        "UPDATE rekeyed SET n = 1 WHERE k <= 100",
        "ALTER TABLE rekeyed ADD PRIMARY KEY (k, n)",
        "ALTER TABLE unkeyed DROP CONSTRAINT unkeyed_pkey; INSERT INTO unkeyed TABLE unkeyed",
        "TRUNCATE truncated",
        "ALTER TABLE wider ADD c int DEFAULT 5; UPDATE wider SET c = 6",
        "DELETE FROM heap WHERE k < 9; ALTER TABLE heap SET DISTRIBUTED BY (k)",
        "CREATE TABLE made AS TABLE wider; DROP TABLE gone",
    ] {
        rows(&client, change).await;
    }
    let drawn = rows(&client, "SELECT max(id) FROM drawn").await.remove(0);
    aged.strand(0);
    let said = aged.rewind();
    for (name, _) in tables {
        let counts = format!("SELECT count(*), count(DISTINCT k), sum(n - k % 7) FROM {name}");
        assert_eq!(rows(&client, &counts).await, ["600 600 0"], "{name}: {said}");
    }
    let others = format!(
        "SELECT count(*) FROM drawn WHERE id > {drawn}; SELECT count(id) FROM foreign_drawn;
         SELECT DISTINCT c FROM wider; SELECT count(*) FROM made"
    );
    assert_eq!(rows(&client, &others).await, ["600", "0", "5", "0"], "{said}");
    for words in ["EMPTIED: public.made.", "DROPPED: public.gone.", "null: public.foreign_drawn.id"]
    {
        assert!(said.contains(words), "{said}");
    }
}

#[tokio::test]
async fn a_rewind_heeds_no_policy_takes_no_action_and_puts_views_back() {
    let child = "k int PRIMARY KEY REFERENCES parent ON DELETE CASCADE, n int";
    let tables = [("parent", "k int PRIMARY KEY, n int, u serial UNIQUE"), ("child", child)];
    let more = "CREATE ROLE ann; ALTER TABLE child OWNER TO ann;
        CREATE POLICY p ON child USING (false);
        ALTER TABLE child ENABLE ROW LEVEL SECURITY; ALTER TABLE child FORCE ROW LEVEL SECURITY;
        CREATE MATERIALIZED VIEW stored AS TABLE parent;
        CREATE MATERIALIZED VIEW unfilled AS TABLE parent WITH NO DATA;
        CREATE MATERIALIZED VIEW live WITH (incremental) AS
            SELECT n, count(*) FROM parent GROUP BY n";
    let (aged, client) = Aged::after(&tables, more, &[]).await;
    let all = [tables[0], tables[1], ("stored", ""), ("live", "")];
    let expected = contents(&client, &all).await;
    for change in [
        "UPDATE parent SET n = -1, u = -u; DELETE FROM parent WHERE k > 300",
        "UPDATE parent SET u = 601 + u",
        "REFRESH MATERIALIZED VIEW stored",
        "REFRESH MATERIALIZED VIEW unfilled",
        "INSERT INTO parent VALUES (0, 0); SELECT setval('parent_u_seq', 5000)",
    ] {
        rows(&client, change).await;
    }
    aged.strand(0);
    let said = aged.rewind();
    assert!(contents(&client, &all).await == expected, "{said}");
    assert_eq!(refusal(&client, "TABLE unfilled").await.0, "55000");
    assert_eq!(rows(&client, "SELECT nextval('parent_u_seq') > 5000").await, ["t"]);
    assert!(said.contains("numbers that rows have: public.parent_u_seq."), "{said}");
}

#[tokio::test]
async fn a_rewind_that_would_break_a_newer_constraint_changes_no_table_and_can_be_run_again() {
    let tables = [("first", KEYED), ("indexed", KEYED), ("referring", KEYED), ("keyed", KEYLESS)];
    let (aged, client) = Aged::after(&tables, "INSERT INTO keyed VALUES (1, 1)", &[]).await;
    let expected = contents(&client, &tables).await;
    for change in [
        "UPDATE first SET n = -1",
        "UPDATE indexed SET n = -k - 1; CREATE UNIQUE INDEX later ON indexed (n)",
        "UPDATE referring SET n = 1",
        "ALTER TABLE referring ADD CONSTRAINT later_key FOREIGN KEY (n) REFERENCES first",
        "DELETE FROM keyed WHERE k = 1; ALTER TABLE keyed ADD PRIMARY KEY (k)",
    ] {
        rows(&client, change).await;
    }
    aged.strand(0);
    for (obstacle, remedy) in [
        ("keyed_pkey", "ALTER TABLE keyed DROP CONSTRAINT keyed_pkey"),
        ("\\\"later\\\"", "DROP INDEX later"),
        ("later_key", "ALTER TABLE referring DROP CONSTRAINT later_key"),
    ] {
        let (status, said) = aged.confirm(&["--rewind"]);
        assert!(status == 3 && said.contains(obstacle), "{said}");
        assert_eq!(rows(&client, "SELECT min(n) FROM first").await, ["-1"]);
        rows(&client, remedy).await;
    }
    let said = aged.rewind();
    assert!(contents(&client, &tables).await == expected, "{said}");
}

#[tokio::test]
async fn a_rewind_is_refused_before_any_salvage_if_the_rows_cannot_be_had() {
    for (change, options, reason) in [
        ("ALTER TABLE t ALTER n TYPE float8 USING random()", &[][..], "cannot be repeated"),
        ("UPDATE t SET n = 1", &["--set", "history_retention=0s"], "history no longer reaches"),
    ] {
        let (aged, client) = Aged::after(&[("t", KEYED)], "", options).await;
        rows(&client, change).await;
        let offered = aged.strand(0);
        assert!(offered.contains("--rewind cannot") && offered.contains(reason), "{offered}");
        let (status, said) = aged.confirm(&["--rewind"]);
        assert!(status == 1 && said.contains(reason), "{said}");
        assert!(fail(&mut aged.system.command("salvage")).contains("WOULD BE LOST"));
    }
}

#[tokio::test]
async fn a_rewind_can_follow_a_plain_salvage_outlast_its_command_and_be_lost_in_turn() {
    let tables = [("a", KEYED), ("b", KEYED)];
    let (aged, client) = Aged::with(&tables).await;
    let expected = contents(&client, &tables).await;
    rows(&client, "UPDATE a SET n = -1; ALTER TABLE b ALTER n TYPE bigint").await;
    aged.salvage(0);
    rows(&client, "DELETE FROM b WHERE k < 100").await;
    aged.system.check();
    aged.copy_again(1);

    let holder = aged.system.connect().await;
    rows(&holder, "BEGIN; UPDATE b SET n = -2").await;
    let mut command = aged.system.command("salvage");
    let mut first = command.args(["--rewind", "--yes"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(first.stdout.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("Putting the tables back")));
    first.kill().and_then(|()| first.wait()).unwrap();
    rows(&holder, "COMMIT").await;
    let said = aged.rewind();
    assert!(contents(&client, &tables).await == expected, "{said}");

    // These copies are exact up to a time at which the tables had the first salvage's halves.
    aged.strand(1);
    let said = aged.rewind();
    assert!(contents(&client, &tables).await == expected, "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn writers_that_run_during_a_rewind_are_undone_whole_or_kept_whole() {
    let tables = [("paid", KEYED), ("received", KEYED)];
    let (aged, client) = Aged::with(&tables).await;
    rows(&client, "UPDATE paid SET n = n - 1000; UPDATE received SET n = n + 1").await;
    aged.salvage(0);
    let is_over = AtomicBool::new(false);
    let transfer = async |first: usize| {
        let (writer, mut commits) = (aged.system.connect().await, 0);
        for k in (first..=600).step_by(4).cycle() {
            // Against the order of the rewind's locks, too.
            let [one, other] = [k % 8 / 4, 1 - k % 8 / 4].map(|nth| tables[nth].0);
            let sql = format!(
                "BEGIN; UPDATE {one} SET n = n - 1 WHERE k = {k};
                 UPDATE {other} SET n = n + 1 WHERE k = {k}; COMMIT"
            );
            match writer.batch_execute(&sql).await {
                Ok(()) => commits += 1,
                Err(error) => {
                    assert!(error.code().unwrap().code().starts_with("40"), "{error:?}");
                    rows(&writer, "ROLLBACK").await;
                }
            }
            if is_over.load(Ordering::Relaxed) {
                break;
            }
        }
        commits
    };
    let rewind = async {
        until(
            &client,
            "SELECT count(*) > 4 FROM received WHERE n NOT IN (k % 7, k % 7 + 1)",
            &["t"],
        )
        .await;
        let mut command = aged.system.command("salvage");
        command.args(["--rewind", "--yes"]);
        let said = crate::backup::succeed_aside(command).await;
        is_over.store(true, Ordering::Relaxed);
        said
    };
    let (commits, said) = tokio::join!(futures::future::join_all((1..=4).map(transfer)), rewind);
    assert!(commits.iter().sum::<u32>() > 0);
    let wrong = "SELECT k FROM paid JOIN received USING (k) WHERE paid.n + received.n <> k % 7 * 2";
    assert_eq!(rows(&client, wrong).await, [""; 0], "{said:?}");
}

#[tokio::test]
async fn no_fill_is_backdated_to_before_a_rewind() {
    let (aged, client) =
        Aged::after(&[("source", KEYED)], "CREATE TABLE target (k int, n int)", &[]).await;
    rows(&client, "UPDATE source SET n = -1").await;
    aged.salvage(0);
    let filler = aged.system.connect().await;
    assert_eq!(rows(&filler, "BEGIN; SELECT min(n) FROM source").await, ["-1"]);
    aged.rewind();
    assert_eq!(refusal(&filler, "INSERT INTO target TABLE source; COMMIT").await.0, "40001");
    assert_eq!(rows(&client, "SELECT count(*) FROM target").await, ["0"]);
}

#[tokio::test]
async fn a_rewind_does_not_empty_a_copy_that_has_replaced_its_original() {
    let (aged, client) = Aged::with(&[("swapped", KEYED), ("widened", KEYED), ("t", KEYED)]).await;
    for change in [
        "CREATE TABLE new AS TABLE swapped; DROP TABLE swapped; ALTER TABLE new RENAME TO swapped",
        "ALTER TABLE widened ADD new bigint; UPDATE widened SET new = n",
        "ALTER TABLE widened DROP n; ALTER TABLE widened RENAME new TO n",
        "ALTER TABLE t RENAME TO u",
    ] {
        rows(&client, change).await;
    }
    aged.strand(0);
    let (status, said) = aged.confirm(&["--rewind"]);
    assert!(status == 1 && said.contains("public.swapped") && said.contains("widened.n"), "{said}");
    aged.salvage(0);
    assert_ne!(rows(&client, "SELECT count(*) FROM swapped").await, ["0"]);
    rows(&client, "DROP TABLE swapped; ALTER TABLE widened RENAME n TO other").await;
    let said = aged.rewind();
    assert!(said.contains("is LOST too") && said.contains("public.t to public.u"), "{said}");
}
