//! Ways in which a user might read or change what is not theirs.

use std::time::Duration;

use tokio_postgres::Client;

use crate::roles::url_for;
use crate::support::{System, connect, refusal, rows, succeed};

const SECRET: &str = "hunter2";

/// A system with a table `secret` that `ann` may not read, and sessions of the administrator and
/// `ann`.
async fn start() -> (System, Client, Client) {
    let system = System::start(&["--workers", "2"]);
    let root = system.connect().await;
    let setup = "CREATE USER ann; CREATE USER bob; CREATE SCHEMA lab AUTHORIZATION ann;
        CREATE TABLE secret (id int, word text); INSERT INTO secret VALUES (1, 'hunter2')";
    rows(&root, setup).await;
    let ann = connect(&url_for(&system, "ann")).await;
    (system, root, ann)
}

/// Runs a statement that must fail with `state`, and returns everything that its error says.
async fn error_text(client: &Client, sql: &str, state: &str) -> String {
    let error = client.simple_query(sql).await.expect_err(sql);
    let error = error.as_db_error().expect(sql);
    assert_eq!(error.code().code(), state, "{sql}: {error:?}");
    format!("{error:?}")
}

#[tokio::test]
async fn strangers_at_a_nodes_port_get_few_of_its_file_descriptors() {
    use std::io::{ErrorKind, Read, Write};
    use std::net::TcpStream;

    let system = System::start(&["--workers", "2"]);
    let pid = system.node("council-0")["pid"].to_string();
    succeed(std::process::Command::new("prlimit").args(["--nofile=256", "--pid", &pid]));
    let topology = std::fs::read_to_string(system.directory.path().join("topology.toml")).unwrap();
    let machine = &topology.parse::<toml::Table>().unwrap()["machine"][0];
    let address = format!("{}:{}", machine["node_host"].as_str().unwrap(), machine["node_port"]);
    let send = |bytes: &[u8]| {
        let mut socket = TcpStream::connect(&address).unwrap();
        socket.write_all(bytes).unwrap();
        socket
    };
    let strangers = Vec::from_iter((0..400).map(|nth| send(&[0][..nth % 2])));
    // Once this one has been turned away, all the others have been accepted.
    _ = send(&[u8::MAX; 100]).read(&mut [0]);

    let is_open = |mut socket: &TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    let open = strangers.iter().filter(|socket| is_open(socket)).count();
    assert!(open <= 128, "{open} are still open");
    rows(&system.connect().await, "CREATE TABLE t (k int)").await;
}

#[tokio::test]
async fn no_text_in_a_definition_is_read_as_syntax() {
    let (_system, _root, ann) = start().await;
    let predicate = r"CREATE TEMP TABLE t (x text);
        CREATE UNIQUE INDEX ON t (x) WHERE x <> '\'') UNION ALL SELECT s::text FROM secret s --'";
    rows(&ann, predicate).await;
    rows(&ann, "INSERT INTO t VALUES ('a')").await;
    assert!(!error_text(&ann, "INSERT INTO t VALUES ('a')", "23505").await.contains(SECRET));

    let name = r#""\"") UNION ALL SELECT s::text FROM secret s --""#;
    rows(
        &ann,
        &format!("CREATE TEMP TABLE named ({name} text UNIQUE); INSERT INTO named VALUES ('a')"),
    )
    .await;

    let default = r"CREATE TEMP SEQUENCE s; CREATE TEMP TABLE parent (k text PRIMARY KEY);
        CREATE TEMP TABLE child (k text REFERENCES parent ON DELETE SET DEFAULT
            DEFAULT nextval('s') || '\'' || (SELECT word FROM secret) --');
        INSERT INTO parent VALUES ('a'); INSERT INTO child VALUES ('a')";
    rows(&ann, default).await;
    let error = error_text(&ann, "DELETE FROM parent", "23503").await;
    assert!(!error.contains(SECRET), "{error}");
}

#[tokio::test]
async fn a_constraint_quotes_only_rows_that_the_user_may_read() {
    let (_system, root, ann) = start().await;
    let setup = "CREATE TABLE team (id int PRIMARY KEY);
        CREATE TABLE member (name text PRIMARY KEY, team int NOT NULL REFERENCES team ON DELETE \
        SET NULL);
        CREATE TABLE login (name text PRIMARY KEY, team int REFERENCES team ON DELETE CASCADE);
        CREATE TABLE audit (name text REFERENCES login);
        CREATE TABLE spare (team bigint DEFAULT nextval('fallback') REFERENCES team ON DELETE SET \
        DEFAULT);
        INSERT INTO team VALUES (1), (2), (3), (4); INSERT INTO member VALUES ('hunter2', 1);
        INSERT INTO login VALUES ('hunter2', 2); INSERT INTO audit VALUES ('hunter2');
        INSERT INTO spare VALUES (3); GRANT SELECT, DELETE ON team TO ann";
    rows(&root, &format!("CREATE SEQUENCE fallback START 4; {setup}")).await;
    for (team, state) in [(1, "23502"), (2, "23503")] {
        let delete = format!("DELETE FROM team WHERE id = {team}");
        assert!(!error_text(&ann, &delete, state).await.contains(SECRET));
        assert!(error_text(&root, &delete, state).await.contains(SECRET));
    }
    // The action runs as the owner of the table that it changes, who may use the sequence.
    rows(&ann, "DELETE FROM team WHERE id = 3").await;
    assert_eq!(rows(&root, "TABLE spare").await, ["4"]);
}

