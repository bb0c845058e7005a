//! What one user may do.

use std::fmt;

use ring::digest::{SHA256, digest};
use tidemark_command::permit::{Permit, Rule};
use tidemark_command::{Database, SPECS};

use super::calls::{Call, categories, is_absent, needs_no_login, subcommands};
use crate::command::command_names;

const MAX_RULES: usize = 1024;
const MAX_WORD_BYTES: usize = 1024;

#[derive(Clone, Default, PartialEq)]
pub struct User {
    is_on: bool,
    needs_no_password: bool,
    /// SHA-256, in hexadecimal, as in Redis's own files.
    password_hashes: Vec<String>,
    keys: Vec<KeyPattern>,
    channels: Vec<String>,
    /// Whether each allows, and a command, `command|subcommand` or `@category`. The last that fits wins.
    commands: Vec<(bool, String)>,
}

#[derive(Clone, PartialEq)]
struct KeyPattern {
    glob: String,
    allows_writes: bool,
}

/// Whether it stays one word in the file of users.
pub fn is_one_word(text: &str) -> bool {
    (1..=MAX_WORD_BYTES).contains(&text.len())
        && !text.contains(|c: char| c.is_whitespace() || c == '\0')
}

/// Those that clients can select.
pub fn databases() -> impl Iterator<Item = Database> {
    (0..Database::COUNT).filter_map(Database::new)
}

fn hash(password: &[u8]) -> String {
    digest(&SHA256, password).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

fn add<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}

impl User {
    /// An error does not quote the rule, which may be a password that has lost its `>`.
    pub fn apply(&mut self, rule: &str) -> Result<(), String> {
        let (first, rest) = rule.split_at(rule.chars().next().map_or(0, char::len_utf8));
        if !matches!(first, ">" | "<") && !is_one_word(rule) {
            return Err(format!(
                "a rule must be one word of at most {MAX_WORD_BYTES} bytes, none of them zero"
            ));
        }
        let is_hash = rest.len() == 64 && rest.bytes().all(|byte| byte.is_ascii_hexdigit());
        let keys = |glob: &str, allows_writes| KeyPattern { glob: glob.to_owned(), allows_writes };
        match (&*rule.to_ascii_lowercase(), first) {
            ("on" | "off", _) => self.is_on = rule.eq_ignore_ascii_case("on"),
            ("nopass", _) => (self.needs_no_password, self.password_hashes) = (true, Vec::new()),
            ("resetpass", _) => {
                (self.needs_no_password, self.password_hashes) = (false, Vec::new())
            }
            ("allkeys", _) => self.apply("~*")?,
            ("allchannels", _) => self.apply("&*")?,
            ("allcommands", _) => self.apply("+@all")?,
            ("nocommands", _) => self.apply("-@all")?,
            ("resetkeys", _) => self.keys.clear(),
            ("resetchannels", _) => self.channels.clear(),
            ("reset", _) => *self = User::default(),
            (_, ">") => self.apply(&format!("#{}", hash(rest.as_bytes())))?,
            ("sanitize-payload" | "skip-sanitize-payload" | "alldbs", _) => {}
            (lower, _) if lower == "resetdbs" || lower.starts_with("db=") => {
                return Err(
                    "a user cannot be kept to some databases by this rule; write `-select \
                            +select|N`, which leaves it database 0 too"
                        .to_owned(),
                );
            }
            (_, "<") => self.apply(&format!("!{}", hash(rest.as_bytes())))?,
            (_, "!") if is_hash => {
                let at = self.password_hashes.iter().position(|it| it.eq_ignore_ascii_case(rest));
                self.password_hashes.remove(at.ok_or("the user has no such password")?);
            }
            (_, "#") if is_hash => {
                self.needs_no_password = false;
                self.password_hashes.retain(|it| !it.eq_ignore_ascii_case(rest));
                self.password_hashes.push(rest.to_ascii_lowercase());
            }
            (_, "~") => add(&mut self.keys, keys(rest, true)),
            (lower, "%") if lower.starts_with("%r~") => {
                add(&mut self.keys, keys(&rule[3..], false))
            }
            (lower, "%") if lower.starts_with("%rw~") => {
                add(&mut self.keys, keys(&rule[4..], true))
            }
            (_, "&") => add(&mut self.channels, rest.to_owned()),
            (lower, "+" | "-") => self.add_command_rule(first == "+", &lower[1..])?,
            _ => return Err("it is not a rule that Tidemark knows".to_owned()),
        }
        let lists = [self.keys.len(), self.channels.len(), self.commands.len()];
        let is_bounded = lists.iter().sum::<usize>() + self.password_hashes.len() <= MAX_RULES;
        is_bounded.then_some(()).ok_or(format!("a user may have at most {MAX_RULES} rules"))
    }

