//! The fragments of a reused plan, whose templates are encoded only once.

use std::fmt;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::TaskContext;

use super::template::Template;
use crate::physical::compiled::{Values, compile, is_ready};
use crate::physical::streak::Streak;
use crate::physical::{Operation, Plan};

/// The top of such a fragment at the gateway. Its input is the compiled fragment.
pub struct Kept {
    fragment: Arc<KeptFragment>,
    values: Values,
}

struct KeptFragment {
    /// The fragment as it was planned. Workers are sent this, and compile it for themselves.
    planned: Plan,
    is_read_whole: bool,
    template: OnceLock<Template>,
    /// Of the plan by which an intermediate aggregator merges the tasks' rows.
    merging: OnceLock<Template>,
    pushback: Streak,
}

impl Kept {
    /// The arguments are as for [`compile`].
    pub fn over(planned: &Plan, values: &Values, is_read_whole: bool) -> Result<Plan> {
        let (template, merging, pushback) = Default::default();
        let fragment =
            KeptFragment { planned: planned.clone(), is_read_whole, template, merging, pushback };
        let kept = Kept { fragment: Arc::new(fragment), values: values.clone() };
        Ok(kept.in_place_of(planned, vec![compile(planned, values, is_read_whole)?]))
    }

    pub(in crate::physical) fn with_values(&self, values: &Values) -> Kept {
        Kept { fragment: self.fragment.clone(), values: values.clone() }
    }

    /// A fragment's operators as they were planned. Its scans, broadcasts and values may be those
    /// of another run.
    pub fn as_planned(fragment: &Plan) -> &Plan {
        Kept::of(fragment).map_or(fragment, |kept| &kept.fragment.planned)
    }

    /// Whether a fragment is kept, and needs none of its operators to run.
    pub fn is_wholly_compiled(fragment: &Plan) -> bool {
        Kept::of(fragment).is_some() && is_ready(fragment.children()[0])
    }

    /// How pushback has lately gone for a fragment, if that is kept.
    pub fn pushback_of(fragment: &Plan) -> Option<&Streak> {
        Kept::of(fragment).map(|kept| &kept.fragment.pushback)
    }

    /// `run` has this run's nodes for the placeholders of the template of `planned`.
    fn pack(
        &self,
        template: &OnceLock<Template>,
        planned: impl FnOnce() -> Result<Plan>,
        run: &Plan,
        functions: &TaskContext,
    ) -> Result<Bytes> {
        let template = match template.get() {
            Some(template) => template,
            None => {
                let made = Template::kept(&planned()?, self.fragment.is_read_whole, functions)?;
                template.get_or_init(|| made)
            }
        };
        template.pack(run, &self.values)
    }
}

/// Encodes a fragment for its workers.
pub fn pack(fragment: &Plan, functions: &TaskContext) -> Result<Bytes> {
    let planned = || Ok(Kept::as_planned(fragment).clone());
    match Kept::of(fragment) {
        Some(kept) => kept.pack(&kept.fragment.template, planned, fragment, functions),
        None => Template::once(fragment, functions)?.pack(fragment, &[]),
    }
}

/// Encodes the plan of an intermediate aggregator, which `merge` makes from the fragment and from
/// `outputs`. That must be its only node of ours.
pub fn pack_merging(
    fragment: &Plan,
    outputs: Plan,
    merge: fn(&Plan, Plan) -> Result<Plan>,
    functions: &TaskContext,
) -> Result<Bytes> {
    let planned = || merge(Kept::as_planned(fragment), outputs.clone());
    match Kept::of(fragment) {
        Some(kept) => kept.pack(&kept.fragment.merging, planned, &outputs, functions),
        None => pack(&planned()?, functions),
    }
}

impl Operation for Kept {
    const NAME: &str = "Kept";
}

impl fmt::Display for Kept {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAME)
    }
}

impl fmt::Debug for Kept {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
