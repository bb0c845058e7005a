//! What a standby's follower keeps in that cluster, in keys that are deleted before it opens.
//!
//! The [`Note`] tells `promote` what is followed, and whether the follower is at work. The rest lets the
//! cluster open with neither follower nor archive: the source's code and open chains, and a [`Whole`]
//! that is there only while the keys are exactly those of one cut, but for the steps in [`StepNotes`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidemark_archive::{CutLabel, Index, Url};
use tidemark_command::{Reply, shard_of, slot_of};
use tidemark_dpr::{ClusterId, Receipts, ShardId, WallTime};
use tidemark_proto::RestoreId;
use tidemark_store::{Changes, Store};
use tidemark_worker::import::Once;

use super::code::{Code, execute};
use super::restore::Loaded;
use super::target::{Stop, Target};

const NOTE_EVERY: Duration = Duration::from_millis(250);
const TELL_LEADER_EVERY: Duration = Duration::from_secs(3);
const NOTE: &str = "note";
const WHOLE: &str = "whole";
const CODE: &str = "code";
const CHAINS: &str = "chains";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Note {
    pub url: Url,
    pub source: ClusterId,
    /// The last that it has applied, or 0 while it loads one whole.
    pub cut: u64,
    /// That cut's. An index that has lost its end may have used the numbers again.
    pub time: WallTime,
    /// How often it has been written.
    pub count: u64,
    /// How often it was written in the middle of some work, and not of a wait for the store.
    pub work: u64,
}

impl Note {
    pub fn new(url: Url, source: ClusterId) -> Note {
        Note { url, source, cut: 0, time: WallTime::default(), count: 0, work: 0 }
    }

    pub fn read(target: &mut Target) -> Result<Option<Note>, Stop> {
        Ok(get(target, NOTE)?.and_then(|it| serde_json::from_slice(&it).ok()))
    }

    pub fn effects(&self, target: &mut Target) -> Result<(ShardId, Vec<u8>), Stop> {
        effects_of_set(target, NOTE, &serde_json::to_vec(self).expect("plain data"))
    }

    pub fn is_within(&self, index: &Index) -> bool {
        let has_cut = || matches!(index.get(self.cut), Ok(Some(it)) if it.time == self.time);
        self.url.id() == index.bucket().url().id() && (self.cut == 0 || has_cut())
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Whole {
    /// The follower's. The cluster has another once it has given up a shard, or another restore has begun.
    restore: RestoreId,
    number: u64,
    time: WallTime,
}

impl Whole {
    /// The cut whose keys the cluster has, if it has all of one and no more.
    pub fn read(target: &mut Target) -> Result<Option<CutLabel>, Stop> {
        let whole = get(target, WHOLE)?.and_then(|it| serde_json::from_slice::<Whole>(&it).ok());
        let whole = whole.filter(|it| it.restore.taken_over() == target.id().taken_over());
        Ok(whole.map(|it| CutLabel { number: it.number, time: it.time }))
    }

    /// Call it before changing any key.
    pub fn take(target: &mut Target) -> Result<(), Stop> {
        let (shard, key) = key_of(target, WHOLE);
        target.call(shard, &[b"DEL", &key])?;
        target.commit()
    }
}

/// Two keys on each shard, by which the steps that end the saved chains run [once](Once).
pub(super) struct StepNotes(Vec<[Vec<u8>; 2]>);

impl StepNotes {
    pub fn of(target: &mut Target) -> StepNotes {
        let (cluster, shards, mut tags) = (target.cluster().0, target.shards(), BTreeMap::new());
        let mut number = 0;
        while tags.len() < shards {
            let tag = format!("{{tidemark:standby:{cluster:032x}:{number}}}");
            tags.entry(shard_of(slot_of(tag.as_bytes()), shards)).or_insert(tag);
            number += 1;
        }
        let keys = |tag: String| ["permit", "results"].map(|it| format!("{tag}{it}").into_bytes());
        StepNotes(tags.into_values().map(keys).collect())
    }

    pub fn permit(&self, target: &mut Target) -> Result<(), Stop> {
        for (shard, [permit, _]) in ShardId::all(self.0.len()).zip(&self.0) {
            let mut changes = Changes::default();
            execute(&mut Store::new(0), &[b"SET", permit, b"1"], &mut changes)?;
            target.write_effects(shard, &mut changes.seal().0)?;
        }
        target.flush()?;
        target.commit()
    }

    pub fn once(&self, slot: u16, number: u64) -> Once<'_> {
        let [permit, results] = &self.0[shard_of(slot, self.0.len()).index()];
        Once { permit, results, number }
    }

    /// The saved chains go first, and one session's writes survive in order.
    pub fn delete(self, target: &mut Target) -> Result<(), Stop> {
        let (shard, chains) = key_of(target, CHAINS);
        target.call(shard, &[b"DEL", &chains])?;
        for (shard, [permit, results]) in ShardId::all(self.0.len()).zip(&self.0) {
            target.call(shard, &[b"DEL", permit, results])?;
        }
        Ok(())
    }
}

/// The follower's side.
pub(super) struct Notes {
    note: Note,
    written_at: Option<Instant>,
    told_at: Instant,
    /// Whether the last chains that it saved had any that were open.
    had_chains: bool,
}

impl Notes {
    pub fn new(note: Note) -> Notes {
        Notes { note, written_at: None, told_at: Instant::now(), had_chains: false }
    }

