//! Keeps a node's passwords, named users and certificates the same as their files, with no restart.
//!
//! Only the supervisor reads those [`files`], and it keeps the last good contents of each: the
//! [`Credentials`]. A child gets them with its orders, before it listens, and then every change over a
//! socket from the [`Publisher`]. A child's `ACL SETUSER` or `ACL DELUSER` goes back over that socket,
//! and is answered once every process that admits clients has the result.

mod files;
mod publisher;
mod subscriber;

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_gateway::Edit;
use tidemark_runtime::{Pems, TlsFiles};

pub(crate) use self::files::{check, follow_files};
pub(crate) use self::publisher::{Publisher, Subscription};
pub(crate) use self::subscriber::{SHARED, subscribe};
use crate::Cluster;

const MAX_WAITING_EDITS: usize = 256;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Credentials {
    /// Counts changes.
    revision: u64,
    /// Those of `default`.
    passwords: Vec<String>,
    /// The text of their file, which parses.
    users: String,
    /// The revision that made each user. It tells one from an earlier one of its name.
    users_since: BTreeMap<String, u64>,
    /// What the files of each of the [`tls_sets`] hold.
    certificates: [Option<Pems>; 2],
}

/// How many users an edit deleted, or why it failed.
type Edited = Result<usize, String>;

#[derive(Serialize, Deserialize)]
enum ToChild {
    Credentials(std::sync::Arc<Credentials>),
    /// Answers the edit with this number.
    Edited(u64, Edited),
    /// For it to log.
    Mistake(String),
}

#[derive(Serialize, Deserialize)]
enum ToSupervisor {
    /// This revision is in force in the child.
    Taken(u64),
    Edit(u64, Edit),
}

/// The cluster's own files, and those for etcd if they are others. Those are checked less strictly.
fn tls_sets(cluster: &Cluster) -> [Option<TlsFiles>; 2] {
    let (own, etcds) = (cluster.security().tls, cluster.config.etcd_tls.as_ref().map(Into::into));
    let etcds = etcds.filter(|it| Some(it) != own.as_ref());
    [own, etcds]
}

fn send(mut socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    socket.write_all((serde_json::to_string(message)? + "\n").as_bytes())
}

/// All that arrives until the other process ends.
fn receive<M: DeserializeOwned>(socket: UnixStream) -> impl Iterator<Item = M> {
    let lines = BufReader::new(socket).lines().map_while(Result::ok);
    lines.filter_map(|line| serde_json::from_str(&line).ok())
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(work).map(drop)
}
