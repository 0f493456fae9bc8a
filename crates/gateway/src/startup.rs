//! The opening of a connection: encryption, the password, and the session.

use std::io;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, PasswordMessageFamily, SecretKey,
    Startup,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;
use understudy_sql::{Account, CancelKey, Login, Session};
use understudy_values::{SqlError, SqlState};

use crate::drain::Stay;
use crate::inbox::{Inbox, Stage, violation};
use crate::outbox::Outbox;
use crate::scram::{MECHANISM, Verifier};
use crate::{Access, Arrival, Gateway, Interruption, Result, Socket};

/// A login that takes longer looks at its role again, which may have been locked meanwhile.
const MAX_ACCOUNT_AGE: Duration = Duration::from_millis(200);
const PROTOCOL_3_0: i32 = 3 << 16;
const TLS_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f];
const KERBEROS_REQUEST: [u8; 8] = [0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x30];

/// Answers any requests for encryption, and says whether it was agreed. It reads not a byte more
/// than those, so nothing sent in the clear can pass for having been sent under TLS.
pub async fn secure(
    mut socket: impl Socket,
    access: Option<&Access>,
) -> io::Result<(Inbox, Outbox, bool)> {
    let halves = |socket: Box<dyn Socket>, unread: &[u8], encrypted| {
        let (source, sink) = tokio::io::split(socket);
        Ok((Inbox::new(source, unread), Outbox::new(sink), encrypted))
    };
    // As in PostgreSQL each is declined only once, or a stranger could keep a thread at it.
    let mut declined = Vec::new();
    loop {
        let mut opening = [0; 8];
        socket.read_exact(&mut opening).await?;
        match (opening, access) {
            (TLS_REQUEST, Some(access)) => {
                socket.write_all(b"S").await?;
                return halves(
                    Box::new(TlsAcceptor::from(access.tls.clone()).accept(socket).await?),
                    &[],
                    true,
                );
            }
            _ if declined.contains(&opening) => {
                return Err(io::Error::other("encryption was requested again"));
            }
            (TLS_REQUEST | KERBEROS_REQUEST, _) => {
                declined.push(opening);
                socket.write_all(b"N").await?;
            }
            _ => return halves(Box::new(socket), &opening, false),
        }
    }
}

pub struct Newcomer<'c> {
    pub inbox: &'c mut Inbox,
    pub outbox: &'c mut Outbox,
    pub encrypted: bool,
    pub arrival: &'c Arrival,
}

fn refuse<T>(state: SqlState, reason: impl Into<String>) -> Result<T> {
    Err(Interruption::Fatal(state.error(reason)))
}

