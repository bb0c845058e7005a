//! Following the view: loading, serving, committing, rolling back and letting go.

use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Now, Position, ShardId, Tenure, Time, Versions};
use tidemark_log::Writer;
use tidemark_wire::{Feed, Phase, Placement, Revision, ShardState, Stage, View};

use super::Worker;
use super::disk::{DiskTask, Recovered, Work};
use super::shard::{Duty, Retiring, Shard};

/// How long to wait before trying an unloadable shard again. Its disk may have been put right.
const RELOAD_AFTER: Duration = Duration::from_secs(1);
/// A copy that lacks no more than this of what a new owner has loaded is sent only what it lacks.
const RECENT_BYTES: u64 = 4 << 20;

/// A shard that this worker has been given, and does not have in memory.
pub(super) struct Load {
    tenure: Tenure,
    position: Position,
    /// When to ask the disk, unless it is at work now.
    start_at: Option<Time>,
    last_failure: Option<String>,
}

impl Load {
    pub fn state(&self, shard: ShardId) -> ShardState {
        let stage = self.last_failure.clone().map_or(Stage::Loading, Stage::Unloadable);
        ShardState { shard, tenure: self.tenure, stage, ..ShardState::default() }
    }
}

impl Worker {
    /// The view, if it records this very process as the worker. Until then its shards and files
    /// are an earlier process's.
    pub(super) fn admitted_view(&self) -> Option<&View> {
        let is_admitted =
            |view: &&View| view.layout.member(self.config.worker) == Some(self.config.member);
        self.view.as_ref().filter(is_admitted)
    }

    pub(super) fn follow(&mut self, now: Time, feed: &Feed) {
        let worldline = self.view.as_ref().map(|view| view.frontier.worldline);
        match (&mut self.view, feed) {
            (Some(view), _) => view.follow(feed),
            (None, Feed::Whole(view)) => self.view = Some(View::clone(view)),
            (None, Feed::Step(_)) => return,
        }
        // First, because the cut of a shard that has changed hands is another owner's.
        if !matches!(feed, Feed::Step(step) if !step.changes_layout()) {
            self.follow_layout(now);
            self.chores_at = now;
        }
        let frontier = &self.view.as_ref().expect("set above").frontier;
        if worldline == Some(frontier.worldline) {
            for shard in self.shards.iter_mut() {
                shard.commit(frontier.cut[shard.id], &mut self.garbage);
            }
        } else {
            if worldline.is_some_and(|old| old.next() < frontier.worldline) {
                reached("worker: sleeps through several rollbacks");
            }
            // However many world-lines have passed, a shard's cut moves only on its own reports.
            for shard in self.shards.iter_mut() {
                shard.roll_back(frontier.cut[shard.id], now, &mut self.garbage);
            }
            self.highest = frontier.cut.highest().next();
            self.uplink.handle_new_worldline();
            self.compactor.abandon();
        }
        self.catch_up_with_highest(now);
        self.tend_at = now;
    }

    /// Keeps every shard in service at or above the cut before it can take another request.
    fn catch_up_with_highest(&mut self, now: Time) {
        for shard in self.shards.iter_mut().filter(|shard| shard.is_in_service()) {
            self.highest = self.highest.max(shard.versions.open());
            shard.advance_to(self.highest, now);
        }
    }

    fn follow_layout(&mut self, now: Time) {
        let mut given: Vec<(ShardId, Placement)> = Vec::new();
        if let Some(View { layout, .. }) = self.admitted_view() {
            let me = self.config.worker;
            let placements = ShardId::all(layout.shards.len()).zip(&layout.shards);
            let mine = placements.filter(|(id, at)| at.owner == me.node && layout.owner(*id) == me);
            given.extend(mine.map(|(id, placement)| (id, placement.clone())));
        }
        let is_given = |id: ShardId, tenure: Tenure| {
            given
                .binary_search_by_key(&id, |(id, _)| *id)
                .is_ok_and(|at| given[at].1.tenure == tenure)
        };
        self.loads.retain(|&id, load| is_given(id, load.tenure));
        let taken = self.shards.iter().filter(|shard| !is_given(shard.id, shard.tenure));
        for id in taken.map(|shard| shard.id).collect::<Vec<_>>() {
            self.garbage.push(Box::new(self.shards.remove(id)));
        }
        for (id, placement) in given {
            if let Some(shard) = self.shards.get_mut(id) {
                place(shard, &placement, now);
            } else if let (Phase::Loading(position), None) = (placement.phase, self.stop_at) {
                let (tenure, start_at) = (placement.tenure, Some(now));
                self.loads.entry(id).or_insert(Load {
                    tenure,
                    position,
                    start_at,
                    last_failure: None,
                });
            }
        }
        self.follow_heirs();
        self.follow_keepers(now);
        self.uplink.send_states_soon();
    }

