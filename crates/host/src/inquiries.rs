//! Asking the workers that some work has lost what became of them, as [`Retry`] needs to know.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use understudy_placement::{Layout, WorkerId};

use crate::retry::{Crashes, Loss};
use crate::{DOWN_AFTER, Host, MAX_CRASHES, Retry, Service};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// What a worker tells of one of its crashes.
#[derive(Serialize, Deserialize)]
pub struct Crash {
    /// It is the same for all the workers that one process took with it.
    pub id: u64,
    /// The number of the work that caused it, if that is known.
    pub culprit: Option<u64>,
}

impl Host {
    /// Whether work that must run where its rows are is killing its workers. They know it by the
    /// numbers in `own`.
    pub async fn is_killing_workers(&self, retry: &Retry, own: &[u64]) -> bool {
        retry.losses() >= MAX_CRASHES && Retry::blames_work(&self.crashes(retry, own).await)
    }

    /// If a task that any worker can run may be killing them, gives the crashes that are known.
    /// There are none if its workers have only fallen silent.
    pub async fn blame_task(&self, retry: &Retry, own: &[u64], layout: &Layout) -> Option<usize> {
        if retry.losses() <= 1 {
            return None;
        }
        let crashes = self.crashes(retry, own).await.iter().map(|it| it.count).sum();
        let answering = self.answering(retry.lost_workers().collect()).await;
        let down = retry.lost_workers().filter(|worker| !answering.contains(worker));
        Retry::blames_task(crashes, &Vec::from_iter(down), layout).then_some(crashes)
    }

    /// A worker's supervisor notes its crashes, and its next life tells whoever asks.
    async fn crashes(&self, retry: &Retry, own: &[u64]) -> Vec<Crashes> {
        let ask = async |(&worker, loss): (&WorkerId, &Loss)| {
            // A loss is noticed some time after the crash.
            let period = loss.first.elapsed() + DOWN_AFTER;
            let asked = self.call::<_, Vec<Crash>>(worker.into(), Service::Crashes, &period);
            let told = timeout(ANSWER_TIMEOUT, asked).await.ok().and_then(Result::ok);
            (told.unwrap_or_default(), loss.count)
        };
        count(join_all(Vec::from_iter(retry.losses.iter().map(ask))).await, own)
    }

    /// Those of the workers that have started, and answer a ping now.
    pub async fn answering(&self, workers: Vec<WorkerId>) -> Vec<WorkerId> {
        let ping = |worker: WorkerId| {
            let asked = self.network.call(worker.into(), Service::Ping, Bytes::new());
            async move { timeout(ANSWER_TIMEOUT, asked).await.ok()?.ok().map(|_| worker) }
        };
        let answers = join_all(Vec::from_iter(workers.into_iter().map(ping))).await;
        answers.into_iter().flatten().collect()
    }
}

/// Takes each worker's crashes, and how often the work has lost that worker.
fn count(told: Vec<(Vec<Crash>, usize)>, own: &[u64]) -> Vec<Crashes> {
    let mut counted = BTreeSet::new();
    let of_worker = |(mut crashes, losses): (Vec<Crash>, usize)| {
        crashes.retain(|it| it.culprit.is_none_or(|culprit| own.contains(&culprit)));
        crashes.retain(|it| !counted.contains(&it.id));
        let named = crashes.iter().filter(|it| it.culprit.is_some()).count();
        crashes.truncate(losses);
        counted.extend(crashes.iter().map(|it| it.id));
        Crashes { count: crashes.len(), named }
    };
    told.into_iter().map(of_worker).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_crash_of_a_shared_process_counts_once() {
        let workers = |crashes: u64| {
            let told = || Vec::from_iter((0..crashes).map(|id| Crash { id, culprit: Some(7) }));
            count(Vec::from_iter((0..16).map(|_| (told(), 1))), &[7])
        };
        assert!(!Retry::blames_work(&workers(MAX_CRASHES as u64 - 1)));
        assert!(Retry::blames_work(&workers(MAX_CRASHES as u64)));
    }
}
