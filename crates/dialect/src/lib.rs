//! PostgreSQL's dialect on DataFusion: its types, errors, wire formats, typing rules and functions.
//!
//! DataFusion optimises and executes; it does not decide what a statement means. [`Tokens`] turns
//! text into syntax trees, and [`Binder`] binds a query's names and types by PostgreSQL's rules and
//! emits a logical plan in which every coercion is explicit. Wherever DataFusion's operator would
//! answer differently, the plan calls one of the functions that [`install`] registers, by name, on
//! gateways and workers alike. [`ColumnEncoder`] and [`ColumnDecoder`] carry values to and from the
//! client.

mod barrier;
mod bind;
mod copied_tests;
mod drawn_numbers;
mod error;
mod failing_tests;
mod functions;
mod inlined_depth;
mod lifting;
mod lists;
mod materialization;
mod optimizer;
mod orderings;
mod other_mentions;
mod packing;
mod parameters;
mod parse;
mod postgres_names;
mod regexp;
mod repeatability;
mod shared;
mod types;
mod unknown_name;
mod values;
mod wire;
mod zeros;

pub use barrier::Barrier;
pub use bind::{
    Binder, BoundQuery, BuiltInRival, Catalog, FORMER_COLUMNS, ForeignFunction, KnownRelation,
    NoTables, Relation, RelationColumn, ResultColumn, Returns, RowTable, SessionLiteral,
    SqlFunction, TableMention, Typed, assign_value, assignment_cast, check_collation, column_name,
    computed_once, explicit_cast, has_written_order, is_built_in, is_list, is_streamed,
    is_value_keyword, looks_immutable, sort_key, spelled_alike, subquery_result,
    with_built_ins_qualified, with_effects_kept, without_table,
};
pub use datafusion::sql::sqlparser::ast;
pub use drawn_numbers::{KEPT_ORDER, PLACE_IN_LIST, numbers_to_carry, unfinished_at_reads};
pub use error::{Result, SqlError, SqlState, blame, checkpoint, reserve};
pub use failing_tests::with_lazy_logic;
pub use functions::{
    CHECKED_COUNT, CHECKED_SUM, LIKE_FUNCTIONS, OrderStatistic, PARAMETER, encoding_bytes, fold,
    for_each_encoded_row, held_bytes,
};
pub use lifting::{Lifter, parameter_number};
pub use materialization::{Materialization, optimize};
pub use optimizer::{install, without_optional_rules};
pub use orderings::check_orderings;
pub use packing::{pack_column, packed, rounded, unknown_value, unpacked};
pub use parameters::{
    Parameters, fixed_parameters, has_parameter, parameter_of, plan_with_values, with_any_values,
    with_values,
};
pub use parse::{
    MAX_NAME_BYTES, SqlText, Tokens, clip_name, hidden_identifier, identifier,
    is_table_with_clauses, name_parts, parse_expression, parse_name, parse_query, reserved_words,
};
pub use postgres_names::{PostgresSetting, quote_identifier};
pub use repeatability::{is_repeatable, is_repeatable_expression, is_volatile_call};
pub use shared::Shared;
pub use types::{Element, SqlType};
pub use values::foreign::admit_column;
pub use values::numeric::Numeric;
pub use values::precision::{round_column, round_microseconds};
pub use values::zone::TimeZone;
pub use wire::{ColumnDecoder, ColumnEncoder, Format, decode, decode_value, display_value};

/// What the meaning of a statement or of a value's text depends on, besides the catalog.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Context {
    pub time_zone: TimeZone,
    /// Whether `03/04/2026` is the third of April, as under `DateStyle = DMY`.
    pub is_day_first: bool,
    /// When the transaction began, in microseconds since 1970: the value of `now()`.
    pub now: i64,
    /// When the statement began, likewise.
    pub statement_start: i64,
}

/// Joins the terms, in order, into a tree of logarithmic depth.
fn balanced<T>(mut terms: Vec<T>, join: &impl Fn(T, T) -> T) -> Option<T> {
    if terms.len() <= 1 {
        return terms.pop();
    }
    let later = terms.split_off(terms.len().div_ceil(2));
    Some(join(balanced(terms, join)?, balanced(later, join)?))
}
