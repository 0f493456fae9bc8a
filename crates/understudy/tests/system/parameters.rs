//! The parameters of statements that name their rows by keys.

use tokio_postgres::Client;
use tokio_postgres::types::{ToSql, Type};

use crate::support::{System, rows};

const NOTES: i32 = 6000;

/// The gateway has no room for a copy of each parameter for each row.
async fn with_notes() -> (System, Client) {
    let system = System::start(&["--workers=2", "--set=gateway_memory=256MiB"]);
    let client = system.connect().await;
    let table = format!(
        "CREATE TABLE note (id int PRIMARY KEY, n int NOT NULL);
        INSERT INTO note SELECT id, 0 FROM generate_series(1, {NOTES}) id"
    );
    rows(&client, &table).await;
    (system, client)
}

/// This is how Django and others change many rows at once.
#[tokio::test]
async fn each_of_thousands_of_rows_gets_its_own_parameter() {
    let (_system, client) = with_notes().await;
    let arm = |id| format!("WHEN (id = ${}) THEN (${}::int)", 2 * id - 1, 2 * id);
    let arms = Vec::from_iter((1..=NOTES).map(arm)).join(" ");
    let keys = Vec::from_iter((1..=NOTES).map(|id| format!("${}", 2 * id - 1))).join(", ");
    let values = Vec::from_iter((1..=NOTES).flat_map(|id| [id, -id]));
    let values = Vec::from_iter(values.iter().map(|it| it as &(dyn ToSql + Sync)));
    let update = format!("UPDATE note SET n = CASE {arms} END WHERE id IN ({keys})");
    assert_eq!(client.execute(&update, &values).await.unwrap(), NOTES as u64);
    let right = rows(&client, "SELECT count(*) FROM note WHERE n = -id").await;
    assert_eq!(right, [NOTES.to_string()]);
}

#[tokio::test]
async fn a_long_array_is_not_copied_for_each_row() {
    let (_system, client) = with_notes().await;
    let (ids, even) = (Vec::from_iter(1..=NOTES), Vec::from_iter((1..100_000).map(|it| 2 * it)));
    let update = "UPDATE note SET n = 1 WHERE id = ANY($1) AND id + n <> ALL($2)";
    assert_eq!(client.execute(update, &[&ids, &even]).await.unwrap(), NOTES as u64 / 2);
    assert_eq!(rows(&client, "SELECT count(*) FROM note WHERE n <> id % 2").await, ["0"]);
}

#[tokio::test]
async fn a_parameter_that_no_row_needs_fails_none_however_many_there_are() {
    let (_system, client) = with_notes().await;
    let update = "UPDATE note SET n = CASE WHEN id < $2 THEN 1 / $2 ELSE $3 END
        WHERE id = ANY($1) AND (id > $2 OR 1 / $2 = n)";
    for count in [2, NOTES] {
        let changed = client.execute(update, &[&Vec::from_iter(1..=count), &0, &count]).await;
        assert_eq!(changed.unwrap(), count as u64);
        let found = rows(&client, &format!("SELECT count(*) FROM note WHERE n = {count}")).await;
        assert_eq!(found, [count.to_string()]);
    }
}

#[tokio::test]
async fn an_array_is_assigned_to_a_text() {
    let system = System::start(&["--workers=2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE note (id int PRIMARY KEY, tags varchar(5))").await;
    for (change, tags, stored) in [
        ("INSERT INTO note VALUES (1, $1)", [1, 2], "{1,2}"),
        ("UPDATE note SET tags = $1 WHERE id = 1", [3, 4], "{3,4}"),
    ] {
        let change = client.prepare_typed(change, &[Type::INT4_ARRAY]).await.unwrap();
        client.execute(&change, &[&tags]).await.unwrap();
        assert_eq!(rows(&client, "SELECT tags FROM note").await, [stored]);
    }
}
