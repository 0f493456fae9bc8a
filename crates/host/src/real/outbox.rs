//! The frames that wait to be written to one connection.
//!
//! A task of the connection's writes them, and gathers all that are waiting into one system call.
//! But waking that task may mean waking a thread, which costs more than the write itself. So a
//! caller that finds the connection idle writes its own frame. One that has many calls to make
//! [gathers](gather) them first, and then writes once to each connection. Those calls are a
//! *bundle*, whose early replies are [held](Outbox::hold) for the last.
//!
//! The routine calls of a shared process are the exception. Its nodes make them [in
//! step](crate::in_step), on the connection's own runtime. So the task lets all others that are
//! ready run first, and one packet takes the frames of them all.
//!
//! # Invariants
//!
//! - Whoever is writing holds the sink, and nobody else can write meanwhile.
//! - A direct write takes the whole queue, and what is left of it goes back to the front. Frames
//!   therefore leave whole, and in order.
//! - Whoever makes the queue *pressing* sees to it that it is written. Until then the task has an
//!   alarm that rings no later than the first of the held frames is due.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::runtime::{self, Handle};
use tokio::sync::Semaphore;
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::frame::{Frame, GATHER_BYTES, Status};
use super::sockets::REVIEW_PERIOD;

/// How many frames may be queued or reserved.
pub const MAX_FRAMES: usize = 32_768;

/// A thread that makes more writes than this without a pause leaves the rest to the connections'
/// tasks. Those share a request to thousands of workers among all the threads, and on a saturated
/// node they gather many frames into each write.
const MAX_DIRECT_BURST: u32 = 32;
const PAUSE_BETWEEN_BURSTS: Duration = Duration::from_micros(100);

pub type Sink = Box<dyn AsyncWrite + Send + Unpin>;

/// What a thread has gathered so far.
struct Gathered {
    /// No other gathering has the same.
    number: u64,
    patience: Duration,
    /// The outboxes that it has yet to write.
    outboxes: Vec<Arc<Outbox>>,
}

thread_local! {
    static GATHERED: RefCell<Option<Gathered>> = const { RefCell::new(None) };
}

/// Holds back the calls that this thread sends meanwhile, so that those for one connection share a
/// system call, a packet and a wake-up. With any `patience`, they are [held](Outbox::hold) so long.
pub fn gather(patience: Duration, send: &mut dyn FnMut()) {
    static BEGUN: AtomicU64 = AtomicU64::new(0);
    /// Holds what an enclosing call has gathered, if there is one.
    struct Gathering(Option<Gathered>);
    impl Drop for Gathering {
        fn drop(&mut self) {
            let gathered = GATHERED.replace(self.0.take());
            gathered.iter().flat_map(|it| &it.outboxes).for_each(|it| it.write_queue());
        }
    }
    let number = BEGUN.fetch_add(1, Ordering::Relaxed);
    let gathered = Gathered { number, patience, outboxes: Vec::new() };
    let _gathering = Gathering(GATHERED.replace(Some(gathered)));
    send();
}

pub struct Outbox {
    room: Semaphore,
    state: Mutex<State>,
    /// The runtime of the connection's task, if it carries a shared process's routine calls.
    gathers_on: Option<runtime::Id>,
}

/// Room for one frame.
pub struct Reservation(());

#[derive(Default)]
struct State {
    /// `None` until the connection is open, and while somebody is writing.
    sink: Option<Sink>,
    queue: Queue,
    writer: Option<Waker>,
    /// When the task will look at the queue without being woken.
    alarm: Option<Instant>,
    /// What a direct write failed with, for the task to report.
    failure: Option<io::Error>,
    is_closed: bool,
}

#[derive(Default)]
struct Queue {
    pieces: VecDeque<Bytes>,
    /// The small frames that follow `pieces`.
    gathered: BytesMut,
    frames: usize,
    /// Whether any of them is to leave at once.
    is_pressing: bool,
    /// When the first of those that are held must leave.
    due: Option<Instant>,
    /// If the last frame was gathered, that gathering's number and the place of the frame's status.
    bundle_end: Option<(u64, usize)>,
}

