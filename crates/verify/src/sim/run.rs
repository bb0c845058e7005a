//! One seed's story: found a cluster, play through faults, heal, lose all power, and read it back.

use std::time::Duration;

use tidemark_coordinator::{ETCD_BYTES_PER_SWAP, MAX_WITNESSES};
use tidemark_dpr::probe::{reached, times_reached};
use tidemark_dpr::{Time, WorldLine};
use tidemark_gateway::Port;
use tidemark_proto::{ShardState, ShardStatus, Stage, Trust};
use xxhash_rust::xxh3::xxh3_64;

use super::Campaign;
use super::dice::Dice;
use super::env::{Env, OPERATOR_HOST, PLAYER_HOSTS};
use super::nemesis::Nemesis;
use super::players::auditor::Auditor;
use super::players::impatient::ImpatientClients;
use super::players::library::WithLibrary;
use super::players::native::GameServer;
use super::players::operator::Operator;
use super::players::plain::PlainClient;
use super::players::queues::QueueClient;
use super::players::redis::RedisClient;
use super::players::shared::SharedConnection;
use super::process::Program;
use super::shape::{Shape, Weather};
use super::world::{Role, World};
use crate::checker::{Tally, check};
use crate::history::{Fault, SessionKind};
use crate::queues::{self, Actor};

/// How long the cluster may take over each step, once no fault is left.
const TIMEOUT: Duration = Duration::from_secs(10);
/// With no fault, a commit takes less: the longest checkpoint interval, and the slowest disk and store.
pub const LONGEST_COMMIT: Duration = Duration::from_millis(500);
/// One seed in this many runs its cluster as a large cluster, and another commits only by its timers.
const LARGE_CLUSTER_EVERY: u64 = 4;
/// One seed in this many has a brittle store, if it is a storm and could do without that store.
const BRITTLE_STORE_EVERY: u64 = 7;
/// One in this many passes a late store at once.
const PASS_LATE_STORE_EVERY: u64 = 19;
/// One seed in this many has three zones, if it has two copies.
const ZONES_EVERY: u64 = 5;
/// So many seeds in so many may have mirrors, if they have two copies.
const MIRRORS_IN: (u64, u64) = (8, 11);
/// The same for followers.
const FOLLOWERS_IN: (u64, u64) = (12, 17);
const TWO_HOPS_IN: (u64, u64) = (4, 13);
const STATES_AGE: Duration = Duration::from_millis(300);
const LOOK_EVERY: Duration = Duration::from_millis(20);
pub const DISPUTE: &str = "coordinator: finds commits that its history lacks";

/// What a clean run came to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub tally: Tally,
    pub faults: u64,
    pub rollbacks: u64,
    pub simulated: Duration,
    /// From the end of the last fault until the status was healthy.
    pub healed_in: Duration,
    /// Differs between two runs if anything that happened in them did.
    pub fingerprint: u64,
}

