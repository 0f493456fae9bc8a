//! `RAISE` and `GET DIAGNOSTICS`.

use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::Call;
use crate::conditions::{RAISE_EXCEPTION, state_with_code, states_named};
use crate::host::{Datum, Host, Level};
use crate::program::{Diagnostic, Raise, Sql, Target};

impl<H: Host> Call<'_, H> {
    /// The error of the innermost handler, for a statement that may stand only in one.
    pub(super) fn handled(&self, statement: &str) -> Result<&SqlError> {
        self.handling.last().ok_or_else(|| {
            let message = format!("{statement} cannot be used outside an exception handler");
            SqlState::new("0Z002").error(message)
        })
    }

    pub(super) fn diagnose(&mut self, items: &[(Target, Diagnostic)]) -> Result<()> {
        for (target, item) in items {
            let error = self.handled("GET STACKED DIAGNOSTICS");
            let datum = match item {
                Diagnostic::RowCount => {
                    Datum { value: (self.row_count as i64).into(), sql_type: SqlType::Int8 }
                }
                Diagnostic::State => Datum::text(error?.state.code()),
                Diagnostic::Message => Datum::text(&*error?.message),
                Diagnostic::Detail => Datum::text(error?.detail.as_deref().unwrap_or_default()),
                Diagnostic::Hint => Datum::text(error?.hint.as_deref().unwrap_or_default()),
                Diagnostic::Context => Datum::text(error?.context().unwrap_or_default()),
            };
            self.frame.assign(self.host, target, datum)?;
        }
        Ok(())
    }

    pub(super) async fn raise(&mut self, raise: &Raise) -> Result<()> {
        let mut condition = raise.condition.clone();
        let (mut message, mut detail, mut hint) =
            (self.formatted(&raise.format).await?, None, None);
        for &(option, value) in &raise.options {
            let text = self.text(value).await?.ok_or_else(|| {
                SqlState::NULL_VALUE_NOT_ALLOWED.error("RAISE statement option cannot be null")
            })?;
            match option {
                Diagnostic::State => {
                    let named = || states_named(&text).map(|states| states[0]);
                    condition = Some((state_with_code(&text).map_or_else(named, Ok)?, text));
                }
                Diagnostic::Detail => detail = Some(text),
                Diagnostic::Hint => hint = Some(text),
                _ => message = Some(text),
            }
        }
        let usual = match raise.level {
            None => RAISE_EXCEPTION,
            Some(Level::Warning) => SqlState::WARNING,
            Some(_) => SqlState::SUCCESSFUL_COMPLETION,
        };
        let (state, name) = condition.unwrap_or_else(|| (usual, usual.to_string()));
        // An error's code must not be that of a success.
        let state = if state == SqlState::SUCCESSFUL_COMPLETION { usual } else { state };
        let report = SqlError { detail, hint, ..state.error(message.unwrap_or(name)) };
        match raise.level {
            None => Err(report),
            Some(level) => self.host.notify(level, report).await,
        }
    }

    async fn formatted(&mut self, parts: &[Sql]) -> Result<Option<String>> {
        let [format, values @ ..] = parts else { return Ok(None) };
        let format = self.text(*format).await?.unwrap_or_default();
        let (mut message, mut rest, mut values) = (String::new(), &*format, values.iter());
        while let Some((before, after)) = rest.split_once('%') {
            message += before;
            rest = after.strip_prefix('%').unwrap_or(after);
            match values.as_slice().first().filter(|_| rest.len() == after.len()) {
                Some(&value) => {
                    values.next();
                    message += self.text(value).await?.as_deref().unwrap_or("<NULL>");
                }
                None => message.push('%'),
            }
        }
        Ok(Some(message + rest))
    }
}