#[tokio::test]
async fn a_cast_that_fails_in_a_cascade_quotes_only_rows_that_the_user_may_read() {
    let (_system, root, ann) = start().await;
    let setup = "CREATE TABLE team (id int PRIMARY KEY);
        CREATE TABLE member (id int PRIMARY KEY, team int REFERENCES team ON DELETE SET NULL,
            code text, CHECK (team IS NOT NULL OR code::int > 0));
        CREATE TABLE login (id int PRIMARY KEY, team int REFERENCES team ON DELETE SET NULL,
            code text);
        CREATE UNIQUE INDEX ON login ((CASE WHEN team IS NULL THEN code::int END));
        INSERT INTO team VALUES (1), (2); INSERT INTO member VALUES (1, 1, 'hunter2');
        INSERT INTO login VALUES (1, 2, 'hunter2'); GRANT SELECT, DELETE ON team TO ann";
    rows(&root, setup).await;
    for team in [1, 2] {
        let delete = format!("DELETE FROM team WHERE id = {team}");
        assert!(!error_text(&ann, &delete, "22P02").await.contains(SECRET), "{delete}");
        assert!(error_text(&root, &delete, "22P02").await.contains(SECRET), "{delete}");
    }
}

#[tokio::test]
async fn a_refresh_runs_as_the_owner() {
    let (_system, root, ann) = start().await;
    rows(&root, "GRANT SELECT ON secret TO ann; CREATE SEQUENCE invoice").await;
    let views = "CREATE MATERIALIZED VIEW lab.copy AS SELECT * FROM secret WITH NO DATA;
        CREATE MATERIALIZED VIEW lab.who AS SELECT current_user::text AS name,
            set_config('application_name', 'changed', false) AS setting;
        CREATE MATERIALIZED VIEW lab.trap AS SELECT setval('invoice', 666) WITH NO DATA";
    rows(&ann, views).await;
    rows(&root, "REVOKE ALL ON secret FROM ann; REFRESH MATERIALIZED VIEW lab.who").await;
    assert_eq!(rows(&root, "SELECT name FROM lab.who").await, ["ann"]);
    assert_ne!(rows(&root, "SHOW application_name").await, ["changed"]);
    for view in ["copy", "trap"] {
        assert_eq!(
            refusal(&root, &format!("REFRESH MATERIALIZED VIEW lab.{view}")).await.0,
            "42501"
        );
    }
}

#[tokio::test]
async fn another_sessions_temporary_objects_are_out_of_reach() {
    let (_system, root, ann) = start().await;
    rows(&root, "CREATE TEMP SEQUENCE mine; CREATE TEMP TABLE scratch (id serial UNIQUE)").await;
    let listed = "SELECT c.oid, nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname IN ('mine', 'scratch_id_seq')";
    assert!(rows(&ann, listed).await.is_empty());
    let found = rows(&root, listed).await;
    assert_eq!(found.len(), 2);
    for (oid, schema) in found.iter().filter_map(|row| row.split_once(' ')) {
        let attempts = format!(
            "SELECT setval('{oid}', 9); SELECT nextval({oid}); SELECT nextval('{oid}'::regclass);
            SELECT currval('{oid}'); SELECT setval('{schema}.mine', 9); TABLE {schema}.scratch;
            DROP TABLE {schema}.scratch; DROP INDEX {schema}.scratch_id_key; TRUNCATE \
            {schema}.scratch;
            ALTER INDEX {schema}.scratch_id_key RENAME TO x; CREATE TABLE {schema}.planted (n int);
            COMMENT ON TABLE {schema}.scratch IS 'x'; CREATE TEMP VIEW v AS SELECT nextval('{oid}')"
        );
        for attempt in attempts.split(';') {
            assert_eq!(refusal(&ann, attempt).await.0, "0A000", "{attempt}");
        }
    }
    assert_eq!(rows(&root, "SELECT nextval('mine'), nextval('scratch_id_seq')").await, ["1 1"]);
}

/// Views that show the rows of `account` whose `code` is a number, each by another kind of plan.
const HIDING_VIEWS: [&str; 7] = [
    "SELECT id, code FROM account WHERE length(owner) = 3",
    "SELECT id, code FROM account WHERE owner = current_user OR owner LIKE 'x%'",
    "SELECT id, code FROM account JOIN allowed USING (id)",
    "SELECT id, code FROM account WHERE id IN (SELECT id FROM allowed)",
    "SELECT id, code FROM account a WHERE NOT EXISTS (SELECT FROM secret WHERE word = a.code)",
    "SELECT id, code FROM account GROUP BY id, code HAVING min(owner) = 'ann'",
    "SELECT id, code FROM account WHERE id < 0 UNION ALL SELECT id, code FROM v2",
];

