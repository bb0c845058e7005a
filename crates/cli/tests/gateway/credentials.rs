//! How passwords, users and certificates reach every process of a node, and what a change ends.

use std::fs;
use std::io::{BufReader, Read};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::Signal;
use rustls::{ClientConnection, StreamOwned};
use tidemark_gateway::Port;
use tidemark_runtime::{Tls, TlsFiles};

use crate::cluster::address_of;
use crate::common::{Cluster, eventually, signal, write_certificates};
use crate::raw::{Raw, assert_starts};

const FLAGS: &str = "--shards 2 --workers 1 --gateway-threads 1 --op-timeout-ms 50000";

fn with_user() -> (Cluster, PathBuf) {
    let mut cluster = Cluster::stopped();
    let path = cluster.scratch().join("users.acl");
    fs::write(&path, "user game on >p ~* +@all\n").unwrap();
    cluster.start(&format!("{FLAGS} {} --acl-file {}", cluster.guard(), path.display()));
    (cluster, path)
}

fn wait_for_log(cluster: &mut Cluster, text: &str) {
    let running = cluster.running();
    eventually(text, || running.output().contains(text));
}

#[test]
fn a_restarted_process_has_the_last_good_password_and_users() {
    let mut cluster = Cluster::stopped();
    let [password, next, users] =
        ["password", "password.next", "users"].map(|name| cluster.scratch().join(name));
    fs::write(&password, "leaked").unwrap();
    fs::write(&users, "user game on >p").unwrap();
    let files = format!("--password-file {} --acl-file {}", password.display(), users.display());
    cluster.start(&format!("{FLAGS} {files}"));
    fs::write(&password, "fresh").unwrap();
    eventually("a new password", || Raw::on(&cluster, 0, Port::Fast).call("AUTH fresh") == "+OK");
    fs::write(&next, "").unwrap();
    fs::write(&users, "user game on > the-next-password").unwrap();
    cluster.kill("gateway");
    eventually("only those two mistakes", || {
        let status = cluster.status().0;
        status["healthy_but_for_memory"] == true
            && status["problems"].as_array().unwrap().len() == 2
    });
    assert!(!cluster.status().is_healthy());
    let replies = Raw::on(&cluster, 0, Port::Fast).call("AUTH game p; AUTH fresh; AUTH leaked");
    assert_starts(replies, "+OK; +OK; -WRONGPASS");
    wait_for_log(&mut cluster, "line 1");
    assert!(!cluster.running().output().contains("the-next-password"));
    assert!(!cluster.status().0.to_string().contains("the-next-password"));
    fs::remove_file(&next).unwrap();
    fs::write(&users, "user game on >p").unwrap();
    cluster.wait_until_healthy();
}

#[test]
fn a_cluster_with_no_password_gets_no_users_by_a_command_an_edit_or_a_start() {
    let mut cluster = Cluster::up(FLAGS);
    assert!(Raw::to(&cluster, 0).call("ACL SETUSER game on >p").contains("--password-file"));
    fs::write(cluster.dir().join("users.acl"), "user game on >p").unwrap();
    eventually("a problem", || {
        cluster.status().0["problems"].to_string().contains("guard nothing")
    });
    assert_starts(Raw::to(&cluster, 0).call("AUTH game p"), "-WRONGPASS");
    cluster.stop();
    assert!(cluster.refusal(FLAGS).contains("--password-file"));
}

#[test]
fn up_keeps_its_password_or_asks_for_it_once_its_config_is_gone() {
    let mut cluster = Cluster::guarded(FLAGS);
    cluster.stop();
    let [config, spare] = ["cluster.toml", "run/cluster.spare"].map(|it| cluster.dir().join(it));
    fs::write(&config, "").unwrap();
    assert!(cluster.refusal(FLAGS).contains("cluster.toml is damaged"));
    fs::remove_file(&config).unwrap();
    cluster.start(FLAGS);
    assert_starts(Raw::at(cluster.gateway(0).parse().unwrap()).call("GET k"), "-NOAUTH");
    cluster.stop();
    [config, spare].iter().for_each(|it| fs::remove_file(it).unwrap());
    assert!(cluster.refusal(FLAGS).contains("--password-file or --no-password"));
    cluster.start(&format!("{FLAGS} --no-password"));
}

#[test]
fn a_copy_of_a_cluster_never_edits_the_originals_users_unasked() {
    for is_inside in [true, false] {
        let (mut original, mut copy) = (Cluster::stopped(), Cluster::stopped());
        fs::create_dir(original.dir()).unwrap();
        let path = if is_inside { original.dir() } else { original.scratch().into() }.join("staff");
        fs::write(&path, "").unwrap();
        original.start(&format!("{FLAGS} {} --acl-file {}", original.guard(), path.display()));
        original.wait_until_healthy();
        original.stop();
        let mut cp = std::process::Command::new("cp");
        assert!(cp.arg("-a").args([original.dir(), copy.dir()]).status().unwrap().success());
        if !is_inside {
            assert!(copy.refusal(FLAGS).contains("would edit the original's users"));
            continue;
        }
        copy.start(&format!("{FLAGS} {}", copy.guard()));
        assert_eq!(Raw::to(&copy, 0).call("ACL SETUSER tester on nopass"), "+OK");
        assert_eq!(fs::read_to_string(&path).unwrap(), "");
    }
}

#[test]
fn a_file_of_users_that_is_missing_changes_nothing() {
    let (mut cluster, path) = with_user();
    fs::remove_file(&path).unwrap();
    assert_starts(Raw::to(&cluster, 0).call("ACL SETUSER other"), "-ERR");
    wait_for_log(&mut cluster, "read the users in");
    assert_eq!(Raw::to(&cluster, 0).call("AUTH game p"), "+OK");
}

