//! Loads and exports, and files that are larger than they seem.

use tokio_postgres::Client;

use super::{list, start, start_with};
use crate::support::{System, refusal, rows, succeed};

#[tokio::test]
async fn an_export_keeps_to_the_memory_however_its_rows_grow() {
    let (system, client, _folder, path) = start_with_files().await;
    let null = "n".repeat(400_000);
    for (value, options) in
        [("id::text::char(400000)", String::new()), ("NULL", format!(", NULL '{null}'"))]
    {
        let query = format!("SELECT {value} FROM generate_series(1, 1000) id");
        let sql = format!("COPY ({query}) TO '{path}/out.zst' (FORMAT text{options})");
        assert_eq!(client.execute(&sql, &[]).await.unwrap(), 1000);
        system.assert_within_memory(&sql);
    }
    let nulls = list(1000, |_| "NULL".to_owned());
    let sql = format!("COPY (SELECT {nulls}) TO '{path}/out.zst' (NULL '{null}')");
    assert_eq!(refusal(&client, &sql).await.0, "53200");
    system.assert_within_memory(&sql);
}

#[tokio::test]
async fn a_manifest_that_has_grown_huge_is_not_read_whole() {
    let (system, _client) = start().await;
    let saved = tempfile::TempDir::new().unwrap();
    std::fs::File::create(saved.path().join("manifest.json")).unwrap().set_len(500 << 20).unwrap();
    let mut restore = crate::support::understudy();
    restore
        .arg("restore")
        .arg("--dir")
        .arg(system.directory.path())
        .arg("--from")
        .arg(saved.path());
    let complaint = crate::support::fail(&mut restore);
    assert!(complaint.contains("manifest.json is unreadable"), "{complaint}");
    system.assert_within_memory("a restore");
}

#[tokio::test]
async fn a_file_that_lies_in_thousands_of_folders_is_not_sought() {
    let (system, client, _folder, path) = start_with_files().await;
    for (folders, direction) in [(4000, "FROM"), (200, "TO")] {
        let sql = format!("COPY t {direction} '{path}/{}'", "a/".repeat(folders));
        assert_eq!(refusal(&client, &sql).await.0, "42501");
        system.assert_within_memory(&sql);
    }
}

/// A system that may use one folder, which holds the files of `make_hostile_files.py`.
async fn start_with_files() -> (System, Client, tempfile::TempDir, String) {
    let folder = tempfile::TempDir::new().unwrap();
    let path = folder.path().to_str().unwrap().to_owned();
    let script = crate::support::repository().join("tests/clients/make_hostile_files.py");
    succeed(crate::files::python().arg(script).arg(&path));
    let (system, client) = start_with(&["--set", &format!("file_locations={path}")]).await;
    (system, client, folder, path)
}

#[tokio::test]
async fn a_parquet_file_that_claims_too_much_fails_only_its_load() {
    let (system, client, _folder, path) = start_with_files().await;
    // The gateway reads the files for a table that needs a sequence.
    rows(&client, "CREATE TABLE plain (a text); CREATE TABLE numbered (a text, n serial)").await;
    rows(&client, &format!("COPY plain FROM '{path}/sound.parquet'")).await;
    for state in ["22P04", "53200"] {
        for file in std::fs::read_dir(format!("{path}/{state}")).unwrap() {
            let file = file.unwrap().path().to_str().unwrap().to_owned();
            for table in ["plain", "numbered"] {
                let (found, message) =
                    refusal(&client, &format!("COPY {table} (a) FROM '{file}'")).await;
                assert!(found == state && message.contains(&file), "{file}: {found} {message}");
            }
            system.assert_within_memory(&file);
        }
    }
    assert_eq!(rows(&client, "SELECT a FROM plain UNION ALL SELECT a FROM numbered").await, ["x"]);
}

#[tokio::test]
async fn a_load_that_repeats_a_long_value_goes_a_few_rows_at_a_time() {
    let (system, client, _folder, path) = start_with_files().await;
    let long = "x".repeat(100_000);
    for (column, source) in [
        ("text".to_owned(), "(a) FROM 'DIR/dictionary.parquet'"),
        ("text".to_owned(), "(a) FROM 'DIR/uneven.parquet'"),
        (format!("text DEFAULT '{long}'"), "(n) FROM 'DIR/ones.txt'"),
    ] {
        let source = source.replace("DIR", &path);
        rows(&client, &format!("CREATE TABLE wide (n int, a {column})")).await;
        rows(&client, &format!("COPY wide {source}")).await;
        system.assert_within_memory(&source);
        rows(&client, "DROP TABLE wide").await;
    }
}

#[tokio::test]
async fn a_load_waits_for_the_memory_that_its_other_tasks_have() {
    let (_system, client, _folder, path) = start_with_files().await;
    // Each file is a task, whose first row needs over a third of a worker for its check.
    let note = "x".repeat(999);
    for file in 0..4 {
        let others =
            String::from_iter((1..5000).map(|row| format!("{}\t{note}\n", row * 4 + file)));
        std::fs::write(format!("{path}/part{file}"), format!("{file}\tx{note}\n{others}")).unwrap();
    }
    let check = "CASE WHEN length(v) < 1000 THEN true ELSE md5(repeat(v, 52000)) <> '' END";
    rows(&client, &format!("CREATE TABLE notes (k int PRIMARY KEY, v text CHECK ({check}))")).await;
    rows(&client, &format!("COPY notes FROM '{path}/part*'")).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM notes").await, ["20000"]);
}
