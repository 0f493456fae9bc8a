//! Members that have been started with different settings for history.

use understudy_council::serve_with_history;
use understudy_host::Bug;

use super::*;

const LONG: Duration = Duration::from_secs(3600);
const SHORT: Duration = Duration::from_secs(2);

impl System {
    async fn restart_with(&self, member: CouncilId, retention: Duration) {
        serve_with_history(&self.world.boot(member), self.config.clone(), retention);
        sleep(seconds(5)).await;
    }

    /// Whether a time that is ten seconds old shows the commit that was made just before it.
    async fn keeps_ten_seconds(&self) -> bool {
        let (gateway, id) = self.gateway(0).await;
        let committed = crate::catalog::commit_nothing(&gateway, id(1)).await;
        sleep(Duration::from_millis(100)).await;
        let time = self.world.boot(WorkerId(0)).time_of_day();
        sleep(seconds(10)).await;
        let later = crate::catalog::commit_nothing(&gateway, id(2)).await;
        let found = self.operator.timestamp_at(time).await.unwrap();
        found.is_ok_and(|found| (committed..later).contains(&found))
    }

    /// Gives all the members the long retention, and then has one lead that has `stale`.
    async fn let_a_stale_member_lead(&self, stale: Duration) {
        for member in self.members() {
            self.restart_with(member, LONG).await;
        }
        self.restart_with(CouncilId(2), stale).await;
        self.operator.hand_over(self.leader().await, CouncilId(2)).await.unwrap();
        sleep(seconds(2)).await;
        assert_eq!(self.leader().await, CouncilId(2));
    }
}

#[test]
fn a_leader_with_an_old_setting_discards_no_history() {
    for stale in [SHORT, Duration::ZERO] {
        for bug in [None, Some(Bug::LowerRetentionAlone)] {
            simulate(1, 3, async |system| {
                bug.into_iter().for_each(|bug| system.world.plant(bug));
                system.let_a_stale_member_lead(stale).await;
                assert_eq!(system.keeps_ten_seconds().await, bug.is_none());
            });
        }
    }
}

#[test]
fn the_retention_falls_once_every_member_has_the_shorter_one() {
    simulate(1, 3, async |system| {
        system.let_a_stale_member_lead(SHORT).await;
        system.restart_with(CouncilId(0), SHORT).await;
        system.world.kill(CouncilId(1));
        assert!(system.keeps_ten_seconds().await, "a silent member may have a longer one");
        system.restart_with(CouncilId(1), SHORT).await;
        assert!(!system.keeps_ten_seconds().await);
    });
}

#[test]
fn an_operator_can_lower_the_retention_while_a_member_is_down() {
    simulate(1, 3, async |system| {
        system.let_a_stale_member_lead(SHORT).await;
        system.world.kill(CouncilId(1));
        system.operator.set_retention(SHORT).await.unwrap();
        assert!(!system.keeps_ten_seconds().await);
    });
}
