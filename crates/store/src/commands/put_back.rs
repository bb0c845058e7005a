//! Pushing back what was popped for a client that has left, as if it had never been taken.
//!
//! A gateway asks for a [`Note`] in a blocking pop's annex. That follows the pop's reply, and comes back
//! in the annex of an `LPUSH`, an `RPUSH` or a `ZADD`.

use std::ops::RangeInclusive;

use hashbrown::HashMap;
use tidemark_command::{Args, varint};
use tidemark_dpr::Version;

use super::lists::{self, End};
use super::{Fail, Out, Outcome, SYNTAX, zsets};
use crate::data::{Deadline, Key};
use crate::db::Db;
use crate::effect::Effect;
use crate::limits::cost;
use crate::recent_pops::{Change, Moment};

/// When a pop ran, and its key's deadline then.
struct Note(Moment, Option<Deadline>);

impl Note {
    fn encode(&self) -> Vec<u8> {
        let (Note(Moment(version, serial), deadline), mut bytes) = (self, Vec::new());
        varint::put(&mut bytes, version.0);
        varint::put(&mut bytes, *serial);
        deadline.inspect(|&at| varint::put_signed(&mut bytes, at));
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Option<Note> {
        let pop = Moment(Version(varint::take(&mut bytes)?), varint::take(&mut bytes)?);
        Some(Note(pop, varint::take_signed(&mut bytes)))
    }
}

/// Runs a pop from the first of these keys that exists.
pub fn pop_with_note<'a>(
    db: &mut Db,
    names: impl Iterator<Item = &'a [u8]>,
    out: &mut Out,
    pop: impl FnOnce(&mut Db, &mut Out) -> Outcome,
) -> Outcome {
    let is_wanted = db.annex.pop_note().is_some();
    for name in names.take_while(|_| is_wanted) {
        db.charge(cost::LOOKUP)?;
        let key = db.key(name);
        if let Some(deadline) = db.entry(key).map(|entry| entry.deadline()) {
            let done = pop(db, out)?;
            let (observers, id) = db.observe(name);
            out.bulk(&Note(observers.pops.note_pop(id), deadline).encode());
            return Ok(done);
        }
    }
    pop(db, out)
}

/// What would have become of a pop's elements.
#[derive(Default)]
struct Fate {
    pop: Moment,
    name: Vec<u8>,
    deadline: Option<Deadline>,
    /// How many of each would have been removed.
    unwanted: HashMap<u64, usize>,
    unwanted_scores: Vec<RangeInclusive<f64>>,
    /// For each earlier pop that has been undone, its outermost element and how many it took.
    returned: Vec<(u64, usize)>,
}

impl Fate {
    /// `None` if they would all be gone.
    fn of(db: &mut Db, name: &[u8], note: &[u8]) -> Result<Option<Fate>, Fail> {
        let Note(pop, deadline) = Note::decode(note).ok_or(SYNTAX)?;
        let mut fate = Fate { pop, name: name.to_vec(), deadline, ..Fate::default() };
        let (mut key, pops) = (db.id_of(name), db.recent_pops());
        let knows_all = pops.knows_all_since(pop);
        db.charge(pops.changes_since(pop).len() * cost::VISIT)?;
        for (changed, change) in pops.changes_since(pop) {
            match *change {
                Change::Flushed(only) if only.is_none_or(|it| it == db.database()) => {
                    return Ok(None);
                }
                Change::Flushed(_) => {}
                _ if changed != key => {}
                Change::Removed => return Ok(None),
                Change::RenamedTo(ref name) => (key, fate.name) = (db.id_of(name), db.copy(name)?),
                Change::Deadline { set_at_ms, .. } if knows_all && fate.expires_by(set_at_ms) => {
                    return Ok(None);
                }
                Change::Deadline { deadline, .. } => fate.deadline = deadline,
                Change::Without { element, count } => {
                    let total = fate.unwanted.entry(element).or_default();
                    *total = total.saturating_add(count);
                }
                Change::WithoutScores(ref scores) => fate.unwanted_scores.push(scores.clone()),
                Change::Dropped { element } => _ = fate.drops(element),
                Change::Returned { pop: other, outermost, count } => {
                    fate.returned.extend((other < pop).then_some((outermost, count)));
                }
            }
        }
        // A key that has outlived the deadline may have been given a later one, in a forgotten change.
        let key = db.key(&fate.name);
        let has_expired = fate.expires_by(db.now_ms) && (knows_all || !db.exists(key));
        Ok((!has_expired).then_some(fate))
    }

