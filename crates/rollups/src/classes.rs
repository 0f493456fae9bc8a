//! Classes: sets of a column's values that no query has told apart.
//!
//! A report by category looks each sale's product up, and uses only the category that it finds. So
//! a rollup can keep one group for all of a category's products, under one of them, the class's
//! *representative*. The report looks that one up as it would any other, and so the rollup needs
//! to hold no label, nor to know where labels come from.
//!
//! The premise is that the lookup gives every value of a class what it gives the representative.
//! [`Classes::suit`] tests that on the lookup itself. A value that is in no class represents
//! itself, so a product that is added later changes nothing.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use understudy_rows::TableId;
use xxhash_rust::xxh3::Xxh3;

/// What a [`Lookup`] gives for a key whose rows are dropped.
pub const NO_MATCH: u32 = u32::MAX;

const MAX_CLASSES: usize = 1024;
const MAX_KEYS: u64 = 2 << 20;
/// Each key that is in no class has groups of its own. So many such are put up with.
const MAX_UNCLASSED_KEYS: usize = 128;

/// What one join of a query does with the values of a column.
pub trait Lookup {
    /// Equal only for lookups that give the same labels.
    fn name(&self) -> u128;

    /// The least and the greatest key that may have a match.
    fn bounds(&self) -> [i64; 2];

    /// Equal for two keys only if the query cannot tell them apart by this join.
    fn label(&self, key: i64) -> u32;
}

/// A partition of a range of integers.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Classes {
    least: i64,
    /// For each integer from the least on.
    class_of: Vec<u16>,
    /// The least integer of each class.
    representatives: Vec<i64>,
    name: u128,
    /// The tables whose keys and labels have shaped it, and which it therefore tells about.
    sources: BTreeSet<TableId>,
}

/// How some classes fit a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    Good,
    /// They give right answers, but leave too many of its keys out.
    Outgrown,
    /// It tells some values of a class apart.
    Wrong,
}

impl Classes {
    /// The position of a key's class among the [representatives](Self::representatives).
    #[inline]
    pub fn class_of(&self, key: i64) -> Option<u32> {
        // A key below the least lands beyond the last.
        self.class_of.get(key.wrapping_sub(self.least) as usize).map(|&class| class.into())
    }

    /// One value of each class.
    pub fn representatives(&self) -> &[i64] {
        &self.representatives
    }

    pub(crate) fn name(&self) -> u128 {
        self.name
    }

    pub(crate) fn sources(&self) -> impl Iterator<Item = TableId> {
        self.sources.iter().copied()
    }

    fn keys(&self) -> impl Iterator<Item = i64> {
        (0..self.class_of.len() as i64).map(|above| self.least + above)
    }

    /// Whether the lookup treats all the values of each class alike.
    pub fn suit(&self, lookup: &dyn Lookup) -> bool {
        let labels = Vec::from_iter(self.representatives.iter().map(|&key| lookup.label(key)));
        let mut classed = self.keys().zip(&self.class_of);
        classed.all(|(key, &class)| lookup.label(key) == labels[usize::from(class)])
    }

    pub(crate) fn fit(&self, lookup: &dyn Lookup) -> Fit {
        if !self.suit(lookup) {
            return Fit::Wrong;
        }
        let [least, greatest] = lookup.bounds();
        let is_left_out =
            |&key: &i64| self.class_of(key).is_none() && lookup.label(key) != NO_MATCH;
        let most = MAX_UNCLASSED_KEYS.min(self.class_of.len());
        match (least..=greatest).filter(is_left_out).nth(most) {
            Some(_) => Fit::Outgrown,
            None => Fit::Good,
        }
    }

    /// Classes that suit the lookup, and whatever these suit if that does not make them too many.
    /// The lookup is in one of the `tables`.
    pub(crate) fn refined(&self, lookup: &dyn Lookup, tables: &[TableId]) -> Option<Classes> {
        let mut classes = self.split_by(lookup).or_else(|| Classes::default().split_by(lookup))?;
        classes.sources.extend(tables);
        Some(classes)
    }

