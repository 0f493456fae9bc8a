//! What a task does with the rows of readers that have gone.

use bytes::Bytes;
use futures::{FutureExt, stream};
use prost::encoding::encode_varint;
use understudy_dispatch::{Bounds, Outlet, OutletWriter};

use super::system::System;

/// Each parcel fills a page, which is too large for the shelf's memory.
const PAGE_BYTES: usize = 128 << 10;

/// Offers a task with four lanes ten pages for the first, which nobody reads. Gives how many it has
/// taken when it stops, and how many files it has written.
async fn pages_and_files(abandoned: &[usize]) -> (usize, usize) {
    let system = System::with_memory(2, 2, 16 << 20).await;
    let (node, outlet) =
        (&system.engine.environment().node, Outlet::new(Bounds::singly(0..4), false));
    abandoned.iter().for_each(|&lane| assert!(!outlet.abandon(lane)));
    let mut parcel = Vec::new();
    [1, 1, PAGE_BYTES as u64].into_iter().for_each(|it| encode_varint(it, &mut parcel));
    parcel.extend(vec![0; PAGE_BYTES]);
    let mut pages = 0;
    let parcels = std::iter::repeat_n(Bytes::from(parcel), 10).inspect(|_| pages += 1);
    let mut writer = OutletWriter::new(&outlet, (node, 1), true, PAGE_BYTES);
    writer.write(stream::iter(parcels.map(Ok))).now_or_never().transpose().unwrap();
    (pages, std::fs::read_dir(&node.settings.spill_directory).map_or(0, Iterator::count))
}

#[tokio::test]
async fn the_pages_of_an_abandoned_lane_are_not_written_to_disk() {
    assert_eq!(pages_and_files(&[]).await, (8, 1));
    assert_eq!(pages_and_files(&[0]).await, (10, 0));
}

#[tokio::test]
async fn a_task_keeps_pages_ready_only_for_the_readers_that_are_left() {
    assert_eq!(pages_and_files(&[2, 3, 3]).await, (4, 1));
    assert_eq!(pages_and_files(&[1, 2, 3]).await, (2, 0));
}
