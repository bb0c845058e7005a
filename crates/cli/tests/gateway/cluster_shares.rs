//! What a client asks of several servers, or of one about the others' clients.

use tidemark_gateway::Port;

use super::TWO_NODES;
use super::cluster::{address_of, seed};
use super::common::{Client, Cluster, eventually};
use super::raw::Raw;

/// The oldest master is first.
fn masters(cluster: &Cluster) -> [Raw; 2] {
    ["b", "a"].map(|key| Raw::at(address_of(cluster, Port::Fast, key)))
}

#[test]
fn the_masters_together_tell_of_an_expiry_once_and_count_a_subscriber_once() {
    let (cluster, channel) = (Cluster::up(TWO_NODES), "__keyevent@0__:expired");
    let mut subscribers = masters(&cluster);
    subscribers.iter_mut().for_each(|it| _ = it.call(&format!("SUBSCRIBE {channel}")));
    let [mut oldest, mut other] = masters(&cluster);
    let question = format!("PUBSUB NUMSUB {channel}; PUBSUB CHANNELS");
    assert_eq!(oldest.call(&question), format!("[{channel} :2]; [{channel}]"));
    assert_eq!(other.call(&question), format!("[{channel} :0]; []"));

    subscribers[1].call("SSUBSCRIBE a");
    assert_eq!([&mut oldest, &mut other].map(|it| it.call("PUBSUB SHARDCHANNELS")), ["[a]", "[]"]);

    let key = format!("{{{channel}}}offer");
    oldest.call(&format!("SET {key} 1 PX 1"));
    assert_eq!(subscribers[0].read(), format!("[message {channel} {key}]"));
    oldest.call(&format!("PUBLISH {channel} end"));
    subscribers.iter_mut().for_each(|it| assert_eq!(it.read(), format!("[message {channel} end]")));
}

#[test]
fn a_functions_publish_counts_its_workers_subscribers() {
    let cluster = Cluster::up(TWO_NODES);
    let worker = address_of(&cluster, Port::Fast, "a");
    let (mut subscriber, mut client) = (Raw::at(worker), Client::connect(&worker.to_string()));
    subscriber.call("SUBSCRIBE c");
    let code = "#!lua name=lib\nredis.register_function('f', function() return redis.call('publish', 'c', 1) end)";
    redis::cmd("FUNCTION").arg("LOAD").arg(code).query::<String>(&mut client.0).unwrap();
    (0..5).for_each(|_| assert_eq!(client.call::<u8>("FCALL f 1 a").unwrap(), 1));
}

#[test]
fn client_list_has_a_gateways_own_connections_and_the_others_named_ones() {
    let cluster = Cluster::up(TWO_NODES);
    let [mut asker, mut near, mut far] =
        [0, 0, 1].map(|node| Raw::on(&cluster, node, Port::Durable));
    let id = near.call("CLIENT ID").split_off(1);
    let lasting_fields = |line: String| {
        let (line, _buffers) = line.split_once(" qbuf=").unwrap_or((line.trim_end(), ""));
        let is_time = |field: &&str| field.starts_with("age=") || field.starts_with("idle=");
        line.split(' ').filter(|field| !is_time(field)).map(str::to_owned).collect::<Vec<_>>()
    };
    let listed = asker.call(&format!("CLIENT LIST ID {id}"));
    assert_eq!(lasting_fields(listed), lasting_fields(near.call("CLIENT INFO")));
    far.call("CLIENT SETNAME worker");
    let mut workers = || asker.call("CLIENT LIST").matches("name=worker ").count();
    eventually("the name to be known", || workers() == 1);
    drop(far);
    eventually("it to be forgotten", || workers() == 0);
}

#[test]
fn a_seed_lists_itself_as_the_oldest_masters_replica() {
    let cluster = Cluster::up(TWO_NODES);
    let oldest = masters(&cluster)[0].call("CLUSTER MYID");
    assert!(
        seed(&cluster, Port::Fast)
            .call("CLUSTER NODES")
            .contains(&format!("myself,slave {oldest}"))
    );
}

#[test]
fn a_chains_publish_counts_its_gateways_subscribers_and_a_routed_tokens_counts_all() {
    let cluster = Cluster::up(TWO_NODES);
    let [mut subscriber, mut near, mut far] =
        [0, 0, 1].map(|node| Raw::on(&cluster, node, Port::Fast));
    subscriber.call("SUBSCRIBE a");
    for first_key in ["a", "b"] {
        let chain = format!("CHAIN 2 DEL {first_key} 3 PUBLISH a sold");
        far.call("GET a");
        assert!(near.call(&chain).ends_with("[:0 :1]"));
        near.call("GET a");
        assert!(far.call(&chain).ends_with("[:0 :0]"));
    }
    let [_, mut owner] = masters(&cluster);
    let mut token = owner.call("SESSION NEW");
    assert_eq!(owner.with_token("DO", &mut token, "PUBLISH a sold"), ":1");
    assert_eq!(
        owner.with_token("DO", &mut token, "TRANSACTION 2 DEL a 3 PUBLISH a sold"),
        "[:0 :1]"
    );
}
