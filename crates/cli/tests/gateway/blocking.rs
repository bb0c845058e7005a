//! Blocking commands, on real processes.

use std::time::{Duration, Instant};

use tidemark_gateway::Port::{self, Durable, Fast};

use crate::common::{Cluster, Signal, eventually, signal};
use crate::faults::pause;
use crate::raw::{Raw, assert_starts};
use crate::{NO_RECOVERY, TWO_NODES};

fn wait_for_blocked(cluster: &Cluster, node: u16, count: usize) {
    let (mut raw, line) = (Raw::to(cluster, node), format!("blocked_clients:{count}\r"));
    eventually("clients to block", || raw.call("INFO clients").contains(&line));
}

/// Sends the command on a new connection, and returns once it is the node's `count`th to wait.
fn block(cluster: &Cluster, node: u16, port: Port, count: usize, command: &str) -> Raw {
    let mut raw = Raw::on(cluster, node, port);
    raw.send(command);
    wait_for_blocked(cluster, node, count);
    raw
}

#[test]
fn waiters_on_every_port_and_gateway_are_served_in_the_order_that_they_came() {
    let cluster = Cluster::up(TWO_NODES);
    let wait = |n: usize| block(&cluster, n as u16 % 2, Port::ALL[n % 3], n / 2 + 1, "BLPOP q 0");
    let mut waiters: Vec<_> = (0..12).map(wait).collect();
    let mut raw = Raw::on(&cluster, 0, Fast);
    // The newcomer is right behind the push, and must not pass anyone.
    assert_eq!(raw.call("RPUSH q 0 1 2 3 4 5 6 7 8 9; BLPOP q 0.05"), ":10; *-1");
    raw.call("RPUSH q 10 11 12");
    for (n, waiter) in waiters.iter_mut().enumerate() {
        assert_eq!(waiter.read(), format!("[q {n}]"));
    }
    assert_eq!(raw.call("LRANGE q 0 -1"), "[12]");
}

#[test]
fn each_command_waits_for_its_own_keys_and_type_and_holds_up_those_behind_it() {
    let cluster = Cluster::up("--shards 2");
    let mut raw = Raw::on(&cluster, 0, Fast);
    raw.call("SELECT 4");
    for (command, push, reply) in [
        ("BRPOP a b 0", "RPUSH b 1 2", "[b 2]"),
        ("BLMPOP 0 2 a b LEFT COUNT 5", "RPUSH b 1 2", "[b [1 2]]"),
        ("BLMOVE b c LEFT RIGHT 0", "RPUSH b 1 2", "1"),
        ("BRPOPLPUSH b c 0", "RPUSH other 1 2; RENAME other b", "2"),
        ("BZPOPMIN a b 0", "ZADD b 1 x 2 y", "[b x 1]"),
        ("BZMPOP 0 1 b MAX", "ZADD b 1 x 2 y", "[b [[y 2]]]"),
    ] {
        let commands = format!("SELECT 4; {command}; EXISTS done");
        let mut waiter = block(&cluster, 0, Durable, 1, &commands);
        Raw::on(&cluster, 0, Fast).call("LPUSH b in-database-0");
        raw.call("MULTI; RPUSH b brief; DEL b; EXEC; SET b string; DEL b; SET done 1");
        raw.call(push);
        assert_eq!([(); 3].map(|()| waiter.read()), ["+OK", reply, ":1"], "{command}");
        raw.call("FLUSHDB");
    }
    assert_starts(raw.call("SET s 1; BLPOP a s 0"), "+OK; -WRONGTYPE");
    assert_eq!(raw.call("BLPOP a -1"), "-ERR timeout is negative");
    assert_eq!(raw.call("MULTI; BLPOP a 0; EXEC"), "+OK; +QUEUED; [*-1]");
    assert_starts(raw.call("SELECT 0; BLPOP {a} {b} 0"), "+OK; -CROSSSLOT");
    assert_eq!(raw.call("GET none"), "$-1");
}

#[test]
fn a_wait_may_outlast_the_operation_timeout_and_is_one_operation() {
    let cluster = Cluster::up("--shards 2");
    let (mut own, began) = (Raw::to(&cluster, 0), Instant::now());
    let mut token = own.call("SESSION NEW");
    let mut durable = block(&cluster, 0, Durable, 1, "BLMOVE {q}none {q}to LEFT LEFT 5; INCR n");
    assert_eq!(own.with_token("DO", &mut token, "BLPOP q 1.2"), "*-1");
    assert_eq!(own.call("BLPOP q 1.2"), "*-1");
    assert_eq!([durable.read(), durable.read()], ["*-1", ":1"]);
    assert!(began.elapsed() >= Duration::from_secs(5));
    assert_eq!(own.call(&format!("SESSION WAIT 60000; SESSION WAIT 60000 {token}")), ":1; :1");

    let mut waiter = block(&cluster, 0, Fast, 1, &format!("SESSION DO {token} BLPOP q 0"));
    own.call("RPUSH q first second");
    assert!(waiter.read().ends_with(" [q first]]"));
    assert_eq!(own.with_token("RETRY", &mut token, "BLPOP q 0"), "[q first]");
}

