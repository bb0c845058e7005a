//! Several nodes: coordinators and etcd members that die, disks that vanish, nodes that come and go.

mod common;

use std::fs;

use common::*;

const SHARDS: usize = Fleet::SHARDS;

fn three_nodes(flags: &str) -> Cluster {
    Cluster::up(&format!("--shards {SHARDS} --nodes 3 --workers 3 {flags}"))
}

fn leader(status: &Status) -> u32 {
    status.pids_where(|p| p["role"] == "coordinator" && p["node"] == status.0["leader"])[0]
}

fn wait_for_commits(cluster: &Cluster) -> Vec<u64> {
    let answer = || Some(cluster.status().column("committed")).filter(|cut| !cut.is_empty());
    let before = wait_for("a coordinator", answer);
    let is_later = |cut: &Vec<u64>| cut.iter().zip(&before).all(|(now, then)| now > then);
    wait_for("every shard to commit more", || answer().filter(is_later))
}

#[test]
fn losing_the_leading_coordinator_costs_no_rollback() {
    let Some(etcd) = Etcd::start() else { return };
    let cluster = three_nodes(&format!("--etcd {}", etcd.urls.join(",")));
    let load = Load::start(&cluster.gateway(1), SHARDS);
    signal(leader(&cluster.wait_until_healthy()), Signal::KILL);
    wait_for_commits(&cluster);

    let paused = leader(&cluster.wait_until_healthy());
    signal(paused, Signal::STOP);
    let cut = wait_for_commits(&cluster);
    signal(paused, Signal::CONT);
    let after = cluster.wait_until_healthy().column("committed");
    assert!(cut.iter().zip(&after).all(|(then, now)| then <= now), "{cut:?}, then {after:?}");
    load.finish();
    cluster.wait_until_healthy().assert_no_rollback();
}

#[test]
fn losing_any_member_of_etcd_costs_no_rollback() {
    let Some(etcd) = Etcd::start() else { return };
    // Nothing commits while etcd holds an election, and two in a row can outlast the default timeout.
    let mut cluster = three_nodes(&format!("--op-timeout-ms 30000 --etcd {}", etcd.urls.join(",")));
    let load = Load::start(&cluster.gateway(1), SHARDS);
    for member in 0..3 {
        signal(etcd.pid(member), Signal::STOP);
        wait_for_commits(&cluster);
        signal(etcd.pid(member), Signal::CONT);
    }
    signal(etcd.pid(etcd.leader()), Signal::KILL);
    wait_for_commits(&cluster);
    let rounds = load.finish();
    cluster.wait_until_healthy().assert_no_rollback();

    cluster.crash();
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), [rounds; SHARDS]);
}

#[test]
fn with_two_copies_each_node_in_turn_can_lose_its_disk() {
    let mut cluster = three_nodes("--copies 2 --on-crash rollback");
    for node in 0..3 {
        let rounds = Load::start(&cluster.gateway(0), SHARDS).finish();
        let is_its_worker = |p: &serde_json::Value| p["role"] == "worker" && p["node"] == node;
        let worker = cluster.wait_until_healthy().pids_where(is_its_worker)[0];
        signal(worker, Signal::STOP);
        let dir = cluster.dir().join(format!("node-{node}"));
        fs::rename(dir, cluster.scratch().join(format!("lost-{node}"))).unwrap();
        signal(worker, Signal::KILL);
        eventually("the worker to die", || !is_alive(worker));
        cluster.wait_until_healthy();
        assert_eq!(cluster.connect().counters(SHARDS), [rounds; SHARDS]);
    }
    let counters = cluster.connect().counters(SHARDS);
    cluster.stop();
    fs::remove_dir_all(cluster.dir().join("node-0")).unwrap();
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), counters);
}

