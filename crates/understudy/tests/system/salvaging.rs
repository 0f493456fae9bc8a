//! A salvage from copies that are older than a table's rewrite.

mod rewinding;
mod traces;

use nix::sys::signal::{SIGCONT, SIGSTOP, kill};
use nix::unistd::Pid;
use tempfile::TempDir;
use tokio_postgres::Client;

use crate::identity::{copy, up};
use crate::support::{System, eventually, fail, rows, succeed};

const NUMBERS: &str = "SELECT k, k % 7 FROM generate_series(1, 600) k";

/// Two clusters of two workers, and all their directories as they once were.
struct Aged {
    system: System,
    old: TempDir,
    clusters: [Vec<String>; 2],
}

impl Aged {
    /// Each table begins with two columns that take the [`NUMBERS`].
    async fn with(tables: &[(&str, &str)]) -> (Aged, Client) {
        Aged::after(tables, "", &[]).await
    }

    /// The same, with more statements before the directories are copied, and more options.
    async fn after(tables: &[(&str, &str)], statements: &str, options: &[&str]) -> (Aged, Client) {
        let system = System::start(&[&["--workers", "4", "--cluster-size", "2"], options].concat());
        let (client, old, nodes) =
            (system.connect().await, TempDir::new().unwrap(), system.nodes());
        for (name, columns) in tables {
            rows(&client, &format!("CREATE TABLE {name} ({columns})")).await;
            rows(&client, &format!("INSERT INTO {name} {NUMBERS}")).await;
        }
        rows(&client, statements).await;
        system.check();
        let clusters = [0, 1].map(|cluster| {
            let peers = nodes.iter().filter(|node| node["cluster"] == cluster);
            Vec::from_iter(peers.map(|node| node["name"].as_str().unwrap().to_owned()))
        });
        succeed(&mut system.command("down"));
        let workers = Vec::from_iter(clusters.iter().flatten().map(String::as_str));
        copy(&workers, system.directory.path(), old.path());
        succeed(&mut up(&system));
        let client = system.connect().await;
        (Aged { system, old, clusters }, client)
    }

    /// Replaces a cluster's old directories by its present ones, while its workers are paused.
    fn copy_again(&self, cluster: usize) {
        let peers = Vec::from_iter(self.clusters[cluster].iter().map(String::as_str));
        let process = |worker: &&str| self.system.node(worker)["pid"].as_i64().unwrap() as i32;
        let processes = Vec::from_iter(peers.iter().map(process).map(Pid::from_raw));
        processes.iter().for_each(|&it| kill(it, SIGSTOP).unwrap());
        copy(&peers, self.system.directory.path(), self.old.path());
        processes.iter().for_each(|&it| kill(it, SIGCONT).unwrap());
    }

    /// Puts a cluster's old directories back, and gives what a salvage would do.
    fn strand(&self, cluster: usize) -> String {
        let system = &self.system;
        let peers = Vec::from_iter(self.clusters[cluster].iter().map(String::as_str));
        peers.iter().for_each(|worker| system.kill(worker));
        copy(&peers, self.old.path(), system.directory.path());
        peers.iter().for_each(|worker| system.launch(worker));
        let mut said = String::new();
        eventually("both slices are described", || {
            said = fail(&mut system.command("salvage"));
            said.matches("other copy").count() == 2
        });
        said
    }

    /// Gives the status of a `salvage` that is confirmed, and all that it said.
    fn confirm(&self, options: &[&str]) -> (i32, String) {
        let run = || {
            let mut command = self.system.command("salvage");
            let output = command.arg("--yes").args(options).output().unwrap();
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            (output.status.code().unwrap(), said)
        };
        let first = run();
        if first.1.matches("has changed since it was assessed").count() != 2 {
            return first;
        }
        // The council may hear late of the last entries. More is then lost than was agreed to, so
        // the refusal is right, and the next description must show that.
        let second = run();
        let lost = |said: &str| -> [u64; 2] {
            let counts = said.split("in about ").skip(1).map(|it| it.split(' ').next().unwrap());
            let counts = counts.map(|it| it.replace(',', "").parse().unwrap());
            Vec::from_iter(counts).try_into().unwrap()
        };
        let (before, after) = (lost(&first.1), lost(&second.1));
        assert!(after[0] > before[0] && after[1] > before[1], "{}{}", first.1, second.1);
        second
    }

