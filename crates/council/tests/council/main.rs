//! The council and its clients on simulated hosts.

mod catalog;
mod clocks;
mod counters;
mod faults;
mod lineage;
mod lossy;
mod map;
mod recovery;
mod retention;
mod scale;
mod seats;
mod stalls;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use understudy_council::{Client, Config, MemberState, serve};
use understudy_host::Service;
use understudy_host::simulated::{self, World};
use understudy_placement::{CouncilId, GatewayId, Layout, Member, NodeId, TransactionId, WorkerId};

/// A council for one cluster of four workers.
#[derive(Clone)]
struct System {
    world: World,
    config: Config,
    operator: Client,
}

fn simulate<Scenario: Future>(
    seed: u64,
    members: u32,
    scenario: impl FnOnce(System) -> Scenario,
) -> Scenario::Output {
    simulated::run(seed, |world| {
        let config = Config { members, layout: Arc::new(Layout::even(4, 4).unwrap()) };
        let operator = Client::new(&world.boot(NodeId::Operator), config.clone());
        let system = System { world, config, operator };
        system.members().for_each(|member| system.start(member));
        scenario(system)
    })
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

impl System {
    fn members(&self) -> impl Iterator<Item = CouncilId> + use<> {
        (0..self.config.members).map(CouncilId)
    }

    fn start(&self, member: CouncilId) {
        serve(&self.world.boot(member), self.config.clone());
    }

    async fn worker(&self, number: u32) -> (Client, Member) {
        let host = self.world.boot(WorkerId(number));
        host.serve(Service::Ping, |_, ()| async {});
        let client = Client::new(&host, self.config.clone());
        let incarnation = client.register().await.unwrap();
        (client, Member { worker: WorkerId(number), incarnation })
    }

    /// Also gives a maker of its transactions' ids.
    async fn gateway(&self, number: u32) -> (Client, impl Fn(u64) -> TransactionId + use<>) {
        let gateway = GatewayId(number);
        let client = Client::new(&self.world.boot(gateway), self.config.clone());
        let incarnation = client.register().await.unwrap();
        (client, move |sequence| TransactionId { gateway, incarnation, sequence })
    }

    async fn states(&self) -> Vec<Option<MemberState>> {
        self.operator.status().await.into_iter().map(|status| Some(status?.state)).collect()
    }

    async fn leader(&self) -> CouncilId {
        for _ in 0..200 {
            let states = self.states().await;
            if let Some(leader) =
                states.iter().position(|&state| state == Some(MemberState::Leading))
            {
                return CouncilId(leader as u32);
            }
            sleep(Duration::from_millis(100)).await;
        }
        panic!("no leader was elected");
    }

    /// The leader first.
    async fn ranks<const MEMBERS: usize>(&self) -> [CouncilId; MEMBERS] {
        let leader = self.leader().await;
        std::array::from_fn(|rank| CouncilId((leader.0 + rank as u32) % self.config.members))
    }
}
