//! More load than a machine's link carries, on a network that has one queue and ignores marks.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tidemark_client::{Call, Completion, Core, Mode};
use tidemark_command::{encode_command, shard_of, slot_of};
use tidemark_dpr::{ClientId, NodeId, Session, ShardId, Time, WorldLine};
use tidemark_proto::Trust;
use tidemark_worker::{GrantLimits, Tuning};

use super::long_jobs::guards_against;
use super::sick_machines::{NODES, SICK, delay, ensure, is_named, is_out, six_nodes};
use super::zones::within;
use super::{allow_rollbacks, cluster_with, play, status};
use crate::sim::env::{Env, PLAYER_HOSTS};
use crate::sim::network::{Host, Me};
use crate::sim::process::{Inbox, Program, Wires};
use crate::sim::run::finish;
use crate::sim::world::{Role, World};

const LINK_BYTES_PER_S: u64 = 2_000_000;
const VALUE_BYTES: usize = 900;

#[derive(Default)]
struct Counts {
    answered: u64,
    batches: u64,
    is_over: bool,
}

/// A client that offers one shard a command at a steady rate, for as long as it has a free session.
struct Load {
    core: Core<()>,
    wires: Wires,
    shard: ShardId,
    command: Vec<u8>,
    every: Duration,
    due: Time,
    sessions: Vec<Session>,
    counts: Rc<RefCell<Counts>>,
}

impl Program for Load {
    fn is_done(&self) -> bool {
        self.counts.borrow().is_over
    }

    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let (now, mut counts) = (env.clock(me), self.counts.borrow_mut());
        if counts.is_over {
            return None;
        }
        let sent = env.network.sends;
        for event in self.wires.events(self.core.links(), inbox) {
            self.core.handle_event(now, event);
        }
        self.core.tick(now);
        while let Some(Completion { session, result, .. }) = self.core.poll_completion() {
            counts.answered += u64::from(result.is_ok());
            self.sessions.push(session);
        }
        while self.due <= env.now {
            self.due = self.due + self.every;
            if let Some(session) = self.sessions.pop() {
                let (shard, commands, mode) = (self.shard, &self.command[..], Mode::Native);
                let call = Call { shard, commands, operations: 1, mode, deadline: None };
                self.core.submit(now, session, call, ());
            }
        }
        self.wires.flush(self.core.links(), env, me);
        counts.batches += env.network.sends - sent;
        env.true_time(me, self.core.next_deadline()).into_iter().chain([self.due]).min()
    }
}

/// Each client offers `per_s` of the command, with a key of one of the host's shards after its name.
fn add_load(
    world: &mut World,
    host: Host,
    clients: u32,
    per_s: u32,
    words: &[&[u8]],
) -> Rc<RefCell<Counts>> {
    let shards = &status(world).shards;
    let shard_of = |key: &String| shard_of(slot_of(key.as_bytes()), shards.len());
    let is_there = |key: &String| shards[shard_of(key).index()].placement.owner.0 == host as u16;
    let key = (0..).map(|it| format!("load{it}")).find(is_there).expect("it has a shard");
    let (shard, mut command, counts) = (shard_of(&key), Vec::new(), Rc::default());
    encode_command(&mut command, &[&[words[0], key.as_bytes()], &words[1..]].concat());
    for client in 0..clients {
        world.spawn((PLAYER_HOSTS[0], Role::Client, Trust::Client), |env, _, _| {
            let mut core = Core::new(ClientId(env.dice.bits().into()), env.seeds());
            let sessions = (0..2000 / clients).map(|_| core.new_session()).collect();
            let (every, counts) = (Duration::from_secs(1) / per_s, Rc::clone(&counts));
            let (due, command) = (env.now + every * client / clients, command.clone());
            Load { core, wires: Wires::default(), shard, command, every, due, sessions, counts }
        });
    }
    counts
}

