//! Pushing back what was popped for a client that has left, as if it had never been taken.
//!
//! A gateway asks for a [`Note`] in a blocking pop's annex, and the pop then makes a [loan](crate::loan). The
//! note follows the pop's reply. It comes back in the annex of an `LPUSH`, an `RPUSH` or a `ZADD`, or else with
//! word that the reply was delivered. Either ends the loan.

use hashbrown::HashMap;
use tidemark_command::Args;
use tidemark_command::popped::{ClaimTerms, Origin, Popped};

use super::lists::{self, End};
use super::{Fail, Out, Outcome, SYNTAX, zsets};
use crate::data::{Collection, Deadline, Key, Kind, MAX_STRING_BYTES};
use crate::db::Db;
use crate::effect::Effect;
use crate::limits::{Refusal, cost};
use crate::loan::{Lent, Loan, PopId, hash_of, to_bytes, to_words};

/// Only its gateway can undo a pop with a longer reply. The push is kept as a string, and must fit in one even if
/// its scores are written longer.
const MAX_RETURNABLE_BYTES: usize = MAX_STRING_BYTES / 4;

/// Says which fields of a ledger are a pop's.
struct Note {
    pop: PopId,
    /// Their hashes. A pop from a list has none.
    members: Vec<u64>,
}

impl Note {
    fn encode(pop: PopId, loans: &[Loan]) -> Vec<u8> {
        let members = loans.iter().filter_map(|loan| match loan.lent {
            Lent::Member { hash, .. } => Some(hash),
            _ => None,
        });
        to_bytes(pop.0.into_iter().chain(members))
    }

    fn decode(bytes: &[u8]) -> Result<Note, Fail> {
        let words = to_words(bytes);
        let (pop, members) = words.split_first_chunk().ok_or(SYNTAX)?;
        Ok(Note { pop: PopId(*pop), members: members.to_vec() })
    }

    /// Returns what was left of the pop's loans, and the deadline that their key would have.
    fn end_loans(&self, db: &mut Db, key: Key) -> Result<(Vec<Lent>, Option<Deadline>), Refusal> {
        db.stop_withholding(self.pop)?;
        db.with_ledger(key, |db, ledger| {
            let (mut left, deadline) = (Vec::new(), db.deadline(ledger));
            let members = self.members.iter().map(|&hash| to_bytes([hash]));
            for field in members.chain([to_bytes(self.pop.0)]) {
                db.charge(cost::LOOKUP)?;
                if let Some(loan) = db.loan_in(ledger, &field).filter(|it| it.pop == self.pop) {
                    db.strike(ledger, &loan)?;
                    left.push(loan.lent);
                }
            }
            Ok((left, deadline))
        })
    }
}

/// How many elements a pop asks for, and whether from the tail or the highest scores.
#[derive(Clone, Copy)]
pub struct Portion {
    pub count: usize,
    pub is_last: bool,
}

impl Portion {
    fn of(self, db: &Db, collection: &Collection) -> Result<Vec<Lent>, Fail> {
        let paid_hash = |bytes: &[u8]| {
            db.charge(cost::VISIT + cost::reading(bytes.len())).map(|()| hash_of(bytes))
        };
        match collection {
            Collection::List(list) => {
                let elements = End::new(self.is_last).walk(list).take(self.count);
                Ok(vec![Lent::Elements(
                    elements.map(|it| paid_hash(it.1)).collect::<Result<_, _>>()?,
                )])
            }
            Collection::Zset(zset) => {
                let count = self.count.min(zset.len());
                let first = if self.is_last { zset.len() - count } else { 0 };
                let mut members = Vec::new();
                zset.try_visit(first..first + count, &db.payer(), |item| {
                    let score = item.score.get();
                    paid_hash(item.member.as_bytes())
                        .map(|hash| members.push(Lent::Member { hash, score }))
                })?;
                Ok(members)
            }
            _ => Ok(Vec::new()),
        }
    }
}

