//! A plain Rust function over columns, dressed as a DataFusion scalar function.
//!
//! The planner has already coerced the arguments, so a kernel accepts any types and checks none. A
//! constant argument stays an array of one value and is never repeated to the batch's length.

use std::hash::{Hash, Hasher};

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray, StringViewBuilder, new_null_array};
use arrow::buffer::NullBuffer;
use arrow::compute::{concat, take};
use arrow::datatypes::{ArrowPrimitiveType, DataType};
use datafusion_common::{Result as EngineResult, ScalarValue};
use datafusion_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    Volatility,
};
use understudy_values::decimal::Shape;
use understudy_values::error::checkpoint_or_unwind;
use understudy_values::{Result, SqlError, SqlType, checkpoint, held_bytes, reserve};

use super::columns::{check_batch, check_growth};
use super::repeats::{Repeats, is_costly};
use super::{Declared, Effects, Failure, Input, Output};

/// A function may go through, or copy, a constant array for each row. It is given no more rows at a
/// time than make this much.
const MAX_EXPANDED_BYTES: usize = 4 << 20;

/// A constant owns its bytes, and is cloned wherever it is used.
const CONSTANT_COPIES: usize = 3;

/// A batch of texts up to this long is not worth a checkpoint at each row.
const MAX_SHORT_TEXT_BYTES: u32 = 128;

#[derive(Clone, Debug)]
pub enum Returns {
    Always(SqlType),
    LikeFirst,
    /// The last argument is a constant whose only purpose is its type.
    LikeLast,
    ArrayOfFirst,
    ElementOfFirst,
}

#[derive(Clone, Debug)]
pub struct Kernel {
    name: String,
    returns: Returns,
    signature: Signature,
    effects: Effects,
    strict: bool,
    expands_arrays: bool,
    is_costly: bool,
    run: fn(&Call) -> Result<ArrayRef>,
    simplify: fn(&[Expr]) -> Option<Expr>,
}

impl Kernel {
    pub fn new(name: String, returns: Returns, run: fn(&Call) -> Result<ArrayRef>) -> Kernel {
        let signature = Signature::one_of(
            vec![TypeSignature::VariadicAny, TypeSignature::Nullary],
            Volatility::Immutable,
        );
        Kernel {
            is_costly: is_costly(&name),
            name,
            returns,
            signature,
            effects: Effects { failure: Failure::Rare, ..Effects::default() },
            strict: false,
            expands_arrays: true,
            run,
            simplify: |_| None,
        }
    }

    /// Tells the optimiser that a null argument gives null.
    pub fn strict(self) -> Kernel {
        Kernel { strict: true, ..self }
    }

    /// For a function that neither goes through nor copies a constant array for each row.
    pub fn searching(self) -> Kernel {
        Kernel { expands_arrays: false, ..self }
    }

    /// Lets the optimizer replace a call by what `simplify` makes of its arguments, if anything.
    pub fn simplified_by(self, simplify: fn(&[Expr]) -> Option<Expr>) -> Kernel {
        Kernel { simplify, ..self }
    }

    pub fn failing(mut self, failure: Failure) -> Kernel {
        self.effects.failure = failure;
        self
    }

    pub fn volatile(mut self) -> Kernel {
        self.effects.is_volatile = true;
        self.never_constant()
    }

    /// Keeps the optimizer from taking a call for a constant, although it may be copied or dropped.
    pub fn never_constant(mut self) -> Kernel {
        self.signature.volatility = Volatility::Volatile;
        self
    }

    pub fn fold(&self, arguments: &[Expr]) -> Option<Result<ScalarValue>> {
        let constant = |argument: &Expr| argument.as_literal().cloned().map(ColumnarValue::Scalar);
        let values: Vec<ColumnarValue> = arguments.iter().map(constant).collect::<Option<_>>()?;
        (self.signature.volatility == Volatility::Immutable).then(|| {
            let types: Vec<DataType> = values.iter().map(ColumnarValue::data_type).collect();
            self.run_once(values, &self.return_type(&types)?)
        })
    }

    fn run_once(&self, constants: Vec<ColumnarValue>, result: &DataType) -> Result<ScalarValue> {
        let value = self.run_on(constants, 1, result)?;
        reserve(CONSTANT_COPIES * held_bytes(&value))?;
        Ok(ScalarValue::try_from_array(&value, 0)?)
    }

    /// Its result for each of the `values`, as its only argument.
    pub fn map(&self, values: ArrayRef, result: &DataType) -> Result<ArrayRef> {
        match values.len() {
            0 => Ok(arrow::array::new_empty_array(result)),
            length => self.run_on(vec![ColumnarValue::Array(values)], length, result),
        }
    }

