//! The 22 queries, with the values that the specification validates with, and the checking of their
//! answers.

use tpchgen::q_and_a::{answers_sf1, queries};

/// Rows of values as text.
pub type Answer = Vec<Vec<String>>;

pub const COUNT: usize = 22;

/// For each query, what takes the place of `:1`, `:2` and so on.
const VALUES: [&str; COUNT] = [
    "90",
    "15,BRASS,EUROPE",
    "BUILDING,1995-03-15",
    "1993-07-01",
    "ASIA,1994-01-01",
    "1994-01-01,0.06,24",
    "FRANCE,GERMANY",
    "BRAZIL,AMERICA,ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "GERMANY",
    "MAIL,SHIP,1994-01-01",
    "special,requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45,MEDIUM POLISHED,49,14,23,45,19,3,36,9",
    "Brand#23,MED BOX",
    "300",
    "Brand#12,Brand#23,Brand#34,1,10,20",
    "forest,1994-01-01,CANADA",
    "SAUDI ARABIA",
    "13,31,23,29,30,18,17",
];

/// The text of a query, counted from 1.
pub fn text(number: usize, scale: f64) -> String {
    let template = queries::query(number as i32).expect("there are 22 queries");
    let mut text = template.split_whitespace().collect::<Vec<_>>().join(" ");
    let values: Vec<_> = VALUES[number - 1].split(',').collect();
    // Backwards, so that `:10` is not taken for `:1`.
    for (index, value) in values.iter().enumerate().rev() {
        text = text.replace(&format!(":{}", index + 1), value);
    }
    let text = text.trim_end_matches(';');
    match number {
        // PostgreSQL has no precision for an interval's days.
        1 => text.replace(" day (3)", " day"),
        2 | 18 | 21 => format!("{text} limit 100"),
        3 => format!("{text} limit 10"),
        10 => format!("{text} limit 20"),
        11 => text.replace(":2", &format!("{:.10}", 0.0001 / scale)),
        // The variant that names its view in a WITH clause, so that only a query is timed.
        15 => (text.replace(":s", "").replace("; drop view revenue", ""))
            .replace("create view", "with")
            .replacen(" as select", " as (select", 1)
            .replace(';', ")"),
        _ => text.to_owned(),
    }
}

/// How `found` differs from another engine's answer.
pub fn difference_from_peer(number: usize, expected: &Answer, found: &Answer) -> Option<String> {
    if number != 11 {
        return difference(expected, found);
    }
    // At larger scales some parts tie in value, and this query leaves their order open.
    let settle_ties = |answer: &Answer| {
        let mut answer = answer.clone();
        answer.chunk_by_mut(|left, right| left.last() == right.last()).for_each(<[_]>::sort);
        answer
    };
    difference(&settle_ties(expected), &settle_ties(found))
}

/// Allows for `expected` having been divided in floating point.
pub fn difference(expected: &Answer, found: &Answer) -> Option<String> {
    compare(expected, found, |_, expected, found| {
        agree(expected, found, |number| number.abs() * 1e-12)
    })
}

/// How `found` differs from the answer published for scale factor 1, which is rounded to two
/// places.
pub fn difference_from_published(number: usize, found: &Answer) -> Option<String> {
    let published = answers_sf1::answer(number as i32).expect("there are 22 answers");
    let values = |line: &str| line.split('|').map(str::to_owned).collect();
    let expected = published.trim().lines().skip(1).map(values).collect();
    compare(&expected, found, |column, expected, found| match (number, column) {
        // The library's copy has lost the last digits of these keys.
        (11, 0) => found.starts_with(expected),
        // The published figure is three cents from the exact one.
        (17, 0) => agree(expected, found, |_| 0.04),
        _ => agree(expected, found, |_| 0.0051),
    })
}

fn agree(expected: &str, found: &str, tolerance: impl Fn(f64) -> f64) -> bool {
    match (expected.parse::<f64>(), found.parse::<f64>()) {
        (Ok(expected), Ok(found)) => (expected - found).abs() <= tolerance(expected),
        _ => expected == found,
    }
}

fn compare(
    expected: &Answer,
    found: &Answer,
    same: impl Fn(usize, &str, &str) -> bool,
) -> Option<String> {
    if expected.len() != found.len() {
        return Some(format!("{} rows instead of {}", found.len(), expected.len()));
    }
    let same_row = |expected: &[String], found: &[String]| {
        expected.len() == found.len()
            && (0..found.len())
                .all(|column| same(column, expected[column].trim(), found[column].trim()))
    };
    let (expected, found) =
        expected.iter().zip(found).find(|(expected, found)| !same_row(expected, found))?;
    Some(format!("{found:?} instead of {expected:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_placeholder_is_filled() {
        for number in 1..=COUNT {
            assert!(!text(number, 1.0).contains([':', ';']), "{}", text(number, 1.0));
        }
    }

    #[test]
    fn a_cent_or_a_missing_row_is_a_difference() {
        let answer = |revenue: &str| vec![vec![revenue.to_owned()]];
        assert_eq!(difference_from_published(6, &answer("123141078.2283")), None);
        assert!(difference_from_published(6, &answer("123141078.24")).is_some());
        assert!(difference(&answer("123141078.23"), &answer("123141078.24")).is_some());
        assert!(difference(&answer("1"), &Vec::new()).is_some());
    }
}
