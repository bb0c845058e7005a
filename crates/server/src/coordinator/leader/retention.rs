//! When to forget the cut that ended a world-line.
//!
//! A session that sleeps through a rollback needs that cut to learn what it kept. A wall clock that
//! is ahead would forget it too soon, and one that was ahead when it was recorded would keep it for
//! too long. So a leader waits out the whole retention on its own monotonic clock. The wall clock
//! only keeps the view small in a cluster whose leaders never last that long.

use std::time::Duration;

use tidemark_dpr::{Frontier, Now, Time, WorldLine};

/// With more cuts than this, the wall clock is believed.
const MANY_CUTS: usize = 256;

#[derive(Default)]
pub(super) struct Retention {
    /// A world-line, and when this leader saw that every earlier one had ended.
    seen: Option<(WorldLine, Time)>,
}

impl Retention {
    /// The oldest world-line whose cut is kept, if it ended more than `keep` ago.
    pub fn next_to_forget(&mut self, of: &Frontier, keep: Duration, now: Now) -> Option<WorldLine> {
        let (&ended, oldest) = of.recoveries.first_key_value()?;
        let seen = self.seen.filter(|&(worldline, _)| worldline > ended);
        let (_, seen_at) = *self.seen.insert(seen.unwrap_or((of.worldline, now.time)));
        let wall_age = Duration::from_millis(now.wall.0.abs_diff(oldest.at.0));
        let is_old_by_wall = of.recoveries.len() > MANY_CUTS && wall_age > keep;
        (now.time - seen_at > keep || is_old_by_wall).then_some(ended)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_dpr::{Recovery, WallTime};

    use super::*;

    const KEEP: Duration = Duration::from_secs(100);
    const YEAR_MS: u64 = 365 * 86_400_000;

    fn after_rollbacks(count: usize, at: WallTime) -> Frontier {
        let mut frontier = Frontier::new(1);
        for _ in 0..count {
            let recovery = Recovery { cut: frontier.cut.clone(), at };
            frontier.recoveries.insert(frontier.worldline, recovery.into());
            frontier.worldline = frontier.worldline.next();
        }
        frontier
    }

    #[test]
    fn a_wrong_clock_neither_forgets_a_cut_early_nor_keeps_it_for_long() {
        for (recorded, wall) in [(0, YEAR_MS), (YEAR_MS, 0)] {
            let (frontier, mut retention) =
                (after_rollbacks(2, WallTime(recorded)), Retention::default());
            let forgotten = [Duration::ZERO, KEEP, KEEP * 2].map(|passed| {
                let now = Now { time: Time(0) + passed, wall: WallTime(wall) };
                retention.next_to_forget(&frontier, KEEP, now)
            });
            assert_eq!(forgotten, [None, None, Some(WorldLine(1))]);
        }
    }

    #[test]
    #[should_panic(expected = "open bug B18:")]
    fn a_wrong_clock_forgets_no_cut_early_however_many_there_are() {
        let frontier = after_rollbacks(MANY_CUTS + 1, WallTime(0));
        let mut retention = Retention::default();
        let mut forgotten_at = |seconds, wall| {
            let now = Now { time: Time(0) + Duration::from_secs(seconds), wall: WallTime(wall) };
            retention.next_to_forget(&frontier, KEEP, now)
        };
        assert_eq!(forgotten_at(0, 0), None);
        let forgotten = forgotten_at(1, YEAR_MS);
        assert!(forgotten.is_none(), "open bug B18: a cut was forgotten after one second");
    }

    #[test]
    fn a_new_leader_with_many_cuts_goes_by_the_wall_clock() {
        let frontier = after_rollbacks(MANY_CUTS + 1, WallTime(0));
        let forgotten = [1000, YEAR_MS].map(|wall| {
            let now = Now { time: Time(0), wall: WallTime(wall) };
            Retention::default().next_to_forget(&frontier, KEEP, now)
        });
        assert_eq!(forgotten, [None, Some(WorldLine(1))]);
    }
}