    fn run_on(
        &self,
        values: Vec<ColumnarValue>,
        length: usize,
        result: &DataType,
    ) -> Result<ArrayRef> {
        let argument = |value| match value {
            ColumnarValue::Scalar(constant) => {
                Ok(Argument { array: constant.to_array()?, mask: 0 })
            }
            ColumnarValue::Array(array) => Ok(Argument { array, mask: usize::MAX }),
        };
        checkpoint()?;
        let arguments = values.into_iter().map(argument).collect::<Result<_>>()?;
        let call = Call { arguments, length, result, excused: &[] };
        if let Some(results) = self.run_on_distinct(&call)? {
            return Ok(results);
        }
        let rows = (MAX_EXPANDED_BYTES / call.bytes_per_row()).max(1);
        if length <= rows || !self.expands_arrays {
            return self.run_checked(&call);
        }
        let part = |start: usize| self.run_checked(&call.slice(start, rows.min(length - start)));
        let parts = (0..length).step_by(rows).map(part).collect::<Result<Vec<_>>>()?;
        Ok(concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?)
    }

    /// Runs once for each distinct value, if only one argument varies and that is quicker.
    fn run_on_distinct(&self, call: &Call) -> Result<Option<ArrayRef>> {
        let has_arrays = || {
            call.result.is_nested()
                || call.arguments.iter().any(|it| it.array.data_type().is_nested())
        };
        if !self.is_costly || self.signature.volatility != Volatility::Immutable || has_arrays() {
            return Ok(None);
        }
        let mut varying = call.arguments.iter().filter(|argument| argument.mask != 0);
        let (Some(only), None) = (varying.next(), varying.next()) else { return Ok(None) };
        let Some(Repeats { first_rows, codes }) = Repeats::of(&only.array) else { return Ok(None) };
        let distinct = take(&only.array, &first_rows, None)?;
        let narrowed = |Argument { array, mask }: &Argument| Argument {
            array: if *mask == 0 { array.clone() } else { distinct.clone() },
            mask: *mask,
        };
        let arguments = call.arguments.iter().map(narrowed).collect();
        let results = self.run_checked(&Call { arguments, length: distinct.len(), ..*call })?;
        let results = take(&results, &codes, None)?;
        // The rows share their texts, but whatever keeps them makes a copy for each.
        check_batch(held_bytes(&results))?;
        Ok(Some(results))
    }

    fn run_checked(&self, call: &Call) -> Result<ArrayRef> {
        // The elements of an array may all be views of one long text, which a function may write
        // out for each.
        let text_bytes = |argument: &Argument| match argument.array.data_type() {
            DataType::List(element) if !element.data_type().is_primitive() => {
                held_bytes(&argument.array)
            }
            _ => 0,
        };
        reserve(2 * call.arguments.iter().map(text_bytes).sum::<usize>())?;
        let results = understudy_budget::catch_stop(|| (self.run)(call));
        super::compiled_patterns::end_batch();
        let results = results??;
        checkpoint().map(|()| results)
    }
}

/// Calls the function that the last argument but one names, with the arguments before that. A row
/// whose values it refuses, with an error of one of these classes, gets null.
pub fn null_if_refused(call: &Call, excused: &'static [&'static str]) -> Result<ArrayRef> {
    let count = call.arguments.len() - 2;
    let function = &super::named(call.argument::<&str>(count)?(0)).kernel;
    let attempt = |start, length| {
        let mut part = Call { excused, ..call.slice(start, length) };
        part.arguments.truncate(count);
        match function.run_checked(&part) {
            Err(error) if part.excuses(&error) => Ok(None),
            outcome => outcome.map(Some),
        }
    };
    if let Some(all) = attempt(0, call.length)? {
        return Ok(all);
    }
    let one = |row| Ok(attempt(row, 1)?.unwrap_or_else(|| new_null_array(call.result, 1)));
    let rows = (0..call.length).map(one).collect::<Result<Vec<_>>>()?;
    Ok(concat(&Vec::from_iter(rows.iter().map(AsRef::as_ref)))?)
}

impl Effects {
    /// A function that has declared nothing is taken to do all that its volatility allows.
    pub fn of_function(function: &ScalarUDF) -> Effects {
        if let Some(kernel) = function.inner().downcast_ref::<Kernel>() {
            return kernel.effects;
        } else if let Some(declared) = function.inner().downcast_ref::<Declared>() {
            return declared.effects;
        }
        let is_volatile = function.signature().volatility == Volatility::Volatile;
        Effects { is_volatile, acts: is_volatile, failure: Failure::Rare, ..Effects::default() }
    }
}

