//! Running the changes of a pipeline together.
//!
//! A client that has sent `Execute` and no `Sync` or `Flush` is not waiting for the answer. So if
//! the statement is a small change, the session [holds](understudy_sql::Session::hold) it, and the
//! next message is read. The held statements are released by any message that could tell the
//! difference, by an error, or by a pause. Within a transaction block a `Sync` commits nothing, so
//! it too is passed over if more has arrived behind it.
//!
//! If they cannot be run together, the connection goes back to the first of them, and handles the
//! same messages again with each statement run in turn. That needs these invariants:
//!
//! 1. While a statement is held, nothing is sent to the client, and each message is kept.
//! 2. Meanwhile only the unnamed statement and the unnamed portal change, and both are saved. Other
//!    statements may be given new names, which are noted.

use std::time::Duration;

use bytes::BytesMut;
use pgwire::messages::PgWireFrontendMessage as Message;
use understudy_host::probe;
use understudy_sql::{Joining, MessageTurn, Prepared, TransactionStatus};

use super::Connection;
use super::extended::Portal;
use super::preparation::{Preparation, is_named};
use super::results::Wanted;
use crate::Result;
use crate::inbox::Inbox;

/// A driver may write each message of a pipeline apart. Only a client that will never ask for its
/// answers is kept waiting for this long.
const MAX_PAUSE: Duration = Duration::from_millis(1);
const MAX_KEPT_BYTES: usize = 1 << 20;
const EXECUTE_UNNAMED: &[u8] = b"E\0\0\0\x09\0\0\0\0\0";

/// What it takes to go back to the first statement that is held.
pub(super) struct Rewind {
    portal: Portal,
    unnamed_statement: Option<Prepared>,
    /// The statements that have been prepared since.
    pub new_names: Vec<String>,
    /// Its `Execute`, and all that has been read since.
    messages: BytesMut,
    statements: usize,
    /// A `Sync` has been handled, whose answer leaves once the statements have run.
    pub owes_flush: bool,
}

impl Rewind {
    /// Keeps the next message, if it comes soon and is small. Otherwise the statements are due.
    pub async fn keep_next(&mut self, inbox: &mut Inbox) -> Result<bool> {
        if !inbox.has_request_within(MAX_PAUSE, MessageTurn::MIN_BYTES).await {
            return Ok(false);
        }
        let length = inbox.next_request_length().await?;
        self.messages.extend_from_slice(inbox.peek(length));
        Ok(true)
    }
}

impl Connection<'_> {
    /// Whether a message may be handled before the held statements have run.
    pub(super) fn may_overtake(&self, message: &Message) -> bool {
        match message {
            Message::Parse(_) => true,
            Message::Bind(bind) => {
                let statement = bind.statement_name.as_deref().unwrap_or_default();
                !is_named(&bind.portal_name) && self.session.may_hold_statement(statement)
            }
            Message::Describe(describe) => !is_named(&describe.name),
            Message::Execute(execute) => !is_named(&execute.name),
            Message::Sync(_) => self.may_pass_sync(),
            _ => false,
        }
    }

    /// Its answer may be withdrawn, and so must report no parameter.
    fn may_pass_sync(&self) -> bool {
        self.has_more_than_sync
            && !self.has_run_portal
            && self.session.status() == TransactionStatus::InTransaction
    }

    pub(super) fn holds_enough(&self) -> bool {
        self.rewind.as_ref().is_some_and(|rewind| {
            rewind.messages.len() >= MAX_KEPT_BYTES
                || self.outbox.is_full()
                || self.session.holds_enough()
        })
    }

    /// Holds the unnamed portal's statement if it can, and says whether that has dealt with the
    /// `Execute`. If not, nothing is held, and the portal is to be run.
    pub(super) async fn hold_portal(&mut self, wanted: Wanted) -> Result<bool> {
        if self.in_turn > 0 {
            self.in_turn -= 1;
            return Ok(false);
        }
        if self.rewind.is_some() {
            let joining = self.join(wanted).await?;
            if joining == Joining::Joined || !Box::pin(self.release()).await? {
                return Ok(true);
            } else if joining == Joining::Alone {
                return Ok(false);
            }
        }
        let may_be_followed = (!self.is_sync_next || self.may_pass_sync())
            && matches!(self.preparation, Preparation::Over);
        Ok(may_be_followed && self.join(wanted).await? == Joining::Joined)
    }

    async fn join(&mut self, wanted: Wanted) -> Result<Joining> {
        if !self.portals.get("").is_some_and(|portal| portal.may_be_held(wanted)) {
            return Ok(Joining::Alone);
        }
        let mut portal = self.portals.remove("").expect("it has just been found");
        let joining = self.hold(&mut portal).await?;
        if joining != Joining::Joined {
            self.portals.insert(String::new(), portal);
            return Ok(joining);
        }
        self.portals.insert(String::new(), portal.ended(self.session.last_savepoint()));
        self.outbox.begin_held_answer();
        if !self.put_held_rows(&portal) {
            probe!("gateway: a held statement's rows cannot be put aside");
            self.session.give_up_held();
        }
        self.outbox.leave_gap();
        let rewind = self.rewind.get_or_insert_with(|| {
            let unnamed_statement = self.session.named_statement("").ok();
            Box::new(Rewind {
                portal,
                unnamed_statement,
                new_names: Vec::new(),
                messages: EXECUTE_UNNAMED.into(),
                statements: 0,
                owes_flush: false,
            })
        });
        rewind.statements += 1;
        Ok(joining)
    }

    /// Runs the held statements, and says whether the message in hand may go on. If not, or after
    /// an error, that message will be read again in its turn.
    pub(super) async fn release(&mut self) -> Result<bool> {
        let Some(rewind) = self.rewind.take() else { return Ok(true) };
        let released = self.session.release().await;
        if let Ok(Some(tags)) = released {
            self.outbox.fill_gaps(tags)?;
            if rewind.owes_flush {
                probe!("gateway: statements are held past a Sync");
                self.flush().await?;
            }
            return Ok(true);
        }
        let Rewind { portal, unnamed_statement, new_names, messages, statements, .. } = *rewind;
        self.preparation = Preparation::Over;
        self.outbox.withdraw_held_answers();
        for name in new_names {
            probe!("gateway: a statement that was prepared behind held ones is taken back");
            self.session.close_statement(&name);
        }
        self.session.restore_unnamed_statement(unnamed_statement);
        (self.unread, self.in_turn, self.current) =
            (Some(messages), statements, portal.excerpt.clone());
        self.portals.remove("");
        released?;
        self.portals.insert(String::new(), portal);
        Ok(false)
    }
}
