//! From the pieces of files to checked rows of a table, on a thread that may block.
//!
//! Casts, defaults and checks work on whole batches, and fail for a whole batch. A batch that fails
//! is halved until the bad row is alone, so good data pays nothing for naming a line.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, StringViewArray, new_null_array};
use arrow::datatypes::{DataType, Field};
use arrow::util::display::array_value_to_string;
use datafusion::execution::SessionState;
use memchr::memchr_iter;
use understudy_binder::{Binder, NoTables, RelationColumn, RowTable};
use understudy_compiler::expression::{Arguments, CompiledExpression, Inputs};
use understudy_files::columnar::{ColumnSource, FileColumn, ParquetReader, WantedColumns};
use understudy_files::progress::Counts;
use understudy_files::text::{CopyFormat, Fields, FileBlock, TextReader, malformed};
use understudy_files::{FileFormat, Source, cut_by_size, rows_that_fit};
use understudy_jobs::pieces::Piece;
use understudy_syntax::build;
use understudy_values::{ColumnDecoder, Result, SqlError, SqlState, checkpoint};

use super::rejects::Reject;
use crate::statements::copy::decoder::Decoder;

/// What is done with a file's rows. An error from any method ends the reading.
pub trait RowConsumer {
    /// `line_of` gives the line of a row of the batch.
    fn accept(&mut self, rows: RecordBatch, line_of: &dyn Fn(usize) -> u64) -> Result<()>;
    fn reject(&mut self, reject: Reject) -> Result<()>;
    fn advance(&mut self, counts: Counts);
}

/// Reads pieces for one load.
pub struct PieceReader<'r> {
    pub decoder: &'r Decoder,
    pub state: &'r SessionState,
    pub format: &'r FileFormat,
    pub memory_bytes: usize,
    /// Defaults and conversions can make a row any number of times larger. So this starts at one,
    /// and then follows from the latest rows.
    pub rows_at_once: Cell<usize>,
}

/// An error, with the position in the table of its column if it is about one value.
type Fault = (Option<usize>, SqlError);

/// A value that its column cannot hold here, such as `NaN`, is as bad as one that is invalid.
fn is_of_one_row((column, error): &Fault) -> bool {
    Reject::is_for(error) || (column.is_some() && error.state == SqlState::FEATURE_NOT_SUPPORTED)
}

/// Consecutive rows of a file, with a column for each that the statement is given.
struct Rows<'r> {
    piece: &'r Piece,
    columns: &'r [ArrayRef],
    /// Empty if the columns already have the table's types. An assignment that cannot be made is an
    /// error only if there is a value, since some writers give any type to a column of nulls.
    conversions: &'r [(FileColumn, Option<Result<CompiledExpression>>)],
    line_of: &'r dyn Fn(usize) -> u64,
    data_of: &'r dyn Fn(usize) -> String,
}

