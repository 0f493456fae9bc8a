//! Where a table's rows are put, and how users see and change that.

use std::process::Command;

use tempfile::TempDir;

use crate::clients::psql;
use crate::support::{System, refusal, rows, succeed};

const SALES: &str =
    "CREATE TABLE sale (store int, receipt int, day int, PRIMARY KEY (store, receipt))
        DISTRIBUTED OVER 4 WORKERS PER (store) ORDER BY (day);
    INSERT INTO sale SELECT i % 20, i, i % 7 FROM generate_series(0, 3999) i";

#[tokio::test]
async fn a_store_needs_only_its_own_cluster() {
    let system = System::start(&["--workers", "12"]);
    let client = system.connect().await;
    rows(&client, SALES).await;
    let clusters = "SELECT DISTINCT cluster FROM understudy.workers
        JOIN understudy.locate('sale', 7, 7) ON worker = primary_worker";
    let home = rows(&client, clusters).await.remove(0);
    let others = format!("SELECT worker FROM understudy.workers WHERE cluster <> {home}");
    rows(&client, &others).await.iter().for_each(|worker| system.kill(worker));

    rows(&client, "INSERT INTO sale VALUES (7, 5000, 0), (7, 5001, 0), (7, 5002, 1)").await;
    rows(&client, "UPDATE sale SET day = 0 WHERE store = 7 AND day = 1").await;
    let joined =
        "SELECT count(*), count(DISTINCT a.day) FROM sale a JOIN sale b USING (store, receipt)
        WHERE store = 7";
    assert_eq!(rows(&client, joined).await, ["203 6"]);
    assert_eq!(refusal(&client, "SELECT count(*) FROM sale").await.0, "58000");
}

#[tokio::test]
async fn definitions_and_layouts_can_be_shown_dumped_and_restored_at_another_size() {
    let (old, new) = (System::start(&["--workers", "8"]), System::start(&["--workers", "3"]));
    let client = old.connect().await;
    let others = r#"CREATE TABLE "Refund" (
            id serial PRIMARY KEY, n bigint GENERATED ALWAYS AS IDENTITY (START WITH 5),
            at timestamptz(3) NOT NULL DEFAULT now(), "order" numeric(8,2) CHECK ("order" > 0),
            code text UNIQUE, store int, receipt int,
            FOREIGN KEY (store, receipt) REFERENCES sale ON DELETE CASCADE
        ) DISTRIBUTED OVER 1 WORKER;
        CREATE INDEX by_code ON "Refund" (lower(code)) WHERE n > 9;
        CREATE TABLE heap (store int, note text) DISTRIBUTED OVER 2 WORKERS PER (store);
        CREATE TABLE twin (LIKE sale INCLUDING ALL); CREATE TABLE plain (a int);
        CREATE MATERIALIZED VIEW days ORDER BY (day) AS SELECT day FROM sale;
        CREATE VIEW stores WITH (security_barrier) AS SELECT store FROM sale"#;
    rows(&client, &format!("{SALES}; {others}")).await;
    let shown = async |client| {
        let mut all = Vec::new();
        for name in ["sale", "\"Refund\"", "heap", "twin", "plain", "days", "stores"] {
            all.extend(rows(client, &format!("SHOW CREATE TABLE {name}")).await);
        }
        all
    };
    let expected = shown(&client).await;
    let layout = "DISTRIBUTED BY (store, receipt) OVER 4 WORKERS PER (store) ORDER BY (day)";
    let columns = "store integer NOT NULL,\n    receipt integer NOT NULL,\n    day integer";
    let key = "CONSTRAINT sale_pkey PRIMARY KEY (store, receipt)";
    assert_eq!(
        expected[0],
        format!("CREATE TABLE public.sale (\n    {columns},\n    {key}\n) {layout};")
    );
    assert!(expected[1].contains("id serial") && expected[1].contains("START WITH 5"));
    assert!(expected[3].contains(layout));
    let described = succeed(Command::new("psql").args(["-X", "-c", "\\d+ sale", &old.url()]));
    assert!(described.contains(layout), "{described}");

    let saved = TempDir::new().unwrap();
    succeed(old.command("backup").arg("--to").arg(saved.path()));
    succeed(new.command("restore").arg("--from").arg(saved.path()));
    let restored = new.connect().await;
    assert_eq!(shown(&restored).await, expected);
    let found = "SELECT (SELECT count(*) FROM sale WHERE store = 7), day FROM sale
        WHERE store = 7 AND receipt = 27";
    assert_eq!(rows(&restored, found).await, ["200 6"]);

    let drop = "DROP TABLE sale, \"Refund\", heap, twin, plain CASCADE";
    rows(&restored, &format!("{drop}; {}", expected.join("\n"))).await;
    assert_eq!(shown(&restored).await, expected);

    // This is how the dump of an earlier release has a table: with an option, and later its key.
    let dumped = format!(
        "{drop}; CREATE TABLE sale (store int, receipt int, day int) WITH (layout='{layout}');
        ALTER TABLE sale ADD PRIMARY KEY (store, receipt); SHOW CREATE TABLE sale"
    );
    assert_eq!(rows(&restored, &dumped).await, expected[..1]);
}