    fn expires_by(&self, time_ms: i64) -> bool {
        self.deadline.is_some_and(|at| at <= time_ms)
    }

    fn drops(&mut self, element: u64) -> bool {
        self.unwanted
            .get_mut(&element)
            .filter(|count| **count > 0)
            .map(|count| *count -= 1)
            .is_some()
    }
}

/// Calls `write` with the key that the elements would now be in. If that makes it again, it gets its deadline.
fn restore(
    db: &mut Db,
    (name, note): (&[u8], &[u8]),
    out: &mut Out,
    write: impl FnOnce(&mut Db, Key, &mut Fate) -> Result<(), Fail>,
) -> Outcome {
    if let Some(mut fate) = Fate::of(db, name, note)? {
        let name = std::mem::take(&mut fate.name);
        let key = db.key(&name);
        let is_new = !db.exists(key);
        write(db, key, &mut fate)?;
        if is_new && fate.deadline.is_some() && db.exists(key) {
            db.write(key, Effect::Expire(fate.deadline))?;
        }
    }
    Ok(out.ok())
}

/// The elements go behind those of earlier pops that are back at this end.
#[cold]
pub fn into_list(db: &mut Db, mut args: Args, out: &mut Out, end: End, note: &[u8]) -> Outcome {
    restore(db, (args.bytes(), note), out, |db, key, fate| {
        let mut ahead = 0;
        if let Some(list) = db.list(key)? {
            let mut elements = end.walk(list);
            while let Some((_, element)) = elements.next() {
                db.charge(cost::reading(element.len()) + fate.returned.len())?;
                let element = db.id_of(element).hash;
                let Some(at) = fate.returned.iter().position(|it| it.0 == element) else { break };
                let (_, count) = fate.returned.swap_remove(at);
                db.charge(count * cost::VISIT)?;
                ahead += 1 + elements.by_ref().take(count - 1).count();
            }
        }
        let earlier = lists::take(db, key, end, ahead)?.unwrap_or_default();
        let (mut outermost, mut count) = (0, 0);
        for bytes in args {
            let element = db.id_of(bytes).hash;
            if fate.drops(element) {
                db.note_if_popped(key, |_| Change::Dropped { element });
            } else {
                lists::push(db, key, end, bytes)?;
                (outermost, count) = (element, count + 1);
            }
        }
        if count > 0 {
            let (observers, id) = db.observe(key.name);
            observers.pops.note(id, Change::Returned { pop: fate.pop, outermost, count });
        }
        earlier.iter().rev().try_for_each(|element| lists::push(db, key, end, element))
    })
}

/// Takes the arguments of `ZADD … NX`. A member that has been added again keeps its newer score.
#[cold]
pub fn into_zset(db: &mut Db, mut args: Args, out: &mut Out, note: &[u8]) -> Outcome {
    restore(db, (args.bytes(), note), out, |db, key, fate| {
        args.next();
        for (score, member) in args.pairs() {
            db.charge(fate.unwanted_scores.len())?;
            let score = zsets::parse_score(db, score)?;
            let is_unwanted = fate.drops(db.id_of(member).hash)
                || fate.unwanted_scores.iter().any(|it| it.contains(&score.get()));
            if !is_unwanted && db.zset(key)?.is_none_or(|zset| zset.score(member).is_none()) {
                db.write(key, Effect::Score(member, Some(score)))?;
            }
        }
        Ok(())
    })
}
