//! Named users, with limits on their commands, keys and channels, in the syntax of Redis's ACLs.
//!
//! The `default` user has every right and the cluster's password, since native clients have both
//! too. A connection that is not logged in by name therefore needs no check at all.
//!
//! Several processes of a node speak the Redis protocol, so none of them owns the users. A [`file`]
//! does. A driver loads it into [`Users`] whenever it changes, and has each [`Edit`] carried out on it.

mod calls;
mod checker;
mod file;
mod rules;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, OnceLock, RwLock};

use tidemark_command::Command;
use tidemark_command::chain::Chain;
use tidemark_proto::BlockingHead;

pub use self::calls::categories;
use self::checker::Checker;
pub use self::file::{Edit, UserFile};
use self::rules::User;

pub const DEFAULT: &str = "default";

/// Where the driver puts how many users an edit deleted, or why it failed.
pub type Outcome = Arc<OnceLock<Result<usize, String>>>;
/// Returns false if too many edits are waiting.
type Editor = Box<dyn Fn(Edit, Outcome) -> bool + Send + Sync>;

/// Who may log in, as one process was last told.
#[derive(Default)]
pub struct Users {
    /// With when each user was made.
    file: RwLock<(UserFile, BTreeMap<String, u64>)>,
    /// Those of `default`, if they are no longer the one that the process was started with.
    passwords: RwLock<Option<Vec<String>>>,
    /// Counts changes, so that a thread can tell without the lock whether its logins are current.
    changes: AtomicU64,
    /// Unset if there is no file.
    editor: OnceLock<Editor>,
}

/// The user that a connection has logged in as.
pub struct Login {
    pub name: String,
    pub rights: Checker,
    /// Tells its user from a later one of that name.
    since: u64,
    have_rights_changed: bool,
}

/// What has become of a login's user.
#[derive(PartialEq, Eq)]
pub enum Change {
    None,
    Rights,
    Deleted,
}

impl Users {
    /// Says that there is a file.
    pub fn set_editor(&self, editor: impl Fn(Edit, Outcome) -> bool + Send + Sync + 'static) {
        assert!(self.editor.set(Box::new(editor)).is_ok(), "a process has one file of users");
    }

    /// `since` has a number for each user, which changes if that user is deleted and made again.
    pub fn load(&self, file: UserFile, since: BTreeMap<String, u64>) {
        *self.file.write().unwrap() = (file, since);
        self.changes.fetch_add(1, Release);
    }

    pub fn set_passwords(&self, passwords: Vec<String>) {
        *self.passwords.write().unwrap() = Some(passwords);
    }

    #[inline]
    pub(crate) fn changes(&self) -> u64 {
        self.changes.load(Acquire)
    }

    /// Whether any current password of `default` passes the test.
    pub(crate) fn has_password(&self, first: &str, test: impl Fn(&str) -> bool) -> bool {
        let passwords = self.passwords.read().unwrap();
        passwords.as_ref().map_or_else(|| test(first), |all| all.iter().any(|it| test(it)))
    }

    pub(crate) fn edit(&self, edit: Edit) -> Result<Outcome, &'static str> {
        let editor = self.editor.get().ok_or("set `acl_file` in the config, to hold the users")?;
        let outcome = Outcome::default();
        editor(edit, outcome.clone()).then_some(outcome).ok_or("the file of users is busy")
    }

    fn find(&self, name: &str) -> Option<(Arc<User>, u64)> {
        let (file, since) = &*self.file.read().unwrap();
        file.users.get(name).cloned().zip(since.get(name).copied())
    }

    pub(crate) fn names(&self) -> Vec<String> {
        self.file.read().unwrap().0.names().map(str::to_owned).collect()
    }

    pub(crate) fn line(&self, name: &str) -> Option<String> {
        self.file.read().unwrap().0.line(name)
    }

    pub(crate) fn log_in(&self, name: &[u8], password: &[u8]) -> Option<Login> {
        let name = str::from_utf8(name).ok()?;
        let (user, since) = self.find(name).filter(|(user, _)| user.accepts(password))?;
        Some(Login {
            name: name.to_owned(),
            rights: Checker::new(user),
            since,
            have_rights_changed: false,
        })
    }
}

impl Login {
    /// Whether a request that passed its check when it came may still be sent.
    pub fn still_allows(&mut self, request: &[u8]) -> bool {
        if !self.have_rights_changed {
            return true;
        }
        if let Ok(chain) = Chain::parse(request) {
            return self.rights.still_allows_chain(chain);
        }
        let mut unread = BlockingHead::split(request).map_or(request, |(_, command)| command);
        let mut commands = std::iter::from_fn(|| {
            Command::parse(unread).ok().map(|(command, rest)| {
                unread = rest;
                command
            })
        });
        commands.all(|command| self.rights.still_allows(command))
    }

    pub fn refresh(&mut self, users: &Users) -> Change {
        match users.find(&self.name).filter(|&(_, since)| since == self.since) {
            None => {
                (self.rights, self.have_rights_changed) = (Checker::new(Arc::default()), true);
                Change::Deleted
            }
            Some((user, _)) if self.rights.are_those_of(&user) => Change::None,
            Some((user, _)) => {
                (self.rights, self.have_rights_changed) = (Checker::new(user), true);
                Change::Rights
            }
        }
    }
}
