//! The two functions that a writing query needs where its rows are produced: one names the rows of
//! a table without a key, and one enforces a table's constraints.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use understudy_values::{SqlError, SqlState};

static ROW_ID: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(RowId(Signature::nullary(Volatility::Volatile)).into()));
// Volatile, so that the optimizer neither drops it nor runs it on constants for a query that has no
// rows.
static REQUIRE: LazyLock<Arc<ScalarUDF>> =
    LazyLock::new(|| Arc::new(Require(Signature::variadic_any(Volatility::Volatile)).into()));

pub(crate) fn all() -> [Arc<ScalarUDF>; 2] {
    [ROW_ID.clone(), REQUIRE.clone()]
}

/// Ids for new rows, made with no coordination: consecutive 96-bit numbers from a random start.
/// They fit inside an Arrow view and compress well. Should two runs ever overlap, the insert fails
/// on a duplicate key.
///
/// A process draws its start once. The ids of a bulk write then lie in one narrow range, so its
/// search for duplicates rules out nearly every segment by the range alone.
pub fn row_ids(count: usize) -> ArrayRef {
    static FIRST: LazyLock<u128> = LazyLock::new(rand::random);
    static TAKEN: AtomicU64 = AtomicU64::new(0);
    let start = FIRST.wrapping_add(TAKEN.fetch_add(count as u64, Ordering::Relaxed).into());
    let id = |offset| {
        <[u8; 12]>::try_from(&start.wrapping_add(offset).to_be_bytes()[4..]).expect("twelve bytes")
    };
    Arc::new(BinaryViewArray::from_iter_values((0..count as u128).map(id)))
}

/// [`row_ids`], in a plan.
pub fn new_row_id() -> Expr {
    ROW_ID.call(Vec::new())
}

pub fn is_new_row_id(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func == *ROW_ID)
}

/// Gives `value`, but raises a test's error for a row in which that test is false. The error's
/// detail shows the `naming` columns of the row.
pub fn require(value: Expr, tests: Vec<(Expr, SqlError)>, naming: Vec<(&str, Expr)>) -> Expr {
    if tests.is_empty() {
        return value;
    }
    let (names, named): (Vec<_>, Vec<_>) = naming.into_iter().unzip();
    let mut arguments = vec![value, lit(names.join(", ")), lit(named.len() as u64)];
    arguments.extend(named);
    arguments.extend(
        tests
            .into_iter()
            .flat_map(|(test, error)| [test, lit(error.state.code()), lit(error.message)]),
    );
    REQUIRE.call(arguments)
}

/// The value that a call of [`require`] gives.
pub fn required_value(expr: &Expr) -> Option<&Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    call.args.first().filter(|_| call.func == *REQUIRE)
}

/// The same, in a physical plan.
pub(crate) fn required_argument(
    expression: &Arc<dyn PhysicalExpr>,
) -> Option<&Arc<dyn PhysicalExpr>> {
    let call = expression.downcast_ref::<ScalarFunctionExpr>()?;
    call.args().first().filter(|_| call.name() == REQUIRE.name())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct RowId(Signature);

impl ScalarUDFImpl for RowId {
    fn name(&self) -> &str {
        "new row id"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::BinaryView)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(ColumnarValue::Array(row_ids(call.number_rows)))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Require(Signature);

impl ScalarUDFImpl for Require {
    fn name(&self) -> &str {
        "require constraints"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [value, names, ColumnarValue::Scalar(ScalarValue::UInt64(Some(count))), rest @ ..] =
            &call.args[..]
        else {
            return internal_err!("constraints were required with the wrong arguments");
        };
        let (named, tests) = rest.split_at(*count as usize);
        for [test, state, message] in tests.as_chunks().0 {
            let holds = test.to_array(call.number_rows)?;
            if holds.as_boolean().false_count() > 0 {
                let row =
                    holds.as_boolean().iter().position(|holds| holds == Some(false)).unwrap_or(0);
                let values: Vec<_> =
                    named.iter().map(|column| text_at(column, row)).collect::<Result<_>>()?;
                let detail =
                    format!("Failing row has ({})=({}).", text_at(names, 0)?, values.join(", "));
                let error = SqlState::new(&text_at(state, 0)?).error(text_at(message, 0)?);
                return Err(if named.is_empty() { error } else { error.with_detail(detail) }.into());
            }
        }
        Ok(value.clone())
    }
}

fn text_at(column: &ColumnarValue, row: usize) -> Result<String> {
    let array = column.to_array(row + 1)?;
    Ok(if array.is_null(row) { "null".to_owned() } else { array_value_to_string(&array, row)? })
}
