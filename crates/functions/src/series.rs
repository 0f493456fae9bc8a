//! `generate_series`. Each kind has three functions: `_series` makes it as an array from its start,
//! stop and step; `_series_length` counts it, or gives null if its steps are uneven; and
//! `_series_at` gives the value at a position, from its start and step.

use std::cmp::Ordering;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use understudy_values::calendar::{Instant, Timestamp};
use understudy_values::interval::Interval;
use understudy_values::numeric::Rounding;
use understudy_values::{Numeric, Result, SqlError, SqlType, TimeZone};

use super::arrays::list;
use super::{Call, Library, Output, Returns};

const MAX_SERIES_LENGTH: usize = 20_000_000;

pub(super) fn declare(library: &mut Library) {
    library.internal("array_ordinals", Returns::Always(SqlType::Int8.array()), |call| {
        let (_, range) = super::arrays::elements(call, 0);
        series(call, |row| Ok((1..=range(row).len() as i64).map(Ok)))
    });
    declare_integers(library);
    declare_numerics(library);
    declare_moments(library);
}

fn declare_integers(library: &mut Library) {
    library.internal("integer_series", Returns::ArrayOfFirst, |call| {
        let [start, stop, step] =
            [call.argument::<i64>(0)?, call.argument::<i64>(1)?, call.argument::<i64>(2)?];
        series(call, |row| {
            let (start, step) = (start(row), step(row));
            let length = short(length(start.into(), stop(row).into(), step.into())?)?;
            Ok((0..length).map(move |position| Ok(start.wrapping_add(step.wrapping_mul(position)))))
        })
    });
    library.internal("integer_series_length", Returns::Always(SqlType::Int8), |call| {
        let [start, stop, step] =
            [call.argument::<i64>(0)?, call.argument::<i64>(1)?, call.argument::<i64>(2)?];
        call.rows(|row| length(start(row).into(), stop(row).into(), step(row).into()).map(Some))
    });
    library.internal("integer_series_at", Returns::LikeFirst, |call| {
        let [start, step, position] =
            [call.argument::<i64>(0)?, call.argument::<i64>(1)?, call.argument::<i64>(2)?];
        call.rows(|row| Ok(Some(start(row).wrapping_add(step(row).wrapping_mul(position(row))))))
    });
}

fn declare_numerics(library: &mut Library) {
    library.internal("numeric_series", Returns::ArrayOfFirst, |call| {
        let [start, stop, step] = [
            call.argument::<Numeric>(0)?,
            call.argument::<Numeric>(1)?,
            call.argument::<Numeric>(2)?,
        ];
        series(call, |row| {
            let (start, step) = (start(row), step(row));
            let length = short(numeric_length(&start, &stop(row), &step)?)?;
            Ok((0..length).map(move |position| numeric_at(&start, &step, position)))
        })
    });
    library.internal("numeric_series_length", Returns::Always(SqlType::Int8), |call| {
        let [start, stop, step] = [
            call.argument::<Numeric>(0)?,
            call.argument::<Numeric>(1)?,
            call.argument::<Numeric>(2)?,
        ];
        call.rows(|row| numeric_length(&start(row), &stop(row), &step(row)).map(Some))
    });
    library.internal("numeric_series_at", Returns::LikeFirst, |call| {
        let (start, step, position) =
            (call.argument::<Numeric>(0)?, call.argument::<Numeric>(1)?, call.argument::<i64>(2)?);
        call.rows(|row| numeric_at(&start(row), &step(row), position(row)).map(Some))
    });
}

