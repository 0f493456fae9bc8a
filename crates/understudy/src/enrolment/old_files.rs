//! How `up` tells a file that has missed a replacement from one that has been edited since.

use crate::admin::Whereabouts;
use crate::error::{Error, Result};
use crate::system::System;
use crate::topology::{FormerHost, Replacements};

/// Puts the successor in the place of each machine of `wanted` that is known to have been replaced.
/// `existing` is what this machine ran last. Both have the latest seats, and no roster.
pub fn correct(
    mut wanted: System,
    existing: Option<&System>,
    heard: Option<&Whereabouts>,
) -> Result<System> {
    let own = existing.map(|it| (&it.topology.machines, &it.topology.replacements));
    let revision = wanted.notice_revision().max(own.map_or(0, |(_, it)| it.revision));
    let heard = heard.map(|it| (&it.machines, &it.replacements));
    let known = Vec::from_iter(own.into_iter().chain(heard.filter(|it| it.1.revision == revision)));
    let former = known.iter().flat_map(|(_, it)| it.former.iter().cloned()).collect();
    let replacements = Replacements { revision, former };

    for (place, machine) in wanted.topology.machines.iter_mut().enumerate() {
        let mut present = known.iter().filter_map(|(machines, _)| machines.get(place));
        if replacements.former.contains(&FormerHost { place, host: machine.host.clone() })
            && present.clone().all(|it| it.host != machine.host)
            && let Some(successor) = present.next()
        {
            eprintln!(
                "warning: the file still has {}, whose place {} has taken. Only `understudy \
                 replace` can give it back",
                machine.host, successor.host
            );
            *machine = successor.with_shares_of(machine);
        }
    }
    wanted.topology.replacements = replacements;
    let host = &wanted.machine.host;
    let is_listed = known.iter().any(|(machines, _)| machines.iter().any(|it| it.host == *host));
    if wanted.is_replaced() || !is_listed && existing.is_some_and(|it| it.machine.host == *host) {
        return Err(Error::Replaced(wanted.directory));
    }
    wanted.topology.validate()?;
    Ok(wanted)
}
