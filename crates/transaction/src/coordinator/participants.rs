//! The slices that a transaction has touched, and its numbered requests to them.
//!
//! Any future here may be dropped at any `await`. So whatever a request might do to a slice is
//! noted before the request is sent, and a rollback then reaches every slice that could have been
//! affected.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;
use understudy_council::Positions;
use understudy_host::Bug;
use understudy_placement::{Position, SliceId, Statement};

use super::Transaction;
use super::waiting::{MAX_WAIT_TIMEOUT, MIN_WAIT_TIMEOUT, REST, Waiting};
use crate::protocol::{Advice, Answer, Caller, LockOrder, Request, RequestNumber, WriteRequest};
use crate::{Result, TransactionError};

#[derive(Default)]
pub(super) struct Participants {
    slices: BTreeMap<SliceId, SliceProgress>,
    last_request: RequestNumber,
    /// The positions of the writes that slices have acknowledged, and the council has not recorded.
    unrecorded: Positions,
    /// Some of those are bulk writes. They are not numbered, so a slice that had lost one could not
    /// tell that from the transaction's next request.
    pub has_unrecorded_batches: bool,
    /// The positions of its other writes, which only a salvage can lose.
    recorded: Positions,
}

/// A slice that may hold the transaction's locks or rows.
#[derive(Default)]
pub(super) struct SliceProgress {
    pub acknowledged: RequestNumber,
    /// No rows of a later statement were sent to it.
    pub written_upto: Option<Statement>,
    /// The last thing that it was sent was a prepare, and it has acknowledged that.
    pub is_prepared: bool,
    /// It may have operations that are not durable.
    pub has_deferred_sync: bool,
    /// The last thing that it was sent was this prepare, whose answer is [owed](super::receipts).
    awaited_prepare: Option<RequestNumber>,
}

impl SliceProgress {
    /// It is not prepared, and no answer is on its way to say that it is.
    pub fn needs_prepare(&self) -> bool {
        !self.is_prepared && self.awaited_prepare.is_none()
    }

    fn note_sent(&mut self) {
        (self.is_prepared, self.awaited_prepare) = (false, None);
    }
}

impl Participants {
    pub fn such_that(&self, test: impl Fn(&SliceProgress) -> bool) -> Vec<SliceId> {
        self.slices.iter().filter(|(_, it)| test(it)).map(|(&slice, _)| slice).collect()
    }

    pub fn last_request(&self) -> RequestNumber {
        self.last_request
    }

    pub fn next_request(&mut self) -> RequestNumber {
        self.last_request.0 += 1;
        self.last_request
    }

    pub fn has_sent_rows(&self) -> bool {
        self.slices.values().any(|progress| progress.written_upto.is_some())
    }

    pub fn note_rows_sent(&mut self, slice: SliceId, statement: Statement) {
        let progress = self.slices.entry(slice).or_default();
        progress.written_upto = progress.written_upto.max(Some(statement));
        progress.note_sent();
    }

    pub fn note_deferred_sync(&mut self, slice: SliceId) {
        self.slices.entry(slice).or_default().has_deferred_sync = true;
    }

    pub fn note_position(&mut self, slice: SliceId, position: Position) {
        self.unrecorded.note(slice, position);
    }

    pub fn note_receipt(&mut self, slice: SliceId, request: RequestNumber) {
        let progress = self.slices.entry(slice).or_default();
        (progress.acknowledged, progress.has_deferred_sync) = (request, true);
    }

    /// Gives whether the slice's sync is deferred. It stays so until the prepare is answered.
    pub fn await_prepare_if_deferred(&mut self, slice: SliceId, prepare: RequestNumber) -> bool {
        let progress = self.slices.entry(slice).or_default();
        progress.awaited_prepare = progress.has_deferred_sync.then_some(prepare);
        progress.has_deferred_sync
    }

    pub fn awaits_prepares(&self) -> bool {
        self.slices.values().any(|progress| progress.awaited_prepare.is_some())
    }

