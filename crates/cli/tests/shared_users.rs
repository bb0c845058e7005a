//! Named users on several nodes, each with a file of its own.

mod common;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::PathBuf;

use common::*;

const USERS: &str = "user leaver on >p ~* +@all\nuser game on >p ~* +@all\n";

fn users_of(fleet: &Fleet, node: u16) -> PathBuf {
    fleet.0.scratch().join(format!("users-{node}"))
}

fn spawn(fleet: &Fleet, node: u16) -> Running {
    let config = fleet.0.scratch().join(format!("{node}.toml"));
    let text = fs::read_to_string(fleet.config()).unwrap();
    fs::write(&config, format!("acl_file = 'users-{node}'\n{text}")).unwrap();
    Running::spawn(tidemark([
        "node",
        "--id",
        &node.to_string(),
        "--config",
        config.to_str().unwrap(),
    ]))
}

fn fleet_of_three(top: &str) -> (Fleet, Vec<Running>) {
    let fleet = Fleet(Cluster::stopped());
    fleet.0.guard();
    fs::write(fleet.0.scratch().join("secret"), "the peers' secret").unwrap();
    fleet
        .configure(&format!("password_file = '{PASSWORD}'\npeer_secret_file = 'secret'\n{top}"), 3);
    fleet.edit("[tuning]\n", "[tuning]\nop_timeout_ms = 50000\n");
    (0..3).for_each(|node| fs::write(users_of(&fleet, node), USERS).unwrap());
    let nodes = Vec::from_iter((0..3).map(|node| spawn(&fleet, node)));
    fleet.wait_until_healthy();
    (fleet, nodes)
}

/// Each of these commands has a reply of one line.
struct Lines(BufReader<TcpStream>);

impl Lines {
    fn to(fleet: &Fleet, node: u16) -> Lines {
        let address = format!("127.0.0.1{node}:{}", fleet.0.ports.first + 5);
        let socket = wait_for("the gateway", || TcpStream::connect(&address).ok());
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        Lines(BufReader::new(socket))
    }

    fn logged_in(fleet: &Fleet, node: u16, login: &str) -> Lines {
        let mut lines = Lines::to(fleet, node);
        assert_eq!(lines.call(&format!("AUTH {login}")), "+OK");
        lines
    }

    fn send(&mut self, command: &str) {
        self.0.get_mut().write_all(format!("{command}\r\n").as_bytes()).unwrap();
    }

    fn read(&mut self) -> String {
        let mut line = String::new();
        self.0.read_line(&mut line).unwrap();
        line.trim_end().into()
    }

    fn call(&mut self, command: &str) -> String {
        self.send(command);
        self.read()
    }
}

fn admits(fleet: &Fleet, node: u16, login: &str) -> bool {
    Lines::to(fleet, node).call(&format!("AUTH {login}")) == "+OK"
}

/// A slow machine may make an edit name a node that takes it a moment later.
fn edit(fleet: &Fleet, node: u16, edit: &str) {
    let mut admin = Lines::logged_in(fleet, node, PASSWORD);
    eventually(edit, || !admin.call(&format!("ACL {edit}")).starts_with('-'));
}

#[test]
fn an_edit_reaches_every_node_before_it_is_answered_and_a_stopped_one_before_it_serves() {
    let (fleet, mut nodes) = fleet_of_three("");
    edit(&fleet, 1, "SETUSER game resetpass >new");
    assert!((0..3).all(|node| admits(&fleet, node, "game new") && !admits(&fleet, node, "game p")));
    nodes[2].stop();
    edit(&fleet, 0, "DELUSER leaver");
    assert!(!admits(&fleet, 1, "leaver p"));
    nodes[2] = spawn(&fleet, 2);
    assert!(!admits(&fleet, 2, "leaver p"));
    fleet.wait_until_healthy();
}

#[test]
fn an_edit_names_a_node_that_has_not_taken_it_and_reaches_that_later() {
    let (fleet, nodes) = fleet_of_three("");
    signal(nodes[2].pid(), Signal::STOP);
    let reply = Lines::logged_in(&fleet, 0, PASSWORD).call("ACL DELUSER leaver");
    assert!(reply.starts_with("-ERR") && reply.contains("node 2 ("), "{reply}");
    assert!(admits(&fleet, 2, "leaver p") && !fleet.status().is_healthy());
    signal(nodes[2].pid(), Signal::CONT);
    eventually("it to catch up", || !admits(&fleet, 2, "leaver p"));
    fleet.wait_until_healthy();
}

#[test]
fn a_removal_at_a_node_that_has_missed_an_edit_is_not_undone_by_that() {
    let (fleet, mut nodes) = fleet_of_three("");
    nodes[2].stop();
    edit(&fleet, 0, "SETUSER leaver -lpush");
    nodes[..2].iter_mut().for_each(Running::stop);
    nodes[2] = spawn(&fleet, 2);
    edit(&fleet, 2, "DELUSER leaver");
    (0..2).for_each(|node| nodes[node] = spawn(&fleet, node as u16));
    fleet.wait_until_healthy();
    assert!((0..3).all(|node| !admits(&fleet, node, "leaver p")));
}

#[test]
fn a_node_that_has_missed_a_removal_closes_its_connections_though_the_name_is_in_use_again() {
    let (fleet, nodes) = fleet_of_three("");
    let mut thief = Lines::logged_in(&fleet, 2, "leaver p");
    signal(nodes[2].pid(), Signal::STOP);
    let mut admin = Lines::logged_in(&fleet, 0, PASSWORD);
    admin.call("ACL DELUSER leaver");
    admin.call("ACL SETUSER leaver on >fresh ~* +@all");
    signal(nodes[2].pid(), Signal::CONT);
    eventually("it to catch up", || admits(&fleet, 2, "leaver fresh"));
    assert_eq!(thief.read(), "");
}

