//! A series of format 9. `tests/backups/make_series.py` says what it holds.

use serde_json::Value;
use sha2::{Digest, Sha256};

use super::*;
use crate::support::repository;

const ACCEPT: &str = "--accept-doubt";

fn old_series() -> PathBuf {
    repository().join("tests/backups/series")
}

#[tokio::test]
async fn it_is_in_doubt_and_is_restored_only_on_request_and_not_built_on() {
    assert!(fail(&mut without_system("--verify", &old_series())).contains(ACCEPT));
    let said = warnings_of(without_system("--verify", &old_series()).arg(ACCEPT)).concat();
    assert!(said.starts_with("backups 1 to 2 are in doubt"), "{said}");
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let time = fs::read_to_string(old_series().join("time")).unwrap();
    for options in [&[][..], &["--at", &time], &["--table", "t"]] {
        let complaint = fail(restore(&system, &old_series()).args(options));
        assert!(complaint.contains("in doubt") && complaint.contains(ACCEPT), "{complaint}");
    }
    assert_eq!(warnings_of(restore(&system, &old_series()).arg(ACCEPT)), [said]);
    assert_eq!(contents(&system.connect().await, "t").await, ["1 NULL 1", "2 NULL 2"]);

    // Its first backup is made to pass for one of this system's.
    succeed(&mut add(&system, &series));
    let first = |series: &Path| series.join("backups/000001.json");
    let read = |series| serde_json::from_slice::<Value>(&fs::read(first(series)).unwrap()).unwrap();
    let old_series = old_series();
    let mut old = read(&old_series);
    old["backup"]["system"] = read(series.path())["backup"]["system"].take();
    let digest = Sha256::digest(old["backup"].to_string());
    old["checksum"] = String::from_iter(digest.iter().map(|byte| format!("{byte:02x}"))).into();
    fs::write(first(series.path()), old.to_string()).unwrap();
    let said = warnings_of(&mut add(&system, &series)).concat();
    assert!(said.starts_with("a new chain begins") && said.contains("in doubt"), "{said}");
    let options = ["--table", "t", "--as", "copy"];
    assert_eq!(warnings_of(restore(&system, series.path()).args(options)), [""; 0]);
}

#[tokio::test]
async fn an_earlier_definition_takes_nothing_from_later_columns_or_refreshes() {
    let (new, series) = (System::start(&["--workers", "2"]), old_series());
    let (restored, time) = (new.connect().await, fs::read_to_string(series.join("time")).unwrap());
    let said = warnings_of(restore(&new, &series).args([ACCEPT, "--at", &time])).join("\n");
    for part in ["sequences and grants are those of", "a policy \"late\"", "a default for \"n\""] {
        assert!(said.contains(part), "{part}: {said}");
    }
    rows(&restored, "ALTER TABLE t ADD COLUMN secret int DEFAULT 42").await;
    assert_eq!(refusal(&restored, "SELECT * FROM shown").await.0, "42703");
    let granted = "SELECT count(*) FROM pg_class WHERE relname = 't' AND relacl::text LIKE '%ann%'";
    assert_eq!(rows(&restored, granted).await, ["0"]);
    assert_eq!(contents(&restored, "total").await, ["1"]);
    let dated = "SELECT rows_as_of FROM understudy.materialized_views";
    assert_eq!(rows(&restored, dated).await, ["NULL"]);

    succeed(restore(&new, &series).args([ACCEPT, "--at", &time, "--table", "t", "--as", "copy"]));
    assert_eq!(contents(&restored, "copy").await, ["1 NULL"]);
}
