//! The PostgreSQL protocol: from a client's bytes to calls on a SQL session, and back.
//!
//! `pgwire` encodes and decodes the messages. The conversation is held here and not by its
//! handlers, so that a connection owns its session outright, and a client that hangs up stops its
//! statement at once.

mod access;
mod allowances;
mod cancel;
mod connection;
mod drain;
mod encoding;
mod failures;
mod inbox;
mod listener;
mod outbox;
mod scram;
mod startup;
mod throttle;
mod vanishing;

use std::io;
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use understudy_host::real::LogRation;
use understudy_sql::Database;
use understudy_values::{SqlError, SqlState};

pub use access::{Access, check_password};
pub use cancel::CancelRelay;
pub use drain::Drain;
pub use failures::errors_by_class;
pub use listener::{Arrival, LoginLimits, accept_clients};
pub use throttle::Throttle;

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
    /// Shared with the console, so that a guesser gains nothing by using both.
    pub throttle: Arc<Throttle>,
    pub relay: CancelRelay,
    pub drain: Drain,
}

/// Serves one client that has no network in between, until it leaves.
pub async fn serve_one(socket: impl Socket, gateway: &Gateway) {
    let arrival = Arrival::new((Ipv4Addr::LOCALHOST, 0).into(), None);
    _ = connection::converse(socket, None, gateway, &arrival).await;
}

/// Serves clients for ever.
pub async fn serve(listener: TcpListener, limits: LoginLimits, gateway: Gateway) {
    let ration = Arc::new(LogRation::default());
    accept_clients(listener, limits, move |socket, arrival| {
        let (gateway, client, ration) = (gateway.clone(), arrival.address, ration.clone());
        async move {
            // The throttle has logged a wrong password already, in case the client hung up on it.
            let refusals =
                [SqlState::INVALID_AUTHORIZATION_SPECIFICATION, SqlState::TOO_MANY_CONNECTIONS];
            let descriptor = Some(socket.as_raw_fd());
            match connection::converse(socket, descriptor, &gateway, &arrival).await {
                Err(Interruption::Fatal(error))
                    if refusals.contains(&error.state) && ration.allows() =>
                {
                    tracing::warn!(%client, reason = error.message, "a login was refused")
                }
                Err(reason) => tracing::debug!(%client, %reason, "a connection ended"),
                Ok(()) => {}
            }
        }
    })
    .await;
}
