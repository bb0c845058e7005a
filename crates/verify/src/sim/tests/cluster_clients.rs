//! Cluster clients through random faults, and the bugs that would break them.

use super::*;

const SEEDS_PER_CORE: u64 = 3;

fn with_cluster_clients(on_crash: OnCrash) -> Campaign {
    Campaign { on_crash, has_cluster_clients: true, ..Campaign::default() }
}

#[test]
fn the_workers_own_ports_keep_every_promise_through_random_faults() {
    for (on_crash, has_chains) in [(OnCrash::Rollback, false), (OnCrash::Recover, true)] {
        let campaign = Campaign { has_chains, ..with_cluster_clients(on_crash) };
        let results = campaign.run(0..(SEEDS_PER_CORE * cores() as u64).max(20));
        assert!(results.failures.is_empty(), "{results}");
        assert!(results.reached.contains_key("player: follows a redirection"), "{results}");
    }
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    are_caught! {
        with_cluster_clients(OnCrash::Rollback) =>
        a_command_that_runs_behind_a_refused_one_is_caught: "run a command behind one that was refused",
    }
}
