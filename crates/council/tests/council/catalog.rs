//! The catalog, decisions, the horizon, and gateways that go away.

use std::sync::{Arc, Mutex};

use tokio::time::sleep;
use understudy_council::{
    CatalogChange, CatalogEntry, Client, CommitDecision, CouncilError, Decision, Positions,
    Proposal, Settled, Stamp, When,
};
use understudy_host::Service;
use understudy_host::simulated::Firewall;
use understudy_placement::{GatewayId, Outcome, SliceId, Timestamp, TransactionId, Watermark};
use understudy_rows::TableId;

use crate::{seconds, simulate};

fn put(key: &str, table: u64) -> CatalogChange {
    CatalogChange {
        is_listed: true,
        is_temporary: false,
        key: key.into(),
        entry: Some(CatalogEntry { value: "".into(), table: Some(TableId(table)) }),
    }
}

fn remove(key: &str) -> CatalogChange {
    CatalogChange { key: key.into(), entry: None, is_listed: true, is_temporary: false }
}

async fn now(client: &Client) -> Timestamp {
    client.timestamp().await.unwrap().timestamp
}

async fn settle(client: &Client, by: TransactionId, settled: TransactionId, watermark: Watermark) {
    let by = (by.gateway, by.incarnation);
    let (transactions, positions) = (vec![settled], Positions::default());
    let accepted = client.report_settled(Settled { by, transactions, positions, watermark });
    client.flush_reports().await;
    assert!(accepted.await);
}

async fn listed(client: &Client, transaction: TransactionId) -> Option<Stamp> {
    let snapshot = now(client).await;
    client.outcomes(None, snapshot).of(transaction)
}

pub async fn commit_nothing(client: &Client, transaction: TransactionId) -> Timestamp {
    match propose(client, transaction, changing(now(client).await, Vec::new())).await {
        CommitDecision::Committed(timestamp) => timestamp,
        decision => panic!("{decision:?}"),
    }
}

pub async fn commit(client: &Client, transaction: TransactionId, changes: Vec<CatalogChange>) {
    let decision = propose(client, transaction, changing(now(client).await, changes)).await;
    assert!(matches!(decision, CommitDecision::Committed(_)), "{decision:?}");
}

fn changing(snapshot: Timestamp, catalog_changes: Vec<CatalogChange>) -> When {
    When::Now {
        snapshot,
        catalog_keys: Vec::new(),
        catalog_changes,
        author: None,
        written: Vec::new(),
    }
}

async fn propose(client: &Client, transaction: TransactionId, when: When) -> CommitDecision {
    client
        .commit(Proposal {
            transaction,
            participants: vec![SliceId(1)],
            positions: Positions::default(),
            recorded: Default::default(),
            used: Vec::new(),
            replaced: Vec::new(),
            when,
        })
        .await
        .unwrap()
}

fn unconditionally() -> When {
    When::Now {
        written: Vec::new(),
        snapshot: Timestamp::default(),
        catalog_keys: Vec::new(),
        catalog_changes: Vec::new(),
        author: None,
    }
}

fn keys(client: &Client, snapshot: Timestamp) -> Vec<String> {
    client
        .catalog_at(snapshot)
        .unwrap()
        .scan("table/")
        .map(|(key, _)| key[6..].to_owned())
        .collect()
}

#[test]
fn a_proposal_that_is_repeated_is_refused_for_the_same_reason() {
    simulate(1, 3, |system| async move {
        let (client, transaction) = system.gateway(0).await;
        let snapshot = now(&client).await;
        commit(&client, transaction(2), vec![put("table/a", 1)]).await;
        for _ in 0..2 {
            let when = When::Now {
                written: Vec::new(),
                snapshot,
                catalog_keys: vec!["table/a".to_owned()],
                catalog_changes: Vec::new(),
                author: None,
            };
            let conflict = CouncilError::Conflict { key: "table/a".to_owned() };
            assert_eq!(
                propose(&client, transaction(1), when).await,
                CommitDecision::Refused(conflict)
            );
        }
    });
}

