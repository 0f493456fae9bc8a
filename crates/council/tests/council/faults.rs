//! Seeded faults of every kind, while clients take timestamps and race to change one slice's roles.
//!
//! `COUNCIL_SEEDS=100..200` chooses other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use understudy_council::{Change, Client, CommitDecision, MemberState, Proposal, When};
use understudy_host::simulated::DiskImage;
use understudy_placement::{
    CouncilId, Epoch, GatewayId, Incarnation, Member, Roles, SliceId, Timestamp,
};
use understudy_rows::TableId;

use crate::{System, seconds, simulate};

const SLICE: SliceId = SliceId(0);

/// All that any client has been told.
#[derive(Clone, Debug, Default, PartialEq)]
struct History {
    timestamps: BTreeSet<Timestamp>,
    roles: BTreeMap<Epoch, Roles>,
}

impl History {
    fn newest(&self) -> (Option<Timestamp>, Option<Epoch>) {
        (self.timestamps.last().copied(), self.roles.keys().next_back().copied())
    }

    fn note(&mut self, roles: Roles) {
        assert_eq!(
            *self.roles.entry(roles.epoch).or_insert(roles),
            roles,
            "one epoch had two sets of roles"
        );
    }
}

async fn take_timestamps(system: System, client: Client, history: Arc<Mutex<History>>) {
    loop {
        sleep(Duration::from_millis(system.world.roll(1..=60))).await;
        let (timestamp_before, epoch_before) = history.lock().newest();
        let Ok(stamp) = client.timestamp().await else { continue };
        assert!(Some(stamp.timestamp) > timestamp_before, "a timestamp went back");
        assert!(history.lock().timestamps.insert(stamp.timestamp), "a timestamp was issued twice");
        let roles = *client.map().roles(SLICE);
        assert!(Some(roles.epoch) >= epoch_before, "a stamp came with an old map");
        history.lock().note(roles);
    }
}

async fn change_roles(
    system: System,
    client: Client,
    pair: [Member; 2],
    history: Arc<Mutex<History>>,
) {
    for index in 0.. {
        sleep(Duration::from_millis(system.world.roll(1..=40))).await;
        let (old, (_, epoch_before)) = (*client.map().roles(SLICE), history.lock().newest());
        let roles = Roles {
            acting: pair[0],
            standby: Some(pair[1]),
            // This makes every request differ from every other.
            third_worker: Some(Member { incarnation: Incarnation(index), ..pair[0] }),
            ..old
        };
        let change = Change { slice: SLICE, from_epoch: old.epoch, roles, claim: None };
        let Ok(verdicts) = client.reconfigure(pair[0], vec![change], None).await else { continue };
        assert!(Some(verdicts[0].roles.epoch) >= epoch_before, "a change of roles was forgotten");
        history.lock().note(verdicts[0].roles);
    }
}

struct Nemesis {
    system: System,
    backups: Vec<(CouncilId, DiskImage)>,
    /// The council outlives one bad disk at a time: this member has one, and has not been seen to
    /// recover.
    bad_disk: Option<CouncilId>,
}

impl Nemesis {
    async fn strike(&mut self) {
        let (system, world) = (self.system.clone(), self.system.world.clone());
        let pick = || CouncilId(world.roll(0..=u64::from(system.config.members) - 1) as u32);
        let states = system.states().await;
        self.bad_disk.take_if(|member| {
            states[member.0 as usize].is_some_and(|state| state != MemberState::Recovering)
        });
        let leader =
            system.members().find(|member| states[member.0 as usize] == Some(MemberState::Leading));
        let victim = leader.filter(|_| world.roll(0..=1) == 0).unwrap_or_else(pick);
        self.backups.push((victim, world.disk(victim).image()));
        match world.roll(0..=15) {
            0 => world.kill(victim),
            1 => world.cut_power(victim),
            2 => world.pause(victim),
            3 => world.isolate(victim),
            4 => world.cut(victim, pick()),
            5 => system.members().for_each(|other| world.cut_one_way(other, victim)),
            6 => world.cut(victim, GatewayId(0)),
            7 => system.members().for_each(|member| world.cut_power(member)),
            8 => system.start(victim),
            9..=11 if self.bad_disk.is_none() => self.spoil_disk(victim),
            _ => self.relent(),
        }
    }

