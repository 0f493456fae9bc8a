//! The text shown for a view, a check, a default or an index defines the same thing again, and a
//! backup keeps its meaning. `tests/sql/stored_meaning.slt` covers the meaning itself.

use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

use crate::roles::url_for;
use crate::support::{System, connect, refusal, repository, rows, succeed};

const VIEWS: [&str; 9] = [
    r"SELECT id, note FROM event WHERE at >= '2024-01-01' AND note <> '\''''' -- the end",
    "SELECT * FROM event",
    "SELECT e::text FROM event e",
    "SELECT count(*), max(id) FROM event",
    "SELECT * FROM event NATURAL JOIN tag",
    "SELECT label FROM event, tag",
    "SELECT b FROM public.event AS e(a, b)",
    "WITH event AS (SELECT id + 1 AS id FROM event), happening AS (SELECT 0) SELECT id FROM event",
    "SELECT 'tag'::regclass::oid, - - 1 AS one, (SELECT count(*) FROM tag WHERE tag.id = 1)",
];

async fn contents(client: &Client, view: &str) -> Vec<String> {
    rows(client, &format!("SELECT row_to_json(v)::text FROM {view} v ORDER BY 1")).await
}

async fn definition(client: &Client, sql: &str) -> String {
    client.query_one(sql, &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn the_text_of_a_view_keeps_the_place_of_a_dropped_column() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let setup = "CREATE TABLE t (k int, a int, b int, c int); INSERT INTO t VALUES (1, 2, 3, 4);
        CREATE VIEW own AS SELECT y FROM t AS z (k, x, y);
        CREATE VIEW joined AS SELECT y FROM (t CROSS JOIN (SELECT 1) s) AS z (k, x, y);
        ALTER TABLE t DROP a";
    rows(&client, setup).await;
    for view in ["own", "joined"] {
        let shown = definition(&client, &format!("SELECT pg_get_viewdef('{view}')")).await;
        assert_eq!(rows(&client, &shown).await, ["3"], "{shown}");
    }
}

#[tokio::test]
async fn the_text_of_a_view_that_reads_history_or_groups_by_a_key_outlives_renames() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, a int, b int)").await;
    rows(&client, "INSERT INTO t VALUES (1, 2, 3)").await;
    let views = [
        "SELECT t.b FROM t FOR SYSTEM_TIME AS OF now()",
        "SELECT a + 1 FROM t FOR SYSTEM_TIME AS OF (now()) WHERE k = 1",
        "SELECT z.a + 1 FROM t FOR SYSTEM_TIME AS OF now() AS z",
        "SELECT a + count(*) FROM t GROUP BY k",
        "SELECT z.a + count(*) FROM t z GROUP BY z.k",
    ];
    for (number, query) in views.iter().enumerate() {
        rows(&client, &format!("CREATE VIEW v{number} AS {query}")).await;
    }
    let changes = "ALTER TABLE t RENAME a TO c; ALTER TABLE t ADD a int; ALTER TABLE t RENAME TO u";
    rows(&client, changes).await;
    for number in 0..views.len() {
        let shown = definition(&client, &format!("SELECT pg_get_viewdef('v{number}')")).await;
        assert_eq!(rows(&client, &shown).await, ["3"], "{shown}");
    }
}

