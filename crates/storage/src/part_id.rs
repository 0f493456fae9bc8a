//! The first half of a version's address. The second is its position in the part.

use serde::{Deserialize, Serialize};

/// Names a part within its tablet. Never reused there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PartId(pub u64);
