//! How a log's effects are counted, as a measure of how long it takes to load.

use super::{Shard, load};

#[test]
fn an_effect_that_is_short_to_log_and_slow_to_apply_counts_as_many_also_after_a_load() {
    let long = "x".repeat(1 << 20);
    let mut shard = Shard::new(0);
    shard.say(&format!("hset h f {long}"));
    shard.say(&format!("set s {long}"));
    for (line, is_slow) in [
        ("hexpire h 9 fields 1 f", true),
        ("hexpire h 99 fields 1 f", false),
        ("hpersist h fields 1 f", true),
        ("expire s 9", true),
        ("expire s 99", false),
        ("persist s", true),
        ("setrange padded 1000000 x", true),
        (&format!("incr {long}"), true),
    ] {
        let before = shard.changes.effects();
        shard.say(line);
        assert_eq!(shard.changes.effects() - before > 1000, is_slow, "{line:.30}");
    }
    let (effects, (redo, _)) = (shard.changes.effects(), shard.changes.seal());
    assert_eq!([0, 1].map(|seed| load(seed, &[&redo]).loaded_effects(1.0)), [effects; 2]);
}
