//! What is known of where a plan's rows are.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::Result;
use datafusion::physical_expr::expressions::CaseExpr;
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_dispatch::{Destination, Skew};
use understudy_operators::{Expression, Output, Plan, Scan};
use understudy_placement::Hashing;
use understudy_rows::{TableShape, Test, Value};

use super::rebuild;
use crate::planning::lineage::{Join, as_column, origin};

/// A subplan that has been distributed, and where its rows are.
#[derive(Clone)]
pub(super) struct Placed {
    pub plan: Plan,
    pub place: Place,
    /// On workers: about how many rows the unfinished fragment takes in.
    pub rows: f64,
}

#[derive(Clone)]
pub(super) enum Place {
    Gateway,
    /// Each row is in exactly one task: with a key, the task that owns the bucket of its values.
    Workers(Option<Key>),
}

/// The values whose storage hash placed each row.
#[derive(Clone)]
pub(super) struct Key {
    /// In the order in which they were hashed.
    pub parts: Vec<KeyPart>,
    /// Equal values meet only if they were hashed in the same way.
    pub hashing: Hashing,
}

#[derive(Clone, Default)]
pub(super) struct KeyPart {
    /// The columns that hold this value.
    pub columns: Vec<usize>,
    /// Those that hold either it or null, as on the padded side of an outer join.
    pub or_null: Vec<usize>,
    /// The value, if it is the same for all rows. Then no column need hold it.
    pub constant: Option<Value>,
}

impl Placed {
    pub fn at_gateway(plan: Plan) -> Placed {
        Placed { plan, place: Place::Gateway, rows: 0.0 }
    }

    pub fn is_on_workers(&self) -> bool {
        matches!(self.place, Place::Workers(_))
    }

    pub fn key(&self) -> Option<&Key> {
        match &self.place {
            Place::Workers(key) => key.as_ref(),
            Place::Gateway => None,
        }
    }

    /// Whether rows that agree on these expressions are sure to be in one place.
    pub fn keeps_together(&self, expressions: &[Expression]) -> bool {
        let columns: Vec<_> =
            expressions.iter().filter_map(|expression| as_column(expression, &self.plan)).collect();
        let is_fixed = |part: &KeyPart| {
            part.constant.is_some() || part.columns.iter().any(|held| columns.contains(held))
        };
        !self.is_on_workers() || self.key().is_some_and(|key| key.parts.iter().all(is_fixed))
    }

    /// Whether each row, written as these outputs say, is sure to go to a slice of the task that
    /// has it. A null would go to the slice of null, unless its column refuses it.
    pub fn writes_in_place(&self, table: &TableShape, outputs: &[Output]) -> bool {
        let is_alike = |key: &&Key| {
            key.hashing == Hashing::of(table) && key.parts.len() == table.distribution.len()
        };
        let Some(Key { parts, .. }) = self.key().filter(is_alike) else {
            return false;
        };
        outputs.iter().all(|output| {
            parts.iter().zip(&table.distribution).all(|(part, &position)| {
                output.column_for(table, position).is_some_and(|column| {
                    part.columns.contains(&column)
                        || (part.or_null.contains(&column) && table.is_never_null(position))
                })
            })
        })
    }

    /// Runs `node` over these rows, where they are.
    pub fn under(self, node: &Plan) -> Result<Placed> {
        let place = match self.place {
            Place::Gateway => Place::Gateway,
            Place::Workers(key) => Place::Workers(key.map(|key| key.through(node, 0))),
        };
        Ok(Placed { plan: rebuild(node, vec![self.plan])?, place, rows: self.rows })
    }
}

impl KeyPart {
    /// Whether every row that can match by this key column of a join has the value there.
    pub fn is_joined_by(&self, column: usize, join: &Join) -> bool {
        self.columns.contains(&column) || (join.nulls_differ && self.or_null.contains(&column))
    }

    /// As the key of a `MERGE`'s row is: the source's if it is inserted, and otherwise the table's.
    fn is_given_or_null_by(&self, expression: &Expression, input: &Plan) -> bool {
        let Some(case) = expression.downcast_ref::<CaseExpr>() else {
            let is_held = |column| self.columns.contains(&column) || self.or_null.contains(&column);
            return as_column(expression, input).is_some_and(is_held);
        };
        let mut results =
            case.when_then_expr().iter().map(|(_, then)| then).chain(case.else_expr());
        results.all(|result| self.is_given_or_null_by(result, input))
    }
}

