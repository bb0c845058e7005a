//! Following the view: loading, serving, committing, rolling back and letting go.

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Epoch, Frontier, Losses, Position, ShardId, Time, Versions, long_turn};
use tidemark_log::{LoadError, TailMemory, Writer};
use tidemark_proto::{CopyQuorum, Phase, Placement, Revision, View};

use super::context::{Context, Timer};
use super::disk::{Recovered, Warm, Work};
use super::followers::Followers;
use super::loads::Loads;
use super::shard::{Duty, Retiring, Shard};
use super::tail::{Inheritance, Tail};

/// A copy that lacks no more than this of what a new owner has loaded is sent only what it lacks.
const RECENT_BYTES: u64 = 4 << 20;

/// The shards that are on their way into or out of this worker, and what it would leave a
/// successor.
#[derive(Default)]
pub(super) struct Ownership {
    pub loads: Loads,
    pub followers: Followers,
    pub tail: Option<Tail>,
}

impl Ownership {
    /// Keeps a tail in `memory`, and offers to adopt the one that is there.
    pub fn open_tail(&mut self, memory: Box<dyn TailMemory>, now: Time) {
        self.tail = Some(Tail::open(memory, now));
    }

    /// Whether shards may be in service in this worker's name that it has yet to take on.
    pub fn is_yet_to_adopt(&self) -> bool {
        self.tail.as_ref().is_some_and(|tail| tail.has_inheritance())
    }

    pub fn is_adopting(&self, cx: &Context) -> bool {
        self.is_yet_to_adopt() || cx.shards.iter().any(|shard| shard.adoption.is_some())
    }

    /// Brings the shards in line with the view's cut, by a rollback if its world-line is new.
    pub fn follow_cut(&mut self, cx: &mut Context, now: Time, is_new_worldline: bool) {
        let Frontier { cut, worldline, .. } =
            &cx.view.as_ref().expect("there is a cut to follow").frontier;
        for shard in cx.shards.iter_mut() {
            match is_new_worldline {
                // However many world-lines have passed, a shard's cut moves only on its own
                // reports.
                true => shard.roll_back(cut[shard.id], *worldline, now, &mut cx.garbage),
                false => shard.commit(cut[shard.id], &mut cx.garbage),
            }
        }
        if is_new_worldline {
            cx.highest = cut.highest().next();
        }
        self.tail.iter_mut().for_each(|tail| adopt(cx, now, tail));
        cx.shards.note_moved_on();
        // Every shard in service must be at or above the cut before it takes another request.
        for shard in cx.shards.iter_mut().filter(|shard| shard.is_in_service()) {
            cx.highest = cx.highest.max(shard.versions.open());
            shard.advance_to(cx.highest, now);
        }
    }

    pub fn follow_layout(&mut self, cx: &mut Context, now: Time) {
        long_turn::expect(long_turn::LONG_WORK);
        let mut given: Vec<(ShardId, Placement)> = Vec::new();
        if let Some(View { layout, .. }) = cx.view.as_ref().filter(|_| cx.is_admitted()) {
            let me = cx.config.worker;
            let placements = ShardId::all(layout.shards.len()).zip(&layout.shards);
            let mine = placements.filter(|(id, at)| at.owner == me.node && layout.owner(*id) == me);
            given.extend(mine.map(|(id, placement)| (id, placement.clone())));
        }
        let epoch_of = |id: ShardId| {
            given.binary_search_by_key(&id, |(id, _)| *id).ok().map(|at| given[at].1.epoch)
        };
        let taken = cx.shards.iter().filter(|shard| epoch_of(shard.id) != Some(shard.epoch));
        for id in taken.map(|shard| shard.id).collect::<Vec<_>>() {
            self.give_up(cx, now, id);
        }
        let view = cx.view.as_ref().expect("there is a layout to follow");
        let (layout, worldline) = (&view.layout, view.frontier.worldline);
        for (id, position, recovered) in self.loads.follow(layout, epoch_of) {
            self.followers.offer(id, Warm::of_served(position, recovered), &mut cx.garbage);
        }
        for (id, placement) in given {
            if let Some(shard) = cx.shards.get_mut(id) {
                if shard.is_loaded_only() {
                    shard.losses = Losses::since(worldline);
                }
                place(shard, &placement, view, now);
            } else if let (Phase::Loading(position), false) = (placement.phase, cx.is_stopping) {
                tracing::debug!(shard = %id, "given");
                self.loads.want(id, placement.epoch, position, now);
            }
        }
        self.take_loaded(cx, now);
        self.followers.follow_layout(cx, now);
        cx.uplink.send_states_soon();
    }

