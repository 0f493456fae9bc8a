//! Changing a slice's roles. Slice 0 is on workers 0 and 1.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use understudy_council::{Change, Claim, Client, CouncilError, Positions, Refusal, Suspicion};
use understudy_placement::{Epoch, Incarnation, Member, Position, Roles, SliceId, WorkerId};

use crate::{System, simulate};

const SLICE: SliceId = SliceId(0);

fn change(from_epoch: u64, acting: Member, standby: Option<Member>, last: Position) -> Vec<Change> {
    let claim = Some(Claim::lossless(last));
    let roles = Roles { epoch: Epoch::default(), acting, standby, third_worker: None };
    vec![Change { slice: SLICE, from_epoch: Epoch(from_epoch), roles, claim }]
}

async fn record(client: &Client, position: Position) -> Result<(), CouncilError> {
    let mut positions = Positions::default();
    positions.note(SLICE, position);
    client.record(positions).await
}

fn suspicion_of(worker: u32) -> Suspicion {
    Suspicion { suspect: WorkerId(worker), episode: 0 }
}

async fn refusal(
    client: &Client,
    from: Member,
    changes: Vec<Change>,
    suspect: Option<u32>,
) -> Option<Refusal> {
    client.reconfigure(from, changes, suspect.map(suspicion_of)).await.unwrap()[0].refusal
}

/// Both copies current, in epoch 1.
async fn pair(system: &System) -> [(Client, Member); 2] {
    let [(client, primary), (other, fallback)] = [system.worker(0).await, system.worker(1).await];
    assert_eq!(
        refusal(&client, primary, change(0, primary, Some(fallback), Position::default()), None)
            .await,
        None
    );
    [(client, primary), (other, fallback)]
}

#[test]
fn a_removed_copy_cannot_return_by_itself_or_in_a_dead_incarnation() {
    simulate(1, 3, |system| async move {
        let ([(client, primary), (_, fallback)], last) = (pair(&system).await, Position::default());
        system.world.kill(fallback.worker);
        assert_eq!(refusal(&client, primary, change(1, primary, None, last), Some(1)).await, None);
        assert_eq!(
            refusal(&client, primary, change(1, primary, None, last), Some(1)).await,
            None,
            "a repeat"
        );

        let (returner, returned) = system.worker(1).await;
        assert_eq!(returned.incarnation, Incarnation(2));
        assert_eq!(returner.map().roles(SLICE).standby, None);
        assert_eq!(
            refusal(&returner, returned, change(1, returned, None, last), None).await,
            Some(Refusal::Epoch)
        );
        assert_eq!(
            refusal(&returner, returned, change(2, primary, Some(returned), last), None).await,
            Some(Refusal::NotCurrent)
        );
        // It may take the survivor's place, but not from below what is recorded.
        record(&client, Position { epoch: Epoch(2), index: 1 }).await.unwrap();
        assert_eq!(
            refusal(&returner, returned, change(2, returned, None, last), None).await,
            Some(Refusal::OldDisk)
        );
        let late = change(2, primary, Some(fallback), last);
        assert_eq!(refusal(&client, primary, late, None).await, Some(Refusal::StaleIncarnation));

        let mut news = returner.watch_map();
        assert_eq!(
            refusal(&client, primary, change(2, primary, Some(returned), last), None).await,
            None
        );
        news.wait_for(|map| map.roles(SLICE).standby == Some(returned)).await.unwrap();
    });
}

#[test]
fn a_worker_that_answers_the_leader_is_evicted_only_if_the_suspicion_is_repeated_for() {
    simulate(2, 3, |system| async move {
        let [(client, primary), _] = pair(&system).await;
        let report =
            || refusal(&client, primary, change(1, primary, None, Position::default()), Some(1));
        assert_eq!(report().await, Some(Refusal::Uncorroborated));
        sleep(Duration::from_millis(700)).await;
        assert_eq!(report().await, None);
    });
}

#[test]
fn a_reporter_that_can_speak_but_not_hear_wins_nothing() {
    simulate(2, 3, |system| async move {
        let [(client, primary), _] = pair(&system).await;
        system.members().for_each(|member| system.world.cut_one_way(member, primary.worker));
        for _ in 0..10 {
            let suspicion = client.reconfigure(
                primary,
                change(1, primary, None, Position::default()),
                Some(suspicion_of(1)),
            );
            assert!(timeout(Duration::from_millis(500), suspicion).await.is_err());
        }
        assert_eq!(system.operator.refresh_map().await.unwrap().roles(SLICE).epoch, Epoch(1));
    });
}

#[test]
fn a_recorded_position_exposes_an_old_disk() {
    simulate(3, 3, |system| async move {
        let [(client, _), (_, fallback)] = pair(&system).await;
        let at = |index| Position { epoch: Epoch(1), index };
        record(&client, at(7)).await.unwrap();
        system.world.kill(fallback.worker);

        let (client, restarted) = system.worker(0).await;
        assert_eq!(client.recorded(SLICE).await.unwrap(), at(7));
        assert_eq!(
            refusal(&client, restarted, change(1, restarted, None, at(6)), Some(1)).await,
            Some(Refusal::OldDisk)
        );
        assert_eq!(
            refusal(&client, restarted, change(1, restarted, None, at(7)), Some(1)).await,
            None
        );
        assert_eq!(record(&client, at(8)).await, Err(CouncilError::WritesLost(SLICE)));
    });
}

#[test]
fn a_worker_hears_only_of_its_own_slices_until_it_asks() {
    simulate(4, 3, |system| async move {
        pair(&system).await;
        let (bystander, _) = system.worker(3).await;
        assert_eq!(bystander.refresh_own_slices().await.unwrap().roles(SLICE).epoch, Epoch(0));
        assert_eq!(bystander.refresh_map().await.unwrap().roles(SLICE).epoch, Epoch(1));
    });
}
