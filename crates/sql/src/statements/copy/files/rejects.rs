//! The rows of a file that cannot be loaded, and the table in which they may be kept.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::logical_expr::LogicalPlanBuilder;
use serde::{Deserialize, Serialize};
use understudy_catalog::Table;
use understudy_syntax::{ColumnSpec, Definition, Name, NewTable, Privileges};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use crate::context::StatementContext;
use crate::statements::ddl::{define, fill};
use crate::statements::integrity::{TableChange, enforce_constraints, lock_for_checks};

/// Of a reject's message, and of its data.
const MAX_TEXT_BYTES: usize = 1024;

const COLUMNS: [(&str, SqlType); 6] = [
    ("file", SqlType::Text),
    ("line", SqlType::Int8),
    ("column_name", SqlType::Text),
    ("sqlstate", SqlType::Text),
    ("message", SqlType::Text),
    ("data", SqlType::Text),
];

/// A bad row.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reject {
    pub file: String,
    /// From one. In a Parquet or a binary file it is the number of the row.
    pub line: u64,
    pub column: Option<String>,
    pub error: SqlError,
    /// The row as the file has it.
    pub data: String,
}

impl Reject {
    /// Whether the error is a fault of one row's values, and not of the file or the system.
    pub fn is_for(error: &SqlError) -> bool {
        // A sequence that has run out would fail any row.
        const SEQUENCE_EXHAUSTED: &str = "2200H";
        let code = error.state.code();
        code != SEQUENCE_EXHAUSTED && ["22", "23"].iter().any(|class| code.starts_with(class))
    }

    /// Cuts its texts short, and makes them fit to be stored.
    pub fn clipped(mut self) -> Reject {
        for text in [&mut self.data, &mut self.error.message] {
            *text = text[..text.floor_char_boundary(MAX_TEXT_BYTES)].replace('\0', "\u{fffd}");
        }
        self.error.detail = None;
        self
    }

    /// The error with which it fails a load.
    pub fn into_error(self, table: &str) -> SqlError {
        let Reject { file, line, column, error, .. } = self;
        let column = column.map_or(String::new(), |name| format!(", column {name}"));
        let place = format!("COPY {table}, file \"{file}\", line {line}{column}");
        let detail = error.detail.as_ref().map_or(place.clone(), |it| format!("{place}: {it}"));
        error.with_detail(detail)
    }
}

/// The table of rejects, which is made if there is none. It may have more columns after ours.
pub async fn table_for(context: &mut StatementContext<'_>, name: &Name) -> Result<Arc<Table>> {
    if context.scope().find(name)?.is_none() {
        let columns = COLUMNS.map(|(name, sql_type)| ColumnSpec::new(name.to_owned(), sql_type));
        let new = NewTable { columns: columns.into(), ..NewTable::named(name.clone(), false) };
        Box::pin(define(context, &Definition::CreateTable(new))).await?;
    }
    let scope = context.scope();
    let table = scope.writable_table(name, Privileges::INSERT)?;
    scope.notes.lock().dependencies.declare_private(context.transaction);
    context.may_write("COPY FROM", Some(&table))?;
    let visible = table.columns.iter().filter(|column| !column.hidden);
    if !visible.map(|column| (&*column.name, column.sql_type)).take(COLUMNS.len()).eq(COLUMNS) {
        let wanted = COLUMNS.map(|(name, sql_type)| format!("{name} {sql_type}")).join(", ");
        return Err(SqlState::DATATYPE_MISMATCH
            .error(format!("table \"{}\" cannot hold rejects", table.name))
            .with_detail(format!("Its first columns must be ({wanted}).")));
    }
    Ok(table)
}

/// Inserts the rejects, as any `INSERT` would.
pub async fn keep(
    context: &mut StatementContext<'_>,
    table: Arc<Table>,
    rejects: &[Reject],
) -> Result<()> {
    let texts = |of: fn(&Reject) -> Option<&str>| -> ArrayRef {
        Arc::new(rejects.iter().map(of).collect::<StringViewArray>())
    };
    let columns = [
        texts(|reject| Some(&reject.file)),
        Arc::new(Int64Array::from_iter_values(rejects.iter().map(|reject| reject.line as i64))),
        texts(|reject| reject.column.as_deref()),
        texts(|reject| Some(reject.error.state.code())),
        texts(|reject| Some(&reject.error.message)),
        texts(|reject| Some(&reject.data)),
    ];
    let rows = RecordBatch::try_from_iter(COLUMNS.map(|(name, _)| name).into_iter().zip(columns))?;
    let source = provider_as_source(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?));
    let rows = LogicalPlanBuilder::scan("rejects", source, None)?.build()?;
    lock_for_checks(context, Some(TableChange::loading(table.clone()))).await?;
    fill(context, table.clone(), rows).await?;
    enforce_constraints(context, [TableChange::loading(table)]).await
}
