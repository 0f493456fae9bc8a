//! What a simulated system sends and writes, as seeds for the fuzzer: always in today's formats,
//! and always the same.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use understudy_host::simulated;

use crate::{Dice, Plan, System, live, observer};

const BETWEEN_LOOKS_AT_THE_DISKS: Duration = Duration::from_millis(500);

#[derive(Default, PartialEq, Eq)]
pub struct Specimens {
    /// One of each service, size and opening.
    pub messages: Vec<Vec<u8>>,
    /// Each path on some node's disk, with contents that it has had.
    pub files: BTreeSet<(String, Vec<u8>)>,
}

pub fn specimens(seeds: impl IntoIterator<Item = u64>) -> Specimens {
    let (messages, mut files) = (Arc::new(Mutex::new(BTreeMap::new())), BTreeSet::new());
    for seed in seeds {
        observer::begin();
        simulated::run(seed, async |world| {
            let messages = messages.clone();
            world.eavesdrop(move |service, message| {
                let sort = (service, (message.len() + 1).pow(2).ilog2(), message.first().copied());
                messages.lock().entry(sort).or_insert_with(|| message.to_vec());
            });
            let plan = Plan::of_seed(seed, &Dice::new(&world));
            let system = System::start(world, plan, crate::clients::start);
            let looking = async {
                loop {
                    tokio::time::sleep(BETWEEN_LOOKS_AT_THE_DISKS).await;
                    for node in [system.council_nodes()[0], system.worker_nodes()[0]] {
                        files.extend(system.world.disk(node).image().0);
                    }
                }
            };
            tokio::select! {
                _ = live(&system) => {}
                () = looking => {}
            }
        });
        observer::end();
    }
    let messages = std::mem::take(&mut *messages.lock()).into_values().collect();
    Specimens { messages, files }
}
