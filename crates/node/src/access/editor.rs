//! Carries out `ACL SETUSER` and `DELUSER` on every node's file.
//!
//! The node that got the command rewrites its own file, and has every other ask it for its [`Ledger`]. The
//! command succeeds if each then has the change in force, or is stopped. Otherwise it names those that
//! may still let the user in. A node also asks all the others before it admits any client, and a few of
//! them every second, so a change reaches a node as soon as that can be reached.

use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, thread};

use hyper::{Method, Request};
use rand::seq::SliceRandom;
use tidemark_dpr::NodeId;
use tidemark_gateway::{Edit, UserFile};

use super::files::MIN_READING_GAP;
use super::ledger::Ledger;
use super::peers::{Answer, Peers};
use super::users::UsersFile;
use super::{Edited, Publisher};
use crate::{Cluster, up};

const ASK_EVERY: Duration = Duration::from_secs(1);
const ASKED_EACH_TIME: usize = 2;
/// For this node's processes to put a change in force.
const TAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// A disk that hangs must not gather the other nodes' requests.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const SAVE_EVERY: Duration = Duration::from_millis(100);
const SAVE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_NAMED_NODES: usize = 32;

pub(super) struct Editor {
    node: NodeId,
    file: UsersFile,
    publisher: Publisher,
    peers: Peers,
    /// It is locked while the file is rewritten, so the two change together.
    ledger: Mutex<Ledger>,
    /// `None` under `up`.
    ledger_path: Option<PathBuf>,
    /// What is on the disk there. An edit signals to have it saved now, and the saver once it is.
    saved: (Mutex<Ledger>, Condvar),
}

impl Editor {
    pub fn new(
        cluster: &Arc<Cluster>,
        node: NodeId,
        file: UsersFile,
        publisher: Publisher,
    ) -> Editor {
        let path = cluster.machines[&node].dir.join(format!("run/node-{node}.users"));
        let ledger_path = (!cluster.is_local).then_some(path);
        // Without it, the node takes every change that the others have in force.
        let saved =
            ledger_path.as_ref().and_then(|it| serde_json::from_slice(&fs::read(it).ok()?).ok());
        let (peers, ledger) =
            (Peers::new(cluster.clone(), node), Mutex::new(saved.unwrap_or_default()));
        Editor { node, file, publisher, peers, ledger, ledger_path, saved: Default::default() }
    }

    pub fn follow_file(&self) {
        self.file.follow();
    }

    pub fn serve_edits(&self) {
        loop {
            let (asker, edit) = self.publisher.next_edit();
            self.publisher.answer(asker, self.edit_everywhere(&edit));
        }
    }

    /// Takes what up to `most` other nodes have. One that fails is asked again later.
    pub fn catch_up(&self, most: usize) {
        let mut nodes = self.peers.nodes();
        nodes.shuffle(&mut rand::rng());
        nodes.truncate(most);
        for (_, answer) in self.peers.ask(&nodes, Method::GET) {
            if let Answer::Offer(offer) = answer
                && let Err(why) = self.take(&offer)
            {
                tracing::debug!("cannot take a change of users: {why}");
            }
        }
    }

    pub fn keep_up(&self) {
        while self.ledger_path.is_some() {
            thread::sleep(ASK_EVERY);
            self.catch_up(ASKED_EACH_TIME);
        }
    }

    /// Answers another node's [`ask`](Peers::ask).
    pub fn answer(&self, request: &Request<()>) -> Result<String, String> {
        let asker = self.peers.asker_of(request)?;
        if request.method() == Method::POST {
            match self.peers.ask(&[asker], Method::GET).remove(0).1 {
                Answer::Offer(offer) => self.take(&offer)?,
                Answer::Stopped => return Err(format!("it cannot reach node {asker}")),
                Answer::Failed(why) => return Err(format!("it cannot ask node {asker}: {why}")),
            }
            if !self.publisher.await_all_taken(TAKE_TIMEOUT) {
                return Err("one of its processes is paused or busy".into());
            }
        }
        let ledger = self.ledger()?;
        Ok(self.peers.seal(&ledger.offer(&self.publisher.credentials().lines)))
    }