pub fn run(seed: u64, campaign: Campaign) -> Result<Summary, String> {
    if campaign.is_half_broken {
        return super::half_broken::run(seed, campaign);
    }
    let mut dice = Dice::new(seed);
    let draw = if campaign.has_mirrors { Shape::draw_with_mirrors } else { Shape::draw };
    let mut shape = Shape {
        is_large: seed % LARGE_CLUSTER_EVERY == LARGE_CLUSTER_EVERY - 1,
        min_checkpoint: Duration::from_secs(if seed % LARGE_CLUSTER_EVERY == 1 { 3600 } else { 0 }),
        store_bytes_per_swap: if seed % 3 == 2 { 30 } else { ETCD_BYTES_PER_SWAP },
        max_witnesses: if seed % 16 < 8 { MAX_WITNESSES } else { 3 },
        on_crash: campaign.on_crash,
        has_followers: seed % FOLLOWERS_IN.1 < FOLLOWERS_IN.0,
        // The others leave receipts unpinned, as most are in real use.
        has_late_attempts: !seed.is_multiple_of(3),
        waits_for_store: !seed.is_multiple_of(PASS_LATE_STORE_EVERY),
        has_two_hops: seed % TWO_HOPS_IN.1 < TWO_HOPS_IN.0,
        ..draw(&mut dice)
    };
    shape.extras.has_other_types = seed.is_multiple_of(5) && !campaign.has_scripts;
    shape.extras.has_scripts = campaign.has_scripts;
    shape.extras.has_queues = campaign.has_queues;
    shape.has_brittle_store = seed % BRITTLE_STORE_EVERY == 2
        && shape.weather == Weather::Storm
        && shape.coordinators > 1
        && shape.settings.copies > 1;
    shape.extras.has_chains = campaign.has_chains;
    if (campaign.has_zones || seed % ZONES_EVERY == 3) && shape.settings.copies > 1 {
        shape.zones = &[0, 1, 2];
    }
    shape.has_mirrors |= campaign.may_draw_mirrors
        && shape.settings.copies > 1
        && seed % MIRRORS_IN.1 < MIRRORS_IN.0;
    shape.has_cluster_clients = campaign.has_cluster_clients;
    let world = &mut World::new(Env::new(shape, dice));
    world.env.late_starts.is_on = campaign.has_impatient_clients;
    found(world);
    if world.env.shape.weather != Weather::Storm || world.env.dice.chance(0.9) {
        await_health(world)?;
    } else {
        note_fault(world, "the cluster is not founded yet");
    }
    add_players(world);
    play_through_faults(world)?;
    let summary = finish(world)?;
    match times_reached(DISPUTE) {
        0 => Ok(summary),
        _ => Err("a coordinator found two histories, though one disk failed at a time".into()),
    }
}

pub fn found(world: &mut World) {
    tracing::info!("{:?}", world.env.shape);
    (0..world.env.nodes).for_each(|host| world.boot(host));
    world.spawn((OPERATOR_HOST, Role::Client, Trust::Peer), |_, _, _| Operator::default());
}

/// Requires a cluster whose faults are over to heal, and then judges its history.
pub fn finish(world: &mut World) -> Result<Summary, String> {
    let healed_in = await_health(world)?;
    let worldline = world.env.status.as_ref().expect("it is healthy").1.worldline;
    if world.env.shape.weather != Weather::Storm && worldline != WorldLine(1) {
        return Err("the cluster rolled back, with no fault to excuse it".into());
    }
    settle(world)?;
    if world.env.shape.has_night {
        sleep_through_the_night(world)?;
    }
    if world.env.shape.op_timeout < LONGEST_COMMIT {
        let (what, ended) = ("timeouts shorter than a commit may take".into(), world.env.now);
        world.env.history.faults.push(Fault { what, began: Time(0), ended, may_roll_back: false });
    }
    await_end_of_chains(world)?;
    audit(world, false)?;

    note_fault(world, "the final loss of power");
    (0..world.env.nodes).for_each(|host| world.power_off(host));
    (0..world.env.nodes).for_each(|host| world.boot(host));
    await_health(world)?;
    await_end_of_chains(world)?;
    audit(world, true)?;
    audit_queues(world)?;

    let report = check(&world.env.history);
    if !report.is_clean() {
        return Err(report.to_string());
    }
    let ending = [world.turns, world.env.now.0, world.env.dice.bits()].map(u64::to_le_bytes);
    Ok(Summary {
        tally: report.tally,
        faults: world.env.history.faults.len() as u64,
        rollbacks: u64::from(worldline.0) - 1,
        simulated: Duration::from_nanos(world.env.now.0),
        healed_in,
        fingerprint: xxh3_64(ending.as_flattened()),
    })
}

/// With no client left, every chain ends, and then leaves nothing behind on any shard.
fn await_end_of_chains(world: &mut World) -> Result<(), String> {
    if !world.env.shape.extras.has_chains {
        return Ok(());
    }
    // A status may repeat what a worker said a moment before it was asked for.
    let since = world.env.now + STATES_AGE;
    let is_over = |it: &ShardState| it.chains.unfinished == 0 && it.chains.step_receipts == 0;
    let are_all_over = |world: &World| {
        world.env.status.as_ref().is_some_and(|(asked, status)| {
            let mut states = status.shards.iter().map(|shard| shard.state.as_ref());
            *asked >= since
                && states.all(|it| it.is_some_and(|it| it.stage == Stage::Serving && is_over(it)))
        })
    };
    wait(world, "every chain has ended and been forgotten", are_all_over).map(drop)
}

