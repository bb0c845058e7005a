//! Which turns a worker announces as long, so that its supervisor does not take them for a spin.

use std::cell::Cell;

use tidemark_dpr::long_turn;

use super::*;

fn is_announced(turn: impl FnOnce()) -> bool {
    thread_local!(static IS_ANNOUNCED: Cell<bool> = const { Cell::new(false) });
    long_turn::begin_turn();
    long_turn::announce_next(|| IS_ANNOUNCED.set(true));
    turn();
    IS_ANNOUNCED.take()
}

fn with_a_set() -> Rig {
    let mut rig = Rig::serving(usize::MAX);
    rig.has_token = false;
    assert!(!is_announced(|| assert!(rig.ask(1, "sadd guild a b c").is_some())));
    rig
}

#[test]
fn a_long_command_is_announced_and_the_next_short_one_is_not() {
    let mut rig = with_a_set();
    assert!(is_announced(|| assert!(rig.ask(2, "srandmember guild -200000").is_some())));
    assert!(!is_announced(|| assert!(rig.ask(3, "scard guild").is_some())));
}

#[test]
fn many_short_commands_add_up_to_a_long_turn() {
    let mut rig = with_a_set();
    let frames: Vec<_> = (2..1000).map(|it| rig.request(it, "srandmember guild -200")).collect();
    assert!(is_announced(|| _ = rig.turn(Time(0), &frames)));
}

#[test]
fn sealing_a_large_version_and_undoing_it_are_announced() {
    let mut rig = with_a_set();
    rig.ask(2, &format!("set parcel {}", "x".repeat(20 << 20)));
    let shard = rig.worker.shards.get_mut(SHARD).unwrap();
    assert!(is_announced(|| shard.seal(Time(0))));
    assert!(is_announced(|| shard.roll_back(Version(0), WorldLine(2), Time(0), &mut Vec::new())));
}
