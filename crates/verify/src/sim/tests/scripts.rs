//! Scripts, streams and bitmaps through random faults, and the bugs that would break them.

use super::*;

const SEEDS_PER_CORE: u64 = 10;

fn with_scripts(on_crash: OnCrash) -> Campaign {
    Campaign { on_crash, has_scripts: true, ..Campaign::default() }
}

#[test]
fn scripts_keep_every_promise_through_random_faults() {
    for on_crash in [OnCrash::Rollback, OnCrash::Recover] {
        let results = with_scripts(on_crash).run(0..SEEDS_PER_CORE * cores() as u64);
        assert!(results.failures.is_empty(), "{results}");
    }
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    are_caught! {
        with_scripts(OnCrash::Rollback) =>
        a_script_that_reads_what_is_not_committed_is_caught: "scripts: a read waits for nothing",
        a_stream_that_outlives_a_rollback_is_caught: "streams: record no inverse",
    }
}
