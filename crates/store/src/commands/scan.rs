//! What `SCAN`, `HSCAN`, `SSCAN` and `ZSCAN` share: cursors, options and glob patterns.

use super::{Fail, Out, Outcome, SYNTAX, fail};
use crate::command::Args;
use crate::data::{Kind, Scalar};
use crate::db::Db;
use crate::reply::Item;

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
        Ok(scan)
    }

    pub fn wants(&self, name: &[u8]) -> bool {
        self.pattern.is_none_or(|pattern| matches(pattern, name))
    }

    pub fn wants_kind(&self, kind: Kind) -> bool {
        self.kind.is_none_or(|name| name.eq_ignore_ascii_case(kind.name().as_bytes()))
    }

    /// Counts one item, and says whether to look at another.
    pub fn goes_on(&mut self) -> bool {
        self.count -= 1;
        self.count > 0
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
        next = fields.scan(cursor, |(name, value)| {
            if scan.wants(name) {
                found.push(Scalar::Bytes(name));
                found.extend((kind == Kind::Hash).then_some(value));
            }
            scan.goes_on()
        });
    }
    begin_reply(out, next);
    let done = out.item(Item::Array(found.len()));
    found.into_iter().for_each(|item| _ = out.string(Some(item)));
    Ok(done)
}

/// Redis's globs: `*`, `?`, `[a-z]`, `[^a]` and `\`. Only the latest `*` is ever retried, so no
/// pattern takes more than quadratic time.
pub fn matches(mut pattern: &[u8], mut text: &[u8]) -> bool {
    let mut last_star = None;
    loop {
        if let [b'*', rest @ ..] = pattern {
            pattern = rest;
            last_star = Some((pattern, text));
        } else if pattern.is_empty() && text.is_empty() {
            return true;
        } else if let Some(rest) = text.first().and_then(|&byte| match_one(pattern, byte)) {
            (pattern, text) = (rest, &text[1..]);
        } else if let Some((after_star, [_, later @ ..])) = last_star {
            (pattern, text) = (after_star, later);
            last_star = Some((pattern, text));
        } else {
            return false;
        }
    }
}

/// The rest of the pattern, if its first element matches `byte`.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (mut class, negated) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => return Some(rest),
        [b'[', b'^', class @ ..] => (class, true),
        [b'[', class @ ..] => (class, false),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => {
            return (*literal == byte).then_some(rest);
        }
    };
    let mut found = false;
    loop {
        let (a, b, rest) = match class {
            [b']', rest @ ..] | rest @ [] => return (found != negated).then_some(rest),
            [b'\\', a, rest @ ..] => (a, a, rest),
            [a, b'-', b, rest @ ..] => (a, b, rest),
            [a, rest @ ..] => (a, a, rest),
        };
        found |= (a.min(b)..=a.max(b)).contains(&&byte);
        class = rest;
    }
}
