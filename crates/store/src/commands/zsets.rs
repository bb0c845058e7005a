//! Sorted sets, member by member.

use std::ops::Range;

use tidemark_command::args::{NOT_FLOAT, Word};
use tidemark_command::reply::{Item, format_double};
use tidemark_command::{Args, Keys};

use super::scan::{self, Scan};
use super::zset_packing as packing;
use super::{Done, Fail, Family, Out, Outcome, SYNTAX, fail, grow, pick, read, write};
use crate::data::{Key, Kind, Scalar, Score, Scored, Zset, sort_scored};
use crate::db::Db;
use crate::effect::Effect;
use crate::hint::Reach;
use crate::limits::{Refusal, cost};

const NAN: Fail = fail("ERR resulting score is not a number (NaN)");
/// `ZSCAN` returns a set this small whole and in order, as Redis does.
const SCANNED_WHOLE: usize = packing::MAX_MEMBERS;
/// The work of printing a score.
const PRINT_WORK: usize = 600;

pub const ENDS: [&[u8]; 2] = [b"min", b"max"];

pub const FAMILY: Family = Family {
    title: "Sorted sets",
    commands: &[
        grow("zadd", -4, zadd)
            .reach(Reach::NewScore)
            .doc("key [NX|XX] [GT|LT] [CH] [INCR] (score member)…", "Sets scores."),
        grow("zincrby", 4, zincrby)
            .reach(Reach::AddedScore)
            .doc("key amount member", "Adds to a score."),
        write("zrem", -3, zrem).reach(Reach::Member).doc("key member…", "Removes members."),
        read("zcard", 2, |db, mut args, out| {
            Ok(out.count(zset(db, &mut args)?.map_or(0, Zset::len)))
        })
        .doc("key", "Counts members."),
        read("zscore", 3, zscore).reach(Reach::Member).doc("key member", "Returns a score."),
        read("zmscore", -3, zmscore).doc("key member…", "Returns several scores."),
        read("zrank", -3, |db, args, out| rank(db, args, out, false))
            .reach(Reach::Rank)
            .doc("key member [WITHSCORE]", "Returns a member's place, from the lowest score."),
        read("zrevrank", -3, |db, args, out| rank(db, args, out, true))
            .reach(Reach::Rank)
            .doc("key member [WITHSCORE]", "Returns a member's place, from the highest score."),
        write("zpopmin", -2, |db, args, out| pop(db, args, out, false))
            .doc("key [count]", "Takes the members with the lowest scores."),
        write("zpopmax", -2, |db, args, out| pop(db, args, out, true))
            .doc("key [count]", "Takes the members with the highest scores."),
        write("zmpop", -4, zmpop)
            .keys(Keys::CountedAt(1))
            .doc("numkeys key… MIN|MAX [COUNT n]", "Pops from the first sorted set that exists."),
        read("zrandmember", -2, zrandmember)
            .doc("key [count [WITHSCORES]]", "Returns random members.")
            .differs(pick::BOUNDED),
        read("zscan", -3, zscan).doc(
            "key cursor [MATCH pattern] [COUNT n] [NOSCORES]",
            "Lists members a few at a time.",
        ),
    ],
};

/// The sorted set that the next argument names.
#[inline]
fn zset<'d>(db: &'d mut Db, args: &mut Args) -> Result<Option<&'d Zset>, Fail> {
    let key = db.key(args.bytes());
    db.zset(key)
}

/// The least that it costs to write or remove a member.
pub const WRITE_WORK: usize = cost::WRITE + cost::REORDER;

/// Copies of the members with these ranks, lowest first. Each is then to take `work` more.
pub fn copy(
    db: &Db,
    zset: &Zset,
    ranks: Range<usize>,
    work: usize,
) -> Result<Vec<Scored>, Refusal> {
    db.expect_work(ranks.len() * (cost::VISIT + work))?;
    let mut items = Vec::with_capacity(ranks.len());
    zset.try_visit(ranks, &db.payer(), |item| {
        db.charge(cost::VISIT + item.member.as_bytes().len()).map(|()| items.push(item.clone()))
    })?;
    Ok(items)
}

