//! What the generator knows that the cluster must hold.
//!
//! Each [`Player`] is played by one thread, which keeps that player's exact state. Before an
//! operation is sent, its thread publishes the most that it could change, so that other threads can
//! bound what they see. What no bound can pin down is entered in a [`Ledger`], which the audit must
//! balance. Every change is an [`Effect`] that can be undone, so the model stays exact through a
//! rollback.

mod bounds;
mod check;
mod ledger;
mod replies;
mod sales;

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI32, AtomicI64, AtomicU32, AtomicU64};

use tidemark_dpr::{Time, WorldLine};

pub use self::bounds::{Answered, Standing};
use self::bounds::{AnsweredSum, Board, Queue};
pub use self::check::Answer;
pub use self::ledger::Ledger;
pub use self::replies::{Replies, is_error, show};
use crate::memory::{on_huge_pages, prefetch, prefetch_to_write};
use crate::operation::Operation;
use crate::random::Stripe;
use crate::world::World;

/// One cache line. Only its own thread writes to it, except for `promised` and `credited`.
#[derive(Default)]
#[repr(align(64))]
struct Player {
    /// The balance that the last surviving debit left, or less. Others can only add to it.
    gold_floor: AtomicI32,
    /// The sum of all debits ever sent, but for those that were refused.
    spent: AtomicI32,
    /// The sum of all credits ever sent to this player, but for repeats.
    promised: AtomicI64,
    debited: AnsweredSum,
    credited: AnsweredSum,
    score: AtomicI32,
    /// The serial and world-line of the last surviving write to the player's own state.
    state: AtomicU64,
    state_due_ms: AtomicU32,
    state_answered_ms: AtomicU32,
    /// How many writes and pokes the player has ever sent.
    serial: AtomicU32,
    board: u32,
    /// Bit `q % 32` is set once the player has asked to join queue `q`.
    queues: AtomicU32,
}

const _: () = assert!(size_of::<Player>() == 64);

/// The debits and credits of one player that had been answered when an operation was sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    debited: Answered,
    credited: Answered,
}

/// The last answered write that a player made to their own state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Latest {
    serial: u32,
    /// The write holds at least until this world-line ends.
    worldline: WorldLine,
    due_ms: u32,
}

impl Player {
    #[inline]
    fn balance(&self) -> Balance {
        Balance { debited: self.debited.get(), credited: self.credited.get() }
    }

    #[inline]
    fn score(&self) -> i64 {
        self.score.load(Relaxed).into()
    }

    #[inline]
    fn spent(&self) -> i64 {
        self.spent.load(Acquire).into()
    }

    /// Another thread may get a due time that is older than the write's, but never a newer one.
    #[inline]
    fn latest(&self) -> Latest {
        let due_ms = self.state_due_ms.load(Acquire);
        let state = self.state.load(Acquire);
        Latest { serial: state as u32, worldline: WorldLine((state >> 32) as u32), due_ms }
    }

    #[inline]
    fn set_latest(&self, latest: Latest, answered_ms: u32) {
        self.state.store(u64::from(latest.worldline.0) << 32 | u64::from(latest.serial), Release);
        self.state_due_ms.store(latest.due_ms, Release);
        self.state_answered_ms.store(answered_ms, Relaxed);
    }
}

/// The players that this process plays, shared by its threads.
pub struct Roster {
    part: Stripe,
    players: Vec<Player>,
    boards: Vec<Board>,
    queues: Vec<Queue>,
}

impl Roster {
    pub fn new(world: &World, part: Stripe) -> Roster {
        let player = |number| Player {
            gold_floor: (world.starting_gold(number) as i32).into(),
            score: (world.starting_score(number) as i32).into(),
            board: world.board_of(number),
            ..Player::default()
        };
        let total = world.players.total;
        Roster {
            part,
            players: on_huge_pages(part.len(total) as usize, part.iter(total).map(player)),
            boards: Board::all(world),
            queues: (0..world.queues.total).map(|_| Queue::default()).collect(),
        }
    }

    /// Whether no other process plays, so that every operation on a shared key is known here.
    #[inline]
    fn sees_all(&self) -> bool {
        self.part == Stripe::ALL
    }

    /// `None` for a player of another machine, or for a number that is no player's.
    #[inline]
    fn get(&self, player: u32) -> Option<&Player> {
        self.players.get(self.part.place_of(player)?)
    }
}

/// What an answered operation did to the model, with what it takes to undo that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Debited { amount: u8, floor_before: i32 },
    Credited { amount: u8, other: u32 },
    Scored { amount: u8 },
    Wrote { before: Latest, answered_before_ms: u32 },
    Looted { item: u32 },
    Queued { mark: u64 },
}

impl Effect {
    /// The operation to send again, if this is the first that a session lost: the rest of a trade.
    pub fn repair(self) -> Option<Operation> {
        match self {
            Effect::Credited { amount, other } => Some(Operation::Credit {
                amount,
                other,
                since: Balance::default(),
                is_repeat: true,
            }),
            Effect::Scored { amount } => Some(Operation::Score { amount }),
            _ => None,
        }
    }
}

/// One thread's view of the model.
pub struct Model<'a> {
    pub world: &'a World,
    pub stripe: Stripe,
    pub ledger: Ledger,
    roster: &'a Roster,
    /// Without `DEBIT`, balances go below zero.
    pub has_debit: bool,
    has_pokes: bool,
    /// The counters of this thread's players, one inventory after another.
    inventories: Vec<u32>,
}

