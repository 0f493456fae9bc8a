//! The answering end of a connection.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;

use super::frame::{self, Frame, FrameReader, MAX_BODY_BYTES, NO_CALL, Status};
use super::movable::Movable;
use super::network::TcpNetwork;
use super::outbox::Outbox;
use super::proxy;
use super::threads::halt;
use crate::Service;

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
    let stream = match &peers.tls {
        Some(tls) => Either::Left(Box::new(
            timeout(GREETING_LIMIT, TlsAcceptor::from(tls.server.clone()).accept(socket)).await??,
        )),
        None => Either::Right(socket),
    };
    let (source, sink) = tokio::io::split(stream);
    let mut requests = FrameReader::new(source);
    let (greeting, to_relay) = timeout(GREETING_LIMIT, requests.greeting()).await??;
    let greeting = match greeting {
        Ok(greeting) => greeting,
        Err(error) => return turn_away(sink, format!("the caller's greeting: {error}")).await,
    };
    let frame::Greeting { from, to, .. } = greeting;
    if greeting.system != peers.system || network.is_foreign(&greeting) {
        return turn_away(sink, format!("{from} belongs to another system")).await;
    } else if (to == network.node) == to_relay {
        return turn_away(sink, format!("{from} wanted {to}, and this is {}", network.node)).await;
    } else if greeting.seat != peers.seat_of(from) {
        // Were a machine that has been replaced to come back, the council would have two members
        // with one vote.
        return turn_away(sink, format!("the topology has {from} at another address")).await;
    }
    let runtime = network.runtimes.of(greeting.channel).clone();
    if to_relay {
        let caller = requests.into_source().unsplit(sink);
        return runtime
            .spawn(async move { proxy::forward(caller, &peers, &greeting).await })
            .await?;
    }
    let book = network.book.clone();
    let serving = async move {
        let replies = Arc::new(Outbox::new());
        tokio::select! {
            biased;
            ended = dispatch(requests, &greeting, &network, &replies) => ended,
            ended = replies.write_to(Box::new(sink)) => ended,
        }
    };
    tokio::select! {
        ended = AbortOnDropHandle::new(runtime.spawn(serving)) => ended?,
        () = book.moved(from, &peers) => Ok(()),
    }
}

async fn turn_away(mut sink: impl AsyncWrite + Unpin, reason: String) -> io::Result<()> {
    let refusal = Frame { call: NO_CALL, status: Status::Unwelcome, body: reason.clone().into() };
    frame::write_one(&mut sink, refusal).await?;
    sleep(REFUSAL_PAUSE).await;
    Err(io::Error::new(io::ErrorKind::InvalidData, reason))
}

/// While the outbox has no room for another reply the connection is not read, and TCP holds the
/// caller back.
async fn dispatch(
    mut requests: FrameReader<impl AsyncRead + Unpin>,
    greeting: &frame::Greeting,
    network: &TcpNetwork,
    replies: &Arc<Outbox>,
) -> io::Result<()> {
    loop {
        let Frame { call, body, .. } = requests.frame().await?;
        // This node may have joined its system since it was greeted.
        if network.is_foreign(greeting) {
            return Ok(());
        }
        if call == NO_CALL {
            continue;
        }
        let (service, room) = (frame::service_of(call), replies.reserve().await);
        let Some(handler) = service.and_then(|service| network.handler(service)) else {
            let status = if service.is_some() { Status::Starting } else { Status::Garbled };
            replies.queue(room, Frame { call, status, body: Bytes::new() });
            continue;
        };
        // A query changes nothing of the node's, so its panic need fail only itself.
        let panicked = move || if service == Some(Service::Query) { None } else { halt() };
        let replying = catch_unwind(AssertUnwindSafe(|| handler(greeting.from, body)));
        let replying = replying.unwrap_or_else(|_| Box::pin(async move { panicked() }));
        let replies = replies.clone();
        let mut answering = AssertUnwindSafe(replying).catch_unwind().map(move |reply| {
            let (status, body) = match reply.unwrap_or_else(|_| panicked()) {
                Some(body) if body.len() <= MAX_BODY_BYTES => (Status::Ok, body),
                Some(_) => (Status::TooLarge, Bytes::new()),
                None => (Status::Garbled, Bytes::new()),
            };
            // The connection's task is on this runtime, and one sync often completes many replies.
            replies.queue(room, Frame { call, status, body });
        });
        // Many answers are ready at once, and need no task.
        if (&mut answering).now_or_never().is_none() {
            tokio::spawn(answering);
        }
    }
}
