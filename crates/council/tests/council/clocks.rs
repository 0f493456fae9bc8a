//! Wrong clocks, and the history that `AS OF` reads.

use futures::future::{join, join_all};
use understudy_council::{IssuedTimestamp, serve_with_history};
use understudy_host::{Bug, Host};
use understudy_placement::Timestamp;

use super::*;

const TWO_DAYS: i64 = 48 * 3600;

/// Times that have been noted, each with the timestamp that it had just afterwards.
struct Past {
    system: System,
    right_clock: Host,
    moments: Vec<(i64, Timestamp)>,
}

impl Past {
    async fn begin(system: &System) -> Past {
        for member in system.members() {
            serve_with_history(&system.world.boot(member), system.config.clone(), seconds(3600));
        }
        sleep(seconds(100)).await;
        let right_clock = system.world.boot(WorkerId(0));
        let mut past = Past { system: system.clone(), right_clock, moments: Vec::new() };
        past.go_on(3).await;
        past
    }

    /// Makes some commits, a second apart, and gives the time after each.
    async fn commit(&self, count: usize) -> Vec<(i64, Timestamp)> {
        let ((client, id), mut commits) = (self.system.gateway(0).await, Vec::new());
        for sequence in 1..=count as u64 {
            let committed = crate::catalog::commit_nothing(&client, id(sequence)).await;
            sleep(Duration::from_millis(500)).await;
            commits.push((self.right_clock.time_of_day(), committed));
            sleep(Duration::from_millis(500)).await;
        }
        commits
    }

    async fn go_on(&mut self, count: usize) {
        let commits = self.commit(count).await;
        self.moments.extend(commits);
    }

    /// Each time must show the commit before it, and not the next.
    async fn verify(&self) {
        for (nth, &(time, committed)) in self.moments.iter().enumerate() {
            let found = self.system.operator.timestamp_at(time).await.unwrap().unwrap();
            let next = self.moments.get(nth + 1).map_or(Timestamp(u64::MAX), |it| it.1);
            assert!((committed..next).contains(&found), "moment {nth}");
        }
    }
}

#[test]
fn one_wrong_clock_changes_no_answer_even_while_it_leads() {
    for error in [-60, TWO_DAYS] {
        simulate(1, 3, async |system| {
            let mut past = Past::begin(&system).await;
            let [leader, second, third] = system.ranks().await;
            system.world.set_clock_error(leader, error);
            past.go_on(3).await;
            past.verify().await;

            // Whichever member leads next, only one other is left to compare its clock with.
            system.world.set_clock_error(leader, 0);
            sleep(seconds(2)).await;
            system.world.set_clock_error(second, error);
            sleep(seconds(2)).await;
            system.world.kill(leader);
            past.go_on(3).await;
            system.world.set_clock_error(second, 0);
            sleep(seconds(2)).await;
            system.world.set_clock_error(third, error);
            past.go_on(3).await;
            past.verify().await;
        });
    }
}

#[test]
fn a_moment_in_which_every_clock_is_wrong_leaves_the_past_as_it_was() {
    for error in [-60, TWO_DAYS] {
        simulate(1, 3, async |system| {
            let mut past = Past::begin(&system).await;
            system.members().for_each(|member| system.world.set_clock_error(member, error));
            past.commit(3).await;
            system.members().for_each(|member| system.world.set_clock_error(member, 0));
            past.go_on(3).await;
            past.verify().await;
        });
    }
}

#[test]
fn the_councils_clock_says_which_times_are_in_the_future() {
    simulate(1, 3, async |system| {
        let now = Past::begin(&system).await.right_clock.time_of_day();
        let at = async |seconds: i64| system.operator.timestamp_at(now + seconds * 1_000_000).await;
        assert!(at(1).await.unwrap().is_ok());
        assert_eq!(at(60).await.unwrap(), Err(understudy_council::Unreadable::InFuture));
    });
}

#[test]
fn the_present_lacks_no_commit_when_the_clock_has_gone_back_a_little() {
    for (before_step, after_step) in [(0, 0), (0, 3), (3, 0), (3, 3)] {
        simulate(1, 3, async |system| {
            Past::begin(&system).await;
            let (client, id) = system.gateway(0).await;
            let committed = crate::catalog::commit_nothing(&client, id(1)).await;
            let began = tokio::time::Instant::now();
            sleep(seconds(before_step)).await;
            system.members().for_each(|it| system.world.set_clock_error_in_micros(it, -90_000));
            for sequence in 0..after_step {
                sleep(seconds(1)).await;
                crate::catalog::commit_nothing(&client, id(2 + sequence)).await;
            }

            let ago = began.elapsed();
            let reading = client.read_clock(ago).await.unwrap();
            let then = Some(reading.now - ago.as_micros() as i64).max(reading.least_then).unwrap();
            assert!(client.timestamp_at(then).await.unwrap().unwrap() >= committed);
        });
    }
}