pub fn remove(db: &mut Db, key: Key, items: &[Scored]) -> Result<(), Fail> {
    let mut members = items.iter().map(|item| item.member.as_bytes());
    if db.zset(key)?.is_some_and(|zset| packing::hides_size(zset, members.clone())) {
        db.write(key, Effect::WasLarge(true))?;
    }
    members.try_for_each(|member| db.write(key, Effect::Score(member, None)))?;
    Ok(db.delete_if_empty(key)?)
}

/// Puts members in the order of a sorted set.
pub fn sort(db: &Db, items: &mut [Scored]) -> Result<(), Refusal> {
    // Members of equal score are compared at each level of the sort.
    db.charge(items.iter().map(|it| cost::SORT / 2 + 4 * it.member.as_bytes().len()).sum())?;
    sort_scored(items, |item| item);
    Ok(())
}

/// Makes `key` a sorted set of exactly these members, which are in order, and replies with how many.
pub fn store(db: &mut Db, key: Key, is_source: bool, items: Vec<Scored>, out: &mut Out) -> Outcome {
    let count = items.len();
    db.make_way(key, is_source)?;
    db.fill_zset(key, items)?;
    Ok(out.count(count))
}

impl Out<'_> {
    /// The head of a list of [`member`](Self::member)s.
    #[inline]
    pub fn members(&mut self, count: usize, with_scores: bool) -> Done {
        self.item(if with_scores { Item::Pairs(count) } else { Item::Array(count) })
    }

    #[inline]
    pub fn member(&mut self, item: &Scored, with_score: bool) {
        self.bulk(item.member.as_bytes());
        if with_score {
            self.score(Some(item.score));
        }
    }
}

#[inline(always)]
pub fn parse_score(db: &Db, arg: &[u8]) -> Result<Score, Fail> {
    db.float(arg)?.and_then(Score::new).ok_or(NOT_FLOAT)
}

#[derive(Default)]
struct AddOptions {
    nx: bool,
    xx: bool,
    gt: bool,
    lt: bool,
    ch: bool,
    incr: bool,
}

impl AddOptions {
    /// Leaves `args` at the first score.
    #[inline]
    fn parse(args: &mut Args) -> Result<Self, Fail> {
        let mut options = AddOptions::default();
        while let Some(arg @ [b'A'..=b'z', ..]) = args.clone().next() {
            match Word::new(arg).get() {
                b"nx" => options.nx = true,
                b"xx" => options.xx = true,
                b"gt" => options.gt = true,
                b"lt" => options.lt = true,
                b"ch" => options.ch = true,
                b"incr" => options.incr = true,
                _ => break,
            }
            args.next();
        }
        let AddOptions { nx, xx, gt, lt, incr, .. } = options;
        if args.len() == 0 || args.len() % 2 == 1 {
            Err(SYNTAX)
        } else if nx && xx {
            Err(fail("ERR XX and NX options at the same time are not compatible"))
        } else if u8::from(nx) + u8::from(gt) + u8::from(lt) > 1 {
            Err(fail("ERR GT, LT, and/or NX options at the same time are not compatible"))
        } else if incr && args.len() > 2 {
            Err(fail("ERR INCR option supports a single increment-element pair"))
        } else {
            Ok(options)
        }
    }

    /// The score that a member should have, or `None` to leave it be.
    #[inline]
    fn decide(&self, old: Option<Score>, given: Score) -> Result<Option<Score>, Fail> {
        let Some(old) = old else { return Ok((!self.xx).then_some(given)) };
        if self.nx {
            return Ok(None);
        }
        let new = if self.incr { Score::new(old.get() + given.get()).ok_or(NAN)? } else { given };
        let change = new.order().cmp(&old.order());
        Ok(((!self.gt || change.is_gt()) && (!self.lt || change.is_lt())).then_some(new))
    }
}

