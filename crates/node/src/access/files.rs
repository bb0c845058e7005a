//! Follows the files, each kind on a thread of its own, so that a slow disk delays no other.
//!
//! A password is changed in two steps. While a file lies beside `password_file` with `.next` added to
//! its name, both passwords are good. Renaming it over the first ends the old one.
//!
//! An editor may empty or remove a file for a moment, so a change counts only once it has been read
//! twice. A file that is missing or has a mistake in it changes nothing, and is reported in the log.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use tidemark_gateway::{Edit, UserFile};
use tidemark_runtime::{Pems, TextFile, TlsFiles};

use super::{Edited, Publisher, spawn, tls_sets};
use crate::cluster::{password_in, read_secret, reveals};
use crate::{Cluster, NodeError, up};

const READ_EVERY: Duration = Duration::from_millis(200);
/// A file that keeps changing is read ever sooner, down to this, until two readings agree.
const MIN_READING_GAP: Duration = Duration::from_millis(1);
/// Another node that shares the file of users may have been paused while it held the lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Refuses a start with a file of users that is missing or has a mistake.
pub(crate) fn check(cluster: &Cluster) -> Result<(), NodeError> {
    let users = UsersFile::of(cluster, &Publisher::default());
    users.map(|it| it.read()).transpose().map(drop).map_err(NodeError::Invalid)
}

/// Call it once in a supervisor. What it gives has the first reading of every file.
pub(crate) fn follow_files(cluster: &Cluster) -> Result<Publisher, NodeError> {
    let (publisher, security) = (Publisher::new(cluster.is_local), cluster.security());
    if let Some(path) = cluster.config.password_file.clone() {
        publisher.publish(|it| it.passwords.extend(security.password));
        let read = move || read_passwords(&path, security.peer_secret.as_ref());
        follow("passwords", publisher.clone(), read, |publisher, passwords| {
            publisher.publish(|it| it.passwords.clone_from(passwords));
            Ok(())
        })?;
    }
    let checks = [TlsFiles::check_for_node, TlsFiles::check_for_client];
    for (set, (files, check)) in tls_sets(cluster).into_iter().zip(checks).enumerate() {
        let Some(files) = files else { continue };
        let source = files.clone();
        let take = move |publisher: &Publisher, files: &TlsFiles, pems: &Pems| {
            files.stand_in(pems.clone());
            publisher.publish(|it| it.certificates[set] = Some(pems.clone()));
        };
        take(&publisher, &files, &files.read()?);
        let read = move || source.read().map_err(|error| error.to_string());
        follow("certificates", publisher.clone(), read, move |publisher, pems| {
            check(&files, pems)
                .map(|()| take(publisher, &files, pems))
                .map_err(|error| error.to_string())
        })?;
    }
    if let Some(users) = UsersFile::of(cluster, &publisher) {
        users.read().and_then(|text| users.publish(&text)).map_err(NodeError::Invalid)?;
        spawn("users", move || users.follow())?;
    }
    Ok(publisher)
}

fn follow<T: Clone + PartialEq + Send + 'static>(
    name: &str,
    publisher: Publisher,
    read: impl Fn() -> Result<T, String> + Send + 'static,
    take: impl Fn(&Publisher, &T) -> Result<(), String> + Send + 'static,
) -> std::io::Result<()> {
    let mut readings = Readings::new(read());
    readings.offer(&publisher, |it| take(&publisher, it));
    spawn(name, move || {
        loop {
            thread::sleep(readings.gap());
            readings.add(read());
            readings.offer(&publisher, |it| take(&publisher, it));
        }
    })
}

/// Successive readings of a file.
struct Readings<T> {
    latest: Result<T, String>,
    /// How many in a row have differed from the one before.
    changes: u32,
    taken: Option<T>,
    is_reported: bool,
}

impl<T: Clone + PartialEq> Readings<T> {
    fn new(first: Result<T, String>) -> Self {
        Readings { latest: first, changes: 0, taken: None, is_reported: false }
    }

    fn after(taken: T) -> Self {
        Readings { taken: Some(taken.clone()), ..Readings::new(Ok(taken)) }
    }

    fn add(&mut self, reading: Result<T, String>) {
        self.changes = if reading == self.latest { 0 } else { self.changes.saturating_add(1) };
        self.is_reported &= self.changes == 0;
        self.latest = reading;
    }

    /// How long to wait before the next.
    fn gap(&self) -> Duration {
        (READ_EVERY / 4u32.saturating_pow(self.changes.saturating_sub(1))).max(MIN_READING_GAP)
    }

    /// Offers the latest, if it is steady and new. One that is refused is offered again each time,
    /// since a certificate may only have come before its date.
    fn offer(&mut self, publisher: &Publisher, take: impl Fn(&T) -> Result<(), String>) {
        let reading = self.latest.as_ref().map_err(String::clone);
        if self.changes > 0 || reading.as_ref().is_ok_and(|&it| Some(it) == self.taken.as_ref()) {
            return;
        }
        match reading.and_then(|it| take(it).map(|()| it)) {
            Ok(taken) => self.taken = Some(taken.clone()),
            Err(_) if std::mem::replace(&mut self.is_reported, true) => {}
            Err(why) => publisher.report_mistake(why),
        }
    }
}