    /// Strands a cluster, and gives what its salvage said.
    fn salvage(&self, cluster: usize) -> String {
        self.strand(cluster);
        let (status, said) = self.confirm(&[]);
        assert_eq!(status, if said.contains("may lack rows") { 3 } else { 0 }, "{said}");
        self.system.wait_until_serving();
        said
    }
}

async fn contents(client: &Client, tables: &[(&str, &str)]) -> Vec<Vec<String>> {
    let mut all = Vec::new();
    for (name, _) in tables {
        all.push(rows(client, &format!("TABLE {name} ORDER BY 1, 2")).await);
    }
    all
}

#[tokio::test]
async fn rewritten_tables_get_their_rows_back_once_however_often_they_are_salvaged() {
    let (keyed, keyless) =
        ("k int PRIMARY KEY, n int", "k int, n int, j json DEFAULT '{ }', a int[]");
    let tables = [
        ("twice", keyed),
        ("rekeyed", keyed),
        ("unkeyed", keyed),
        ("heap", keyless),
        ("spread", keyless),
    ];
    let (aged, client) = Aged::with(&tables).await;
    for change in [
        "ALTER TABLE twice ALTER n TYPE bigint USING n * 10",
        "ALTER TABLE twice ALTER n TYPE text, ADD tags text[] DEFAULT '{a}'",
        "ALTER TABLE rekeyed ALTER k TYPE text",
        "ALTER TABLE rekeyed ALTER k TYPE bigint USING k::int * 2",
        "ALTER TABLE unkeyed DROP CONSTRAINT unkeyed_pkey",
        "BEGIN; ALTER TABLE heap ALTER k TYPE bigint USING k / 10; SAVEPOINT s; DELETE FROM heap;
         ROLLBACK TO s; COMMIT",
        "ALTER TABLE spread SET DISTRIBUTED BY (k)",
    ] {
        rows(&client, change).await;
    }
    let expected = contents(&client, &tables).await;
    for _ in 0..2 {
        let said = aged.salvage(0);
        assert_eq!(said.matches("has got back").count(), tables.len(), "{said}");
        assert!(contents(&client, &tables).await == expected, "{said}");
    }

    // The second cluster will lose its part of this deletion, and the first will not.
    rows(&client, "DELETE FROM twice").await;
    let said = aged.salvage(1);
    let found = contents(&client, &tables).await;
    assert!(found[1..] == expected[1..], "{said}");
    assert!((200..400).contains(&found[0].len()), "{said}");
}

#[tokio::test]
async fn rows_that_have_got_a_key_or_drawn_numbers_come_back() {
    let tables = [("a", "k int PRIMARY KEY, n int"), ("b", "k int, n int"), ("c", "k int, n int")];
    let (aged, client) = Aged::with(&tables).await;
    let changes = "ALTER TABLE a ADD id serial; ALTER TABLE b ADD PRIMARY KEY (k);
        ALTER TABLE c DROP k, ADD id serial PRIMARY KEY";
    rows(&client, changes).await;
    let totals = "SELECT count(DISTINCT id), sum(k * n) FROM a; SELECT count(*), sum(k * n) FROM b;
        SELECT n, count(*) FROM c GROUP BY n ORDER BY n";
    let expected = rows(&client, totals).await;
    let said = aged.salvage(0);
    assert_eq!(rows(&client, totals).await, expected, "{said}");
}

#[tokio::test]
async fn a_salvage_revives_and_doubles_no_row_that_was_changed_around_a_rewrite() {
    let names = ["before", "after", "emptied", "truncated", "updated", "keyed"];
    let (aged, client) = Aged::with(&names.map(|name| (name, "k int, n int"))).await;
    for change in [
        "DELETE FROM before; ALTER TABLE before ALTER n TYPE bigint",
        "ALTER TABLE after ALTER n TYPE bigint; DELETE FROM after",
        "ALTER TABLE emptied ALTER n TYPE bigint",
        "TRUNCATE emptied",
        "TRUNCATE truncated; ALTER TABLE truncated ALTER n TYPE bigint",
        "UPDATE updated SET n = -1; UPDATE keyed SET k = -k",
        "ALTER TABLE updated SET DISTRIBUTED BY (k); ALTER TABLE keyed ADD PRIMARY KEY (k)",
    ] {
        rows(&client, change).await;
    }
    let said = aged.salvage(0);
    let wrong = "TABLE before; TABLE after; TABLE emptied; TABLE truncated;
        SELECT abs(k) FROM keyed GROUP BY 1 HAVING count(*) > 1";
    assert_eq!(rows(&client, wrong).await, [""; 0], "{said}");
    assert_eq!(rows(&client, "SELECT count(*) FROM updated").await, ["600"], "{said}");
    assert!(said.contains("public.keyed may lack rows"), "{said}");
}

