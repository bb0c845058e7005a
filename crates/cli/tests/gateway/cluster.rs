//! The ports for cluster clients, which the workers serve themselves.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};

use tidemark_gateway::{Port, Ports};

use super::TWO_NODES;
use super::common::{Client, Cluster, eventually, key_on};
use super::raw::{Raw, assert_starts};

pub fn seed(cluster: &Cluster, port: Port) -> Raw {
    let session: SocketAddr = cluster.gateway(0).parse().unwrap();
    Raw::at((session.ip(), Ports::above(session.port()).seed(port).unwrap()).into())
        .into_default_of(cluster)
}

/// Where the seed sends a key.
pub fn address_of(cluster: &Cluster, port: Port, key: &str) -> SocketAddr {
    let moved = seed(cluster, port).call(&format!("TIDEMARK REDIRECT; GET {key}"));
    assert_starts(moved.clone(), "+OK; -MOVED ");
    moved.rsplit_once(' ').unwrap().1.parse().unwrap()
}

/// Every key that a whole scan gives.
fn scan(worker: &mut Raw) -> String {
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    loop {
        let reply = worker.call(&format!("SCAN {cursor}")).replace(['[', ']'], "");
        let mut words = reply.split_whitespace().map(str::to_owned);
        cursor = words.next().filter(|it| it.parse::<u64>().is_ok()).expect(&reply);
        keys.extend(words);
        if cursor == "0" {
            return keys.join(" ");
        }
    }
}

#[test]
fn a_worker_answers_for_its_own_slots_and_redirects_the_others_if_asked() {
    let cluster = Cluster::up(TWO_NODES);
    for port in Port::PLAIN {
        let [of_a, of_b] = ["a", "b"].map(|key| address_of(&cluster, port, key));
        let (mut a, mut b) = (Raw::at(of_a), Raw::at(of_b));
        let [id_a, id_b] = [&mut a, &mut b].map(|it| it.call("CLUSTER MYID"));
        let master = |at: SocketAddr, id| format!("[{} :{} {id} []]", at.ip(), at.port());
        let slots =
            format!("[[:0 :8191 {}] [:8192 :16383 {}]]", master(of_b, &id_b), master(of_a, &id_a));
        assert_eq!(seed(&cluster, port).call("CLUSTER SLOTS"), slots);
        assert_eq!(a.call("CLUSTER SLOTS"), slots);
        assert!(a.call("CLUSTER NODES").contains(&format!("{id_a} {of_a}@0 myself,master")));
        assert_starts(a.call("CLUSTER INFO"), "cluster_state:ok");

        assert_eq!(a.call("TIDEMARK REDIRECT"), "+OK");
        let moved = format!("-MOVED 3300 {of_b}");
        assert_eq!(a.call("SET a 1; SET b 2; INCR a; DBSIZE"), format!("+OK; {moved}; :2; :0"));
        assert_eq!(b.call("GET b; SET b 3; KEYS *"), "$-1; +OK; [b a]");
        assert_eq!([scan(&mut b), scan(&mut a)], ["b a", ""]);
        assert_eq!(a.call("MULTI; GET b; EXEC"), "+OK; +QUEUED; [3]");
        assert_eq!(a.call("WATCH b; GET b; UNWATCH; GET b"), format!("+OK; 3; +OK; {moved}"));
        assert_starts(a.call("MGET a b"), "-CROSSSLOT");
        assert_eq!(a.call("CHAIN 3 DEBIT a 2 3 INCRBY b 2"), "[:0 :5]");
        assert_eq!(a.call("FLUSHALL; DBSIZE"), "+OK; :0");
        assert_eq!(b.call("GET b; FLUSHALL"), "$-1; +OK");
    }
    let mut fast = Raw::on(&cluster, 0, Port::Fast);
    assert_starts(fast.call("CLUSTER SLOTS"), "-ERR This instance has cluster support disabled");
    assert_eq!(fast.call("TIDEMARK SLOTS"), seed(&cluster, Port::Fast).call("CLUSTER SLOTS"));
}

#[test]
fn a_connection_that_was_redirected_is_served_at_once_when_the_shard_arrives() {
    let cluster = Cluster::up("--shards 4 --nodes 4 --workers 4 --lease-ms 15000");
    let address = |key: &str| address_of(&cluster, Port::Fast, key);
    let old = address("a");
    let others = [0, 1, 2].map(|shard| {
        let at = address(&key_on(shard, 4));
        let mut worker = Raw::at(at);
        assert_eq!(worker.call("TIDEMARK REDIRECT; RPUSH a 1"), format!("+OK; -MOVED 15495 {old}"));
        (at, worker)
    });
    assert!(cluster.command("drain 3").output().unwrap().status.success());
    eventually("the move", || address("a") != old);
    let (new, mut worker) = others.into_iter().find(|it| it.0 == address("a")).unwrap();
    eventually("its new worker to know", || {
        Raw::at(new).call("TIDEMARK REDIRECT; LLEN a") == "+OK; :0"
    });
    assert_eq!(worker.call("RPUSH a 1; RPUSH a 2; LRANGE a 0 -1"), ":1; :2; [1 2]");
}

