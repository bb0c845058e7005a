//! Gives each component its turn when a timer is due.
//!
//! *Tending* is what a commit waits for, and runs after any event that may have moved one on. *Chores* are
//! everything else, and run every few milliseconds unless the worker is idle.

use std::time::Duration;

use tidemark_dpr::probe::planted;
use tidemark_dpr::{Now, Time};

use super::context::{CHORES_EVERY, Context, Timer};
use super::reporting::Sources;
use super::shard::Shard;
use super::{Exit, Worker, memory, ownership};

pub(super) const IDLE_CHORES_EVERY: Duration = Duration::from_millis(100);
/// A worker that waits for a leader, or for its first shard, wakes ever more seldom. A long wait may be for
/// want of processors, and hundreds of workers that kept waking would prolong it.
const CHORES_PER_WAIT: u32 = 32;
const BRIEF_WAIT: Duration = Duration::from_secs(2);
/// Left to requests between two steps of expiry, while more keys are due.
const EXPIRY_PAUSE: Duration = Duration::from_micros(100);

impl Worker {
    /// Does whatever is due. Call it after each batch of events; it is cheap when nothing is.
    pub fn tick(&mut self, now: Now) {
        self.feeder.note_time(now.time);
        if self.cx.timers.take(Timer::Mirror, now.time) {
            self.feeder.review_lateness(&mut self.cx);
        }
        if self.requests.budget.has_lacked_disk {
            self.cx.timers.set_by(Timer::Chores, now.time + CHORES_EVERY);
        }
        if self.cx.timers.take(Timer::Chores, now.time) {
            self.do_chores(now);
        }
        if self.cx.timers.take(Timer::Chains, now.time) {
            self.chains.tick(&mut self.cx, now, &mut self.requests);
        }
        if self.publisher.take_news(&self.cx.audience) {
            self.hasten_messages(now.time);
        }
        if self.cx.timers.take(Timer::SnapshotStep, now.time) {
            let is_log_waiting = self.requests.budget.disks.should_snapshots_yield();
            self.compactor.step(&mut self.cx, now.time, is_log_waiting);
        }
        if self.cx.timers.take(Timer::Tend, now.time) {
            self.tend(now);
        }
        if self.cx.timers.take(Timer::Outflow, now.time) {
            self.replication.let_out(&mut self.cx, now.time);
        }
        if !self.requests.waiters.is_empty() {
            self.requests.waiters.review(&mut self.cx, now);
        }
        self.tick_trunks(now);
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.cx.timers.next().into_iter().chain(self.trunks.channels.next_deadline()).min()
    }

    /// Seals what is due, sends log blocks to their copies, and reports what they have persisted.
    pub(super) fn tend(&mut self, both_clocks: Now) {
        let now = both_clocks.time;
        self.cx.timers.set(Timer::Tend, now + IDLE_CHORES_EVERY);
        if self.cx.config.tuning.mirrors
            && let Some(sealed) = self.feeder.review(&mut self.cx, now)
        {
            self.publish_tail();
            self.feeder.begin_streams(&mut self.cx, now, sealed);
        }
        let cx = &mut self.cx;
        if !cx.uplink.has_lease(both_clocks) {
            self.requests.durable_reads.refuse_all(&mut cx.links);
        }
        self.mirror.review(cx, now);
        self.replication.review_grants(cx, now);
        seal_versions(cx, now, self.requests.budget.disks.wants_seal());
        self.replication.send_jobs(cx, now);
        ownership::update_stages(cx, now, self.feeder.expects_mirror());
        let sources = Sources {
            has_lacked_memory: &mut self.requests.budget.has_lacked_memory,
            ownership: &self.ownership,
            subscribers: &mut self.subscribers,
            unreached: &self.replication.unreached,
            requests: self.requests.count,
            compactor: &self.compactor,
        };
        self.reporter.report(cx, both_clocks, sources);
        self.backups.drain_taps(cx, now);
        self.requests.review_backpressure(cx, now);
        self.cut_off_slow_backup(now);
    }

    /// Asks for an early commit of versions that hold messages, as a waiting session would.
    fn hasten_messages(&mut self, now: Time) {
        let cx = &mut self.cx;
        if planted("publish before the commit") {
            self.publisher.send_early(cx);
        } else if let Some(worldline) = cx.view.as_ref().map(|view| view.frontier.worldline) {
            self.reporter.handle_awaited(cx, now, worldline, cx.highest);
        }
    }

