//! What a gateway does for the tables once their slices are served: a rewind, or else a refill.

use std::pin::pin;
use std::time::Duration;

use understudy_host::Host;
use understudy_placement::Timestamp;
use understudy_sql::{RewindOffer, Salvage};

use crate::admin::{self, Reply, Request};
use crate::system::System;

const QUIET_TIME: Duration = Duration::from_secs(3);

/// Asks a gateway, and says what it is `doing` if that takes long.
async fn ask(system: &System, host: &Host, request: Request, doing: &str) -> Option<Reply> {
    let gateway = admin::a_gateway(system, host, false).await?;
    let mut asking = pin!(admin::ask_while_alive(host, gateway, request));
    if let Ok(reply) = tokio::time::timeout(QUIET_TIME, &mut asking).await {
        return reply;
    }
    println!("{doing}. This may wait for open transactions that have locks in them.");
    asking.await
}

fn no_gateway() -> String {
    "no gateway answers".to_owned()
}

/// Has the rows put back of the tables that were rewritten since the copies were whole. Gives
/// whether no table lacks more than its lost changes, or `None` if that is not known.
pub async fn refill(system: &System, host: &Host, salvage: Salvage) -> Option<bool> {
    let doing = "Putting back the rows of rewritten tables";
    let reason = match ask(system, host, Request::Refill(salvage), doing).await {
        Some(Reply::Refilled(Ok(report))) => {
            report.iter().for_each(|(sentence, _)| println!("{sentence}"));
            return Some(report.iter().all(|(_, may_lack_rows)| !may_lack_rows));
        }
        Some(Reply::Refilled(Err(error))) => error.message,
        _ => no_gateway(),
    };
    println!("Any rewritten table may have its earlier rows only in its history: {reason}.");
    None
}

/// See [`Database::offer_rewind`](understudy_sql::Database::offer_rewind).
pub async fn offer_rewind(
    system: &System,
    host: &Host,
    coming: Option<Timestamp>,
) -> Result<RewindOffer, String> {
    match ask(system, host, Request::OfferRewind(coming), "Examining the tables").await {
        Some(Reply::RewindOffer(offer)) => offer.map_err(|error| error.message),
        _ => Err(no_gateway()),
    }
}

pub fn describe_rewind(time: &str, effects: &[String]) {
    println!("The rewind UNDOES EVERY COMMIT after {time}, on every slice, up to its own.");
    effects.iter().for_each(|effect| println!("  {effect}"));
    println!("  Definitions, privileges and sequences stay as they are.");
}

pub async fn rewind(system: &System, host: &Host, to: Timestamp, time: &str) -> Result<(), String> {
    match ask(system, host, Request::Rewind(to), "Putting the tables back").await {
        Some(Reply::Sentences(Ok(report))) => {
            report.iter().for_each(|sentence| println!("{sentence}"));
            println!("Every table has been put back to {time}.");
            Ok(())
        }
        Some(Reply::Sentences(Err(error))) => Err(error.message),
        _ => Err(no_gateway()),
    }
}
