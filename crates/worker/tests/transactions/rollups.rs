//! The files of a rollup, across restarts of their worker.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt64Array};
use arrow::datatypes::UInt64Type;
use bytes::Bytes;
use tokio::time::sleep;
use understudy_rollups::{Classes, Definition, Grouper, Refusal, Segment};
use understudy_rows::{Filter, TableShape};
use understudy_storage::PartView;
use understudy_worker::Worker;

use crate::bulk::load;
use crate::system::*;

/// Long enough for compactions, a catch-up or a pass.
const REST: Duration = Duration::from_secs(20);

/// Makes one group of any rows, which tells who has computed it.
struct Signer(u64);

impl Grouper for Signer {
    fn table(&self) -> Arc<TableShape> {
        accounts()
    }

    fn group(
        &self,
        _: &[Arc<Classes>],
        _: &[PartView],
        _: &[RecordBatch],
        _: usize,
    ) -> Result<RecordBatch, Refusal> {
        let signature: ArrayRef = Arc::new(UInt64Array::from(vec![self.0]));
        Ok(RecordBatch::try_from_iter([("signature", signature)]).unwrap())
    }

    fn subtract(&self, _: &RecordBatch, _: &RecordBatch) -> Option<RecordBatch> {
        None
    }
}

/// Starts the primary worker of account 0 again, as a program of that `build`.
async fn restart(system: &System, build: u64, signature: u64) -> Worker {
    let (mut system, id) = (system.clone(), system.slice_of(0).primary);
    system.settings.storage.build = build;
    system.world.kill(id);
    system.start_worker(id).await;
    sleep(REST).await;
    system.await_serving().await;
    let worker = system.workers().remove(id.0 as usize);
    worker.rollups().group_with(move |_| Some(Arc::new(Signer(signature))));
    worker
}

/// Those of the groups that a reader of account 0's slice is given.
async fn signatures(system: &System, worker: &Worker) -> Vec<u64> {
    let definition = Arc::new(Definition {
        table: accounts().id,
        view: Some(accounts().id),
        fingerprint: 0,
        description: String::new(),
        keys: 0,
        labelled: Vec::new(),
        rows_per_group: 1,
        recipe: Bytes::new(),
    });
    let (mut reader, slice, all) =
        (system.begin(0).await, system.slice_of(0).id, Filter::default());
    let view = reader.view(&[(accounts(), all.clone())]).await.unwrap();
    let epoch = worker.council().map().roles(slice).epoch;
    let table = worker.open_view(slice, epoch, view, accounts(), &all).await.unwrap();
    let offer = worker.rollups().offer(&definition, &[], 0).unwrap();
    let mut found = BTreeSet::new();
    for segment in table.parts(&all).iter().filter_map(Segment::of) {
        let groups = offer.fetch(&[segment]).unwrap();
        found.insert(groups.column(0).as_primitive::<UInt64Type>().value(0));
    }
    sleep(REST).await;
    Vec::from_iter(found)
}

fn files_of(worker: &Worker) -> BTreeMap<String, Bytes> {
    let disk = &worker.host().disk;
    let paths = disk.list("rollups").unwrap().into_iter().map(|name| format!("rollups/{name}"));
    paths.map(|path| (path.clone(), disk.read(&path).unwrap().unwrap())).collect()
}

#[test]
fn groups_that_another_build_computed_are_not_read_and_are_deleted() {
    transcript(async |system| {
        load(&system, 2_000).await;
        let worker = restart(&system, 1, 10).await;
        assert_eq!(signatures(&system, &worker).await, [10]);
        let old_files = files_of(&worker);
        let worker = restart(&system, 1, 11).await;
        assert_eq!(signatures(&system, &worker).await, [10]);

        let worker = restart(&system, 2, 20).await;
        assert!(files_of(&worker).is_empty());
        assert_eq!(signatures(&system, &worker).await, [20]);

        // A crash can undo the deletions, and leave the old groups beside the new definition.
        assert!(files_of(&worker).keys().eq(old_files.keys()));
        for (path, bytes) in old_files.iter().filter(|(path, _)| !path.ends_with("definition")) {
            worker.host().disk.create(path).unwrap().write_at(0, bytes).unwrap();
        }
        let worker = restart(&system, 2, 21).await;
        assert_eq!(signatures(&system, &worker).await, [21]);
    });
}
