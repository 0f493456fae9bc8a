//! What a node says while it waits for a file descriptor.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use understudy_host::outlast_exhaustion;

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_descriptor_is_logged_at_once_and_then_every_ten_seconds() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(Arc::new(log.reopen().unwrap()));
    let _guard = tracing::subscriber::set_default(subscriber.finish());
    let warnings = || {
        let is_warning = |line: &&str| line.contains("WARN") && line.contains("open files");
        std::fs::read_to_string(log.path()).unwrap().lines().filter(is_warning).count()
    };
    let end = Instant::now() + Duration::from_secs(25);
    let open = || async move {
        if Instant::now() < end { Err(io::Error::from_raw_os_error(libc::EMFILE)) } else { Ok(()) }
    };

    let mut waiting = Box::pin(outlast_exhaustion(open));
    assert!(timeout(Duration::from_millis(1), &mut waiting).await.is_err());
    assert_eq!(warnings(), 1);
    waiting.await.unwrap();
    assert_eq!(warnings(), 3);
    outlast_exhaustion(open).await.unwrap();
    assert_eq!(warnings(), 3, "an attempt that succeeds says nothing");
}
