//! The part of the [list of unsettled transactions](super::unsettled) that a read carries.
//!
//! A query of a large system takes hundreds of them to each of hundreds of processes. So a task
//! gets only those that may have rows on its slices, and they are encoded once, as the steps from
//! each of a gateway's transactions to its next.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use understudy_host::codec;
use understudy_placement::{SliceId, Timestamp, TransactionId};

use super::GatewayProcess;

/// A transaction's place in the serial order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// It commits at this timestamp, if at all.
    pub timestamp: Timestamp,
    /// It has committed. Otherwise it is still validating its reads at that timestamp.
    pub is_decided: bool,
}

/// A superset of some slices, in one word however many there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SliceMask(u64);

impl SliceMask {
    pub fn of(slices: impl IntoIterator<Item = SliceId>) -> SliceMask {
        SliceMask(slices.into_iter().fold(0, |mask, slice| mask | 1 << (slice.0 % u64::BITS)))
    }

    pub fn may_include(self, slice: SliceId) -> bool {
        self.0 & SliceMask::of([slice]).0 != 0
    }
}

/// The part of the list that one request needs. It is cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Outcomes(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    listed: Vec<(TransactionId, Stamp)>,
    /// For each of those, where it has rows, if that is known. This is not sent.
    rows_on: Vec<RowsOn>,
    /// The slices to which it has been narrowed.
    only_for: Option<SliceMask>,
    encoded: OnceLock<Bytes>,
}

type RowsOn = Option<Arc<[SliceId]>>;

/// How a transaction's number and timestamp differ from those before it, and whether it is decided.
type Step = (u64, i64, bool);

impl Outcomes {
    pub(super) fn in_order(
        all: impl Iterator<Item = ((TransactionId, Stamp), RowsOn)>,
    ) -> Outcomes {
        let (listed, rows_on) = all.unzip();
        Outcomes(Arc::new(Shared { listed, rows_on, ..Shared::default() }))
    }

    /// The part that a read of only these slices needs.
    pub fn for_slices(&self, slices: impl Iterator<Item = SliceId> + Clone) -> Outcomes {
        let Shared { listed, rows_on, .. } = &*self.0;
        if rows_on.is_empty() {
            return self.clone();
        }
        let mut is_read = vec![false; slices.clone().max().map_or(0, |last| last.0 as usize + 1)];
        slices.clone().for_each(|slice| is_read[slice.0 as usize] = true);
        let is_read = |slice: &SliceId| is_read.get(slice.0 as usize) == Some(&true);
        let is_met = |on: &RowsOn| on.as_ref().is_none_or(|on| on.iter().any(is_read));
        let listed = listed.iter().zip(rows_on).filter(|(_, on)| is_met(on)).map(|it| *it.0);
        let (listed, only_for) = (listed.collect(), Some(SliceMask::of(slices)));
        Outcomes(Arc::new(Shared { listed, only_for, ..Shared::default() }))
    }

    /// False if it has been narrowed to other slices, though that is not always noticed.
    pub fn may_serve(&self, slice: SliceId) -> bool {
        self.0.only_for.is_none_or(|slices| slices.may_include(slice))
    }

    /// `None` if the transaction is not listed.
    pub fn of(&self, transaction: TransactionId) -> Option<Stamp> {
        let found = self.0.listed.binary_search_by_key(&transaction, |(listed, _)| *listed);
        found.ok().map(|nth| self.0.listed[nth].1)
    }

    /// The listed transactions, in the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = (TransactionId, Stamp)> {
        self.0.listed.iter().copied()
    }

    fn encoded(&self) -> &Bytes {
        let process = |id: &TransactionId| (id.gateway, id.incarnation);
        self.0.encoded.get_or_init(|| {
            let (mut runs, mut timestamp) = (Vec::<(GatewayProcess, Vec<Step>)>::new(), 0);
            for run in self.0.listed.chunk_by(|one, next| process(&one.0) == process(&next.0)) {
                let mut sequence = 0;
                let step = |&(id, stamp): &(TransactionId, Stamp)| {
                    let later = stamp.timestamp.0.wrapping_sub(timestamp).cast_signed();
                    let step = (id.sequence.wrapping_sub(sequence), later, stamp.is_decided);
                    (sequence, timestamp) = (id.sequence, stamp.timestamp.0);
                    step
                };
                runs.push((process(&run[0].0), run.iter().map(step).collect()));
            }
            codec::encode(&(runs, self.0.only_for))
        })
    }
}

