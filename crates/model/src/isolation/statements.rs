//! Snapshots, plain reads and locks: all that a transaction does before it commits.

use super::state::{Object, Phase, State, Timestamp, Transaction};
use super::{Isolation, Rule, Statement, Taken, require, wait_for};

/// Waits until the object is final at `at`: nobody may still commit a change to it by then. The
/// deadlock detector is not told of these waits.
pub(super) fn await_final(state: &State, me: usize, object: Object, at: Timestamp) -> Taken {
    let may_precede = |other: &Transaction| match object {
        // The council does not know the timestamp of a prepared change, only a bound.
        Object::Catalog => other.catalog_prepared_at <= at,
        _ => other.phase == Phase::Stamped && other.timestamp <= at,
    };
    let is_in_doubt = |other: &Transaction| {
        other.writes.has(object)
            && other.prepared.has(object)
            && !other.is_decided()
            && may_precede(other)
    };
    wait_for(state.other(me, is_in_doubt), false)
}

impl Isolation {
    pub(super) fn take_snapshot(&self, state: &mut State, me: usize) -> Taken {
        // Transactions with equal bounds are interchangeable, so they may as well begin in order.
        let follows_twin = me > 0 && self.statements[me - 1] == self.statements[me];
        require(
            state[me].phase == Phase::Idle && !(follows_twin && state[me - 1].phase == Phase::Idle),
        )?;
        let now = state.now;
        await_final(state, me, Object::Catalog, now)?;
        (state[me].phase, state[me].snapshot, state[me].catalog_snapshot) = (Phase::Open, now, now);
        Ok(())
    }

    /// A statement that need not wait is answered in the same step.
    pub(super) fn send(&self, state: &mut State, me: usize, statement: Statement) -> Taken {
        require(state[me].phase == Phase::Open && state[me].statements < self.statements[me])?;
        state[me].statements += 1;
        state[me].phase = Phase::Waiting(statement);
        _ = self.acquire_lock(state, me);
        _ = self.answer(state, me);
        Ok(())
    }

    pub(super) fn acquire_lock(&self, state: &mut State, me: usize) -> Taken {
        let Phase::Waiting(Statement::Lock(row) | Statement::Write(row)) = state[me].phase else {
            return require(false);
        };
        require(row != Object::Catalog)?;
        wait_for(state.other(me, |other| other.locks.has(row)), true)?;
        state[me].locks.add(row);
        Ok(())
    }

    pub(super) fn answer(&self, state: &mut State, me: usize) -> Taken {
        let Phase::Waiting(statement) = state[me].phase else { return require(false) };
        let (Statement::Read(object) | Statement::Lock(object) | Statement::Write(object)) =
            statement;
        let Transaction { snapshot, catalog_snapshot, locks, writes, .. } = state[me];
        let version = if object == Object::Catalog {
            state.stored_version(object, catalog_snapshot)
        } else if statement == Statement::Read(object) {
            await_final(state, me, object, snapshot)?;
            state.stored_version(object, snapshot)
        } else {
            require(locks.has(object))?;
            let newest = state.stored_version(object, state.now);
            let changed_at = newest.map_or(0, |writer| state[writer].timestamp);
            if changed_at > snapshot && !self.move_snapshot(state, me, changed_at)? {
                state.abort(me);
                return Ok(());
            }
            newest
        };
        let mine = &mut state[me];
        mine.phase = Phase::Open;
        if !writes.has(object) {
            mine.see(object, version);
        }
        if object == Object::Catalog || statement == Statement::Read(object) {
            mine.reads.add(object);
        }
        if statement == Statement::Write(object) {
            mine.writes.add(object);
        }
        Ok(())
    }

    /// Moves the snapshot past a row's last change. False if the transaction must fail instead.
    fn move_snapshot(&self, state: &mut State, me: usize, changed_at: Timestamp) -> Taken<bool> {
        let Transaction { snapshot, reads, .. } = state[me];
        let to = if reads.has_rows() { state.now } else { changed_at };
        for object in reads.iter().filter(|_| self.keeps(Rule::ValidateBeforeMoving)) {
            await_final(state, me, object, to)?;
            if state.has_changed(object, snapshot, to) {
                return Ok(false);
            }
        }
        state[me].snapshot = to;
        if self.keeps(Rule::MoveTheCatalogToo) {
            state[me].catalog_snapshot = to;
        }
        Ok(true)
    }
}
