//! The contract's "Messages", on real processes.

use std::io::{BufRead, Read};
use std::time::Duration;

use tidemark_gateway::Port::{self, Durable, Fast};

use crate::common::{Cluster, Signal, eventually, signal};
use crate::raw::{Raw, assert_starts};
use crate::{NO_RECOVERY, TWO_NODES};

/// A wait for commit ends at a checkpoint, so what follows it stays uncommitted for this long.
const RARE_CHECKPOINTS: &str =
    "--checkpoint-ms 2000 --min-checkpoint-ms 2000 --max-loss-ms 30000 --op-timeout-ms 30000";

fn subscriber(cluster: &Cluster, node: u16, command: &str) -> Raw {
    let mut raw = Raw::on(cluster, node, Fast);
    raw.call(command);
    raw
}

fn worker_of_node_1(cluster: &Cluster) -> u32 {
    cluster.status().pids_where(|it| it["role"] == "worker" && it["node"] == 1)[0]
}

#[test]
fn subscribing_has_the_replies_and_the_rules_of_redis() {
    let cluster = Cluster::up(TWO_NODES);
    let (mut old, mut new) = (Raw::to(&cluster, 0), Raw::on(&cluster, 0, Durable));
    let mut publisher = Raw::on(&cluster, 0, Fast);
    let subscribed = old.call("SUBSCRIBE a; PSUBSCRIBE [ab]; SSUBSCRIBE a; PING");
    assert_eq!(subscribed, "[subscribe a :1]; [psubscribe [ab] :2]; [ssubscribe a :1]; [pong ]");
    assert_starts(old.call("GET k"), "-ERR Can't execute 'get': only (P|S)SUBSCRIBE");
    new.call("HELLO 3; SELECT 2");
    assert_eq!(new.call("SUBSCRIBE a; GET k; PING"), ">[subscribe a :1]; _; +PONG");
    let _far = subscriber(&cluster, 1, "SUBSCRIBE a");

    let asked = "PUBSUB CHANNELS; PUBSUB NUMSUB a b; PUBSUB NUMPAT; PUBSUB SHARDNUMSUB a";
    assert_eq!(publisher.call(asked), "[a]; [a :3 b :0]; :1; [a :1]");
    assert_eq!(publisher.call("PUBLISH a 1; SPUBLISH a 2; PUBLISH c 3"), ":3; :1; :0");
    assert_eq!(
        [(); 3].map(|()| old.read()),
        ["[message a 1]", "[pmessage [ab] a 1]", "[smessage a 2]"]
    );
    assert_eq!(new.read(), ">[message a 1]");

    assert_eq!(old.call("UNSUBSCRIBE; SUNSUBSCRIBE x"), "[unsubscribe a :1]; [sunsubscribe x :1]");
    assert_eq!(old.call("RESET; PUNSUBSCRIBE; PING"), "+RESET; [punsubscribe $-1 :0]; +PONG");
    drop(new);
    eventually("both to be forgotten", || publisher.call("PUBLISH a 4") == ":0");
}

#[test]
fn everyone_who_subscribed_earlier_gets_each_message_once_and_in_order() {
    let cluster = Cluster::up("--shards 8 --nodes 3 --workers 3 --gateway-threads 2");
    let mut publisher = Raw::on(&cluster, 1, Fast);
    let join = |n: u16| {
        publisher.call(&format!("PUBLISH news {n}"));
        subscriber(&cluster, n % 3, "SUBSCRIBE news")
    };
    let mut subscribers: Vec<_> = (0..9).map(join).collect();
    for (n, port) in (9..).step_by(100).zip(Port::ALL) {
        let batch: Vec<_> = (n..n + 100).map(|n| format!("PUBLISH news {n}")).collect();
        Raw::on(&cluster, 2, port).call(&batch.join(";"));
    }
    for (first, raw) in (1..).zip(&mut subscribers) {
        (first..309).for_each(|n| assert_eq!(raw.read(), format!("[message news {n}]")));
    }
    publisher.call("MULTI; INCR {elsewhere}; PUBLISH news in-a-transaction; EXEC");
    assert_eq!(subscribers[0].read(), "[message news in-a-transaction]");
    let script = "EVAL return(redis.call('publish','news','in-a-script')) 1 {elsewhere}";
    assert_eq!(publisher.call(script), ":3");
    assert_eq!(subscribers[0].read(), "[message news in-a-script]");
}