#[tokio::test]
async fn the_text_of_a_view_that_groups_by_a_key_and_has_a_star_outlives_a_new_column() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, a int); CREATE TABLE u (k int, n int)").await;
    rows(&client, "INSERT INTO t VALUES (1, 2); INSERT INTO u VALUES (1, 3), (1, 4)").await;
    let views = [
        "SELECT t.a, sum(a * n) FROM t JOIN u USING (k) GROUP BY t.k",
        "SELECT t.*, sum(n) FROM t JOIN u USING (k) GROUP BY t.k",
        "SELECT sum(n), z.* FROM (u JOIN t z ON z.k = u.k) GROUP BY z.k",
        "SELECT *, count(*) FROM t GROUP BY k UNION ALL SELECT z.*, 0 FROM t z WHERE false",
        "SELECT * FROM (SELECT a, count(*) FROM t WHERE EXISTS (SELECT * FROM u) GROUP BY k) z",
        "SELECT * FROM t JOIN (SELECT k, sum(n) FROM u GROUP BY k) z USING (k)",
        "SELECT (SELECT to_json(t.*)::text), count(*) FROM t GROUP BY k, a",
        "SELECT t.a, count(*) FROM t NATURAL JOIN u GROUP BY t.k",
        "SELECT *, count(*) FROM t JOIN u USING (k) WHERE n = 3 GROUP BY t.k, n",
        "SELECT a, count(t), min(to_json(t)::text) FROM t GROUP BY k",
        "SELECT q, count(*) FROM t z (p, q) GROUP BY p",
        "SELECT count(t) a, count(u) b FROM t FULL JOIN u ON false",
        "SELECT * FROM t TABLESAMPLE BERNOULLI (100) JOIN ONLY u USING (k) WHERE n = 3",
        "SELECT * FROM (TABLE t) z",
        "SELECT (SELECT max(n) FROM u WHERE k = t.k) FROM t
            GROUP BY (SELECT max(n) FROM u WHERE k = t.k)",
    ];
    for (number, query) in views.iter().enumerate() {
        rows(&client, &format!("CREATE VIEW v{number} AS {query}")).await;
    }
    rows(&client, "ALTER TABLE t ADD n int DEFAULT 9; ALTER TABLE u ADD a int").await;
    for number in 0..views.len() {
        let shown = definition(&client, &format!("SELECT pg_get_viewdef('v{number}')")).await;
        let expected = rows(&client, &format!("SELECT * FROM v{number}")).await;
        assert_eq!(rows(&client, &shown).await, expected, "{shown}");
    }
    let keyless = "SELECT a FROM (SELECT k, a FROM t) z GROUP BY k";
    assert_eq!(refusal(&client, keyless).await.0, "42803");
}

#[tokio::test]
async fn the_text_of_a_view_calls_the_same_functions_under_any_path() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let setup = "CREATE FUNCTION round(x float8, places int) RETURNS numeric RETURN 7;
        CREATE FUNCTION rough(x float8) RETURNS numeric RETURN round(x, 1);
        CREATE VIEW v0 AS SELECT round(1.25, 1) a, round(1.25::float8, 1) b, round(1.25) c;
        CREATE VIEW v1 AS SELECT round(1.25, 1), rough(1);
        CREATE VIEW v2 AS SELECT upper('a'::varchar), n FROM round(1, 1) n;
        CREATE FUNCTION upper(word varchar) RETURNS text RETURN 'mine'";
    rows(&client, setup).await;
    for path in ["public", "''"] {
        for (view, expected) in [("v0", "1.3 7 1"), ("v1", "1.3 7"), ("v2", "A 7")] {
            rows(&client, &format!("SET search_path = {path}")).await;
            let shown = format!("SELECT pg_get_viewdef('public.{view}')");
            let shown = definition(&client, &shown).await;
            // A function's body goes by its caller's path.
            rows(&client, "SET search_path = public").await;
            assert_eq!(rows(&client, &format!("TABLE {view}")).await, [expected]);
            if path == "public" || view != "v2" {
                assert_eq!(rows(&client, &shown).await, [expected], "{shown}");
            }
        }
    }
}

#[tokio::test]
async fn the_text_of_a_function_outlives_renames() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let setup = "CREATE TABLE t AS SELECT 1 a, 2 b;
        CREATE FUNCTION f(n int) RETURNS int RETURN (SELECT a + n FROM t);
        ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME TO u";
    rows(&client, setup).await;
    let shown = definition(&client, "SELECT prosrc FROM pg_proc WHERE proname = 'f'").await;
    let copy = format!("CREATE FUNCTION g(n int) RETURNS int LANGUAGE sql AS $${shown}$$");
    rows(&client, &copy).await;
    assert_eq!(rows(&client, "SELECT f(10), g(10)").await, ["11 11"]);
}

#[tokio::test]
async fn the_text_of_a_view_that_begins_with_table_outlives_renames() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let setup = "CREATE TABLE t AS SELECT 1 a; CREATE VIEW v AS TABLE ONLY t LIMIT 1;
        ALTER TABLE t ADD b int; ALTER TABLE t RENAME TO u";
    rows(&client, setup).await;
    let shown = definition(&client, "SELECT pg_get_viewdef('v')").await;
    assert_eq!(rows(&client, &shown).await, ["1"], "{shown}");
}

