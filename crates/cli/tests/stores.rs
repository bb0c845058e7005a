//! The coordinator's two real stores, against the one that is only a map.

mod common;

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;

use common::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidemark_coordinator::{Contents, CoordinatorStore, StoreReply, StoreRequest, Swap};
use tidemark_node::stores::embedded::{EmbeddedError, EmbeddedStore};
use tidemark_node::stores::etcd::{EtcdOptions, EtcdStore};
use tidemark_proto::Revision;
use tidemark_runtime::TlsFiles;

fn put(expected: u64, name: &str, value: &[u8]) -> StoreRequest {
    let (puts, deletes) = (vec![(name.to_owned(), value.to_vec())], Vec::new());
    StoreRequest::Swap(Swap {
        expected: Revision(expected),
        next: Revision(expected + 1),
        puts,
        deletes,
    })
}

fn options(urls: &[String], name: &str) -> EtcdOptions {
    EtcdOptions { urls: urls.into(), cluster_name: name.into(), source_ip: None, tls: None }
}

fn on_etcd(urls: &[String], name: &str) -> EtcdStore {
    EtcdStore::new(&options(urls, name)).unwrap()
}

/// Now and then stale, idle, or past one of etcd's limits.
fn random_request(random: &mut StdRng, at: Revision, step: u32) -> StoreRequest {
    let names = ["cut", "cut/0", "cut%2F0", "cut0", "recovery/7", ""];
    let name = |random: &mut StdRng| names[random.random_range(0..names.len())].to_owned();
    let mut swap = Swap { expected: at, next: Revision(at.0 + 1), puts: vec![], deletes: vec![] };
    for _ in 0..random.random_range(0..3) {
        swap.puts.push((name(random), vec![step as u8; random.random_range(0..3) * 100]));
        swap.deletes.push(name(random));
    }
    match step % 20 {
        3 => swap.expected = Revision(at.0.saturating_sub(1)),
        5 => swap = Swap { expected: at, next: at, puts: vec![], deletes: vec![] },
        7 => return StoreRequest::ReadRevision,
        9 => swap.puts.push((name(random), (0..700_000).map(|i| (i % 251) as u8).collect())),
        13 if step < 20 => {
            swap.puts.push((name(random), (0..5 << 20).map(|i| (i % 251) as u8).collect()))
        }
        17 => swap.puts.extend((0..150).map(|i| (format!("many/{i}"), vec![step as u8]))),
        _ => {}
    }
    StoreRequest::Swap(swap)
}

/// `call` may use another instance of the store each time.
fn assert_acts_like_a_map(mut call: impl FnMut(u32, StoreRequest) -> StoreReply) {
    let (mut model, mut random) = (Contents::default(), StdRng::seed_from_u64(1));
    for step in 0..45 {
        for request in [random_request(&mut random, model.revision, step), StoreRequest::Read] {
            let reply = call(step, request.clone());
            assert!(reply == model.call(request), "step {step}: {:.300}", format!("{reply:?}"));
        }
    }
}

#[test]
fn the_embedded_store_acts_like_a_map_across_restarts() {
    let (dir, mut store) = (tempfile::tempdir().unwrap(), None);
    assert_acts_like_a_map(|step, request| {
        store.take_if(|_| step % 7 == 0);
        store.get_or_insert_with(|| EmbeddedStore::open(dir.path()).unwrap()).call(request)
    });
}

#[test]
fn the_embedded_store_has_one_user_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    let _first = EmbeddedStore::open(dir.path()).unwrap();
    assert!(matches!(EmbeddedStore::open(dir.path()), Err(EmbeddedError::InUse(_))));
}