#[test]
fn nodes_join_drain_and_return_under_load_with_no_rollback() {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure("", 3);
    let mut nodes = fleet.start(3);
    let load = Load::start(&fleet.0.gateway(0), SHARDS);
    assert!(fleet.status().shards().iter().all(|shard| shard["copies"][2].is_u64()));

    fleet.configure("founders = 3", 4);
    nodes.push(fleet.spawn(3));
    fleet.wait_until_it_owns_shards(3);
    fleet.run("drain 1");
    nodes[1].stop();
    fs::remove_dir_all(fleet.0.dir().join("node-1")).unwrap();
    load.wait_for_progress();
    assert!(!Status::wait_until_healthy(|| fleet.status()).column("node").contains(&1));

    nodes[1] = fleet.spawn(1);
    fleet.run("drain --undo 1");
    fleet.wait_until_it_owns_shards(1);
    load.finish();
    Status::wait_until_healthy(|| fleet.status()).assert_no_rollback();
}

#[test]
fn a_node_that_is_drained_stopped_and_deleted_from_the_config_is_no_longer_listed() {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure("founders = 3", 4);
    let mut nodes = fleet.start(4);
    fleet.wait_until_it_owns_shards(3);
    fleet.run("drain 3");
    nodes[3].stop();
    assert_eq!(fleet.status().0["draining"][0], 3);

    fleet.configure("", 3);
    let is_forgotten = |status: &Status| status.is_healthy() && status.0["draining"][0].is_null();
    let status = wait_for("it to be forgotten", || Some(fleet.status()).filter(is_forgotten));
    status.assert_no_rollback();
}

#[test]
fn restarting_each_node_in_turn_under_load_loses_nothing() {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure("", 3);
    let mut nodes = fleet.start(3);
    for id in 0..3 {
        let load = Load::start(&fleet.0.gateway((id + 1) % 3), SHARDS);
        nodes[usize::from(id)].stop();
        nodes[usize::from(id)] = fleet.spawn(id);
        Status::wait_until_healthy(|| fleet.status()).assert_no_rollback();
        load.finish();
    }
}

/// Stops the nodes under load, in an order that counts from the leader's, and starts them again.
/// Every session must keep all that it was answered. Returns the world-line.
fn stop_one_after_another(top: &str, order: [usize; 3], gap_ms: u64) -> u64 {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure(top, 3);
    let mut nodes = fleet.start(3);
    let leader = Status::wait_until_healthy(|| fleet.status()).0["leader"].as_u64().unwrap();
    let order = order.map(|place| (leader as usize + place) % 3);
    let play = |shard| {
        let mut client = Client::connect(&fleet.0.gateway(order[2] as u16));
        let mut token: String = client.call("SESSION NEW").unwrap();
        let (key, mut count) = (key_on(shard, SHARDS), 0);
        std::thread::spawn(move || {
            while let Ok(reply) = client.call(&format!("SESSION DO {token} INCR {key}")) {
                (token, count) = reply;
            }
            (token, count)
        })
    };
    let players: Vec<_> = (0..SHARDS).map(play).collect();
    for id in order {
        std::thread::sleep(std::time::Duration::from_millis(gap_ms));
        signal(nodes[id].pid(), Signal::TERM);
    }
    nodes.iter_mut().for_each(|node| assert!(node.wait_for_exit().success()));

    let _nodes = fleet.start(3);
    let mut client = fleet.0.connect();
    for player in players {
        let (token, count): (String, u64) = player.join().unwrap();
        assert_eq!(client.call(&format!("SESSION WAIT 30000 {token}")), Ok(count));
    }
    fleet.status().worldline()
}

#[test]
fn stopping_every_node_loses_nothing_when_the_coordinator_goes_first() {
    stop_one_after_another("copies = 1", [0, 1, 2], 300);
    stop_one_after_another("copies = 2", [0, 1, 2], 300);
}

#[test]
fn stopping_every_node_loses_nothing_when_the_last_is_left_with_one_copy() {
    assert_eq!(stop_one_after_another("copies = 2", [2, 1, 0], 300), 1);
}

#[test]
fn stopping_every_node_loses_nothing_when_the_lead_passes_from_each_to_the_next() {
    let Some(etcd) = Etcd::start() else { return };
    stop_one_after_another(&format!("copies = 2\netcd = {:?}", etcd.urls), [0, 1, 2], 100);
}

