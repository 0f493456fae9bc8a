//! The tools that analysts use, driven for real. `scripts/test` installs them.

use std::path::PathBuf;
use std::process::Command;

use crate::support::{Postgres, System, fail, repository, succeed};

fn script(name: &str) -> PathBuf {
    repository().join("tests/clients").join(name)
}

/// Runs a client on PostgreSQL, to show that it expects the right things, and then on Understudy.
fn on_both<T>(client: impl Fn(&str) -> T) -> [T; 2] {
    let (postgres, system) = (Postgres::start(), System::start(&["--workers", "4"]));
    [client(&postgres.database("understudy")), client(&system.url())]
}

fn python(name: &str) -> [String; 2] {
    on_both(|url| {
        succeed(
            Command::new(repository().join("target/clients/bin/python")).arg(script(name)).arg(url),
        )
    })
}

pub fn psql(url: &str, commands: &[&str]) -> Command {
    let mut psql = Command::new("psql");
    psql.args([
        url,
        "--no-psqlrc",
        "--quiet",
        "--no-align",
        "--tuples-only",
        "--set=ON_ERROR_STOP=1",
        "--set=VERBOSITY=verbose",
    ]);
    psql.args(commands.iter().flat_map(|command| ["--command", command]));
    psql
}

#[test]
fn psycopg() {
    python("with_psycopg.py");
}

#[test]
fn a_nightly_job_with_a_procedure() {
    python("nightly_job.py");
}

#[test]
fn random_procedures_and_overloads_get_postgresqls_answers() {
    let (postgres, system) = (Postgres::start(), System::start(&["--workers", "4"]));
    let mut python = Command::new(repository().join("target/clients/bin/python"));
    python.arg(script("with_procedures.py")).args([postgres.database("understudy"), system.url()]);
    succeed(python.args(["69", "150"]));
}

#[test]
fn random_warehouse_sql_gets_duckdbs_answers() {
    let system = System::start(&["--workers", "4"]);
    let mut python = Command::new(repository().join("target/clients/bin/python"));
    succeed(python.arg(script("with_warehouse_sql.py")).args([&system.url(), "69", "400"]));
}

#[test]
fn sequences_of_messages() {
    python("with_messages.py");
}

#[test]
fn transactions_that_arrive_whole_get_postgresqls_answers() {
    let probes = [("UNDERSTUDY_LOG", "info,understudy_host::testing=debug".to_owned())];
    let (postgres, system) = (Postgres::start(), System::start_in(&probes, &["--workers", "4"]));
    let [theirs, ours] = [postgres.database("understudy"), system.url()].map(|url| {
        let mut python = Command::new(repository().join("target/clients/bin/python"));
        succeed(python.arg(script("with_pipelines.py")).args([&url, "25"]))
    });
    for (theirs, ours) in theirs.lines().zip(ours.lines()) {
        assert_eq!(ours, theirs);
    }
    assert_eq!(ours.lines().count(), theirs.lines().count());
    let errors = ["23505", "23514", "23502", "23503", "22003", "22P02", "42501", "55P03"];
    for answer in errors.into_iter().chain(["UPDATE 0", "INSERT 0 0"]) {
        assert!(ours.contains(&format!("'{answer}'")), "no statement gave {answer}");
    }
    let logs = std::fs::read_dir(system.directory.path().join("logs")).unwrap();
    let logs =
        String::from_iter(logs.map(|it| std::fs::read_to_string(it.unwrap().path()).unwrap()));
    for path in [
        "the statements of a text go together",
        "the statements of a pipeline go together",
        "held statements are run in turn",
        "one entry has the operations of several tables",
        "inserts share a lock call",
        "inserts share their checks",
        "statements are held past a Sync",
        "a held statement returns rows",
        "prepared behind held ones is taken back",
    ] {
        assert!(logs.contains(path), "it never happened that {path}");
    }
}

#[test]
fn every_byte_of_every_encoding() {
    let [theirs, ours] = python("with_encodings.py");
    assert_eq!(ours.lines().count(), 26 * 128);
    assert_eq!(Vec::from_iter(theirs.lines().zip(ours.lines()).filter(|it| it.0 != it.1)), []);
}