    /// Takes a primary's answer to a call that asked for receipts, and whose last number was
    /// `call`. It says nothing of a later call's request.
    pub fn note_late_answer(
        &mut self,
        call: RequestNumber,
        slice: SliceId,
        answer: Option<Answer>,
    ) {
        let progress = self.slices.entry(slice).or_default();
        if let Some(prepare) = progress.awaited_prepare.take_if(|awaited| *awaited <= call)
            && let Some(Answer::Durable(position) | Answer::Applied { position, .. }) = answer
        {
            (progress.acknowledged, progress.is_prepared) = (prepare, true);
            progress.has_deferred_sync = false;
            self.unrecorded.note(slice, position);
        }
    }

    pub fn note_batches(&mut self, positions: &Positions) {
        self.has_unrecorded_batches |= !positions.is_empty();
        self.unrecorded.merge(positions);
    }

    /// The unrecorded and the recorded positions, for a proposal. An early stamp records them all.
    pub fn positions(&mut self, is_early: bool) -> (Positions, Positions) {
        let both = (self.unrecorded.clone(), self.recorded.clone());
        if is_early {
            self.recorded.merge(&std::mem::take(&mut self.unrecorded));
        }
        both
    }
}

impl Transaction {
    /// Has the council record the positions of the writes so far, so that no copy which lacks one
    /// can serve the transaction. That also brings a map in which no such copy is current.
    pub(super) async fn record_writes(&mut self) -> Result<()> {
        self.writes.sent.conclude_latest(false);
        self.collect_prepares().await;
        let deferred = self.participants.such_that(|it| it.has_deferred_sync);
        let prepare = Some(self.early_prepare());
        let sync = |caller| WriteRequest { caller, edits: Vec::new(), prepare, read_set: None };
        if !self.planted(Bug::RecordDeferredSync) {
            self.tell_each(&deferred, |caller| Request::Write(sync(caller))).await?;
        }
        let Participants { unrecorded, recorded, has_unrecorded_batches, .. } =
            &mut self.participants;
        if !unrecorded.is_empty() {
            self.coordinator.council().record(unrecorded.clone()).await?;
            recorded.merge(&std::mem::take(unrecorded));
            *has_unrecorded_batches = false;
        }
        Ok(())
    }

    /// Sends the same request to each of these slices, if there are any.
    pub(super) async fn tell_each(
        &mut self,
        slices: &[SliceId],
        request: impl Fn(Caller) -> Request,
    ) -> Result<()> {
        if !slices.is_empty() {
            let parts = slices.iter().map(|&slice| (slice, ()));
            let requests = self.make_requests(parts, |caller, ()| request(caller));
            self.send_until_granted(requests).await?;
        }
        Ok(())
    }

    /// Makes a request for each slice, all with one new number.
    pub(super) fn make_requests<T>(
        &mut self,
        parts: impl IntoIterator<Item = (SliceId, T)>,
        request: impl Fn(Caller, T) -> Request,
    ) -> BTreeMap<SliceId, Request> {
        let (transaction, number) = (self.ensure_id(), self.participants.next_request());
        let (start_order, max_wait) = (self.start_order, MIN_WAIT_TIMEOUT);
        let addressed = |(slice, part)| {
            let progress = self.participants.slices.entry(slice).or_default();
            let after = progress.acknowledged;
            progress.note_sent();
            (slice, request(Caller { transaction, number, after, start_order, max_wait }, part))
        };
        parts.into_iter().map(addressed).collect()
    }

    /// Sends the requests until none is still waiting for another transaction, and gives the
    /// answers. An answer that tells a lock call to give way ends it early, and comes last.
    pub(super) async fn send_until_granted(
        &mut self,
        requests: BTreeMap<SliceId, Request>,
    ) -> Result<Vec<(SliceId, Answer)>> {
        let outdated = OptionFuture::from(self.until_outdated());
        tokio::select! {
            biased;
            answers = self.send_and_wait(requests) => answers,
            Some(error) = outdated => Err(error),
        }
    }

