//! Shards that are out of service, and that this worker is reading from disk or still has in memory.
//!
//! Memory is the one copy that cannot have rotted, and a load may take minutes. So a shard that is
//! taken from this worker is not dropped, and a load that is overtaken is not abandoned. Either is
//! kept until the view shows the shard in service, which means that enough disks hold it. If the
//! shard is given to this worker before that, it needs no load.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Epoch, Position, ShardId, Time};
use tidemark_log::LoadError;
use tidemark_proto::{Layout, Phase, Placement, Revision, ShardState, Stage};

use super::disk::Recovered;
use super::shard::Garbage;

/// How long to wait before trying an unloadable shard again. Its disk may have been put right.
const RELOAD_AFTER: Duration = Duration::from_secs(1);
/// By then the leader has tried the shard's other copies.
const SHORT_LOG_IS_AN_ERROR_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Loads {
    all: BTreeMap<ShardId, Load>,
    /// The last position of each shard that this node's copy was found not to reach, and since when.
    short_of: BTreeMap<ShardId, (Position, Time)>,
}

struct Load {
    /// The committed position. While the shard is out of service, it does not move.
    position: Position,
    /// The epoch under which this worker has the shard, unless another worker has it.
    given: Option<Epoch>,
    step: Step,
    last_failure: Option<String>,
    has_logged: bool,
}

enum Step {
    Due(Time),
    /// The disk was asked under this epoch.
    Reading(Epoch),
    InMemory(Box<Recovered>),
    /// It failed, and another worker of this node still has the shard in memory. The disk was asked
    /// under this revision to close the files for that worker.
    Vacating(Revision),
    Vacated,
}

impl Loads {
    /// Keeps a shard that has been taken from this worker.
    pub fn keep(&mut self, shard: ShardId, position: Position, recovered: Box<Recovered>) {
        let step = Step::InMemory(recovered);
        self.all.insert(
            shard,
            Load { position, given: None, step, last_failure: None, has_logged: false },
        );
    }

    /// Drops whatever is of no more use. `given` has the epoch of each of this worker's shards. Returns
    /// the shards in memory that another worker now serves.
    pub fn follow(
        &mut self,
        layout: &Layout,
        given: impl Fn(ShardId) -> Option<Epoch>,
    ) -> Vec<(ShardId, Position, Box<Recovered>)> {
        let mut left = Vec::new();
        for (shard, mut load) in std::mem::take(&mut self.all) {
            let has_changed_hands = std::mem::replace(&mut load.given, given(shard)) != load.given;
            load.last_failure.take_if(|_| has_changed_hands);
            let has_begun = matches!(load.step, Step::Reading(_) | Step::InMemory(_));
            if layout.shards[shard.index()].phase == Phase::Loading(load.position)
                && (has_begun || !has_changed_hands)
            {
                self.all.insert(shard, load);
            } else if let Step::InMemory(recovered) = load.step {
                left.push((shard, load.position, recovered));
            }
        }
        left
    }

    /// Plans to load a shard that this worker has been given, unless it has begun to.
    pub fn want(&mut self, shard: ShardId, epoch: Epoch, position: Position, now: Time) {
        let (given, step) = (Some(epoch), Step::Due(now));
        self.all.entry(shard).or_insert(Load {
            position,
            given,
            step,
            last_failure: None,
            has_logged: false,
        });
    }

    /// The loads that the disk should begin now.
    pub fn poll_reads(
        &mut self,
        now: Time,
        may_begin: impl Fn(ShardId) -> bool,
    ) -> Vec<(ShardId, Epoch, Position)> {
        let begin = |(&shard, load): (&ShardId, &mut Load)| {
            let epoch = load
                .given
                .filter(|_| matches!(load.step, Step::Due(at) if at <= now && may_begin(shard)))?;
            load.step = Step::Reading(epoch);
            Some((shard, epoch, load.position))
        };
        self.all.iter_mut().filter_map(begin).collect()
    }

