//! Which of its shards have checked a chain, and still hold what it needs.
//!
//! All that have not are asked at once, in a *round*. If any of them cannot answer, a chain that has not
//! begun gives up what it holds, and waits. So no two chains ever wait for each other.

use std::time::Duration;

use smallvec::SmallVec;
use tidemark_command::chain::Course;
use tidemark_command::shard_of;
use tidemark_dpr::{Epoch, ShardId, Time};
use tidemark_proto::{Link, Links, View};

use crate::shard::HOLD_LIFE;

/// A hold is relied on only while it has this long to live.
const HOLD_MARGIN: Duration = Duration::from_secs(2);

/// How a check was answered.
#[derive(Clone, Copy)]
pub(super) struct Answered {
    pub epoch: Epoch,
    /// `None` if the shard is here.
    pub link: Option<Link>,
    pub at: Time,
}

struct Check {
    shard: ShardId,
    /// A bit for each of the chain's commands there.
    indices: u64,
    /// Whether the shard may have something to release.
    was_asked: bool,
    answered: Option<Answered>,
}

/// In the order of their first commands.
pub(super) struct Checks(SmallVec<[Check; 2]>);

pub(super) type Shards = SmallVec<[ShardId; 4]>;

impl Checks {
    pub fn new(course: &Course, shards: usize) -> Checks {
        let mut checks = SmallVec::<[Check; 2]>::new();
        for (index, step) in course.steps() {
            let (shard, indices) = (shard_of(step.slot(), shards), 1 << index);
            match checks.iter_mut().find(|check| check.shard == shard) {
                Some(check) => check.indices |= indices,
                None => checks.push(Check { shard, indices, was_asked: false, answered: None }),
            }
        }
        Checks(checks)
    }

    /// The shards that hold nothing for the chain, or may not for long, and that have one of the
    /// commands before index `end`.
    pub fn due(&self, view: &View, links: &Links, now: Time, end: u32) -> Shards {
        let stands = |check: &Check| {
            check.answered.is_some_and(|Answered { epoch, link, at }| {
                view.layout.shards[check.shard.index()].epoch == epoch
                    && link.is_none_or(|link| links.is_open(link))
                    && now + HOLD_MARGIN < at + HOLD_LIFE
            })
        };
        let due = self.0.iter().filter(|it| it.indices.trailing_zeros() < end && !stands(it));
        due.map(|check| check.shard).collect()
    }

    pub fn indices(&self, shard: ShardId) -> u64 {
        self.0.iter().find(|check| check.shard == shard).map_or(0, |check| check.indices)
    }

    /// Call it with `None` when the shard is asked.
    pub fn note(&mut self, shard: ShardId, answered: Option<Answered>) {
        let check = self.0.iter_mut().find(|it| it.shard == shard).expect("it has a command");
        (check.was_asked, check.answered) = (true, answered);
    }

    /// Forgets every answer, and returns the shards that are to be told so.
    pub fn give_up(&mut self) -> Shards {
        let asked = self.0.iter().filter(|it| it.was_asked).map(|check| check.shard).collect();
        self.0.iter_mut().for_each(|check| (check.was_asked, check.answered) = (false, None));
        asked
    }
}