/// The fault runner replaces a connection that has been idle for this long, so it would not notice.
#[test]
fn an_idle_connection_still_takes_a_token() {
    let cluster = Cluster::up(&format!("{TWO_NODES} --lease-ms 15000"));
    let mut idle = Vec::from(Port::PLAIN.map(|port| Raw::at(address_of(&cluster, port, "a"))));
    idle.extend(Port::PLAIN.map(|port| seed(&cluster, port)));
    idle.push(Raw::on(&cluster, 0, Port::Session));
    let mut token = idle[0].call("SESSION NEW");
    for (first, idle_s) in [(1, 0), (6, 6)] {
        std::thread::sleep(std::time::Duration::from_secs(idle_s));
        for (count, raw) in (first..).zip(&mut idle) {
            assert_eq!(raw.with_token("DO", &mut token, "INCR a"), format!(":{count}"));
        }
    }
}

#[test]
fn a_worker_forwards_every_kind_of_command_for_a_client_that_has_not_asked() {
    let cluster = Cluster::up(TWO_NODES);
    for port in Port::PLAIN {
        for mut other in [Raw::at(address_of(&cluster, port, "a")), seed(&cluster, port)] {
            assert_eq!(other.call("TIDEMARK REDIRECT; RESET"), "+OK; +RESET");
            let waited = if port == Port::Fast { "-ERR the fast ports" } else { "[:1 :0]" };
            assert_starts(
                other.call("SET b 5; INCR b; WAITAOF 1 0 0"),
                &format!("+OK; :6; {waited}"),
            );
            assert!(other.call("CHAIN 3 DEBIT b 9 2 INCR a").contains("-INSUFFICIENT"));
            assert_eq!(
                other.call("WATCH b; INCR b; MULTI; INCR b; EXEC"),
                "+OK; :7; +OK; +QUEUED; *-1"
            );
            let mut token = other.call("SESSION NEW");
            assert_eq!(other.with_token("DO", &mut token, "TRANSACTION 2 INCR b"), "[:8]");
        }
    }
}

#[test]
fn a_wait_does_not_speak_for_a_tokens_write_that_its_own_worker_ran() {
    let cluster = Cluster::up(TWO_NODES);
    let mut owner = Raw::at(address_of(&cluster, Port::Durable, "a"));
    let mut token = owner.call("SESSION NEW");
    assert_eq!(owner.call("SET a 1; WAITAOF 1 0 0"), "+OK; [:1 :0]");
    assert_eq!(owner.with_token("DO", &mut token, "INCR a"), ":2");
    assert_starts(owner.call("WAITAOF 1 0 0"), "-ERR this connection has carried a token's");
}

#[test]
fn a_token_is_good_at_every_worker_and_gateway_and_a_repeat_runs_once() {
    let cluster = Cluster::up(TWO_NODES);
    let [of_a, of_b] = ["a", "b"].map(|key| address_of(&cluster, Port::Fast, key));
    let (mut a, mut b, mut gateway) = (Raw::at(of_a), Raw::at(of_b), Raw::to(&cluster, 0));
    a.call("TIDEMARK REDIRECT");
    let mut token = a.call("SESSION NEW");
    assert_eq!(a.with_token("DO", &mut token, "INCR b"), format!("top-level -MOVED 3300 {of_b}"));
    let mut first = token.clone();
    assert_eq!(b.with_token("DO", &mut token, "INCR b"), ":1");
    assert_eq!(gateway.with_token("DO", &mut first, "INCR b"), ":1");
    assert_eq!(a.with_token("DO", &mut token, "INCR a"), ":1");
    assert_eq!(gateway.with_token("DO", &mut token, "GET b"), "1");
    eventually("the commit", || b.call(&format!("SESSION WAIT 1000 {token}")) == ":3");
    assert_eq!(a.call("COMMAND GETKEYS CHAIN 2 INCR x 2 INCR y"), "[x]");
    assert_eq!(a.call("COMMAND GETKEYS SESSION DO token CHAIN 2 INCR x 2 INCR y"), "[x]");
}

