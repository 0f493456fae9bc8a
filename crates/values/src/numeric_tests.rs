//! The 128-bit paths of `numeric`, checked against those of big integers.

use crate::numeric_short::{POWERS_OF_TEN, Rounding};
use crate::{Numeric, NumericColumn};

const ROUNDINGS: [Rounding; 4] =
    [Rounding::HalfAwayFromZero, Rounding::TowardZero, Rounding::Floor, Rounding::Ceiling];

/// Values beside every limit of the short form, each also as a big integer.
fn edges() -> Vec<(Numeric, Numeric)> {
    let tens = POWERS_OF_TEN.iter().flat_map(|&power| [power, power / 2, power / 7]);
    let twos = [53, 63, 64, 80, 126].map(|bits| 1 << bits);
    let sizes = tens.chain(twos).chain([i128::MAX - 1]).flat_map(|it| [it - 1, it, it + 1]);
    let both = |unscaled: i128, scale| {
        (Numeric::new(unscaled, scale), Numeric::Long { unscaled: unscaled.into(), scale })
    };
    let values = sizes.flat_map(|size| [size, -size]).chain([i128::MIN]);
    let scales = [0, 1, 2, 3, 4, 16, 19, 27, 28, 38, 39];
    values.flat_map(|value| scales.map(|scale| both(value, scale))).collect()
}

#[test]
fn conversions_agree_with_big_integers() {
    let (edges, mut column) = (edges(), NumericColumn::with_capacity(0));
    edges.iter().for_each(|(short, _)| column.push(Some(short)));
    let column = column.finish();
    let keys = NumericColumn::keys(&column);
    for (row, (short, long)) in edges.into_iter().enumerate() {
        let text = long.to_string();
        assert_eq!(short.to_string(), text);
        assert_eq!(column.value(row), long.to_bytes(), "{text}");
        assert_eq!(keys.value(row), Numeric::key_bytes(&long.to_bytes()), "{text}");
        assert_eq!(Numeric::from_bytes(column.value(row)).to_string(), text);
        assert_eq!(short.leading_group(), long.leading_group(), "{text}");
        assert_eq!(short.to_f64(), text.parse::<f64>().unwrap(), "{text}");
        for rounding in ROUNDINGS {
            for scale in [-2, 0, 1, 3, 18, 38, 40] {
                let rescaled = |it: &Numeric| it.rescale(scale, rounding).to_string();
                assert_eq!(rescaled(&short), rescaled(&long));
            }
        }
        let trimmed = long.trim_scale().to_string();
        assert_eq!(short.trim_scale().to_string(), trimmed);
        assert_eq!(Numeric::from_bytes(keys.value(row)).to_string(), trimmed);
    }
}

#[test]
fn arithmetic_agrees_with_big_integers() {
    let edges = edges();
    for round in 0..40_000 {
        let (left, right) = (&edges[round % edges.len()], &edges[round * 79 / 3 % edges.len()]);
        let answers = |left: &Numeric, right: &Numeric| {
            let mut sum = left.clone();
            let results = [
                sum.add(right).map(|()| sum),
                left.minus(right),
                left.times(right),
                left.divide(right),
                left.remainder(right),
                left.divide_to(right, 0, ROUNDINGS[round % 4]),
            ];
            (results.map(|result| result.map(|it| it.to_string())), left.compare(right))
        };
        assert_eq!(answers(&left.0, &right.0), answers(&left.1, &right.1));
    }
}

#[test]
fn a_float_is_rounded_as_it_is_printed() {
    let ties = [100_000.5, 100_001.5, 100_000_000_000_000.5, 100_000_000_000_001.5, f64::NAN];
    for float in edges().iter().map(|(short, _)| short.to_f64()).chain(ties) {
        for value in [float.next_down(), float, float.next_up()] {
            for digits in [1, 6, 15] {
                let printed = Numeric::parse(&format!("{value:.*e}", digits - 1)).unwrap();
                let converted = Numeric::from_float(value, digits).unwrap();
                assert_eq!(converted.to_string(), printed.trim_scale().to_string());
            }
        }
    }
}
