//! Running a body: its blocks, branches, loops and handlers.

mod raising;
mod statements;

use datafusion_common::ScalarValue;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use understudy_values::{Result, SqlError, SqlState, SqlType};

use crate::conditions::ASSERT_FAILURE;
use crate::frame::{Frame, Prepared, Value, fields_of, row_of};
use crate::host::{Datum, Host, Rows, Wanted};
use crate::program::{
    Action, Block, Declaration, Label, Loop, Program, Sql, Statement, Target, WrittenType,
};

/// How a statement ends, unless by an error.
#[derive(Clone, Copy, PartialEq)]
enum Flow {
    Next,
    Exit(Label),
    Continue(Label),
    Return,
}

struct Call<'c, H: Host> {
    program: &'c Program,
    host: &'c mut H,
    frame: Frame<'c>,
    /// By the numbers of the pieces.
    prepared: Vec<Option<Prepared<H::Statement>>>,
    /// Whether whoever made the call lets it end the transaction.
    may_commit: bool,
    /// How many of its blocks have a subtransaction open.
    subtransactions: usize,
    /// The errors that are being handled, outermost first.
    handling: Vec<SqlError>,
    row_count: u64,
    /// That of the statement which is running, or has failed.
    line: u32,
}

/// Takes a value for each parameter, and gives those that they have at the end.
pub async fn run<H: Host>(
    program: &Program,
    host: &mut H,
    arguments: Vec<Datum>,
    may_commit: bool,
) -> Result<Vec<Datum>> {
    let mut call = Call {
        program,
        host,
        frame: Frame::new(program, arguments),
        prepared: program.pieces.iter().map(|_| None).collect(),
        may_commit,
        subtransactions: 0,
        handling: Vec::new(),
        row_count: 0,
        line: 1,
    };
    if let Err(error) = call.statements(&program.body).await {
        return Err(error.within(program.context(call.line)));
    }
    let parameters = Vec::from_iter((0..program.parameters.len()).map(|slot| (slot, None)));
    call.frame.read(call.host, &parameters)
}