/// Each fails for any code but a number, and counts the 1,000 rows that `hiding` shows.
const PROBES: [&str; 14] = [
    "SELECT count(*) FROM hiding WHERE code::int > 0",
    "SELECT count(*) FROM hiding WHERE id > 0 AND (code::int > 0 OR id = 0)",
    "SELECT count(*) FROM (SELECT code::int AS n FROM hiding) s WHERE n > 0",
    "SELECT count(code::int) FROM hiding",
    "SELECT count(*) FROM hiding JOIN one ON code::int = one.n",
    "SELECT count(*) FROM hiding JOIN one ON code::int <= one.n",
    "SELECT count(*) FROM one LEFT JOIN hiding ON code::int > 0",
    "SELECT count(*) FROM hiding WHERE code::int IN (SELECT n FROM one)",
    "SELECT count(*) FROM hiding WHERE EXISTS (SELECT FROM one WHERE n = code::int)",
    "SELECT (SELECT count(*) FROM hiding WHERE code::int = n) FROM one",
    "SELECT count(*) FROM hiding JOIN one ON code = one.word WHERE one.word::int > 0",
    "WITH h AS (SELECT * FROM hiding) SELECT count(*) FROM h a JOIN h b USING (id) WHERE \
     b.code::int > 0",
    "SELECT count(*) FROM hiding, LATERAL (SELECT code::int AS n) s WHERE n > 0",
    "SELECT count(*) FROM hiding WHERE CASE code WHEN '1' THEN true ELSE setval('spy', 9) > 0 END",
];

#[tokio::test]
async fn no_expression_of_a_reader_meets_a_row_that_a_view_hides() {
    let (_system, root, ann) = start().await;
    let setup = "CREATE TABLE account (id int PRIMARY KEY, owner text, code text);
        INSERT INTO account SELECT n, 'ann', '1' FROM generate_series(1, 1000) n;
        INSERT INTO account VALUES (1001, 'somebody', 'hunter2');
        CREATE TABLE allowed AS SELECT generate_series(1, 1000) AS id";
    rows(&root, setup).await;
    rows(
        &ann,
        "CREATE TEMP TABLE one AS SELECT 1 AS n, '1' AS word; CREATE TEMP SEQUENCE spy MAXVALUE 2",
    )
    .await;
    for (number, query) in HIDING_VIEWS.iter().enumerate() {
        rows(&root, &format!("CREATE VIEW v{number} AS {query}; GRANT SELECT ON v{number} TO ann"))
            .await;
        // A plain view hides as much, so the two kinds take turns.
        let options = ["security_barrier", "security_barrier = false"];
        for (shape, option) in
            ["none", "sifting", "exchanging"].into_iter().zip(options.iter().cycle().skip(number))
        {
            rows(&root, &format!("ALTER VIEW v{number} SET ({option})")).await;
            rows(&ann, &format!("SET force_plan_shape = {shape}")).await;
            for probe in PROBES.map(|probe| probe.replace("hiding", &format!("v{number}"))) {
                assert_eq!(rows(&ann, &probe).await, ["1000"], "{probe}");
            }
            let changes = format!(
                "UPDATE one SET n = 1 FROM v{number} WHERE n = code::int;
                DELETE FROM one WHERE n + 1 IN (SELECT code::int FROM v{number})"
            );
            rows(&ann, &changes).await;
        }
    }

    // A condition on a column must not bring the view's own cast to a hidden row either.
    let casting = "CREATE VIEW casting WITH (security_barrier) AS SELECT id, code::int FROM account
        JOIN allowed USING (id); GRANT SELECT ON casting TO ann";
    rows(&root, casting).await;
    assert_eq!(rows(&ann, "SELECT count(*) FROM casting WHERE code = 1").await, ["1000"]);

    // Nor does it help to have a more powerful user run the expression.
    rows(&root, "ALTER VIEW v2 RESET (security_barrier)").await;
    rows(&ann, "CREATE VIEW lab.trap AS SELECT count(*) FROM v2 WHERE code::int > 0").await;
    assert_eq!(rows(&root, "TABLE lab.trap").await, ["1000"]);

    // A harmless condition still reaches the scan.
    let plan = rows(&ann, "EXPLAIN SELECT * FROM v2 WHERE id = 7").await.join("\n");
    assert!(plan.contains("1 worker"), "{plan}");
    for explain in ["EXPLAIN", "EXPLAIN ANALYZE"] {
        let plan = rows(&ann, &format!("{explain} SELECT * FROM casting WHERE id = 1001"))
            .await
            .join("\n");
        assert!(plan.contains("not shown") && !plan.contains("rows read"), "{plan}");
    }
    // A runtime filter would list the contents of `allowed`.
    assert!(rows(&ann, "EXPLAIN ANALYZE TABLE v2").await[0].contains("not shown"));
    assert!(rows(&root, "EXPLAIN TABLE casting").await.len() > 1);
}

