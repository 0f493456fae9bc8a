//! The extended protocol: statements that are prepared once, and portals that bind them to values.

use std::hash::BuildHasher;
use std::num::NonZeroU64;

use datafusion::common::ScalarValue;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
    TARGET_TYPE_BYTE_PORTAL, TARGET_TYPE_BYTE_STATEMENT,
};
use understudy_host::probe;
use understudy_sql::{
    BindPoint, Joining, Parsed, Prepared, Response, SavepointNumber, TransactionStatus,
    changed_result,
};
use understudy_values::{Format, ResultColumn, SqlError, SqlState, SqlType};

use super::Connection;
use super::results::{Call, Unsent, Wanted, move_tag};
use crate::Result;
use crate::encoding::TextIn;
use crate::failures::Excerpt;
use crate::inbox::violation;
use crate::outbox::Outbox;

const MAX_PORTALS: usize = 1_000;
/// A session that prepares more statements than this may have some logged without their text.
const MAX_EXCERPTS: usize = 256;
const UNKNOWN_OID: u32 = 705;

pub struct Portal {
    statement: Prepared,
    pub excerpt: Excerpt,
    formats: Vec<Format>,
    /// Whether it has other columns than its statement had, and the client has not asked for them.
    needs_description: bool,
    progress: Progress,
    /// It may show any change from before the next savepoint, so it must not outlive a rollback to
    /// this one or an earlier one.
    savepoint: SavepointNumber,
}

enum Progress {
    Bound(Vec<ScalarValue>, Option<BindPoint>),
    Suspended(Unsent),
    Ended,
}

impl Portal {
    pub fn may_be_held(&self, wanted: Wanted) -> bool {
        let ends = matches!(wanted, Wanted::All) && !self.needs_description;
        matches!(self.progress, Progress::Bound(..))
            && self.statement.parsed().may_be_held()
            && (ends || self.statement.columns().is_none())
    }

    /// What is left of one that may be held, once it has run after this savepoint.
    pub fn ended(&self, savepoint: SavepointNumber) -> Portal {
        let (statement, excerpt) = (self.statement.clone(), self.excerpt.clone());
        let (formats, progress) = (self.formats.clone(), Progress::Ended);
        Portal { statement, excerpt, formats, needs_description: false, progress, savepoint }
    }
}