    /// Ends a shard's epoch here. If no other owner has put it in service yet, what is committed
    /// stays in memory.
    fn give_up(&mut self, cx: &mut Context, now: Time, id: ShardId) {
        let view = cx.view.as_ref().expect("a shard is loaded only under a view");
        let shard = cx.shards.remove(id).expect("it is loaded");
        let committed = match view.layout.shards[id.index()].phase {
            _ if shard.adoption.is_some() && !planted("keep an adopted shard") => None,
            Phase::Loading(position) if !planted("drop a shard that is out of service") => {
                shard.versions.version_at(position).map(|version| (version, position))
            }
            _ => None,
        };
        let Some((version, position)) = committed else {
            return cx.garbage.push(Box::new(shard));
        };
        reached("worker: keeps a shard that is out of service");
        let is_in_doubt = view.settings.copies == 1 && shard.is_probing();
        let mut recovered = shard.into_recovered(version, RECENT_BYTES, now, &mut cx.garbage);
        recovered.is_only_in_memory |= is_in_doubt;
        self.loads.keep(id, position, recovered);
    }

    /// Gives the disk whatever work the loads have for it.
    pub fn start_loads(&mut self, cx: &mut Context, now: Time) {
        let Some(view) = cx.view.as_ref().filter(|_| !cx.is_stopping) else { return };
        let placements = &view.layout.shards;
        for shard in self.loads.poll_vacates(placements, view.revision) {
            cx.disk.push(view, shard, Work::LetGo(view.revision));
        }
        for (shard, epoch, position) in
            self.loads.poll_reads(now, |shard| !self.followers.is_worth_waiting_for(shard))
        {
            let seed = view.token_key.hash_seed(shard);
            let has_peers = placements[shard.index()].copies.len() > 1;
            let recent_bytes = if has_peers { RECENT_BYTES } else { 0 };
            let warm = self.followers.take(shard, &mut cx.garbage);
            tracing::debug!(%shard, is_followed = warm.is_some(), "loading");
            let work = Work::Load { epoch, position, seed, recent_bytes, warm };
            cx.disk.push(view, shard, work);
            cx.disk.files.note_files(shard, view.revision);
        }
    }

    pub fn finish_load(
        &mut self,
        cx: &mut Context,
        now: Time,
        id: ShardId,
        epoch: Epoch,
        result: Result<Box<Recovered>, LoadError>,
    ) {
        tracing::debug!(shard = %id, has_worked = result.is_ok(), "the load is over");
        let has_peers = cx.view.iter().any(|it| it.layout.shards[id.index()].copies.len() > 1);
        self.loads.handle_read(now, (id, epoch), result, has_peers, &mut cx.garbage);
        self.take_loaded(cx, now);
        cx.uplink.send_states_soon();
        cx.timers.set_by(Timer::Chores, now);
    }

    /// Begins the epoch of each shard that is given and in memory. A worker that is stopping takes
    /// one only in order to save it.
    fn take_loaded(&mut self, cx: &mut Context, now: Time) {
        let is_stopping = cx.is_stopping;
        let is_wanted = |it: &Recovered| !is_stopping || it.is_only_in_memory;
        while let Some((id, position, recovered)) = self.loads.poll_loaded(is_wanted) {
            self.begin_epoch(cx, now, id, position, *recovered);
        }
    }

    fn begin_epoch(
        &mut self,
        cx: &mut Context,
        now: Time,
        id: ShardId,
        position: Position,
        mut loaded: Recovered,
    ) {
        let view = cx.view.as_ref().expect("a shard is given by a view");
        let (placement, settings) = (&view.layout.shards[id.index()], &view.settings);
        let versions = Versions::new(id, settings.shards, view.frontier.cut[id], position);
        let mut writer = Writer::new(placement.epoch, position, loaded.footprint, settings.copies)
            .with_limits(cx.config.tuning.log)
            .with_recent(std::mem::take(&mut loaded.recent));
        if loaded.is_only_in_memory {
            writer = writer.with_nothing_on_disk();
        }
        loaded.store.seed_draws(view.token_key.draw_seed(id, cx.config.member.incarnation, now));
        let data = (loaded.store, loaded.receipts);
        let mut shard =
            Shard::new(id, placement.epoch, data, versions, writer).with_audience(&cx.audience);
        shard.files.log_effects = loaded.log_effects;
        shard.losses = Losses::since(view.frontier.worldline);
        shard.tail = (self.tail.is_some() || cx.config.tuning.mirrors).then(Default::default);
        place(&mut shard, placement, view, now);
        cx.shards.insert(shard);
        cx.disk.files.note_files(id, view.revision);
    }

    /// A shard whose committed state would be lost if this process ended.
    pub fn only_in_memory(&self, cx: &Context) -> Option<ShardId> {
        let owned =
            cx.shards.iter().filter(|it| it.adoption.is_none() && it.writer.is_only_in_memory());
        let kept = self.loads.in_memory().filter(|(_, _, it)| it.is_only_in_memory);
        let first = owned.map(|shard| shard.id).chain(kept.map(|(id, ..)| id)).next();
        first.filter(|_| !planted("stop with a shard only in memory"))
    }

