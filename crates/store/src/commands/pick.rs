//! Random choice, for `SPOP`, `SRANDMEMBER`, `HRANDFIELD` and `ZRANDMEMBER`.

use std::collections::BTreeSet;

use super::args::Word;
use super::{Fail, SYNTAX, fail};
use crate::command::Args;
use crate::data::{Fields, Scalar};
use crate::db::Dice;

/// A negative count asks for a reply of any size from one element, so it has a bound.
const MAX_REPEATED_PICKS: i64 = 1 << 20;
pub const BOUNDED: &str = "A negative count is limited to 1,048,576 picks.";

/// `count [WORD]`, and whether the word was there. A negative count allows repeats.
pub fn count_and_flag(mut args: Args, flag: Option<&[u8]>) -> Result<(i64, bool), Fail> {
    let count = args.int()?;
    let flagged = args.len() > 0;
    if args.len() > 1 || !args.all(|word| Some(Word::new(word).get()) == flag) {
        return Err(SYNTAX);
    }
    if count < -MAX_REPEATED_PICKS {
        return Err(fail("ERR value is out of range"));
    }
    Ok((count, flagged))
}

/// Positions below `len`.
pub fn positions(dice: &Dice, len: usize, count: i64) -> Vec<usize> {
    let below = |bound: usize| dice.roll() as usize % bound;
    if count < 0 && len > 0 {
        return (count..0).map(|_| below(len)).collect();
    }
    // Floyd's way to draw a uniform subset in as many steps as it has elements.
    let mut drawn = BTreeSet::new();
    for top in len.saturating_sub(count.max(0) as usize)..len {
        if !drawn.insert(below(top + 1)) {
            drawn.insert(top);
        }
    }
    drawn.into_iter().collect()
}

pub fn fields<'a>(dice: &Dice, fields: Fields<'a>, count: i64) -> Vec<(&'a [u8], Scalar<'a>)> {
    let wanted = count.unsigned_abs() as usize;
    if wanted >= fields.len() / 4 {
        let mut all = Vec::with_capacity(fields.len());
        fields.for_each(|field| all.push(field));
        return positions(dice, all.len(), count).into_iter().map(|at| all[at]).collect();
    }
    let mut seen = BTreeSet::new();
    let samples = std::iter::from_fn(|| fields.sample(|| dice.roll()));
    samples.filter(|&(name, _)| count < 0 || seen.insert(name)).take(wanted).collect()
}
