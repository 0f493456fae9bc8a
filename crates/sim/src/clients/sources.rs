//! Transactions that read tables as of their snapshots, and have those reads not validated.
//!
//! Such a read is checked against the state at its own timestamp, like one that is `AS OF`. Where
//! the system promises to validate it after all, it is recorded as a read of its transaction.

use understudy_transaction::{BulkAction, Result};

use super::fills::pause;
use super::medley::medley;
use super::session::Session;
use super::workloads::write_canaries;
use crate::tables::{ACCOUNTS, Item, Selection, TOTALS};

/// Reads the accounts before and after a write that is likely to move its snapshot.
pub async fn rebuild(session: &mut Session) -> Result<()> {
    session.read_sources_as_of_start();
    let start = session.query_source(ACCOUNTS, None).await?;
    pause(session).await;
    let target = session.dice.pick(&TOTALS);
    session.lock(target, &[0]).await?;
    session.put(target, Item::new(0, 0, session.system.unique()));
    session.query_source(ACCOUNTS, Some(start)).await.map(drop)
}

/// It reads only the one table that it may write, so it must be serializable all the same.
pub async fn medley_as_of_start(session: &mut Session) -> Result<()> {
    session.read_sources_as_of_start();
    medley(session).await
}

/// As `REFRESH` does, beside some other write. It must not fail, unless it `acts` on the copy.
pub async fn copy(session: &mut Session, acts: bool) -> Result<()> {
    let table = session.begin_copy().await?;
    match acts {
        true => drop(session.select(ACCOUNTS, Selection::All).await?),
        false => drop(session.query_source(ACCOUNTS, None).await?),
    }
    session.bulk(table, BulkAction::Insert, vec![Item::default()]).await?;
    session.end_copy();
    pause(session).await;
    if acts {
        session.select(table, Selection::All).await?;
    }
    write_canaries(session, vec![session.system.unique()]).await
}