impl Queue {
    fn push(&mut self, frame: Frame) {
        self.frames += 1;
        self.gathered.reserve(frame.bytes().min(GATHER_BYTES));
        frame.put_header(&mut self.gathered);
        self.bundle_end = None;
        // A header that was written by itself would have a packet to itself.
        let fitting = GATHER_BYTES.saturating_sub(self.gathered.len()).min(frame.body.len());
        self.gathered.extend_from_slice(&frame.body[..fitting]);
        if fitting < frame.body.len() {
            let start = std::mem::take(&mut self.gathered).freeze();
            self.pieces.extend([start, frame.body.slice(fitting..)]);
        }
    }

    /// Adds a call to its gathering's bundle, or begins a new one if a frame has come between.
    fn push_to_bundle(&mut self, call: Frame, gathering: u64) {
        let bytes = call.body.len();
        if let Some((_, status)) = self.bundle_end.filter(|(number, _)| *number == gathering) {
            self.gathered[status] = Status::Bundled.byte();
        }
        self.push(call);
        self.bundle_end = self.gathered.len().checked_sub(bytes + 1).map(|it| (gathering, it));
    }

    /// Gives whether it was not pressing before.
    fn press(&mut self) -> bool {
        !std::mem::replace(&mut self.is_pressing, true)
    }
}

impl Outbox {
    pub fn new(gathers_on: Option<runtime::Id>) -> Outbox {
        Outbox { room: Semaphore::new(MAX_FRAMES), state: Mutex::default(), gathers_on }
    }

    pub async fn reserve(&self) -> Reservation {
        self.room.acquire().await.expect("the semaphore is never closed").forget();
        Reservation(())
    }

    /// Makes room for as many frames again as there was at first.
    pub fn widen(&self) {
        self.room.add_permits(MAX_FRAMES);
    }

    /// `None` if the outbox is full.
    pub fn try_reserve(&self) -> Option<Reservation> {
        self.room.try_acquire().ok()?.forget();
        Some(Reservation(()))
    }

    /// Leaves the frame for the connection's task.
    pub fn queue(self: &Arc<Self>, _: Reservation, frame: Frame) {
        self.change(|state| {
            state.queue.push(frame);
            state.queue.press();
        });
    }

    /// Leaves the frame to go with the next that is sent, or else after `limit`.
    pub fn hold(&self, _: Reservation, frame: Frame, limit: Duration) {
        let due = Instant::now() + limit;
        self.change(|State { queue, .. }| {
            queue.push(frame);
            queue.due = Some(queue.due.map_or(due, |earlier| earlier.min(due)));
            queue.is_pressing |= !queue.pieces.is_empty();
        });
    }

    /// Writes the frame on this thread if the connection is idle, and otherwise queues it. It never
    /// waits.
    pub fn send(self: &Arc<Self>, _: Reservation, frame: Frame) {
        let is_first = {
            let queue = &mut self.state.lock().queue;
            queue.push(frame);
            queue.press()
        };
        if is_first {
            self.write_queue();
        }
    }

    /// The same for a call, which waits for the others if this thread is gathering.
    pub fn call(self: &Arc<Self>, room: Reservation, call: Frame) {
        GATHERED.with_borrow_mut(|gathered| {
            let Some(Gathered { number, patience, outboxes }) = gathered else {
                return self.send(room, call);
            };
            if !patience.is_zero() {
                let call = Frame { status: Status::unhurried(*patience), ..call };
                return self.hold(room, call, *patience);
            }
            let queue = &mut self.state.lock().queue;
            queue.push_to_bundle(call, *number);
            outboxes.extend(queue.press().then(|| self.clone()));
        });
    }

    /// Sends the frames that are held, if they are still here.
    pub fn flush(&self) {
        let press = |state: &mut State| state.queue.frames > 0 && state.queue.press();
        if press(&mut self.state.lock()) {
            self.write_queue();
        }
    }

