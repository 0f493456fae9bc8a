//! Accepting clients, so that those who never log in cannot keep out those who would.
//!
//! A cap that refuses newcomers is itself a denial of service: whoever fills it shuts the door. So
//! a newcomer is always taken in, and when a pool is full the connection that makes way is the
//! oldest one of the address that has most. A real login takes milliseconds, and is long finished
//! before it becomes the oldest. Sockets that have sent nothing have a pool of their own, so that
//! no number of them displaces a login that has begun. The SQL port and the console share all this.
//!
//! An address's logins are counted apart by their [`Progress`]. So a stranger who shares the
//! administrator's address displaces that login only with others that have got just as far.

use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;
use understudy_host::real::ConnectionPool;
use understudy_host::real::local_users::{self, Stranger};

const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// The bounds on one port's connections that have not authenticated.
#[derive(Clone, Copy, Debug)]
pub struct LoginLimits {
    /// From the connection's arrival to the end of its login. It stops for the wait for a verdict,
    /// and begins again.
    pub timeout: Duration,
    /// How many may have sent nothing yet. As many again may be in the middle of a login.
    pub max_pending: usize,
}

#[derive(Clone, Copy)]
enum Progress {
    Begun,
    NamedUser,
    NamedAdministrator,
    /// It has given a password, and waits for the gateway.
    AwaitsVerdict,
    HasVerdict,
    Authenticated,
}

/// A client whose connection will be closed unless it logs in. Clones share the outcome.
#[derive(Clone)]
pub struct Arrival {
    pub address: SocketAddr,
    /// Present unless it is on loopback, and is root or the Linux user who runs the system.
    pub stranger: Option<Stranger>,
    progress: watch::Sender<Progress>,
}

impl Arrival {
    /// Nothing limits its login until [`accept_clients`] does.
    pub fn new(address: SocketAddr, stranger: Option<Stranger>) -> Arrival {
        Arrival { address, stranger, progress: watch::Sender::new(Progress::Begun) }
    }

    /// Notes who the client claims to be.
    pub(crate) fn note_user(&self, user: &str) {
        self.progress.send_replace(match user {
            understudy_sql::ADMINISTRATOR => Progress::NamedAdministrator,
            _ => Progress::NamedUser,
        });
    }

    /// Waits for `verdict` with no deadline, since the client cannot make it come sooner.
    pub(crate) async fn wait_for<T>(&self, verdict: impl Future<Output = T>) -> T {
        self.progress.send_replace(Progress::AwaitsVerdict);
        let verdict = verdict.await;
        self.progress.send_replace(Progress::HasVerdict);
        verdict
    }

    /// Frees the connection from the [`LoginLimits`].
    pub fn note_authenticated(&self) {
        self.progress.send_replace(Progress::Authenticated);
    }
}

/// Runs `serve` for each client that sends something, for ever. Its future is dropped if the client
/// passes a limit before [`Arrival::note_authenticated`] is called.
pub async fn accept_clients<Serving: Future<Output = ()> + Send>(
    listener: TcpListener,
    limits: LoginLimits,
    serve: impl Fn(TcpStream, Arrival) -> Serving + Clone + Send + 'static,
) {
    let silent = ConnectionPool::new("that have sent nothing", limits.max_pending);
    let logging_in = ConnectionPool::new("that are logging in", limits.max_pending);
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                // The usual cause is that the process has run out of file descriptors.
                silent.evict_half();
                sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                continue;
            }
        };
        let (mut slot, logging_in, serve) =
            (silent.enter(address.ip()), logging_in.clone(), serve.clone());
        tokio::spawn(async move {
            let (mut deadline, mut first_byte) = (pin!(sleep(limits.timeout)), [0]);
            tokio::select! {
                biased;
                _ = socket.peek(&mut first_byte) => {}
                () = slot.evicted() => return,
                () = &mut deadline => return,
            }
            slot = logging_in.enter(address.ip());
            _ = socket.set_nodelay(true);
            let arrival = Arrival::new(address, local_users::check_caller(&socket).err());
            let mut progress = arrival.progress.subscribe();
            let mut serving = pin!(serve(socket, arrival.clone()));
            loop {
                tokio::select! {
                    biased;
                    () = &mut serving => return,
                    _ = progress.changed() => match *progress.borrow_and_update() {
                        Progress::Authenticated => break,
                        Progress::AwaitsVerdict => deadline.set(sleep(Duration::MAX)),
                        Progress::HasVerdict => deadline.set(sleep(limits.timeout)),
                        reached => slot.set_kind(reached as u8),
                    },
                    () = slot.evicted() => return,
                    () = &mut deadline => {
                        return tracing::debug!(client = %address, "a login timed out");
                    }
                }
            }
            drop(slot);
            serving.await;
        });
        // Those that were evicted must get to close their sockets before many more are opened.
        tokio::task::yield_now().await;
    }
}