impl PartialEq for Kernel {
    /// The binder and the optimizer compare and hash expressions in loops of their own, which this
    /// can stop.
    fn eq(&self, other: &Kernel) -> bool {
        checkpoint_or_unwind();
        self.name == other.name
    }
}

impl Eq for Kernel {}

impl Hash for Kernel {
    fn hash<H: Hasher>(&self, state: &mut H) {
        checkpoint_or_unwind();
        self.name.hash(state);
    }
}

impl ScalarUDFImpl for Kernel {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn is_strict(&self) -> bool {
        self.strict
    }

    fn simplify(
        &self,
        arguments: Vec<Expr>,
        _: &SimplifyContext,
    ) -> EngineResult<ExprSimplifyResult> {
        Ok(match (self.simplify)(&arguments) {
            Some(simpler) => ExprSimplifyResult::Simplified(simpler),
            None => ExprSimplifyResult::Original(arguments),
        })
    }

    fn return_type(&self, types: &[DataType]) -> EngineResult<DataType> {
        // The optimizer asks this all the time, even in the midst of one rule's work on one
        // expression.
        checkpoint()?;
        Ok(match (&self.returns, types) {
            (Returns::Always(sql_type), _) => sql_type.arrow(),
            (Returns::LikeFirst, [like, ..]) | (Returns::LikeLast, [.., like]) => like.clone(),
            (Returns::ArrayOfFirst, [first, ..]) => DataType::new_list(first.clone(), true),
            (Returns::ElementOfFirst, [DataType::List(element), ..]) => element.data_type().clone(),
            _ => {
                return Err(
                    SqlError::internal(format!("{} cannot take {types:?}", self.name)).into()
                );
            }
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> EngineResult<ColumnarValue> {
        let result = call.return_field.data_type();
        if call.number_rows == 0 {
            return Ok(ColumnarValue::Array(arrow::array::new_empty_array(result)));
        }
        // The optimiser learns whether a condition rejects nulls by running it on a column of no
        // type.
        if call.args.iter().any(|value| value.data_type().is_null()) {
            return match self.strict {
                true => Ok(ColumnarValue::Array(new_null_array(result, call.number_rows))),
                false => {
                    Err(SqlError::internal(format!("{} was given a null of no type", self.name))
                        .into())
                }
            };
        }
        let constant = call.args.iter().all(|value| matches!(value, ColumnarValue::Scalar(_)));
        if constant && self.signature.volatility == Volatility::Immutable {
            return Ok(ColumnarValue::Scalar(self.run_once(call.args, result)?));
        }
        Ok(ColumnarValue::Array(self.run_on(call.args, call.number_rows, result)?))
    }
}

pub struct Argument {
    pub array: ArrayRef,
    /// Turns a row into an index: all ones for a column and zero for a constant.
    mask: usize,
}

impl Argument {
    pub fn index(&self, row: usize) -> usize {
        row & self.mask
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.array.is_null(self.index(row))
    }
}

/// One batch of a function's arguments.
pub struct Call<'a> {
    pub arguments: Vec<Argument>,
    pub length: usize,
    pub result: &'a DataType,
    /// The classes of errors for which a row may be given null. A function that does not do so is
    /// called again for each row.
    excused: &'static [&'static str],
}

impl Call<'_> {
    #[cold]
    pub fn excuses(&self, error: &SqlError) -> bool {
        self.excused.contains(&&error.state.code()[..2])
    }

    fn bytes_per_row(&self) -> usize {
        let bytes = |Argument { array, mask }: &Argument| match array.data_type() {
            DataType::List(_) if *mask == 0 => held_bytes(array),
            _ => size_of::<u128>(),
        };
        1 + self.arguments.iter().map(bytes).sum::<usize>()
    }

    fn slice(&self, start: usize, length: usize) -> Self {
        let slice = |Argument { array, mask }: &Argument| Argument {
            array: if *mask == 0 { array.clone() } else { array.slice(start, length) },
            mask: *mask,
        };
        Call { arguments: self.arguments.iter().map(slice).collect(), length, ..*self }
    }

    /// Reads the argument at `position` by row.
    pub fn argument<'c, T: Input<'c>>(&'c self, position: usize) -> Result<impl Fn(usize) -> T> {
        let Argument { array, mask } = &self.arguments[position];
        let (read, mask) = (T::reader(array)?, *mask);
        Ok(
            #[inline(always)]
            move |row: usize| read(row & mask),
        )
    }

