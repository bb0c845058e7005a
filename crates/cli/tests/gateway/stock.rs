//! What stock clients and tools expect of any Redis.

use std::io::{BufReader, Write};
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use tidemark_gateway::Port;

use crate::common::Cluster;
use crate::raw::{Raw, assert_starts, socket};

#[test]
fn the_commands_that_clients_send_unasked_are_understood() {
    let cluster = Cluster::up("--shards 2 --workers 2");
    let mut raw = Raw::to(&cluster, 0);
    for (command, reply) in [
        ("ping hi; ECHO there; SELECT 0", "hi; there; +OK"),
        ("SELECT 16", "-ERR DB index is out of range"),
        ("SELECT 4294967296", "-ERR value is out of range"),
        ("SET k v", "-ERR not executed, because this connection's SELECT was refused"),
        ("SELECT 0; GET k", "+OK; $-1"),
        ("CLIENT SETINFO lib-name x; CLIENT SETNAME me; CLIENT GETNAME", "+OK; +OK; me"),
        ("CONFIG GET save appendonly nosuch", "[save  appendonly yes]"),
        ("CONFIG SET list-max-ziplist-size 5 appendonly yes", "+OK"),
        ("CONFIG GET list-max-listpack-size", "[]"),
        ("CONFIG SET lua-time-limit soon", "-ERR CONFIG SET needs an integer for that setting"),
        (
            "CONFIG SET maxmemory 1",
            "-ERR CONFIG SET cannot change that; settings are in the cluster's config file",
        ),
        ("COMMAND INFO get nosuch", "[[get :2 [+readonly] :1 :1 :1 [] [] [] []] $-1]"),
        ("COMMAND DOCS session", "[session [summary "),
        ("INFO persistence", "# Persistence\r\nloading:0\r\n"),
        ("CLUSTER KEYSLOT foo", ":12182"),
        ("TIDEMARK SEEDS", "[127.0.0.10:"),
        ("WAIT 1 0", "-ERR 'wait' is not supported"),
        ("HELLO 4", "-NOPROTO"),
        ("ZADD z 1.5 m; ZRANGE z 0 -1 WITHSCORES; GET none", ":1; [m 1.5]; $-1"),
        ("HELLO 3", "{server tidemark version 7.0.0 proto :3 id :"),
        ("ZRANGE z 0 -1 WITHSCORES; GET none", "[[m ,1.5]]; _"),
        ("RESET; GET none; CLIENT GETNAME; QUIT", "+RESET; $-1; $-1; +OK"),
    ] {
        assert_starts(raw.call(command), reply);
    }
    assert!(raw.is_closed());
}

#[test]
fn the_rarer_types_and_the_newer_commands_are_served() {
    let cluster = Cluster::up("--shards 4 --workers 2");
    let mut raw = Raw::to(&cluster, 0);
    for (command, reply) in [
        ("READONLY; READWRITE", "+OK; +OK"),
        ("SETBIT {a}x 7 1; BITOP NOT {a}y {a}x; BITCOUNT {a}y 0", ":0; :1; :7"),
        ("BITOP NOT {b}y {a}x", "-CROSSSLOT"),
        ("PFADD {a}p x y; PFMERGE {a}q {a}p; PFCOUNT {a}q", ":1; +OK; :2"),
        ("PFCOUNT {a}p {b}p", "-CROSSSLOT"),
        ("GEOADD g 0 0 x 1 0 y; GEOSEARCH g FROMMEMBER y BYRADIUS 200 km ASC", ":2; [y x]"),
        ("RPUSH {a}l 3 1 2; SORT {a}l DESC STORE {a}m; LRANGE {a}m 0 -1", ":3; :3; [3 2 1]"),
        ("SORT {a}l STORE {b}m", "-CROSSSLOT"),
        ("SORT {a}l BY {b}*", "-CROSSSLOT"),
        ("ZADD z 61.3 m; ZSCORE z m; ZRANK z m WITHSCORE", ":1; 61.3; [:0 61.3]"),
        ("MSETEX 2 {a}k v {a}j w EX 900; DELIFEQ {a}k w; DELIFEQ {a}k v", ":1; :0; :1"),
        ("MSETEX 2 {a}k v {b}j w", "-CROSSSLOT"),
        ("HSETEX h EX 900 FIELDS 2 a 1 b 2; HGETDEL h FIELDS 1 a", ":1; [1]"),
        ("HSCAN h 0 NOVALUES; HEXPIRE h 0 FIELDS 1 b; EXISTS h", "[0 [b]]; [:2]; :0"),
        ("HEXPIRE h 9 FIELDS 2 b", "-ERR numfields"),
    ] {
        assert_starts(raw.call(command), reply);
    }
}

