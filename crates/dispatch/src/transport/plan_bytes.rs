//! A plan as it is sent: what belongs to one run, and then a template that the worker may have.
//!
//! A plan that has been sent before goes without its template. A worker that lacks it refuses the
//! task, and is sent the whole. An intermediate aggregator is always given the whole of the plan
//! that it passes on, so nobody need ask a third node for one.

use bytes::{BufMut, Bytes};

/// A byte that says whether the template was sent before, and the length of the run's own part.
const HEADER_BYTES: usize = 1 + size_of::<u64>();

pub fn join(own: &[u8], template: &[u8], was_sent: bool) -> Bytes {
    let mut plan = Vec::with_capacity(HEADER_BYTES + own.len() + template.len());
    plan.put_u8(was_sent.into());
    plan.put_u64_le(own.len() as u64);
    plan.put_slice(own);
    plan.put_slice(template);
    plan.into()
}

/// The run's own part and the template, which is empty if it was left out.
pub fn split(plan: &[u8]) -> Option<(&[u8], &[u8])> {
    let ([_, length @ ..], rest) = plan.split_first_chunk::<HEADER_BYTES>()?;
    rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)
}

/// As much of the plan as a worker is likely to need.
pub fn abridged(plan: &Bytes) -> Bytes {
    match split(plan) {
        Some((own, _)) if plan[0] != 0 => plan.slice(..HEADER_BYTES + own.len()),
        _ => plan.clone(),
    }
}