    fn spoil_disk(&mut self, victim: CouncilId) {
        let (world, disk) = (&self.system.world, self.system.world.disk(victim));
        world.cut_power(victim);
        let backups: Vec<_> = self.backups.iter().filter(|(member, _)| *member == victim).collect();
        let size = disk.image().0.get("raft").map_or(0, Vec::len);
        match world.roll(0..=2) {
            0 => disk.restore(DiskImage::default()),
            1 => disk.restore(backups[world.roll(0..=backups.len() as u64 - 1) as usize].1.clone()),
            _ => disk.flip_bit("raft", world.roll(0..=size as u64) as usize),
        }
        self.bad_disk = Some(victim);
        self.system.start(victim);
    }

    fn relent(&self) {
        let world = &self.system.world;
        world.heal();
        for member in self.system.members() {
            if world.is_running(member) { world.resume(member) } else { self.system.start(member) }
        }
    }
}

fn run(seed: u64) -> History {
    simulate(seed, if seed.is_multiple_of(2) { 3 } else { 5 }, |system| async move {
        let history = Arc::<Mutex<History>>::default();
        let ((first, one), (second, other)) = (system.worker(0).await, system.worker(1).await);
        tokio::spawn(change_roles(system.clone(), first, [one, other], history.clone()));
        tokio::spawn(change_roles(system.clone(), second, [other, one], history.clone()));
        for number in 0..2 {
            let (gateway, _) = system.gateway(number).await;
            tokio::spawn(take_timestamps(system.clone(), gateway.clone(), history.clone()));
            tokio::spawn(take_timestamps(system.clone(), gateway, history.clone()));
        }
        system.world.set_latency_ms(0..=system.world.roll(1..=20));
        let mut nemesis = Nemesis { system: system.clone(), backups: Vec::new(), bad_disk: None };
        for _ in 0..50 {
            sleep(Duration::from_millis(system.world.roll(0..=2_500))).await;
            nemesis.strike().await;
        }
        nemesis.relent();
        sleep(seconds(8)).await;
        let before = history.lock().newest();
        sleep(seconds(2)).await;
        let after = history.lock().newest();
        assert!(
            after.0 > before.0 && after.1 > before.1,
            "the council did not come back: {:?}",
            system.operator.status().await
        );
        let states = system.states().await;
        assert!(
            states.iter().all(|state| state.is_some_and(|state| state != MemberState::Recovering)),
            "{states:?}"
        );
        history.lock().clone()
    })
}

#[test]
fn timestamps_never_repeat_or_go_back_and_changes_are_never_forgotten() {
    let seeds = std::env::var("COUNCIL_SEEDS").unwrap_or("0..40".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let history = run(seed);
        println!("  {} timestamps, {} epochs", history.timestamps.len(), history.roles.len());
    }
}

#[test]
fn a_seed_replays() {
    assert!(run(1_000) == run(1_000) && run(1_001) == run(1_001));
}

#[test]
fn a_new_leader_does_not_call_a_table_unchanged() {
    simulate(1, 3, async |system| {
        let ((writer, transaction), (reader, _)) =
            (system.gateway(0).await, system.gateway(1).await);
        let last_changes = async || {
            let now = reader.timestamp().await.unwrap().timestamp;
            let of = async |table| reader.last_changed(TableId(table), now).await.unwrap();
            [of(1).await, of(2).await]
        };
        let kept = reader.timestamp().await.unwrap().timestamp;
        let early = Proposal {
            transaction: transaction(0),
            participants: Vec::new(),
            positions: Default::default(),
            recorded: Default::default(),
            used: Vec::new(),
            replaced: Vec::new(),
            when: When::Early { written: vec![TableId(1)] },
        };
        let Ok(CommitDecision::Stamped(commit)) = writer.commit(early).await else { panic!() };
        let changes = last_changes().await;
        assert!(changes[0] >= commit && changes[1] <= kept, "{changes:?}");

        let transaction = transaction(1);
        let when = When::Now {
            snapshot: kept,
            catalog_keys: Vec::new(),
            catalog_changes: Vec::new(),
            author: None,
            written: vec![TableId(2)],
        };
        let decision = writer
            .commit(Proposal {
                transaction,
                participants: Vec::new(),
                positions: Default::default(),
                recorded: Default::default(),
                used: Vec::new(),
                replaced: Vec::new(),
                when,
            })
            .await
            .unwrap();
        let CommitDecision::Committed(stamped) = decision else { panic!("{decision:?}") };
        assert_eq!(last_changes().await, [changes[0], stamped]);

        system.world.kill(system.leader().await);
        assert!(last_changes().await[0] >= commit);
    });
}
