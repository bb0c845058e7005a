//! Ranges of a sorted set. Bounds by score or by name become a range of ranks, in two descents of
//! the tree, and everything after that works on ranks.

use std::ops::Range;

use tidemark_command::{Args, Keys};

use super::{Fail, Family, Out, Outcome, SYNTAX, fail, grow, read, write, zsets};
use super::{args, zset_packing as packing};
use crate::data::{Scored, Zset};
use crate::db::{Db, is_mostly_removed};
use crate::effect::Effect;
use crate::limits::cost;

pub const FAMILY: Family = Family {
    title: "Sorted sets: ranges",
    commands: &[
        read("zrange", -4, |db, args, out| range(db, args, out, None)).doc(
            "key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count] [WITHSCORES]",
            "Returns a range of members.",
        ),
        read("zrevrange", -4, |db, args, out| range(db, args, out, Some((By::Rank, true))))
            .doc("key start stop [WITHSCORES]", "Returns a range by rank, highest first."),
        read("zrangebyscore", -4, |db, args, out| range(db, args, out, Some((By::Score, false))))
            .doc("key min max [WITHSCORES] [LIMIT offset count]", "Returns a range by score."),
        read("zrevrangebyscore", -4, |db, args, out| range(db, args, out, Some((By::Score, true))))
            .doc("key max min [WITHSCORES] [LIMIT offset count]", "The same, highest first."),
        read("zrangebylex", -4, |db, args, out| range(db, args, out, Some((By::Name, false)))).doc(
            "key min max [LIMIT offset count]",
            "Returns a range by name, if scores are equal.",
        ),
        read("zrevrangebylex", -4, |db, args, out| range(db, args, out, Some((By::Name, true))))
            .doc("key max min [LIMIT offset count]", "The same, highest first."),
        grow("zrangestore", -5, zrangestore).keys(Keys::First(2)).doc(
            "destination key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count]",
            "Stores a range of members.",
        ),
        read("zcount", 4, |db, args, out| count(db, args, out, By::Score))
            .doc("key min max", "Counts a range by score."),
        read("zlexcount", 4, |db, args, out| count(db, args, out, By::Name))
            .doc("key min max", "Counts a range by name."),
        write("zremrangebyrank", 4, |db, args, out| remove(db, args, out, By::Rank))
            .doc("key start stop", "Removes a range by rank."),
        write("zremrangebyscore", 4, |db, args, out| remove(db, args, out, By::Score))
            .doc("key min max", "Removes a range by score."),
        write("zremrangebylex", 4, |db, args, out| remove(db, args, out, By::Name))
            .doc("key min max", "Removes a range by name."),
    ],
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum By {
    Rank,
    Score,
    Name,
}

/// A point between members: just before a score or name, or if the flag is set, just after it.
#[derive(Clone, Copy)]
enum Point<'a> {
    Score(f64, bool),
    Name(&'a [u8], bool),
    Start,
    End,
}

impl<'a> Point<'a> {
    fn parse(db: &Db, by: By, arg: &'a [u8], is_max: bool) -> Result<Self, Fail> {
        if by == By::Name {
            return match arg {
                b"-" => Ok(Point::Start),
                b"+" => Ok(Point::End),
                [b'[', name @ ..] => Ok(Point::Name(name, is_max)),
                [b'(', name @ ..] => Ok(Point::Name(name, !is_max)),
                _ => Err(fail("ERR min or max not valid string range item")),
            };
        }
        let (number, open) = arg.strip_prefix(b"(").map_or((arg, false), |number| (number, true));
        db.charge(args::float_work(number))?;
        // Redis reads these with a bare `strtod`, to which nothing at all is 0.
        let text = str::from_utf8(if number.is_empty() { b"0" } else { number }).ok();
        let score = text.and_then(|text| text.parse().ok()).filter(|x: &f64| !x.is_nan());
        Ok(Point::Score(score.ok_or(fail("ERR min or max is not a float"))?, is_max != open))
    }

    /// How many members come before it.
    fn rank(self, zset: &Zset) -> usize {
        zset.count_while(|item: &Scored| match self {
            Point::Score(score, false) => item.score.get() < score,
            Point::Score(score, true) => item.score.get() <= score,
            Point::Name(name, false) => item.member.as_bytes() < name,
            Point::Name(name, true) => item.member.as_bytes() <= name,
            Point::Start => false,
            Point::End => true,
        })
    }
}

enum Bounds<'a> {
    Ranks(i64, i64),
    Between(Point<'a>, Point<'a>),
}

struct Query<'a> {
    bounds: Bounds<'a>,
    down: bool,
    /// An offset and a count, from the end where the walk begins.
    limit: (i64, i64),
    with_scores: bool,
}

impl<'a> Query<'a> {
    #[inline]
    fn new(db: &Db, by: By, down: bool, first: &'a [u8], second: &'a [u8]) -> Result<Self, Fail> {
        let (min, max) = if down { (second, first) } else { (first, second) };
        let bounds = match by {
            By::Rank => Bounds::Ranks(args::int(first)?, args::int(second)?),
            _ => {
                Bounds::Between(Point::parse(db, by, min, false)?, Point::parse(db, by, max, true)?)
            }
        };
        Ok(Query { bounds, down, limit: (0, -1), with_scores: false })
    }

