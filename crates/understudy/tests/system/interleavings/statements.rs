//! The statements of the random transactions, and how those are drawn.

use rand::Rng;
use rand::seq::IndexedRandom;

/// All have the columns `k` and `v`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Stock,
    Report,
    /// Its keys refer to those of `Report`.
    Notes,
    /// A materialized view of all of `Stock`.
    Counted,
}

pub const TABLES: [Table; 4] = [Table::Stock, Table::Report, Table::Notes, Table::Counted];

pub const SCHEMA: &str = "
    CREATE TABLE stock (k int PRIMARY KEY, v int); CREATE TABLE report (k int PRIMARY KEY, v int);
    CREATE TABLE notes (k int PRIMARY KEY REFERENCES report, v int);
    CREATE MATERIALIZED VIEW counted AS SELECT * FROM stock";

/// Each returns the rows that it has read or changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    Read(Table),
    LockRow(Table, i32),
    LockTable(Table),
    Upsert(Table, i32, i32),
    Delete(Table, i32),
    Truncate(Table),
    /// Upserts all the rows of the second table into the first.
    Fill(Table, Table),
    /// Inserts one row in bulk.
    Load(Table, i32, i32),
    Refresh,
    Savepoint,
    RollBack,
    Export,
}

impl Statement {
    pub fn sql(self) -> String {
        const UPSERT: &str = "ON CONFLICT (k) DO UPDATE SET v = excluded.v RETURNING *";
        match self {
            Self::Read(table) => format!("SELECT * FROM {table:?}"),
            Self::LockRow(table, k) => format!("SELECT * FROM {table:?} WHERE k = {k} FOR UPDATE"),
            Self::LockTable(table) => format!("LOCK TABLE {table:?} IN SHARE MODE"),
            Self::Upsert(table, k, v) => {
                format!("INSERT INTO {table:?} VALUES ({k}, {v}) {UPSERT}")
            }
            Self::Delete(table, k) => format!("DELETE FROM {table:?} WHERE k = {k} RETURNING *"),
            Self::Truncate(table) => format!("TRUNCATE {table:?} CASCADE"),
            Self::Fill(to, from) => format!("INSERT INTO {to:?} SELECT * FROM {from:?} {UPSERT}"),
            Self::Load(table, k, v) => {
                format!("INSERT INTO {table:?} SELECT generate_series({k}, {k}), {v}")
            }
            Self::Refresh => "REFRESH MATERIALIZED VIEW counted".to_owned(),
            Self::Savepoint => "SAVEPOINT s".to_owned(),
            Self::RollBack => "ROLLBACK TO s".to_owned(),
            Self::Export => "SELECT pg_export_snapshot()".to_owned(),
        }
    }

    pub fn reads(self) -> Option<Table> {
        match self {
            Self::Read(table) | Self::Fill(_, table) => Some(table),
            _ => None,
        }
    }
}

/// Most read one table and write the other, so that two of them often make a cycle.
pub fn draw_transaction(dice: &mut impl Rng) -> Vec<Statement> {
    use Statement::*;
    use Table::*;
    let (source, target) = *[(Stock, Report), (Report, Stock)].choose(dice).unwrap();
    if dice.random_bool(0.4) {
        let upsert = Upsert(target, dice.random_range(1..=3), dice.random_range(10..100));
        let rivals = [[Read(source), upsert], [Truncate(target), Fill(target, source)]];
        return rivals.choose(dice).unwrap().to_vec();
    }
    let mut statements = Vec::from_iter(dice.random_bool(0.3).then_some(Read(Notes)));
    for _ in 0..dice.random_range(1..=3) {
        let (k, v) = (dice.random_range(1..=3), dice.random_range(100..1_000_000));
        let either = *[source, target].choose(dice).unwrap();
        let phrases: [&[Statement]; 15] = [
            &[Read(either)],
            &[Read(Notes)],
            &[Read(source), Upsert(target, k, v)],
            &[Read(Counted), Upsert(target, k, v)],
            &[LockRow(source, k), Upsert(target, k, v)],
            &[LockTable(either)],
            &[Delete(either, k)],
            &[Upsert(Notes, k, v)],
            &[Fill(target, source)],
            &[Truncate(target), Fill(target, source)],
            &[Refresh],
            &[Refresh, Fill(target, Counted)],
            &[Truncate(Report), Refresh, Fill(Report, Counted)],
            &[Savepoint, Load(source, k, v), Refresh, RollBack, Upsert(target, k, v)],
            &[Export],
        ];
        statements.extend(*phrases.choose(dice).unwrap());
    }
    statements.extend(dice.random_bool(0.25).then_some(Refresh));
    statements
}
