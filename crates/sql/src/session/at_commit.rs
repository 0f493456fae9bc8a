//! What a transaction's statements leave to be done when it commits.

use understudy_dialect::Result;

use crate::catalog::Oid;
use crate::integrity::Doubt;
use crate::work::Work;

/// Rolling back to a savepoint removes nothing from here. Each step allows for what it names being gone.
#[derive(Default)]
pub struct AtCommit {
    /// The tests of deferred foreign keys.
    pub doubts: Vec<Doubt>,
    /// The private counters, each after its sequence.
    pub counters: Vec<(Oid, Oid)>,
    /// Tables that are `ON COMMIT DROP`.
    pub doomed: Vec<Oid>,
}

impl AtCommit {
    pub fn is_empty(&self) -> bool {
        self.doubts.is_empty() && self.counters.is_empty() && self.doomed.is_empty()
    }
}

impl Work<'_> {
    pub(super) async fn before_commit(&mut self) -> Result<()> {
        for doubt in std::mem::take(&mut self.client.at_commit.doubts) {
            self.settle(&doubt).await?;
        }
        for table in std::mem::take(&mut self.client.at_commit.doomed) {
            let doomed = self.scope().find_oid(table)?;
            self.drop_relations(Vec::from_iter(doomed), true).await?;
        }
        for (sequence, counter) in self.client.at_commit.counters.clone() {
            if self
                .scope()
                .find_oid(sequence)?
                .is_some_and(|it| it.sequence().is_some_and(|it| it.counter == counter))
            {
                self.database.counters().publish(self.transaction, counter);
            }
        }
        Ok(())
    }
}