    fn split_by(&self, lookup: &dyn Lookup) -> Option<Classes> {
        let [mut least, mut greatest] = lookup.bounds();
        if let Some(last) = self.keys().last() {
            (least, greatest) = (least.min(self.least), greatest.max(last));
        }
        if greatest.abs_diff(least) >= MAX_KEYS {
            return None;
        }
        // A key that is new here joins the first class that has its label.
        let has_new = greatest.abs_diff(least) >= self.class_of.len() as u64;
        let mut first_with = HashMap::with_hasher(FixedState::default());
        for (key, &class) in self.keys().zip(&self.class_of).take_while(|_| has_new) {
            first_with.entry(lookup.label(key)).or_insert(u32::from(class));
        }
        let mut numbers = HashMap::with_hasher(FixedState::default());
        let (mut class_of, mut representatives) = (vec![], vec![]);
        for key in least..=greatest {
            let label = lookup.label(key);
            let former = self.class_of(key).or_else(|| first_with.get(&label).copied());
            class_of.push(*numbers.entry((former, label)).or_insert_with(|| {
                representatives.push(key);
                representatives.len() as u16 - 1
            }));
            if representatives.len() > MAX_CLASSES {
                return None;
            }
        }
        let mut name = Xxh3::new();
        (least, &class_of).hash(&mut name);
        let (name, sources) = (name.digest128(), self.sources.clone());
        Some(Classes { least, class_of, representatives, name, sources })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct By<F>([i64; 2], F);

    impl<F: Fn(i64) -> u32> Lookup for By<F> {
        fn name(&self) -> u128 {
            0
        }

        fn bounds(&self) -> [i64; 2] {
            self.0
        }

        fn label(&self, key: i64) -> u32 {
            if (self.0[0]..=self.0[1]).contains(&key) { self.1(key) } else { NO_MATCH }
        }
    }

    fn category(key: i64) -> u32 {
        key.rem_euclid(4) as u32
    }

    fn by_category() -> Classes {
        Classes::default().refined(&By([-500, 499], category), &[]).unwrap()
    }

    #[test]
    fn classes_suit_any_lookup_that_is_coarser_and_none_that_splits_one() {
        let classes = by_category();
        assert_eq!(classes.representatives(), [-500, -499, -498, -497]);
        let only_one = |key| if category(key) == 2 { 0 } else { NO_MATCH };
        assert_eq!(classes.fit(&By([-498, 498], only_one)), Fit::Good);
        for changed in [-500, 7, 499] {
            for label in [(category(changed) + 1) % 4, 9, NO_MATCH] {
                let moved = |key| if key == changed { label } else { category(key) };
                assert_eq!(classes.fit(&By([-500, 499], moved)), Fit::Wrong);
            }
        }
        assert_eq!(classes.fit(&By([-500, 498], category)), Fit::Wrong);
    }

    #[test]
    fn new_keys_represent_themselves_until_they_are_many() {
        let classes = by_category();
        assert_eq!([-501, 500, i64::MIN, i64::MAX].map(|it| classes.class_of(it)), [None; 4]);
        assert_eq!(classes.fit(&By([-510, 600], category)), Fit::Good);
        let grown = By([-510, 700], category);
        assert_eq!(classes.fit(&grown), Fit::Outgrown);
        let refined = classes.refined(&grown, &[]).unwrap();
        assert_eq!((refined.fit(&grown), refined.representatives().len()), (Fit::Good, 4));
    }

    #[test]
    fn refined_classes_suit_both_lookups_unless_they_would_be_too_many() {
        let (by_size, by_brand) = (By([-500, 499], |key| (key > 0).into()), |key| key as u32 / 4);
        let both = by_category().refined(&by_size, &[]).unwrap();
        assert!(both.suit(&by_size) && both.suit(&By([-500, 499], category)));
        assert_eq!(both.representatives().len(), 8);
        let wide = Classes::default().refined(&By([0, 3999], category), &[]).unwrap();
        let anew = wide.refined(&By([0, 3999], by_brand), &[]).unwrap();
        assert_eq!(anew.representatives().len(), 1000);
        assert!(wide.refined(&By([0, 3999], |key| key as u32), &[]).is_none());
        assert!(wide.refined(&By([i64::MAX - 9, i64::MAX], category), &[]).is_some());
    }
}
