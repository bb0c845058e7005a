//! The operations that actions are made of, and their commands.

use itoa::Buffer;
use tidemark_command::chain::{self, Name};
use tidemark_command::{Database, encode_command};
use tidemark_dpr::{ShardId, Time};

use crate::keys::Kind;
use crate::model::{Answered, Balance, Latest};
use crate::random::{Rng, below};
use crate::state::Write;
use crate::text::{PADDING_BYTES, Piece, Writer};
use crate::workload::Action;
use crate::world::{GOODS, World};

pub const TOP: usize = 10;
pub const MATCH: usize = 10;
const MAX_TRADE: u32 = 20;
const ORDER_SECONDS: &[u8] = b"60";
/// A sale is the longest.
const MAX_BYTES_BESIDE_STATE: usize = 320;

/// Each `serial` and `since` is filled in by the model, just before the operation is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Debit {
        amount: u8,
        other: u32,
        since: Balance,
    },
    /// A repeat is of a credit that was lost in a rollback.
    Credit {
        amount: u8,
        other: u32,
        since: Balance,
        is_repeat: bool,
    },
    /// A chain, by which the player buys from `other`. The price decides the goods.
    Sale {
        amount: u8,
        other: u32,
        since: Balance,
    },
    /// A `CHAIN ONCE` with a new name, by which the player pays `other`.
    Order {
        amount: u8,
        other: u32,
        since: Balance,
    },
    Score {
        amount: u8,
    },
    ReadState,
    WriteState {
        serial: u32,
    },
    Peek {
        other: u32,
        since: Latest,
    },
    Poke {
        other: u32,
        serial: u32,
    },
    Inventory,
    Loot {
        item: u32,
        is_purchase: bool,
    },
    Rank,
    Top,
    Enqueue {
        queue: u32,
        then_match: bool,
    },
    Match {
        queue: u32,
        since: Answered,
    },
}

impl Operation {
    pub fn writes_state(self) -> bool {
        matches!(self, Operation::WriteState { .. } | Operation::Poke { .. })
    }

    /// Whether its answer is held to what other sessions were answered in the same world-line.
    pub fn sees_others(self) -> bool {
        use Operation::*;
        matches!(
            self,
            Debit { .. }
                | Credit { .. }
                | Sale { .. }
                | Order { .. }
                | Peek { .. }
                | Top
                | Match { .. }
        )
    }

