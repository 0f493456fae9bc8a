//! The variables of one call, and how its pieces of SQL get their values.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion_common::ScalarValue;
use understudy_parser::{Variables, missing_field, unassigned_record, whole_record};
use understudy_values::{Result, ResultColumn, SqlError, SqlState, SqlType};

use crate::host::{Datum, Declared, Host};
use crate::program::{Piece, Program, Slot, Target};

pub type Fields = Arc<[(String, Declared)]>;

#[derive(Clone)]
pub enum Value {
    Scalar(Declared, Datum),
    /// A `record` takes the fields of whatever it is given. A table's row keeps its own.
    Record {
        is_of_table: bool,
        fields: Fields,
        values: Vec<Datum>,
    },
}

impl Value {
    pub fn of(datum: Datum) -> Value {
        Value::Scalar(datum.sql_type.into(), datum)
    }

    pub fn null(declared: Declared) -> Value {
        Value::Scalar(declared, Datum::null(declared.sql_type.unconstrained()))
    }

    /// One of nulls.
    pub fn record(is_of_table: bool, fields: Fields) -> Value {
        let values = fields.iter().map(|it| Datum::null(it.1.sql_type.unconstrained())).collect();
        Value::Record { is_of_table, fields, values }
    }

    fn fields(&self) -> Option<&Fields> {
        if let Value::Record { fields, .. } = self { Some(fields) } else { None }
    }
}

pub fn fields_of(columns: &[ResultColumn]) -> Fields {
    columns.iter().map(|column| (column.name.clone(), column.sql_type.into())).collect()
}

pub fn row_of(fields: &Fields, batch: &RecordBatch, row: usize) -> Result<Vec<Datum>> {
    let datum = |(column, (_, declared)): (&arrow::array::ArrayRef, &(String, Declared))| {
        let value = ScalarValue::try_from_array(column, row)?.compacted();
        Ok(Datum { value, sql_type: declared.sql_type })
    };
    batch.columns().iter().zip(fields.iter()).map(datum).collect()
}

/// A variable, and for a record which of its fields.
pub type Source = (Slot, Option<usize>);

/// A piece that has been parsed for the fields that its records then had.
pub struct Prepared<S> {
    pub statement: S,
    fields: Vec<Option<Fields>>,
    /// One for each of its parameters.
    pub sources: Vec<Source>,
}

pub struct Frame<'p> {
    program: &'p Program,
    pub values: Vec<Value>,
}

