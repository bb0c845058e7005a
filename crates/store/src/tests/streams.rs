//! Large streams. `tests/redis.rs` compares the commands with Redis's.

use tidemark_command::Reply;

use super::{Shard, load, words};
use crate::{Limits, MAX_WORK, Refusal};

const FULL: Limits =
    Limits { work: MAX_WORK, memory_bytes: 0, allows_growth: false, ..Limits::NONE };

#[test]
fn a_large_group_and_its_stream_can_be_removed_at_the_memory_limit_and_that_can_be_undone() {
    let mut shard = Shard::new(0);
    shard.say("xgroup create s g 0 mkstream");
    for consumer in 0..400 {
        (0..1000).for_each(|_| drop(shard.say("xadd s * a 1")));
        shard.say(&format!("xreadgroup group g {} streams s >", consumer % 3));
    }
    let ((filling, _), before) = (shard.changes.seal(), shard.store.digest());
    for (line, count) in [("xgroup destroy s g", 1), ("xtrim s maxlen 1", 399_999)] {
        let (execution, reply) = shard.execute_within(&words(line), FULL);
        assert_eq!((execution.refusal, execution.may_grow), (None, false), "{line}");
        assert_eq!(Reply::decode(&reply).unwrap().0, Reply::Int(count));
    }
    let (redo, undo) = shard.changes.seal();
    assert!(redo.len() < 200 && shard.store.memory_bytes() < 100_000);
    assert_eq!(load(1, &[&filling, &redo]).digest(), shard.store.digest());
    shard.store.undo(undo);
    assert_eq!(shard.store.digest(), before);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic]
fn a_destroyed_group_that_a_rollback_leaves_empty_is_caught() {
    tidemark_dpr::probe::observe(
        Some("streams: keep no removed range"),
        a_large_group_and_its_stream_can_be_removed_at_the_memory_limit_and_that_can_be_undone,
    );
}

#[test]
fn no_group_or_consumer_is_created_at_the_memory_limit() {
    let mut shard = Shard::new(0);
    shard.say("xgroup create s g 0 mkstream");
    let long_name = format!("xreadgroup group g {} streams s 0", "c".repeat(1000));
    for line in ["xgroup create s h 0", "xgroup createconsumer s g c", &long_name] {
        assert_eq!(shard.execute_within(&words(line), FULL).0.refusal, Some(Refusal::Memory));
    }
}
