//! The answering end of a connection.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::frame::{self, Frame, FrameReader, Greeting, MAX_BODY_BYTES, NO_CALL, Status, Stream};
use super::movable::Movable;
use super::network::TcpNetwork;
use super::proxy;
use super::threads::halt;
use crate::Service;

/// Past this many unanswered requests the connection is no longer read, and TCP holds the caller
/// back.
const MAX_UNANSWERED: usize = 32_768;
const GREETING_LIMIT: Duration = Duration::from_secs(10);
/// A caller that is turned away calls again as soon as the connection ends, and would fill both
/// logs.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

pub async fn accept_all(listener: TcpListener, network: Arc<TcpNetwork>) {
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                let network = network.clone();
                tokio::spawn(async move {
                    if let Err(error) = answer(socket, network).await
                        && error.kind() == io::ErrorKind::InvalidData
                    {
                        tracing::warn!(%address, %error, "closed a connection");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn answer(socket: TcpStream, network: Arc<TcpNetwork>) -> io::Result<()> {
    frame::tune(&socket)?;
    let (socket, peers) = (Movable::new(socket), network.book.peers());
    let stream: Box<dyn Stream> = match &peers.tls {
        Some(tls) => Box::new(
            timeout(GREETING_LIMIT, TlsAcceptor::from(tls.server.clone()).accept(socket)).await??,
        ),
        None => Box::new(socket),
    };
    let (source, sink) = tokio::io::split(stream);
    let mut requests = FrameReader::new(source);
    let (greeting, to_relay) = timeout(GREETING_LIMIT, requests.greeting()).await??;
    let greeting = match greeting {
        Ok(greeting) => greeting,
        Err(error) => return turn_away(sink, format!("the caller's greeting: {error}")).await,
    };
    let Greeting { from, to, .. } = greeting;
    if greeting.system != peers.system {
        return turn_away(sink, format!("{from} belongs to another system")).await;
    } else if (to == network.node) == to_relay {
        return turn_away(sink, format!("{from} wanted {to}, and this is {}", network.node)).await;
    } else if greeting.seat != peers.seat_of(from) {
        // Were a machine that has been replaced to come back, the council would have two members
        // with one vote.
        return turn_away(sink, format!("the topology has {from} at another address")).await;
    }
    let runtime = network.runtimes.of(greeting.service).clone();
    if to_relay {
        let caller = requests.into_source().unsplit(sink);
        return runtime
            .spawn(async move { proxy::forward(caller, &peers, &greeting).await })
            .await?;
    }
    let serving = async move {
        let (replies, mut queued) = mpsc::channel(MAX_UNANSWERED);
        tokio::select! {
            ended = dispatch(requests, &greeting, &network, replies) => ended,
            ended = frame::write_all(sink, &mut queued) => ended,
            () = network.book.moved(from, &peers) => Ok(()),
        }
    };
    runtime.spawn(serving).await?
}

async fn turn_away(mut sink: impl AsyncWrite + Unpin, reason: String) -> io::Result<()> {
    let refusal = Frame { call: NO_CALL, status: Status::Unwelcome, body: reason.clone().into() };
    frame::write_one(&mut sink, refusal).await?;
    sleep(REFUSAL_PAUSE).await;
    Err(io::Error::new(io::ErrorKind::InvalidData, reason))
}

async fn dispatch(
    mut requests: FrameReader<impl AsyncRead + Unpin>,
    greeting: &Greeting,
    network: &TcpNetwork,
    replies: mpsc::Sender<Frame>,
) -> io::Result<()> {
    loop {
        let slot = replies.clone().reserve_owned().await.map_err(io::Error::other)?;
        let Frame { call, body, .. } = requests.frame().await?;
        if call == NO_CALL {
            continue;
        }
        let Some(handler) = network.handler(greeting.service) else {
            slot.send(Frame { call, status: Status::Starting, body: Bytes::new() });
            continue;
        };
        // A query changes nothing of the node's, so its panic need fail only itself.
        let service = greeting.service;
        let panicked = move || if service == Service::Query { None } else { halt() };
        let replying = catch_unwind(AssertUnwindSafe(|| handler(greeting.from, body)));
        let replying = replying.unwrap_or_else(|_| Box::pin(async move { panicked() }));
        let mut answering = AssertUnwindSafe(replying).catch_unwind().map(move |reply| {
            slot.send(match reply.unwrap_or_else(|_| panicked()) {
                Some(body) if body.len() <= MAX_BODY_BYTES => {
                    Frame { call, status: Status::Ok, body }
                }
                _ => Frame { call, status: Status::Garbled, body: Bytes::new() },
            });
        });
        // Many answers are ready at once, and need no task.
        if (&mut answering).now_or_never().is_none() {
            tokio::spawn(answering);
        }
    }
}
