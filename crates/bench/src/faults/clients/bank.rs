//! Transfers between accounts, whose total every reader must find unchanged, however it reads them.

use super::session::{Outcome, Session};
use crate::error::Failure;
use crate::faults::history::Fact;
use crate::faults::tables::ACCOUNTS;

pub async fn transfer(session: &mut Session) -> Outcome {
    let from = session.below(ACCOUNTS);
    let to = (from + 1 + session.below(ACCOUNTS - 1)) % ACCOUNTS;
    let amount = 1 + session.below(50);
    session.begin().await?;
    let reads_first = session.random.chance(0.3);
    for (account, change) in [(from, -amount), (to, amount)] {
        let before = if reads_first {
            balance(session, account).await?.to_string()
        } else {
            "balance".into()
        };
        let sql =
            format!("UPDATE faults_account SET balance = {before} + {change} WHERE id = {account}");
        session.change(1, sql, None).await?;
    }
    let intent = Fact::Transfer { from: from as usize, to: to as usize, amount };
    session
        .change(1, format!("INSERT INTO faults_transfer VALUES ({})", session.id), Some(intent))
        .await?;
    session.end_somehow().await
}

async fn balance(session: &mut Session, account: i64) -> Result<i64, Failure> {
    session.number(format!("SELECT balance FROM faults_account WHERE id = {account}"), None).await
}

/// Reads the first accounts by key and the rest with a query, so the two paths must agree on the
/// snapshot.
pub async fn read(session: &mut Session) -> Outcome {
    let by_key = *session.random.pick(&[0, 0, 0, 5, ACCOUNTS]);
    session.begin().await?;
    let (mut accounts, mut total) = (by_key, 0);
    for account in 0..by_key {
        total += balance(session, account).await?;
    }
    let (sums, rest) =
        ("count(*), sum(a.balance) FROM faults_account a", format!("a.id >= {by_key}"));
    let queries = [
        format!("SELECT 1, a.balance FROM faults_account a WHERE {rest}"),
        format!("SELECT {sums} WHERE {rest} GROUP BY a.branch"),
        format!(
            "SELECT {sums} JOIN faults_branch b ON b.id = a.branch WHERE {rest} GROUP BY b.region"
        ),
        format!(
            "SELECT {sums} JOIN faults_account b ON b.id = a.id AND b.balance = a.balance \
             WHERE {rest} GROUP BY b.branch"
        ),
    ];
    let query = session.random.pick(&queries).clone();
    for [count, sum] in session.table(query).await? {
        (accounts, total) = (accounts + count, total + sum);
    }
    session.saw(Fact::BankTotal { accounts, total });
    session.commit().await
}

pub async fn audit(session: &mut Session) -> Result<(), Failure> {
    let transfers = session.query("SELECT id FROM faults_transfer".into(), None).await?;
    session.saw(Fact::Transfers(transfers.concat()));
    let balances =
        session.query("SELECT balance FROM faults_account ORDER BY id".into(), None).await?;
    session.saw(Fact::Balances(balances.concat()));
    Ok(())
}