impl<'a> Model<'a> {
    pub fn new(world: &'a World, roster: &'a Roster, stripe: Stripe, has_debit: bool) -> Model<'a> {
        let (players, items) = (world.players.total, world.workload.world.items);
        let counts = stripe
            .iter(players)
            .flat_map(|player| (0..items).map(move |item| world.starting_count(player, item)));
        Model {
            world,
            stripe,
            ledger: Ledger::default(),
            roster,
            has_debit,
            has_pokes: world.workload.share(crate::workload::Action::Poke) > 0.0,
            inventories: on_huge_pages(stripe.len(players) as usize * items as usize, counts),
        }
    }

    #[inline]
    fn own(&self, me: u32) -> &'a Player {
        self.roster.get(me).expect("a thread plays only players of its own process")
    }

    #[inline]
    pub fn board_of(&self, me: u32) -> u32 {
        self.own(me).board
    }

    pub fn board_size(&self, board: u32) -> u32 {
        self.board(board).size()
    }

    #[inline]
    fn board(&self, board: u32) -> &'a Board {
        &self.roster.boards[board as usize]
    }

    #[inline]
    fn inventory_at(&self, me: u32) -> usize {
        (me / self.stripe.step) as usize * self.world.workload.world.items as usize
    }

    #[inline]
    pub fn inventory(&self, me: u32) -> &[u32] {
        &self.inventories[self.inventory_at(me)..][..self.world.workload.world.items as usize]
    }

    #[inline]
    fn count_mut(&mut self, me: u32, item: u32) -> &mut u32 {
        let at = self.inventory_at(me) + item as usize;
        &mut self.inventories[at]
    }

    /// Starts to fetch what sending an action's first operation will touch.
    #[inline(always)]
    pub fn prefetch_to_send(&self, me: u32, operation: Operation) {
        match operation {
            Operation::Peek { other, .. } => _ = self.roster.get(other).map(prefetch),
            Operation::ReadState | Operation::Loot { .. } | Operation::Inventory => {}
            _ => prefetch(self.own(me)),
        }
    }

    /// The same for checking an answer, and for sending the operation that follows it.
    #[inline(always)]
    pub fn prefetch_to_check(&self, me: u32, operation: Operation) {
        match operation {
            Operation::Debit { other, .. }
            | Operation::Credit { other, .. }
            | Operation::Sale { other, .. }
            | Operation::Order { other, .. } => {
                prefetch(self.own(me));
                self.roster.get(other).map(prefetch_to_write);
            }
            Operation::Peek { other, .. } => _ = self.roster.get(other).map(prefetch),
            Operation::Loot { item, .. } => prefetch(&self.inventory(me)[item as usize]),
            Operation::Inventory => self.inventory(me).iter().step_by(16).for_each(prefetch),
            Operation::Enqueue { queue, .. } | Operation::Match { queue, .. } => {
                prefetch_to_write(&self.roster.queues[queue as usize]);
            }
            Operation::Score { .. } | Operation::Rank => self.board(self.board_of(me)).prefetch(),
            _ => prefetch(self.own(me)),
        }
    }

    /// Publishes what `operation` may do. Call it just before sending.
    #[inline(always)]
    pub fn announce(&self, me: u32, operation: &mut Operation) {
        let player = self.own(me);
        match operation {
            Operation::Debit { amount, since, .. } => {
                *since = player.balance();
                add(&player.spent, i32::from(*amount));
            }
            Operation::Credit { amount, other, since, is_repeat } => {
                let Some(payee) = self.roster.get(*other) else { return };
                *since = payee.balance();
                if !*is_repeat {
                    payee.promised.fetch_add(i64::from(*amount), Release);
                }
            }
            Operation::Sale { amount, other, since } => {
                *since = self.announce_sale(me, *other, *amount)
            }
            Operation::Order { amount, other, since } => {
                *since = self.announce_payment(me, *other, *amount)
            }
            Operation::Score { amount } => {
                let score = player.score();
                self.board(player.board).announce_rise(score, score + i64::from(*amount));
            }
            Operation::Match { queue, since } => {
                let queue = &self.roster.queues[*queue as usize];
                *since = queue.joined.get();
                queue.announce_match();
            }
            Operation::WriteState { serial } | Operation::Poke { serial, .. } => {
                *serial = player.serial.load(Relaxed) + 1;
                player.serial.store(*serial, Release);
            }
            Operation::Peek { other, since } => {
                *since = self.roster.get(*other).map(Player::latest).unwrap_or_default();
            }
            Operation::Enqueue { queue, .. } => {
                player.queues.store(player.queues.load(Relaxed) | queue_bit(*queue), Release);
            }
            _ => {}
        }
    }

    /// Takes back an effect. A session's effects must be undone newest first.
    pub fn undo(&mut self, me: u32, effect: Effect) {
        let player = self.own(me);
        match effect {
            Effect::Debited { amount, floor_before } => {
                player.gold_floor.store(floor_before, Relaxed);
                self.ledger.debit(self.world, me, -i64::from(amount));
            }
            Effect::Credited { amount, other } => {
                self.ledger.credit(self.world, other, -i64::from(amount));
            }
            Effect::Scored { amount } => add(&player.score, -i32::from(amount)),
            Effect::Wrote { before, answered_before_ms } => {
                player.set_latest(before, answered_before_ms);
            }
            Effect::Looted { item } => *self.count_mut(me, item) -= 1,
            Effect::Queued { mark } => self.ledger.move_queues(mark.wrapping_neg()),
        }
    }
}

/// For a counter with one writer, which needs no locked instruction.
#[inline]
fn add(counter: &AtomicI32, amount: i32) {
    counter.store(counter.load(Relaxed) + amount, Release);
}

#[inline]
fn queue_bit(queue: u32) -> u32 {
    1 << (queue % 32)
}

#[inline]
fn milliseconds(time: Time) -> u32 {
    (time.0 / 1_000_000) as u32
}
