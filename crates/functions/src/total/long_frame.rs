//! The values in a moving frame of any length, in bounded memory.
//!
//! Only the oldest values are needed one by one, since only they can leave. So the rest are folded
//! in blocks, and each full block is *parked* with the caller until the frame's start reaches it.

use std::collections::VecDeque;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use understudy_values::Result;

use super::{Fold, Frame, MAX_ROWS_IN_ORDER};
use crate::{Input, Output};

/// A frame whose values take less is never parked.
const BLOCK_BYTES: usize = 1 << 20;

/// A queue of blocks, which may be on disk.
pub trait Parking {
    fn park(&mut self, block: ArrayRef) -> Result<()>;

    /// Gives back the oldest.
    fn unpark(&mut self) -> Result<ArrayRef>;
}

/// Its rows are those of `oldest`, then the parked ones, and then `newest`. The first has [enough
/// values](Self::is_short) unless it has all the rows.
pub(super) struct LongFrame<F: Fold> {
    data_type: DataType,
    oldest: Rows<F>,
    /// The total of each parked block, and of all of them.
    parked: Rows<F>,
    parked_total: Option<F::Value>,
    newest: Vec<Option<F::Value>>,
    newest_total: Option<F::Value>,
    newest_bytes: usize,
}

/// A [`Frame`] some of whose rows have no value.
struct Rows<F: Fold> {
    values: Frame<F>,
    present: VecDeque<bool>,
}

impl<F: Fold> LongFrame<F> {
    pub fn new(data_type: &DataType) -> LongFrame<F> {
        let rows = || Rows { values: Frame::new(data_type.clone()), present: VecDeque::new() };
        LongFrame {
            data_type: data_type.clone(),
            oldest: rows(),
            parked: rows(),
            parked_total: None,
            newest: Vec::new(),
            newest_total: None,
            newest_bytes: 0,
        }
    }

    #[inline(always)]
    fn has_only_oldest(&self) -> bool {
        self.parked.present.is_empty() && self.newest.is_empty()
    }

    /// A frame that is to be folded in order must be all in `oldest`.
    #[inline(always)]
    fn is_short(&self) -> bool {
        self.oldest.values.len() <= if F::ROUNDS { MAX_ROWS_IN_ORDER } else { 0 }
    }

    /// The row takes about so many `bytes`, as did those before it.
    #[inline(always)]
    pub fn push(
        &mut self,
        value: Option<F::Value>,
        bytes: usize,
        parking: &mut dyn Parking,
    ) -> Result<()> {
        let has_room = self.oldest.values.len() * bytes < BLOCK_BYTES || self.is_short();
        if has_room && self.has_only_oldest() {
            self.oldest.push(value);
            return Ok(());
        }
        value.iter().try_for_each(|value| F::add(&mut self.newest_total, value.clone()))?;
        self.newest.push(value);
        self.newest_bytes += bytes;
        if self.newest_bytes >= BLOCK_BYTES { self.park_newest(parking) } else { Ok(()) }
    }

    #[cold]
    fn park_newest(&mut self, parking: &mut dyn Parking) -> Result<()> {
        let (mut block, total) = self.take_newest();
        self.parked.push(total);
        self.parked_total = self.parked.values.total_after(None)?;
        parking.park(F::Value::collect(block.len(), &self.data_type, |row| Ok(block[row].take()))?)
    }

    fn take_newest(&mut self) -> (Vec<Option<F::Value>>, Option<F::Value>) {
        self.newest_bytes = 0;
        (std::mem::take(&mut self.newest), self.newest_total.take())
    }

    #[inline(always)]
    pub fn drop_oldest(&mut self, mut rows: usize, parking: &mut dyn Parking) -> Result<()> {
        loop {
            rows -= self.oldest.drop_up_to(rows);
            if self.has_only_oldest() || !self.is_short() {
                assert_eq!(rows, 0, "more rows have left a frame than it had");
                return Ok(());
            }
            self.bring_forward(parking)?;
        }
    }

