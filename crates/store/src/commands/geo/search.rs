//! `GEOSEARCH`, and the older commands that do the same.

use tidemark_command::Args;

use super::earth::{Point, Shape};
use super::{POINT_WORK, point, reply_distance, reply_point, unit};
use crate::commands::{Fail, Out, Outcome, SYNTAX, fail, zsets};
use crate::data::{Score, Scored, Zset};
use crate::db::Db;
use crate::limits::{Refusal, cost};

/// Where a command says what the centre and the shape are.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// Among its options.
    Search,
    Point,
    Member,
}

#[derive(Default)]
struct Query<'a> {
    centre: Option<Point>,
    /// With the metres in the unit that it was given in.
    shape: Option<(Shape, f64)>,
    is_descending: Option<bool>,
    count: Option<usize>,
    /// Whether any members will do for the count, and not only the nearest.
    takes_any: bool,
    with_distance: bool,
    with_hash: bool,
    with_position: bool,
    destination: Option<&'a [u8]>,
    stores_distance: bool,
}

fn length(db: &Db, args: &mut Args, name: &str) -> Result<f64, Fail> {
    db.float(args.bytes())?.ok_or_else(|| format!("ERR need numeric {name}").into())
}

fn circle(db: &Db, args: &mut Args) -> Result<(Shape, f64), Fail> {
    let radius = length(db, args, "radius")?;
    if radius < 0.0 {
        return Err(fail("ERR radius cannot be negative"));
    }
    unit(args.bytes()).map(|unit| (Shape::Circle { radius: radius * unit }, unit))
}

fn rectangle(db: &Db, args: &mut Args) -> Result<(Shape, f64), Fail> {
    let (width, height) = (length(db, args, "width")?, length(db, args, "height")?);
    if width < 0.0 || height < 0.0 {
        return Err(fail("ERR height or width cannot be negative"));
    }
    unit(args.bytes()).map(|unit| (Shape::Box { width: width * unit, height: height * unit }, unit))
}

/// With no key, any point will do.
fn position_of(zset: Option<&Zset>, member: &[u8]) -> Result<Point, Fail> {
    let score = zset.map_or(Some(0.0), |zset| zset.score(member).map(Score::get));
    score.map(Point::of_score).ok_or(fail("ERR could not decode requested zset member"))
}

impl<'a> Query<'a> {
    fn parse(
        &mut self,
        db: &Db,
        mut args: Args<'a>,
        zset: Option<&Zset>,
        form: Form,
        stores: bool,
    ) -> Result<(), Fail> {
        match form {
            Form::Search => {}
            Form::Member if zset.is_none() => _ = args.nth(2),
            Form::Member => self.centre = Some(position_of(zset, args.bytes())?),
            Form::Point => self.centre = Some(point(db, &mut args)?),
        }
        self.shape = self.centre.map(|_| circle(db, &mut args)).transpose()?;
        let (is_search, mut centre_from) = (form == Form::Search, form);
        while let Some(word) = args.word() {
            match (word.get(), args.len(), self.shape.map(|(shape, _)| shape)) {
                (b"withdist", ..) => self.with_distance = true,
                (b"withhash", ..) => self.with_hash = true,
                (b"withcoord", ..) => self.with_position = true,
                (b"any", ..) => self.takes_any = true,
                (order @ (b"asc" | b"desc"), ..) => self.is_descending = Some(order == b"desc"),
                (b"count", 1.., _) => match args.int()? {
                    count @ 1.. => self.count = Some(count as usize),
                    _ => return Err(fail("ERR COUNT must be > 0")),
                },
                (option @ (b"store" | b"storedist"), 1.., _) if stores && !is_search => {
                    (self.destination, self.stores_distance) = (args.next(), option != b"store");
                }
                (b"storedist", ..) if stores && is_search => self.stores_distance = true,
                _ if !is_search => return Err(SYNTAX),
                (b"frommember", 1.., _) if centre_from != Form::Point => {
                    (self.centre, centre_from) =
                        (Some(position_of(zset, args.bytes())?), Form::Member);
                }
                (b"fromlonlat", 2.., _) if centre_from != Form::Member => {
                    (self.centre, centre_from) = (Some(point(db, &mut args)?), Form::Point);
                }
                (b"byradius", 2.., None | Some(Shape::Circle { .. })) => {
                    self.shape = Some(circle(db, &mut args)?)
                }
                (b"bybox", 3.., None | Some(Shape::Box { .. })) => {
                    self.shape = Some(rectangle(db, &mut args)?)
                }
                _ => return Err(SYNTAX),
            }
        }
        self.check(is_search, if stores { "geosearchstore" } else { "geosearch" })
    }

