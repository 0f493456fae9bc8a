//! Putting a command in the log only once, although its sender asks again.
//!
//! A client whose answer is late asks another member too, and both pass the question on. That is
//! safe for every command, but a lease that is logged twice leaves a gap in its sequence. This is
//! kept in the leader's memory, so a change of leader can still leave one.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::batcher::Batcher;
use crate::state::Command;

const MAX_REMEMBERED: usize = 1_024;

type Answer = Shared<BoxFuture<'static, Option<Bytes>>>;

/// The latest such proposals, oldest first, each with the random number that its sender gave it.
#[derive(Default)]
pub(super) struct Repeats(Mutex<VecDeque<(u64, Answer)>>);

impl Repeats {
    pub fn propose(&self, id: u64, command: &Command, log: &Batcher<Command, Bytes>) -> Answer {
        let mut known = self.0.lock();
        let has_failed = |answer: &Answer| answer.peek() == Some(&None);
        if let Some((_, answer)) = known.iter().find(|it| it.0 == id && !has_failed(&it.1)) {
            return answer.clone();
        }
        if known.len() == MAX_REMEMBERED {
            known.pop_front();
        }
        let answer = log.call_now(command.clone()).boxed().shared();
        known.push_back((id, answer.clone()));
        answer
    }
}
