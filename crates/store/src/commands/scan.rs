//! What `SCAN`, `HSCAN`, `SSCAN` and `ZSCAN` share: cursors, options and glob patterns.

use super::{Fail, Out, Outcome, SYNTAX, fail};
use crate::command::Args;
use crate::data::{Kind, Scalar};
use crate::db::Db;
use crate::limits::{Refusal, cost};
use crate::reply::Item;

/// `COUNT` is only a hint, so a larger one gives a shorter page rather than a refusal.
const MAX_COUNT: i64 = 1 << 18;

pub struct Scan<'a> {
    pattern: Option<&'a [u8]>,
    kind: Option<&'a [u8]>,
    count: i64,
}

impl<'a> Scan<'a> {
    pub fn parse(mut args: Args<'a>, of_keys: bool) -> Result<Self, Fail> {
        let mut scan = Scan { pattern: None, kind: None, count: 10 };
        while let Some(word) = args.word() {
            match word.get() {
                b"match" => scan.pattern = Some(args.operand()?),
                b"type" if of_keys => scan.kind = Some(args.operand()?),
                b"count" => scan.count = Some(args.int()?).filter(|&n| n > 0).ok_or(SYNTAX)?,
                _ => return Err(SYNTAX),
            }
        }
        Ok(Scan { count: scan.count.min(MAX_COUNT), ..scan })
    }

    /// Pays for reaching an item in a table of this spread, and says whether to return it.
    pub fn wants(&self, db: &Db, spread: usize, name: &[u8]) -> bool {
        db.charge(cost::LOOKUP + cost::step(spread)).is_ok()
            && self.pattern.is_none_or(|pattern| matches(db, pattern, name) == Ok(true))
    }

    pub fn wants_kind(&self, kind: Kind) -> bool {
        self.kind.is_none_or(|name| name.eq_ignore_ascii_case(kind.name().as_bytes()))
    }

    /// Counts one item, and says whether to look at another.
    pub fn goes_on(&mut self, db: &Db) -> bool {
        self.count -= 1;
        self.count > 0 && !db.is_refused()
    }
}

pub fn cursor(arg: &[u8]) -> Result<u64, Fail> {
    str::from_utf8(arg).ok().and_then(|text| text.parse().ok()).ok_or(fail("ERR invalid cursor"))
}

/// Writes all of a reply but its array of items.
pub fn begin_reply(out: &mut Out, next: Option<u64>) {
    out.array(2);
    out.string(Some(Scalar::Int(next.unwrap_or(0) as i64)));
}

/// `HSCAN` and `SSCAN`.
pub fn fields(db: &mut Db, mut args: Args, out: &mut Out, kind: Kind) -> Outcome {
    let (key, cursor) = (db.key(args.bytes()), cursor(args.bytes())?);
    let fields = db.fields(key, kind)?;
    let (mut found, mut next) = (Vec::new(), None);
    if fields.len() > 0 {
        let mut scan = Scan::parse(args, false)?;
        next = fields.scan(
            cursor,
            || db.count(cost::EMPTY_SEGMENT),
            |(name, value)| {
                if scan.wants(db, fields.spread(), name) {
                    found.push(Scalar::Bytes(name));
                    found.extend((kind == Kind::Hash).then_some(value));
                }
                scan.goes_on(db)
            },
        );
    }
    begin_reply(out, next);
    let done = out.item(Item::Array(found.len()));
    found.into_iter().for_each(|item| _ = out.string(Some(item)));
    Ok(done)
}

/// Redis's globs: `*`, `?`, `[a-z]`, `[^a]` and `\`. Only the latest `*` is ever retried, so no
/// pattern takes more than quadratic time, and it is paid for as it goes.
pub fn matches(db: &Db, mut pattern: &[u8], mut text: &[u8]) -> Result<bool, Refusal> {
    const STEPS_AT_ONCE: usize = 256;
    let (mut last_star, mut steps) = (None, 0);
    let is_match = loop {
        steps += 1;
        if steps >= STEPS_AT_ONCE {
            db.charge(std::mem::take(&mut steps) * cost::MATCH_STEP)?;
        }
        if pattern == b"*" || (pattern.is_empty() && text.is_empty()) {
            break true;
        } else if let [b'*', rest @ ..] = pattern {
            pattern = rest;
            last_star = Some((pattern, text));
            continue;
        }
        let (is_same, rest) = text.first().map_or((false, pattern), |&b| match_one(pattern, b));
        steps += pattern.len() - rest.len();
        if is_same {
            (pattern, text) = (rest, &text[1..]);
        } else if let Some((after_star, [_, later @ ..])) = last_star {
            (pattern, text) = (after_star, later);
            last_star = Some((pattern, text));
        } else {
            break false;
        }
    };
    db.charge(steps * cost::MATCH_STEP).map(|()| is_match)
}

/// Whether the pattern's first element matches `byte`, and the rest of the pattern.
fn match_one(pattern: &[u8], byte: u8) -> (bool, &[u8]) {
    let (mut class, negated) = match pattern {
        [] => return (false, pattern),
        [b'?', rest @ ..] => return (true, rest),
        [b'[', b'^', class @ ..] => (class, true),
        [b'[', class @ ..] => (class, false),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => return (*literal == byte, rest),
    };
    let mut found = false;
    loop {
        let (a, b, rest) = match class {
            [b']', rest @ ..] | rest @ [] => return (found != negated, rest),
            [b'\\', a, rest @ ..] => (a, a, rest),
            [a, b'-', b, rest @ ..] => (a, b, rest),
            [a, rest @ ..] => (a, a, rest),
        };
        found |= (a.min(b)..=a.max(b)).contains(&&byte);
        class = rest;
    }
}
