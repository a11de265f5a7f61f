//! A range of values as a few keys.
//!
//! A grid cuts the number line into buckets of one width, and a row's key is the number of its bucket. A range is
//! served by the grid whose buckets are about as wide as the range is, so it needs at most five of them. Buckets are
//! groups like any others: they are sharded by hash, filled one at a time, and shared by ranges that overlap.
//!
//! Values are placed by their nearest `f64`. That never reverses the order of two of them, so the buckets from that of
//! a range's lower end to that of its upper end hold all of its rows. The filter then removes the others.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::value::{Ty, Value, time};

/// Each grid's buckets are this many powers of two wider than the last one's. Every width that is in use is an
/// arrangement, so a smaller step would make more of them. A larger one would read more rows outside the range.
const STEP: i32 = 3;
const NARROWEST: i32 = -60;
const WIDEST: i32 = 120;
/// A bucket is at least this share of its values' size, which keeps it far wider than the rounding of an `f64`.
const PRECISION: f64 = 1.0 / (1u64 << 40) as f64;

/// The types that have a grid, as far as they differ in how they are read and printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Axis {
    Integer,
    Numeric,
    Float4,
    Float8,
    Date,
    Timestamp,
    Timestamptz,
}

impl Axis {
    pub fn of(ty: &Ty) -> Option<Axis> {
        let all = [Axis::Numeric, Axis::Float4, Axis::Float8, Axis::Date, Axis::Timestamp, Axis::Timestamptz];
        if ty.is_integer() { Some(Axis::Integer) } else { all.into_iter().find(|axis| axis.ty() == *ty) }
    }

    fn ty(self) -> Ty {
        match self {
            Axis::Integer => Ty::Int8,
            Axis::Numeric => Ty::Numeric,
            Axis::Float4 => Ty::Float4,
            Axis::Float8 => Ty::Float8,
            Axis::Date => Ty::Date,
            Axis::Timestamp => Ty::Timestamp,
            Axis::Timestamptz => Ty::Timestamptz,
        }
    }

    /// The type in which [`Grid::bounds`] are written.
    pub fn bound_type(self) -> Ty {
        if self == Axis::Float4 { Ty::Float8 } else { self.ty() }
    }

    /// Where a number or an instant lies. NaN is above everything, as in Postgres.
    pub fn place(ty: &Ty, text: &str) -> Option<f64> {
        let place = match Value::read(ty, text).ok()? {
            Value::Int(value) => value as f64,
            Value::Float(value) => value,
            Value::Numeric(text) => text.parse().ok()?,
            Value::Micros(i128::MAX) => f64::INFINITY,
            Value::Micros(i128::MIN) => f64::NEG_INFINITY,
            Value::Micros(micros) => micros as f64,
            _ => return None,
        };
        Some(if place.is_nan() { f64::INFINITY } else { place })
    }

    /// The least distance between two different values.
    fn resolution(self) -> f64 {
        match self {
            Axis::Integer | Axis::Timestamp | Axis::Timestamptz => 1.0,
            Axis::Date => time::DAY as f64,
            Axis::Numeric | Axis::Float4 | Axis::Float8 => 0.0,
        }
    }