#[test]
fn a_change_commits_above_every_snapshot_that_lacks_it() {
    simulate(1, 3, |system| async move {
        let ((writer, transaction), (reader, other)) =
            (system.gateway(0).await, system.gateway(1).await);
        let before = now(&reader).await;
        let change = changing(before, vec![put("table/a", 1), put("user/b", 2)]);
        let (decision, during) =
            tokio::join!(propose(&writer, transaction(1), change), now(&reader));
        let CommitDecision::Committed(committed) = decision else { panic!("{decision:?}") };
        let after = now(&reader).await;
        assert!(during < committed && committed < after);
        assert!(keys(&reader, during).is_empty());
        assert_eq!(keys(&reader, after), ["a"]);

        let conflict = CouncilError::Conflict { key: "table/a".into() };
        assert_eq!(reader.check_catalog(&["table/a".into()], before, after), Err(conflict.clone()));
        assert_eq!(reader.check_catalog(&["table/*".into()], before, after), Err(conflict.clone()));
        assert_eq!(reader.check_catalog(&["table/a".into()], before, during), Ok(()));
        assert_eq!(reader.check_catalog(&["table/z".into()], before, after), Ok(()));
        let rival = changing(before, vec![put("table/a", 3), put("table/c", 4)]);
        assert_eq!(propose(&reader, other(1), rival).await, CommitDecision::Refused(conflict));
        assert_eq!(keys(&reader, now(&reader).await), ["a"]);
    });
}

#[test]
fn a_table_is_dropped_once_no_snapshot_sees_it_under_any_name() {
    simulate(2, 3, |system| async move {
        let ((gateway, transaction), (worker, _)) =
            (system.gateway(0).await, system.worker(0).await);
        commit(&gateway, transaction(1), vec![put("table/a", 1), put("table/b", 2)]).await;
        let snapshot = now(&gateway).await;
        let hold = gateway.hold(snapshot);
        commit(
            &gateway,
            transaction(2),
            vec![remove("table/a"), remove("table/b"), put("table/c", 2)],
        )
        .await;
        system.start(system.leader().await);
        sleep(seconds(60)).await;
        assert_eq!(keys(&gateway, snapshot), ["a", "b"]);
        assert_eq!((worker.horizon(), worker.is_dropped(TableId(1))), (snapshot, false));

        drop(hold);
        sleep(seconds(5)).await;
        assert_eq!([1, 2].map(|table| worker.is_dropped(TableId(table))), [true, false]);
        assert!(matches!(gateway.catalog_at(snapshot), Err(CouncilError::SnapshotTooOld { .. })));
        let (newcomer, _) = system.gateway(1).await;
        assert_eq!(keys(&newcomer, now(&newcomer).await), ["c"]);
    });
}

#[test]
fn a_paused_gateway_is_given_up_and_cannot_commit_afterwards() {
    simulate(3, 3, |system| async move {
        let ((paused, transaction), (reader, _)) =
            (system.gateway(0).await, system.gateway(1).await);
        let ((worker, _), snapshot) = (system.worker(0).await, now(&paused).await);
        let _hold = paused.hold(snapshot);
        let late = changing(snapshot, vec![put("table/a", 1)]);
        system.world.pause(GatewayId(0));
        let began = tokio::time::Instant::now();
        assert!(keys(&reader, now(&reader).await).is_empty());
        assert!(began.elapsed() < seconds(1), "a reader waited {:?}", began.elapsed());
        sleep(seconds(2)).await;
        assert!(!worker.is_orphan(transaction(1)));
        sleep(seconds(10)).await;
        assert!(worker.is_orphan(transaction(1)) && worker.horizon() <= snapshot);
        assert_eq!(worker.abort(transaction(1)).await, Ok(Outcome::Aborted));
        sleep(seconds(3_580)).await;
        assert!(worker.horizon() <= snapshot);
        sleep(seconds(25)).await;
        assert!(worker.horizon() > snapshot);

        system.world.resume(GatewayId(0));
        let refused = CommitDecision::Refused(CouncilError::Aborted(transaction(1)));
        assert_eq!(propose(&paused, transaction(1), late).await, refused);
        assert!(keys(&reader, now(&reader).await).is_empty());
        sleep(seconds(2)).await;
        assert!(!worker.is_orphan(transaction(2)));
        system.world.kill(GatewayId(0));
        sleep(seconds(4)).await;
        assert!(worker.is_orphan(transaction(2)));
    });
}

