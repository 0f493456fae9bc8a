//! Asking the workers that some work has lost what became of them, as [`Retry`] needs to know.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::timeout;
use understudy_placement::{Layout, WorkerId};

use crate::retry::{Crashes, Loss};
use crate::{DOWN_AFTER, Host, MAX_CRASHES, Retry, Service};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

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

    /// A worker's supervisor notes its crashes, and its next process tells whoever asks.
    async fn crashes(&self, retry: &Retry, own: &[u64]) -> Vec<Crashes> {
        let ask = async |(&worker, loss): (&WorkerId, &Loss)| {
            // A loss is noticed some time after the crash.
            let period = loss.first.elapsed() + DOWN_AFTER;
            let asked = self.call::<_, Vec<Option<u64>>>(worker.into(), Service::Crashes, &period);
            let Ok(Ok(culprits)) = timeout(ANSWER_TIMEOUT, asked).await else {
                return Crashes::default();
            };
            let named = culprits.iter().flatten().filter(|culprit| own.contains(culprit)).count();
            let unnamed = culprits.iter().filter(|culprit| culprit.is_none()).count();
            Crashes { count: (named + unnamed).min(loss.count), named }
        };
        join_all(Vec::from_iter(retry.losses.iter().map(ask))).await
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
