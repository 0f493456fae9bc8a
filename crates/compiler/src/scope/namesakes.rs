//! Aliases for the tables of a view that only their schemas tell from something else.
//!
//! An altered table is [shown](super::view_text) with its old name as an alias, and an alias has no
//! schema. So a table that shares that name with another schema's table, or with a nearer alias,
//! first gets a name of its own. The binder says which words of the text mean it.

use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan};
use foldhash::{HashMap, HashSet};
use understudy_binder::TableMention;
use understudy_catalog::{Binding, ViewDefinition, is_word};
use understudy_parser::SqlText;
use understudy_syntax::Name;
use understudy_values::{Result, checkpoint};

use super::{Purpose, Scope};

/// By the names of the tables in `FROM`.
pub(super) type Aliases = HashMap<Name, SqlText>;

impl Scope {
    /// Also gives the edits that put the aliases in place of the tables' names outside `FROM`.
    pub(super) fn aliases_for_namesakes(
        &self,
        view: &ViewDefinition,
    ) -> Result<(Aliases, Vec<(Span, SqlText)>)> {
        let read = || view.bindings.iter().filter(|binding| binding.is_read());
        let mut namesakes = HashMap::<_, HashSet<_>>::default();
        for binding in read() {
            namesakes.entry(binding.written.last()).or_default().insert(binding.oid);
        }
        namesakes.retain(|_, tables| tables.len() > 1);
        let tokens = view.query.tokens()?;
        let has_schema = |three: &[TokenWithSpan]| {
            three[0].token == Token::Period && three[2].token == Token::Period
        };
        if namesakes.is_empty() && !tokens.windows(3).any(has_schema) {
            return Ok(Default::default());
        }
        let Some(mentions) = self.table_mentions(view)? else { return Ok(Default::default()) };
        let oids = HashMap::from_iter(read().map(|binding| (&binding.written, binding.oid)));
        let oid = |mention: &TableMention| oids.get(&mention.written).copied();
        // As in `t::text`, a whole row may give its name to a result, so one table can keep it.
        for (name, tables) in &mut namesakes {
            let keeps =
                |it: &&TableMention| it.written.last() == *name && is_cast(&tokens, it.span);
            let kept = mentions.iter().find(keeps).and_then(oid);
            tables.retain(|&table| Some(table) != kept);
        }
        let hidden = mentions.iter().filter(|it| it.passes_an_alias).filter_map(oid);
        let renamed = HashSet::from_iter(namesakes.into_values().flatten().chain(hidden));
        let alias = |it: &Binding| {
            (it.written.clone(), SqlText::default().name(&format!("table {}", it.oid.0)))
        };
        let aliases = Aliases::from_iter(read().filter(|it| renamed.contains(&it.oid)).map(alias));
        let edit = |it: &TableMention| Some((it.span, aliases.get(&it.written)?.clone()));
        let edits = mentions.iter().filter_map(edit).collect();
        Ok((aliases, edits))
    }

    /// In the order of the text, and each once. `None` if the view no longer binds.
    pub(super) fn table_mentions(
        &self,
        view: &ViewDefinition,
    ) -> Result<Option<Vec<TableMention>>> {
        let scope = self.fork().with_purpose(Purpose::Outlining { binds_bodies: false });
        let found = scope
            .in_view(None, view, &[], None, |binder| binder.table_mentions(&*view.query.query()?));
        checkpoint()?;
        let Ok(mut mentions) = found else { return Ok(None) };
        mentions.sort_by_key(|it| it.span.start);
        mentions.dedup_by_key(|it| it.span.start);
        Ok(Some(mentions))
    }
}

fn is_cast(tokens: &[TokenWithSpan], name: Span) -> bool {
    let after = &tokens[tokens.partition_point(|token| token.span.start < name.end)..];
    after.first().is_some_and(|next| next.token == Token::DoubleColon || is_word(next, &["as"]))
}
