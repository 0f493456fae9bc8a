//! An unknown name is pointed at, and the nearest known one is suggested.

use tokio_postgres::error::ErrorPosition;

use crate::support::{Postgres, System, connect, rows};

/// Statements, and what should be suggested. PostgreSQL says where the position should be.
const CASES: [(&str, Option<&str>); 14] = [
    ("SELECT amuont FROM sale", Some("column \"sale.amount\"")),
    ("SELECT 'é', s.amont\n  FROM sale s", Some("column \"s.amount\"")),
    ("SELECT amount AS total\n  FROM sale -- total\n  WHERE (SELECT total) > 1", None),
    ("SELECT region FROM sale", Some("column \"sale.Region\"")),
    ("SELECT sales.amount FROM sale", Some("table \"sale\"")),
    ("SELECT amount AS sael FROM sael", Some("relation \"sale\"")),
    ("SELECT * FROM public.sales WHERE id = 7", Some("relation \"sale\"")),
    ("SELECT * FROM warehouse", None),
    ("SELECT lower(\"Region\"), uper(lower(\"Region\")) FROM sale", Some("function \"upper\"")),
    ("SELECT sum(amount), coalese(1, 2) FROM sale", Some("function \"coalesce\"")),
    ("SELECT lower('a'), lower(1, 2)", None),
    ("INSERT INTO sale (id, amout) VALUES (1, 2)", Some("column \"amount\"")),
    ("UPDATE sael SET amount = 1 WHERE id = 12345", Some("relation \"sale\"")),
    ("CREATE TABLE copy AS SELECT 12345, amuont FROM sale", Some("column \"sale.amount\"")),
];

#[tokio::test]
async fn an_unknown_name_gets_its_position_and_the_nearest_match() {
    let (system, postgres) = (System::start(&["--workers", "2"]), Postgres::start());
    let (ours, theirs) = (system.connect().await, connect(&postgres.database("names")).await);
    for client in [&ours, &theirs] {
        rows(client, "CREATE TABLE sale (id int PRIMARY KEY, amount int, \"Region\" text)").await;
    }
    for (sql, suggested) in CASES {
        let later = format!("SELECT 1, 'sael';\n{sql}");
        let errors = async |client: &tokio_postgres::Client| {
            let all = [client.batch_execute(sql).await, client.batch_execute(&later).await];
            let prepared = client.execute(sql, &[]).await.map(drop);
            let all = all.into_iter().chain([prepared]);
            Vec::from_iter(all.map(|it| it.expect_err(sql).as_db_error().unwrap().clone()))
        };
        for (found, expected) in errors(&ours).await.iter().zip(errors(&theirs).await) {
            assert!(matches!(expected.position(), Some(ErrorPosition::Original(_))), "{sql}");
            assert_eq!(
                (found.code(), found.position()),
                (expected.code(), expected.position()),
                "{sql}"
            );
            let hint = found.hint().and_then(|it| it.strip_prefix("Perhaps you meant the "));
            assert_eq!(hint.and_then(|hint| hint.strip_suffix('.')), suggested, "{sql}");
        }
    }
}
