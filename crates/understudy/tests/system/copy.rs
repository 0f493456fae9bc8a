//! `COPY` in every format, with PostgreSQL as the judge of what each input means and each output
//! should be.

use std::pin::pin;

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use tokio_postgres::{Client, Error};

use crate::support::{Postgres, System, connect, rows};

const TABLE: &str =
    "CREATE TABLE t (k int PRIMARY KEY, s text, n numeric(6,2) DEFAULT 7 CHECK (n <> 0))";

async fn copy_in(
    client: &Client,
    target: &str,
    options: &str,
    data: &[u8],
    chunk: usize,
) -> Result<u64, Error> {
    let mut sink = pin!(client.copy_in(&format!("COPY {target} FROM STDIN {options}")).await?);
    for chunk in data.chunks(chunk) {
        sink.send(Bytes::copy_from_slice(chunk)).await?;
    }
    sink.finish().await
}

async fn copy_out(client: &Client, options: &str) -> Vec<u8> {
    let stream = client
        .copy_out(&format!("COPY (SELECT * FROM t ORDER BY k) TO STDOUT {options}"))
        .await
        .unwrap();
    stream.try_collect::<Vec<Bytes>>().await.unwrap().concat()
}

/// The count or the error code, and then the table in every format.
async fn outcome(client: &Client, target: &str, options: &str, data: &[u8]) -> Vec<String> {
    client.batch_execute("DELETE FROM t").await.unwrap();
    let count =
        copy_in(client, target, options, data, 3).await.map_err(|error| error.code().cloned());
    let mut outcome = vec![format!("{count:?}")];
    for options in [
        "",
        "(DELIMITER '|', NULL 'nil', HEADER)",
        "CSV HEADER",
        "CSV ESCAPE '\\' FORCE QUOTE n",
        "BINARY",
    ] {
        outcome.push(copy_out(client, options).await.escape_ascii().to_string());
    }
    outcome
}

#[tokio::test]
async fn means_what_it_means_to_postgresql() {
    let (system, postgres) = (System::start(&["--workers", "2"]), Postgres::start());
    let (ours, theirs) = (system.connect().await, connect(&postgres.database("copy")).await);
    let binary = |rest: &[u8]| [b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0", rest].concat();
    let cases: &[(&str, &str, &[u8])] = &[
        ("t", "", b""),
        ("t", "", b"1\tplain\t1.005\n2\t\\N\t\\N\n3\t\t2"),
        ("t", "", b"1\ta\\tb\\nc\\\\d\\101\\x41\\q|\\\n\t1\n2\t\\\\N\t1\n\\.\nignored"),
        ("t (k, s)", "", b"1\ta\\"),
        ("t (k, s)", "", b"1\t\\N\\"),
        ("t (k, s)", "", b"1\ta\\.b\n"),
        ("t (k, s)", "", b"1\ta\\."),
        ("t (k, s)", "", b"1\ta\\\\.\n2\tb\\.\n3\tc\n"),
        ("t", "", b"1\ta\t1\r\n2\tb\t2\r\n"),
        ("t (s, k)", "WITH DELIMITER AS ';' NULL AS '-'", b"-;1\na\\;b;2\n"),
        (
            "t",
            "CSV HEADER",
            b"k,\"s\n\",n\n1,\"a,\"\"b\"\"\n\",1\n2,,\n3,\"\",\"1\"\n4, x\"y,\"z ,1\n",
        ),
        ("t", "(FORMAT csv, QUOTE '''', ESCAPE '\\')", b"1,'a\\'b\\\\c\\d',1\n2,\"\\.,1\n"),
        ("t", "(FORMAT csv, FORCE_NOT_NULL (s), FORCE_NULL (n))", b"1,,\"\"\n"),
        ("t (k, s)", "BINARY", &binary(b"\0\x02\0\0\0\x04\0\0\0\x01\xff\xff\xff\xff\xff\xff")),
        ("t (k, s)", "BINARY", &binary(b"\0\x02\0\0\0\x04\0\0")),
        ("t (k, s)", "BINARY", &binary(b"\0\x01\0\0\0\x04\0\0\0\x01")),
        ("t", "BINARY", b"not the signature at all"),
        ("t", "CSV", b"1,a,1\n2,b\n"),
        ("t", "CSV", b"1,a,1,\n"),
        ("t", "CSV", b"1,\"a,1\n"),
        ("t", "CSV", b"1,a,1\n1,b,1\n"),
        ("t", "CSV", b",a,1\n"),
        ("t", "CSV", b"1,a,0\n"),
        ("t", "CSV", b"x,a,1\n"),
        ("t", "CSV", b"1,\xff,1\n"),
        ("t", "CSV", b"1,a,100000\n"),
    ];
    for client in [&ours, &theirs] {
        client.batch_execute(TABLE).await.unwrap();
    }
    for &(target, options, data) in cases {
        let expected = outcome(&theirs, target, options, data).await;
        assert_eq!(
            outcome(&ours, target, options, data).await,
            expected,
            "{options} {}",
            data.escape_ascii()
        );
    }
}

#[tokio::test]
async fn a_long_stream_survives_each_format_and_its_first_bad_line_is_named() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    client.batch_execute(TABLE).await.unwrap();
    let lines = |bad: &[u32]| -> Vec<u8> {
        let line =
            |k| format!("{k},\"line\n\"\"{k}\\\",{}\n", if bad.contains(&k) { "bad" } else { "1" });
        (1..=200_000).flat_map(|k| line(k).into_bytes()).collect()
    };

    let error =
        copy_in(&client, "t", "CSV", &lines(&[150_001, 199_999]), 70_001).await.unwrap_err();
    assert_eq!(error.as_db_error().unwrap().detail(), Some("COPY t, line 150001, column n"));
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["0"]);

    assert_eq!(copy_in(&client, "t", "CSV", &lines(&[]), 70_001).await.unwrap(), 200_000);
    for options in ["", "CSV", "CSV ESCAPE '\\'", "BINARY"] {
        let data = copy_out(&client, options).await;
        client.batch_execute("TRUNCATE t").await.unwrap();
        assert_eq!(copy_in(&client, "t", options, &data, 70_001).await.unwrap(), 200_000);
        assert!(copy_out(&client, options).await == data, "{options}");
    }
}