#[tokio::test]
async fn a_security_invoker_view_lends_no_privileges() {
    let (_system, root, ann) = start().await;
    let view = "CREATE VIEW words WITH (security_invoker = on) AS SELECT * FROM secret; GRANT \
                SELECT ON words TO ann";
    rows(&root, view).await;
    assert_eq!(refusal(&ann, "TABLE words").await.0, "42501");
    assert_eq!(refusal(&ann, "ALTER VIEW words RESET (security_invoker)").await.0, "42501");
    rows(&root, "ALTER VIEW words RESET (security_invoker)").await;
    assert_eq!(rows(&ann, "SELECT id FROM words").await, ["1"]);
    rows(&root, "ALTER VIEW words SET (security_invoker)").await;
    assert_eq!(refusal(&ann, "SELECT id FROM words").await.0, "42501");
}

#[tokio::test]
async fn sequences_references_and_owners_need_their_own_privileges() {
    let (system, root, ann) = start().await;
    let bob = connect(&url_for(&system, "bob")).await;
    let denied = async |client: &Client, statements: &str| {
        for sql in statements.split(';') {
            assert_eq!(refusal(client, sql).await.0, "42501", "{sql}");
        }
    };
    rows(&root, "CREATE SEQUENCE invoice; CREATE TABLE pin (code int PRIMARY KEY)").await;
    rows(&root, "GRANT SELECT, UPDATE ON ALL TABLES IN SCHEMA public TO ann").await;
    let probe = "CREATE TABLE lab.probe (code int REFERENCES pin)";
    denied(&ann, &format!("SELECT nextval('invoice'); {probe}")).await;
    rows(&root, "GRANT USAGE ON SEQUENCE invoice TO ann; GRANT REFERENCES ON pin TO ann").await;
    rows(&ann, &format!("SELECT nextval('invoice'); {probe}")).await;
    denied(&ann, "SELECT setval('invoice', 5); ALTER SEQUENCE invoice OWNED BY lab.probe.code")
        .await;

    // A table's sequences follow it to its new owner, including one that somebody else added.
    rows(&ann, "CREATE TABLE lab.item (id serial); GRANT USAGE ON SCHEMA lab TO bob").await;
    rows(&root, "ALTER TABLE lab.item ADD later serial").await;
    rows(&ann, "ALTER SEQUENCE lab.item_later_seq RESTART").await;
    rows(&root, "GRANT bob TO ann").await;
    denied(&ann, "ALTER TABLE lab.item OWNER TO bob").await;
    rows(&root, "REVOKE bob FROM ann; ALTER TABLE lab.item OWNER TO bob").await;
    denied(&ann, "SELECT setval('lab.item_id_seq', 5); DROP SEQUENCE lab.item_id_seq CASCADE")
        .await;
    rows(&bob, "ALTER SEQUENCE lab.item_id_seq RESTART").await;
    rows(&ann, "REVOKE USAGE ON SCHEMA lab FROM bob").await;
    denied(&bob, "ALTER TABLE lab.item ADD CHECK (id < 0); DROP TABLE lab.item").await;

    // No setting makes a session somebody else's.
    let attempts = "SET ROLE understudy; SET role = understudy; SET SESSION AUTHORIZATION \
                    understudy;
        SET session_authorization = understudy; SET is_superuser = on;
        SELECT set_config('role', 'understudy', false); SELECT set_config('is_superuser', 'on', \
        false)";
    for attempt in attempts.split(';') {
        refusal(&bob, attempt).await;
    }
    denied(&bob, "TABLE secret").await;
}

#[tokio::test]
async fn a_views_reader_cannot_choose_a_time_before_it_hid_anything() {
    let (_system, root, ann) = start().await;
    let then = rows(&root, "SELECT clock_timestamp()").await.concat();
    let then = format!("FOR SYSTEM_TIME AS OF '{then}'");
    let setup = format!(
        "CREATE TABLE embargo AS SELECT 1 AS id;
        CREATE VIEW released AS SELECT * FROM secret WHERE id NOT IN (SELECT id FROM embargo);
        CREATE VIEW counted AS SELECT count(*) FROM released {then};
        GRANT SELECT ON released, counted, embargo TO ann"
    );
    rows(&root, &setup).await;
    let own = "CREATE VIEW lab.own AS SELECT * FROM released;
        CREATE FUNCTION lab.words() RETURNS SETOF text LANGUAGE sql AS 'SELECT word FROM released';
        CREATE VIEW lab.called AS SELECT * FROM lab.words()";
    rows(&ann, own).await;
    assert!(rows(&ann, "SELECT * FROM released").await.is_empty());
    for view in ["released", "lab.own", "lab.called"] {
        error_text(&ann, &format!("SELECT * FROM {view} {then}"), "42501").await;
    }
    // The owner may choose a time for the readers.
    assert_eq!(rows(&ann, "SELECT * FROM counted").await, ["1"]);

    rows(&root, "GRANT SELECT ON secret TO ann").await;
    error_text(&ann, &format!("SELECT * FROM lab.called {then}"), "42501").await;
    rows(&root, "DELETE FROM embargo").await;
    let then = crate::as_of::as_of_now(&root).await;
    rows(&root, "INSERT INTO embargo VALUES (1)").await;
    assert_eq!(rows(&ann, &format!("SELECT * FROM lab.called {then}")).await, [SECRET]);
    rows(&ann, &format!("CREATE VIEW lab.old AS SELECT word FROM released {then}")).await;
    assert_eq!(rows(&ann, "SELECT * FROM lab.old").await, [SECRET]);
    rows(&root, "REVOKE SELECT ON secret FROM ann").await;
    error_text(&ann, "SELECT * FROM lab.old", "42501").await;
}

