//! Ends the implicit transaction of a client that has only prepared statements.
//!
//! Drivers end a preparation with `Flush`, and not with `Sync`. Their next request, however much
//! later, must not read at the snapshot that the `Parse` took.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pgwire::messages::PgWireFrontendMessage as Message;

/// What the client has sent since the last `ReadyForQuery`.
#[derive(Clone, Copy)]
pub(super) enum Preparation {
    /// At most named statements. One of those is refused if its columns have changed.
    Named,
    /// The unnamed statement. A driver may parse that again to run it, and still decode its rows by
    /// the first description. So the snapshot is kept, in case a new one should give other columns.
    Unnamed { text_hash: u64, is_flushed: bool },
    /// Something that runs a statement.
    Over,
}

impl Preparation {
    /// Whether a message parses the unnamed statement again, after a pause of any length.
    pub fn is_repeated_by(&self, message: &Message) -> bool {
        let (Self::Unnamed { is_flushed: true, text_hash }, Message::Parse(parse)) =
            (self, message)
        else {
            return false;
        };
        !is_named(&parse.name) && hash(&parse.query) == *text_hash
    }

    /// Notes a message, and returns whether the transaction must end before it is handled.
    pub fn ends_before(&mut self, message: &Message, is_describe_next: bool) -> bool {
        use Preparation::{Named, Over, Unnamed};
        let ends = match (*self, message) {
            (Named, Message::Flush(_)) | (Unnamed { is_flushed: true, .. }, Message::Query(_)) => {
                true
            }
            (Unnamed { is_flushed: true, .. }, Message::Bind(bind)) => {
                is_named(&bind.statement_name)
            }
            (Unnamed { is_flushed: true, .. }, Message::Parse(_)) => {
                is_describe_next || !self.is_repeated_by(message)
            }
            _ => false,
        };
        *self = match (*self, message) {
            (Over, _) | (_, Message::Bind(_) | Message::Query(_)) => Over,
            (_, Message::Parse(parse)) if !is_named(&parse.name) => {
                Unnamed { text_hash: hash(&parse.query), is_flushed: false }
            }
            (Unnamed { text_hash, .. }, Message::Flush(_)) => {
                Unnamed { text_hash, is_flushed: true }
            }
            (same, _) => {
                if ends {
                    Named
                } else {
                    same
                }
            }
        };
        ends
    }
}

pub(super) fn is_named(name: &Option<String>) -> bool {
    name.as_ref().is_some_and(|name| !name.is_empty())
}

fn hash(text: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(text)
}
