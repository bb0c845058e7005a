//! What one user may do.

use std::fmt;

use ring::digest::{SHA256, digest};
use tidemark_command::permit::{Permit, Rule};
use tidemark_command::{Access, Command, CommandError, Keys, SPECS, Spec, encode_command, glob};

use crate::catalog::{self, Verb};

pub const CATEGORIES: [&str; 10] = [
    "all",
    "read",
    "write",
    "admin",
    "dangerous",
    "connection",
    "transaction",
    "blocking",
    "pubsub",
    "scripting",
];
const MAX_RULES: usize = 1024;

#[derive(Clone, Default)]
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

#[derive(Clone)]
struct KeyPattern {
    glob: String,
    allows_writes: bool,
}

/// A command, as the rules see it.
struct Call<'a> {
    name: &'a str,
    subcommand: &'a str,
    spec: Option<&'static Spec>,
}

fn hash(password: &[u8]) -> String {
    digest(&SHA256, password).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

impl User {
    pub fn apply(&mut self, rule: &str) -> Result<(), String> {
        let (first, rest) = rule.split_at(rule.chars().next().map_or(0, char::len_utf8));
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
            (_, "<") => self.password_hashes.retain(|it| *it != hash(rest.as_bytes())),
            (_, "#") if is_hash => {
                self.needs_no_password = false;
                self.password_hashes.push(rest.to_ascii_lowercase());
            }
            (_, "~") => self.keys.push(keys(rest, true)),
            (lower, "%") if lower.starts_with("%r~") => self.keys.push(keys(&rule[3..], false)),
            (lower, "%") if lower.starts_with("%rw~") => self.keys.push(keys(&rule[4..], true)),
            (_, "&") => self.channels.push(rest.to_owned()),
            (lower, "+" | "-") => self.add_command_rule(first == "+", &lower[1..])?,
            _ => return Err(format!("`{rule}` is not a rule that Tidemark knows")),
        }
        let lists = [self.keys.len(), self.channels.len(), self.commands.len()];
        let is_bounded = lists.iter().sum::<usize>() + self.password_hashes.len() <= MAX_RULES;
        is_bounded.then_some(()).ok_or(format!("a user may have at most {MAX_RULES} rules"))
    }

    fn add_command_rule(&mut self, allows: bool, target: &str) -> Result<(), String> {
        let name = target.split('|').next().unwrap_or_default();
        match target.strip_prefix('@') {
            Some("all") => self.commands.clear(),
            Some(category) if CATEGORIES.contains(&category) => {}
            Some(_) => return Err(format!("the categories are {}", CATEGORIES.join(", "))),
            // Forbidding a command that does not exist is harmless, unless it is a misspelling.
            None if catalog::name_of(name.as_bytes()) != name => {
                return Err(format!("there is no command `{name}`"));
            }
            None => {}
        }
        self.commands.push((allows, target.to_owned()));
        Ok(())
    }

    pub fn accepts(&self, password: &[u8]) -> bool {
        // Comparing hashes tells a stopwatch nothing about the password.
        self.is_on && (self.needs_no_password || self.password_hashes.contains(&hash(password)))
    }

    /// Says what the user lacks, if it may not run this command, and otherwise whether it is a script.
    pub fn check(&self, args: &[&[u8]]) -> Result<bool, String> {
        let mut encoded = Vec::new();
        encode_command(&mut encoded, args);
        let command = match Command::parse(&encoded) {
            Ok((command, _)) => Some(command),
            Err(_) if Verb::named(args[0]).is_some() => None,
            // It gets the error that anyone would.
            Err(CommandError::Arity(_)) => return Ok(false),
            Err(_) => return Err("this is not a command that a named user may run".to_owned()),
        };
        let word = |at| args.get(at).map(|it: &&[u8]| it[..it.len().min(32)].to_ascii_lowercase());
        let [name, subcommand] =
            [0, 1].map(|at| String::from_utf8(word(at).unwrap_or_default()).unwrap_or_default());
        let call = Call { name: &name, subcommand: &subcommand, spec: command.map(Command::spec) };
        if !self.may_run(&call) {
            return Err(format!("this user has no permissions to run the '{name}' command"));
        }
        match (call.name, command) {
            ("publish" | "spublish", _) => self.check_channels(&args[1..args.len().min(2)], false),
            ("subscribe" | "ssubscribe", _) => self.check_channels(&args[1..], false),
            ("psubscribe", _) => self.check_channels(&args[1..], true),
            (_, Some(command)) => self.check_keys(command),
            (_, None) => Ok(()),
        }?;
        Ok(call.spec.is_some_and(|spec| spec.keys == Keys::Script))
    }

    fn may_run(&self, call: &Call) -> bool {
        let fits = |target: &str| match (target.strip_prefix('@'), target.split_once('|')) {
            (Some(category), _) => call.is_in(category),
            (None, Some(both)) => both == (call.name, call.subcommand),
            (None, None) => target == call.name,
        };
        self.commands.iter().rfind(|(_, target)| fits(target)).is_some_and(|&(allows, _)| allows)
    }

    fn check_keys(&self, command: Command) -> Result<(), String> {
        let may_use = |key: &[u8]| {
            let patterns = self.keys.iter().filter(|it| it.allows_writes || !command.is_write());
            patterns.into_iter().any(|it| glob::matches(it.glob.as_bytes(), key))
        };
        let is_allowed = match command.may_name_other_keys() {
            true => self.has_all_keys(),
            false => command.keys().all(may_use),
        };
        let lack = "this user has no permissions to access one of the keys used as arguments";
        is_allowed.then_some(()).ok_or_else(|| lack.to_owned())
    }

    fn has_all_keys(&self) -> bool {
        self.keys.iter().any(|it| it.glob == "*" && it.allows_writes)
    }

    /// Its rights, for a shard that runs its script. If any subcommand is forbidden, all are.
    pub fn permit(&self) -> Vec<u8> {
        let is_forbidden = |spec: &&'static Spec| {
            let forbids_part = |(allows, target): &(bool, String)| {
                !allows && target.split_once('|').is_some_and(|(name, _)| name == spec.name)
            };
            !self.may_run(&Call { name: spec.name, subcommand: "", spec: Some(spec) })
                || self.commands.iter().any(forbids_part)
        };
        let commands = SPECS.iter().filter(is_forbidden).map(|it| (Rule::ForbidsCommand, it.name));
        let reads = self.keys.iter().map(|it| (Rule::AllowsReading, &*it.glob));
        let writes = self.keys.iter().filter(|it| it.allows_writes);
        let writes = writes.map(|it| (Rule::AllowsWriting, &*it.glob));
        let channels = self.channels.iter().map(|glob| (Rule::AllowsChannel, &**glob));
        Permit::encode(commands.chain(reads).chain(writes).chain(channels))
    }

    /// As in Redis, a pattern must be one of the user's own, letter for letter.
    fn check_channels(&self, names: &[&[u8]], are_patterns: bool) -> Result<(), String> {
        let fits = |own: &String, name: &[u8]| match are_patterns {
            true => own == "*" || own.as_bytes() == name,
            false => glob::matches(own.as_bytes(), name),
        };
        let is_allowed = names.iter().all(|name| self.channels.iter().any(|own| fits(own, name)));
        let lack = "this user has no permissions to access one of the channels used as arguments";
        is_allowed.then_some(()).ok_or_else(|| lack.to_owned())
    }
}

