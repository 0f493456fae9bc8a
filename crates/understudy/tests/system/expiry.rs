//! Deleting a table's oldest rows, which fill whole segments.

use crate::support::{System, refusal, rows};

const LOAD: &str = "CREATE TABLE sale (id int PRIMARY KEY, day int, note text) ORDER BY (day)";

#[tokio::test]
async fn old_days_are_deleted_whatever_the_undo_budget() {
    let system = System::start(&["--workers", "2", "--set", "undo_budget=1MiB"]);
    let (client, reader) = (system.connect().await, system.connect().await);
    rows(&client, LOAD).await;
    // The rows are so wide that each of these statements fills segments of its own.
    let note = "repeat('-', 3000) || md5(n::text) || md5((-n)::text) || md5((n / 2)::text)";
    for day in 0..3 {
        let select = format!("SELECT n + {day} * 20000, {day}, {note}");
        rows(&client, &format!("INSERT INTO sale {select} FROM generate_series(1, 20000) n")).await;
    }
    let by_day = "SELECT day, count(*) FROM sale GROUP BY day ORDER BY day";
    rows(&client, "INSERT INTO sale VALUES (0, 1, 'late'); DELETE FROM sale WHERE id = 7").await;
    let before = ["0 19999", "1 20001", "2 20000"];
    assert_eq!(refusal(&client, "UPDATE sale SET day = 5 WHERE day < 2").await.0, "53400");

    rows(&client, "BEGIN; UPDATE sale SET day = 2 WHERE id = 8; SAVEPOINT moved").await;
    assert_eq!(client.execute("DELETE FROM sale WHERE day < 2", &[]).await.unwrap(), 39_999);
    assert_eq!(rows(&client, by_day).await, ["2 20001"]);
    rows(&client, "ROLLBACK TO moved").await;
    let inexact = "DELETE FROM sale WHERE day < 2 AND id % 1000 = 1";
    assert_eq!(client.execute(inexact, &[]).await.unwrap(), 40);
    rows(&client, "ROLLBACK").await;

    assert_eq!(rows(&reader, &format!("BEGIN READ ONLY; {by_day}")).await, before);
    assert_eq!(client.execute("DELETE FROM sale WHERE day < $1", &[&2]).await.unwrap(), 40_000);
    rows(&client, "INSERT INTO sale VALUES (9, 3, 'its key is free again')").await;
    assert_eq!(rows(&client, by_day).await, ["2 20000", "3 1"]);
    system.check();
    assert_eq!(rows(&reader, by_day).await, before);
}
