//! Bulk changes while both workers of some slices are down.
//!
//! A bulk change ordinarily uses slices that hold none of its rows: it locks a whole table for its
//! checks, or stages its rows on every worker. It avoids that if it knows of an outage.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use understudy_compiler::services::Services;
use understudy_values::{Result, SqlState};

use crate::context::StatementContext;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Later than this, a restart would throw too much work away on a suspicion.
const RESTART_WITHIN: Duration = Duration::from_secs(10);

pub fn is_outage(services: &Services) -> bool {
    !services.host().slices_that_seem_down(&services.council().map()).is_empty()
}

/// Ends with an error that has the statement run again, if an outage comes to light just after it
/// began. A transaction that has asked anything of such a slice cannot commit, so only a new one
/// can avoid it.
pub fn until_surprised<T>(
    context: &StatementContext<'_>,
) -> impl Future<Output = Result<T>> + use<T> {
    let services = context.services;
    let may_be_surprised = context.can_restart && !is_outage(services);
    let (host, council) = (services.host().clone(), services.council().clone());
    let found = async move {
        loop {
            sleep(LOOK_INTERVAL).await;
            let map = council.map();
            // The map is not proof enough, since a takeover may be under way.
            for slice in map.slices_that_seem_down().into_iter().map(|it| map.layout.slice(it)) {
                host.silence_of(slice.primary.into());
                host.silence_of(slice.fallback.into());
            }
            if !host.silent_slices(&map).is_empty() {
                return;
            }
        }
    };
    async move {
        if !may_be_surprised || timeout(RESTART_WITHIN, found).await.is_err() {
            std::future::pending::<()>().await;
        }
        Err(SqlState::SERIALIZATION_FAILURE.error("workers were lost as the statement began"))
    }
}
