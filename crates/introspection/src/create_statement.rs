//! `SHOW CREATE`: the statements that would make a table or a view again, without its rows, its
//! comments or its privileges.

use understudy_values::{SqlType, quote_identifier};

use crate::functions::constraint_text;
use crate::{Column, Inventory, Kind, Oid, Sequence};

impl Inventory {
    /// `None` unless the oid is that of a table or a view, materialized or not.
    pub(crate) fn create_statement(&self, oid: Oid) -> Option<String> {
        let class = &*self.class(oid)?;
        let (temporary, name) = match class.is_temporary() {
            true => ("TEMPORARY ", quote_identifier(&class.name)),
            false => ("", class.full_name()),
        };
        let layout = class.layout.as_ref().map_or(String::new(), |it| format!(" {}", it.clauses));
        let first = match &class.kind {
            Kind::Table => {
                let columns = (1..).zip(&class.columns).map(|(n, it)| self.column_text(oid, n, it));
                let constraints = class.constraints.iter().filter_map(|constraint| {
                    let rule = constraint_text(self, class, constraint, true)?;
                    Some(format!("CONSTRAINT {} {rule}", quote_identifier(&constraint.name)))
                });
                let elements = Vec::from_iter(columns.chain(constraints)).join(",\n    ");
                format!("CREATE {temporary}TABLE {name} (\n    {elements}\n){layout};")
            }
            Kind::MaterializedView { query, is_incremental: true, .. } => {
                format!("CREATE MATERIALIZED VIEW {name} WITH (incremental) AS\n{query};")
            }
            Kind::MaterializedView { query, .. } => {
                format!("CREATE MATERIALIZED VIEW {name}{layout} AS\n{query};")
            }
            Kind::View { options, query, .. } if options.is_empty() => {
                format!("CREATE {temporary}VIEW {name} AS\n{query};")
            }
            Kind::View { options, query, .. } => {
                format!("CREATE {temporary}VIEW {name} WITH ({}) AS\n{query};", options.join(", "))
            }
            Kind::SystemView | Kind::Index { .. } | Kind::Sequence(_) => return None,
        };
        let mut indexes = self.indexes_of(oid);
        indexes.retain(|index| !class.constraint_oids.contains(&index.oid));
        indexes.sort_by(|one, other| one.name.cmp(&other.name));
        let indexes = indexes.iter().map(|index| format!("\n{};", index.index_definition(&name)));
        Some(first + &String::from_iter(indexes))
    }

    fn column_text(&self, table: Oid, number: usize, column: &Column) -> String {
        let name = quote_identifier(&column.name);
        let sql_type = match (column.sql_type.to_string(), column.precision) {
            (plain, Some(precision)) => plain.replacen(' ', &format!("({precision}) "), 1),
            (plain, None) => plain,
        };
        let options = self.sequence_of(table, number).and_then(|it| it.sequence()).map(options_of);
        if let Some(is_always) = column.is_always_generated {
            let when = if is_always { "ALWAYS" } else { "BY DEFAULT" };
            let options = options.unwrap_or_default();
            return format!("{name} {sql_type} GENERATED {when} AS IDENTITY{options}");
        }
        let is_serial = column.not_null
            && options.as_deref() == Some("")
            && column.default.as_ref().is_some_and(|default| default.starts_with("nextval("));
        match column.sql_type {
            SqlType::Int2 if is_serial => format!("{name} smallserial"),
            SqlType::Int4 if is_serial => format!("{name} serial"),
            SqlType::Int8 if is_serial => format!("{name} bigserial"),
            _ => {
                let default = column.default.iter().map(|it| format!(" DEFAULT {it}"));
                let not_null = if column.not_null { " NOT NULL" } else { "" };
                format!("{name} {sql_type}{}{not_null}", String::from_iter(default))
            }
        }
    }
}

/// A sequence's options in parentheses, or nothing if they are all the defaults.
fn options_of(sequence: Sequence) -> String {
    let Sequence { sql_type, start, increment, least, greatest, cycles, .. } = sequence;
    let limit = i64::MAX >> (64 - 8 * i32::from(sql_type.size()));
    if (start, increment, least, greatest, cycles) == (1, 1, 1, limit, false) {
        return String::new();
    }
    let cycle = if cycles { " CYCLE" } else { "" };
    format!(
        " (START WITH {start} INCREMENT BY {increment} MINVALUE {least} MAXVALUE {greatest}{cycle})"
    )
}
