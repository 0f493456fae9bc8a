//! What isolation guarantees, as things that are true of every state.

use stateright::Property;

use super::state::{Object, Objects, Phase, State, Timestamp, Transaction};
use super::{Isolation, Statement, Step, ordinary_steps};

/// A property that must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guarantee {
    OneSnapshot,
    Serializable,
    ReadersNeverWaitForDdl,
    NoHiddenDeadlock,
}

impl Guarantee {
    /// Every guarantee.
    pub const ALL: [Guarantee; 4] = [
        Self::OneSnapshot,
        Self::Serializable,
        Self::ReadersNeverWaitForDdl,
        Self::NoHiddenDeadlock,
    ];

    /// The name under which the checker reports it.
    pub fn name(self) -> &'static str {
        match self {
            Self::OneSnapshot => {
                "all that a transaction sees, of rows and the catalog, was true at one time"
            }
            Self::Serializable => {
                "all that a committed writer saw was true just before its timestamp"
            }
            Self::ReadersNeverWaitForDdl => {
                "no snapshot and no plain read waits for a change of the catalog"
            }
            Self::NoHiddenDeadlock => "until all have ended, somebody can go on without a timeout",
        }
    }
}

/// The last is no guarantee: it shows that the model does not keep the others by failing everybody.
pub(super) fn properties() -> Vec<Property<Isolation>> {
    vec![
        Property::always(Guarantee::OneSnapshot.name(), |_, state: &State| {
            state.transactions.iter().all(|it| (0..=state.now).any(|at| explains(state, it, at)))
        }),
        Property::always(Guarantee::Serializable.name(), |_, state: &State| {
            let mut committed = state.transactions.iter().filter(|it| it.phase == Phase::Committed);
            committed.all(|it| explains(state, it, it.timestamp - 1))
        }),
        Property::always(Guarantee::ReadersNeverWaitForDdl.name(), no_reader_waits_for_ddl),
        Property::always(Guarantee::NoHiddenDeadlock.name(), can_go_on),
        Property::sometimes(
            "DDL with a plain read commits beside another writer",
            |_, state: &State| {
                let committed =
                    || state.transactions.iter().filter(|it| it.phase == Phase::Committed);
                let sent_read_set = |it: &Transaction| has_more(it.prepared, it.writes);
                committed().count() > 1
                    && committed().any(|it| it.writes.has(Object::Catalog) && sent_read_set(it))
            },
        ),
    ]
}

fn has_more(these: Objects, those: Objects) -> bool {
    these.iter().any(|object| !those.has(object))
}

/// Whether the transaction's client has seen nothing but the state at `at`.
fn explains(state: &State, it: &Transaction, at: Timestamp) -> bool {
    Object::ALL.into_iter().all(|object| it.has_seen_only(object, state.true_version(object, at)))
}

fn no_reader_waits_for_ddl(model: &Isolation, state: &State) -> bool {
    let is_reading =
        |&me: &usize| matches!(state[me].phase, Phase::Idle | Phase::Waiting(Statement::Read(_)));
    let mut waits = model.transactions().filter(is_reading).flat_map(|me| model.waits(state, me));
    waits.all(|(blocker, _)| !state[blocker].writes.has(Object::Catalog))
}

fn can_go_on(model: &Isolation, state: &State) -> bool {
    let can_step = |me| {
        ordinary_steps()
            .chain([Step::LoseDeadlock])
            .any(|step| model.after(state, me, step).is_ok())
    };
    model.transactions().all(|me| state[me].is_decided()) || model.transactions().any(can_step)
}