#[tokio::test]
async fn rows_whose_keys_or_values_are_in_doubt_are_not_put_back() {
    let names = ["mixed", "coarser", "converted", "redefined"];
    let (aged, client) = Aged::with(&names.map(|name| (name, "k int PRIMARY KEY, n int"))).await;
    for change in [
        "UPDATE mixed SET n = n + 1",
        "ALTER TABLE mixed ALTER k TYPE text USING k || '-' || n",
        "ALTER TABLE coarser DROP CONSTRAINT coarser_pkey, ALTER k TYPE bigint USING k / 10",
        "ALTER TABLE converted ADD id serial; ALTER TABLE redefined ADD r float8 DEFAULT random()",
        "ALTER TABLE converted ALTER id TYPE bigint USING id * 100",
        "ALTER TABLE redefined ALTER r SET DEFAULT -1",
    ] {
        rows(&client, change).await;
    }
    let said = aged.salvage(0);
    assert_eq!(said.matches("may lack rows").count(), names.len(), "{said}");
}

#[tokio::test]
async fn rows_come_back_if_the_rewriting_transaction_updated_or_inserted_others() {
    let (keyed, keyless) = ("k int PRIMARY KEY, n int", "k int, n int");
    let tables = [("a", keyed), ("b", keyed), ("c", keyless), ("moved", keyed), ("one", keyed)];
    let (aged, client) = Aged::with(&tables).await;
    for change in [
        "ALTER TABLE a ALTER n TYPE bigint; UPDATE a SET n = 1",
        "UPDATE b SET n = 1; INSERT INTO b SELECT -k FROM b; ALTER TABLE b ALTER k TYPE bigint",
        "UPDATE c SET n = 1; ALTER TABLE c SET DISTRIBUTED BY (k); UPDATE c SET n = 2",
        "ALTER TABLE moved ALTER n TYPE bigint; UPDATE moved SET k = -k",
        "ALTER TABLE one ALTER n TYPE bigint; DELETE FROM one WHERE k IN (1, 2, 3, 4, 5, 6, 7, 8)",
    ] {
        rows(&client, change).await;
    }
    let said = aged.salvage(0);
    for table in ["a", "b", "c"] {
        let counts = format!("SELECT count(*), count(DISTINCT k) FROM {table} WHERE k > 0");
        assert_eq!(rows(&client, &counts).await, ["600 600"], "{table}: {said}");
    }
    let revived = "SELECT k FROM moved WHERE k > 0; SELECT k FROM one WHERE k <= 8";
    assert_eq!(rows(&client, revived).await, [""; 0], "{said}");
    assert_eq!(said.matches("may lack rows").count(), 2, "{said}");
}

