//! Declustered replication: clusters of workers, and the slices within them.
//!
//! A cluster of k workers has a slice for each ordered pair of them, the first being its primary
//! and the second its fallback. The fallback copies of a worker's rows are therefore spread evenly
//! over its k - 1 peers, and so is its load when it fails. Keeping k small limits the number of
//! pairs of workers whose simultaneous failure makes rows unavailable.

use serde::{Deserialize, Serialize};

use crate::{BUCKETS, Bucket, ClusterId, SliceId, WorkerId};

/// The most workers that a cluster may have. Its slices grow with the square of this number.
pub const MAX_CLUSTER_SIZE: usize = 16;

/// A range of buckets, and the two workers that hold a copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub id: SliceId,
    pub cluster: ClusterId,
    pub primary: WorkerId,
    pub fallback: WorkerId,
    /// The slice holds the buckets from this one up to the next slice's first.
    pub first_bucket: Bucket,
}

impl Slice {
    /// The worker that holds the other copy.
    pub fn peer_of(&self, worker: WorkerId) -> WorkerId {
        if worker == self.primary { self.fallback } else { self.primary }
    }
}

/// Why some clusters do not make a valid [`Layout`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("a cluster has 2 to {MAX_CLUSTER_SIZE} workers, not {0}")]
    ClusterSize(usize),
    #[error("a system needs at least 2 workers, so that every row has a fallback copy")]
    TooFewWorkers,
    #[error("the clusters must name each worker from worker-0 up exactly once")]
    Numbering,
}

/// The part of the map that failures do not change. It is sent and stored as its list of clusters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Vec<WorkerId>>", into = "Vec<Vec<WorkerId>>")]
pub struct Layout {
    clusters: Vec<Vec<WorkerId>>,
    cluster_by_worker: Vec<ClusterId>,
    slices: Vec<Slice>,
    first_slice_by_cluster: Vec<SliceId>,
}

/// Divides consecutive workers into clusters whose sizes are as nearly equal as they can be. None
/// is larger than `size`, unless that would leave a worker in a cluster by itself.
pub fn even_clusters(workers: usize, size: usize) -> Result<Vec<Vec<WorkerId>>, LayoutError> {
    if !(2..=MAX_CLUSTER_SIZE).contains(&size) {
        return Err(LayoutError::ClusterSize(size));
    }
    if workers < 2 {
        return Err(LayoutError::TooFewWorkers);
    }
    let count = workers.div_ceil(size).min(workers / 2);
    let first = |cluster: usize| (cluster * workers).div_ceil(count) as u32;
    Ok((0..count)
        .map(|cluster| (first(cluster)..first(cluster + 1)).map(WorkerId).collect())
        .collect())
}

impl Layout {
    /// The layout of [`even_clusters`].
    pub fn even(workers: usize, cluster_size: usize) -> Result<Layout, LayoutError> {
        even_clusters(workers, cluster_size)?.try_into()
    }

    pub fn worker_count(&self) -> usize {
        self.cluster_by_worker.len()
    }

    pub fn workers(&self) -> impl Iterator<Item = WorkerId> + use<> {
        (0..self.worker_count() as u32).map(WorkerId)
    }

    pub fn clusters(&self) -> &[Vec<WorkerId>] {
        &self.clusters
    }

    pub fn cluster_of(&self, worker: WorkerId) -> ClusterId {
        self.cluster_by_worker[worker.0 as usize]
    }

    pub fn members(&self, cluster: ClusterId) -> &[WorkerId] {
        &self.clusters[cluster.0 as usize]
    }

    pub fn slices(&self) -> &[Slice] {
        &self.slices
    }

    pub fn slice(&self, id: SliceId) -> &Slice {
        &self.slices[id.0 as usize]
    }

    pub fn slices_in(&self, cluster: ClusterId) -> &[Slice] {
        let start = self.slices.partition_point(|slice| slice.cluster < cluster);
        let end = self.slices.partition_point(|slice| slice.cluster <= cluster);
        &self.slices[start..end]
    }

    /// The slices of which `worker` holds a copy, primary or fallback.
    pub fn slices_on(&self, worker: WorkerId) -> impl Iterator<Item = &Slice> {
        let slices = self.slices_in(self.cluster_of(worker)).iter();
        slices.filter(move |slice| slice.primary == worker || slice.fallback == worker)
    }

