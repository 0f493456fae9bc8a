//! The PostgreSQL protocol: from a client's bytes to calls on a SQL session, and back.
//!
//! `pgwire` encodes and decodes the messages. The conversation is held here and not by its handlers, so that
//! a connection owns its session outright, and a client that hangs up stops its statement at once.

mod access;
mod connection;
mod extended;
mod inbox;
mod outbox;
mod results;
mod scram;
mod simple;
mod startup;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use understudy_dialect::SqlError;
use understudy_sql::Database;

pub use access::Access;

const MAX_CONNECTIONS: usize = 10_000;
/// How the SQLSTATEs of refused logins begin.
const AUTHORIZATION_CLASS: &str = "28";

pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static> Socket for T {}

/// Why handling a message stopped early.
#[derive(Debug, thiserror::Error)]
enum Interruption {
    /// The client is told, and the connection goes on.
    #[error(transparent)]
    Statement(#[from] SqlError),
    /// The client is told, and the connection ends.
    #[error(transparent)]
    Fatal(SqlError),
    #[error(transparent)]
    Socket(#[from] io::Error),
}

type Result<T = ()> = std::result::Result<T, Interruption>;

#[derive(Clone)]
pub struct Gateway {
    pub database: Database,
    pub access: Option<Access>,
}

/// Serves one client that has no network in between, until it leaves.
pub async fn serve_one(socket: impl Socket, gateway: &Gateway) {
    _ = connection::converse(socket, gateway, true).await;
}

/// Serves clients for ever.
pub async fn serve(listener: TcpListener, gateway: Gateway) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        match listener.accept().await {
            Ok((socket, client)) => {
                let (gateway, place) = (gateway.clone(), places.clone().try_acquire_owned().ok());
                tokio::spawn(async move {
                    _ = socket.set_nodelay(true);
                    match connection::converse(socket, &gateway, place.is_some()).await {
                        Err(Interruption::Fatal(error))
                            if error.state.code().starts_with(AUTHORIZATION_CLASS) =>
                        {
                            tracing::warn!(%client, reason = error.message, "a login was refused")
                        }
                        Err(reason) => tracing::debug!(%client, %reason, "a connection ended"),
                        Ok(()) => {}
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}
