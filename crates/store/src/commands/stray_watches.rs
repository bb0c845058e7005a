//! Guards a transaction with the watches that its client may have left on another connection.
//!
//! Some cluster libraries choose a connection for each request, and replace broken ones unseen. So each of
//! their watches leaves a *record* in [`Database::WATCHES`], which is logged and moves with the shard as
//! data does. The gateway answers the `WATCH` once that is committed, and removes it when the watch is over.
//!
//! A *stray* is a recorded watch on a transaction's slot, from another connection of what may be the same
//! client. It is *broken* if its key has changed, or if this shard has since been loaded. The rule is:
//!
//! > No transaction runs while it has a broken stray, unless that has already failed an earlier one of
//! > its connection.
//!
//! Whichever connection a client uses, the first transaction after its `WATCH` is therefore guarded. Another
//! client's cannot use the refusal up. That one first waits a little, since its neighbour may soon be done.

use std::collections::BTreeMap;

use tidemark_command::{Database, Watcher};

use super::Fail;
use crate::data::{Kind, Scalar};
use crate::db::Db;
use crate::effect::Effect;
use crate::limits::{Refusal, cost};
use crate::observers::KeyId;
use crate::watches::{MAX_WATCH_MS, WatchId};

/// A record of more watches than this counts as broken.
const MAX_RECORDED: usize = 64;
/// Records that no transaction meets are dropped after this long.
const RECORD_LIFE_MS: i64 = 7 * 24 * 3_600_000;
/// About so many are kept even at the limit on memory.
const FREE_RECORDS: usize = 128;
/// How long a transaction waits for its broken strays to be removed.
const MAX_WAIT_MS: i64 = 1000;
/// It does not wait for one that has been open for longer than this.
const MAX_AWAITED_AGE_MS: i64 = 2000;
/// To forget one of these only repeats a refusal, or a wait.
const MAX_FAILED: usize = 1 << 13;
const MAX_WAITING: usize = 1 << 10;
/// Stands for all connections, once an old stray has failed a transaction that could not remove it.
const EVERY_CONNECTION: u64 = u64::MAX;

/// What transactions have met so far. None of it is logged.
#[derive(Default)]
pub struct Strays {
    /// For a connection and a stray, the round that it failed. That may run again after a rollback.
    failed: BTreeMap<(u64, WatchId), u64>,
    /// For a connection and a round, since when it waits, and the strays that it then had, in order.
    /// Later ones cannot be its own, and might keep it waiting for ever.
    waiting: BTreeMap<(u64, u64), (i64, Vec<WatchId>)>,
}

/// The watches of one round of one connection, on one slot. It is a field of its client's hash for that slot.
struct Record {
    field: Vec<u8>,
    group: u64,
    watched_ms: i64,
    watches: Vec<(KeyId, WatchId)>,
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        let watches = self.watches.iter().flat_map(|&(key, id)| [key.hash, id]);
        let numbers = [self.group, self.watched_ms as u64].into_iter().chain(watches);
        numbers.flat_map(u64::to_le_bytes).collect()
    }

    fn decode(field: &[u8], value: Scalar) -> Option<Record> {
        let number = |bytes: &[u8; 8]| u64::from_le_bytes(*bytes);
        let numbers: Vec<_> = value.with_bytes(|it| it.as_chunks().0.iter().map(number).collect());
        let (&[group, watched_ms], watches) = numbers.as_chunks().0.split_first()?;
        let watch = |&[hash, id]: &[u64; 2]| (KeyId { database: Database::SHARDED, hash }, id);
        let (field, watches) = (field.to_vec(), watches.iter().map(watch).collect());
        Some(Record { field, group, watched_ms: watched_ms as i64, watches })
    }

    fn age_ms(&self, now_ms: i64) -> i64 {
        now_ms.saturating_sub(self.watched_ms)
    }
}

fn hash_name(of: Watcher) -> Vec<u8> {
    [&of.slot.to_le_bytes()[..], &of.client.to_le_bytes()].concat()
}

fn field_name(of: Watcher) -> Vec<u8> {
    [of.connection, of.round].map(u64::to_le_bytes).concat()
}

