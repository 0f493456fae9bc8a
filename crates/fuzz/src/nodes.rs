//! What nodes send each other and keep on disk. The seeds are what a short spell of work really sent and left.

use std::path::Path;
use std::sync::LazyLock;

use understudy_host::real;
use understudy_placement::{Incarnation, WorkerId};
use understudy_storage::Store;
use understudy_transaction::SliceState;

use crate::client::run;
use crate::rig::RIG;

const SEED_BYTES: usize = 16 << 10;

/// Goes on until the log has been trimmed, which leaves checkpoints.
static WORKED: LazyLock<()> = LazyLock::new(|| {
    run([
        "CREATE TABLE stock (k int PRIMARY KEY, name text, price numeric(8,2), day date)",
        "INSERT INTO stock SELECT n, 'item ' || n, n, date '2024-01-01' + n FROM generate_series(1, 40) n",
        "SELECT * FROM stock WHERE k = 2",
        "SELECT a.day, count(*) FROM stock a JOIN stock b ON a.price = b.k GROUP BY 1",
    ]);
    // Most of the time goes in this transaction, so that a checkpoint is likely to hold its undo journal.
    let undone =
        ["BEGIN", &"UPDATE stock SET price = price + 1 WHERE k % 3 = 0;".repeat(10), "ROLLBACK"].join(";");
    while files("worker-0/checkpoints").len() < 2 {
        run([
            "BEGIN; SELECT * FROM stock WHERE price > 3; UPDATE stock SET name = repeat('x', 500) WHERE k = 1; COMMIT",
            &undone,
            "BEGIN; UPDATE stock SET name = repeat('y', 500) WHERE k < 6; SELECT count(*) FROM stock; COMMIT",
        ]);
    }
});

fn files(directory: &str) -> Vec<Vec<u8>> {
    let entries = RIG.directory.join(directory).read_dir().into_iter().flatten().flatten();
    entries.filter_map(|entry| std::fs::read(entry.path()).ok()).collect()
}

fn seeds_from(directory: &str) -> Vec<Vec<u8>> {
    LazyLock::force(&WORKED);
    let files = files(directory);
    assert!(!files.is_empty(), "there is nothing in {directory}");
    files
}

pub fn message(bytes: &[u8]) {
    real::exercise_frames(bytes);
    understudy_council::fuzzing::messages(bytes);
    understudy_fallback::fuzzing::messages(bytes);
    understudy_transaction::fuzzing::messages(bytes);
    understudy_query::fuzzing::messages(bytes);
}

pub fn overheard() -> Vec<Vec<u8>> {
    LazyLock::force(&WORKED);
    let overheard = RIG.overheard.lock();
    overheard.values().filter(|message| message.len() <= SEED_BYTES).map(|message| message.to_vec()).collect()
}

pub fn log(bytes: &[u8]) {
    understudy_fallback::fuzzing::log::<SliceState>(bytes);
    understudy_council::fuzzing::file(bytes);
}

/// Each of a worker's batches, which begin as their file does, and the council's file.
pub fn logs() -> Vec<Vec<u8>> {
    let mut seeds = seeds_from("council-0");
    for file in seeds_from("worker-0/log").iter().filter(|file| file.iter().take(8).any(|&byte| byte != 0)) {
        let starts: Vec<_> = (0..file.len()).filter(|&at| file[at..].starts_with(&file[..8])).collect();
        seeds.extend(starts.windows(2).map(|batch| file[batch[0]..batch[1]].to_vec()));
    }
    seeds
}

/// A checkpoint holds a slice's undo journal, with its recent rows and its locks.
pub fn checkpoint(bytes: &[u8]) {
    let disk = real::disk(Path::new("no file is opened"));
    let store = Store::new(disk, WorkerId(0), Incarnation(1), understudy_storage::Settings::tiny());
    understudy_fallback::fuzzing::checkpoint::<SliceState>(&store, bytes);
}

pub fn checkpoints() -> Vec<Vec<u8>> {
    seeds_from("worker-0/checkpoints")
}

/// Only a segment's summary says where its pieces begin, so every place is tried.
pub fn segments() -> Vec<Vec<u8>> {
    let file = seeds_from("worker-0/slice-0").remove(0);
    (0..file.len().min(SEED_BYTES / 8)).map(|start| file[start..].to_vec()).collect()
}