#[test]
fn asyncpg() {
    python("with_asyncpg.py");
}

#[test]
fn sqlalchemy_and_pandas() {
    python("with_sqlalchemy.py");
}

#[test]
fn adbc_and_polars() {
    python("with_adbc.py");
}

#[test]
fn the_steps_of_sling() {
    python("as_sling.py");
}

#[test]
fn pgcli() {
    python("with_pgcli.py");
}

/// From PostgreSQL to Understudy, on to another Understudy, and back to PostgreSQL.
#[test]
fn a_schema_and_its_rows_survive_pg_dump_in_both_directions() {
    const CHECKS: [&str; 6] = [
        "INSERT INTO shop.store (name) VALUES ('East') RETURNING id > 2, opened, details",
        "DELETE FROM shop.store WHERE name = 'East'",
        "SELECT nextval('invoice_number') > 1000, nextval('shop.sale_id_seq') > 2",
        "SELECT * FROM shop.sale, shop.large_sale, shop.takings, shop.total ORDER BY 1, 10, 12",
        "SELECT relname, relkind, relacl, obj_description(oid) FROM pg_class \
         WHERE relnamespace = 'shop'::regnamespace ORDER BY 1",
        "SELECT conname, contype FROM pg_constraint \
         WHERE connamespace = 'shop'::regnamespace ORDER BY 1",
    ];
    let postgres = Postgres::start();
    let systems = [(); 2].map(|()| System::start(&["--workers", "4"]));
    let (first, last) = (postgres.database("first"), postgres.database("last"));
    let urls = [first, systems[0].url(), systems[1].url(), last];
    for url in &urls[..3] {
        succeed(&mut psql(url, &["CREATE ROLE analyst"]));
    }
    succeed(psql(&urls[0], &[]).arg("--file").arg(script("ordinary_schema.sql")));
    let file = systems[0].directory.path().join("dump.sql");
    for pair in urls.windows(2) {
        let options = ["--no-table-access-method", &pair[0], "--file"];
        succeed(Command::new("pg_dump").args(options).arg(&file));
        succeed(psql(&pair[1], &[]).arg("--file").arg(&file));
    }
    let expected = succeed(&mut psql(&urls[0], &CHECKS));
    for url in &urls[1..] {
        assert_eq!(succeed(&mut psql(url, &CHECKS)), expected, "{url}");
    }
}

#[test]
fn a_dump_keeps_layouts_unless_it_is_for_postgresql() {
    let (postgres, [old, new]) = (Postgres::start(), [(); 2].map(|()| System::start(&[])));
    let tables = r#"
        CREATE TABLE sale (store_number int, "Receipt ""no""" int, day_of_the_sale date,
            PRIMARY KEY (store_number, "Receipt ""no"""))
            DISTRIBUTED BY (store_number, "Receipt ""no""") OVER 2 WORKERS PER (store_number)
            ORDER BY (day_of_the_sale);
        CREATE TABLE store (id int PRIMARY KEY);
        CREATE MATERIALIZED VIEW days ORDER BY (day) AS
            SELECT day_of_the_sale AS day FROM public.sale;
        INSERT INTO sale VALUES (1, 2, '2026-03-04')"#;
    succeed(&mut psql(&old.url(), &[tables]));
    let (file, other) = (old.directory.path().join("dump.sql"), postgres.database("other"));
    for (option, url) in [("--no-owner", new.url()), ("--no-table-access-method", other)] {
        succeed(Command::new("pg_dump").args([option, &old.url(), "--file"]).arg(&file));
        succeed(psql(&url, &[]).arg("--file").arg(&file));
        assert_eq!(succeed(&mut psql(&url, &["TABLE sale"])), "1|2|2026-03-04\n");
    }
    let shown = ["TABLE sale", "TABLE store", "MATERIALIZED VIEW days"];
    for show in shown.map(|what| format!("SHOW CREATE {what}")) {
        let [before, after] = [&old, &new].map(|it| succeed(&mut psql(&it.url(), &[&show])));
        assert_eq!(before, after);
    }
}