    /// Moves the next block into `oldest`.
    #[cold]
    fn bring_forward(&mut self, parking: &mut dyn Parking) -> Result<()> {
        if self.parked.drop_up_to(1) == 0 {
            self.take_newest().0.into_iter().for_each(|value| self.oldest.push(value));
            return Ok(());
        }
        let block = parking.unpark()?;
        let value = F::Value::reader(&block)?;
        (0..block.len()).for_each(|row| self.oldest.push(block.is_valid(row).then(|| value(row))));
        self.parked_total = self.parked.values.total_after(None)?;
        Ok(())
    }

    /// The total of some `earlier` values and of its own.
    #[inline(always)]
    pub fn total_after(&mut self, earlier: Option<F::Value>) -> Result<Option<F::Value>> {
        let mut total = self.oldest.values.total_after(earlier)?;
        for part in self.parked_total.iter().chain(&self.newest_total) {
            F::add(&mut total, part.clone())?;
        }
        Ok(total)
    }

    pub fn memory_bytes(&self) -> usize {
        self.oldest.memory_bytes() + self.parked.memory_bytes() + self.newest_bytes
    }
}

impl<F: Fold> Rows<F> {
    #[inline(always)]
    fn push(&mut self, value: Option<F::Value>) {
        self.present.push_back(value.is_some());
        value.into_iter().for_each(|value| self.values.push(value));
    }

    /// Says how many of the oldest rows have left.
    #[inline(always)]
    fn drop_up_to(&mut self, rows: usize) -> usize {
        let rows = rows.min(self.present.len());
        let leaving = (0..rows).filter_map(|_| self.present.pop_front());
        self.values.drop_oldest(leaving.filter(|&is_present| is_present).count());
        rows
    }

    fn memory_bytes(&self) -> usize {
        self.values.memory_bytes() + self.present.capacity()
    }
}

#[cfg(test)]
mod tests {
    use super::super::Sum;
    use super::*;

    impl Parking for VecDeque<ArrayRef> {
        fn park(&mut self, block: ArrayRef) -> Result<()> {
            self.push_back(block);
            Ok(())
        }

        fn unpark(&mut self) -> Result<ArrayRef> {
            Ok(self.pop_front().unwrap())
        }
    }

    /// Grows a frame to all of `values`, in blocks of seven, and then drops `step` rows at a time.
    /// Whenever at most `exact` are left, its total must be theirs in order.
    fn shrink<F: Fold<Value: PartialEq>>(
        data_type: DataType,
        values: &[Option<F::Value>],
        step: usize,
        exact: usize,
    ) {
        let (mut frame, mut parking) = (LongFrame::<F>::new(&data_type), VecDeque::new());
        for value in values {
            frame.push(value.clone(), BLOCK_BYTES / 7 + 1, &mut parking).unwrap();
        }
        assert!(parking.len() > values.len() / 14);
        for left in (step..=values.len()).step_by(step).map(|start| &values[start..]) {
            frame.drop_oldest(step, &mut parking).unwrap();
            let sum = left.iter().flatten().cloned().reduce(|a, b| F::combine(&a, &b).unwrap());
            assert!(frame.total_after(None).unwrap() == sum || left.len() > exact);
        }
    }

    #[test]
    fn the_total_is_that_of_the_rows_that_have_not_left() {
        let values = Vec::from_iter((0..300).map(|it| Some(it * it).filter(|_| it % 50 < 30)));
        for step in [1, 6, 7, 8, 100, 300] {
            shrink::<Sum<i64>>(DataType::Int64, &values, step, usize::MAX);
        }
    }

    #[test]
    fn a_frame_of_floats_that_has_become_short_is_folded_in_order() {
        let values = Vec::from_iter((1..2000).map(|it| Some(1.0 / f64::from(it))));
        shrink::<Sum<f64>>(DataType::Float64, &values, 1, MAX_ROWS_IN_ORDER);
    }
}
