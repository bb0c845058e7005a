//! A shared store that gets a commit beside the witnesses, or only a note of it after them.

use tidemark_dpr::Version;

use super::broken_store::{leads_within, restart_on};
use super::long_jobs::{guards_against, play_to_path};
use super::old_store::power_off_all;
use super::*;

const OFFERS: &str = "coordinator: offers a commit that its store lacks";
const ANNOUNCES: &str = "coordinator: announces a change";
const NOTES: &str = "coordinator: tells its store only that the witnesses are ahead";

fn three_nodes(seed: u64, store_bytes_per_swap: usize) -> World {
    let mut world = cluster_with(seed, 3, 2, 3, |shape| {
        (shape.store_bytes_per_swap, shape.settings.shards) = (store_bytes_per_swap, 12);
    });
    allow_rollbacks(&mut world);
    world
}

fn committed(world: &World) -> Option<Version> {
    status(world).shards.iter().map(|shard| shard.committed).max()
}

fn end(world: &mut World) -> Result<(), String> {
    await_health(world)?;
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

/// The store's own record is older than the snapshot, so only its note shows that the disks went back.
fn start_a_snapshot_beside_a_lagging_store(seed: u64) -> Result<(), String> {
    let world = &mut three_nodes(seed, 0);
    play_to_path(world, NOTES);
    let old: Vec<_> = (0..3).map(|host| world.env.machines[host].disk.image()).collect();
    let before = committed(world);
    add_players(world);
    play(world, 500);
    assert!(committed(world) > before);
    let own = restart_on(world, old);
    if leads_within(world, 25_000) {
        return Err("it leads from the snapshot".into());
    }
    restart_on(world, own);
    end(world)
}

#[test]
fn a_store_that_lacks_the_last_commits_still_shows_that_every_disk_has_gone_back() {
    for bug in ["the store lags with no note", "a claim ignores the store's note"] {
        guards_against(bug, start_a_snapshot_beside_a_lagging_store);
    }
}

/// The leader has reports to commit, and no witness can sync that before the power goes.
/// The cut comes at the right moment only in some blackouts, so there are several.
fn lose_power_while_the_witnesses_sync(seed: u64) -> Result<(), String> {
    let world = &mut three_nodes(seed, 0);
    for _ in 0..6 {
        add_players(world);
        play_to_path(world, OFFERS);
        for machine in &mut world.env.machines[..3] {
            machine.disk_stalled_until = world.env.now + Duration::from_millis(300);
        }
        play(world, 200);
        power_off_all(world);
        (0..3).for_each(|host| world.boot(host));
        if !leads_within(world, 5000) {
            return Err("nobody leads, though every disk is the newest".into());
        }
        await_health(world)?;
        play(world, 300);
    }
    end(world)
}

#[test]
fn a_blackout_leaves_no_note_that_the_witnesses_cannot_meet() {
    guards_against("the note precedes the witnesses", lose_power_while_the_witnesses_sync);
}

#[test]
fn a_store_catches_up_with_the_witnesses_and_a_claim_takes_the_rest_from_them() {
    let world = &mut three_nodes(0, 40);
    let (outcome, reached) = probe::observe(None, || {
        play_to_path(world, "coordinator: brings its store level with the witnesses");
        add_players(world);
        play_to_path(world, NOTES);
        power_off_all(world);
        world.env.machines[1].disk.wipe();
        (0..3).for_each(|host| world.boot(host));
        end(world)
    });
    outcome.unwrap();
    assert!(reached.contains_key("coordinator: takes the last commits from a witness"));
    assert!(!reached.contains_key("coordinator: writes a store again that has gone back"));
}

/// The store hangs before the witnesses have synced, so it cannot have the note.
fn commit_while_the_store_hangs(seed: u64) -> Result<(), String> {
    let world = &mut three_nodes(seed, 0);
    world.env.machines[..3].iter_mut().for_each(|it| it.disk_delay = Duration::from_millis(5));
    play_to_path(world, NOTES);
    add_players(world);
    play_to_path(world, OFFERS);
    world.env.store.stalled_until = world.env.now + Duration::from_millis(300);
    let before = probe::times_reached(ANNOUNCES);
    play(world, 250);
    match probe::times_reached(ANNOUNCES) == before {
        true => end(world),
        false => Err("a commit was announced while the store hung".into()),
    }
}

#[test]
fn nothing_is_announced_that_only_the_witnesses_know() {
    guards_against("announce before the store knows", commit_while_the_store_hangs);
}

/// Starts the nodes on disks from before the store's note.
fn go_back_behind_the_note(world: &mut World) {
    play_to_path(world, NOTES);
    let old: Vec<_> = (0..3).map(|host| world.env.machines[host].disk.image()).collect();
    add_players(world);
    play(world, 500);
    restart_on(world, old);
}

#[test]
fn a_refusal_that_rests_on_the_stores_note_outlasts_the_store() {
    guards_against("the store's note is no evidence", |seed| {
        let world = &mut three_nodes(seed, 0);
        go_back_behind_the_note(world);
        assert!(!leads_within(world, 5000));
        let now = world.env.now;
        world.env.store.put(now, Default::default());
        if leads_within(world, 25_000) { Err("it leads from the snapshot".into()) } else { Ok(()) }
    });
}

#[test]
fn an_operator_can_give_up_the_commits_that_only_the_stores_note_shows() {
    let (is_led, _) = probe::observe(None, || {
        let world = &mut three_nodes(0, 0);
        go_back_behind_the_note(world);
        assert!(!leads_within(world, 5000));
        world.env.accepting = Some(tidemark_proto::Risk::LostCommits);
        leads_within(world, 25_000)
    });
    assert!(is_led);
}
