//! Exact accounts of the keys that many sessions write, in a few words.
//!
//! Each player has a random odd *mark*. An operation that moves `n` gold adds `n` marks to a sum,
//! and the audit subtracts what it finds that each player gained. The sum wraps to zero only if
//! every single balance is right, short of a fluke of about one in 2^60. Queues and
//! stalls are kept likewise.
//! Sums from many threads and machines simply add.

use serde::{Deserialize, Serialize};

use crate::world::{Stream, World};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    debited: i64,
    credited: i64,
    /// What the audit found, less what was loaded.
    gained: i64,
    gold_marks: u64,
    queue_marks: u64,
    goods_marks: u64,
}

impl Ledger {
    #[inline]
    pub(crate) fn debit(&mut self, world: &World, player: u32, amount: i64) {
        self.debited += amount;
        self.move_gold(world, player, -amount);
    }

    #[inline]
    pub(crate) fn credit(&mut self, world: &World, player: u32, amount: i64) {
        self.credited += amount;
        self.move_gold(world, player, amount);
    }

    pub(crate) fn find_gold(&mut self, world: &World, player: u32, balance: i64) {
        let gain = balance.wrapping_sub(world.starting_gold(player));
        self.gained = self.gained.wrapping_add(gain);
        self.move_gold(world, player, gain.wrapping_neg());
    }

    #[inline]
    fn move_gold(&mut self, world: &World, player: u32, amount: i64) {
        let mark = world.draw(Stream::GoldMark, player.into()) | 1;
        self.gold_marks = self.gold_marks.wrapping_add(mark.wrapping_mul(amount as u64));
    }

    pub(crate) fn move_goods(&mut self, world: &World, (player, goods): (u32, usize), count: i64) {
        let mark = world.draw(Stream::GoodsMark, (goods as u64) << 32 | u64::from(player)) | 1;
        self.goods_marks = self.goods_marks.wrapping_add(mark.wrapping_mul(count as u64));
    }

    /// Added when `player` joins `queue`, and subtracted when they are popped or found in it.
    #[inline]
    pub(crate) fn queue_mark(world: &World, queue: u32, player: u32) -> u64 {
        world.draw(Stream::QueueMark, u64::from(queue) << 32 | u64::from(player)) | 1
    }

    #[inline]
    pub(crate) fn move_queues(&mut self, marks: u64) {
        self.queue_marks = self.queue_marks.wrapping_add(marks);
    }

    pub(crate) fn merge(&mut self, other: &Ledger) {
        self.debited += other.debited;
        self.credited += other.credited;
        self.gained = self.gained.wrapping_add(other.gained);
        self.gold_marks = self.gold_marks.wrapping_add(other.gold_marks);
        self.goods_marks = self.goods_marks.wrapping_add(other.goods_marks);
        self.move_queues(other.queue_marks);
    }

    /// What is wrong, once every part has been audited and merged. Only if the cluster refused
    /// operations may a trade have stopped half way.
    pub(crate) fn imbalances(&self, had_errors: bool) -> Vec<String> {
        let expected = if had_errors { self.credited - self.debited } else { 0 };
        let mut found = Vec::new();
        if self.gained != expected {
            let surplus = self.gained.wrapping_sub(expected);
            found.push(format!("audit: gold is not conserved; the total is off by {surplus}"));
        } else if self.gold_marks != 0 {
            found.push("audit: the gold adds up, but some is with the wrong players".into());
        }
        if self.goods_marks != 0 {
            found.push("audit: the stalls do not hold what was bought and not sold".into());
        }
        if self.queue_marks != 0 {
            found.push("audit: the queues do not hold those who joined and were not popped".into());
        }
        found
    }
}
