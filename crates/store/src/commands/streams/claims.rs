//! Taking over what another consumer has pending.

use std::collections::VecDeque;

use tidemark_command::args::Word;
use tidemark_command::{Args, SHOWN_BYTES, parse_int, shown};

use super::groups::with_group;
use super::id::Id;
use super::layout::{Group, Pending, STEP_WORK, StreamMut};
use super::reply_entry;
use crate::commands::{Done, Fail, Out, Outcome, SYNTAX, fail};
use crate::db::Db;
use crate::limits::Refusal;

/// `XAUTOCLAIM` looks at this many pending entries for each that it may claim.
const LOOKS_PER_CLAIM: usize = 10;
/// It finds this many of their ids with one search.
const READ_AHEAD: usize = 32;

#[derive(Default)]
struct Claim<'a> {
    group: &'a [u8],
    consumer: &'a [u8],
    least_idle_ms: i64,
    delivered_ms: i64,
    deliveries: Option<u64>,
    /// Whether to claim an entry that is not pending.
    is_forced: bool,
    wants_only_ids: bool,
    claimed: Vec<Id>,
    /// Pending entries that turned out to have been removed, and are pending no more.
    removed: Vec<Id>,
}

impl Claim<'_> {
    fn attempt(&mut self, stream: &mut StreamMut, id: Id) -> Result<(), Refusal> {
        let key = stream.key;
        stream.db.within_memory(|db| self.take(&mut StreamMut { db, key }, id))
    }

    fn take(&mut self, stream: &mut StreamMut, id: Id) -> Result<(), Refusal> {
        stream.db.charge(0)?;
        if stream.read().entry(id).is_none() {
            self.removed.extend(stream.set_pending(self.group, id, None)?.then_some(id));
            return Ok(());
        }
        let idle_ms = |pending: &Pending| stream.db.now_ms.saturating_sub(pending.delivered_ms);
        let old = stream.read().pending(self.group, id);
        let before = match &old {
            Some(pending) if idle_ms(pending).max(0) >= self.least_idle_ms => pending.deliveries,
            None if self.is_forced => 1,
            _ => return Ok(()),
        };
        if self.claimed.is_empty() {
            stream.touch_consumer(self.group, self.consumer)?;
        }
        self.claimed.push(id);
        let deliveries =
            self.deliveries.unwrap_or(before.saturating_add((!self.wants_only_ids).into()));
        let (delivered_ms, consumer) = (self.delivered_ms, self.consumer.into());
        stream.replace_pending(
            self.group,
            id,
            old,
            Some(&Pending { delivered_ms, deliveries, consumer }),
        )?;
        Ok(())
    }

    fn reply(&self, stream: &StreamMut, out: &mut Out) -> Result<Done, Refusal> {
        if self.wants_only_ids {
            return Ok(reply_ids(&self.claimed, out));
        }
        let done = out.array(self.claimed.len());
        for &id in &self.claimed {
            reply_entry(stream.db, out, id, stream.read().entry(id))?;
        }
        Ok(done)
    }
}

fn reply_ids(ids: &[Id], out: &mut Out) -> Done {
    let done = out.array(ids.len());
    ids.iter().for_each(|id| _ = id.reply(out));
    done
}

fn int(args: &mut Args, what: &str, command: &str) -> Result<i64, Fail> {
    parse_int(args.bytes())
        .ok_or_else(|| format!("ERR Invalid {what} argument for {command}").into())
}

pub fn xclaim(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    let (key, group, consumer, now_ms) =
        (db.key(args.bytes()), args.bytes(), args.bytes(), db.now_ms);
    let state = with_group(db, key, group)?.1;
    let least_idle_ms = int(&mut args, "min-idle-time", "XCLAIM")?;
    let ids: Vec<_> = args.clone().map_while(|id| Id::parse(id).ok()).collect();
    args.by_ref().take(ids.len()).for_each(drop);
    let mut claim = Claim { group, consumer, least_idle_ms, delivered_ms: -1, ..Claim::default() };
    let mut last_delivered = Id::MIN;
    while let Some(option) = args.next() {
        let operands = args.len();
        let mut operand = |what| int(&mut args, what, "XCLAIM");
        match (Word::new(option).get(), operands) {
            (b"force", _) => claim.is_forced = true,
            (b"justid", _) => claim.wants_only_ids = true,
            (b"idle", 1..) => claim.delivered_ms = now_ms.saturating_sub(operand("IDLE option")?),
            (b"time", 1..) => claim.delivered_ms = operand("TIME option")?,
            (b"retrycount", 1..) => {
                claim.deliveries = operand("RETRYCOUNT option")?.try_into().ok()
            }
            (b"lastid", 1..) => last_delivered = Id::parse(args.bytes())?,
            _ => {
                let option = shown(option, SHOWN_BYTES);
                return Err(format!("ERR Unrecognized XCLAIM option '{option}'").into());
            }
        }
    }
    if !(0..=now_ms).contains(&claim.delivered_ms) {
        claim.delivered_ms = now_ms;
    }
    let mut stream = StreamMut { db, key };
    if last_delivered > state.last_delivered {
        stream.set_group(group, Some(Group { last_delivered, ..state }))?;
    }
    ids.into_iter().try_for_each(|id| claim.attempt(&mut stream, id))?;
    Ok(claim.reply(&stream, out)?)
}

pub fn xautoclaim(db: &mut Db, mut args: Args, out: &mut Out) -> Outcome {
    const BAD_COUNT: Fail = fail("ERR COUNT must be > 0");
    let (key, group, consumer) = (db.key(args.bytes()), args.bytes(), args.bytes());
    let least_idle_ms = int(&mut args, "min-idle-time", "XAUTOCLAIM")?;
    let (start, mut count, delivered_ms) = (Id::parse_start(args.bytes())?, 100, db.now_ms);
    let mut claim = Claim { group, consumer, least_idle_ms, delivered_ms, ..Claim::default() };
    while let Some(word) = args.word() {
        match word.get() {
            b"count" => count = args.at_least(1, BAD_COUNT)?,
            b"justid" => claim.wants_only_ids = true,
            _ => return Err(SYNTAX),
        }
    }
    if count >= 1 << 59 {
        return Err(BAD_COUNT);
    }
    let mut next = with_group(db, key, group)?.0.pending_ids(group, None, start..=Id::MAX).next();
    let (mut stream, mut looks_left) = (StreamMut { db, key }, count * LOOKS_PER_CLAIM);
    let mut ahead = VecDeque::new();
    while let Some(id) = next
        && looks_left > 0
        && claim.claimed.len() + claim.removed.len() < count
    {
        claim.attempt(&mut stream, id)?;
        if ahead.is_empty() {
            stream.db.count(READ_AHEAD * STEP_WORK);
            ahead.extend(stream.read().pending_ids(group, None, super::after(id)).take(READ_AHEAD));
        }
        next = ahead.pop_front();
        looks_left -= 1;
    }
    out.array(3);
    next.unwrap_or(Id::MIN).reply(out);
    claim.reply(&stream, out)?;
    Ok(reply_ids(&claim.removed, out))
}
