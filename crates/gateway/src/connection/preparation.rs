//! Ends the implicit transaction of a client that has only prepared statements.
//!
//! Drivers end a preparation with `Flush`, and not with `Sync`. Whatever they send next, however
//! much later, must not read at the snapshot that the `Parse` took.

use pgwire::messages::PgWireFrontendMessage as Message;
use understudy_sql::Session;
use understudy_values::Result;

/// What the client has sent since the last `ReadyForQuery`.
#[derive(Clone, Copy)]
pub(super) enum Preparation {
    /// At most named statements. One of those is refused if its columns have changed.
    Named,
    /// The unnamed statement. A driver may parse that again, and still decode its rows by the first
    /// description, so the snapshot stays if a later one would describe it otherwise.
    Unnamed,
    UnnamedAndFlush,
    /// Something that runs a statement.
    Over,
}

impl Preparation {
    pub async fn before(&mut self, message: &Message, session: &mut Session) -> Result<()> {
        use Preparation::{Named, Over, Unnamed, UnnamedAndFlush};
        let ends_transaction = match (*self, message) {
            (Named, Message::Flush(_)) | (UnnamedAndFlush, Message::Query(_)) => true,
            (UnnamedAndFlush, Message::Parse(_) | Message::Bind(_)) => {
                Box::pin(session.may_renew_snapshot()).await
            }
            _ => false,
        };
        *self = match (*self, message) {
            (Over, _) | (_, Message::Bind(_) | Message::Query(_)) => Over,
            (_, Message::Parse(parse)) if parse.name.as_ref().is_none_or(String::is_empty) => {
                Unnamed
            }
            (Unnamed, Message::Flush(_)) => UnnamedAndFlush,
            (same, _) => same,
        };
        if ends_transaction { Box::pin(session.sync()).await } else { Ok(()) }
    }
}
