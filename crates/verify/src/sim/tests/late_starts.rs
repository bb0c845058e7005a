//! Clients that give up, through random faults, and the bugs that would let their writes start late.

use super::*;

const SEEDS_PER_CORE: u64 = 15;

fn with_impatient_clients() -> Campaign {
    Campaign { has_impatient_clients: true, may_draw_mirrors: true, ..Campaign::default() }
}

#[test]
fn no_write_starts_a_lease_after_its_hang_up_and_no_order_after_half_its_seconds() {
    let results = with_impatient_clients().run(0..SEEDS_PER_CORE * cores() as u64);
    assert!(results.failures.is_empty(), "{results}");
    for path in
        ["client: drops a write whose client has left", "client: a request may no longer begin"]
    {
        assert!(results.reached.contains_key(path), "the runs have become too tame\n{results}");
    }
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    are_caught! {
        with_impatient_clients() =>
        a_worker_that_runs_a_late_write_is_caught: "run a late write",
        a_home_that_begins_a_late_order_is_caught: "begin a late chain",
        a_gateway_that_renews_an_abandoned_write_is_caught: "take every client to be there",
    }
}
