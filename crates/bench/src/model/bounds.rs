//! What the threads tell each other about keys that many sessions write.
//!
//! An operation must see whatever was answered before it was sent, and can see only what was sent
//! before it was answered. The first holds only within a world-line, since a rollback may take an
//! answered operation long before its session hears of that. So those facts start afresh in each.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64};

use tidemark_dpr::{Time, WorldLine};

use crate::memory::prefetch;
use crate::operation::{MATCH, TOP};
use crate::text::Piece;
use crate::world::{SCORE_BAND, SCORE_BANDS, World};

/// Scores above the last band share it.
const LIVE_BANDS: usize = 2 * SCORE_BANDS;

/// A sum of answered amounts in one world-line. It stops at its greatest value, and is still a floor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Answered {
    worldline: WorldLine,
    sum: u32,
}

impl Answered {
    /// What an operation that runs in `worldline` must see of it.
    #[inline]
    pub fn seen_in(self, worldline: WorldLine) -> i64 {
        if self.worldline == worldline { self.sum.into() } else { 0 }
    }
}

#[derive(Default)]
pub struct AnsweredSum(AtomicU64);

impl AnsweredSum {
    #[inline]
    pub fn get(&self) -> Answered {
        let bits = self.0.load(Acquire);
        Answered { worldline: WorldLine((bits >> 32) as u32), sum: bits as u32 }
    }

    /// Of two threads that add at the same moment, one may be overwritten. Whatever is stored is
    /// still a floor, and a locked instruction would wait for every cache miss before it.
    #[inline]
    pub fn add(&self, worldline: WorldLine, amount: u32) {
        let known = self.get();
        if known.worldline <= worldline {
            let sum = (known.seen_in(worldline) as u32).saturating_add(amount);
            self.0.store(u64::from(worldline.0) << 32 | u64::from(sum), Release);
        }
    }
}

/// A member's place in a sorted set's order: by score, and then by the bytes of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Standing {
    pub score: i64,
    name: u128,
    pub player: u32,
}

impl Standing {
    #[inline]
    pub fn new(score: i64, player: u32) -> Standing {
        let name = Piece::decimal(player).sort_key();
        Standing { score, name, player }
    }
}

/// The best standings known, best first, each with the time by which it had been answered.
#[derive(Clone, Default)]
struct Leaders(Vec<(Standing, Time)>);

impl Leaders {
    /// Returns the lowest score that could still get in.
    fn enter(&mut self, standing: Standing, at: Time) -> i64 {
        self.0.retain(|(other, _)| other.player != standing.player);
        self.0.insert(self.0.partition_point(|(other, _)| *other > standing), (standing, at));
        self.0.truncate(TOP);
        self.0.get(TOP - 1).map_or(0, |(last, _)| last.score)
    }
}

/// What every trade reads is on other cache lines than what trades and top tens write.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Board {
    /// For each band, how many members started in it or above. No score falls below its start.
    started_in: [u32; LIVE_BANDS],
    /// For each band, at most how many members can be in it or above.
    may_be_in: [AtomicU32; LIVE_BANDS],
    /// It spares nearly every trade the lock.
    leading_score: AtomicI64,
    first_leaders: Leaders,
    leaders: OwnLine<Mutex<(WorldLine, Leaders)>>,
}

#[derive(Default)]
#[repr(align(64))]
struct OwnLine<T>(T);

#[inline]
fn band_of(score: i64) -> usize {
    (score as usize / SCORE_BAND as usize).min(LIVE_BANDS - 1)
}

impl Board {
    pub fn all(world: &World) -> Vec<Board> {
        let mut boards: Vec<_> = (0..world.boards.total).map(|_| Board::default()).collect();
        for player in 0..world.players.total {
            let board = &mut boards[world.board_of(player) as usize];
            let score = world.starting_score(player);
            board.started_in[band_of(score)] += 1;
            if score >= *board.leading_score.get_mut() {
                let standing = Standing::new(score, player);
                board.leading_score = board.first_leaders.enter(standing, Time(0)).into();
            }
        }
        for board in &mut boards {
            let bands = &mut board.started_in;
            (1..LIVE_BANDS).rev().for_each(|band| bands[band - 1] += bands[band]);
            board.may_be_in = bands.map(AtomicU32::new);
        }
        boards
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch(&self.started_in[0]);
        prefetch(&self.may_be_in[0]);
        prefetch(&self.leading_score);
    }

    pub fn size(&self) -> u32 {
        self.started_in[0]
    }

    /// A member's score is about to rise. If that is undone it is counted twice, which is safe.
    #[inline]
    pub fn announce_rise(&self, from: i64, to: i64) {
        for band in band_of(from) + 1..=band_of(to) {
            self.may_be_in[band].fetch_add(1, Release);
        }
    }

    #[inline]
    pub fn note_score(&self, player: u32, score: i64, worldline: WorldLine, now: Time) {
        if score >= self.leading_score.load(Relaxed) {
            let (newest, leaders) = &mut *self.leaders.0.lock().unwrap();
            if *newest < worldline || leaders.0.is_empty() {
                (*newest, *leaders) = (worldline, self.first_leaders.clone());
            }
            if *newest == worldline {
                self.leading_score.store(leaders.enter(Standing::new(score, player), now), Relaxed);
            }
        }
    }

    /// The ranks that a member with `score` can have. `sees_all` if no other process plays here.
    #[inline]
    pub fn possible_ranks(&self, score: i64, sees_all: bool) -> Range<i64> {
        let band = band_of(score);
        let surely_ahead = self.started_in.get(band + 1).copied().unwrap_or(0);
        let rivals = if sees_all { self.may_be_in[band].load(Acquire) } else { u32::MAX };
        surely_ahead.into()..rivals.min(self.size()).into()
    }

    /// Whether a top ten that was asked for after `due` leaves out nobody who is known to lead.
    pub fn has_every_leader(&self, top: &[Standing], worldline: WorldLine, due: Time) -> bool {
        let (newest, live) = &*self.leaders.0.lock().unwrap();
        let answered = live.0.iter().filter(|(_, at)| *newest == worldline && *at < due);
        answered.chain(&self.first_leaders.0).all(|(leader, _)| {
            match top.iter().find(|shown| shown.player == leader.player) {
                Some(shown) => shown >= leader,
                None => top.last().is_some_and(|last| last > leader),
            }
        })
    }
}

#[derive(Default)]
#[repr(align(64))]
pub struct Queue {
    pub joined: AnsweredSum,
    /// The most that can have been popped: a whole match for each that is unanswered.
    popped: AtomicI64,
}

impl Queue {
    pub fn announce_match(&self) {
        self.popped.fetch_add(MATCH as i64, Release);
    }

    /// Notes a match of `count`, and returns how many the queue must have held for it.
    pub fn finish_match(&self, count: usize, joined: i64) -> i64 {
        let popped = self.popped.fetch_sub(MATCH.saturating_sub(count) as i64, AcqRel);
        joined - (popped - MATCH as i64)
    }
}