impl PieceReader<'_> {
    pub fn read(&self, piece: &Piece, consumer: &mut dyn RowConsumer) -> Result<()> {
        let source = piece.file.location.open()?;
        // Each piece opens the file anew, and all must come from one version of it.
        source.ensure_is(&piece.file)?;
        let outcome = self.read_source(piece, source.clone(), consumer);
        let place = format!(
            "COPY {}, file \"{}\"",
            self.decoder.constraints.table.name, piece.file.location
        );
        source.ensure_is(&piece.file).and(outcome).map_err(|error| match error.state {
            SqlState::OUT_OF_MEMORY => error.with_detail(place),
            SqlState::FEATURE_NOT_SUPPORTED if error.detail.is_none() => error.with_detail(place),
            _ => error,
        })
    }

    fn read_source(
        &self,
        piece: &Piece,
        source: Source,
        consumer: &mut dyn RowConsumer,
    ) -> Result<()> {
        match self.format {
            FileFormat::Parquet => self.read_parquet(piece, source, consumer),
            FileFormat::Text(options) => {
                let range = piece.range.clone();
                let mut reader = TextReader::new(source, options, range, self.memory_bytes)?;
                let (mut rows_before, mut unreported) = (0, piece.bytes());
                while let Some(block) = reader.next_block()? {
                    self.read_block(piece, &block, &mut rows_before, consumer)?;
                    // A compressed file is counted too early.
                    let bytes = unreported.min(block.text.rows.len() as u64);
                    unreported -= bytes;
                    consumer.advance(Counts { bytes, ..Counts::default() });
                }
                Ok(())
            }
        }
    }

    fn read_parquet(
        &self,
        piece: &Piece,
        source: Source,
        consumer: &mut dyn RowConsumer,
    ) -> Result<()> {
        let (reader, table) = (ParquetReader::new(source)?, &self.decoder.constraints.table);
        let in_file = |error: SqlError| {
            error.with_detail(format!("COPY {}, file \"{}\"", table.name, piece.file.location))
        };
        let wanted = WantedColumns {
            names: &self.decoder.given_names(),
            are_listed: self.decoder.lists_columns,
            is_in_table: &|name| table.find(name).is_some(),
        };
        let sources = wanted.find_in(&piece.file.location, &reader).map_err(in_file)?;
        let (mut chosen, mut conversions) = (Vec::new(), Vec::new());
        for (given, source) in self.decoder.given.iter().zip(&sources) {
            let (target, context) = (table.target(given.position), self.decoder.context);
            let field = match *source {
                ColumnSource::Stored(index) => {
                    chosen.push(index);
                    &*reader.fields()[index]
                }
                ColumnSource::Partition(_) => &Field::new(&target.name, DataType::Utf8View, true),
            };
            let column = FileColumn::new(field, target.sql_type, context).map_err(in_file)?;
            let (name, sql_type) = (target.name.clone(), column.sql_type);
            let assignment = (sql_type != target.sql_type).then(|| {
                CompiledExpression::new(
                    &mut Binder::new(&NoTables, context, &[]),
                    self.state,
                    &build::column("file", &target.name),
                    &[RowTable::aliased(
                        "file",
                        &[RelationColumn { name, sql_type, hidden: false, precision: None }],
                    )],
                    Some(&target),
                )
            });
            conversions.push((column, assignment.map(|it| it.map_err(in_file))));
        }
        // If all the values come from folders, the first column is read to count the rows.
        let stored = chosen.len();
        chosen.resize(stored.max(1), 0);
        reader.read(&chosen, piece.range.clone(), self.memory_bytes, |batch| {
            let (count, mut columns) = (batch.columns[0].len(), batch.columns);
            columns.truncate(stored);
            for (at, source) in sources.iter().enumerate() {
                if let ColumnSource::Partition(value) = source {
                    let values = std::iter::repeat_n(value.as_deref(), count);
                    columns.insert(at, Arc::new(StringViewArray::from_iter(values)));
                }
            }
            let data_of = |row| {
                let text =
                    |column: &ArrayRef| array_value_to_string(column, row).unwrap_or_default();
                columns.iter().map(text).collect::<Vec<_>>().join(",")
            };
            let rows = Rows {
                piece,
                columns: &columns,
                conversions: &conversions,
                line_of: &|row| batch.rows_before + row as u64 + 1,
                data_of: &data_of,
            };
            self.deliver_all(&rows, count, consumer)?;
            consumer.advance(Counts { bytes: batch.bytes, ..Counts::default() });
            Ok(())
        })
    }

    fn read_block(
        &self,
        piece: &Piece,
        block: &FileBlock,
        rows_before: &mut u64,
        consumer: &mut dyn RowConsumer,
    ) -> Result<()> {
        let (decoder, bytes) = (self.decoder, &block.text.rows[..]);
        let (mut fields, mut columns) =
            (Fields::new(&block.text, &decoder.options), decoder.columns());
        let line_at = |offset: usize| {
            block.lines_before
                + memchr_iter(block.text.line_end, &bytes[..offset]).count() as u64
                + 1
        };
        let next_row = |fields: &mut Fields| {
            decoder.skip_empty_lines(fields);
            bytes.len() - fields.rest().len()
        };
        let fatal_at = |line, fault| {
            let reject = self.reject(piece, line, fault, String::new());
            reject.into_error(&decoder.constraints.table.name)
        };
        if block.text.has_header {
            let start = next_row(&mut fields);
            let read = decoder.read_header(&mut fields, start > 0, Some(&piece.file.location));
            read.map_err(|it| fatal_at(line_at(start), (None, it)))?;
        }
        loop {
            // Where each good row begins, and last where they end.
            let mut starts = vec![next_row(&mut fields)];
            let fault = loop {
                checkpoint()?;
                let decoded = match fields.start_row() {
                    Ok(true) => decoder.decode_row(&mut fields, &mut columns),
                    Ok(false) => break None,
                    Err(error) => Err((None, error)),
                };
                match decoded {
                    Ok(()) => starts.push(next_row(&mut fields)),
                    Err(fault) => break Some(fault),
                }
            };
            let line_of = |row: usize| match decoder.options.format {
                CopyFormat::Binary => *rows_before + row as u64 + 1,
                _ => line_at(starts[row]),
            };
            let text_of = |range: Range<usize>| {
                String::from_utf8_lossy(&bytes[range]).trim_end_matches(['\r', '\n']).to_owned()
            };
            // A bad row may have left values at the ends of some columns, which are not used.
            let (arrays, count) =
                (Vec::from_iter(columns.iter_mut().map(ColumnDecoder::finish)), starts.len() - 1);
            let data_of = |row: usize| text_of(starts[row]..starts[row + 1]);
            let (line_of, data_of) = (&line_of, &data_of);
            let rows = Rows { piece, columns: &arrays, conversions: &[], line_of, data_of };
            self.deliver_all(&rows, count, consumer)?;

            let fatal = |fault| fatal_at(line_of(count), fault);
            let Some(fault) = fault else {
                // The readers of later pieces would not know that the data had ended.
                let is_followed = !block.is_last || fields.rest().trim_ascii().len() > 2;
                if fields.has_ended && is_followed {
                    return Err(fatal((None, malformed("data follows the end-of-copy marker"))));
                }
                *rows_before += count as u64;
                return Ok(());
            };
            // After an open quote, say, nobody can tell where the next row begins.
            if let Err(error) = fields.skip_row(&bytes[starts[count]..]) {
                return Err(fatal((None, error)));
            } else if !is_of_one_row(&fault) {
                return Err(fatal(fault));
            }
            let data = text_of(starts[count]..bytes.len() - fields.rest().len());
            consumer.reject(self.reject(piece, line_of(count), fault, data))?;
            *rows_before += count as u64 + 1;
        }
    }

    /// Gives the consumer the first `count` rows, in order, each as accepted or as rejected.
    fn deliver_all(&self, rows: &Rows, count: usize, consumer: &mut dyn RowConsumer) -> Result<()> {
        let mut start = 0;
        while start < count {
            let end = count.min(start + self.rows_at_once.get());
            self.deliver(rows, start..end, consumer)?;
            start = end;
        }
        Ok(())
    }

    fn deliver(
        &self,
        rows: &Rows,
        range: Range<usize>,
        consumer: &mut dyn RowConsumer,
    ) -> Result<()> {
        checkpoint()?;
        match self.whole_rows(rows, range.clone()) {
            Ok(batch) => {
                self.rows_at_once.set(rows_that_fit(batch.columns()));
                cut_by_size(batch.columns(), 0..range.len()).try_for_each(|part| {
                    let Range { start, end } = part?;
                    let line_of = |row| (rows.line_of)(range.start + start + row);
                    consumer.accept(batch.slice(start, end - start), &line_of)
                })
            }
            Err(fault) if !is_of_one_row(&fault) => Err(fault.1),
            Err(fault) if range.len() == 1 => {
                let (line, data) = ((rows.line_of)(range.start), (rows.data_of)(range.start));
                consumer.reject(self.reject(rows.piece, line, fault, data))
            }
            Err(_) => {
                let middle = range.start + range.len() / 2;
                self.deliver(rows, range.start..middle, consumer)?;
                self.deliver(rows, middle..range.end, consumer)
            }
        }
    }

    fn whole_rows(&self, rows: &Rows, range: Range<usize>) -> Result<RecordBatch, Fault> {
        let count = range.len();
        let mut columns: Vec<_> =
            rows.columns.iter().map(|it| it.slice(range.start, count)).collect();
        let conversions = rows.conversions.iter().zip(&self.decoder.given);
        for (values, ((column, assignment), given)) in columns.iter_mut().zip(conversions) {
            let assign = |values: ArrayRef| match assignment {
                Some(Err(_)) if values.logical_null_count() == count => {
                    let target = self.decoder.constraints.table.columns[given.position].sql_type;
                    Ok(new_null_array(&target.arrow(), count))
                }
                Some(Err(mismatch)) => Err(mismatch.clone()),
                Some(Ok(assignment)) => assignment
                    .array(Inputs::Arrays(&[values], count), Arguments::none(self.decoder.context)),
                None => Ok(values),
            };
            let converted = column.convert(values).and_then(assign);
            *values = converted.map_err(|error| (Some(given.position), error))?;
        }
        self.decoder.whole_rows(columns.into_iter(), count).map_err(|(_, error)| (None, error))
    }

    fn reject(&self, piece: &Piece, line: u64, (column, error): Fault, data: String) -> Reject {
        let columns = &self.decoder.constraints.table.columns;
        let column = column.map(|position| columns[position].name.clone());
        Reject { file: piece.file.location.to_string(), line, column, error, data }
    }
}