    fn edit_everywhere(&self, edit: &Edit) -> Edited {
        let (made, deleted) = self.edit_here(edit)?;
        self.peers.refresh();
        let (mut behind, mut stopped) = (Vec::new(), Vec::new());
        for (node, answer) in self.peers.ask(&self.peers.nodes(), Method::POST) {
            match answer {
                Answer::Offer(offer) => {
                    // It may have merged the change with one that this node has missed. If that cannot be
                    // taken now, it is asked for again.
                    _ = self.take(&offer);
                    if !offer.shows(&made) {
                        behind.push((node, "its file has been changed meanwhile".to_owned()));
                    }
                }
                Answer::Stopped => stopped.push(node),
                Answer::Failed(why) => behind.push((node, why)),
            }
        }
        if !stopped.is_empty() && !self.await_saved(&made) {
            let why = "it is stopped, and the disk here has not yet saved the change for it";
            behind.extend(stopped.into_iter().map(|node| (node, why.to_owned())));
        }
        if behind.is_empty() { Ok(deleted) } else { Err(not_everywhere(&behind)) }
    }

    fn edit_here(&self, edit: &Edit) -> Result<(Ledger, usize), String> {
        let mut ledger = self.ledger()?;
        let (file, deleted, now) = self.file.rewrite(&[], |old| {
            let (text, deleted) = edit.apply(old)?;
            let file = UserFile::parse(&text)?;
            // Under the file's lock, so that nodes which share it agree on the order.
            Ok((text, (file, deleted, UNIX_EPOCH.elapsed().unwrap_or_default())))
        })?;
        Ok((ledger.record(edit, &file, self.node, now.as_nanos() as u64), deleted))
    }

    fn take(&self, offer: &Ledger) -> Result<(), String> {
        let mut ledger = self.ledger()?;
        let news = ledger.news_in(offer);
        if news.is_empty() {
            return Ok(());
        }
        let news = self.file.rewrite(&ledger.deleted_in(&news), |old| {
            let (file, mut text) = (UserFile::parse(old)?, old.to_owned());
            let news = ledger.merge(news, &file);
            for (name, change) in news.changes() {
                if change.is_in_force && change.line != file.line(name) {
                    (text, _) = Edit::to_line(name, change.line.as_deref()).apply(&text)?;
                }
            }
            Ok((text, news))
        })?;
        ledger.take(news);
        Ok(())
    }

    fn ledger(&self) -> Result<MutexGuard<'_, Ledger>, String> {
        let began = Instant::now();
        loop {
            match self.ledger.try_lock() {
                Ok(ledger) => return Ok(ledger),
                Err(_) if began.elapsed() < LOCK_TIMEOUT => thread::sleep(MIN_READING_GAP),
                Err(_) => return Err("the file of users is busy".into()),
            }
        }
    }

    /// A stopped node can learn of a change only from a ledger, so that must outlast a crash.
    fn await_saved(&self, made: &Ledger) -> bool {
        self.saved.1.notify_all();
        let waited =
            self.saved.1.wait_timeout_while(self.saved(), SAVE_TIMEOUT, |it| !it.has(made));
        !waited.expect("nobody panics with it").1.timed_out()
    }

    fn saved(&self) -> MutexGuard<'_, Ledger> {
        self.saved.0.lock().expect("nobody panics with it")
    }

    /// The ledger may lie on the disk of the shards, and no edit waits long for that.
    pub fn keep_saved(&self) {
        let Some(path) = &self.ledger_path else { return };
        let mut is_failing = false;
        loop {
            drop(self.saved.1.wait_timeout(self.saved(), SAVE_EVERY));
            let changed =
                self.ledger().ok().filter(|it| **it != *self.saved()).map(|it| it.clone());
            let Some(ledger) = changed else { continue };
            let text = serde_json::to_string(&ledger).expect("plain data");
            let outcome = up::save(path, &text, 0o600);
            match &outcome {
                Ok(()) => *self.saved() = ledger,
                Err(error) if !is_failing => tracing::warn!("{error}"),
                Err(_) => {}
            }
            is_failing = outcome.is_err();
            self.saved.1.notify_all();
        }
    }
}

fn not_everywhere(behind: &[(NodeId, String)]) -> String {
    let named =
        behind.iter().take(MAX_NAMED_NODES).map(|(node, why)| format!("node {node} ({why})"));
    let more = (behind.len() > MAX_NAMED_NODES)
        .then(|| format!("{} more", behind.len() - MAX_NAMED_NODES));
    format!(
        "the change is made, but the old rules may still hold on {}. A node takes it as soon as it \
         can, and `tidemark status` is not healthy until then",
        Vec::from_iter(named.chain(more)).join(", ")
    )
}
