//! Takes a committed cut each second.
//!
//! The leader knows positions only for the cut that it has decided on. So that one is noted, and is
//! given out once it has been announced, with the time of that.

use std::time::Duration;

use tidemark_dpr::{Now, Position, Time, WallTime};
use tidemark_proto::{Point, RestoreId, View};

const EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Sample {
    pub time: WallTime,
    pub point: Point,
    /// The last that was begun.
    pub restore: Option<RestoreId>,
    /// `None` while that is unfinished.
    pub positions: Option<Vec<Position>>,
}

#[derive(Default)]
pub struct Sampler {
    due_at: Time,
    noted: Option<Sample>,
}

impl Sampler {
    /// `positions` are those of the `decided` view's cut.
    pub fn poll(
        &mut self,
        now: Now,
        announced: &View,
        decided: &View,
        positions: &[Position],
    ) -> Option<Sample> {
        if self.noted.is_none() && now.time >= self.due_at {
            self.noted = note(announced, decided, positions);
        }
        let noted = self.noted.take_if(|it| it.point.progress <= announced.point().progress)?;
        // It keeps its rhythm, but does not make up for seconds that it has missed.
        self.due_at = (self.due_at + EVERY).max(now.time + EVERY / 2);
        Some(Sample { time: now.wall, point: announced.point(), ..noted })
    }
}

fn note(announced: &View, decided: &View, positions: &[Position]) -> Option<Sample> {
    // The position of a held shard ends a partial block, which may be a sibling of what is committed next.
    let is_held = decided.frontier.cut.held().len() > 0;
    // Giving up a shard raises no version, so only its new epoch shows that to be announced.
    let mut shards =
        positions.iter().zip(announced.layout.shards.iter().zip(&decided.layout.shards));
    let is_giving_up = shards.any(|(at, (old, new))| at.is_fresh_start() && old.epoch != new.epoch);
    let unfinished = decided.restore.as_ref().or(announced.restore.as_ref());
    (!is_held && !is_giving_up).then(|| Sample {
        time: WallTime::default(),
        point: decided.point(),
        restore: unfinished.map(|it| it.id).or(decided.restored),
        positions: unfinished.is_none().then(|| positions.to_vec()),
    })
}
