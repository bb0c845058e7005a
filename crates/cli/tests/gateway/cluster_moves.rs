//! Cluster clients that have not heard of a move.

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpStream};

use tidemark_gateway::Port;

use super::cluster::address_of;
use super::common::{Cluster, eventually, key_on};
use super::raw::Raw;

pub const THREE_NODES: &str = "--shards 6 --nodes 3 --workers 3 --lease-ms 5000";

pub fn run(cluster: &Cluster, command: &str) {
    assert!(cluster.command(command).output().unwrap().status.success());
}

/// Of each shard.
pub fn owners(cluster: &Cluster) -> Vec<SocketAddr> {
    (0..6).map(|shard| address_of(cluster, Port::Fast, &key_on(shard, 6))).collect()
}

/// Gives a drained first node a shard again, and returns a key of that.
pub fn undo_drain(cluster: &Cluster, first: SocketAddr) -> String {
    run(cluster, "drain 0 --undo");
    eventually("a move", || owners(cluster).contains(&first));
    let keys = (0..6).map(|shard| key_on(shard, 6));
    keys.zip(owners(cluster)).find(|(_, owner)| *owner == first).unwrap().0
}

#[test]
fn a_client_that_has_not_heard_of_a_master_still_reaches_counts_and_flushes_its_keys() {
    let cluster = Cluster::up(THREE_NODES);
    let first = owners(&cluster)[0];
    run(&cluster, "drain 0");
    eventually("the seed to know", || !owners(&cluster).contains(&first));
    let mut known: Vec<_> =
        BTreeSet::from_iter(owners(&cluster)).into_iter().map(Raw::at).collect();
    let key = undo_drain(&cluster, first);
    let mut ask_all = |command: &str| {
        let mut replies: Vec<_> = known.iter_mut().map(|it| it.call(command)).collect();
        replies.sort();
        replies
    };
    assert_eq!(ask_all(&format!("INCR {key}")), [":1", ":2"]);
    assert_eq!(ask_all("DBSIZE"), [":0", ":1"]);
    assert!(ask_all("KEYS *").contains(&format!("[{key}]")));
    assert_eq!(ask_all("RANDOMKEY"), [key.clone(), key.clone()]);
    eventually("the handover to end", || Raw::at(first).call("DBSIZE; KEYS *") == ":0; []");
    ask_all("FLUSHALL");
    assert_eq!(ask_all(&format!("EXISTS {key}")), [":0", ":0"]);
}

#[test]
fn a_master_that_predates_the_oldest_has_redis_py_list_the_slots() {
    let cluster = Cluster::up(THREE_NODES);
    let workers = Vec::from_iter(BTreeSet::from_iter(owners(&cluster)));
    for (node, worker) in workers.iter().enumerate() {
        run(&cluster, &format!("drain {node}"));
        eventually("the seed to know", || !owners(&cluster).contains(worker));
        run(&cluster, &format!("drain {node} --undo"));
        eventually("a move", || owners(&cluster).contains(worker));
        eventually("its port to open", || TcpStream::connect(worker).is_ok());
    }
    let connect = |worker| {
        let mut client = Raw::at(worker);
        client.call("CLIENT SETINFO LIB-NAME redis-py");
        client
    };
    let (oldest, other) = (workers[0], workers[2]);
    eventually("the handover to end", || Raw::at(other).call("DBSIZE") == ":0");
    let mut client = connect(other);
    assert!(client.call("DBSIZE").starts_with("-CLUSTERDOWN"));
    assert_eq!(client.call("DBSIZE"), ":0");
    eventually("a client with a new list to be spared", || {
        connect(oldest).call("CLUSTER SLOTS");
        connect(other).call("DBSIZE") == ":0"
    });
}

#[test]
fn a_drain_closes_the_workers_ports_once_its_watches_have_ended() {
    let cluster = Cluster::up(THREE_NODES);
    let (first, key) = (owners(&cluster)[0], key_on(0, 6));
    let [mut buyer, mut rival] = [first; 2].map(Raw::at);
    assert_eq!(buyer.call(&format!("WATCH {key}")), "+OK");
    assert_eq!(rival.call(&format!("INCR {key}")), ":1");
    let mut drain = cluster.command("drain 0").spawn().unwrap();
    eventually("the move", || !owners(&cluster).contains(&first));
    assert!(rival.is_closed());
    assert_eq!(buyer.call(&format!("MULTI; DECR {key}; EXEC")), "+OK; +QUEUED; *-1");
    assert!(drain.wait().unwrap().success());
    assert!(TcpStream::connect(first).is_err() && buyer.is_closed());

    let key = undo_drain(&cluster, first);
    eventually("its port to open", || TcpStream::connect(first).is_ok());
    assert_eq!(Raw::at(first).call(&format!("SET {key} 1")), "+OK");
}

