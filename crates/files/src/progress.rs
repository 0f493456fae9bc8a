//! How far a `COPY` has got. Whoever reads or writes its files tells its gateway, twice a second.
//!
//! The figures are only for people to watch, so a report that is lost is not sent again.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_host::{Host, Service};
use understudy_placement::NodeId;

const REPORT_GAP: Duration = Duration::from_millis(500);

/// Amounts of work done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub bytes: u64,
    pub rows: u64,
    pub rejected_rows: u64,
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, more: Counts) {
        self.bytes += more.bytes;
        self.rows += more.rows;
        self.rejected_rows += more.rejected_rows;
    }
}

/// Where reports are to be sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MeterId {
    gateway: NodeId,
    number: u64,
}

/// Adds up reports at a gateway, for as long as a clone of it is kept.
#[derive(Clone)]
pub struct Meter {
    pub id: MeterId,
    counts: Arc<Mutex<Counts>>,
}

impl Meter {
    pub fn read(&self) -> Counts {
        *self.counts.lock()
    }
}

/// A gateway's meters.
#[derive(Clone)]
pub struct Meters {
    host: Host,
    by_number: Arc<Mutex<BTreeMap<u64, Weak<Mutex<Counts>>>>>,
}

impl Meters {
    /// Serves [`Service::Files`], on which the reports arrive.
    pub fn serve(host: &Host) -> Meters {
        let meters = Meters { host: host.clone(), by_number: Arc::default() };
        let by_number = meters.by_number.clone();
        host.serve(Service::Files, move |_, (number, more): (u64, Counts)| {
            if let Some(counts) = by_number.lock().get(&number).and_then(Weak::upgrade) {
                *counts.lock() += more;
            }
            std::future::ready(())
        });
        meters
    }

    /// A new meter, which starts from `counts`.
    pub fn start(&self, counts: Counts) -> Meter {
        let id = MeterId { gateway: self.host.node, number: self.host.random() };
        let (counts, mut by_number) = (Arc::new(Mutex::new(counts)), self.by_number.lock());
        by_number.retain(|_, counts| counts.strong_count() > 0);
        by_number.insert(id.number, Arc::downgrade(&counts));
        Meter { id, counts }
    }
}

/// Reports one task's work to a meter, the last of it when it is dropped.
pub struct Reporter {
    host: Host,
    meter: MeterId,
    unreported: Counts,
    last_report: Instant,
}

impl Reporter {
    pub fn new(host: Host, meter: MeterId) -> Reporter {
        Reporter { host, meter, unreported: Counts::default(), last_report: Instant::now() }
    }

    pub fn add(&mut self, more: Counts) {
        self.unreported += more;
        if self.last_report.elapsed() >= REPORT_GAP {
            self.report();
        }
    }

    fn report(&mut self) {
        let report = (self.meter.number, std::mem::take(&mut self.unreported));
        drop(self.host.call::<_, ()>(self.meter.gateway, Service::Files, &report));
        self.last_report = Instant::now();
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        if self.unreported != Counts::default() {
            self.report();
        }
    }
}