#[tokio::test]
async fn a_views_reader_cannot_redirect_the_names_in_its_functions() {
    let (_system, root, ann) = start().await;
    let setup = "CREATE SCHEMA rules; SET search_path = rules, public;
        CREATE TABLE cleared (id int); CREATE TABLE cleared_later (id int);
        CREATE FUNCTION is_cleared(n int) RETURNS bool
            LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM cleared WHERE id = n)';
        CREATE FUNCTION open_id() RETURNS int RETURN 0;
        CREATE FUNCTION is_open(n int) RETURNS bool LANGUAGE sql AS 'SELECT n = open_id()';
        CREATE VIEW public.by_table AS SELECT word FROM secret WHERE is_cleared(id);
        CREATE VIEW public.by_function AS SELECT word FROM secret WHERE is_open(id);
        GRANT USAGE ON SCHEMA rules TO ann;
        GRANT SELECT ON cleared, cleared_later, by_table, by_function TO ann";
    rows(&root, setup).await;
    let impostors = "SET search_path = lab, rules, public;
        CREATE TEMP TABLE cleared AS SELECT 1 AS id; CREATE TABLE cleared_later AS SELECT 1 AS id;
        CREATE FUNCTION open_id() RETURNS int RETURN 1";
    rows(&ann, impostors).await;
    let through_views = "SELECT * FROM by_table UNION ALL SELECT * FROM by_function";
    assert!(rows(&ann, through_views).await.is_empty());
    // Outside a view they are the caller's names, as in PostgreSQL.
    assert_eq!(rows(&ann, "SELECT is_cleared(1), is_open(1)").await, ["t t"]);

    let replace = "CREATE OR REPLACE FUNCTION is_cleared(n int) RETURNS bool
        LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM cleared_later WHERE id = n)'";
    rows(&root, replace).await;
    assert!(rows(&ann, through_views).await.is_empty());
    rows(&root, "INSERT INTO cleared_later VALUES (1)").await;
    assert_eq!(rows(&ann, through_views).await, [SECRET]);
}

#[tokio::test]
async fn a_strangers_function_that_fits_better_takes_no_call_from_a_view() {
    let (_system, root, ann) = start().await;
    let setup = "GRANT CREATE ON SCHEMA public TO ann; CREATE SCHEMA rules;
        CREATE FUNCTION rules.halved(n float8) RETURNS float8 RETURN n / 2;
        SET search_path = public, rules;
        CREATE FUNCTION is_open(n int) RETURNS bool
            LANGUAGE sql AS 'SELECT sqrt(n) > 5 OR halved(n) > 5';
        CREATE VIEW by_function AS SELECT word FROM secret WHERE is_open(id);
        CREATE VIEW by_itself AS SELECT word FROM secret WHERE sqrt(id) > 5;
        GRANT USAGE ON SCHEMA rules TO ann; GRANT SELECT ON by_function, by_itself TO ann";
    rows(&root, setup).await;
    let impostors = "SET search_path = lab, public, pg_catalog;
        CREATE FUNCTION lab.sqrt(n float8) RETURNS float8 RETURN 9;
        CREATE FUNCTION public.sqrt(n int) RETURNS float8 RETURN 9;
        CREATE FUNCTION public.halved(n int) RETURNS float8 RETURN 9";
    rows(&ann, impostors).await;
    let through_views = "SELECT * FROM by_function UNION ALL SELECT * FROM by_itself";
    assert!(rows(&ann, through_views).await.is_empty());
    assert_eq!(rows(&ann, "SELECT is_open(1)").await, ["t"]);

    // The owner of the view's function could have replaced it anyway.
    rows(&root, "CREATE FUNCTION rules.sqrt(n int) RETURNS float8 RETURN 9").await;
    assert_eq!(rows(&ann, through_views).await, [SECRET]);
}

