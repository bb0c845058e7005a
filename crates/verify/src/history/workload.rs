//! The commands that tests send, chosen so that a reply shows which writes came before it.
//!
//! An operation is a pure function of the seed and its [`OpId`], so a history stores only ids.
//! Each key takes [`OPS_PER_KEY`] operations and is then retired, which keeps the search for a
//! linearization small however long the run. There are three kinds of key:
//!
//! - A **list** takes each writer's id, so its final value names every surviving write, in order.
//! - A **wallet** is credited and debited. Coins are its top bits. Below them each write adds one
//!   to two bits of its own, so a balance names the writes in it, and shows one applied twice.
//! - A **register** is overwritten with the writer's id.
//!
//! With [`Extras`], registers expire and are deleted, and some keys have a *twin*. Every operation
//! on such a key is a transaction that does the same to both, so the two replies must always agree.
//! Some keys are used through [scripts](super::scripts), or held in other types.
//! [Chains](super::chains) have keys of their own.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_command::chain::Name;
use tidemark_command::{Database, Reply, chain, encode_command, shard_of, slot_of};
use tidemark_dpr::ShardId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::other_types;
use super::scripts::Scripting;

pub const OPS_PER_KEY: u32 = 32;
/// The rest of a key's operations are reads.
pub(super) const WRITES_PER_KEY: u32 = 24;
pub(super) const COIN: i64 = 1 << (2 * WRITES_PER_KEY);
/// Three operations in four contend for a few keys of each shard.
const HOT_KEYS: u32 = 4;
/// The fourth goes to keys that live long enough to be in snapshots and change afterwards.
const COLD_KEYS: u32 = 256;
/// From less than a commit takes, to longer than any run.
const TTLS_MS: [u64; 5] = [8, 60, 400, 2500, 30 * 86_400_000];

/// The `serial`th operation drawn for a shard. No two operations of a run share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OpId {
    pub shard: ShardId,
    pub serial: u32,
}

impl OpId {
    /// What it writes to a list or register. It reads in decimal as serial, then shard.
    pub fn value(self) -> i64 {
        (i64::from(self.serial) + 1) * 100_000 + i64::from(self.shard.0)
    }

    pub fn from_value(value: i64) -> Option<OpId> {
        let shard = ShardId(u16::try_from(value % 100_000).ok()?);
        Some(OpId { shard, serial: u32::try_from(value / 100_000 - 1).ok()? })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub shard: ShardId,
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    List,
    /// In a string, or in a field of a hash.
    Wallet,
    Register,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Push,
    Length,
    Last,
    Credit(i64),
    Debit(i64),
    Balance,
    Set,
    Swap,
    /// Reads a register and deletes it.
    Take,
    Get,
    Chain,
}

impl Action {
    pub fn is_write(self) -> bool {
        !matches!(self, Action::Length | Action::Last | Action::Balance | Action::Get)
    }

    /// What a wallet's write adds to its own two bits. It is zero for any other action.
    pub fn mark(self) -> i64 {
        match self {
            Action::Credit(amount) => amount.rem_euclid(COIN),
            Action::Debit(amount) => (-amount).rem_euclid(COIN),
            _ => 0,
        }
    }
}

/// The marks of the writes that make up a wallet's balance.
pub fn marks_in(balance: i64) -> i64 {
    balance.rem_euclid(COIN)
}

/// A shard's reply to one of the workload's commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    Nil,
    Ok,
    Int(i64),
    Insufficient,
    /// As a token's command's own error. It takes a number, and has no effect.
    OutOfMemory,
    /// Nothing that these commands may answer.
    Garbled,
    /// Of a chain whose conditions held. [`Workload::replies`] has them.
    Replies(u64),
    /// Of a chain whose name holds another's outcome.
    Conflict,
}

