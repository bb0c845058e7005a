//! Points on a sphere, and the scores that stand for them.
//!
//! The map is a grid of 2²⁶ by 2²⁶ cells. A score interleaves the bits of a cell's column and row,
//! so every aligned square of cells is one range of scores.

use std::f64::consts::FRAC_PI_2;
use std::ops::Range;

const GRID_BITS: u32 = 26;
const MAX_LONGITUDE: f64 = 180.0;
/// Where the Web Mercator projection ends.
const MAX_LATITUDE: f64 = 85.051_128_78;
/// Redis's.
const EARTH_RADIUS_M: f64 = 6_372_797.560_856;

/// In degrees.
#[derive(Clone, Copy)]
pub struct Point {
    pub longitude: f64,
    pub latitude: f64,
}

/// Around a centre, in metres.
#[derive(Clone, Copy)]
pub enum Shape {
    Circle { radius: f64 },
    Box { width: f64, height: f64 },
}

/// The column or row of an angle that may lie between `-most` and `most`.
fn cell(degrees: f64, most: f64) -> i64 {
    ((degrees + most) / (2.0 * most) * f64::from(1 << GRID_BITS)).floor() as i64
}

fn middle(cell: u64, most: f64) -> f64 {
    let edge = |cell: u64| cell as f64 / f64::from(1 << GRID_BITS) * (2.0 * most) - most;
    ((edge(cell) + edge(cell + 1)) / 2.0).clamp(-most, most)
}

fn interleave(column: i64, row: i64) -> u64 {
    let spread = |n: i64| (0..32).fold(0, |all, bit| all | (n as u64 >> bit & 1) << (2 * bit));
    spread(column) << 1 | spread(row)
}

fn even_bits(bits: u64) -> u64 {
    (0..32).fold(0, |all, bit| all | (bits >> (2 * bit) & 1) << bit)
}

impl Point {
    pub fn is_on_the_map(self) -> bool {
        self.longitude.abs() <= MAX_LONGITUDE && self.latitude.abs() <= MAX_LATITUDE
    }

    pub fn score(self) -> f64 {
        interleave(cell(self.longitude, MAX_LONGITUDE), cell(self.latitude, MAX_LATITUDE)) as f64
    }

    pub fn of_score(score: f64) -> Point {
        Point {
            longitude: middle(even_bits(score as u64 >> 1), MAX_LONGITUDE),
            latitude: middle(even_bits(score as u64), MAX_LATITUDE),
        }
    }

    /// The standard geohash, whose map reaches the poles. Redis gives ten digits and a zero.
    pub fn geohash(self) -> [u8; 11] {
        let bits = interleave(cell(self.longitude, MAX_LONGITUDE), cell(self.latitude, 90.0));
        std::array::from_fn(|at| {
            let digit = if at < 10 { bits >> (47 - 5 * at) & 31 } else { 0 };
            b"0123456789bcdefghjkmnpqrstuvwxyz"[digit as usize]
        })
    }

    /// By the haversine formula.
    pub fn metres_to(self, other: Point) -> f64 {
        let (from, to) = (self.latitude.to_radians(), other.latitude.to_radians());
        let across = ((other.longitude.to_radians() - self.longitude.to_radians()) / 2.0).sin();
        if across == 0.0 {
            return EARTH_RADIUS_M * (to - from).abs();
        }
        let up = ((to - from) / 2.0).sin();
        let haversine = up * up + from.cos() * to.cos() * across * across;
        2.0 * EARTH_RADIUS_M * haversine.sqrt().min(1.0).asin()
    }
}

impl Shape {
    /// How far the point is from the centre, if it is inside.
    pub fn reach(self, centre: Point, point: Point) -> Option<f64> {
        let corner = Point { longitude: centre.longitude, ..point };
        match self {
            Shape::Circle { radius } => Some(centre.metres_to(point)).filter(|&it| it <= radius),
            Shape::Box { width, height } => {
                let is_inside = centre.metres_to(corner) <= height / 2.0
                    && point.metres_to(corner) <= width / 2.0;
                is_inside.then(|| centre.metres_to(point))
            }
        }
    }

    /// How many degrees it extends each way from the centre, east and north.
    fn extent(self, centre: Point) -> (f64, f64) {
        let latitude = centre.latitude.abs().to_radians();
        let angle = |metres: f64| (metres / EARTH_RADIUS_M).min(2.0 * FRAC_PI_2);
        // An arcsine has no value if the shape goes all the way round.
        let (east, north) = match self {
            Shape::Circle { radius } => {
                let north = angle(radius);
                ((north.min(FRAC_PI_2).sin() / latitude.cos()).asin(), north)
            }
            Shape::Box { width, height } => {
                let north = angle(height / 2.0);
                let narrowest = (latitude + north).min(FRAC_PI_2).cos();
                (2.0 * ((angle(width / 2.0) / 2.0).sin() / narrowest).asin(), north)
            }
        };
        (east.to_degrees().min(MAX_LONGITUDE), north.to_degrees())
    }

    /// A few ranges of scores, in order, that have every point of the shape between them.
    pub fn cover(self, centre: Point) -> Vec<Range<f64>> {
        const MAX_SQUARES_ACROSS: i64 = 4;
        let (east, north) = self.extent(centre);
        // A cell to spare allows for rounding.
        let span = |at, by, most| (cell(at - by, most) - 1, cell(at + by, most) + 1);
        let (left, right) = span(centre.longitude, east, MAX_LONGITUDE);
        let (bottom, top) = span(centre.latitude, north, MAX_LATITUDE);
        let (bottom, top) = (bottom.max(0), top.min(1 << GRID_BITS));
        let fits =
            |low: i64, high: i64, shift| (high >> shift) - (low >> shift) < MAX_SQUARES_ACROSS;
        let shift = (0..GRID_BITS).find(|&it| fits(left, right, it) && fits(bottom, top, it));
        let shift = shift.unwrap_or(GRID_BITS);
        // The map's eastern edge has a column of its own, which is also its western edge.
        let across = 1 << (GRID_BITS - shift);
        let columns = (left >> shift..=right >> shift).map(|column| column.rem_euclid(across));
        let columns =
            columns.flat_map(|column| [column, if column == 0 { across } else { column }]);
        let squares = columns.flat_map(|column| {
            (bottom >> shift..=top >> shift).map(move |row| interleave(column, row))
        });
        let mut squares: Vec<_> = squares.collect();
        squares.sort();
        squares.dedup();
        let score = |square: u64| (square << (2 * shift)) as f64;
        squares.into_iter().map(|square| score(square)..score(square + 1)).collect()
    }
}