#[test]
fn messages_and_waiters_meet_across_workers() {
    let cluster = Cluster::up(TWO_NODES);
    let [of_a, of_b] = ["a", "b"].map(|key| address_of(&cluster, Port::Fast, key));
    let (mut listener, mut waiter, mut b) = (Raw::at(of_a), Raw::at(of_b), Raw::at(of_b));
    assert_eq!(listener.call("SUBSCRIBE a; SSUBSCRIBE b"), "[subscribe a :1]; [ssubscribe b :1]");
    waiter.send("BLPOP b 0");
    b.call("PUBLISH a one");
    assert_eq!(listener.read(), "[message a one]");
    b.call("SPUBLISH b two; RPUSH b job");
    assert_eq!(listener.read(), "[smessage b two]");
    assert_eq!(waiter.read(), "[b job]");
    assert_starts(b.call("TIDEMARK REDIRECT; SPUBLISH a three"), "+OK; -MOVED 15495 ");
}

#[test]
fn a_workers_port_asks_for_the_password() {
    let mut cluster = Cluster::stopped();
    let file = cluster.scratch().join("password");
    std::fs::write(&file, "sesame").unwrap();
    cluster.start(&format!("--shards 1 --password-file {}", file.display()));
    let mut seed = seed(&cluster, Port::Fast);
    assert_starts(seed.call("CLUSTER SLOTS"), "-NOAUTH");
    let moved = seed.call("AUTH sesame; TIDEMARK REDIRECT; GET a");
    let mut worker = Raw::at(moved.rsplit_once(' ').unwrap().1.parse().unwrap());
    assert_starts(worker.call("INCR a"), "-NOAUTH");
    assert_eq!(worker.call("AUTH sesame; INCR a"), "+OK; :1");
}

#[test]
fn a_library_of_functions_can_be_loaded_and_deleted_at_every_worker() {
    let cluster = Cluster::up(TWO_NODES);
    let connect = |key| Client::connect(&address_of(&cluster, Port::Fast, key).to_string());
    let mut workers = ["a", "b"].map(connect);
    let load = |worker: &mut Client, result: u8| {
        let code =
            format!("#!lua name=lib\nredis.register_function('f', function() return {result} end)");
        redis::cmd("FUNCTION").arg("LOAD").arg(code).query::<String>(&mut worker.0)
    };
    workers.iter_mut().for_each(|worker| assert_eq!(load(worker, 1).unwrap(), "lib"));
    assert!(load(&mut workers[0], 2).unwrap_err().to_string().contains("already exists"));
    assert_eq!(workers[1].call::<u8>("FCALL f 1 b").unwrap(), 1);
    workers.iter_mut().for_each(|worker| worker.call::<()>("FUNCTION DELETE lib").unwrap());
    assert!(workers[0].call::<u8>("FCALL f 1 a").is_err());
}

#[test]
fn a_flood_at_a_workers_port_neither_ends_the_worker_nor_keeps_others_out() {
    let cluster = Cluster::up("--shards 2 --workers 1 --lease-ms 5000");
    let (address, before) = (address_of(&cluster, Port::Fast, "a"), cluster.status());
    let mut bystander = Raw::at(address);
    bystander.call(&format!("SET long {}", "x".repeat(15_000)));
    // None of them reads a reply, or sends more than its socket takes without waiting.
    let floods = [
        "COMMAND\r\n".repeat(2000),
        "*2\r\n$3\r\nGET\r\n$4\r\nlong\r\n".repeat(2000),
        format!("*2\r\n$3\r\nGET\r\n$60000000\r\n{}", "x".repeat(60_000)),
        "*1000000\r\n".to_owned() + &"$0\r\n\r\n".repeat(10_000),
    ];
    let flood = |bytes: &String| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(bytes.as_bytes()).unwrap();
        socket
    };
    let _floods: Vec<_> = floods.iter().cycle().take(400).map(flood).collect();
    for count in 1..=50 {
        assert_eq!(bystander.call("INCR a"), format!(":{count}"));
    }
    let after = cluster.wait_until_healthy();
    assert_eq!((after.pids("worker"), after.worldline()), (before.pids("worker"), 1));
}

#[test]
fn a_worker_that_stops_first_answers_the_writes_that_it_has_started() {
    let mut cluster = Cluster::up("--shards 1 --checkpoint-ms 1000 --min-checkpoint-ms 1000");
    let mut writer = Raw::at(address_of(&cluster, Port::Durable, "a"));
    let mut reader = Raw::at(address_of(&cluster, Port::Fast, "a"));
    writer.send("INCR a; INCR a");
    eventually("the writes to run", || reader.call("GET a") == "2");
    cluster.stop();
    assert_eq!([writer.read(), writer.read()], [":1", ":2"]);
    assert!(writer.is_closed());
}
