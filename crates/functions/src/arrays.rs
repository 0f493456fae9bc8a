//! Functions of one-dimensional arrays, among them those that finish an aggregate which first
//! gathers its group into an array.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, DynComparator, ListArray, ListBuilder, MutableArrayData,
    StringViewBuilder, UInt32Array, make_array, make_comparator,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{interleave, take};
use arrow::datatypes::{DataType, Field, Float32Type, Float64Type};
use understudy_values::decimal::Shape;
use understudy_values::interval::Interval;
use understudy_values::primitive::{fit_text, letter_of_rank, letter_rank};
use understudy_values::{Numeric, Result, SqlState, SqlType, reserve};

use super::columns::check_batch;
use super::row_format::encoded_rows;
use super::text::join;
use super::{Call, Input, Library, Output, Returns};

/// What an element of [`Texts`] takes, however short it is.
const MIN_PART_BYTES: usize = 2 * size_of::<String>();

/// A `text[]`.
pub struct Texts<T = String>(pub Vec<Option<T>>);

impl<'t, T: From<&'t str>> Texts<T> {
    /// Gives up before the parts of a long text have filled the memory.
    pub fn of(parts: impl IntoIterator<Item = &'t str>) -> Result<Texts<T>> {
        let mut texts = Vec::with_capacity(8);
        for part in parts {
            check_batch(texts.len() * MIN_PART_BYTES)?;
            understudy_values::checkpoint()?;
            texts.push(Some(part.into()));
        }
        Ok(Texts(texts))
    }
}

impl Texts {
    /// As an array is written.
    pub fn literal(&self) -> String {
        let quoted =
            |text: &String| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
        let items = self.0.iter().map(|text| text.as_ref().map_or("NULL".to_owned(), quoted));
        format!("{{{}}}", Vec::from_iter(items).join(","))
    }
}

/// Padded with spaces, or cut short.
fn padded(text: &str, width: usize) -> String {
    text.chars().chain(std::iter::repeat(' ')).take(width).collect()
}

fn split<'t>(text: &'t str, delimiter: &str) -> Result<Texts<&'t str>> {
    match (text, delimiter) {
        ("", _) => Texts::of([]),
        (_, "") => Texts::of([text]),
        _ if let Ok(character) = delimiter.parse::<char>() => Texts::of(text.split([character])),
        _ => Texts::of(text.split(delimiter)),
    }
}

impl<'a> Input<'a> for Texts {
    const TYPE: SqlType = SqlType::TEXT_ARRAY;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
        let lists = array.as_list::<i32>();
        Ok(move |index| {
            let copy_bytes = lists.value_length(index) as usize * MIN_PART_BYTES;
            understudy_budget::or_unwind(understudy_budget::reserve(copy_bytes));
            Texts(
                lists
                    .value(index)
                    .as_string_view()
                    .iter()
                    .map(|text| text.map(str::to_owned))
                    .collect(),
            )
        })
    }
}

impl<T: AsRef<str>> Output for Texts<T> {
    const TYPE: SqlType = SqlType::TEXT_ARRAY;
    fn collect(
        length: usize,
        _: &DataType,
        mut compute: impl FnMut(usize) -> Result<Option<Self>>,
    ) -> Result<ArrayRef> {
        let (mut builder, mut bytes) = (ListBuilder::new(StringViewBuilder::new()), 0);
        for row in 0..length {
            let texts = compute(row)?.map(|texts| texts.0);
            bytes += texts
                .iter()
                .flatten()
                .map(|text| size_of::<u128>() + text.as_ref().map_or(0, |it| it.as_ref().len()))
                .sum::<usize>();
            check_batch(bytes)?;
            builder.append_option(texts);
        }
        Ok(Arc::new(builder.finish()))
    }
}

