//! Partial lists of `array_agg`, which must be joined in the order in which they were made.
//!
//! When DataFusion merges a grouping's spills, the states of one group come in any order. So each
//! state has a *turn*: how often its accumulator had given up states before.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::UInt32Type;
use datafusion_common::Result;

/// Lists of one turn, each with its group.
pub struct Piece {
    turn: u32,
    pub lists: ArrayRef,
    pub groups: Vec<usize>,
}

impl Piece {
    fn only(&self, rows: &[u32]) -> Result<Piece> {
        let lists = match rows.len() == self.groups.len() {
            true => self.lists.clone(),
            false => take(&self.lists, &UInt32Array::from(rows.to_vec()), None)?,
        };
        let groups = rows.iter().map(|&row| self.groups[row as usize]).collect();
        Ok(Piece { turn: self.turn, lists, groups })
    }
}

/// The columns of some states.
pub fn with_turn(lists: ArrayRef, turn: u32) -> Vec<ArrayRef> {
    let turns = UInt32Array::from_value(turn, lists.len());
    vec![lists, Arc::new(turns)]
}

#[derive(Default)]
pub struct Pieces {
    all: Vec<Piece>,
    lists: usize,
}

impl Pieces {
    pub fn add(&mut self, states: &[ArrayRef], groups: &[usize]) -> Result<()> {
        let turn_of = |&row: &u32| states[1].as_primitive::<UInt32Type>().value(row as usize);
        let mixed = Piece { turn: 0, lists: states[0].clone(), groups: groups.to_vec() };
        let mut rows = Vec::from_iter(0..groups.len() as u32);
        rows.sort_by_key(turn_of);
        for rows in rows.chunk_by(|one, other| turn_of(one) == turn_of(other)) {
            self.keep(Piece { turn: turn_of(&rows[0]), ..mixed.only(rows)? });
        }
        Ok(())
    }

    fn keep(&mut self, piece: Piece) {
        self.lists += piece.groups.len();
        self.all.push(piece);
    }

    /// Removes the lists of the first `count` groups, and gives them in order. The other groups are
    /// then numbered from zero.
    pub fn take_first(&mut self, count: usize) -> Result<Vec<Piece>> {
        let mut taken = Vec::new();
        for piece in std::mem::take(self).all {
            let (early, late): (Vec<_>, Vec<_>) =
                (0..piece.groups.len() as u32).partition(|&row| piece.groups[row as usize] < count);
            if !late.is_empty() {
                let mut rest = piece.only(&late)?;
                rest.groups.iter_mut().for_each(|group| *group -= count);
                self.keep(rest);
            }
            taken.push(piece.only(&early)?);
        }
        taken.sort_by_key(|piece| piece.turn);
        Ok(taken)
    }

    /// How many lists are waiting.
    pub fn lists(&self) -> usize {
        self.lists
    }
}