    /// The disk has closed a shard's files, as it was asked to under the view of `revision`.
    pub fn finish_vacating(&mut self, cx: &mut Context, id: ShardId, revision: Revision) {
        if let Some(shard) = cx.shards.get_mut(id).filter(|s| s.duty == Duty::Vacating(revision)) {
            shard.duty = Duty::Vacated;
        }
        self.loads.handle_vacated(id, revision);
        cx.uplink.send_states_soon();
    }
}

/// Once this process is admitted, takes on the epochs in its tail that have not ended.
fn adopt(cx: &mut Context, now: Time, tail: &mut Tail) {
    let Some(view) = cx.view.as_ref().filter(|_| cx.is_admitted()) else { return };
    let Some(Inheritance { cluster, worldline, shards }) = tail.take_inheritance() else {
        return;
    };
    for mut shard in shards.into_iter().filter(|_| cluster == view.cluster) {
        let (placement, cut) = (&view.layout.shards[shard.id.index()], view.frontier.cut[shard.id]);
        if placement.epoch != shard.epoch || matches!(placement.phase, Phase::Loading(_)) {
            continue;
        }
        reached("tail: a shard is adopted");
        if worldline == view.frontier.worldline || planted("adopt into the view's world-line") {
            shard.commit(cut, &mut cx.garbage);
        } else {
            reached("tail: is from before a rollback");
            shard.roll_back(cut, view.frontier.worldline, now, &mut cx.garbage);
        }
        shard.reported = (shard.writer.committed(), now);
        place(&mut shard, placement, view, now);
        cx.disk.files.note_files(shard.id, view.revision);
        cx.shards.insert(shard);
    }
    cx.uplink.send_states_soon();
}

/// Brings a loaded shard in line with its placement, which is of the same epoch.
fn place(shard: &mut Shard, placement: &Placement, view: &View, now: Time) {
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
    // An adopter cannot catch a copy up, and one of the two that hold the last commit may be retiring.
    if shard.adoption.is_none() {
        counted.retain(|node| Some(*node) != placement.retiring);
    }
    if shard.adoption.is_none_or(|adoption| adoption.has_blocks) {
        shard.writer.set_quorum(CopyQuorum::of(view, shard.id));
        shard.writer.set_copies(&counted, now);
    }
}

pub(super) fn pause_for_release(cx: &mut Context, shards: &[(ShardId, Epoch)]) {
    for &(id, epoch) in shards {
        if let Some(shard) = cx.shards.get_mut(id).filter(|shard| shard.epoch == epoch) {
            shard.is_paused = true;
        }
    }
}

/// Moves on the shards that were waiting for their copies or for the cut.
///
/// While the worker `expects_mirror`, no shard is called loaded. It would enter service with no stream,
/// and one shard that can have no offer makes those of all the others useless.
pub(super) fn update_stages(cx: &mut Context, now: Time, expects_mirror: bool) {
    let (Some(view), is_stopping) = (&cx.view, cx.is_stopping) else { return };
    // Repairs take turns, and a shard that waits for one has no stalled disk.
    let repaired_at = cx.shards.iter().map(|it| it.writer.repair_advanced_at()).max();
    for shard in cx.shards.iter_mut() {
        shard.is_writable = shard.writer.is_writable();
        shard.files.deferred_write_bytes = shard.writer.deferred_write_bytes();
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
            Duty::AwaitingCopies if expects_mirror => continue,
            // Serving with too few copies would stall everyone who came to depend on it.
            Duty::AwaitingCopies if shard.writer.is_persisted(committed) => {
                tracing::debug!(shard = %shard.id, "its copies are open");
                Duty::Loaded
            }
            Duty::Serving | Duty::Leaving { .. }
                if (is_stopping || shard.is_paused)
                    && is_committed
                    && !shard.is_probing()
                    && !shard.writer.is_only_in_memory() =>
            {
                Duty::Released
            }
            Duty::Adopted => {
                let next = match view.layout.shards[shard.id.index()].phase {
                    Phase::Leaving { to } => to,
                    _ => cx.config.worker.node,
                };
                let waits = shard.adoption.is_some_and(|it| it.awaits_disk(shard, next, now));
                let is_done = is_committed
                    || (planted("release a tail once it is persisted")
                        && shard.versions.oldest_unpersisted().is_none());
                if !is_done || waits {
                    continue;
                }
                tracing::debug!(shard = %shard.id, "its tail is committed");
                Duty::Released
            }
            Duty::Leaving { to } if !(is_committed && shard.writer.holds(to, committed)) => {
                continue;
            }
            Duty::Leaving { to } if to == cx.config.worker.node => {
                cx.disk.push(view, shard.id, Work::LetGo(view.revision));
                Duty::Vacating(view.revision)
            }
            Duty::Leaving { .. } => {
                reached("worker: releases a shard that is moving");
                Duty::Released
            }
            _ => continue,
        };
        cx.uplink.send_states_soon();
    }
}