impl Key {
    pub fn stored(scan: &Scan) -> Option<Key> {
        let part = |&position: &usize| {
            let constant =
                scan.filter.conditions.iter().find_map(|condition| match &condition.test {
                    Test::OneOf(values)
                        if condition.column == scan.table.columns[position].id
                            && values.len() == 1 =>
                    {
                        values.first().cloned()
                    }
                    _ => None,
                });
            let columns =
                (0..scan.projection.len()).filter(|&column| scan.projection[column] == position);
            KeyPart { columns: columns.collect(), constant, or_null: Vec::new() }
        };
        let parts = scan.table.distribution.iter().map(part).collect();
        Some(Key { parts, hashing: Hashing::of(&scan.table) }).filter(|key| !key.parts.is_empty())
    }

    pub fn shuffled(keys: &[Expression], hashing: Hashing, input: &Plan) -> Key {
        let part = |key| KeyPart {
            columns: as_column(key, input).into_iter().collect(),
            ..KeyPart::default()
        };
        Key { parts: keys.iter().map(part).collect(), hashing }
    }

    /// What is left of a shuffle's key if some of its rows are not sent by their hash.
    pub fn despite(mut self, skew: &Skew) -> Option<Key> {
        if skew.nulls_go == Destination::Anywhere {
            self.parts.iter_mut().for_each(|part| part.or_null.append(&mut part.columns));
        }
        skew.popular.is_empty().then_some(self)
    }

    /// This key of one of `node`'s inputs, in terms of `node`'s own columns.
    pub fn through(&self, node: &Plan, input: usize) -> Key {
        let origins: Vec<_> =
            (0..node.schema().fields().len()).map(|column| origin(node, column)).collect();
        let carry = |part: &KeyPart| {
            let holds = |column: &usize| {
                origins[*column]
                    .is_some_and(|(from, held)| from == input && part.columns.contains(&held))
            };
            let holds_or_null = |column: &usize| match node.downcast_ref::<ProjectionExec>() {
                Some(projection) => {
                    part.is_given_or_null_by(&projection.expr()[*column].expr, projection.input())
                }
                None => origins[*column]
                    .is_some_and(|(from, held)| from == input && part.or_null.contains(&held)),
            };
            KeyPart {
                columns: (0..origins.len()).filter(holds).collect(),
                or_null: (0..origins.len())
                    .filter(|_| !part.or_null.is_empty())
                    .filter(holds_or_null)
                    .collect(),
                constant: part.constant.clone(),
            }
        };
        Key { parts: self.parts.iter().map(carry).collect(), hashing: self.hashing }
    }
}

/// Whether the storage hash takes this expression's values, and tells them apart.
pub(super) fn is_hashable(expression: &Expression, input: &Plan) -> bool {
    use DataType::*;
    let hashable = |data_type| {
        matches!(
            data_type,
            Boolean
                | Int16
                | Int32
                | Int64
                | Float32
                | Float64
                | Decimal128(..)
                | Utf8
                | Utf8View
                | Binary
                | BinaryView
                | Date32
                | Time64(TimeUnit::Microsecond)
                | Timestamp(TimeUnit::Microsecond, _)
        )
    };
    let volatile = datafusion::physical_expr_common::physical_expr::is_volatile(expression);
    !volatile && expression.data_type(&input.schema()).is_ok_and(hashable)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::physical_plan::empty::EmptyExec;
    use understudy_rows::{Column, ColumnId, ColumnType, TableId};
    use understudy_transaction::BulkAction;

    use super::*;

    /// A lost task is undone on its own slices alone, so it must have written to no others.
    #[test]
    fn a_padded_column_is_written_in_place_only_if_its_table_refuses_nulls() {
        let column =
            |id, column_type| Column { id: ColumnId(id), column_type, missing: Value::Null };
        let with_key = TableShape {
            id: TableId(1),
            columns: vec![column(0, ColumnType::Int32), column(1, ColumnType::Bytes)],
            key: vec![0],
            distribution: vec![0],
            spread: None,
            order: vec![0],
            as_of: None,
        };
        let with_row_id = TableShape { key: vec![0, 1], ..with_key.clone() };
        let writes_in_place = |part: &KeyPart, table: &TableShape| {
            let key = Key { parts: vec![part.clone()], hashing: Hashing::of(table) };
            let plan = Arc::new(EmptyExec::new(table.schema()));
            let output = Output { action: BulkAction::Insert, columns: vec![0, 1], when: None };
            Placed { plan, place: Place::Workers(Some(key)), rows: 1.0 }
                .writes_in_place(table, &[output])
        };
        let intact = KeyPart { columns: vec![0], ..KeyPart::default() };
        let padded = KeyPart { or_null: vec![0], ..KeyPart::default() };
        assert!(writes_in_place(&intact, &with_row_id));
        assert!(writes_in_place(&padded, &with_key));
        assert!(!writes_in_place(&padded, &with_row_id));
    }
}
