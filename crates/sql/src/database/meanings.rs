//! Definitions that still work, and may mean something else than in the release that made them.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use understudy_binder::may_group_by_constant;
use understudy_catalog::access::{Actor, all_roles};
use understudy_catalog::{ForeignKey, Index, IndexKey, Relation, TableDefinition, is_word};
use understudy_compiler::scope::Scope;
use understudy_formats::Format;
use understudy_parser::SqlText;
use understudy_transaction::Catalog;
use understudy_values::{Result, SqlType, TimeZone};

/// Whether a text's tokens, from some place on, begin with what a change concerns.
type Test = fn(&[TokenWithSpan]) -> bool;

/// Each with the format that brought it, and what holds since.
const CHANGES: [(Format, Test, &str); 3] = [
    (Format(8), is_ilike, "ILIKE folds case as lower does"),
    (Format(9), is_moved_zone, "a zone's abbreviation follows its changes as in PostgreSQL"),
    (Format(9), is_empty_path, "#>> '{}' keeps the space before a json scalar"),
];

fn is_ilike(tokens: &[TokenWithSpan]) -> bool {
    is_word(&tokens[0], &["ilike"]) || tokens[0].to_string().ends_with("~~*")
}

fn is_moved_zone(tokens: &[TokenWithSpan]) -> bool {
    matches!(&tokens[0].token, Token::SingleQuotedString(name)
        if TimeZone::named(name).is_ok_and(|zone| zone.place() != zone))
}

fn is_empty_path(tokens: &[TokenWithSpan]) -> bool {
    matches!(tokens, [arrow, path, ..]
        if arrow.token == Token::HashLongArrow && path.to_string() == "'{}'")
}

/// A text that does not parse is reported when it is bound.
fn groups_by_constant(text: &SqlText, parameters: &[&str]) -> bool {
    text.query().is_ok_and(|query| may_group_by_constant(&query, parameters))
}

/// The warnings for a relation that was defined under the `rules` of that format's release.
pub fn changed_meanings(scope: &Scope, relation: &Relation, rules: Format) -> Result<Vec<String>> {
    let mut texts: Vec<&SqlText> = Vec::from_iter(relation.view().map(|view| &view.query));
    texts.extend(relation.function().map(|function| &function.body));
    let mut reasons = Vec::new();
    let parameters = relation.function().into_iter().flat_map(|function| &function.parameters);
    let parameters = Vec::from_iter(parameters.map(|(name, _)| name.as_str()));
    if rules < Format(9) && texts.iter().any(|text| groups_by_constant(text, &parameters)) {
        reasons.push("a constant in a grouping set makes no other constant null".to_owned());
    }
    if let Some(table) = relation.table() {
        texts.extend(table.columns.iter().filter_map(|column| column.default.as_ref()));
        texts.extend(table.checks.iter().map(|check| &check.condition));
        for Index { keys, predicate, .. } in &table.indexes {
            texts.extend(keys.iter().filter_map(IndexKey::expression).chain(predicate));
        }
        for ForeignKey { name, .. } in
            padded_keys(scope, table)?.iter().filter(|_| rules < Format(8))
        {
            reasons.push(format!("its foreign key \"{name}\" compares char(n) as PostgreSQL does"));
        }
    }
    let tokens = Vec::from_iter(texts.iter().filter_map(|text| text.tokens().ok()).flatten());
    for (since, test, reason) in CHANGES {
        if rules < since && (0..tokens.len()).any(|at| test(&tokens[at..])) {
            reasons.push(reason.to_owned());
        }
    }
    let old_view = relation.view().filter(|_| rules < Format(8));
    if old_view.map_or(Ok(false), |view| scope.needs_schemas_of_columns(view))? {
        reasons.push("a column that is written with its schema is that schema's".to_owned());
    }
    Ok(reasons.iter().map(|reason| format!("may have changed its meaning: now {reason}")).collect())
}

/// Before format 9 there was no `SET ROLE`, so a superuser's role gave its members less.
pub fn new_superusers(catalog: &Catalog) -> Result<Vec<String>> {
    let mut warnings = Vec::new();
    for role in all_roles(catalog)? {
        if !role.is_superuser && Actor::of(catalog, &role.id)?.reaches_superuser {
            warnings.push(format!("role {} can now become a superuser by SET ROLE", role.id.name));
        }
    }
    Ok(warnings)
}

/// The foreign keys between a `char(n)` and another type.
pub fn padded_keys<'t>(scope: &Scope, table: &'t TableDefinition) -> Result<Vec<&'t ForeignKey>> {
    let is_padded = |table: &TableDefinition, id| {
        matches!(table.columns[table.position_of(id)].sql_type, SqlType::Char(_))
    };
    let mut found = Vec::new();
    for key in &table.foreign_keys {
        let parent = &scope.table_of(key.parent)?.definition;
        let mut pairs = key.columns.iter().zip(&key.referenced);
        if pairs.any(|(&own, &other)| is_padded(table, own) != is_padded(parent, other)) {
            found.push(key);
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_change_of_format_9_is_found_and_its_neighbours_are_not() {
        for (text, is_changed) in [
            ("date_trunc('day', at, 'MSK')", true),
            ("at AT TIME ZONE 'msk'", true),
            ("date_trunc('day', at, 'Europe/Moscow') AT TIME ZONE 'UTC'", false),
            ("j #>> '{}'", true),
            ("j #>> '{a}'", false),
        ] {
            let tokens = SqlText::of(text).tokens().unwrap();
            let is_found = |at| CHANGES.iter().any(|(_, test, _)| test(&tokens[at..]));
            assert_eq!((0..tokens.len()).any(is_found), is_changed, "{text}");
        }
    }
}