    /// Reads bounds and options. The older commands have the order and direction `fixed`.
    fn parse(
        db: &Db,
        mut args: Args<'a>,
        fixed: Option<(By, bool)>,
        stores: bool,
    ) -> Result<Self, Fail> {
        let (first, second) = (args.bytes(), args.bytes());
        let (mut by, mut down) = fixed.unzip();
        let (mut limit, mut with_scores) = ((0, -1), false);
        while let Some(word) = args.word() {
            match word.get() {
                b"withscores" if !stores => with_scores = true,
                b"limit" if args.len() >= 2 => limit = (args.int()?, args.int()?),
                b"rev" if down.is_none() => down = Some(true),
                b"byscore" if by.is_none() => by = Some(By::Score),
                b"bylex" if by.is_none() => by = Some(By::Name),
                _ => return Err(SYNTAX),
            }
        }
        match by.unwrap_or(By::Rank) {
            By::Rank if limit.1 != -1 => Err(fail(
                "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
            )),
            By::Name if with_scores => {
                Err(fail("ERR syntax error, WITHSCORES not supported in combination with BYLEX"))
            }
            by => Ok(Query {
                limit,
                with_scores,
                ..Query::new(db, by, down == Some(true), first, second)?
            }),
        }
    }

    #[inline]
    fn ranks(&self, db: &Db, zset: &Zset) -> Range<usize> {
        db.count(cost::descent(zset.len()));
        let (all, part) = match self.bounds {
            Bounds::Ranks(start, stop) => (0..zset.len(), args::positions(start, stop, zset.len())),
            Bounds::Between(min, max) => {
                let all = min.rank(zset)..max.rank(zset);
                // A negative offset selects nothing, and a negative count everything.
                let offset = all.len().min(self.limit.0 as usize);
                let count = (all.len() - offset).min(self.limit.1 as usize);
                (all, offset..offset + count)
            }
        };
        match self.down {
            false => all.start + part.start..all.start + part.end,
            true => all.end - part.end..all.end - part.start,
        }
    }
}

fn range(db: &mut Db, mut args: Args, out: &mut Out, fixed: Option<(By, bool)>) -> Outcome {
    let key = db.key(args.bytes());
    let query = Query::parse(db, args, fixed, false)?;
    let Some(zset) = db.zset(key)? else { return Ok(out.array(0)) };
    let ranks = query.ranks(db, zset);
    db.charge(ranks.len() * (cost::VISIT << u8::from(query.with_scores)))?;
    let done = out.members(ranks.len(), query.with_scores);
    zset.visit(ranks, query.down, &db.payer(), |item| out.member(item, query.with_scores));
    Ok(done)
}

fn zrangestore(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (to, from) = (db.key(args.bytes()), db.key(args.bytes()));
    let query = Query::parse(db, args, None, true)?;
    let items = db.zset(from)?.map(|zset| zsets::copy(db, zset, query.ranks(db, zset), cost::FILL));
    let mut items = items.transpose()?.unwrap_or_default();
    match query.bounds {
        // Redis knows the length of a range of ranks beforehand, and does not begin to pack a long one.
        Bounds::Ranks(..) if items.len() > packing::MAX_MEMBERS => {}
        _ if query.down => packing::pack_while_small(items.iter_mut().rev()),
        _ => packing::pack_while_small(items.iter_mut()),
    }
    zsets::store(db, to, to.name == from.name, items, out)
}

fn count(db: &mut Db, mut args: Args, out: &mut Out, by: By) -> Outcome {
    let key = db.key(args.bytes());
    let query = Query::new(db, by, false, args.bytes(), args.bytes())?;
    Ok(out.count(db.zset(key)?.map_or(0, |zset| query.ranks(db, zset).len())))
}

fn remove(db: &mut Db, mut args: Args, out: &mut Out, by: By) -> Outcome {
    let key = db.key(args.bytes());
    let query = Query::new(db, by, false, args.bytes(), args.bytes())?;
    match query.bounds {
        Bounds::Ranks(0, -1) | Bounds::Between(Point::Start, Point::End) => {
            db.change_loans(key, Effect::Delete)?;
        }
        Bounds::Between(Point::Score(min, lacks_min), Point::Score(max, has_max)) => {
            let min = if lacks_min { min.next_up() } else { min };
            let max = if has_max { max } else { max.next_down() };
            db.cancel_lent_scores(key, min..=max)?;
        }
        _ => {}
    }
    let Some(zset) = db.zset(key)? else { return Ok(out.int(0)) };
    let ranks = query.ranks(db, zset);
    if is_mostly_removed(ranks.len(), zset.len()) {
        let mut kept = zsets::copy(db, zset, 0..ranks.start, cost::FILL)?;
        kept.extend(zsets::copy(db, zset, ranks.end..zset.len(), cost::FILL)?);
        let was_large =
            (1..=packing::MAX_MEMBERS).contains(&kept.len()) && !packing::is_packed(db, zset);
        db.rebuild(key, |db| db.fill_zset(key, kept))?;
        if was_large {
            db.write(key, Effect::WasLarge(true))?;
        }
    } else {
        let items = zsets::copy(db, zset, ranks.clone(), zsets::WRITE_WORK)?;
        zsets::remove(db, key, &items)?;
    }
    Ok(out.count(ranks.len()))
}