    fn write_queue(&self) {
        let take_if_idle = || {
            let state = &mut *self.state.lock();
            let is_small = state.queue.frames > 0 && state.queue.pieces.is_empty();
            Some((state.sink.take_if(|_| is_small)?, std::mem::take(&mut state.queue)))
        };
        let is_routine = self.gathers_on.is_some_and(|runtime| {
            Handle::try_current().is_ok_and(|current| current.id() == runtime)
        });
        let is_worthwhile = !is_routine && is_early_in_burst();
        let Some((mut sink, queue)) = is_worthwhile.then(take_if_idle).flatten() else {
            return self.change(|_| ());
        };
        let mut bytes = queue.gathered;
        let written = write_without_waiting(Pin::new(&mut sink), &mut bytes);
        if let Poll::Ready(Ok(())) = written {
            self.room.add_permits(queue.frames);
        }
        self.change(|state| {
            state.sink = Some(sink);
            match written {
                Poll::Ready(written) => state.failure = state.failure.take().or(written.err()),
                Poll::Pending => {
                    state.queue.pieces.push_front(bytes.freeze());
                    state.queue.frames += queue.frames;
                    state.queue.press();
                }
            }
        });
    }

    /// Makes [`write_to`](Self::write_to) return once nothing is queued.
    pub fn close(&self) {
        self.change(|state| state.is_closed = true);
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        let needs_alarm = state.queue.due.is_some_and(|due| state.alarm.is_none_or(|it| due < it));
        let has_work =
            state.queue.is_pressing || needs_alarm || state.failure.is_some() || state.is_closed;
        if let Some(writer) = state.writer.take_if(|_| has_work) {
            drop(state);
            writer.wake();
        }
    }

    /// The work of the connection's task. Once it ends or is dropped, the sink is dropped too.
    pub async fn write_to(&self, mut sink: Sink) -> io::Result<()> {
        let (_owns_sink, mut alarm) = (DropSink(self), pin!(sleep(Duration::ZERO)));
        loop {
            self.state.lock().sink = Some(sink);
            let taking = std::future::poll_fn(|it| self.take_sink(it, alarm.as_mut()));
            let Some(taken) = taking.await? else { return Ok(()) };
            sink = taken;
            if self.gathers_on.is_some() {
                tokio::task::yield_now().await;
            }
            let queue = std::mem::take(&mut self.state.lock().queue);
            write_whole(&mut sink, &queue).await?;
            self.room.add_permits(queue.frames);
        }
    }

    /// Gives `None` when the outbox is closed and empty.
    fn take_sink(
        &self,
        context: &mut Context<'_>,
        mut alarm: Pin<&mut Sleep>,
    ) -> Poll<io::Result<Option<Sink>>> {
        let state = &mut *self.state.lock();
        if let Some(failure) = state.failure.take() {
            return Poll::Ready(Err(failure));
        }
        if let Some(due) = state.queue.due.filter(|&due| state.alarm != Some(due)) {
            alarm.as_mut().reset(*state.alarm.insert(due));
        }
        if state.alarm.take_if(|_| alarm.poll(context).is_ready()).is_some() {
            state.queue.is_pressing |= state.queue.due.is_some();
        }
        match state.sink.take_if(|_| state.queue.is_pressing || state.is_closed) {
            Some(_) if state.queue.frames == 0 => Poll::Ready(Ok(None)),
            Some(sink) => Poll::Ready(Ok(Some(sink))),
            None => {
                state.writer.get_or_insert_with(|| context.waker().clone());
                Poll::Pending
            }
        }
    }
}

/// Lets the socket close when the connection ends, although handlers still hold its outbox.
struct DropSink<'o>(&'o Outbox);

impl Drop for DropSink<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.sink, state.writer) = (None, None);
    }
}

/// A write that is held up is tried again now and then, so that the socket can [look
/// why](super::sockets::Patience).
async fn write_whole(sink: &mut Sink, queue: &Queue) -> io::Result<()> {
    let mut writing = pin!(async {
        for piece in &queue.pieces {
            sink.write_all(piece).await?;
        }
        sink.write_all(&queue.gathered).await?;
        sink.flush().await
    });
    loop {
        if let Ok(written) = timeout(REVIEW_PERIOD, &mut writing).await {
            return written;
        }
    }
}