fn copy_files(from: &Path, to: &Path) {
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

#[test]
fn damage_to_the_embedded_stores_last_commit_never_brings_back_the_one_before() {
    let [closed, crashed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut store = EmbeddedStore::open(closed.path()).unwrap();
    store.call(put(0, "cut", b"the older cut"));
    store.call(put(1, "cut", b"the newer cut"));
    copy_files(closed.path(), crashed.path());
    drop(store);
    for dir in [closed, crashed] {
        let path = dir.path().join("store.redb");
        let mut bytes = fs::read(&path).unwrap();
        let at = bytes.windows(5).position(|text| text == b"newer").unwrap();
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
        let refusal = EmbeddedStore::open(dir.path()).err();
        assert!(matches!(
            refusal,
            Some(EmbeddedError::Damaged { .. } | EmbeddedError::Behind { .. })
        ));
    }
}

#[test]
fn a_wrong_bit_that_is_gone_at_the_next_start_costs_the_embedded_store_nothing() {
    let [used, crashed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut store = EmbeddedStore::open(used.path()).unwrap();
    store.call(put(0, "cut", b"the older cut"));
    store.call(put(1, "cut", b"the newer cut"));
    copy_files(used.path(), crashed.path());
    let path = crashed.path().join("store.redb");
    let at = fs::read(&path).unwrap().windows(5).position(|text| text == b"newer").unwrap();
    let flip = || {
        let mut bytes = fs::read(&path).unwrap();
        bytes[at] ^= 1;
        fs::write(&path, bytes).unwrap();
    };
    flip();
    assert!(EmbeddedStore::open(crashed.path()).is_err());
    flip();
    let found = EmbeddedStore::open(crashed.path()).unwrap().call(StoreRequest::Read);
    assert_eq!(found, store.call(StoreRequest::Read));
}

#[test]
fn an_empty_embedded_store_is_not_written_over_one_that_is_mounted_in_its_place() {
    let scratch = tempfile::tempdir().unwrap();
    let [real, point, covered] = ["real", "point", "covered"].map(|it| scratch.path().join(it));
    EmbeddedStore::open(&real).unwrap().call(put(0, "cut", b"committed"));
    let mut store = EmbeddedStore::open(&point).unwrap();
    fs::rename(&point, covered).unwrap();
    fs::rename(real, &point).unwrap();
    assert_eq!(store.call(StoreRequest::ReadRevision), StoreReply::Revision(Revision(1)));
}

#[test]
fn power_lost_during_a_swap_leaves_the_embedded_store_before_it_or_after_it() {
    let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
    let read = |name: &str| fs::read(dir.path().join(name)).unwrap();
    let mut store = EmbeddedStore::open(dir.path()).unwrap();
    for revision in 0..30 {
        let (old, witness, before) =
            (read("store.redb"), read("witness"), store.call(StoreRequest::Read));
        let value = vec![revision as u8; random.random_range(0..3) * 9000];
        assert_eq!(store.call(put(revision, "cut", &value)), StoreReply::Swapped);
        let (new, after) = (read("store.redb"), store.call(StoreRequest::Read));
        for _ in 0..4 {
            // Each page of the swap's writes has reached the disk, or has not.
            let mut torn = old.clone();
            torn.resize(old.len().max(new.len()), 0);
            for (page, written) in torn.chunks_mut(4096).zip(new.chunks(4096)) {
                if random.random() {
                    page[..written.len()].copy_from_slice(written);
                }
            }
            let crashed = tempfile::tempdir().unwrap();
            fs::write(crashed.path().join("store.redb"), torn).unwrap();
            fs::write(crashed.path().join("witness"), &witness).unwrap();
            let found = EmbeddedStore::open(crashed.path()).unwrap().call(StoreRequest::Read);
            assert!(found == before || found == after, "at revision {revision}");
        }
    }
}

#[test]
fn etcd_acts_like_a_map_for_two_coordinators_and_keeps_clusters_apart() {
    let Some(etcd) = Etcd::start() else { return };
    let mut neighbour = on_etcd(&etcd.urls, "game2");
    assert_eq!(neighbour.call(put(0, "cut", b"theirs")), StoreReply::Swapped);
    let before = neighbour.call(StoreRequest::Read);
    let mut stores = [on_etcd(&etcd.urls[..1], "game"), on_etcd(&etcd.urls[1..], "game")];
    assert_acts_like_a_map(|step, request| stores[step as usize / 3 % 2].call(request));
    assert_eq!(neighbour.call(StoreRequest::Read), before);
}

/// Passes on every request, and no answer to a transaction. Returns its URL.
fn swallow_answers(url: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (front, back) = (listener.local_addr().unwrap(), url["http://".len()..].to_owned());
    std::thread::spawn(move || {
        let (mut client, mut member) =
            (listener.accept().unwrap().0, TcpStream::connect(back).unwrap());
        let (mut from, mut to) = (client.try_clone().unwrap(), member.try_clone().unwrap());
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        let mut answer = [0; 4096];
        while let Ok(count @ 1..) = member.read(&mut answer) {
            if answer[..count].windows(9).any(|text| text == b"succeeded") {
                break;
            }
            client.write_all(&answer[..count]).unwrap();
        }
        let _ = client.shutdown(std::net::Shutdown::Both);
    });
    format!("http://{front}")
}

#[test]
fn a_swap_whose_answer_is_lost_is_found_to_have_happened() {
    let Some(etcd) = Etcd::start() else { return };
    let mut store = on_etcd(&[swallow_answers(&etcd.urls[0]), etcd.urls[1].clone()], "game");
    assert_eq!(store.call(put(0, "cut", b"once")), StoreReply::Swapped);
    assert_eq!(store.call(put(0, "cut", b"twice")), StoreReply::Conflict);
    assert_eq!(store.call(StoreRequest::ReadRevision), StoreReply::Revision(Revision(1)));
}

#[test]
fn etcds_old_history_is_compacted_away() {
    let Some(etcd) = Etcd::start() else { return };
    let mut store = on_etcd(&etcd.urls, "game");
    let is_compacted = || {
        let answer = etcd.post(0, "kv/range", r#"{"key": "AA==", "revision": "2"}"#);
        answer.unwrap().to_string().contains("compacted")
    };
    for revision in 0..70 {
        assert_eq!(store.call(put(revision, "cut", &[0; 500_000])), StoreReply::Swapped);
    }
    eventually("a compaction", is_compacted);
}

#[test]
fn etcd_is_reached_over_tls_with_a_client_certificate() {
    let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    [&ours, &theirs].iter().for_each(|dir| write_certificates(dir.path()));
    let flags = ["--client-cert-auth", "--trusted-ca-file=ca.pem"];
    let Some(etcd) = Etcd::start_with(Some(ours.path()), &flags) else { return };
    let swap = |dir: &Path| {
        let [ca, cert, key] = ["ca.pem", "cert.pem", "key.pem"].map(|name| dir.join(name));
        let options =
            EtcdOptions { tls: Some(TlsFiles { ca, cert, key }), ..options(&etcd.urls, "game") };
        EtcdStore::new(&options).unwrap().call(put(0, "cut", b"secret"))
    };
    assert!(matches!(swap(theirs.path()), StoreReply::Failed(why) if why.contains("certificate")));
    assert_eq!(swap(ours.path()), StoreReply::Swapped);
}

/// `/tidemark/game/data/0000000000000000/cut/000000`, as etcd's gateway takes it.
const CUT_KEY: &str = "L3RpZGVtYXJrL2dhbWUvZGF0YS8wMDAwMDAwMDAwMDAwMDAwL2N1dC8wMDAwMDA=";

/// Makes the entry `cut` hold `rot`, as damage to a member's disk might.
fn damage_the_cut(etcd: &Etcd) {
    let body = format!(r#"{{"key": "{CUT_KEY}", "value": "cm90", "prev_kv": true}}"#);
    assert!(etcd.post(0, "kv/put", &body).unwrap()["prev_kv"].is_object());
}

#[test]
fn a_damaged_entry_in_etcd_is_read_from_another_member_or_else_the_store_is_empty() {
    // All members of one etcd would take the damage, so each of these stands for one.
    let Some([bad, good]) = Etcd::start().zip(Etcd::start()).map(<[_; 2]>::from) else { return };
    let mut model = Contents::default();
    let mut stores = [&bad, &good].map(|etcd| on_etcd(&etcd.urls, "game"));
    for request in [put(0, "cut", b"sound"), put(1, "layout", b"sound")] {
        model.call(request.clone());
        stores.iter_mut().for_each(|it| assert_eq!(it.call(request.clone()), StoreReply::Swapped));
    }
    damage_the_cut(&bad);
    let mut store = on_etcd(&[bad.urls[0].clone(), good.urls[0].clone()], "game");
    assert_eq!(store.call(StoreRequest::Read), model.call(StoreRequest::Read));

    let (mut store, mut model) = (on_etcd(&bad.urls, "game"), Contents::default());
    let (read, read_revision) = (StoreRequest::Read, StoreRequest::ReadRevision);
    for request in [read.clone(), read_revision, put(2, "a", b""), put(0, "b", b""), read.clone()] {
        assert_eq!(store.call(request.clone()), model.call(request));
    }
    assert_eq!(stores[0].call(read.clone()), model.call(read));
}

#[test]
fn a_store_in_etcd_that_has_no_checksum_is_read_and_is_given_one() {
    let Some(etcd) = Etcd::start() else { return };
    let mut model = Contents::default();
    model.call(put(0, "cut", b"sound"));
    assert_eq!(on_etcd(&etcd.urls, "game").call(put(0, "cut", b"sound")), StoreReply::Swapped);
    // An earlier release's `/tidemark/game/head`, which is `1 0 7`.
    let head = r#"{"key": "L3RpZGVtYXJrL2dhbWUvaGVhZA==", "value": "MSAwIDc=", "prev_kv": true}"#;
    assert!(etcd.post(0, "kv/put", head).unwrap()["prev_kv"].is_object());
    for request in [StoreRequest::Read, put(1, "layout", b"new"), StoreRequest::Read] {
        assert_eq!(on_etcd(&etcd.urls, "game").call(request.clone()), model.call(request));
    }
    damage_the_cut(&etcd);
    let found = on_etcd(&etcd.urls, "game").call(StoreRequest::Read);
    assert_eq!(found, StoreReply::Contents(Contents::default()));
}

#[test]
fn an_etcd_that_is_out_of_space_is_reported_with_the_cure_and_takes_writes_after_it() {
    let Some(etcd) = Etcd::start() else { return };
    let set_alarm = |action: &str| {
        let body = format!(r#"{{"action": "{action}", "alarm": "NOSPACE", "memberID": "1"}}"#);
        wait_for("etcd", || {
            etcd.post(0, "maintenance/alarm", &body).filter(|it| it["error"].is_null())
        });
    };
    let mut store = on_etcd(&etcd.urls, "full");
    set_alarm("ACTIVATE");
    eventually(
        "the advice",
        || matches!(store.call(put(0, "cut", b"1")), StoreReply::Failed(why) if why.contains("alarm disarm")),
    );
    set_alarm("DEACTIVATE");
    eventually("a write", || {
        store.call(put(0, "cut", b"1"));
        store.call(StoreRequest::ReadRevision) == StoreReply::Revision(Revision(1))
    });
}

#[test]
fn an_etcd_whose_config_file_leaves_its_json_interface_off_is_reported_with_the_cure() {
    let (ports, dir) = (Ports::reserve(), tempfile::tempdir().unwrap());
    let [url, peer] = [0, 1].map(|it| format!("http://127.0.0.1:{}", ports.first + it));
    let config = format!(
        "name: only\ndata-dir: data\nlisten-client-urls: {url}\nadvertise-client-urls: {url}\n\
         listen-peer-urls: {peer}\ninitial-advertise-peer-urls: {peer}\ninitial-cluster: only={peer}\n\
         enable-grpc-gateway: false\n"
    );
    fs::write(dir.path().join("etcd.yml"), config).unwrap();
    if std::process::Command::new("etcd").arg("--version").output().is_err() {
        return skip("etcd is not installed; on Debian it is `etcd-server`");
    }
    let mut etcd = std::process::Command::new("etcd");
    etcd.current_dir(dir.path()).args(["--config-file", "etcd.yml"]);
    let (_etcd, mut store) = (Running::spawn(etcd), on_etcd(&[url], "quiet"));
    eventually("the advice", || {
        let reply = store.call(StoreRequest::ReadRevision);
        matches!(reply, StoreReply::Failed(why) if why.contains("`enable-grpc-gateway: true`"))
    });
}
