//! Planted bugs that need so many things to coincide that random runs seldom show them. Each has a
//! story that shows it on every seed.

use tidemark_dpr::ShardId;
use tidemark_proto::{Trust, WorkerId};
use tidemark_worker::Tuning;

use super::*;
use crate::history::{Action, ChainStep, OpId};
use crate::sim::env::{PLAYER_HOSTS, worker_address};
use crate::sim::network::Socket;
use crate::sim::players::native::GameServer;

const SEEDS: u64 = 20;

/// On every seed, a story must keep all promises as it is, and break one with `bug` planted.
fn shows(bug: &'static str, story: impl Fn(u64) -> World) {
    for seed in 0..SEEDS {
        let run = || {
            let world = &mut story(seed);
            world.env.history.faults[0].ended = world.env.now;
            finish(world)
        };
        probe::observe(None, run).0.unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        let is_caught = || probe::observe(Some(bug), run).0.is_err();
        assert!(!cfg!(debug_assertions) || is_caught(), "seed {seed} misses: {bug}");
    }
}

/// Three nodes with one shard each, a fast network and fast disks. It has no players yet.
/// Its bounds are the default ones, so no snapshot or full shard comes between a story's steps.
fn fast_cluster(seed: u64, adjust: impl FnOnce(&mut Shape)) -> World {
    let mut world = idle_cluster(seed, 3, 1, 1, |shape| {
        (shape.settings.shards, shape.roaming) = (3, 3);
        (shape.max_latency_us, shape.max_disk_us, shape.max_store_us) = (100, 400, 400);
        shape.retune = |drawn| Tuning { checkpoint: drawn.checkpoint, ..Tuning::default() };
        adjust(shape);
    });
    allow_rollbacks(&mut world);
    world
}

fn shard_on(world: &World, host: Host) -> ShardId {
    let mut shards = status(world).shards.iter();
    shards.find(|it| usize::from(it.worker.node.0) == host).unwrap().shard
}

fn draw(world: &World, shard: ShardId, action: Action) -> OpId {
    let workload = &world.env.history.workload;
    std::iter::repeat_with(|| workload.draw(shard))
        .find(|&op| workload.action(op) == action)
        .unwrap()
}

/// Adds a session that sends each operation so many milliseconds from now.
fn add_session(world: &mut World, host: Host, plan: &[(u64, OpId)]) {
    let at = |&(millis, op)| (world.env.now + Duration::from_millis(millis), op);
    let plan = plan.iter().map(at).collect();
    world.spawn((host, Role::Client, Trust::Client), |env, _, _| GameServer::following(env, plan));
}

/// Gives each shard a session that writes to it for a while, as random players may fail to.
pub(super) fn keep_writing(world: &mut World, shards: Vec<ShardId>, millis: u64) {
    for shard in shards {
        let writes = (0..millis).step_by(50).map(|at| (at, draw(world, shard, Action::Push)));
        let plan: Vec<_> = writes.collect();
        add_session(world, PLAYER_HOSTS[0], &plan);
    }
}

fn stall_disk(world: &mut World, host: Host, millis: u64) {
    world.env.machines[host].disk_stalled_until = world.env.now + Duration::from_millis(millis);
}

fn restart_machine(world: &mut World, host: Host) {
    world.power_off(host);
    world.env.machines[host].disk_stalled_until = world.env.now;
    world.boot(host);
}

/// A session writes on one shard, reads on a second, and writes on a third. The third write depends
/// on the first only through the read, so the read must outlive its worker.
#[test]
fn a_read_in_a_dead_workers_tail_still_links_the_writes_around_it() {
    shows("save no reads", |seed| {
        let mut world = fast_cluster(seed, |shape| {
            (shape.on_crash, shape.min_checkpoint) = (OnCrash::Recover, Duration::from_secs(3600));
            shape.retune =
                |_| Tuning { checkpoint: Duration::from_millis(200), ..Tuning::default() };
        });
        let [last, first, between] = [0, 1, 2].map(|host| shard_on(&world, host));
        let read = draw(&world, between, Action::Length);
        let [early, first, last] = [last, first, last].map(|it| draw(&world, it, Action::Push));
        // The early write ends a version, so the next has its whole interval to run.
        play(&mut world, 300);
        add_session(
            &mut world,
            PLAYER_HOSTS[0],
            &[(0, early), (60, first), (60, read), (60, last)],
        );
        play(&mut world, 50);
        stall_disk(&mut world, 1, 1000);
        play(&mut world, 30);
        world.kill(worker_on(&world, 2), true, Duration::from_millis(25));
        play(&mut world, 700);
        restart_machine(&mut world, 1);
        world
    });
}

