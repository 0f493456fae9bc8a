//! The budget that a thread is working under, and its checkpoints.
//!
//! Nearly every checkpoint only reads the kernel's coarse clock, which ticks every few
//! milliseconds. It looks further when that has ticked, or when the thread has allocated much since
//! the last time.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ptr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::allocator::{Account, charging, take_growth};
use crate::clock::coarse_time;
use crate::memory::Reservation;
use crate::threads::Turn;
use crate::{Budget, Stopped, memory};

/// A request for less than this is only a checkpoint, and is noticed once it has been allocated.
const MIN_RESERVED_BYTES: usize = 64 << 10;

struct Scope<'s> {
    budget: &'s Budget,
    /// The budget within whose turn this one's work runs. Whoever would stop the work by dropping
    /// it is then waiting for that turn to end, so the work stops when this budget's must.
    enclosing: Option<&'s Budget>,
    /// The budget's own, unless the work is being [`measured`].
    account: &'s Account,
    /// What else counts towards the same limit.
    other_bytes: usize,
    /// See [`with_room_for_copies`].
    copies: usize,
    /// Shared by nested scopes.
    turn: &'s Turn,
    /// Lasts until the next look, by when the memory has been allocated and is counted.
    reservation: &'s Cell<Reservation>,
}

thread_local! {
    static CURRENT: Cell<*const Scope<'static>> = const { Cell::new(ptr::null()) };
    /// When a checkpoint last found all well in the current scope.
    static PASSED_AT: Cell<u64> = const { Cell::new(0) };
}

fn with_current<T>(action: impl FnOnce(Option<&Scope>) -> T) -> T {
    // SAFETY: the pointer is set only while `within` borrows its scope, further up this thread's
    // stack.
    action(unsafe { CURRENT.get().as_ref() })
}

fn within<T>(scope: &Scope, work: impl FnOnce() -> T) -> T {
    struct Restore(*const Scope<'static>);
    impl Drop for Restore {
        fn drop(&mut self) {
            CURRENT.set(self.0);
            PASSED_AT.set(0);
        }
    }
    let _restore = Restore(CURRENT.replace(ptr::from_ref(scope).cast()));
    PASSED_AT.set(0);
    charging(Some(scope.account), work)
}

pub(crate) fn enter<T>(budget: &Budget, work: impl FnOnce() -> T) -> T {
    with_current(|outer| {
        let own_turn = Turn::default();
        let turn = outer.map_or(&own_turn, |outer| outer.turn);
        let (account, other_bytes) = (&budget.0.account, budget.0.inherited_bytes);
        let enclosing = outer.map(|outer| outer.budget);
        within(
            &Scope {
                budget,
                enclosing,
                account,
                other_bytes,
                copies: 0,
                turn,
                reservation: &Cell::default(),
            },
            work,
        )
    })
}

pub(crate) fn current_budget() -> Option<Budget> {
    with_current(|scope| scope.map(|scope| scope.budget.clone()))
}

/// The owner of the current budget, and what counts against it.
pub(crate) fn current_holding() -> Option<(u64, usize)> {
    with_current(|scope| scope.map(|it| (it.budget.0.owner.load(Ordering::Relaxed), it.bytes())))
}

/// What counts against the current budget.
pub fn current_bytes() -> usize {
    with_current(|scope| scope.map_or(0, Scope::bytes))
}

/// The result of `work`, and the bytes that it has left allocated. They count against the current
/// budget only until `work` ends, so this suits what is to be shared, such as a plan for a cache.
pub fn measured<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let account = Account::new();
    let result = with_current(|outer| match outer {
        Some(outer) => {
            within(&Scope { account: &account, other_bytes: outer.bytes(), ..*outer }, work)
        }
        None => charging(Some(&account), work),
    });
    (result, account.bytes())
}

/// Does `work`, which may copy all that it has allocated several times between two checkpoints, as
/// an optimizer does with a plan. Its checkpoints fail unless there is room for that too.
pub fn with_room_for_copies<T>(copies: usize, work: impl FnOnce() -> T) -> T {
    with_current(|outer| match outer {
        Some(outer) => within(&Scope { copies, ..*outer }, work),
        None => work(),
    })
}

/// Does `work` without charging the current budget for what it allocates.
pub fn uncounted<T>(work: impl FnOnce() -> T) -> T {
    charging(None, work)
}

/// Fails if the current statement must stop. It may also pause the thread, so hold no lock that
/// another statement could want.
#[inline]
pub fn check() -> Result<(), Stopped> {
    if CURRENT.get().is_null() || (!take_growth() && coarse_time() == PASSED_AT.get()) {
        return Ok(());
    }
    look(0)
}

/// As [`check`], and also fails if the statement has no room to allocate `bytes` more.
#[inline]
pub fn reserve(bytes: usize) -> Result<(), Stopped> {
    if bytes < MIN_RESERVED_BYTES { check() } else { look(bytes) }
}

#[cold]
fn look(more_bytes: usize) -> Result<(), Stopped> {
    with_current(|scope| {
        let Some(scope) = scope else { return Ok(()) };
        drop(scope.reservation.take());
        let now = coarse_time();
        if PASSED_AT.replace(0) != now {
            if let Some(reason) = scope.reason_to_stop(scope.turn.length(now)) {
                return Err(reason);
            }
            scope.budget.0.times.worked.store(now, Ordering::Relaxed);
            scope.turn.make_way(now, scope.budget, |length| scope.reason_to_stop(length))?;
        }
        let for_copies =
            scope.account.bytes().saturating_add(more_bytes).saturating_mul(scope.copies);
        scope.reservation.set(memory::admit(
            scope.budget,
            scope.bytes(),
            more_bytes.saturating_add(for_copies),
        )?);
        PASSED_AT.set(coarse_time());
        Ok(())
    })
}

impl Scope<'_> {
    fn reason_to_stop(&self, unyielding: Duration) -> Option<Stopped> {
        let mut budgets = [self.budget].into_iter().chain(self.enclosing);
        budgets.find_map(|it| it.reason_to_stop(unyielding))
    }

    fn bytes(&self) -> usize {
        self.account.bytes() + self.other_bytes
    }
}