/// A dump empties the search path, and makes `early` and `earlier` before the table.
#[test]
fn a_dump_restores_the_views_whose_functions_have_bare_names() {
    const SETUP: &str = "CREATE SCHEMA app; SET search_path = app, public;
        CREATE TABLE price (id int, amount numeric(8,2), label varchar(9));
        INSERT INTO price VALUES (1, 2.50, 'x');
        CREATE FUNCTION public.twice(n numeric) RETURNS numeric LANGUAGE sql AS 'SELECT n * 2';
        CREATE FUNCTION cost(n int) RETURNS numeric
            LANGUAGE sql AS 'SELECT twice(amount) FROM price WHERE id = n';
        CREATE FUNCTION prices() RETURNS TABLE (amount numeric, label varchar)
            LANGUAGE sql AS 'SELECT amount, label FROM price';
        CREATE VIEW early AS SELECT cost(1), * FROM prices();
        CREATE VIEW earlier AS SELECT cost + 1 AS more FROM early;
        CREATE VIEW summed AS SELECT sum(cost(id)) FROM price";
    const CHECK: &str = "SET search_path = app, public; SELECT * FROM early, earlier, summed";
    let postgres = Postgres::start();
    let systems = [(); 2].map(|()| System::start(&["--workers", "2"]));
    let urls = [postgres.database("first"), systems[0].url(), systems[1].url()];
    succeed(&mut psql(&urls[0], &[SETUP]));
    let file = systems[0].directory.path().join("dump.sql");
    let copy = |from: &str, to: &str| {
        succeed(Command::new("pg_dump").args(["--no-table-access-method", from, "-f"]).arg(&file));
        succeed(psql(to, &[]).arg("--file").arg(&file));
        assert_eq!(succeed(&mut psql(to, &[CHECK])).trim(), "5.00|2.50|x|6.00|5.00");
    };
    copy(&urls[0], &urls[1]);
    let keep = "SET search_path = app, public; CREATE MATERIALIZED VIEW kept AS SELECT cost(1);
        CREATE MATERIALIZED VIEW again AS SELECT * FROM kept;
        CREATE VIEW top AS SELECT * FROM again";
    succeed(&mut psql(&urls[1], &[keep]));
    copy(&urls[1], &urls[2]);
    assert_eq!(succeed(&mut psql(&urls[2], &["TABLE app.top"])).trim(), "5.00");

    // No rows are ever computed from a function's signature alone.
    let fill = "CREATE MATERIALIZED VIEW unfilled AS SELECT app.cost(1)";
    let refusal = fail(&mut psql(&urls[2], &["SET check_function_bodies = off", fill]));
    assert!(refusal.contains("42P01"), "{refusal}");
}

/// A dump adds the primary keys after the rows.
#[test]
fn a_dump_restores_the_views_that_group_by_a_primary_key() {
    const SETUP: &str = "CREATE TABLE store (id int PRIMARY KEY, town varchar(9));
        INSERT INTO store VALUES (1, 'Ayr');
        CREATE VIEW busy AS SELECT id, town, count(*) FROM store GROUP BY id;
        CREATE VIEW busiest AS SELECT max(town) FROM busy;
        CREATE MATERIALIZED VIEW kept AS SELECT town FROM store GROUP BY id";
    let systems = [(); 2].map(|()| System::start(&["--workers", "2"]));
    let [from, to] = systems.each_ref().map(System::url);
    succeed(&mut psql(&from, &[SETUP]));
    let file = systems[0].directory.path().join("dump.sql");
    for options in [&[][..], &["--clean"]] {
        succeed(Command::new("pg_dump").args(options).args([&from, "-f"]).arg(&file));
        succeed(psql(&to, &[]).arg("--file").arg(&file));
        let rows = succeed(&mut psql(&to, &["SELECT * FROM busy, busiest, kept"]));
        assert_eq!(rows.trim(), "1|Ayr|1|Ayr|Ayr");
    }
}

#[test]
fn dbt() {
    python("with_dbt.py");
}

#[test]
fn dbt_beside_a_feed() {
    let system = System::start(&["--workers", "4"]);
    let mut python = Command::new(repository().join("target/clients/bin/python"));
    succeed(python.arg(script("with_dbt_beside_a_feed.py")).args([&system.url(), "2", "on"]));
}

