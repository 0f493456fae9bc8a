//! The frames that wait to be written to one connection.
//!
//! A task of the connection's writes them, and gathers all that are waiting into one system call.
//! But waking that task may mean waking a thread, which costs more than the write itself. So a
//! caller that finds the connection idle writes its own frame.
//!
//! The routine calls of a shared process are the exception. Its nodes make them [in
//! step](crate::in_step), on the connection's own runtime. So the task lets all others that are
//! ready run first, and one packet takes the frames of them all.
//!
//! # Invariants
//!
//! - Whoever is writing holds the sink, and nobody else can write meanwhile.
//! - A frame is written directly only if none is queued, and what is left of it goes to the front
//!   of the queue. Frames therefore leave whole, and in order.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::runtime::{self, Handle};
use tokio::sync::Semaphore;

use super::frame::{Frame, GATHER_BYTES};

/// How many frames may be queued or reserved.
pub const MAX_FRAMES: usize = 32_768;

/// A thread that sends more frames than this without a pause leaves the rest to the connections'
/// tasks. Those share a request to thousands of workers among all the threads, and on a saturated
/// node they gather many frames into each write.
const MAX_DIRECT_BURST: u32 = 32;
const PAUSE_BETWEEN_BURSTS: Duration = Duration::from_micros(100);

pub type Sink = Box<dyn AsyncWrite + Send + Unpin>;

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
}

impl Queue {
    fn push(&mut self, frame: Frame) {
        self.frames += 1;
        self.gathered.reserve(frame.bytes().min(GATHER_BYTES));
        frame.put_header(&mut self.gathered);
        if self.gathered.len() + frame.body.len() <= GATHER_BYTES {
            self.gathered.extend_from_slice(&frame.body);
        } else {
            self.pieces.extend([std::mem::take(&mut self.gathered).freeze(), frame.body]);
        }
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
    pub fn queue(&self, _: Reservation, frame: Frame) {
        self.change(|state| state.queue.push(frame));
    }

    /// Writes the frame on this thread if the connection is idle, and otherwise queues it. It never
    /// waits.
    pub fn send(&self, reservation: Reservation, frame: Frame) {
        let idle_sink = || {
            let mut state = self.state.lock();
            if state.queue.frames == 0 { state.sink.take() } else { None }
        };
        let is_routine = self.gathers_on.is_some_and(|runtime| {
            Handle::try_current().is_ok_and(|current| current.id() == runtime)
        });
        let is_worthwhile = !is_routine && frame.bytes() <= GATHER_BYTES && is_early_in_burst();
        let Some(mut sink) = is_worthwhile.then(idle_sink).flatten() else {
            return self.queue(reservation, frame);
        };
        let mut bytes = frame.encode();
        let written = write_without_waiting(Pin::new(&mut sink), &mut bytes);
        if let Poll::Ready(Ok(())) = written {
            self.room.add_permits(1);
        }
        self.change(|state| {
            state.sink = Some(sink);
            match written {
                Poll::Ready(written) => state.failure = state.failure.take().or(written.err()),
                Poll::Pending => {
                    state.queue.pieces.push_front(bytes);
                    state.queue.frames += 1;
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
        let has_work = state.queue.frames > 0 || state.failure.is_some() || state.is_closed;
        if let Some(writer) = state.writer.take_if(|_| has_work) {
            drop(state);
            writer.wake();
        }
    }

    /// The work of the connection's task. Once it ends or is dropped, the sink is dropped too.
    pub async fn write_to(&self, mut sink: Sink) -> io::Result<()> {
        let _owns_sink = DropSink(self);
        loop {
            self.state.lock().sink = Some(sink);
            let Some(taken) = std::future::poll_fn(|it| self.take_sink(it)).await? else {
                return Ok(());
            };
            sink = taken;
            if self.gathers_on.is_some() {
                tokio::task::yield_now().await;
            }
            let queue = std::mem::take(&mut self.state.lock().queue);
            for piece in &queue.pieces {
                sink.write_all(piece).await?;
            }
            sink.write_all(&queue.gathered).await?;
            sink.flush().await?;
            self.room.add_permits(queue.frames);
        }
    }

    /// Gives `None` when the outbox is closed and empty.
    fn take_sink(&self, context: &Context<'_>) -> Poll<io::Result<Option<Sink>>> {
        let state = &mut *self.state.lock();
        if let Some(failure) = state.failure.take() {
            return Poll::Ready(Err(failure));
        }
        match state.sink.take_if(|_| state.queue.frames > 0 || state.is_closed) {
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

/// Advances `bytes` past what was written. `Pending` means that the rest must still be written, and
/// the sink then flushed.
fn write_without_waiting(mut sink: Pin<&mut Sink>, bytes: &mut Bytes) -> Poll<io::Result<()>> {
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
    use std::sync::Arc;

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
        outbox.close();
        writing.await.unwrap().unwrap();
        assert_eq!(outbox.room.available_permits(), MAX_FRAMES);
        assert!(frames.frame().await.is_err(), "the sink has been dropped");
    }
}
