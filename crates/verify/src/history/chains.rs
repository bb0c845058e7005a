//! The chains that tests send, chosen so that the final read shows how often each step stands.
//!
//! Chains have keys of their own. Each run of [`CHAINS_PER_GROUP`] shares a *group* of four wallets
//! and two lists, on any shards. A chain marks each wallet that it debits or credits, as any write of
//! a wallet does, and a pay-back takes the mark away again. The first few of a group have no
//! conditions, and so put in the coins that the others contend for.
//!
//! Half are sent as `CHAIN ONCE`. They come in pairs, which different clients send at about the same time.

use tidemark_command::Reply;
use tidemark_command::chain::Name;
use tidemark_dpr::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::workload::{COIN, WRITES_PER_KEY};
use super::{Action, Key, OpId, Value, Words, Workload};

const CHAINS_PER_GROUP: u32 = WRITES_PER_KEY;
const UNCONDITIONAL_PER_GROUP: u32 = 3;
const WALLETS: u32 = 4;
const KEYS_PER_GROUP: u32 = WALLETS + 2;
/// Set in the index of a chain's key.
const CHAIN_KEY: u32 = 1 << 31;

/// How a pair of chains is named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Naming {
    None,
    /// Each has its own name, which expires sooner than a gateway stops sending it again.
    Brief,
    /// The second is a repeat of the first.
    Repeated,
    /// They have one name and different steps, so only one may have an outcome.
    Contested,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainStep {
    pub key: Key,
    /// A debit, a credit or a push. Or else `Set`, which stands for two writes to a list, of which the
    /// second always fails on the data, and so must refuse its chain.
    pub action: Action,
}

impl Key {
    /// If it is a chain's, its form: lists are 0 and 1, and wallets 2 and 3.
    pub(super) fn chain_form(self) -> Option<usize> {
        let place = self.index.checked_sub(CHAIN_KEY)? % KEYS_PER_GROUP;
        Some(if place < WALLETS { 2 + place as usize % 2 } else { 0 })
    }
}

impl Value {
    /// Whether an error is a failed debit's, or that of a chain's write that always fails.
    pub fn is_insufficient(error: &str) -> bool {
        error.starts_with("INSUFFICIENT") || error.ends_with("('sadd')")
    }
}

impl Workload {
    /// Chains are numbered as the operations of one more shard than there is.
    pub fn draw_chain(&self) -> OpId {
        self.draw(self.chain_shard())
    }

    pub(super) fn chain_shard(&self) -> ShardId {
        ShardId(self.shards() as u16)
    }

    pub fn is_chain(&self, op: OpId) -> bool {
        op.shard == self.chain_shard()
    }

    /// Chains share keys only if they have the same one of these.
    pub fn group_of(&self, chain: OpId) -> u32 {
        chain.serial / CHAINS_PER_GROUP
    }

    pub fn naming(&self, op: OpId) -> Naming {
        match self.hash(12, op.shard, op.serial / 2) % 8 {
            _ if !self.is_chain(op) => Naming::None,
            0 => Naming::Brief,
            1 | 2 => Naming::Repeated,
            3 => Naming::Contested,
            _ => Naming::None,
        }
    }

    /// Whether it is an order whose name does. Only the simulator's workers take one.
    pub fn lasts_a_second(&self, op: OpId) -> bool {
        self.extras.has_brief_names && self.naming(op) == Naming::Brief
    }

    /// The chain whose steps this one has.
    pub fn original(&self, chain: OpId) -> OpId {
        let is_repeated = self.naming(chain) == Naming::Repeated;
        OpId { serial: chain.serial & !u32::from(is_repeated), ..chain }
    }

    /// The shard and number of its name, and its seconds.
    fn name(&self, chain: OpId) -> Option<(ShardId, u32, u32)> {
        let (number, seconds) = match self.naming(chain) {
            Naming::None => return None,
            Naming::Brief if self.lasts_a_second(chain) => (chain.serial, 1),
            Naming::Brief => (chain.serial, Name::MIN_SECONDS as u32),
            Naming::Repeated | Naming::Contested => (chain.serial & !1, u32::MAX),
        };
        let shard = self.hash(13, chain.shard, number) % self.shards() as u64;
        Some((ShardId(shard as u16), number, seconds))
    }

