//! The simple protocol: a string of statements, run in order as one transaction unless they say
//! otherwise.

use std::collections::VecDeque;

use understudy_values::Format;

use understudy_sql::Response;

use super::results::Wanted;
use super::{Connection, Expecting};
use crate::failures::Excerpt;
use crate::{Interruption, Result};

impl Connection<'_> {
    pub async fn simple_query(&mut self, text: &str) -> Result {
        self.current = Excerpt::of(text);
        self.portals.remove("");
        self.session.close_statement("");
        self.script = Some(self.session.parse(text)?.into());
        self.continue_script().await.map_err(|interruption| match interruption {
            Interruption::Statement(error) => error.located_in(text).into(),
            other => other,
        })
    }

    /// Runs statements until there are no more, or one waits for the client's `COPY` data.
    pub async fn continue_script(&mut self) -> Result {
        while let Some(statement) = self.script.as_mut().and_then(VecDeque::pop_front) {
            if !self.portals.is_empty() && Box::pin(self.move_portal(&statement)).await? {
                continue;
            }
            self.start_queries_before(&statement).await?;
            let response = match self.script.as_ref().is_some_and(VecDeque::is_empty) {
                true => self.session.run_last(&statement).await?,
                false => self.session.run(&statement).await?,
            };
            let mut formats = Vec::new();
            if let Response::Rows(rows) = &response {
                formats = vec![Format::Text; rows.columns().len()];
                self.outbox.encoding = self.session.encoding();
                self.outbox.put_columns(rows.columns(), &formats)?;
            }
            self.respond(response, formats, Wanted::All).await?;
            if self.expecting == Expecting::CopyData {
                return Ok(());
            }
        }
        self.script = None;
        self.session.sync().await?;
        self.ready().await
    }
}
