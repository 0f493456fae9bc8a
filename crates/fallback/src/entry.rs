//! One entry of a slice's log.
//!
//! The logs have Raft's log matching property. One primary writes each epoch, and each entry names
//! the position before it, so two logs that hold the same position are equal up to there. A copy
//! takes only an entry that follows its last one. It can therefore be given entries from anywhere
//! (a peer, a third worker, a damaged log) without ever holding a mixture of two histories.

use serde::{Deserialize, Serialize};
use understudy_formats::{DecodeError, Encoded};
use understudy_placement::{Epoch, Position};

use crate::machine::{FilePath, Machine};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    previous_epoch: Epoch,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Changes nothing. Its commit proves that its writer was still the acting primary.
    Noop,
    /// Each copy keeps its state at this entry, for the two to be compared.
    Compare,
    Machine(Encoded),
}

/// About what an entry costs beyond its body, in memory or on disk.
const OVERHEAD_BYTES: u64 = 32;

impl Entry {
    pub fn after(previous: Position, epoch: Epoch, body: Body) -> Entry {
        Entry {
            position: Position { epoch, index: previous.index + 1 },
            previous_epoch: previous.epoch,
            body,
        }
    }

    pub fn follows(&self, last: Position) -> bool {
        self.position.index == last.index + 1 && self.previous_epoch == last.epoch
    }

    /// The files that the entries add to the state.
    pub fn files<'e, M: Machine>(
        entries: impl IntoIterator<Item = &'e Entry>,
    ) -> Result<Vec<FilePath>, DecodeError> {
        let mut files = Vec::new();
        for entry in entries {
            if let Body::Machine(encoded) = &entry.body {
                files.extend(M::files_of_entry(&encoded.decode()?));
            }
        }
        Ok(files)
    }

    pub fn apply_to<M: Machine>(&self, machine: &mut M) -> Result<(), DecodeError> {
        if let Body::Machine(encoded) = &self.body {
            machine.apply(encoded.decode()?);
        }
        Ok(())
    }

    pub fn bytes(&self) -> u64 {
        match &self.body {
            Body::Machine(encoded) => OVERHEAD_BYTES + encoded.bytes().len() as u64,
            Body::Noop | Body::Compare => OVERHEAD_BYTES,
        }
    }
}

#[cfg(test)]
mod tests {
    use understudy_placement::SliceId;

    use super::*;
    use crate::machine::MachineError;

    /// Each entry is the name of a file.
    struct Files;

    impl Machine for Files {
        type Context = ();
        type Entry = String;
        type Snapshot = ();

        fn new(_: &(), _: SliceId) -> Files {
            Files
        }

        fn apply(&mut self, _: String) {}

        fn files_of_entry(name: &String) -> Vec<FilePath> {
            vec![name.clone()]
        }

        fn files_in_use(&self) -> Vec<FilePath> {
            Vec::new()
        }

        fn snapshot(&self) {}

        fn files_of_snapshot(_: &()) -> Vec<FilePath> {
            Vec::new()
        }

        fn encode(_: ()) -> Encoded {
            Encoded::default()
        }

        fn restore(_: &(), _: SliceId, _: Encoded) -> Result<Files, MachineError> {
            Ok(Files)
        }

        fn digest(_: &(), _: ()) -> Result<u64, MachineError> {
            Ok(0)
        }

        fn is_intact(_: &(), _: &str, _: &str) -> std::io::Result<bool> {
            Ok(true)
        }
    }

    #[test]
    fn an_entry_that_cannot_be_read_is_not_taken_for_one_without_files() {
        let entry = |body| Entry::after(Position::default(), Epoch(1), body);
        let naming = |name: &str| entry(Body::Machine(Encoded::of(&name.to_owned())));
        let readable = [naming("a"), entry(Body::Noop), naming("b")];
        assert_eq!(Entry::files::<Files>(&readable).unwrap(), ["a", "b"]);
        for unreadable in [vec![9, b'a'], vec![1, b'a', b'b']] {
            let entries = [naming("a"), entry(Body::Machine(unreadable.into()))];
            assert!(Entry::files::<Files>(&entries).is_err());
        }
    }
}
