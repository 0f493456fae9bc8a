//! From a query's syntax tree to a logical plan, by PostgreSQL's rules of names and types.
//!
//! [`Binder`] emits a plan in which every coercion is explicit. Wherever DataFusion's operator
//! would answer differently, the plan calls one of our functions. [`Lifter`] turns a tree's
//! constants into parameters beforehand, so that one plan can serve many values.

mod bind;
mod lifting;

pub use bind::{
    Binder, BoundQuery, BuiltInRival, Catalog, ConstantList, FORMER_COLUMNS, FORMER_ROWS,
    ForeignFunction, KnownRelation, LockedTables, NEWER_ROW, NoTables, Overload, Relation,
    RelationColumn, Returns, RowTable, Session, SessionLiteral, SqlFunction, StoredCondition,
    TableMention, Typed, assign_value, assignment_cast, check_collation, choose_overload,
    column_name, computed_once, explicit_cast, has_written_order, is_built_in, is_list,
    is_streamed, is_value_keyword, is_volatile, looks_immutable, may_group_by_constant, sort_key,
    spelled_alike, subquery_result, with_all_effects_kept, with_built_ins_qualified,
    with_effects_kept, without_table,
};
pub use lifting::{Lifter, parameter_number};
