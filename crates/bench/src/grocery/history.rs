//! The sale lines that are loaded before a run.
//!
//! Lines are numbered in order of day and then store, and each store gets its share of each day. A
//! store's day is cut into blocks of twenty lines and each block into two receipts, which gives
//! receipts of 1 to 19 lines that can still be found by arithmetic. A receipt's id is its first
//! line's number, plus one. All this is within a district.
//!
//! One pass over the stores is a *round*. Each day has one, but late in the day today has thousands
//! more, so that the stores' lines are mixed as a feed would have left them.

use std::ops::Range;

use super::Grocery;
use super::calendar::{Day, TODAY};
use crate::random::{Purpose, Random};
use crate::totals::Totals;

const BLOCK_LINES: u64 = 20;

// The feed's rates of corrections and deletions, for each line that it sends.
const MISTYPED: f64 = 1.0 / 650.0;
const VOIDED: f64 = 1.0 / 1900.0;
/// Above any other line's number in a receipt.
const VOID_LINE_NO: i32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    pub receipt: i64,
    pub line_no: i32,
    pub sku: i32,
    pub quantity: i32,
    pub cents: i32,
}

impl Line {
    pub fn totals(&self) -> Totals {
        Totals([1, self.quantity.into(), self.cents.into()])
    }
}

impl Grocery {
    /// A line for this product, with a random quantity and sometimes a discount.
    pub fn sell(&self, receipt: i64, line_no: i32, sku: i32, random: &mut Random) -> Line {
        let quantity = [1, 1, 1, 1, 2, 2, 3, 6][random.below(8) as usize];
        let percent = if random.chance(0.25) { random.within(60..=95) } else { 100 };
        let cents = self.product(sku).price_cents * quantity * percent / 100;
        Line { receipt, line_no, sku, quantity, cents }
    }

    /// What one store sold on one day.
    pub fn lines(&self, day: Day, store: i32) -> impl Iterator<Item = Line> {
        self.rounds_of(day).flat_map(move |round| self.lines_of_round(round, store))
    }

    pub fn rounds_of(&self, day: Day) -> Range<i32> {
        day..if day == TODAY { self.size.rounds() } else { day + 1 }
    }

    pub fn lines_of_round(&self, round: i32, store: i32) -> impl Iterator<Item = Line> {
        let (store, district) = self.original(store);
        let (numbers, offset) = (self.line_numbers(round, store), self.receipt_offset(district));
        let blocks = numbers.clone().step_by(BLOCK_LINES as usize);
        blocks
            .flat_map(move |block| self.block_receipts(block, numbers.end))
            .flat_map(move |lines| self.receipt(store, lines, offset))
    }

    /// The rows that are loaded for a line. Those that the feed sent have some mistakes, which
    /// [`Self::corrections`] then mends: a quantity of the wrong sign, or extra lines of nothing.
    pub fn as_first_sent(&self, round: i32, line: Line) -> impl Iterator<Item = Line> {
        let position = (line.receipt as u64) << 8 | line.line_no as u64;
        let mut random = Random::new(self.seed, Purpose::Mistakes, position);
        let mut errs = |probability| round > TODAY && random.chance(probability);
        let quantity = if errs(MISTYPED) { -line.quantity } else { line.quantity };
        let voided = if errs(VOIDED) { 10 } else { 0 };
        let void =
            move |nth| Line { line_no: line.line_no * VOID_LINE_NO + nth, quantity: 0, ..line };
        std::iter::once(Line { quantity, ..line }).chain((0..voided).map(void))
    }

    /// The statements that leave today's rows as [`Self::lines`] gives them.
    pub fn corrections(&self) -> Vec<String> {
        let today = format!("sold_on = DATE '{}'", super::calendar::date(TODAY));
        let statements = [
            format!("UPDATE sale_line SET quantity = -quantity WHERE {today} AND quantity < 0"),
            format!("DELETE FROM sale_line WHERE {today} AND quantity = 0"),
        ];
        statements.into_iter().filter(|_| self.size.fed_rounds > 0).collect()
    }

