//! Finding the end of a piece of SQL, and the variables that it may name.

use std::collections::BTreeMap;
use std::ops::Range;

use understudy_values::{Result, SqlError, SqlState};

use super::Reader;
use crate::lexer::Kind;
use crate::program::{Piece, Sql};

impl<'b> Reader<'b> {
    /// Passes over the tokens before the first of `ends` that is outside all brackets and `CASE`s.
    /// An empty one stands for the end of the body.
    pub(super) fn until(&mut self, ends: &[&str]) -> Result<Range<usize>> {
        let (start, mut depth) = (self.at, 0_usize);
        loop {
            let token = self.token();
            let is_last = token.kind == Kind::End;
            // After these a keyword is a name.
            let is_name =
                self.at > start && [".", "as"].iter().any(|it| self.tokens[self.at - 1].is(it));
            let is_end = |end: &&str| if end.is_empty() { is_last } else { token.is(end) };
            if depth == 0 && !is_name && ends.iter().any(is_end) && self.at > start {
                return Ok(start..self.at);
            } else if is_last || token.is(";") {
                return Err(self.unexpected());
            } else if token.is("(") || token.is("[") || token.is("case") && !is_name {
                depth += 1;
            } else if token.is(")") || token.is("]") || token.is("end") && !is_name && depth > 0 {
                depth = depth.checked_sub(1).ok_or_else(|| self.unexpected())?;
            }
            self.at += 1;
        }
    }

    pub(super) fn text_of(&self, tokens: Range<usize>) -> &'b str {
        match &self.tokens[tokens] {
            [first, .., last] | [first @ last] => &self.body[first.start..last.end()],
            [] => "",
        }
    }

    /// Reads as far as one of `ends`.
    pub(super) fn expression(&mut self, ends: &[&str]) -> Result<Sql> {
        let range = self.until(ends)?;
        self.piece("SELECT ", range, 0..0, "")
    }

    /// The SQL of these tokens, less those of the `gap`, between two texts of this crate's own.
    pub(super) fn piece(
        &mut self,
        before: &str,
        range: Range<usize>,
        gap: Range<usize>,
        after: &str,
    ) -> Result<Sql> {
        let gap = if gap.is_empty() { range.end..range.end } else { gap };
        let parts = [range.start..gap.start, gap.end..range.end];
        let (mut names, mut numbered) = (BTreeMap::new(), Vec::new());
        for at in parts.clone().into_iter().flatten() {
            let token = &self.tokens[at];
            if let Kind::Parameter(number) = token.kind {
                for next in numbered.len() + 1..=number {
                    numbered.push(self.find(None, &format!("${next}")).ok_or_else(|| {
                        let message = format!("there is no parameter {}", token.text);
                        SqlState::UNDEFINED_PARAMETER.error(message)
                    })?);
                }
            } else if let Some(name) = token.name() {
                let is_qualified = at >= 2 && self.tokens[at - 1].is(".");
                let label = is_qualified.then(|| self.tokens[at - 2].name()).flatten();
                let spelling = Vec::from_iter(label.into_iter().chain([name]).map(str::to_owned));
                // Before a period, a scalar does not hide a record.
                let reach = if self.tokens[at + 1].is(".") { usize::MAX } else { 1 };
                for (depth, slot) in self.find_all(label, name).take(reach).enumerate() {
                    names.insert((spelling.clone(), depth), slot);
                }
            }
        }
        let names = names.into_iter().map(|((spelling, _), slot)| (spelling, slot)).collect();
        let [first, second] = parts.map(|part| self.text_of(part));
        if first.is_empty() && second.is_empty() {
            return Err(SqlError::syntax("missing SQL statement"));
        }
        let text = format!("{before}{first} {second}").trim_end().to_owned() + after;
        let line = self.tokens[range.start].line;
        self.pieces.push(Piece { text, line, names, numbered, rows_read: None });
        Ok(self.pieces.len() - 1)
    }
}
