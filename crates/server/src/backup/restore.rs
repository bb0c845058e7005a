//! Restoring: each shard is rebuilt in this process, and its keys are written as ordinary commands
//! by one session, which then waits for them to be committed.
//!
//! It is all or nothing because the coordinator's store records the restore before the first write,
//! and drops it only after that commit. Meanwhile workers serve this restore alone. If it dies the
//! record stays, and the next restore takes its place and deletes what it wrote.

use std::path::Path;

use tidemark_dpr::{ShardId, WallTime};
use tidemark_store::{Changes, Command, Reply, Store, encode_command};
use tidemark_wire::{RestoreId, RestoreStep};

use super::target::{BATCH_BYTES, Stop, Target};
use super::{BackupError, Manifest};
use crate::node::Cluster;

const SCAN_COUNT: &[u8] = b"1024";

/// Loads the backup in `dir` into a cluster that has no keys. Returns how many keys it held, once
/// all are committed. `progress` hears how many of the backup's shards are done, and of how many.
pub fn restore(
    cluster: &Cluster,
    dir: &Path,
    mut progress: impl FnMut(usize, usize),
) -> Result<usize, BackupError> {
    let manifest = Manifest::verify(dir)?;
    // A cluster that is in use is refused without being closed for a moment.
    let mut visitor = Target::connect(cluster, None)?;
    let not_serving = |stop: Stop| BackupError::NotServing(stop.to_string());
    if visitor.restore().is_none() && !visitor.is_empty().map_err(not_serving)? {
        return Err(BackupError::ClusterInUse);
    }
    drop(visitor);
    let (mut target, mut keys) = (Target::connect(cluster, Some(RestoreId(rand::random())))?, 0);
    if !target.claim().map_err(BackupError::partial)? {
        return Err(BackupError::ClusterInUse);
    }
    for shard in ShardId::all(manifest.shards.len()) {
        let mut store = manifest.load(dir, shard).map_err(BackupError::partial)?;
        keys += store.len();
        copy(&mut store, &mut target).map_err(BackupError::partial)?;
        progress(shard.index() + 1, manifest.shards.len());
    }
    target.commit().and_then(|()| target.step(RestoreStep::Open)).map_err(BackupError::partial)?;
    Ok(keys)
}

/// Reads at the beginning of time, so that nothing expires here. The cluster will see to that.
fn query(store: &mut Store, args: &[&[u8]]) -> Reply {
    let (mut command, mut reply) = (Vec::new(), Vec::new());
    encode_command(&mut command, args);
    let (command, _) = Command::parse(&command).expect("it is a known command");
    store.execute(command, WallTime(0), &mut Changes::default(), &mut reply);
    Reply::decode(&reply).expect("the store has just encoded it").0
}

/// A reply's leaves, each as the argument that would write it.
fn flatten(reply: Reply, words: &mut Vec<Vec<u8>>) {
    match reply {
        Reply::Bulk(bytes) => words.push(bytes),
        Reply::Status(text) => words.push(text.into()),
        Reply::Int(n) => words.push(n.to_string().into()),
        // The shortest text that reads back as the same number.
        Reply::Double(x) => words.push(format!("{x:e}").into()),
        Reply::Array(items) | Reply::Set(items) => {
            items.into_iter().for_each(|i| flatten(i, words))
        }
        Reply::Map(pairs) | Reply::Pairs(pairs) => {
            pairs.into_iter().flat_map(|(a, b)| [a, b]).for_each(|item| flatten(item, words));
        }
        Reply::Nil | Reply::NilArray | Reply::Error(_) => unreachable!("{reply:?} for a live key"),
    }
}

fn words(store: &mut Store, args: &[&[u8]]) -> Vec<Vec<u8>> {
    let mut words = Vec::new();
    flatten(query(store, args), &mut words);
    words
}

/// A store that nobody changes gives each key once.
fn copy(store: &mut Store, target: &mut Target) -> Result<(), Stop> {
    let mut cursor = b"0".to_vec();
    loop {
        let mut page = words(store, &[b"SCAN", &cursor, b"COUNT", SCAN_COUNT]).into_iter();
        cursor = page.next().expect("a page starts with its cursor");
        page.try_for_each(|key| copy_key(store, &key, target))?;
        if cursor == b"0" {
            return target.flush();
        }
    }
}

fn copy_key(store: &mut Store, key: &[u8], target: &mut Target) -> Result<(), Stop> {
    let kind = words(store, &[b"TYPE", key]).remove(0);
    let (verb, words_per_cell, mut values): (&[u8], _, _) = match &kind[..] {
        b"string" => (b"APPEND", 1, words(store, &[b"GET", key])),
        b"hash" => (b"HSET", 2, words(store, &[b"HGETALL", key])),
        b"set" => (b"SADD", 1, words(store, &[b"SMEMBERS", key])),
        b"list" => (b"RPUSH", 1, words(store, &[b"LRANGE", key, b"0", b"-1"])),
        b"zset" => (b"ZADD", 2, words(store, &[b"ZRANGE", key, b"0", b"-1", b"WITHSCORES"])),
        _ => return Err(Stop::UnknownType(kind.escape_ascii().to_string())),
    };
    if kind == b"string" {
        let (first, rest) = values[0].split_at(values[0].len().min(BATCH_BYTES));
        target.write(&[b"SET", key, first])?;
        rest.chunks(BATCH_BYTES).try_for_each(|piece| target.write(&[verb, key, piece]))?;
        values.clear();
    } else if kind == b"zset" {
        values.chunks_mut(2).for_each(<[_]>::reverse);
    }
    let (mut args, mut bytes) = (vec![verb, key], 0);
    for cell in values.chunks(words_per_cell) {
        let size: usize = cell.iter().map(|word| word.len() + 1).sum();
        if bytes > 0 && bytes + size > BATCH_BYTES {
            target.write(&args)?;
            (args, bytes) = (vec![verb, key], 0);
        }
        args.extend(cell.iter().map(Vec::as_slice));
        bytes += size;
    }
    if bytes > 0 {
        target.write(&args)?;
    }
    match query(store, &[b"PEXPIRETIME", key]) {
        Reply::Int(at) if at >= 0 => target.write(&[b"PEXPIREAT", key, at.to_string().as_bytes()]),
        _ => Ok(()),
    }
}
