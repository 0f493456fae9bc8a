//! Variances, covariances and regressions of floats, by the method of Youngs and Cramer.
//!
//! PostgreSQL uses the same method, so rows that arrive in the same order give the same digits.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use understudy_values::{Result, SqlError, SqlType};

use super::numbers::check_float;
use super::{Input, Library, Output};

/// Of one variable, or of two. With one, only `x` is kept up.
#[derive(Clone, Copy, Debug)]
pub struct Moments {
    count: f64,
    sum_x: f64,
    sum_y: f64,
    /// The sums of the products of the deviations from the means.
    xx: f64,
    yy: f64,
    xy: f64,
}

impl Moments {
    #[inline]
    pub fn of(x: f64, y: f64) -> Moments {
        let deviation = |value: f64| if value.is_finite() { 0.0 } else { f64::NAN };
        Moments {
            count: 1.0,
            sum_x: x,
            sum_y: y,
            xx: deviation(x),
            yy: deviation(y),
            xy: deviation(x) + deviation(y),
        }
    }

    #[inline]
    pub fn merge<const IS_PAIRED: bool>(&self, later: &Moments) -> Result<Moments> {
        let (count, sum_x, sum_y) =
            (self.count + later.count, self.sum_x + later.sum_x, self.sum_y + later.sum_y);
        let (dx, dy, weight) = match later.count {
            1.0 => (
                later.sum_x * count - sum_x,
                later.sum_y * count - sum_y,
                1.0 / (count * self.count),
            ),
            _ => (
                self.sum_x / self.count - later.sum_x / later.count,
                self.sum_y / self.count - later.sum_y / later.count,
                self.count * later.count / count,
            ),
        };
        let mut merged = Moments { count, sum_x, ..*self };
        if IS_PAIRED {
            merged.sum_y = sum_y;
            merged.xx += later.xx + dx * dx * weight;
            merged.yy += later.yy + dy * dy * weight;
            merged.xy += later.xy + dx * dy * weight;
        } else {
            merged.xx += later.xx
                + if later.count == 1.0 {
                    dx * dx / (count * self.count)
                } else {
                    dx * dx * weight
                };
        }
        if (merged.sum_x + merged.sum_y + merged.xx + merged.yy + merged.xy).is_finite() {
            return Ok(merged);
        }
        // An infinite input has already made its products NaN, so what is infinite here has
        // overflowed.
        let is_finite = |one: f64, other: f64| one.is_finite() && other.is_finite();
        check_float(merged.sum_x, is_finite(self.sum_x, later.sum_x), false)?;
        check_float(merged.sum_y, is_finite(self.sum_y, later.sum_y), false)?;
        [merged.xx, merged.yy, merged.xy]
            .into_iter()
            .try_for_each(|sum| check_float(sum, true, false).map(drop))?;
        Ok(merged)
    }

    /// The value of the aggregate with this name.
    fn statistic(self, name: &str) -> Result<Option<f64>> {
        let Moments { count, sum_x, sum_y, xx, yy, xy } = self;
        let of_sample = |sum: f64| (count > 1.0).then(|| sum / (count - 1.0));
        Ok(match name {
            "var_pop" => Some(xx / count),
            "var_samp" => of_sample(xx),
            "stddev_pop" => Some((xx / count).sqrt()),
            "stddev_samp" => of_sample(xx).map(f64::sqrt),
            "covar_pop" => Some(xy / count),
            "covar_samp" => of_sample(xy),
            "regr_avgx" => Some(sum_x / count),
            "regr_avgy" => Some(sum_y / count),
            "regr_sxx" => Some(xx),
            "regr_syy" => Some(yy),
            "regr_sxy" => Some(xy),
            "corr" => (xx != 0.0 && yy != 0.0).then(|| xy / (xx * yy).sqrt()),
            "regr_r2" => (xx != 0.0).then(|| if yy == 0.0 { 1.0 } else { xy * xy / (xx * yy) }),
            "regr_slope" => (xx != 0.0).then(|| xy / xx),
            "regr_intercept" => (xx != 0.0).then(|| (sum_y - sum_x * xy / xx) / count),
            _ => return Err(SqlError::internal(format!("{name} is no statistic"))),
        })
    }
}

impl<'a> Input<'a> for Moments {
    const TYPE: SqlType = SqlType::Bytea;
    fn reader(array: &'a ArrayRef) -> Result<impl Fn(usize) -> Self> {
        let bytes = <&[u8]>::reader(array)?;
        Ok(move |index| {
            let (words, _) = bytes(index).as_chunks();
            let [count, sum_x, sum_y, xx, yy, xy] =
                std::array::from_fn(|at| f64::from_le_bytes(words[at]));
            Moments { count, sum_x, sum_y, xx, yy, xy }
        })
    }
}

impl Output for Moments {
    const TYPE: SqlType = SqlType::Bytea;
    fn collect(
        length: usize,
        data_type: &DataType,
        mut compute: impl FnMut(usize) -> Result<Option<Self>>,
    ) -> Result<ArrayRef> {
        let bytes = |Moments { count, sum_x, sum_y, xx, yy, xy }| {
            [count, sum_x, sum_y, xx, yy, xy].map(f64::to_le_bytes).concat()
        };
        Vec::<u8>::collect(length, data_type, |row| Ok(compute(row)?.map(bytes)))
    }
}

pub(super) fn declare(library: &mut Library) {
    functions! { library;
        "statistic"(moments: Moments, name: &str) -> f64 { moments.statistic(name)? }
    }
}
