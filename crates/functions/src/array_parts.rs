//! Functions that compare the elements of arrays, or take some of them.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::{sort, take};
use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use understudy_values::{Result, SqlType};

use super::arrays::{canonical, comparator, elements, list};
use super::{Call, Kernel, Library, Returns};

pub(super) fn declare(library: &mut Library) {
    library
        .internal("array_contains_all", Returns::Always(SqlType::Bool), |call| shares(call, true));
    library
        .internal("array_contains_any", Returns::Always(SqlType::Bool), |call| shares(call, false));
    library.internal("array_between", Returns::LikeFirst, between);
    library.add(Kernel::new("of_each_element".to_owned(), Returns::LikeLast, of_each).strict());
    let name = "sorted_array_holds".to_owned();
    library.add(Kernel::new(name, Returns::Always(SqlType::Bool), search).strict().searching());
}

/// Applies the function that the second argument names to each element of the first.
fn of_each(call: &Call) -> Result<ArrayRef> {
    let DataType::List(element) = call.result else { panic!("the planner asked for no array") };
    let arrays = call.column(0)?;
    let arrays = arrays.as_list::<i32>();
    // A batch may be a slice of a longer one, whose other elements are none of its business.
    let (first, end) = (arrays.offsets()[0] as usize, arrays.offsets()[arrays.len()] as usize);
    let function = &super::named(call.argument::<&str>(1)?(0)).kernel;
    let results = function.map(arrays.values().slice(first, end - first), element.data_type())?;
    Ok(list(results, arrays.offsets().lengths().collect(), arrays.nulls().cloned()))
}

/// The values as one array for `sorted_array_holds`: nulls first, and then in ascending order.
pub fn sorted_array(values: ArrayRef) -> Result<ScalarValue> {
    let array = list(sort(&canonical(&values), None)?, vec![values.len()], None);
    Ok(ScalarValue::List(array.as_list::<i32>().clone().into()))
}

/// Whether the value stands to some element of a constant [`sorted_array`] in one of the orderings
/// listed, in three-valued logic. The arguments are the array, the value, and the signs that count.
fn search(call: &Call) -> Result<ArrayRef> {
    let (values, sought) = (call.arguments[0].array.as_list::<i32>().value(0), &call.arguments[1]);
    let (compare, signs) = (comparator(&sought.array, &values)?, call.argument::<&str>(2)?(0));
    let [less, equal, greater] = ['<', '=', '>'].map(|sign| signs.contains(sign));
    let (first, end) = (values.null_count(), values.len());
    call.rows(|row| {
        let against = |index| compare(sought.index(row), index);
        let is_present = || {
            let (mut low, mut high) = (first, end);
            while low < high {
                let middle = low.midpoint(high);
                (low, high) =
                    if against(middle).is_gt() { (middle + 1, high) } else { (low, middle) };
            }
            low < end && against(low).is_eq()
        };
        let holds = first < end
            && ((less && against(end - 1).is_lt())
                || (greater && against(first).is_gt())
                || (equal && is_present()));
        Ok((holds || first == 0).then_some(holds))
    })
}

/// Whether the first array has `all` of the second's elements, or else any. Null equals nothing.
fn shares(call: &Call, all: bool) -> Result<ArrayRef> {
    let ((ours, our_range), (theirs, their_range)) = (elements(call, 0), elements(call, 1));
    let compare = comparator(ours, theirs)?;
    call.rows(|row| {
        let is_ours = |their| {
            understudy_values::error::checkpoint_or_unwind();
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