#[tokio::test]
async fn a_change_of_layout_blocks_no_reader_and_loses_no_write() {
    let system = System::start(&[]);
    let (owner, early, other) =
        (system.connect().await, system.connect().await, system.connect().await);
    rows(&owner, SALES).await;
    let count = "SELECT count(*) FROM sale WHERE store = 7";
    rows(&early, &format!("BEGIN; {count}")).await;
    rows(&owner, "BEGIN; ALTER TABLE sale SET DISTRIBUTED BY (receipt) ORDER BY (store)").await;
    assert_eq!(rows(&other, count).await, ["200"]);
    assert!(rows(&other, "SHOW CREATE TABLE sale").await[0].contains("PER (store)"));

    let commit = async {
        let watcher = system.connect().await;
        crate::support::until(&watcher, "SELECT count(*) FROM understudy.lock_waits", &["1"]).await;
        rows(&owner, "COMMIT").await
    };
    tokio::join!(rows(&other, "INSERT INTO sale VALUES (7, 5000, 0)"), commit);
    assert_eq!(rows(&early, count).await, ["200"]);
    assert_eq!(rows(&other, count).await, ["201"]);
    let shown = rows(&other, "SHOW CREATE TABLE sale").await;
    assert!(shown[0].ends_with("DISTRIBUTED BY (receipt) ORDER BY (store);"), "{shown:?}");
}

#[test]
fn a_badly_skewed_load_warns() {
    let system = System::start(&[]);
    let warns = |commands: &[&str]| {
        let output = psql(&system.url(), commands).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        assert!(output.status.success(), "{said}");
        said.contains("are badly skewed") && said.contains("of 40000 rows")
    };
    let rows =
        "SELECT CASE WHEN i % 4 = 0 THEN i ELSE 1 END AS a, i FROM generate_series(1, 40000) i";
    assert!(!warns(&[&format!("CREATE TABLE even AS {rows}")]));
    assert!(!warns(&[&format!("CREATE TABLE narrow DISTRIBUTED OVER 1 WORKER AS {rows}")]));
    assert!(warns(&[&format!("CREATE TABLE skewed DISTRIBUTED BY (a) AS {rows}")]));
    assert!(warns(&["INSERT INTO skewed SELECT * FROM even"]));
    assert!(warns(&["ALTER TABLE narrow SET DISTRIBUTED BY (a)"]));
    let file = system.directory.path().join("rows").display().to_string();
    assert!(warns(&[&format!("\\copy even TO '{file}'"), &format!("\\copy skewed FROM '{file}'")]));
    assert!(!warns(&["UPDATE narrow SET i = 0"]));
}