    pub(super) fn cut_off_slow_backup(&mut self, now: Time) {
        if let Some(link) = self.backups.too_far_behind(now) {
            tracing::warn!("cutting off a backup that cannot keep up with the writes");
            self.close(now, link);
        }
    }

    pub(super) fn do_chores(&mut self, now: Now) {
        while let Some(link) = self.publisher.too_far_behind(now.time) {
            self.close(now.time, link);
        }
        self.witness.tick(now.time);
        let workers = || self.cx.view.as_ref().map_or(0, |view| view.layout.members().count());
        let totals = [self.requests.count, self.requests.large_reply_bytes];
        self.hop_advice.review(now.time, totals, workers);
        let cx = &mut self.cx;
        cx.uplink.tick(now.time, cx.view.as_ref(), cx.is_stopping, &mut cx.links);
        self.serve_uplink(now.time);
        let cx = &mut self.cx;
        self.ownership.start_loads(cx, now.time);
        self.ownership.followers.review(cx, now.time, &self.ownership.loads);
        self.replication.unreached.send_probes(cx, now.time);
        self.host.read_copies(cx);
        self.host.tidy_shared_logs(cx, now.time);
        self.ageing.review(cx, now);
        let has_more_to_expire = self.requests.expire(cx, now);
        for shard in cx.shards.iter_mut() {
            shard.writer.tick(now.time);
            cx.garbage.extend(std::iter::from_fn(|| shard.store.take_garbage()));
        }
        memory::trim_watches(cx);
        self.chains.do_chores(cx, now.time);
        self.functions.do_chores(cx, now);
        self.space.review(cx, now.time, &mut self.requests.budget);
        self.compactor.plan(cx, now.time, &mut self.space);
        self.scrubber.scrub(cx, now.time);
        self.ownership.tail.iter_mut().for_each(|tail| tail.trim(now.time));
        if !planted("only a record shows a commit") {
            self.witness.note_commits(cx, now.time);
        }
        if self.shutdown.review(cx, now.time, &self.ownership, &self.witness, &mut self.host) {
            self.exit.get_or_insert(Exit::Stopped);
        }
        let is_quiet = !cx.is_stopping
            && cx.uplink.has_leader()
            && !self.scrubber.is_hurrying()
            && !self.space.is_any_short()
            && !self.space.is_inquiring(now.time)
            && cx.shards.iter().all(|shard| shard.is_quiet(now.wall, IDLE_CHORES_EVERY));
        let is_waiting = !cx.is_stopping
            && !is_quiet
            && (!cx.uplink.has_leader() || !cx.shards.iter().any(Shard::is_in_service));
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now.time));
        let waited = now.time - self.waiting_since.unwrap_or(now.time);
        let pause = match is_quiet {
            _ if has_more_to_expire => EXPIRY_PAUSE,
            true => IDLE_CHORES_EVERY,
            false => (waited.saturating_sub(BRIEF_WAIT) / CHORES_PER_WAIT)
                .clamp(CHORES_EVERY, IDLE_CHORES_EVERY),
        };
        cx.timers.set(Timer::Chores, now.time + pause);
        cx.tend_by(now.time);
    }
}

/// Opens the next version if any shard's is due to be sealed, or if any can be and `is_urgent`.
/// All of a worker's shards move together.
fn seal_versions(cx: &mut Context, now: Time, is_urgent: bool) {
    let checkpoint = cx.config.tuning.checkpoint;
    let is_due = |shard: &Shard| {
        // A shard that is being wound up has nothing to wait for.
        let is_working = cx.is_open_for_work() && shard.is_serving() && !shard.is_paused;
        let interval = if is_working && !is_urgent { checkpoint } else { Duration::ZERO };
        shard.versions.open() == cx.highest
            && shard.versions.seal_due(interval).is_some_and(|due| due <= now)
    };
    if cx.shards.iter().any(is_due) {
        cx.highest = cx.highest.next();
    }
    for shard in cx.shards.iter_mut().filter(|shard| shard.is_in_service()) {
        shard.advance_to(cx.highest, now);
        shard.versions.keep_schedule(checkpoint);
        if let Some(due) = shard.versions.seal_due(checkpoint) {
            cx.timers.set_by(Timer::Tend, due);
        }
    }
}
