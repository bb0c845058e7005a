//! Keeps a node's passwords, named users and certificates the same as their files, with no restart.
//!
//! Only the supervisor reads those [`files`], and it keeps the last good contents of each: the
//! [`Credentials`]. A child gets them with its orders, before it listens, and then every change over a
//! socket from the [`Publisher`]. A child's `ACL SETUSER` or `ACL DELUSER` goes back over that socket,
//! and is answered once every process that admits clients has the result, on [every node](editor).

mod editor;
mod files;
mod ledger;
mod peers;
mod publisher;
mod subscriber;
mod users;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use hyper::Request;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_dpr::NodeId;
use tidemark_gateway::Edit;
use tidemark_runtime::{Pems, TextFile, TlsFiles};

use self::editor::Editor;
pub(crate) use self::files::check_certificates;
pub(crate) use self::publisher::{Publisher, Subscription};
pub(crate) use self::subscriber::{SHARED, subscribe};
use self::users::UsersFile;
pub(crate) use self::users::check_users;
use crate::{Cluster, NodeError};

const MAX_WAITING_EDITS: usize = 256;

/// A supervisor's hold on all of this.
#[derive(Clone, Default)]
pub(crate) struct Access {
    pub publisher: Publisher,
    editor: Option<Arc<Editor>>,
    digest_key: [u8; 32],
}

/// What a supervisor tells `status`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessStatus {
    /// Of the users and passwords in force. Nobody without the peer secret can test a guess against it.
    pub digest: String,
    /// Why it refuses its files of users and passwords, so that the old ones still let people in.
    pub mistakes: Vec<String>,
    pub certificate_mistakes: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Passwords,
    Users,
    /// Of one of the [`tls_sets`].
    Certificates(usize),
}

impl Access {
    /// Call it once in a supervisor. It then has the first reading of every file, and calls `on_change`
    /// whenever its status may have changed.
    pub fn start(
        cluster: &Arc<Cluster>,
        node: NodeId,
        on_change: impl Fn() + Send + 'static,
    ) -> Result<Access, NodeError> {
        let publisher = Publisher::new(cluster.is_local, Box::new(on_change));
        files::follow_files(cluster, &publisher)?;
        let file = UsersFile::open(cluster, &publisher)?;
        let editor = file.map(|it| Arc::new(Editor::new(cluster, node, it, publisher.clone())));
        for job in [Editor::follow_file, Editor::serve_edits, Editor::keep_up, Editor::keep_saved] {
            editor.clone().map(|editor| spawn("access-users", move || job(&editor))).transpose()?;
        }
        Ok(Access { publisher, editor, digest_key: cluster.derived_key("tidemark access digest") })
    }

    /// Takes the changes of users that were made while it was stopped. Call it before any child starts,
    /// but only once the other nodes can reach this one, so that no change falls between.
    pub fn catch_up(&self) {
        self.editor.iter().for_each(|editor| editor.catch_up(usize::MAX));
    }

    /// For another node's request about users.
    pub fn answer(&self, request: &Request<()>) -> Result<String, String> {
        self.editor.as_ref().ok_or("it has no `acl_file`")?.answer(request)
    }

    pub fn status(&self) -> AccessStatus {
        let credentials = self.publisher.credentials();
        let typed =
            credentials.passwords.iter().filter_map(|it| TextFile(it.clone()).password().ok());
        let admitted = (BTreeSet::from_iter(typed), &credentials.lines);
        let text = serde_json::to_vec(&admitted).expect("plain data");
        let digest = blake3::keyed_hash(&self.digest_key, &text).to_hex()[..16].into();
        let mut status =
            AccessStatus { digest, mistakes: Vec::new(), certificate_mistakes: Vec::new() };
        for (kind, why) in self.publisher.mistakes() {
            match kind {
                Kind::Passwords | Kind::Users => status.mistakes.push(why),
                Kind::Certificates(_) => status.certificate_mistakes.push(why),
            }
        }
        status
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Credentials {
    /// Counts changes.
    revision: u64,
    /// Those of `default`.
    passwords: Vec<String>,
    /// The text of their file, which parses.
    users: String,
    /// Each of them in its standard form. Only the supervisor has this.
    #[serde(skip)]
    lines: BTreeMap<String, String>,
    /// The revision that made each user. It tells one from an earlier one of its name.
    users_since: BTreeMap<String, u64>,
    /// What the files of each of the [`tls_sets`] hold.
    certificates: [Option<Pems>; 2],
}

/// How many users an edit deleted, or why it failed.
type Edited = Result<usize, String>;

#[derive(Serialize, Deserialize)]
enum ToChild {
    Credentials(Arc<Credentials>),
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
