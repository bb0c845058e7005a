//! What a sorted set sorts.

use super::Text;

/// A double that is not NaN. The two zeros are different scores, but have one [order](Self::order).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Score(u64);

impl Score {
    pub const NEGATIVE_ZERO: Score = Score((1 << 63) - 1);

    #[inline]
    pub fn new(x: f64) -> Option<Self> {
        let bits = x.to_bits();
        (!x.is_nan()).then_some(Score(if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }))
    }

    #[inline]
    pub fn get(self) -> f64 {
        f64::from_bits(if self.0 >> 63 == 1 { self.0 & !(1 << 63) } else { !self.0 })
    }

    /// An integer that compares as the double does.
    #[inline(always)]
    pub fn order(self) -> u64 {
        self.0 + u64::from(self == Score::NEGATIVE_ZERO)
    }

    /// As a packed set keeps it, with no sign on a zero.
    #[inline]
    pub fn packed(self) -> Score {
        Score(self.order())
    }

    /// The [digest](Scored::digest) of an item with this score, whose member has this prefix.
    #[inline(always)]
    pub fn digest(self, prefix: u64) -> u128 {
        u128::from(self.order()) << 64 | u128::from(prefix)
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

    /// A digest that is quicker to make. It compares rightly with that of any item whose score is
    /// not a zero.
    #[inline(always)]
    pub fn signed_digest(&self) -> u128 {
        u128::from(self.score.0) << 64 | u128::from(self.member.prefix())
    }

    /// Whether this sorts strictly before `other`.
    #[inline(always)]
    pub fn precedes(&self, other: &Scored) -> bool {
        let (mine, theirs) = (self.digest(), other.digest());
        if mine == theirs { self.member.precedes(&other.member) } else { mine < theirs }
    }
}
