//! Judges each answer, and enters it in the model.
//!
//! An answer that depends only on its own session is checked exactly. Any other is checked against
//! what has been sent by the time it arrives, and what had been answered before it was asked for.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use tidemark_command::reply::Item;
use tidemark_dpr::{Time, WorldLine};

use super::{
    Answered, Balance, Effect, Latest, Ledger, Model, Replies, Standing, add, milliseconds,
    queue_bit,
};
use crate::memory::prefetch;
use crate::operation::{MATCH, Operation, TOP};
use crate::random::nth;
use crate::state::{Origin, Write};
use crate::world::STARTING_GOLD;

/// How early or late an expiry may be. The server's clock is another one, and is read in batches.
const EXPIRY_SLACK_MS: u64 = 250;

pub struct Answer<'a> {
    pub bytes: &'a [u8],
    /// The operation ran between these two times.
    pub due: Time,
    pub now: Time,
    pub worldline: WorldLine,
}

pub struct Verdict {
    /// The rule that the answer broke, if any.
    pub broken: Option<&'static str>,
    pub effect: Option<Effect>,
    /// The action's next operation.
    pub next: Option<Operation>,
}

/// `None` is an answer of the wrong shape.
pub(super) type Holds = Option<bool>;

impl Model<'_> {
    #[inline(always)]
    pub fn check(&mut self, me: u32, operation: Operation, answer: &Answer) -> Verdict {
        let (player, reply) = (self.own(me), &mut Replies::new(answer.bytes));
        let (mut effect, mut next, worldline) = (None, None, answer.worldline);
        let holds = match operation {
            Operation::Debit { amount, other, since } => {
                let holds = self.debit(me, amount, (since, worldline), reply, &mut effect);
                let since = Balance::default();
                next = effect.map(|_| Operation::Credit { amount, other, since, is_repeat: false });
                holds
            }
            Operation::Credit { amount, other, since, .. } => {
                self.ledger.credit(self.world, other, amount.into());
                effect = Some(Effect::Credited { amount, other });
                next = Some(Operation::Score { amount });
                let before = reply.int().and_then(|balance| balance.checked_sub(amount.into()));
                let possible = self.possible_gold(other, amount.into(), (since, worldline));
                if let Some(payee) = self.roster.get(other) {
                    payee.credited.add(worldline, amount.into());
                }
                before.map(|before| possible.contains(&before))
            }
            Operation::Score { amount } => {
                add(&player.score, amount.into());
                effect = Some(Effect::Scored { amount });
                self.board(player.board).note_score(me, player.score(), worldline, answer.now);
                self.is_score(me, reply)
            }
            Operation::Sale { amount, other, since } => {
                self.sale(me, (other, amount), since, reply, answer)
            }
            Operation::Order { amount, other, since } => {
                self.order(me, (other, amount), since, reply, worldline)
            }
            Operation::ReadState => self.is_own_state(me, reply, answer),
            Operation::WriteState { serial } => {
                effect = Some(self.write_state(me, serial, answer));
                Some(reply.is_ok())
            }
            Operation::Peek { other, since } => self.is_others_state(other, since, reply, answer),
            Operation::Poke { .. } => Some(reply.is_ok()),
            Operation::Inventory => self.is_inventory(me, reply),
            Operation::Loot { item, .. } => {
                let count = self.count_mut(me, item);
                *count += 1;
                effect = Some(Effect::Looted { item });
                Some(reply.int() == Some(i64::from(*count)))
            }
            Operation::Rank => {
                let ranks =
                    self.board(player.board).possible_ranks(player.score(), self.roster.sees_all());
                reply.int().map(|rank| ranks.contains(&rank))
            }
            Operation::Top => self.is_top(me, reply, answer),
            Operation::Enqueue { queue, then_match } => {
                next = then_match.then_some(Operation::Match { queue, since: Answered::default() });
                self.enqueue(me, queue, worldline, reply, &mut effect)
            }
            Operation::Match { queue, since } => {
                let members = self.leave_queue(queue, reply);
                effect = members.map(|(_, mark)| Effect::Queued { mark });
                members.map(|(count, _)| {
                    let queue = &self.roster.queues[queue as usize];
                    let waiting = queue.finish_match(count, since.seen_in(worldline));
                    let fewest = if self.roster.sees_all() { waiting } else { 0 };
                    count == MATCH || (count < MATCH && count as i64 >= fewest)
                })
            }
        };
        let is_right = holds == Some(true) && reply.is_over();
        Verdict { broken: (!is_right).then(|| rule(operation)), effect, next }
    }

    /// What a player's balance can be, apart from `unpaid` of what has been promised to them.
    #[inline]
    pub(super) fn possible_gold(
        &self,
        number: u32,
        unpaid: i64,
        (since, worldline): (Balance, WorldLine),
    ) -> RangeInclusive<i64> {
        let all_gold = STARTING_GOLD * i64::from(self.world.players.total);
        let lowest = if self.has_debit { 0 } else { -all_gold };
        let Some(player) = self.roster.get(number) else { return lowest..=all_gold };
        let start = self.world.starting_gold(number);
        let most = match self.roster.sees_all() {
            true => {
                start + player.promised.load(Acquire) - unpaid - since.debited.seen_in(worldline)
            }
            // Other machines make promises too.
            false => all_gold,
        };
        lowest.max(start + since.credited.seen_in(worldline) - player.spent())..=most
    }

    /// A balance that is too high but within bounds is caught later, because it raises the floor.
    #[inline]
    pub(super) fn debit(
        &mut self,
        me: u32,
        n: u8,
        since @ (Balance { credited, .. }, worldline): (Balance, WorldLine),
        reply: &mut Replies,
        effect: &mut Option<Effect>,
    ) -> Holds {
        let (player, amount) = (self.own(me), i64::from(n));
        let floor_before = player.gold_floor.load(Relaxed);
        let earned = self.world.starting_gold(me) + credited.seen_in(worldline);
        let least = (i64::from(floor_before) - amount).max(earned - player.spent());
        let balance = match reply.item()? {
            Item::Int(balance) => balance,
            Item::Error(error) if error.starts_with("INSUFFICIENT") => {
                add(&player.spent, -i32::from(n));
                return Some(least < 0);
            }
            _ => return None,
        };
        let holds = balance >= least && self.possible_gold(me, amount, since).contains(&balance);
        let floor = if holds { balance } else { i64::from(floor_before) - amount };
        player.gold_floor.store(floor.min(i32::MAX.into()) as i32, Relaxed);
        player.debited.add(worldline, n.into());
        self.ledger.debit(self.world, me, amount);
        *effect = Some(Effect::Debited { amount: n, floor_before });
        Some(holds)
    }

    /// For the audit: whether this can be the final balance. The ledger decides if it is.
    pub fn find_gold(&mut self, me: u32, reply: &mut Replies) -> Holds {
        let balance = reply.decimal()?;
        self.ledger.find_gold(self.world, me, balance);
        let floor = self.own(me).gold_floor.load(Relaxed).into();
        Some(balance >= floor && self.possible_gold(me, 0, Default::default()).contains(&balance))
    }

    #[inline]
    pub fn is_score(&self, me: u32, reply: &mut Replies) -> Holds {
        Some(reply.score()? == self.own(me).score())
    }

    /// For the audit: whether a board should list this. Other processes check their own scores.
    pub fn is_on_board(&self, board: u32, Standing { score, player, .. }: Standing) -> bool {
        match self.roster.get(player) {
            Some(known) => (known.board, known.score()) == (board, score),
            None => player < self.world.players.total && self.world.board_of(player) == board,
        }
    }

    #[inline]
    fn write_state(&self, me: u32, serial: u32, answer: &Answer) -> Effect {
        let player = self.own(me);
        let (before, answered_before_ms) =
            (player.latest(), player.state_answered_ms.load(Relaxed));
        let latest =
            Latest { serial, worldline: answer.worldline, due_ms: milliseconds(answer.due) };
        player.set_latest(latest, milliseconds(answer.now));
        Effect::Wrote { before, answered_before_ms }
    }

    #[inline]
    fn ttl_ms(&self) -> Option<u64> {
        Some(u64::from(self.world.workload.world.state_ttl_s) * 1_000).filter(|&ttl_ms| ttl_ms > 0)
    }

    /// Whether a write that was not sent before `due_ms` can have expired by `now`.
    fn may_have_expired(&self, due_ms: u32, now: Time) -> bool {
        let age_ms = u64::from(milliseconds(now).saturating_sub(due_ms));
        self.ttl_ms().is_some_and(|ttl_ms| age_ms + EXPIRY_SLACK_MS >= ttl_ms)
    }

    #[inline]
    pub fn is_own_state(&self, me: u32, reply: &mut Replies, answer: &Answer) -> Holds {
        let player = self.own(me);
        let Latest { serial, due_ms, .. } = player.latest();
        let states = &self.world.states;
        Some(match reply.item()? {
            Item::Nil => serial > 0 && self.may_have_expired(due_ms, answer.now),
            Item::Bulk(value) if states.is(value, me, Write::own(me, serial)) => {
                let answered_ms = player.state_answered_ms.load(Relaxed);
                let age_ms = u64::from(milliseconds(answer.due).saturating_sub(answered_ms));
                let is_late = self.ttl_ms().is_some_and(|ttl_ms| age_ms > ttl_ms + EXPIRY_SLACK_MS);
                serial == 0 || !is_late || (self.has_pokes && value.len() < size_of::<u64>())
            }
            Item::Bulk(value) => match states.origin(value, me) {
                Origin::Written(write) => write.is_poke && self.was_sent(write, me),
                Origin::Unnamed => self.has_pokes,
                Origin::Garbage => false,
            },
            _ => false,
        })
    }

    /// `since` had been answered before the read was sent, so only a rollback can bring back less.
    #[inline]
    fn is_others_state(
        &self,
        other: u32,
        since: Latest,
        reply: &mut Replies,
        at: &Answer,
    ) -> Holds {
        let since = if since.worldline == at.worldline { since } else { Latest::default() };
        Some(match reply.item()? {
            Item::Nil => {
                self.was_sent(Write::own(other, 1), other)
                    && self.may_have_expired(since.due_ms, at.now)
            }
            Item::Bulk(value) => match self.world.states.origin(value, other) {
                Origin::Written(write) => {
                    self.was_sent(write, other) && (write.is_poke || write.serial >= since.serial)
                }
                Origin::Unnamed => true,
                Origin::Garbage => false,
            },
            _ => false,
        })
    }

    /// Whether `write` to `target`'s state can have been sent by now.
    #[inline]
    fn was_sent(&self, write: Write, target: u32) -> bool {
        let is_allowed = match write.is_poke {
            true => {
                self.has_pokes
                    && self.is_in_realm(write.author, self.world.players.realm_of(target))
            }
            false => write.author == target,
        };
        let author = self.roster.get(write.author);
        is_allowed && author.is_none_or(|author| write.serial <= author.serial.load(Acquire))
    }

    #[inline]
    fn is_in_realm(&self, player: u32, realm: u32) -> bool {
        self.world.players.of_realm(realm).contains(&player)
    }

    /// Every item once, in any order, with exactly its count.
    #[inline]
    pub fn is_inventory(&self, me: u32, reply: &mut Replies) -> Holds {
        let counts = self.inventory(me);
        let mut holds = reply.pairs()? == counts.len();
        // Each item adds its own random number and takes away its place's, so a repeat shows.
        let mut repeats = 0u64;
        for place in 0..counts.len() as u64 {
            let item = usize::try_from(reply.decimal()?).ok()?;
            holds &= reply.decimal()? == i64::from(*counts.get(item)?);
            if item as u64 != place {
                repeats = repeats.wrapping_add(nth(1, item as u64)).wrapping_sub(nth(1, place));
            }
        }
        Some(holds && repeats == 0)
    }

    fn is_top(&self, me: u32, reply: &mut Replies, answer: &Answer) -> Holds {
        let (world, player) = (self.world, self.own(me));
        let (board, count) = (self.board(player.board), reply.pairs()?);
        let (mine, mut holds) =
            (Standing::new(player.score(), me), count == TOP.min(board.size() as usize));
        let top = &mut [mine; TOP][..count.min(TOP)];
        for shown in top.iter_mut() {
            *shown = reply.standing()?;
            self.roster.get(shown.player).map(prefetch);
        }
        for (rank, &shown @ Standing { score, player: member, .. }) in top.iter().enumerate() {
            let start = world.starting_score(member);
            holds &= top[..rank].iter().all(|above| shown < *above && above.player != member)
                && member < world.players.total
                && world.board_of(member) == player.board
                && score >= start
                && self.roster.get(member).is_none_or(|member| score <= start + member.spent())
                && (member != me || shown == mine)
                && board.possible_ranks(score, self.roster.sees_all()).contains(&(rank as i64));
        }
        holds &= top.contains(&mine) || *top.last()? > mine;
        Some(holds && board.has_every_leader(top, answer.worldline, answer.due))
    }

    /// Whether the player was already there is for the ledger to judge.
    #[inline]
    fn enqueue(
        &mut self,
        me: u32,
        queue: u32,
        worldline: WorldLine,
        reply: &mut Replies,
        effect: &mut Option<Effect>,
    ) -> Holds {
        let added = reply.int()?;
        if added == 1 {
            self.roster.queues[queue as usize].joined.add(worldline, 1);
            let mark = Ledger::queue_mark(self.world, queue, me);
            self.ledger.move_queues(mark);
            *effect = Some(Effect::Queued { mark });
        }
        Some(added == 0 || added == 1)
    }

    /// Strikes off the members that were popped, or found by the audit. They must be in order, and
    /// have asked to join with those ratings. Gives their number, and the change to the ledger.
    pub fn leave_queue(&mut self, queue: u32, reply: &mut Replies) -> Option<(usize, u64)> {
        let (count, realm) = (reply.pairs()?, self.world.queues.realm_of(queue));
        let (mut marks, mut last, mut ahead) = (0u64, None, reply.clone());
        for member in std::iter::from_fn(|| ahead.standing()).take(count.min(MATCH)) {
            self.roster.get(member.player).map(prefetch);
        }
        for _ in 0..count {
            let order @ Standing { score: rating, player: member, .. } = reply.standing()?;
            let asked = self.roster.get(member).map(|member| member.queues.load(Acquire));
            let holds = last.replace(order).is_none_or(|last| last < order)
                && self.is_in_realm(member, realm)
                && rating == self.world.rating(member)
                && asked.is_none_or(|queues| queues & queue_bit(queue) != 0);
            marks =
                holds.then(|| marks.wrapping_sub(Ledger::queue_mark(self.world, queue, member)))?;
        }
        self.ledger.move_queues(marks);
        Some((count, marks))
    }
}

fn rule(operation: Operation) -> &'static str {
    match operation {
        Operation::Debit { .. } => "a debit must agree with the last one and with the credits",
        Operation::Credit { .. } => {
            "a balance must have every trade answered, and none not yet sent"
        }
        Operation::Sale { .. } => "a sale must have five possible replies, or a reason to fail",
        Operation::Order { .. } => "an order must have two possible balances, or a reason to fail",
        Operation::Score { .. } => "a score must be the sum of the player's trades",
        Operation::ReadState => "a state must be the player's last write, a poke, or duly expired",
        Operation::WriteState { .. } | Operation::Poke { .. } => "a SET must answer OK",
        Operation::Peek { .. } => "a state must be a write that was sent and not yet overwritten",
        Operation::Inventory | Operation::Loot { .. } => "an inventory must equal what was looted",
        Operation::Rank => "a rank must fit the scores that the board's members can have",
        Operation::Top => "a top ten must have every known leader, in order, with possible scores",
        Operation::Enqueue { .. } => "a ZADD of one member must answer 0 or 1",
        Operation::Match { .. } => {
            "a match must be ten who joined, or all who wait, lowest rating first"
        }
    }
}
