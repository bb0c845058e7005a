//! How long commits take on many crowded machines, in virtual time.
//!
//! The machines are modelled on those of journal/802: each packet waits a few milliseconds at both ends, every machine
//! loses some time to its host, and one in twelve loses half.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use tidemark_client::{Call, Completion, Core, Mode};
use tidemark_command::{encode_command, shard_of, slot_of};
use tidemark_dpr::{ClientId, Edge, Now, Session, ShardId};
use tidemark_proto::Trust;
use tidemark_worker::Tuning;

use super::*;
use crate::sim::env::PLAYER_HOSTS;
use crate::sim::nemesis::pause_node;
use crate::sim::network::Me;
use crate::sim::process::{Inbox, Program, Wires};

const MS: Duration = Duration::from_millis(1);
const THINK: Duration = Duration::from_millis(60);
const SLOW_EVERY: usize = 12;

/// Its sessions write to shards at random, so every version depends on every other.
struct Load {
    core: Core<()>,
    wires: Wires,
    /// By shard.
    keys: Vec<String>,
    thinking: VecDeque<(Time, Session)>,
    /// Where each write ran, and when it was answered.
    uncommitted: Vec<(Edge, Time)>,
    commit_times: Rc<RefCell<Vec<Duration>>>,
}

impl Load {
    fn submit(&mut self, now: Now, session: Session, index: usize) {
        let mut commands = Vec::new();
        encode_command(&mut commands, &[&b"INCR"[..], self.keys[index].as_bytes()]);
        let (shard, mode) = (ShardId(index as u16), Mode::Native);
        let call = Call { shard, commands: &commands, operations: 1, mode, deadline: None };
        self.core.submit(now, session, call, ());
    }
}

impl Program for Load {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let now = env.clock(me);
        for event in self.wires.events(self.core.links(), inbox) {
            self.core.handle_event(now, event);
        }
        self.core.tick(now);
        while let Some(Completion { session, .. }) = self.core.poll_completion() {
            self.uncommitted.extend(session.after().map(|at| (at, env.now)));
            self.thinking.push_back((env.now + THINK, session));
        }
        while self.thinking.front().is_some_and(|it| it.0 <= env.now) {
            let (_, session) = self.thinking.pop_front().unwrap();
            self.submit(now, session, env.dice.within(0..self.keys.len()));
        }
        if let Some(cut) = self.core.view().map(|view| &view.frontier.cut) {
            let done = self.uncommitted.extract_if(.., |(at, _)| cut.covers(at.shard, at.version));
            self.commit_times.borrow_mut().extend(done.map(|(_, since)| env.now - since));
        }
        self.wires.flush(self.core.links(), env, me);
        let next = self.thinking.front().map(|it| it.0);
        env.true_time(me, self.core.next_deadline()).into_iter().chain(next).min()
    }
}

struct Crowd {
    world: World,
    commit_times: Rc<RefCell<Vec<Duration>>>,
    /// When each machine's host next takes its processor.
    pause_at: Vec<Time>,
}

/// In milliseconds.
#[derive(Debug)]
struct Times {
    median: u128,
    p99: u128,
}

fn is_slow(host: Host) -> bool {
    host % SLOW_EVERY == SLOW_EVERY / 2
}

