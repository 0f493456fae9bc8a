//! From the values that `COPY` is given to whole, checked rows of its table.

use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::execution::SessionState;
use understudy_binder::Binder;
use understudy_catalog::{ColumnDefinition, Table};
use understudy_compiler::expression::{Arguments, CompiledExpression, Compiler, Inputs};
use understudy_compiler::keyed::RowConstraints;
use understudy_compiler::scope::Scope;
use understudy_files::Location;
use understudy_files::text::{
    CopyFormat, CopyOptions, Encoding, Fields, TextBlock, malformed, named_by,
};
use understudy_functions::pack_column;
use understudy_query::row_ids;
use understudy_syntax::Name;
use understudy_values::{
    ColumnDecoder, Context, Result, ResultColumn, SqlError, SqlState, SqlType, round_column,
};

/// Turns the rows of a block into whole, checked rows of the table.
pub(super) struct Decoder {
    pub constraints: RowConstraints,
    pub options: CopyOptions,
    pub context: Context,
    pub given: Vec<Given>,
    /// Whether the statement names those columns, or leaves them to the table.
    pub lists_columns: bool,
    /// The positions of the columns that the data does not give, and their defaults.
    defaults: Vec<(usize, CompiledExpression)>,
    /// Whether one of those calls `currval` or `lastval`, which must see its own row's number.
    reads_sequences: bool,
    /// About the first header that may not match the columns.
    pub warning: OnceLock<SqlError>,
}

pub(super) struct Given {
    pub position: usize,
    force_null: bool,
    force_not_null: bool,
}

pub(super) struct Block {
    pub rows: RecordBatch,
    /// Its rows, its empty lines, and a header if it had one.
    pub lines: u64,
    pub ends_data: bool,
}

/// Lines are counted from zero within the block, since blocks do not know how many went before.
#[derive(Clone)]
pub(super) struct BadRow {
    pub line: u64,
    pub column: Option<usize>,
    pub error: SqlError,
}

impl Decoder {
    pub fn new(
        scope: &Scope,
        table: &Name,
        columns: &[String],
        options: &CopyOptions,
    ) -> Result<Decoder> {
        let table = scope.loadable_table(table, columns)?;
        let (binder, state) = (Compiler::new(scope, &[]).binder, scope.services.engine().state());
        let decoder = Decoder::compile(binder, state, scope.context, table, columns, options)?;
        Ok(Decoder { reads_sequences: scope.notes.lock().sequence_reads > 0, ..decoder })
    }

    /// Binds the table's defaults and checks with `binder`, which decides what they may call.
    pub fn compile(
        mut binder: Binder,
        state: &SessionState,
        context: Context,
        table: Arc<Table>,
        columns: &[String],
        options: &CopyOptions,
    ) -> Result<Decoder> {
        let positions = table.positions(columns)?;
        let names: Vec<_> =
            positions.iter().map(|&position| &*table.columns[position].name).collect();
        let forced = named_by(&options.force_null, &names)?
            .into_iter()
            .zip(named_by(&options.force_not_null, &names)?);
        let given =
            positions.iter().zip(forced).map(|(&position, (force_null, force_not_null))| Given {
                position,
                force_null,
                force_not_null,
            });
        let absent = (0..table.columns.len()).filter(|position| !positions.contains(position));
        let (mut defaults, mut checks) = (Vec::new(), Vec::new());
        for position in absent {
            let (default, target) = (table.default_of(position)?, table.target(position));
            let default = CompiledExpression::new(&mut binder, state, &default, &[], Some(&target));
            defaults.push((position, default?));
        }
        for check in &table.definition.checks {
            let (condition, columns) = table.condition_of(check)?;
            let target = ResultColumn { name: check.name.clone(), sql_type: SqlType::Bool };
            let (tables, target) = ([table.known_as(&columns)], Some(&target));
            checks.push(CompiledExpression::new(&mut binder, state, &condition, &tables, target)?);
        }
        let (given, constraints) = (given.collect(), RowConstraints { table, checks });
        Ok(Decoder {
            given,
            lists_columns: !columns.is_empty(),
            defaults,
            reads_sequences: false,
            warning: OnceLock::new(),
            constraints,
            options: options.clone(),
            context,
        })
    }