pub(super) fn declare(library: &mut Library) {
    functions! { library;
        "string_to_array"(text: &str, delimiter: &str) -> Texts<&str> { split(text, delimiter)? }
        "option_names "(options: Texts) -> Texts {
            let name = |option: String| option.split('=').next().map(str::to_owned);
            Texts(options.0.into_iter().map(|option| name(option?)).collect())
        }
        "option_values "(options: Texts) -> Texts {
            let value = |option: String| Some(option.split_once('=')?.1.to_owned());
            Texts(options.0.into_iter().map(|option| value(option?)).collect())
        }
        "parse_ident"(name: &str) -> Texts {
            let invalid = |_| {
                let message = format!("string is not a valid identifier: \"{name}\"");
                understudy_values::SqlError::invalid_parameter(message)
            };
            let parts = understudy_parser::parse_name(name).map_err(invalid)?;
            Texts(parts.into_iter().map(Some).collect())
        }
        "nulls_made"(texts: Texts, null: &str) -> Texts {
            Texts(texts.0.into_iter().map(|part| part.filter(|part| part != null)).collect())
        }
        "padded_to"(texts: Texts, width: i32) -> Texts {
            check_batch(texts.0.len() * width as usize)?;
            reserve(texts.0.len() * width as usize)?;
            Texts(texts.0.into_iter().map(|text| Some(padded(&text?, width as usize))).collect())
        }
        "fit_elements"(texts: Texts, type_name: &str) -> Texts {
            let sql_type = SqlType::from_name(type_name)?;
            let fit = |text: String| Ok(match sql_type {
                SqlType::Decimal { precision, scale } => {
                    Numeric::new(Shape { precision, scale }.parse(text.as_bytes())?, scale as u32)
                        .to_string()
                }
                SqlType::Char(Some(width)) =>
                    understudy_values::checkpoint().map(|()| padded(&text, width as usize))?,
                _ => fit_text(&text, sql_type, true)?.to_owned(),
            });
            Texts(texts.0.into_iter().map(|text| text.map(fit).transpose()).collect::<Result<_>>()?)
        }
        "trimmed_elements"(texts: Texts) -> Texts {
            let trimmed = |text: String| text.trim_end_matches(' ').to_owned();
            Texts(texts.0.into_iter().map(|text| text.map(trimmed)).collect())
        }
        "letter_ranks"(letters: Texts) -> Texts {
            Texts(letters.0.iter().map(|letter| letter.as_deref().map(letter_rank)).collect())
        }
        "letters_of_ranks"(ranks: Texts) -> Texts {
            Texts(ranks.0.iter().map(|rank| rank.as_deref().map(letter_of_rank)).collect())
        }
        "spelled_booleans"(letters: Texts) -> Texts {
            let spelled = |letter: String| (letter == "t").to_string();
            Texts(letters.0.into_iter().map(|letter| letter.map(spelled)).collect())
        }
        "characters_of"(text: &str) -> Texts { Texts::of(text.split_inclusive(|_| true))? }
        "nulls_filled"(texts: Texts, filling: &str) -> Texts {
            super::text::bounded(texts.0.iter().filter(|text| text.is_none())
                .count() * filling.len())?;
            Texts(texts.0.into_iter().map(|text| text.or_else(|| Some(filling.to_owned())))
                .collect())
        }
    }
    library.internal("array_of_values", Returns::ArrayOfFirst, of_values);
    library.internal("array_size", Returns::Always(SqlType::Int4), |call| {
        let (_, range) = elements(call, 0);
        call.rows(|row| Ok(Some(range(row).len() as i32)))
    });
    library.internal("array_at", Returns::ElementOfFirst, |call| {
        let position = call.argument::<i32>(1)?;
        pick(call, |row, mut range| {
            Ok(usize::try_from(i64::from(position(row)) - 1)
                .ok()
                .and_then(|index| range.nth(index)))
        })
    });
    library.internal("array_followed_by", Returns::LikeFirst, concatenate);
    library.internal("array_joined", Returns::Always(SqlType::Text), |call| {
        let ((texts, range), delimiter) = (elements(call, 0), call.argument::<&str>(1)?);
        let text = |index| texts.is_valid(index).then(|| texts.as_string_view().value(index));
        call.texts(|row, out| join(range(row).filter_map(text), delimiter(row), out).map(|()| true))
    });
    library.internal("numerics_of_decimals", Returns::Always(SqlType::Numeric.array()), |call| {
        let column = call.column(0)?;
        let (_, offsets, values, nulls) = column.as_list::<i32>().clone().into_parts();
        let value = Numeric::reader(&values)?;
        let numerics = Numeric::collect(values.len(), call.result, |index| {
            Ok(values.is_valid(index).then(|| value(index)))
        })?;
        Ok(Arc::new(ListArray::new(
            Arc::new(Field::new_list_field(DataType::BinaryView, true)),
            offsets,
            numerics,
            nulls,
        )))
    });
    library.internal("array_key", Returns::LikeFirst, |call| {
        let (field, offsets, values, nulls) = call.column(0)?.as_list::<i32>().clone().into_parts();
        Ok(Arc::new(ListArray::new(field, offsets, canonical(&values), nulls)))
    });
    library.internal("array_order", Returns::Always(SqlType::Bytea), |call| {
        let arrays = call.column(0)?;
        let options = arrow::compute::SortOptions { descending: false, nulls_first: false };
        let field = arrow::row::SortField::new_with_options(arrays.data_type().clone(), options);
        let nulls = arrow::compute::is_null(&arrays)?;
        let rows = encoded_rows(&arrow::row::RowConverter::new(vec![field])?, &[arrays])?;
        Ok(arrow::compute::nullif(&rows, &nulls)?)
    });
    library.internal("array_holds", Returns::Always(SqlType::Bool), holds);
    library.internal("array_place_of", Returns::Always(SqlType::Int4), |call| {
        let ((values, range), sought) = (elements(call, 0), &call.arguments[1]);
        let compare = comparator(&sought.array, values)?;
        i32::collect(call.length, call.result, |row| {
            Ok(range(row)
                .position(|index| compare(sought.index(row), index).is_eq())
                .map(|place| place as i32 + 1))
        })
    });
    library.internal("array_without", Returns::LikeFirst, without);
    library.internal("array_where", Returns::LikeFirst, flagged);
    library.internal("only_row", Returns::LikeFirst, |call| {
        let count = call.argument::<i64>(1)?;
        if (0..call.length).any(|row| !call.arguments[1].is_null(row) && count(row) > 1) {
            return Err(SqlState::CARDINALITY_VIOLATION
                .error("more than one row returned by a subquery used as an expression"));
        }
        call.column(0)
    });
    declare_finishers(library);
}

