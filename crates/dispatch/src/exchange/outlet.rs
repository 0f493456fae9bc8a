//! A task's output, from when it is written until its readers have pulled it.
//!
//! When exchanges are pipelined, a page is read once and is then dropped. The task stops once it is
//! a few pages ahead, unless some reader is waiting. That reader may need the end of its rows
//! before any other can go on, so the task then carries on, and shelves the others' pages. A lane
//! that has been abandoned counts for nothing, and its pages never reach the shelf.
//!
//! When they are spooled, the task runs to its end before any page is read, and all are kept.
//!
//! Readers are served on the threads that carry messages, and the task runs at a low priority. So
//! it fills its pages by itself, and holds the lock only to hand one over.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use datafusion_common::Result;
use futures::{Stream, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::parcels::Parcel;
use super::shelf::{Shelf, Shelved};
use crate::failure::Failure;
use crate::node::Node;
use crate::pools::PriorityPool;
use crate::transport::Bounds;

/// How many pages may wait for each open lane, on average, before the task stops.
const PAGES_AHEAD: usize = 2;

/// The pages of one task stay in memory up to this fraction of its workers' memory for queries.
const PIPELINED_SHARE: usize = 16;
/// The same if they are kept until the query ends, or it is short of memory.
const SPARING_SHARE: usize = 256;

/// For how long rows wait for their page to fill while its reader waits too. A slow task thus sends
/// no more than fifty part-filled pages a second, however many lanes it has.
const MIN_LINGER: Duration = Duration::from_millis(100);
const LINGER_PER_LANE: Duration = Duration::from_millis(20);

pub struct Outlet {
    /// The consumers whose parcels each lane carries.
    lanes: Bounds,
    spools: bool,
    state: Mutex<State>,
    /// One for the readers of each lane.
    has_news: Vec<Notify>,
    /// For the task.
    has_demand: Notify,
}

#[derive(Default)]
struct State {
    queues: Vec<Queue>,
    /// Those that have not been abandoned.
    open_lanes: usize,
    unread_pages: usize,
    awaited_lanes: usize,
    has_spilled: bool,
    outcome: Option<Result<(), Failure>>,
}

#[derive(Clone, Default)]
struct Queue {
    pages: VecDeque<Arc<Shelved>>,
    /// How many came before those, and have been dropped.
    taken: usize,
    is_awaited: bool,
    is_abandoned: bool,
}

impl Outlet {
    pub fn new(lanes: Bounds, spools: bool) -> Outlet {
        let queues = vec![Queue::default(); lanes.groups()];
        let has_news = queues.iter().map(|_| Notify::new()).collect();
        let state = State { open_lanes: queues.len(), queues, ..State::default() }.into();
        Outlet { lanes, spools, state, has_news, has_demand: Notify::new() }
    }

    /// The page that has so many before it in the lane, and whether it is the last. If it is in a
    /// file, it is read in `pool`.
    pub async fn page(
        &self,
        (lane, position): (usize, usize),
        node: &Node,
        pool: PriorityPool,
    ) -> Result<(Bytes, bool), Failure> {
        let (page, is_last) = loop {
            let news = self.has_news[lane].notified();
            let found = self.try_take(lane, position);
            self.has_demand.notify_one();
            match found? {
                Some(found) => break found,
                None => news.await,
            }
        };
        let page = match page {
            None => Bytes::new(),
            Some(page) if matches!(*page, Shelved::InMemory(..)) => page.read()?,
            Some(page) => node.pools.run(pool, async move { Ok(page.read()?) }).await?,
        };
        Ok((page, is_last))
    }

    /// Gives `None` if the reader must wait.
    fn try_take(&self, lane: usize, position: usize) -> Result<Option<Taken>, Failure> {
        let state = &mut *self.state.lock();
        let has_ended = state.outcome.clone().transpose()?.is_some();
        let queue = &mut state.queues[lane];
        if self.spools {
            let is_last = position + 1 >= queue.pages.len();
            return Ok(has_ended.then(|| (queue.pages.get(position).cloned(), is_last)));
        }
        if position != queue.taken || queue.is_abandoned {
            return Err(Failure::internal("a lane of an exchange was read twice"));
        }
        let page = queue.pages.pop_front();
        if page.is_none() && !has_ended {
            state.awaited_lanes += usize::from(!std::mem::replace(&mut queue.is_awaited, true));
            return Ok(None);
        }
        queue.taken += 1;
        state.unread_pages -= usize::from(page.is_some());
        Ok(Some((page, has_ended && queue.pages.is_empty())))
    }

    /// Drops the lane's pages from now on. Says whether no lane has a reader any more.
    pub fn abandon(&self, lane: usize) -> bool {
        let mut state = self.state.lock();
        let abandoned = Queue { is_abandoned: true, ..Queue::default() };
        let queue = std::mem::replace(&mut state.queues[lane], abandoned);
        state.unread_pages -= queue.pages.len();
        state.awaited_lanes -= usize::from(queue.is_awaited);
        state.open_lanes -= usize::from(!queue.is_abandoned);
        let is_unwanted = state.open_lanes == 0;
        drop(state);
        self.has_news[lane].notify_waiters();
        is_unwanted
    }

    /// Gives all readers this in place of any further page, unless the task has already ended.
    pub fn fail(&self, failure: Failure) {
        self.state.lock().outcome.get_or_insert(Err(failure));
        self.has_news.iter().for_each(Notify::notify_waiters);
    }

    pub fn has_spilled(&self) -> bool {
        self.state.lock().has_spilled
    }

    async fn until_wanted(&self) {
        let is_wanted = |state: &State| {
            state.awaited_lanes > 0 || state.unread_pages < PAGES_AHEAD * state.open_lanes
        };
        while !self.spools && !is_wanted(&self.state.lock()) {
            self.has_demand.notified().await;
        }
    }
}

/// A page, unless the lane has no more, and whether that is its end.
type Taken = (Option<Arc<Shelved>>, bool);

impl State {
    fn push(&mut self, lane: usize, page: &Arc<Shelved>) {
        let queue = &mut self.queues[lane];
        if !queue.is_abandoned {
            queue.pages.push_back(page.clone());
            self.unread_pages += 1;
            self.has_spilled |= matches!(**page, Shelved::InFile(..));
            self.awaited_lanes -= usize::from(std::mem::take(&mut queue.is_awaited));
        }
    }
}

/// The task's end of its outlet.
pub struct OutletWriter<'o> {
    outlet: &'o Outlet,
    shelf: Shelf,
    page_bytes: usize,
    /// The page that is being filled for each lane, and then the one for all of them.
    filling: Vec<Vec<u8>>,
    /// Pages that are yet to be handed over, each with its place in `filling`.
    filled: Vec<(usize, Arc<Shelved>)>,
}

