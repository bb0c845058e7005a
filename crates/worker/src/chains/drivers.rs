//! One *driver* for each open chain of this worker's shards.
//!
//! A driver is always in one place: ready to go on, with the [`Peers`], waiting for a mirror, or put off in the queue for
//! a shard that could not take its step. Such a queue sends one step every few milliseconds, and all
//! the rest as soon as that shard runs any.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_command::chain::{Course, Role, Step};
use tidemark_command::shard_of;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{ChainNumber, Edge, Epoch, RanAt, ShardId, StepId, Time, Version, WorldLine};
use tidemark_proto::{
    ChainClosed, Link, Links, ReplyLimit, Request, StepRequest, StepResult, View, WorkerToClient,
    put_step, take_step,
};

use super::peers::{ChainId, Peers};
use super::{Operation, Turn};
use crate::context::{Context, Timer};
use crate::mirrors::is_safe;
use crate::shard::{Shard, StepContext};

const PROBE_EVERY: Duration = Duration::from_millis(4);

struct Driver {
    /// The home's epoch when the driver was made.
    epoch: Epoch,
    course: Course,
    /// Where the last step ran.
    last: Option<Edge>,
    /// The same, if that was here and may not be mirrored yet.
    unmirrored: Option<RanAt>,
    /// The cut of the next operation's shard, when that first refused it.
    waits_since: Option<Version>,
    /// The memory that it was found to have room for.
    promised_bytes: usize,
    /// The links of the clients that wait for the reply, and the room that each has for it.
    waiters: SmallVec<[(Link, ReplyLimit); 1]>,
}

impl Driver {
    /// The next step, or else the closing.
    fn next_operation(&self, home: ShardId, view: &View) -> (Operation, Option<Step<'_>>) {
        let (step, cut) = (self.course.next_step(), &view.frontier.cut);
        let shard = step.map_or(home, |step| shard_of(step.slot(), view.settings.shards));
        let has_no_dependency = match step.map(|step| step.role) {
            Some(Role::Forward) => planted("chains: a step has no dependency"),
            Some(Role::PayBack { .. }) => planted("chains: a pay-back has no dependency"),
            None => planted("chains: the closing has no dependency"),
        };
        let after = self.last.filter(|it| !cut.covers(it.shard, it.version) && !has_no_dependency);
        let waited = self.waits_since.map_or(0, |since| cut[shard].0.saturating_sub(since.0));
        let versions_waited = waited.min(Request::MAX_VERSIONS_WAITED.into()) as u8;
        (Operation { shard, worldline: view.frontier.worldline, after, versions_waited }, step)
    }
}

#[derive(Default)]
pub(super) struct Drivers {
    worldline: WorldLine,
    drivers: BTreeMap<ChainId, Box<Driver>>,
    ready: VecDeque<ChainId>,
    awaiting_mirror: Vec<(RanAt, ChainId)>,
    /// By the shard that they wait for. No queue is empty.
    put_off: BTreeMap<ShardId, VecDeque<ChainId>>,
    /// The first of each queue, which go to their shards although others wait.
    probes: Vec<ChainId>,
    probe_at: Time,
    /// The sum over all drivers.
    pub promised_bytes: usize,
    result: Vec<u8>,
}

impl Drivers {
    /// Drives exactly the chains that this worker's shards now have. Every driver is made ready, so
    /// the peers must have forgotten theirs.
    pub fn follow(&mut self, cx: &Context) {
        let Some(view) = &cx.view else { return };
        let is_same_worldline = std::mem::replace(&mut self.worldline, view.frontier.worldline)
            == view.frontier.worldline;
        self.drivers.retain(|&(home, number), driver| {
            let shard = cx.shards.get(home).filter(|shard| shard.epoch == driver.epoch);
            let is_open =
                |shard: &Shard| shard.receipts.chains().records().any(|it| it.0 == number);
            shard.is_some_and(|shard| {
                is_same_worldline
                    || (planted("chains: a driver ignores rollbacks") && is_open(shard))
            })
        });
        for shard in cx.shards.iter().filter(|shard| shard.is_serving()) {
            for (number, record) in shard.receipts.chains().records() {
                if !self.drivers.contains_key(&(shard.id, number))
                    && !planted("chains: resume none")
                {
                    reached("chains: one is driven again from its record");
                    self.add(shard, number, Course::new(record.commands.clone()), None, 0);
                }
            }
        }
        self.drivers.values_mut().for_each(|driver| driver.waits_since = None);
        self.promised_bytes = self.drivers.values().map(|driver| driver.promised_bytes).sum();
        (self.put_off, self.probes, self.awaiting_mirror) = Default::default();
        self.ready = self.drivers.keys().copied().collect();
    }

