//! Unions, intersections and differences of sorted sets. A plain set counts as one whose scores
//! are all 1.

use tidemark_command::{Args, Keys};

use super::sets::{Op, lookup_work};
use super::{Fail, Family, Out, Outcome, SYNTAX, fail, grow, read, zset_packing, zsets};
use crate::data::{Fields, Key, Kind, Score, Scored, Text, Union, Zset};
use crate::db::Db;
use crate::limits::{Refusal, cost};

/// Finding a member in a union, where that is prefetched.
const UNITE_WORK: usize = 30;

pub const FAMILY: Family = Family {
    title: "Sorted sets: combining",
    commands: &[
        read("zunion", -3, |db, args, out| show(db, args, out, Op::Union, "zunion"))
            .keys(Keys::CountedAt(1))
            .doc("numkeys key… [WEIGHTS w…] [AGGREGATE SUM|MIN|MAX] [WITHSCORES]", "A union."),
        read("zinter", -3, |db, args, out| show(db, args, out, Op::Inter, "zinter"))
            .keys(Keys::CountedAt(1))
            .doc(
                "numkeys key… [WEIGHTS w…] [AGGREGATE SUM|MIN|MAX] [WITHSCORES]",
                "An intersection.",
            ),
        read("zdiff", -3, |db, args, out| show(db, args, out, Op::Diff, "zdiff"))
            .keys(Keys::CountedAt(1))
            .doc("numkeys key… [WITHSCORES]", "The first sorted set less the others."),
        grow("zunionstore", -4, |db, args, out| store(db, args, out, Op::Union, "zunionstore"))
            .keys(Keys::CountedAt(2))
            .doc("destination numkeys key… [WEIGHTS w…] [AGGREGATE …]", "Stores a union."),
        grow("zinterstore", -4, |db, args, out| store(db, args, out, Op::Inter, "zinterstore"))
            .keys(Keys::CountedAt(2))
            .doc("destination numkeys key… [WEIGHTS w…] [AGGREGATE …]", "Stores an intersection."),
        grow("zdiffstore", -4, |db, args, out| store(db, args, out, Op::Diff, "zdiffstore"))
            .keys(Keys::CountedAt(2))
            .doc("destination numkeys key…", "Stores the first sorted set less the others."),
        read("zintercard", -3, zintercard)
            .keys(Keys::CountedAt(1))
            .doc("numkeys key… [LIMIT limit]", "Counts an intersection."),
    ],
};

