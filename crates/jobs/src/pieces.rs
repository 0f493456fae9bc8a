//! Dividing a load's files among its tasks, from their sizes alone.
//!
//! A piece is a range of a file's bytes, and its reader decides which row groups or blocks belong
//! to that range. So the gateway opens no file, however many there are.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_files::{FileFormat, StoredFile};

/// A task sends rows to every slice, and a smaller one would send too few to each.
const MIN_TASK_BYTES: u64 = 4 << 20;
/// Bounds the work that is lost with a worker.
const MAX_TASK_BYTES: u64 = 256 << 20;
/// Opening a file takes about as long as reading so many bytes of it.
const OPENING_BYTES: u64 = 64 << 10;
/// Each reader of a text file scans all that comes before its own piece.
const MAX_PIECES_OF_TEXT: u64 = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub file: StoredFile,
    pub range: Range<u64>,
}

impl Piece {
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }
}

/// The pieces of each task. There are about `wanted` tasks, within the bounds on a task's size.
pub fn divide(files: &[StoredFile], format: &FileFormat, wanted: usize) -> Vec<Vec<Piece>> {
    let total: u64 = files.iter().map(|file| file.bytes + OPENING_BYTES).sum();
    let task_bytes = total.div_ceil(wanted as u64).clamp(MIN_TASK_BYTES, MAX_TASK_BYTES);
    let (mut tasks, mut before, mut latest) = (Vec::<Vec<Piece>>::new(), 0, None);
    for file in files {
        let most = match format {
            FileFormat::Parquet => u64::MAX,
            FileFormat::Text(_) if file.location.is_local() => MAX_PIECES_OF_TEXT,
            FileFormat::Text(_) => 1,
        };
        // A file is cut where a task ends, as if all the files were laid end to end.
        let step = task_bytes * file.bytes.div_ceil(task_bytes).div_ceil(most).max(1);
        let mut start = 0;
        while let end = if most == 1 { u64::MAX } else { start + step - (before + start) % step }
            && (start == 0 || start < file.bytes)
        {
            let task = Some((before + start) / task_bytes);
            if std::mem::replace(&mut latest, task) != task {
                tasks.push(Vec::new());
            }
            let piece = Piece { file: file.clone(), range: start..end.min(file.bytes) };
            tasks.last_mut().expect("one was just added").push(piece);
            start = end;
        }
        before += file.bytes + OPENING_BYTES;
    }
    tasks
}

#[cfg(test)]
mod tests {
    use understudy_files::Location;

    use super::*;

    #[test]
    fn the_pieces_cover_each_file_once() {
        let sizes = [0, 1, 700 << 20, 3 << 20, 0, 9 << 30, 17];
        let file = |(number, bytes)| StoredFile {
            location: Location::parse(&format!("/{number}")).unwrap(),
            bytes,
            version: String::new(),
        };
        let files: Vec<_> = sizes.into_iter().enumerate().map(file).collect();
        for wanted in [1, 7, 64, 6400] {
            let tasks = divide(&files, &FileFormat::Parquet, wanted);
            assert!(tasks.iter().all(|it| it.iter().map(Piece::bytes).sum::<u64>() <= 256 << 20));
            for file in &files {
                let own = tasks.iter().flatten().filter(|it| it.file.location == file.location);
                let follow =
                    |end, piece: &Piece| (piece.range.start == end).then_some(piece.range.end);
                assert!(own.clone().count() > 0);
                assert_eq!(own.into_iter().try_fold(0, follow), Some(file.bytes));
            }
        }
    }
}