#[test]
fn an_edit_touches_no_other_file_and_leaves_the_users_private() {
    let (cluster, path) = with_user();
    fs::write(path.with_extension("new"), "a draft").unwrap();
    assert_eq!(Raw::to(&cluster, 0).call("ACL SETUSER other"), "+OK");
    assert_eq!(fs::read_to_string(path.with_extension("new")).unwrap(), "a draft");
    assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn an_edit_is_answered_once_every_process_has_it() {
    let (cluster, _) = with_user();
    let (mut admin, worker) = (Raw::to(&cluster, 0), address_of(&cluster, Port::Fast, "k"));
    for _ in 0..20 {
        let mut thief = Raw::at(worker);
        assert_eq!(thief.call("AUTH game p"), "+OK");
        assert_eq!(admin.call("ACL DELUSER game"), ":1");
        assert_starts(Raw::at(worker).call("AUTH game p"), "-WRONGPASS");
        assert_eq!(admin.call("ACL SETUSER game on >p ~* +@all"), "+OK");
        assert!(thief.is_closed());
    }
}

#[test]
fn a_process_that_was_paused_while_a_user_was_made_anew_still_drops_its_connections() {
    let (cluster, path) = with_user();
    let (gateway, worker) =
        (cluster.status().pids("gateway")[0], address_of(&cluster, Port::Fast, "k"));
    let mut thief = Raw::to(&cluster, 0);
    assert_eq!(thief.call("AUTH game p"), "+OK");
    signal(gateway, Signal::STOP);
    eventually("a pause", || {
        cluster.status().pids_where(|it| it["state"] == "paused") == [gateway]
    });
    let edits = [("DELUSER game", false), ("SETUSER game on >p ~* +@all", true)];
    let admins = edits.map(|(edit, has_user)| {
        let mut admin = Raw::at(worker).into_default_of(&cluster);
        admin.send(&format!("ACL {edit}"));
        eventually(edit, || fs::read_to_string(&path).unwrap().contains("game") == has_user);
        admin
    });
    let socket = admins[0].0.get_ref();
    let timeout = socket.read_timeout().unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    assert!(socket.peek(&mut [0]).is_err(), "it was answered before the gateway had it");
    socket.set_read_timeout(timeout).unwrap();
    signal(gateway, Signal::CONT);
    assert_eq!(admins.map(|mut admin| admin.read()), [":1", "+OK"]);
    assert!(thief.is_closed());
}

#[test]
fn commands_that_wait_behind_unread_replies_lose_their_rights_with_their_user() {
    let (cluster, _) = with_user();
    let mut admin = Raw::to(&cluster, 0);
    admin.call("SETRANGE {k}large 4000000 x");
    let script = "EVAL redis.call('set','k','stolen') 1 {k}large";
    for (port, theft, change) in [
        (Port::Fast, "SET k stolen", "DELUSER game"),
        (Port::Fast, "SET k stolen; RESET", "DELUSER game"),
        (Port::Durable, "SET k stolen", "SETUSER game -set"),
        (Port::Session, "SET k stolen", "SETUSER game -set"),
        (Port::Fast, "MULTI; SET k stolen; EXEC", "SETUSER game resetkeys ~{k}*"),
        (Port::Fast, script, "SETUSER game resetkeys ~{k}*"),
    ] {
        assert_eq!(admin.call("ACL SETUSER game on >p ~* +@all; SET {k}began 0"), "+OK; +OK");
        let mut thief = Raw::on(&cluster, 0, port);
        // Short replies make the session port's runs long.
        thief.call(&format!("AUTH game p{}", "; GET k".repeat(85)));
        thief.send(&format!("INCR {{k}}began; {} {theft}; QUIT", "GET {k}large;".repeat(40)));
        eventually("the pipeline to begin", || admin.call("GET {k}began") == "1");
        assert!(!admin.call(&format!("ACL {change}")).starts_with('-'));
        let _reset = thief.0.read_to_end(&mut Vec::new());
        assert_eq!(admin.call("GET k"), "$-1", "{port:?}: {theft}, and {change}");
    }
}

#[test]
fn renewed_certificates_are_used_with_no_restart_and_unfit_ones_are_not() {
    let mut cluster = Cluster::stopped();
    let [ca, cert, key] = ["ca", "cert", "key"]
        .map(|name| cluster.scratch().join(format!("{name}.pem")).display().to_string());
    write_certificates(cluster.scratch());
    cluster.start(&format!("{FLAGS} --tls-ca {ca} --tls-cert {cert} --tls-key {key}"));
    let (old_ca, first_port) = (fs::read(&ca).unwrap(), cluster.ports.first);
    write_certificates(cluster.scratch());
    let config = Tls::client(&TlsFiles::trusting(&ca)).unwrap().client_config().unwrap();
    let all_have_the_new = || {
        [first_port, first_port + 5].into_iter().all(|port| {
            let tls = ClientConnection::new(config.clone(), "tidemark".try_into().unwrap());
            let Ok(mut socket) = TcpStream::connect(("127.0.0.10", port)) else { return false };
            let mut tls = tls.unwrap();
            tls.complete_io(&mut socket).is_ok()
                && Raw(BufReader::new(StreamOwned::new(tls, socket))).call("PING") == "+PONG"
        })
    };
    eventually("the new certificate", all_have_the_new);
    cluster.kill("worker");
    let gateway = cluster.wait_until_healthy().pids("gateway")[0];

    fs::write(&ca, old_ca).unwrap();
    wait_for_log(&mut cluster, "invalid peer certificate");
    fs::write(&key, "").unwrap();
    signal(gateway, Signal::KILL);
    wait_for_log(&mut cluster, "gateway is gone");
    eventually("the last good certificate", all_have_the_new);
}