impl Crowd {
    /// Its commits are too heavy for the store, as those of a hundred machines are.
    fn new(seed: u64, nodes: usize, has_relays: bool) -> Crowd {
        let mut dice = Dice::new(seed);
        let drawn = Shape::draw(&mut dice);
        let (shards, max_loss, lease) = (2 * nodes, 1000 * MS, 600 * MS);
        let shape = Shape {
            weather: Weather::Calm,
            founders: vec![1; nodes],
            settings: Settings { shards, copies: 2, max_loss, lease, ..drawn.settings.clone() },
            coordinators: 3,
            zones: &[0, 1, 2],
            is_large: has_relays,
            has_mirrors: true,
            balance_above: None,
            evict_stalled_after: None,
            has_wild_clocks: false,
            min_checkpoint: 50 * MS,
            store_bytes_per_swap: 0,
            max_latency_us: 1000,
            max_disk_us: 3000,
            max_store_us: 16_000,
            retune: |_| Tuning::default(),
            ..drawn
        };
        let mut world = World::new(Env::new(shape, dice));
        found(&mut world);
        await_health(&mut world).unwrap();
        let (commit_times, keys) = (Rc::default(), keys(shards));
        world.spawn((PLAYER_HOSTS[0], Role::Client, Trust::Client), |env, _, _| {
            let mut core = Core::new(ClientId(1), env.seeds());
            let start =
                |nth: u32| (env.now + THINK * nth / (4 * shards as u32), core.new_session());
            let (thinking, wires) = ((0..4 * shards as u32).map(start).collect(), Wires::default());
            let commit_times = Rc::clone(&commit_times);
            Load { core, wires, keys, thinking, uncommitted: Vec::new(), commit_times }
        });
        let delay = |host| (host, if is_slow(host) { 20 * MS } else { 6 * MS });
        world.env.network.delays.extend((0..nodes).map(delay));
        Crowd { pause_at: vec![world.env.now; nodes], world, commit_times }
    }

    fn play(&mut self, millis: u64) -> Times {
        let world = &mut self.world;
        self.commit_times.borrow_mut().clear();
        for _ in 0..millis {
            for (host, at) in self
                .pause_at
                .iter_mut()
                .enumerate()
                .filter(|it| *it.1 <= world.env.now)
                .collect::<Vec<_>>()
            {
                let (pause, gap) = if is_slow(host) { (5..40, 5..40) } else { (1..8, 10..110) };
                let until = world.env.now + world.env.dice.millis(pause);
                pause_node(world, host, until);
                *at = until + world.env.dice.millis(gap);
            }
            play(world, 1);
        }
        let mut times = self.commit_times.take();
        times.sort_unstable();
        let [median, p99] = [50, 99].map(|it| times[times.len() * it / 100].as_millis());
        Times { median, p99 }
    }
}

/// One for each shard.
fn keys(shards: usize) -> Vec<String> {
    let is_of = |shard: ShardId, key: &String| shard_of(slot_of(key.as_bytes()), shards) == shard;
    let key = |shard| (0..).map(|it: u32| it.to_string()).find(|key| is_of(shard, key));
    ShardId::all(shards).filter_map(key).collect()
}

/// The median commit must take 10 ms longer with the bug.
#[track_caller]
fn gains(bug: &'static str, crowd: impl Fn() -> Crowd) {
    let times = |bug| probe::observe(bug, || crowd().play(3000)).0;
    let (with, without) = (times(None), times(Some(bug)));
    assert!(
        !cfg!(debug_assertions) || (with.median + 10 <= without.median && with.p99 < without.p99),
        "{with:?}, {without:?}"
    );
}

/// Its relays have had time to be compared.
fn with_relays(adjust: impl Fn(&mut World)) -> Crowd {
    let mut crowd = Crowd::new(1, 36, true);
    adjust(&mut crowd.world);
    crowd.play(5000);
    crowd
}

#[test]
fn a_commit_does_not_wait_for_the_one_before_to_be_announced() {
    gains("a commit waits for the one before", || {
        let mut crowd = Crowd::new(1, 12, false);
        crowd.world.env.network.delays.extend((0..12).map(|host| (host, 25 * MS)));
        crowd.world.env.store.delay = 20 * MS;
        crowd
    });
}

#[test]
fn workers_leave_a_relay_on_a_slow_machine() {
    gains("keep to a slow relay", || {
        with_relays(|world| {
            let (relays, leader) = (world.env.relays(), super::bad_links::leader(world));
            let lags = relays[2..4].iter().flat_map(|&relay| [(relay, leader), (leader, relay)]);
            world.env.network.lags.extend(lags.map(|path| (path, 40 * MS)));
        })
    });
}

#[test]
fn witnesses_use_no_relay() {
    gains("witnesses use relays", || with_relays(|_| {}));
}
