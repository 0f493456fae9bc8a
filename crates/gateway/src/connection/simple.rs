//! The simple protocol: a string of statements, run in order as one transaction unless they say
//! otherwise.

use std::collections::VecDeque;

use understudy_values::Format;

use understudy_sql::{Joining, Parsed, Response};

use super::results::{Call, Wanted};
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
        while let Some(statement) = self.next_to_run_alone().await? {
            if !self.portals.is_empty() && Box::pin(self.move_portal(&statement)).await? {
                continue;
            }
            self.start_queries_before(&statement).await?;
            let response = match self.script.as_ref().is_some_and(VecDeque::is_empty) {
                _ if let Some(notices) = self.session.listen_to(&statement) => {
                    Box::pin(self.with_notices(notices, Call::Simple(&statement))).await?
                }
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

    /// Takes the script's next statement, once any that can go together have been run.
    async fn next_to_run_alone(&mut self) -> Result<Option<Parsed>> {
        let begins_with_two = |script: &VecDeque<Parsed>| {
            script.len() > 1 && script.iter().take(2).all(Parsed::may_be_held)
        };
        while self.in_turn == 0 && self.script.as_ref().is_some_and(begins_with_two) {
            Box::pin(self.run_together()).await?;
        }
        self.in_turn = self.in_turn.saturating_sub(1);
        Ok(self.script.as_mut().and_then(VecDeque::pop_front))
    }

    /// Runs as many statements as can go together, or else notes how many must be run in turn.
    async fn run_together(&mut self) -> Result {
        let (mut held, mut joining) = (0, Ok(Joining::Joined));
        if let Some(first) = self.script.as_ref().and_then(VecDeque::front).cloned() {
            self.start_queries_before(&first).await?;
        }
        while let Some(statement) = self.script.as_ref().and_then(|script| script.get(held)) {
            joining = self.session.hold(statement).await;
            held += usize::from(matches!(joining, Ok(Joining::Joined)));
            if !matches!(joining, Ok(Joining::Joined)) || self.session.holds_enough() {
                break;
            }
        }
        if held > 0 {
            let Some(tags) = self.session.release().await? else {
                self.in_turn = held;
                return Ok(());
            };
            for tag in tags {
                self.script.as_mut().and_then(VecDeque::pop_front);
                self.complete(tag).await?;
            }
        }
        self.in_turn = usize::from(joining? == Joining::Alone);
        Ok(())
    }
}
