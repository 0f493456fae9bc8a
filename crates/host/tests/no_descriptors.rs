//! This lowers the limit of its whole process, so it is a program by itself.

use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use understudy_host::real::{self, Peers};
use understudy_host::{is_exhaustion, outlast_exhaustion};
use understudy_placement::WorkerId;

#[tokio::test]
async fn a_sync_needs_no_descriptor_and_a_replacement_waits_for_one() {
    let root = tempfile::TempDir::new().unwrap();
    let peers = Peers { system: 1, addresses: Default::default(), tls: None };
    let host = real::open(WorkerId(0).into(), root.path(), "127.0.0.1:0", peers).await.unwrap();
    let disk = &host.disk;
    disk.create("log/first").unwrap();
    let (usual, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, 3, most).unwrap();
    assert!(disk.open("log/first").is_err_and(|error| is_exhaustion(&error)));
    disk.sync_directory("log").await.unwrap();
    // A directory that was left unsynced would later be taken for durable.
    assert!(disk.create("other/first").is_err() && !root.path().join("other").exists());

    let mut replacing = Box::pin(outlast_exhaustion(|| disk.replace("log/first", "new".into())));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut replacing).await.is_err());
    setrlimit(Resource::RLIMIT_NOFILE, usual, most).unwrap();
    replacing.await.unwrap();
    assert_eq!(disk.read("log/first").unwrap().unwrap(), "new");
}
