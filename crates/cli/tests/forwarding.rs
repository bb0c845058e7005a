//! Clients that reach a cluster through its forwarders. `chaos.rs` checks their histories under faults.

mod common;

use std::collections::BTreeSet;
use std::num::NonZero;
use std::time::Duration;

use common::{Cluster, Signal, signal};
use tidemark_client::{Call, Mode, Options, Reactor, seeds_in};
use tidemark_command::{Reply, encode_command, shard_of, slot_of};
use tidemark_dpr::ShardId;
use tidemark_proto::forwarding::Control;
use tidemark_proto::trunk::{Channel, split};
use tidemark_proto::{Event, Links, Trust};
use tidemark_runtime::Hub;

/// A shard on each node, and two groups of two nodes.
const SHAPE: &str = "--shards 4 --nodes 4 --workers 4";
const FORWARDER_PORT_OFFSET: u16 = 9;

fn client(cluster: &Cluster, place: usize) -> Reactor<()> {
    let options = Options { seeds: seeds_in(&cluster.dir()).unwrap(), ..Options::default() };
    let mut reactor = Reactor::forwarded(&options, place).unwrap();
    reactor.limit_writes(NonZero::new(1000).unwrap());
    reactor
}

/// Adds one to a key of the shard, in a new session, and returns its value.
fn increment(reactor: &mut Reactor<()>, shard: u16) -> i64 {
    let (shard, mut commands) = (ShardId(shard), Vec::new());
    let is_there = |key: &String| shard_of(slot_of(key.as_bytes()), 4) == shard;
    let key = (0..).map(|number: u32| number.to_string()).find(is_there).unwrap();
    encode_command(&mut commands, &[b"INCR", key.as_bytes()]);
    let (now, session) = (reactor.now(), reactor.core().new_session());
    let deadline = Some(now.time + Duration::from_secs(20));
    let call = Call { shard, commands: &commands, operations: 1, mode: Mode::Native, deadline };
    reactor.core().submit(now, session, call, ());
    loop {
        reactor.turn(None).unwrap();
        if let Some(done) = reactor.core().poll_completion() {
            match Reply::decode(&done.result.unwrap().replies).unwrap().0 {
                Reply::Int(value) => return value,
                other => panic!("{other:?}"),
            }
        }
    }
}

/// The nodes whose forwarders somebody is connected to.
fn forwarders_in_use(cluster: &Cluster) -> BTreeSet<u8> {
    const ESTABLISHED: &str = "01";
    let port = format!("00007F:{:04X}", cluster.ports.first + FORWARDER_PORT_OFFSET);
    let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let node = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let last_byte = fields[2].strip_suffix(&port).filter(|_| fields[3] == ESTABLISHED)?;
        Some(u8::from_str_radix(last_byte, 16).unwrap() - 10)
    };
    sockets.lines().filter_map(node).collect()
}

#[test]
fn a_forwarder_that_is_paused_does_not_stop_the_rest_of_its_group() {
    let patient = "--on-crash rollback --lease-ms 60000 --max-loss-ms 60000 --evict-stalled-ms 0";
    let cluster = Cluster::up(&format!("{SHAPE} --relay-above 0 {patient}"));
    let reactor = &mut client(&cluster, 0);
    assert_eq!(increment(reactor, 1), 1);
    // Only starvation would have made it leave its first choice by now.
    let forwarder = *forwarders_in_use(&cluster).first().expect("it uses a forwarder");
    assert!(forwarder < 2);
    let is_it = |it: &serde_json::Value| it["role"] == "worker" && it["node"] == forwarder;
    let pid = cluster.status().pids_where(is_it)[0];
    let neighbour = u16::from(1 - forwarder);
    let before = increment(reactor, neighbour);

    signal(pid, Signal::STOP);
    assert_eq!(increment(reactor, neighbour), before + 1);
    // The first attempt now arrives too, and must not run.
    signal(pid, Signal::CONT);
    increment(reactor, forwarder.into());
    assert_eq!(increment(reactor, neighbour), before + 2);
}

#[test]
fn a_cluster_without_forwarders_is_reached_directly() {
    let cluster = Cluster::up(SHAPE);
    let reactor = &mut client(&cluster, 1);
    assert_eq!([0, 1, 2, 3, 0].map(|shard| increment(reactor, shard)), [1, 1, 1, 1, 2]);
}

#[test]
fn a_forwarder_connects_to_nothing_but_the_clusters_workers() {
    let cluster = Cluster::up(&format!("{SHAPE} --relay-above 0"));
    let stranger = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut hub = Hub::new(None, &Default::default(), Trust::Client).unwrap();
    let (mut links, mut events) = (Links::default(), Vec::new());
    let link = links.connect(([127, 0, 0, 10], cluster.ports.first + FORWARDER_PORT_OFFSET).into());
    Control::Open(stranger.local_addr().unwrap()).encode(links.out(link));
    while events.is_empty() {
        hub.flush(&mut links);
        hub.poll(&mut links, None, &mut events).unwrap();
    }
    let Event::Received(_, bytes) = &events[0] else { panic!("{events:?}") };
    let frames = split(bytes, &mut Channel::default()).next().unwrap().frames;
    assert!(Control::decode(frames).eq([Some(Control::Close(1))]));
    stranger.set_nonblocking(true).unwrap();
    assert!(stranger.accept().is_err());
}