/// A leader is preparing an entry, a while after its last, when the council passes to another
/// member and back. Gives whether each time just after that stands for one moment.
fn are_times_right_after_leading_again(seed: u64, bug: Option<Bug>) -> bool {
    simulate(seed, 3, async |system| {
        bug.into_iter().for_each(|bug| system.world.plant(bug));
        let past = Past::begin(&system).await;
        system.world.kill(GatewayId(0));
        sleep(seconds(10) + Duration::from_millis(50 * seed)).await;
        let [leader, second, third] = system.ranks().await;
        let client = system.operator.clone();
        client.timestamp().await.unwrap();

        // It must compare the clocks before it can date the entry, and that waits for the third.
        system.world.pause(third);
        system.world.set_clock_error(leader, 60);
        past.right_clock.spawn(async move { drop(client.allocate_ids(1).await) });
        sleep(Duration::from_millis(10)).await;
        system.operator.hand_over(leader, second).await.unwrap();
        for _ in 0..10 {
            sleep(Duration::from_millis(10)).await;
            system.operator.hand_over(second, leader).await.unwrap();
        }
        system.world.resume(third);
        let mut times = Vec::new();
        for _ in 0..100 {
            sleep(Duration::from_millis(20)).await;
            times.push(past.right_clock.time_of_day());
        }
        past.verify().await;
        for time in times {
            if system.operator.timestamp_at(time).await.unwrap().is_err() {
                return false;
            }
        }
        true
    })
}

#[test]
fn a_leader_that_is_elected_again_logs_nothing_for_its_ended_tenure() {
    let right =
        |bug| (0..10).filter(|&seed| are_times_right_after_leading_again(seed, bug)).count();
    assert_eq!(right(None), 10);
    assert_eq!(right(Some(Bug::LogForEndedTenure)), 0);
}

/// Whether the times that the council gives are right while many entries are under way. A commit's
/// lies between its request and its answer, by the council's clock. Unless that goes back, a
/// snapshot's shows just the commits that it does.
fn dates_overlapping_commits(seed: u64, step_back: i64, bug: Option<Bug>) -> bool {
    simulate(seed, 3, async |system| {
        bug.into_iter().for_each(|bug| system.world.plant(bug));
        let past = Past::begin(&system).await;
        let (client, id) = system.gateway(0).await;
        system.world.set_latency_ms(4..=6);
        let commit = async |nth: u64| {
            sleep(Duration::from_millis(2 * nth)).await;
            if nth == 50 {
                system
                    .members()
                    .for_each(|it| system.world.set_clock_error_in_micros(it, -step_back));
            }
            let asked = past.right_clock.time_of_day();
            let committed = crate::catalog::commit_nothing(&client, id(1 + nth)).await;
            (
                asked,
                committed,
                past.right_clock.time_of_day() - if nth < 50 { 0 } else { step_back },
            )
        };
        let snapshot = async |nth: u64| {
            sleep(Duration::from_millis(3 * nth)).await;
            client.timestamp().await.unwrap()
        };
        let (commits, snapshots) =
            join(join_all((0..100).map(commit)), join_all((0..100).map(snapshot))).await;
        let mut is_right = true;
        for (asked, committed, answered) in commits {
            let time = client.time_of(committed).await.unwrap().unwrap();
            is_right &= (asked - step_back..=answered).contains(&time);
            let shows_it = |it: &IssuedTimestamp| (committed < it.timestamp) == (time <= it.time);
            is_right &= step_back > 0 || snapshots.iter().all(shows_it);
        }
        is_right
    })
}

#[test]
fn entries_that_overlap_are_dated_rightly_even_if_the_clock_goes_back() {
    for (seed, step_back) in (1..=4).flat_map(|seed| [(seed, 0), (seed, 3_000), (seed, 90_000)]) {
        assert!(dates_overlapping_commits(seed, step_back, None), "{seed}, {step_back}");
    }
    assert!(!dates_overlapping_commits(1, 0, Some(Bug::ForgetEarlierEntries)));
}