    fn check(&self, is_search: bool, name: &str) -> Result<(), Fail> {
        let wrong = if self.destination.is_some() && self.extras() > 0 {
            let what = if is_search { "GEOSEARCHSTORE" } else { "STORE option in GEORADIUS" };
            format!("{what} is not compatible with WITHDIST, WITHHASH and WITHCOORD options")
        } else if is_search && self.centre.is_none() {
            format!("exactly one of FROMMEMBER or FROMLONLAT can be specified for {name}")
        } else if is_search && self.shape.is_none() {
            format!("exactly one of BYRADIUS and BYBOX can be specified for {name}")
        } else if self.takes_any && self.count.is_none() {
            "the ANY argument requires COUNT argument".into()
        } else {
            return Ok(());
        };
        Err(format!("ERR {wrong}").into())
    }

    fn extras(&self) -> usize {
        [self.with_distance, self.with_hash, self.with_position].map(usize::from).iter().sum()
    }

    /// The members to give, in order, each with its distance in the query's unit.
    fn find<'z>(&self, db: &Db, zset: &'z Zset) -> Result<Vec<(f64, &'z Scored)>, Refusal> {
        let Some((centre, (shape, unit))) = self.centre.zip(self.shape) else { return Ok(vec![]) };
        let (mut found, enough) = (Vec::new(), self.count.filter(|_| self.takes_any));
        for scores in shape.cover(centre) {
            db.charge(POINT_WORK + 2 * cost::descent(zset.len()))?;
            let rank = |score| zset.count_while(|item| item.score.get() < score);
            // With enough, the walk ends as it would after a refusal.
            let walk = zset.try_visit(rank(scores.start)..rank(scores.end), &db.payer(), |item| {
                db.charge(POINT_WORK).map_err(Some)?;
                let metres = shape.reach(centre, Point::of_score(item.score.get()));
                found.extend(metres.map(|metres| (metres / unit, item)));
                if enough == Some(found.len()) { Err(None) } else { Ok(()) }
            });
            match walk {
                Ok(()) => {}
                Err(Some(refusal)) => return Err(refusal),
                Err(None) => break,
            }
        }
        let nearest_first = (self.count.is_some() && !self.takes_any).then_some(false);
        if let Some(is_descending) = self.is_descending.or(nearest_first) {
            db.charge(found.len() * cost::SORT)?;
            found.sort_by(
                |(a, _), (b, _)| if is_descending { b.total_cmp(a) } else { a.total_cmp(b) },
            );
        }
        found.truncate(self.count.unwrap_or(usize::MAX));
        Ok(found)
    }
}

pub fn search(db: &mut Db, mut args: Args, out: &mut Out, form: Form, stores: bool) -> Outcome {
    let destination = (stores && form == Form::Search).then(|| args.bytes());
    let (key, mut query) = (db.key(args.bytes()), Query { destination, ..Query::default() });
    let zset = db.zset(key)?;
    query.parse(db, args, zset, form, stores)?;
    let found = zset.map(|zset| query.find(db, zset)).transpose()?.unwrap_or_default();
    if let Some(name) = query.destination {
        let mut items = Vec::new();
        for (distance, item) in found {
            db.charge(cost::VISIT + item.member.as_bytes().len())?;
            let score = Score::new(distance).filter(|_| query.stores_distance);
            items.push(Scored { score: score.unwrap_or(item.score), ..item.clone() });
        }
        let destination = db.key_beside(key, name)?;
        zsets::sort(db, &mut items)?;
        return zsets::store(db, destination, name == key.name, items, out);
    }
    db.charge(found.len() * (cost::VISIT + query.extras() * 2 * POINT_WORK))?;
    let done = out.array(found.len());
    for (distance, item) in found {
        (query.extras() > 0).then(|| out.array(1 + query.extras()));
        out.bulk(item.member.as_bytes());
        query.with_distance.then(|| reply_distance(out, distance));
        query.with_hash.then(|| out.int(item.score.get() as i64));
        query.with_position.then(|| reply_point(out, Point::of_score(item.score.get())));
    }
    Ok(done)
}
