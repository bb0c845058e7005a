//! Random choice, for `SPOP`, `SRANDMEMBER`, `HRANDFIELD` and `ZRANDMEMBER`.

use hashbrown::HashSet;
use tidemark_command::Args;
use tidemark_command::args::Word;

use super::{Fail, SYNTAX, fail};
use crate::data::{Fields, Scalar};
use crate::db::Db;
use crate::limits::{Refusal, cost};

/// A negative count asks for a reply of any size from one element, so it has a bound.
const MAX_REPEATED_PICKS: i64 = 1 << 20;
/// Removing so many leaves no time to sample each.
const MANY_PICKS: usize = 200_000;
pub const BOUNDED: &str = "A negative count is limited to 1,048,576 picks.";
/// The work of sampling a table, besides its [tries](roll).
pub const SAMPLE_WORK: usize = cost::PICK + cost::LOOKUP;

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

/// How many picks a count makes among `len` elements.
fn picks(len: usize, count: i64) -> usize {
    if count < 0 && len > 0 {
        count.unsigned_abs() as usize
    } else {
        len.min(count.max(0) as usize)
    }
}

/// Positions below `len`.
pub fn positions(db: &Db, len: usize, count: i64) -> Result<Vec<usize>, Refusal> {
    let (picks, below) = (picks(len, count), |bound: usize| db.dice.roll() as usize % bound);
    db.charge(picks * cost::PICK)?;
    if count < 0 {
        return Ok((0..picks).map(|_| below(len)).collect());
    }
    // Floyd's way to draw a uniform subset in as many steps as it has elements.
    let mut drawn = HashSet::with_capacity(picks);
    let draw = |top| {
        let at = Some(below(top + 1)).filter(|at| !drawn.contains(at)).unwrap_or(top);
        drawn.insert(at);
        at
    };
    let mut positions: Vec<_> = (len - picks..len).map(draw).collect();
    positions.sort_unstable();
    Ok(positions)
}

pub fn fields<'a>(
    db: &Db,
    fields: Fields<'a>,
    count: i64,
) -> Result<Vec<(&'a [u8], Scalar<'a>)>, Refusal> {
    let (picks, step) = (picks(fields.len(), count), cost::step(fields.spread()));
    let is_sparse = picks * fields.tries_per_sample() * cost::TRY >= fields.len() * step;
    if picks >= fields.len() / 4 || is_sparse || fields.searched() > 0 {
        db.charge(fields.len() * step)?;
        let mut all = Vec::with_capacity(fields.len());
        fields.for_each(|field| all.push(field));
        return Ok(positions(db, all.len(), count)?.into_iter().map(|at| all[at]).collect());
    }
    db.expect_work(picks * cost::PICK)?;
    // A field is known by its name's address, since names may be long.
    let (mut seen, mut picked) = (HashSet::new(), Vec::new());
    while picked.len() < picks {
        db.charge(SAMPLE_WORK)?;
        let field = fields.sample(|| roll(db)).expect("it has more fields than picks");
        picked.extend((count < 0 || seen.insert(field.0.as_ptr())).then_some(field));
    }
    Ok(picked)
}

/// Distinct fields to remove. Very many are drawn from a random stretch of the table, with twice as many
/// fields. A secret hash decides which those are.
pub fn fields_to_remove<'a>(
    db: &Db,
    all: Fields<'a>,
    count: usize,
) -> Result<Vec<(&'a [u8], Scalar<'a>)>, Refusal> {
    let (Fields::Large(table), MANY_PICKS..) = (all, count) else {
        return fields(db, all, count as i64);
    };
    let stretch = all.len().min(2 * count);
    db.charge(stretch * cost::step(all.spread()))?;
    let (mut wanted, mut left) = (count, stretch);
    Ok(table.choose_from(db.dice.roll(), stretch, || {
        let is_chosen = db.dice.roll() as usize % left < wanted;
        (wanted, left) = (wanted - usize::from(is_chosen), left - 1);
        is_chosen
    }))
}

/// A random number for sampling a table, which pays for one try. The emptier the table is, the more
/// it takes.
pub fn roll(db: &Db) -> u64 {
    db.count(cost::TRY);
    db.dice.roll()
}