/// Advances `bytes` past what was written. `Pending` means that the rest must still be written, and
/// the sink then flushed.
fn write_without_waiting(mut sink: Pin<&mut Sink>, bytes: &mut BytesMut) -> Poll<io::Result<()>> {
    let context = &mut Context::from_waker(Waker::noop());
    bytes.advance(std::task::ready!(sink.as_mut().poll_write(context, bytes))?);
    if bytes.is_empty() { sink.poll_flush(context) } else { Poll::Pending }
}

fn is_early_in_burst() -> bool {
    thread_local! {
        /// When this thread last sent a frame, and how many it has sent since it last paused.
        static BURST: Cell<Option<(Instant, u32)>> = const { Cell::new(None) };
    }
    let now = Instant::now();
    let ongoing = BURST.get().filter(|(last, _)| now - *last < PAUSE_BETWEEN_BURSTS);
    let earlier_frames = ongoing.map_or(0, |(_, frames)| frames);
    BURST.set(Some((now, earlier_frames.saturating_add(1))));
    earlier_frames < MAX_DIRECT_BURST
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::real::frame::{FrameReader, Status};

    #[tokio::test]
    async fn frames_that_do_not_fit_a_full_socket_still_leave_whole_and_in_order() {
        let (sink, source) = tokio::io::duplex(100);
        let (outbox, mut frames) = (Arc::new(Outbox::new(None)), FrameReader::new(source));
        let writer = outbox.clone();
        let writing = tokio::spawn(async move { writer.write_to(Box::new(sink)).await });
        let sizes = [0, 87, 88, 10, 500, GATHER_BYTES, 3, 2 * GATHER_BYTES, 40, 40, 40];
        for first in 0..sizes.len() {
            tokio::task::yield_now().await;
            let bodies = sizes[first..].iter().map(|&size| Bytes::from(vec![size as u8; size]));
            for (call, body) in (1..).zip(bodies.clone()) {
                outbox.send(outbox.reserve().await, Frame { call, status: Status::Ok, body });
            }
            for (call, body) in (1..).zip(bodies) {
                let frame = frames.frame().await.unwrap();
                assert!(frame.call == call && frame.body == body);
            }
        }
        gather(Duration::ZERO, &mut || {
            for call in 1..=3 {
                let frame = Frame { call, status: Status::Ok, body: Bytes::from(vec![7; 60]) };
                outbox.call(outbox.try_reserve().unwrap(), frame);
            }
            assert_eq!(outbox.state.lock().queue.frames, 3, "none is written yet");
        });
        for expected in [(1, Status::Bundled), (2, Status::Bundled), (3, Status::Ok)] {
            let Frame { call, status, .. } = frames.frame().await.unwrap();
            assert_eq!((call, status), expected);
        }
        outbox.close();
        writing.await.unwrap().unwrap();
        assert_eq!(outbox.room.available_permits(), MAX_FRAMES);
        assert!(frames.frame().await.is_err(), "the sink has been dropped");
    }

    #[tokio::test(start_paused = true)]
    async fn a_held_frame_leaves_with_the_next_or_at_its_limit() {
        const LIMIT: Duration = Duration::from_millis(10);
        let (sink, source) = tokio::io::duplex(1 << 10);
        let (outbox, mut frames) = (Arc::new(Outbox::new(None)), FrameReader::new(source));
        let writer = outbox.clone();
        tokio::spawn(async move { writer.write_to(Box::new(sink)).await });
        for _ in 0..3 {
            outbox.hold(outbox.reserve().await, Frame::gone(1), LIMIT);
            sleep(LIMIT / 2).await;
            assert_eq!(outbox.state.lock().queue.frames, 1);
            let sent = Instant::now();
            outbox.send(outbox.reserve().await, Frame::gone(2));
            // The alarm of the first is still set, and is not this one's.
            outbox.hold(outbox.reserve().await, Frame::gone(3), LIMIT);
            for expected in [(1, Duration::ZERO), (2, Duration::ZERO), (3, LIMIT)] {
                assert_eq!((frames.frame().await.unwrap().call, sent.elapsed()), expected);
            }
        }
    }
}