    /// The id of the receipt that holds the line with this number, and that receipt's store.
    /// Districts take the numbers in turn.
    pub fn receipt_holding(&self, number: u64) -> (i32, i64) {
        let districts = self.size.districts as u64;
        let ((store, lines), district) =
            (self.locate(number / districts), (number % districts) as i32);
        (
            store + district * self.size.district_stores(),
            lines.start as i64 + 1 + self.receipt_offset(district),
        )
    }

    /// A receipt's lines; none if history has no such receipt.
    pub fn receipt_lines(&self, store: i32, receipt: i64) -> Vec<Line> {
        let (store, district) = self.original(store);
        let offset = self.receipt_offset(district);
        if !(1..=self.size.district_lines_loaded() as i64).contains(&(receipt - offset)) {
            return Vec::new();
        }
        let (holder, lines) = self.locate((receipt - offset) as u64 - 1);
        self.receipt(holder, lines, offset)
            .filter(|line| holder == store && line.receipt == receipt)
            .collect()
    }

    /// How many lines come before this day's.
    pub fn lines_before(&self, day: Day) -> u64 {
        self.lines_through(day, 0) * self.size.districts as u64
    }

    fn lines_through(&self, round: i32, store: i32) -> u64 {
        self.size.district_lines_in(f64::from(round) + self.store_history.share_through(store))
    }

    fn line_numbers(&self, round: i32, store: i32) -> Range<u64> {
        self.lines_through(round, store - 1)..self.lines_through(round, store)
    }

    fn locate(&self, number: u64) -> (i32, Range<u64>) {
        let round =
            first_where(0..self.size.rounds(), |round| self.lines_through(round + 1, 0) > number);
        let store = first_where(1..self.size.district_stores() + 1, |store| {
            self.lines_through(round, store) > number
        });
        let numbers = self.line_numbers(round, store);
        let block = number - (number - numbers.start) % BLOCK_LINES;
        let [first, second] = self.block_receipts(block, numbers.end);
        (store, if first.contains(&number) { first } else { second })
    }

    fn block_receipts(&self, block: u64, limit: u64) -> [Range<u64>; 2] {
        let end = limit.min(block + BLOCK_LINES);
        let cut = end.min(
            block + 1 + Random::new(self.seed, Purpose::Receipt, block).below(BLOCK_LINES - 1),
        );
        [block..cut, cut..end]
    }

    fn receipt(&self, store: i32, numbers: Range<u64>, offset: i64) -> impl Iterator<Item = Line> {
        let receipt = numbers.start as i64 + 1 + offset;
        numbers.zip(1..).map(move |(number, line_no)| {
            let mut random = Random::new(self.seed, Purpose::Line, number);
            let sku = self.carried(store, self.product_popularity.draw(&mut random));
            self.sell(receipt, line_no, sku, &mut random)
        })
    }
}

/// Binary search, for a condition that stays true once it is.
fn first_where(mut range: Range<i32>, holds: impl Fn(i32) -> bool) -> i32 {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        if holds(middle) {
            range.end = middle;
        } else {
            range.start = middle + 1;
        }
    }
    range.start
}

#[cfg(test)]
mod tests {
    use super::super::Size;
    use super::*;

    #[test]
    fn every_line_is_found_again_by_its_number_and_its_receipt() {
        let early = Size::new(13, 50, 70_001);
        assert_eq!(lines_found_again(early), 70_001);
        assert_eq!(
            lines_found_again(Size { fed_rounds: 730, carried: Some(20), ..early }),
            140_002
        );
    }

    fn lines_found_again(size: Size) -> u64 {
        let grocery = Grocery::new(size, 7);
        let mut number = 0;
        for round in 0..size.rounds() {
            for store in grocery.stores() {
                for line in grocery.lines_of_round(round, store) {
                    assert_eq!(grocery.receipt_holding(number), (store, line.receipt));
                    assert_eq!(
                        grocery.receipt_lines(store, line.receipt)[line.line_no as usize - 1],
                        line
                    );
                    number += 1;
                }
            }
        }
        number
    }
}
