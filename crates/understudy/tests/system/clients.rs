//! The tools that analysts use, driven for real. `scripts/test` installs them.

use std::process::Command;

use crate::support::{Postgres, System, fail, repository, succeed};

/// Runs a script from `tests/clients`, first on PostgreSQL to show that it expects the right things.
fn python(script: &str) {
    let (postgres, system) = (Postgres::start(), System::start(&["--workers", "4"]));
    for url in [postgres.database("clients"), system.url()] {
        let mut python = Command::new(repository().join("target/clients/bin/python"));
        succeed(python.arg(repository().join("tests/clients").join(script)).arg(url));
    }
}

fn psql(url: &str, commands: &[&str]) -> Command {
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
