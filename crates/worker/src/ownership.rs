//! Following the view: loading, serving, committing, rolling back and letting go.

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Epoch, Losses, Position, ShardId, Time, Versions, WorldLine, long_turn};
use tidemark_log::Writer;
use tidemark_proto::{Feed, Lost, LostCounts, Phase, Placement, Revision, View};

use super::Worker;
use super::disk::{DiskTask, Recovered, Work};
use super::shard::{Duty, Retiring, Shard};

/// A copy that lacks no more than this of what a new owner has loaded is sent only what it lacks.
const RECENT_BYTES: u64 = 4 << 20;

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
            (None, Feed::Whole(view)) => {
                self.view = Some(View::clone(view));
                self.check_early_hellos();
            }
            (None, Feed::Step(_)) => return,
        }
        if let Some(worldline) = worldline {
            self.count_undone(worldline);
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
                shard.roll_back(frontier.cut[shard.id], frontier.worldline, now, &mut self.garbage);
            }
            self.highest = frontier.cut.highest().next();
            self.uplink.handle_new_worldline();
            self.compactor.handle_rollback(&self.shards);
        }
        self.adopt(now);
        self.shards.note_moved_on();
        self.catch_up_with_highest(now);
        self.tend_at = now;
    }

    /// If the view has ended this world-line, counts what is about to be undone or given up.
    fn count_undone(&mut self, worldline: WorldLine) {
        let Some(View { frontier, .. }) = &self.view else { return };
        let Some(recovery) = frontier.recoveries.get(&worldline) else { return };
        let mut lost = Lost::default();
        for shard in self.shards.iter_mut() {
            lost.count(recovery.has_failed(shard.id), shard.answered_after(recovery.cut[shard.id]));
        }
        self.lost.retain(|&ended, _| LostCounts::is_recent(ended, frontier.worldline));
        if lost != Lost::default() {
            self.lost.entry(worldline).or_default().by_shards = lost;
            self.uplink.send_states_soon();
        }
    }

    /// The client may have heard of the rollback before this worker.
    pub(super) fn handle_lost(&mut self, ended: WorldLine, lost: Lost) {
        if self.view.as_ref().is_some_and(|it| LostCounts::is_recent(ended, it.frontier.worldline))
        {
            self.lost.entry(ended).or_default().by_clients.add(lost);
        }
    }

    /// Keeps every shard in service at or above the cut before it can take another request.
    fn catch_up_with_highest(&mut self, now: Time) {
        for shard in self.shards.iter_mut().filter(|shard| shard.is_in_service()) {
            self.highest = self.highest.max(shard.versions.open());
            shard.advance_to(self.highest, now);
        }
    }

    fn follow_layout(&mut self, now: Time) {
        long_turn::expect(long_turn::LONG_WORK);
        let mut given: Vec<(ShardId, Placement)> = Vec::new();
        if let Some(View { layout, .. }) = self.admitted_view() {
            let me = self.config.worker;
            let placements = ShardId::all(layout.shards.len()).zip(&layout.shards);
            let mine = placements.filter(|(id, at)| at.owner == me.node && layout.owner(*id) == me);
            given.extend(mine.map(|(id, placement)| (id, placement.clone())));
        }
        let epoch_of = |id: ShardId| {
            given.binary_search_by_key(&id, |(id, _)| *id).ok().map(|at| given[at].1.epoch)
        };
        let taken = self.shards.iter().filter(|shard| epoch_of(shard.id) != Some(shard.epoch));
        for id in taken.map(|shard| shard.id).collect::<Vec<_>>() {
            self.give_up(now, id);
        }
        let view = self.view.as_ref().expect("there is a layout to follow");
        let (layout, worldline) = (&view.layout, view.frontier.worldline);
        self.loads.follow(layout, epoch_of, &mut self.garbage);
        for (id, placement) in given {
            if let Some(shard) = self.shards.get_mut(id) {
                if shard.is_loaded_only() {
                    shard.losses = Losses::since(worldline);
                }
                place(shard, &placement, now);
            } else if let (Phase::Loading(position), None) = (placement.phase, self.stop_at) {
                self.loads.want(id, placement.epoch, position, now);
            }
        }
        self.take_loaded(now);
        self.follow_migration_targets();
        self.follow_replica_hosts(now);
        self.uplink.send_states_soon();
    }

    /// Ends a shard's epoch here. If no other owner has put it in service yet, what is committed
    /// stays in memory.
    fn give_up(&mut self, now: Time, id: ShardId) {
        let view = self.view.as_ref().expect("a shard is loaded only under a view");
        let shard = self.shards.remove(id).expect("it is loaded");
        let committed = match view.layout.shards[id.index()].phase {
            _ if shard.adoption.is_some() && !planted("keep an adopted shard") => None,
            Phase::Loading(position) if !planted("drop a shard that is out of service") => {
                shard.versions.version_at(position).map(|version| (version, position))
            }
            _ => None,
        };
        let Some((version, position)) = committed else {
            return self.garbage.push(Box::new(shard));
        };
        reached("worker: keeps a shard that is out of service");
        let is_in_doubt = view.settings.copies == 1 && shard.is_probing();
        let mut recovered = shard.into_recovered(version, RECENT_BYTES, now, &mut self.garbage);
        recovered.is_only_in_memory |= is_in_doubt;
        self.loads.keep(id, position, recovered);
    }

    /// Gives the disk whatever work the loads have for it.
    pub(super) fn start_loads(&mut self, now: Time) {
        let Some(view) = self.view.as_ref().filter(|_| self.stop_at.is_none()) else { return };
        let (cluster, placements) = (view.cluster, &view.layout.shards);
        for shard in self.loads.poll_vacates(placements, view.revision) {
            self.disk.push_back(DiskTask { cluster, shard, work: Work::LetGo(view.revision) });
        }
        for (shard, epoch, position) in self.loads.poll_reads(now) {
            let seed = view.token_key.hash_seed(shard);
            let has_peers = placements[shard.index()].copies.len() > 1;
            let recent_bytes = if has_peers { RECENT_BYTES } else { 0 };
            let remote_preloaded = self.remote_preloads.take(shard);
            let work = Work::Load { epoch, position, seed, recent_bytes, remote_preloaded };
            self.disk.push_back(DiskTask { cluster, shard, work });
            self.copies.note_files(shard, view.revision);
        }
    }

    pub(super) fn finish_load(
        &mut self,
        now: Time,
        id: ShardId,
        epoch: Epoch,
        result: Result<Box<Recovered>, String>,
    ) {
        self.loads.handle_read(now, id, epoch, result, &mut self.garbage);
        self.take_loaded(now);
        self.uplink.send_states_soon();
        self.chores_at = now;
    }

    /// Begins the epoch of each shard that is given and in memory. A worker that is stopping takes
    /// one only in order to save it.
    fn take_loaded(&mut self, now: Time) {
        let is_stopping = self.stop_at.is_some();
        let is_wanted = |it: &Recovered| !is_stopping || it.is_only_in_memory;
        while let Some((id, position, recovered)) = self.loads.poll_loaded(is_wanted) {
            self.begin_epoch(now, id, position, *recovered);
        }
    }

    fn begin_epoch(&mut self, now: Time, id: ShardId, position: Position, mut loaded: Recovered) {
        let view = self.view.as_ref().expect("a shard is given by a view");
        let (placement, settings) = (&view.layout.shards[id.index()], &view.settings);
        let versions = Versions::new(id, settings.shards, view.frontier.cut[id], position);
        let mut writer = Writer::new(placement.epoch, position, loaded.footprint, settings.copies)
            .with_limits(self.config.tuning.log)
            .with_recent(std::mem::take(&mut loaded.recent));
        if loaded.is_only_in_memory {
            writer = writer.with_nothing_on_disk();
        }
        loaded.store.seed_draws(view.token_key.draw_seed(id, self.config.member.incarnation, now));
        let data = (loaded.store, loaded.receipts);
        let mut shard = Shard::new(id, placement.epoch, data, versions, writer);
        shard.losses = Losses::since(view.frontier.worldline);
        shard.tail = self.tail.is_some().then(Default::default);
        place(&mut shard, placement, now);
        self.shards.insert(shard);
        self.copies.note_files(id, view.revision);
    }

    /// A shard whose committed state would be lost if this process ended.
    pub fn only_in_memory(&self) -> Option<ShardId> {
        let owned =
            self.shards.iter().filter(|it| it.adoption.is_none() && it.writer.is_only_in_memory());
        let kept = self.loads.in_memory().filter(|(_, _, it)| it.is_only_in_memory);
        let first = owned.map(|shard| shard.id).chain(kept.map(|(id, ..)| id)).next();
        first.filter(|_| !planted("stop with a shard only in memory"))
    }

    /// A number that changes while this worker brings shards closer to service: it reads their
    /// files, their copies read theirs or are refilled, or it ends a snapshot that a refill waits for.
    pub(super) fn work_done(&self) -> u64 {
        let waiting = self.shards.iter().filter(|shard| shard.duty == Duty::AwaitingCopies);
        let is_refill_queued = waiting.clone().any(|shard| shard.writer.needs_refill());
        let ahead = self.compactor.shard().filter(|_| is_refill_queued);
        let shards = waiting.chain(ahead.and_then(|id| self.shards.get(id)));
        self.bytes_read + shards.map(|shard| shard.writer.work_done()).sum::<u64>()
    }

    pub(super) fn pause_for_release(&mut self, shards: &[(ShardId, Epoch)]) {
        for &(id, epoch) in shards {
            if let Some(shard) = self.shards.get_mut(id).filter(|shard| shard.epoch == epoch) {
                shard.is_paused = true;
            }
        }
    }

    /// Moves on the shards that were waiting for their copies or for the cut.
    pub(super) fn update_stages(&mut self, now: Time) {
        let (Some(view), is_stopping) = (&self.view, self.stop_at.is_some()) else { return };
        // Repairs take turns, and a shard that waits for one has no stalled disk.
        let repaired_at = self.shards.iter().map(|it| it.writer.repair_advanced_at()).max();
        for shard in self.shards.iter_mut() {
            shard.is_writable = shard.writer.is_writable();
            let is_repairing = shard.adoption.is_none() && shard.writer.is_only_in_memory();
            if is_repairing && !(is_stopping && planted("stop with a shard only in memory")) {
                shard.reported.1 = shard.reported.1.max(repaired_at.unwrap_or_default());
            }
            // Disks that make progress have not stalled, however long they take over a block.
            if shard.unpersisted_bytes() > 0 {
                shard.reported.1 = shard.reported.1.max(shard.writer.worked_at(shard.reported.0));
            }
            let committed = shard.versions.committed_position();
            let is_committed = shard.versions.oldest_uncommitted().is_none();
            shard.duty = match shard.duty {
                // Serving with too few copies would stall everyone who came to depend on it.
                Duty::AwaitingCopies if shard.writer.is_persisted(committed) => Duty::Loaded,
                Duty::Serving | Duty::Leaving { .. }
                    if (is_stopping || shard.is_paused)
                        && is_committed
                        && !shard.is_probing()
                        && !shard.writer.is_only_in_memory() =>
                {
                    Duty::Released
                }
                Duty::Adopted => {
                    let node = self.config.worker.node;
                    let waits =
                        shard.adoption.is_some_and(|it| it.awaits_own_disk(shard, node, now));
                    let is_done = is_committed
                        || (planted("release a tail once it is persisted")
                            && shard.versions.oldest_unpersisted().is_none());
                    if !is_done || waits {
                        continue;
                    }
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
        }
        self.loads.handle_vacated(id, revision);
        self.uplink.send_states_soon();
    }
}

/// Brings a loaded shard in line with its placement, which is of the same epoch.
pub(super) fn place(shard: &mut Shard, placement: &Placement, now: Time) {
    shard.duty = match (shard.duty, placement.phase) {
        (duty @ (Duty::Adopted | Duty::Released | Duty::Vacated), _)
        | (duty, Phase::Loading(_)) => duty,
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
    if shard.adoption.is_none_or(|adoption| adoption.has_blocks) {
        shard.writer.set_copies(&counted, now);
    }
}