    pub fn begin_load(&mut self, target: &mut Target) -> Result<(), Stop> {
        (self.note.cut, self.written_at) = (0, None);
        self.note_work(target)
    }

    pub fn note_work(&mut self, target: &mut Target) -> Result<(), Stop> {
        self.note.work += 1;
        if self.told_at.elapsed() > TELL_LEADER_EVERY {
            self.told_at = Instant::now();
            target.give_sign_of_work();
        }
        self.renew(target)
    }

    pub fn renew(&mut self, target: &mut Target) -> Result<(), Stop> {
        if self.written_at.is_some_and(|at| at.elapsed() < NOTE_EVERY) {
            return Ok(());
        }
        (self.note.count, self.written_at) = (self.note.count + 1, Some(Instant::now()));
        let (shard, mut effects) = self.note.effects(target)?;
        target.write_effects(shard, &mut effects)?;
        target.flush()
    }

    /// Call it once all of a cut is committed. These keys share a session, so they survive in order.
    pub fn note_cut(
        &mut self,
        target: &mut Target,
        cut: CutLabel,
        loaded: &mut Loaded,
    ) -> Result<(), Stop> {
        if std::mem::take(&mut loaded.has_new_code) {
            let code = Code::in_stores(&mut loaded.code)?;
            set(target, CODE, &postcard::to_stdvec(&code).expect("plain data"))?;
        }
        let has_chains = loaded.chains.iter().any(|it| it.chains().records().len() > 0);
        if std::mem::replace(&mut self.had_chains, has_chains) || has_chains {
            let shards = Vec::from_iter(loaded.chains.iter().filter(|_| has_chains).map(snapshot));
            set(target, CHAINS, &postcard::to_stdvec(&shards).expect("plain data"))?;
        }
        let whole = Whole { restore: target.id(), number: cut.number, time: cut.time };
        set(target, WHOLE, &serde_json::to_vec(&whole).expect("plain data"))?;
        (self.note.cut, self.note.time, self.written_at) = (cut.number, cut.time, None);
        self.note_work(target)
    }
}

fn snapshot(receipts: &Receipts) -> Vec<u8> {
    let (mut cursor, mut bytes) = (Default::default(), Vec::new());
    while !receipts.snapshot_step(&mut cursor, &mut bytes, 1 << 20) {}
    bytes
}

/// `None` if no cut was ever loaded whole.
pub(super) fn saved_code(target: &mut Target) -> Result<Option<Code>, Stop> {
    get(target, CODE)?.map(|it| postcard::from_bytes(&it).map_err(|_| Stop::Notes)).transpose()
}

/// What each of the source's shards knew of chains, if any was open.
pub(super) fn saved_chains(target: &mut Target) -> Result<Vec<Receipts>, Stop> {
    let Some(bytes) = get(target, CHAINS)? else { return Ok(Vec::new()) };
    let shards: Vec<&[u8]> = postcard::from_bytes(&bytes).map_err(|_| Stop::Notes)?;
    let load = |bytes| {
        let mut receipts = Receipts::default();
        receipts.apply(bytes).map(|()| receipts).map_err(|_| Stop::Notes)
    };
    shards.into_iter().map(load).collect()
}

pub(super) fn delete_all(target: &mut Target) -> Result<(), Stop> {
    let [(shard, a), (_, b), (_, c), (_, d)] =
        [WHOLE, CODE, CHAINS, NOTE].map(|it| key_of(target, it));
    target.call(shard, &[b"DEL", &a, &b, &c, &d]).map(drop)
}

/// The cluster's id is random, so its source has no such key. The next follower finds it too.
fn key_of(target: &mut Target, name: &str) -> (ShardId, Vec<u8>) {
    let key = format!("{{tidemark:standby:{:032x}}}{name}", target.cluster().0).into_bytes();
    (shard_of(slot_of(&key), target.shards()), key)
}

fn get(target: &mut Target, name: &str) -> Result<Option<Vec<u8>>, Stop> {
    let (shard, key) = key_of(target, name);
    let Reply::Bulk(value) = target.call(shard, &[b"GET", &key])? else { return Ok(None) };
    Ok(Some(value))
}

fn set(target: &mut Target, name: &str, value: &[u8]) -> Result<(), Stop> {
    let (shard, mut effects) = effects_of_set(target, name, value)?;
    target.write_effects(shard, &mut effects)
}

/// A command would be refused at the memory limit.
fn effects_of_set(
    target: &mut Target,
    name: &str,
    value: &[u8],
) -> Result<(ShardId, Vec<u8>), Stop> {
    let ((shard, key), mut changes) = (key_of(target, name), Changes::default());
    execute(&mut Store::new(0), &[b"SET", &key, value], &mut changes)?;
    Ok((shard, changes.seal().0))
}