    pub(super) fn retry_loads(&mut self, now: Time) {
        let Some(view) = &self.view else { return };
        for (&shard, load) in &mut self.loads {
            if load.start_at.take_if(|at| *at <= now).is_some() {
                let seed = self.config.seed_for(shard);
                let has_peers = view.layout.shards[shard.index()].copies.len() > 1;
                let recent_bytes = if has_peers { RECENT_BYTES } else { 0 };
                let Load { tenure, position, .. } = *load;
                let work = Work::Load { tenure, position, seed, recent_bytes };
                self.disk.push_back(DiskTask { cluster: view.cluster, shard, work });
                self.copies.note_files(shard, view.revision);
            }
        }
    }

    pub(super) fn finish_load(
        &mut self,
        now: Now,
        id: ShardId,
        tenure: Tenure,
        result: Result<Box<Recovered>, String>,
    ) {
        let load = self.loads.get_mut(&id).filter(|load| load.tenure == tenure);
        let (Some(load), Some(view)) = (load, &self.view) else {
            return self.garbage.push(Box::new(result));
        };
        match result {
            Ok(mut recovered) => {
                let versions =
                    Versions::new(id, view.settings.shards, view.frontier.cut[id], load.position);
                let writer =
                    Writer::new(tenure, load.position, recovered.footprint, view.settings.copies)
                        .with_limits(self.config.tuning.log)
                        .with_recent(std::mem::take(&mut recovered.recent));
                let mut shard = Shard::new(id, tenure, *recovered, versions, writer);
                place(&mut shard, &view.layout.shards[id.index()], now.time);
                self.loads.remove(&id);
                self.shards.insert(shard);
            }
            Err(reason) => {
                reached("worker: cannot load a shard");
                if load.last_failure.as_ref() != Some(&reason) {
                    tracing::error!(shard = %id, "cannot serve: {reason}");
                }
                (load.start_at, load.last_failure) = (Some(now.time + RELOAD_AFTER), Some(reason));
            }
        }
        self.uplink.send_states_soon();
        self.chores_at = now.time;
    }

    /// Moves on the shards that were waiting for their copies or for the cut.
    pub(super) fn update_stages(&mut self) {
        let (Some(view), is_stopping) = (&self.view, self.stop_at.is_some()) else { return };
        for shard in self.shards.iter_mut() {
            let committed = shard.versions.committed_position();
            let is_committed = shard.versions.oldest_uncommitted().is_none();
            shard.duty = match shard.duty {
                // Serving with too few copies would stall everyone who came to depend on it.
                Duty::AwaitingCopies if shard.writer.is_persisted(committed) => Duty::Loaded,
                Duty::Serving | Duty::Leaving { .. } if is_stopping && is_committed => {
                    Duty::Released
                }
                Duty::Leaving { to } if !(is_committed && shard.writer.holds(to, committed)) => {
                    continue;
                }
                Duty::Leaving { to } if to == self.config.worker.node => {
                    let (cluster, work) = (view.cluster, Work::LetGo(view.revision));
                    self.disk.push_back(DiskTask { cluster, shard: shard.id, work });
                    Duty::Vacating(view.revision)
                }
                Duty::Leaving { .. } => {
                    reached("worker: releases a shard that is moving");
                    Duty::Released
                }
                _ => continue,
            };
            self.uplink.send_states_soon();
        }
    }

    /// The disk has closed a shard's files, as it was asked to under the view of `revision`.
    pub(super) fn finish_vacating(&mut self, id: ShardId, revision: Revision) {
        if let Some(shard) = self.shards.get_mut(id).filter(|s| s.duty == Duty::Vacating(revision))
        {
            shard.duty = Duty::Vacated;
            self.uplink.send_states_soon();
        }
    }
}

/// Brings a loaded shard in line with its placement, which is of the same tenure.
fn place(shard: &mut Shard, placement: &Placement, now: Time) {
    shard.duty = match (shard.duty, placement.phase) {
        (duty @ (Duty::Released | Duty::Vacated), _) | (duty, Phase::Loading(_)) => duty,
        (duty @ Duty::Vacating(_), Phase::Leaving { to }) if to == placement.owner => duty,
        (_, Phase::Serving) => Duty::Serving,
        (_, Phase::Leaving { to }) => Duty::Leaving { to },
    };
    if shard.retiring.map(|copy| copy.node) != placement.retiring {
        shard.retiring =
            placement.retiring.map(|node| Retiring { node, vouched: shard.writer.tip() });
    }
    let mut counted = placement.copies.clone();
    counted.retain(|node| Some(*node) != placement.retiring);
    shard.writer.set_copies(&counted, now);
}
