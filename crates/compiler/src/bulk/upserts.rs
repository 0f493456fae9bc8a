//! What the lowering of `ON CONFLICT` must know of its arm, and how it finds the conflicting rows.

use std::ops::ControlFlow;

use understudy_catalog::Table;
use understudy_parser::ast::{BinaryOperator, Expr};
use understudy_parser::walk;
use understudy_syntax::{Arm, Assignment, Effect, ReferentialAction, build};
use understudy_values::{Result, identifier};

use crate::targets::Arbiter;

pub const EXCLUDED: &str = "excluded";
/// The hidden column of `excluded` that gives the order of the proposed rows.
pub const ORDINAL: &str = "ordinal";
/// The one that says whether a row is the first with its key, where [that matters](sets_once).
pub const IS_FIRST: &str = "is first";

pub fn may_vacate(table: &Table, arm: &Arm, arbiters: &[Arbiter]) -> bool {
    matches!(&arm.effect, Effect::Update(assignments)
        if arbiters.iter().any(|arbiter| arbiter.may_be_vacated(table, assignments)))
}

/// Whether `DO UPDATE` may call for an action on its own table, which makes the order of the rows
/// matter.
pub fn acts_on_itself(table: &Table, arm: &Arm) -> bool {
    let Effect::Update(assignments) = &arm.effect else { return false };
    let keys = table.keys_to_itself().filter(|key| key.on_update != ReferentialAction::NoAction);
    let mut referenced = keys.flat_map(|key| &key.referenced);
    referenced.any(|&id| assignments.iter().any(|it| it.column == table.definition.name_of(id)))
}

/// Whether `SET` must be computed only for the first row with each key. Unless `WHERE` can tell
/// them apart, a later one is inserted in the place that the first has vacated, or is an error, or
/// is passed over like the first.
pub fn sets_once(table: &Table, arm: &Arm, arbiters: &[Arbiter]) -> bool {
    let computes = |it: &Assignment| {
        !it.keeps_proposed_value() && !matches!(build::unnested(&it.value), Expr::Value(_))
    };
    arm.condition.as_ref().is_none_or(tests_only_existing_row)
        && may_vacate(table, arm, arbiters)
        && matches!(&arm.effect, Effect::Update(assignments) if assignments.iter().any(computes))
}

/// Whether the `WHERE` of `DO UPDATE` is sure to give the same for all the rows that meet one row.
fn tests_only_existing_row(condition: &Expr) -> bool {
    let visit = |part: &Expr| match part {
        Expr::CompoundIdentifier(parts) if identifier(&parts[0]) != EXCLUDED => {
            ControlFlow::Continue(())
        }
        Expr::Value(_)
        | Expr::Nested(_)
        | Expr::Cast { .. }
        | Expr::UnaryOp { .. }
        | Expr::BinaryOp { .. }
        | Expr::Between { .. }
        | Expr::InList { .. }
        | Expr::IsNull(_)
        | Expr::IsNotNull(_) => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
    };
    walk::visit_expressions(condition, visit).is_continue()
}

/// The condition that the proposed row and the table's row called `alias` have the same key.
pub fn conflicts_with(
    table: &Table,
    (alias, is_guarded): (&str, bool),
    arbiter: &Arbiter,
) -> Result<Expr> {
    let mut existing = arbiter.key(table, alias)?;
    for (part, _) in existing.iter_mut().filter(|_| is_guarded) {
        build::replace_columns(part, |_, name| Some(build::hidden_column(alias, name)));
    }
    let pairs = arbiter.key(table, EXCLUDED)?.into_iter().zip(existing);
    let same = |((proposed, nulls_are_distinct), (existing, _))| match nulls_are_distinct {
        true => build::binary(proposed, BinaryOperator::Eq, existing),
        false => Expr::IsNotDistinctFrom(Box::new(proposed), Box::new(existing)),
    };
    Ok(build::all(pairs.map(same)).expect("a key has parts"))
}
