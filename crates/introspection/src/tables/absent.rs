//! The catalogs of things that Understudy does not have, or that no user can define here. Clients
//! ask what there is to show or to dump, and the true answer is no rows.

use understudy_values::SqlType;

use super::Tables;
use crate::Table;

/// A line for each table, with its columns as `name:type`. `scripts/list-postgres-names` writes it.
const ABSENT: &str = include_str!("../../absent.txt");

pub fn tables() -> Tables {
    let with_column = |table: Table<()>, column: &str| {
        let (name, type_name) = column.split_once(':').expect("a column has a type");
        table.null(name, SqlType::from_name(type_name).expect("only known types are listed"))
    };
    let empty = |line: &'static str| {
        let (name, columns) = line.split_once(' ').expect("a table has columns");
        columns.split(' ').fold(Table::absent(name), with_column).finish()
    };
    ABSENT.lines().map(empty).collect()
}