/// Makes equal floats identical, since Arrow compares them by their bits.
pub(super) fn canonical(values: &ArrayRef) -> ArrayRef {
    match values.data_type() {
        DataType::Float32 => {
            let plain = |value: f32| if value.is_nan() { f32::NAN } else { value + 0.0 };
            Arc::new(values.as_primitive::<Float32Type>().unary::<_, Float32Type>(plain))
        }
        DataType::Float64 => {
            let plain = |value: f64| if value.is_nan() { f64::NAN } else { value + 0.0 };
            Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(plain))
        }
        _ => values.clone(),
    }
}

/// Compares elements, by their positions.
pub(super) fn comparator(lefts: &ArrayRef, rights: &ArrayRef) -> Result<DynComparator> {
    Ok(make_comparator(&canonical(lefts), &canonical(rights), Default::default())?)
}

/// The elements of every row of an array argument, and where each row's are among them.
pub(super) fn elements<'c>(
    call: &'c Call,
    position: usize,
) -> (&'c ArrayRef, impl Fn(usize) -> Range<usize>) {
    let argument = &call.arguments[position];
    let list = argument.array.as_list::<i32>();
    let offset = |index: usize| list.offsets()[index] as usize;
    (list.values(), move |row| {
        if argument.is_null(row) {
            0..0
        } else {
            offset(argument.index(row))..offset(argument.index(row) + 1)
        }
    })
}

pub(super) fn list(values: ArrayRef, lengths: Vec<usize>, nulls: Option<NullBuffer>) -> ArrayRef {
    let field = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Arc::new(ListArray::new(field, OffsetBuffer::from_lengths(lengths), values, nulls))
}

