//! Geospatial indexes: sorted sets whose scores are points on the earth.

mod earth;
mod search;

use tidemark_command::args::{NOT_FLOAT, Word};
use tidemark_command::reply::Item;
use tidemark_command::{Args, Keys};

use self::earth::Point;
use self::search::{Form, search};
use super::{Done, Fail, Family, Out, Outcome, SYNTAX, fail, grow, read};
use crate::data::Score;
use crate::db::Db;
use crate::effect::Effect;

const UNORDERED: &str =
    "Without `ASC` or `DESC`, the order is not the one that Redis happens to give.";
const TEXT: &str = "Coordinates are strings in RESP3 too.";

pub const FAMILY: Family = Family {
    title: "Places",
    commands: &[
        grow("geoadd", -5, geoadd)
            .doc("key [NX|XX] [CH] (longitude latitude member)…", "Sets members' positions."),
        read("geopos", -2, geopos).doc("key member…", "Returns positions.").differs(TEXT),
        read("geohash", -2, geohash).doc("key member…", "Returns positions as geohashes."),
        read("geodist", -4, geodist)
            .doc("key member member [M|KM|FT|MI]", "Returns the distance between two members."),
        read("geosearch", -7, |db, args, out| search(db, args, out, Form::Search, false))
            .doc(
                "key FROMMEMBER member|FROMLONLAT longitude latitude BYRADIUS radius unit|BYBOX \
                 width height unit [ASC|DESC] [COUNT n [ANY]] [WITHCOORD] [WITHDIST] [WITHHASH]",
                "Finds the members in a circle or a box.",
            )
            .differs(UNORDERED),
        grow("geosearchstore", -8, |db, args, out| search(db, args, out, Form::Search, true))
            .keys(Keys::First(2))
            .doc("destination key … [STOREDIST]", "Stores what `GEOSEARCH` finds."),
        grow("georadius", -6, |db, args, out| search(db, args, out, Form::Point, true))
            .keys(Keys::FirstAndOthers)
            .doc("key longitude latitude radius unit … [STORE|STOREDIST key]", "An older form."),
        read("georadius_ro", -6, |db, args, out| search(db, args, out, Form::Point, false))
            .doc("key longitude latitude radius unit …", "The same, without storing."),
        grow("georadiusbymember", -5, |db, args, out| search(db, args, out, Form::Member, true))
            .keys(Keys::FirstAndOthers)
            .doc("key member radius unit … [STORE|STOREDIST key]", "An older form."),
        read("georadiusbymember_ro", -5, |db, args, out| {
            search(db, args, out, Form::Member, false)
        })
        .doc("key member radius unit …", "The same, without storing."),
    ],
};

/// The work of decoding a score and measuring a distance, or of printing one.
const POINT_WORK: usize = 200;
/// Printing one of the 309 digits that a double may have.
const EXACT_DIGIT_WORK: usize = 50;

fn point(db: &Db, args: &mut Args) -> Result<Point, Fail> {
    let mut degrees = || db.float(args.bytes())?.ok_or(NOT_FLOAT);
    let point @ Point { longitude, latitude } =
        Point { longitude: degrees()?, latitude: degrees()? };
    if point.is_on_the_map() {
        return Ok(point);
    }
    let error = format!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}");
    db.count(error.len() * EXACT_DIGIT_WORK);
    Err(error.into())
}

/// How many metres a unit is.
fn unit(arg: &[u8]) -> Result<f64, Fail> {
    match Word::new(arg).get() {
        b"m" => Ok(1.0),
        b"km" => Ok(1000.0),
        b"ft" => Ok(0.3048),
        b"mi" => Ok(1609.34),
        _ => Err(fail("ERR unsupported unit provided. please use M, KM, FT, MI")),
    }
}

fn reply_distance(out: &mut Out, distance: f64) -> Done {
    out.bulk(format!("{distance:.4}").as_bytes())
}

fn reply_point(out: &mut Out, point: Point) -> Done {
    let done = out.array(2);
    for degrees in [point.longitude, point.latitude] {
        out.bulk(format!("{degrees:.17}").trim_end_matches('0').trim_end_matches('.').as_bytes());
    }
    done
}

fn geoadd(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, [mut nx, mut xx, mut ch]) = (db.key(args.bytes()), [false; 3]);
    loop {
        match Word::new(args.clone().bytes()).get() {
            b"nx" => nx = true,
            b"xx" => xx = true,
            b"ch" => ch = true,
            _ => break,
        }
        args.next();
    }
    if args.len() == 0 || !args.len().is_multiple_of(3) || (nx && xx) {
        return Err(SYNTAX);
    }
    let places =
        (0..args.len() / 3).map(|_| Ok((Score::new(point(db, &mut args)?.score()), args.bytes())));
    let mut counted = 0;
    for (score, member) in places.collect::<Result<Vec<_>, Fail>>()? {
        let old = db.zset(key)?.and_then(|zset| zset.score(member));
        if old.map(Score::order) != score.map(Score::order)
            && !(if old.is_some() { nx } else { xx })
        {
            db.write(key, Effect::Score(member, score))?;
            counted += usize::from(old.is_none() || ch);
        }
    }
    Ok(out.count(counted))
}

/// The positions of the members that the remaining arguments name.
fn positions(db: &mut Db, name: &[u8], members: Args) -> Result<Vec<Option<Point>>, Fail> {
    let key = db.key(name);
    db.charge(members.len() * 4 * POINT_WORK)?;
    let zset = db.zset(key)?;
    Ok(members.map(|member| Some(Point::of_score(zset?.score(member)?.get()))).collect())
}

fn geopos(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let points = positions(db, args.bytes(), args)?;
    let done = out.array(points.len());
    for point in points {
        match point {
            Some(point) => reply_point(out, point),
            None => out.item(Item::NilArray),
        };
    }
    Ok(done)
}

fn geohash(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let points = positions(db, args.bytes(), args)?;
    let done = out.array(points.len());
    for hash in points.into_iter().map(|point| point.map(Point::geohash)) {
        out.item(hash.as_ref().map_or(Item::Nil, |hash| Item::Bulk(hash)));
    }
    Ok(done)
}

fn geodist(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let name = args.bytes();
    if args.len() > 3 {
        return Err(SYNTAX);
    }
    let unit = args.clone().nth(2).map_or(Ok(1.0), unit)?;
    Ok(match positions(db, name, args)?[..] {
        [Some(from), Some(to), ..] => reply_distance(out, from.metres_to(to) / unit),
        _ => out.nil(),
    })
}
