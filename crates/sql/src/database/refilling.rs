//! Giving a rewritten table back the rows that a salvage has taken from it.
//!
//! `ALTER TABLE` may copy every row into a new stored table. A salvaged copy from before that has
//! its rows only in the old one, which `AS OF` still reads under today's columns. So the rows that
//! are missing are those which the table had just before the rewrite, and lacks just after it.
//!
//! That holds only if the rewriting transaction changed no rows. The table is left alone if it has
//! gained a row by the rewrite, or has lost more than the salvaged copies can account for.

use std::sync::Arc;

use understudy_council::{CatalogView, Past};
use understudy_jobs::backup::show_time;
use understudy_placement::Timestamp;
use understudy_values::{Result, SqlError, SqlState, SqlType, quote_identifier};
use understudy_worker::Reach;

use super::{DATABASE_NAME, Database, Login};
use crate::access::ADMINISTRATOR;
use crate::catalog::{self, Conversion, Table};
use crate::error::failed;

/// The latest rewrites of a table, which some salvaged copy has missed.
#[derive(Default)]
struct Rewrites {
    /// The first time of day that shows each, oldest first.
    times: Vec<i64>,
    /// How many rows those copies have from before them.
    kept_rows: u64,
    /// Whether a row may have gone to another slice.
    moves_rows: bool,
}

impl Database {
    /// Call it once these `copies` have been salvaged. Gives a sentence for each such table.
    pub async fn refill_rewritten(&self, copies: &[Reach]) -> Result<Vec<String>> {
        let whole_until = copies.iter().map(|it| it.whole_until).min().unwrap_or_default();
        let relations = catalog::relations(self.begin_reading().await?.catalog())?;
        let past = self.council().past(whole_until).await.map_err(failed)?;
        let (latest, mut due) = (self.council().latest_catalog(), Vec::new());
        for relation in relations.into_iter().filter(|it| it.table().is_some()) {
            let table = Table::new(relation)?;
            let rewrites = Rewrites::of(&table, &latest, &past, copies)?;
            due.extend((!rewrites.times.is_empty()).then_some((table, rewrites)));
        }
        let mut report = Vec::new();
        // A table's rows may refer to those of another that has yet to get its own back.
        loop {
            let (refilled, mut failures) = (report.len(), Vec::new());
            for (table, rewrites) in std::mem::take(&mut due) {
                let name = name_of(&table).escape_debug().to_string();
                match self.refill(&table, &rewrites).await {
                    Ok(rows) => report.push(format!("{name} has got back {rows} earlier rows.")),
                    Err(error) => {
                        let (message, time) = (&error.message, show_time(rewrites.times[0] - 1));
                        failures.push(format!(
                            "{name} may lack rows that it had before its rewrite: {message}. Read \
                             them FOR SYSTEM_TIME AS OF '{time}'."
                        ));
                        due.push((table, rewrites));
                    }
                }
            }
            if report.len() == refilled {
                return Ok([report, failures].concat());
            }
        }
    }

    /// Gives the number of rows.
    async fn refill(&self, table: &Table, rewrites: &Rewrites) -> Result<u64> {
        let (user, database) = (ADMINISTRATOR.to_owned(), DATABASE_NAME.to_owned());
        let account = self.account(&user).await?;
        let account = account.ok_or_else(|| SqlError::internal("there is no administrator"))?;
        let parameters = vec![("statement_timeout".to_owned(), "0".to_owned())];
        let mut session = self.connect(Login { user, database, parameters }, account).await?;
        let (gains, insertion) = rewrites.statements(table);
        let mut rows = 0;
        for (sql, most) in [(gains, 0), (insertion, rewrites.most_missing())] {
            let statement = session.parse(&sql)?.remove(0);
            let tag = session.run(&statement).await?.drain().await?;
            rows =
                tag.rsplit(' ').next().unwrap_or_default().parse().map_err(SqlError::internal)?;
            if rows > most {
                return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                    .error("other changes leave it in doubt which"));
            }
            session.sync().await?;
        }
        Ok(rows)
    }
}