impl Call<'_> {
    fn is_in(&self, category: &str) -> bool {
        let is_any_of = |names: &str| names.split(' ').any(|name| name == self.name);
        let is_about_data = || {
            let is_else =
                ["pubsub", "scripting", "transaction", "connection"].map(|it| self.is_in(it));
            self.spec.filter(|spec| spec.keys != Keys::None && !is_else.contains(&true))
        };
        match category {
            "all" => true,
            "read" => is_about_data().is_some_and(|spec| spec.access == Access::Read),
            "write" => is_about_data().is_some_and(|spec| spec.access != Access::Read),
            "admin" => match self.name {
                "acl" => !matches!(self.subcommand, "whoami" | "cat"),
                "client" => matches!(self.subcommand, "list" | "kill" | "unblock"),
                _ => is_any_of("config slowlog lastsave latency module"),
            },
            "dangerous" => {
                let is_flush = is_any_of("script function") && self.subcommand == "flush";
                is_flush || is_any_of("flushall flushdb keys sort info") || self.is_in("admin")
            }
            "connection" => is_any_of("ping echo select client command wait waitaof"),
            "transaction" => is_any_of("multi exec discard watch unwatch"),
            "blocking" => matches!(Verb::named(self.name.as_bytes()), Some(Verb::Blocking)),
            "pubsub" => self.name.ends_with("subscribe") || is_any_of("publish spublish pubsub"),
            "scripting" => {
                is_any_of("script function") || self.spec.is_some_and(|it| it.keys == Keys::Script)
            }
            _ => false,
        }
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
