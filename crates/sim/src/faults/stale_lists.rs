//! Rounds in which a member of the council is replaced while its process runs on, and some nodes go
//! back to the old list of addresses. Those and the old process must never make a majority.

use understudy_council::{MemberAddress, Move, Seats};
use understudy_placement::NodeId;

use super::{Faults, note};
use crate::check::Violation;
use crate::observer;
use crate::system::eventually;

impl Faults {
    pub(super) async fn member_is_replaced(&self) -> Result<(), Violation> {
        let (system, mut others) = (&self.system, self.system.council_nodes());
        let mut old = system.machines.list_of(others[0]);
        if old.is_empty() {
            old = vec![MemberAddress { generation: 0, hash: 0 }; others.len()];
            others.iter().for_each(|&member| self.restart_with(member, &old));
            system.until_whole().await?;
        }
        let place = self.dice.roll(0..=others.len() as u64 - 1) as usize;
        let (replaced, mut new) = (others.remove(place), old.clone());
        new[place].hash += 1;
        // Its former process may halt when it finds out.
        observer::excuse(replaced);
        let former = self.world.leave_behind(replaced);
        if self.dice.percent(50) {
            note("a member is replaced through the log", Some(replaced));
            new[place].generation += 1;
            system
                .machines
                .give_seats(replaced, self.renew(replaced, old[place].generation).await?);
            others.iter().for_each(|&member| system.machines.give_list(member, &new));
        } else {
            note("a member is replaced by the topology alone", Some(replaced));
            others.iter().for_each(|&member| self.restart_with(member, &new));
        }
        self.restart_with(replaced, &new);
        system.until_whole().await?;
        self.work(50..=300).await;

        let others = self.dice.shuffled(others);
        let (stale, informed) = others.split_at(others.len() / 2);
        let gateway = system.gateway_nodes()[0];
        self.world.keep_old_address(replaced, &former, [stale, &[gateway]].concat());
        former.resume();
        for &member in stale {
            note("a member starts with a stale list", Some(member));
            self.restart_with(member, &old);
            self.wait(0..=3_000).await;
        }
        if self.dice.percent(70) {
            note("the nodes with stale lists are cut off", None);
            let rest = system.nodes().into_iter().filter(|it| !stale.contains(it));
            for node in rest.filter(|it| ![replaced, gateway].contains(it)) {
                stale.iter().for_each(|&member| self.world.cut(member, node));
            }
            informed.iter().for_each(|&member| self.world.cut(member, gateway));
        }
        for _ in 0..5 {
            self.wait(0..=2_000).await;
            self.work(20..=100).await;
        }
        self.heal_network();
        self.wait_any_time().await;
        former.kill();
        self.world.forget_old_address();
        stale.iter().for_each(|&member| self.restart_with(member, &new));
        Ok(())
    }

    fn restart_with(&self, member: NodeId, list: &[MemberAddress]) {
        self.system.machines.give_list(member, list);
        self.system.boot(member);
    }

    /// Logs the replacement of a member whose seat has this generation.
    async fn renew(&self, node: NodeId, generation: u64) -> Result<Seats, Violation> {
        let council = &self.system.operator;
        eventually(async || {
            let (seats, _) = council.healing().await.map_err(|error| error.to_string())?;
            if seats.generation(node) > generation {
                return Ok(seats);
            }
            // Each member is taken to have a machine of its own.
            let NodeId::Council(member) = node else { unreachable!("only members are replaced") };
            let renewal = Move { node, generation, from: member.0, to: member.0, port: 0 };
            _ = council.replace(seats.roster.unwrap_or_default(), vec![renewal]).await;
            Err(format!("{node} has not been replaced"))
        })
        .await
    }
}
