//! Two-phase commit over the two slices, in the three ways that the coordinator has.

use super::state::{Object, Phase, SLICES, State, Transaction};
use super::statements::await_final;
use super::{Isolation, Rule, Taken, require, wait_for};

impl Isolation {
    /// Whether it has the council prepare its catalog change, which no rule of the design does.
    fn prepares_catalog(&self, it: &Transaction) -> bool {
        it.writes.has(Object::Catalog) && !self.keeps(Rule::InstallTheCatalogAtTheDecision)
    }

    /// Whether it takes a timestamp and validates its reads there, before the council decides.
    fn validates_backward(&self, it: &Transaction) -> bool {
        self.prepares_catalog(it) || (it.reads.has_rows() && !it.writes.has(Object::Catalog))
    }

    fn sends_read_set(&self, it: &Transaction, row: Object) -> bool {
        it.reads.has(row) && !self.validates_backward(it)
    }

    fn takes_part(&self, it: &Transaction, row: Object) -> bool {
        it.locks.has(row) || self.sends_read_set(it, row)
    }

    fn is_prepared(&self, it: &Transaction) -> bool {
        let all =
            SLICES.into_iter().all(|row| it.acknowledged.has(row) || !self.takes_part(it, row));
        let enough =
            all || (it.acknowledged.has_rows() && !self.keeps(Rule::PrepareEverywhereFirst));
        it.phase == Phase::Preparing && enough
    }

    /// One that has written nothing just ends, and its place in the order is at its snapshot.
    pub(super) fn ask_to_commit(&self, state: &mut State, me: usize) -> Taken {
        require(state[me].phase == Phase::Open)?;
        match state[me].writes.iter().next() {
            Some(_) => (state[me].phase, state[me].statements) = (Phase::Preparing, 0),
            None => state.abort(me),
        }
        Ok(())
    }

    pub(super) fn prepare(&self, state: &mut State, me: usize, row: Object) -> Taken {
        let meets_read_set = state.other(me, |other| other.read_sets.has(row)).is_some();
        let mine = &mut state[me];
        require(
            mine.phase == Phase::Preparing && self.takes_part(mine, row) && !mine.prepared.has(row),
        )?;
        mine.prepared.add(row);
        if self.sends_read_set(mine, row) {
            mine.read_sets.add(row);
        }
        if meets_read_set && mine.writes.has(row) && self.keeps(Rule::AbortInvalidatedReaders) {
            mine.owes_aborts.add(row);
        }
        // With nothing to do in between, the answer may as well follow at once.
        if !mine.owes_aborts.has(row) && !mine.read_sets.has(row) {
            mine.acknowledged.add(row);
        }
        Ok(())
    }

    pub(super) fn abort_readers(&self, state: &mut State, me: usize, row: Object) -> Taken {
        require(state[me].owes_aborts.has(row))?;
        while let Some(reader) =
            state.other(me, |other| other.read_sets.has(row) && !other.is_decided())
        {
            state.abort(reader);
        }
        state[me].owes_aborts.remove(row);
        Ok(())
    }

    pub(super) fn acknowledge(&self, state: &mut State, me: usize, row: Object) -> Taken {
        let mine = state[me];
        let is_due =
            mine.prepared.has(row) && !mine.owes_aborts.has(row) && !mine.acknowledged.has(row);
        require(mine.phase == Phase::Preparing && is_due)?;
        if mine.read_sets.has(row) {
            let is_unresolved =
                |it: &Transaction| it.writes.has(row) && it.prepared.has(row) && it.locks.has(row);
            let writer =
                state.other(me, is_unresolved).filter(|_| self.keeps(Rule::AwaitEarlierWriters));
            wait_for(writer, self.keeps(Rule::ReportReadSetWaits))?;
            if state.has_changed(row, mine.snapshot, state.now) {
                state.abort(me);
                return Ok(());
            }
        }
        state[me].acknowledged.add(row);
        Ok(())
    }

    /// The first writer of the entry wins.
    pub(super) fn prepare_catalog(&self, state: &mut State, me: usize) -> Taken {
        let mine = state[me];
        require(
            self.is_prepared(&mine)
                && self.prepares_catalog(&mine)
                && !mine.prepared.has(Object::Catalog),
        )?;
        let rival =
            state.other(me, |other| other.prepared.has(Object::Catalog) && !other.is_decided());
        if rival.is_some() || state.has_changed(Object::Catalog, mine.catalog_snapshot, state.now) {
            state.abort(me);
        } else {
            state[me].prepared.add(Object::Catalog);
            state[me].catalog_prepared_at = state.now;
        }
        Ok(())
    }

    pub(super) fn take_timestamp(&self, state: &mut State, me: usize) -> Taken {
        let mine = state[me];
        require(self.is_prepared(&mine) && self.validates_backward(&mine))?;
        require(mine.prepared.has(Object::Catalog) || !self.prepares_catalog(&mine))?;
        state.now += 1;
        (state[me].phase, state[me].timestamp) = (Phase::Stamped, state.now);
        Ok(())
    }

    pub(super) fn check(&self, state: &mut State, me: usize, object: Object) -> Taken {
        let mine = state[me];
        require(mine.phase == Phase::Stamped && mine.reads.has(object))?;
        await_final(state, me, object, mine.timestamp - 1)?;
        match self.is_stale(state, me, object, mine.timestamp) {
            true => state.abort(me),
            false => state[me].reads.remove(object),
        }
        Ok(())
    }

    /// The council's one log entry.
    pub(super) fn decide(&self, state: &mut State, me: usize) -> Taken {
        let mine = state[me];
        if mine.phase == Phase::Stamped {
            require(mine.reads.iter().next().is_none())?;
        } else {
            require(self.is_prepared(&mine) && !self.validates_backward(&mine))?;
            if mine.reads.has(Object::Catalog) {
                await_final(state, me, Object::Catalog, state.now)?;
                if self.is_stale(state, me, Object::Catalog, state.now) {
                    state.abort(me);
                    return Ok(());
                }
            }
            state.now += 1;
            state[me].timestamp = state.now;
        }
        state.commit(me);
        Ok(())
    }

    pub(super) fn resolve(&self, state: &mut State, me: usize, row: Object) -> Taken {
        require(state[me].is_decided())?;
        state[me].locks.remove(row);
        Ok(())
    }

    /// Whether validation at `upto` finds that what the transaction read of the object has changed.
    fn is_stale(&self, state: &State, me: usize, object: Object, upto: u8) -> bool {
        let is_catalog = object == Object::Catalog;
        let read_at = if is_catalog { state[me].catalog_snapshot } else { state[me].snapshot };
        (!is_catalog || self.keeps(Rule::ValidateTheCatalog))
            && state.has_changed(object, read_at, upto)
    }
}
