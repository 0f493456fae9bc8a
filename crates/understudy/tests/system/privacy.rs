//! What the machine's other users can reach of the files that the program makes.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::support::{System, free_port, refusal, rows, succeed};

/// The entries of `directory` on which anybody but their owner has a permission.
fn open_entries(directory: &Path) -> Vec<PathBuf> {
    let entries = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    entries.filter(|path| path.metadata().unwrap().permissions().mode() & 0o077 != 0).collect()
}

/// Runs the program with a umask that closes nothing.
fn run(arguments: &[&str]) {
    let program = env!("CARGO_BIN_EXE_understudy");
    succeed(
        Command::new("sh").args(["-c", "umask 0; exec \"$0\" \"$@\"", program]).args(arguments),
    );
}

#[tokio::test]
async fn other_users_can_read_nothing_but_exports() {
    let system = System { directory: TempDir::new().unwrap(), port: free_port() };
    let (home, outside) = (system.directory.path(), TempDir::new().unwrap());
    let at = |name: &str| outside.path().join(name).to_str().unwrap().to_owned();
    let (dir, port) = (home.to_str().unwrap(), system.port.to_string());
    let files = format!("file_locations={}", at("export"));
    let up = ["up", "--detach", "--dir", dir, "--workers", "2", "--port", &port, "--set", &files];
    run(&up);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE card AS SELECT '4111' AS number").await;
    refusal(&client, "INSERT INTO missing VALUES ('4111')").await;
    fs::create_dir(at("export")).unwrap();
    rows(&client, &format!("COPY card TO '{}/' (FORMAT parquet)", at("export"))).await;
    run(&["backup", "--dir", dir, "--to", &at("backup")]);
    run(&["credentials", "--to", &at("credentials")]);
    let closed =
        [home.to_owned(), home.join("logs"), at("backup").into(), at("credentials").into()];
    assert_eq!(closed.iter().flat_map(|it| open_entries(it)).next(), None);
    assert!(!open_entries(Path::new(&at("export"))).is_empty());

    // What an earlier release left open is closed at the next start.
    succeed(&mut system.command("down"));
    succeed(Command::new("chmod").args(["-R", "go+rX", dir]));
    run(&up);
    assert_eq!(closed.iter().flat_map(|it| open_entries(it)).next(), None);

    // A group that has been given the logs gets the later ones too.
    succeed(&mut system.command("down"));
    let log = home.join("logs/worker-0.log");
    fs::remove_file(&log).unwrap();
    succeed(Command::new("chmod").args(["-R", "g+rX"]).arg(home.join("logs")));
    run(&up);
    assert_eq!(log.metadata().unwrap().permissions().mode() & 0o777, 0o640);
}