impl Connection<'_> {
    pub async fn parse(&mut self, parse: Parse, is_repeated: bool) -> Result {
        let described = is_repeated.then(|| self.session.named_statement("").ok()).flatten();
        self.current = Excerpt::of(&parse.query);
        let name = parse.name.unwrap_or_default();
        // If this one is refused, a client that goes on must not run the last one again.
        if name.is_empty() {
            self.session.close_statement("");
        }
        let Ok([statement]) = <[_; 1]>::try_from(self.session.parse(&parse.query)?) else {
            return Err(SqlError::syntax(
                "cannot insert multiple commands into a prepared statement",
            )
            .into());
        };
        let declared = |&oid: &u32| match oid {
            0 | UNKNOWN_OID => Ok(None),
            _ => SqlType::from_oid(oid).map(Some).ok_or_else(|| {
                SqlError::unsupported(format!("a parameter whose type has OID {oid}"))
            }),
        };
        let declared =
            parse.type_oids.iter().map(declared).collect::<std::result::Result<Vec<_>, _>>()?;
        let prepared = match &described {
            Some(first) => Box::pin(self.session.prepare_again(first, &statement, &declared)).await,
            None => self.session.prepare(&statement, &declared).await,
        };
        let prepared = prepared.map_err(|error| error.located_in(&parse.query))?;
        self.session.name_statement(&name, prepared)?;
        if let Some(rewind) = self.rewind.as_mut().filter(|_| !name.is_empty()) {
            rewind.new_names.push(name.clone());
        }
        if self.excerpts.len() == MAX_EXCERPTS {
            self.excerpts.clear();
        }
        self.excerpts.insert(self.excerpt_key(&name), self.current.clone());
        self.outbox.put(ParseComplete::new())
    }

    /// A name is hashed, since the client chooses its length.
    fn excerpt_key(&self, statement_name: &str) -> u64 {
        self.excerpts.hasher().hash_one(statement_name)
    }

    pub async fn bind(&mut self, bind: Bind) -> Result {
        let (name, statement_name) =
            (bind.portal_name.unwrap_or_default(), bind.statement_name.unwrap_or_default());
        self.current =
            self.excerpts.get(&self.excerpt_key(&statement_name)).cloned().unwrap_or_default();
        if !name.is_empty() && self.portals.contains_key(&name) {
            return Err(SqlState::DUPLICATE_CURSOR
                .error(format!("portal \"{name}\" already exists"))
                .into());
        }
        if self.portals.len() >= MAX_PORTALS {
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
                .error(format!("a session may have {MAX_PORTALS} portals open"))
                .into());
        }
        let named = self.session.named_statement(&statement_name)?;
        let (types, supplied) = (named.parameter_types(), bind.parameters.len());
        if supplied != types.len() {
            let complaint = format!(
                "bind message supplies {supplied} parameters, but prepared statement \
                 \"{statement_name}\" requires {}",
                types.len()
            );
            return Err(SqlState::PROTOCOL_VIOLATION.error(complaint).into());
        }
        self.portals.remove(&name);
        let statement = self.session.start_binding(&name, &named).await?;
        let needs_description = statement.columns() != named.columns();
        let (context, encoding) = (self.session.context(), self.session.encoding());
        let values = (bind
            .parameters
            .iter()
            .zip(types)
            .zip(formats(&bind.parameter_format_codes, supplied)?))
        .map(|((bytes, &sql_type), format)| {
            understudy_values::reserve(2 * bytes.as_ref().map_or(0, |bytes| bytes.len()))?;
            let text = TextIn::of(sql_type, format, encoding);
            let bytes = bytes.as_ref().map(|bytes| text.decode(bytes, encoding)).transpose()?;
            understudy_values::decode(bytes.as_deref(), sql_type, format, context)
        })
        .collect::<std::result::Result<_, _>>()?;
        let formats = match statement.columns() {
            Some(columns) => formats(&bind.result_column_format_codes, columns.len())?,
            None => Vec::new(),
        };
        let (excerpt, savepoint) = (self.current.clone(), self.session.last_savepoint());
        let progress = Progress::Bound(values, self.session.bind_point(&statement));
        self.portals.insert(
            name,
            Portal { statement, excerpt, formats, needs_description, progress, savepoint },
        );
        self.outbox.put(BindComplete::new())
    }

    pub fn describe(&mut self, describe: Describe) -> Result {
        let name = describe.name.unwrap_or_default();
        match describe.target_type {
            TARGET_TYPE_BYTE_STATEMENT => {
                let statement = self.session.named_statement(&name)?;
                let types = statement.parameter_types().iter().map(|sql_type| sql_type.oid());
                self.outbox.put(ParameterDescription::new(types.collect()))?;
                let formats = vec![Format::Text; statement.columns().map_or(0, <[_]>::len)];
                describe_rows(self.outbox, statement.columns(), &formats)
            }
            TARGET_TYPE_BYTE_PORTAL => match self.portals.get_mut(&name) {
                Some(portal) => {
                    portal.needs_description = false;
                    describe_rows(self.outbox, portal.statement.columns(), &portal.formats)
                }
                None => {
                    let columns =
                        self.session.cursor_columns(&name).ok_or_else(|| no_portal(&name))?;
                    describe_rows(self.outbox, Some(&columns), &vec![Format::Text; columns.len()])
                }
            },
            _ => Err(violation("invalid DESCRIBE message subtype")),
        }
    }

    pub async fn execute(&mut self, execute: Execute) -> Result {
        let name = execute.name.unwrap_or_default();
        let limit = u64::try_from(execute.max_rows).ok().and_then(NonZeroU64::new);
        let wanted = limit.map_or(Wanted::All, Wanted::Sent);
        if name.is_empty() && self.hold_portal(wanted).await? {
            return Ok(());
        }
        if !self.portals.contains_key(&name)
            && let Some(columns) = self.session.cursor_columns(&name)
        {
            let rows = self.session.execute_cursor(&name, limit.map_or(u64::MAX, u64::from))?;
            let formats = vec![Format::Text; columns.len()];
            return Box::pin(self.respond(rows, formats, wanted)).await.map(drop);
        }
        self.run_portal(name, wanted).await
    }

    /// Has the session hold the statement of a portal that [may be held](Portal::may_be_held).
    pub(super) async fn hold(&mut self, portal: &mut Portal) -> Result<Joining> {
        let Progress::Bound(values, _) = &portal.progress else { return Ok(Joining::Alone) };
        self.current = portal.excerpt.clone();
        // No query is bound while statements are held, so only the first finds any to start.
        Box::pin(self.start_queries_before(portal.statement.parsed())).await?;
        Ok(Box::pin(self.session.hold_prepared(&portal.statement, values)).await?)
    }

    /// Puts out the rows of the statement that has just been held, if it returns any. False if that
    /// would fail or take much, which only the ordinary way can deal with.
    pub(super) fn put_held_rows(&mut self, portal: &Portal) -> bool {
        match self.session.take_held_rows() {
            Some((rows, columns)) => {
                probe!("gateway: a held statement returns rows");
                are_described(&columns, &portal.statement)
                    && self.put_small_batch(&rows, &columns, &portal.formats)
            }
            None => portal.statement.columns().is_none(),
        }
    }

    /// Runs `statement` if it is a `MOVE` of a portal, which is how asyncpg skips a cursor's rows.
    pub async fn move_portal(&mut self, statement: &Parsed) -> Result<bool> {
        // An earlier statement of the same query string may have rolled back.
        self.close_ended_portals();
        match statement.as_move().filter(|_| self.session.status() != TransactionStatus::Failed) {
            Some((name, count))
                if self.portals.get(name).is_some_and(|it| it.statement.columns().is_some()) =>
            {
                self.run_portal(name.to_owned(), Wanted::Skipped(count)).await.map(|()| true)
            }
            _ => Ok(false),
        }
    }

    async fn run_portal(&mut self, name: String, wanted: Wanted) -> Result {
        let mut portal = self.portals.remove(&name).ok_or_else(|| no_portal(&name))?;
        (self.current, self.has_run_portal) = (portal.excerpt.clone(), true);
        let unsent = match portal.progress {
            _ if portal.needs_description && portal.statement.columns().is_some() => {
                return Err(changed_result().into());
            }
            Progress::Bound(values, point) => {
                self.start_queries_before(portal.statement.parsed()).await?;
                portal.savepoint = self.session.last_savepoint();
                let parsed = portal.statement.parsed();
                let is_alone = self.is_sync_next && self.session.is_first_definition(parsed);
                let (statement, values, point) = (&portal.statement, &values, point.as_ref());
                let mut response = match self.session.listen_to(parsed) {
                    Some(notices) => {
                        let call = Call::Bound(statement, values, point);
                        Box::pin(self.with_notices(notices, call)).await?
                    }
                    None => self.session.execute(statement, values, point).await?,
                };
                if is_alone {
                    response = Box::pin(self.session.commit_definition(parsed, response)).await?;
                }
                check_columns(&response, &portal.statement)?;
                self.respond(response, portal.formats.clone(), wanted).await?
            }
            _ if self.session.status() == TransactionStatus::Failed => {
                let complaint = "current transaction is aborted, commands ignored until end of \
                                 transaction block";
                return Err(SqlState::IN_FAILED_SQL_TRANSACTION.error(complaint).into());
            }
            Progress::Suspended(unsent) => self.send_rows(unsent, wanted).await?,
            Progress::Ended if matches!(wanted, Wanted::Skipped(_)) => {
                self.complete(move_tag(0)).await.map(|()| None)?
            }
            Progress::Ended if portal.statement.columns().is_some() => {
                self.outbox.put_tag("SELECT 0".into()).map(|()| None)?
            }
            Progress::Ended => {
                return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                    .error(format!("portal \"{name}\" cannot be run"))
                    .into());
            }
        };
        portal.progress = unsent.map_or(Progress::Ended, Progress::Suspended);
        self.portals.insert(name, portal);
        Ok(())
    }

    /// A query gives the rows as they were when it was bound, as a cursor does. So it is started
    /// before anything changes them, unless that would show. Any other looks back when it is run.
    pub async fn start_queries_before(&mut self, next: &Parsed) -> Result {
        if self.portals.is_empty() || !next.affects_later_queries() {
            return Ok(());
        }
        // An earlier statement of the same query string may have rolled back.
        self.close_ended_portals();
        for portal in self.portals.values_mut() {
            if let Progress::Bound(values, point) = &portal.progress
                && portal.statement.may_start_early()
            {
                let of_next = std::mem::replace(&mut self.current, portal.excerpt.clone());
                portal.savepoint = self.session.last_savepoint();
                let response =
                    Box::pin(self.session.start_early(&portal.statement, values, point.as_ref()))
                        .await?;
                check_columns(&response, &portal.statement)?;
                if let Response::Rows(mut rows) = response {
                    self.session.leave_open(&mut rows);
                    let unsent = Unsent::new(rows, portal.formats.clone());
                    portal.progress = Progress::Suspended(unsent);
                }
                self.current = of_next;
            }
        }
        Ok(())
    }

    /// Closes the portals whose transaction has ended, or has undone what they could see.
    pub fn close_ended_portals(&mut self) {
        if let Some(from) = self.session.take_ended() {
            self.portals.retain(|_, portal| portal.savepoint < from);
        }
    }

    pub fn close(&mut self, close: Close) -> Result {
        let name = close.name.unwrap_or_default();
        match close.target_type {
            TARGET_TYPE_BYTE_STATEMENT => {
                self.excerpts.remove(&self.excerpt_key(&name));
                self.session.close_statement(&name);
            }
            TARGET_TYPE_BYTE_PORTAL => {
                if self.portals.remove(&name).is_none() {
                    self.session.close_cursor(&name);
                }
            }
            _ => return Err(violation("invalid CLOSE message subtype")),
        }
        self.outbox.put(CloseComplete::new())
    }
}

