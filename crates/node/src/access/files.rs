//! Follows the files, each kind on a thread of its own, so that a slow disk delays no other.
//!
//! A password is changed in two steps. While a file lies beside `password_file` with `.next` added to
//! its name, both passwords are good. Renaming it over the first ends the old one.
//!
//! An editor may empty or remove a file for a moment, so a change counts only once it has been read
//! twice. A file that is missing or has a mistake in it changes nothing, and is named in the log and the status.

use std::io::ErrorKind;
use std::path::Path;
use std::thread;
use std::time::Duration;

use tidemark_runtime::{Pems, TlsFiles};

use super::{Kind, Publisher, spawn, tls_sets};
use crate::cluster::{password_in, read_secret, reveals};
use crate::{Cluster, NodeError};

const READ_EVERY: Duration = Duration::from_millis(200);
/// A file that keeps changing is read ever sooner, down to this, until two readings agree.
pub(super) const MIN_READING_GAP: Duration = Duration::from_millis(1);
const CERTIFICATE_CHECKS: [fn(&TlsFiles, &Pems) -> std::io::Result<()>; 2] =
    [TlsFiles::check_for_node, TlsFiles::check_for_client];

/// Refuses the certificates that a running node would pass over.
pub(crate) fn check_certificates(cluster: &Cluster) -> Result<(), NodeError> {
    for (files, check) in tls_sets(cluster).into_iter().zip(CERTIFICATE_CHECKS) {
        files.iter().try_for_each(|files| check(files, &files.read()?))?;
    }
    Ok(())
}

/// Publishes the first reading of the passwords and certificates, and then every change.
pub(super) fn follow_files(cluster: &Cluster, publisher: &Publisher) -> Result<(), NodeError> {
    let security = cluster.security();
    if let Some(path) = cluster.config.password_file.clone() {
        publisher.publish(|it| it.passwords.extend(security.password));
        let read = move || read_passwords(&path, security.peer_secret.as_ref());
        follow(Kind::Passwords, publisher.clone(), read, |publisher, passwords| {
            publisher.publish(|it| it.passwords.clone_from(passwords));
            Ok(())
        })?;
    }
    for (set, (files, check)) in tls_sets(cluster).into_iter().zip(CERTIFICATE_CHECKS).enumerate() {
        let Some(files) = files else { continue };
        let source = files.clone();
        let take = move |publisher: &Publisher, files: &TlsFiles, pems: &Pems| {
            files.stand_in(pems.clone());
            publisher.publish(|it| it.certificates[set] = Some(pems.clone()));
        };
        take(publisher, &files, &files.read()?);
        let read = move || source.read().map_err(|error| error.to_string());
        follow(Kind::Certificates(set), publisher.clone(), read, move |publisher, pems| {
            check(&files, pems)
                .map(|()| take(publisher, &files, pems))
                .map_err(|error| error.to_string())
        })?;
    }
    Ok(())
}

fn follow<T: Clone + PartialEq + Send + 'static>(
    kind: Kind,
    publisher: Publisher,
    read: impl Fn() -> Result<T, String> + Send + 'static,
    take: impl Fn(&Publisher, &T) -> Result<(), String> + Send + 'static,
) -> std::io::Result<()> {
    let mut readings = Readings::new(read());
    readings.offer(&publisher, kind, |it| take(&publisher, it));
    spawn("access-files", move || {
        loop {
            thread::sleep(readings.gap());
            readings.add(read());
            readings.offer(&publisher, kind, |it| take(&publisher, it));
        }
    })
}

/// Successive readings of a file.
pub(super) struct Readings<T> {
    latest: Result<T, String>,
    /// How many in a row have differed from the one before.
    changes: u32,
    taken: Option<T>,
}

impl<T: Clone + PartialEq> Readings<T> {
    fn new(first: Result<T, String>) -> Self {
        Readings { latest: first, changes: 0, taken: None }
    }

    pub fn after(taken: T) -> Self {
        Readings { taken: Some(taken.clone()), ..Readings::new(Ok(taken)) }
    }

    pub fn add(&mut self, reading: Result<T, String>) {
        self.changes = if reading == self.latest { 0 } else { self.changes.saturating_add(1) };
        self.latest = reading;
    }

    /// How long to wait before the next.
    pub fn gap(&self) -> Duration {
        (READ_EVERY / 4u32.saturating_pow(self.changes.saturating_sub(1))).max(MIN_READING_GAP)
    }

    /// Offers the latest, if it is steady and new. One that is refused is offered again each time,
    /// since a certificate may only have come before its date.
    pub fn offer(
        &mut self,
        publisher: &Publisher,
        kind: Kind,
        take: impl Fn(&T) -> Result<(), String>,
    ) {
        let reading = self.latest.as_ref().map_err(String::clone);
        if self.changes > 0 {
            return;
        }
        let outcome = reading.and_then(|it| {
            if Some(it) != self.taken.as_ref() {
                take(it)?;
                self.taken = Some(it.clone());
            }
            Ok(())
        });
        publisher.note_mistake(kind, outcome.err());
    }
}

pub(super) fn read_passwords(
    path: &Path,
    peer_secret: Option<&String>,
) -> Result<Vec<String>, String> {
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

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_file_that_is_empty_for_a_moment_or_has_a_mistake_changes_nothing() {
        let mut readings = Readings::after("a");
        let mut taken_after = |reading| {
            readings.add(reading);
            readings.offer(&Publisher::default(), Kind::Users, |_| Ok(()));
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
                readings.offer(&Publisher::default(), Kind::Users, |_| Ok(()));
            }
        }
    }
}
