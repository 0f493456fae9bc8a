//! Functions that compare the elements of arrays, or take some of them.

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::compute::take;

use super::arrays::{comparator, elements, list};
use super::{Call, Library, Returns};
use crate::{Result, SqlType};

pub(super) fn declare(library: &mut Library) {
    library
        .internal("array_contains_all", Returns::Always(SqlType::Bool), |call| shares(call, true));
    library
        .internal("array_contains_any", Returns::Always(SqlType::Bool), |call| shares(call, false));
    library.internal("array_between", Returns::LikeFirst, between);
}

/// Whether the first array has `all` of the second's elements, or else any. Null equals nothing.
fn shares(call: &Call, all: bool) -> Result<ArrayRef> {
    let ((ours, our_range), (theirs, their_range)) = (elements(call, 0), elements(call, 1));
    let compare = comparator(ours, theirs)?;
    call.rows(|row| {
        let is_ours = |their| {
            crate::error::checkpoint_or_unwind();
            theirs.is_valid(their) && our_range(row).any(|our| compare(our, their).is_eq())
        };
        Ok(Some(if all { their_range(row).all(is_ours) } else { their_range(row).any(is_ours) }))
    })
}

/// `array[first:last]`.
fn between(call: &Call) -> Result<ArrayRef> {
    let ((values, range), first, last) =
        (elements(call, 0), call.argument::<i32>(1)?, call.argument::<i32>(2)?);
    let is_present = |row| call.arguments.iter().all(|argument| !argument.is_null(row));
    let kept = |row| {
        let end = if is_present(row) { last(row).max(0) as usize } else { 0 };
        range(row).take(end).skip(first(row).max(1) as usize - 1)
    };
    let indices: UInt32Array = (0..call.length).flat_map(kept).map(|index| index as u32).collect();
    let lengths = (0..call.length).map(|row| kept(row).count()).collect();
    Ok(list(
        take(values, &indices, None)?,
        lengths,
        Some((0..call.length).map(is_present).collect()),
    ))
}
