//! Receipts: hearing from a standby that it has a statement, without waiting for its primary.
//!
//! A statement goes to a primary, on to its standby and back by the same way, which is two network
//! rounds. But the standby's log has the statement's counts, so it can answer too. A *receipt* is
//! that answer, to a question that is sent beside the statement, and it comes after a round and a
//! half. The primary's own answer then arrives, and the sync ends, during the client's next round.
//!
//! Receipts cost half as many messages again. So they are asked for only where the rounds are long,
//! and where the client will take one before it commits.
//!
//! The invariants are these:
//!
//! 1. A receipt says only that both copies have the statement in memory, like the answer to one
//!    that defers its sync. It is no prepare.
//! 2. A request is not sent again once it has a receipt. If both copies had lost it, it might have
//!    other counts the second time than the client has been told.
//! 3. The primary's answer is a prepare only if the slice has been sent nothing since. If that
//!    answer does not come, the slice is prepared by a new request, which shows any gap.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::select_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use understudy_host::{Bug, probe};
use understudy_placement::{Map, Member, SliceId};

use super::Transaction;
use crate::Result;
use crate::protocol::{Answer, Request, RequestNumber, WriteRequest};
use crate::router::Replies;

/// A larger call spends its time on rows and messages.
const MAX_SLICES: usize = 32;
/// A timestamp takes two rounds. If it is quicker than this, half a round is not worth a message.
const SLOW_TIMESTAMP: Duration = Duration::from_micros(800);
/// So many in a row must be slow, which a busy processor seldom brings about.
const SLOW_TIMESTAMPS: u32 = 8;
/// Beyond its rounds, a call is given this long before it is made in the ordinary way.
const PATIENCE: Duration = Duration::from_millis(100);
/// And so many times the system's leisure. Among hundreds of machines one is always that late, and
/// a new request would only wait for it afresh.
const PATIENCE_IN_LEISURES: u32 = 3;

/// How long a gateway's network rounds are, as its calls for timestamps show.
#[derive(Default)]
pub(super) struct Rounds {
    latest_timestamp: Duration,
    slow_in_a_row: u32,
}

impl Rounds {
    pub fn note_timestamp(&mut self, took: Duration) {
        self.latest_timestamp = took;
        self.slow_in_a_row =
            if took < SLOW_TIMESTAMP { 0 } else { self.slow_in_a_row.saturating_add(1) };
    }

    fn are_long(&self) -> bool {
        self.slow_in_a_row >= SLOW_TIMESTAMPS
    }
}

#[derive(Default)]
pub(super) struct Receipts {
    pub client_will_pause: bool,
    /// The primaries' answers to each call, with its last number. The lock only makes a transaction
    /// `Sync`.
    owed: Mutex<Vec<(RequestNumber, Replies)>>,
}

impl Transaction {
    /// Says whether the client will see the next statement's answer before it sends another, or
    /// commits. That only chooses how the statement is sent.
    pub fn expect_client_to_pause(&mut self, will_pause: bool) {
        self.receipts.client_will_pause = will_pause;
    }

    /// Like [`send_until_granted`](Self::send_until_granted), for a call with operations. Some
    /// slices may be left with their sync deferred, and some of those without an answer.
    pub(super) async fn send_for_receipts(
        &mut self,
        mut requests: BTreeMap<SliceId, Request>,
    ) -> Result<Vec<(SliceId, Answer)>> {
        let (map, mut answers) = (self.council().map(), Vec::new());
        if self.are_receipts_worthwhile(&map, requests.keys()) {
            answers = Box::pin(self.send_to_both_copies(&map, &mut requests)).await;
            if requests.is_empty() || answers.last().is_some_and(|(_, it)| it.gives_way()) {
                return Ok(answers);
            }
        }
        answers.append(&mut self.send_until_granted(requests).await?);
        Ok(answers)
    }

