//! All the copies that one worker holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_placement::SliceId;

use crate::copy::SliceCopy;
use crate::machine::Machine;
use crate::node::Node;

/// One worker's copies, and what they share. The worker's background tasks each hold a clone.
pub struct LocalCopies<M: Machine> {
    pub node: Arc<Node>,
    pub copies: Arc<BTreeMap<SliceId, Arc<SliceCopy<M>>>>,
}

impl<M: Machine> Clone for LocalCopies<M> {
    fn clone(&self) -> Self {
        LocalCopies { node: self.node.clone(), copies: self.copies.clone() }
    }
}

impl<M: Machine> LocalCopies<M> {
    pub fn copy(&self, slice: SliceId) -> Option<&Arc<SliceCopy<M>>> {
        self.copies.get(&slice)
    }

    pub fn copies(&self) -> impl Iterator<Item = &Arc<SliceCopy<M>>> {
        self.copies.values()
    }
}
