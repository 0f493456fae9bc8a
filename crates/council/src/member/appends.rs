//! Sending the log to one follower, with several appends in flight.
//!
//! Their answers are taken in the order in which they were sent. An append that has overtaken the
//! one before it is refused, since it does not follow the log. It is sent again when its turn
//! comes, so the library sees only the conflicts that are real. To Raft all this is no more than
//! messages that are slow, repeated or reordered.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{BoxStream, Fuse, FusedStream};
use futures::{FutureExt, StreamExt};
use openraft::errors::Unreachable;
use openraft::raft::{AppendEntriesRequest, AppendResult};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_host::probe;
use understudy_placement::CouncilId;

use super::peers::{Appended, Message, RAFT_TIMEOUT, Reached, Sender};
use super::thrift::{Acknowledged, REST};
use crate::batcher::{MAX_IN_FLIGHT, MAX_OVERLAPPED};
use crate::raft::{LogId, Types, Vote};

type Requests = BoxStream<'static, AppendEntriesRequest<Types>>;
type Answer = Result<Appended, Unreachable<Types>>;

/// What a leader keeps of one follower from one stream of appends to the next.
pub(super) struct Appends {
    sender: Sender,
    follower: CouncilId,
    by_all: Arc<Mutex<Acknowledged>>,
    /// Where the entries ended that the follower has just acknowledged, and under which vote.
    acknowledged: Option<(Vote, Option<LogId>)>,
    /// It is to [rest](super::thrift) once nothing is in flight.
    is_spare: bool,
    /// Its last entries were acknowledged soon enough for the next to overlap.
    is_quick: bool,
}

struct InFlight {
    message: Message,
    answer: BoxFuture<'static, Answer>,
    vote: Vote,
    /// The last of its entries, if it has any.
    last: Option<LogId>,
    /// An earlier one had not been answered when it was sent.
    may_overtake: bool,
    sent: Instant,
}

struct Session<'a> {
    appends: &'a mut Appends,
    requests: Fuse<Requests>,
    in_flight: VecDeque<InFlight>,
    /// One has been sent again, so any that followed it now would overtake it too.
    is_draining: bool,
}

impl Appends {
    pub fn new(sender: Sender, follower: CouncilId, by_all: Arc<Mutex<Acknowledged>>) -> Appends {
        Appends { sender, follower, by_all, acknowledged: None, is_spare: false, is_quick: false }
    }

    /// It ends with the requests, or with the first answer that is not an acknowledgement.
    pub fn stream(&mut self, requests: Requests) -> BoxStream<'_, Reached<AppendResult<Types>>> {
        let (requests, in_flight) = (requests.fuse(), VecDeque::new());
        let session = Session { appends: self, requests, in_flight, is_draining: false };
        futures::stream::unfold(Some(session), |session| async move {
            let mut session = session?;
            let result = session.next_result().await?;
            let goes_on = matches!(result, Ok(Ok(_)));
            Some((result, goes_on.then_some(session)))
        })
        .boxed()
    }

    fn send(&self, message: &Message) -> BoxFuture<'static, Answer> {
        self.sender.call(self.follower, message, RAFT_TIMEOUT).boxed()
    }
}

impl Session<'_> {
    async fn next_result(&mut self) -> Option<Reached<AppendResult<Types>>> {
        loop {
            if self.in_flight.is_empty() {
                self.is_draining = false;
                // The rest comes before the next request is made, so that it has all the entries.
                if std::mem::take(&mut self.appends.is_spare) {
                    sleep(REST).await;
                }
            }
            let limit = if self.appends.is_quick { MAX_IN_FLIGHT } else { 1 };
            let has_room = self.in_flight.len() < limit
                && !(self.is_draining || self.appends.is_spare || self.requests.is_terminated());
            let oldest = OptionFuture::from(self.in_flight.front_mut().map(|it| &mut it.answer));
            let result = tokio::select! {
                biased;
                Some(answer) = oldest => self.take(answer),
                request = self.requests.next(), if has_room => request.and_then(|it| self.send(it)),
                else => return None,
            };
            if result.is_some() {
                return result;
            }
        }
    }

    /// Gives a result at once if the request need not be sent.
    fn send(
        &mut self,
        request: AppendEntriesRequest<Types>,
    ) -> Option<Reached<AppendResult<Types>>> {
        let (vote, last) = (request.vote, request.entries.last().map(|entry| entry.log_id));
        // The library follows each acknowledged append with an empty one, to say that the entries
        // are committed. A follower answers no question from its state, so it can hear that with
        // the next entries or heartbeat. Its last answer, or the one that is on its way, is all
        // that it could say.
        let (acknowledged, continues) =
            (self.appends.acknowledged.take(), (vote, request.prev_log_id));
        match self.in_flight.back() {
            _ if last.is_some() => {}
            Some(latest) if latest.last.is_some() && (latest.vote, latest.last) == continues => {
                return None;
            }
            None if acknowledged == Some(continues) => return Some(Ok(Ok(request.prev_log_id))),
            _ => {}
        }
        let (message, may_overtake) = (Message::Append(request), !self.in_flight.is_empty());
        let answer = self.appends.send(&message);
        self.in_flight.push_back(InFlight {
            message,
            answer,
            vote,
            last,
            may_overtake,
            sent: Instant::now(),
        });
        None
    }

    /// Takes the answer to the oldest append. `None` if that has been sent again.
    fn take(&mut self, answer: Answer) -> Option<Reached<AppendResult<Types>>> {
        let (oldest, appends) = (self.in_flight.pop_front()?, &mut *self.appends);
        match answer {
            Ok(Appended::Conflict(..)) if oldest.may_overtake => {
                probe!("council: an append has overtaken the one before it");
                let answer = appends.send(&oldest.message);
                self.in_flight.push_front(InFlight { answer, may_overtake: false, ..oldest });
                self.is_draining = true;
                return None;
            }
            Ok(Appended::Matching(last)) if oldest.last.is_some() => {
                appends.acknowledged = Some((oldest.vote, last));
                let took = oldest.sent.elapsed();
                appends.is_quick = took < MAX_OVERLAPPED;
                let round = appends.sender.host.is_remote(appends.follower.into()).then_some(took);
                // A leader with a slow disk commits without it, and so needs one follower more.
                appends.is_spare = appends.by_all.lock().is_spare(appends.follower, last, round)
                    && !appends.sender.store.is_behind();
            }
            _ => {}
        }
        Some(answer.map(|appended| appended.result_for(oldest.vote)).map_err(Into::into))
    }
}
