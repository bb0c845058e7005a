//! Blocking commands, messages and `WATCH` through random faults, and the bugs that would break them.

use super::*;

const SEEDS_PER_CORE: u64 = 10;

fn with_queues(on_crash: OnCrash) -> Campaign {
    Campaign { on_crash, has_queues: true, ..Campaign::default() }
}

#[test]
fn jobs_and_messages_keep_their_promises_through_random_faults() {
    for on_crash in [OnCrash::Rollback, OnCrash::Recover] {
        let results = with_queues(on_crash).run(0..SEEDS_PER_CORE * cores() as u64);
        assert!(results.failures.is_empty(), "{results}");
    }
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    are_caught! {
        with_queues(OnCrash::Rollback) =>
        a_message_before_its_commit_is_caught: "publish before the commit",
        overlooking_a_watched_key_is_caught: "overlook a change to a watched key",
        a_lost_wake_up_is_caught: "wake nobody",
        a_gap_in_the_messages_is_caught: "overlook a gap in the messages",
    }

    are_caught! {
        with_queues(OnCrash::Recover) =>
        hiding_the_gap_of_a_dead_worker_is_caught: "announce an adopted shard",
    }
}
