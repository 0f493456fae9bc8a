//! What a reader waits for when it meets the rows of another gateway's commit.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_placement::GatewayId;
use understudy_rows::Filter;

use crate::system::{Statements, System, transcript};

const ACCOUNTS: i64 = 24;

/// Has gateway 0 move money until `until`, from every account to its neighbour, so that at any
/// moment its transactions are at every stage of their commits.
fn keep_transferring(system: &System, until: Instant, reads_first: bool) {
    for from in (0..ACCOUNTS).step_by(2) {
        let gateway = system.gateway(0);
        system.gateway(0).host().spawn(async move {
            while Instant::now() < until {
                let mut transaction = gateway.begin();
                if reads_first && transaction.balances(&[ACCOUNTS]).await.is_err() {
                    continue;
                }
                if transaction.add(&[(from, -1), (from + 1, 1)]).await.is_ok() {
                    _ = transaction.commit().await;
                }
            }
        });
    }
}

/// Pauses gateway 0 several times in the middle of its commits, and gives the longest that a reader
/// of every row then took on gateway 1.
async fn longest_read_beside_a_paused_gateway(system: &System, reads_first: bool) -> Duration {
    system.open(0..ACCOUNTS).await;
    let mut longest = Duration::ZERO;
    for round in 0..4 {
        let running = Duration::from_millis(60 + 3 * round);
        keep_transferring(system, Instant::now() + 2 * running, reads_first);
        sleep(running).await;
        system.world.pause(GatewayId(0));
        for _ in 0..4 {
            let began = Instant::now();
            let total = system.begin(1).await.total(&Filter::default()).await;
            assert_eq!(total.unwrap(), 100 * ACCOUNTS);
            longest = longest.max(began.elapsed());
            sleep(Duration::from_millis(700)).await;
        }
        system.world.resume(GatewayId(0));
        sleep(Duration::from_secs(1)).await;
    }
    println!("the longest read took {longest:?}");
    longest
}

#[test]
fn a_paused_gateway_delays_no_reader() {
    transcript(async |system| {
        let longest = longest_read_beside_a_paused_gateway(&system, false).await;
        assert!(longest < Duration::from_millis(100), "{longest:?}");
    });
}

#[test]
fn a_gateway_that_pauses_while_it_validates_delays_readers_until_it_is_found_silent() {
    transcript(async |system| {
        let longest = longest_read_beside_a_paused_gateway(&system, true).await;
        assert!(longest < Duration::from_secs(3), "{longest:?}");
    });
}

#[test]
fn the_commits_of_a_gateway_that_never_returns_leave_the_list() {
    transcript(async |system| {
        system.open(0..ACCOUNTS).await;
        keep_transferring(&system, Instant::now() + Duration::from_secs(1), false);
        sleep(Duration::from_millis(100)).await;
        system.world.kill(GatewayId(0));
        let listed = async || system.begin(1).await.view(&[]).await.unwrap().outcomes;
        assert!(listed().await.iter().next().is_some());
        sleep(Duration::from_secs(6)).await;
        assert!(listed().await.iter().next().is_none());
        assert_eq!(system.total().await, 100 * ACCOUNTS);
    });
}
