//! A machine whose wall clock is wrong, among others whose clocks are right.

mod common;

use std::time::UNIX_EPOCH;

use common::*;

/// Node 0, which leads, is two days behind. The tokens' life is a day unless `tuning` says otherwise.
fn start_with_a_slow_clock(tuning: &str) -> Option<(Fleet, Vec<Running>)> {
    let library =
        format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    if !std::fs::exists(&library).unwrap() {
        skip("libfaketime is not installed");
        return None;
    }
    let fleet = Fleet(Cluster::stopped());
    fleet.configure("", 2);
    fleet.edit("[tuning]\n", &format!("[tuning]\n{tuning}\n"));
    let mut slow = fleet.command("node --id 0");
    slow.env("LD_PRELOAD", library).env("FAKETIME", "-2d");
    slow.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("NO_FAKE_STAT", "1");
    let mut nodes = vec![Running::spawn(slow), fleet.spawn(1)];
    nodes.iter_mut().for_each(Running::wait_until_ready);
    let (seconds, _): (u64, u64) = connect(&fleet, 0).call("TIME").unwrap();
    assert!(seconds + 86_400 < UNIX_EPOCH.elapsed().unwrap().as_secs(), "the clock is not behind");
    Some((fleet, nodes))
}

fn connect(fleet: &Fleet, node: u16) -> Client {
    Client::connect(&format!("127.0.0.1{node}:{}", fleet.0.ports.first))
}

fn is_bad(client: &mut Client, token: &str) -> bool {
    let answer = client.call::<()>(&format!("SESSION INFO {token}"));
    answer.is_err_and(|error| error.code() == Some("BADTOKEN"))
}

#[test]
fn a_token_outlives_a_gateway_whose_clock_is_far_behind_and_the_restart_that_mends_it() {
    let Some((fleet, mut nodes)) = start_with_a_slow_clock("") else { return };
    let (mut slow, mut right) = (connect(&fleet, 0), connect(&fleet, 1));
    let new: String = slow.call("SESSION NEW").unwrap();
    let (used, _): (String, u64) = slow.call(&format!("SESSION DO {new} INCR n")).unwrap();
    assert_eq!(right.call::<u64>(&format!("SESSION WAIT 30000 {used}")).unwrap(), 1);

    nodes[0].stop();
    nodes[0] = fleet.spawn(0);
    nodes[0].wait_until_ready();
    fleet.wait_until_healthy();
    let mut mended = connect(&fleet, 0);
    assert!(!is_bad(&mut mended, &used));
    let (_, count): (String, u64) = right.call(&format!("SESSION DO {used} INCR n")).unwrap();
    assert_eq!(count, 2);
}

#[test]
fn so_it_does_if_every_node_is_stopped_to_mend_the_clock() {
    let Some((fleet, mut nodes)) = start_with_a_slow_clock("") else { return };
    let token: String = connect(&fleet, 0).call("SESSION NEW").unwrap();
    nodes.iter().for_each(|node| signal(node.pid(), Signal::TERM));
    nodes.iter_mut().for_each(|node| _ = node.wait_for_exit());
    let _nodes = fleet.start(2);
    assert_eq!([0, 1].map(|node| is_bad(&mut connect(&fleet, node), &token)), [false; 2]);
}

#[test]
fn an_idle_token_expires_at_every_gateway_whichever_made_it() {
    let Some((fleet, _nodes)) = start_with_a_slow_clock("session_ttl = '1s'") else { return };
    let mut clients = [0, 1].map(|node| connect(&fleet, node));
    for token in clients.each_mut().map(|client| client.call::<String>("SESSION NEW").unwrap()) {
        for client in &mut clients {
            eventually("the token to expire", || is_bad(client, &token));
            let refusal = client.call::<()>(&format!("SESSION DO {token} INCR n")).unwrap_err();
            assert_eq!(refusal.code(), Some("BADTOKEN"));
        }
    }
    assert_eq!(clients[1].call::<Option<u64>>("GET n").unwrap(), None);
}
