//! Restoring: each shard is rebuilt in this process, and its keys are written as ordinary commands
//! by one session, which then waits for them to be committed.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use tidemark_client::{Answer, Call, Mode, Options, Reactor};
use tidemark_dpr::{NodeId, Session, SessionId, ShardId, Time, WallTime};
use tidemark_store::reply::{Item, Reader};
use tidemark_store::{Changes, Command, Reply, Store, encode_command, shard_of, slot_of};

use super::{BackupError, Manifest};
use crate::node::Cluster;

/// About the size of a request, and of each piece of a large value.
const BATCH_BYTES: usize = 128 << 10;
const SCAN_COUNT: &[u8] = b"1024";
const CONNECT_PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(60);

/// Loads the backup in `dir` into a cluster that has no keys. Returns how many keys it held, once
/// all are committed. `progress` hears how many of the backup's shards are done, and of how many.
pub fn restore(
    cluster: &Cluster,
    dir: &Path,
    mut progress: impl FnMut(usize, usize),
) -> Result<usize, BackupError> {
    let manifest = Manifest::verify(dir)?;
    let (mut target, mut keys) = (Target::connect(cluster)?, 0);
    target.require_empty()?;
    for shard in ShardId::all(manifest.shards.len()) {
        let partial = |error: BackupError| BackupError::Partial(error.to_string());
        let mut store = manifest.load(dir, shard).map_err(partial)?;
        keys += store.len();
        copy(&mut store, &mut target).map_err(BackupError::Partial)?;
        progress(shard.index() + 1, manifest.shards.len());
    }
    target.commit().map_err(BackupError::Partial)?;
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
fn copy(store: &mut Store, target: &mut Target) -> Result<(), String> {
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

fn copy_key(store: &mut Store, key: &[u8], target: &mut Target) -> Result<(), String> {
    let kind = words(store, &[b"TYPE", key]).remove(0);
    let (verb, words_per_cell, mut values): (&[u8], _, _) = match &kind[..] {
        b"string" => (b"APPEND", 1, words(store, &[b"GET", key])),
        b"hash" => (b"HSET", 2, words(store, &[b"HGETALL", key])),
        b"set" => (b"SADD", 1, words(store, &[b"SMEMBERS", key])),
        b"list" => (b"RPUSH", 1, words(store, &[b"LRANGE", key, b"0", b"-1"])),
        b"zset" => (b"ZADD", 2, words(store, &[b"ZRANGE", key, b"0", b"-1", b"WITHSCORES"])),
        _ => return Err(format!("a key has the unknown type {}", kind.escape_ascii())),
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

#[derive(Default)]
struct Batch {
    commands: Vec<u8>,
    count: u32,
}

/// The cluster being filled.
struct Target {
    reactor: Reactor<()>,
    session: Session,
    shards: usize,
    batches: BTreeMap<ShardId, Batch>,
}

impl Target {
    fn connect(cluster: &Cluster) -> Result<Target, BackupError> {
        let (seeds, security) = (cluster.seeds(NodeId(0)), cluster.security());
        let mut reactor = Reactor::new(&Options { seeds, source_ip: None, security })?;
        reactor.wait_for_view(CONNECT_PATIENCE)?;
        let shards = reactor.core().view().expect("it has just come").settings.shards;
        let session = Session::new(SessionId(rand::random()));
        Ok(Target { reactor, session, shards, batches: BTreeMap::new() })
    }

    fn require_empty(&mut self) -> Result<(), BackupError> {
        let mut batch = Batch { commands: Vec::new(), count: 1 };
        encode_command(&mut batch.commands, &[b"DBSIZE"]);
        for shard in ShardId::all(self.shards) {
            let answer = self.run(shard, &batch).map_err(BackupError::NotServing)?;
            if Reader::new(&answer.replies).next() != Ok(Item::Int(0)) {
                return Err(BackupError::ClusterInUse);
            }
        }
        Ok(())
    }

    /// `args[1]` is the key.
    fn write(&mut self, args: &[&[u8]]) -> Result<(), String> {
        let shard = shard_of(slot_of(args[1]), self.shards);
        let bytes: usize = args.iter().map(|arg| arg.len()).sum();
        if self.batches.get(&shard).is_some_and(|batch| batch.commands.len() + bytes > BATCH_BYTES)
        {
            self.flush()?;
        }
        let batch = self.batches.entry(shard).or_default();
        encode_command(&mut batch.commands, args);
        batch.count += 1;
        Ok(())
    }

    fn flush(&mut self) -> Result<(), String> {
        while let Some((shard, batch)) = self.batches.pop_first() {
            let answer = self.run(shard, &batch)?;
            let mut replies = Reader::new(&answer.replies);
            for _ in 0..batch.count {
                if let Item::Error(text) = replies.next().map_err(|error| error.to_string())? {
                    return Err(format!("shard {shard} answered {text}"));
                }
            }
        }
        Ok(())
    }

    fn run(&mut self, shard: ShardId, batch: &Batch) -> Result<Answer, String> {
        let (now, deadline) = (self.reactor.now(), self.deadline());
        let (commands, operations) = (&batch.commands, batch.count);
        let call = Call { shard, commands, operations, mode: Mode::Native, deadline };
        self.reactor.core().submit(now, self.session.clone(), call, ());
        self.complete()
    }

    fn commit(&mut self) -> Result<(), String> {
        let (now, deadline) = (self.reactor.now(), self.deadline());
        self.reactor.core().wait_committed(now, self.session.clone(), deadline, ());
        self.complete().map(drop)
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.reactor.now().time + PATIENCE)
    }

    fn complete(&mut self) -> Result<Answer, String> {
        loop {
            if let Some(completion) = self.reactor.core().poll_completion() {
                self.session = completion.session;
                return completion.result.map_err(|failure| failure.to_string());
            }
            self.reactor.turn(None).map_err(|error| error.to_string())?;
        }
    }
}
