//! A cluster whose nodes each have a supervisor of their own.

use std::fs;
use std::path::PathBuf;

use super::{Cluster, Running, Status, eventually, tidemark, wait_for};

/// A config for `tidemark node`, with each node at a loopback address of its own.
pub struct Fleet(pub Cluster);

impl Fleet {
    pub const SHARDS: usize = 6;

    pub fn config(&self) -> PathBuf {
        self.0.scratch().join("tidemark.toml")
    }

    pub fn configure(&self, top: &str, nodes: u16) {
        let (port, shards) = (self.0.ports.first, Self::SHARDS);
        let mut text =
            format!("shards = {shards}\ndir = 'data'\nport = {port}\nworkers = 1\n{top}\n");
        text += "[tuning]\n";
        text.extend(
            (0..nodes).map(|id| format!("[[node]]\nid = {id}\naddress = '127.0.0.1{id}'\n")),
        );
        fs::write(self.config(), text).unwrap();
    }

    /// Changes the config, for the nodes that start from now on.
    pub fn edit(&self, old: &str, new: &str) {
        let text = fs::read_to_string(self.config()).unwrap();
        assert!(text.contains(old), "{old}");
        fs::write(self.config(), text.replace(old, new)).unwrap();
    }

    /// Adds a line to one node's part of the config.
    pub fn set(&self, id: u16, line: &str) {
        self.edit(&format!("id = {id}\n"), &format!("id = {id}\n{line}\n"));
    }

    pub fn wait_until_healthy(&self) -> Status {
        Status::wait_until_healthy(|| self.status())
    }

    #[track_caller]
    pub fn wait_for_problem(&self, words: &str) {
        eventually(words, || self.status().0["problems"].to_string().contains(words));
    }

    pub fn command(&self, words: &str) -> std::process::Command {
        let mut command = tidemark(words.split(' '));
        command.arg("--config").arg(self.config());
        command
    }

    pub fn spawn(&self, id: u16) -> Running {
        Running::spawn(self.command(&format!("node --id {id}")))
    }

    pub fn start(&self, nodes: u16) -> Vec<Running> {
        let mut nodes: Vec<_> = (0..nodes).map(|id| self.spawn(id)).collect();
        nodes.iter_mut().for_each(Running::wait_until_ready);
        nodes
    }

    pub fn run(&self, words: &str) -> String {
        let mut running = Running::spawn(self.command(words));
        assert!(running.wait_for_exit().success(), "{words}");
        running.output()
    }

    /// Drains the second of two nodes with one copy, which is told that it must keep running.
    pub fn drain_the_second_of_two(&self) {
        let refusal = Running::spawn(self.command("drain 1")).refusal();
        assert!(refusal.contains("node 1 holds no shard, but nothing commits"), "{refusal}");
    }

    /// Follows the steps that the drain gives for going on with node 0 alone.
    pub fn remove_the_second_of_two(&self, nodes: &mut Vec<Running>) {
        self.configure("", 1);
        nodes[0].stop();
        nodes[0] = self.spawn(0);
        nodes[0].wait_until_ready();
        self.wait_until_healthy();
        nodes.remove(1).stop();
    }

    pub fn status(&self) -> Status {
        Status::from(self.command("status --json").output().unwrap())
    }

    pub fn wait_until_it_owns_shards(&self, node: u64) -> Status {
        let is_done =
            |status: &Status| status.is_healthy() && status.column("node").contains(&node);
        wait_for("a node to be given shards", || Some(self.status()).filter(is_done))
    }
}