    fn add_command_rule(&mut self, allows: bool, target: &str) -> Result<(), String> {
        match target.strip_prefix('@') {
            Some("all") => self.commands.clear(),
            Some(category) if categories().any(|it| it == category) => {}
            Some(_) => {
                return Err(format!(
                    "the categories are {}",
                    Vec::from_iter(categories()).join(", ")
                ));
            }
            None => check_target(allows, target)?,
        }
        self.commands.retain(|(_, earlier)| earlier != target);
        self.commands.push((allows, target.to_owned()));
        Ok(())
    }

    pub fn accepts(&self, password: &[u8]) -> bool {
        // Comparing hashes tells a stopwatch nothing about the password.
        self.is_on && (self.needs_no_password || self.password_hashes.contains(&hash(password)))
    }

    /// A password is no right, so changing one disturbs no connection.
    pub fn has_rights_of(&self, other: &User) -> bool {
        let User { keys, channels, commands, .. } = self;
        (keys, channels, commands) == (&other.keys, &other.channels, &other.commands)
    }

    /// The subcommands of this command that have rules of their own.
    pub fn parts_of<'a>(&'a self, command: &'a str) -> impl Iterator<Item = &'a str> {
        let targets = self.commands.iter().map(|(_, target)| target);
        targets.filter_map(move |target| target.strip_prefix(command)?.strip_prefix('|'))
    }

    fn last_rule_about(&self, call: Call) -> Option<&(bool, String)> {
        self.commands.iter().rfind(|(_, target)| call.fits(target))
    }

    pub fn may_run(&self, call: Call) -> bool {
        self.last_rule_about(call).is_some_and(|&(allows, _)| allows)
            && (!call.spans_databases() || databases().all(|it| self.may_use(it)))
    }

    /// Every connection begins in database 0, so nobody can be kept from that.
    pub fn may_use(&self, database: Database) -> bool {
        let number = database.number().to_string();
        database.is_sharded()
            || self.may_run(Call { name: "select", subcommand: number.as_bytes(), spec: None })
    }

    pub fn command_rules(&self) -> usize {
        self.commands.len()
    }

    /// Whether it is on, and nothing is forbidden to it.
    pub fn is_unlimited(&self) -> bool {
        self.is_on
            && self.key_patterns(true).any(|it| it == "*")
            && self.channel_patterns().any(|it| it == "*")
            && self.commands.first().is_some_and(|(_, target)| target == "@all")
            && self.commands.iter().all(|&(allows, _)| allows)
    }

    /// Whether it is forbidden by some other rule than `-@all`.
    pub fn is_kept_from(&self, call: Call) -> bool {
        self.last_rule_about(call).is_some_and(|(allows, target)| !allows && target != "@all")
    }

    pub fn key_patterns(&self, is_write: bool) -> impl Iterator<Item = &str> + Clone {
        self.keys.iter().filter(move |it| it.allows_writes || !is_write).map(|it| &*it.glob)
    }

    pub fn channel_patterns(&self) -> impl Iterator<Item = &str> + Clone {
        self.channels.iter().map(String::as_str)
    }

