//! What one user may do.

use std::fmt;
use std::sync::Arc;

use ring::digest::{SHA256, digest};
use tidemark_command::permit::{Permit, Rule};
use tidemark_command::{Access, Command, CommandError, Keys, SPECS, Spec, Topic, TopicKind};
use tidemark_command::{SHOWN_BYTES, encode_command, glob, shown};

use crate::catalog::{self, Verb};
use crate::refusal::Refusal;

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
const LACKS_KEY: &str = "this user has no permissions to access one of the keys used as arguments";
const MAX_RULES: usize = 1024;
const MAX_WORD_BYTES: usize = 1024;
/// What a [`Checker`] keeps allocated after a large command.
const KEPT_BYTES: usize = 1024;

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

/// A command, as the rules see it.
struct Call<'a> {
    name: &'a str,
    subcommand: &'a str,
    spec: Option<&'static Spec>,
}

/// One connection's way to check commands against its user's rules.
pub struct Checker {
    user: Arc<User>,
    /// The data commands that the rules have been found to allow, by number.
    is_allowed: Vec<bool>,
    encoded: Vec<u8>,
    permit: Option<Vec<u8>>,
}

/// Whether it stays one word in the file of users.
pub fn is_one_word(text: &str) -> bool {
    (1..=MAX_WORD_BYTES).contains(&text.len()) && !text.contains(char::is_whitespace)
}

fn hash(password: &[u8]) -> String {
    digest(&SHA256, password).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

fn add<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}

impl Checker {
    pub fn new(user: Arc<User>) -> Checker {
        Checker { user, is_allowed: vec![false; SPECS.len()], encoded: Vec::new(), permit: None }
    }

    /// A password is no right, so changing one disturbs no connection.
    pub fn are_those_of(&self, user: &User) -> bool {
        let User { keys, channels, commands, .. } = &*self.user;
        (keys, channels, commands) == (&user.keys, &user.channels, &user.commands)
    }

    /// Refuses a command that the user may not run, and otherwise says whether it is a script.
    pub fn check(&mut self, args: &[&[u8]]) -> Result<bool, Refusal> {
        let mut encoded = std::mem::take(&mut self.encoded);
        encode_command(&mut encoded, args);
        let outcome = self.check_parsed(args, Command::parse(&encoded).map(|(command, _)| command));
        encoded.clear();
        encoded.shrink_to(KEPT_BYTES);
        self.encoded = encoded;
        outcome.map_err(Refusal::NoPermission)
    }

    fn check_parsed(
        &mut self,
        args: &[&[u8]],
        parsed: Result<Command, CommandError>,
    ) -> Result<bool, String> {
        let (user, verb) = (&*self.user, args.first().and_then(|name| Verb::named(name)));
        let command = parsed.ok();
        if command.is_none() && verb.is_none() {
            // It gets the error that anyone would.
            return Ok(false);
        }
        if !command.is_some_and(|it| self.is_allowed[usize::from(it.number())]) {
            let word = |at| args.get(at).map_or(String::new(), |it: &&[u8]| shown(it, SHOWN_BYTES));
            let [name, subcommand] = [0, 1].map(|at| word(at).to_ascii_lowercase());
            let spec = command.map(Command::spec);
            if !user.may_run(&Call { name: &name, subcommand: &subcommand, spec }) {
                return Err(format!("this user has no permissions to run the '{name}' command"));
            }
            let has_parts = |it: &Command| it.spec().keys == Keys::Everything || user.splits(&name);
            if let Some(command) = command.filter(|it| !has_parts(it)) {
                self.is_allowed[usize::from(command.number())] = true;
            }
        }
        match (verb, command) {
            (Some(Verb::Publish), _) => user.check_channels(&args[1..args.len().min(2)], false),
            (Some(Verb::Subscribe(kind)), _) => {
                user.check_channels(&args[1..], kind == TopicKind::Pattern)
            }
            (Some(Verb::Watch), _) => user.check_keys(args[1..].iter().copied(), false),
            // To a shard, its arguments would be commands.
            (Some(Verb::Exec), _) if args.len() > 1 => Err("EXEC takes no arguments".to_owned()),
            (_, Some(command)) if command.may_name_other_keys() && !user.has_all_keys() => {
                Err(LACKS_KEY.to_owned())
            }
            (_, Some(command)) => user.check_keys(command.keys(), command.is_write()),
            (_, None) => Ok(()),
        }?;
        Ok(command.is_some_and(|it| it.spec().keys == Keys::Script))
    }

