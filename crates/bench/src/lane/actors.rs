//! One thread's live sessions. An actor has a fixed place in the actors' Zipf law, and players pass
//! through it.

use crate::memory::{on_huge_pages, prefetch};
use crate::random::{Rng, Stripe, Zipf};
use crate::target::PlayerSession;

/// Set on the player of an actor whose session is away.
const BUSY: u32 = 1 << 31;
/// After this many busy actors in a row, the next free one is taken. That needs a law so steep, or
/// a backlog so deep, that almost every draw is busy.
const MAX_DRAWS: usize = 64;

pub struct Actors<S> {
    law: Zipf,
    players: Vec<u32>,
    sessions: Vec<S>,
    free: usize,
    /// Where the search for any free actor goes on.
    cursor: u32,
    offline: Vec<u32>,
}

impl<S: PlayerSession> Actors<S> {
    /// Actors `count` of the stripe's players, drawn at random.
    pub fn new(
        law: Zipf,
        count: u32,
        (stripe, total_players): (Stripe, u32),
        rng: &mut Rng,
        mut new_session: impl FnMut() -> S,
    ) -> Actors<S> {
        let mut offline: Vec<u32> = stripe.iter(total_players).collect();
        let drawn =
            (0..count).map(|_| offline.swap_remove(rng.below(offline.len() as u32) as usize));
        let players = on_huge_pages(count as usize, drawn);
        let sessions = on_huge_pages(count as usize, (0..count).map(|_| new_session()));
        Actors { law, players, sessions, free: count as usize, cursor: 0, offline }
    }

    pub fn len(&self) -> u32 {
        self.players.len() as u32
    }

    #[inline]
    pub fn any_free(&self) -> bool {
        self.free > 0
    }

    /// An actor by the law, busy or not. Its memory is on the way.
    #[inline(always)]
    pub fn draw(&self, rng: &mut Rng) -> u32 {
        let actor = self.law.pick(rng.bits());
        self.prefetch(actor);
        actor
    }

    #[inline]
    pub fn prefetch(&self, actor: u32) {
        prefetch(&self.players[actor as usize]);
        prefetch(&self.sessions[actor as usize]);
    }

    /// The second step, once the actor itself has arrived.
    #[inline]
    pub fn prefetch_session(&self, actor: u32) {
        self.sessions[actor as usize].prefetch();
    }

    /// Draws again while the actor is busy. There must be a free one.
    pub fn draw_free(&mut self, rng: &mut Rng) -> u32 {
        let is_free = |actor: &u32| self.players[*actor as usize] & BUSY == 0;
        if let Some(actor) = (0..MAX_DRAWS).map(|_| self.law.pick(rng.bits())).find(is_free) {
            return actor;
        }
        let mut onward = (self.cursor + 1..self.len()).chain(0..=self.cursor);
        self.cursor = onward.find(is_free).expect("an actor is free");
        self.cursor
    }

    /// Who has the actor, or last had it.
    #[inline]
    pub fn last_player(&self, actor: u32) -> u32 {
        self.players[actor as usize] & !BUSY
    }

    #[inline]
    pub fn player_if_free(&self, actor: u32) -> Option<u32> {
        Some(self.players[actor as usize]).filter(|player| player & BUSY == 0)
    }

    #[inline]
    pub fn take(&mut self, actor: u32) -> S {
        self.players[actor as usize] |= BUSY;
        self.free -= 1;
        std::mem::replace(&mut self.sessions[actor as usize], S::vacant())
    }

    #[inline]
    pub fn put(&mut self, actor: u32, player: u32, session: S) {
        self.players[actor as usize] = player;
        self.sessions[actor as usize] = session;
        self.free += 1;
    }

    pub fn log_in(&mut self, rng: &mut Rng) -> Option<u32> {
        let count = self.offline.len() as u32;
        (count > 0).then(|| self.offline.swap_remove(rng.below(count) as usize))
    }

    pub fn log_out(&mut self, player: u32) {
        self.offline.push(player);
    }
}