#[test]
fn a_message_that_is_rolled_back_is_never_heard() {
    let cluster = Cluster::up(&format!("{TWO_NODES} {RARE_CHECKPOINTS} {NO_RECOVERY}"));
    let (worker, mut own) = (worker_of_node_1(&cluster), Raw::to(&cluster, 0));
    let mut raw = subscriber(&cluster, 0, "SUBSCRIBE {b}");
    own.call("SET {a} 1; SESSION WAIT 30000; SET {a} lost; PUBLISH {b} undone");
    signal(worker, Signal::KILL);
    eventually("the rollback", || own.call("SESSION INFO").starts_with("-ROLLBACK"));
    Raw::on(&cluster, 0, Durable).call("PUBLISH {b} kept");
    assert_eq!(raw.read(), "[message {b} kept]");
}

#[test]
fn a_subscriber_is_disconnected_if_a_committed_message_dies_with_its_worker() {
    let cluster = Cluster::up(&format!("{TWO_NODES} {RARE_CHECKPOINTS}"));
    let (worker, mut own) = (worker_of_node_1(&cluster), Raw::to(&cluster, 0));
    let mut raw = subscriber(&cluster, 0, "SUBSCRIBE {a}");
    own.call("PUBLISH {a} heard; SESSION WAIT 30000; PUBLISH {a} missed");
    // The session may learn of a commit before the worker that must deliver the message does.
    assert_eq!(raw.read(), "[message {a} heard]");
    signal(worker, Signal::KILL);
    assert_eq!(own.call("SESSION WAIT 30000; PUBLISH {a} later").split(';').next(), Some(":2"));
    assert!(raw.is_closed());

    let mut again = subscriber(&cluster, 0, "SUBSCRIBE {a}");
    own.call("PUBLISH {a} again");
    assert_eq!(again.read(), "[message {a} again]");
}

#[test]
fn a_subscriber_misses_nothing_while_its_channel_moves_to_another_node() {
    let cluster = Cluster::up("--shards 6 --nodes 3 --workers 3 --op-timeout-ms 30000");
    let mut raw = subscriber(&cluster, 0, "SUBSCRIBE {a}");
    let (mut publisher, mut drain) = (Raw::on(&cluster, 1, Fast), cluster.command("drain 2"));
    let mut published = 0;
    std::thread::scope(|scope| {
        let drain = scope.spawn(move || assert!(drain.output().unwrap().status.success()));
        while !drain.is_finished() || published % 100 != 0 {
            publisher.call(&format!("PUBLISH {{a}} {published}"));
            published += 1;
            std::thread::sleep(Duration::from_micros(200));
        }
    });
    (0..published).for_each(|n| assert_eq!(raw.read(), format!("[message {{a}} {n}]")));
}

#[test]
fn a_subscriber_that_does_not_read_is_dropped_and_the_others_are_not() {
    let cluster = Cluster::up("--shards 2 --gateway-threads 1 --op-timeout-ms 30000");
    let [mut slow, mut quick] = [(); 2].map(|()| subscriber(&cluster, 0, "SUBSCRIBE c"));
    let (mut publisher, payload) = (Raw::on(&cluster, 0, Fast), "x".repeat(4 << 20));
    for _ in 0..16 {
        publisher.call(&format!("PUBLISH c {payload}"));
        assert_eq!(quick.read().len(), payload.len() + "[message c ]".len());
    }
    assert_eq!(publisher.call("PUBSUB NUMSUB c"), "[c :1]");
    assert!(slow.0.fill_buf().is_ok() && slow.0.bytes().count() < 48 << 20);
}

