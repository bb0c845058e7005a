//! A Python or Node process that makes calls with a stock client library.
//!
//! It first prints the library's version. Then it reads lines of `[number, port, is_cluster, commands]`,
//! makes those calls side by side, and prints `[number, replies]` for each. Calls to one port share one
//! client object, which for redis-py is a pool and for ioredis a single connection.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::{Context, Result, bail};
use hashbrown::HashMap;
use serde_json::{Value as Json, json};
use tidemark_command::Reply;

/// What the application got for each command. `None` is an error about the connection.
pub type Replies = Vec<Option<Reply>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LibraryName {
    /// Needs `python3` to find it, as in a virtual environment
    RedisPy,
    /// Needs `node` to find it, as on NODE_PATH
    Ioredis,
    /// valkey-glide, for `python3` too. It uses only the cluster ports
    Glide,
}

pub struct Library {
    /// With its version.
    pub name: String,
    pub which: LibraryName,
    calls: Arc<Mutex<Calls>>,
    /// Its input is written under a lock that the reader of its output never takes.
    child: Mutex<Child>,
}

#[derive(Default)]
struct Calls {
    count: u64,
    waiting: HashMap<u64, Sender<Replies>>,
}

impl Library {
    pub fn start(which: LibraryName, password: Option<&str>) -> Result<Library> {
        let (name, program, script) = match which {
            LibraryName::RedisPy => ("redis-py", "python3", ["-c", include_str!("driver.py")]),
            LibraryName::Ioredis => ("ioredis", "node", ["-e", include_str!("driver.cjs")]),
            LibraryName::Glide => ("glide", "python3", ["-c", include_str!("glide_driver.py")]),
        };
        let mut command = Command::new(program);
        command.args(script).env_remove("PASSWORD").envs(password.map(|it| ("PASSWORD", it)));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let started = command.process_group(0).spawn();
        let mut child = started.with_context(|| format!("{name}: cannot start {program}"))?;
        let mut lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let errors = BufReader::new(child.stderr.take().expect("it is piped")).lines();
        let mut errors = errors.map_while(Result::ok);
        let Some(Ok(version)) = lines.next() else {
            let why = errors.find(|line| line.contains("Error:")).unwrap_or_default();
            child.wait()?;
            bail!("{name}: {program} cannot load it: {why}");
        };
        thread::spawn(move || errors.for_each(|line| eprintln!("{name}: {line}")));
        let calls = Arc::<Mutex<Calls>>::default();
        let answered = calls.clone();
        thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                let (number, replies): (u64, Vec<Json>) =
                    serde_json::from_str(&line).expect("a driver prints only replies");
                let caller = answered.lock().unwrap().waiting.remove(&number);
                caller.inspect(|caller| drop(caller.send(replies.iter().map(reply_of).collect())));
            }
            answered.lock().unwrap().waiting.clear();
        });
        let name = format!("{name} {}", version.trim_matches('"'));
        Ok(Library { name, which, calls, child: Mutex::new(child) })
    }

    /// Several commands go as a pipeline. The receiver is disconnected if the process has died.
    pub fn call(&self, port: u16, is_cluster: bool, commands: &[Vec<String>]) -> Receiver<Replies> {
        let (caller, replies) = channel();
        let mut calls = self.calls.lock().unwrap();
        calls.count += 1;
        let number = calls.count;
        calls.waiting.insert(number, caller);
        drop(calls);
        let line = format!("{}\n", json!([number, port, is_cluster, commands]));
        let mut child = self.child.lock().unwrap();
        if child.stdin.as_mut().expect("it is piped").write_all(line.as_bytes()).is_err() {
            self.calls.lock().unwrap().waiting.remove(&number);
        }
        replies
    }

    pub fn stop(&self) {
        let mut child = self.child.lock().unwrap();
        // Either fails only if it has been reaped already.
        let _ = child.kill().and_then(|()| child.wait());
    }
}

/// The libraries do not tell a status from a string.
fn reply_of(json: &Json) -> Option<Reply> {
    Some(match json {
        Json::Null => Reply::Nil,
        Json::Number(number) if number.is_i64() => Reply::Int(number.as_i64()?),
        Json::String(text) if text == "OK" => Reply::Status(text.clone()),
        Json::String(text) => Reply::Bulk(text.clone().into()),
        Json::Array(items) => Reply::Array(items.iter().map(reply_of).collect::<Option<_>>()?),
        _ if json["broken"] == true => return None,
        _ => Reply::Error(json["error"].as_str().map_or_else(|| json.to_string(), String::from)),
    })
}