#[test]
fn a_worker_that_hangs_is_replaced() {
    let cluster = Cluster::up("--shards 2 --workers 2 --on-crash rollback");
    let mut client = cluster.connect();
    let counts = client.count(2);
    client.commit();
    let worker = cluster.status().pids("worker")[0];
    signal(worker, Signal::STOP);
    eventually("it to be killed", || !is_alive(worker));
    cluster.wait_until_healthy();
    assert_eq!(cluster.connect().counters(2), counts);
}

#[test]
fn an_etcd_that_asks_for_no_certificate_needs_only_its_authority_named() {
    let fleet = Fleet(Cluster::stopped());
    fleet.configure("etcd_tls = { ca = 'ca.pem', cert = 'cert.pem' }", 1);
    assert!(fleet.spawn(0).refusal().contains("both `cert` and `key`, or neither"));

    write_certificates(fleet.0.scratch());
    let Some(etcd) = Etcd::start_with(Some(fleet.0.scratch()), &[]) else { return };
    fleet.configure(&format!("etcd = {:?}\netcd_tls = {{ ca = 'ca.pem' }}", etcd.urls), 1);
    let _node = fleet.start(1);
    let mut client = fleet.0.connect();
    client.count(SHARDS);
    client.commit();
}

#[test]
fn an_etcd_that_is_emptied_is_written_again_from_the_witnesses_and_founds_nothing() {
    let Some(etcd) = Etcd::start() else { return };
    let fleet = Fleet(Cluster::stopped());
    fleet.configure(&format!("founders = 1\netcd = {:?}", etcd.urls), 2);
    let mut nodes = fleet.start(2);
    let load = Load::start(&fleet.0.gateway(1), SHARDS);
    let drain = fleet.command("drain 0").output().unwrap();
    assert!(String::from_utf8_lossy(&drain.stderr).contains("node 0 holds no shard, but"));
    etcd.wipe();
    eventually("a repair", || nodes.iter().any(|it| it.output().contains("writing it again")));
    load.wait_for_progress();
    let rounds = load.finish();
    nodes.iter_mut().for_each(Running::stop);
    nodes = fleet.start(2);
    assert_eq!(fleet.0.connect().counters(SHARDS), [rounds; SHARDS]);
    nodes.iter_mut().for_each(Running::stop);

    // The only founder holds no shard, and starts first.
    etcd.wipe();
    nodes[0] = fleet.spawn(0);
    fleet.wait_for_problem("waits for witnesses");
    assert!(!nodes[0].has_said_ready());
    // Its disk is lost too.
    nodes[0].stop();
    fs::remove_dir_all(fleet.0.dir().join("node-0")).unwrap();
    nodes[0] = fleet.spawn(0);
    eventually("a wait", || fleet.status().0["problems"].to_string().contains("waits for node 1"));
    nodes[1] = fleet.spawn(1);
    nodes[1].wait_until_ready();
    assert_eq!(Client::connect(&fleet.0.gateway(1)).counters(SHARDS), [rounds; SHARDS]);
}

#[test]
fn an_old_etcd_is_rewound_though_a_witness_is_gone_for_good() {
    use tidemark_coordinator::{CoordinatorStore, StoreReply, StoreRequest, Swap};
    use tidemark_node::stores::etcd::{EtcdOptions, EtcdStore};

    let Some(etcd) = Etcd::start() else { return };
    let (urls, cluster_name) = (etcd.urls.clone(), "main".to_owned());
    let options = EtcdOptions { urls, cluster_name, source_ip: None, tls: None };
    let mut store = EtcdStore::new(&options).unwrap();
    let (fleet, top) = (Fleet(Cluster::stopped()), format!("founders = 3\netcd = {:?}", etcd.urls));
    fleet.configure(&top, 3);
    let count_once = || {
        let mut nodes = fleet.start(3);
        let mut client = fleet.0.connect();
        client.count(SHARDS);
        client.commit();
        Status::wait_until_healthy(|| fleet.status());
        nodes.iter().for_each(|node| signal(node.pid(), Signal::TERM));
        nodes.iter_mut().for_each(|node| assert!(node.wait_for_exit().success()));
    };
    count_once();
    let StoreReply::Contents(old) = store.call(StoreRequest::Read) else { panic!("no contents") };
    (0..2).for_each(|_| count_once());
    etcd.wipe();
    let (expected, puts) = (Default::default(), old.entries.into_iter().collect());
    let swap = Swap { expected, next: old.revision, puts, deletes: Vec::new() };
    assert_eq!(store.call(StoreRequest::Swap(swap)), StoreReply::Swapped);

    let mut node = fleet.spawn(1);
    fleet.wait_for_problem("waits for witnesses");
    node.stop();
    fleet.configure(&top, 2);
    assert!(fleet.run("rewind --yes").contains("Rewound"));
    let _nodes = fleet.start(2);
    assert_eq!(fleet.0.connect().counters(SHARDS), [1; SHARDS]);
}