impl From<&Reply> for Value {
    fn from(reply: &Reply) -> Value {
        match reply {
            Reply::Nil => Value::Nil,
            Reply::Status(status) if status == "OK" => Value::Ok,
            Reply::Error(error) if Value::is_insufficient(error) => Value::Insufficient,
            Reply::Error(error) if error.starts_with("OOM") => Value::OutOfMemory,
            Reply::Error(error) if error.starts_with("CONFLICT") => Value::Conflict,
            Reply::Int(n) => Value::Int(*n),
            Reply::Bulk(digits) => {
                let number = str::from_utf8(digits).ok().and_then(|text| text.parse().ok());
                number.map_or(Value::Garbled, Value::Int)
            }
            Reply::Array(items) if items.len() < 2 => items.first().map_or(Value::Nil, Value::from),
            _ => Value::Garbled,
        }
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Value::Nil => f.write_str("nil"),
            Value::Ok => f.write_str("OK"),
            Value::Int(n) => n.fmt(f),
            Value::Insufficient => f.write_str("INSUFFICIENT"),
            Value::Conflict => f.write_str("CONFLICT"),
            Value::OutOfMemory => f.write_str("OOM"),
            Value::Replies(_) => f.write_str("a reply for each step"),
            Value::Garbled => f.write_str("a reply of the wrong form"),
        }
    }
}

/// A command's name and arguments. A transaction's commands follow one another, with `;` between.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Words(pub Vec<String>);

impl Words {
    /// A chain is written as a transaction whose first command is this word, with any `ONCE key seconds`.
    pub const CHAIN: &str = "CHAIN";

    pub fn is_chain(&self) -> bool {
        self.0.first().is_some_and(|word| word == Words::CHAIN)
    }

    /// Its commands, if it is a transaction or a chain.
    pub fn transaction(&self) -> Option<Vec<Words>> {
        let commands = self.0.split(|word| word == ";").map(|words| Words(words.into()));
        let commands = commands.skip(self.is_chain().into()).collect::<Vec<_>>();
        Some(commands).filter(|commands| commands.len() > 1 || self.is_chain())
    }

    /// As `CHAIN` takes a chain, and a token's `TRANSACTION` a transaction.
    pub fn as_one_command(&self) -> Words {
        let Some(commands) = self.transaction() else { return Words(self.0.clone()) };
        let head = self.0.iter().take_while(|&word| word != ";").cloned().collect();
        let head = if self.is_chain() { head } else { vec!["TRANSACTION".into()] };
        let counted = commands.into_iter().flat_map(|it| [vec![it.0.len().to_string()], it.0]);
        Words(head.into_iter().chain(counted.flatten()).collect())
    }

    /// Appends the command as the native protocol carries it.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Some(commands) = self.transaction() else {
            return encode_command(out, &self.0.iter().map(String::as_bytes).collect::<Vec<_>>());
        };
        if self.is_chain() {
            out.extend_from_slice(&chain::PREFIX);
            if let [_, once, key, seconds, ..] = &self.0[..]
                && once == "ONCE"
            {
                Name::encode(out, Database::SHARDED, key.as_bytes(), seconds.as_bytes());
            }
            return commands.iter().for_each(|command| command.encode(out));
        }
        let mut encoded = vec![Vec::new(); commands.len()];
        commands.iter().zip(&mut encoded).for_each(|(command, out)| command.encode(out));
        let args = [&b"EXEC"[..]].into_iter().chain(encoded.iter().map(Vec::as_slice));
        encode_command(out, &args.collect::<Vec<_>>());
    }
}

impl fmt::Display for Words {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.join(" "))
    }
}

/// What a workload has beyond single commands on keys that last.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Extras {
    // These widen what a run checks. Adding expiry, transactions and the memory limit found
    // one bug, in 10 of the first 213 seeds (journal/50-adoption-gaps.md). They are off so that
    // each driver asks for what it can use: deletions make a flood's history too slow to check
    // (journal/91-checking-the-fast-and-durable-ports.md). Turn them on wherever the driver and the
    // checker allow.
    pub has_expiry: bool,
    pub has_deletions: bool,
    pub has_transactions: bool,
    // This tests bitmaps, places, estimates, `SORT`, `RENAME` and the deadlines of fields
    // (journal/194-what-valkey-9-has.md). It is off in stories, whose sizes assume the plain
    // traffic. One seed in five turns it on.
    /// Whether a twin is of another type than its key.
    pub has_other_types: bool,
    #[serde(default)]
    pub has_scripts: bool,
    pub has_chains: bool,
    /// Whether the [queue workload](crate::queues) runs beside this one.
    #[serde(default)]
    pub has_queues: bool,
    /// Whether some names last only a second, which no real worker allows.
    #[serde(default)]
    pub has_brief_names: bool,
}

