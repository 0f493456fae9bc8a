//! A killed process gives up its name, its directory and its ports one after another, and on a busy
//! machine the gaps can be long. So having the name is no reason to fail for want of the rest.

use std::io;
use std::time::{Duration, Instant};

use tokio::net::TcpListener;
use understudy_host::real::OpenError;

use crate::error::{Error, Result};

const DYING_LIMIT: Duration = Duration::from_secs(30);

/// Tries again for as long as what stands in the way may belong to a process that is still dying.
pub async fn outwait<T, Attempt: Future<Output = Result<T>>>(
    attempt: impl Fn() -> Attempt,
) -> Result<T> {
    let began = Instant::now();
    loop {
        match attempt().await {
            Err(error) if is_held(&error) && began.elapsed() < DYING_LIMIT => {}
            ended => return ended,
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub async fn listen(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address)
        .await
        .map_err(|source| Error::PortTaken { address: address.to_owned(), source })
}

fn is_held(error: &Error) -> bool {
    match error {
        Error::Host(OpenError::DirectoryInUse(_)) => true,
        Error::Host(OpenError::Listen { source, .. }) | Error::PortTaken { source, .. } => {
            source.kind() == io::ErrorKind::AddrInUse
        }
        _ => false,
    }
}