#[test]
fn a_key_that_was_seen_to_expire_does_not_return_with_a_clock_that_is_behind() {
    shows("expire a key without logging it", |seed| {
        let mut world = fast_cluster(seed, |shape| shape.extras.has_expiry = true);
        let (shard, workload) = (shard_on(&world, 1), &world.env.history.workload);
        let ttl = Some(Duration::from_millis(60));
        let ops = (0..4000).map(|_| workload.draw(shard));
        let brief: Vec<_> = ops.filter(|&op| workload.ttl(workload.key(op)) == ttl).collect();
        let doing = |action| brief.iter().copied().filter(move |&op| workload.action(op) == action);
        let with_get = |set| {
            doing(Action::Get).find(|&get| workload.key(get) == workload.key(set)).zip(Some(set))
        };
        let (get, set) = doing(Action::Set).find_map(with_get).unwrap();
        add_session(&mut world, PLAYER_HOSTS[0], &[(0, set), (1500, get)]);
        play(&mut world, 2000);
        world.env.machines[1].wall_offset_ms -= 60_000;
        (world.env.history.max_loss, world.env.history.clock_error) =
            (Duration::MAX, Duration::MAX);
        restart_machine(&mut world, 1);
        world
    });
}

/// A chain's first version commits, and a later step sees a write that is then lost. The client has
/// meanwhile asked again. It must not be given the stored reply until the closing is committed.
#[test]
fn a_chains_stored_reply_is_not_given_before_all_its_steps_commit() {
    shows("chains: the stored reply keeps its old version", |seed| {
        let mut world = fast_cluster(seed, |shape| shape.extras.has_chains = true);
        let (home, far) = (shard_on(&world, 2), shard_on(&world, 1));
        let [chain, rival] = two_chains_that_meet(&world, home, far);
        let [client, rivals_client] = PLAYER_HOSTS;
        stall_disk(&mut world, 1, 2000);
        add_session(&mut world, rivals_client, &[(20, rival)]);
        add_session(&mut world, client, &[(40, chain)]);
        play(&mut world, 35);
        // The home's first version ends before the step can run.
        world.hold(worker_on(&world, 1), world.env.now + Duration::from_millis(200));
        play(&mut world, 50);
        world.env.network.cuts.push((client, 2));
        for socket in sockets_to_workers(&world, client) {
            world.env.close(socket.peer());
        }
        play(&mut world, 250);
        world.env.network.cuts.clear();
        play(&mut world, 400);
        // This time the rival comes second.
        world.env.network.cuts.push((rivals_client, 1));
        restart_machine(&mut world, 1);
        play(&mut world, 1500);
        world.env.network.cuts.clear();
        world
    });
}

/// The first begins at `home`. The second begins at `far`, with a wallet that the first credits too,
/// and never comes to `home`.
fn two_chains_that_meet(world: &World, home: ShardId, far: ShardId) -> [OpId; 2] {
    let workload = &world.env.history.workload;
    let is_unconditional = |&op: &OpId| matches!(workload.steps(op)[0].action, Action::Credit(_));
    let mut chains = std::iter::repeat_with(|| workload.draw_chain()).filter(is_unconditional);
    let do_meet = |&[chain, rival]: &[OpId; 2]| {
        let (steps, rivals) = (workload.steps(chain), workload.steps(rival));
        (steps[0].key.shard, rivals[0].key.shard) == (home, far)
            && steps[1].key == rivals[0].key
            && rivals.iter().all(|step| step.key.shard != home)
    };
    let pairs = std::iter::from_fn(|| Some([chains.next()?, chains.next()?]));
    pairs.take(10_000).find(do_meet).unwrap()
}

/// A chain's third debit fails, and its second is paid back. The failure and the closing are then
/// lost. When the chain is driven again there are coins enough, so the pay-back must be gone too.
#[test]
fn a_pay_back_does_not_outlive_the_failure_that_caused_it() {
    shows("chains: a pay-back has no dependency", |seed| {
        let mut world = fast_cluster(seed, |shape| shape.extras.has_chains = true);
        let (home, second, third) = (2, 0, 1);
        let shards = [home, second, third].map(|host| shard_on(&world, host));
        let [funds, chain, late_funds] = a_chain_that_lacks_its_third_coin(&world, shards);
        add_session(&mut world, PLAYER_HOSTS[0], &[(0, funds), (500, chain)]);
        add_session(&mut world, PLAYER_HOSTS[1], &[(1200, late_funds)]);
        play(&mut world, 495);
        // The chain's record commits before its second step runs.
        world.hold(worker_on(&world, second), world.env.now + Duration::from_millis(250));
        play(&mut world, 240);
        [home, third].into_iter().for_each(|host| stall_disk(&mut world, host, 400));
        play(&mut world, 350);
        world.power_off(home);
        restart_machine(&mut world, third);
        play(&mut world, 2000);
        world.boot(home);
        world
    });
}