#[tokio::test]
async fn the_text_of_a_view_gives_no_schema_to_an_alias() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let setup = "CREATE TABLE t (a int); CREATE VIEW v AS SELECT public.t.a FROM public.t;
        ALTER TABLE t RENAME TO u";
    rows(&client, setup).await;
    let shown = definition(&client, "SELECT pg_get_viewdef('v')").await;
    assert!(shown.contains("SELECT t.a FROM public.u AS t"), "{shown}");

    let setup = "CREATE SCHEMA s; CREATE TABLE s.u (a int);
        INSERT INTO public.u VALUES (1), (2); INSERT INTO s.u VALUES (2);
        CREATE VIEW w AS SELECT public.u.a FROM u
            WHERE NOT EXISTS (SELECT FROM s.u WHERE s.u.a = public.u.a);
        CREATE VIEW x AS SELECT u.a FROM u
            WHERE NOT EXISTS (SELECT FROM s.u WHERE u.a = public.u.a);
        ALTER TABLE public.u RENAME a TO b; ALTER TABLE s.u RENAME TO t";
    rows(&client, setup).await;
    for view in ["w", "x"] {
        let shown = definition(&client, &format!("SELECT pg_get_viewdef('{view}')")).await;
        assert_eq!(rows(&client, &shown).await, ["1"], "{shown}");
    }
}

#[tokio::test]
async fn the_text_of_a_view_tells_its_tables_from_their_namesakes() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let setup = "CREATE SCHEMA s; CREATE TABLE s.t AS SELECT generate_series(1, 3) k;
        CREATE TABLE t AS SELECT 2 k";
    rows(&client, setup).await;
    let queries = [
        "SELECT k AS t FROM s.t WHERE EXISTS (SELECT FROM t WHERE k = s.t.k)",
        "SELECT (SELECT max(g) FROM generate_series(1, t.k) g, s.t) AS t FROM t",
        "SELECT k AS t FROM s.t WHERE EXISTS (SELECT FROM (SELECT 2 k) t WHERE t.k = s.t.k)",
        "SELECT t::text FROM s.t WHERE EXISTS (SELECT to_json(t) FROM t WHERE (t).k = s.t.k)",
        "SELECT to_json(s.t.*)::text AS t FROM s.t, t WHERE public.t.k < s.t.k",
        "SELECT t.k AS t FROM t WHERE k > (SELECT count(s.t.k)
            FROM s.t FOR SYSTEM_TIME AS OF now() WHERE t.k > public.t.k)",
    ];
    let mut expected = Vec::new();
    for (number, query) in queries.iter().enumerate() {
        rows(&client, &format!("CREATE VIEW v{number} AS {query}")).await;
        expected.push(rows(&client, &format!("SELECT t FROM v{number} ORDER BY 1")).await);
    }
    for change in ["ALTER TABLE s.t RENAME TO u", "ALTER TABLE t RENAME k TO j"] {
        rows(&client, change).await;
        for (number, expected) in expected.iter().enumerate() {
            let shown = definition(&client, &format!("SELECT pg_get_viewdef('v{number}')")).await;
            let again = format!("SELECT t FROM ({}) v ORDER BY 1", shown.trim_end_matches(';'));
            assert_eq!(&rows(&client, &again).await, expected, "{shown}");
        }
    }
}

