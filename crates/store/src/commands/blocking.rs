//! Blocking pops and moves. Here each does what it can at once, as it does inside a transaction or
//! a script. The worker takes a nil reply to mean that it must wait.

use tidemark_command::reply::Item;
use tidemark_command::{Args, Keys, Timeout};

use super::lists::{self, ENDS, End};
use super::put_back::{Portion, pop_with_note};
use super::{Fail, Family, Handler, Out, Outcome, grow, write, zsets};
use crate::db::Db;

pub const FAMILY: Family = Family {
    title: "Blocking",
    commands: &[
        write("blpop", -3, |db, args, out| pop_list(db, args, out, End::Left))
            .keys(Keys::BeforeTimeout)
            .doc("key… timeout", "Takes an element from a head, and waits if there is none."),
        write("brpop", -3, |db, args, out| pop_list(db, args, out, End::Right))
            .keys(Keys::BeforeTimeout)
            .doc("key… timeout", "Takes an element from a tail, and waits if there is none."),
        write("blmpop", -5, |db, args, out| pop_many(db, args, out, ENDS, lists::lmpop))
            .keys(Keys::AfterTimeout)
            .doc("timeout numkeys key… LEFT|RIGHT [COUNT n]", "`LMPOP` that waits."),
        grow("blmove", 6, blmove)
            .keys(Keys::First(2))
            .doc("source destination LEFT|RIGHT LEFT|RIGHT timeout", "`LMOVE` that waits."),
        grow("brpoplpush", 4, |db, args, out| lists::rpoplpush(db, before_timeout(args)?, out))
            .keys(Keys::First(2))
            .doc("source destination timeout", "`RPOPLPUSH` that waits."),
        write("bzpopmin", -3, |db, args, out| pop_zset(db, args, out, false))
            .keys(Keys::BeforeTimeout)
            .doc("key… timeout", "Takes the lowest member, and waits if there is none."),
        write("bzpopmax", -3, |db, args, out| pop_zset(db, args, out, true))
            .keys(Keys::BeforeTimeout)
            .doc("key… timeout", "Takes the highest member, and waits if there is none."),
        write("bzmpop", -5, |db, args, out| pop_many(db, args, out, zsets::ENDS, zsets::zmpop))
            .keys(Keys::AfterTimeout)
            .doc("timeout numkeys key… MIN|MAX [COUNT n]", "`ZMPOP` that waits."),
    ],
};

fn before_timeout(args: Args) -> Result<Args, Fail> {
    Timeout::of_seconds(args.clone().last().unwrap_or_default()).map(|_| args)
}

/// Redis checks the timeout last.
fn pop_many(db: &mut Db, mut args: Args, out: &mut Out, ends: [&[u8]; 2], pop: Handler) -> Outcome {
    let timeout = args.bytes();
    let wanted = args.clone().multi_pop(ends)?;
    Timeout::of_seconds(timeout)?;
    let portion = Portion { count: wanted.count, is_last: wanted.far_end };
    pop_with_note(db, (wanted.keys.into_iter(), portion), out, |db, out| pop(db, args, out))
}

fn blmove(db: &mut Db, args: Args, out: &mut Out) -> Outcome {
    let mut ends = args.clone();
    ends.nth(1);
    ends.either(ENDS).and(ends.either(ENDS))?;
    lists::lmove(db, before_timeout(args)?, out)
}

fn pop_list(db: &mut Db, args: Args, out: &mut Out, end: End) -> Outcome {
    let keys = args.len() - 1;
    let names = before_timeout(args)?.take(keys);
    let portion = Portion { count: 1, is_last: end == End::Right };
    pop_with_note(db, (names.clone(), portion), out, |db, out| {
        for name in names {
            let key = db.key(name);
            if let Some([element]) = lists::take(db, key, end, 1)?.as_deref() {
                db.delete_if_empty(key)?;
                return Ok(out.bulks(Item::Array, &[name, element.as_bytes()]));
            }
        }
        Ok(out.item(Item::NilArray))
    })
}

fn pop_zset(db: &mut Db, args: Args, out: &mut Out, highest: bool) -> Outcome {
    let keys = args.len() - 1;
    let names = before_timeout(args)?.take(keys);
    let portion = Portion { count: 1, is_last: highest };
    pop_with_note(db, (names.clone(), portion), out, |db, out| {
        for name in names {
            let key = db.key(name);
            if let Some(item) = zsets::take(db, key, 1, highest)?.first() {
                let done = out.array(3);
                out.bulk(name);
                out.member(item, true);
                return Ok(done);
            }
        }
        Ok(out.item(Item::NilArray))
    })
}