/// This driver stops reading at the tag, and in the extended protocol the commit comes after that.
#[tokio::test]
async fn a_spreadsheets_last_delimiters_and_blank_lines_are_passed_over() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE sale (id int, store text)").await;
    let long = format!("id,store,\n{}", "1,Harbour,\n".repeat(200_000));
    for (data, expected) in [
        (&*long, Ok(200_000)),
        ("id,store,\r\n1,,\r\n  \r\n2,Old Market\r\n ", Ok(2)),
        ("id,store,\n1,Harbour,North\n", Err("22P04")),
        ("id,store,\n1,Harbour,,\n", Err("22P04")),
        // Without the header's, a last delimiter may show that a value was not quoted.
        ("id,store\n1,Harbour,\n", Err("22P04")),
        ("id,\n1,Harbour,\n", Err("22P04")),
    ] {
        let copied = copy_in(&client, "sale", "CSV HEADER", data.as_bytes(), 1 << 16).await;
        let copied = copied.as_ref().map_err(|error| error.code().unwrap().code());
        assert_eq!(copied.copied(), expected, "{:.40}", data);
    }
}

#[tokio::test]
async fn a_copy_whose_commit_is_refused_gives_no_count() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    client.batch_execute(TABLE).await.unwrap();
    let other = system.connect().await;
    let mut large = pin!(client.copy_in("COPY t FROM STDIN").await.unwrap());
    let rows = String::from_iter((1..=2_001).map(|key| format!("{key}\tone\t1\n")));
    large.send(Bytes::from(rows)).await.unwrap();
    let mut small = pin!(other.copy_in("COPY t FROM STDIN").await.unwrap());
    small.send(Bytes::from("0\tone\t1\n")).await.unwrap();
    // Rows can be written without the council, but not committed.
    ["council-0", "council-1"].into_iter().for_each(|member| system.kill(member));
    let (large, small) = tokio::join!(large.finish(), small.finish());
    // Only a bulk load asks whether the council is up before it proposes its commit.
    assert_eq!(small.unwrap_err().code().unwrap().code(), "40003");
    assert_eq!(large.unwrap_err().code().unwrap().code(), "58000");
}

#[tokio::test]
async fn a_serial_column_is_numbered_in_the_order_of_the_lines() {
    let folder = tempfile::TempDir::new().unwrap();
    let path = folder.path().to_str().unwrap();
    let system = System::start(&["--workers", "2", "--set", &format!("file_locations={path}")]);
    let client = system.connect().await;
    let lines: String = (1..=400_000).map(|line| format!("{line}\t{:100}\n", "x")).collect();
    std::fs::write(format!("{path}/lines"), lines).unwrap();
    for copy in ["\\copy", "COPY"] {
        rows(&client, "CREATE TABLE t (id serial PRIMARY KEY, line int, filler text)").await;
        let load = format!("{copy} t (line, filler) FROM '{path}/lines'");
        crate::support::succeed(std::process::Command::new("psql").args([
            &system.url(),
            "-c",
            &load,
        ]));
        let in_order = "SELECT count(*) FROM t WHERE id = line; DROP TABLE t";
        assert_eq!(rows(&client, in_order).await, ["400000"], "{copy}");
    }
}
