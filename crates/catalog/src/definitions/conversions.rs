//! What each `ALTER .. TYPE` did to a table's rows, so that `AS OF` can do the same to older ones.

use datafusion::logical_expr::Expr;
use serde::{Deserialize, Serialize};
use understudy_binder::{Binder, NoTables, RelationColumn, RowTable, is_volatile};
use understudy_parser::SqlText;
use understudy_placement::Timestamp;
use understudy_rows::ColumnId;
use understudy_transaction::Transaction;
use understudy_values::{Context, Result, ResultColumn, SqlType};

use super::dated::{Dated, UNCOMMITTED};
use super::{AddedWith, ColumnDefinition, Entries, Oid, Table, relation_key};

/// A read goes through each conversion since its time. Past either limit, the oldest are reduced to
/// the fact that their columns were converted.
const MAX_CONVERSIONS: usize = 32;
const MAX_BYTES: usize = 256 << 10;

/// The changes of type in one statement, which all see the row as it was before.
#[derive(Clone, Serialize, Deserialize)]
pub struct Conversion {
    /// The statement's zone and time.
    pub context: Context,
    /// The table's schema and name at the time.
    pub table: (String, String),
    /// The columns that it read, with what each was added with.
    pub inputs: Vec<(PastColumn, AddedWith)>,
    /// The columns that it set, with their `USING`. There is none if that cannot be repeated.
    pub outputs: Vec<(PastColumn, Option<SqlText>)>,
}

/// A column as it was before or after a conversion.
#[derive(Clone, Serialize, Deserialize)]
pub struct PastColumn {
    pub id: ColumnId,
    pub name: String,
    pub sql_type: SqlType,
    pub precision: Option<u8>,
}

impl PastColumn {
    pub fn of(column: &ColumnDefinition) -> PastColumn {
        let &ColumnDefinition { id, ref name, sql_type, precision, .. } = column;
        PastColumn { id, name: name.clone(), sql_type, precision }
    }
}

impl Conversion {
    /// One that has yet to change any column of `table`.
    pub fn of(table: &Table, context: Context) -> Conversion {
        let table = (table.schema.clone(), table.name.clone());
        Conversion { context, table, inputs: Vec::new(), outputs: Vec::new() }
    }

    /// Notes that `column` takes the value `using`, which was `bound` over the columns of `before`.
    pub fn add(&mut self, before: &Table, column: &ColumnDefinition, using: SqlText, bound: &Expr) {
        let (table, used) = (&before.definition, bound.column_refs());
        let is_input = |it: &&ColumnDefinition| {
            used.iter().any(|used| used.name == it.name)
                || self.inputs.iter().any(|(known, _)| known.id == it.id)
        };
        let inputs = table.columns.iter().filter(is_input);
        self.inputs = inputs.map(|it| (PastColumn::of(it), table.first_value_of(it))).collect();
        let column = PastColumn::of(column);
        let repeats =
            !is_volatile(bound) && self.bind(&column, &using).is_ok_and(|it| it == *bound);
        self.outputs.retain(|(earlier, _)| earlier.id != column.id);
        self.outputs.push((column, repeats.then_some(using)));
    }

    /// Those that were committed after `timestamp`, oldest first.
    pub fn after(catalog: &impl Entries, table: Oid, timestamp: Timestamp) -> Result<Vec<Self>> {
        let all = Dated::of(catalog, &relation_key(table))?.items.into_iter();
        Ok(all.filter(|(_, date)| *date > timestamp).map(|(conversion, _)| conversion).collect())
    }

    /// Adds it to the table's, and forgets those that no readable time is before.
    pub fn store(
        self,
        transaction: &mut Transaction,
        table: Oid,
        horizon: Timestamp,
    ) -> Result<()> {
        let mut all = Dated::<Conversion>::of(transaction.catalog(), &relation_key(table))?;
        all.items.retain(|(_, date)| *date > horizon);
        all.items.push((self, UNCOMMITTED));
        let is_large = |items: &Vec<_>| understudy_host::codec::encode(items).len() > MAX_BYTES;
        while all.items.len() > MAX_CONVERSIONS || is_large(&all.items) {
            if all.items[0].0.forget_how() {
                continue;
            } else if all.items.len() == 1 {
                break;
            }
            let (oldest, _) = all.items.remove(0);
            let next = &mut all.items[0].0;
            next.forget_how();
            let is_other =
                |(it, _): &(PastColumn, _)| next.outputs.iter().all(|at| at.0.id != it.id);
            let others = Vec::from_iter(oldest.outputs.into_iter().filter(is_other));
            next.outputs.extend(others);
        }
        all.store(transaction);
        Ok(())
    }

    /// Gives whether there was anything to forget.
    fn forget_how(&mut self) -> bool {
        self.inputs.clear();
        self.outputs.iter_mut().filter_map(|(_, using)| using.take()).count() > 0
    }

    /// The new value of `column`, from the [`inputs`](Self::inputs) by their names. Only built-in
    /// functions are known here, since any other may have been replaced or dropped.
    pub fn bind(&self, column: &PastColumn, using: &SqlText) -> Result<Expr> {
        let described = |(input, _): &(PastColumn, _)| RelationColumn {
            name: input.name.clone(),
            sql_type: input.sql_type,
            hidden: false,
            precision: input.precision,
        };
        let (columns, (schema, name)) =
            (Vec::from_iter(self.inputs.iter().map(described)), &self.table);
        let tables = [RowTable { schema: Some(schema), ..RowTable::aliased(name, &columns) }];
        let target = ResultColumn { name: column.name.clone(), sql_type: column.sql_type };
        let mut binder = Binder::new(&NoTables, self.context, &[]);
        Ok(binder.expression(&using.expression()?, &tables, Some(&target))?.expr)
    }
}
