//! A system that has a `backup.key` signs its backups, and trusts no others.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use super::{add, without_system};
use crate::access::credentials;
use crate::backup::{backup, restore};
use crate::support::{System, eventually, fail, succeed};

const KEYS: [&str; 2] =
    ["0123456789abcdef0123456789abcdef\n", "fedcba9876543210fedcba9876543210\n"];

#[test]
fn only_what_a_known_key_has_signed_is_restored_or_followed() {
    let sets = [(); 2].map(|()| credentials());
    let keys = sets.each_ref().map(|it| it.path().join("backup.key"));
    let [first, second] = sets
        .each_ref()
        .map(|it| System::start(&["--workers", "2", "--credentials", it.path().to_str().unwrap()]));
    let psql = |system: &System, set: &TempDir, sql: &str| {
        let password = fs::read_to_string(set.path().join("password")).unwrap();
        let mut psql = Command::new("psql");
        succeed(psql.args([&system.url(), "-qAtwc", sql]).env("PGPASSWORD", password.trim()))
    };
    let [unsigned, full, series] = [(); 3].map(|()| TempDir::new().unwrap());
    psql(&first, &sets[0], "CREATE TABLE t AS SELECT generate_series(1, 100) n");
    succeed(&mut backup(&first, unsigned.path()));
    succeed(&mut add(&first, &series));

    fs::write(&keys[0], "short").unwrap();
    assert!(fail(&mut backup(&first, full.path())).contains("32 bytes"));
    fs::write(&keys[0], KEYS[0]).unwrap();
    succeed(&mut backup(&first, full.path()));
    assert!(fail(&mut add(&first, &series)).contains("--new-chain"));
    succeed(add(&first, &series).arg("--new-chain"));
    succeed(without_system("--verify", full.path()).arg("--key").arg(&keys[0]));
    fail(without_system("--verify", unsigned.path()).arg("--key").arg(&keys[0]));
    fail(without_system("--verify", unsigned.path()).args(["--key", "no-such-file"]));

    fs::write(&keys[1], KEYS[1]).unwrap();
    assert!(fail(&mut restore(&second, unsigned.path())).contains("is not signed"));
    for signed in [&full, &series] {
        assert!(fail(&mut restore(&second, signed.path())).contains("not signed by a key"));
    }
    for accepted in [&unsigned, &series] {
        succeed(restore(&second, accepted.path()).arg("--accept-unsigned"));
        assert_eq!(psql(&second, &sets[1], "SELECT count(*) FROM t; DROP TABLE t"), "100\n");
    }

    // A signature does not pass from one manifest to another, whose checksum is right.
    let read = |it: &TempDir| {
        let bytes = fs::read(it.path().join("manifest.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&bytes).unwrap()
    };
    let mut forged = read(&unsigned);
    forged["signature"] = read(&full)["signature"].clone();
    fs::write(unsigned.path().join("manifest.json"), forged.to_string()).unwrap();
    fs::write(&keys[1], [KEYS[1], KEYS[0]].concat()).unwrap();
    assert!(fail(&mut restore(&second, unsigned.path())).contains("not signed by a key"));

    succeed(restore(&second, series.path()).arg("--follow"));
    psql(&first, &sets[0], "DELETE FROM t");
    fs::write(&keys[0], format!("another {}{}", KEYS[0], KEYS[0])).unwrap();
    succeed(&mut add(&first, &series));
    let problem = || second.status()["following_problem"].as_str().unwrap_or("").to_owned();
    eventually("the follower stops", || problem().contains("not signed by a key"));
    assert!(fail(&mut second.command("promote")).contains("not signed by a key"));
    assert_eq!(psql(&second, &sets[1], "SELECT count(*) FROM t"), "100\n");
    fs::copy(&keys[0], &keys[1]).unwrap();
    eventually("it goes on", || psql(&second, &sets[1], "SELECT count(*) FROM t") == "0\n");
}
