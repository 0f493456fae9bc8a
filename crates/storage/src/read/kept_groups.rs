//! The groups that an incremental view has in one segment, as a [derived file](crate::derived).
//!
//! The query engine computes and encodes them. A file says which of the segment's rows they are of,
//! so it never goes stale: a reader who sees other rows corrects for the difference.
//!
//! ```text
//! checksum | the positions that were left out | the groups
//! ```

use std::sync::Arc;

use roaring::RoaringBitmap;
use xxhash_rust::xxh3::Xxh3;

use super::{PartView, Seen};
use crate::derived::{Derived, GroupsName};
use crate::segment::Segment;
use crate::store::FileUser;

impl PartView {
    /// What was last [written](Self::write_groups) for this segment, unless it is lost or damaged.
    pub fn read_groups(&self, name: GroupsName) -> Option<(Seen, Vec<u8>)> {
        let segment = self.part().segment()?;
        let file = self.store().derived.open(segment.file, Derived::Groups(name)).ok()?;
        let bytes = file.read_at(0, file.size().ok()? as usize).ok()?;
        let (checksum, mut body) = bytes.split_first_chunk()?;
        if *checksum != checksum_of(segment, name, body) {
            return None;
        }
        let left_out = RoaringBitmap::deserialize_from(&mut body).ok()?;
        Some((Seen(Arc::new(left_out)), body.to_vec()))
    }

    /// Keeps the groups of the `seen` rows of this segment, if the disk has room to spare.
    pub fn write_groups(&self, name: GroupsName, seen: &Seen, groups: &[u8]) {
        let Some(segment) = self.part().segment() else { return };
        let mut body = Vec::new();
        seen.0.serialize_into(&mut body).expect("a vector takes any bytes");
        body.extend_from_slice(groups);
        // They have been computed already, so they take nothing of the allowance.
        if let Some(file) = self.store().derived.begin(segment.file, Derived::Groups(name), 0) {
            file.write(&[&checksum_of(segment, name, &body)[..], &body].concat());
        }
    }
}

/// It covers the source and the name too, so no file passes for another.
fn checksum_of(segment: &Segment, name: GroupsName, body: &[u8]) -> [u8; 8] {
    let mut hasher = Xxh3::with_seed(segment.root().checksum);
    hasher.update(&name.fingerprint.to_le_bytes());
    hasher.update(body);
    hasher.digest().to_le_bytes()
}