#[derive(Clone, Copy)]
enum Source<'d> {
    Sorted(&'d Zset),
    Plain(Fields<'d>),
}

impl<'d> Source<'d> {
    fn of(db: &'d Db, key: Key) -> Result<Self, Fail> {
        match db.zset(key) {
            Ok(Some(zset)) => Ok(Source::Sorted(zset)),
            _ => db.fields(key, Kind::Set).map(Source::Plain),
        }
    }

    fn len(self) -> usize {
        match self {
            Source::Sorted(zset) => zset.len(),
            Source::Plain(set) => set.len(),
        }
    }

    fn score(self, db: &Db, member: &[u8]) -> Result<Option<f64>, Refusal> {
        Ok(match self {
            Source::Sorted(zset) => {
                db.charge(lookup_work(0, member))?;
                zset.score(member).map(Score::get)
            }
            Source::Plain(set) => {
                db.charge(lookup_work(cost::search(set), member))?;
                set.get(member).map(|_| 1.0)
            }
        })
    }

    /// Visits members until `visit` says that it has had enough.
    fn visit_while(
        self,
        db: &Db,
        mut visit: impl FnMut(&'d [u8], f64) -> Result<bool, Refusal>,
    ) -> Result<(), Refusal> {
        let step = self.step_work();
        let mut visit = |member, score| match db.charge(step).and_then(|()| visit(member, score)) {
            Ok(true) => Ok(()),
            end => Err(end.map(drop)),
        };
        let ended = match self {
            Source::Sorted(zset) => zset.try_visit(0..zset.len(), &db.payer(), |item| {
                visit(item.member.as_bytes(), item.score.get())
            }),
            Source::Plain(set) => set.try_for_each(|(member, _)| visit(member, 1.0)),
        };
        ended.or_else(|end| end)
    }

    fn step_work(self) -> usize {
        match self {
            Source::Sorted(_) => cost::VISIT,
            Source::Plain(set) => cost::step(set.spread()),
        }
    }
}

struct Plan<'d, 's> {
    db: &'d Db<'s>,
    op: Op,
    /// Each with its weight.
    sources: Vec<(Source<'d>, f64)>,
    aggregate: fn(Score, f64) -> Score,
    with_scores: bool,
}

/// Redis makes infinity times zero, and the sum of opposite infinities, zero.
fn or_zero(x: f64) -> Score {
    Score::new(if x.is_nan() { 0.0 } else { x }).expect("it is a number")
}

fn sum(total: Score, next: f64) -> Score {
    or_zero(total.get() + next)
}

impl<'d, 's> Plan<'d, 's> {
    /// Reads `numkeys key…`.
    fn new(db: &'d mut Db<'s>, args: &mut Args, op: Op, name: &str) -> Result<Self, Fail> {
        let count = args.int()?;
        if count < 1 {
            return Err(format!("ERR at least 1 input key is needed for '{name}' command").into());
        }
        if count as usize > args.len() {
            return Err(SYNTAX);
        }
        let keys: Vec<_> = args.take(count as usize).map(|name| db.key(name)).collect();
        let db = &*db;
        let sources = keys.iter().map(|&key| Source::of(db, key).map(|source| (source, 1.0)));
        Ok(Plan {
            db,
            op,
            sources: sources.collect::<Result<_, _>>()?,
            aggregate: sum,
            with_scores: false,
        })
    }

    fn with_options(mut self, mut args: Args, stores: bool) -> Result<Self, Fail> {
        while let Some(word) = args.word() {
            match word.get() {
                b"weights" if self.op != Op::Diff && args.len() >= self.sources.len() => {
                    for (_, weight) in &mut self.sources {
                        *weight = self
                            .db
                            .float(args.bytes())?
                            .ok_or(fail("ERR weight value is not a float"))?;
                    }
                }
                b"aggregate" if self.op != Op::Diff => {
                    self.aggregate = match args.word().ok_or(SYNTAX)?.get() {
                        b"sum" => sum,
                        // Of two zeros the first stays, which `f64::min` does not promise.
                        b"min" => {
                            |total, next| if next < total.get() { or_zero(next) } else { total }
                        }
                        b"max" => {
                            |total, next| if next > total.get() { or_zero(next) } else { total }
                        }
                        _ => return Err(SYNTAX),
                    };
                }
                b"withscores" if !stores => self.with_scores = true,
                _ => return Err(SYNTAX),
            }
        }
        Ok(self)
    }

    /// The result, in order.
    fn run(mut self) -> Result<Vec<Scored>, Refusal> {
        let mut items = self.combine(usize::MAX)?;
        zsets::sort(self.db, &mut items)?;
        Ok(items)
    }

    /// The result, in no order. An intersection or a difference stops once it has `most` members.
    fn combine(&mut self, most: usize) -> Result<Vec<Scored>, Refusal> {
        if self.op != Op::Diff {
            // Also the order in which Redis adds, and so rounds.
            self.sources.sort_by_key(|(source, _)| source.len());
        }
        if self.op == Op::Union {
            return self.unite();
        }
        let (db, mut items) = (self.db, Vec::new());
        let ((first, weight), others) = (self.sources[0], &self.sources[1..]);
        db.expect_work(first.len().min(most) * first.step_work())?;
        first.visit_while(db, |member, score| {
            let mut total = or_zero(score * weight);
            for &(source, weight) in others {
                match (self.op, source.score(db, member)?) {
                    (Op::Inter, Some(score)) => total = (self.aggregate)(total, score * weight),
                    (Op::Diff, None) => {}
                    _ => return Ok(true),
                }
            }
            db.charge(member.len())?;
            items.push(Scored { score: total, member: Text::new(member) });
            Ok(items.len() < most)
        })?;
        Ok(items)
    }

    fn unite(&self) -> Result<Vec<Scored>, Refusal> {
        let (db, table) = (self.db, self.db.table());
        let work = |(source, _): &(Source, f64)| source.len() * (source.step_work() + UNITE_WORK);
        db.expect_work(self.sources.iter().map(work).sum())?;
        let mut union = Union::new(table.seed(), table.region(), self.aggregate);
        for &(source, weight) in &self.sources {
            source.visit_while(db, |member, score| {
                db.charge(UNITE_WORK + member.len())?;
                union.add(member, or_zero(score * weight));
                Ok(true)
            })?;
        }
        Ok(union.into_items())
    }
}

fn show(db: &mut Db, mut args: Args, out: &mut Out, op: Op, name: &str) -> Outcome {
    let plan = Plan::new(db, &mut args, op, name)?.with_options(args, false)?;
    let (with_scores, items) = (plan.with_scores, plan.run()?);
    let done = out.members(items.len(), with_scores);
    items.iter().for_each(|item| out.member(item, with_scores));
    Ok(done)
}

fn store(db: &mut Db, mut args: Args, out: &mut Out, op: Op, name: &str) -> Outcome {
    let key = db.key(args.bytes());
    let sources = args.clone().skip(1);
    let plan = Plan::new(db, &mut args, op, name)?.with_options(args, true)?;
    let is_source = sources.take(plan.sources.len()).any(|it| it == key.name);
    let mut items = plan.run()?;
    zset_packing::pack_whole(&mut items);
    zsets::store(db, key, is_source, items, out)
}

fn zintercard(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let mut plan = Plan::new(db, &mut args, Op::Inter, "zintercard")?;
    let limit = args.limit()?;
    Ok(out.count(plan.combine(limit)?.len()))
}
