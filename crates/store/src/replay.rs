//! Applying many effects that were read from one buffer.
//!
//! A run of effects for one key names it once, and that name may be megabytes long. So it is
//! hashed and looked up once too. The effects of a run share the name's very bytes, which makes
//! their address enough to tell that the key is the same.

use std::ptr;

use crate::data::{Key, Kind, MemberKey, Place};
use crate::effect::Effect;
use crate::hint::Hint;
use crate::keyspace::{Keyspace, Located, Past};

/// While it lives, only it may change the keyspace.
#[derive(Default)]
pub struct Replay<'k> {
    hashed: Option<Key<'k>>,
    /// Only while no key has come or gone since.
    located: Option<(&'k [u8], Place)>,
}

impl<'k> Replay<'k> {
    #[inline(always)]
    pub fn key(&mut self, keyspace: &Keyspace, name: &'k [u8]) -> Key<'k> {
        let known = self.hashed.filter(|key| ptr::eq(key.name, name));
        *self.hashed.insert(known.unwrap_or_else(|| keyspace.table().key(name)))
    }

    /// For a change to a cell of a value of this kind, or else to the key as a whole.
    #[inline(always)]
    pub fn locate(&mut self, keyspace: &Keyspace, key: Key<'k>, kind: Option<Kind>) -> Located<'k> {
        let known = self.located.filter(|(name, _)| ptr::eq(*name, key.name));
        let place = known.map(|(_, place)| place).or_else(|| keyspace.table().place(key));
        let stays =
            |&place: &Place| kind.is_some_and(|it| keyspace.table().item(place).kind() == it);
        self.located = place.filter(stays).map(|place| (key.name, place));
        Located { key, place, member: &MemberKey::NONE }
    }

    #[inline(always)]
    pub fn apply(
        &mut self,
        keyspace: &mut Keyspace,
        key: Key<'k>,
        effect: Effect,
        past: &mut impl Past,
    ) {
        self.apply_hinted(keyspace, &Hint::of_key(keyspace.table().seed(), key), effect, past);
    }

    /// For the hint's key, and by way of the places that prefetching has found.
    #[inline(always)]
    pub fn apply_hinted(
        &mut self,
        keyspace: &mut Keyspace,
        hint: &Hint<'k>,
        effect: Effect,
        past: &mut impl Past,
    ) {
        let kind = match effect {
            Effect::Field(kind, ..) => Some(kind),
            Effect::FieldDeadline(..) => Some(Kind::Hash),
            Effect::Score(..) => Some(Kind::Zset),
            Effect::Element(..) => Some(Kind::List),
            Effect::Cell(..) | Effect::NoCells(..) => Some(Kind::Stream),
            _ => None,
        };
        let at = Located { member: hint.member(), ..self.locate(keyspace, hint.own_key(), kind) };
        keyspace.replayed_effects += 1;
        keyspace.apply(at, effect, past);
    }
}
