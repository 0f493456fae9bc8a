//! The opening of a connection, up to the first `ReadyForQuery`.

use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey, Startup,
};
use understudy_dialect::{SqlError, SqlState};
use understudy_sql::{CancelKey, Database, Login, Session};

use crate::inbox::{Inbox, Stage, violation};
use crate::outbox::Outbox;
use crate::{Interruption, Result};

const PROTOCOL_3_0: i32 = 3 << 16;

/// The client's session, or `None` if it came only to cancel another's statement.
pub async fn greet(
    inbox: &mut Inbox,
    outbox: &mut Outbox,
    database: &Database,
    has_place: bool,
) -> Result<Option<Session>> {
    loop {
        match inbox.next(Stage::Greeting).await? {
            Message::SslNegotiation(_) => {
                outbox.put_byte(b'N');
                outbox.flush().await?;
            }
            Message::CancelRequest(request) => {
                if let Some(secret) = request.secret_key.as_i32() {
                    database.cancel(CancelKey { process_id: request.pid, secret });
                }
                return Ok(None);
            }
            Message::Startup(_) if !has_place => {
                return Err(Interruption::Fatal(
                    SqlState::TOO_MANY_CONNECTIONS.error("sorry, too many clients already"),
                ));
            }
            Message::Startup(startup) => return log_in(startup, outbox, database).map(Some),
            _ => return Err(violation("expected a startup message")),
        }
    }
}

fn log_in(startup: Startup, outbox: &mut Outbox, database: &Database) -> Result<Session> {
    let Startup { protocol_number_major: major, protocol_number_minor: minor, mut parameters, .. } = startup;
    if major != 3 {
        return Err(Interruption::Fatal(SqlError::unsupported(format!("protocol version {major}.{minor}"))));
    }
    let extensions: Vec<String> =
        parameters.extract_if(.., |name, _| name.starts_with("_pq_.")).map(|(name, _)| name).collect();
    if minor > 0 || !extensions.is_empty() {
        outbox.put(NegotiateProtocolVersion::new(PROTOCOL_3_0, extensions))?;
    }
    let no_user =
        || SqlState::INVALID_AUTHORIZATION_SPECIFICATION.error("no user name in the startup message");
    let user = parameters.remove("user").ok_or_else(no_user).map_err(Interruption::Fatal)?;
    let name = parameters.remove("database").unwrap_or_else(|| user.clone());
    let login = Login { user, database: name, parameters: parameters.into_iter().collect() };
    let session = database.connect(login).map_err(Interruption::Fatal)?;
    let CancelKey { process_id, secret } = session.cancel_key();
    outbox.put(Authentication::Ok)?;
    outbox.put(BackendKeyData::new(process_id, SecretKey::I32(secret)))?;
    Ok(session)
}
