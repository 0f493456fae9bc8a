//! Scalar functions that are defined by closures. They run on the gateway, one row at a time, so
//! they may capture whatever they need from the session.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    Volatility,
};
use understudy_binder::ForeignFunction;
use understudy_rows::{Value, value_at};
use understudy_values::{Result, SqlType};

use crate::{Cell, Oid, cell};

/// The arguments for one row. The first is never null, because the result is then null without a
/// call. The others may be.
pub struct Arguments(Vec<Value>, Vec<String>);

impl Arguments {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn integer(&self, position: usize) -> Option<i64> {
        if let Some(Value::Integer(integer)) = self.0.get(position) { Some(*integer) } else { None }
    }

    /// The argument as an oid, or zero if it is null.
    pub fn oid(&self, position: usize) -> Oid {
        self.integer(position).unwrap_or(0) as Oid
    }

    /// The argument as text, or the empty string if it is null.
    pub fn text(&self, position: usize) -> &str {
        if let Some(Value::Text(text)) = self.0.get(position) { text } else { "" }
    }

    /// The elements of the only argument, if that is an array of text, less any nulls.
    pub fn texts(&self) -> &[String] {
        &self.1
    }

    pub fn is_true(&self, position: usize) -> bool {
        self.0.get(position) == Some(&Value::Boolean(true))
    }
}

/// Defines a function whose last `optional` parameters may be left out. A `Volatile` function runs
/// only when the query does, while a `Stable` one may run during planning.
pub fn function<C: Cell>(
    name: &str,
    (parameters, optional): (&[SqlType], usize),
    returns: SqlType,
    volatility: Volatility,
    run: impl Fn(&Arguments) -> Result<C> + Send + Sync + 'static,
) -> ForeignFunction {
    let body = Body {
        // The prefix keeps it from being mistaken for a function that workers can run.
        name: format!("pg_catalog.{name}"),
        returns,
        signature: Signature::one_of(
            (parameters.len() - optional..=parameters.len())
                .map(|count| match count {
                    0 => TypeSignature::Nullary,
                    _ => TypeSignature::Any(count),
                })
                .collect(),
            volatility,
        ),
        run: Box::new(move |arguments| Ok(run(arguments)?.text())),
    };
    ForeignFunction {
        parameters: parameters.to_vec(),
        optional,
        returns,
        body: Arc::new(ScalarUDF::new_from_impl(body)),
        effects: None,
    }
}

type Run = Box<dyn Fn(&Arguments) -> Result<Option<String>> + Send + Sync>;

struct Body {
    name: String,
    returns: SqlType,
    signature: Signature,
    run: Run,
}

impl ScalarUDFImpl for Body {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> datafusion::common::Result<DataType> {
        Ok(self.returns.arrow())
    }

    fn invoke_with_args(
        &self,
        call: ScalarFunctionArgs,
    ) -> datafusion::common::Result<ColumnarValue> {
        let columns = call.args.iter().map(|value| value.to_array(call.number_rows));
        let columns = columns.collect::<datafusion::common::Result<Vec<_>>>()?;
        let answer = |row| {
            if let Some(lists) = columns.first().and_then(|it| it.as_list_opt::<i32>()) {
                let texts = lists.value(row);
                let texts = texts.as_string_view().iter().flatten().map(str::to_owned).collect();
                let call = || (self.run)(&Arguments(Vec::new(), texts));
                return lists.is_valid(row).then(call).unwrap_or(Ok(None));
            }
            let values: Vec<_> =
                columns.iter().map(|column| value_at(column, row)).collect::<Result<_, _>>()?;
            if values.first().is_some_and(Value::is_null) {
                Ok(None)
            } else {
                (self.run)(&Arguments(values, Vec::new()))
            }
        };
        Ok(ColumnarValue::Array(cell::array(self.returns, (0..call.number_rows).map(answer))?))
    }
}

impl fmt::Debug for Body {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

/// Within one statement, a name and the arguments' types decide the function.
impl PartialEq for Body {
    fn eq(&self, other: &Body) -> bool {
        self.name == other.name
    }
}

impl Eq for Body {}

impl Hash for Body {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}
