//! Clients that reach workers through an entry. Whatever befalls that may cost them only time.

use std::time::Duration;

use tidemark_dpr::{ShardId, probe};
use tidemark_proto::Trust;
use tidemark_proto::channels::HopLimits;
use tidemark_worker::Tuning;

use super::long_jobs::guards_against;
use super::{allow_rollbacks, cluster_with, play, status, worker_on};
use crate::history::Outcome;
use crate::sim::env::PLAYER_HOSTS;
use crate::sim::network::Host;
use crate::sim::players::impatient::ImpatientClients;
use crate::sim::players::native::GameServer;
use crate::sim::run::finish;
use crate::sim::world::{Role, World};

const NODES: usize = 4;
const SHARD: ShardId = ShardId(0);

#[cfg(debug_assertions)]
mod planted {
    use tidemark_node::OnCrash;

    use crate::sim::Campaign;

    are_caught! {
        OnCrash::Rollback;
        a_forwarder_that_lends_its_trust_is_caught: "a forwarder lends its own trust",
        a_channel_left_half_open_is_caught: "a forwarder leaves the other half open",
        a_change_of_way_with_no_recall_is_caught: "change the way with no recall",
    }
}

struct Story {
    world: World,
    /// Of the twelve clients that use only `SHARD`, and have entries all over its group.
    first_session: usize,
    owner: Host,
}

impl Story {
    fn new(seed: u64) -> Story {
        let mut world = cluster_with(seed, NODES, 2, 1, |shape| {
            (shape.settings.shards, shape.max_latency_us, shape.max_disk_us) = (NODES, 1000, 400);
            shape.retune = |tuning| {
                let (period, workers) = (Duration::from_millis(200), NODES);
                let hops =
                    HopLimits { period, ends: 1, workers, packets_per_s: 0, busy_percent: 0 };
                Tuning { hops, max_uncommitted_bytes: 1 << 20, ..tuning }
            };
        });
        let first_session = world.env.history.sessions.len();
        for _ in 0..12 {
            let client = (PLAYER_HOSTS[0], Role::Client, Trust::Client);
            world.spawn(client, |env, _, _| GameServer::new(env, 2).keeping_to(SHARD));
        }
        play(&mut world, 3000);
        let owner = status(&world).shards[SHARD.index()].placement.owner.0.into();
        let mut story = Story { world, first_session, owner };
        assert!(story.two_hop_replies_within(1000) > 100);
        story
    }

    fn two_hop_replies_within(&mut self, millis: u64) -> u64 {
        let before = status(&self.world).readings.two_hop_replies;
        play(&mut self.world, millis);
        status(&self.world).readings.two_hop_replies - before
    }

    /// Neither the leader's node nor the owner's.
    fn entry(&self) -> Host {
        (1..NODES).rfind(|&it| it != self.owner).unwrap()
    }

    /// Every operation of those clients must have been answered within so long.
    fn end(mut self, millis: u64) -> Result<(), String> {
        self.world.env.history.faults[0].ended = self.world.env.now;
        let sessions = self.first_session..self.first_session + 24;
        finish(&mut self.world)?;
        let events = self.world.env.history.sessions[sessions].iter().flat_map(|it| &it.events);
        let answers =
            events.filter(|it| matches!(it.outcome, Outcome::Value(_) | Outcome::Unknown));
        match answers.map(|it| it.replied - it.sent).max().unwrap() {
            longest if longest < Duration::from_millis(millis) => Ok(()),
            longest => Err(format!("an answer took {longest:?}")),
        }
    }
}

#[test]
fn a_client_leaves_an_entry_that_it_cannot_reach_long_before_its_connection_fails() {
    guards_against("stay with a silent entry", |seed| {
        let mut story = Story::new(seed);
        let entry = story.entry();
        story.world.env.network.cuts.push((PLAYER_HOSTS[0], entry));
        play(&mut story.world, 1000);
        assert!(story.two_hop_replies_within(1000) > 100);
        story.world.env.network.cuts.clear();
        story.end(900)
    });
}

#[test]
fn a_busy_client_takes_two_hops_though_no_worker_asks_it_to() {
    for chooses in [false, true] {
        let mut world = cluster_with(1, NODES, 2, 1, |shape| shape.settings.shards = NODES);
        world.spawn((PLAYER_HOSTS[0], Role::Client, Trust::Client), |env, _, _| {
            let server = GameServer::new(env, 9);
            if chooses { server.choosing_two_hops() } else { server }
        });
        play(&mut world, 4000);
        assert_eq!(status(&world).readings.two_hop_replies > 100, chooses);
        finish(&mut world).unwrap();
    }
}

#[test]
fn a_client_goes_directly_if_its_entry_cannot_reach_the_owner() {
    for seed in 0..3 {
        let (ended, reached) = probe::observe(None, || {
            let mut story = Story::new(seed);
            let wall = (story.entry(), story.owner, crate::sim::env::FIRST_WORKER_PORT);
            story.world.env.network.firewalls.push(wall);
            play(&mut story.world, 3500);
            story.world.env.network.firewalls.clear();
            story.end(3000)
        });
        ended.unwrap();
        assert!(reached.contains_key("hops: a client goes directly for a while"));
    }
}

#[test]
fn an_entry_that_wakes_without_its_lease_has_no_late_write_run_and_later_serves_again() {
    for seed in 0..3 {
        let (ended, reached) = probe::observe(None, || {
            let mut story = Story::new(seed);
            allow_rollbacks(&mut story.world);
            story.world.env.late_starts.is_on = true;
            let client = (PLAYER_HOSTS[0], Role::Client, Trust::Client);
            story.world.spawn(client, |env, _, _| ImpatientClients::new(env));
            play(&mut story.world, 500);
            let (entry, now) = (worker_on(&story.world, story.entry()), story.world.env.now);
            story.world.pause(entry, now + Duration::from_millis(1500));
            play(&mut story.world, 12_000);
            assert!(story.two_hop_replies_within(1000) > 100);
            story.end(5000)
        });
        ended.unwrap();
        assert!(reached.contains_key("worker: refuses a late attempt"), "seed {seed}");
    }
}
