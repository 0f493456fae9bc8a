//! A check, in builds with debug assertions, that a worker will run the plan that it is sent.
//!
//! DataFusion's encoding of plans silently leaves some things out, and narrows some numbers. So in
//! every test each plan is decoded again, and its nodes are compared by how they are displayed.

use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::displayable;

use super::codec::Shipped;
use crate::physical::{Codec, Plan};

/// A larger plan is mostly constants, or is nested too deeply to be displayed.
const MAX_CHECKED_BYTES: usize = 32 << 10;

/// For a plan that is sent as a template.
pub(crate) fn check_template(plan: &Plan, functions: &TaskContext) -> Result<()> {
    if !cfg!(debug_assertions) {
        return Ok(());
    }
    check(plan, &Codec::Template.write(plan)?, |encoded| Codec::Template.read(encoded, functions))
}

/// For a plan that is sent whole, as `encoded`.
pub fn check_stage(plan: &Plan, encoded: &[u8], functions: &TaskContext) -> Result<()> {
    check(plan, encoded, |encoded| Codec::Whole.read(encoded, functions))
}

fn check(plan: &Plan, encoded: &[u8], decode: impl Fn(&[u8]) -> Result<Plan>) -> Result<()> {
    if !cfg!(debug_assertions) || encoded.len() > MAX_CHECKED_BYTES {
        return Ok(());
    }
    let mut unvisited = vec![(plan.clone(), decode(encoded)?)];
    while let Some((sent, received)) = unvisited.pop() {
        // Our own nodes travel whole, but for the names that only `EXPLAIN` needs.
        if Shipped::of(&sent).is_none() {
            let [sent, received] = [&sent, &received].map(shown);
            if sent != received {
                return internal_err!("a worker would take {sent} for {received}");
            }
        }
        let inputs = sent.children().into_iter().zip(received.children());
        unvisited.extend(inputs.map(|(sent, received)| (sent.clone(), received.clone())));
    }
    Ok(())
}

fn shown(node: &Plan) -> String {
    let schema = node.schema();
    let types = Vec::from_iter(schema.fields().iter().map(|field| field.data_type()));
    format!("{} {types:?}", displayable(node.as_ref()).one_line())
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::datatypes::Schema;
    use datafusion::physical_plan::empty::EmptyExec;
    use datafusion::physical_plan::limit::LocalLimitExec;

    use super::*;

    #[test]
    fn a_number_that_its_encoding_narrows_is_noticed() {
        let check_limit = |rows| {
            let input = Arc::new(EmptyExec::new(Arc::new(Schema::empty())));
            let plan: Plan = Arc::new(LocalLimitExec::new(input, rows));
            check_template(&plan, &TaskContext::default())
        };
        assert!(check_limit(u32::MAX as usize).is_ok());
        assert!(check_limit(u32::MAX as usize + 1).is_err());
    }
}