    /// No commit waits for every copy. So if the shard `has_peers`, a short log is an error only if
    /// no other has served for some time.
    pub fn handle_read(
        &mut self,
        now: Time,
        (shard, epoch): (ShardId, Epoch),
        result: Result<Box<Recovered>, LoadError>,
        has_peers: bool,
        garbage: &mut Garbage,
    ) {
        let is_awaited = |it: &&mut Load| matches!(it.step, Step::Reading(asked) if asked == epoch);
        let Some(load) = self.all.get_mut(&shard).filter(is_awaited) else {
            return garbage.push(Box::new(result));
        };
        match result {
            Ok(recovered) => load.step = Step::InMemory(recovered),
            Err(error) => {
                reached("worker: cannot load a shard");
                let (reason, position) = (error.to_string(), load.position);
                let is_short = has_peers && matches!(error, LoadError::Behind { .. });
                let since = self.short_of.get(&shard).filter(|it| it.0 == position).map(|it| it.1);
                if is_short && since.is_none_or(|it| now - it < SHORT_LOG_IS_AN_ERROR_AFTER) {
                    if since.is_none() {
                        tracing::info!(%shard, "this copy lacks the last commits, so another is tried");
                        self.short_of.insert(shard, (position, now));
                    }
                } else if !std::mem::replace(&mut load.has_logged, true)
                    || load.last_failure.as_ref() != Some(&reason)
                {
                    reached("worker: logs that it cannot serve a shard");
                    tracing::error!(%shard, "cannot serve: {reason}");
                }
                (load.step, load.last_failure) = (Step::Due(now + RELOAD_AFTER), Some(reason));
            }
        }
    }

    /// Takes a shard that this worker has been given and has in memory, if one `is_wanted`.
    pub fn poll_loaded(
        &mut self,
        is_wanted: impl Fn(&Recovered) -> bool,
    ) -> Option<(ShardId, Position, Box<Recovered>)> {
        let mut ready = self.in_memory().filter(|&(id, _, it)| self.is_given(id) && is_wanted(it));
        let (shard, ..) = ready.next()?;
        drop(ready);
        let Load { position, step, .. } = self.all.remove(&shard)?;
        let Step::InMemory(recovered) = step else { unreachable!("it is ready") };
        Some((shard, position, recovered))
    }

    /// The shards whose files are to be closed now, for another worker of this node.
    pub fn poll_vacates(&mut self, placements: &[Placement], revision: Revision) -> Vec<ShardId> {
        let begin = |(&shard, load): (&ShardId, &mut Load)| {
            let is_idle = load.given.is_some() && matches!(load.step, Step::Due(_));
            placements[shard.index()].migration_target.filter(|_| is_idle)?;
            load.step = Step::Vacating(revision);
            Some(shard)
        };
        self.all.iter_mut().filter_map(begin).collect()
    }

    pub fn handle_vacated(&mut self, shard: ShardId, revision: Revision) {
        let is_awaited = |it: &&mut Load| matches!(it.step, Step::Vacating(at) if at == revision);
        self.all
            .get_mut(&shard)
            .filter(is_awaited)
            .into_iter()
            .for_each(|it| it.step = Step::Vacated);
    }

    pub fn has(&self, shard: ShardId) -> bool {
        self.all.contains_key(&shard)
    }

    pub fn is_given(&self, shard: ShardId) -> bool {
        self.all.get(&shard).is_some_and(|load| load.given.is_some())
    }

    /// The shards that are in memory, each with its position.
    pub fn in_memory(&self) -> impl Iterator<Item = (ShardId, Position, &Recovered)> {
        self.all.iter().filter_map(|(&shard, load)| match &load.step {
            Step::InMemory(recovered) => Some((shard, load.position, &**recovered)),
            _ => None,
        })
    }

    /// Of the shards that this worker has been given.
    pub fn states(&self) -> impl Iterator<Item = ShardState> {
        self.all.iter().filter_map(|(&shard, load)| {
            let stage = match load.step {
                Step::Vacated => Stage::Vacated,
                _ => load.last_failure.clone().map_or(Stage::Loading, Stage::Unloadable),
            };
            Some(ShardState { shard, epoch: load.given?, stage, ..ShardState::default() })
        })
    }
}