    /// The slice whose range includes `bucket`.
    pub fn slice_for(&self, bucket: Bucket) -> SliceId {
        SliceId(self.slices.partition_point(|slice| slice.first_bucket <= bucket) as u32 - 1)
    }

    /// The slice whose primary and fallback are at these places in the cluster's list of members.
    pub(crate) fn slice_between(
        &self,
        cluster: ClusterId,
        primary: usize,
        fallback: usize,
    ) -> SliceId {
        let nth = primary * (self.members(cluster).len() - 1) + fallback
            - usize::from(fallback > primary);
        SliceId(self.first_slice_by_cluster[cluster.0 as usize].0 + nth as u32)
    }
}

impl TryFrom<Vec<Vec<WorkerId>>> for Layout {
    type Error = LayoutError;

    fn try_from(clusters: Vec<Vec<WorkerId>>) -> Result<Layout, LayoutError> {
        let workers: usize = clusters.iter().map(Vec::len).sum();
        if workers < 2 {
            return Err(LayoutError::TooFewWorkers);
        }
        let mut cluster_by_worker = vec![None; workers];
        let (mut slices, mut first_slice_by_cluster) = (Vec::new(), Vec::new());
        let mut placed = 0;
        for (cluster, members) in (0..).map(ClusterId).zip(&clusters) {
            if !(2..=MAX_CLUSTER_SIZE).contains(&members.len()) {
                return Err(LayoutError::ClusterSize(members.len()));
            }
            first_slice_by_cluster.push(SliceId(slices.len() as u32));
            let peers = members.len() as u64 - 1;
            for &primary in members {
                *cluster_by_worker.get_mut(primary.0 as usize).ok_or(LayoutError::Numbering)? =
                    Some(cluster);
                for (nth, &fallback) in
                    (0..).zip(members.iter().filter(|&&member| member != primary))
                {
                    // Every worker gets an equal share of the buckets, whatever the size of its
                    // cluster.
                    let first =
                        u64::from(BUCKETS) * (placed * peers + nth) / (workers as u64 * peers);
                    let id = SliceId(slices.len() as u32);
                    slices.push(Slice {
                        id,
                        cluster,
                        primary,
                        fallback,
                        first_bucket: Bucket(first as u32),
                    });
                }
                placed += 1;
            }
        }
        let cluster_by_worker =
            cluster_by_worker.into_iter().collect::<Option<_>>().ok_or(LayoutError::Numbering)?;
        Ok(Layout { clusters, cluster_by_worker, slices, first_slice_by_cluster })
    }
}

impl From<Layout> for Vec<Vec<WorkerId>> {
    fn from(layout: Layout) -> Self {
        layout.clusters
    }
}

#[cfg(test)]
mod tests {
    use understudy_rows::Value;

    use super::*;
    use crate::hash::bucket_of;

    fn sizes(workers: usize, size: usize) -> Vec<usize> {
        even_clusters(workers, size).unwrap().iter().map(Vec::len).collect()
    }

    #[test]
    fn clusters_are_as_even_as_they_can_be() {
        assert_eq!(sizes(8, 4), [4, 4]);
        assert_eq!(sizes(9, 4), [3, 3, 3]);
        assert_eq!(sizes(5, 2), [3, 2]);
        assert_eq!(sizes(3, 16), [3]);
        assert_eq!(even_clusters(1, 4), Err(LayoutError::TooFewWorkers));
        assert_eq!(even_clusters(40, 17), Err(LayoutError::ClusterSize(17)));
    }

    #[test]
    fn every_worker_gets_an_equal_share_of_consecutive_keys() {
        let layout = Layout::even(10, 4).unwrap();
        let mut rows = [0; 10];
        for key in 0..100_000 {
            let slice = layout.slice(layout.slice_for(bucket_of([&Value::Integer(key)])));
            assert_ne!(slice.primary, slice.fallback);
            assert_eq!(layout.cluster_of(slice.primary), layout.cluster_of(slice.fallback));
            rows[slice.primary.0 as usize] += 1;
        }
        assert!(rows.iter().all(|count| (9_600..10_400).contains(count)), "{rows:?}");
    }
}