/// Does something at each shard's owner, with a key of that shard, and then has one shard move to another
/// node. Returns that one's key, its former owner, its new one, and the connection to the former.
fn across_a_move(cluster: &Cluster, commands: &str) -> (String, SocketAddr, SocketAddr, Raw) {
    let first = owners(cluster)[0];
    run(cluster, "drain 0");
    eventually("the seed to know", || !owners(cluster).contains(&first));
    let begin = |(shard, owner)| {
        let (key, mut client) = (key_on(shard, 6), Raw::at(owner));
        client.call(&format!("CLIENT SETINFO LIB-NAME GlidePy; MULTI; SET {key} 1; EXEC"));
        client.call(&commands.replace("KEY", &key));
        (key, owner, first, client)
    };
    let begun: Vec<_> = (0..).zip(owners(cluster)).map(begin).collect();
    let key = undo_drain(cluster, first);
    eventually("its port to open", || TcpStream::connect(first).is_ok());
    begun.into_iter().find(|it| it.0 == key).unwrap()
}

#[test]
fn a_worker_ends_the_sharded_subscriptions_of_a_shard_that_has_left() {
    let cluster = Cluster::up(THREE_NODES);
    let (key, _, new, mut subscriber) =
        across_a_move(&cluster, "CLIENT SETINFO LIB-NAME ioredis; SSUBSCRIBE KEY");
    assert_eq!(subscriber.read(), format!("[sunsubscribe {key} :0]"));
    let reply = subscriber.call(&format!("SSUBSCRIBE {key}"));
    assert!(reply.starts_with("-MOVED") && reply.ends_with(&new.to_string()), "{reply}");
}

fn await_loss(former: SocketAddr, key: &str) {
    let mut asker = Raw::at(former);
    eventually("the former owner to know", || {
        asker.call(&format!("TIDEMARK REDIRECT; GET {key}")).contains("MOVED")
    });
}

#[test]
fn a_library_that_ignores_sunsubscribe_goes_on_hearing_at_the_former_owner() {
    let cluster = Cluster::up(THREE_NODES);
    let (key, former, new, earlier) = across_a_move(&cluster, "SSUBSCRIBE KEY");
    await_loss(former, &key);
    let mut later = Raw::at(former);
    later.call(&format!("CLIENT SETINFO LIB-NAME redis-py; SSUBSCRIBE {key}"));
    Raw::at(new).call(&format!("SPUBLISH {key} hello"));
    for mut subscriber in [earlier, later] {
        assert_eq!(subscriber.read(), format!("[smessage {key} hello]"));
    }
}

fn glide_at(worker: SocketAddr) -> Raw {
    let mut client = Raw::at(worker);
    assert_eq!(client.call("CLIENT SETINFO LIB-NAME GlidePy"), "+OK");
    client
}

#[test]
fn a_transaction_is_refused_whichever_other_worker_has_its_watch() {
    let cluster = Cluster::up(THREE_NODES);
    let (key, workers) = (key_on(0, 6), BTreeSet::from_iter(owners(&cluster)));
    let buy = format!("MULTI; DECR {key}; EXEC");
    for (&watched_at, &sent_to) in workers.iter().flat_map(|a| workers.iter().map(move |b| (a, b)))
    {
        let mut watcher = glide_at(watched_at);
        assert_eq!(watcher.call(&format!("SET {key} 1; WATCH {key}")), "+OK; +OK");
        assert_eq!(watcher.call(&format!("GET {key}")), "1");
        assert_eq!(Raw::at(sent_to).call(&format!("DECR {key}")), ":0");
        // Two connections to one worker are two clients.
        let expected = if watched_at == sent_to { "[:-1]" } else { "-EXECABORT" };
        let replies = glide_at(sent_to).call(&buy);
        assert!(replies.contains(expected), "{watched_at} and {sent_to}: {replies}");
        assert_eq!(watcher.call("UNWATCH"), "+OK");
        watcher.call(&format!("GET {key}"));
    }
}

