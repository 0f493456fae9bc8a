//! The loss of a slice's only current copy, on real processes.

use nix::sys::signal::Signal;

use crate::faults::{SUMMARY, all, key_on, load};
use crate::support::{System, eventually, rows};

impl System {
    fn destroy(&self, name: &str) {
        self.kill(name);
        std::fs::remove_dir_all(self.directory_of(name)).unwrap();
    }
}

#[tokio::test]
async fn an_evicted_worker_and_a_third_bring_back_what_a_destroyed_survivor_committed() {
    let system = System::start(&["--workers", "4"]);
    let (client, open) = (system.connect().await, system.connect().await);
    load(&client).await;
    let (own, peers) =
        (key_on(&client, "worker-0 worker-1").await, key_on(&client, "worker-1 worker-0").await);

    // It is evicted though nothing is wrong with its disk, and misses a batch, with its files, and small commits.
    system.signal("worker-0", Signal::SIGSTOP);
    rows(&client, "UPDATE t SET v = 1").await;
    rows(&client, &format!("UPDATE t SET note = 'missed' WHERE k IN ({own}, {peers})")).await;
    rows(&open, &format!("BEGIN; UPDATE t SET note = note || ', then locked' WHERE k = {own}")).await;
    system.destroy("worker-1");
    system.signal("worker-0", Signal::SIGCONT);

    eventually("it has taken over", || system.node("worker-0")["state"] == "serving");
    rows(&open, "COMMIT").await;
    assert_eq!(rows(&client, SUMMARY).await, all(1));
    let notes = rows(&client, "SELECT note FROM t WHERE note LIKE 'missed%' ORDER BY note").await;
    assert_eq!(notes, ["missed", "missed, then locked"]);

    system.launch("worker-1");
    system.wait_until_serving();
    system.check();
}