/// No codes mean text, and one code applies to every value.
fn formats(codes: &[i16], count: usize) -> std::result::Result<Vec<Format>, SqlError> {
    let format = |code: &i16| match code {
        0 => Ok(Format::Text),
        1 => Ok(Format::Binary),
        _ => {
            Err(SqlState::INVALID_PARAMETER_VALUE.error(format!("unsupported format code: {code}")))
        }
    };
    match codes {
        [] => Ok(vec![Format::Text; count]),
        [code] => Ok(vec![format(code)?; count]),
        _ if codes.len() == count => codes.iter().map(format).collect(),
        _ => Err(SqlState::PROTOCOL_VIOLATION
            .error(format!("bind message has {} formats for {count} values", codes.len()))),
    }
}

/// A table can change even between a statement's `Bind` and its `Execute`, and the client would
/// then misread the rows.
fn check_columns(response: &Response, statement: &Prepared) -> Result {
    match response {
        Response::Rows(rows) if !are_described(rows.columns(), statement) => {
            Err(changed_result().into())
        }
        _ => Ok(()),
    }
}

fn are_described(columns: &[ResultColumn], statement: &Prepared) -> bool {
    fn label(column: &ResultColumn) -> (&str, u32) {
        (&column.name, column.sql_type.oid())
    }
    columns.iter().map(label).eq(statement.columns().unwrap_or_default().iter().map(label))
}

fn describe_rows(
    outbox: &mut Outbox,
    columns: Option<&[ResultColumn]>,
    formats: &[Format],
) -> Result {
    match columns {
        Some(columns) => outbox.put_columns(columns, formats),
        None => outbox.put(NoData::new()),
    }
}

fn no_portal(name: &str) -> SqlError {
    SqlState::INVALID_CURSOR_NAME.error(format!("portal \"{name}\" does not exist"))
}
