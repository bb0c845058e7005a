//! What a sorted set sorts.

use super::Text;

/// A double that is not NaN, as an integer that sorts the same way. There is one zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Score(u64);

impl Score {
    #[inline]
    pub fn new(x: f64) -> Option<Self> {
        let bits = (x + 0.0).to_bits();
        (!x.is_nan()).then_some(Score(if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }))
    }

    #[inline]
    pub fn get(self) -> f64 {
        f64::from_bits(if self.0 >> 63 == 1 { self.0 & !(1 << 63) } else { !self.0 })
    }

    /// The [digest](Scored::digest) of an item with this score, whose member has this prefix.
    #[inline(always)]
    pub fn digest(self, prefix: u64) -> u128 {
        u128::from(self.0) << 64 | u128::from(prefix)
    }
}

#[derive(Clone)]
pub struct Scored {
    pub score: Score,
    pub member: Text,
}

impl Scored {
    /// Fills a place that holds nothing. Its digest is above every real one.
    pub const VACANT: Scored = Scored { score: Score(u64::MAX), member: Text::EMPTY };

    /// The score and the start of the member. Items whose digests differ sort as those do.
    #[inline(always)]
    pub fn digest(&self) -> u128 {
        self.score.digest(self.member.prefix())
    }

    /// Whether this sorts strictly before `other`.
    #[inline(always)]
    pub fn precedes(&self, other: &Scored) -> bool {
        let (mine, theirs) = (self.digest(), other.digest());
        if mine == theirs { self.member.precedes(&other.member) } else { mine < theirs }
    }
}
