//! Races that no client can force, tried at every point where one side waits.

#![recursion_limit = "256"]

use std::future::poll_fn;
use std::path::Path;
use std::pin::{Pin, pin};
use std::task::Poll;

use understudy_fuzz::{RIG, keep_files_in};
use understudy_host::codec;
use understudy_jobs::backup::{Image, Tables};
use understudy_sql::{Login, Session};

async fn connect() -> Session {
    let (database, user) = (&RIG.gateway.database, "understudy".to_owned());
    let account = database.account(&user).await.unwrap().unwrap();
    let login = Login { database: user.clone(), user, parameters: Vec::new() };
    database.connect(login, account).await.unwrap()
}

/// Gives the SQLSTATE of the first statement that fails. None may return rows.
async fn run(session: &mut Session, sql: &str) -> Result<(), String> {
    for statement in session.parse(sql).unwrap() {
        session.run(&statement).await.map_err(|error| error.state.to_string())?;
    }
    session.sync().await.map_err(|error| error.state.to_string())
}

/// Lets a future get past so many waits, and stops it once the next is over.
async fn advance<T>(mut future: Pin<&mut impl Future<Output = T>>, waits: usize) -> Option<T> {
    let mut left = waits + 1;
    poll_fn(|context| match left.checked_sub(1) {
        None => Poll::Ready(None),
        Some(fewer) => {
            left = fewer;
            future.as_mut().poll(context).map(Some)
        }
    })
    .await
}

/// Whether the table `filled` has any rows in a backup. Its sequence must be past them all.
async fn has_rows_behind_its_sequence(image: Image, mut saved: Tables) -> bool {
    let filled = saved.tables.iter().find(|table| table.name == "filled").unwrap();
    let everything = Default::default();
    let rows = saved.transaction.scan(&filled.shape, &everything, usize::MAX).await;
    let counter = image.entries.iter().find(|(key, _)| key.starts_with("counter/"));
    let next: i128 = codec::decode(counter.unwrap().1.bytes()).unwrap();
    let last = rows.unwrap().unwrap().iter().map(|row| row[0].clone()).max();
    assert!(last < Some(understudy_rows::Value::Integer(next as i64)), "{last:?}, {next}");
    last.is_some()
}

/// A fill that is backdated behind a backup's snapshot puts rows there whose numbers were drawn
/// after the backup began.
#[test]
fn a_backups_sequence_is_past_the_rows_of_a_fill_that_commits_while_it_begins() {
    keep_files_in(&Path::new(env!("CARGO_TARGET_TMPDIR")).join("interleavings"));
    RIG.runtime.block_on(async {
        let (mut filler, mut other, mut backdated) = (connect().await, connect().await, 0);
        let source = "CREATE TABLE source AS SELECT n FROM generate_series(1, 5000) n";
        run(&mut other, &format!("{source}; CREATE TABLE filled (id serial PRIMARY KEY, n int)"))
            .await
            .unwrap();
        for waits in 0.. {
            run(&mut other, "TRUNCATE filled").await.unwrap();
            let read = "BEGIN; CREATE TEMPORARY TABLE seen ON COMMIT DROP AS SELECT * FROM source";
            run(&mut filler, read).await.unwrap();
            run(&mut other, "UPDATE source SET n = n + 1").await.unwrap();

            let mut backup = pin!(RIG.gateway.database.begin_backup());
            if advance(backup.as_mut(), waits).await.is_some() {
                break;
            }
            let fill = "INSERT INTO filled (n) SELECT n FROM seen; COMMIT";
            if let Err(state) = run(&mut filler, fill).await {
                assert_eq!(state, "40001");
                run(&mut filler, "ROLLBACK").await.unwrap();
            }

            let (image, saved, _) = backup.await.unwrap();
            backdated += usize::from(has_rows_behind_its_sequence(image, saved).await);
        }
        assert!(backdated > 0, "no fill was backdated into a backup");

        // Nor may a `setval` that follows the snapshot take the sequence back behind its rows.
        for waits in 0.. {
            run(&mut other, "INSERT INTO filled (n) SELECT n FROM source").await.unwrap();
            let mut backup = pin!(RIG.gateway.database.begin_backup());
            if advance(backup.as_mut(), waits).await.is_some() {
                break;
            }
            run(&mut other, "TRUNCATE filled").await.unwrap();
            let set = "BEGIN; CREATE TEMPORARY TABLE seen ON COMMIT DROP AS \
                SELECT setval('filled_id_seq', 1); COMMIT";
            run(&mut other, set).await.unwrap();
            let (image, saved, _) = backup.await.unwrap();
            has_rows_behind_its_sequence(image, saved).await;
        }
    });
}
