//! The file of users, in the format of Redis's `aclfile`.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::DEFAULT;
use super::rules::{User, is_one_word};

const MAX_USERS: usize = 1024;

/// The users that a file lists.
#[derive(Default)]
pub struct UserFile(pub(super) BTreeMap<String, Arc<User>>);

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
                ["user", name, ..] if file.0.contains_key(name) => {
                    Err(format!("`{name}` has a line already"))
                }
                ["user", name, ref rules @ ..] => file.set(name, rules.iter().copied()),
                _ => Err("it must start with `user` and a name".to_owned()),
            }
            .map_err(|why| format!("line {number}: {why}"))?;
        }
        Ok(file)
    }

    /// Applies all of the rules, or none.
    fn set<'a>(&mut self, name: &str, rules: impl Iterator<Item = &'a str>) -> Result<(), String> {
        if name == DEFAULT {
            return Err(about_default());
        }
        if !is_one_word(name) {
            return Err("a user's name must be one word of at most 1024 bytes".to_owned());
        }
        if self.0.len() >= MAX_USERS && !self.0.contains_key(name) {
            return Err(format!("there may be at most {MAX_USERS} users"));
        }
        let mut user = self.0.get(name).map(|it| User::clone(it)).unwrap_or_default();
        for (rule, number) in rules.zip(1..) {
            user.apply(rule).map_err(|why| format!("{why} (rule {number} after the name)"))?;
        }
        self.0.insert(name.to_owned(), Arc::new(user));
        Ok(())
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    pub(super) fn line(&self, name: &str) -> Option<String> {
        self.0.get(name).map(|user| format!("user {name} {user}"))
    }
}

impl Edit {
    /// Gives the file's new text, and how many users it deletes. Other lines stay as they were.
    pub fn apply(&self, text: &str) -> Result<(String, usize), String> {
        let mut file = UserFile::parse(text).map_err(|why| format!("the file of users, {why}"))?;
        let (names, deleted) = match self {
            Edit::Set { name, rules } => {
                file.set(name, rules.iter().map(String::as_str))?;
                (std::slice::from_ref(name), 0)
            }
            Edit::Delete { names } if names.iter().any(|name| name == DEFAULT) => {
                return Err(about_default());
            }
            Edit::Delete { names } => {
                (&names[..], names.iter().filter_map(|name| file.0.remove(name)).count())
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
        Ok((lines.into_iter().chain(unwritten).map(|line| line + "\n").collect(), deleted))
    }
}

fn words(line: &str) -> Vec<&str> {
    line.split_whitespace().collect()
}

fn about_default() -> String {
    "`default` has every right, and its password is in `password_file`; use another name".to_owned()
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
    fn no_name_or_rule_becomes_more_words_in_the_file() {
        assert!(set("", "a on nopass", &[]).is_err());
        for rule in ["~k +@all", "&c\nuser b on", "+get|x +@all", "%R~k\u{a0}+@all"] {
            assert!(set("", "a", &[rule]).is_err(), "{rule}");
        }
        let text = set("", "a", &["on", ">two words"]).unwrap();
        assert!(UserFile::parse(&text).unwrap().0["a"].accepts(b"two words"));
    }
}