#[test]
fn jdbc() {
    let driver = ["--class-path", "/usr/share/java/postgresql.jar"];
    on_both(|url| succeed(Command::new("java").args(driver).arg(script("WithJdbc.java")).arg(url)));
}

#[test]
fn pgbench() {
    on_both(|url| {
        succeed(Command::new("pgbench").args(["--initialize", "--quiet", url]));
        // The script whose sums can be checked goes first, since the next leaves tellers and
        // branches alone.
        for builtin in ["tpcb-like", "simple-update", "select-only"] {
            for protocol in ["simple", "extended", "prepared"] {
                let options =
                    ["--client=4", "--transactions=25", "--max-tries=1000", "--no-vacuum"];
                let report = succeed(
                    Command::new("pgbench")
                        .args(options)
                        .args(["-b", builtin, "-M", protocol, url]),
                );
                assert!(report.contains("actually processed: 100/100"), "{report}");
            }
            let agrees = |column, table| {
                format!(
                    "SELECT sum({column}) = (SELECT sum(delta) FROM pgbench_history) FROM \
                     pgbench_{table}"
                )
            };
            assert_eq!(succeed(&mut psql(url, &[&agrees("abalance", "accounts")])), "t\n");
            if builtin == "tpcb-like" {
                let others = [agrees("tbalance", "tellers"), agrees("bbalance", "branches")];
                assert_eq!(succeed(&mut psql(url, &[&others[0], &others[1]])), "t\nt\n");
            }
        }
        succeed(Command::new("pgbench").args(["--transactions=1", url]));
    });
}

#[test]
fn psql_describes_as_it_does_postgresql() {
    let options = ["--no-psqlrc", "--set=ON_ERROR_STOP=1", "--set=HIDE_TABLEAM=1", "--file"];
    let [expected, found] = on_both(|url| {
        succeed(Command::new("psql").args(options).arg(script("describe.psql")).arg(url))
    });
    assert!(found == expected, "PostgreSQL:\n{expected}\nUnderstudy:\n{found}");
}

#[test]
fn psql_lists_what_is_particular_to_understudy() {
    let system = System::start(&["--workers", "2"]);
    let shown = |command: &str| succeed(&mut psql(&system.url(), &[command]));
    shown("CREATE TABLE item (id int); CREATE VIEW low AS SELECT id FROM item WHERE id < 3");
    assert!(shown("\\l").starts_with("understudy|understudy|UTF8|C|C|"));
    assert_eq!(shown("\\dn"), "public|understudy\nunderstudy|understudy\n");
    assert!(shown("\\dt+ item").starts_with("public|item|table|understudy|permanent|segments|"));
    assert_eq!(
        shown("\\sv low"),
        "CREATE OR REPLACE VIEW public.low AS\n SELECT id FROM item WHERE id < 3\n"
    );
    for command in ["\\d+ low", "\\dn+", "\\l+", "\\du", "\\dp", "\\dx", "\\df", "\\d pg_class"] {
        shown(command);
    }
    // These list kinds of object of which there are none.
    for kind in "Ac Af Ap c d F Fd Fp Ft o O P P+ Pn+".split(' ') {
        assert_eq!(shown(&format!("\\d{kind}")), "", "{kind}");
    }
}

#[test]
fn psql_copies_files_and_shows_errors() {
    let system = System::start(&["--workers", "4"]);
    let (url, file) = (system.url(), system.directory.path().join("items.csv"));
    std::fs::write(&file, "id,name\n1,\"milk, whole\"\n2,\n").unwrap();
    let copy = format!("\\copy item FROM '{}' CSV HEADER", file.display());
    let script = [
        "CREATE TABLE item (id int PRIMARY KEY, name text)",
        &copy,
        "\\copy (SELECT * FROM item ORDER BY id) TO STDOUT CSV",
    ];
    assert_eq!(succeed(&mut psql(&url, &script)), "1,\"milk, whole\"\n2,\n");
    assert!(fail(&mut psql(&url, &[&copy])).contains("23505"));

    let on_the_server = system.directory.path().join("stolen.csv");
    fail(&mut psql(&url, &[&format!("COPY item TO '{}'", on_the_server.display())]));
    assert!(!on_the_server.exists());
}
