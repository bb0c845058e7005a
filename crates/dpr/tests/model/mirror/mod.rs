//! Mirrors: streams, offers and held shards, through pauses, failures and changes of leader.
//!
//! A shard is one key, whose value is the list of its writes. A lost machine is an owner that takes
//! no more steps, and one that is only cut off is an owner that does. The model leaves out time and
//! leases, disks and copies, tokens and a gateway's lanes.

mod search;
mod state;

use std::collections::BTreeSet;

use self::search::*;
use crate::prove;

fn prove_all(scenarios: &[(&str, &str)]) {
    for &(scripts, options) in scenarios {
        print!("{scripts} with {options}: ");
        prove(Scenario::new(scripts, options));
    }
}

/// Every way to share `count` reads and writes of up to two shards among sessions, but for the shards'
/// names and the sessions' order.
fn all_scripts(count: usize) -> BTreeSet<String> {
    let mut scripts = vec![String::new()];
    for _ in 0..count {
        let next = ["A", "a", "B", "b", " A", " a", " B", " b"];
        scripts = scripts.iter().flat_map(|it| next.map(|op| format!("{it}{op}"))).collect();
    }
    let sorted = |script: &str| {
        let mut sessions: Vec<&str> = script.split_whitespace().collect();
        sessions.sort();
        sessions.join(" ")
    };
    let rename = |op| "AaBb".find(op).map_or(op, |at| ['B', 'b', 'A', 'a'][at]);
    let least = |it: &String| sorted(it).min(sorted(&it.chars().map(rename).collect::<String>()));
    scripts.iter().map(least).collect()
}

/// Only such scripts have a dependency for a cut to miss.
fn changes_shard(scripts: &str) -> bool {
    ["ab", "ba"].iter().any(|it| scripts.to_lowercase().contains(it))
}

/// A list of scenarios has only those that somebody thought of, so these two take them all.
#[test]
fn any_three_operations_are_safe_through_two_stopped_mirrors_and_a_new_stream() {
    for scripts in all_scripts(3).iter().filter(|it| changes_shard(it)) {
        prove_all(&[(scripts, "QQN")]);
    }
}

#[test]
fn any_two_operations_are_safe_through_a_stopped_mirror_and_any_two_other_faults() {
    const FAULTS: &str = "QULMRNGK";
    let pairs = FAULTS.char_indices().flat_map(|(at, first)| {
        FAULTS[at..].chars().map(move |second| format!("Q{first}{second}"))
    });
    for options in pairs {
        for scripts in all_scripts(2).iter().filter(|it| changes_shard(it)) {
            prove_all(&[(scripts, &options)]);
        }
    }
}

#[test]
fn the_cut_passes_silent_shards() {
    prove_all(&[("AbC", "QQ"), ("B Ab", "QQ"), ("ABA", "QQ"), ("AAB", "QDG")]);
}

#[test]
fn two_silent_shards_meet_each_others_needs() {
    prove_all(&[("AB BA", "QQ")]);
}

#[test]
fn a_flush_spares_what_depends_on_a_mirrored_shard() {
    prove_all(&[("ABC", "TE")]);
}

#[test]
fn streams_mirrors_and_leaders_may_be_replaced() {
    prove_all(&[("AAB", "QNR"), ("AB", "QNN"), ("ABA", "QNL"), ("ABA", "FNQM"), ("AB", "QKUL")]);
}

#[test]
fn a_shard_that_has_moved_can_be_offered_from_the_moment_that_it_serves() {
    prove_all(&[("AB", "SQMM"), ("B Ab", "SQM"), ("ABA", "SQMN"), ("AB", "SQML")]);
}

#[test]
fn a_rollback_with_mirrors_keeps_exact_prefixes() {
    prove_all(&[("A aB", "TE"), ("AB", "UT"), ("AB", "QLTE"), ("AA", "TT"), ("A a", "QT")]);
}

#[test]
fn a_rollback_may_meet_any_other_fault() {
    prove_all(&[
        ("AB", "NTE"),
        ("AB", "DTE"),
        ("AB", "KTE"),
        ("AB", "MTE"),
        ("AB", "RTE"),
        ("AB", "FNT"),
    ]);
}

/// A flaw is planted in the crate if the rule is there, and otherwise in the model, which stands for
/// the crate's callers.
#[cfg(debug_assertions)]
#[test]
fn every_rule_of_mirrors_is_needed() {
    for (flaw, scripts, options, properties) in [
        ("a repeat names the newest part", "A A", "UT", SAFETY),
        ("a read takes no new part", "B Ab", "QQN", SAFETY),
        ("a read takes no new part", "A a", "QT", &[FRESH]),
        ("a session does not wait", "AB", "Q", SAFETY),
        ("a session does not wait for a read", "A aB", "Q", SAFETY),
        ("a session waits only for the mirror", "AB", "Q", &[PROGRESS]),
        ("an acknowledgement outlives its world-line", "AB", "QT", SAFETY),
        ("the last request keeps no part", "AA", "Q", SAFETY),
        ("a span needs its whole version", "AA", "T", SAFETY),
        ("one part serves for a run on a shard", "AAA", "Q", SAFETY),
        ("stream before publishing", "A", "UQK", SAFETY),
        ("acknowledge after the offer", "AB", "Q", SAFETY),
        ("offer less than was acknowledged", "AB", "Q", SAFETY),
        ("offer half a record", "A", "UT", SAFETY),
        ("offer across a gap", "A A A", "QG", SAFETY),
        ("the mirror seals as a successor does", "AA", "T", SAFETY),
        ("a restarted mirror carries on", "AB", "QR", SAFETY),
        ("a replaced mirror's offer is taken", "AB", "QN", SAFETY),
        ("offer into a later world-line", "AB", "T", SAFETY),
        ("acknowledge before the stream is recorded", "AB", "QN", SAFETY),
        ("record a stream before the last is committed", "AB", "QN", SAFETY),
        ("a stream begins inside a version", "AAA", "QN", SAFETY),
        ("the store forgets the stream", "AB", "QNL", SAFETY),
        ("an offer outlives its stream", "AB", "QN", SAFETY),
        ("an offer outlives a move", "AB", "FNQM", SAFETY),
        ("an offer stands before the cut reaches it", "ABC", "Q", SAFETY),
        ("an offer needs nothing", "AB", "Q", SAFETY),
        ("an offer beats the owner's blocks", "AA", "T", SAFETY),
        ("a held shard keeps its version", "AAB", "QT", SAFETY),
        ("a held shard undoes its version", "AB", "QT", SAFETY),
        ("the store forgets the part", "A", "QL", SAFETY),
        ("the old cut forgets the part", "AA", "T", SAFETY),
        ("serve before a stream is recorded", "AB", "SQM", &[BENEFIT]),
        ("no offer is empty", "AB", "Q", &[BENEFIT]),
        ("an offer meets only its own version", "B AB", "Q", &[BENEFIT]),
        ("an offer falls when the cut passes it", "ABA B", "Q", &[BENEFIT]),
        ("offers do not meet each other's needs", "ABA", "Q", &[BENEFIT]),
        ("an offer ends no version", "ABB", "Q", &[BENEFIT]),
    ] {
        print!("{flaw}: ");
        crate::refute_any(
            Scenario { flaw: Some(flaw), ..Scenario::new(scripts, options) },
            properties,
        );
    }
}
