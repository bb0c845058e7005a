//! A *follower* has a shard in memory that another worker serves, and applies its log as that is
//! committed. If the shard is then given to this worker, its load reads only the last few blocks.
//!
//! The leader asks for followers on replica hosts, for a failover or for a move. The view asks for one
//! on a migration target. Each lasts for as long as it is asked for. An owner that hands a shard on may
//! be asked too, and then begins from what it has in memory.
//!
//! 1. It goes only to a position that ends a whole committed version. An owner gives one with each job,
//!    and the view gives one to a migration target. So it never applies a block that may be undone, nor
//!    a mirror's partial block while the whole one may yet be committed.
//! 2. It applies the blocks that have passed through this worker, if they form a chain from where it
//!    is to there. Otherwise it reads the files, from the start if they have been pruned.
//! 3. All that is done on disk threads, a step at a time. The event loop only keeps the blocks.
//! 4. Nothing depends on it. A load verifies that the log leads on from it, or else begins afresh.
//! 5. One that is only for a failover takes [spare memory](crate::memory), and gives way as that shrinks.

mod blocks;

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Position, ShardId, Time};
use tidemark_log::Replay;
use tidemark_proto::copy::Work as JobWork;
use tidemark_proto::{Followed, Following, Job, Phase, Purpose, View, WorkerId};

pub(super) use self::blocks::Block;
use self::blocks::Blocks;
use super::context::{Context, Timer};
use super::disk::{Advance, Source, Warm, Work};
use super::loads::Loads;
use super::memory;
use super::shard::Garbage;

/// Blocks are gathered for this long, so that one thread wakes once for all shards.
const STEP_EVERY: Duration = Duration::from_millis(50);
/// A step fails if the copy is being refilled, or a migration's files are pruned before they are open.
const MAX_FAILURES: u32 = 5;
/// A second failure in a row may be damage, which only the owner can repair. The leader tells it.
const NOTABLE_FAILURES: u32 = 2;
/// Times the failures so far. Together these outlast the second in which an idle owner gives a new position.
const RETRY_AFTER: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct Followers {
    asked: BTreeMap<ShardId, Purpose>,
    /// Of each copy that is kept here, the last position that its owner has called committed.
    committed: BTreeMap<ShardId, Position>,
    all: BTreeMap<ShardId, Follower>,
    /// The shards that are being migrated to this worker, each with a committed position.
    migrating: Vec<(ShardId, Position)>,
    step_at: Time,
    /// How much more of its machine's memory this worker may take, or has to give back.
    pub machine_spare_bytes: Option<i64>,
}

#[derive(Default)]
struct Follower {
    /// `None` before the first step has ended, and during any step.
    warm: Option<Warm>,
    /// The position and size of that, which stay known during a step that continues from it.
    reached: Option<(Position, usize)>,
    /// Set while a disk task is out. The follower is kept until then, so a shard has one at a time.
    stepping_to: Option<Position>,
    /// Whether its last step was from the start. What was committed meanwhile may be pruned already.
    is_fresh: bool,
    blocks: Blocks,
    failures: u32,
    retry_at: Time,
    has_given_up: bool,
}

impl Followers {
    pub fn handle_ask(&mut self, cx: &mut Context, now: Time, asked: Vec<(ShardId, Purpose)>) {
        self.asked = asked.into_iter().collect();
        cx.timers.set_by(Timer::Chores, now);
        self.step_at = now;
        cx.uplink.send_states_soon();
    }

    pub fn follow_layout(&mut self, cx: &Context, now: Time) {
        self.migrating =
            cx.view.iter().flat_map(|it| migrations_to(it, cx.config.worker)).collect();
        self.step_at = now;
    }

    /// Takes a shard that this worker has handed on, and follows it from there if it has been asked to.
    pub fn offer(&mut self, shard: ShardId, warm: Warm, garbage: &mut Garbage) {
        let is_wanted = self.asked.contains_key(&shard) && !planted("drop a shard that has moved");
        let follower = is_wanted.then(|| self.all.entry(shard).or_default());
        let is_new = |it: &&mut Follower| {
            it.reached.is_none() && it.stepping_to.is_none() && !it.has_given_up
        };
        let Some(follower) = follower.filter(is_new) else { return garbage.push(Box::new(warm)) };
        reached("follower: begins from what its worker served");
        follower.hold(Some(warm));
    }

    /// For each job that a copy is given. Its owner knew `committed` when it sent that.
    pub fn note_job(&mut self, shard: ShardId, committed: Position, job: &Job) {
        if job.is_garbled() {
            return;
        }
        if let Some(follower) = self.all.get_mut(&shard).filter(|it| !it.has_given_up) {
            follower.blocks.note(&job.work);
        }
        let reachable = match job.work {
            // A copy that lags is sent blocks that are committed already.
            JobWork::Block { prev, .. } => committed.min(prev),
            JobWork::Probe | JobWork::Prune { .. } => committed,
            _ => return,
        };
        self.committed.insert(shard, reachable);
    }