/// Drains the first node, and gives a key that it had, and a worker that has never had that.
fn after_a_drain(cluster: &Cluster) -> (String, SocketAddr) {
    let (first, key) = (owners(cluster)[0], key_on(0, 6));
    assert_eq!(glide_at(owners(cluster)[5]).call(&format!("SET {key} 1")), "+OK");
    assert_eq!(glide_at(owners(cluster)[3]).call(&format!("GET {key}")), "1");
    run(cluster, "drain 0");
    eventually("the seed to know", || !owners(cluster).contains(&first));
    let owners = owners(cluster);
    let third = *owners.iter().find(|&&it| it != owners[0]).unwrap();
    let get = format!("GET {key}");
    eventually("a redirection", || glide_at(third).call(&get).starts_with("-MOVED"));
    (key, third)
}

#[test]
fn a_library_that_picks_workers_at_random_is_told_the_new_owner_and_is_served_if_it_stays() {
    let cluster = Cluster::up(THREE_NODES);
    let (key, third) = after_a_drain(&cluster);
    let (mut client, get) = (glide_at(third), format!("GET {key}"));
    let mut ioredis = Raw::at(third);
    ioredis.call("CLIENT SETINFO LIB-NAME ioredis");
    assert_eq!(ioredis.call(&format!("{get}; {get}")), "1; 1");
    assert!(ioredis.call(&get).starts_with("-MOVED"));
    assert_eq!(client.call(&format!("{get}; {get}")).matches("-MOVED").count(), 2);
    eventually("it to be served", || client.call(&get) == "1");
    assert_eq!(client.call(&get), "1");
    assert_eq!(client.call(&format!("MULTI; {get}; EXEC")), "+OK; +QUEUED; [1]");
    for library in ["redis-py", "Lettuce"] {
        let mut other = Raw::at(third);
        assert_eq!(other.call(&get), "1");
        other.call(&format!("CLIENT SETINFO LIB-NAME {library}"));
        assert_eq!(other.call(&get), "1");
    }
    assert_eq!(glide_at(third).call(&format!("WATCH {key}")), "+OK");
}

#[test]
fn nothing_overtakes_a_command_that_was_redirected_unasked() {
    let cluster = Cluster::up(&format!("{THREE_NODES} --op-timeout-ms 60000"));
    let (key, third) = after_a_drain(&cluster);
    let mut client = glide_at(third);
    assert!(client.call(&format!("SET {key} 2")).starts_with("-MOVED"));
    for (behind, last_reply) in [
        ("SET KEY 3", "-MOVED"),
        ("INCR KEY; GET KEY", "-MOVED"),
        ("MULTI; INCR KEY; EXEC", "-ERR not executed"),
        ("CHAIN 2 INCR other 2 INCR KEY", "-ERR not executed"),
        ("BLPOP {KEY}:jobs 1", "-ERR not executed"),
        ("WATCH KEY", "-ERR not executed"),
    ] {
        let replies = client.call(&behind.replace("KEY", &key));
        assert!(replies.rsplit("; ").next().unwrap().starts_with(last_reply), "{replies}");
    }
    assert_eq!(Raw::at(third).call(&format!("GET {key}")), "1");
}

#[test]
fn a_transaction_is_refused_if_its_client_has_left_a_watch_at_the_former_owner() {
    let cluster = Cluster::up(THREE_NODES);
    let (key, former, new, watcher) = across_a_move(&cluster, "WATCH KEY");
    await_loss(former, &key);
    let buy = format!("MULTI; DECR {key}; EXEC");
    let replies = Raw::at(new).call(&format!("CLIENT SETINFO LIB-NAME ioredis; {buy}"));
    assert!(replies.ends_with("[:0]"), "{replies}");
    drop(watcher);
    // Either may be the watcher's, so neither uses the refusal up.
    for stock in ["[:-1]", "[:-2]"] {
        let mut client = glide_at(new);
        assert!(client.call(&buy).contains("-EXECABORT"));
        assert!(client.call(&buy).ends_with(stock));
    }
}

#[test]
fn a_watch_that_is_over_fails_no_transaction_at_another_worker() {
    let cluster = Cluster::up(THREE_NODES);
    let (key, owners) = (key_on(0, 6), owners(&cluster));
    let other = *owners.iter().find(|&&it| it != owners[0]).unwrap();
    let buy = format!("MULTI; DECR {key}; EXEC");
    for end in [&buy, "UNWATCH", "MULTI; DISCARD", "RESET"] {
        let mut watcher = glide_at(owners[0]);
        watcher.call(&format!("WATCH {key}; INCR {key}; {end}"));
        eventually("its record to go", || !glide_at(other).call(&buy).contains("-EXECABORT"));
    }
}
