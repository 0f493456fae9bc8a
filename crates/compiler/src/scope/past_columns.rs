//! Today's columns, from the rows of a stored table that has since been replaced.
//!
//! Columns are matched by their ids. The rows go through every [`Conversion`] since their time, so
//! each gets the values that it would have today if nobody had changed it. A value that cannot be
//! had is an error only if it is read.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{NullEquality, ScalarValue};
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder, lit};
use understudy_binder::explicit_cast;
use understudy_catalog::{AddedWith, Conversion, PastColumn, Table};
use understudy_functions::{rounded, unknown_value, unpacked};
use understudy_placement::Timestamp;
use understudy_rows::array_of;
use understudy_values::{Context, Result, SqlError, SqlType};

/// A plan, and the column that each of its fields holds.
pub(super) struct PastRows {
    plan: LogicalPlan,
    columns: Vec<PastColumn>,
}

impl PastRows {
    /// The rows at a timestamp, without those that some earlier commits inserted. Since the first
    /// of those there have been only inserts, so the rows are gathered from the periods in between.
    pub fn scan(
        former: &Table,
        name: &str,
        at: Timestamp,
        without: &[Timestamp],
    ) -> Result<PastRows> {
        let scan = |at: Timestamp| {
            // DataFusion takes two scans of one name for the same rows.
            let qualifier = format!("{name}_as_of_{}", at.0);
            LogicalPlanBuilder::scan(qualifier, former.as_of(at).source(), None)
        };
        let key = |rows: &LogicalPlanBuilder| {
            let columns = rows.schema().columns();
            Vec::from_iter(former.shape.key.iter().map(|&at| columns[at].clone()))
        };
        let mut ends = without.iter().map(|it| Timestamp(it.0 - 1)).chain([at]);
        let mut rows = scan(ends.next().unwrap_or(at))?;
        for (&start, end) in without.iter().zip(ends).filter(|(start, end)| *start < end) {
            let (later, earlier) = (scan(end)?, scan(start)?);
            let keys = (key(&later), key(&earlier));
            let inserted = later.join_detailed(
                earlier.build()?,
                JoinType::LeftAnti,
                keys,
                None,
                NullEquality::NullEqualsNull,
            )?;
            rows = rows.union(inserted.build()?)?;
        }
        let columns = former.definition.columns.iter().map(PastColumn::of).collect();
        Ok(PastRows { plan: former.unpack(rows.build()?)?, columns })
    }

    /// `step` tells this conversion from the others that the rows go through.
    pub fn convert(self, conversion: &Conversion, step: usize) -> Result<PastRows> {
        let input = |name: &str| {
            let found = conversion.inputs.iter().find(|(input, _)| input.name == name);
            let (input, added) = found.ok_or_else(|| SqlError::internal("USING lacks an input"))?;
            self.value_of(input, added, conversion.context)
        };
        let mut values = Vec::from_iter(self.plan.schema().columns().into_iter().map(Expr::Column));
        let mut columns = self.columns.clone();
        for (output, using) in &conversion.outputs {
            let value = match using {
                None => self.unknown(output, "its type was changed"),
                Some(using) => {
                    let bound = conversion.bind(output, using)?.transform_up(|part| match &part {
                        Expr::Column(used) => Ok(Transformed::yes(input(&used.name)?)),
                        _ => Ok(Transformed::no(part)),
                    });
                    output.precision.into_iter().fold(bound?.data, rounded)
                }
            };
            if let Some(at) = columns.iter().position(|it| it.id == output.id) {
                (values[at], columns[at]) = (value, output.clone());
            } else {
                values.push(value);
                columns.push(output.clone());
            }
        }
        let name = |(value, column): (Expr, &PastColumn)| {
            value.alias(format!("column {} after conversion {step}", column.id.0))
        };
        let named = values.into_iter().zip(&columns).map(name);
        Ok(PastRows { plan: LogicalPlanBuilder::new(self.plan).project(named)?.build()?, columns })
    }

    /// The rows with the columns of `table`.
    pub fn into_columns_of(self, table: &Table, context: Context) -> Result<LogicalPlan> {
        let value = |column| {
            let added = table.definition.first_value_of(column);
            Ok(self.value_of(&PastColumn::of(column), &added, context)?.alias(&column.name))
        };
        let values = table.definition.columns.iter().map(value).collect::<Result<Vec<_>>>()?;
        Ok(LogicalPlanBuilder::new(self.plan).project(values)?.build()?)
    }

    /// A column that the rows lack has the value that it was `added` with.
    fn value_of(&self, column: &PastColumn, added: &AddedWith, context: Context) -> Result<Expr> {
        let (value, was): (Expr, SqlType) =
            match self.columns.iter().position(|it| it.id == column.id) {
                Some(at) => (self.field(at), self.columns[at].sql_type),
                None => {
                    let AddedWith::Value(value, was) = added else {
                        return Ok(self.unknown(column, "it was added"));
                    };
                    let array = array_of(was.packed().column_type()?, [value])?;
                    (unpacked(lit(ScalarValue::try_from_array(&array, 0)?), *was), *was)
                }
            };
        // The types differ only after a change in format 8, which kept no conversions.
        let value = explicit_cast(value, was, column.sql_type, context)
            .unwrap_or_else(|_| self.unknown(column, "its type was changed"));
        Ok(column.precision.into_iter().fold(value, rounded))
    }

    fn field(&self, at: usize) -> Expr {
        Expr::Column(self.plan.schema().qualified_field(at).into())
    }

    fn unknown(&self, column: &PastColumn, when: &str) -> Expr {
        let what = format!("column \"{}\" as of a time before {when}", column.name);
        unknown_value(&what, self.field(0), column.sql_type)
    }
}
