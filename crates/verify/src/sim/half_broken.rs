//! The story of a seed with `--half-broken`: one zone half fails for long, and is then lost.
//!
//! A random run's faults end within seconds, before the leader has judged anybody. Here every verdict has time to come.
//! Where there are no zones, each machine counts as one. Besides the history's promises, it checks that:
//!
//! - no write is confirmed in one zone, and the witnesses outlive the faulty one: every shard commits without it;
//! - the fault stops no shard for good, and empties no more machines than the zone has, or the two ends of one path;
//! - a cluster that calls itself `healthy` outlives another machine instead.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_dpr::probe::{reached, times_reached};
use tidemark_proto::{ClusterStatus, Settings, ShardStatus};

use super::Campaign;
use super::dice::Dice;
use super::env::{COORDINATOR_PORT, Env, FIRST_WORKER_PORT, RELAY_PORT, STORE_HOST};
use super::network::Host;
use super::run::{Summary, add_players, await_health, finish, found, note_fault};
use super::shape::{Shape, Weather};
use super::world::World;

/// The zone of each machine. The first three run the coordinators.
const LAYOUTS: [(usize, &[u8]); 7] = [
    (3, &[]),
    (4, &[]),
    (3, &[0, 1, 2]),
    (4, &[0, 1, 2]),
    (5, &[0, 1, 2]),
    (5, &[0, 1, 2, 0, 0]),
    (6, &[0, 1, 2]),
];
/// Long enough for a copy to be condemned and replaced, twice over.
const LONG_FAULT: Duration = Duration::from_secs(25);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(40);
const STEP: Duration = Duration::from_millis(100);
const IN_ONE_ZONE: &str = "coordinator: a shard goes on in one zone, or in two again";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Nothing passes.
    Cut,
    /// Calls to workers are dropped.
    WorkerPort,
    /// Calls to coordinators and relays are.
    CoordinatorPort,
    /// Large packets are.
    Narrow,
    /// The zone's disks hang, and its paths work.
    HungDisks,
}

#[derive(Debug)]
pub struct HalfFailure {
    pub zone: Vec<Host>,
    pub kind: Kind,
    /// Each has an end in the zone, and is broken from the first to the second.
    pub paths: Vec<(Host, Host)>,
    /// If it comes and goes, for how long each time.
    pub flaps_every: Option<Duration>,
    pub lasts: Duration,
}

pub fn run(seed: u64, campaign: Campaign) -> Result<Summary, String> {
    let layout = LAYOUTS[seed as usize % LAYOUTS.len()];
    let world = &mut cluster(seed, layout, campaign)?;
    let failure = HalfFailure::draw(world);
    failure.play(world).map_err(|error| format!("{error}\n    {layout:?}, {failure:?}"))
}

