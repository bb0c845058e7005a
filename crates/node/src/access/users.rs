//! A node's file of users, which is followed like the other [files](super::files), and also rewritten.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use tidemark_gateway::UserFile;
use tidemark_runtime::TextFile;

use super::files::{MIN_READING_GAP, Readings, read_passwords};
use super::{Kind, Publisher};
use crate::{Cluster, NodeError, up};

/// Another node that shares the file may have been paused while it held the lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Refuses a start with a file of users that is missing, has a mistake, or would guard nothing.
pub(crate) fn check_users(cluster: &Cluster) -> Result<(), NodeError> {
    let publisher = Publisher::default();
    let (security, file) = (cluster.security(), cluster.config.password_file.as_ref());
    // As in a running node, a mistake in the next password leaves the present one.
    let both = file.and_then(|it| read_passwords(it, security.peer_secret.as_ref()).ok());
    publisher.publish(|it| it.passwords = both.unwrap_or(Vec::from_iter(security.password)));
    UsersFile::open(cluster, &publisher).map(drop)
}

pub(super) struct UsersFile {
    path: PathBuf,
    /// Whether the config names it. That of `up` does not exist until it has a user.
    is_named: bool,
    publisher: Publisher,
    /// It is locked from each reading until that is published, so no older text follows a newer.
    readings: Mutex<Readings<String>>,
}

impl UsersFile {
    /// Publishes its first reading. `None` if there can be no users.
    pub fn open(cluster: &Cluster, publisher: &Publisher) -> Result<Option<UsersFile>, NodeError> {
        let Some(path) = cluster.acl_file() else { return Ok(None) };
        let (is_named, publisher) = (cluster.config.acl_file.is_some(), publisher.clone());
        let file = UsersFile {
            path,
            is_named,
            publisher,
            readings: Readings::after(String::new()).into(),
        };
        let text = file.read().map_err(NodeError::Invalid)?;
        file.publish(&text, &[]).map_err(NodeError::Invalid)?;
        *file.readings() = Readings::after(text);
        Ok(Some(file))
    }

    pub fn follow(&self) {
        loop {
            let gap = self.readings().gap();
            thread::sleep(gap);
            let mut readings = self.readings();
            readings.add(self.read());
            readings.offer(&self.publisher, Kind::Users, |text| self.publish(text, &[]));
        }
    }

    /// Saves and publishes what `change` makes of the file's text, if a node could start with that.
    /// The connections of `deleted` close, even if the text has new users with their names.
    pub fn rewrite<T>(
        &self,
        deleted: &[String],
        change: impl FnOnce(&str) -> Result<(String, T), String>,
    ) -> Result<T, String> {
        let mut readings = self.readings();
        let path = self.path.canonicalize().unwrap_or(self.path.clone());
        let _lock =
            lock_beside(&path).map_err(|it| NodeError::file("lock", &path)(it).to_string())?;
        let old = self.read()?;
        let (text, result) = change(&old)?;
        self.check(&text)?;
        if text != old {
            up::save(&path, &text, 0o600).map_err(|error| error.to_string())?;
        }
        self.publish(&text, deleted)?;
        *readings = Readings::after(text);
        Ok(result)
    }

    fn readings(&self) -> MutexGuard<'_, Readings<String>> {
        self.readings.lock().expect("nobody panics with it")
    }

    /// Gives a text that has passed its [`check`](Self::check).
    fn read(&self) -> Result<String, String> {
        let may_be_absent = !self.is_named && self.publisher.credentials().users_since.is_empty();
        let text = match TextFile::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound && may_be_absent => Ok(String::new()),
            text => text.map_err(NodeError::file("read the users in", &self.path)),
        };
        let (text, path) = (text.map_err(|error| error.to_string())?, self.path.display());
        self.check(&text).map_err(|why| format!("{path}, {why}; correct it"))?;
        Ok(text)
    }

    fn check(&self, text: &str) -> Result<(), String> {
        UserFile::parse(text)?.check_against(&self.publisher.credentials().passwords)
    }

    fn publish(&self, text: &str, deleted: &[String]) -> Result<(), String> {
        let file = UserFile::parse(text)?;
        self.publisher.publish(|it| {
            deleted.iter().for_each(|name| _ = it.users_since.remove(name));
            let since = |name| it.users_since.get(name).copied().unwrap_or(it.revision);
            it.users_since = file.names().map(|name| (name.to_owned(), since(name))).collect();
            it.lines =
                file.names().filter_map(|name| Some((name.to_owned(), file.line(name)?))).collect();
            text.clone_into(&mut it.users);
        });
        Ok(())
    }
}

/// The file is replaced whole, so it is its directory that nodes which share it lock.
fn lock_beside(path: &Path) -> std::io::Result<File> {
    let (dir, began) = (File::open(path.parent().unwrap_or(path))?, Instant::now());
    loop {
        match dir.try_lock() {
            Err(TryLockError::WouldBlock) if began.elapsed() < LOCK_TIMEOUT => {
                thread::sleep(MIN_READING_GAP);
            }
            locked => return Ok(locked.map(|()| dir)?),
        }
    }
}
