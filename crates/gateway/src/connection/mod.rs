//! One client's conversation: which messages are expected now, and what an error does.

mod extended;
mod pipeline;
mod preparation;
mod results;
mod simple;

use std::collections::{HashMap, VecDeque};
use std::os::fd::RawFd;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::response::{ReadyForQuery, TransactionStatus as WireStatus};
use pgwire::messages::startup::ParameterStatus;
use tokio::time::timeout;
use understudy_sql::{MessageTurn, Parsed, Session, TransactionStatus};
use understudy_values::{SqlError, SqlState};

use self::extended::Portal;
use self::pipeline::Rewind;
use self::preparation::Preparation;
use crate::drain::{FAREWELL_TIMEOUT, Stay};
use crate::failures::{self, Excerpt};
use crate::inbox::{Inbox, Unreadable, has_hung_up, violation};
use crate::outbox::Outbox;
use crate::startup::{self, Newcomer};
use crate::vanishing::until_vanished;
use crate::{Arrival, Gateway, Interruption, Result, Socket};

const MIN_RECOUNTED_BYTES: usize = 256 << 10;
const RECOUNT_AFTER: Duration = Duration::from_millis(50);

pub struct Connection<'o> {
    pub session: Session,
    pub outbox: &'o mut Outbox,
    pub portals: HashMap<String, Portal>,
    pub expecting: Expecting,
    preparation: Preparation,
    /// What is left of the simple query being run; `None` in the extended protocol.
    pub script: Option<VecDeque<Parsed>>,
    user: &'o str,
    /// The statement that the client is working on, for the log.
    current: Excerpt,
    /// The same for prepared statements, by the hashes of their names.
    excerpts: HashMap<u64, Excerpt>,
    /// For the latest large message. It is kept until the statement has been run.
    turn: Option<MessageTurn>,
    /// Whether `Sync` is known to follow the message that is being handled.
    is_sync_next: bool,
    /// Likewise for `Describe`.
    is_describe_next: bool,
    has_more_than_sync: bool,
    /// A portal has run since the last `ReadyForQuery`, so the next may have parameters to report.
    has_run_portal: bool,
    /// Present while the session holds statements of a [pipeline].
    rewind: Option<Box<Rewind>>,
    /// Messages that are to be read again.
    unread: Option<BytesMut>,
    /// How many of the next statements are not to be held, since that has been tried.
    in_turn: usize,
    /// Nothing has been read since the client was told that it is in no transaction.
    is_idle: bool,
}

