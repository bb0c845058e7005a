//! Stories of the durable port that random runs seldom tell.

use tidemark_dpr::ShardId;
use tidemark_gateway::{Port, Ports};
use tidemark_proto::Trust;

use super::long_jobs::guards_against;
use super::*;
use crate::history::{Action, OpId, Workload};
use crate::sim::env::{GATEWAY_PORT, PLAYER_HOSTS};
use crate::sim::network::address;
use crate::sim::players::plain::PlainClient;
use crate::sim::run::note_fault;

/// A debit fails, and so changes nothing that the read behind it need wait for. A rollback takes the
/// debit, and a credit comes before it runs again. The read's first reply is then too old to give.
fn debit_and_read_through_a_rollback(seed: u64) -> Result<(), String> {
    let world = &mut cluster(seed, 2, 1, 1);
    allow_rollbacks(world);
    let on_node_1 = status(world).shards.iter().find(|it| it.worker.node == NodeId(1));
    let shard = on_node_1.unwrap().shard;
    let ([debit, read, credit], others) = on_a_new_wallet(&world.env.history.workload, shard);

    world.env.machines[1].disk_stalled_until = world.env.now + Duration::from_millis(200);
    // The first batch takes four commands, which leaves the read to a batch of its own.
    send(world, 0, Port::Durable, &[others[0], others[1], others[2], debit, read]);
    play(world, 100);
    let gateway = world.processes().find(|it| (it.me.host, it.role) == (0, Role::Gateway));
    world.pause(gateway.unwrap().me.pid, world.env.now + Duration::from_secs(3));
    world.power_off(1);
    world.boot(1);
    play(world, 2000);
    send(world, 1, Port::Durable, &[credit]);
    play(world, 1500);
    note_fault(world, "the gateway's pause");
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

fn send(world: &mut World, gateway: Host, port: Port, ops: &[OpId]) {
    let to = address(gateway, Ports::above(GATEWAY_PORT).number(port));
    let client = (PLAYER_HOSTS[0], Role::Client, Trust::Client);
    world.spawn(client, |env, me, _| PlainClient::sending(env, me, port, to, ops));
}

/// A debit, a read and a credit that covers the debit, on a key that nobody has used. Also,
/// writes to other keys.
fn on_a_new_wallet(workload: &Workload, shard: ShardId) -> ([OpId; 3], Vec<OpId>) {
    let used = workload.keys();
    let mut ops: Vec<_> = (0..2000).map(|_| workload.draw(shard)).collect();
    ops.retain(|&op| !used.contains(&workload.key(op)));
    let around = |&credit: &OpId| {
        let Action::Credit(amount) = workload.action(credit) else { return None };
        let mut on_key = ops.iter().filter(|&&op| workload.key(op) == workload.key(credit));
        let is_covered = |op| matches!(workload.action(op), Action::Debit(it) if it <= amount);
        let debit = *on_key.clone().find(|&&op| is_covered(op))?;
        Some([debit, *on_key.find(|&&op| workload.action(op) == Action::Balance)?, credit])
    };
    let wallet = ops.iter().find_map(around).unwrap();
    ops.retain(|&op| workload.action(op) == Action::Push);
    (wallet, ops)
}

#[test]
fn the_replies_behind_a_command_that_a_rollback_took_are_discarded() {
    (0..5).for_each(|seed| debit_and_read_through_a_rollback(seed).unwrap());
    let bug = Some("rerun only what was lost");
    let is_caught =
        |seed| probe::observe(bug, || debit_and_read_through_a_rollback(seed).is_err()).0;
    assert!(!cfg!(debug_assertions) || (0..5).any(is_caught), "the bug goes unnoticed");
}

/// After each pause the write waits for a hang-up, and in the end for a stalled disk.
/// The second pause leaves it overdue, but is too short for its client to have given it up.
fn write_through_two_pauses(seed: u64) -> Result<(), String> {
    let world = &mut cluster_with(seed, 1, 1, 1, |shape| {
        (shape.op_timeout, shape.max_latency_us) = (Duration::from_millis(800), 100);
    });
    let (_, writes) = on_a_new_wallet(&world.env.history.workload, ShardId(0));
    let gateway = world.processes().find(|it| it.role == Role::Gateway).unwrap().me.pid;
    world.pause(gateway, world.env.now + Duration::from_millis(800));
    play(world, 790);
    send(world, 0, Port::Durable, &writes[..1]);
    play(world, 30);
    world.pause(gateway, world.env.now + Duration::from_millis(1020));
    world.env.machines[0].disk_stalled_until = world.env.now + Duration::from_millis(1600);
    play(world, 1500);
    note_fault(world, "the gateway's pauses");
    world.env.history.faults[0].ended = world.env.now;
    finish(world).map(drop)
}

#[test]
fn a_write_that_waits_for_a_hang_up_is_answered_in_time() {
    guards_against("start afresh after a hang-up's wait", |seed| {
        // A simulated gateway panics if a reply is late.
        let ending = std::panic::catch_unwind(|| write_through_two_pauses(seed));
        ending.map_err(|_| "a reply was late".to_owned())?
    });
}