/// These take the zone as a fourth argument.
fn declare_moments(library: &mut Library) {
    library.internal("time_series", Returns::ArrayOfFirst, |call| {
        let (start, stop) = (call.argument::<Instant>(0)?, call.argument::<Instant>(1)?);
        let (step, zone) = (call.argument::<Interval>(2)?, call.argument::<TimeZone>(3)?(0));
        series(call, |row| {
            let (start, stop, step) = (start(row), stop(row), step(row));
            let estimate = length(start.0.into(), stop.0.into(), step.total_microseconds())?;
            short(estimate.min(estimate / 2 + 1))?;
            let beyond =
                if step.total_microseconds() > 0 { Ordering::Greater } else { Ordering::Less };
            let next = move |value: &Result<Instant>| Some(value.as_ref().ok()?.plus(step, zone));
            let values = std::iter::successors(Some(Ok(start)), next);
            Ok(values.take_while(move |value| {
                !value.as_ref().is_ok_and(|value| value.cmp(&stop) == beyond)
            }))
        })
    });
    library.internal("time_series_length", Returns::Always(SqlType::Int8), |call| {
        let (start, stop) = (call.argument::<Timestamp>(0)?, call.argument::<Timestamp>(1)?);
        let (step, zone) = (call.argument::<Interval>(2)?, call.argument::<TimeZone>(3)?(0));
        call.rows(|row| {
            let step = step(row);
            let is_even = step.months == 0 && (step.days == 0 || zone.is_fixed());
            is_even
                .then(|| length(start(row).0.into(), stop(row).0.into(), step.total_microseconds()))
                .transpose()
        })
    });
    library.internal("time_series_at", Returns::LikeFirst, |call| {
        let (start, step, position) = (
            call.argument::<Timestamp>(0)?,
            call.argument::<Interval>(1)?,
            call.argument::<i64>(2)?,
        );
        call.rows(|row| {
            start(row).later(step(row).total_microseconds() * i128::from(position(row))).map(Some)
        })
    });
}

fn zero_step() -> SqlError {
    SqlError::invalid_parameter("step size cannot equal zero")
}

/// A length beyond 64 bits is cut short, since nobody can read that far.
fn length(start: i128, stop: i128, step: i128) -> Result<i64> {
    let steps =
        ((stop - start) * step.signum()).checked_div_euclid(step.abs()).ok_or_else(zero_step)?;
    Ok((steps + 1).clamp(0, i64::MAX.into()) as i64)
}

fn numeric_length(start: &Numeric, stop: &Numeric, step: &Numeric) -> Result<i64> {
    for (value, name) in [(start, "start value"), (stop, "stop value"), (step, "step size")] {
        if !value.is_finite() {
            let what = if let Numeric::NaN = value { "NaN" } else { "infinity" };
            return Err(SqlError::invalid_parameter(format!("{name} cannot be {what}")));
        }
    }
    if step.signum() == 0 {
        return Err(zero_step());
    }
    let steps = stop.minus(start)?.divide_to(step, 0, Rounding::Floor)?;
    Ok(if steps.signum() < 0 {
        0
    } else {
        steps.to_integer::<i64>("bigint").unwrap_or(i64::MAX).saturating_add(1)
    })
}

/// The first value keeps its own scale, as it would if the others were reached by adding.
fn numeric_at(start: &Numeric, step: &Numeric, position: i64) -> Result<Numeric> {
    if position == 0 { Ok(start.clone()) } else { start.plus(&step.times(&position.into())?) }
}

fn too_long() -> SqlError {
    SqlError::unsupported(format!("a computed series of more than {MAX_SERIES_LENGTH} values"))
        .with_hint("A series in FROM whose arguments are constants may be of any length.")
}

/// Refuses before any of it is made.
fn short(length: i64) -> Result<i64> {
    if length <= MAX_SERIES_LENGTH as i64 { Ok(length) } else { Err(too_long()) }
}

/// An array for each row: empty if an argument is null.
fn series<T: Output, I: Iterator<Item = Result<T>>>(
    call: &Call,
    of_row: impl Fn(usize) -> Result<I>,
) -> Result<ArrayRef> {
    let DataType::List(element) = call.result else {
        return Err(SqlError::internal("a series is an array"));
    };
    let (mut values, mut lengths) = (Vec::new(), vec![0; call.length]);
    for row in
        (0..call.length).filter(|&row| call.arguments.iter().all(|argument| !argument.is_null(row)))
    {
        for value in of_row(row)? {
            if values.len() == MAX_SERIES_LENGTH {
                return Err(too_long());
            }
            understudy_values::checkpoint()?;
            values.push(value?);
            lengths[row] += 1;
        }
    }
    let mut values = values.into_iter();
    Ok(list(T::collect(values.len(), element.data_type(), |_| Ok(values.next()))?, lengths, None))
}
