//! What each kind of fault does. A script returns once its nodes have been started or resumed.

use std::time::Instant;

use clap::ValueEnum;

use super::{Kind, Nemesis, disks};
use crate::error::BenchError;
use crate::faults::history::Severity::{Outage, Tolerated, TwoDown};
use crate::target::Node;

type Done = Result<(), BenchError>;

/// Longer than a refusal may take, so that a request which merely waits is found out.
const OUTLAST_REFUSAL_MS: i32 = 13_000;

impl Nemesis<'_> {
    pub(super) async fn strike(&mut self, kind: Kind) -> Done {
        use Kind::*;
        let name = kind.to_possible_value().expect("no kind is hidden");
        let leader = self.named(|node| node.leader == Some(true));
        let (workers, gateway) =
            (self.workers(1).concat(), self.one(|node| node.role == "gateway"));
        let follower = self.one(|node| node.leader == Some(false));
        let (severity, nodes) = match kind {
            KillWorker | RestartWorker | OldDisk | EmptyDisk | RollingReplace | FlippedBit
            | CrashInCatchUp | CrashInUndo => (Tolerated, workers.clone()),
            PauseWorker => (Tolerated, self.in_whole_processes(&workers)),
            KillGateway | PauseGateway => (Tolerated, gateway),
            KillFollower => (Tolerated, follower),
            KillLeader | PauseLeader | CouncilDisk => (Tolerated, leader),
            KillMachine => {
                (Tolerated, [self.in_whole_processes(&workers), leader, gateway].concat())
            }
            KillEverything | KillEverythingInUndo => (Outage, self.named(|_| true)),
            LoseMajority => {
                (Outage, self.named(|node| node.leader.is_some() && !follower.contains(&node.name)))
            }
            Kind::TwoDown | TwoPaused | StaleReturn => {
                let pairs = self.workers(2);
                let pair = self.random.pick(&pairs);
                return self.two_down(name.get_name(), pair, kind).await;
            }
        };
        if matches!(kind, CrashInUndo | KillEverythingInUndo) {
            let rollback =
                tokio::time::timeout(self.options.patience, self.rollbacks.notified()).await;
            rollback.map_err(|_| BenchError::Fault("no batch reached its rollback".into()))?;
            self.wait(0..=4).await;
        }
        self.begin(name.get_name(), severity, &nodes);
        if matches!(kind, PauseWorker | PauseGateway | PauseLeader) {
            self.pause(&nodes)?;
            self.wait(300..=6000).await;
            return self.resume(&nodes);
        }
        self.kill(&nodes).await?;
        match kind {
            RestartWorker => {}
            OldDisk => self.age_disks(&nodes).await?,
            EmptyDisk => self.among(&nodes).try_for_each(Node::erase)?,
            RollingReplace => return self.replace_in_turn(nodes).await,
            FlippedBit => return self.flip_bits(&nodes).await,
            CouncilDisk => match self.random.below(3) {
                0 => self.age_disks(&nodes).await?,
                1 => self.among(&nodes).try_for_each(Node::erase)?,
                _ => return self.flip_bits(&nodes).await,
            },
            CrashInCatchUp => {
                self.wait(2000..=4000).await;
                self.crash_while_recovering(&nodes).await?;
                self.crash_while_recovering(&nodes).await?;
            }
            CrashInUndo | KillEverythingInUndo => self.crash_while_recovering(&nodes).await?,
            KillEverything => return self.return_without(&workers).await,
            LoseMajority => self.wait(2000..=OUTLAST_REFUSAL_MS).await,
            _ => self.wait(1000..=4000).await,
        }
        self.start(&nodes).await
    }

    async fn crash_while_recovering(&mut self, nodes: &[String]) -> Done {
        self.start(nodes).await?;
        self.wait(0..=300).await;
        self.look().await?;
        self.kill(nodes).await
    }

    /// The dead nodes serve again for a while, and are then left dead with the disks that they have
    /// now.
    async fn age_disks(&mut self, nodes: &[String]) -> Done {
        let copies: Vec<_> = self.among(nodes).map(disks::Backup::of).collect::<Result<_, _>>()?;
        self.start(nodes).await?;
        self.until_serving(&[]).await?;
        self.wait(1000..=3000).await;
        self.kill(nodes).await?;
        copies.into_iter().try_for_each(disks::Backup::restore)
    }

    async fn replace_in_turn(&mut self, mut dead: Vec<String>) -> Done {
        for _ in 0..5 {
            self.among(&dead).try_for_each(Node::erase)?;
            self.start(&dead).await?;
            self.until_serving(&[]).await?;
            dead = self.workers(1).concat();
            self.kill(&dead).await?;
        }
        self.start(&dead).await
    }

    /// Damage must be found and repaired before the next fault, which may take the other copy.
    async fn flip_bits(&mut self, nodes: &[String]) -> Done {
        for node in self.nodes.iter().filter(|node| nodes.contains(&node.name)) {
            for file in disks::flip_bits(node, &mut self.random)? {
                self.options.say(&format!("  flipped a bit in {}", file.display()));
            }
        }
        self.start(nodes).await?;
        let deadline = Instant::now() + self.options.patience;
        loop {
            self.until_serving(&[]).await?;
            match self.system.check().await {
                Err(_) if Instant::now() < deadline => self.wait(500..=500).await,
                verdict => return verdict,
            }
        }
    }

    /// Everything is dead. The rest must serve in full before these workers are replaced by empty
    /// ones.
    async fn return_without(&mut self, lost: &[String]) -> Done {
        self.among(lost).try_for_each(Node::erase)?;
        self.start(&self.named(|node| !lost.contains(&node.name))).await?;
        self.until_serving(lost).await?;
        self.begin("never-came-back", Tolerated, lost);
        self.wait(2000..=4000).await;
        self.start(lost).await
    }

    async fn two_down(&mut self, name: &str, pair: &[String], kind: Kind) -> Done {
        let (returning, last) = pair.split_at(usize::from(kind == Kind::StaleReturn));
        if kind == Kind::StaleReturn {
            self.begin("kill-worker", Tolerated, returning);
            self.kill(returning).await?;
            self.wait(2000..=3000).await;
        }
        // Until both have surely stopped, their rows may be answered or refused.
        self.begin("second-going-down", Outage, pair);
        if kind == Kind::TwoPaused {
            self.pause(last)?;
            self.wait(100..=100).await;
        } else {
            self.kill(last).await?;
        }
        // Two paused processes may have both copies of other clusters' rows too.
        let is_wider = kind == Kind::TwoPaused && self.in_whole_processes(pair) != pair;
        self.begin(name, if is_wider { Outage } else { TwoDown }, pair);
        if kind == Kind::StaleReturn {
            self.start(returning).await?;
            // In a system of two the rows must stay refused. Otherwise a third worker has what the
            // returning one missed, so it must take over, and from then on only one worker is down.
            if self.nodes.iter().filter(|node| node.cluster.is_some()).count() > 2 {
                // The bench's data is small, so a takeover gets no longer than a refusal would.
                let limit = std::time::Duration::from_secs(10);
                let late = |_| BenchError::Fault(format!("{returning:?} did not take over"));
                tokio::time::timeout(limit, self.until_serving(last)).await.map_err(late)??;
                self.begin("taken-over", Tolerated, last);
            }
        }
        self.wait(OUTLAST_REFUSAL_MS..=OUTLAST_REFUSAL_MS).await;
        if kind == Kind::TwoPaused { self.resume(last) } else { self.start(last).await }
    }
}