fn zadd(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    if let Some(note) = db.annex.pop_note() {
        return super::put_back::into_zset(db, args, out, note);
    }
    let key = db.key(args.bytes());
    let options = AddOptions::parse(&mut args)?;
    args.clone().pairs().try_for_each(|(score, _)| parse_score(db, score).map(drop))?;
    let (mut counted, mut last) = (0, None);
    for (score, member) in args.pairs() {
        let zset = db.zset(key)?;
        let old = zset.and_then(|zset| zset.score_of(db.member(member)));
        last = options.decide(old, parse_score(db, score)?)?;
        if let Some(new) = last.filter(|new| Some(new.order()) != old.map(Score::order)) {
            let kept = packing::kept(db, zset, member, new);
            db.write_inline(key, Effect::Score(member, Some(kept)))?;
            counted += usize::from(old.is_none() || options.ch);
        }
    }
    Ok(if options.incr { out.score(last) } else { out.count(counted) })
}

fn zincrby(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (name, amount, member) = (args.bytes(), args.bytes(), db.member(args.bytes()));
    let key = db.hold(name);
    // Redis reads the amount as it does the options of `ZADD`.
    let amount = parse_score(key.db(), amount).map_err(|error| match Word::new(amount).get() {
        b"nx" | b"xx" | b"gt" | b"lt" | b"ch" | b"incr" => SYNTAX,
        _ => error,
    })?;
    let zset = key.zset()?;
    let old = zset.and_then(
        #[inline(always)]
        |zset| zset.score_of(member),
    );
    let new = old.map_or(Some(amount), |old| Score::new(old.get() + amount.get())).ok_or(NAN)?;
    // A zero that stays a zero keeps its sign, whatever that of the reply.
    let unchanged = old.filter(|old| old.order() == new.order());
    let kept = unchanged.unwrap_or_else(|| packing::kept(key.db(), zset, member.name, new));
    key.write(Effect::Score(member.name, Some(kept)))?;
    Ok(out.score(Some(new)))
}

fn zrem(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let mut removed = 0;
    for member in args {
        db.charge(cost::LOOKUP)?;
        if let Some(zset) = db.zset(key)?.filter(|zset| zset.score(member).is_some()) {
            if packing::hides_size(zset, [member].into_iter()) {
                db.write(key, Effect::WasLarge(true))?;
            }
            db.write(key, Effect::Score(member, None))?;
            removed += 1;
        }
        db.cancel_lent_member(key, member)?;
    }
    db.delete_if_empty(key)?;
    Ok(out.count(removed))
}

fn zscore(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, member) = (db.key(args.bytes()), db.member(args.bytes()));
    Ok(out.score(db.zset(key)?.and_then(|zset| zset.score_of(member))))
}

fn zmscore(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    db.charge(args.len() * cost::LOOKUP)?;
    let zset = zset(db, &mut args)?;
    let done = out.array(args.len());
    args.for_each(|member| _ = out.score(zset.and_then(|zset| zset.score(member))));
    Ok(done)
}

fn rank(db: &mut Db, mut args: Args, out: &mut Out, down: bool) -> Outcome {
    let (key, member) = (db.key(args.bytes()), db.member(args.bytes()));
    let with_score = match args.word() {
        None => false,
        Some(_) if args.len() > 0 => {
            return Err(super::wrong_arity(if down { "zrevrank" } else { "zrank" }));
        }
        Some(word) if word.get() == b"withscore" => true,
        Some(_) => return Err(SYNTAX),
    };
    let Some((zset, rank)) = db.zset(key)?.and_then(|zset| Some((zset, zset.rank(member)?))) else {
        return Ok(out.item(if with_score { Item::NilArray } else { Item::Nil }));
    };
    let rank = if down { zset.len() - 1 - rank } else { rank };
    if !with_score {
        return Ok(out.count(rank));
    }
    out.array(2);
    out.count(rank);
    Ok(out.item(Item::Double(zset.score(member.name).expect("it has a rank").get())))
}

