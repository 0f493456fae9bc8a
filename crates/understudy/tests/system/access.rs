//! Credentials: who may connect, and how.

use std::process::Command;

use tempfile::TempDir;

use crate::roles::url_for;
use crate::support::{System, eventually, fail, succeed, understudy};

pub fn credentials() -> TempDir {
    let directory = TempDir::new().unwrap();
    succeed(
        understudy().args(["credentials", "--host", "127.0.0.1", "--to"]).arg(directory.path()),
    );
    directory
}

#[test]
fn with_credentials_clients_need_tls_and_the_password() {
    let made = credentials();
    let system = System::start(&["--workers", "2", "--credentials", made.path().to_str().unwrap()]);
    let password = std::fs::read_to_string(made.path().join("password")).unwrap();
    let psql = |url: &str, password: &str, mode: &str| {
        let mut psql = Command::new("psql");
        psql.args([url, "-Atwc", "SELECT 6 * 7"])
            .env("PGPASSWORD", password)
            .env("PGSSLMODE", mode);
        psql.env("PGSSLROOTCERT", made.path().join("authority.pem"));
        psql
    };
    assert_eq!(succeed(&mut psql(&system.url(), password.trim(), "verify-full")), "42\n");
    assert!(
        fail(&mut psql(&system.url(), "a guess", "require"))
            .contains("password authentication failed")
    );
    let stranger = system.url().replace("understudy@", "nobody@");
    assert!(
        fail(&mut psql(&stranger, password.trim(), "require"))
            .contains("password authentication failed")
    );
    assert!(fail(&mut psql(&system.url(), password.trim(), "disable")).contains("TLS"));
    let log = system.directory.path().join("logs/gateway-0.log");
    eventually("the refusals are logged", || {
        std::fs::read_to_string(&log).unwrap().matches("a login was refused").count() == 3
    });

    let create = ["-c", "CREATE USER ann PASSWORD 'own'; CREATE USER bob"];
    succeed(psql(&system.url(), password.trim(), "require").args(create));
    assert_eq!(succeed(&mut psql(&url_for(&system, "ann"), "own", "require")), "42\n");
    assert!(
        fail(&mut psql(&url_for(&system, "bob"), "own", "require"))
            .contains("authentication failed")
    );

    // With another authority's certificate, no node answers.
    let forged = credentials();
    for file in ["node.pem", "node.key"] {
        std::fs::copy(forged.path().join(file), made.path().join(file)).unwrap();
    }
    assert!(system.nodes().iter().all(|node| node["state"] == "down"));
}

#[test]
fn the_certificates_are_replaced_while_the_system_serves() {
    let (used, old, new) = (credentials(), TempDir::new().unwrap(), credentials());
    let copy = |from: &TempDir, to: &TempDir, files: &[&str]| {
        for file in files {
            std::fs::copy(from.path().join(file), to.path().join(file)).unwrap();
        }
    };
    copy(&used, &old, &["authority.pem"]);
    let system = System::start(&["--workers", "2", "--credentials", used.path().to_str().unwrap()]);
    let password = std::fs::read_to_string(used.path().join("password")).unwrap();
    let psql = |trusted: &TempDir, sql: &str| {
        let mut psql = Command::new("psql");
        psql.args([&system.url(), "-qAtwc", sql]).env("PGPASSWORD", password.trim());
        psql.env("PGSSLMODE", "verify-full")
            .env("PGSSLROOTCERT", trusted.path().join("authority.pem"));
        psql
    };
    let both = [&old, &new].map(|it| std::fs::read(it.path().join("authority.pem")).unwrap());
    std::fs::write(used.path().join("authority.pem"), both.concat()).unwrap();
    succeed(&mut psql(&used, "CREATE TABLE t AS SELECT generate_series(1, 100) n"));

    // Halfway through the copy, the nodes keep the earlier pair.
    copy(&new, &used, &["node.pem"]);
    succeed(&mut psql(&used, "INSERT INTO t SELECT -n FROM t"));
    copy(&new, &used, &["node.key", "gateway.pem", "gateway.key"]);
    assert!(system.nodes().iter().all(|node| node["state"] == "serving"));
    system.kill("worker-1");
    system.launch("worker-1");
    system.wait_until_serving();

    copy(&new, &used, &["authority.pem"]);
    succeed(system.command("restart").arg("--gateways"));
    assert_eq!(succeed(&mut psql(&new, "SELECT count(*) FROM t")), "200\n");
    assert!(fail(&mut psql(&old, "SELECT 1")).contains("certificate verify failed"));
    system.check();
}

#[test]
fn off_loopback_a_system_refuses_to_start_without_credentials() {
    let directory = TempDir::new().unwrap();
    let file = directory.path().join("exposed.toml");
    let machine = format!(
        "host = \"0.0.0.0\"\ndirectory = {:?}\ncouncils = 1\ngateways = 1\nworkers = 2",
        directory.path()
    );
    std::fs::write(&file, format!("name = \"exposed\"\n[[machine]]\n{machine}\n")).unwrap();
    let complaint =
        fail(understudy().args(["up", "--detach", "--machine", "0.0.0.0", "--topology"]).arg(file));
    assert!(complaint.contains("understudy credentials"), "{complaint}");
}