#[tokio::test]
async fn a_table_has_each_row_once_after_a_salvage_or_is_said_to_lack_some() {
    let (keyed, keyless) = ("k int PRIMARY KEY, n int", "k int, n int");
    let tables = [
        ("unkeyed", keyed),
        ("twice", keyless),
        ("reloaded", keyless),
        ("reloaded_between", keyless),
        ("unlisted", keyed),
        ("renumbered", keyed),
    ];
    let (aged, client) = Aged::with(&tables).await;
    for change in [
        "ALTER TABLE unkeyed DROP CONSTRAINT unkeyed_pkey",
        "INSERT INTO unkeyed SELECT k, 100 FROM unkeyed",
        "ALTER TABLE unkeyed ALTER n TYPE bigint; ALTER TABLE twice ALTER n TYPE bigint",
        "ALTER TABLE twice SET DISTRIBUTED BY (k)",
        &format!("DELETE FROM reloaded; INSERT INTO reloaded {NUMBERS}"),
        "ALTER TABLE reloaded SET DISTRIBUTED BY (k)",
        "ALTER TABLE reloaded_between ALTER n TYPE bigint",
        &format!("DELETE FROM reloaded_between; INSERT INTO reloaded_between {NUMBERS}"),
        "ALTER TABLE reloaded_between SET DISTRIBUTED BY (k)",
        "ALTER TABLE unlisted ALTER n TYPE bigint; DELETE FROM unlisted WHERE k = 0 OR k > 599",
        "ALTER TABLE unlisted ALTER k TYPE text",
        "ALTER TABLE renumbered DROP CONSTRAINT renumbered_pkey",
        "UPDATE renumbered SET k = k + 1000",
        "ALTER TABLE renumbered SET DISTRIBUTED BY (n)",
    ] {
        rows(&client, change).await;
    }
    let said = aged.salvage(0);
    for (nth, (table, _)) in tables.into_iter().enumerate() {
        let counts =
            format!("SELECT count(*) - count(DISTINCT k::int % 1000) FROM {table} WHERE n < 7");
        assert_eq!(rows(&client, &counts).await, ["0"], "{table}: {said}");
        let count = format!("SELECT count(*) FROM {table} WHERE n < 7");
        let is_whole = rows(&client, &count).await == ["600"];
        let line = said.lines().find(|line| line.starts_with(&format!("public.{table} ")));
        let may_lack = line.is_some_and(|line| line.contains("may lack rows"));
        assert_eq!((is_whole, may_lack), (nth < 2, nth >= 2), "{table}: {said}");
    }
}

#[tokio::test]
async fn rows_come_back_after_backdated_rewrites_and_after_many() {
    let keyed = "k int PRIMARY KEY, n int";
    let tables = [("parent", keyed), ("child", keyed), ("wide", keyed), ("keyed", "k int, n int")];
    let (aged, client) = Aged::with(&tables).await;
    for change in [
        "ALTER TABLE child ADD FOREIGN KEY (k) REFERENCES parent",
        "ALTER TABLE parent ALTER k TYPE bigint",
        "ALTER TABLE child ALTER k TYPE bigint",
        "ALTER TABLE keyed ADD PRIMARY KEY (k)",
        "BEGIN; TABLE parent; ALTER TABLE keyed ALTER n TYPE bigint; COMMIT",
    ] {
        rows(&client, change).await;
    }
    for column in ["n", "k"].repeat(20) {
        rows(&client, &format!("ALTER TABLE wide SET ORDER BY ({column})")).await;
    }
    let expected = contents(&client, &tables[..3]).await;
    let said = aged.salvage(0);
    assert!(contents(&client, &tables[..3]).await == expected, "{said}");
    assert_eq!(rows(&client, "SELECT count(*) FROM keyed").await, ["600"], "{said}");
}

#[tokio::test]
async fn a_refill_runs_only_a_columns_first_default_and_as_the_owner() {
    let names = ["later", "within", "signed", "revoked"];
    let (aged, client) = Aged::with(&names.map(|name| (name, "k int PRIMARY KEY, n int"))).await;
    for change in [
        "CREATE ROLE ann; ALTER TABLE signed OWNER TO ann; ALTER TABLE revoked OWNER TO ann",
        "ALTER TABLE later ADD r float8 DEFAULT random()",
        "ALTER TABLE later ALTER r SET DEFAULT -1 - random()",
        "ALTER TABLE within ADD r float8 DEFAULT random();
         ALTER TABLE within ALTER r SET DEFAULT -1 - random()",
        "CREATE SEQUENCE invoice; GRANT USAGE ON invoice TO ann",
        "SET ROLE ann; ALTER TABLE revoked ADD id bigint DEFAULT nextval('invoice');
         ALTER TABLE signed ADD name text DEFAULT current_user || random(); RESET ROLE",
        "REVOKE USAGE ON invoice FROM ann",
    ] {
        rows(&client, change).await;
    }
    let said = aged.salvage(0);
    let wrong = "SELECT k FROM later WHERE r < 0; SELECT k FROM within WHERE r < 0";
    assert_eq!(rows(&client, wrong).await, [""; 0], "{said}");
    let signed = "SELECT count(*) FROM signed WHERE name LIKE 'ann%'";
    assert_eq!(rows(&client, signed).await, ["600"], "{said}");
    assert!(said.contains("permission denied for sequence invoice"), "{said}");
    assert_eq!(said.matches("may lack rows").count(), 3, "{said}");
}