    pub fn add(
        &mut self,
        home: &Shard,
        number: ChainNumber,
        course: Course,
        last: Option<Edge>,
        promised_bytes: usize,
    ) {
        self.promised_bytes += promised_bytes;
        let (epoch, waiters) = (home.epoch, SmallVec::new());
        let unmirrored = last.and(home.newest_seq()).map(|seq| RanAt::new(home.id, seq));
        let driver =
            Driver { epoch, course, last, unmirrored, waits_since: None, promised_bytes, waiters };
        self.drivers.insert((home.id, number), Box::new(driver));
        self.ready.push_back((home.id, number));
    }

    /// A link is told once, however many attempts have come on it.
    pub fn add_waiter(&mut self, chain: ChainId, link: Link, limit: ReplyLimit, links: &Links) {
        if let Some(driver) = self.drivers.get_mut(&chain) {
            driver.waiters.retain(|&mut (other, _)| other != link && links.is_open(other));
            driver.waiters.push((link, limit));
        }
    }

    pub fn handle_mirrored(&mut self, cx: &Context) {
        let safe = self.awaiting_mirror.extract_if(.., |&mut (at, _)| is_safe(cx, at));
        self.ready.extend(safe.map(|(_, chain)| chain));
    }

    #[inline]
    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn run(&mut self, cx: &mut Context, with: &mut Turn, peers: &mut Peers) {
        for chain in std::mem::take(&mut self.probes) {
            self.advance(cx, with, peers, chain, true);
        }
        while let Some(chain) = self.ready.pop_front() {
            self.advance(cx, with, peers, chain, false);
        }
    }

    /// Runs a chain's operations for as long as their shards are here.
    fn advance(
        &mut self,
        cx: &mut Context,
        with: &mut Turn,
        peers: &mut Peers,
        chain @ (home, number): ChainId,
        mut is_probe: bool,
    ) {
        loop {
            let driver = self.drivers.get_mut(&chain).expect("a driver is in one place");
            let view = cx.view.as_ref().expect("a shard is loaded only under a view");
            let (operation @ Operation { shard, .. }, step) = driver.next_operation(home, view);
            if let Some(at) = driver.unmirrored.filter(|&at| at.shard != shard && !is_safe(cx, at))
            {
                reached("mirrors: a chain waits");
                return self.awaiting_mirror.push((at, chain));
            }
            if !std::mem::take(&mut is_probe) && self.put_off.contains_key(&shard) {
                return self.put_off(cx, with.now.time, [chain]);
            }
            let step = step
                .filter(|_| !(planted("chains: pay nothing back") && driver.course.is_refused()));
            let Some(step) = step else { return self.close(cx, with, chain, operation) };
            if !cx.shards.get(shard).is_some_and(Shard::is_serving) {
                return match view.layout.route(shard).filter(|&it| it != cx.config.member) {
                    Some(member) => peers.push(member, chain),
                    None => self.put_off(cx, with.now.time, [chain]),
                };
            }
            let id = StepId { home, chain: number, index: driver.course.index() };
            let mut result = std::mem::take(&mut self.result);
            result.clear();
            let version = operation.run_step(cx, with, (id, step), &mut result);
            let unmirrored = operation.unmirrored(cx);
            let has_run = version.is_some_and(|version| {
                self.note_result(chain, Edge { shard, version }, unmirrored, &result)
            });
            self.result = result;
            if !has_run {
                return self.put_off(cx, with.now.time, [chain]);
            }
        }
    }

