//! Takes each open chain of this worker's shards through its checks, its steps and its closing.
//!
//! A [`Driver`] is always in one place: ready to go on, with the [`Peers`], waiting for a mirror, or put
//! off in one of the [`Queues`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow::{self, Break, Continue};

use bytes::Bytes;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ChainNumber, ChainRecord, Edge, RanAt, ShardId, Time, Version, WorldLine};
use tidemark_proto::{
    ChainClosed, HoldId, HoldRelease, Link, Member, ReplyLimit, StepResult, View, WorkerToClient,
    take_step,
};

use super::checks::Shards;
use super::driver::Driver;
use super::peers::{Asked, ChainId, Peers};
use super::queues::{Queues, Wait};
use super::{Cost, Operation, Turn};
use crate::context::Context;
use crate::mirrors::may_step_follow;
use crate::shard::{Shard, StepContext};

#[derive(Default)]
pub(super) struct Drivers {
    worldline: WorldLine,
    drivers: BTreeMap<ChainId, Box<Driver>>,
    places: Places,
}

/// Where the drivers are, unless they are with the peers.
#[derive(Default)]
struct Places {
    ready: VecDeque<ChainId>,
    awaiting_mirror: Vec<(RanAt, ChainId)>,
    queues: Queues,
    /// The first of each queue, which go to their shards although others wait.
    probes: Vec<ChainId>,
}

impl Drivers {
    /// Drives exactly the chains that this worker's shards now have. Every driver is made ready, so
    /// the peers must have forgotten theirs.
    pub fn follow(&mut self, cx: &Context) {
        let Some(view) = &cx.view else { return };
        let (worldline, shards) = (view.frontier.worldline, view.settings.shards);
        let is_same_worldline = std::mem::replace(&mut self.worldline, worldline) == worldline;
        self.drivers.retain(|&(home, number), driver| {
            let shard = cx.shards.get(home).filter(|shard| shard.epoch == driver.epoch);
            let is_open = |shard: &Shard| shard.receipts.chains().is_open(number);
            let is_kept = shard.is_some_and(|shard| {
                is_same_worldline
                    || (planted("chains: a driver ignores rollbacks") && is_open(shard))
            });
            (driver.waits_since, driver.unanswered, driver.obstacle) = (None, 0, None);
            is_kept
        });
        for shard in cx.shards.iter().filter(|shard| shard.is_serving()) {
            for (number, record) in shard.receipts.chains().records() {
                if !self.drivers.contains_key(&(shard.id, number))
                    && !planted("chains: resume none")
                {
                    reached("chains: one is driven again from its record");
                    self.add(shard, number, record, shards);
                }
            }
        }
        self.places = Places { ready: self.drivers.keys().copied().collect(), ..Places::default() };
    }

    pub fn add(&mut self, home: &Shard, number: ChainNumber, record: &ChainRecord, shards: usize) {
        self.drivers.insert((home.id, number), Box::new(Driver::new(home, number, record, shards)));
        self.places.ready.push_back((home.id, number));
    }

    /// A link is told once, however many attempts have come on it.
    pub fn add_waiter(&mut self, chain: ChainId, link: Link, limit: ReplyLimit, cx: &Context) {
        if let Some(driver) = self.drivers.get_mut(&chain) {
            driver.waiters.retain(|&mut (other, _)| other != link && cx.links.is_open(other));
            driver.publisher = cx.visitor(link).and_then(|it| Some(it.client?.process()));
            driver.waiters.push((link, limit));
        }
    }

    /// Which of these holds may end, and how. Each answer stays true after a rollback or a failover of
    /// the home, since a chain that has not begun is then checked again in a later round.
    pub fn find_needless(&self, cx: &mut Context, holds: &[HoldId]) -> Vec<(HoldId, HoldRelease)> {
        let mut closings = BTreeMap::new();
        let release_of = |&id: &HoldId| {
            let (_, epoch, _) = id.round;
            let home = cx.shards.get_untouched(id.home);
            let home = home.filter(|home| home.is_serving() && home.epoch >= epoch)?;
            if home.receipts.chains().is_open(id.chain) {
                let driver = self.drivers.get(&(id.home, id.chain))?;
                let is_needed = driver.has_begun || driver.checks.was_asked(id.shard);
                return (!is_needed).then_some((id, HoldRelease::ForNow));
            }
            let closings = closings.entry(id.home).or_insert_with(|| home.uncommitted_closings());
            (!closings.contains(&id.chain)).then_some((id, HoldRelease::All))
        };
        holds.iter().filter_map(release_of).collect()
    }