#[tokio::test]
async fn a_new_default_for_a_column_that_the_copies_have_costs_no_row() {
    let (aged, client) = Aged::with(&[("t", "k int PRIMARY KEY, n int")]).await;
    rows(&client, "ALTER TABLE t ADD r float8 DEFAULT random()").await;
    aged.system.check();
    aged.copy_again(0);
    rows(&client, "ALTER TABLE t ALTER n TYPE bigint").await;
    rows(&client, "ALTER TABLE t ALTER r SET DEFAULT -random()").await;
    let said = aged.salvage(0);
    assert_eq!(rows(&client, "SELECT count(*) FROM t WHERE r >= 0").await, ["600"], "{said}");
}

#[tokio::test]
async fn a_copy_from_within_a_rewrite_is_not_taken_to_have_its_rows() {
    let (aged, client) = Aged::with(&[("t", "k int PRIMARY KEY, n int")]).await;
    rows(&client, "BEGIN; DELETE FROM t WHERE k = 1; ALTER TABLE t ALTER n TYPE bigint").await;
    aged.copy_again(0);
    rows(&client, "COMMIT").await;
    // A slice may not have logged that yet, and its copy would then still be current.
    rows(&client, &format!("CREATE TABLE later (k, n) AS {NUMBERS}")).await;
    let said = aged.salvage(0);
    assert!(said.contains("public.t may lack rows"), "{said}");
}

#[tokio::test]
async fn a_default_that_was_rolled_back_to_a_savepoint_costs_no_row() {
    let names = ["undone", "released", "earlier"];
    let (aged, client) = Aged::with(&names.map(|name| (name, "k int PRIMARY KEY, n int"))).await;
    for (table, steps) in names.into_iter().zip([
        "SAVEPOINT s; CHANGE; ROLLBACK TO s; CHANGE; ROLLBACK TO s",
        "SAVEPOINT s; CHANGE; RELEASE s",
        "CHANGE; SAVEPOINT s; ROLLBACK TO s",
    ]) {
        let change = format!("ALTER TABLE {table} ALTER r SET DEFAULT -1 - random()");
        let add = format!("ALTER TABLE {table} ADD r float8 DEFAULT random()");
        rows(&client, &format!("BEGIN; {add}; {}; COMMIT", steps.replace("CHANGE", &change))).await;
    }
    let said = aged.salvage(0);
    assert_eq!(rows(&client, "SELECT count(*) FROM undone WHERE r >= 0").await, ["600"], "{said}");
    let wrong = "SELECT k FROM released WHERE r < 0; SELECT k FROM earlier WHERE r < 0";
    assert_eq!(rows(&client, wrong).await, [""; 0], "{said}");
    assert_eq!(said.matches("may lack rows").count(), 2, "{said}");
}

#[tokio::test]
async fn rows_come_back_after_a_key_was_dropped_and_another_added_unless_they_changed_between() {
    // Each table's name, what is done while it has no key, and its new key.
    let cases = [
        ("wider", "", "k, n"),
        ("same", "", "k"),
        ("retyped", "ALTER TABLE retyped ALTER n TYPE bigint USING n * 10", "n, k"),
        ("renumbered", "UPDATE renumbered SET k = k + 1000", "k, n"),
        ("thinned", "DELETE FROM thinned WHERE n = 3", "k, n"),
        ("extended", "INSERT INTO extended SELECT k, -1 FROM extended", "k, n"),
        ("drawn", "ALTER TABLE drawn ADD id serial", "k, n"),
    ];
    let tables = cases.map(|(name, ..)| (name, "k int PRIMARY KEY, n int"));
    let (aged, client) = Aged::with(&tables).await;
    for (name, between, key) in cases {
        rows(&client, &format!("ALTER TABLE {name} DROP CONSTRAINT {name}_pkey")).await;
        rows(&client, between).await;
        rows(&client, &format!("ALTER TABLE {name} ADD PRIMARY KEY ({key})")).await;
    }
    let expected = contents(&client, &tables).await;
    let said = aged.salvage(0);
    assert!(contents(&client, &tables[..3]).await == expected[..3], "{said}");
    assert_eq!(said.matches("may lack rows").count(), 4, "{said}");
    let said = aged.salvage(1);
    for (found, expected) in contents(&client, &tables).await.iter().zip(&expected) {
        assert!(found.iter().all(|row| expected.contains(row)), "{said}");
    }
}
