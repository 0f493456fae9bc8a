//! Which ranges a worker is asked about often enough to keep windows on them. A window is a flat
//! copy of a few rows, and is made by a [bounded read](crate::TableView::read_few).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};
use understudy_rows::{Column, Test};

/// Making a window takes about as long as this many reads without it.
const READS_TO_EARN: u64 = 3;
const SUBJECTS_REMEMBERED: usize = 64;

/// What a window is of: a range of the first column of a table's order, and some columns.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Subject {
    pub range: (Column, Test),
    /// The projected ones, and then those that are only tested.
    pub columns: Vec<Column>,
}

/// The subjects that one worker has lately been asked about.
pub(crate) struct Subjects {
    known: Cache<Subject, Arc<Interest>, UnitWeighter, FixedState>,
    numbered: AtomicU64,
}

struct Interest {
    /// No other subject of its worker's has had the same.
    number: u64,
    reads: AtomicU64,
}

impl Default for Subjects {
    fn default() -> Subjects {
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(SUBJECTS_REMEMBERED as u64)
            .estimated_items_capacity(SUBJECTS_REMEMBERED)
            .build()
            .expect("both capacities are given");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        let known = Cache::with_options(options, UnitWeighter, hasher, lifecycle);
        Subjects { known, numbered: 0.into() }
    }
}

impl Subjects {
    /// Notes a read. Gives the subject's number if it has earned its windows.
    pub fn note(&self, subject: &Subject) -> Option<u64> {
        let Some(interest) = self.known.get(subject) else {
            let number = self.numbered.fetch_add(1, Ordering::Relaxed);
            self.known.insert(subject.clone(), Arc::new(Interest { number, reads: 1.into() }));
            return None;
        };
        (interest.reads.fetch_add(1, Ordering::Relaxed) >= READS_TO_EARN).then_some(interest.number)
    }
}