/// Where a loop has got to.
enum Progress<'l> {
    While(Option<Sql>),
    Count { counter: usize, next: i64, last: i64, step: i64 },
    Rows { targets: &'l [Target], rows: RowReader },
    Elements { target: &'l Target, elements: std::vec::IntoIter<Datum> },
}

/// Gives a statement's rows one at a time.
struct RowReader {
    rows: Rows,
    fields: crate::frame::Fields,
    batch: Option<arrow::array::RecordBatch>,
    next: usize,
}

impl RowReader {
    fn new(rows: Rows) -> RowReader {
        RowReader { fields: fields_of(&rows.columns), rows, batch: None, next: 0 }
    }

    async fn next(&mut self) -> Result<Option<Vec<Datum>>> {
        loop {
            if let Some(batch) = self.batch.as_ref().filter(|it| self.next < it.num_rows()) {
                self.next += 1;
                return row_of(&self.fields, batch, self.next - 1).map(Some);
            }
            (self.batch, self.next) = (self.rows.batches.try_next().await?, 0);
            if self.batch.is_none() {
                return Ok(None);
            }
        }
    }

    /// Reads the rows that are left.
    async fn count_rest(&mut self) -> Result<u64> {
        let mut count = self.batch.take().map_or(0, |batch| batch.num_rows() - self.next);
        while let Some(batch) = self.rows.batches.try_next().await? {
            count += batch.num_rows();
        }
        Ok(count as u64)
    }
}

impl<'c, H: Host> Call<'c, H> {
    fn statements(&mut self, statements: &'c [Statement]) -> BoxFuture<'_, Result<Flow>> {
        Box::pin(async move {
            for Statement { line, action } in statements {
                self.line = *line;
                self.host.pause().await?;
                // The forms that recurse have futures of their own, which keeps the stack small.
                let flow = match action {
                    Action::Block(block) => Box::pin(self.block(block)).await?,
                    Action::Loop { label, kind, body } => {
                        Box::pin(self.repeat(*label, kind, body)).await?
                    }
                    Action::If(branches, otherwise) => {
                        let mut chosen = otherwise;
                        for (condition, body) in branches {
                            if self.holds(*condition).await? {
                                chosen = body;
                                break;
                            }
                        }
                        self.statements(chosen).await?
                    }
                    simple => self.act(simple).await?,
                };
                if flow != Flow::Next {
                    return Ok(flow);
                }
            }
            Ok(Flow::Next)
        })
    }

    async fn act(&mut self, action: &'c Action) -> Result<Flow> {
        match action {
            Action::Block(_) | Action::Loop { .. } | Action::If(..) => {
                unreachable!("these recurse")
            }
            Action::Assign(target, value) => {
                let datum = self.evaluate(*value).await?;
                self.frame.assign(self.host, target, datum)?;
            }
            Action::Remember(slot, value) => {
                let datum = self.evaluate(*value).await?;
                let plain = datum.sql_type.unconstrained().into();
                self.frame.values[*slot] = Value::of(self.host.convert(datum, plain)?);
            }
            &Action::Leave { label, continues, condition } => {
                if self.holds_if_any(condition).await? {
                    return Ok(if continues { Flow::Continue(label) } else { Flow::Exit(label) });
                }
            }
            Action::Return => return Ok(Flow::Return),
            Action::Run(command, destination) => {
                Box::pin(self.run_command(command, destination.as_ref())).await?
            }
            Action::Perform(sql) => Box::pin(self.perform(*sql)).await?,
            Action::Diagnose(items) => self.diagnose(items)?,
            Action::Raise(raise) => Box::pin(self.raise(raise)).await?,
            Action::RaiseAgain => return Err(self.handled("RAISE without parameters")?.clone()),
            Action::Fail(state, message) => return Err(state.error(*message)),
            Action::Assert { condition, message } => {
                if !self.holds(*condition).await? {
                    let message = match message {
                        Some(message) => Box::pin(self.text(*message)).await?,
                        None => None,
                    };
                    return Err(
                        ASSERT_FAILURE.error(message.as_deref().unwrap_or("assertion failed"))
                    );
                }
            }
            &Action::End { commits, chains } => {
                if !self.can_commit() {
                    let refusal = SqlState::new("2D000").error("invalid transaction termination");
                    return Err(refusal.with_hint(
                        "A call cannot end a transaction that its caller began, nor from a block \
                         with EXCEPTION, nor with SECURITY DEFINER or SET.",
                    ));
                }
                self.host.end_transaction(commits, chains).await?;
            }
        }
        Ok(Flow::Next)
    }

    fn can_commit(&self) -> bool {
        self.may_commit && self.subtransactions == 0
    }

    async fn holds(&mut self, condition: Sql) -> Result<bool> {
        let datum = self.evaluate(condition).await?;
        Ok(self.host.convert(datum, SqlType::Bool.into())?.value == ScalarValue::from(true))
    }

    async fn holds_if_any(&mut self, condition: Option<Sql>) -> Result<bool> {
        if let Some(condition) = condition { self.holds(condition).await } else { Ok(true) }
    }

    async fn text(&mut self, value: Sql) -> Result<Option<String>> {
        let datum = self.evaluate(value).await?;
        self.host.show(&datum)
    }

    async fn block(&mut self, block: &'c Block) -> Result<Flow> {
        for declaration in &block.declarations {
            self.line = declaration.line;
            Box::pin(self.declare(declaration)).await?;
        }
        let flow = match block.handlers.is_empty() {
            true => self.statements(&block.body).await?,
            false => self.with_handlers(block).await?,
        };
        Ok(if flow == Flow::Exit(block.label) { Flow::Next } else { flow })
    }

    async fn with_handlers(&mut self, block: &'c Block) -> Result<Flow> {
        self.host.save().await?;
        self.subtransactions += 1;
        let outcome = self.statements(&block.body).await;
        self.subtransactions -= 1;
        let handler = outcome.as_ref().err().and_then(|error| {
            block.handlers.iter().find(|(caught, _)| caught.iter().any(|it| it.catches(error)))
        });
        // An error that passes undoes this block's work with that of whoever catches it.
        self.host.release(handler.is_some()).await?;
        let (Err(error), Some((_, body))) = (&outcome, handler) else { return outcome };
        self.frame.values[block.error_slot] = Value::of(Datum::text(error.state.code()));
        self.frame.values[block.error_slot + 1] = Value::of(Datum::text(&*error.message));
        self.handling.push(error.clone().within(self.program.context(self.line)));
        let outcome = self.statements(body).await;
        self.handling.pop();
        outcome
    }

    async fn declare(&mut self, declaration: &Declaration) -> Result<()> {
        let &Declaration { slot, ref written_type, default, .. } = declaration;
        self.frame.values[slot] = match written_type {
            WrittenType::Record => Value::record(false, [].into()),
            WrittenType::Like(other) => match &self.frame.values[*other] {
                Value::Scalar(declared, _) => Value::null(*declared),
                Value::Record { is_of_table: false, .. } => Value::record(false, [].into()),
                Value::Record { fields, .. } => Value::record(true, fields.clone()),
            },
            WrittenType::Named(name) => match self.host.type_named(name)? {
                Some(declared) => Value::null(declared),
                None => {
                    let missing = |error: SqlError| match error.state {
                        SqlState::UNDEFINED_TABLE => SqlState::UNDEFINED_OBJECT
                            .error(format!("type \"{name}\" does not exist")),
                        _ => error,
                    };
                    let table = understudy_parser::parse_name(name)?;
                    Value::record(true, self.host.columns_of(&table).await.map_err(missing)?.into())
                }
            },
            WrittenType::OfTable { table, column: None } => {
                Value::record(true, self.host.columns_of(table).await?.into())
            }
            WrittenType::OfTable { table, column: Some(name) } => {
                let columns = self.host.columns_of(table).await?;
                let missing = || {
                    SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist"))
                };
                Value::null(columns.iter().find(|it| it.0 == *name).ok_or_else(missing)?.1)
            }
        };
        if let Some(default) = default {
            let datum = self.evaluate(default).await?;
            self.frame.write(self.host, (slot, None), datum)?;
        }
        Ok(())
    }

    async fn repeat(
        &mut self,
        label: Label,
        kind: &'c Loop,
        body: &'c [Statement],
    ) -> Result<Flow> {
        let (line, mut progress) = (self.line, Box::pin(self.begin_loop(kind)).await?);
        let (mut has_run, mut flow) = (false, Flow::Next);
        while flow == Flow::Next {
            self.line = line;
            self.host.pause().await?;
            if !self.advance(&mut progress, has_run).await? {
                break;
            }
            (has_run, flow) = (true, self.statements(body).await?);
            if flow == Flow::Continue(label) {
                flow = Flow::Next;
            }
        }
        if !matches!(progress, Progress::While(_)) {
            self.frame.set_found(has_run);
        }
        Ok(if flow == Flow::Exit(label) { Flow::Next } else { flow })
    }

    async fn begin_loop(&mut self, kind: &'c Loop) -> Result<Progress<'c>> {
        Ok(match kind {
            Loop::Forever => Progress::While(None),
            Loop::While(condition) => Progress::While(Some(*condition)),
            &Loop::Count { counter, first, last, step, is_reversed } => {
                let next = self.integer(first, "lower bound").await?;
                let last = self.integer(last, "upper bound").await?;
                let step =
                    if let Some(step) = step { self.integer(step, "BY value").await? } else { 1 };
                if step <= 0 {
                    return Err(SqlError::invalid_parameter(
                        "BY value of FOR loop must be greater than zero",
                    ));
                }
                Progress::Count {
                    counter,
                    next,
                    last,
                    step: if is_reversed { -step } else { step },
                }
            }
            Loop::Rows(targets, command) => {
                let rows = self.start(command, Wanted::Later).await?.rows.ok_or_else(|| {
                    SqlState::new("42P11").error("the statement of a FOR loop gives no rows")
                })?;
                Progress::Rows { targets, rows: RowReader::new(rows) }
            }
            Loop::Elements(target, array) => {
                let Datum { value, sql_type } = self.evaluate(*array).await?;
                let (ScalarValue::List(list), Some(sql_type)) = (&value, sql_type.element()) else {
                    let message =
                        format!("FOREACH expression must yield an array, not type {sql_type}");
                    return Err(SqlState::DATATYPE_MISMATCH.error(message));
                };
                if value.is_null() {
                    return Err(SqlState::NULL_VALUE_NOT_ALLOWED
                        .error("FOREACH expression must not be null"));
                }
                let list = list.value(0);
                let element =
                    |at| Ok(Datum { value: ScalarValue::try_from_array(&list, at)?, sql_type });
                let elements = (0..list.len()).map(element).collect::<Result<Vec<_>>>()?;
                Progress::Elements { target, elements: elements.into_iter() }
            }
        })
    }

    async fn integer(&mut self, value: Sql, what: &str) -> Result<i64> {
        let datum = self.evaluate(value).await?;
        match self.host.convert(datum, SqlType::Int4.into())?.value {
            ScalarValue::Int32(Some(integer)) => Ok(integer.into()),
            _ => Err(SqlState::NULL_VALUE_NOT_ALLOWED
                .error(format!("{what} of FOR loop cannot be null"))),
        }
    }

    /// Sets the loop's variables for its next round, if it has one.
    async fn advance(&mut self, progress: &mut Progress<'c>, has_run: bool) -> Result<bool> {
        match progress {
            Progress::While(condition) => self.holds_if_any(*condition).await,
            Progress::Count { counter, next, last, step } => {
                let is_within = (*last - *next) * step.signum() >= 0;
                let value = ScalarValue::from(*next as i32);
                self.frame.values[*counter] = Value::of(Datum { value, sql_type: SqlType::Int4 });
                *next += *step;
                Ok(is_within)
            }
            Progress::Rows { targets, rows } => {
                let row = rows.next().await?;
                let has_row = row.is_some();
                if has_row || !has_run {
                    self.frame.assign_row(self.host, targets, &rows.fields, row)?;
                }
                Ok(has_row)
            }
            Progress::Elements { target, elements } => match elements.next() {
                Some(element) => self.frame.assign(self.host, target, element).map(|()| true),
                None => Ok(false),
            },
        }
    }
}
