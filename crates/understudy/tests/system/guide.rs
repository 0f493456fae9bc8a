//! Runs every command in `docs/guide.md`, and expects the output that it shows.

use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::support::{free_port, give_back, repository, succeed, understudy};

/// The guide's blocks as one script. Each leaves its output in a file, for a `text` block to check.
fn script_of(guide: &str) -> String {
    let block = |block: &str| match block.split_once('\n').unwrap() {
        ("sh", commands) => format!("{{\n{commands}}} > output\n"),
        ("sql", sql) => format!("psql -X -v ON_ERROR_STOP=1 > output <<'END'\n{sql}END\n"),
        ("text", line) => format!("grep -xF '{}' output || ! cat output\n", line.trim_end()),
        (language, _) => panic!("a block of {language} would not be run"),
    };
    let blocks = guide.split("```").skip(1).step_by(2);
    blocks.map(|text| block(text) + "test $? = 0\n").collect()
}

#[test]
fn every_command_of_the_guide_works() {
    let (directory, port) = (TempDir::new().unwrap(), free_port());
    let guide = std::fs::read_to_string(repository().join("docs/guide.md")).unwrap();
    let script = script_of(&guide.replace("5439", &port.to_string()));
    let programs = Path::new(understudy().get_program()).parent().unwrap().to_owned();
    succeed(
        Command::new("bash")
            .args(["-exc", &format!("trap 'understudy down --dir shop || true' EXIT\n{script}")])
            .env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()))
            .current_dir(&directory),
    );
    give_back(port);
}
