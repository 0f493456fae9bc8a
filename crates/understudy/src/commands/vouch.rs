//! `understudy vouch`: the operator's word that the council's disks are current.
//!
//! After a cold start the council waits for more than a majority, because a bare one that included
//! an old disk could have forgotten a commit or a failover. Only the operator can know that no disk
//! was restored or replaced.

use understudy_council::Client;

use crate::error::{Error, Result};
use crate::system::System;

pub async fn run(system: &System) -> Result<()> {
    let heard = Client::new(&system.operator()?, system.council_config()?).start_with_fewer().await;
    if heard.len() <= system.topology.council_size() as usize / 2 {
        return Err(Error::NoMajority {
            running: heard.len(),
            members: system.topology.council_size(),
        });
    }
    println!(
        "{} may start without the others.",
        heard.iter().map(ToString::to_string).collect::<Vec<_>>().join(" and ")
    );
    Ok(())
}
