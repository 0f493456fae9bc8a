//! The console's connections: TLS, HTTP, and the bounds on how many there are.

use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use understudy_gateway::{Arrival, LoginLimits, Socket, accept_clients};
use understudy_host::real::ConnectionPool;

/// How long a connection may wait between requests.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A request is a line and a few headers.
const MAX_REQUEST_HEAD_BYTES: usize = 32 << 10;

/// The connection that a request came by.
#[derive(Clone)]
pub struct Connection {
    pub arrival: Arrival,
    is_authenticated: watch::Sender<bool>,
}

impl Connection {
    /// A request on it has carried a right password, or needed none.
    pub fn note_authenticated(&self) {
        self.is_authenticated.send_replace(true);
        self.arrival.note_authenticated();
    }
}

/// Serves `routes` for ever. Authenticated connections are bounded in the same way as the others,
/// since a browser or a scraper opens a new one when it finds its own closed.
pub async fn serve(
    listener: TcpListener,
    limits: LoginLimits,
    tls: Option<TlsAcceptor>,
    routes: Router,
) {
    let authenticated = ConnectionPool::new("to the console", limits.max_pending);
    accept_clients(listener, limits, move |socket, arrival| {
        let (tls, routes, authenticated) = (tls.clone(), routes.clone(), authenticated.clone());
        async move {
            let (address, (is_authenticated, mut news)) = (arrival.address, watch::channel(false));
            let routes = routes.layer(Extension(Connection { arrival, is_authenticated }));
            let evicted = async {
                _ = news.changed().await;
                authenticated.enter(address.ip()).evicted().await;
            };
            tokio::select! {
                () = converse(socket, tls, routes) => {}
                () = evicted => {}
            }
        }
    })
    .await;
}

async fn converse(socket: TcpStream, tls: Option<TlsAcceptor>, routes: Router) {
    let socket: Box<dyn Socket> = match tls {
        None => Box::new(socket),
        Some(tls) => match tls.accept(socket).await {
            Ok(secured) => Box::new(secured),
            Err(error) => return tracing::debug!(%error, "a TLS handshake with the console failed"),
        },
    };
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_REQUEST_HEAD_BYTES);
    if let Err(error) =
        http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes)).await
    {
        tracing::debug!(%error, "a connection to the console ended");
    }
}