/// Adds these to the watcher's record.
pub fn record(db: &mut Db, of: Watcher, new: &[(KeyId, WatchId)]) -> Result<(), Fail> {
    let (name, field) = (hash_name(of), field_name(of));
    db.in_database(Database::WATCHES, |db| {
        let key = db.key(&name);
        let fields = db.fields(key, Kind::Hash)?;
        let is_free = db.table().len() + fields.len() < FREE_RECORDS;
        let earlier = fields.get(&field).and_then(|value| Record::decode(&field, value));
        let mut watches = earlier.map_or_else(Vec::new, |it| it.watches);
        watches.extend(new);
        if let Some(&(key, id)) = watches.last().filter(|_| watches.len() > MAX_RECORDED) {
            watches = vec![(key, !id)];
        }
        let record = Record { field, group: of.group, watched_ms: db.now_ms, watches };
        let (value, deadline) = (record.encode(), db.now_ms.saturating_add(RECORD_LIFE_MS));
        let write = |db: &mut Db| {
            db.write(key, Effect::Field(Kind::Hash, &record.field, Some(Scalar::new(&value))))?;
            Ok(db.write(key, Effect::Expire(Some(deadline)))?)
        };
        if is_free { write(db) } else { db.within_memory(write) }
    })
}

pub fn remove_record(db: &mut Db, of: Watcher) -> Result<(), Fail> {
    remove(db, &hash_name(of), &field_name(of))
}

fn remove(db: &mut Db, name: &[u8], field: &[u8]) -> Result<(), Fail> {
    db.in_database(Database::WATCHES, |db| {
        let key = db.key(name);
        if db.fields(key, Kind::Hash)?.get(field).is_some() {
            db.write(key, Effect::Field(Kind::Hash, field, None))?;
            db.delete_if_empty(key)?;
        }
        Ok(())
    })
}

fn strays_of(db: &mut Db, of: Watcher) -> Result<Vec<Record>, Fail> {
    let (name, mut records) = (hash_name(of), Vec::new());
    if !db.has_entry_in(Database::WATCHES, &name) {
        return Ok(records);
    }
    db.in_database(Database::WATCHES, |db| {
        let key = db.key(&name);
        let fields = db.fields(key, Kind::Hash)?;
        db.charge(fields.len() * cost::LOOKUP)?;
        fields.for_each(|(field, value)| records.extend(Record::decode(field, value)));
        let own = of.connection.to_le_bytes();
        records.retain(|it| it.group != of.group && !it.field.starts_with(&own));
        Ok(records)
    })
}

/// What is known of a transaction before its strays are looked at.
pub struct Candidate {
    pub watcher: Watcher,
    /// Its own connection's watches hold, so it has something to wait for.
    pub would_run: bool,
    pub is_write: bool,
}

/// Whether a stray fails the transaction. The request is refused for now if it is to wait.
pub fn fails(db: &mut Db, transaction: Candidate) -> Result<bool, Fail> {
    let Candidate { watcher: of, would_run, is_write } = transaction;
    let (mut records, now_ms) = (strays_of(db, of)?, db.now_ms);
    db.charge(records.iter().map(|it| it.watches.len() * cost::WRITE).sum())?;
    let observers = db.observers();
    let Strays { failed, waiting } = &mut observers.strays;
    let (since_ms, awaited) = waiting.remove(&(of.connection, of.round)).unwrap_or_else(|| {
        let mut ids: Vec<_> = records.iter().flat_map(|it| &it.watches).map(|it| it.1).collect();
        ids.sort_unstable();
        (now_ms, ids)
    });
    records.retain_mut(|record| {
        record.watches.retain(|&(key, id)| {
            !observers.watches.contains(key, id)
                && awaited.binary_search(&id).is_ok()
                && (is_write || !failed.contains_key(&(EVERY_CONNECTION, id)))
                && failed.get(&(of.connection, id)).is_none_or(|&round| of.round <= round)
        });
        !record.watches.is_empty()
    });
    if records.is_empty() {
        return Ok(false);
    }
    if would_run
        && (0..MAX_WAIT_MS).contains(&now_ms.saturating_sub(since_ms))
        && records.iter().all(|it| it.age_ms(now_ms) < MAX_AWAITED_AGE_MS)
    {
        insert_within(waiting, MAX_WAITING, [((of.connection, of.round), (since_ms, awaited))]);
        return Err(db.refuse(Refusal::Held).into());
    }
    let broken = records.iter().flat_map(|it| &it.watches);
    insert_within(failed, MAX_FAILED, broken.map(|&(_, id)| ((of.connection, id), of.round)));
    // The client of so old a record has probably gone, and each new connection would pay for it.
    for record in records.iter().filter(|it| it.age_ms(now_ms) > MAX_WATCH_MS) {
        if is_write {
            remove(db, &hash_name(of), &record.field)?;
        } else {
            let spent = record.watches.iter().map(|&(_, id)| ((EVERY_CONNECTION, id), 0));
            insert_within(&mut db.observers().strays.failed, MAX_FAILED, spent);
        }
    }
    Ok(true)
}

/// A map that is full begins again.
fn insert_within<K: Ord, V>(
    map: &mut BTreeMap<K, V>,
    most: usize,
    entries: impl IntoIterator<Item = (K, V)>,
) {
    if map.len() >= most {
        map.clear();
    }
    map.extend(entries);
}