fn of_values(call: &Call) -> Result<ArrayRef> {
    let arrays: Vec<&dyn Array> =
        call.arguments.iter().map(|argument| argument.array.as_ref()).collect();
    let places = |row| {
        call.arguments
            .iter()
            .enumerate()
            .map(move |(position, argument)| (position, argument.index(row)))
    };
    let values = interleave(&arrays, &(0..call.length).flat_map(places).collect::<Vec<_>>())?;
    Ok(list(values, vec![arrays.len(); call.length], None))
}

fn concatenate(call: &Call) -> Result<ArrayRef> {
    let ((firsts, first), (seconds, second)) = (elements(call, 0), elements(call, 1));
    let lengths = Vec::from_iter((0..call.length).map(|row| first(row).len() + second(row).len()));
    let count: usize = lengths.iter().sum();
    check_batch(count * size_of::<i128>())?;
    reserve(count * firsts.data_type().primitive_width().unwrap_or(size_of::<i128>()))?;
    // They are copied by ranges, since a list of their places would be several times their size.
    let (firsts, seconds) = (firsts.to_data(), seconds.to_data());
    let mut values = MutableArrayData::new(vec![&firsts, &seconds], false, count);
    for row in 0..call.length {
        for (source, range) in [first(row), second(row)].into_iter().enumerate() {
            values.try_extend(source, range.start, range.end)?;
        }
    }
    let present =
        (0..call.length).map(|row| call.arguments.iter().any(|argument| !argument.is_null(row)));
    Ok(list(make_array(values.freeze()), lengths, Some(present.collect())))
}

/// A third argument has the keys by which the elements are compared, if they are not their own.
fn without(call: &Call) -> Result<ArrayRef> {
    let ((values, range), unwanted) = (elements(call, 0), &call.arguments[1]);
    let (keys, key_range) = elements(call, if call.arguments.len() > 2 { 2 } else { 0 });
    let compare = &comparator(&unwanted.array, keys)?;
    let kept = |row| {
        let is_kept = move |&(_, key): &(usize, usize)| compare(unwanted.index(row), key).is_ne();
        range(row).zip(key_range(row)).filter(is_kept).map(|(index, _)| index)
    };
    let indices: UInt32Array = (0..call.length).flat_map(kept).map(|index| index as u32).collect();
    let present = (0..call.length).map(|row| !call.arguments[0].is_null(row)).collect();
    Ok(list(
        take(values, &indices, None)?,
        (0..call.length).map(|row| kept(row).count()).collect(),
        Some(present),
    ))
}

/// The elements whose flags, in an array of the same length, are true; null if none is.
fn flagged(call: &Call) -> Result<ArrayRef> {
    let ((values, range), (flags, flag_range)) = (elements(call, 0), elements(call, 1));
    let kept =
        |row| range(row).zip(flag_range(row)).filter(|&(_, flag)| flags.as_boolean().value(flag));
    let indices: UInt32Array =
        (0..call.length).flat_map(kept).map(|(index, _)| index as u32).collect();
    let lengths: Vec<_> = (0..call.length).map(|row| kept(row).count()).collect();
    let present = lengths.iter().map(|&length| length > 0).collect();
    Ok(list(take(values, &indices, None)?, lengths, Some(present)))
}

/// For each row, one element of the first argument or null.
fn pick(
    call: &Call,
    choose: impl Fn(usize, Range<usize>) -> Result<Option<usize>>,
) -> Result<ArrayRef> {
    let (values, range) = elements(call, 0);
    let chosen = |row| match call.arguments.iter().any(|argument| argument.is_null(row)) {
        true => Ok(None),
        false => Ok(choose(row, range(row))?.map(|index| index as u32)),
    };
    Ok(take(values, &(0..call.length).map(chosen).collect::<Result<UInt32Array>>()?, None)?)
}

