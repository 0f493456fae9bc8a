//! The functions and operators whose answers are PostgreSQL's own.
//!
//! Each is a [`Kernel`] with a unique name, so a plan that reaches a worker finds it again by that
//! name. Those that SQL can name are also listed as overloads, which the planner chooses among as
//! PostgreSQL does. Operators are overloads of names such as `add`, and casts are overloads of
//! `cast`.

/// Declares strict functions of one row. The SQL signature follows from the Rust types; a last
/// argument of type `TimeZone` is supplied by the planner. A body gives its type, or an `Option` of
/// it. It fails by means of `?`, so one without that is declared never to fail.
macro_rules! functions {
    ($library:ident; $($($name:literal)|+ ($($argument:ident: $type:ty),*)
        -> $result:ty $body:block)*) => {$(
        $library.overload_failing(
            stringify!($body).contains('?') || stringify!($body).contains("return"),
            &[$($name),+],
            &[$(<$type as $crate::Input>::TYPE),*],
            <$result as $crate::Output>::TYPE,
            |call| {
                let mut _positions = 0..;
                $(let $argument = call.argument::<$type>(_positions.next().unwrap_or(0))?;)*
                call.rows::<$result>(|_row| {
                    $(let $argument = $argument(_row);)*
                    Ok(Into::into($body))
                })
            },
        );
    )*};
}

/// Likewise for functions whose bodies append their text to the empty string `$out`.
macro_rules! text_functions {
    ($library:ident, $out:ident; $($name:literal ($($argument:ident: $type:ty),*)
        $body:block)*) => {$(
        $library.overload_failing(
            stringify!($body).contains('?'),
            &[$name],
            &[$(<$type as $crate::Input>::TYPE),*],
            understudy_values::SqlType::Text,
            |call| {
                let mut positions = 0..;
                $(let $argument = call.argument::<$type>(positions.next().unwrap_or(0))?;)*
                call.texts(|row, $out| {
                    $(let $argument = $argument(row);)*
                    $body;
                    Ok(true)
                })
            },
        );
    )*};
}

mod any_array;
mod array_parts;
mod arrays;
mod casts;
mod columns;
mod compiled_patterns;
mod copies;
mod decimals;
mod distinct_values;
mod effects;
mod encoding;
mod exclusion;
mod fields;
mod gathering;
mod json;
mod kernel;
mod key_table;
mod like;
mod list_pieces;
mod moments;
mod numbers;
mod order_statistics;
mod packed_order;
mod packing;
mod patterns;
mod present;
mod repeats;
mod row_format;
mod series;
mod sorted_lists;
mod templates;
mod temporal;
mod text;
mod total;
mod unless_it_fails;
mod with_value;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use datafusion_expr::{Expr, ScalarUDF};
use understudy_values::{Result, SqlType};

pub use any_array::ANY_ARRAY;
pub use array_parts::sorted_array;
pub use casts::ROW_TAG;
use columns::{Input, Output};
pub use distinct_values::COUNT_TEXTS;
pub use effects::{Declared, Effects, Failure, Sequences, can_fail, has_effect, is_volatile_call};
pub use encoding::{Encoding, Transcoder};
pub use exclusion::{EXCLUDING, Exclusion, aggregate_behind, excluding};
pub use fields::{EXTRACT, EXTRACT_TO_COMPARE, Field};
pub use gathering::{GATHER, GATHER_FRAME};
use kernel::{Call, Kernel, Returns};
pub use key_table::KeyTable;
pub use like::{LIKE_FUNCTIONS, like};
pub use order_statistics::{ORDER_STATISTICS, OrderStatistic};
pub use packed_order::sorted_positions;
pub use packing::{pack_column, packed, rounded, unknown_value, unpacked};
pub use present::{NEXT_PRESENT, NTH_PRESENT};
pub use row_format::{encoding_bytes, for_each_encoded_row};
pub use total::{
    Arguments, CHECKED_COUNT, CHECKED_SUM, FOLDS, FramePart, OverFrames, Parking, fold, over_frames,
};
pub use unless_it_fails::{UNLESS_IT_FAILS, quick_form, unless_it_fails};
pub use with_value::{WITH_VALUE, is_large, variable, with_value};

/// Stands for an `IN` list in a generic plan, until its parameters are known.
pub const IS_LISTED: &str = "is_listed";

/// Takes the position of a generic plan's parameter and its value, and gives the value.
pub const PARAMETER: &str = "parameter";

pub fn scalar_functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    LIBRARY.by_name.values().map(|function| function.udf.clone())
}

static LIBRARY: LazyLock<Library> = LazyLock::new(|| {
    let mut library = Library::default();
    let parts = [
        array_parts::declare,
        arrays::declare,
        casts::declare,
        decimals::declare,
        fields::declare,
        json::declare,
        like::declare,
        moments::declare,
        numbers::declare,
        patterns::declare,
        series::declare,
        temporal::declare,
        templates::declare,
        text::declare,
    ];
    parts.iter().for_each(|declare| declare(&mut library));
    // These only mark where a subquery stands while its statement is being planned.
    for marker in ["subquery_exists", "subquery_value"] {
        library.infallible(marker, Returns::LikeLast, |_| {
            Err(understudy_values::SqlError::unsupported("a subquery in this position"))
        });
    }
    // And these, the values that must be computed only once.
    for marker in ["volatile_operand", "large_operand", "once_per_row"] {
        library.infallible(marker, Returns::LikeLast, |call| call.column(1));
    }
    library.infallible("null_if_refused", Returns::LikeLast, |call| {
        kernel::null_if_refused(call, &["22", "54", "0A"])
    });
    library.internal("null_if_invalid", Returns::LikeLast, |call| {
        kernel::null_if_refused(call, &["22"])
    });
    library.infallible(PARAMETER, Returns::LikeLast, |call| call.column(1));
    let is_listed = Kernel::new(IS_LISTED.to_owned(), Returns::Always(SqlType::Bool), |_| {
        Err(understudy_values::SqlError::internal("a list was tested before its items were known"))
    });
    library.add(is_listed.strict().failing(Failure::Never));
    library
});

