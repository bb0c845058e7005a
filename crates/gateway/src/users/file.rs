//! The file of users, in the format of Redis's `aclfile`.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::DEFAULT;
use super::rules::{User, is_one_word};

const MAX_USERS: usize = 1024;
const ABOUT_DEFAULT: &str = "`default` has every right, and its password is in `password_file`";

/// The users that a file lists.
#[derive(Default, PartialEq)]
pub struct UserFile {
    pub(super) users: BTreeMap<String, Arc<User>>,
    /// Redis saves a line for `default` too. It has no effect, so it must promise no limit.
    default: Option<User>,
}

/// What `ACL SETUSER` or `ACL DELUSER` asks for.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    Set { name: String, rules: Vec<String> },
    Delete { names: Vec<String> },
}

impl UserFile {
    /// Reads lines such as `user game on >secret ~player:* +@all -@dangerous`.
    pub fn parse(text: &str) -> Result<UserFile, String> {
        let mut file = UserFile::default();
        for (line, number) in text.lines().zip(1..) {
            match words(line)[..] {
                [] => Ok(()),
                [comment, ..] if comment.starts_with('#') => Ok(()),
                ["user", DEFAULT, ref rules @ ..] => file.note_default(rules),
                ["user", name, ..] if file.users.contains_key(name) => {
                    Err(format!("`{name}` has a line already"))
                }
                ["user", name, ref rules @ ..] => file.set(name, rules.iter().copied()),
                _ => Err("it must start with `user` and a name".to_owned()),
            }
            .map_err(|why| format!("line {number}: {why}"))?;
        }
        Ok(file)
    }

    fn note_default(&mut self, rules: &[&str]) -> Result<(), String> {
        let user = self.default.get_or_insert_default();
        let is_true = rules.iter().all(|rule| user.apply(rule).is_ok()) && user.is_unlimited();
        is_true.then_some(()).ok_or_else(|| format!("{ABOUT_DEFAULT}, so delete this line"))
    }

    /// Refuses a file that would seem to guard more than it does, beside these passwords of `default`.
    pub fn check_against(&self, passwords: &[String]) -> Result<(), String> {
        if passwords.is_empty() && !self.users.is_empty() {
            return Err("named users guard nothing while anyone can skip logging in. Set \
                        `password_file`, or give `up` a --password-file"
                .to_owned());
        }
        let is_true = |user: &User| match passwords {
            [] => user.accepts(b""),
            _ => passwords.iter().any(|it| user.accepts(it.as_bytes())),
        };
        let is_true = self.default.as_ref().is_none_or(is_true);
        is_true.then_some(()).ok_or_else(|| format!("{ABOUT_DEFAULT}, so delete its line here"))
    }

    /// Applies all of the rules, or none.
    fn set<'a>(&mut self, name: &str, rules: impl Iterator<Item = &'a str>) -> Result<(), String> {
        if name == DEFAULT {
            return Err(about_default());
        }
        if !is_one_word(name) {
            return Err("a user's name must be one word of at most 1024 bytes".to_owned());
        }
        if self.users.len() >= MAX_USERS && !self.users.contains_key(name) {
            return Err(format!("there may be at most {MAX_USERS} users"));
        }
        let mut user = self.users.get(name).map(|it| User::clone(it)).unwrap_or_default();
        for (rule, number) in rules.zip(1..) {
            user.apply(rule).map_err(|why| format!("{why} (rule {number} after the name)"))?;
        }
        self.users.insert(name.to_owned(), Arc::new(user));
        Ok(())
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.users.keys().map(String::as_str)
    }

    /// The rules that make a user. Equal users have equal lines, with no password in the clear.
    pub fn line(&self, name: &str) -> Option<String> {
        self.users.get(name).map(|user| format!("user {name} {user}"))
    }
}