/// What the connection has to deal with next.
enum Input {
    Message(Message),
    Unreadable(Unreadable),
    /// The statements that are held are not to wait for another message.
    Pause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expecting {
    Anything,
    CopyData,
    /// After an error in the extended protocol, everything up to the next `Sync` is discarded.
    Sync,
}

pub async fn converse(
    socket: impl Socket,
    descriptor: Option<RawFd>,
    gateway: &Gateway,
    arrival: &Arrival,
) -> Result {
    let (mut inbox, mut outbox, encrypted) =
        startup::secure(socket, gateway.access.as_ref()).await?;
    // It must last until the client has been told why its session has ended.
    let mut kept = None;
    let conversation = async {
        let newcomer = Newcomer { inbox: &mut inbox, outbox: &mut outbox, encrypted, arrival };
        let Some((user, session, stay)) = newcomer.greet(gateway).await? else { return Ok(()) };
        let stay = &*kept.insert(stay);
        arrival.note_authenticated();
        let portals = HashMap::new();
        let (terminated, budget) = (session.terminated(), session.budget());
        let may_have_committed = session.may_have_committed();
        if let Some(descriptor) = descriptor {
            session.watch_connection(move || has_hung_up(descriptor));
        }
        let connection = Connection {
            session,
            outbox: &mut outbox,
            portals,
            expecting: Expecting::Anything,
            preparation: Preparation::Named,
            script: None,
            user: &user,
            current: Excerpt::default(),
            excerpts: HashMap::new(),
            turn: None,
            is_sync_next: false,
            is_describe_next: false,
            has_more_than_sync: false,
            has_run_portal: false,
            rewind: None,
            unread: None,
            in_turn: 0,
            is_idle: false,
        };
        let running = Box::pin(connection.run(&mut inbox, descriptor, stay));
        let mut ended = tokio::select! {
            biased;
            () = terminated => Err(termination()),
            ended = budget.clone().attach_session(running) => ended,
            // It may be in the middle of a message, in either direction, so nothing less will do.
            reason = budget.until_in_the_way() => Err(Interruption::Fatal(reason.into())),
            () = until_vanished(descriptor) => Ok(()),
            () = stay.until_overdue() => Err(termination()),
        };
        if let Err(Interruption::Fatal(error)) = &mut ended {
            if may_have_committed() {
                let message = format!("the outcome of the commit is unknown: {}", error.message);
                *error = SqlState::new("40003").error(message);
            }
            failures::record(&user, &Excerpt::default(), error);
        }
        ended
    };
    let ended = conversation.await;
    if let Err(Interruption::Fatal(error) | Interruption::Statement(error)) = &ended {
        outbox.put_error("FATAL", error.clone())?;
        timeout(FAREWELL_TIMEOUT, outbox.flush()).await.map_err(std::io::Error::from)??;
    }
    ended
}

fn termination() -> Interruption {
    let reason = "terminating connection due to administrator command";
    Interruption::Fatal(SqlState::ADMIN_SHUTDOWN.error(reason))
}

async fn unless_idle<T>(
    limit: Option<Duration>,
    wait: impl Future<Output = Result<T>>,
) -> Result<T> {
    let Some(limit) = limit else { return wait.await };
    timeout(limit, wait).await.map_err(|_| {
        let reason = "terminating connection due to idle-in-transaction timeout";
        Interruption::Fatal(SqlState::new("25P03").error(reason))
    })?
}

impl Connection<'_> {
    async fn run(mut self, inbox: &mut Inbox, descriptor: Option<RawFd>, stay: &Stay) -> Result {
        self.ready().await?;
        let mut leaving = std::pin::pin!(stay.until_asked_to_leave());
        loop {
            let may_leave = self.is_idle && self.rewind.is_none() && self.unread.is_none();
            let input = tokio::select! {
                biased;
                () = &mut leaving, if may_leave => return Err(termination()),
                input = self.next_input(inbox) => input?,
            };
            self.is_idle &= matches!(input, Input::Pause);
            if matches!(input, Input::Message(Message::Terminate(_))) {
                return Ok(());
            }
            self.is_sync_next = inbox.has_sync_next();
            self.is_describe_next = inbox.has_describe_next();
            self.has_more_than_sync = inbox.has_more_than_sync();
            {
                // The future takes tens of kilobytes, and each wrapper would copy them.
                let handling = std::pin::pin!(self.handle(input));
                tokio::select! {
                    biased;
                    handled = AssertUnwindSafe(handling).catch_unwind() => {
                        // After a panic the session's state is unknown, so it ends, and with it
                        // its transaction.
                        let panicked = |_| SqlError::internal("the statement panicked");
                        handled.map_err(panicked).map_err(Interruption::Fatal)??;
                    }
                    () = inbox.hung_up(descriptor) => return Ok(()),
                }
            }
            self.close_ended_portals();
        }
    }