    async fn send_and_wait(
        &mut self,
        mut requests: BTreeMap<SliceId, Request>,
    ) -> Result<Vec<(SliceId, Answer)>> {
        let (id, coordinator) = (self.ensure_id(), self.coordinator.clone());
        let mut answered = Vec::with_capacity(requests.len());
        let (mut waiting, mut max_wait) = (None, MIN_WAIT_TIMEOUT);
        let mut search: Option<BoxFuture<Result<Advice>>> = None;
        let (began, mut rest) = (Instant::now(), None);
        loop {
            let (round_began, mut blockers, mut gives_way) = (answered.len(), Vec::new(), false);
            let mut answers = coordinator.router().ask_all_to_wait(&requests, max_wait);
            let mut advice = Advice::Wait;
            // The requests are out while the search runs, so that no granted lock lies idle.
            while !gives_way && advice == Advice::Wait {
                let next = tokio::select! {
                    biased;
                    next = answers.next() => next,
                    Some(found) = OptionFuture::from(search.as_mut()) => {
                        (advice, search) = (found?, None);
                        continue;
                    }
                    Some(()) = OptionFuture::from(rest.as_mut()) => {
                        advice = Advice::AskAgainSoon;
                        continue;
                    }
                };
                let Some((slice, answer)) = next else { break };
                match answer? {
                    Answer::Waiting(more) => blockers.extend(more),
                    answer => {
                        if let Answer::Durable(position) | Answer::Applied { position, .. } = answer
                        {
                            self.participants.note_position(slice, position);
                        }
                        gives_way = answer.gives_way();
                        answered.push((slice, answer));
                    }
                }
            }
            drop(answers);
            if gives_way {
                return Ok(answered);
            }
            for (slice, _) in &answered[round_began..] {
                self.acknowledge(*slice, requests.remove(slice));
            }
            if requests.is_empty() {
                return Ok(answered);
            }
            let time_left =
                self.locks.timeout.map(|timeout| timeout.saturating_sub(began.elapsed()));
            if time_left == Some(Duration::ZERO) && !blockers.is_empty() {
                return Err(TransactionError::LockTimeout);
            }
            let waiting = waiting.get_or_insert_with(|| Waiting::new(&coordinator, id, began));
            rest =
                (advice == Advice::Wait && !blockers.is_empty()).then(|| waiting.rest()).flatten();
            match advice {
                Advice::Wait => {
                    let advise = || coordinator.advise(id, None, blockers, began.elapsed()).boxed();
                    search.get_or_insert_with(advise);
                    max_wait =
                        if rest.is_some() { REST } else { MAX_WAIT_TIMEOUT.min(2 * max_wait) };
                }
                Advice::AskAgainSoon => max_wait = MIN_WAIT_TIMEOUT,
                Advice::GiveUp => return Err(TransactionError::Deadlock),
                Advice::PassBarriers => {
                    (self.start_order, max_wait) =
                        (LockOrder::default(), max_wait.min(MAX_WAIT_TIMEOUT));
                }
            }
            max_wait = time_left.map_or(max_wait, |left| left.clamp(MIN_WAIT_TIMEOUT, max_wait));
            for caller in requests.values_mut().filter_map(Request::caller) {
                (caller.start_order, caller.max_wait) = (self.start_order, max_wait);
            }
        }
    }

    pub(super) fn acknowledge(&mut self, slice: SliceId, request: Option<Request>) {
        let mut logged = request.filter(|request| !request.only_waits());
        let is_prepared = logged.as_ref().is_some_and(Request::prepares)
            || (self.planted(Bug::CommitDeferredSync)
                && matches!(logged, Some(Request::Operate(_))));
        let is_durable = logged.as_ref().is_some_and(Request::joins_sync_group);
        if let Some(caller) = logged.as_mut().and_then(Request::caller) {
            let progress = self.participants.slices.entry(slice).or_default();
            (progress.acknowledged, progress.is_prepared) = (caller.number, is_prepared);
            progress.has_deferred_sync &= !is_durable;
        }
    }
}