    /// Whether a statement had better not defer its sync. With receipts nobody waits for that, and
    /// in a large system no later statement would share it, or the message that asks for it.
    pub(super) fn syncs_behind_receipts<'s>(
        &self,
        slices: impl ExactSizeIterator<Item = &'s SliceId>,
    ) -> bool {
        !self.coordinator.host().network.leisure().is_zero()
            && self.are_receipts_worthwhile(&self.council().map(), slices)
    }

    fn are_receipts_worthwhile<'s>(
        &self,
        map: &Map,
        mut slices: impl ExactSizeIterator<Item = &'s SliceId>,
    ) -> bool {
        let machine_of = |it: Member| self.coordinator.host().network.machine_of(it.worker.into());
        let are_apart = |&slice| {
            let roles = map.roles(slice);
            roles.standby.is_some_and(|standby| machine_of(standby) != machine_of(roles.acting))
        };
        self.receipts.client_will_pause
            && slices.len() <= MAX_SLICES
            && self.coordinator.0.rounds.lock().are_long()
            && slices.all(are_apart)
    }

    fn deadline_of_answers(&self) -> Instant {
        let rounds = 2 * self.coordinator.0.rounds.lock().latest_timestamp.min(PATIENCE);
        let leisure = self.coordinator.host().network.leisure();
        Instant::now() + PATIENCE + PATIENCE_IN_LEISURES * leisure + rounds
    }

    /// Sends each request once, and takes out of `requests` those that need not be sent again.
    async fn send_to_both_copies(
        &mut self,
        map: &Map,
        requests: &mut BTreeMap<SliceId, Request>,
    ) -> Vec<(SliceId, Answer)> {
        let (router, deadline) = (self.coordinator.router(), self.deadline_of_answers());
        let question = |(&slice, request): (_, &Request)| match request {
            Request::Operate(operations) => Some((slice, Request::Receipt(operations.caller))),
            _ => None,
        };
        let mut primaries = router.ask_once(map, requests, |roles| Some(roles.acting));
        let questions = requests.iter().filter_map(question).collect();
        let mut standbys = router.ask_once(map, &questions, |roles| roles.standby);
        // The statement does not wait for a request that only syncs an earlier one.
        requests.retain(|&slice, request| match request {
            Request::Write(WriteRequest { caller, edits, .. }) if edits.is_empty() => {
                !self.participants.await_prepare_if_deferred(slice, caller.number)
            }
            _ => true,
        });
        let (mut answers, mut is_sent_in_vain) = (Vec::new(), false);
        let call = self.participants.last_request();
        while !requests.is_empty() && !is_sent_in_vain {
            let next = async {
                tokio::select! {
                    biased;
                    Some(replies) = primaries.next() => (true, replies),
                    Some(replies) = standbys.next() => (false, replies),
                    else => std::future::pending().await,
                }
            };
            let Ok((is_of_primary, replies)) = timeout_at(deadline, next).await else { break };
            for (slice, answer) in replies {
                match answer {
                    _ if is_of_primary && !requests.contains_key(&slice) => {
                        self.participants.note_late_answer(call, slice, answer);
                    }
                    Some(answer @ Answer::Received { .. }) => {
                        let Some(request) = requests.remove(&slice) else { continue };
                        self.take_receipt(slice, request);
                        answers.push((slice, answer));
                    }
                    Some(answer) if answer.gives_way() => {
                        answers.push((slice, answer));
                        return answers;
                    }
                    Some(
                        answer @ (Answer::Durable(position) | Answer::Applied { position, .. }),
                    ) => {
                        self.participants.note_position(slice, position);
                        self.acknowledge(slice, requests.remove(&slice));
                        answers.push((slice, answer));
                    }
                    _ => is_sent_in_vain |= is_of_primary,
                }
            }
        }
        self.receipts.owed.get_mut().push((call, primaries));
        answers
    }

    fn take_receipt(&mut self, slice: SliceId, mut request: Request) {
        probe!("transaction: a standby answers for a statement");
        if self.planted(Bug::CommitOnReceipts) {
            return self.acknowledge(slice, Some(request));
        }
        let number = request.caller().expect("operations are numbered").number;
        self.participants.note_receipt(slice, number);
        if request.prepares() {
            self.participants.await_prepare_if_deferred(slice, number);
        }
    }

    /// Waits a little for the primaries' answers that are still owed. They have usually come.
    pub(super) async fn collect_prepares(&mut self) {
        let calls = std::mem::take(self.receipts.owed.get_mut());
        let Some(&(latest, _)) = calls.last() else { return };
        let deadline = self.deadline_of_answers();
        let numbered = |(call, replies): (_, Replies)| replies.map(move |it| (call, it));
        let mut owed = select_all(calls.into_iter().map(numbered));
        while self.participants.awaits_prepares()
            && let Ok(Some((call, replies))) = timeout_at(deadline, owed.next()).await
        {
            let call = if self.planted(Bug::PrepareByEarlierAnswer) { latest } else { call };
            for (slice, answer) in replies {
                self.participants.note_late_answer(call, slice, answer);
            }
        }
    }
}