#[test]
fn a_silent_gateway_uses_up_nobodys_share_of_the_catalog() {
    simulate(3, 3, |system| async move {
        let (_paused, (gateway, transaction)) = (system.gateway(0).await, system.gateway(1).await);
        system.world.pause(GatewayId(0));
        sleep(seconds(30)).await;
        for number in 1..=40 {
            let entry = Some(CatalogEntry { value: vec![0; 1 << 20].into(), table: None });
            let when = When::Now {
                snapshot: now(&gateway).await,
                catalog_keys: Vec::new(),
                catalog_changes: vec![CatalogChange { entry, ..remove("comment") }],
                author: Some(7),
                written: Vec::new(),
            };
            let decision = propose(&gateway, transaction(number), when).await;
            assert!(matches!(decision, CommitDecision::Committed(_)), "{decision:?}");
            sleep(seconds(1)).await;
        }
    });
}

#[test]
fn a_snapshot_is_given_up_when_it_keeps_too_many_of_a_superusers_changes() {
    simulate(3, 1, |system| async move {
        let (gateway, transaction) = system.gateway(0).await;
        let entry = Some(CatalogEntry { value: vec![0; 1 << 20].into(), table: None });
        let comment = || vec![CatalogChange { entry: entry.clone(), ..remove("comment") }];
        let mut snapshots = Vec::new();
        for number in 1..=140 {
            let snapshot = now(&gateway).await;
            snapshots.push((snapshot, gateway.hold(snapshot)));
            commit(&gateway, transaction(number), comment()).await;
        }
        sleep(seconds(10)).await;
        now(&gateway).await;
        let is_kept = |nth: usize| gateway.catalog_at(snapshots[nth].0).is_ok();
        assert_eq!([0, 10, 20, 139].map(is_kept), [false, false, true, true]);
    });
}

#[test]
fn large_entries_do_not_pile_up_in_the_log() {
    simulate(3, 3, |system| async move {
        let (gateway, transaction) = system.gateway(0).await;
        let [_, _, absent] = system.ranks().await;
        system.world.kill(absent);
        for number in 1..=140 {
            let entry = Some(CatalogEntry { value: vec![0; 1 << 20].into(), table: None });
            let comment = CatalogChange { entry, ..remove("comment") };
            commit(&gateway, transaction(number), vec![comment]).await;
            sleep(seconds(1) / 5).await;
        }
        system.start(absent);
        sleep(seconds(10)).await;
        let members = system.operator.status().await;
        assert!(members.iter().all(|member| member.unwrap().applied > 140), "{members:?}");
        for member in system.members() {
            let bytes = system.world.boot(member).disk.open("raft").unwrap().size().unwrap();
            assert!(bytes < 100 << 20, "{bytes}");
        }
    });
}

/// The slow network stands for the time that it takes to copy and to sync so many bytes.
#[test]
fn large_proposals_are_logged_one_at_a_time_and_only_once() {
    simulate(3, 3, |system| async move {
        let mut gateways = Vec::new();
        for number in 0..4 {
            gateways.push(system.gateway(number).await);
        }
        system.world.set_latency_ms(90..=90);
        let mebibytes = Arc::<Mutex<Vec<usize>>>::default();
        let noted = mebibytes.clone();
        system.world.eavesdrop(move |service, message| {
            if service == Service::Raft && message.len() >= 1 << 20 {
                noted.lock().unwrap().push(message.len() >> 20);
            }
        });
        let commits = gateways.iter().enumerate().map(|(nth, (gateway, transaction))| {
            let entry = Some(CatalogEntry { value: vec![0; 8 << 20].into(), table: None });
            let comment = CatalogChange { entry, ..remove(&format!("comment/{nth}")) };
            commit(gateway, transaction(1), vec![comment])
        });
        futures::future::join_all(commits).await;
        sleep(seconds(1)).await;
        assert_eq!(*mebibytes.lock().unwrap(), [8; 8]);
    });
}

#[test]
fn a_gateway_that_refuses_only_the_council_keeps_its_snapshots() {
    simulate(3, 3, |system| async move {
        let host = system.world.boot(GatewayId(0));
        host.answer_pings();
        let gateway = Client::new(&host, system.config.clone());
        gateway.register().await.unwrap();
        let ((worker, _), snapshot) = (system.worker(0).await, now(&gateway).await);
        let _hold = gateway.hold(snapshot);
        for member in system.members() {
            system.world.block_calls(member, GatewayId(0), Firewall::Refuses);
            system.world.block_calls(GatewayId(0), member, Firewall::Refuses);
        }
        now(&system.operator).await;
        sleep(seconds(20)).await;
        assert!(worker.horizon() <= snapshot);
        system.world.kill(GatewayId(0));
        sleep(seconds(4)).await;
        assert!(worker.horizon() > snapshot);
    });
}

