//! The randomness of commands such as `SPOP`. Only their outcomes are logged.
//!
//! A request whose replies are too long is undone, and sent again with more room. If it then drew
//! afresh, long members would come up far less often than short ones. So its draws are kept for it.

use std::cell::Cell;

use tidemark_command::Command;
use tidemark_dpr::WallTime;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAX_UNDONE_DRAWS: usize = 64;
const UNDONE_DRAW_LIFE_MS: u64 = 10_000;

pub struct Dice {
    seed: u64,
    rolls: Cell<u64>,
}

impl Dice {
    pub fn new(seed: u64) -> Self {
        Dice { seed, rolls: Cell::new(0) }
    }

    pub fn roll(&self) -> u64 {
        xxh3_64_with_seed(&self.rolls.replace(self.rolls.get() + 1).to_le_bytes(), !self.seed)
    }

    /// Runs a command, from the roll `first` if it is given. Returns its first roll, if it made any.
    #[inline(always)]
    pub fn lend(&self, first: Option<u64>, command: impl FnOnce()) -> Option<u64> {
        let next = first.map(|first| self.rolls.replace(first));
        let first = self.rolls.get();
        command();
        let has_rolled = self.rolls.get() != first;
        next.inspect(|&next| self.rolls.set(next));
        has_rolled.then_some(first)
    }
}

/// The draws of commands that were undone for the length of their replies, oldest first.
#[derive(Default)]
pub struct UndoneDraws(Vec<UndoneDraw>);

struct UndoneDraw {
    command_bytes: usize,
    command_hash: u64,
    first_roll: u64,
    at: WallTime,
}

impl UndoneDraws {
    #[cold]
    pub fn keep(&mut self, command: Command, first_roll: u64, at: WallTime) {
        if self.0.len() < MAX_UNDONE_DRAWS {
            let (command_bytes, command_hash) =
                (command.as_bytes().len(), xxh3_64(command.as_bytes()));
            self.0.push(UndoneDraw { command_bytes, command_hash, first_roll, at });
        }
    }

    /// The first roll of such a draw by the very same command.
    #[inline]
    pub fn take(&mut self, command: Command, now: WallTime) -> Option<u64> {
        if self.0.is_empty() { None } else { self.search(command.as_bytes(), now) }
    }

    #[cold]
    fn search(&mut self, command: &[u8], now: WallTime) -> Option<u64> {
        self.0.retain(|it| it.at.0.abs_diff(now.0) < UNDONE_DRAW_LIFE_MS);
        self.0.iter().find(|it| it.command_bytes == command.len())?;
        let hash = xxh3_64(command);
        let index = self.0.iter().position(|it| it.command_hash == hash)?;
        Some(self.0.remove(index).first_roll)
    }
}
