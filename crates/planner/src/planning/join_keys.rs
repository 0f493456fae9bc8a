//! Telling apart the keys of a join that differ only in their casts.
//!
//! DataFusion computes each key as a column that is named after its expression, with the casts left
//! out. The keys `a IS NULL` and `a::bigint IS NULL`, which `IS NOT DISTINCT FROM` can give, would
//! be refused as two columns of one name.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};

/// The same plan with a name for each key of such joins, or `None` if it has none.
pub(crate) fn with_named_keys(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    if !plan.exists(|node| Ok(has_namesakes(node)))? {
        return Ok(None);
    }
    let name = |mut node: LogicalPlan| {
        let is_changed = has_namesakes(&node);
        if is_changed && let LogicalPlan::Join(join) = &mut node {
            let keys = join.on.iter_mut().flat_map(|(left, right)| [left, right]);
            for (nth, key) in keys.filter(|key| is_named_after_itself(key)).enumerate() {
                *key = key.clone().alias(format!("{key} #{nth}"));
            }
        }
        Ok(Transformed::new_transformed(node, is_changed))
    };
    Ok(Some(plan.clone().transform_up(name)?.data))
}

fn has_namesakes(node: &LogicalPlan) -> bool {
    let LogicalPlan::Join(join) = node else { return false };
    let keys = join.on.iter().flat_map(|(left, right)| [left, right]);
    let keys = keys.filter(|key| is_named_after_itself(key));
    let mut named = Vec::from_iter(keys.map(|key| (key.schema_name().to_string(), key)));
    named.sort_by(|first, second| first.0.cmp(&second.0));
    named.windows(2).any(|pair| pair[0].0 == pair[1].0 && pair[0].1 != pair[1].1)
}

/// A column is not computed, and DataFusion names a key that is a cast as a whole.
fn is_named_after_itself(key: &Expr) -> bool {
    !matches!(key, Expr::Column(_) | Expr::Cast(_) | Expr::TryCast(_))
}