    pub fn handle_mirrored(&mut self, cx: &Context) {
        let safe =
            self.places.awaiting_mirror.extract_if(.., |&mut (at, _)| may_step_follow(cx, at));
        self.places.ready.extend(safe.map(|(_, chain)| chain));
    }

    #[inline]
    pub fn has_ready(&self) -> bool {
        !self.places.ready.is_empty()
    }

    /// Takes the first of each queue, if it is time.
    pub fn probe(&mut self, cx: &mut Context, now: Time) {
        self.places.queues.take_probes(cx, now, &mut self.places.probes);
    }

    /// Takes every chain that is ready as far as it can go.
    pub fn run(&mut self, cx: &mut Context, with: &mut Turn, peers: &mut Peers) {
        let probes = std::mem::take(&mut self.places.probes);
        let (mut probes, mut buffer) = (probes.into_iter(), Vec::new());
        loop {
            let probe = probes.next();
            let Some(chain) = probe.or_else(|| self.places.ready.pop_front()) else { return };
            let driver = self.drivers.get_mut(&chain).expect("a driver is in one place");
            let (places, buffer, is_probe) = (&mut self.places, &mut buffer, probe.is_some());
            let mut drive = Drive { cx, with, peers, places, driver, buffer, is_probe };
            if drive.run() == Halt::Closed {
                self.drivers.remove(&chain);
            }
        }
    }

    pub fn write_request(&self, cx: &Context, (chain, shard): Asked, out: &mut Vec<u8>) {
        self.drivers[&chain].write_request(view_of(cx), shard, out);
    }

    /// Whatever has no result is put off.
    pub fn handle_results(
        &mut self,
        cx: &mut Context,
        now: Time,
        asked: Vec<Asked>,
        mut results: &[u8],
    ) {
        for (chain, shard) in asked {
            let driver = self.drivers.get_mut(&chain).expect("a driver is in one place");
            let result = take_step(&mut results).unwrap_or(StepResult::Later);
            if driver.unanswered > 0 {
                driver.unanswered -= 1;
                self.places.note_check(view_of(cx), driver, shard, result);
                self.places.ready.extend((driver.unanswered == 0).then_some(chain));
            } else if let StepResult::Ran(version, result) = result
                && driver.course.advance(result).is_ok()
            {
                self.places.note_step(driver, Edge { shard, version }, None);
                self.places.ready.push_back(chain);
            } else {
                self.places.put_off(cx, now, driver, Wait::Step(shard));
            }
        }
    }
}

impl Places {
    fn put_off(&mut self, cx: &mut Context, now: Time, driver: &mut Driver, wait: Wait) {
        match wait {
            Wait::Step(shard) => {
                _ = driver.waits_since.get_or_insert(view_of(cx).frontier.cut[shard])
            }
            _ => driver.waited_for = Some(wait),
        }
        self.queues.push(cx, now, wait, (driver.opened_at, driver.id));
    }

    fn note_check(&mut self, view: &View, driver: &mut Driver, shard: ShardId, result: StepResult) {
        let obstacle = match result {
            StepResult::Checked(version, findings) => {
                let epoch = view.layout.shards[shard.index()].epoch;
                driver.checks.note(shard, Some(epoch));
                driver.checked.retain(|earlier| earlier.shard != shard);
                driver.checked.push(Edge { shard, version });
                driver.course.learn(findings);
                None
            }
            StepResult::Contended(key) => Some(Wait::Key(shard, key)),
            StepResult::TooLong => Some(Wait::Time(shard)),
            StepResult::Later | StepResult::Ran(..) => Some(Wait::Check(shard)),
        };
        if obstacle != Some(Wait::Check(shard)) {
            self.ready.extend(self.queues.take_all(Wait::Check(shard)));
        }
        driver.obstacle = driver.obstacle.into_iter().chain(obstacle).min();
    }

    fn note_step(&mut self, driver: &mut Driver, at: Edge, unmirrored: Option<RanAt>) {
        (driver.last, driver.has_begun, driver.waits_since) = (Some(at), true, None);
        driver.unmirrored = unmirrored.into_iter().collect();
        self.ready.extend(self.queues.take_all(Wait::Step(at.shard)));
    }
}