#[derive(Default)]
struct Library {
    by_name: BTreeMap<String, Function>,
    overloads: BTreeMap<&'static str, Vec<Overload>>,
}

#[derive(Clone)]
pub struct Function {
    kernel: Kernel,
    udf: Arc<ScalarUDF>,
}

pub struct Overload {
    pub parameters: Vec<SqlType>,
    pub takes_zone: bool,
    pub returns: SqlType,
    pub function: Function,
}

impl Library {
    fn add(&mut self, kernel: Kernel) -> Function {
        let function = Function { udf: Arc::new(ScalarUDF::new_from_impl(kernel.clone())), kernel };
        let earlier = self.by_name.insert(function.udf.name().to_owned(), function.clone());
        assert!(earlier.is_none(), "two functions are named {}", function.udf.name());
        function
    }

    /// A function that only the planner calls, whose types do not fit one signature.
    fn internal(&mut self, name: &str, returns: Returns, run: fn(&Call) -> Result<ArrayRef>) {
        self.add(Kernel::new(name.to_owned(), returns, run));
    }

    /// Likewise for one that refuses no value.
    fn infallible(&mut self, name: &str, returns: Returns, run: fn(&Call) -> Result<ArrayRef>) {
        self.add(Kernel::new(name.to_owned(), returns, run).failing(Failure::Never));
    }

    fn overload(
        &mut self,
        names: &[&'static str],
        arguments: &[SqlType],
        returns: SqlType,
        run: fn(&Call) -> Result<ArrayRef>,
    ) {
        self.overload_failing(true, names, arguments, returns, run);
    }

    fn overload_failing(
        &mut self,
        may_fail: bool,
        names: &[&'static str],
        arguments: &[SqlType],
        returns: SqlType,
        run: fn(&Call) -> Result<ArrayRef>,
    ) {
        let parameters: Vec<SqlType> =
            arguments.iter().copied().filter(|&type_| type_ != SqlType::Unknown).collect();
        let mut words = vec![names[0]];
        words.extend(parameters.iter().map(|parameter| parameter.name()));
        if names[0] == "cast" || parameters.is_empty() {
            words.push(returns.name());
        }
        let kernel = Kernel::new(words.join("_"), Returns::Always(returns), run).strict();
        let kernel = match names[0] {
            "random" | "clock_timestamp" | "gen_random_uuid" => {
                kernel.volatile().failing(Failure::Never)
            }
            "divide" | "modulo" => kernel.failing(Failure::ByDivisor),
            "to_date" | "ln" | "log" | "sqrt" => kernel.failing(Failure::Common),
            _ if may_fail => kernel,
            _ => kernel.failing(Failure::Never),
        };
        let (function, takes_zone) = (self.add(kernel), parameters.len() < arguments.len());
        for name in names {
            let overload = Overload {
                parameters: parameters.clone(),
                takes_zone,
                returns,
                function: function.clone(),
            };
            self.overloads.entry(name).or_default().push(overload);
        }
    }
}

pub fn overloads(name: &str) -> &'static [Overload] {
    LIBRARY.overloads.get(name).map_or(&[], Vec::as_slice)
}

/// The function with this unique name, which the planner's own code supplies.
pub fn named(name: &str) -> &'static Function {
    LIBRARY.by_name.get(name).unwrap_or_else(|| panic!("no function is named {name}"))
}

/// Whether the function is one of these, and not the catalog's.
pub fn is_built_in(name: &str) -> bool {
    LIBRARY.by_name.contains_key(name)
}

pub fn call(name: &str, arguments: impl Into<Vec<Expr>>) -> Expr {
    named(name).apply(arguments.into())
}

impl Function {
    /// A call, or its value if the arguments are constants. A failure is left for execution, which
    /// may never reach it.
    pub fn apply(&self, arguments: Vec<Expr>) -> Expr {
        match self.kernel.fold(&arguments) {
            Some(Ok(value)) => Expr::Literal(value, None),
            _ => self.unfolded(arguments),
        }
    }

    pub fn is_immutable(&self) -> bool {
        self.udf.signature().volatility == datafusion_expr::Volatility::Immutable
    }

    pub fn unfolded(&self, arguments: Vec<Expr>) -> Expr {
        Expr::ScalarFunction(datafusion_expr::expr::ScalarFunction::new_udf(
            self.udf.clone(),
            arguments,
        ))
    }
}

/// The value of an expression that is made of constants and these functions, with the error if it
/// fails.
pub fn evaluate(expr: &Expr) -> Option<Result<datafusion_common::ScalarValue>> {
    match expr {
        Expr::Literal(value, _) => Some(Ok(value.clone())),
        Expr::ScalarFunction(call) => {
            let arguments: Result<Vec<_>> =
                call.args.iter().map(evaluate).collect::<Option<_>>()?;
            let arguments = match arguments {
                Ok(values) => {
                    values.into_iter().map(|value| Expr::Literal(value, None)).collect::<Vec<_>>()
                }
                Err(error) => return Some(Err(error)),
            };
            LIBRARY.by_name.get(call.name())?.kernel.fold(&arguments)
        }
        _ => None,
    }
}
