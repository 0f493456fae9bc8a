//! What users are promised, as things that are true of every state.

use stateright::Property;

use super::{Past, Phase, Seen, State, TABLES, Table, Timestamp, Transaction};

/// A property that must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guarantee {
    ThePastStays,
    Serializable,
    NoCycleThroughAView,
    OneSharedSnapshot,
}

impl Guarantee {
    /// The name under which the checker reports it.
    pub fn name(self) -> &'static str {
        match self {
            Self::ThePastStays => "whatever was read at a timestamp stays true there",
            Self::Serializable => {
                "a writer's plain reads were true at its timestamp, as was all that it acted on"
            }
            Self::NoCycleThroughAView => {
                "a view lacks no change by a writer that read what it replaces"
            }
            Self::OneSharedSnapshot => "an exporter and its importers see one state",
        }
    }
}

/// The last two show that the model does not keep the guarantees by failing everybody.
pub(super) fn properties() -> Vec<Property<Past>> {
    vec![
        Property::always(Guarantee::ThePastStays.name(), |_, state: &State| state.all(past_stays)),
        Property::always(Guarantee::Serializable.name(), |_, state: &State| {
            state.all(is_serializable)
        }),
        Property::always(Guarantee::NoCycleThroughAView.name(), |_, state: &State| {
            state.all(makes_no_cycle)
        }),
        Property::always(Guarantee::OneSharedSnapshot.name(), |_, state: &State| {
            state.all(shares_one_state)
        }),
        Property::sometimes("a commit is backdated", |_, state: &State| {
            state.transactions.iter().any(|it| it.phase == Phase::Committed(it.snapshot))
        }),
        Property::sometimes("a refresh commits beside a feed", |_, state: &State| {
            state.transactions.iter().any(|it| match (it.phase, it.copied) {
                (Phase::Committed(at), Some(copied)) => {
                    !it.is_as_of_start && copied.version != state.version(Table::Stock, at, None)
                }
                _ => false,
            })
        }),
    ]
}

impl State {
    fn all(&self, test: fn(&State, usize, &Transaction) -> bool) -> bool {
        self.transactions.iter().enumerate().all(|(me, mine)| test(self, me, mine))
    }

    fn explains(&self, seen: Seen, at: Timestamp, except: Option<usize>) -> bool {
        TABLES.into_iter().all(|table| seen.has_only(table, self.version(table, at, except)))
    }
}

fn past_stays(state: &State, me: usize, mine: &Transaction) -> bool {
    state.explains(mine.reads, mine.snapshot, Some(me))
        && state.explains(mine.sources, mine.start, Some(me))
        && mine.copied.is_none_or(|it| it.version == state.version(Table::Stock, it.at, Some(me)))
}

fn is_serializable(state: &State, me: usize, mine: &Transaction) -> bool {
    let Phase::Committed(at) = mine.phase else { return true };
    let before = |table| state.version(table, at, Some(me));
    let mut written = TABLES.into_iter().filter(|&table| mine.writes[table as usize]);
    let acted_on = mine.copied.filter(|copied| match mine.is_as_of_start {
        true => copied.is_read && mine.writes[Table::Stock as usize],
        false => copied.is_read && copied.is_followed_by_write,
    });
    state.explains(mine.reads, at, Some(me))
        && written.all(|table| mine.sources.has_only(table, before(table)))
        && acted_on.is_none_or(|copied| copied.version == before(Table::Stock))
}

fn makes_no_cycle(state: &State, _: usize, mine: &Transaction) -> bool {
    let (Phase::Committed(refreshed), Some(copied)) = (mine.phase, mine.copied) else {
        return true;
    };
    let may_have_decided = copied.is_read && mine.writes[Table::Report as usize];
    let is_missed = |writer: &Transaction| {
        matches!(writer.phase, Phase::Committed(at) if copied.at < at && at < refreshed)
            && (writer.reads.has(Table::View)
                || may_have_decided && writer.reads.has(Table::Report))
            && writer.writes[Table::Stock as usize]
    };
    mine.is_as_of_start || !state.transactions.iter().any(is_missed)
}

fn shares_one_state(state: &State, me: usize, mine: &Transaction) -> bool {
    mine.exported.is_none_or(|at| {
        state.explains(mine.imported, at, Some(me)) && state.explains(mine.reads, at, Some(me))
    })
}
