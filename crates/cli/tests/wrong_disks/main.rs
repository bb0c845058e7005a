//! Operators' mistakes with directories: disks that are swapped, shared or foreign, and clones.

mod clones;
#[path = "../common/mod.rs"]
mod common;
mod histories;
mod mounts;
mod stand_ins;
mod swapped;

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use common::*;
use pollster::block_on;

const SHARDS: usize = 6;
/// Dozens of these clusters share the cores, so a starved one gets time to answer. Its lease is the default.
const THREE_NODES: &str = "--shards 6 --nodes 3 --workers 3 --op-timeout-ms 30000";

/// A running cluster in which every counter is 1.
fn counted(flags: &str) -> Cluster {
    let cluster = Cluster::up(&format!("{THREE_NODES} {flags}"));
    count_once(&cluster);
    cluster
}

fn count_once(cluster: &Cluster) {
    let mut client = cluster.connect();
    client.count(SHARDS);
    client.commit();
}

fn node_dir(cluster: &Cluster, node: u16) -> PathBuf {
    cluster.dir().join(format!("node-{node}"))
}

fn swap(a: &Path, b: &Path) {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    renameat_with(CWD, a, CWD, b, RenameFlags::EXCHANGE).unwrap();
}

fn copy(from: &Path, to: &Path) {
    // A running cluster may delete a file under it.
    Command::new("cp").arg("-a").args([from, to]).status().unwrap();
}

/// Every file under `dir`, with its bytes.
fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entry = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => BTreeMap::from([(path.clone(), fs::read(path).unwrap())]),
    };
    fs::read_dir(dir).unwrap().flat_map(|it| entry(it.unwrap().path())).collect()
}

#[track_caller]
fn assert_unchanged(dir: &Path, before: &BTreeMap<PathBuf, Vec<u8>>) {
    let after = contents(dir);
    let changed = after.keys().chain(before.keys()).find(|&it| before.get(it) != after.get(it));
    assert_eq!(changed, None);
}

/// A killed process may still finish the write that it is in. It holds this lock until it has.
fn crash_and_wait(cluster: &mut Cluster) {
    cluster.crash();
    fs::File::open(cluster.dir().join("run/up.json")).unwrap().lock().unwrap();
}

#[track_caller]
fn wait_until_it_says(running: &Running, words: &str) {
    eventually(words, || running.output().contains(words));
}

fn bind(disk: &SmallDisk, at: &Path) -> SmallDisk {
    bind_dir(&disk.0, at)
}

fn bind_dir(source: &Path, at: &Path) -> SmallDisk {
    fs::create_dir_all(at).unwrap();
    assert!(Command::new("mount").arg("--bind").args([source, at]).status().unwrap().success());
    SmallDisk(at.into())
}

/// Runs one `node` of the cluster that `up` made. `edit` changes that node's part of the config.
fn spawn_node(cluster: &Cluster, name: &str, id: u16, edit: &str) -> Running {
    let config = fs::read_to_string(cluster.dir().join("cluster.toml")).unwrap();
    let id_line = format!("id = {id}\n");
    let path = cluster.dir().join(format!("{name}.toml"));
    fs::write(&path, config.replace(&id_line, &format!("{id_line}{edit}\n"))).unwrap();
    let mut node = tidemark(["node", "--id", &id.to_string(), "--config"]);
    node.arg(path);
    Running::spawn(node)
}

/// Runs a cluster, new or not, and adds 1 to every counter.
fn count_and_stop(fleet: &Fleet, nodes: u16) {
    fleet.configure("", nodes);
    let mut running = fleet.start(nodes);
    count_once(&fleet.0);
    running.iter_mut().for_each(Running::stop);
}

#[track_caller]
fn assert_waits(running: &Running, words: &str) {
    eventually(words, || {
        assert!(!running.has_said_ready(), "it has started without its disk");
        running.output().contains(words)
    });
}

fn spawn_homeless_node(fleet: &Fleet, id: u16, script: &str) -> Running {
    let (inner, mut command) = (fleet.command(&format!("node --id {id}")), Command::new("unshare"));
    let script =
        format!(r#"mkdir -p var-tmp "$0" && mount --bind var-tmp "$0" && {script} && exec "$@""#);
    command.args(["--mount", "sh", "-c", &script, "/var/tmp/tidemark-0"]);
    command.arg(inner.get_program()).args(inner.get_args()).env("TIDEMARK_INIT", "1");
    command.current_dir(fleet.0.scratch()).env_remove("HOME").env_remove("XDG_STATE_HOME");
    Running::spawn(command)
}
