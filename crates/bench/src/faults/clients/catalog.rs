//! A list that is a whole table, and is appended to by replacing the table, so that the catalog and
//! the rows must commit together. PostgreSQL's catalog ignores snapshots, so there this work is
//! left out.

use super::lists;
use super::session::{Outcome, Session};
use crate::error::Failure;
use crate::faults::history::{Fact, ListId};

/// An ordinary list that is appended to along with the table.
const COMPANION: i64 = -1;

pub async fn replace_table(session: &mut Session) -> Outcome {
    let id = session.id;
    session.begin().await?;
    lists::append_to(session, COMPANION).await?;
    session.command("CREATE TABLE faults_next AS SELECT element FROM faults_replaced").await?;
    session
        .change(
            1,
            format!("INSERT INTO faults_next VALUES ({id})"),
            Some(Fact::Append(ListId::Table)),
        )
        .await?;
    session.command("DROP TABLE faults_replaced").await?;
    session.command("ALTER TABLE faults_next RENAME TO faults_replaced").await?;
    session.end_somehow().await
}

pub async fn read(session: &mut Session) -> Outcome {
    session.begin().await?;
    lists::read_one(session, COMPANION).await?;
    session.think(200).await;
    read_table(session).await?;
    session.commit().await
}

/// There is one writer, whose ids only grow.
pub async fn read_table(session: &mut Session) -> Result<(), Failure> {
    let rows =
        session.query("SELECT element FROM faults_replaced ORDER BY element".into(), None).await?;
    session.saw(Fact::List(ListId::Table, rows.concat()));
    Ok(())
}