impl Rewrites {
    fn of(table: &Arc<Table>, latest: &CatalogView, past: &Past, copies: &[Reach]) -> Result<Self> {
        let (key, mut later) = (catalog::relation_key(table.oid), table.clone());
        let mut behind = Vec::from_iter(copies);
        behind.retain(|copy| !copy.tables.contains(&table.shape.id));
        let mut found = Rewrites::default();
        for change in past.superseded.iter().rev().filter(|it| it.key == key) {
            let Some(entry) = change.entry.as_ref().filter(|_| !behind.is_empty()) else { break };
            let earlier = Table::new(catalog::decode(&entry.value)?)?;
            let later = std::mem::replace(&mut later, earlier.clone());
            let (old, new) = (&earlier.definition, &later.definition);
            if old.id == new.id {
                continue;
            }
            let mut conversions =
                Conversion::after(latest, table.oid, Timestamp(change.until.0 - 1))?;
            let afterwards = Conversion::after(latest, table.oid, change.until)?.len();
            conversions.truncate(conversions.len() - afterwards);
            let is_redistributed =
                (&old.distribution, old.spread) != (&new.distribution, new.spread);
            let is_rewrite = is_redistributed
                || !conversions.is_empty()
                || (&old.key, &old.order) != (&new.key, &new.order);
            let Some(time) = past.times.earliest_from(change.until).filter(|_| is_rewrite) else {
                break;
            };
            found.times.insert(0, time);
            let mut converted = conversions.iter().flat_map(|it| &it.outputs);
            found.moves_rows |= is_redistributed
                || later.row_id().is_some_and(|it| later.shape.distribution.contains(&it))
                || converted.any(|(column, _)| new.distribution.contains(&column.id));
            found.kept_rows +=
                behind.iter().filter_map(|it| it.most_rows.get(&old.id)).sum::<u64>();
            behind.retain(|copy| !copy.tables.contains(&old.id));
        }
        Ok(found)
    }

    /// Rows that are placed anew give a slice about as many as before, within many deviations.
    fn most_missing(&self) -> u64 {
        self.kept_rows + if self.moves_rows { 10 * (self.kept_rows + 4).isqrt() } else { 0 }
    }

    /// A query of some row that a rewrite has added, and the `INSERT` of the missing ones.
    fn statements(&self, table: &Table) -> (String, String) {
        let (name, quoted) =
            (name_of(table), |at: usize| quote_identifier(&table.columns[at].name));
        let visible = (0..table.columns.len()).filter(|&at| !table.columns[at].hidden);
        let columns = Vec::from_iter(visible.clone().map(quoted)).join(", ");
        // A `json` cannot be compared, but its text can.
        let with_json_as = |other: &str| {
            let value = |at: usize| match (quoted(at), table.columns[at].sql_type) {
                (name, SqlType::Json) => format!("{name}::{other} AS {name}"),
                (name, it) if it.element() == Some(SqlType::Json) => {
                    format!("{name}::{other}[] AS {name}")
                }
                (name, _) => name.to_string(),
            };
            Vec::from_iter(visible.clone().map(value)).join(", ")
        };
        let same_key = table.shape.key.iter().map(|&at| format!("a.{0} = b.{0}", quoted(at)));
        let same_key = Vec::from_iter(same_key).join(" AND ");
        let without = |a: &str, b: &str| match table.row_id() {
            Some(_) => format!("(({a}) EXCEPT ALL ({b}))"),
            None => format!(
                "(SELECT * FROM ({a}) a WHERE NOT EXISTS (SELECT FROM ({b}) b WHERE {same_key}))"
            ),
        };
        let now = format!("SELECT {} FROM {name}", with_json_as("text"));
        let at = |time| format!("{now} FOR SYSTEM_TIME AS OF '{}'", show_time(time));
        let (mut missing, mut gains) = (format!("{now} WHERE false"), Vec::new());
        for &time in &self.times {
            let (before, after) = (format!("{} UNION ALL {missing}", at(time - 1)), at(time));
            gains.push(without(&after, &before));
            missing = without(&before, &after);
        }
        if table.row_id().is_none() {
            // A client may have used a key again since the salvage.
            missing = without(&missing, &now);
        }
        let rows = format!("SELECT {} FROM {missing} missing", with_json_as("json"));
        (
            format!("SELECT 1 FROM ({}) gains LIMIT 1", gains.join(" UNION ALL ")),
            format!("INSERT INTO {name} ({columns}) OVERRIDING SYSTEM VALUE {rows}"),
        )
    }
}

fn name_of(table: &Table) -> String {
    format!("{}.{}", quote_identifier(&table.schema), quote_identifier(&table.name))
}