pub fn take(db: &mut Db, key: Key, count: usize, highest: bool) -> Result<Vec<Scored>, Fail> {
    let Some(zset) = db.zset(key)? else { return Ok(Vec::new()) };
    let (len, count) = (zset.len(), count.min(zset.len()));
    let mut items = copy(db, zset, if highest { len - count..len } else { 0..count }, WRITE_WORK)?;
    if highest {
        items.reverse();
    }
    remove(db, key, &items)?;
    Ok(items)
}

fn pop(db: &mut Db, mut args: Args, out: &mut Out, highest: bool) -> Outcome {
    let key = db.key(args.bytes());
    let count = if args.len() > 1 { Err(SYNTAX) } else { args.optional_count() }?;
    let items = take(db, key, count.unwrap_or(1), highest)?;
    let done =
        if count.is_some() { out.members(items.len(), true) } else { out.array(2 * items.len()) };
    items.iter().for_each(|item| out.member(item, true));
    Ok(done)
}

pub fn zmpop(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let pop = args.multi_pop(ENDS)?;
    for name in pop.keys {
        let key = db.key(name);
        let items = take(db, key, pop.count, pop.far_end)?;
        if !items.is_empty() {
            let done = out.array(2);
            out.bulk(name);
            out.array(items.len());
            for item in &items {
                out.array(2);
                out.member(item, true);
            }
            return Ok(done);
        }
    }
    Ok(out.item(Item::NilArray))
}

fn zrandmember(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let key = db.key(args.bytes());
    let counted = args.len() > 0;
    let (count, with_scores) =
        if counted { pick::count_and_flag(args, Some(b"withscores"))? } else { (1, false) };
    let mut items = Vec::new();
    if let Some(zset) = db.zset(key)? {
        let ranks = pick::positions(db, zset.len(), count)?;
        db.charge(ranks.len() * cost::descent(zset.len()))?;
        // They are fetched in order of rank, so that each leaf is sorted once.
        let mut picks: Vec<_> = ranks.into_iter().zip(0..).collect();
        picks.sort_unstable();
        let mut found = vec![None; picks.len()];
        for (rank, pick) in picks {
            zset.visit(rank..rank + 1, false, &db.payer(), |item| found[pick] = Some(item));
        }
        items.extend(found.into_iter().flatten());
    }
    if !counted {
        return Ok(out.string(items.first().map(|item| Scalar::Bytes(item.member.as_bytes()))));
    }
    let done = out.members(items.len(), with_scores);
    items.iter().for_each(|item| out.member(item, with_scores));
    Ok(done)
}

fn zscan(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, cursor) = (db.key(args.bytes()), scan::cursor(args.bytes())?);
    let (mut items, mut next, mut has_scores) = (Vec::new(), None, false);
    if let Some(zset) = db.zset(key)? {
        let mut scan = Scan::parse(args, Some(Kind::Zset))?;
        has_scores = scan.has_values;
        let mut offer = |item: &'_ Scored| {
            (scan.wants(db, zset.spread(), item.member.as_bytes()), scan.goes_on(db))
        };
        if zset.len() <= SCANNED_WHOLE {
            zset.visit(0..zset.len(), false, &db.payer(), |item| {
                items.extend(offer(item).0.then_some(item))
            });
        } else {
            next = zset.scan(
                cursor,
                || db.count(cost::EMPTY_SEGMENT),
                |item| {
                    let (is_wanted, goes_on) = offer(item);
                    items.extend(is_wanted.then_some(item));
                    goes_on
                },
            );
        }
    }
    db.charge(items.len() * PRINT_WORK)?;
    scan::begin_reply(out, next);
    let done = out.array(items.len() << usize::from(has_scores));
    let mut score = Vec::new();
    for item in items {
        out.member(item, false);
        if has_scores {
            score.clear();
            format_double(&mut score, item.score.get());
            out.bulk(&score);
        }
    }
    Ok(done)
}
