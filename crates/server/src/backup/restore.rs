//! Restoring: each shard is rebuilt in this process, and its keys are written as ordinary commands
//! by one session, which then waits for them to be committed.
//!
//! It is all or nothing because the coordinator's store records a [`Restore`] before the first write,
//! and drops it only after that commit. Meanwhile workers serve this restore alone. If it dies the
//! record stays, and the next restore takes its place and deletes what it wrote.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use tidemark_client::{Answer, Call, Mode, Options, Reactor};
use tidemark_dpr::{NodeId, Session, SessionId, ShardId, Time, WallTime};
use tidemark_store::reply::{Item, Reader};
use tidemark_store::{Changes, Command, Reply, Store, encode_command, shard_of, slot_of};
use tidemark_wire::{Restore, RestoreId, RestoreStep, Trust};

use super::{BackupError, Manifest};
use crate::admin::Admin;
use crate::node::Cluster;

/// About the size of a request, and of each piece of a large value.
const BATCH_BYTES: usize = 128 << 10;
const SCAN_COUNT: &[u8] = b"1024";
const CONNECT_PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(60);
/// A coordinator may agree to a step and die before it has recorded it.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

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
    if visitor.restore().is_none() && !visitor.is_empty().map_err(BackupError::NotServing)? {
        return Err(BackupError::ClusterInUse);
    }
    drop(visitor);
    let (mut target, mut keys) = (Target::connect(cluster, Some(RestoreId(rand::random())))?, 0);
    if !target.claim().map_err(BackupError::Partial)? {
        return Err(BackupError::ClusterInUse);
    }
    for shard in ShardId::all(manifest.shards.len()) {
        let partial = |error: BackupError| BackupError::Partial(error.to_string());
        let mut store = manifest.load(dir, shard).map_err(partial)?;
        keys += store.len();
        copy(&mut store, &mut target).map_err(BackupError::Partial)?;
        progress(shard.index() + 1, manifest.shards.len());
    }
    target.commit().and_then(|()| target.step(RestoreStep::Open)).map_err(BackupError::Partial)?;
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
    admin: Admin,
    /// Without one it is an ordinary client.
    id: Option<RestoreId>,
    session: Session,
    shards: usize,
    batches: BTreeMap<ShardId, Batch>,
}

impl Target {
    fn connect(cluster: &Cluster, id: Option<RestoreId>) -> Result<Target, BackupError> {
        let (seeds, security) = (cluster.seeds(NodeId(0)), cluster.security());
        let options = Options { seeds, source_ip: None, security };
        let mut reactor = Reactor::connecting_as(Trust::Peer, &options)?;
        id.into_iter().for_each(|id| reactor.core().restore_as(id));
        reactor.wait_for_view(CONNECT_PATIENCE)?;
        let shards = reactor.core().view().expect("it has just come").settings.shards;
        let (admin, session) = (Admin::new(cluster), Session::new(SessionId(rand::random())));
        Ok(Target { reactor, admin, id, session, shards, batches: BTreeMap::new() })
    }

    fn restore(&mut self) -> Option<Restore> {
        self.reactor.core().view().expect("it connected with one").restore
    }

    /// Closes the cluster, and leaves it empty. If a client has just written to it, opens it again
    /// and returns false.
    fn claim(&mut self) -> Result<bool, String> {
        self.step(RestoreStep::Close)?;
        if self.restore().is_some_and(|restore| restore.is_filling) {
            return self.on_every_shard(b"FLUSHALL").map(|_| true);
        }
        let is_empty = self.is_empty()?;
        // It may be empty only by a deletion that a rollback could still undo.
        self.commit()?;
        self.step(if is_empty { RestoreStep::Fill } else { RestoreStep::Open })?;
        Ok(is_empty)
    }

    /// Returns once the view shows the step, so it is durable.
    fn step(&mut self, step: RestoreStep) -> Result<(), String> {
        let id = self.id.expect("only a restore takes steps");
        let is_taken = |restore: Option<Restore>| match step {
            RestoreStep::Close => restore.is_some_and(|it| it.id == id),
            RestoreStep::Fill => restore == Some(Restore { id, is_filling: true }),
            RestoreStep::Open => restore.is_none(),
        };
        let (mut ask_at, give_up) = (self.reactor.now().time, self.reactor.now().time + PATIENCE);
        while !is_taken(self.restore()) {
            let now = self.reactor.now().time;
            if now >= give_up {
                return Err("the workers do not hear from the coordinator".to_owned());
            } else if now >= ask_at {
                self.admin.restore(id, step).map_err(|error| error.to_string())?;
                ask_at = now + ASK_AGAIN_AFTER;
            }
            self.reactor.turn(Some(ask_at - now)).map_err(|error| error.to_string())?;
        }
        Ok(())
    }

    fn is_empty(&mut self) -> Result<bool, String> {
        let sizes = self.on_every_shard(b"DBSIZE")?;
        Ok(sizes.iter().all(|size| Reader::new(&size.replies).next() == Ok(Item::Int(0))))
    }

    fn on_every_shard(&mut self, command: &[u8]) -> Result<Vec<Answer>, String> {
        let mut batch = Batch { commands: Vec::new(), count: 1 };
        encode_command(&mut batch.commands, &[command]);
        ShardId::all(self.shards).map(|shard| self.run(shard, &batch)).collect()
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
            if self.restore().map(|restore| restore.id) != self.id {
                return Err("another restore has begun".to_owned());
            }
        }
    }
}