    /// Starts and ends followers, and gives the disk their next steps.
    pub fn review(&mut self, cx: &mut Context, now: Time, loads: &Loads) {
        if now < self.step_at || !cx.is_admitted() {
            return;
        }
        self.step_at = now + STEP_EVERY;
        self.give_way(cx);
        let Context { view, config, disk, garbage, is_stopping, .. } = cx;
        let view = view.as_ref().expect("it is admitted");
        let hosted = self.asked.keys().filter(|&&shard| is_host(view, config.worker, shard));
        let mut wanted: BTreeMap<_, _> =
            hosted.map(|&shard| (shard, self.committed.get(&shard).copied())).collect();
        wanted.extend(self.migrating.iter().map(|&(shard, at)| (shard, Some(at))));
        wanted.retain(|_, _| !*is_stopping);
        let is_over = |(shard, it): &(&ShardId, &Follower)| {
            !wanted.contains_key(shard) && !loads.is_given(**shard) && it.stepping_to.is_none()
        };
        for shard in self.all.iter().filter(is_over).map(|(&it, _)| it).collect::<Vec<_>>() {
            reached("follower: is dropped");
            garbage.push(Box::new(self.all.remove(&shard)));
            disk.push(view, shard, Work::Forget);
        }
        for (shard, committed) in wanted {
            let follower = self.all.entry(shard).or_default();
            let placement = &view.layout.shards[shard.index()];
            let is_beside_writer = placement.owner == config.worker.node;
            // Its load is a commit away, and would wait for a step longer than for the blocks themselves.
            let is_coming = placement.phase == Phase::Leaving { to: config.worker.node }
                && matches!(follower.progress(committed), Following::Warm(_));
            // One that is still in memory from its service here is about to be offered.
            let committed =
                committed.filter(|_| !loads.has(shard) && !is_coming && now >= follower.retry_at);
            let step = committed.and_then(|at| follower.begin_step(at, is_beside_writer));
            step.into_iter().for_each(|work| disk.push(view, shard, work));
        }
    }

    /// Ends followers that are only for a failover, the largest first, until the rest have room.
    fn give_way(&mut self, cx: &mut Context) {
        while !self.all.is_empty() && self.free_bytes(cx) < 0 && !planted("never give way") {
            let is_spare = |(shard, it): &(&ShardId, &mut Follower)| {
                self.asked.get(shard) == Some(&Purpose::Failover) && !it.has_given_up
            };
            let largest = self.all.iter_mut().filter(is_spare).max_by_key(|(_, it)| it.bytes());
            let Some((shard, follower)) = largest else { return };
            reached("follower: gives way to served data");
            tracing::info!(%shard, "memory is short, so this worker stops following");
            self.machine_spare_bytes.iter_mut().for_each(|it| *it += follower.bytes() as i64);
            follower.give_up(&mut cx.garbage);
            cx.uplink.send_states_soon();
        }
    }

    fn free_bytes(&self, cx: &Context) -> i64 {
        memory::free_for_followers(cx, self.bytes(), self.machine_spare_bytes)
    }

    pub fn bytes(&self) -> usize {
        self.all.values().map(Follower::bytes).sum()
    }

    pub fn handle_opened(
        &mut self,
        cx: &mut Context,
        now: Time,
        shard: ShardId,
        replay: Option<Replay>,
    ) {
        let follower = self.all.get_mut(&shard).expect("it is kept while a task is out");
        let Some(replay) = replay.filter(|_| !follower.has_given_up) else {
            follower.stepping_to = None;
            if !follower.has_given_up {
                follower.note_failure(cx, now);
            }
            return cx.timers.set_by(Timer::Chores, now);
        };
        if replay.is_from_start() && follower.reached.take().is_some() {
            reached("follower: starts over");
            cx.garbage.push(Box::new(follower.warm.take()));
        }
        let view = cx.view.as_ref().expect("a follower begins under a view");
        let source = Source::Files(replay, view.token_key.hash_seed(shard));
        let to = follower.stepping_to.expect("a task was out");
        let from = follower.warm.take();
        let can_wait = from.is_none() && self.asked.contains_key(&shard);
        cx.disk.push(view, shard, Work::Advance(Advance { from, to, source, can_wait }));
    }

    pub fn handle_advanced(
        &mut self,
        cx: &mut Context,
        now: Time,
        shard: ShardId,
        warm: Option<Warm>,
    ) {
        let follower = self.all.get_mut(&shard).expect("it is kept while a task is out");
        let committed = self.committed.get(&shard).copied();
        // No report need be hurried for a step that only keeps a follower warm.
        let is_news = !matches!(follower.progress(committed), Following::Warm(_))
            || !self.asked.contains_key(&shard);
        (follower.stepping_to, follower.is_fresh) = (None, follower.reached.is_none());
        follower.hold(warm);
        match follower.warm {
            _ if follower.has_given_up => follower.give_up(&mut cx.garbage),
            Some(_) => follower.failures = 0,
            None => follower.note_failure(cx, now),
        }
        if is_news {
            cx.uplink.send_states_soon();
        }
        // A load may be waiting for it.
        cx.timers.set_by(Timer::Chores, now);
    }

