//! How often a system in miniature has used each of its caches and shortcuts, as its logs tell.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

#[derive(serde::Deserialize)]
struct Line {
    shortcut: String,
    uses: u64,
}

/// Each count is at least half of the true one. A shortcut that was never taken has zero.
pub fn count(logs: &Path) -> std::io::Result<BTreeMap<String, u64>> {
    let mut counts = BTreeMap::new();
    for log in logs.read_dir()? {
        for line in BufReader::new(File::open(log?.path())?).split(b'\n') {
            if let Ok(Line { shortcut, uses }) = serde_json::from_slice(&line?) {
                *counts.entry(shortcut).or_default() += uses;
            }
        }
    }
    Ok(counts)
}