impl Edit {
    /// Gives the file's new text, and how many users it deletes. Other lines stay as they were.
    pub fn apply(&self, text: &str) -> Result<(String, usize), String> {
        let mut file = UserFile::parse(text).map_err(|why| format!("the file of users, {why}"))?;
        let names = self.names();
        let deleted = match self {
            Edit::Set { name, rules } => {
                file.set(name, rules.iter().map(String::as_str))?;
                0
            }
            Edit::Delete { names } if names.iter().any(|name| name == DEFAULT) => {
                return Err(about_default());
            }
            Edit::Delete { names } => {
                names.iter().filter_map(|name| file.users.remove(name)).count()
            }
        };
        let mut unwritten = names.first().and_then(|name| file.line(name));
        let mut lines: Vec<String> = Vec::new();
        for line in text.lines() {
            match words(line)[..] {
                ["user", name, ..] if names.iter().any(|it| it == name) => {
                    lines.extend(unwritten.take())
                }
                _ => lines.push(line.to_owned()),
            }
        }
        let text: String = lines.into_iter().chain(unwritten).map(|line| line + "\n").collect();
        match UserFile::parse(&text).is_ok_and(|it| it == file) {
            true => Ok((text, deleted)),
            false => Err("the file of users cannot hold these rules".to_owned()),
        }
    }

    /// The edit that leaves a user with this [`line`](UserFile::line), or deletes it.
    pub fn to_line(name: &str, line: Option<&str>) -> Edit {
        let Some(line) = line else { return Edit::Delete { names: vec![name.to_owned()] } };
        let rules = ["reset"].into_iter().chain(words(line).into_iter().skip(2));
        Edit::Set { name: name.to_owned(), rules: rules.map(str::to_owned).collect() }
    }

    pub fn names(&self) -> &[String] {
        match self {
            Edit::Set { name, .. } => std::slice::from_ref(name),
            Edit::Delete { names } => names,
        }
    }
}

fn words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

fn about_default() -> String {
    format!("{ABOUT_DEFAULT}; use another name")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(text: &str, name: &str, rules: &[&str]) -> Result<String, String> {
        let rules = rules.iter().map(|&it| it.to_owned()).collect();
        Edit::Set { name: name.to_owned(), rules }.apply(text).map(|(text, _)| text)
    }

    #[test]
    fn an_edit_changes_only_its_own_users_line() {
        let text = "# Staff\nuser a on nopass +get\nuser b on >plain\n";
        let edited = set(text, "a", &["-get", "+set", "~k*"]).unwrap();
        assert_eq!(edited, "# Staff\nuser a on nopass ~k* -get +set\nuser b on >plain\n");
        let delete = Edit::Delete { names: vec!["b".into(), "c".into()] };
        assert_eq!(delete.apply(text).unwrap(), ("# Staff\nuser a on nopass +get\n".into(), 1));
    }

    #[test]
    fn a_line_for_default_is_taken_only_if_it_promises_no_limit() {
        let check = |rules: &str, passwords: &[&str]| {
            let passwords = Vec::from_iter(passwords.iter().map(|&it| it.to_owned()));
            UserFile::parse(&format!("user default {rules}"))?.check_against(&passwords)
        };
        assert_eq!(check("on nopass sanitize-payload ~* &* alldbs +@all", &["p"]), Ok(()));
        assert_eq!(check("on >p ~* &* +@all", &["next", "p"]), Ok(()));
        for (rules, passwords) in [
            ("on >p ~* &* +@all", &[][..]),
            ("on >p ~* &* +@all", &["other"]),
            ("off >p ~* &* +@all", &["p"]),
            ("on >p ~k* &* +@all", &["p"]),
            ("on >p ~* &* +@all -flushall", &["p"]),
        ] {
            assert!(check(rules, passwords).unwrap_err().contains("delete"), "{rules}");
        }
    }

    #[test]
    fn no_name_or_rule_becomes_more_words_in_the_file() {
        assert!(set("", "a on nopass", &[]).is_err());
        for rule in ["~k +@all", "&c\nuser b on", "+get|x +@all", "%R~k\u{a0}+@all", "~k\0*"] {
            assert!(set("", "a", &[rule]).is_err(), "{rule}");
        }
        let text = set("", "a", &["on", ">two words"]).unwrap();
        assert!(UserFile::parse(&text).unwrap().users["a"].accepts(b"two words"));
    }
}