impl<'o> OutletWriter<'o> {
    /// For a task that stands for so many `workers`.
    pub fn new(
        outlet: &'o Outlet,
        (node, workers): (&Node, usize),
        is_frugal: bool,
        page_bytes: usize,
    ) -> Self {
        let is_sparing = outlet.spools || is_frugal;
        let share = if is_sparing { SPARING_SHARE } else { PIPELINED_SHARE };
        let shelf = Shelf::new(node, node.settings.memory_bytes * workers / share);
        let filling = vec![Vec::new(); outlet.lanes.groups() + 1];
        OutletWriter { outlet, shelf, page_bytes, filling, filled: Vec::new() }
    }

    /// Sorts all these parcels into their lanes.
    pub async fn write(
        &mut self,
        mut parcels: impl Stream<Item = Result<Bytes>> + Unpin,
    ) -> Result<()> {
        let linger = MIN_LINGER.max(LINGER_PER_LANE * self.outlet.lanes.groups() as u32);
        let mut deadline = None;
        loop {
            self.outlet.until_wanted().await;
            let next = match deadline {
                None => Some(parcels.try_next().await?),
                Some(deadline) => {
                    timeout_at(deadline, parcels.try_next()).await.ok().transpose()?
                }
            };
            match next {
                Some(None) => return Ok(()),
                Some(Some(some)) => Parcel::all_in(&some).try_for_each(|it| self.add(it?))?,
                None => {}
            }
            let now = Instant::now();
            if deadline.take_if(|deadline| *deadline <= now).is_some() {
                for place in 0..self.filling.len() {
                    if !self.filling[place].is_empty() && self.is_awaited(place) {
                        self.close_page(place)?;
                    }
                }
            }
            if !self.outlet.spools && self.filling.iter().any(|page| !page.is_empty()) {
                deadline.get_or_insert(now + linger);
            }
            self.hand_over(false);
        }
    }

