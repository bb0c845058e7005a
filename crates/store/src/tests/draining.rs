//! Emptying a store that is full.

use tidemark_command::Reply;

use super::{Shard, encode, words};
use crate::{Limits, Refusal};

fn full(shard: &Shard, slack_bytes: usize) -> Limits {
    Limits {
        memory_bytes: shard.store.memory_bytes() + slack_bytes,
        allows_growth: false,
        ..Limits::NONE
    }
}

#[test]
fn a_script_may_add_to_a_full_store_only_while_it_drains_it() {
    const EVENT: &str = "redis.call('xadd', '{q}events', '*', 'a', 'b')";
    const DELETE: &str = "redis.call('del', '{q}job')";
    const TAKE: &str = "redis.call('rpoplpush', '{q}wait', '{q}active')";
    const FLOOD: &str = "redis.call('set', '{q}big', ('x'):rep(3e6))";
    // With the slack, with none left, and with a full disk.
    for (steps, allowed) in [
        ([DELETE, EVENT], [true, true, true]),
        ([EVENT, DELETE], [true, false, true]),
        ([TAKE, EVENT], [true, false, false]),
        ([EVENT, TAKE], [false; 3]),
        ([DELETE, FLOOD], [false; 3]),
        (["redis.call('del', '{q}absent')", EVENT], [false; 3]),
        (["redis.call('expire', '{q}job', 9)", EVENT], [false; 3]),
        ([EVENT, "error('late')"], [false; 3]),
    ] {
        let outcomes =
            [(2 << 20, false), (0, false), (2 << 20, true)].map(|(slack_bytes, is_disk_full)| {
                let mut shard = Shard::new(0);
                shard.say(&format!("set {{q}}job {}", "x".repeat(20_000)));
                shard.say("rpush {q}wait 1 2");
                let limits = Limits { is_disk_full, ..full(&shard, slack_bytes) };
                shard
                    .execute_within(&encode(&["eval", &steps.join(" "), "1", "{q}"]), limits)
                    .0
                    .refusal
            });
        assert_eq!(outcomes, allowed.map(|it| (!it).then_some(Refusal::Memory)), "{steps:?}");
    }
}

#[test]
fn a_group_that_never_acknowledges_is_stopped_and_one_that_does_reads_everything() {
    const ENTRIES: usize = 3000;
    let mut shard = Shard::new(0);
    (1..=ENTRIES).for_each(|id| drop(shard.say(&format!("xadd s {id}-1 a 1"))));
    _ = ["idle", "busy"].map(|group| shard.say(&format!("xgroup create s {group} 0")));
    let limits = full(&shard, (1 << 20) + 50_000);
    let read = |shard: &mut Shard, group| {
        shard
            .execute_within(&words(&format!("xreadgroup group {group} c streams s >")), limits)
            .0
            .refusal
    };
    assert_eq!([read(&mut shard, "idle"), read(&mut shard, "idle")], [None, Some(Refusal::Memory)]);
    let mut next = 1;
    while next <= ENTRIES {
        assert_eq!(read(&mut shard, "busy"), None);
        assert!(shard.store.memory_bytes() <= limits.memory_bytes);
        let count = (next..)
            .take_while(|id| shard.say(&format!("xack s busy {id}-1")) == Reply::Int(1))
            .count();
        assert!(count > 0);
        next += count;
    }
}
