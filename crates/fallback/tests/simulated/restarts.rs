//! What a restart has to replay.

use tokio::time::sleep;
use understudy_fallback::{Machine, Settings};
use understudy_placement::{Layout, WorkerId};

use crate::system::{milliseconds, run_with, seconds};

#[test]
fn a_checkpoint_comes_due_by_the_work_of_a_replay_however_small_the_log() {
    for (replay_work, is_bounded) in [(u64::MAX, false), (100, true)] {
        let settings = Settings { replay_work, log_bytes: 1 << 30, ..Settings::default() };
        run_with(1, Layout::even(2, 2).unwrap(), settings, async |system| {
            sleep(seconds(20)).await;
            system.stop_writing();
            sleep(seconds(3)).await;
            let worker = WorkerId(0);
            let lines = system.copy_on(worker).inspect().numbers.len() as u64;
            assert!(lines > 200, "{lines}");
            system.world.kill(worker);
            system.boot(worker);
            while system.worker(worker).is_none() {
                sleep(milliseconds(10)).await;
            }
            let replayed = system.copy_on(worker).inspect().replay_work();
            assert!(if is_bounded { replayed <= 100 } else { replayed >= lines }, "{replayed}");
            sleep(seconds(5)).await;
        });
    }
}
