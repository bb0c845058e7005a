//! What subscriptions cost those who publish.

use std::cell::Cell;
use std::collections::BTreeSet;

use proptest::prelude::*;
use tidemark_command::{Reply, SubscriptionId, Topic, TopicKind, glob};

use super::{Shard, encode, words};
use crate::{Limits, ListenerId};

const LISTENER: ListenerId = ListenerId { process: 0, number: 0 };

/// Returns how many were accepted.
fn subscribe(shard: &Shard, patterns: impl IntoIterator<Item = String>) -> usize {
    let add = |(pattern, id): (String, u64)| {
        let topic = Topic { kind: TopicKind::Pattern, name: pattern.into() };
        usize::from(shard.changes.audience().get().add(LISTENER, SubscriptionId(id), topic, false))
    };
    patterns.into_iter().zip(1..).map(add).sum()
}

fn work_of_publishing(shard: &mut Shard) -> usize {
    shard
        .execute_within(&words("publish match:123456:player:7890123:events goal"), Limits::NONE)
        .0
        .work
}

#[test]
fn patterns_with_prefixes_of_their_own_cost_a_publisher_next_to_nothing() {
    let mut shard = Shard::new(0);
    assert_eq!(subscribe(&shard, (0..200_000).map(|it| format!("match:{it}:*:events"))), 200_000);
    assert!(work_of_publishing(&mut shard) < 50_000);
}

#[test]
fn patterns_that_would_cost_a_publisher_much_are_refused_until_others_end() {
    for (count, middle) in
        [(2, format!("[{}]", "#".repeat(4_000_000))), (5000, "?".repeat(16)), (20_000, "x".into())]
    {
        let mut shard = Shard::new(0);
        let patterns = || (0..count).map(|it| format!("*{middle}{it}"));
        let accepted = subscribe(&shard, patterns());
        assert!(accepted < count && work_of_publishing(&mut shard) < 3_000_000);
        shard.changes.audience().get().remove_listener(LISTENER);
        assert_eq!(shard.changes.audience().get().memory_bytes(), 0);
        assert_eq!(subscribe(&shard, patterns()), accepted);
    }
}

proptest! {
    #[test]
    fn a_message_reaches_exactly_the_patterns_that_match_it_within_their_weight(
        patterns in prop::collection::vec(r"[!Aab]{0,3}[!Aab*?\[\]\\^-]{0,4}", 0..300),
        channel in r"[!Aab*\[]{0,8}",
    ) {
        let (mut shard, patterns) = (Shard::new(0), BTreeSet::from_iter(patterns));
        prop_assert_eq!(subscribe(&shard, patterns.clone()), patterns.len());
        let mut count = 0;
        for pattern in patterns.iter().map(String::as_bytes) {
            let steps = Cell::new(0);
            let charge = |more| { steps.set(steps.get() + more); Ok::<_, ()>(()) };
            count += i64::from(glob::matches_within(pattern, channel.as_bytes(), charge).unwrap());
            prop_assert!(steps.get() <= 3 * glob::weight(pattern) * (channel.len() + 1));
        }
        prop_assert_eq!(shard.execute(&encode(&["publish", &channel, "m"])), Reply::Int(count));
    }
}