/// Whether some element stands to the value in one of the orderings listed, in three-valued logic.
/// The arguments are the array, the value, the signs `<`, `=` and `>` of value against element that
/// count, and the elements' type.
fn holds(call: &Call) -> Result<ArrayRef> {
    let ((values, range), sought, signs) =
        (elements(call, 0), &call.arguments[1], call.argument::<&str>(2)?(0));
    let compare: Box<dyn Fn(usize, usize) -> std::cmp::Ordering> =
        match call.argument::<&str>(3)?(0) {
            "numeric" => {
                let (ours, theirs) = (Numeric::reader(&sought.array)?, Numeric::reader(values)?);
                Box::new(move |left, right| ours(left).compare(&theirs(right)))
            }
            "interval" => {
                let (ours, theirs) = (Interval::reader(&sought.array)?, Interval::reader(values)?);
                Box::new(move |left, right| {
                    ours(left).total_microseconds().cmp(&theirs(right).total_microseconds())
                })
            }
            _ => comparator(&sought.array, values)?,
        };
    let counts = ['<', '=', '>'].map(|sign| signs.contains(sign));
    bool::collect(call.length, call.result, |row| {
        let mut unknown = call.arguments[0].is_null(row);
        for index in range(row) {
            if sought.is_null(row) || values.is_null(index) {
                unknown = true;
            } else if counts[(compare(sought.index(row), index) as i8 + 1) as usize] {
                return Ok(Some(true));
            }
        }
        Ok((!unknown).then_some(false))
    })
}

pub(super) fn fraction(value: f64) -> Result<f64> {
    let message = || format!("percentile value {value} is not between 0 and 1");
    (0.0..=1.0)
        .contains(&value)
        .then_some(value)
        .ok_or_else(|| SqlState::NUMERIC_VALUE_OUT_OF_RANGE.error(message()))
}

/// Each takes a group's values, sorted and without nulls.
fn declare_finishers(library: &mut Library) {
    library.internal("discrete_percentile", Returns::ElementOfFirst, |call| {
        let share = call.argument::<f64>(1)?;
        pick(call, |row, mut range| {
            Ok(range.nth(
                ((fraction(share(row))? * range.len() as f64).ceil() as usize).saturating_sub(1),
            ))
        })
    });
    library.internal("continuous_percentile", Returns::ElementOfFirst, |call| match call.result {
        DataType::Float64 => {
            interpolate(call, |low: f64, high, part| Ok(low + part * (high - low)))
        }
        _ => interpolate(call, |low: Interval, high, part| {
            low.plus(high.plus(low.negate()?)?.scaled(|gap| gap * part)?)
        }),
    });
    // For distinct floats, which DataFusion tells apart by their bits.
    library.internal("array_with_one_zero", Returns::LikeFirst, |call| {
        let (values, range) = elements(call, 0);
        let floats = arrow::compute::cast(values, &arrow::datatypes::DataType::Float64)?;
        let value = f64::reader(&floats)?;
        let is_zero = |index: usize| floats.is_valid(index) && value(index) == 0.0;
        let (mut kept, mut lengths) = (Vec::new(), Vec::new());
        for row in 0..call.length {
            let (first, before) = (range(row).find(|&index| is_zero(index)), kept.len());
            let is_kept = |&index: &usize| !is_zero(index) || Some(index) == first;
            kept.extend(range(row).filter(is_kept).map(|index| (0, index)));
            lengths.push(kept.len() - before);
        }
        let nulls = (0..call.length).map(|row| !call.arguments[0].is_null(row)).collect();
        Ok(list(interleave(&[values.as_ref()], &kept)?, lengths, Some(nulls)))
    });
    library.internal("array_xor", Returns::Always(SqlType::Int8), |call| {
        let (values, range) = elements(call, 0);
        let value = i64::reader(values)?;
        call.rows(|row| Ok(range(row).map(&value).reduce(|bits, next| bits ^ next)))
    });
}

fn interpolate<'c, T: Input<'c> + Output + Copy>(
    call: &'c Call,
    between: fn(T, T, f64) -> Result<T>,
) -> Result<ArrayRef> {
    let ((values, range), share) = (elements(call, 0), call.argument::<f64>(1)?);
    let value = T::reader(values)?;
    call.rows(|row| {
        let (range, share) = (range(row), fraction(share(row))?);
        let Some(last) = range.len().checked_sub(1) else { return Ok(None) };
        let place = share * last as f64;
        let (low, high) = (
            value(range.start + place.floor() as usize),
            value(range.start + place.ceil() as usize),
        );
        Ok(Some(if place.fract() == 0.0 { low } else { between(low, high, place.fract())? }))
    })
}
