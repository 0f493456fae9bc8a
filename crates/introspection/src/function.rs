//! A function that runs on the gateway, a row at a time, and may hold whatever it needs of the session.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};
use understudy_dialect::{ForeignFunction, Result, SqlType};
use understudy_rows::{Value, value_at};

use crate::{Cell, Oid, cell};

/// One row's arguments. Only the first is sure not to be null, since the answer is null if it is.
pub struct Arguments(Vec<Value>);

impl Arguments {
    pub fn integer(&self, position: usize) -> Option<i64> {
        if let Some(Value::Integer(integer)) = self.0.get(position) { Some(*integer) } else { None }
    }

    /// Zero for null.
    pub fn oid(&self, position: usize) -> Oid {
        self.integer(position).unwrap_or(0) as Oid
    }

    /// Empty for null.
    pub fn text(&self, position: usize) -> &str {
        if let Some(Value::Text(text)) = self.0.get(position) { text } else { "" }
    }

    pub fn is_true(&self, position: usize) -> bool {
        self.0.get(position) == Some(&Value::Boolean(true))
    }
}

/// A function whose last `optional` parameters may be left out. One that is `Volatile` runs only with the query;
/// one that is `Stable` may run while it is planned.
pub fn function<C: Cell>(
    name: &str,
    (parameters, optional): (&[SqlType], usize),
    returns: SqlType,
    volatility: Volatility,
    run: impl Fn(&Arguments) -> Result<C> + Send + Sync + 'static,
) -> ForeignFunction {
    let body = Body {
        // Workers must not take it for a function of theirs.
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

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> datafusion::common::Result<ColumnarValue> {
        let columns = call.args.iter().map(|value| value.to_array(call.number_rows));
        let columns = columns.collect::<datafusion::common::Result<Vec<_>>>()?;
        let answer = |row| {
            let values: Vec<_> =
                columns.iter().map(|column| value_at(column, row)).collect::<Result<_, _>>()?;
            if values.first().is_some_and(Value::is_null) { Ok(None) } else { (self.run)(&Arguments(values)) }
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