impl Newcomer<'_> {
    /// The client's user name and session, or `None` if it came only to cancel another's statement.
    pub async fn greet(mut self, gateway: &Gateway) -> Result<Option<(String, Session, Stay)>> {
        let login = match self.inbox.next(Stage::Greeting).await? {
            Message::Startup(startup) => self.negotiate(startup)?,
            Message::CancelRequest(request) => {
                if let Some(secret) = request.secret_key.as_i32() {
                    let key = CancelKey { process_id: request.pid, secret };
                    gateway.relay.cancel(&gateway.database, key).await;
                }
                // libpq takes any other end for a failure of the request.
                return self.outbox.close().await.map(|()| None);
            }
            _ => return Err(violation("expected a startup message")),
        };
        self.arrival.note_user(&login.user);
        // Before the password, as in PostgreSQL. Only a session holds up the drain, though.
        gateway.drain.admit()?;
        let account = self.identify(&login.user, gateway).await?;
        let stay = gateway.drain.admit()?;
        let user = login.user.clone();
        let session =
            gateway.database.connect(login, account).await.map_err(Interruption::Fatal)?;
        let CancelKey { process_id, secret } = session.cancel_key();
        self.outbox.put(Authentication::Ok)?;
        self.outbox.put(BackendKeyData::new(process_id, SecretKey::I32(secret)))?;
        Ok(Some((user, session, stay)))
    }

    /// With credentials everybody must prove a password. Without, only a role that has one,
    /// and the machine's other users can log in only as such a role.
    async fn identify(&mut self, user: &str, gateway: &Gateway) -> Result<Account> {
        let unauthorized = SqlState::INVALID_AUTHORIZATION_SPECIFICATION;
        if gateway.access.is_some() && !self.encrypted {
            return refuse(unauthorized, "this system accepts only TLS connections");
        }
        let (began, mut account) =
            (Instant::now(), gateway.account(user).await.map_err(Interruption::Fatal)?);
        let verifier = account.as_ref().and_then(|account| account.verifier.as_deref());
        if gateway.access.is_some() || verifier.is_some() {
            let decoy = || {
                gateway
                    .access
                    .as_ref()
                    .map_or_else(|| Verifier::decoy(&[], user), |it| it.decoy(user))
            };
            let proved = verifier.map(str::to_owned);
            let mut proof =
                self.authenticate(verifier.and_then(Verifier::parse).unwrap_or_else(decoy)).await?;
            let delay =
                gateway.throttle.delay_verdict(self.arrival.address.ip(), user, proof.is_some());
            // A client that has given up leaves the queue, which would otherwise only grow.
            tokio::select! {
                biased;
                () = self.arrival.wait_for(delay) => {}
                Err(error) = self.inbox.read_a_little() => return Err(error.into()),
            }
            if proof.is_some() && began.elapsed() > MAX_ACCOUNT_AGE {
                account = gateway.account(user).await.map_err(Interruption::Fatal)?;
                proof = proof.filter(|_| account.as_ref().is_some_and(|it| it.verifier == proved));
            }
            let Some(proof) = proof else {
                return refuse(
                    SqlState::INVALID_PASSWORD,
                    format!("password authentication failed for user \"{user}\""),
                );
            };
            self.outbox.put(Authentication::SASLFinal(proof.into()))?;
        } else if let Some(stranger) = self.arrival.stranger {
            let message = format!("{stranger} needs a password, and role \"{user}\" has none");
            return Err(Interruption::Fatal(unauthorized.error(message).with_hint(
                "Only root and the Linux user who runs the system need none. Either can run \
                 CREATE USER .. PASSWORD for you.",
            )));
        }
        account.map_or_else(|| refuse(unauthorized, format!("role \"{user}\" does not exist")), Ok)
    }

    fn negotiate(&mut self, startup: Startup) -> Result<Login> {
        let Startup {
            protocol_number_major: major,
            protocol_number_minor: minor,
            mut parameters,
            ..
        } = startup;
        if major != 3 {
            return Err(Interruption::Fatal(SqlError::unsupported(format!(
                "protocol version {major}.{minor}"
            ))));
        }
        let extensions = parameters.extract_if(.., |name, _| name.starts_with("_pq_."));
        let extensions: Vec<String> = extensions.map(|(name, _)| name).collect();
        if minor > 0 || !extensions.is_empty() {
            self.outbox.put(NegotiateProtocolVersion::new(PROTOCOL_3_0, extensions))?;
        }
        let Some(user) = parameters.remove("user") else {
            return refuse(
                SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
                "no user name in the startup message",
            );
        };
        let database = parameters.remove("database").unwrap_or_else(|| user.clone());
        Ok(Login { user, database, parameters: parameters.into_iter().collect() })
    }

    /// The server's own proof, if the client proves that it knows the password.
    async fn authenticate(&mut self, verifier: Verifier) -> Result<Option<String>> {
        let first = self.ask(Authentication::SASL(vec![MECHANISM.to_owned()])).await?;
        // The mechanism's name ends with a zero, and the message follows its own length.
        let first = first
            .strip_prefix(MECHANISM.as_bytes())
            .and_then(|rest| rest.get(1 + size_of::<u32>()..));
        let exchange = first.and_then(|first| verifier.challenge(str::from_utf8(first).ok()?));
        let Some(exchange) = exchange else { return Ok(None) };
        let last =
            self.ask(Authentication::SASLContinue(exchange.challenge.clone().into())).await?;
        Ok(str::from_utf8(&last).ok().and_then(|last| exchange.conclude(last)))
    }

    async fn ask(&mut self, request: Authentication) -> Result<BytesMut> {
        self.outbox.put(request)?;
        self.outbox.flush().await?;
        match self.inbox.next(Stage::Password).await? {
            Message::PasswordMessageFamily(PasswordMessageFamily::Raw(answer)) => Ok(answer),
            _ => Err(violation("expected a password message")),
        }
    }
}