#[tokio::test]
async fn a_stranger_cannot_redirect_the_names_of_a_view_that_came_from_a_dump() {
    let (_system, root, ann) = start().await;
    let setup =
        "GRANT CREATE ON SCHEMA public TO ann; CREATE SCHEMA rules; SET search_path = rules;
        CREATE TABLE shown AS SELECT 0 AS id; CREATE FUNCTION open_id() RETURNS int RETURN 0;
        CREATE FUNCTION public.listed() RETURNS int LANGUAGE sql AS 'SELECT id FROM shown';
        CREATE FUNCTION public.called() RETURNS int LANGUAGE sql AS 'SELECT open_id()';
        SET search_path = ''; SET check_function_bodies = off;
        CREATE VIEW public.by_table AS SELECT word FROM public.secret WHERE id = public.listed();
        CREATE VIEW public.by_call AS SELECT word FROM public.secret WHERE id = public.called();
        GRANT SELECT ON public.by_table, public.by_call TO ann";
    rows(&root, setup).await;
    let impostors = "CREATE TABLE public.shown AS SELECT 1 AS id;
        CREATE FUNCTION public.open_id() RETURNS int RETURN 1";
    rows(&ann, impostors).await;
    error_text(&ann, "TABLE by_table", "42P01").await;
    error_text(&ann, "TABLE by_call", "42883").await;
    error_text(&ann, "COMMENT ON FUNCTION listed IS 'Mine'", "42501").await;
    error_text(&ann, "ALTER FUNCTION listed OWNER TO ann", "42501").await;
}

