//! Promise 8, through random faults, and the bugs that would break it.

use super::*;

const SEEDS_PER_CORE: u64 = 50;

fn with_chains(on_crash: OnCrash) -> Campaign {
    Campaign { on_crash, has_chains: true, ..Campaign::default() }
}

#[test]
fn chains_are_whole_or_not_at_all_through_random_faults() {
    for on_crash in [OnCrash::Rollback, OnCrash::Recover] {
        let results = with_chains(on_crash).run(0..SEEDS_PER_CORE * cores() as u64);
        assert!(results.failures.is_empty(), "{results}");
        let paths = results.reached.keys().filter(|path| path.starts_with("chains: "));
        assert!(paths.count() >= 5, "the runs have become too tame\n{results}");
    }
}

#[cfg(debug_assertions)]
mod planted {
    use super::*;

    are_caught! {
        with_chains(OnCrash::Rollback) =>
        a_first_step_with_no_dependency_is_caught: "chains: the first step has no dependency",
        a_step_with_no_dependency_is_caught: "chains: a step has no dependency",
        a_closing_with_no_dependency_is_caught: "chains: the closing has no dependency",
        a_failure_with_no_receipt_is_caught: "chains: a failure leaves no receipt",
        a_pay_back_with_no_receipt_is_caught: "chains: a pay-back leaves no receipt",
        a_missing_pay_back_is_caught: "chains: pay nothing back",
        a_check_that_finds_nothing_is_caught: "chains: every check passes",
        a_record_that_is_not_logged_is_caught: "chains: log no record",
        a_chain_that_is_not_resumed_is_caught: "chains: resume none",
        a_driver_that_ignores_rollbacks_is_caught: "chains: a driver ignores rollbacks",
        a_step_from_another_world_line_is_caught: "chains: no fence between world-lines",
        a_receipt_that_outlives_a_rollback_is_caught: "chains: keep a step's receipt through a rollback",
        a_snapshot_without_receipts_is_caught: "chains: snapshot no steps",
        a_floor_that_does_not_wait_is_caught: "chains: the floor does not wait",
        a_floor_that_skips_a_chain_is_caught: "chains: the floor skips one",
        an_answer_before_its_commit_is_caught: "chains: the answer does not wait",
        a_stored_reply_with_its_old_version_is_caught: "chains: the stored reply keeps its old version",
        a_name_that_a_rollback_frees_is_caught: "chains: restore no name",
        a_chain_that_began_called_not_run_is_caught: "chains: TRYAGAIN after a step",
    }

    are_caught! {
        with_chains(OnCrash::Recover) =>
        a_tail_without_receipts_is_caught: "chains: save no step's receipt",
    }
}