/// One run's operations. Threads may share it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Workload {
    seed: u64,
    pub(super) extras: Extras,
    /// For each shard, a hash tag that it owns.
    tags: Vec<u32>,
    /// For each shard, and then for chains.
    drawn: Vec<AtomicU32>,
    pub(super) chain_replies: Mutex<BTreeMap<u64, Vec<Value>>>,
}

impl Workload {
    /// Keys are named after the seed, so runs with different seeds can share a cluster.
    pub fn new(seed: u64, shards: usize) -> Workload {
        let (mut tags, mut missing) = (vec![0; shards], shards);
        let mut tag = 0;
        while missing > 0 {
            tag += 1;
            let shard = shard_of(slot_of(itoa::Buffer::new().format(tag).as_bytes()), shards);
            if tags[shard.index()] == 0 {
                (tags[shard.index()], missing) = (tag, missing - 1);
            }
        }
        let drawn = (0..=shards).map(|_| AtomicU32::new(0)).collect();
        Workload { seed, extras: Extras::default(), tags, drawn, chain_replies: Mutex::default() }
    }

    pub fn with(self, extras: Extras) -> Workload {
        Workload { extras, ..self }
    }

    pub fn has_chains(&self) -> bool {
        self.extras.has_chains
    }

    pub fn shards(&self) -> usize {
        self.tags.len()
    }

    /// The shard's next operation. Send it as one operation of one session, or not at all.
    pub fn draw(&self, shard: ShardId) -> OpId {
        OpId { shard, serial: self.drawn[shard.index()].fetch_add(1, Ordering::Relaxed) }
    }

    /// The shard's next operation that writes.
    pub fn draw_write(&self, shard: ShardId) -> OpId {
        loop {
            let op = self.draw(shard);
            if self.action(op).is_write() {
                return op;
            }
        }
    }

    pub fn key(&self, op: OpId) -> Key {
        self.place(op).0
    }

    /// Where the key lies in a cluster of another number of shards.
    pub fn shard_among(&self, key: Key, shards: usize) -> ShardId {
        shard_of(slot_of(self.tags[key.shard.index()].to_string().as_bytes()), shards)
    }

    pub fn kind(&self, key: Key) -> Kind {
        let kinds = [Kind::List, Kind::List, Kind::Wallet, Kind::Wallet];
        kinds.get(self.form(key)).copied().unwrap_or(Kind::Register)
    }

    /// What every write gives the key to live, if it is a register that expires.
    pub fn ttl(&self, key: Key) -> Option<Duration> {
        let choice = self.hash(3, key.shard, key.index) as usize % TTLS_MS.len();
        (self.form(key) > 4).then(|| Duration::from_millis(TTLS_MS[choice]))
    }

    fn has_twin(&self, key: Key) -> bool {
        self.extras.has_transactions
            && key.chain_form().is_none()
            && self.hash(4, key.shard, key.index).is_multiple_of(3)
    }

    fn scripting(&self, key: Key) -> Option<Scripting> {
        match (self.hash(9, key.shard, key.index) % 6, self.form(key)) {
            _ if !self.extras.has_scripts || key.chain_form().is_some() => None,
            (0, 0 | 1) if !self.has_twin(key) => Some(Scripting::Stream),
            (0, 4) if !self.has_twin(key) => Some(Scripting::Bitfield),
            (0 | 1, _) => Some(Scripting::Call),
            _ => None,
        }
    }