#[test]
fn a_stock_librarys_transactional_pipeline_works_in_both_protocols() {
    let cluster = Cluster::up("--shards 2");
    for (round, protocol) in [(1, "resp2"), (2, "resp3")] {
        let url = format!("redis://{}/?protocol={protocol}", cluster.gateway(0));
        let mut connection = redis::Client::open(url).unwrap().get_connection().unwrap();
        let mut pipeline = redis::pipe();
        pipeline.atomic().incr("{p}gold", 1).hincr("{p}inv", "sword", 10);
        assert_eq!(pipeline.query::<(i64, i64)>(&mut connection).unwrap(), (round, 10 * round));
    }
}

#[test]
fn broken_framing_gets_an_error_after_the_commands_before_it() {
    let cluster = Cluster::up("--shards 1");
    let mut raw = Raw::to(&cluster, 0);
    raw.0.get_mut().write_all(b"INCR n\r\n*1\r\n:5\r\nINCR n\r\n").unwrap();
    assert_eq!([raw.read(), raw.read()], [":1", "-ERR Protocol error: expected '$', got ':'"]);
    assert!(raw.is_closed());
    assert_eq!(Raw::to(&cluster, 0).call("GET n"), "1");
}

#[test]
fn nothing_runs_before_the_password_is_given() {
    let mut cluster = Cluster::stopped();
    let file = cluster.scratch().join("password");
    std::fs::write(&file, "sesame\n").unwrap();
    cluster.start(&format!("--shards 1 --password-file {}", file.display()));
    let mut raw = Raw::on(&cluster, 0, Port::Session);
    for command in ["SET k v", "SESSION NEW", "PING", "HELLO 3", "TIDEMARK SEEDS", "MULTI"] {
        assert_starts(raw.call(command), "-NOAUTH");
    }
    for command in ["AUTH sesam", "AUTH root sesame", "HELLO 3 AUTH default no"] {
        assert_starts(raw.call(command), "-WRONGPASS");
    }
    assert_eq!(raw.call("AUTH sesame; GET k; RESET"), "+OK; $-1; +RESET");
    assert_starts(raw.call("GET k"), "-NOAUTH");
    assert!(raw.call("HELLO 3 AUTH default sesame SETNAME me; CLIENT GETNAME").ends_with("; me"));
}

#[test]
fn with_tls_large_pipelines_pass_and_plain_text_does_not() {
    let mut cluster = Cluster::stopped();
    let signed = rcgen::generate_simple_self_signed(["tidemark".to_owned()]).unwrap();
    let [cert, key] =
        ["cert", "key"].map(|name| cluster.scratch().join(name).display().to_string());
    std::fs::write(&cert, signed.cert.pem()).unwrap();
    std::fs::write(&key, signed.signing_key.serialize_pem()).unwrap();
    cluster.start(&format!("--shards 2 --tls-ca {cert} --tls-cert {cert} --tls-key {key}"));

    let mut roots = RootCertStore::empty();
    roots.add(signed.cert.der().clone()).unwrap();
    #[allow(deprecated, reason = "ring is the provider that the server is built with")]
    let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let tls = ClientConnection::new(Arc::new(config), "tidemark".try_into().unwrap()).unwrap();
    let mut raw = Raw(BufReader::new(StreamOwned::new(tls, socket(&cluster, 0))));
    let value = "x".repeat(1 << 20);
    assert_eq!(raw.call(&format!("SET k {value}")), "+OK");
    raw.send(&("GET k;".repeat(40) + "QUIT"));
    assert!((0..40).all(|_| raw.read() == value));
    assert_eq!(raw.read(), "+OK");

    let mut plain = Raw::on(&cluster, 0, Port::Session);
    plain.send("GET k");
    let mut heard = Vec::new();
    let _reset = std::io::Read::read_to_end(&mut plain.0, &mut heard);
    assert!(heard.len() < 100, "at most an alert");
}