#[tokio::test]
async fn definitions_survive_a_dump_and_a_backup() {
    let (old, new) = (System::start(&["--workers", "2"]), System::start(&["--workers", "2"]));
    let client = old.connect().await;
    let setup = r"SET TimeZone = 'UTC'; CREATE SEQUENCE counter;
        CREATE TABLE tag (id int, label text);
        CREATE TABLE event (id int,
            at timestamptz CONSTRAINT recent CHECK (event.at > '2023-12-31' -- why
            ), note text DEFAULT nextval('counter') || '\''''');
        CREATE UNIQUE INDEX once ON event ((note || '\''''')) WHERE at >= '2024-01-01';
        INSERT INTO event VALUES (1, '2023-12-31 22:00', 'a'), (2, '2024-01-01 02:00', 'b');
        INSERT INTO tag VALUES (1, 'b'); CREATE VIEW v9 (one, two) AS SELECT 1, 1";
    rows(&client, setup).await;
    for (number, query) in VIEWS.iter().enumerate() {
        rows(&client, &format!("CREATE VIEW v{number} AS {query}")).await;
    }
    let changes = "ALTER TABLE event RENAME TO happening; CREATE TABLE event (id int);
        ALTER TABLE happening RENAME note TO \"exists\"; ALTER TABLE happening RENAME at TO note;
        ALTER TABLE happening ADD label text; CREATE SCHEMA other; ALTER TABLE tag SET SCHEMA other;
        ALTER SEQUENCE counter RENAME TO \"it's\"; SET TimeZone = 'Asia/Tokyo'";
    rows(&client, changes).await;

    let saved = TempDir::new().unwrap();
    succeed(old.command("backup").arg("--to").arg(saved.path()));
    succeed(new.command("restore").arg("--from").arg(saved.path()));
    let restored = new.connect().await;
    rows(&restored, "SET TimeZone = 'Asia/Tokyo'").await;
    assert_eq!(rows(&restored, "TABLE v0").await, ["2 b"]);

    for view in (0..=VIEWS.len()).map(|number| format!("v{number}")) {
        let shown = definition(&client, &format!("SELECT pg_get_viewdef('{view}')")).await;
        rows(&client, &format!("CREATE VIEW again_{view} AS {shown}")).await;
        let expected = contents(&client, &view).await;
        assert_eq!(contents(&client, &format!("again_{view}")).await, expected, "{shown}");
        assert_eq!(contents(&restored, &view).await, expected);
    }

    let check = "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'recent'";
    let default = "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef";
    let (check, default) = (definition(&client, check).await, definition(&client, default).await);
    let index = definition(&client, "SELECT pg_get_indexdef('once'::regclass)").await;
    let table = format!(
        "CREATE TABLE happening (note timestamptz {check}, \"exists\" text DEFAULT {default})"
    );
    rows(&client, &format!("DROP TABLE happening CASCADE; {table}; {index}")).await;
    let insert = |at| {
        format!(
            "INSERT INTO happening (note, \"exists\") VALUES ('{at}', 'same'), ('{at}', 'same')"
        )
    };
    for client in [&client, &restored] {
        assert_eq!(refusal(client, &insert("2023-12-30 22:00Z")).await.0, "23514");
        assert_eq!(refusal(client, &insert("2024-01-01 00:00Z")).await.0, "23505");
        rows(client, &insert("2023-12-31 22:00Z")).await;
        let defaulted =
            rows(client, "INSERT INTO happening DEFAULT VALUES RETURNING \"exists\"").await;
        assert_eq!(defaulted, [r"1\''"]);
    }
}

/// The backup was written before literals were fixed and hidden columns became unnameable. It holds
/// a table `note` with a serial, a check, a default, a partial index on an expression, a renamed
/// column and an index on its row id, and a view `recent` that `ann` may read.
#[tokio::test]
async fn a_backup_of_the_first_format_still_restores() {
    let system = System::start(&["--workers", "2"]);
    succeed(
        system
            .command("restore")
            .arg("--from")
            .arg(repository().join("tests/backups/first-format")),
    );
    let client = system.connect().await;
    assert_eq!(rows(&client, "INSERT INTO note DEFAULT VALUES RETURNING body").await, ["it's"]);
    assert_eq!(refusal(&client, "INSERT INTO note (body) VALUES ('B')").await.0, "23505");
    assert_eq!(refusal(&client, "INSERT INTO note VALUES (0)").await.0, "23514");
    assert_eq!(refusal(&client, "DROP SEQUENCE note_n_seq").await.0, "2BP01");
    assert_eq!(
        rows(&client, "SELECT count(*) FROM pg_indexes WHERE tablename = 'note'").await,
        ["2"]
    );
    let ann = connect(&url_for(&system, "ann")).await;
    assert_eq!(rows(&ann, "SELECT body FROM recent ORDER BY n").await, ["b", "it's"]);
}

/// `tests/backups/second-format.sql` says what the backup holds. A backup carries the catalog's
/// entries as they were encoded, so this fails if one of those encodings changes incompatibly.
#[tokio::test]
async fn a_backup_of_the_second_format_still_restores() {
    let system = System::start(&["--workers", "4"]);
    let backup = repository().join("tests/backups/second-format");
    succeed(system.command("restore").arg("--from").arg(backup));
    let client = system.connect().await;
    rows(&client, "SET TimeZone = 'UTC'").await;
    let answers: [(&str, &[&str]); _] = [
        (
            "SELECT * FROM sale ORDER BY id",
            &[
                "1 1 ann INV-100 1.50 2024-01-01 12:00:00+00 {1,2} 7 none",
                "2 2 bob INV-110 20.00 2024-01-01 12:00:00+00 {1,2} 7 none",
            ],
        ),
        (
            "TABLE every_type",
            &["t 1.5 NaN 1.230 \\x00ff 00000000-0000-0000-0000-000000000001 {\"a\" : 1} \
               {\"b\": [2]} 2024-02-29 12:34:56.789 infinity 1 mon 2 days 00:00:03 {x,NULL} 2"],
        ),
        ("SELECT * FROM all_sales ORDER BY name", &["north 1.50", "south 20.00"]),
        ("SELECT id, with_tax(price), with_tax(NULL) FROM sales_of('bob')", &["2 40.00 NULL"]),
        ("SELECT obj_description('sale'::regclass, 'pg_class')", &["One line each"]),
        ("SELECT tableowner FROM pg_tables WHERE tablename = 'every_type'", &["bob"]),
        ("SELECT rolconnlimit FROM pg_roles WHERE rolname = 'bob'", &["10"]),
        ("INSERT INTO shop.store (name, code) VALUES ('east', 'E') RETURNING id > 2", &["t"]),
        (
            "INSERT INTO sale (store, price, sold) VALUES (1, 3, '2024-01-02 00:00:00.7')
             RETURNING id > 2, seller, substr(invoice, 5)::int > 110, sold, tags, till, note",
            &["t understudy t 2024-01-02 00:00:01+00 {1,2} 7 later"],
        ),
        ("TABLE takings", &["21.50"]),
        ("DELETE FROM shop.store WHERE id = 2; SELECT store FROM every_type", &["NULL"]),
        ("REFRESH MATERIALIZED VIEW takings; TABLE takings", &["4.50"]),
    ];
    for (sql, expected) in answers {
        assert_eq!(rows(&client, sql).await, expected, "{sql}");
    }
    let layout = rows(&client, "SHOW CREATE TABLE sale").await.concat();
    assert!(layout.contains("OVER 2 WORKERS PER (store)"), "{layout}");
    for (sql, expected) in [
        ("INSERT INTO sale (store, id) VALUES (1, 1)", "23505"),
        ("INSERT INTO sale (store, invoice, price) VALUES (1, 'inv-100', 2)", "23505"),
        ("INSERT INTO sale (store, price) VALUES (1, 0)", "23514"),
        ("INSERT INTO sale (store) VALUES (99999)", "23503"),
        ("INSERT INTO sale (store, till) VALUES (1, NULL)", "23502"),
        ("INSERT INTO shop.store (name) VALUES ('west'), ('centre')", "23505"),
        ("INSERT INTO shop.store (name) VALUES ('far too long')", "22001"),
        ("INSERT INTO shop.store VALUES (9, 'west')", "428C9"),
        ("TABLE unfilled", "55000"),
        ("DROP VIEW all_sales", "2BP01"),
        ("DROP FUNCTION with_tax", "2BP01"),
        ("DROP SEQUENCE invoice_no", "2BP01"),
    ] {
        assert_eq!(refusal(&client, sql).await.0, expected, "{sql}");
    }

    let bob = connect(&url_for(&system, "bob")).await;
    assert_eq!(rows(&bob, "SHOW statement_timeout; SHOW lock_timeout").await, ["5min", "7min"]);
    rows(&bob, "SELECT nextval('invoice_no'); CREATE TABLE shop.scratch (n int)").await;
    assert_eq!(refusal(&bob, "TABLE own_sales").await.0, "42501");
    assert!(tokio_postgres::connect(&url_for(&system, "ann"), NoTls).await.is_err());
    let ann = connect(&url_for(&system, "ann:correct%20horse")).await;
    assert_eq!(rows(&ann, "TABLE own_sales").await, ["1 3.00"]);
    assert_eq!(rows(&ann, "SELECT count(*) FROM shop.store").await, ["2"]);
    assert_eq!(refusal(&ann, "TABLE all_sales").await.0, "42501");
}

#[tokio::test]
async fn the_text_of_a_view_of_a_joins_whole_row_shows_no_newer_column() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let grown = "CREATE TABLE a (k int); CREATE TABLE b (n int);
        INSERT INTO a VALUES (1); INSERT INTO b VALUES (2);
        CREATE VIEW v AS SELECT to_json(j)::text FROM (a JOIN b ON true) j;
        ALTER TABLE a ADD salary int DEFAULT 9";
    rows(&client, grown).await;
    let text = rows(&client, "SELECT pg_get_viewdef('v')").await.concat();
    assert_eq!(rows(&client, &format!("TABLE v; {text}")).await, [r#"{"k":1,"n":2}"#; 2]);
}