/// Runs a pop, which takes this portion from the first of these keys that exists.
pub fn pop_with_note<'a>(
    db: &mut Db,
    (names, portion): (impl Iterator<Item = &'a [u8]>, Portion),
    out: &mut Out,
    pop: impl FnOnce(&mut Db, &mut Out) -> Outcome,
) -> Outcome {
    let (is_wanted, start) = (db.annex.pop_note().is_some(), out.bytes.len());
    let terms = db.annex.pop_note().and_then(ClaimTerms::decode);
    for name in names.take_while(|_| is_wanted) {
        db.charge(cost::LOOKUP)?;
        let key = db.key(name);
        let Some(entry) = db.entry(key) else { continue };
        let Some(collection) = entry.collection() else { break };
        let (deadline, lent) = (entry.deadline(), portion.of(db, collection)?);
        let origin = match collection {
            Collection::List(_) if portion.is_last => Origin::Tail,
            Collection::List(_) => Origin::Head,
            _ => Origin::SortedSet,
        };
        let (done, pop) = (pop(db, out)?, db.next_pop());
        let loans: Vec<_> = lent.into_iter().map(|lent| Loan { pop, lent }).collect();
        db.lend(key, deadline, &loans)?;
        out.bulk(&Note::encode(pop, &loans));
        if let Some(terms) = terms {
            // On a full disk a pop must log less than it frees.
            let most_bytes = if db.is_disk_full() { 0 } else { MAX_RETURNABLE_BYTES };
            let reply = Some(&out.bytes[start..]).filter(|it| it.len() <= most_bytes);
            let push = reply.and_then(Popped::decode).map(|it| it.push(db.database(), origin));
            db.withhold(pop, terms, &push.unwrap_or_default());
        }
        return Ok(done);
    }
    pop(db, out)
}

/// A gateway is about to give a pop's reply. Says whether it may.
#[cold]
pub fn claim(db: &mut Db, out: &mut Out) -> Outcome {
    let Note { pop, .. } = Note::decode(db.annex.claimed_note().ok_or(SYNTAX)?)?;
    let is_withheld = db.is_withheld(pop);
    if is_withheld {
        db.withhold(pop, ClaimTerms::default(), &[]);
    }
    Ok(out.int(is_withheld))
}

/// The client has what was popped from the key in `args`.
#[cold]
pub fn note_delivery(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let note = Note::decode(db.annex.delivered_note().ok_or(SYNTAX)?)?;
    let name = db.take_name_of(note.pop, args.bytes())?;
    note.end_loans(db, db.table().key(&name))?;
    Ok(out.ok())
}

/// How many of each element or member were still on loan.
struct Owed(HashMap<u64, usize>);

impl Owed {
    fn new(left: Vec<Lent>) -> Owed {
        let hashes = left.into_iter().flat_map(|lent| match lent {
            Lent::Elements(all) => all,
            Lent::Member { hash, .. } => vec![hash],
            Lent::Returned { .. } => Vec::new(),
        });
        let mut counts = HashMap::new();
        hashes.for_each(|hash| *counts.entry(hash).or_default() += 1);
        Owed(counts)
    }

    fn take(&mut self, element: &[u8]) -> bool {
        let count = self.0.get_mut(&hash_of(element)).filter(|count| **count > 0);
        count.map(|count| *count -= 1).is_some()
    }
}

