//! Which of its shards have checked a chain, and still hold what it needs.
//!
//! All that have not are asked at once, in a *round*. If any of them cannot answer, a chain that has not
//! begun gives up what it holds, and waits. So no two chains ever wait for each other.

use smallvec::SmallVec;
use tidemark_command::chain::{Course, Name, is_condition};
use tidemark_command::shard_of;
use tidemark_dpr::{Epoch, ShardId};
use tidemark_proto::{HoldRelease, View};

struct Check {
    shard: ShardId,
    /// A bit for each of the chain's commands there.
    indices: u64,
    /// It is the home's, and the closing will write there whatever the steps come to.
    has_name: bool,
    /// How the closing releases it. On the home, no later write survives without the closing.
    at_closing: HoldRelease,
    /// Whether the shard may have something to release.
    was_asked: bool,
    /// The shard's epoch when it answered.
    answered: Option<Epoch>,
}

impl Check {
    fn new(shard: ShardId, indices: u64, has_name: bool) -> Check {
        let at_closing = HoldRelease::All;
        Check { shard, indices, has_name, at_closing, was_asked: false, answered: None }
    }
}

/// The home's, and then the others in the order of their first commands.
pub(super) struct Checks(SmallVec<[Check; 3]>);

pub(super) type Shards = SmallVec<[ShardId; 4]>;

impl Checks {
    pub fn new(course: &Course, shards: usize) -> Checks {
        let of_name = |name: Name| Check::new(shard_of(name.as_step().slot(), shards), 0, true);
        let mut checks: SmallVec<[Check; 3]> = course.name().map(of_name).into_iter().collect();
        for (index, step) in course.steps() {
            let (shard, indices) = (shard_of(step.slot(), shards), 1 << index);
            match checks.iter_mut().find(|check| check.shard == shard) {
                Some(check) => check.indices |= indices,
                None => checks.push(Check::new(shard, indices, false)),
            }
            if is_condition(step.command) {
                let earlier = checks[1..].iter_mut().filter(|it| it.indices & (indices - 1) != 0);
                earlier.for_each(|check| check.at_closing = HoldRelease::AllButDebits);
            }
        }
        Checks(checks)
    }

    /// The shards whose checks are missing or out of date, and that have the name, or one of the
    /// commands before index `end`.
    pub fn due(&self, view: &View, end: u32) -> Shards {
        let stands = |it: &Check| it.answered == Some(view.layout.shards[it.shard.index()].epoch);
        let matters = |it: &Check| it.has_name || it.indices.trailing_zeros() < end;
        let due = self.0.iter().filter(|it| matters(it) && !stands(it));
        due.map(|check| check.shard).collect()
    }

    pub fn indices(&self, shard: ShardId) -> u64 {
        self.0.iter().find(|check| check.shard == shard).map_or(0, |check| check.indices)
    }

    /// Call it with `None` when the shard is asked.
    pub fn note(&mut self, shard: ShardId, answered: Option<Epoch>) {
        let check = self.0.iter_mut().find(|it| it.shard == shard).expect("it has a command");
        (check.was_asked, check.answered) = (true, answered);
    }

    pub fn was_asked(&self, shard: ShardId) -> bool {
        self.0.iter().any(|check| check.shard == shard && check.was_asked)
    }

    /// Forgets every answer, and returns what the shards are to be told.
    pub fn give_up(&mut self, is_closed: bool) -> SmallVec<[(ShardId, HoldRelease); 4]> {
        let release = |it: &Check| if is_closed { it.at_closing } else { HoldRelease::ForNow };
        let asked =
            self.0.iter().filter(|it| it.was_asked).map(|it| (it.shard, release(it))).collect();
        self.0.iter_mut().for_each(|check| (check.was_asked, check.answered) = (false, None));
        asked
    }
}