#[test]
fn an_edit_waits_for_a_node_that_has_joined_before_the_config_here_has_it() {
    let (fleet, nodes) = fleet_of_three("");
    let config = fleet.0.scratch().join("0.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(&config, &text[..text.rfind("[[node").unwrap()]).unwrap();
    edit(&fleet, 0, "SETUSER game on");
    edit(&fleet, 2, "SETUSER game >new");
    signal(nodes[2].pid(), Signal::STOP);
    let reply = Lines::logged_in(&fleet, 0, PASSWORD).call("ACL DELUSER leaver");
    signal(nodes[2].pid(), Signal::CONT);
    assert!(reply.contains("node 2 ("), "{reply}");
}

#[test]
fn an_edit_names_a_stopped_node_until_it_is_saved_for_that() {
    let (fleet, mut nodes) = fleet_of_three("");
    nodes[2].stop();
    let ledger = fleet.0.scratch().join("data/run/node-0.users");
    fs::create_dir(&ledger).unwrap();
    let reply = Lines::logged_in(&fleet, 0, PASSWORD).call("ACL DELUSER leaver");
    assert!(reply.contains("node 2 (it is stopped"), "{reply}");
    fs::remove_dir(&ledger).unwrap();
    eventually("another try", || fs::read_to_string(&ledger).is_ok_and(|it| it.contains("leaver")));
}

#[test]
fn a_node_starts_with_a_line_for_default_that_has_the_next_password() {
    let (fleet, mut nodes) = fleet_of_three("");
    nodes[2].stop();
    fs::write(fleet.0.scratch().join(format!("{PASSWORD}.next")), "the-next-one").unwrap();
    let users = format!("{USERS}user default on >the-next-one ~* &* +@all\n");
    fs::write(users_of(&fleet, 2), users).unwrap();
    nodes[2] = spawn(&fleet, 2);
    assert!(admits(&fleet, 2, "the-next-one"));
}

#[test]
fn passwords_that_are_removed_at_several_nodes_at_once_were_all_there() {
    let (fleet, _nodes) = fleet_of_three("");
    let rotate = |node| {
        for number in 0..20 {
            edit(&fleet, node, &format!("SETUSER game >{node}-{number}"));
            let removal = format!("ACL SETUSER game <{node}-{number}");
            let reply = Lines::logged_in(&fleet, node, PASSWORD).call(&removal);
            assert!(!reply.contains("no such"), "{reply}");
        }
    };
    std::thread::scope(|scope| (0..3).for_each(|node| _ = scope.spawn(move || rotate(node))));
}

#[test]
fn edits_of_one_user_at_several_nodes_at_once_are_all_kept() {
    let (fleet, _nodes) = fleet_of_three("");
    std::thread::scope(|scope| {
        for node in 0..3 {
            let fleet = &fleet;
            scope.spawn(move || {
                (0..5).for_each(|it| edit(fleet, node, &format!("SETUSER game >{node}-{it}")))
            });
        }
    });
    for login in (0..15).map(|it| format!("game {}-{}", it / 5, it % 5)) {
        assert!((0..3).all(|node| admits(&fleet, node, &login)), "{login}");
    }
}

#[test]
fn files_that_differ_by_hand_are_a_problem_and_no_earlier_edit_comes_back() {
    let (fleet, _nodes) = fleet_of_three("");
    edit(&fleet, 0, "SETUSER leaver >more");
    let by_hand = |node| fs::write(users_of(&fleet, node), "user game on >p ~* +@all\n").unwrap();
    by_hand(1);
    fleet.wait_for_problem("differ between nodes [0, 2] and [1]");
    edit(&fleet, 2, "SETUSER game on");
    assert!(!admits(&fleet, 1, "leaver p"));
    [0, 2].into_iter().for_each(by_hand);
    fleet.wait_until_healthy();
}

#[test]
fn what_waits_for_a_stopped_node_loses_its_rights_with_its_user() {
    let (fleet, mut nodes) = fleet_of_three("copies = 1");
    let shard = fleet.status().column("node").iter().position(|&node| node == 2).unwrap();
    let key = key_on(shard, Fleet::SHARDS);
    let mut admin = Lines::logged_in(&fleet, 0, PASSWORD);
    nodes[2].stop();
    let thefts = [
        ("game", format!("INCR {key}")),
        ("game", format!("CHAIN 2 INCR {key}")),
        ("game", format!("CHAIN ONCE {{{key}}}order 600 2 INCR {key}")),
        ("leaver", format!("INCR {key}")),
    ];
    let mut thieves = thefts.map(|(user, theft)| {
        let mut thief = Lines::logged_in(&fleet, 0, &format!("{user} p"));
        // The reply to the first shows that the gateway has read the second.
        assert_eq!(thief.call(&format!("PING\r\n{theft}")), "+PONG");
        thief
    });
    edit(&fleet, 0, "SETUSER game -incr");
    edit(&fleet, 0, "DELUSER leaver");
    nodes[2] = spawn(&fleet, 2);
    fleet.wait_until_healthy();
    let replies = thieves.each_mut().map(Lines::read);
    assert!(replies[..3].iter().all(|it| it.starts_with('-')), "{replies:?}");
    assert_eq!(admin.call(&format!("INCR {key}")), ":1", "{replies:?}");
}