    /// Whether a load should wait for a step. One that reads from the start may take longer than the load.
    pub fn is_worth_waiting_for(&self, shard: ShardId) -> bool {
        self.all.get(&shard).is_some_and(|it| it.stepping_to.is_some() && it.reached.is_some())
    }

    /// For the load of a shard that has been given to this worker.
    pub fn take(&mut self, shard: ShardId, garbage: &mut Garbage) -> Option<Warm> {
        self.all.get(&shard).filter(|it| it.stepping_to.is_none())?;
        let Follower { warm, blocks, .. } = self.all.remove(&shard)?;
        garbage.push(Box::new(blocks));
        warm
    }

    pub fn report(&self, cx: &Context) -> Followed {
        let progress = |(&shard, it): (&ShardId, &Follower)| {
            let committed = self.committed.get(&shard).filter(|_| self.asked.contains_key(&shard));
            (shard, it.progress(committed.copied()))
        };
        let unreadable = self.all.iter().filter(|(_, it)| it.failures >= NOTABLE_FAILURES);
        Followed {
            asked: self.asked.iter().map(|(&shard, &purpose)| (shard, purpose)).collect(),
            shards: self.all.iter().map(progress).collect(),
            unreadable: unreadable.map(|(&shard, _)| shard).collect(),
            free_bytes: self.free_bytes(cx).max(0) as u64,
        }
    }
}

impl Follower {
    fn hold(&mut self, warm: Option<Warm>) {
        self.reached = warm.as_ref().map(|it| (it.position, it.memory_bytes()));
        self.warm = warm;
    }

    fn begin_step(&mut self, committed: Position, is_beside_writer: bool) -> Option<Work> {
        let base = self.reached.map(|(position, _)| position);
        let is_there = base.is_some_and(|base| base.offset >= committed.offset);
        // A read that stopped short of the blocks in hand would need another, from files that may be gone by then.
        let is_early = self.blocks.begin_after(committed);
        if is_there || is_early || self.stepping_to.is_some() || self.has_given_up {
            return None;
        }
        self.stepping_to = Some(committed);
        Some(match self.blocks.take_chain(base, committed) {
            Some(blocks) => {
                let source = Source::Blocks(blocks);
                Work::Advance(Advance {
                    from: self.warm.take(),
                    to: committed,
                    source,
                    can_wait: false,
                })
            }
            None => Work::OpenReplay { base, committed, is_beside_writer },
        })
    }

    fn progress(&self, committed: Option<Position>) -> Following {
        let is_behind = |at: Position, committed: Position| {
            Following::is_far(at, committed) || (self.is_fresh && at.offset < committed.offset)
        };
        match self.reached {
            _ if self.has_given_up => Following::GivenUp,
            None => Following::Reading,
            Some((at, _)) if committed.is_some_and(|it| is_behind(at, it)) => Following::Behind,
            Some((at, _)) => Following::Warm(at),
        }
    }

    fn bytes(&self) -> usize {
        self.reached.map_or(0, |(_, bytes)| bytes) + self.blocks.bytes()
    }

    fn note_failure(&mut self, cx: &mut Context, now: Time) {
        self.failures += 1;
        self.retry_at = now + RETRY_AFTER * self.failures;
        if self.failures >= MAX_FAILURES {
            reached("follower: cannot read its copy");
            self.give_up(&mut cx.garbage);
        }
        if self.failures >= NOTABLE_FAILURES {
            cx.uplink.send_states_soon();
        }
    }

    fn give_up(&mut self, garbage: &mut Garbage) {
        let (stepping_to, failures) = (self.stepping_to, self.failures);
        let ended = Follower { has_given_up: true, stepping_to, failures, ..Follower::default() };
        garbage.push(Box::new(std::mem::replace(self, ended)));
    }
}

fn is_host(View { layout, .. }: &View, me: WorkerId, shard: ShardId) -> bool {
    layout.shards.get(shard.index()).is_some_and(|placement| {
        placement.owner != me.node
            && placement.copies.contains(&me.node)
            && layout.worker_on(me.node, shard) == me
    })
}

/// The migration target of a shard that is out of service already has it in memory.
fn migrations_to(view: &View, me: WorkerId) -> impl Iterator<Item = (ShardId, Position)> {
    let placements = ShardId::all(view.settings.shards).zip(&view.layout.shards);
    placements.filter_map(move |(shard, at)| {
        let target = at.migration_target.filter(|_| !matches!(at.phase, Phase::Loading(_)))?;
        ((at.owner, target.index) == (me.node, me.index)).then_some((shard, target.position))
    })
}