    pub fn may_read_all_keys(&self) -> bool {
        self.key_patterns(false).any(|pattern| pattern == "*")
    }

    /// Its rights, for a shard that runs its script.
    pub fn permit(&self) -> Vec<u8> {
        let mut rules = Vec::new();
        for spec in SPECS {
            let name = spec.name;
            let may_run = |part: &str| {
                self.may_run(Call { name, subcommand: part.as_bytes(), spec: Some(spec) })
            };
            let is_allowed = may_run("");
            rules.extend((!is_allowed).then(|| (Rule::ForbidsCommand, name.to_owned())));
            let mut parts: Vec<&str> = subcommands(name).collect();
            self.parts_of(name).for_each(|part| add(&mut parts, part));
            parts.retain(|part| may_run(part) != is_allowed);
            let exception = if is_allowed { Rule::ForbidsPart } else { Rule::AllowsPart };
            rules.extend(parts.iter().map(|part| (exception, format!("{name}|{part}"))));
        }
        rules.extend(self.key_patterns(false).map(|it| (Rule::AllowsReading, it.to_owned())));
        rules.extend(self.key_patterns(true).map(|it| (Rule::AllowsWriting, it.to_owned())));
        rules.extend(self.channel_patterns().map(|it| (Rule::AllowsChannel, it.to_owned())));
        Permit::encode(rules)
    }
}

/// Refuses a rule about a command or a `command|subcommand` that would not do what it seems to.
fn check_target(allows: bool, target: &str) -> Result<(), String> {
    let (name, part) = target.split_once('|').map_or((target, None), |(a, b)| (a, Some(b)));
    // Forbidding a command that does not exist is harmless, unless it is a misspelling.
    if is_absent(name) {
        return Ok(());
    }
    if !command_names().any(|it| it == name) {
        return Err("there is no command of that name".to_owned());
    }
    if !allows && needs_no_login(name) {
        return Err(format!("`{name}` needs no login, so it cannot be forbidden"));
    }
    let known: Vec<_> = subcommands(name).collect();
    match part {
        Some(part) if !known.is_empty() && !known.contains(&part) => {
            Err(format!("the subcommands of `{name}` are {}", known.join(", ")))
        }
        // An argument has other spellings, such as `02` for `2`.
        Some(part) if known.is_empty() && (!allows || part.is_empty()) => Err(format!(
            "`{name}` has no subcommands; forbid all of it, and then allow each first argument"
        )),
        _ => Ok(()),
    }
}

/// Writes the rules that would recreate this user.
impl fmt::Display for User {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.is_on { "on" } else { "off" })?;
        f.write_str(if self.needs_no_password { " nopass" } else { "" })?;
        self.password_hashes.iter().try_for_each(|hash| write!(f, " #{hash}"))?;
        for KeyPattern { glob, allows_writes } in &self.keys {
            write!(f, " {}~{glob}", if *allows_writes { "" } else { "%R" })?;
        }
        self.channels.iter().try_for_each(|glob| write!(f, " &{glob}"))?;
        let sign = |allows| if allows { '+' } else { '-' };
        self.commands
            .iter()
            .try_for_each(|(allows, target)| write!(f, " {}{target}", sign(*allows)))
    }
}

#[cfg(test)]
mod tests {
    use crate::users::UserFile;

    #[test]
    fn a_line_that_valkey_has_saved_is_read_unless_it_limits_the_databases() {
        let line = |databases| {
            let rules = "~player:* resetchannels";
            format!("user game on nopass sanitize-payload {rules} {databases} +@all -@dangerous")
        };
        assert!(UserFile::parse(&line("alldbs")).is_ok());
        assert!(UserFile::parse(&line("+@string -@keyspace -debug +module|list")).is_ok());
        for limit in ["db=1,2", "resetdbs"] {
            let refusal = UserFile::parse(&line(limit)).err().unwrap().to_string();
            assert!(refusal.contains("+select|N"), "{refusal}");
        }
    }
}
