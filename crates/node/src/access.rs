//! Keeps a process's passwords and named users the same as their files, so that neither needs a restart.
//!
//! A password is changed in two steps. While a file lies beside `password_file` with `.next` added to
//! its name, both passwords are good. Renaming it over the first ends the old one.
//!
//! An editor may empty or remove a file for a moment, so a change counts only once it has been read
//! twice. A file with a mistake in it changes nothing, and is reported in the log.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, mpsc};
use std::thread;
use std::time::Duration;

use tidemark_gateway::{Edit, Shared, UserFile};

use crate::cluster::read_secret;
use crate::{Cluster, NodeError, up};

const READ_EVERY: Duration = Duration::from_millis(200);
const MAX_WAITING_EDITS: usize = 256;

/// What all the gateways' state machines in this process share.
pub(crate) static SHARED: LazyLock<Arc<Shared>> = LazyLock::new(Arc::default);

/// Call it once in each process that admits clients.
pub(crate) fn follow_files(cluster: &Cluster) -> io::Result<()> {
    if let Some(path) = cluster.config.password_file.clone() {
        let peer_secret = cluster.security().peer_secret;
        thread::Builder::new().name("passwords".into()).spawn(move || {
            let read = || read_passwords(&path, peer_secret.as_ref());
            let mut readings = Readings::new(read());
            loop {
                if let Some(passwords) = readings.take_change() {
                    tidemark_runtime::admit_passwords(&passwords);
                    SHARED.users.set_passwords(passwords);
                }
                thread::sleep(READ_EVERY);
                readings.add(read());
            }
        })?;
    }
    let Some(path) = cluster.acl_file() else { return Ok(()) };
    let (send, edits) = mpsc::sync_channel(MAX_WAITING_EDITS);
    SHARED.users.set_editor(move |edit, outcome| send.try_send((edit, outcome)).is_ok());
    thread::Builder::new().name("users".into()).spawn(move || {
        let load = |text: &str| SHARED.users.load(UserFile::parse(text).expect("it was checked"));
        let mut readings = Readings::new(read_users(&path));
        load(&readings.take_change().unwrap_or_default());
        loop {
            match edits.recv_timeout(READ_EVERY) {
                Ok((edit, outcome)) => {
                    let result = edit_users(&path, &edit).map(|(text, deleted)| {
                        load(&text);
                        readings = Readings::new(Ok(text));
                        deleted
                    });
                    outcome.get_or_init(|| result);
                }
                Err(_) => readings.add(read_users(&path)),
            }
            readings.take_change().inspect(|text| load(text));
        }
    })?;
    Ok(())
}

/// Refuses a start with a file of users that is missing or has a mistake.
pub(crate) fn check(cluster: &Cluster) -> Result<(), NodeError> {
    if let Some(path) = &cluster.config.acl_file {
        File::open(path).map_err(NodeError::file("read the users in", path))?;
    }
    cluster.acl_file().map(|path| read_users(&path)).transpose().map_err(NodeError::Invalid)?;
    Ok(())
}

/// Successive readings of a file.
struct Readings<T> {
    latest: Result<T, String>,
    is_steady: bool,
    taken: Option<Result<T, String>>,
}

impl<T: Clone + PartialEq> Readings<T> {
    fn new(first: Result<T, String>) -> Self {
        Readings { latest: first, is_steady: true, taken: None }
    }

    fn add(&mut self, reading: Result<T, String>) {
        self.is_steady = reading == self.latest;
        self.latest = reading;
    }

    fn take_change(&mut self) -> Option<T> {
        if !self.is_steady || self.taken.as_ref() == Some(&self.latest) {
            return None;
        }
        let reading = self.taken.insert(self.latest.clone()).clone();
        reading.inspect_err(|why| tracing::error!("{why}; until then nothing changes")).ok()
    }
}

fn read_passwords(path: &Path, peer_secret: Option<&String>) -> Result<Vec<String>, String> {
    let mut next = path.as_os_str().to_owned();
    next.push(".next");
    // In this order, a rename between the two readings does not hide the new password.
    let next = match read_secret(Path::new(&next)) {
        Err(NodeError::File { error, .. }) if error.kind() == ErrorKind::NotFound => None,
        next => Some(next),
    };
    let passwords: Result<Vec<_>, _> = next.into_iter().chain([read_secret(path)]).collect();
    let passwords = passwords.map_err(|error| error.to_string())?;
    if peer_secret.is_some_and(|secret| passwords.contains(secret)) {
        return Err("a client could pose as a node; choose a password other than its secret".into());
    }
    Ok(passwords)
}

/// Gives a text that parses. No file is no users.
fn read_users(path: &Path) -> Result<String, String> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text.map_err(|error| NodeError::file("read", path)(error).to_string())?,
    };
    UserFile::parse(&text).map_err(|why| format!("{}, {why}; correct it", path.display()))?;
    Ok(text)
}

/// The file is replaced whole, so it is its directory that the node's processes lock.
fn edit_users(path: &Path, edit: &Edit) -> Result<(String, usize), String> {
    let path: PathBuf = path.canonicalize().unwrap_or(path.to_owned());
    let lock = File::open(path.parent().unwrap_or(&path)).and_then(|dir| dir.lock().and(Ok(dir)));
    let _lock = lock.map_err(|error| NodeError::file("lock", &path)(error).to_string())?;
    let (text, deleted) = edit.apply(&read_users(&path)?)?;
    up::save(&path, &text, 0o600).map_err(|error| error.to_string())?;
    Ok((text, deleted))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_empty_for_a_moment_or_has_a_mistake_changes_nothing() {
        let mut readings = Readings::new(Ok("a"));
        assert_eq!(readings.take_change(), Some("a"));
        let mistake = || Err("mistake".to_owned());
        for reading in [Ok(""), Ok("a"), Ok("a"), mistake(), mistake(), Ok("b")] {
            readings.add(reading);
            assert_eq!(readings.take_change(), None);
        }
        readings.add(Ok("b"));
        assert_eq!(readings.take_change(), Some("b"));
    }
}