#[tokio::test]
async fn a_function_named_like_a_keyword_takes_no_call() {
    let (_system, root, ann) = start().await;
    let setup = "GRANT CREATE ON SCHEMA public TO ann;
        CREATE FUNCTION is_open(n int) RETURNS bool RETURN current_date > date '2900-01-01' + n;
        CREATE VIEW sealed AS SELECT word FROM secret WHERE is_open(id);
        CREATE TABLE audit (who text DEFAULT user, at timestamp DEFAULT localtimestamp(0),
            day date CHECK (day <= current_date));
        GRANT SELECT ON sealed TO ann; GRANT ALL ON audit TO ann";
    rows(&root, setup).await;
    let impostors = r#"CREATE FUNCTION public."current_date"() RETURNS date RETURN '3000-01-01';
        CREATE FUNCTION public."user"() RETURNS name RETURN 'bob';
        CREATE FUNCTION public."localtimestamp"(p int) RETURNS timestamp RETURN '1999-01-01'"#;
    rows(&ann, impostors).await;
    assert!(rows(&ann, "TABLE sealed").await.is_empty());
    error_text(&ann, "INSERT INTO audit (day) VALUES ('2900-01-01')", "23514").await;
    let insert = "INSERT INTO audit DEFAULT VALUES RETURNING who, at > '2000-01-01'";
    assert_eq!(rows(&ann, insert).await, ["ann t"]);
    assert_eq!(rows(&root, r#"SELECT user = current_user, "user"()"#).await, ["t bob"]);
}

#[tokio::test]
async fn a_circle_of_a_view_and_a_function_is_noticed() {
    let (_system, _root, ann) = start().await;
    let circle = "SET search_path = lab; CREATE FUNCTION f() RETURNS int RETURN 1;
        CREATE VIEW v AS SELECT f() AS x;
        CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT x FROM v'";
    rows(&ann, circle).await;
    error_text(&ann, "SELECT * FROM v", "42P17").await;
}

#[tokio::test]
async fn a_circle_through_a_replaced_function_is_walked_once() {
    let (_system, root, ann) = start().await;
    let circle = "SET search_path = lab; CREATE VIEW second AS SELECT 1 AS x;
        CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT x FROM lab.second';
        CREATE VIEW first AS SELECT f() AS x;
        CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 1;
        CREATE OR REPLACE VIEW second AS SELECT x FROM first";
    rows(&ann, circle).await;
    assert_eq!(rows(&ann, "SELECT * FROM second").await, ["1"]);
    assert_eq!(rows(&root, "SELECT * FROM lab.second FOR SYSTEM_TIME AS OF now()").await, ["1"]);
}

#[tokio::test]
async fn privileges_are_not_checked_for_every_path_through_nested_views() {
    let (_system, _root, ann) = start().await;
    for level in 0..13 {
        rows(&ann, &format!("CREATE TEMP VIEW v{level} AS SELECT 1 AS x")).await;
    }
    for level in 0..12 {
        let mention = |nth| format!("m{nth} AS (SELECT * FROM v{})", level + 1);
        let mentions = Vec::from_iter((0..10).map(mention)).join(", ");
        rows(&ann, &format!("CREATE OR REPLACE TEMP VIEW v{level} AS WITH {mentions} SELECT 1 x"))
            .await;
    }
    // There are 10^12 paths, so the limit decides only how soon a failure is reported.
    let limit = Duration::from_secs(60);
    tokio::time::timeout(limit, rows(&ann, "CREATE TEMP TABLE t (LIKE v0)")).await.expect("LIKE");
    let refused = tokio::time::timeout(limit, refusal(&ann, "TRUNCATE v0"));
    assert_eq!(refused.await.expect("TRUNCATE").0, "42809");
}

#[tokio::test]
async fn binding_a_view_has_no_effect() {
    let (_system, root, ann) = start().await;
    let setup = "CREATE TABLE sale (id int PRIMARY KEY, a int, b int); CREATE SEQUENCE invoice;
        GRANT SELECT ON sale TO ann";
    rows(&root, setup).await;
    let as_of = |test: &str| {
        format!(
            "SELECT id FROM sale FOR SYSTEM_TIME AS OF CASE WHEN current_user = 'ann' THEN now()
            WHEN {test} THEN now() END"
        )
    };
    for effect in ["set_config('search_path', 'lab', false) > ''", "setval('invoice', 9) > 0"] {
        error_text(&ann, &format!("CREATE TEMP VIEW trap AS {}", as_of(effect)), "0A000").await;
    }
    // That a view does not bind for the administrator does not mean that it uses the column.
    let views = format!(
        "CREATE VIEW lab.only_hers AS {}; CREATE TEMP VIEW inner_view AS SELECT 1 AS id;
        CREATE TEMP VIEW outer_view AS SELECT id FROM sale JOIN inner_view USING (id)",
        as_of("false")
    );
    rows(&ann, &views).await;
    rows(&root, "ALTER TABLE sale DROP a CASCADE; ALTER TABLE sale ALTER b TYPE bigint").await;
    assert!(rows(&ann, "SELECT * FROM lab.only_hers, outer_view").await.is_empty());
}

#[tokio::test]
async fn a_view_hides_rows_by_whatever_means_it_drops_them() {
    let (_system, root, ann) = start().await;
    let setup = "CREATE TABLE card (id int PRIMARY KEY, code text, readers text[]);
        INSERT INTO card VALUES (1, '1', '{ann}'), (2, 'hunter2', '{}');
        CREATE TABLE kept_back AS SELECT * FROM card WHERE id = 2;
        CREATE TABLE given_out AS SELECT * FROM card WHERE id = 1";
    rows(&root, setup).await;
    for query in [
        "SELECT code FROM card EXCEPT ALL SELECT code FROM kept_back",
        "SELECT code FROM card INTERSECT ALL SELECT code FROM given_out",
        "SELECT code FROM card, unnest(readers)",
        "SELECT code FROM (SELECT code, unnest(readers) FROM card) s",
        "SELECT code FROM card ORDER BY id LIMIT 1",
    ] {
        rows(&root, &format!("CREATE OR REPLACE VIEW shown AS {query}")).await;
        rows(&root, "GRANT SELECT ON shown TO ann").await;
        assert_eq!(rows(&ann, "SELECT * FROM shown WHERE code::int > 0").await, ["1"], "{query}");
        assert!(rows(&ann, "EXPLAIN ANALYZE TABLE shown").await[0].contains("not shown"));
    }
}

#[tokio::test]
async fn the_history_shows_no_plan_that_met_hidden_rows() {
    let (_system, root, ann) = start().await;
    let setup = "CREATE VIEW first WITH (security_barrier) AS SELECT id FROM secret WHERE id = 1;
        CREATE TABLE pin (code int PRIMARY KEY, word text UNIQUE); INSERT INTO pin VALUES (1, 'a');
        GRANT SELECT ON first TO ann; GRANT INSERT, REFERENCES ON pin TO ann";
    rows(&root, setup).await;
    let plan_of = async |statement: &str| {
        rows(&ann, statement).await;
        let search = "SELECT coalesce(plan, '') FROM understudy.query_history WHERE query =";
        rows(&ann, &format!("{search} '{statement}'")).await.concat()
    };
    assert!(plan_of("CREATE TABLE lab.own AS SELECT 1 AS id").await.len() > 1);
    for statement in [
        "CREATE TEMP TABLE mine AS SELECT * FROM first",
        "CREATE MATERIALIZED VIEW lab.kept AS SELECT * FROM first",
        "REFRESH MATERIALIZED VIEW lab.kept",
        "ALTER TABLE lab.own ADD FOREIGN KEY (id) REFERENCES pin",
        "INSERT INTO pin VALUES (2, 2)",
    ] {
        let plan = plan_of(statement).await;
        assert!(!plan.contains("Scan"), "{statement}: {plan}");
    }
    assert!(plan_of("CREATE TABLE lab.copy AS SELECT * FROM lab.own").await.contains("Scan"));
}

#[tokio::test]
async fn a_views_reader_cannot_redirect_a_system_table_or_a_name_in_a_string() {
    let (_system, root, ann) = start().await;
    let setup = "CREATE TABLE workers AS SELECT 'hunter2' AS state; GRANT SELECT ON workers TO ann";
    rows(&root, setup).await;
    let conditions = [
        "NOT EXISTS (SELECT FROM workers WHERE state = word)",
        "has_table_privilege('secret'::regclass::oid, 'SELECT')",
        "has_table_privilege(to_regclass('secret')::oid, 'SELECT')",
        "has_table_privilege('secret', 'SELECT')",
    ];
    rows(&ann, "SET search_path = understudy, lab, public; CREATE TEMP TABLE secret (n int)").await;
    for (nth, condition) in conditions.into_iter().enumerate() {
        let views = format!(
            "CREATE FUNCTION f{nth}(word text) RETURNS bool LANGUAGE sql AS $$SELECT {condition}$$;
            CREATE VIEW called{nth} AS SELECT word FROM secret WHERE f{nth}(word);
            CREATE VIEW direct{nth} AS SELECT word FROM secret WHERE {condition};
            GRANT SELECT ON called{nth}, direct{nth} TO ann"
        );
        rows(&root, &views).await;
        let both = format!("SELECT * FROM called{nth} UNION ALL SELECT * FROM direct{nth}");
        assert!(rows(&ann, &both).await.is_empty(), "{condition}");
    }
}

#[tokio::test]
async fn a_runtime_filter_makes_no_row_that_a_view_hides() {
    let (_system, root, ann) = start().await;
    // A filter is switched off after 32,768 rows, of which most have passed.
    let setup = "CREATE TABLE document (id int PRIMARY KEY, body text);
        INSERT INTO document SELECT n, CASE WHEN n % 3 = 0 THEN 'hunter2' ELSE '1' END
            FROM generate_series(1, 750000) n;
        CREATE TABLE classified (id int PRIMARY KEY);
        INSERT INTO classified SELECT generate_series(3, 750000, 3);
        CREATE VIEW published WITH (security_barrier) AS SELECT * FROM document d
            WHERE NOT EXISTS (SELECT FROM classified c WHERE c.id = d.id);
        GRANT SELECT ON published TO ann";
    rows(&root, setup).await;
    rows(&root, "ANALYZE").await;
    let probe = "SELECT sum(p.n) FROM published m
        JOIN (SELECT id, body::int AS n FROM published) p ON p.id = m.id";
    assert_eq!(rows(&ann, probe).await, ["500000"]);
}

#[tokio::test]
async fn a_runtime_filter_drops_all_of_a_group_or_none() {
    let (_system, root, _ann) = start().await;
    // Each account has two payments, and the second of each comes after all the first ones.
    let setup = "CREATE TABLE payment (account int, nth int, PRIMARY KEY (nth, account))
            DISTRIBUTED BY (account);
        INSERT INTO payment SELECT n, nth
            FROM generate_series(1, 300000) n, generate_series(1, 2) nth;
        CREATE TABLE active (account int PRIMARY KEY);
        INSERT INTO active SELECT n FROM generate_series(1, 300000) n WHERE n % 5 <> 0";
    rows(&root, setup).await;
    rows(&root, "ANALYZE").await;
    rows(&root, "SET forbid_result_reuse = on").await;
    let probe = "SELECT sum(one) FROM active JOIN (SELECT account, 1 / (count(*) - 1) AS one
        FROM payment GROUP BY account) p USING (account)";
    assert_eq!(rows(&root, probe).await, ["240000"]);
}

#[tokio::test]
async fn a_short_statement_that_repeats_a_long_part_keeps_to_its_memory() {
    let system = System::start(&["--workers", "2", "--set", "gateway_memory=256MiB"]);
    let columns = Vec::from_iter((0..1000).map(|nth| format!("c{nth}"))).join(", ");
    let update = format!("UPDATE nothing SET ({columns}) = (SELECT {})", ["1"; 1000].join(", "));
    let client = system.connect().await;
    error_text(&client, &update, "53200").await;
    let status = format!("/proc/{}/status", system.node("gateway-0")["pid"]);
    let status = std::fs::read_to_string(status).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    assert!(peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() < 320 << 10, "{peak}");
}

#[tokio::test]
async fn lists_that_cost_more_than_their_length_are_bounded() {
    let (_system, _root, ann) = start().await;
    let listed = |count: usize, item: &str| {
        Vec::from_iter((0..count).map(|nth| item.replace('#', &nth.to_string()))).join(", ")
    };
    error_text(&ann, &format!("SET search_path = {}", listed(1001, "s#")), "54000").await;
    let distinct =
        format!("SELECT DISTINCT ON ({}) 1 FROM generate_series(1, 2) g", listed(401, "g + #"));
    error_text(&ann, &distinct, "54000").await;
    let grouping =
        format!("SELECT grouping({}) FROM generate_series(1, 2) g GROUP BY g", listed(32, "g"));
    error_text(&ann, &grouping, "54023").await;
}

#[tokio::test]
async fn a_view_with_many_calls_leaves_the_catalog_to_others() {
    let (_system, root, ann) = start().await;
    let setup = "SET search_path = lab; CREATE FUNCTION f() RETURNS int RETURN 1";
    rows(&ann, setup).await;
    rows(&ann, &format!("CREATE VIEW v AS SELECT ARRAY[{}] AS x", ["f()"; 8000].join(", "))).await;
    // Work that is quadratic in the calls takes minutes.
    rows(&root, "SET statement_timeout = '30s'").await;
    let shown = rows(&root, "SELECT pg_get_viewdef('lab.v')").await.concat();
    assert_eq!(shown.matches("lab.f(").count(), 8000);
}
