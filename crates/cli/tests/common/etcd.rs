//! A real etcd of three members.

use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use super::{Ports, eventually, skip, wait_for};

pub struct Etcd {
    commands: Vec<Command>,
    members: Vec<Child>,
    pub urls: Vec<String>,
    /// Where each member answers in the clear, whatever `urls` demand.
    plain: Vec<String>,
    _ports: Ports,
    dir: TempDir,
}

impl Etcd {
    /// `None`, having said so, if etcd is not installed.
    pub fn start() -> Option<Etcd> {
        Etcd::start_with(None, &[])
    }

    /// With `tls`, a directory of `ca.pem`, `cert.pem` and `key.pem`, `urls` are https.
    pub fn start_with(tls: Option<&Path>, flags: &[&str]) -> Option<Etcd> {
        if Command::new("etcd").arg("--version").output().is_err() {
            skip("etcd is not installed; on Debian it is `etcd-server`");
            return None;
        }
        let (ports, dir) = (Ports::reserve(), tempfile::tempdir().unwrap());
        let three = |scheme: &str, offset: u16| -> Vec<String> {
            (0..3).map(|i| format!("{scheme}://127.0.0.1:{}", ports.first + offset + i)).collect()
        };
        let (plain, secure, peers) = (three("http", 0), three("https", 10), three("http", 20));
        let founders = format!("m0={},m1={},m2={}", peers[0], peers[1], peers[2]);
        let member = |i: usize| {
            let mut etcd = Command::new("etcd");
            let mut listen = plain[i].clone();
            if let Some(tls) = tls {
                listen = format!("{listen},{}", secure[i]);
                etcd.current_dir(tls).args(["--cert-file=cert.pem", "--key-file=key.pem"]);
            }
            etcd.args(["--name", &format!("m{i}"), "--initial-cluster", &founders])
                .args(["--listen-client-urls", &listen, "--advertise-client-urls", &listen])
                .args(["--listen-peer-urls", &peers[i], "--initial-advertise-peer-urls", &peers[i]])
                .args(flags)
                .arg("--data-dir")
                .arg(dir.path().join(i.to_string()))
                .stderr(Stdio::null());
            etcd
        };
        let commands = (0..3).map(member).collect();
        let urls = if tls.is_some() { secure } else { plain.clone() };
        let mut etcd = Etcd { commands, members: Vec::new(), urls, plain, _ports: ports, dir };
        etcd.start_members();
        Some(etcd)
    }

    pub fn start_members(&mut self) {
        self.members = self.commands.iter_mut().map(|it| it.spawn().unwrap()).collect();
        eventually("etcd", || (0..3).all(|member| self.is_leader(member).is_some()));
    }

    pub fn stop_members(&mut self) {
        for mut member in self.members.drain(..) {
            let _ = member.kill();
            let _ = member.wait();
        }
    }

    /// It holds every member's `--data-dir`.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn pid(&self, member: usize) -> u32 {
        self.members[member].id()
    }

    pub fn leader(&self) -> usize {
        wait_for("etcd's leader", || (0..3).find(|&member| self.is_leader(member) == Some(true)))
    }

    fn is_leader(&self, member: usize) -> Option<bool> {
        let status = self.post(member, "maintenance/status", "{}")?;
        Some(status.get("leader")? == &status["header"]["member_id"])
    }

    /// Deletes every key.
    pub fn wipe(&self) {
        self.post(0, "kv/deleterange", r#"{"key": "AA==", "range_end": "AA=="}"#).unwrap();
    }

    /// A call to the JSON gateway.
    pub fn post(&self, member: usize, method: &str, body: &str) -> Option<Value> {
        let request =
            format!("POST /v3/{method} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        let answer = super::http(self.plain[member].strip_prefix("http://")?, &request).ok()?;
        serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.stop_members();
    }
}