    async fn next_input(&mut self, inbox: &mut Inbox) -> Result<Input> {
        let budget = self.session.budget();
        if let Some(messages) = self.unread.take() {
            inbox.put_back(messages);
        }
        if let Some(rewind) = &mut self.rewind
            && !rewind.keep_next(inbox).await?
        {
            return Ok(Input::Pause);
        }
        // A large statement's text and rows were still there when the session was last counted.
        // If the count stayed, other sessions would be refused for memory that is free.
        if self.session.counted_bytes() >= MIN_RECOUNTED_BYTES {
            if let Ok(Err(interruption)) = timeout(RECOUNT_AFTER, inbox.next_request_length()).await
            {
                return Err(interruption);
            }
            self.session.recount_memory();
        }
        let length = budget
            .awaiting_client(unless_idle(self.idle_limit(), inbox.next_request_length()))
            .await?;
        let mut refusal = None;
        if length >= MessageTurn::MIN_BYTES {
            self.turn = None;
            match self.session.turn_for_message(length).await {
                Ok(turn) => self.turn = turn,
                Err(error) => refusal = Some(error),
            }
        }
        let request = inbox.request(length, self.session.encoding(), refusal);
        let message = budget.awaiting_client(unless_idle(self.idle_limit(), request)).await?;
        Ok(message.map_or_else(Input::Unreadable, Input::Message))
    }

    /// How long the transaction may wait for its client.
    fn idle_limit(&self) -> Option<Duration> {
        self.session.idle_timeout().filter(|_| self.expecting != Expecting::CopyData)
    }

    async fn handle(&mut self, input: Input) -> Result {
        if self.rewind.is_some() && !matches!(&input, Input::Message(it) if self.may_overtake(it)) {
            match Box::pin(self.release()).await {
                Ok(true) => {}
                rewound => return self.conclude(rewound.map(drop), false).await,
            }
        }
        let (ends_with_ready, outcome) = match input {
            Input::Message(message) => (
                matches!(message, Message::Query(_) | Message::Sync(_)),
                self.dispatch(message).await,
            ),
            Input::Pause => return Ok(()),
            Input::Unreadable(_) if self.expecting == Expecting::Sync => return Ok(()),
            // The rest of a copy that has already failed.
            Input::Unreadable(Unreadable { kind: b'd' | b'f', .. })
                if self.expecting != Expecting::CopyData =>
            {
                return Ok(());
            }
            Input::Unreadable(Unreadable { kind, error }) => {
                if matches!(kind, b'P' | b'Q') {
                    self.session.close_statement("");
                }
                (kind == b'Q', Err(error.into()))
            }
        };
        let has_failed = matches!(outcome, Err(Interruption::Statement(_)));
        if (has_failed && self.rewind.is_some()) || (outcome.is_ok() && self.holds_enough()) {
            match Box::pin(self.release()).await {
                Ok(true) => {}
                rewound => return self.conclude(rewound.map(drop), false).await,
            }
        }
        self.conclude(outcome, ends_with_ready).await
    }

    /// Reports an error, or else sends what has been gathered if that is much.
    async fn conclude(&mut self, outcome: Result, ends_with_ready: bool) -> Result {
        match outcome {
            Err(Interruption::Statement(error)) => {
                // Some statements, such as `CREATE TABLE .. AS`, are bound only when executed.
                let error = error.located_in(self.current.whole().unwrap_or_default());
                let error = self.session.qualify(error);
                failures::record(self.user, &self.current, &error);
                let (text, reason) = self.current.shown_with(&error);
                self.session.note_failure(&error, (&text, reason.unwrap_or_default()));
                self.session.fail().await;
                self.put_notices()?;
                self.outbox.put_error("ERROR", error)?;
                if self.script.take().is_some() || ends_with_ready {
                    return self.ready().await;
                }
                self.expecting = Expecting::Sync;
                self.flush().await
            }
            Ok(()) if self.outbox.is_full() => self.flush().await,
            handled => handled,
        }
    }

    /// Between statements, a client that does not read is as idle as one that does not write.
    async fn flush(&mut self) -> Result {
        unless_idle(self.idle_limit(), self.outbox.flush()).await
    }

