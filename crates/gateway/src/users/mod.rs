//! Named users, with limits on their commands, keys and channels, in the syntax of Redis's ACLs.
//!
//! The `default` user has every right and the cluster's password, since native clients have both
//! too. A connection that is not logged in by name therefore needs no check at all.
//!
//! Several processes of a node speak the Redis protocol, so none of them owns the users. A [`file`]
//! does. A driver reads it into [`Users`] whenever it changes, and carries out each [`Edit`] on it.

mod calls;
mod checker;
mod file;
mod rules;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, OnceLock, RwLock};

pub use self::calls::CATEGORIES;
use self::checker::Checker;
pub use self::file::{Edit, UserFile};
use self::rules::User;

pub const DEFAULT: &str = "default";

/// Where the driver puts how many users an edit deleted, or why it failed.
pub type Outcome = Arc<OnceLock<Result<usize, String>>>;
/// Returns false if too many edits are waiting.
type Editor = Box<dyn Fn(Edit, Outcome) -> bool + Send + Sync>;

/// Who may log in, as one process last read it.
#[derive(Default)]
pub struct Users {
    /// Unset until the driver has read the file.
    file: RwLock<Option<UserFile>>,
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
}

/// What has become of a login's user.
#[derive(PartialEq, Eq)]
pub enum Change {
    None,
    Rights,
    Deleted,
}

impl Users {
    /// Says that there is a file. Logins by name wait until it has been [loaded](Self::load).
    pub fn set_editor(&self, editor: impl Fn(Edit, Outcome) -> bool + Send + Sync + 'static) {
        assert!(self.editor.set(Box::new(editor)).is_ok(), "a process has one file of users");
    }

    pub fn load(&self, file: UserFile) {
        *self.file.write().unwrap() = Some(file);
        self.changes.fetch_add(1, Release);
    }

    pub fn set_passwords(&self, passwords: Vec<String>) {
        *self.passwords.write().unwrap() = Some(passwords);
    }

    pub(crate) fn is_loading(&self) -> bool {
        self.editor.get().is_some() && self.changes() == 0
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

    fn find(&self, name: &str) -> Option<Arc<User>> {
        self.file.read().unwrap().as_ref()?.0.get(name).cloned()
    }

    pub(crate) fn names(&self) -> Vec<String> {
        self.file.read().unwrap().iter().flat_map(|file| file.0.keys().cloned()).collect()
    }

    pub(crate) fn line(&self, name: &str) -> Option<String> {
        self.file.read().unwrap().as_ref()?.line(name)
    }

    pub(crate) fn log_in(&self, name: &[u8], password: &[u8]) -> Option<Login> {
        let name = str::from_utf8(name).ok()?;
        let user = self.find(name).filter(|user| user.accepts(password))?;
        Some(Login { name: name.to_owned(), rights: Checker::new(user) })
    }
}

impl Login {
    pub fn refresh(&mut self, users: &Users) -> Change {
        match users.find(&self.name) {
            None => Change::Deleted,
            Some(user) if self.rights.are_those_of(&user) => Change::None,
            Some(user) => {
                self.rights = Checker::new(user);
                Change::Rights
            }
        }
    }
}