    /// An empty column for each that the data gives.
    pub fn columns(&self) -> Vec<ColumnDecoder> {
        let column = |given: &Given| {
            let sql_type = self.constraints.table.columns[given.position].sql_type;
            ColumnDecoder::new(sql_type, self.options.format.of_values(), self.context)
        };
        self.given.iter().map(column).collect()
    }

    /// The names of the columns that the data gives.
    pub fn given_names(&self) -> Vec<&str> {
        let columns = &self.constraints.table.columns;
        self.given.iter().map(|given| &*columns[given.position].name).collect()
    }

    pub fn read_header(
        &self,
        fields: &mut Fields,
        follows_empty_line: bool,
        file: Option<&Location>,
    ) -> Result<()> {
        let (header, names) = (self.options.header, self.given_names());
        let read = header.read(fields, &names, self.lists_columns, follows_empty_line);
        if let Some(doubt) = read.map_err(|error| self.suggest_encoding(error))? {
            let detail = file.map(|file| format!("It is in the file \"{file}\"."));
            self.warning.get_or_init(|| SqlError { state: SqlState::WARNING, detail, ..doubt });
        }
        Ok(())
    }

    /// Passes over empty lines and counts them, unless an empty line is a row of one value.
    #[inline]
    pub fn skip_empty_lines(&self, fields: &mut Fields) -> usize {
        let is_row = self.given.len() < 2 || self.options.format == CopyFormat::Binary;
        if is_row { 0 } else { fields.skip_empty_lines() }
    }

    fn suggest_encoding(&self, error: SqlError) -> SqlError {
        match error.state == SqlState::CHARACTER_NOT_IN_REPERTOIRE {
            true if self.options.encoding != Encoding::Utf8 => {
                self.options.encoding.invalid_bytes()
            }
            true if self.options.format != CopyFormat::Binary => error.with_hint(
                "If the file is in an encoding such as WIN1252, name that as ENCODING. If it is \
                 in UTF-16, save it as UTF-8.",
            ),
            _ => error,
        }
    }

    pub fn decode(&self, block: &TextBlock) -> Result<Block, BadRow> {
        let (mut columns, mut fields) = (self.columns(), Fields::new(block, &self.options));
        let mut line = self.skip_empty_lines(&mut fields) as u64;
        let bad = |line, column| move |error| BadRow { line, column, error };
        if block.has_header {
            self.read_header(&mut fields, line > 0, None).map_err(bad(line, None))?;
            line += 1;
        }
        // The first row of each run of consecutive lines, and its line.
        let (mut runs, mut count) = (vec![(0, line)], 0);
        loop {
            if let empty @ 1.. = self.skip_empty_lines(&mut fields) {
                line += empty as u64;
                runs.push((count, line));
            }
            if !fields.start_row().map_err(bad(line, None))? {
                break;
            }
            self.decode_row(&mut fields, &mut columns).map_err(|(column, error)| BadRow {
                line,
                column,
                error,
            })?;
            (line, count) = (line + 1, count + 1);
        }
        let line_of = |row: usize| {
            let (first, line) = runs[runs.partition_point(|&(first, _)| first <= row) - 1];
            line + (row - first) as u64
        };
        let rows = self
            .whole_rows(columns.iter_mut().map(ColumnDecoder::finish), count)
            .map_err(|(row, error)| bad(line_of(row), None)(error))?;
        Ok(Block { rows, lines: line, ends_data: fields.has_ended })
    }

    /// Adds the defaults to the given columns, and checks the rows. An error comes with the index
    /// of its row, or with zero if that is not known.
    pub fn whole_rows(
        &self,
        given: impl Iterator<Item = ArrayRef>,
        count: usize,
    ) -> Result<RecordBatch, (usize, SqlError)> {
        let somewhere = |error| (0, error);
        let arrays = self.complete(given, count).map_err(somewhere)?;
        self.check(&arrays, count)?;
        let table = &self.constraints.table;
        let packed = arrays
            .iter()
            .zip(&table.columns)
            .map(|(array, column)| pack_column(array, column.sql_type));
        packed
            .collect::<Result<_>>()
            .and_then(|arrays| Ok(RecordBatch::try_new(table.shape.schema(), arrays)?))
            .map_err(somewhere)
    }