#[test]
fn a_client_that_leaves_takes_nothing_even_if_its_gateway_is_paused_or_dead() {
    let cluster = Cluster::up(&format!("{TWO_NODES} {NO_RECOVERY}"));
    let gateway = cluster.status().pids_where(|it| it["role"] == "gateway" && it["node"] == 1)[0];
    let mut raw = Raw::on(&cluster, 0, Fast);
    drop(Port::ALL.map(|port| block(&cluster, 1, port, port as usize + 1, "BLPOP q 0")));
    wait_for_blocked(&cluster, 1, 0);
    assert_eq!(raw.call("RPUSH q kept; BLPOP q 0"), ":1; [q kept]");

    let mut half_closed = block(&cluster, 1, Fast, 1, "PING; BLPOP q 0; RPUSH q never");
    half_closed.0.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
    assert!(half_closed.read() == "+PONG" && half_closed.is_closed());

    for end in [Signal::CONT, Signal::KILL] {
        let first = block(&cluster, 1, Durable, 1, "BLPOP q 0");
        let mut second = block(&cluster, 0, Durable, 1, "BLPOP q 0");
        pause(gateway);
        // A mere close waits for any child that another test is starting, which holds every descriptor.
        first.0.get_ref().shutdown(std::net::Shutdown::Both).unwrap();
        raw.call("RPUSH q a b");
        assert_eq!(second.read(), "[q a]", "a silent gateway holds nobody up for long");
        signal(gateway, end);
        if end == Signal::CONT {
            wait_for_blocked(&cluster, 1, 0);
        }
        assert_eq!(raw.call("LPOP q"), "b");
    }
}

#[test]
fn a_waiter_outlives_its_shards_worker() {
    for on_crash in ["recover", "rollback"] {
        let cluster =
            Cluster::up(&format!("{TWO_NODES} --on-crash {on_crash} --op-timeout-ms 30000"));
        let worker = cluster.status().pids_where(|it| it["role"] == "worker" && it["node"] == 1)[0];
        let mut waiter = block(&cluster, 0, Durable, 1, "BLPOP {a} 0");
        signal(worker, Signal::KILL);
        Raw::on(&cluster, 0, Durable).call("RPUSH {a} job");
        assert_eq!(waiter.read(), "[{a} job]");
    }
}

#[test]
fn every_reader_of_a_stream_gets_a_new_entry_and_one_of_each_group_does() {
    let cluster = Cluster::up("--shards 2");
    let mut raw = Raw::on(&cluster, 0, Fast);
    raw.call("SELECT 3; XADD s 1 f old; XGROUP CREATE s g $; XGROUP CREATE s h $");
    let commands = [
        "XREAD BLOCK 0 STREAMS s 2",
        "XREAD BLOCK 0 STREAMS none s $ $",
        "XREADGROUP GROUP g first BLOCK 0 STREAMS s >",
        "XREADGROUP GROUP g second BLOCK 0 STREAMS s >",
        "XREADGROUP GROUP g third BLOCK 0 STREAMS s >",
        "XREADGROUP GROUP h only BLOCK 0 STREAMS s >",
    ];
    let wait =
        |(n, it): (usize, &&str)| block(&cluster, 0, Durable, n + 1, &format!("SELECT 3; {it}"));
    let mut readers: Vec<_> = commands.iter().enumerate().map(wait).collect();
    let mut read = |n: usize| (readers[n].read(), readers[n].read()).1;
    raw.call("XADD s 2 f new");
    assert_eq!([1, 2, 5].map(&mut read), ["[[s [[2-0 [f new]]]]]"; 3]);
    raw.call("XADD s 3 f newer");
    assert_eq!([0, 3].map(&mut read), ["[[s [[3-0 [f newer]]]]]"; 2]);
    raw.call("DEL s");
    assert_starts(read(4), "-NOGROUP");
    assert_eq!(raw.call("XREAD BLOCK 20 STREAMS s $; XREAD STREAMS s $"), "*-1; *-1");
}

#[test]
fn a_wait_for_thousands_of_keys_ends_no_worker_and_one_for_too_many_is_refused() {
    let cluster = Cluster::up("--shards 2 --op-timeout-ms 30000");
    let workers = cluster.status().pids("worker");
    let keys = |count| (0..count).map(|n| format!("k{n} ")).collect::<String>();
    let mut raw = Raw::on(&cluster, 0, Fast);
    raw.call("SELECT 1");
    let read = format!("XREAD BLOCK 0 STREAMS {}{}", keys(20_000), "$ ".repeat(20_000));
    for (command, push, reply) in [
        (format!("BLPOP {}0", keys(20_000)), "RPUSH k19999 job", "[k19999 job]"),
        (read, "XADD k19999 1 f v", "[[k19999 [[1-0 [f v]]]]]"),
    ] {
        let mut waiter = block(&cluster, 0, Fast, 1, &format!("SELECT 1; {command}"));
        raw.call(push);
        assert_eq!([waiter.read(), waiter.read()], ["+OK", reply]);
        wait_for_blocked(&cluster, 0, 0);
    }
    assert_starts(raw.call(&format!("BLPOP {}0", keys(40_000))), "-ERR too many keys");
    assert_eq!(cluster.status().pids("worker"), workers);
}