/// Why a chain goes no further for now.
#[derive(PartialEq, Eq)]
enum Halt {
    /// It has been put in its next place.
    Waits,
    Closed,
}

/// One chain's share of a turn.
struct Drive<'a, 't> {
    cx: &'a mut Context,
    with: &'a mut Turn<'t>,
    peers: &'a mut Peers,
    places: &'a mut Places,
    driver: &'a mut Driver,
    buffer: &'a mut Vec<u8>,
    is_probe: bool,
}

impl Drive<'_, '_> {
    /// Runs the chain's operations for as long as their shards are here.
    fn run(&mut self) -> Halt {
        loop {
            let due = self.driver.due_checks(view_of(self.cx));
            let flow = if let Some(wait) = self.driver.obstacle.take()
                && !due.is_empty()
            {
                if !self.driver.has_begun && !matches!(wait, Wait::Time(_)) {
                    release(self.cx, self.peers, self.driver, false);
                }
                self.put_off(wait)
            } else if !due.is_empty() {
                self.check(due)
            } else if !self.driver.checked.is_empty() {
                self.depend_on_checks()
            } else {
                self.step()
            };
            if let Break(halt) = flow {
                return halt;
            }
        }
    }

    fn put_off(&mut self, wait: Wait) -> ControlFlow<Halt> {
        self.places.put_off(self.cx, self.with.now.time, self.driver, wait);
        Break(Halt::Waits)
    }

    fn must_queue(&self, wait: Wait) -> bool {
        !self.is_probe && self.places.queues.has(wait)
    }

    /// Runs one check that is here, which may spare the others. If there is none, it asks for all.
    fn check(&mut self, due: Shards) -> ControlFlow<Halt> {
        self.driver.rounds += 1;
        let is_down = |&shard: &ShardId| {
            self.must_queue(Wait::Check(shard)) || peer_with(self.cx, shard).is_none()
        };
        if let Some(shard) = due.iter().copied().find(|&shard| is_here(self.cx, shard)) {
            let operation = Operation::on(shard, view_of(self.cx).frontier.worldline);
            self.driver.checks.note(shard, None);
            self.buffer.clear();
            let request = self.driver.check_request(view_of(self.cx), shard, self.buffer);
            let result = operation.check(self.cx, self.with, request);
            if matches!(result, StepResult::Checked(..)) {
                self.driver.unmirrored.retain(|earlier| earlier.shard != shard);
                self.driver.unmirrored.extend(operation.unmirrored(self.cx));
            }
            let view = view_of(self.cx);
            self.places.note_check(view, self.driver, shard, result);
        } else if let Some(shard) = due.iter().copied().find(is_down) {
            self.driver.obstacle = Some(Wait::Check(shard));
        } else {
            for &shard in &due {
                let member = peer_with(self.cx, shard).expect("none is down");
                self.driver.checks.note(shard, None);
                self.peers.push(member, (self.driver.id, shard));
            }
            self.driver.unanswered = due.len() as u8;
            return Break(Halt::Waits);
        }
        Continue(())
    }

    /// Makes the next step depend on all that the checks have read, by way of the home. Otherwise a
    /// rollback could keep a debit, and take back the write that let its credit pass the check.
    fn depend_on_checks(&mut self) -> ControlFlow<Halt> {
        let (home, frontier) = (self.driver.id.0, &view_of(self.cx).frontier);
        let mut edges = self.driver.checked.clone();
        edges.extend(self.driver.last);
        edges.retain(|edge| !frontier.cut.covers(edge.shard, edge.version));
        let operation = Operation::on(home, frontier.worldline);
        self.await_mirrors(home)?;
        let (chain, begins) = (self.driver.id.1, self.driver.must_log_beginning());
        let depend = |shard: &mut Shard, with: &mut StepContext| {
            let first = shard.depend_on(None, with.now.time);
            let last = edges.iter().fold(first, |_, &it| shard.depend_on(Some(it), with.now.time));
            if begins {
                shard.record_beginning(chain);
            }
            last
        };
        let Ok(version) = operation.admit(self.cx, self.with, Cost::Nothing, depend) else {
            return self.put_off(Wait::Step(home));
        };
        self.driver.checked.clear();
        self.driver.has_begun |= begins;
        self.driver.has_logged_beginning |= begins;
        self.driver.last = Some(Edge { shard: home, version });
        self.driver.unmirrored = operation.unmirrored(self.cx).into_iter().collect();
        Continue(())
    }