/// Offers `times` what the link carries, if it takes `bytes_each` for a command.
fn overload(seed: u64, times: u64, bytes_each: u64, words: &[&[u8]]) -> Result<(), String> {
    let world = &mut six_nodes(seed);
    allow_rollbacks(world);
    let first = add_load(world, SICK, 1, 10, &[b"SET", &[b'x'; VALUE_BYTES]]);
    world.env.network.capacities.extend((0..NODES).map(|host| (host, LINK_BYTES_PER_S)));
    play(world, 1000);
    first.borrow_mut().is_over = true;
    let counts =
        add_load(world, SICK, 4, (times * LINK_BYTES_PER_S / bytes_each / 4) as u32, words);
    let mut before = 0;
    for second in 0..25 {
        play(world, 1000);
        ensure(
            !(0..NODES).any(|host| is_named(world, host)),
            &format!("seed {seed}, {times} times: a sound machine is blamed at {second} s"),
        )?;
        before = if second < 10 { world.env.network.carried(SICK) } else { before };
    }
    ensure(status(world).worldline == WorldLine(1), "it cost a rollback")?;
    let percent = (world.env.network.carried(SICK) - before) * 100 / (15 * LINK_BYTES_PER_S);
    ensure(percent >= 90, &format!("the link was used for {percent}% of the time"))?;
    counts.borrow_mut().is_over = true;
    world.env.network.capacities.clear();
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn machines_are_not_blamed_in_turn_for_a_load_that_fills_their_links() {
    let write = [&b"SET"[..], &[b'x'; VALUE_BYTES]];
    guards_against("never throttle", |seed| overload(seed, 2, 2000, &write));
    guards_against("ignore a grant", |seed| overload(seed, 10, 2000, &write));
    guards_against("blame a machine that throttles", |seed| overload(seed, 5, 2000, &write));
}

#[test]
fn nor_for_replies_that_fill_them() {
    guards_against("never throttle", |seed| overload(seed, 5, 1000, &[b"GET"]));
}

#[test]
fn a_machine_that_stays_late_under_its_throttle_gets_its_rate_back_and_loses_its_shards() {
    guards_against("throttle in vain", |seed| {
        let world = &mut six_nodes(seed);
        allow_rollbacks(world);
        let counts = add_load(world, SICK, 1, 400, &[b"SET", &[b'x'; VALUE_BYTES]]);
        play(world, 1000);
        delay(world, SICK, 140);
        play(world, 2500);
        counts.borrow_mut().answered = 0;
        play(world, 500);
        ensure(counts.borrow().answered >= 180, "it is still throttled")?;
        within(world, 7000, "it is out", |world| is_out(world, SICK))?;
        ensure(status(world).worldline == WorldLine(1), "it cost a rollback")
    });
}

/// Its log takes so long to reach its copies that each handover is called off.
#[test]
fn a_slow_machine_that_holds_its_lease_costs_no_rollback_however_long_its_moves_take() {
    guards_against("roll back for slowness", |seed| {
        let world = &mut cluster_with(seed, NODES, 2, 3, |shape| {
            (shape.settings.shards, shape.max_latency_us, shape.max_store_us) = (NODES, 1000, 4000);
            shape.retune = |_| Default::default();
        });
        allow_rollbacks(world);
        add_load(world, SICK, 1, 100, &[b"INCR"]);
        delay(world, SICK, 140);
        let port = status(world).workers[SICK].member.address.port();
        world.env.network.port_lags.insert((SICK, port), Duration::from_secs(15));
        within(world, 10_000, "it is named", |world| is_named(world, SICK))?;
        play(world, 10_000);
        ensure(!is_out(world, SICK), "it has left")?;
        world.env.network.port_lags.clear();
        within(world, 10_000, "it is out", |world| is_out(world, SICK))?;
        ensure(status(world).worldline == WorldLine(1), "it cost a rollback")
    });
}

#[test]
fn twice_the_clients_send_a_worker_no_more_batches_and_are_all_served() {
    guards_against("ignore a grant", |seed| {
        for clients in [10, 20] {
            let world = &mut cluster_with(seed, NODES, 2, 1, |shape| {
                (shape.settings.shards, shape.max_latency_us) = (NODES, 200);
                shape.retune = |_| {
                    let grants = GrantLimits { max_batches_per_s: 1000.0, ..Default::default() };
                    Tuning { grants, ..Default::default() }
                };
            });
            assert_eq!(status(world).shards[SICK].placement.owner, NodeId(SICK as u16));
            let counts = add_load(world, SICK, clients, 500, &[b"INCR"]);
            play(world, 1000);
            counts.take();
            play(world, 1000);
            let Counts { answered, batches, .. } = counts.take();
            ensure(batches < 1200, &format!("{clients} clients sent {batches} batches"))?;
            ensure(answered > 475 * u64::from(clients), &format!("{answered} were answered"))?;
        }
        Ok(())
    });
}

/// Nine machines, of which `SICK` has a link too small for its load. Others have that load too, or none.
/// They run until it has been emptied, or for eleven seconds.
fn with_a_small_link(seed: u64, do_others_work: bool) -> World {
    let mut cluster = cluster_with(seed, 9, 2, 3, |shape| {
        (shape.settings.shards, shape.is_large, shape.max_think_us) = (9, false, 1_000_000);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
        shape.retune = |_| Default::default();
    });
    let world = &mut cluster;
    allow_rollbacks(world);
    world.env.network.capacities.insert(SICK, LINK_BYTES_PER_S / 2);
    for host in (0..9).filter(|&host| host == SICK || do_others_work) {
        add_load(world, host, 1, 700, &[b"SET", &[b'x'; VALUE_BYTES]]);
    }
    let _ = within(world, 11_000, "it is out", |world| is_out(world, SICK));
    assert_eq!(status(world).worldline, WorldLine(1));
    cluster
}

#[test]
fn a_machine_that_must_throttle_what_the_others_carry_loses_its_shards() {
    guards_against("keep a weak machine", |seed| {
        ensure(is_out(&with_a_small_link(seed, true), SICK), "it has kept them")
    });
    guards_against("blame a busy shard", |seed| {
        ensure(!is_named(&with_a_small_link(seed, false), SICK), "it is blamed")
    });
}

#[test]
#[should_panic(expected = "open bug D340:")]
fn a_full_link_costs_no_rollback_with_a_short_lease() {
    for seed in 0..3 {
        let world = &mut cluster_with(seed, NODES, 2, 3, |shape| {
            (shape.settings.shards, shape.settings.lease) = (NODES, Duration::from_millis(100));
            (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (1000, 4000, 4000);
            shape.retune = |_| Default::default();
        });
        allow_rollbacks(world);
        world.env.network.capacities.extend((0..NODES).map(|host| (host, LINK_BYTES_PER_S)));
        add_load(world, SICK, 4, 1250, &[b"SET", &[b'x'; VALUE_BYTES]]);
        play(world, 10_000);
        let rollbacks = &status(world).rollbacks;
        assert!(rollbacks.is_empty(), "open bug D340: {rollbacks:?}");
    }
}
