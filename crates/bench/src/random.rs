//! Draws that cost a few nanoseconds, and that are pure functions of 64 random bits.
//!
//! Being pure matters as much as being cheap: any thread on any machine can work out a player's
//! leaderboard or starting score from the seed, so a check needs no table.

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Scatters the bits of `x`, by folding a wide product.
#[inline]
pub fn scatter(x: u64) -> u64 {
    let product = u128::from(x) * u128::from(x ^ 0xe703_7ed1_a0b4_28db);
    (product >> 64) as u64 ^ product as u64
}

/// The `index`th number of the random stream named by `key`.
#[inline]
pub fn nth(key: u64, index: u64) -> u64 {
    scatter(scatter(key.wrapping_add(index.wrapping_mul(GOLDEN))).wrapping_add(GOLDEN))
}

/// Uniform in `0..bound`, from the high bits.
#[inline]
pub fn below(bits: u64, bound: u32) -> u32 {
    ((u128::from(bits) * u128::from(bound)) >> 64) as u32
}

#[derive(Clone, Debug)]
pub struct Rng(pub u64);

impl Rng {
    #[inline]
    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN);
        scatter(self.0)
    }

    #[inline]
    pub fn below(&mut self, bound: u32) -> u32 {
        below(self.bits(), bound)
    }

    /// Exponential, with mean 1.
    #[inline]
    pub fn exponential(&mut self) -> f64 {
        -(((self.bits() >> 11) + 1) as f64 / (1u64 << 53) as f64).ln()
    }
}

/// Walker's alias method: a weighted choice for one look-up.
#[derive(Clone, Debug)]
pub struct Weighted<T> {
    /// A column gives its first value below the threshold, and its second otherwise.
    columns: Vec<(u32, [T; 2])>,
}

impl<T: Copy> Weighted<T> {
    pub fn new(choices: &[(T, f64)]) -> Weighted<T> {
        let mean = choices.iter().map(|choice| choice.1).sum::<f64>() / choices.len() as f64;
        let mut heights: Vec<f64> = choices.iter().map(|choice| choice.1 / mean).collect();
        let mut columns: Vec<_> = choices.iter().map(|&(value, _)| (0, [value; 2])).collect();
        let (mut short, mut tall): (Vec<_>, Vec<_>) =
            (0..choices.len()).partition(|&column| heights[column] < 1.0);
        while let (Some(filled), Some(&donor)) = (short.pop(), tall.last()) {
            let threshold = (heights[filled] * 2f64.powi(32)) as u32;
            columns[filled] = (threshold, [choices[filled].0, choices[donor].0]);
            heights[donor] -= 1.0 - heights[filled];
            if heights[donor] < 1.0 {
                short.extend(tall.pop());
            }
        }
        Weighted { columns }
    }

    #[inline]
    pub fn pick(&self, bits: u64) -> T {
        let (threshold, values) = &self.columns[below(bits, self.columns.len() as u32) as usize];
        values[usize::from(bits as u32 >= *threshold)]
    }
}

/// Zipf's law in a table of under a thousand entries, however many ranks there are.
///
/// The first 128 ranks have their exact weights. Later ones are grouped into runs that span a
/// sixty-fourth of their rank, and are uniform inside a run: under 1% off at an exponent of 1.
#[derive(Clone, Debug)]
pub struct Zipf {
    runs: Weighted<(u32, u32)>,
}

impl Zipf {
    pub fn new(count: u32, exponent: f64) -> Zipf {
        Zipf::over(Stripe::ALL, count, exponent)
    }

    /// The law restricted to the ranks in `stripe`. It draws places in the stripe.
    pub fn over(stripe: Stripe, count: u32, exponent: f64) -> Zipf {
        Zipf { runs: Weighted::new(&runs(stripe, count, exponent)) }
    }

    /// The share of all draws that fall on `stripe`.
    pub fn share(stripe: Stripe, count: u32, exponent: f64) -> f64 {
        let weight = |stripe: Stripe| {
            let relative: f64 = runs(stripe, count, exponent).iter().map(|run| run.1).sum();
            relative * f64::from(stripe.first + 1).powf(-exponent)
        };
        weight(stripe) / weight(Stripe::ALL)
    }

    #[inline]
    pub fn pick(&self, bits: u64) -> u32 {
        let (start, length) = self.runs.pick(bits);
        start + below(scatter(bits), length)
    }
}

/// Weights are relative to the stripe's first rank, so that a steep law does not underflow.
fn runs(stripe: Stripe, count: u32, exponent: f64) -> Vec<((u32, u32), f64)> {
    let (places, mut start, mut runs) = (stripe.len(count), 0, Vec::new());
    while start < places {
        let length = (start / 64).clamp(1, places - start);
        let middle = (f64::from(stripe.at(start)) + f64::from(stripe.at(start + length - 1))) / 2.0;
        let weight = ((middle + 1.0) / f64::from(stripe.first + 1)).powf(-exponent);
        runs.push(((start, length), weight * f64::from(length)));
        start += length;
    }
    runs
}

/// Every `step`th number from `first`: how players and sessions are dealt to machines and threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Stripe {
    pub first: u32,
    pub step: u32,
}

impl Stripe {
    pub const ALL: Stripe = Stripe { first: 0, step: 1 };

    /// The `index`th of `count` stripes that make up this one.
    pub fn split(self, index: u32, count: u32) -> Stripe {
        Stripe { first: self.at(index), step: self.step * count }
    }

    /// How many of `0..total` it holds.
    pub fn len(self, total: u32) -> u32 {
        total.saturating_sub(self.first).div_ceil(self.step)
    }

    pub fn iter(self, total: u32) -> impl Iterator<Item = u32> + Clone {
        (self.first..total).step_by(self.step as usize)
    }

    #[inline]
    pub fn at(self, place: u32) -> u32 {
        self.first + place * self.step
    }

    #[inline]
    pub fn place_of(self, number: u32) -> Option<usize> {
        if self.step == 1 {
            return Some(number as usize);
        }
        (number % self.step == self.first).then_some((number / self.step) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zipf_draws_follow_the_law_in_the_head_and_in_the_tail() {
        const RANKS: u32 = 1_000_000;
        const DRAWS: usize = 2_000_000;
        for exponent in [0.0, 0.3, 0.99, 1.5] {
            let (zipf, mut rng) = (Zipf::new(RANKS, exponent), Rng(1));
            let draws: Vec<u32> = (0..DRAWS).map(|_| zipf.pick(rng.bits())).collect();
            let weight = |ranks| (1..=ranks).map(|k| f64::from(k).powf(-exponent)).sum::<f64>();
            for head in [1, 10, 1_000, 333_333, RANKS] {
                let drawn = draws.iter().filter(|&&rank| rank < head).count() as f64 / DRAWS as f64;
                let exact = weight(head) / weight(RANKS);
                assert!((drawn - exact).abs() < 0.002, "{exponent} {head}: {drawn} for {exact}");
            }
        }
    }

    #[test]
    fn the_stripes_of_a_law_add_up_to_it() {
        let share = |index| Zipf::share(Stripe::ALL.split(index, 12), 3_000_000, 0.99);
        assert!(((0..12).map(share).sum::<f64>() - 1.0).abs() < 1e-4);
        assert!(share(0) > 1.5 * share(11));
    }

    #[test]
    fn a_choice_with_no_weight_is_never_picked() {
        let (weighted, mut rng) =
            (Weighted::new(&[(0, 0.0), (1, 0.1), (2, 0.0), (3, 7.0)]), Rng(2));
        assert!((0..100_000).all(|_| weighted.pick(rng.bits()) % 2 == 1));
    }
}