fn read_passwords(path: &Path, peer_secret: Option<&String>) -> Result<Vec<String>, String> {
    let mut next = path.as_os_str().to_owned();
    next.push(".next");
    // A program that reads the file gives all of it, and a person only what an editor shows.
    let forms = |path: &Path| {
        let written = read_secret(path)?;
        Ok([written.clone(), password_in(written, path)?])
    };
    // In this order, a rename between the two readings does not hide the new password.
    let next = match forms(Path::new(&next)) {
        Err(NodeError::File { error, .. }) if error.kind() == ErrorKind::NotFound => None,
        next => Some(next),
    };
    let passwords: Result<Vec<_>, _> = next.into_iter().chain([forms(path)]).collect();
    let mut passwords = passwords.map_err(|error| error.to_string())?.concat();
    passwords.dedup();
    if peer_secret.is_some_and(|secret| passwords.iter().any(|it| reveals(it, secret))) {
        return Err("a client could pose as a node; choose a password other than its secret".into());
    }
    Ok(passwords)
}

struct UsersFile {
    path: PathBuf,
    /// Whether the config names it. That of `up` does not exist until it has a user.
    is_named: bool,
    publisher: Publisher,
}

impl UsersFile {
    fn of(cluster: &Cluster, publisher: &Publisher) -> Option<UsersFile> {
        let (path, is_named) = (cluster.acl_file()?, cluster.config.acl_file.is_some());
        Some(UsersFile { path, is_named, publisher: publisher.clone() })
    }

    fn follow(&self) {
        let from_now = || Readings::after(self.publisher.credentials().users.clone());
        let mut readings = from_now();
        let mut due = Instant::now() + readings.gap();
        loop {
            let time_left = due.saturating_duration_since(Instant::now());
            if let Some((asker, edit)) = self.publisher.next_edit(time_left) {
                let edited = self.edit(&edit).inspect(|_| readings = from_now());
                self.publisher.answer(asker, edited);
            }
            if time_left.is_zero() {
                readings.add(self.read());
                readings.offer(&self.publisher, |text| self.publish(text));
                due = Instant::now() + readings.gap();
            }
        }
    }

    /// Gives a text that parses.
    fn read(&self) -> Result<String, String> {
        let may_be_absent = !self.is_named && self.publisher.credentials().users_since.is_empty();
        let text = match TextFile::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound && may_be_absent => Ok(String::new()),
            text => text.map_err(NodeError::file("read the users in", &self.path)),
        };
        let (text, path) = (text.map_err(|error| error.to_string())?, self.path.display());
        UserFile::parse(&text).map_err(|why| format!("{path}, {why}; correct it"))?;
        Ok(text)
    }

    fn publish(&self, text: &str) -> Result<(), String> {
        let file = UserFile::parse(text)?;
        self.publisher.publish(|it| {
            let since = |name| it.users_since.get(name).copied().unwrap_or(it.revision);
            it.users_since = file.names().map(|name| (name.to_owned(), since(name))).collect();
            text.clone_into(&mut it.users);
        });
        Ok(())
    }

    fn edit(&self, edit: &Edit) -> Edited {
        let path = self.path.canonicalize().unwrap_or(self.path.clone());
        let _lock =
            lock_beside(&path).map_err(|it| NodeError::file("lock", &path)(it).to_string())?;
        let (text, deleted) = edit.apply(&self.read()?)?;
        up::save(&path, &text, 0o600).map_err(|error| error.to_string())?;
        self.publish(&text).map(|()| deleted)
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

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_file_that_is_empty_for_a_moment_or_has_a_mistake_changes_nothing() {
        let mut readings = Readings::after("a");
        let mut taken_after = |reading| {
            readings.add(reading);
            readings.offer(&Publisher::default(), |_| Ok(()));
            readings.taken
        };
        let mistake = || Err("mistake".to_owned());
        for reading in [Ok(""), Ok("a"), Ok("a"), mistake(), mistake(), Ok("b")] {
            assert_eq!(taken_after(reading), Some("a"));
        }
        assert_eq!(taken_after(Ok("b")), Some("b"));
    }

    #[test]
    fn a_password_is_good_without_the_marks_and_spaces_that_nobody_sees() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in ["\u{feff}new", "new ", "\u{feff} new\t"] {
            fs::write(&file, format!("{text}\r\n")).unwrap();
            assert_eq!(read_passwords(file.path(), None).unwrap(), [text, "new"]);
            assert!(read_passwords(file.path(), Some(&"new".to_owned())).is_err());
        }
        fs::write(&file, "\u{feff}\r\n").unwrap();
        assert!(read_passwords(file.path(), None).is_err());
    }

    #[test]
    fn a_password_in_utf_16_or_that_shows_the_peer_secret_is_a_mistake() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "n\0e\0w\0").unwrap();
        assert!(read_passwords(file.path(), None).unwrap_err().contains("UTF-16"));
        fs::write(&file, "new").unwrap();
        assert!(read_passwords(file.path(), Some(&"\u{feff}new".to_owned())).is_err());
    }

    #[test]
    fn a_file_that_keeps_changing_is_still_followed_within_a_second() {
        for change_every_ms in [3, 20, 100, 190] {
            let (mut readings, mut now) = (Readings::after(0), Duration::ZERO);
            while readings.taken == Some(0) {
                now += readings.gap();
                assert!(now < Duration::from_secs(1), "{change_every_ms} ms");
                readings.add(Ok(now.as_millis() / change_every_ms));
                readings.offer(&Publisher::default(), |_| Ok(()));
            }
        }
    }
}
