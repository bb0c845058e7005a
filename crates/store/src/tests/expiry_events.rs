//! A key whose deadline passes gives one event, whatever comes upon it first.

use tidemark_command::{SubscriptionId, Topic, TopicKind};

use super::*;
use crate::ListenerId;

const CHANNEL: &[u8] = b"__keyevent@0__:expired";
/// More than one step of expiry takes at once.
const KEYS: usize = 100;

/// Its hashes, and the only field of each, have just passed their deadlines.
fn overdue() -> Shard {
    let mut shard = Shard::new(1);
    let topic = Topic { kind: TopicKind::Channel, name: CHANNEL.into() };
    shard.changes.audience().get().add(
        ListenerId { process: 1, number: 1 },
        SubscriptionId(1),
        topic,
        false,
    );
    for key in 0..KEYS {
        shard.say(&format!("HSETEX {key} PXAT 50 FIELDS 1 field value"));
        shard.say(&format!("PEXPIREAT {key} 50"));
    }
    shard.now_ms = 50;
    shard
}

fn events(mut shard: Shard) -> usize {
    while shard.expire(KEYS) {}
    shard.changes.take_messages().iter().filter(|it| it.channel.name == CHANNEL).count()
}

#[test]
fn a_hash_that_expires_together_with_its_fields_gives_its_event() {
    assert_eq!(events(overdue()), KEYS);
}

#[test]
fn no_command_swallows_the_event_of_a_key_that_it_finds_expired() {
    for command in
        ["RANDOMKEY", "HGET 7 field", "HGETALL 7", "HSCAN 7 0", "KEYS *", "SCAN 0", "DEL 7"]
    {
        let mut shard = overdue();
        shard.say(command);
        assert_eq!(events(shard), KEYS, "{command}");
    }
}
