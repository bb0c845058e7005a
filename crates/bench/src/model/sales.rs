//! A sale: one chain that moves gold one way and goods the other, and adds to the buyer's score.
//! An order is a chain that moves only the gold.
//!
//! Its answer is committed, so it has no effect to undo. Stalls are written by everyone, and the
//! ledger accounts for them.

use std::sync::atomic::Ordering::{Relaxed, Release};

use tidemark_command::reply::Item;
use tidemark_dpr::WorldLine;

use super::check::Holds;
use super::{Answer, Balance, Model, Replies, add};
use crate::operation::goods_at;
use crate::world::GOODS;

impl Model<'_> {
    #[inline(never)]
    pub(super) fn announce_sale(&self, me: u32, seller: u32, price: u8) -> Balance {
        let (buyer, score) = (self.own(me), self.own(me).score());
        self.board(buyer.board).announce_rise(score, score + i64::from(price));
        self.announce_payment(me, seller, price)
    }

    #[inline(never)]
    pub(super) fn announce_payment(&self, me: u32, seller: u32, price: u8) -> Balance {
        let buyer = self.own(me);
        // A debit that is paid back stays in this, since others may have seen it.
        add(&buyer.spent, price.into());
        self.roster.get(seller).map(|seller| seller.promised.fetch_add(price.into(), Release));
        buyer.balance()
    }

    /// Takes note of a chain's credit, and says whether it could have left this balance.
    fn payment(&mut self, (seller, price): (u32, u8), earned: i64, worldline: WorldLine) -> bool {
        let amount = i64::from(price);
        let possible = self.possible_gold(seller, amount, (Balance::default(), worldline));
        self.roster.get(seller).inspect(|seller| seller.credited.add(worldline, price.into()));
        self.ledger.credit(self.world, seller, amount);
        earned.checked_sub(amount).is_some_and(|before| possible.contains(&before))
    }

    #[inline(never)]
    pub(super) fn order(
        &mut self,
        me: u32,
        (payee, amount): (u32, u8),
        since: Balance,
        reply: &mut Replies,
        worldline: WorldLine,
    ) -> Holds {
        match reply.item()? {
            Item::Array(2) => {}
            Item::Error(error) if error.starts_with("INSUFFICIENT") => {
                return Some(i64::from(self.own(me).gold_floor.load(Relaxed)) < amount.into());
            }
            _ => return None,
        }
        let is_debit_right = self.debit(me, amount, (since, worldline), reply, &mut None)?;
        Some(self.payment((payee, amount), reply.int()?, worldline) && is_debit_right)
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
        let is_credit_right = self.payment((seller, price), earned, worldline);
        self.ledger.move_goods(self.world, (seller, goods_at(price)), -1);
        self.ledger.move_goods(self.world, (me, goods_at(price)), 1);
        add(&buyer.score, price.into());
        self.board(buyer.board).note_score(me, buyer.score(), worldline, now);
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
