//! A large cluster that starts for the first time, or after a blackout.

use std::time::Duration;

use tidemark_dpr::WorldLine;
use tidemark_proto::Settings;

use super::zones::{guards_in_some_seed, within};
use super::{play, status};
use crate::sim::dice::Dice;
use crate::sim::env::Env;
use crate::sim::run::found;
use crate::sim::shape::{Shape, Weather};
use crate::sim::world::World;

fn unfounded(seed: u64, nodes: usize) -> World {
    let mut dice = Dice::new(seed);
    let settings = Settings {
        shards: nodes,
        copies: 2,
        max_loss: Duration::from_secs(1),
        session_ttl: Duration::from_secs(86_400),
        lease: Duration::from_millis(600),
    };
    let shape = Shape {
        weather: Weather::Gentle,
        founders: vec![1; nodes],
        zones: &[0, 1, 2],
        settings,
        coordinators: 3,
        is_large: true,
        evict_stalled_after: Some(Duration::from_secs(4)),
        balance_above: None,
        has_wild_clocks: false,
        max_latency_us: 1000,
        max_disk_us: 4000,
        max_store_us: 4000,
        retune: |_| Default::default(),
        ..Shape::draw(&mut dice)
    };
    World::new(Env::new(shape, dice))
}

fn await_health(world: &mut World) -> Result<(), String> {
    let since = world.env.now;
    play(world, 200);
    while world.env.status.is_none() && world.env.now - since < Duration::from_secs(60) {
        play(world, 100);
    }
    within(world, 60_000, "it is healthy", |world| {
        world.env.status.as_ref().is_some_and(|(asked, it)| *asked > since && it.healthy)
    })
}

/// The machines come back one by one, over `spread`.
fn start_twice(seed: u64, nodes: usize, spread: Duration) -> Result<(), String> {
    let world = &mut unfounded(seed, nodes);
    found(world);
    await_health(world)?;
    (0..nodes).for_each(|host| world.power_off(host));
    for host in 0..nodes {
        world.boot(host);
        world.run_for(spread / nodes as u32);
    }
    await_health(world)?;
    play(world, 2000);
    let worldline = status(world).worldline;
    (worldline == WorldLine(2)).then_some(()).ok_or(format!("it is in world-line {worldline}"))
}

#[test]
fn machines_that_come_back_one_by_one_after_a_blackout_cost_one_rollback() {
    guards_in_some_seed("fail each worker as it joins", |seed| {
        start_twice(seed, 48, Duration::from_secs(8))
    });
}

#[test]
fn a_thousand_machines_start_and_come_back_from_a_blackout_with_one_rollback() {
    start_twice(0, 1000, Duration::from_secs(5)).unwrap();
}