    /// No operation on `shard` may follow from what only this machine knows of another.
    fn await_mirrors(&mut self, shard: ShardId) -> ControlFlow<Halt> {
        let is_awaited = |at: &RanAt| at.shard != shard && !may_step_follow(self.cx, *at);
        let Some(at) = self.driver.unmirrored.iter().copied().find(is_awaited) else {
            return Continue(());
        };
        reached("mirrors: a chain waits");
        self.places.awaiting_mirror.push((at, self.driver.id));
        Break(Halt::Waits)
    }

    fn step(&mut self) -> ControlFlow<Halt> {
        let operation @ Operation { shard, .. } = self.driver.next_operation(view_of(self.cx)).0;
        self.await_mirrors(shard)?;
        let course = &self.driver.course;
        let step = course.next_step();
        let step = step.filter(|_| !(planted("chains: pay nothing back") && course.is_stopped()));
        let must_queue = self.must_queue(Wait::Step(shard));
        self.is_probe = false;
        let Some(step) = step else {
            return if must_queue {
                self.put_off(Wait::Step(shard))
            } else {
                self.close(operation)
            };
        };
        if must_queue {
            return self.put_off(Wait::Step(shard));
        }
        if !is_here(self.cx, shard) {
            let Some(member) = peer_with(self.cx, shard) else {
                return self.put_off(Wait::Step(shard));
            };
            self.peers.push(member, (self.driver.id, shard));
            return Break(Halt::Waits);
        }
        self.buffer.clear();
        // An attempt that has not left this worker cannot be late.
        let step = ((self.driver.step_id(), Version(u64::MAX)), step, self.driver.publisher);
        let Some(version) = operation.run_step(self.cx, self.with, step, self.buffer) else {
            return self.put_off(Wait::Step(shard));
        };
        self.driver.course.advance(self.buffer).expect("the store has just given it");
        self.places.note_step(self.driver, Edge { shard, version }, operation.unmirrored(self.cx));
        Continue(())
    }

    fn close(&mut self, closing: Operation) -> ControlFlow<Halt> {
        let Driver { id: (home, chain), ref course, ref waiters, .. } = *self.driver;
        let mut reply = Vec::with_capacity(64);
        course.write_reply(&mut reply);
        let close = |shard: &mut Shard, with: &mut StepContext| {
            shard.close_chain(with, chain, (course, &reply), closing.after)
        };
        let operation = Operation { shard: home, ..closing };
        let Ok(Some(version)) = operation.admit(self.cx, self.with, Cost::Little, close) else {
            return self.put_off(Wait::Step(home));
        };
        let (worldline, reply) = (closing.worldline, Bytes::from(reply));
        for &(link, limit) in waiters {
            let reply = (reply.len() <= limit.bytes()).then(|| reply.clone());
            let closed = ChainClosed { worldline, home, chain, version, reply };
            self.cx.links.send(link, &WorkerToClient::ChainClosed(closed));
        }
        // Otherwise its shards keep their holds, until they ask and hear that the closing is committed.
        if !self.driver.may_go_on_after_rollback() {
            release(self.cx, self.peers, self.driver, true);
        }
        let queue = self.driver.waited_for.take();
        self.places.ready.extend(queue.and_then(|it| self.places.queues.take_first(it)));
        self.places.ready.extend(self.places.queues.take_all(Wait::Step(home)));
        Break(Halt::Closed)
    }
}

fn view_of(cx: &Context) -> &View {
    cx.view.as_ref().expect("a shard is loaded only under a view")
}

fn is_here(cx: &Context, shard: ShardId) -> bool {
    cx.shards.get(shard).is_some_and(Shard::is_serving)
}

/// The other worker that serves a shard.
fn peer_with(cx: &Context, shard: ShardId) -> Option<Member> {
    view_of(cx).layout.route(shard).filter(|&member| member != cx.config.member)
}

/// Ends what the shards hold for a chain that is closed, or has not begun.
fn release(cx: &mut Context, peers: &mut Peers, driver: &mut Driver, is_closed: bool) {
    let ((home, chain), round) = (driver.id, driver.round(view_of(cx).frontier.worldline));
    for (shard, release) in driver.checks.give_up(is_closed) {
        let id = HoldId { shard, home, chain, round };
        if let Some(member) = peer_with(cx, shard) {
            peers.release(member, id, release);
        } else if let Some(shard) = cx.shards.get_untouched(shard) {
            shard.release_chain(id, release);
        }
    }
}