pub fn cluster(
    seed: u64,
    (nodes, zones): (usize, &'static [u8]),
    campaign: Campaign,
) -> Result<World, String> {
    let mut dice = Dice::new(seed);
    let settings = Settings {
        shards: 2 * nodes,
        copies: 2,
        max_loss: Duration::from_secs(1),
        session_ttl: Duration::from_secs(86_400),
        lease: Duration::from_millis(600),
    };
    let shape = Shape {
        weather: Weather::Storm,
        founders: vec![1; nodes],
        zones,
        roaming: settings.shards,
        settings,
        on_crash: campaign.on_crash,
        has_mirrors: campaign.has_mirrors || seed.is_multiple_of(2),
        has_followers: !seed.is_multiple_of(3),
        coordinators: 3,
        evict_stalled_after: Some(Duration::from_secs(4)),
        balance_above: None,
        has_wild_clocks: false,
        has_night: false,
        has_memory_limits: false,
        has_path_checks: true,
        max_latency_us: 1000,
        max_disk_us: 4000,
        max_store_us: 4000,
        op_timeout: Duration::from_secs(2),
        max_think_us: 1_000_000,
        retune: |it| tidemark_worker::Tuning { mirrors: it.mirrors, ..Default::default() },
        is_large: seed % 5 == 4,
        ..Shape::draw(&mut dice)
    };
    let mut world = World::new(Env::new(shape, dice));
    found(&mut world);
    await_health(&mut world)?;
    add_players(&mut world);
    world.run_for(Duration::from_secs(1));
    Ok(world)
}

impl HalfFailure {
    fn draw(world: &mut World) -> HalfFailure {
        use Kind::*;
        let env = &mut world.env;
        let [host, other] = [(); 2].map(|()| env.dice.within(0..env.nodes));
        let (zone, other_zone) = (env.zone_around(host), env.zone_around(other));
        let dice = &mut env.dice;
        let kind =
            dice.pick(&[Cut, Cut, WorkerPort, WorkerPort, CoordinatorPort, Narrow, HungDisks]);
        let (outward, inward) = dice.pick(&[(true, true), (true, false), (false, true)]);
        let (share, is_between_two) = (dice.pick(&[0.3, 0.6, 1.0, 1.0]), dice.chance(0.3));
        let is_far = |it: &Host| {
            !zone.contains(it) && (!is_between_two || zone == other_zone || other_zone.contains(it))
        };
        let mut paths = Vec::new();
        for far in (0..env.nodes).chain([STORE_HOST]).filter(is_far) {
            for &near in zone.iter().filter(|_| dice.chance(share)) {
                paths.extend(outward.then_some((near, far)));
                paths.extend(inward.then_some((far, near)));
            }
        }
        let flaps_every = dice.chance(0.25).then(|| dice.millis(700..6000));
        let lasts = if dice.chance(0.5) { LONG_FAULT } else { dice.millis(1000..15_000) };
        HalfFailure { zone, kind, paths, flaps_every, lasts }
    }

    pub fn play(&self, world: &mut World) -> Result<Summary, String> {
        note_fault(world, &format!("{self:?}"));
        let (began, fault) = (world.env.now, world.env.history.faults.len() - 1);
        while world.env.now - began < self.lasts {
            let spells = |it: Duration| (world.env.now - began).as_millis() / it.as_millis();
            self.set(world, self.flaps_every.is_none_or(|it| spells(it) % 2 == 0));
            world.run_for(STEP);
        }
        let is_settled = self.lasts >= LONG_FAULT && self.flaps_every.is_none();
        if is_settled {
            self.await_commits(world, "while the fault lasts")?;
            let owners =
                BTreeSet::from_iter(status(world).shards.iter().map(|it| it.placement.owner));
            if world.env.nodes - owners.len() > self.largest_suspect_zone(world).max(2) {
                return Err(format!("Room: only nodes {owners:?} have shards"));
            }
        }
        if times_reached(IN_ONE_ZONE) > 0 {
            return Err(
                "Zones: a shard went on in one zone, while another had a working machine".into()
            );
        }
        let is_healthy = status(world).healthy && status(world).gateway_problems.is_empty();
        let lost = if is_settled && is_healthy && world.env.dice.chance(0.3) {
            reached("sim: a machine is lost beside a zone that half fails");
            vec![world.env.dice.within(0..world.env.nodes)]
        } else {
            self.zone.clone()
        };
        lost.iter().for_each(|&host| world.power_off(host));
        self.await_commits(world, &format!("without nodes {lost:?}"))?;
        self.set(world, false);
        lost.iter().for_each(|&host| world.boot(host));
        world.run_for(Duration::from_secs(5));
        world.env.history.faults[fault].ended = world.env.now;
        finish(world)
    }

    /// A cut between two zones is as much the fault of either.
    fn largest_suspect_zone(&self, world: &World) -> usize {
        let has_all = |zone: &Vec<Host>| {
            self.paths
                .iter()
                .all(|(a, b)| zone.contains(a) || zone.contains(b) || *a.max(b) == STORE_HOST)
        };
        let zones = (0..world.env.nodes).map(|host| world.env.zone_around(host));
        zones.filter(has_all).map(|zone| zone.len()).max().unwrap_or(0)
    }

    fn set(&self, world: &mut World, is_on: bool) {
        let (env, paths) = (&mut world.env, self.paths.iter().copied().filter(|_| is_on));
        let walls = |ports: &'static [u16]| {
            paths.clone().flat_map(|(a, b)| ports.iter().map(move |&port| (a, b, port))).collect()
        };
        match self.kind {
            Kind::Cut => env.network.cuts = paths.collect(),
            Kind::Narrow => env.network.narrow_paths = paths.collect(),
            Kind::WorkerPort => env.network.firewalls = walls(&[FIRST_WORKER_PORT]),
            Kind::CoordinatorPort => env.network.firewalls = walls(&[COORDINATOR_PORT, RELAY_PORT]),
            Kind::HungDisks if is_on => {
                let until = env.now + 2 * STEP;
                self.zone.iter().for_each(|&host| env.machines[host].disk_stalled_until = until);
            }
            Kind::HungDisks => {}
        }
    }

    /// The fault goes on meanwhile.
    fn await_commits(&self, world: &mut World, when: &str) -> Result<(), String> {
        let (began, mut before) = (world.env.now, None);
        while world.env.now - began < RECOVERY_TIMEOUT {
            self.set(world, true);
            world.run_for(STEP);
            let (asked, status) = world.env.status.as_ref().expect("it has been healthy");
            let is_up = |id| status.workers.iter().any(|it| it.worker == id && it.is_up);
            let serves = |it: &ShardStatus| it.serves() && is_up(it.worker);
            if *asked > began + Duration::from_secs(1) && status.shards.iter().all(serves) {
                let highest = status.shards.iter().map(|it| it.version).max();
                let target = *before.get_or_insert(highest);
                if status.shards.iter().all(|it| Some(it.committed) > target) {
                    return Ok(());
                }
            }
        }
        let problems = BTreeSet::from_iter(status(world).shards.iter().flat_map(|it| &it.problem));
        Err(format!("Progress: not every shard commits {when}: {problems:?}"))
    }
}

fn status(world: &World) -> &ClusterStatus {
    &world.env.status.as_ref().expect("it has been healthy").1
}
