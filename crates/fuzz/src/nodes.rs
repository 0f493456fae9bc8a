//! What nodes send each other and keep on disk. The seeds come from the simulator, so they follow
//! every change of format and are the same in every run.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::LazyLock;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use understudy_host::real;
use understudy_placement::{Incarnation, WorkerId};
use understudy_sim::{Specimens, specimens};
use understudy_storage::Store;
use understudy_transaction::SliceState;

const SEED_BYTES: usize = 16 << 10;
const MAX_SEEDS: usize = 500;

static SPECIMENS: LazyLock<Specimens> = LazyLock::new(|| specimens(0..8));

fn files(is_wanted: impl Fn(&str) -> bool) -> Vec<Vec<u8>> {
    let files = SPECIMENS.files.iter().filter(|(path, _)| is_wanted(path));
    files.map(|(_, bytes)| bytes.clone()).collect()
}

/// An even sample of those that are small enough to be run quickly.
fn some_of(all: impl IntoIterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
    let small: BTreeSet<_> =
        all.into_iter().filter(|seed| (1..=SEED_BYTES).contains(&seed.len())).collect();
    assert!(!small.is_empty(), "the simulator left nothing of this kind");
    let step = small.len().div_ceil(MAX_SEEDS);
    small.into_iter().step_by(step).collect()
}

pub fn message(bytes: &[u8]) {
    real::exercise_frames(bytes);
    understudy_council::fuzzing::messages(bytes);
    understudy_fallback::fuzzing::messages(bytes);
    understudy_transaction::fuzzing::messages(bytes);
    understudy_query::fuzzing::messages(bytes);
}

/// The query engine does not run in the simulator. But a tag and then small numbers are most often
/// a whole message, since they pass for any variant, length or integer.
pub fn messages() -> Vec<Vec<u8>> {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let invented = (0..MAX_SEEDS).map(|number| {
        let greatest = random.random_range(1..=3);
        let rest = (0..200).map(|_| random.random_range(0..=greatest));
        [number as u8 % 16].into_iter().chain(rest).collect()
    });
    SPECIMENS
        .messages
        .iter()
        .filter(|message| message.len() <= SEED_BYTES)
        .cloned()
        .chain(invented)
        .collect()
}

pub fn log(bytes: &[u8]) {
    understudy_fallback::fuzzing::log::<SliceState>(bytes);
    understudy_council::fuzzing::file(bytes);
}

/// Each of a worker's batches, which begin as their file does, and the council's file.
pub fn logs() -> Vec<Vec<u8>> {
    let mut batches = Vec::new();
    for file in files(|path| path.starts_with("log/")) {
        let Some(marker) = file.first_chunk::<8>().filter(|marker| **marker != [0; 8]) else {
            continue;
        };
        let starts: Vec<_> = (0..file.len()).filter(|&at| file[at..].starts_with(marker)).collect();
        batches.extend(starts.windows(2).map(|batch| file[batch[0]..batch[1]].to_vec()));
    }
    [some_of(batches), some_of(files(|path| !path.contains('/')))].concat()
}

/// A checkpoint holds a slice's undo journal, with its recent rows and its locks.
pub fn checkpoint(bytes: &[u8]) {
    let disk = real::disk(Path::new("no file is opened"));
    let store = Store::new(disk, WorkerId(0), Incarnation(1), understudy_storage::Settings::tiny());
    understudy_fallback::fuzzing::checkpoint::<SliceState>(&store, bytes);
}

pub fn checkpoints() -> Vec<Vec<u8>> {
    some_of(files(|path| path.starts_with("checkpoints/")))
}

pub fn segment(bytes: &[u8]) {
    understudy_storage::fuzzing::pieces(bytes);
}

/// Only a segment's summary says where its pieces begin, so every place is tried.
pub fn segments() -> Vec<Vec<u8>> {
    let mut files = some_of(files(|path| path.ends_with(".segment")));
    files.sort_by_key(Vec::len);
    let file = &files[files.len() / 2];
    (0..file.len().min(SEED_BYTES / 8)).map(|start| file[start..].to_vec()).collect()
}