#[test]
fn an_expiry_is_published_once_and_only_to_those_who_ask_for_such_events() {
    let cluster = Cluster::up(TWO_NODES);
    let mut client = Raw::on(&cluster, 0, Fast);
    assert_eq!(client.call("CONFIG SET notify-keyspace-events Ex"), "+OK");
    assert_starts(client.call("CONFIG SET notify-keyspace-events KEA"), "-ERR the only keyspace");
    let mut by_event = subscriber(&cluster, 1, "SUBSCRIBE __keyevent@3__:expired");
    let mut by_key = subscriber(&cluster, 0, "PSUBSCRIBE __keyspace@*__:a*");
    let mut everything = subscriber(&cluster, 0, "PSUBSCRIBE *");

    client.call("SET a0 1 PX 20");
    assert_eq!(by_key.read(), "[pmessage __keyspace@*__:a* __keyspace@0__:a0 expired]");
    client.call("SELECT 3; SET deleted 1 PX 20000; DEL deleted; SET a3 1 PX 20");
    // A read may well find it expired before the shard's own sweep does.
    while client.call("EXISTS a3") == ":1" {}
    client.call("SET last 1 PX 1");
    assert_eq!(by_key.read(), "[pmessage __keyspace@*__:a* __keyspace@3__:a3 expired]");
    for key in ["a3", "last"] {
        assert_eq!(by_event.read(), format!("[message __keyevent@3__:expired {key}]"));
    }
    client.call("PUBLISH news first");
    assert_eq!(everything.read(), "[pmessage * news first]");
}

#[test]
fn one_clients_messages_keep_their_order_across_channels_in_a_numbered_database() {
    let cluster = Cluster::up(TWO_NODES);
    let mut raw = subscriber(&cluster, 0, "SUBSCRIBE {a}; SUBSCRIBE {b}");
    let messages = (0..200).map(|n| format!("{} {n}", ["{a}", "{b}"][n % 2]));
    let commands: String = messages.clone().map(|it| format!("; PUBLISH {it}")).collect();
    Raw::on(&cluster, 1, Fast).call(&format!("SELECT 1{commands}"));
    messages.for_each(|message| assert_eq!(raw.read(), format!("[message {message}]")));
}

#[test]
fn a_subscriber_is_disconnected_if_a_key_expires_while_its_worker_has_forgotten_it() {
    let cluster = Cluster::up(&format!("{TWO_NODES} {NO_RECOVERY}"));
    let gateway = cluster.status().pids_where(|it| it["role"] == "gateway" && it["node"] == 1)[0];
    let mut raw = subscriber(&cluster, 1, "SUBSCRIBE __keyevent@0__:expired");
    let mut client = Raw::on(&cluster, 0, Durable);
    signal(gateway, Signal::STOP);
    eventually("the worker to forget it", || client.call("PUBSUB CHANNELS") == "[]");
    client.call("SET {b} 1 PX 1");
    eventually("the key to expire", || client.call("EXISTS {b}") == ":0");
    signal(gateway, Signal::CONT);
    assert!(raw.is_closed());
}

#[test]
fn a_subscription_that_workers_have_no_room_for_fails_whole_and_spares_the_others() {
    let cluster = Cluster::up(TWO_NODES);
    let (mut greedy, mut publisher) =
        (subscriber(&cluster, 0, "SUBSCRIBE a"), Raw::on(&cluster, 0, Fast));
    let costly = format!("PSUBSCRIBE b* *[{}]", "x".repeat(10_000));
    assert_starts(greedy.call(&costly), "-ERR the cluster has no room for this subscription");
    assert_eq!(publisher.call("PUBSUB NUMPAT"), ":0");
    assert_eq!(greedy.call("PSUBSCRIBE c*"), "[psubscribe c* :2]");
    assert_eq!(publisher.call("PUBLISH b 1; PUBLISH a 2"), ":0; :1");
    assert_eq!(greedy.read(), "[message a 2]");
}
