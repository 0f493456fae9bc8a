//! The text of a policy's condition, after its table or the table's columns have been renamed.

use datafusion::sql::sqlparser::tokenizer::{Span, Token, TokenWithSpan};
use understudy_catalog::{Relation, ViewDefinition, is_word, rename_columns};
use understudy_parser::SqlText;
use understudy_values::{Result, identifier};

use super::Scope;
use super::policies::parts_of;
use super::stored_sql::full_name;

/// Stands for the table's whole row while the other names are changed.
const WHOLE_ROW: &str = "the whole row of a policy";

impl Scope {
    /// A condition that would define the same policy of `table` in this session.
    pub(super) fn condition_text(
        &self,
        table: &Relation,
        view: &ViewDefinition,
    ) -> Result<SqlText> {
        let (own, _) = parts_of(view)?;
        if own.written == [&*table.schema, &table.name] && own.columns == table.column_names() {
            return self.with_present_columns(table, view);
        }
        let marked = ViewDefinition { query: self.with_whole_rows_marked(view)?, ..view.clone() };
        let condition = self.with_present_columns(table, &marked)?;
        // The row has the table's present columns, so it must be the table's own, and no alias's.
        let tokens = condition.tokens()?;
        let mut is_taken = tokens.iter().any(|token| is_name(token, &table.name));
        for binding in &view.bindings {
            let columns = self.peek_relation(binding.oid)?.map(|it| it.column_names());
            is_taken |= columns.iter().flatten().any(|(_, name)| *name == table.name);
        }
        let row = |at: usize| match (is_taken, tokens.get(at + 1).map(|next| &next.token)) {
            (false, _) => SqlText::default().name(&table.name),
            (true, Some(Token::Period)) => full_name(table),
            (true, _) => full_name(table).syntax(".*"),
        };
        let marks = (0..tokens.len()).filter(|&at| is_name(&tokens[at], WHOLE_ROW));
        condition.replace(marks.map(|at| (tokens[at].span, row(at))).collect())
    }

    fn with_whole_rows_marked(&self, view: &ViewDefinition) -> Result<SqlText> {
        let ((own, _), tokens) = (parts_of(view)?, view.query.tokens()?);
        let mut edits = Vec::new();
        for mention in self.table_mentions(view)?.unwrap_or_default() {
            let after = tokens.partition_point(|token| token.span.start < mention.span.end);
            let is_of_column = matches!(&tokens[after..], [period, next, ..]
                if period.token == Token::Period && next.token != Token::Mul);
            if mention.written == own.written && !is_of_column {
                edits.push((mention.span, SqlText::default().name(WHOLE_ROW)));
            }
        }
        view.query.replace(edits)
    }

    fn with_present_columns(&self, table: &Relation, view: &ViewDefinition) -> Result<SqlText> {
        let (query, (own, _)) = (self.view_text(view)?, parts_of(view)?);
        let tokens = query.tokens()?;
        let is_where = |it: &Token| matches!(it, Token::Word(word) if word.to_string() == "WHERE");
        let first = tokens.iter().position(|it| is_where(&it.token)).map_or(0, |at| at + 1);
        let before = Span::new(tokens[0].span.start, tokens[first].span.start);
        let condition = query.replace(vec![(before, SqlText::default())])?;
        let is_mentioned = |name: &str| tokens[first..].iter().any(|token| is_name(token, name));
        let (present, old_name) = (table.column_names(), &own.written[1]);
        let mentioned = own.columns.iter().filter(|(_, old)| is_mentioned(old));
        let names = Vec::from_iter(
            mentioned
                .filter_map(|(id, old)| Some((old, &present.iter().find(|it| it.0 == *id)?.1))),
        );
        if names.iter().all(|(old, new)| old == new)
            && (own.written == [&*table.schema, &table.name] || !is_mentioned(old_name))
        {
            return Ok(condition);
        } else if !tokens[first..].iter().any(|it| is_word(it, &["select", "table", "values"])) {
            let new_name = |old: &str| names.iter().find(|it| it.0 == old).map(|it| &**it.1);
            return rename_columns(&condition, new_name);
        }
        // A name in a subquery may be another table's, so the row is given its old names instead.
        let column = |(old, new): (&String, &String)| {
            SqlText::default().name(&table.name).syntax(".").name(new).syntax(" AS ").name(old)
        };
        let row = SqlText::of("EXISTS (SELECT 1 FROM (SELECT ").list(names.into_iter().map(column));
        Ok(row.syntax(") AS ").name(old_name).syntax(" WHERE ").text(&condition).syntax(")"))
    }
}

fn is_name(token: &TokenWithSpan, name: &str) -> bool {
    matches!(&token.token, Token::Word(word) if identifier(&word.to_ident(token.span)) == name)
}