#[test]
fn the_example_config_is_valid() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/tidemark.toml");
    tidemark_node::Config::load(path.as_ref()).unwrap().validate().unwrap();
}

#[test]
fn with_one_copy_a_drained_node_takes_nothing_with_it() {
    let mut cluster = three_nodes("");
    let load = Load::start(&cluster.gateway(0), SHARDS);
    assert!(Running::spawn(cluster.command("drain 2")).wait_for_exit().success());
    let rounds = load.finish();
    cluster.wait_until_healthy().assert_no_rollback();
    assert!(Running::spawn(cluster.command("drain 9")).refusal().contains("there is no node 9"));
    cluster.crash();
    fs::rename(cluster.dir().join("node-2"), cluster.scratch().join("gone")).unwrap();
    cluster.start("");
    assert_eq!(cluster.connect().counters(SHARDS), [rounds; SHARDS]);
}

#[test]
fn a_node_open_to_the_network_needs_secrets_and_guards_its_metrics() {
    let fleet = Fleet(Cluster::stopped());
    let configure = |top| {
        fleet.configure(top, 1);
        let text = fs::read_to_string(fleet.config()).unwrap();
        fs::write(fleet.config(), text + "listen = '0.0.0.0'\n").unwrap();
    };
    configure("shard = 3");
    assert!(fleet.spawn(0).refusal().contains("unknown field `shard`"));
    configure("");
    assert!(fleet.spawn(0).refusal().contains("open to anyone"));
    fs::write(fleet.0.scratch().join("password"), "swordfish").unwrap();
    fs::write(fleet.0.scratch().join("secret"), "open sesame").unwrap();
    configure("password_file = 'password'\npeer_secret_file = 'password'");
    assert!(fleet.spawn(0).refusal().contains("pose as a node"));

    write_certificates(fleet.0.scratch());
    configure(
        "password_file = 'password'\npeer_secret_file = 'secret'\n\
         tls = { ca = 'ca.pem', cert = 'cert.pem', key = 'key.pem' }",
    );
    let _node = fleet.start(1);
    assert_eq!(Status::wait_until_healthy(|| fleet.status()).pids("").len(), 4);
    let metrics = |token: &str| {
        let request = format!("GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
        http(&format!("127.0.0.10:{}", fleet.0.ports.first + 2), &request).unwrap()
    };
    assert!(metrics("swordfish").contains("401 Unauthorized"));
    assert!(metrics(fleet.run("metrics-token").trim()).contains("tidemark_leader 1"));
}

#[test]
fn only_a_native_client_with_the_peer_secret_can_make_a_token_that_gateways_accept() {
    use tidemark_client::{Client, Config, Security};
    let cluster = Cluster::up("--shards 2 --workers 1");
    let secret = fs::read_to_string(cluster.dir().join("coordinator/peer-secret")).unwrap();
    let export_with = |peer_secret: Option<&str>| {
        let security = Security { peer_secret: peer_secret.map(Into::into), ..Security::default() };
        let config = Config { security, connect_timeout: common::TIMEOUT, ..Config::default() };
        let client = pollster::block_on(Client::connect_with(&cluster.gateway(0), config)).unwrap();
        let token = pollster::block_on(client.session().token()).unwrap();
        pollster::block_on(client.resume(&token)).expect("its own kind accept it");
        cluster.connect().call::<()>(&format!("SESSION DO {token} INCR gold"))
    };
    assert_eq!(export_with(None).unwrap_err().code(), Some("BADTOKEN"));
    export_with(Some(secret.trim())).unwrap();
}

#[test]
fn a_node_listens_on_the_ports_that_its_config_gives_and_says_which() {
    let fleet = Fleet(Cluster::stopped());
    let [session, relay, fast, durable] = [0, 3, 4, 7].map(|offset| fleet.0.ports.first + offset);
    fleet.configure(&format!("durable_port = {relay}"), 1);
    assert!(fleet.spawn(0).refusal().contains("fast and durable ports"));

    fleet.configure(&format!("durable_port = {durable}"), 1);
    let ready = fleet.start(1);
    for (port, name) in [(session, "session"), (fast, "fast"), (durable, "durable")] {
        let address = format!("127.0.0.10:{port}");
        assert!(ready[0].output().contains(&format!("{address} ({name})")), "{name}");
        let info = Client::connect(&address).call::<redis::Value>("SESSION INFO");
        assert_eq!(info.is_ok(), port == session, "{info:?}");
    }
}

/// Its witnesses share a disk, so they could not tell that it had gone back.
#[test]
fn up_does_not_do_without_an_etcd_that_is_out_of_reach() {
    let Some(etcd) = Etcd::start() else { return };
    let mut cluster = three_nodes(&format!("--copies 2 --etcd {}", etcd.urls.join(",")));
    (0..etcd.urls.len()).for_each(|member| signal(etcd.pid(member), Signal::KILL));
    std::thread::sleep(tidemark_coordinator::FALL_BACK_AFTER * 3 / 2);
    assert!(!cluster.running().output().contains("trying the witnesses alone"));
}

#[test]
fn status_quotes_an_etcd_that_is_out_of_space_and_goes_on_doing_so() {
    let Some(etcd) = Etcd::start() else { return };
    let cluster =
        Cluster::up(&format!("--shards 2 --lease-ms 3000 --etcd {}", etcd.urls.join(",")));
    let alarm = r#"{"action": "ACTIVATE", "memberID": "1", "alarm": "NOSPACE"}"#;
    etcd.post(0, "maintenance/alarm", alarm).unwrap();
    // A claim takes five seconds to fail, and the next follows at once.
    let mut quoted_since = None;
    eventually("etcd's error to be quoted for a whole second", || {
        let is_quoted = cluster.status().0["problems"].to_string().contains("space exceeded");
        quoted_since = quoted_since.or(Some(std::time::Instant::now())).filter(|_| is_quoted);
        quoted_since.is_some_and(|since| since.elapsed().as_secs() >= 1)
    });
}

#[test]
fn etcd_does_not_show_the_key_for_tokens_and_they_outlive_a_change_of_the_peer_secret() {
    use tidemark_coordinator::{CoordinatorStore, StoreReply, StoreRequest};
    use tidemark_node::stores::etcd::{EtcdOptions, EtcdStore};
    use tidemark_proto::{Token, TokenKey};

    let Some(etcd) = Etcd::start() else { return };
    let fleet = Fleet(Cluster::stopped());
    fleet.configure(&format!("peer_secret_file = 'secret'\netcd = {:?}", etcd.urls), 1);
    let start = |secret: &str| {
        fs::write(fleet.0.scratch().join("secret"), secret).unwrap();
        fleet.start(1).remove(0)
    };
    let mut node = start("first");
    let token: String = fleet.0.connect().call("SESSION NEW").unwrap();
    let (urls, cluster_name) = (etcd.urls.clone(), "main".to_owned());
    let options = EtcdOptions { urls, cluster_name, source_ip: None, tls: None };
    let found = EtcdStore::new(&options).unwrap().call(StoreRequest::Read);
    let StoreReply::Contents(found) = found else { panic!("no contents") };
    let is_key = |bytes: &[u8]| {
        let key = TokenKey(bytes.try_into().unwrap());
        Token::decode(token.as_bytes(), &key, tidemark_dpr::Now::default()).is_ok()
    };
    assert!(!found.entries.values().any(|value| value.windows(32).any(is_key)));

    let is_good = || fleet.0.connect().call::<u64>(&format!("SESSION WAIT 0 {token}")).is_ok();
    node.stop();
    node = start("second");
    assert!(is_good());
    node.stop();
    fs::remove_file(fleet.0.dir().join("run/node-0.keys")).unwrap();
    let _node = start("third");
    assert!(!is_good());
}