pub fn add_players(world: &mut World) {
    for host in PLAYER_HOSTS {
        let client = (host, Role::Client, Trust::Client);
        let sessions = world.env.dice.within(1..4);
        world.spawn(client, |env, _, _| GameServer::new(env, sessions));
        for kind in [SessionKind::Token, SessionKind::Token, SessionKind::Connection] {
            world.spawn(client, |env, _, _| RedisClient::new(env, kind));
        }
    }
    add_plain_players(world);
    if world.env.late_starts.is_on {
        let client = (PLAYER_HOSTS[0], Role::Client, Trust::Client);
        world.spawn(client, |env, _, _| ImpatientClients::new(env));
    }
    if world.env.shape.has_cluster_clients {
        add_cluster_players(world);
    }
}

fn add_cluster_players(world: &mut World) {
    fn add<P: Program + 'static>(world: &mut World, player: impl FnOnce(&mut Env) -> P) {
        let host = world.env.dice.pick(&PLAYER_HOSTS);
        world.spawn((host, Role::Client, Trust::Client), |env, me, _| {
            WithLibrary::new(env, me, player)
        });
    }
    for port in Port::PLAIN {
        add(world, |env| PlainClient::for_cluster(env, port));
        add(world, |env| RedisClient::new(env, SessionKind::Token));
        add(world, |env| SharedConnection::new(env, 3));
    }
}

pub fn add_plain_players(world: &mut World) {
    let [first, second] = PLAYER_HOSTS.map(|host| (host, Role::Client, Trust::Client));
    world.spawn(first, |env, _, _| PlainClient::new(env, Port::Fast));
    world.spawn(second, |env, _, _| PlainClient::new(env, Port::Durable));
    world.spawn(first, |env, _, _| SharedConnection::new(env, 3));
    if world.env.shape.extras.has_queues {
        let pause_ms = world.env.dice.pick(&[100, 300, 1000]);
        for actor in Actor::cast(pause_ms) {
            let client = world.env.dice.pick(&[first, second]);
            world.spawn(client, |_, _, _| QueueClient::new(actor));
        }
    }
}

fn audit_queues(world: &mut World) -> Result<(), String> {
    if world.env.shape.extras.has_queues {
        let auditor = Actor::new(queues::Role::Auditor, false, 0, 100);
        world.spawn((OPERATOR_HOST, Role::Client, Trust::Client), |_, _, _| {
            QueueClient::new(auditor)
        });
        wait(world, "the queues have been read", World::are_clients_done)?;
    }
    Ok(())
}

fn play_through_faults(world: &mut World) -> Result<(), String> {
    let mut nemesis = Nemesis::new(world);
    let end = world.env.now + world.env.shape.length;
    while world.env.now < end {
        let longest = world.env.shape.max_fault_gap_ms;
        let gap = world.env.dice.millis(longest / 16..longest);
        nemesis.lurk(world, gap);
        nemesis.strike(world);
        if world.env.shape.weather == Weather::Gentle {
            finish_faults(world, &mut nemesis);
            await_health(world)?;
        }
    }
    world.env.is_storming = false;
    finish_faults(world, &mut nemesis);
    Ok(())
}

/// Long enough for receipts and recovery cuts to expire. Then there is more play, and more faults.
fn sleep_through_the_night(world: &mut World) -> Result<(), String> {
    world.run_for(world.env.shape.settings.retention() + Duration::from_secs(10));
    world.env.is_settling = false;
    note_fault(world, "the morning");
    add_players(world);
    play_through_faults(world)?;
    await_health(world)?;
    settle(world)
}

/// Lets the players learn their operations' fate, and go.
pub fn settle(world: &mut World) -> Result<(), String> {
    world.env.is_settling = true;
    wait(world, "every session has settled", World::are_clients_done).map(drop)
}

