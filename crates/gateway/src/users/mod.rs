//! Named users, with limits on their commands, keys and channels, in the syntax of Redis's ACLs.
//!
//! The `default` user has every right and the cluster's password, since native clients have both
//! too. A connection that is not logged in by name therefore needs no check at all.

mod rules;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, RwLock};

pub use self::rules::CATEGORIES;
use self::rules::User;

pub const DEFAULT: &str = "default";
const MAX_USERS: usize = 1024;

/// One gateway's users.
#[derive(Default)]
pub struct Users {
    by_name: RwLock<BTreeMap<String, Arc<User>>>,
    /// Counts changes, so that a connection can tell without the lock whether its rights are current.
    changes: AtomicU64,
}

/// The user that a connection has logged in as.
pub struct Login {
    pub name: String,
    user: Arc<User>,
    /// Made for its first script.
    permit: Option<Arc<[u8]>>,
    changes: u64,
}

impl Users {
    /// Reads lines such as `user game on >secret ~player:* +@all -@dangerous`.
    pub fn parse(file: &str) -> Result<Users, String> {
        let users = Users::default();
        for (line, number) in file.lines().zip(1..) {
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                [] => Ok(()),
                [comment, ..] if comment.starts_with('#') => Ok(()),
                ["user", name, ref rules @ ..] => users.set(name, rules),
                _ => Err("it must start with `user` and a name".to_owned()),
            }
            .map_err(|why| format!("line {number}: {why}"))?;
        }
        Ok(users)
    }

    /// Applies all of the rules, or none.
    pub(crate) fn set(&self, name: &str, rules: &[&str]) -> Result<(), String> {
        if name == DEFAULT {
            return Err("the default user has every right, and the cluster's password".to_owned());
        }
        let mut by_name = self.by_name.write().unwrap();
        if by_name.len() >= MAX_USERS && !by_name.contains_key(name) {
            return Err(format!("there may be at most {MAX_USERS} users"));
        }
        let mut user = by_name.get(name).map(|it| User::clone(it)).unwrap_or_default();
        rules.iter().try_for_each(|rule| user.apply(rule))?;
        by_name.insert(name.to_owned(), Arc::new(user));
        self.changes.fetch_add(1, Release);
        Ok(())
    }

    pub(crate) fn remove(&self, name: &str) -> bool {
        let was_there = self.by_name.write().unwrap().remove(name).is_some();
        self.changes.fetch_add(1, Release);
        was_there
    }

    fn find(&self, name: &str) -> Option<Login> {
        let changes = self.changes.load(Acquire);
        let user = self.by_name.read().unwrap().get(name)?.clone();
        Some(Login { name: name.to_owned(), user, permit: None, changes })
    }

    pub(crate) fn names(&self) -> Vec<String> {
        self.by_name.read().unwrap().keys().cloned().collect()
    }

    /// The user's line in a file of users.
    pub(crate) fn describe(&self, name: &str) -> Option<String> {
        self.find(name).map(|it| format!("user {} {}", it.name, it.user))
    }

    pub(crate) fn log_in(&self, name: &[u8], password: &[u8]) -> Option<Login> {
        self.find(str::from_utf8(name).ok()?).filter(|login| login.user.accepts(password))
    }
}

impl Login {
    /// Takes up any change to its user's rights. Returns false if the user has been deleted.
    pub fn refresh(&mut self, users: &Users) -> bool {
        self.changes == users.changes.load(Acquire)
            || users.find(&self.name).map(|current| *self = current).is_some()
    }

    /// Says what the user lacks, if it may not run this command, and otherwise whether it is a script.
    pub fn check(&self, args: &[&[u8]]) -> Result<bool, String> {
        self.user.check(args)
    }

    /// The [permit](tidemark_command::permit) that must go with each of its scripts.
    pub fn permit(&mut self) -> Arc<[u8]> {
        self.permit.get_or_insert_with(|| self.user.permit().into()).clone()
    }
}
