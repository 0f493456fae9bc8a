//! The Debian package, and the alert rules in it.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use crate::operating::fetch;
use crate::support::{System, eventually, repository, succeed};

#[test]
fn the_alert_rules_name_only_metrics_that_exist() {
    let system = System::start(&["--workers", "2"]);
    let rules = fs::read_to_string(repository().join("packaging/alerts.yml")).unwrap();
    let words = rules.split(|it: char| !it.is_alphanumeric() && it != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("understudy_")));
    assert!(!names.is_empty());
    // Two of them appear only after a failure and a backup.
    Command::new("psql").args([&system.url(), "-c", "SELECT 1 / 0"]).output().unwrap();
    let backup = TempDir::new().unwrap();
    succeed(system.command("backup").arg("--to").arg(backup.path()));
    for name in names {
        let is_it = |line: &str| line.split(['{', ' ']).next() == Some(name);
        eventually(&format!("there is {name}"), || fetch(&system, "/metrics").lines().any(is_it));
    }
}

#[test]
fn the_package_has_the_program_where_its_service_runs_it() {
    // A small program that names its version in the same way stands in for this one.
    let (folder, program) = (TempDir::new().unwrap(), succeed(Command::new("which").arg("curl")));
    let mut script = Command::new(repository().join("scripts/package"));
    let package = succeed(script.arg(program.trim()).arg(folder.path()));
    let root = folder.path().join("root");
    succeed(Command::new("dpkg-deb").args(["--extract", package.trim()]).arg(&root));
    let unit = fs::read_to_string(root.join("usr/lib/systemd/system/understudy.service")).unwrap();
    let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/")).unwrap();
    let installed = root.join(command.split(' ').next().unwrap());
    assert!(fs::read(installed).unwrap() == fs::read(program.trim()).unwrap());
}