    /// The reply for the key itself. `None` if it has a twin, and their replies disagree.
    pub fn untwin<'a>(&self, key: Key, reply: &'a Reply) -> Option<&'a Reply> {
        match reply {
            _ if !self.has_twin(key) => Some(reply),
            Reply::Array(all) if self.extras.has_other_types => {
                let (own, others) = all.split_first()?;
                other_types::agree(self.kind(key), own, others).then_some(own)
            }
            Reply::Array(both) if both.len() == 2 && both[0] == both[1] => both.first(),
            _ => None,
        }
    }

    pub fn value(&self, op: OpId, reply: &Reply) -> Value {
        if Value::from(reply) == Value::OutOfMemory {
            return Value::OutOfMemory;
        }
        if self.is_chain(op) {
            return self.chain_value(reply);
        }
        self.untwin(self.key(op), reply).map_or(Value::Garbled, Value::from)
    }

    pub fn action(&self, op: OpId) -> Action {
        if self.is_chain(op) {
            return Action::Chain;
        }
        let (key, slot) = self.place(op);
        let dice = self.hash(0, op.shard, op.serial);
        let (coins, mark) = (1 + (dice >> 8) as i64 % 4, 1 << (2 * (slot % WRITES_PER_KEY)));
        match (self.kind(key), slot < WRITES_PER_KEY) {
            (Kind::List, true) => Action::Push,
            (Kind::List, false) if dice.is_multiple_of(2) => Action::Length,
            (Kind::List, false) => Action::Last,
            (Kind::Wallet, true) if dice.is_multiple_of(2) => Action::Credit(coins * COIN + mark),
            (Kind::Wallet, true) => Action::Debit((coins + 1) * COIN - mark),
            (Kind::Wallet, false) => Action::Balance,
            // Each blind write can double the search, so a key has few.
            (Kind::Register, _) if slot < 6 => Action::Set,
            (Kind::Register, _) if slot < 18 => Action::Swap,
            (Kind::Register, _) if slot < 22 && self.extras.has_deletions => Action::Take,
            (Kind::Register, _) => Action::Get,
        }
    }

    pub fn command(&self, op: OpId) -> Words {
        let (key, value) = (self.key(op), op.value().to_string());
        let ttl_ms = self.ttl(key).map(|ttl| ttl.as_millis().to_string());
        let set: Vec<_> = ttl_ms.iter().flat_map(|ms| ["PX", ms]).collect();
        let words = match self.action(op) {
            Action::Chain => return self.chain_command(op),
            Action::Push => self.words("RPUSH", key, &[&value]),
            Action::Length => self.words("LLEN", key, &[]),
            Action::Last => self.words("LRANGE", key, &["-1", "-1"]),
            Action::Credit(amount) => self.words("INCRBY", key, &[&amount.to_string()]),
            Action::Debit(amount) => self.words("DEBIT", key, &[&amount.to_string()]),
            Action::Balance | Action::Get => self.words("GET", key, &[]),
            Action::Take => self.words("GETDEL", key, &[]),
            Action::Set => self.words("SET", key, &[&[&value[..]], &set[..]].concat()),
            Action::Swap => self.words("SET", key, &[&[&value, "GET"], &set[..]].concat()),
        };
        self.with_twin(words, key, self.action(op), op.value())
    }

    /// Every key that an operation drawn so far names, shard by shard.
    pub fn keys(&self) -> Vec<Key> {
        let of_shard = |shard: ShardId| {
            let serials = 0..self.drawn[shard.index()].load(Ordering::Relaxed);
            let mut keys: Vec<_> = serials.map(|serial| self.key(OpId { shard, serial })).collect();
            keys.sort_unstable();
            keys.dedup();
            keys
        };
        let of_chains = self.chain_keys(self.drawn[self.shards()].load(Ordering::Relaxed));
        let mut keys: Vec<_> =
            ShardId::all(self.shards()).flat_map(of_shard).chain(of_chains).collect();
        keys.sort();
        keys
    }

    /// The command that reads the whole of a key.
    pub fn final_read(&self, key: Key) -> Words {
        let (words, action) = match self.kind(key) {
            Kind::List => (self.words("LRANGE", key, &["0", "-1"]), Action::Length),
            Kind::Wallet => (self.words("GET", key, &[]), Action::Balance),
            Kind::Register => (self.words("GET", key, &[]), Action::Get),
        };
        self.with_twin(words, key, action, 0)
    }

    pub(super) fn key_name(&self, shard: ShardId, end: impl fmt::Display) -> String {
        format!("{{{}}}{:x}:{end}", self.tags[shard.index()], self.seed)
    }

    pub(super) fn words(&self, name: &str, key: Key, rest: &[&str]) -> Words {
        let key_name = self.key_name(key.shard, key.index);
        let scripting = self.scripting(key);
        if let Some(words) = scripting.and_then(|it| it.in_another_type(name, &key_name, rest)) {
            return words;
        }
        let mut words = if self.form(key) == 3 {
            vec![format!("H{name}"), key_name, "gold".into()]
        } else {
            vec![name.into(), key_name]
        };
        words.extend(rest.iter().map(|&word| word.into()));
        match scripting {
            Some(_) => super::scripts::calling(words, self.has_twin(key)),
            None => Words(words),
        }
    }

    /// Adds what does the same to the key's twin, if it has one and no script does that.
    fn with_twin(&self, Words(mut words): Words, key: Key, action: Action, value: i64) -> Words {
        if !self.has_twin(key) || self.scripting(key).is_some() {
            return Words(words);
        }
        let mut twin = words.clone();
        if self.extras.has_other_types {
            let expiry = self.ttl(key).map(|ttl| format!("PX {} ", ttl.as_millis()));
            let commands =
                other_types::commands(action, &words[1], value, &expiry.unwrap_or_default());
            twin = commands.split(' ').map(String::from).collect();
        } else {
            twin[1] += ":twin";
        }
        words.extend([";".into()].into_iter().chain(twin));
        Words(words)
    }

    /// Two forms of key are lists, and the second form of wallet is in a hash. The fifth is a
    /// register, and any after it expire.
    fn form(&self, key: Key) -> usize {
        let forms = if self.extras.has_expiry { 7 } else { 5 };
        key.chain_form().unwrap_or((self.hash(1, key.shard, key.index) % forms) as usize)
    }

    /// The key, and which of its operations this is. A run of serials is shuffled over a set of
    /// keys, and the next run has the next set.
    fn place(&self, OpId { shard, serial }: OpId) -> (Key, u32) {
        let is_cold = serial % 4 == 3;
        let (keys, n) =
            if is_cold { (COLD_KEYS, serial / 4) } else { (HOT_KEYS, serial - serial / 4) };
        let run = keys * OPS_PER_KEY;
        let dice = self.hash(2, shard, n / run);
        // Each step is a bijection on 0..run, which is a power of two.
        let shuffled = (0..3).fold(n % run, |x, round| {
            let x = x.wrapping_add((dice >> (16 * round)) as u32).wrapping_mul(0x9e37_79b1) % run;
            x ^ (x >> (run.ilog2() / 2))
        });
        let index = (n / run * keys + shuffled / OPS_PER_KEY) * 2 + u32::from(is_cold);
        (Key { shard, index }, shuffled % OPS_PER_KEY)
    }

    pub(super) fn hash(&self, purpose: u64, shard: ShardId, n: u32) -> u64 {
        let input = purpose << 48 | u64::from(shard.0) << 32 | u64::from(n);
        xxh3_64_with_seed(&input.to_le_bytes(), self.seed)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn no_two_operations_share_a_place_in_a_key() {
        let workload = Workload::new(7, 1);
        let ops = (0..100_000).map(|_| workload.draw(ShardId(0)));
        assert_eq!(ops.map(|op| workload.place(op)).collect::<HashSet<_>>().len(), 100_000);
    }

    #[test]
    fn an_operation_goes_to_the_shard_that_it_was_drawn_for() {
        let workload = Workload::new(7, 1024);
        for shard in ShardId::all(1024) {
            let op = workload.draw(shard);
            assert_eq!(shard_of(slot_of(workload.command(op).0[1].as_bytes()), 1024), shard);
            assert_eq!(OpId::from_value(op.value()), Some(op));
        }
    }
}