impl<'p> Frame<'p> {
    pub fn new(program: &'p Program, arguments: Vec<Datum>) -> Frame<'p> {
        let parameters = program.parameters.iter().zip(arguments);
        let parameters = parameters.map(|(&sql_type, datum)| Value::Scalar(sql_type.into(), datum));
        let mut values = Vec::from_iter(parameters.chain([Value::of(Datum::boolean(false))]));
        values.resize(program.variables.len(), Value::null(SqlType::Text.into()));
        Frame { program, values }
    }

    pub fn set_found(&mut self, is_found: bool) {
        self.values[self.program.parameters.len()] = Value::of(Datum::boolean(is_found));
    }

    fn fields_in<'f>(&'f self, piece: &'f Piece) -> impl Iterator<Item = Option<&'f Fields>> {
        piece.names.iter().map(|&(_, slot)| self.values[slot].fields())
    }

    /// Parses the piece, unless it has been for records like the present ones.
    pub fn prepare<'k, H: Host>(
        &self,
        host: &mut H,
        piece: &Piece,
        kept: &'k mut Option<Prepared<H::Statement>>,
    ) -> Result<&'k mut Prepared<H::Statement>> {
        kept.take_if(|it| !self.fields_in(piece).eq(it.fields.iter().map(Option::as_ref)));
        if let Some(kept) = kept {
            return Ok(kept);
        }
        let (mut names, mut records, mut offered) = (Vec::new(), Vec::new(), Vec::new());
        for (spelling, slot) in &piece.names {
            if self.values[*slot].fields().is_some() {
                // An inner record hides it.
                if records.iter().any(|&at| names[at] == *spelling) {
                    continue;
                }
                records.push(names.len());
            }
            names.push(spelling.clone());
            offered.push((*slot, None));
            for (at, (field, _)) in
                self.values[*slot].fields().iter().flat_map(|it| it.iter()).enumerate()
            {
                names.push([&spelling[..], std::slice::from_ref(field)].concat());
                offered.push((*slot, Some(at)));
            }
        }
        let mut variables =
            Variables::new(names, records, piece.numbered.len(), self.program.prefers_columns);
        let Ok([mut statement]) = <[_; 1]>::try_from(host.parse(&piece.text, &mut variables)?)
        else {
            return Err(SqlError::internal("a piece of a body is not one statement"));
        };
        variables.check_records()?;
        if let Some(rows) = piece.rows_read {
            host.limit(&mut statement, rows);
        }
        let numbered = piece.numbered.iter().map(|&slot| (slot, None));
        let sources = numbered.chain(variables.used().iter().map(|&at| offered[at])).collect();
        let fields = self.fields_in(piece).map(Option::<&Fields>::cloned).collect();
        Ok(kept.insert(Prepared { statement, fields, sources }))
    }

    pub fn read(&self, host: &impl Host, sources: &[Source]) -> Result<Vec<Datum>> {
        let read = |&(slot, field): &Source| match (&self.values[slot], field) {
            (Value::Scalar(_, datum), _) => Ok(datum.clone()),
            // A field is converted only if it is used.
            (Value::Record { values, .. }, Some(at)) => {
                host.convert(values[at].clone(), values[at].sql_type.unconstrained().into())
            }
            (Value::Record { .. }, None) => Err(whole_record(&self.program.variables[slot].name)),
        };
        sources.iter().map(read).collect()
    }

    pub fn assign(&mut self, host: &impl Host, target: &Target, datum: Datum) -> Result<()> {
        let name = &self.program.variables[target.slot].name;
        let field = match (self.values[target.slot].fields(), &target.field) {
            (_, None) => None,
            (Some(fields), _) if fields.is_empty() => return Err(unassigned_record(name)),
            (fields, Some(field)) => {
                let found = fields.and_then(|it| it.iter().position(|(own, _)| own == field));
                Some(found.ok_or_else(|| missing_field(name, field))?)
            }
        };
        self.write(host, (target.slot, field), datum)
    }

    pub fn write(&mut self, host: &impl Host, (slot, field): Source, datum: Datum) -> Result<()> {
        let variable = &self.program.variables[slot];
        if variable.is_not_null && datum.value.is_null() && field.is_none() {
            return Err(SqlState::NULL_VALUE_NOT_ALLOWED.error(format!(
                "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                variable.name
            )));
        }
        match (&mut self.values[slot], field) {
            (Value::Scalar(declared, old), _) => *old = host.convert(datum, *declared)?,
            (Value::Record { fields, values, .. }, Some(at)) => {
                values[at] = host.convert(datum, fields[at].1)?;
            }
            (Value::Record { .. }, None) => return Err(whole_record(&variable.name)),
        }
        Ok(())
    }

    /// Gives a row to one record, or its values to the targets in turn. Those that are left over
    /// get null, as all do if there is no row.
    pub fn assign_row(
        &mut self,
        host: &impl Host,
        targets: &[Target],
        given: &Fields,
        row: Option<Vec<Datum>>,
    ) -> Result<()> {
        let nulls = std::iter::repeat(Datum::null(SqlType::Text));
        if let &[Target { slot, field: None }] = targets
            && let Value::Record { is_of_table, fields, .. } = &self.values[slot]
        {
            let (is_of_table, fields) =
                (*is_of_table, if *is_of_table { fields } else { given }.clone());
            self.values[slot] = match row {
                None => Value::record(is_of_table, fields),
                Some(values) if !is_of_table => Value::Record { is_of_table, fields, values },
                Some(row) => {
                    let pairs = row.into_iter().chain(nulls).zip(fields.iter());
                    let values = pairs.map(|(datum, field)| host.convert(datum, field.1));
                    Value::Record { is_of_table, values: values.collect::<Result<_>>()?, fields }
                }
            };
            return Ok(());
        }
        let mut pairs = targets.iter().zip(row.into_iter().flatten().chain(nulls));
        pairs.try_for_each(|(target, datum)| self.assign(host, target, datum))
    }
}