#[test]
fn a_forgotten_commit_is_never_read_as_an_abort() {
    simulate(4, 3, |system| async move {
        let (gateway, transaction) = system.gateway(0).await;
        assert_eq!(gateway.outcome(transaction(1)).await, Ok(Decision::Undecided));
        commit(&gateway, transaction(1), Vec::new()).await;
        settle(&gateway, transaction(1), transaction(1), Watermark::default()).await;
        assert_eq!(gateway.outcome(transaction(1)).await, Ok(Decision::Forgotten));
        assert_eq!(
            gateway.abort(transaction(1)).await,
            Err(CouncilError::Forgotten(transaction(1)))
        );
    });
}

#[test]
fn a_commit_is_stamped_above_every_snapshot_that_was_issued_before_it() {
    simulate(5, 3, |system| async move {
        let (gateway, transaction) = system.gateway(0).await;
        let decision = propose(&gateway, transaction(1), unconditionally());
        let (decision, during) = tokio::join!(decision, now(&gateway));
        let CommitDecision::Committed(committed) = decision else { panic!("{decision:?}") };
        assert!(during < committed);
        assert_eq!(gateway.outcomes(None, during).of(transaction(1)), None);
        let after = now(&gateway).await;
        assert!(committed < after);
        let stamp = Stamp { timestamp: committed, is_decided: true };
        assert_eq!(gateway.outcomes(Some(SliceId(1)), after).of(transaction(1)), Some(stamp));
        assert_eq!(gateway.outcomes(Some(SliceId(2)), after).of(transaction(1)), None);
    });
}

#[test]
fn a_gateways_next_run_inherits_its_commits_and_fences_the_rest() {
    simulate(7, 3, |system| async move {
        let ((first, transaction), (other, _)) = (system.gateway(0).await, system.gateway(1).await);
        propose(&first, transaction(1), unconditionally()).await;
        system.world.kill(GatewayId(0));
        let (second, next) = system.gateway(0).await;
        let left = second.commits_to_adopt(next(1).gateway);
        assert_eq!(Vec::from_iter(left.iter().map(|(id, ..)| *id)), [transaction(1)]);
        assert_eq!(
            propose(&other, transaction(2), unconditionally()).await,
            CommitDecision::Forgotten
        );
    });
}

#[test]
fn a_watermark_may_pass_a_transaction_that_is_still_open() {
    simulate(8, 3, |system| async move {
        let (gateway, transaction) = system.gateway(0).await;
        commit(&gateway, transaction(3), Vec::new()).await;
        settle(&gateway, transaction(3), transaction(3), Watermark::new(4, [1, 3])).await;
        for finished in [2, 3] {
            assert_eq!(
                propose(&gateway, transaction(finished), unconditionally()).await,
                CommitDecision::Forgotten
            );
        }
        commit(&gateway, transaction(1), Vec::new()).await;
    });
}

#[test]
fn an_adopted_commit_leaves_the_list_and_its_gateway_is_still_told_the_truth() {
    simulate(9, 3, |system| async move {
        let (paused, transaction) = system.gateway(0).await;
        let (other, others) = system.gateway(1).await;
        commit(&paused, transaction(1), Vec::new()).await;
        let early = propose(&paused, transaction(2), When::Early { written: Vec::new() }).await;
        let CommitDecision::Stamped(timestamp) = early else { panic!("{early:?}") };
        let undecided = Stamp { timestamp, is_decided: false };
        assert_eq!(listed(&other, transaction(2)).await, Some(undecided));
        assert_eq!(other.commits_to_adopt(GatewayId(1)), []);

        system.world.pause(GatewayId(0));
        sleep(seconds(12)).await;
        assert_eq!(listed(&other, transaction(2)).await, None);
        let committed = listed(&other, transaction(1)).await.unwrap().timestamp;
        let adopted = (transaction(1), committed, vec![SliceId(1)]);
        assert_eq!(other.commits_to_adopt(GatewayId(1)), [adopted]);
        settle(&other, others(0), transaction(1), Watermark::default()).await;
        assert_eq!(listed(&other, transaction(1)).await, None);

        system.world.resume(GatewayId(0));
        assert!(matches!(paused.abort(transaction(1)).await, Ok(Outcome::Committed(_))));
        let refused = CommitDecision::Refused(CouncilError::Aborted(transaction(2)));
        assert_eq!(propose(&paused, transaction(2), When::At(timestamp)).await, refused);
    });
}
