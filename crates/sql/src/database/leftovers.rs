//! The temporary tables of sessions that ended with their gateway, and could not clear up.

use understudy_catalog::TEMPORARY_PREFIX;
use understudy_compiler::services::Services;
use understudy_council::{Client, Seats};
use understudy_placement::NodeId;

use crate::statements::sweep_schemas;

/// How the names of a gateway's temporary schemas begin.
pub fn prefix_of(gateway: NodeId) -> String {
    format!("{TEMPORARY_PREFIX}{gateway}_").replace('-', "_")
}

/// Sweeps after this gateway's earlier processes, and from now on after the gateways that are
/// removed, which have no next process.
pub fn sweep(services: &Services, council: Client, of_process: String) {
    let of_gateway = prefix_of(services.host().node);
    sweep_schemas(services, None, move |schema| {
        schema.starts_with(&of_gateway) && !schema.starts_with(&of_process)
    });
    let (host, services) = (services.host(), services.clone());
    host.spawn(async move {
        if let Err(error) = understudy_catalog::advisory::sweep(services.coordinator()).await {
            tracing::warn!(%error, "the advisory locks of earlier sessions could not be cleared");
        }
        let (mut seats, mut last) = (council.watch_seats(), None);
        while let Ok(listed) =
            seats.wait_for(|it| listed_prefixes(it) != last).await.map(|it| listed_prefixes(&it))
        {
            last = listed;
            // A name may be used again, so the seats must be as new as the catalog that is swept.
            let council = council.clone();
            sweep_schemas(&services, None, move |schema| {
                let listed = listed_prefixes(&council.seats());
                listed.is_some_and(|all| !all.iter().any(|prefix| schema.starts_with(prefix)))
            });
        }
    });
}

/// Those of all the gateways, if the council has the list.
fn listed_prefixes(seats: &Seats) -> Option<Vec<String>> {
    let homes = seats.roster.as_ref()?.machines.iter().flat_map(|machine| &machine.homes);
    let gateways = homes.map(|home| home.0).filter(|node| matches!(node, NodeId::Gateway(_)));
    Some(gateways.map(prefix_of).collect())
}