fn finish_faults(world: &mut World, nemesis: &mut Nemesis) {
    while !nemesis.is_over() {
        nemesis.run_for(world, LOOK_EVERY);
    }
}

pub fn note_fault(world: &mut World, what: &str) {
    tracing::info!("FAULT {what}");
    let (began, ended) = (world.env.now, world.env.now);
    world.env.history.faults.push(Fault { what: what.into(), began, ended, may_roll_back: true });
}

fn audit(world: &mut World, reads: bool) -> Result<(), String> {
    let client = (OPERATOR_HOST, Role::Client, Trust::Client);
    world.spawn(client, |env, me, _| Auditor::new(env, me, reads));
    wait(world, "every shard has committed a new write", World::are_clients_done).map(drop)
}

/// The players go on meanwhile.
pub fn await_health(world: &mut World) -> Result<Duration, String> {
    let began = world.env.now;
    let result = wait_until_healthy(world);
    match result {
        Err(_) if waits_for_the_lost_machine(world) => {
            wait_until_healthy(world).map(|_| world.env.now - began)
        }
        Err(_) if is_replacement_asked_for(&world.env) => {
            reached("sim: an empty machine replaces a witness that the cluster waits for");
            let host = world.env.lost.take().expect("it was named");
            world.env.machines[host].disk.wipe();
            world.boot(host);
            let (what, ended) = ("too few witnesses are left".into(), world.env.now);
            world.env.history.faults.push(Fault { what, began, ended, may_roll_back: true });
            Ok(TIMEOUT + await_health(world)?)
        }
        result => result,
    }
}

/// After a stop that no leader saw, the next leader gives every node ten seconds to bring its saved reports.
/// For a machine that is lost for good that takes them all. Call it once the usual time is up.
fn waits_for_the_lost_machine(world: &mut World) -> bool {
    let waits = || times_reached("coordinator: waits for a node's saved reports");
    let before = waits();
    world.env.lost.is_some() && before > 0 && {
        world.run_for(Duration::from_millis(100));
        waits() > before
    }
}

/// A machine that is lost for good may be one of too few witnesses, if others restart or are lost first.
fn is_replacement_asked_for(env: &Env) -> bool {
    let is_recent = |at: Time| env.now - at < Duration::from_secs(1);
    env.lost.is_some() && env.replacement_asked_at.is_some_and(is_recent)
}

/// The shards that still have a copy on the node that is being drained.
fn undrained(env: &Env) -> impl Iterator<Item = &ShardStatus> {
    let shards = env.status.iter().flat_map(|(_, status)| &status.shards);
    shards.filter(|it| env.draining.is_some_and(|node| it.placement.copies.contains(&node)))
}

fn wait_until_healthy(world: &mut World) -> Result<Duration, String> {
    let since = world.env.now;
    wait(world, "the cluster is healthy", |world| {
        let Some((asked, status)) = &world.env.status else { return false };
        let is_drained = status.draining == world.env.draining.as_slice()
            && undrained(&world.env).next().is_none();
        world.is_all_started() && *asked >= since && status.healthy && is_drained
    })
}

fn wait(world: &mut World, what: &str, is_so: impl Fn(&World) -> bool) -> Result<Duration, String> {
    let since = world.env.now;
    while !is_so(world) {
        if world.env.now - since > TIMEOUT {
            let shards = world.env.status.iter().flat_map(|(_, status)| &status.shards);
            let problems = shards.filter_map(|it| Some((it.shard, it.problem.as_ref()?)));
            let problems: String =
                problems.map(|(id, it)| format!("\n    shard {id}: {it}")).collect();
            let drain: String = undrained(&world.env)
                .map(|it| {
                    let copies = it.state.as_ref().map(|state| (&state.copies, &state.holders));
                    format!(
                        "\n    shard {} is not drained: {:?} {copies:?}",
                        it.shard, it.placement
                    )
                })
                .collect();
            return Err(format!(
                "Progress: after {TIMEOUT:?} it is not so that {what}{problems}{drain}"
            ));
        }
        world.run_for(LOOK_EVERY);
    }
    tracing::info!("{what}");
    Ok(world.env.now - since)
}