    /// Hands over the last pages together with the end, so that no reader need ask again for that.
    pub fn finish(mut self) -> Result<()> {
        (0..self.filling.len()).try_for_each(|place| self.close_page(place))?;
        self.hand_over(true);
        Ok(())
    }

    fn add(&mut self, Parcel { consumer, whole, .. }: Parcel) -> Result<()> {
        let lanes = &self.outlet.lanes;
        let place = consumer.map_or(lanes.groups(), |consumer| lanes.group_of(consumer));
        if self.filling[place].len() + whole.len() > self.page_bytes {
            self.close_page(place)?;
            self.filling[place].reserve_exact(self.page_bytes.max(whole.len()));
        }
        self.filling[place].extend_from_slice(whole);
        if whole.len() >= self.page_bytes { self.close_page(place) } else { Ok(()) }
    }

    fn lanes_at(&self, place: usize) -> std::ops::Range<usize> {
        if place == self.outlet.lanes.groups() { 0..place } else { place..place + 1 }
    }

    fn is_awaited(&self, place: usize) -> bool {
        self.filled.iter().all(|(other, _)| *other != place)
            && self.outlet.state.lock().queues[self.lanes_at(place)].iter().any(|it| it.is_awaited)
    }

    fn close_page(&mut self, place: usize) -> Result<()> {
        let mut page = std::mem::take(&mut self.filling[place]);
        if page.is_empty() {
            return Ok(());
        }
        let (is_unwanted, open_lanes) = {
            let state = self.outlet.state.lock();
            (state.queues[self.lanes_at(place)].iter().all(|it| it.is_abandoned), state.open_lanes)
        };
        if is_unwanted {
            return Ok(());
        }
        // A task with one reader stops for it, so its pages never pile up.
        let leaves_soon = !self.outlet.spools
            && (open_lanes == 1 || (self.lanes_at(place).len() == 1 && self.is_awaited(place)));
        let page = if leaves_soon {
            Shelved::InMemory(page.into(), None)
        } else {
            page.shrink_to(page.len() + page.len() / 4);
            self.shelf.put(page.into())?
        };
        self.filled.push((place, Arc::new(page)));
        Ok(())
    }

    fn hand_over(&mut self, is_end: bool) {
        if self.filled.is_empty() && !is_end {
            return;
        }
        let (filled, mut state) = (std::mem::take(&mut self.filled), self.outlet.state.lock());
        for (place, page) in &filled {
            self.lanes_at(*place).for_each(|lane| state.push(lane, page));
        }
        if is_end {
            state.outcome.get_or_insert(Ok(()));
        }
        drop(state);
        let everywhere = is_end.then_some(self.outlet.lanes.groups());
        for place in filled.iter().map(|(place, _)| *place).chain(everywhere) {
            self.outlet.has_news[self.lanes_at(place)].iter().for_each(Notify::notify_waiters);
        }
    }
}