    pub fn may_hear(&self, topic: &Topic) -> bool {
        self.user.check_channels(&[&topic.name], topic.kind == TopicKind::Pattern).is_ok()
    }

    /// The [permit](tidemark_command::permit) that must go with each of the user's scripts.
    pub fn permit(&mut self) -> Vec<u8> {
        self.permit.get_or_insert_with(|| self.user.permit()).clone()
    }
}

impl User {
    pub fn apply(&mut self, rule: &str) -> Result<(), String> {
        let (first, rest) = rule.split_at(rule.chars().next().map_or(0, char::len_utf8));
        if !matches!(first, ">" | "<") && !is_one_word(rule) {
            return Err(format!("a rule must be one word of at most {MAX_WORD_BYTES} bytes"));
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
            ("sanitize-payload" | "skip-sanitize-payload", _) => {}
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
        self.commands.retain(|(_, earlier)| earlier != target);
        self.commands.push((allows, target.to_owned()));
        Ok(())
    }

    pub fn accepts(&self, password: &[u8]) -> bool {
        // Comparing hashes tells a stopwatch nothing about the password.
        self.is_on && (self.needs_no_password || self.password_hashes.contains(&hash(password)))
    }

    /// Whether some rule is about only one of this command's subcommands.
    fn splits(&self, command: &str) -> bool {
        let mut parts = self.commands.iter().filter_map(|(_, target)| target.split_once('|'));
        parts.any(|(name, _)| name == command)
    }

    fn may_run(&self, call: &Call) -> bool {
        let fits = |target: &str| match (target.strip_prefix('@'), target.split_once('|')) {
            (Some(category), _) => call.is_in(category),
            (None, Some(both)) => both == (call.name, call.subcommand),
            (None, None) => target == call.name,
        };
        let rule = self.commands.iter().rfind(|(_, target)| fits(target));
        // A cluster client cannot find its way without these, and they tell nothing about the data.
        matches!(call.name, "cluster" | "asking") || rule.is_some_and(|&(allows, _)| allows)
    }

    fn check_keys<'a>(
        &self,
        mut keys: impl Iterator<Item = &'a [u8]>,
        is_write: bool,
    ) -> Result<(), String> {
        let may_use = |key: &[u8]| {
            let mut patterns = self.keys.iter().filter(|it| it.allows_writes || !is_write);
            patterns.any(|it| glob::matches(it.glob.as_bytes(), key))
        };
        keys.all(may_use).then_some(()).ok_or_else(|| LACKS_KEY.to_owned())
    }

    fn has_all_keys(&self) -> bool {
        self.keys.iter().any(|it| it.glob == "*" && it.allows_writes)
    }

    /// Its rights, for a shard that runs its script. If any subcommand is forbidden, all are.
    fn permit(&self) -> Vec<u8> {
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
            let is_else = ["pubsub", "scripting", "transaction", "connection", "admin"]
                .map(|it| self.is_in(it));
            self.spec.filter(|spec| spec.keys != Keys::None && !is_else.contains(&true))
        };
        match category {
            "all" => true,
            "read" => is_about_data().is_some_and(|spec| spec.access == Access::Read),
            "write" => is_about_data().is_some_and(|spec| spec.access != Access::Read),
            "admin" => match self.name {
                "acl" => !matches!(self.subcommand, "whoami" | "cat"),
                "client" => matches!(self.subcommand, "list" | "kill" | "unblock"),
                _ => is_any_of("config slowlog hotkeys commandstats"),
            },
            "dangerous" => {
                let is_flush = is_any_of("script function") && self.subcommand == "flush";
                is_flush || is_any_of("flushall flushdb keys sort info") || self.is_in("admin")
            }
            "connection" => {
                is_any_of("ping echo select client command wait waitaof readonly readwrite")
            }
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
