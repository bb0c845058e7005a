//! Commit on demand, in virtual time and in counts of versions and syncs.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_client::{Call, Completion, Core, Mode};
use tidemark_command::encode_command;
use tidemark_dpr::{ClientId, Now, Session, ShardId};
use tidemark_proto::Trust;
use tidemark_worker::Tuning;

use super::*;
use crate::sim::env::PLAYER_HOSTS;
use crate::sim::network::Me;
use crate::sim::process::{Inbox, Program, Wires};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// What a session does after each of its writes.
#[derive(Clone, Copy, Debug)]
enum Then {
    Wait,
    WaitNoTime,
    Confirm,
}

enum Step {
    Write,
    Ask(Time),
    Load,
}

/// One session writes to shard 0 and asks, without a pause. Others write to shard 1, and never wait.
struct Client {
    core: Core<Step>,
    wires: Wires,
    then: Then,
    load_per_ms: usize,
    load_at: Time,
    answered_in: Rc<RefCell<Vec<Duration>>>,
}

impl Client {
    fn submit(&mut self, now: Now, session: Session, step: Step) {
        let mut commands = Vec::new();
        let key = if matches!(step, Step::Load) { b"{a}" } else { b"{b}" };
        encode_command(&mut commands, &[&b"INCR"[..], key]);
        let (shard, mode) = (ShardId(u16::from(matches!(step, Step::Load))), Mode::Native);
        let call = Call { shard, commands: &commands, operations: 1, mode, deadline: None };
        self.core.submit(now, session, call, step);
    }
}

impl Program for Client {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let now = env.clock(me);
        for event in self.wires.events(self.core.links(), inbox) {
            self.core.handle_event(now, event);
        }
        self.core.tick(now);
        if env.now >= self.load_at {
            self.load_at = env.now + MS;
            for _ in 0..self.load_per_ms {
                let session = self.core.new_session();
                self.submit(now, session, Step::Load);
            }
        }
        while let Some(Completion { session, tag, .. }) = self.core.poll_completion() {
            let ask = Step::Ask(env.now);
            match (tag, self.then) {
                (Step::Write, Then::Wait) => self.core.wait_committed(now, session, None, ask),
                (Step::Write, Then::WaitNoTime) => {
                    self.core.wait_committed(now, session, Some(now.time), ask);
                }
                (Step::Write, Then::Confirm) => self.core.confirm(now, session, None, ask),
                (Step::Ask(since), _) => {
                    self.answered_in.borrow_mut().push(env.now - since);
                    self.submit(now, session, Step::Write);
                }
                (Step::Load, _) => {}
            }
        }
        self.wires.flush(self.core.links(), env, me);
        env.true_time(me, self.core.next_deadline()).into_iter().chain([self.load_at]).min()
    }
}

/// The counts of one second.
#[derive(Debug)]
struct Measured {
    versions: u64,
    syncs: u64,
    longest: Duration,
}

/// Two nodes with a shard each, on a quick network with quick disks, and the default tuning.
fn measure(then: Then, load_per_ms: usize, adjust: impl FnOnce(&mut Env)) -> Measured {
    let mut dice = Dice::new(0);
    let drawn = Shape::draw(&mut dice);
    let (max_loss, lease) = (60 * SECOND, 600 * MS);
    let shape = Shape {
        weather: Weather::Calm,
        founders: vec![1, 1],
        settings: Settings { shards: 2, copies: 1, max_loss, lease, session_ttl: 3600 * SECOND },
        coordinators: 1,
        balance_above: None,
        has_wild_clocks: false,
        max_latency_us: 100,
        max_disk_us: 400,
        max_store_us: 400,
        retune: |_| Tuning::default(),
        ..drawn
    };
    let mut env = Env::new(shape, dice);
    adjust(&mut env);
    let world = &mut World::new(env);
    found(world);
    await_health(world).unwrap();
    let answered_in = Rc::new(RefCell::new(Vec::new()));
    world.spawn((PLAYER_HOSTS[0], Role::Client, Trust::Client), |env, me, _| {
        let (core, wires) = (Core::new(ClientId(1), env.seeds()), Wires::default());
        let (load_at, answered_in) = (env.now, answered_in.clone());
        let mut client = Client { core, wires, then, load_per_ms, load_at, answered_in };
        let session = client.core.new_session();
        client.submit(env.clock(me), session, Step::Write);
        client
    });
    let counts = |world: &World| {
        let syncs = world.env.machines.iter().map(|machine| machine.disk.syncs());
        (status(world).shards[0].version.0, syncs.sum::<u64>())
    };
    play(world, 500);
    let before = counts(world);
    answered_in.borrow_mut().clear();
    play(world, 1000);
    let (after, longest) = (counts(world), answered_in.take().into_iter().max());
    let (versions, syncs) = (after.0 - before.0, after.1 - before.1);
    let measured = Measured { versions, syncs, longest: longest.expect("something was answered") };
    println!("{then:?} beside {load_per_ms} writes a millisecond: {measured:?}");
    measured
}

#[test]
fn a_waiter_on_a_quiet_cluster_waits_for_disks_and_not_for_a_timer() {
    let measured = measure(Then::Wait, 0, |_| {});
    assert!(measured.longest < 5 * MS, "{measured:?}");
    // Only the shard that was written to syncs its log, once for each version.
    assert!(measured.syncs < measured.versions * 11 / 10, "{measured:?}");
}

#[cfg(debug_assertions)]
#[test]
fn a_lone_waiters_own_worker_ends_its_versions() {
    let (measured, paths) = tidemark_dpr::probe::observe(None, || measure(Then::Wait, 0, |_| {}));
    assert!(paths.contains_key("worker: ends a version for a waiter"), "{measured:?}");
}

#[test]
fn nothing_but_a_waiter_ends_a_version_early() {
    let rarely = |env: &mut Env| {
        env.shape.retune = |_| Tuning { checkpoint: 20 * SECOND, ..Tuning::default() };
    };
    assert_eq!(measure(Then::WaitNoTime, 0, rarely).versions, 0);
    assert_eq!(measure(Then::Confirm, 10, rarely).versions, 0);
    assert!(measure(Then::Wait, 0, rarely).longest < 5 * MS);
}

#[test]
fn versions_stretch_with_the_load_of_a_worker_that_the_waiter_never_uses() {
    let busy = measure(Then::Wait, 300, |_| {});
    assert!((80..=105).contains(&busy.versions) && busy.longest < 15 * MS, "{busy:?}");
    assert!(measure(Then::Wait, 700, |_| {}).versions <= 22);
}

#[test]
fn versions_stretch_with_the_time_that_a_busy_clusters_disks_take() {
    let slow = |env: &mut Env| env.machines[1].disk_delay = 30 * MS;
    assert!(measure(Then::Wait, 300, slow).versions <= 22);
}

#[test]
fn a_waiter_hastens_nothing_in_a_large_cluster_or_below_the_shortest_checkpoint() {
    assert!(measure(Then::Wait, 0, |env| env.shape.is_large = true).versions <= 22);
    let limited = measure(Then::Wait, 0, |env| env.shape.min_checkpoint = 20 * MS);
    assert!((45..=52).contains(&limited.versions), "{limited:?}");
}