    async fn dispatch(&mut self, message: Message) -> Result {
        let is_repeated = self.preparation.is_repeated_by(&message) && !self.is_describe_next;
        if self.expecting == Expecting::Anything
            && self.preparation.ends_before(&message, self.is_describe_next)
        {
            Box::pin(self.session.sync()).await?;
        }
        match (self.expecting, message) {
            (Expecting::CopyData, Message::CopyData(chunk)) => {
                Ok(self.session.copy_data(chunk.data).await?)
            }
            (Expecting::CopyData, Message::CopyDone(_)) => self.end_copy().await,
            (Expecting::CopyData, Message::CopyFail(failure)) => Err(SqlState::QUERY_CANCELED
                .error(format!("COPY from stdin failed: {}", failure.message))
                .into()),
            // Drivers send these behind every `Execute`, before they know that it started a copy.
            (Expecting::CopyData, Message::Flush(_) | Message::Sync(_)) => Ok(()),
            (Expecting::CopyData, _) => Err(violation("unexpected message during COPY from stdin")),

            (_, Message::Sync(_)) => {
                // Some drivers take a `COPY`'s tag for success, and never look at what follows it.
                self.session.sync().await.inspect_err(|_| self.outbox.withdraw_tag())?;
                self.ready().await
            }
            (Expecting::Sync, _) => Ok(()),
            (_, Message::Query(query)) => self.simple_query(&query.query).await,
            (_, Message::Parse(parse)) => self.parse(parse, is_repeated).await,
            (_, Message::Bind(bind)) => self.bind(bind).await,
            (_, Message::Describe(describe)) => self.describe(describe),
            (_, Message::Execute(execute)) => self.execute(execute).await,
            (_, Message::Close(close)) => self.close(close),
            (_, Message::Flush(_)) => {
                // No statement is running, but the request keeps its locks. So if the client does
                // not read, the wait gets a timeout of its own.
                self.session.await_client();
                let flushing = unless_idle(self.idle_limit(), self.outbox.flush());
                let flushed = self.session.unless_interrupted(flushing).await;
                self.session.await_client();
                flushed?
            }
            // The rest of a copy that has already failed.
            (_, Message::CopyData(_) | Message::CopyDone(_) | Message::CopyFail(_)) => Ok(()),
            _ => Err(violation("unexpected message")),
        }
    }

    async fn end_copy(&mut self) -> Result {
        let tag = self.session.copy_done().await?;
        self.expecting = Expecting::Anything;
        self.complete(tag).await?;
        if self.script.is_some() { self.continue_script().await } else { Ok(()) }
    }

    /// Ends a statement. A simple query commits before its last tag, so that no client sees both a
    /// tag and a failure to commit.
    pub async fn complete(&mut self, tag: String) -> Result {
        self.session.complete_statement()?;
        if self.script.as_ref().is_some_and(VecDeque::is_empty) {
            self.session.sync().await?;
        }
        self.put_notices()?;
        self.outbox.put_tag(tag)
    }

    pub async fn ready(&mut self) -> Result {
        (self.expecting, self.preparation) = (Expecting::Anything, Preparation::Named);
        (self.current, self.turn, self.has_run_portal) = (Excerpt::default(), None, false);
        if self.session.status() != TransactionStatus::InTransaction {
            self.in_turn = 0;
        }
        self.put_notices()?;
        for (name, value) in self.session.take_parameter_changes() {
            self.outbox.put_texts(ParameterStatus::new(name.to_owned(), value))?;
        }
        let status = match self.session.status() {
            TransactionStatus::Idle => {
                self.portals.clear();
                self.is_idle = true;
                WireStatus::Idle
            }
            TransactionStatus::InTransaction => WireStatus::Transaction,
            TransactionStatus::Failed => WireStatus::Error,
        };
        self.session.become_idle();
        self.outbox.put(ReadyForQuery::new(status))?;
        match &mut self.rewind {
            Some(rewind) => rewind.owes_flush = true,
            None => self.flush().await?,
        }
        Ok(())
    }

    fn put_notices(&mut self) -> Result {
        self.outbox.encoding = self.session.encoding();
        let notices = self.session.take_notices();
        notices
            .into_iter()
            .try_for_each(|notice| self.outbox.put_notice(notice.severity, notice.report))
    }
}
