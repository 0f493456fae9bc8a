//! The scrub finds damage before the other copy is needed.

use tokio::time::sleep;
use understudy_fallback::Settings;

use super::{A, B, C, idle_with};
use crate::ledger::{FILES_KEPT, contents_of};
use crate::system::seconds;

fn scrubbing() -> Settings {
    Settings { scrub_rest: seconds(10), ..Settings::default() }
}

#[test]
fn the_scrub_makes_up_for_a_damaged_log_and_then_for_a_damaged_checkpoint() {
    idle_with(2, scrubbing(), async |system| {
        for directory in ["log/", "checkpoints/"] {
            system.damage_all(A, directory);
            sleep(seconds(30)).await;
        }
        system.assert_survives_loss_of(B, A).await;
    });
}

#[test]
fn the_scrub_repairs_what_a_third_worker_stores() {
    idle_with(3, scrubbing(), async |system| {
        system.world.kill(B);
        system.compact(A).await;
        sleep(seconds(20)).await;
        system.compact(A).await;
        for directory in ["log/", "third-copies/"] {
            system.damage_all(C, directory);
            sleep(seconds(30)).await;
        }
        system.assert_survives_loss_of(A, B).await;
    });
}

#[test]
fn the_scrub_reaches_the_last_file_of_a_worker_that_restarts_too_often_for_a_pass() {
    let bytes = contents_of("slice-0/0123456789abcde").len() as u64;
    let settings = Settings { scrub_bytes_per_second: bytes / 10, ..scrubbing() };
    idle_with(2, settings, async |system| {
        let files = system.files(A);
        system.world.kill(A);
        system.world.disk(A).lose_file("scrub");
        files.iter().for_each(|file| system.world.disk(A).flip_bit(file, 100));
        for _ in 0..3 * FILES_KEPT {
            system.boot(A);
            sleep(seconds(25)).await;
            system.world.kill(A);
        }
        assert!(system.has_intact(A, &files));
    });
}

#[test]
fn the_scrub_reads_every_file_within_its_period_however_low_its_least_speed() {
    let settings = Settings { scrub_bytes_per_second: 1, scrub_period: seconds(30), ..scrubbing() };
    let bytes = contents_of("slice-0/0123456789abcde").len();
    assert!(bytes > 2 * 30, "at its least speed it would not get past the first file");
    idle_with(2, settings, async |system| {
        let files = system.files(A);
        assert!(files.len() > 1);
        files.iter().for_each(|file| system.world.disk(A).flip_bit(file, 100));
        sleep(seconds(31)).await;
        assert!(system.has_intact(A, &files));
    });
}