/// Calls `write` with the key that the elements would now be in. If that makes it again, it gets its deadline.
/// The reply is nil if that key now has another type.
fn restore(
    db: &mut Db,
    (name, kind, note): (&[u8], Kind, &[u8]),
    out: &mut Out,
    write: impl FnOnce(&mut Db, Key, PopId, &mut Owed) -> Result<(), Fail>,
) -> Outcome {
    let note = Note::decode(note)?;
    let present_name = db.take_name_of(note.pop, name)?;
    if *present_name != *name {
        db.respect_holds_on(&present_name)?;
    }
    let key = db.key(&present_name);
    let (is_new, (left, deadline)) = (!db.exists(key), note.end_loans(db, key)?);
    if db.entry(key).is_some_and(|entry| entry.kind() != kind) {
        return Ok(out.string(None));
    }
    if !left.is_empty() {
        write(db, key, note.pop, &mut Owed::new(left))?;
    }
    if is_new && deadline.is_some() && db.exists(key) {
        db.write(key, Effect::Expire(deadline))?;
    }
    Ok(out.ok())
}

/// The elements go behind those of earlier pops that are back at this end.
#[cold]
pub fn into_list(db: &mut Db, mut args: Args, out: &mut Out, end: End, note: &[u8]) -> Outcome {
    restore(db, (args.bytes(), Kind::List, note), out, |db, key, pop, owed| {
        let others = db.with_ledger(key, |db, ledger| db.loans_in(ledger))?;
        let ahead = count_returned(db, key, end, others.iter().filter(|it| it.pop < pop))?;
        let earlier = lists::take(db, key, end, ahead)?.unwrap_or_default();
        let (mut outermost, mut count) = (0, 0);
        for element in args.filter(|it| owed.take(it)) {
            lists::push(db, key, end, element)?;
            (outermost, count) = (hash_of(element), count + 1);
        }
        earlier.iter().rev().try_for_each(|it| lists::push(db, key, end, it.as_bytes()))?;
        let returned =
            (count > 0).then_some(Loan { pop, lent: Lent::Returned { outermost, count } });
        Ok(keep_order(db, key, returned, &others)?)
    })
}

/// How many elements at this end of the list are ones that these loans' pops have returned.
fn count_returned<'a>(
    db: &Db,
    key: Key,
    end: End,
    loans: impl Iterator<Item = &'a Loan>,
) -> Result<usize, Fail> {
    let Some(list) = db.list(key)? else { return Ok(0) };
    let runs = loans.filter_map(|loan| match loan.lent {
        Lent::Returned { outermost, count } => Some((outermost, count as usize)),
        _ => None,
    });
    let (mut runs, mut elements, mut total) = (Vec::from_iter(runs), end.walk(list), 0);
    while let Some((_, element)) = elements.next() {
        db.charge(cost::reading(element.len()) + runs.len())?;
        let hash = hash_of(element);
        let Some(at) = runs.iter().position(|it| it.0 == hash) else { break };
        let (_, count) = runs.remove(at);
        db.charge(count * cost::VISIT)?;
        total += 1 + elements.by_ref().take(count - 1).count();
    }
    Ok(total)
}

/// A return is remembered only while a later pop may still be undone.
fn keep_order(
    db: &mut Db,
    key: Key,
    returned: Option<Loan>,
    others: &[Loan],
) -> Result<(), Refusal> {
    db.with_ledger(key, |db, ledger| {
        let last_open = others.iter().rposition(|it| !matches!(it.lent, Lent::Returned { .. }));
        let (needed, spent) = others.split_at(last_open.map_or(0, |at| at + 1));
        if let Some(returned) = returned.filter(|it| Some(it.pop) < needed.last().map(|it| it.pop))
        {
            db.enter(ledger, &returned)?;
        }
        spent.iter().try_for_each(|loan| db.strike(ledger, loan))
    })
}

/// Takes the arguments of `ZADD … NX`. A member that has been added again is no longer on loan.
#[cold]
pub fn into_zset(db: &mut Db, mut args: Args, out: &mut Out, note: &[u8]) -> Outcome {
    restore(db, (args.bytes(), Kind::Zset, note), out, |db, key, _, owed| {
        args.next();
        for (score, member) in args.pairs().filter(|it| owed.take(it.1)) {
            let score = zsets::parse_score(db, score)?;
            db.write(key, Effect::Score(member, Some(score)))?;
        }
        Ok(())
    })
}
