//! What `SCAN`, `HSCAN`, `SSCAN` and `ZSCAN` share: cursors, options and glob patterns.

use tidemark_command::Args;
use tidemark_command::reply::Item;

use super::{Fail, Out, Outcome, SYNTAX, fail};
use crate::data::{Kind, Scalar};
use crate::db::Db;
use crate::limits::{Refusal, cost};

/// `COUNT` is only a hint, so a larger one gives a shorter page rather than a refusal.
const MAX_COUNT: i64 = 1 << 18;

pub struct Scan<'a> {
    pattern: Option<&'a [u8]>,
    kind: Option<&'a [u8]>,
    count: i64,
    /// Whether each field comes with its value, or each member with its score.
    pub has_values: bool,
}

impl<'a> Scan<'a> {
    /// `inside` is the kind of value that is scanned, or `None` for the keys.
    pub fn parse(mut args: Args<'a>, inside: Option<Kind>) -> Result<Self, Fail> {
        let has_values = matches!(inside, Some(Kind::Hash | Kind::Zset));
        let mut scan = Scan { pattern: None, kind: None, count: 10, has_values };
        while let Some(word) = args.word() {
            match word.get() {
                b"match" => scan.pattern = Some(args.operand()?),
                b"type" if inside.is_none() => scan.kind = Some(args.operand()?),
                b"count" => scan.count = Some(args.int()?).filter(|&n| n > 0).ok_or(SYNTAX)?,
                b"novalues" if inside != Some(Kind::Hash) => {
                    return Err(fail("ERR NOVALUES option can only be used in HSCAN"));
                }
                b"noscores" if inside != Some(Kind::Zset) => {
                    return Err(fail("ERR NOSCORES option can only be used in ZSCAN"));
                }
                b"novalues" | b"noscores" => scan.has_values = false,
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
    let (key, cursor) = (super::hashes::whole_key(db, &mut args)?, cursor(args.bytes())?);
    let fields = db.fields(key, kind)?;
    let (mut found, mut next) = (Vec::new(), None);
    if fields.len() > 0 {
        let mut scan = Scan::parse(args, Some(kind))?;
        next = fields.scan(
            cursor,
            || db.count(cost::EMPTY_SEGMENT),
            |(name, value)| {
                if scan.wants(db, fields.spread(), name) {
                    found.push(Scalar::Bytes(name));
                    found.extend(scan.has_values.then_some(value));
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

pub fn matches(db: &Db, pattern: &[u8], text: &[u8]) -> Result<bool, Refusal> {
    tidemark_command::glob::matches_within(pattern, text, |steps| {
        db.charge(steps * cost::MATCH_STEP)
    })
}