impl PartialEq for Outcomes {
    fn eq(&self, other: &Outcomes) -> bool {
        self.0.listed == other.0.listed
    }
}

impl Eq for Outcomes {}

impl Hash for Outcomes {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.listed.hash(hasher);
    }
}

impl Serialize for Outcomes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.encoded().serialize(to)
    }
}

impl<'de> Deserialize<'de> for Outcomes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Outcomes, D::Error> {
        let encoded = Bytes::deserialize(from)?;
        let (runs, only_for): (Vec<(GatewayProcess, Vec<Step>)>, _) =
            codec::decode(&encoded).map_err(D::Error::custom)?;
        let mut listed = Vec::with_capacity(runs.iter().map(|(_, steps)| steps.len()).sum());
        let mut timestamp = Timestamp(0);
        for ((gateway, incarnation), steps) in runs {
            let mut id = TransactionId { gateway, incarnation, sequence: 0 };
            for (further, later, is_decided) in steps {
                id.sequence = id.sequence.wrapping_add(further);
                timestamp.0 = timestamp.0.wrapping_add_signed(later);
                listed.push((id, Stamp { timestamp, is_decided }));
            }
        }
        Ok(Outcomes(Arc::new(Shared {
            listed,
            rows_on: Vec::new(),
            only_for,
            encoded: encoded.into(),
        })))
    }
}

#[cfg(test)]
mod tests {
    use understudy_placement::{GatewayId, Incarnation};

    use super::*;

    #[test]
    fn a_list_arrives_whole_in_about_six_bytes_for_each_commit() {
        const MILLISECOND: u64 = 2_048_000;
        let commit = |nth: u64| {
            let (gateway, incarnation) = (GatewayId(nth as u32 / 50), Incarnation(nth / 25 + 1));
            // They are not decided in the order in which they began.
            let timestamp = Timestamp((1 << 61) + (nth % 25 * 12 + nth * 7 % 30) * MILLISECOND);
            let id = TransactionId { gateway, incarnation, sequence: 9_000_000 + 3 * nth };
            (id, Stamp { timestamp, is_decided: !nth.is_multiple_of(9) })
        };
        for count in [0, 1, 500] {
            let sent = Outcomes::in_order((0..count).map(|nth| (commit(nth), None)));
            let bytes = codec::encode(&sent);
            assert_eq!(codec::decode::<Outcomes>(&bytes).unwrap(), sent);
            assert!(bytes.len() as u64 <= 20 + count * 13 / 2, "{}", bytes.len());
        }
    }

    #[test]
    fn a_task_gets_the_commits_on_its_slices_and_those_whose_slices_are_not_named() {
        let (gateway, incarnation) = (GatewayId(0), Incarnation(1));
        let stamp = Stamp { timestamp: Timestamp(1), is_decided: true };
        let places = [Some(&[1, 2][..]), Some(&[3, 9_000]), None, Some(&[]), Some(&[66, 130])];
        let commit = |(sequence, on): (u64, Option<&[u32]>)| {
            let on = on.map(|on| on.iter().copied().map(SliceId).collect());
            ((TransactionId { gateway, incarnation, sequence }, stamp), on)
        };
        let all = Outcomes::in_order((0..).zip(places).map(commit));
        let part = all.for_slices([SliceId(2), SliceId(3)].into_iter());
        let sent: Outcomes = codec::decode(&codec::encode(&part)).unwrap();
        assert_eq!(Vec::from_iter(sent.iter().map(|(id, _)| id.sequence)), [0, 1, 2]);
        assert!(sent.may_serve(SliceId(3)) && !sent.may_serve(SliceId(4)));
    }
}
