//! Windows with every kind of frame, over values that arithmetic does not forgive.
//!
//! The floats here differ by many orders of magnitude and include NaN and the infinities, so an
//! aggregate that subtracts the rows leaving its frame gives itself away.

use super::statement::{Generator, Statement};

const AGGREGATES: &[&str] = &[
    "sum(wild)",
    "avg(wild)",
    "min(wild)",
    "max(wild)",
    "var_pop(wild)",
    "sum(finite)",
    "avg(finite)",
    "stddev(finite)",
    "var_pop(finite)",
    "covar_samp(finite, id)",
    "max(share)",
    "sum(amount)",
    "avg(amount)",
    "stddev(amount)",
    "sum(nullif(grp, 1))",
    "avg(grp)",
    "count(wild)",
    "count(*) FILTER (WHERE tie = 1)",
    "bit_or(grp)",
    "bit_xor(id)",
    "bool_and(grp > 1)",
    "min(label)",
    "max(day)",
    "min(span)",
    "max(span)",
    "sum(span)",
    "avg(span)",
];

/// These show the order of the rows within the frame, so they need a total one. The first three
/// divide by a variance, which over equal values is nothing but rounding error.
const POSITIONAL: &[&str] = &[
    "corr(finite, id)",
    "regr_slope(finite, id)",
    "regr_r2(id, finite)",
    "first_value(label)",
    "last_value(wild)",
    "nth_value(id, 2)",
    "array_agg(id)",
    "string_agg(label, '')",
];

/// Sort keys for a `RANGE` frame, each with offsets of its type. Only `id` is without ties.
const RANGES: &[(&str, [&str; 3])] = &[
    ("id", ["0", "1", "4"]),
    ("nullif(grp, 2)", ["0", "1", "2"]),
    ("amount", ["0.5", "2", "10.25"]),
    ("wild", ["0.1", "4", "3000"]),
    ("day", ["interval '1 day'", "'7 days'::interval", "'1 month'"]),
    ("at", ["interval '12 hours'", "interval '1 day'", "interval '1 month'"]),
    ("span", ["interval '1 hour'", "interval '30 days'", "interval '0'"]),
];

impl Generator {
    pub fn framed_window(&mut self) -> Statement {
        let (key, offsets) = self.pick(RANGES);
        let direction = self.direction();
        let (order, frame) = match self.random.below(3) {
            0 => (format!("{key}{direction}, id"), self.frame("ROWS", &["0", "1", "2", "5"])),
            1 => (format!("{key}{direction}"), self.frame("GROUPS", &["0", "1", "2"])),
            _ => (format!("{key}{direction}"), self.frame("RANGE", &offsets)),
        };
        let is_total = key == "id" || frame.starts_with("ROWS");
        let choices = if is_total && self.random.chance(0.2) { POSITIONAL } else { AGGREGATES };
        let text = format!(
            "SELECT id, {} OVER ({} ORDER BY {order} {frame}) FROM {{m}} WHERE id <= {} ORDER BY \
             id",
            self.pick(choices),
            self.pick(&["", "", "PARTITION BY tie"]),
            self.pick(&[6, 20, 40]),
        );
        Statement {
            ordered: true,
            rounds_floats: true,
            ..Statement::query(self.with_table_names(&text))
        }
    }

    /// A frame clause whose end does not come before its start.
    pub fn frame(&mut self, unit: &str, offsets: &[&str]) -> String {
        let start = self.random.below(4);
        let end = self.random.within(start.max(1) as i32..=4) as u64;
        let [start, end] = [start, end].map(|bound| match bound {
            0 => "UNBOUNDED PRECEDING".to_owned(),
            1 => format!("{} PRECEDING", self.pick(offsets)),
            2 => "CURRENT ROW".to_owned(),
            3 => format!("{} FOLLOWING", self.pick(offsets)),
            _ => "UNBOUNDED FOLLOWING".to_owned(),
        });
        let exclusion = match self.random.chance(0.05) {
            true => self.pick(&[" EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"]),
            false => "",
        };
        format!("{unit} BETWEEN {start} AND {end}{exclusion}")
    }
}
