//! A sale: one chain that moves gold one way and goods the other, and adds to the buyer's score.
//!
//! Its answer is committed, so it has no effect to undo. Stalls are written by everyone, and the
//! ledger accounts for them.

use std::sync::atomic::Ordering::{Relaxed, Release};

use tidemark_command::reply::Item;

use super::check::Holds;
use super::{Answer, Balance, Model, Replies, add};
use crate::operation::goods_at;
use crate::world::GOODS;

impl Model<'_> {
    #[inline(never)]
    pub(super) fn announce_sale(&self, me: u32, seller: u32, price: u8) -> Balance {
        let (buyer, score) = (self.own(me), self.own(me).score());
        // A debit that is paid back stays in this, since others may have seen it.
        add(&buyer.spent, price.into());
        self.roster.get(seller).map(|seller| seller.promised.fetch_add(price.into(), Release));
        self.board(buyer.board).announce_rise(score, score + i64::from(price));
        buyer.balance()
    }

    #[inline(never)]
    pub(super) fn sale(
        &mut self,
        me: u32,
        (seller, price): (u32, u8),
        since: Balance,
        reply: &mut Replies,
        &Answer { worldline, now, .. }: &Answer,
    ) -> Holds {
        let (buyer, amount) = (self.own(me), i64::from(price));
        match reply.item()? {
            Item::Array(5) => {}
            Item::Error(error) if error.starts_with("INSUFFICIENT") => {
                let may_be_short = i64::from(buyer.gold_floor.load(Relaxed)) < amount;
                return Some(may_be_short || self.world.starting_stock(seller) == 0);
            }
            _ => return None,
        }
        let is_debit_right = self.debit(me, price, (since, worldline), reply, &mut None)?;
        let (left, earned, bought) = (reply.int()?, reply.int()?, reply.int()?);
        let possible = self.possible_gold(seller, amount, (Balance::default(), worldline));
        self.roster.get(seller).inspect(|seller| seller.credited.add(worldline, price.into()));
        self.ledger.credit(self.world, seller, amount);
        self.ledger.move_goods(self.world, (seller, goods_at(price)), -1);
        self.ledger.move_goods(self.world, (me, goods_at(price)), 1);
        add(&buyer.score, price.into());
        self.board(buyer.board).note_score(me, buyer.score(), worldline, now);
        let is_credit_right = possible.contains(&earned.checked_sub(amount)?);
        Some(
            self.is_score(me, reply)?
                && is_debit_right
                && is_credit_right
                && left >= 0
                && bought > 0,
        )
    }

    /// For the audit, from the counts of the [`GOODS`] in order. The ledger decides if they are right.
    pub fn find_stall(&mut self, me: u32, reply: &mut Replies) -> Holds {
        let mut holds = reply.item()? == Item::Array(GOODS.len());
        for goods in 0..GOODS.len() {
            let count = reply.decimal()?;
            self.ledger.move_goods(self.world, (me, goods), self.world.starting_stock(me) - count);
            holds &= count >= 0;
        }
        Some(holds)
    }
}