    /// A value of [`Axis::bound_type`] at most one resolution from the place, or the type's end if it is beyond that.
    fn print(self, place: f64) -> String {
        match self {
            Axis::Integer => (place as i64).to_string(),
            Axis::Numeric | Axis::Float4 | Axis::Float8 if place == f64::INFINITY => "NaN".into(),
            Axis::Numeric | Axis::Float4 | Axis::Float8 if place == f64::NEG_INFINITY => "-Infinity".into(),
            Axis::Numeric | Axis::Float4 | Axis::Float8 => format!("{place:e}"),
            Axis::Date | Axis::Timestamp | Axis::Timestamptz => {
                let end = if place < 0.0 { i128::MIN } else { i128::MAX };
                time::print(&self.ty(), time::add(&self.ty(), place as i128, 0).unwrap_or(end))
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Grid {
    pub axis: Axis,
    /// A bucket is two to this power wide.
    exponent: i32,
    /// All values beyond these buckets are in them too, so that a range with an open end has a last bucket.
    first: i64,
    last: i64,
}

impl Grid {
    /// The grid for a range, and the range's buckets. An end that is infinite needs an estimate of the column's
    /// least and greatest values. The estimate affects only how many other rows the buckets have.
    pub fn for_range(
        axis: Axis,
        [low, high]: [f64; 2],
        extent: Option<[f64; 2]>,
    ) -> Option<(Grid, RangeInclusive<i64>)> {
        let extent = extent.filter(|extent| extent.iter().all(|end| end.is_finite()));
        let (near_low, near_high) = match (low.is_finite(), high.is_finite(), extent) {
            (true, true, _) => (low, high),
            (true, false, Some([_, greatest])) if high > 0.0 => (low.min(greatest), greatest),
            (false, true, Some([least, _])) if low < 0.0 => (least, high.max(least)),
            _ => return None,
        };
        let size = near_low.abs().max(near_high.abs());
        let width = (near_high - near_low).max(size * PRECISION).max(axis.resolution());
        // The narrowest buckets of which four are wider than the range. Powers of two are exact on every machine.
        let exponent =
            (NARROWEST..=WIDEST).step_by(STEP as usize).find(|it| 4.0 * power_of_two(*it) > width)?;
        let mut grid = Grid { axis, exponent, first: i64::MIN, last: i64::MAX };
        if !high.is_finite() {
            grid.last = grid.bucket(near_high) + 1;
        } else if !low.is_finite() {
            grid.first = grid.bucket(near_low) - 1;
        }
        Some((grid, grid.bucket(low)..=grid.bucket(high)))
    }

    /// The grid with no ends whose buckets are two to this power wide.
    pub fn of_width(axis: Axis, exponent: i32) -> Grid {
        Grid { axis, exponent, first: i64::MIN, last: i64::MAX }
    }

    pub fn has_open_end(&self) -> bool {
        (self.first, self.last) != (i64::MIN, i64::MAX)
    }

    pub fn bucket(&self, place: f64) -> i64 {
        ((place / power_of_two(self.exponent)).floor() as i64).max(self.first).min(self.last)
    }

    pub fn bucket_of_text(&self, text: &str) -> Option<i64> {
        Some(self.bucket(Axis::place(&self.axis.ty(), text)?))
    }

    /// Two values, as text, between which all of a bucket's values lie. They are a little wide, to allow for rounding.
    pub fn bounds(&self, bucket: i64) -> [String; 2] {
        let width = power_of_two(self.exponent);
        let (low, high) = (bucket as f64 * width, (bucket as f64 + 1.0) * width);
        let margin = (low.abs() + high.abs()) * PRECISION / 256.0 + width / 65536.0 + self.axis.resolution();
        let low = if bucket <= self.first { f64::NEG_INFINITY } else { low - margin };
        let high = if bucket >= self.last { f64::INFINITY } else { high + margin };
        [low, high].map(|place| self.axis.print(place))
    }
}

fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent.clamp(NARROWEST, WIDEST)) as u64) << 52)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_has_at_most_five_buckets_which_are_at_most_four_times_as_wide() {
        for (low, width) in (0..2000).map(|n| (f64::from(n - 1000).powi(3), 1.03f64.powi(n % 900))) {
            let (grid, buckets) = Grid::for_range(Axis::Float8, [low, low + width], None).unwrap();
            let count = buckets.count() as f64;
            assert!(count <= 5.0 && count * power_of_two(grid.exponent) <= 4.0 * width, "{low} + {width}");
        }
    }

    #[test]
    fn an_open_range_ends_in_a_bucket_that_has_everything_beyond_the_estimate() {
        let (grid, buckets) =
            Grid::for_range(Axis::Integer, [900.0, f64::INFINITY], Some([0.0, 1000.0])).unwrap();
        assert_eq!(buckets, 14..=16);
        assert_eq!(
            ["1023", "1024", "9223372036854775807"].map(|it| grid.bucket_of_text(it).unwrap()),
            [15, 16, 16]
        );
        assert_eq!(grid.bounds(16), ["1022", "9223372036854775807"]);
    }
}
