//! The operations that actions are made of, and their commands.

use itoa::Buffer;
use tidemark_command::encode_command;
use tidemark_dpr::{ShardId, Time};

use crate::keys::Kind;
use crate::model::{Answered, Balance, Latest};
use crate::random::{Rng, below};
use crate::state::Write;
use crate::workload::Action;
use crate::world::World;

pub const TOP: usize = 10;
pub const MATCH: usize = 10;
const MAX_TRADE: u32 = 20;

/// Each `serial` and `since` is filled in by the model, just before the operation is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Debit { amount: u8, other: u32, since: Balance },
    Credit { amount: u8, other: u32, since: Balance },
    Score { amount: u8 },
    ReadState,
    WriteState { serial: u32 },
    Peek { other: u32, since: Latest },
    Poke { other: u32, serial: u32 },
    Inventory,
    Loot { item: u32, is_purchase: bool },
    Rank,
    Top,
    Enqueue { queue: u32, then_match: bool },
    Match { queue: u32, since: Answered },
}

impl Operation {
    /// Whether its answer is held to what other sessions were answered in the same world-line.
    pub fn sees_others(self) -> bool {
        use Operation::*;
        matches!(self, Debit { .. } | Credit { .. } | Peek { .. } | Top | Match { .. })
    }

    /// The first operation of an action that falls due for `me`.
    #[inline]
    pub fn first(action: Action, me: u32, due: Time, world: &World, rng: &mut Rng) -> Operation {
        let (realm, bits) = (world.players.realm_of(me), rng.bits());
        let other = || world.players.pick(realm, bits, world.fashion_at(due));
        match action {
            Action::Trade => {
                let amount = 1 + rng.below(MAX_TRADE) as u8;
                Operation::Debit { amount, other: other(), since: Balance::default() }
            }
            Action::ReadState => Operation::ReadState,
            Action::WriteState => Operation::WriteState { serial: 0 },
            Action::Peek => Operation::Peek { other: other(), since: Latest::default() },
            Action::Poke => Operation::Poke { other: other(), serial: 0 },
            Action::Inventory => Operation::Inventory,
            Action::Loot | Action::Purchase => Operation::Loot {
                item: below(bits, world.workload.world.items),
                is_purchase: action == Action::Purchase,
            },
            Action::Rank => Operation::Rank,
            Action::Top => Operation::Top,
            Action::Matchmake => Operation::Enqueue {
                queue: world.queues.pick(realm, bits, world.fashion_at(due)),
                then_match: rng.below(10) == 0,
            },
        }
    }
}

/// Turns operations into commands, in buffers that it reuses.
pub struct Encoder<'a> {
    world: &'a World,
    debit: &'static [u8],
    command: Vec<u8>,
    value: Vec<u8>,
}

impl<'a> Encoder<'a> {
    /// Redis has no `DEBIT`, and gets `DECRBY`.
    pub fn new(world: &'a World, has_debit: bool) -> Encoder<'a> {
        let debit: &[u8] = if has_debit { b"DEBIT" } else { b"DECRBY" };
        Encoder { world, debit, command: Vec::new(), value: Vec::new() }
    }

    /// `board` is the one that `me` belongs to.
    #[inline]
    pub fn encode(&mut self, operation: Operation, me: u32, board: u32) -> (ShardId, &[u8]) {
        use Operation::*;
        let world = self.world;
        let (kind, number) = match operation {
            Debit { .. } => (Kind::Gold, me),
            Credit { other, .. } => (Kind::Gold, other),
            ReadState | WriteState { .. } => (Kind::State, me),
            Peek { other, .. } | Poke { other, .. } => (Kind::State, other),
            Inventory | Loot { .. } => (Kind::Inventory, me),
            Score { .. } | Rank | Top => (Kind::Board, board),
            Enqueue { queue, .. } | Match { queue, .. } => (Kind::Queue, queue),
        };
        let placed = world.key(kind, number);
        let (key, mut a, mut b) = (placed.bytes(), Buffer::new(), Buffer::new());
        self.command.clear();
        let mut put = |args: &[&[u8]]| encode_command(&mut self.command, args);
        match operation {
            Debit { amount, .. } => put(&[self.debit, key, text(&mut a, amount)]),
            Credit { amount, .. } => put(&[b"INCRBY", key, text(&mut a, amount)]),
            Score { amount } => put(&[b"ZINCRBY", key, text(&mut a, amount), text(&mut b, me)]),
            ReadState | Peek { .. } => put(&[b"GET", key]),
            WriteState { serial } => {
                let value = world.states.value(me, Write::own(me, serial), &mut self.value);
                match world.workload.world.state_ttl_s {
                    0 => put(&[b"SET", key, value]),
                    ttl_s => put(&[b"SET", key, value, b"EX", text(&mut a, ttl_s)]),
                }
            }
            Poke { other, serial } => {
                let write = Write { author: me, serial, is_poke: true };
                put(&[b"SET", key, world.states.value(other, write, &mut self.value)]);
            }
            Inventory => put(&[b"HGETALL", key]),
            Loot { item, .. } => put(&[b"HINCRBY", key, text(&mut a, item), b"1"]),
            Rank => put(&[b"ZREVRANK", key, text(&mut a, me)]),
            Top => put(&[b"ZREVRANGE", key, b"0", text(&mut a, TOP - 1), b"WITHSCORES"]),
            Enqueue { .. } => {
                put(&[b"ZADD", key, text(&mut a, world.rating(me)), text(&mut b, me)])
            }
            Match { .. } => put(&[b"ZPOPMIN", key, text(&mut a, MATCH)]),
        }
        (placed.shard, &self.command)
    }
}

#[inline]
pub fn text(buffer: &mut Buffer, number: impl itoa::Integer) -> &[u8] {
    buffer.format(number).as_bytes()
}