    /// Where an operation is sent.
    pub fn first_shard(&self, op: OpId) -> ShardId {
        match self.name(op) {
            Some((home, ..)) => home,
            None if self.is_chain(op) => self.steps(op)[0].key.shard,
            None => op.shard,
        }
    }

    /// No two of them have the same key.
    pub fn steps(&self, chain: OpId) -> Vec<ChainStep> {
        let chain = self.original(chain);
        let (slot, mut dice) =
            (chain.serial % CHAINS_PER_GROUP, self.hash(5, chain.shard, chain.serial));
        let mut roll = |sides: u64| {
            let face = dice % sides;
            dice /= sides;
            face as u32
        };
        let (conditions, credits) = match slot < UNCONDITIONAL_PER_GROUP {
            true => (0, 2 + roll(2)),
            false => [(1, 0), (1, 1), (1, 2), (2, 1), (2, 1), (2, 2), (3, 1)][roll(7) as usize],
        };
        let (first, stride, mark) = (roll(4), 1 + 2 * roll(2), 1 << (2 * slot));
        let key = |place| self.chain_key(self.group_of(chain), place);
        let mut steps: Vec<_> = (0..conditions + credits)
            .map(|n| {
                let coins = i64::from(1 + roll(2)) * COIN;
                let action = if n < conditions {
                    Action::Debit(coins - mark)
                } else {
                    Action::Credit(coins + mark)
                };
                ChainStep { key: key((first + n * stride) % WALLETS), action }
            })
            .collect();
        let list = roll(2);
        let others = [(Action::Push, list, roll(4) > 0), (Action::Set, 1 - list, roll(8) == 0)];
        for (action, list, _) in others.into_iter().filter(|&(.., is_there)| is_there) {
            let later = (steps.len() as u32 - conditions + 1).into();
            steps.insert(
                (conditions + roll(later)) as usize,
                ChainStep { key: key(WALLETS + list), action },
            );
        }
        steps
    }

    fn chain_key(&self, group: u32, place: u32) -> Key {
        let index = CHAIN_KEY + group * KEYS_PER_GROUP + place;
        Key {
            shard: ShardId((self.hash(6, ShardId(0), index) % self.shards() as u64) as u16),
            index,
        }
    }

    /// Those of the first `chains`.
    pub(super) fn chain_keys(&self, chains: u32) -> impl Iterator<Item = Key> {
        let groups = 0..chains.div_ceil(CHAINS_PER_GROUP);
        groups.flat_map(move |group| {
            (0..KEYS_PER_GROUP).map(move |place| self.chain_key(group, place))
        })
    }

    pub(super) fn chain_command(&self, chain: OpId) -> Words {
        let mut head = vec![Words::CHAIN.to_owned()];
        if let Some((home, number, seconds)) = self.name(chain) {
            let key = self.key_name(home, format_args!("order:{number}"));
            head.extend(["ONCE".into(), key, seconds.to_string()]);
        }
        let chain = self.original(chain);
        let words = |ChainStep { key, action }| match action {
            Action::Debit(amount) => vec![self.words("DEBIT", key, &[&amount.to_string()])],
            Action::Credit(amount) => vec![self.words("INCRBY", key, &[&amount.to_string()])],
            Action::Push => vec![self.words("RPUSH", key, &[&chain.value().to_string()])],
            _ => vec![self.words("RPUSH", key, &["0"]), self.words("SADD", key, &["0"])],
        };
        let commands = self.steps(chain).into_iter().flat_map(words);
        let commands = commands.flat_map(|it| [vec![";".into()], it.0]);
        Words(head.into_iter().chain(commands.flatten()).collect())
    }

    /// A history holds only a digest of a chain's replies, since most operations have one small reply.
    pub(super) fn chain_value(&self, reply: &Reply) -> Value {
        let Reply::Array(replies) = reply else {
            return Some(reply.into())
                .filter(|it| matches!(it, Value::Insufficient | Value::Conflict))
                .unwrap_or(Value::Garbled);
        };
        let values: Vec<_> = replies.iter().map(Value::from).collect();
        let digest = xxh3_64(&postcard::to_stdvec(&values).expect("a vector takes any write"));
        self.chain_replies
            .lock()
            .expect("no thread panics while it holds this")
            .insert(digest, values);
        Value::Replies(digest)
    }

    pub fn replies(&self, digest: u64) -> Vec<Value> {
        self.chain_replies.lock().expect("no thread panics while it holds this")[&digest].clone()
    }
}
