//! Takes a committed cut each second.
//!
//! The leader knows positions only for the cut that it has decided on. So that one is noted, and is
//! given out once it has been announced, with the time of that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{Now, Position, Time, WallTime};
use tidemark_proto::{Point, RestoreId, View};

const EVERY: Duration = Duration::from_secs(1);
const AWAITED_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub time: WallTime,
    pub point: Point,
    /// The last that was begun.
    pub restore: Option<RestoreId>,
    /// `None` while that is unfinished.
    pub positions: Option<Vec<Position>>,
}

impl Sample {
    /// Whether some restore has changed keys since a cut whose last restore was `earlier`.
    pub fn follows_restore(&self, earlier: Option<RestoreId>) -> bool {
        self.restore != earlier && self.restore.is_some_and(RestoreId::changes_keys)
    }
}

#[derive(Default)]
pub struct Sampler {
    due_at: Time,
    noted: Option<Sample>,
    /// The progress of the last cut, and when that was given out.
    last: (u64, Time),
}

impl Sampler {
    /// `positions` are those of the `decided` view's cut. While a node `is_stopping`, cuts come sooner.
    pub fn poll(
        &mut self,
        now: Now,
        announced: &View,
        decided: &View,
        positions: &[Position],
        is_stopping: bool,
    ) -> Option<Sample> {
        // Clients wait for a switchover, and that waits for the last commit to be archived.
        let is_switching = announced.closed_by().is_some_and(RestoreId::is_of_switchover)
            && announced.point().progress > self.last.0;
        let is_awaited = (is_switching || is_stopping) && now.time >= self.last.1 + AWAITED_EVERY;
        if self.noted.is_none() && (now.time >= self.due_at || is_awaited) {
            self.noted = note(announced, decided, positions);
        }
        let noted = self.noted.take_if(|it| it.point.progress <= announced.point().progress)?;
        // It keeps its rhythm, but does not make up for seconds that it has missed.
        self.due_at = (self.due_at.min(now.time) + EVERY).max(now.time + EVERY / 2);
        self.last = (noted.point.progress, now.time);
        let point = Point { era: announced.point().era, ..noted.point };
        Some(Sample { time: now.wall, point, ..noted })
    }
}

fn note(announced: &View, decided: &View, positions: &[Position]) -> Option<Sample> {
    // The position of a held shard ends a partial block, which may be a sibling of what is committed next.
    let is_held = decided.frontier.cut.held().len() > 0;
    // Giving up a shard raises no version, so only its new epoch shows that to be announced.
    let mut shards =
        positions.iter().zip(announced.layout.shards.iter().zip(&decided.layout.shards));
    let is_giving_up = shards.any(|(at, (old, new))| at.is_fresh_start() && old.epoch != new.epoch);
    let closed = decided.restore.iter().chain(&announced.restore);
    let unfinished = closed.map(|it| it.id).find(|it| it.changes_keys());
    (!is_held && !is_giving_up).then(|| Sample {
        time: WallTime::default(),
        point: decided.point(),
        restore: unfinished.or(decided.restored),
        positions: unfinished.is_none().then(|| positions.to_vec()),
    })
}