    /// The argument at `position` with a value for each row.
    pub fn column(&self, position: usize) -> Result<ArrayRef> {
        let Argument { array, mask } = &self.arguments[position];
        Ok(if *mask == 0 {
            ScalarValue::try_from_array(array, 0)?.to_array_of_size(self.length)?
        } else {
            array.clone()
        })
    }

    pub fn shape(data_type: &DataType) -> Shape {
        match *data_type {
            DataType::Decimal128(precision, scale) => Shape { precision, scale },
            _ => panic!("the planner passed {data_type} for a decimal"),
        }
    }

    fn nulls(&self) -> Option<NullBuffer> {
        self.arguments.iter().filter(|argument| argument.array.null_count() > 0).fold(
            None,
            |nulls, argument| match argument.mask {
                0 => Some(NullBuffer::new_null(self.length)),
                _ => NullBuffer::union(nulls.as_ref(), argument.array.nulls()),
            },
        )
    }

    /// Whether the whole batch might take long, which only large values can bring about.
    fn may_be_slow(&self) -> bool {
        self.arguments.iter().any(|Argument { array, .. }| match array.data_type() {
            DataType::Utf8View => {
                let texts = array.as_string_view();
                !texts.data_buffers().is_empty()
                    && texts.lengths().max() > Some(MAX_SHORT_TEXT_BYTES)
            }
            DataType::BinaryView => {
                let values = array.as_binary_view();
                !values.data_buffers().is_empty()
                    && values.lengths().max() > Some(MAX_SHORT_TEXT_BYTES)
            }
            other => !other.is_primitive() && *other != DataType::Boolean,
        })
    }

    /// Computes each row whose arguments are all present; the others are null.
    pub fn rows<T: Output>(
        &self,
        mut compute: impl FnMut(usize) -> Result<Option<T>>,
    ) -> Result<ArrayRef> {
        let (checks_each_row, nulls) = (self.may_be_slow(), self.nulls());
        if nulls.as_ref().is_some_and(|nulls| nulls.null_count() == self.length) {
            return Ok(new_null_array(self.result, self.length));
        }
        // With one call of `compute`, it is inlined, and its result stays in registers.
        T::collect(
            self.length,
            self.result,
            #[inline(always)]
            move |row| {
                if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                    return Ok(None);
                } else if checks_each_row {
                    checkpoint()?;
                }
                compute(row)
                    .or_else(|error| if self.excuses(&error) { Ok(None) } else { Err(error) })
            },
        )
    }

    /// Like [`rows`](Self::rows), with no allocation for each. `write` appends a row's text to an
    /// empty string, or gives false for a null.
    pub fn texts(&self, write: impl FnMut(usize, &mut String) -> Result<bool>) -> Result<ArrayRef> {
        self.texts_where(self.nulls(), write)
    }

    /// The same for just the rows that are not among `nulls`, whatever their arguments are.
    pub fn texts_where(
        &self,
        nulls: Option<NullBuffer>,
        mut write: impl FnMut(usize, &mut String) -> Result<bool>,
    ) -> Result<ArrayRef> {
        let checks_each_row = self.may_be_slow();
        let mut column = StringViewBuilder::with_capacity(self.length);
        let (mut text, mut bytes) = (String::new(), 0);
        for row in 0..self.length {
            if checks_each_row {
                checkpoint()?;
            }
            text.clear();
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) && write(row, &mut text)? {
                bytes += text.len();
                check_growth(bytes, text.len())?;
                column.append_value(&text);
            } else {
                column.append_null();
            }
        }
        Ok(std::sync::Arc::new(column.finish()))
    }

    /// Combines the first two arguments in a loop without branches. `combine` also says whether its
    /// answer holds; if any does not, perhaps for the junk under a null, the caller must go row by
    /// row.
    pub fn quickly<T: ArrowPrimitiveType>(
        &self,
        combine: impl Fn(T::Native, T::Native) -> (T::Native, bool),
    ) -> Option<ArrayRef> {
        let values =
            |position: usize| &self.arguments[position].array.as_primitive::<T>().values()[..];
        let mut holds = true;
        let mut step = |left, right| {
            let (value, fine) = combine(left, right);
            holds &= fine;
            value
        };
        let results: Vec<T::Native> = match (values(0), values(1)) {
            (lefts, &[right]) => lefts.iter().map(|&left| step(left, right)).collect(),
            (&[left], rights) => rights.iter().map(|&right| step(left, right)).collect(),
            (lefts, rights) => {
                lefts.iter().zip(rights).map(|(&left, &right)| step(left, right)).collect()
            }
        };
        let array = PrimitiveArray::<T>::new(results.into(), self.nulls())
            .with_data_type(self.result.clone());
        holds.then(|| std::sync::Arc::new(array) as ArrayRef)
    }
}
