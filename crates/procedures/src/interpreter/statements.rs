//! Running a body's SQL: its expressions, its statements, and those that it computes.

use understudy_parser::Variables;
use understudy_values::{Result, SqlError, SqlState};

use super::{Call, RowReader};
use crate::conditions::{NO_DATA_FOUND, TOO_MANY_ROWS};
use crate::host::{Datum, Host, Outcome, Wanted};
use crate::program::{Command, Destination, Language, Sql};

impl<H: Host> Call<'_, H> {
    pub(super) async fn evaluate(&mut self, sql: Sql) -> Result<Datum> {
        let piece = &self.program.pieces[sql];
        let prepared = self.frame.prepare(self.host, piece, &mut self.prepared[sql])?;
        let values = self.frame.read(self.host, &prepared.sources)?;
        match self.host.compute(&mut prepared.statement, &values)? {
            Some(datum) => Ok(datum),
            None => Box::pin(self.only_value(sql)).await,
        }
    }

    async fn only_value(&mut self, sql: Sql) -> Result<Datum> {
        let rows = self.start_written(sql, Wanted::AtOnce).await?.rows;
        let rows = rows.filter(|rows| rows.columns.len() == 1);
        let mut rows =
            RowReader::new(rows.ok_or_else(|| SqlError::syntax("query must return one column"))?);
        let Some(mut row) = rows.next().await? else {
            return Ok(Datum::null(rows.fields[0].1.sql_type));
        };
        match rows.next().await? {
            Some(_) => {
                Err(SqlState::CARDINALITY_VIOLATION.error("query returned more than one row"))
            }
            None => Ok(row.remove(0)),
        }
    }

    async fn start_written(&mut self, sql: Sql, wanted: Wanted) -> Result<Outcome> {
        let (piece, may_commit) = (&self.program.pieces[sql], self.can_commit());
        let prepared = self.frame.prepare(self.host, piece, &mut self.prepared[sql])?;
        let values = self.frame.read(self.host, &prepared.sources)?;
        self.host.run(&mut prepared.statement, &values, wanted, may_commit).await
    }

    pub(super) async fn start(&mut self, command: &Command, wanted: Wanted) -> Result<Outcome> {
        let (text, using) = match command {
            Command::Written(sql) => return self.start_written(*sql, wanted).await,
            Command::Computed { text, using } => (*text, using),
        };
        let text = self.text(text).await?.ok_or_else(|| {
            SqlState::NULL_VALUE_NOT_ALLOWED.error("query string argument of EXECUTE is null")
        })?;
        let (mut values, mut outcome) = (Vec::new(), Outcome::default());
        for &value in using {
            let datum = self.evaluate(value).await?;
            let plain = datum.sql_type.unconstrained().into();
            values.push(self.host.convert(datum, plain)?);
        }
        for mut statement in self.host.parse(&text, &mut Variables::default())? {
            if let Some(rows) = outcome.rows {
                RowReader::new(rows).count_rest().await?;
            }
            outcome = self.host.run(&mut statement, &values, wanted, false).await?;
        }
        Ok(outcome)
    }

    pub(super) async fn perform(&mut self, sql: Sql) -> Result<()> {
        let Outcome { rows, count, .. } = self.start_written(sql, Wanted::AtOnce).await?;
        self.row_count = match rows {
            Some(rows) => RowReader::new(rows).count_rest().await?,
            None => count,
        };
        self.frame.set_found(self.row_count > 0);
        Ok(())
    }

    pub(super) async fn run_command(
        &mut self,
        command: &Command,
        destination: Option<&Destination>,
    ) -> Result<()> {
        let Outcome { rows, count, is_change, outputs } =
            self.start(command, Wanted::AtOnce).await?;
        let written = if let Command::Written(sql) = *command { Some(sql) } else { None };
        let sets_found = written.is_some() && (is_change || destination.is_some());
        self.row_count = match (rows.map(RowReader::new), destination, written.zip(outputs)) {
            (Some(mut rows), None, Some((sql, outputs))) => {
                let row = rows.next().await?.unwrap_or_default();
                return self.take_outputs(sql, &outputs, row);
            }
            (None, None, _) => count,
            (None, Some(_), _) => {
                return Err(SqlError::syntax("INTO used with a command that cannot return data"));
            }
            (Some(_), None, _) if written.is_some() => {
                return Err(SqlError::syntax("query has no destination for result data")
                    .with_hint(
                        "If you want to discard the results of a SELECT, use PERFORM instead.",
                    ));
            }
            (Some(mut rows), None, _) => rows.count_rest().await?,
            (Some(mut rows), Some(&Destination { ref targets, is_strict }), _) => {
                let is_plpgsql = self.program.language == Language::PlPgSql;
                let wants_one = is_strict || is_change && written.is_some() && is_plpgsql;
                let row = rows.next().await?;
                let more = match written {
                    None => rows.count_rest().await?,
                    Some(_) => u64::from(wants_one && rows.next().await?.is_some()),
                };
                if row.is_none() && is_strict {
                    return Err(NO_DATA_FOUND.error("query returned no rows"));
                } else if more > 0 && wants_one {
                    return Err(TOO_MANY_ROWS.error("query returned more than one row"));
                } else if !is_plpgsql && rows.fields.len() != targets.len() {
                    return Err(SqlState::new("42P13").error("return type mismatch in procedure"));
                }
                let count = u64::from(row.is_some()) + more;
                self.frame.assign_row(self.host, targets, &rows.fields, row).map(|()| count)?
            }
        };
        if sets_found {
            self.frame.set_found(self.row_count > 0);
        }
        Ok(())
    }

    /// Gives the results of a `CALL` to the variables that were its arguments.
    fn take_outputs(&mut self, sql: Sql, outputs: &[Option<usize>], row: Vec<Datum>) -> Result<()> {
        let sources = &self.prepared[sql].as_ref().expect("it has just been run").sources;
        for (parameter, datum) in outputs.iter().zip(row) {
            let source = parameter.map(|at| sources[at]).ok_or_else(|| {
                SqlError::syntax("the argument for a procedure's output is not a variable")
            })?;
            let variable = &self.program.variables[source.0];
            if variable.is_constant {
                let message = format!("variable \"{}\" is declared CONSTANT", variable.name);
                return Err(SqlState::new("22005").error(message));
            }
            self.frame.write(self.host, source, datum)?;
        }
        Ok(())
    }
}