    /// A check may need far more memory than its rows take, so it gets fewer of them if it must.
    fn check(&self, arrays: &[ArrayRef], count: usize) -> Result<(), (usize, SqlError)> {
        let (inputs, arguments) = (Inputs::Arrays(arrays, count), Arguments::none(self.context));
        match self.constraints.violation(inputs, arguments) {
            Ok(violation) => violation.map_or(Ok(()), Err),
            Err(error) if error.state == SqlState::OUT_OF_MEMORY && count > 1 => {
                for (start, length) in [(0, count / 2), (count / 2, count - count / 2)] {
                    let half = Vec::from_iter(arrays.iter().map(|it| it.slice(start, length)));
                    self.check(&half, length).map_err(|(index, error)| (start + index, error))?;
                }
                Ok(())
            }
            Err(error) => Err((0, error)),
        }
    }

    /// An error comes with the position of its column, if it is about one value.
    pub fn decode_row(
        &self,
        fields: &mut Fields,
        columns: &mut [ColumnDecoder],
    ) -> Result<(), (Option<usize>, SqlError)> {
        let mut is_over = false;
        for (given, column) in self.given.iter().zip(columns) {
            if is_over {
                let name = &self.constraints.table.columns[given.position].name;
                return Err((None, malformed(format!("missing data for column \"{name}\""))));
            }
            let field = fields.next_field().map_err(|error| (None, error))?;
            let is_null = match field.is_null {
                true => !given.force_not_null,
                false => given.force_null && field.bytes == self.options.null.as_bytes(),
            };
            column
                .push((!is_null).then_some(field.bytes))
                .map_err(|error| (Some(given.position), self.suggest_encoding(error)))?;
            is_over = field.is_last;
        }
        if !is_over && fields.has_spare_field_after(self.given.len()) {
            let spare = fields.next_field().map_err(|error| (None, error))?;
            is_over = spare.is_last && spare.bytes.is_empty();
        }
        if is_over {
            Ok(())
        } else {
            Err((None, malformed("extra data after last expected column")))
        }
    }

    /// All the table's columns, in its order.
    fn complete(
        &self,
        given: impl Iterator<Item = ArrayRef>,
        count: usize,
    ) -> Result<Vec<ArrayRef>> {
        let mut arrays: Vec<_> = self.given.iter().map(|given| given.position).zip(given).collect();
        arrays.extend(self.defaults.iter().map(|it| it.0).zip(self.default_values(count)?));
        arrays.sort_by_key(|(position, _)| *position);
        let rounded =
            |((_, array), column): ((_, ArrayRef), &ColumnDefinition)| match column.precision {
                Some(precision) => round_column(&array, precision),
                None => Ok(array),
            };
        arrays.into_iter().zip(&self.constraints.table.definition.columns).map(rounded).collect()
    }

    /// An array for each of the defaults.
    fn default_values(&self, count: usize) -> Result<Vec<ArrayRef>> {
        if self.reads_sequences && count > 1 {
            let rows = (0..count).map(|_| self.default_values(1)).collect::<Result<Vec<_>>>()?;
            let column = |nth: usize| {
                Ok(arrow::compute::concat(&Vec::from_iter(rows.iter().map(|row| &*row[nth])))?)
            };
            return (0..self.defaults.len()).map(column).collect();
        }
        let values = |(position, default): &(usize, CompiledExpression)| match self
            .constraints
            .table
            .row_id()
            == Some(*position)
        {
            true => Ok(row_ids(count)),
            false => default.array(Inputs::Arrays(&[], count), Arguments::none(self.context)),
        };
        self.defaults.iter().map(values).collect()
    }

    pub fn locate(&self, BadRow { line, column, error }: BadRow, lines_before: u64) -> SqlError {
        let table = &self.constraints.table;
        let column = column
            .map_or(String::new(), |position| format!(", column {}", table.columns[position].name));
        let place = format!("COPY {}, line {}{column}", table.name, lines_before + line + 1);
        let detail =
            error.detail.as_ref().map_or(place.clone(), |detail| format!("{place}: {detail}"));
        error.with_detail(detail)
    }
}