    fn close(&mut self, cx: &mut Context, with: &mut Turn, chain: ChainId, closing: Operation) {
        let (now, (home, number), mut reply) = (with.now.time, chain, Vec::with_capacity(64));
        let Driver { course, waiters, .. } = &*self.drivers[&chain];
        course.write_reply(&mut reply);
        let close = |shard: &mut Shard, _: &mut StepContext| {
            shard.close_chain(now, number, (course, &reply), closing.after)
        };
        let Ok(version) = (Operation { shard: home, ..closing }).admit(cx, with, None, close)
        else {
            return self.put_off(cx, now, [chain]);
        };
        let (worldline, reply) = (self.worldline, Bytes::from(reply));
        for &(link, limit) in waiters {
            let reply = (reply.len() <= limit.bytes()).then(|| reply.clone());
            let closed = ChainClosed { worldline, home, chain: number, version, reply };
            cx.links.send(link, &WorkerToClient::ChainClosed(closed));
        }
        self.promised_bytes -= self.drivers.remove(&chain).map_or(0, |it| it.promised_bytes);
        self.ready.extend(self.put_off.remove(&home).into_iter().flatten());
    }

    /// Returns whether the result could be read.
    fn note_result(
        &mut self,
        chain: ChainId,
        at: Edge,
        unmirrored: Option<RanAt>,
        result: &[u8],
    ) -> bool {
        let driver = self.drivers.get_mut(&chain).expect("a driver is in one place");
        let is_sound = driver.course.advance(result).is_ok();
        if is_sound {
            (driver.last, driver.unmirrored, driver.waits_since) = (Some(at), unmirrored, None);
            self.ready.extend(self.put_off.remove(&at.shard).into_iter().flatten());
        }
        is_sound
    }

    /// Appends the request for a chain's next step, and returns the shard that it is for.
    pub fn write_step(&self, cx: &Context, chain: ChainId, out: &mut Vec<u8>) -> ShardId {
        let (driver, view) = (&self.drivers[&chain], cx.view.as_ref().expect("it has a shard"));
        let (Operation { shard, after, versions_waited, .. }, step) =
            driver.next_operation(chain.0, view);
        let step = step.expect("a closing is never sent");
        let id = StepId { home: chain.0, chain: chain.1, index: driver.course.index() };
        let (pays_back, command) = (step.role.pays_back(), step.command.as_bytes());
        put_step(&StepRequest { shard, id, after, versions_waited, pays_back, command }, out);
        shard
    }

    pub fn handle_results(
        &mut self,
        cx: &mut Context,
        now: Time,
        asked: Vec<(ChainId, ShardId)>,
        mut results: &[u8],
    ) {
        for (chain, shard) in asked {
            match take_step(&mut results) {
                Some(StepResult::Ran(version, result))
                    if self.note_result(chain, Edge { shard, version }, None, result) =>
                {
                    self.ready.push_back(chain);
                }
                _ => self.put_off(cx, now, [chain]),
            }
        }
    }

    /// Makes these wait until their next operations' shards can take them.
    pub fn put_off(
        &mut self,
        cx: &mut Context,
        now: Time,
        chains: impl IntoIterator<Item = ChainId>,
    ) {
        for chain in chains {
            let driver = self.drivers.get_mut(&chain).expect("a driver is in one place");
            let view = cx.view.as_ref().expect("a shard is loaded only under a view");
            let shard = driver.next_operation(chain.0, view).0.shard;
            driver.waits_since.get_or_insert(view.frontier.cut[shard]);
            // A probe that is due must stay due, or a stream of new chains could keep putting it off.
            if self.put_off.is_empty() {
                self.probe_at = now + PROBE_EVERY;
            }
            self.put_off.entry(shard).or_default().push_back(chain);
            cx.timers.set_by(Timer::Chains, self.probe_at);
        }
    }

    /// Takes the first of each queue, if it is time.
    pub fn probe(&mut self, cx: &mut Context, now: Time) {
        if self.probe_at <= now {
            self.probe_at = now + PROBE_EVERY;
            self.put_off.retain(|_, queue| {
                self.probes.extend(queue.pop_front());
                !queue.is_empty()
            });
        }
        if !self.put_off.is_empty() {
            cx.timers.set_by(Timer::Chains, self.probe_at);
        }
    }
}