/// The second begins with a debit on each of `shards`. The first credits enough for two of those, and
/// the last begins with enough for the third.
fn a_chain_that_lacks_its_third_coin(world: &World, shards: [ShardId; 3]) -> [OpId; 3] {
    let workload = &world.env.history.workload;
    let covers = |credit: &ChainStep, debit: &ChainStep| match (credit.action, debit.action) {
        (Action::Credit(given), Action::Debit(taken)) => credit.key == debit.key && given >= taken,
        _ => false,
    };
    let mut funders = Vec::new();
    let with_funders = |chain| {
        let steps = workload.steps(chain);
        funders.retain(|&(op, _)| workload.group_of(op) == workload.group_of(chain));
        if matches!(steps[0].action, Action::Credit(_)) {
            funders.push((chain, steps));
            return None;
        }
        let debits = steps.get(..3).filter(|it| it.iter().map(|it| it.key.shard).eq(shards))?;
        let (funds, _) = funders.iter().find(|(_, credits)| {
            let is_covered = |debit| credits.iter().any(|credit| covers(credit, debit));
            debits.iter().map(is_covered).eq([true, true, false])
        })?;
        let (late_funds, _) =
            funders.iter().find(|(_, credits)| covers(&credits[0], &debits[2]))?;
        Some([*funds, chain, *late_funds])
    };
    std::iter::repeat_with(|| workload.draw_chain()).take(100_000).find_map(with_funders).unwrap()
}

/// A host's ends of its connections to workers.
fn sockets_to_workers(world: &World, host: Host) -> Vec<Socket> {
    let network = &world.env.network;
    let port = worker_address(WorkerId { node: NodeId(0), index: 0 }).port();
    let is_its = |&it: &_| network.owner(it).is_some_and(|pid| world.process(pid).me.host == host);
    network.dialled(port).filter(is_its).collect()
}

/// What a host sends to workers from now on arrives after `millis`, on connections that it has long
/// since found closed.
fn delay_and_break(world: &mut World, host: Host, millis: u64) {
    for socket in sockets_to_workers(world, host) {
        let (network, now) = (&mut world.env.network, world.env.now);
        network.hold(socket, now + Duration::from_millis(millis));
        network.break_at(socket, now + Duration::from_millis(50));
    }
}

/// A broken connection may drop what it holds, so a story that needs it delivered is repeated.
const ROUNDS: u64 = 12;

/// A write's second attempt finds the node full, and its first arrives when there is room again.
#[test]
fn a_write_whose_first_attempt_may_yet_arrive_is_not_refused_for_want_of_memory() {
    shows("believe OOM of a doubtful request", |seed| {
        let mut world = fast_cluster(seed, |_| {});
        let (client, shard) = (PLAYER_HOSTS[0], shard_on(&world, 1));
        let writes = (0..=ROUNDS).map(|n| (500 * n, draw(&world, shard, Action::Push)));
        let plan: Vec<_> = writes.collect();
        add_session(&mut world, client, &plan);
        play(&mut world, 490);
        for _ in 0..ROUNDS {
            delay_and_break(&mut world, client, 300);
            world.env.machines[1].memory_full_until = world.env.now + Duration::from_millis(200);
            play(&mut world, 500);
        }
        world
    });
}

/// A step's first attempt arrives once its chain has ended, and the step's receipt has been dropped.
#[test]
fn a_step_that_arrives_after_its_chain_is_forgotten_does_not_run_again() {
    shows("chains: dropped receipts leave no floor", |seed| {
        let mut world = fast_cluster(seed, |shape| shape.extras.has_chains = true);
        let (home, far) = (shard_on(&world, 2), shard_on(&world, 1));
        let chains = (0..=ROUNDS).map(|n| (1500 * n, two_chains_that_meet(&world, home, far)[0]));
        let plan: Vec<_> = chains.collect();
        add_session(&mut world, PLAYER_HOSTS[0], &plan);
        play(&mut world, 1490);
        for _ in 0..ROUNDS {
            delay_and_break(&mut world, 2, 1400);
            play(&mut world, 1500);
        }
        world
    });
}

/// Node 2 is cut off from the others, and `and_then` happens. Players can still reach the node, whose
/// gateway and worker hear of no rollback.
fn with_a_node_cut_off(seed: u64, and_then: fn(&mut World)) -> World {
    let mut world = fast_cluster(seed, |shape| {
        // The worker must not be holding requests back by the time that a session is told.
        (shape.settings.max_loss, shape.impatience) = (Duration::from_secs(3), 0.0);
    });
    (0..5).for_each(|_| add_players(&mut world));
    // So most sessions have something to lose.
    stall_disk(&mut world, 2, 400);
    play(&mut world, 300);
    world.env.network.cuts.extend([(0, 2), (2, 0), (1, 2), (2, 1)]);
    and_then(&mut world);
    play(&mut world, 1200);
    world.env.network.cuts.clear();
    world
}

#[test]
fn a_worker_that_is_cut_off_stops_answering_before_a_session_is_told() {
    shows("answer without a lease", |seed| with_a_node_cut_off(seed, |_| {}));
}

#[test]
fn no_session_is_told_of_a_rollback_while_a_worker_that_is_cut_off_has_a_lease() {
    shows("tell before the fence", |seed| {
        with_a_node_cut_off(seed, |world| {
            world.kill(worker_on(world, 1), true, Duration::from_millis(1));
        })
    });
}
