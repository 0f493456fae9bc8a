//! Help with a name that means nothing: where it is in the statement, and what may have been meant.
//!
//! The binder sees trees, and not all of them come from the client's text as it was sent. So an
//! error only notes the name and the place that its tree claims. Whoever has the client's text then
//! [looks for the name in it](SqlError::located_in), and a wrong claim can do no harm.

use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

use crate::error::{Origin, UnknownName};
use crate::{SqlError, SqlState, identifier};

/// No match is suggested that takes more edits than this, or that changes over half of the name.
const MAX_EDITS: usize = 3;
/// A longer statement is not read again just to give a position. That is done without
/// checkpoints, on a thread that also carries commits.
const MAX_SEARCHED_BYTES: usize = 32 << 10;

impl SqlError {
    /// `42P01`, with the nearest of the names that are `known` in the schemas that were searched.
    pub fn no_relation(name: &[String], known: &[String]) -> SqlError {
        let known = known.iter().map(|known| (None, known.as_str()));
        SqlState::UNDEFINED_TABLE
            .error(format!("relation \"{}\" does not exist", name.join(".")))
            .suggesting("relation", name.last().map_or("", String::as_str), known)
            .about(name)
    }

    /// Says that the error is about this possibly qualified name.
    pub fn about(self, parts: &[String]) -> SqlError {
        let name = UnknownName { parts: parts.to_vec(), claimed: None };
        SqlError { origin: Some(Box::new(Origin::Name(name))), ..self }
    }

    /// Says where the name is written, if the error is about this very name and does not say so
    /// yet.
    pub fn written_as<'i>(mut self, parts: impl IntoIterator<Item = &'i ast::Ident>) -> SqlError {
        let parts = Vec::from_iter(parts);
        if let Some(Origin::Name(name @ UnknownName { claimed: None, .. })) =
            self.origin.as_deref_mut()
            && parts.last().map(|last| identifier(last)).as_ref() == name.parts.last()
        {
            name.parts = parts.iter().map(|part| identifier(part)).collect();
            name.claimed = parts.first().map(|first| first.span.start);
        }
        self
    }

    /// Adds a hint that names the nearest of `known`, if one is near enough to `name`. Each comes
    /// with the name of its table or schema, if that is to be shown. Of equals, the first is taken.
    pub fn suggesting<'k>(
        self,
        kind: &str,
        name: &str,
        known: impl IntoIterator<Item = (Option<&'k str>, &'k str)>,
    ) -> SqlError {
        let (name, most) = (name.to_lowercase(), MAX_EDITS.min(name.chars().count() / 2));
        let near = known
            .into_iter()
            .filter(|(_, known)| known.len().abs_diff(name.len()) <= 4 * most)
            .map(|known| (strsim::osa_distance(&name, &known.1.to_lowercase()), known))
            .filter(|(edits, _)| *edits <= most);
        let Some((_, (qualifier, nearest))) = near.min_by_key(|(edits, _)| *edits) else {
            return self;
        };
        let qualifier = qualifier.map_or(String::new(), |qualifier| format!("{qualifier}."));
        self.with_hint(format!("Perhaps you meant the {kind} \"{qualifier}{nearest}\"."))
    }

    /// Gives an error about a name its position in `text`, which is what the client sent.
    pub fn located_in(mut self, text: &str) -> SqlError {
        let origin = self.origin.take_if(|origin| matches!(**origin, Origin::Name(_)));
        if let Some(Origin::Name(name)) = origin.as_deref()
            && text.len() <= MAX_SEARCHED_BYTES
        {
            self.position = self.position.or_else(|| name.position_in(text));
        }
        self
    }
}

impl UnknownName {
    /// The place that was claimed if the name is really there, and otherwise its first place.
    fn position_in(&self, text: &str) -> Option<u32> {
        let mut tokens =
            Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().ok()?;
        tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
        // A statement may have been parsed by itself, so the claim may count from where it begins.
        let places = tokens.split(|it| it.token == Token::SemiColon).flat_map(|statement| {
            let places =
                statement.windows(2 * self.parts.len().max(1) - 1).filter(|it| self.is(it));
            places.map(|it| (it[0].span.start, within(statement[0].span.start, it[0].span.start)))
        });
        let is_claimed = |place| Some(place) == self.claimed;
        let (place, _) =
            places.min_by_key(|&(place, within)| (!is_claimed(place), !is_claimed(within)))?;
        let lines_before = text.split_inclusive('\n').take(place.line as usize - 1);
        let before: usize = lines_before.map(|line| line.chars().count()).sum();
        u32::try_from(before as u64 + place.column).ok()
    }

    fn is(&self, tokens: &[TokenWithSpan]) -> bool {
        tokens.iter().enumerate().all(|(at, it)| match &it.token {
            Token::Word(word) if at % 2 == 0 => {
                self.parts.get(at / 2) == Some(&identifier(&word.to_ident(it.span)))
            }
            other => at % 2 == 1 && *other == Token::Period,
        })
    }
}

/// Where `place` is in a text that begins at `start`.
fn within(start: Location, place: Location) -> Location {
    let column =
        if place.line == start.line { place.column + 1 - start.column } else { place.column };
    Location { line: place.line + 1 - start.line, column }
}