    /// The first operation of an action that falls due for `me`.
    #[inline(always)]
    pub fn first(action: Action, me: u32, due: Time, world: &World, rng: &mut Rng) -> Operation {
        let (realm, bits) = (world.players.realm_of(me), rng.bits());
        let other = || world.players.pick(realm, bits, world.fashion_at(due));
        match action {
            Action::Trade => {
                let amount = 1 + rng.below(MAX_TRADE) as u8;
                Operation::Debit { amount, other: other(), since: Balance::default() }
            }
            Action::Sale => {
                let amount = 1 + rng.below(MAX_TRADE) as u8;
                Operation::Sale { amount, other: other(), since: Balance::default() }
            }
            Action::Order => {
                let amount = 1 + rng.below(MAX_TRADE) as u8;
                Operation::Order { amount, other: other(), since: Balance::default() }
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

/// Turns operations into commands in the store's encoding, in a buffer that it reuses.
pub struct Encoder<'a> {
    world: &'a World,
    debit: Piece,
    buffer: Box<[u8]>,
    order: Vec<u8>,
    /// It starts at random, since an earlier run with the same seed may have left its names.
    order_number: u64,
}

/// What a command begins with: how many words it has, and the first of them.
const fn head(words: u8, name: &str) -> Piece {
    let mut text = [0; PADDING_BYTES];
    (text[0], text[1]) = (words, name.len() as u8);
    text.split_at_mut(2).1.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
    Piece::new(text.split_at(2 + name.len()).0)
}

impl<'a> Encoder<'a> {
    /// Redis has no `DEBIT`, and gets `DECRBY`.
    pub fn new(world: &'a World, has_debit: bool) -> Encoder<'a> {
        let debit = head(3, if has_debit { "DEBIT" } else { "DECRBY" });
        let buffer = vec![0; MAX_BYTES_BESIDE_STATE + world.workload.world.state_bytes[1]].into();
        Encoder { world, debit, buffer, order: Vec::new(), order_number: rand::random() }
    }

    /// `board` gives the one that `me` belongs to.
    #[inline(always)]
    pub fn encode(
        &mut self,
        operation: Operation,
        me: u32,
        board: impl FnOnce() -> u32,
    ) -> (ShardId, &[u8]) {
        use Operation::*;
        if let Sale { amount, other, .. } = operation {
            return self.encode_sale(me, other, amount, board());
        } else if let Order { amount, other, .. } = operation {
            return self.encode_order(me, other, amount);
        }
        let (world, mut out) = (self.world, Writer::new(&mut self.buffer));
        let ttl_s = world.workload.world.state_ttl_s;
        let (head, kind, number) = match operation {
            Debit { .. } => (self.debit, Kind::Gold, me),
            Credit { other, .. } => (const { head(3, "INCRBY") }, Kind::Gold, other),
            Sale { .. } | Order { .. } => unreachable!("it was encoded above"),
            Score { .. } => (const { head(4, "ZINCRBY") }, Kind::Board, board()),
            ReadState => (const { head(2, "GET") }, Kind::State, me),
            WriteState { .. } if ttl_s > 0 => (const { head(5, "SET") }, Kind::State, me),
            WriteState { .. } => (const { head(3, "SET") }, Kind::State, me),
            Peek { other, .. } => (const { head(2, "GET") }, Kind::State, other),
            Poke { other, .. } => (const { head(3, "SET") }, Kind::State, other),
            Inventory => (const { head(2, "HGETALL") }, Kind::Inventory, me),
            Loot { .. } => (const { head(4, "HINCRBY") }, Kind::Inventory, me),
            Rank => (const { head(3, "ZREVRANK") }, Kind::Board, board()),
            Top => (const { head(5, "ZREVRANGE") }, Kind::Board, board()),
            Enqueue { queue, .. } => (const { head(4, "ZADD") }, Kind::Queue, queue),
            Match { queue, .. } => (const { head(3, "ZPOPMIN") }, Kind::Queue, queue),
        };
        out.put(head);
        let shard = out.put_counted(|out| world.write_key(kind, number, out));
        match operation {
            Debit { amount, .. } | Credit { amount, .. } => put_number(&mut out, amount.into()),
            Score { amount } => {
                put_number(&mut out, amount.into());
                put_number(&mut out, me);
            }
            ReadState | Peek { .. } | Inventory | Sale { .. } | Order { .. } => {}
            WriteState { serial } => {
                world.states.put(me, Write::own(me, serial), &mut out);
                if ttl_s > 0 {
                    put_word(&mut out, const { Piece::new(b"EX") });
                    put_number(&mut out, ttl_s);
                }
            }
            Poke { other, serial } => {
                world.states.put(other, Write { author: me, serial, is_poke: true }, &mut out);
            }
            Loot { item, .. } => {
                put_number(&mut out, item);
                put_number(&mut out, 1);
            }
            Rank => put_number(&mut out, me),
            Top => {
                put_number(&mut out, 0);
                put_number(&mut out, TOP as u32 - 1);
                put_word(&mut out, const { Piece::new(b"WITHSCORES") });
            }
            Enqueue { .. } => {
                put_number(&mut out, world.rating(me) as u32);
                put_number(&mut out, me);
            }
            Match { .. } => put_number(&mut out, MATCH as u32),
        }
        (shard, out.finish())
    }

    #[inline(never)]
    fn encode_sale(&mut self, me: u32, seller: u32, price: u8, board: u32) -> (ShardId, &[u8]) {
        let (world, mut out) = (self.world, Writer::new(&mut self.buffer));
        let (goods, price) = (Piece::new(GOODS[goods_at(price)].as_bytes()), price.into());
        let (price, one) = (Piece::decimal(price), Piece::decimal(1));
        out.put(const { Piece::new(&chain::PREFIX) });
        let mut step = |head, kind, number, words: &[Piece]| {
            out.put(head);
            let shard = out.put_counted(|out| world.write_key(kind, number, out));
            words.iter().for_each(|&word| put_word(&mut out, word));
            shard
        };
        let home = step(const { head(3, "DEBIT") }, Kind::Gold, me, &[price]);
        step(const { head(4, "HDEBIT") }, Kind::Stall, seller, &[goods, one]);
        step(const { head(3, "INCRBY") }, Kind::Gold, seller, &[price]);
        step(const { head(4, "HINCRBY") }, Kind::Stall, me, &[goods, one]);
        step(const { head(4, "ZINCRBY") }, Kind::Board, board, &[price, Piece::decimal(me)]);
        (home, out.finish())
    }

    #[inline(never)]
    fn encode_order(&mut self, me: u32, payee: u32, amount: u8) -> (ShardId, &[u8]) {
        self.order_number = self.order_number.wrapping_add(1);
        let name = [b"bench:", text(&mut Buffer::new(), self.order_number)].concat();
        chain::PREFIX[..].clone_into(&mut self.order);
        Name::encode(&mut self.order, Database::SHARDED, &name, ORDER_SECONDS);
        for (verb, player) in [(&b"DEBIT"[..], me), (b"INCRBY", payee)] {
            let key = self.world.key(Kind::Gold, player);
            encode_command(&mut self.order, &[verb, key.bytes(), text(&mut Buffer::new(), amount)]);
        }
        (self.world.shard_of(&name), &self.order)
    }
}

/// Which of the [`GOODS`] has this price.
pub fn goods_at(price: u8) -> usize {
    usize::from(price) % GOODS.len()
}

#[inline(always)]
fn put_word(out: &mut Writer, word: Piece) {
    out.put_counted(|out| out.put(word));
}

#[inline(always)]
fn put_number(out: &mut Writer, number: u32) {
    put_word(out, Piece::decimal(number));
}

#[inline]
pub fn text(buffer: &mut Buffer, number: impl itoa::Integer) -> &[u8] {
    buffer.format(number).as_bytes()
}

#[cfg(test)]
mod tests {
    use tidemark_command::encode_command;

    use super::*;
    use crate::keys::Topology;
    use crate::workload::Workload;

    #[test]
    fn each_operation_is_the_command_that_the_readme_gives_on_its_keys_shard() {
        use Operation::*;
        let text =
            "sessions = 1\nplayers = 1\n[world]\nstate_ttl_s = 30\nstate_bytes = [100, 20000]";
        let world = World::new(Workload::parse(text).unwrap(), 5, Topology::even(128));
        let (me, other, since, queue) = (4_207, 123_456_789, Balance::default(), 0);
        let rating = format!("ZADD queue:{{0}} {} 4207", world.rating(me));
        let poke = Write { author: me, serial: 2, is_poke: true };
        let mut encoder = Encoder::new(&world, true);
        for (operation, words) in [
            (Debit { amount: 9, other, since }, "DEBIT gold:{4207} 9"),
            (Credit { amount: 20, other, since, is_repeat: false }, "INCRBY gold:{123456789} 20"),
            (Score { amount: 1 }, "ZINCRBY board:{70} 1 4207"),
            (ReadState, "GET state:{4207}"),
            (WriteState { serial: 3 }, "SET state:{4207} own EX 30"),
            (Peek { other, since: Latest::default() }, "GET state:{123456789}"),
            (Poke { other, serial: 2 }, "SET state:{123456789} poke"),
            (Inventory, "HGETALL inv:{4207}"),
            (Loot { item: 15, is_purchase: true }, "HINCRBY inv:{4207} 15 1"),
            (Rank, "ZREVRANK board:{70} 4207"),
            (Top, "ZREVRANGE board:{70} 0 9 WITHSCORES"),
            (Enqueue { queue, then_match: true }, &rating),
            (Match { queue, since: Answered::default() }, "ZPOPMIN queue:{0} 10"),
        ] {
            let [mut a, mut b, mut expected] = [const { Vec::new() }; 3];
            let own = world.states.value(me, Write::own(me, 3), &mut a);
            let poked = world.states.value(other, poke, &mut b);
            let bytes = words.split(' ').map(|word| match word {
                "own" => own,
                "poke" => poked,
                word => word.as_bytes(),
            });
            let words: Vec<_> = bytes.collect();
            encode_command(&mut expected, &words);
            let shard = Topology::even(128).shard_of(words[1]);
            assert_eq!(encoder.encode(operation, me, || 70), (shard, &expected[..]));
        }
    }
}
