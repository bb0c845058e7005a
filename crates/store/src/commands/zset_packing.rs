//! Where Redis's two encodings of a sorted set show in its replies.
//!
//! Redis *packs* a set until it has too many members or too long a one, and never packs it again.
//! A packed set keeps whole scores as integers. So it stores `-0` as `0`. Our sets have one
//! encoding, but answer as Redis's would.
//!
//! A set that is large shows that by its members. Only a removal can hide it, so only a removal
//! records it, with `Effect::WasLarge`. That also serves for the sets of earlier releases.

use crate::data::{Score, Scored, Walk, Zset};
use crate::db::Db;
use crate::limits::cost;

/// Redis's defaults for `zset-max-listpack-entries` and `zset-max-listpack-value`.
pub const MAX_MEMBERS: usize = 128;
const MAX_MEMBER_BYTES: usize = 64;

fn is_long(member: &[u8]) -> bool {
    member.len() > MAX_MEMBER_BYTES
}

pub fn is_packed(db: &Db, zset: &Zset) -> bool {
    if zset.was_large || zset.len() > MAX_MEMBERS {
        return false;
    }
    db.count(zset.len() * cost::step(zset.spread()));
    let mut is_packed = true;
    zset.walk(&mut Walk::default(), |item| {
        is_packed &= !is_long(item.member.as_bytes());
        is_packed
    });
    is_packed
}

/// What a member holds once it is given this score.
#[inline]
pub fn kept(db: &Db, zset: Option<&Zset>, member: &[u8], score: Score) -> Score {
    let stays_packed = |zset: &Zset| {
        (zset.len() < MAX_MEMBERS || zset.score(member).is_some()) && is_packed(db, zset)
    };
    let loses_sign =
        score == Score::NEGATIVE_ZERO && !is_long(member) && zset.is_none_or(stays_packed);
    if loses_sign { score.packed() } else { score }
}

/// Makes these the scores of a set that Redis builds whole, and then packs if it can.
pub fn pack_whole(items: &mut [Scored]) {
    if items.len() <= MAX_MEMBERS && !items.iter().any(|item| is_long(item.member.as_bytes())) {
        pack_while_small(items.iter_mut());
    }
}

/// Makes these the scores of a set that Redis builds a member at a time, in this order.
pub fn pack_while_small<'a>(items: impl Iterator<Item = &'a mut Scored>) {
    let packed = items.take(MAX_MEMBERS).take_while(|item| !is_long(item.member.as_bytes()));
    packed.for_each(|item| item.score = item.score.packed());
}

/// Whether removing these members must be recorded with `Effect::WasLarge`.
#[inline]
pub fn hides_size<'m>(zset: &Zset, mut removed: impl ExactSizeIterator<Item = &'m [u8]>) -> bool {
    !zset.was_large
        && (1..=MAX_MEMBERS).contains(&(zset.len() - removed.len()))
        && (zset.len() > MAX_MEMBERS || removed.any(is_long))
}
