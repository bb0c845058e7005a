//! Checks a connection's commands against its user's rules.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;

use tidemark_command::chain::{self, Chain};
use tidemark_command::permit::Permit;
use tidemark_command::{Command, Database, Keys, SPECS, Topic, TopicKind, encode_command, glob};

use super::calls::{Call, needs_no_login, subcommands};
use super::rules::{User, databases};
use crate::command::{
    Keyword, Refusal, Verb, Words, is_chain_word, is_whole_word, name_words, split_whole,
};

const LACKS_KEY: &str = "this user has no permissions to access one of the keys used as arguments";
const LACKS_CHANNEL: &str =
    "this user has no permissions to access one of the channels used as arguments";
const TOO_LONG: &str = "it would take too long to check these commands, keys or channels against \
    this user's rules; send fewer or shorter ones";
/// What a [`Checker`] keeps allocated after a large command.
const KEPT_BYTES: usize = 1024;
/// Bounds the matching for one command, with all that it carries, to about a tenth of a second.
const MAX_MATCH_STEPS: usize = 40_000_000;
/// What trying one rule about commands counts as.
const STEPS_PER_RULE: usize = 200;
/// Bound the [`Checker::allowed_calls`].
const MAX_KEPT_CALLS: usize = 32;
const MAX_KEPT_WORD_BYTES: usize = 32;
/// Bounds the matching for each line of `MONITOR`, of which there are thousands a second.
const MAX_MONITOR_STEPS: usize = 10_000;

pub struct Checker {
    user: Arc<User>,
    /// The data commands that the rules have been found to allow, by number.
    is_allowed: Vec<bool>,
    /// The same for those whose first argument matters, each with that.
    allowed_calls: Vec<(usize, Box<[u8]>)>,
    /// A bit for each database that the user may use.
    databases: OnceCell<u32>,
    encoded: Vec<u8>,
    permit: Option<Vec<u8>>,
}

/// The steps of matching that are left.
struct Budget(Cell<usize>);

impl Checker {
    pub fn new(user: Arc<User>) -> Checker {
        let (allowed_calls, databases, encoded, permit) = Default::default();
        let is_allowed = vec![false; SPECS.len()];
        Checker { user, is_allowed, allowed_calls, databases, encoded, permit }
    }

    pub fn are_those_of(&self, user: &User) -> bool {
        self.user.has_rights_of(user)
    }

    /// Refuses a command if the user may not run it, or anything that it carries.
    pub fn check_whole(&mut self, args: &[&[u8]]) -> Result<(), Refusal> {
        let budget = Budget::new();
        let carries = |word| matches!(Keyword::of(word).bytes(), b"DO" | b"RETRY");
        let command = match args {
            [name, word, rest @ ..] if Verb::named(name) == Verb::Session => {
                self.check_implied("session", word)?;
                rest.get(1..).filter(|_| carries(word)).unwrap_or_default()
            }
            [name, ..] if is_chain_word(name) => args,
            [name, kind] if is_chain_word(kind) && Verb::named(name) == Verb::Multi => {
                self.check_implied("chain", b"")?;
                return self.check_within(args, &budget).map(drop);
            }
            _ => return self.check_within(args, &budget).map(drop),
        };
        let Some(kind) = command.first().filter(|word| is_whole_word(word)) else {
            return self.check_within(command, &budget).map(drop);
        };
        if is_chain_word(kind) {
            self.check_implied("chain", b"")?;
        }
        self.check_implied("multi", if is_chain_word(kind) { kind } else { b"" })?;
        self.check_implied("exec", b"")?;
        if let Some(&[key, _]) = name_words(command) {
            self.check_within(&[b"set", key, b""], &budget)?;
        }
        // A longer chain is refused as it is read.
        let most = if is_chain_word(kind) { chain::MAX_COMMANDS } else { usize::MAX };
        let mut steps = split_whole(command).take(most);
        steps.try_for_each(|inner| self.check_within(inner?, &budget).map(drop))
    }

    /// For the database that a command really uses, which a token or an earlier `SELECT` may have chosen.
    #[inline]
    pub fn check_database(&self, database: Database) -> Result<(), Refusal> {
        let bit = |it: Database| 1 << it.number();
        let usable = || databases().filter(|&it| self.user.may_use(it)).map(bit).sum();
        if database.is_sharded() || self.databases.get_or_init(usable) & bit(database) != 0 {
            return Ok(());
        }
        Err(Refusal::NoPermission(format!(
            "this user has no permissions to select database {database}"
        )))
    }

    /// For a command that only carries others, and so needs no rule to allow it.
    pub fn check_implied(&self, name: &str, subcommand: &[u8]) -> Result<(), Refusal> {
        match self.user.is_kept_from(Call { name, subcommand, spec: None }) {
            true => Err(Refusal::NoPermission(lacks_command(name))),
            false => Ok(()),
        }
    }

    /// Refuses one command that the user may not run, and otherwise says whether it is a script.
    pub fn check(&mut self, args: &[&[u8]]) -> Result<bool, Refusal> {
        self.check_within(args, &Budget::new())
    }

    /// Judges a command in the form in which a shard is to get it.
    pub fn still_allows(&mut self, command: Command) -> bool {
        let budget = Budget::new();
        (command.database().is_internal() || self.check_database(command.database()).is_ok())
            && command.annex().permit().is_none_or(|earlier| self.permit().includes(earlier))
            && std::iter::once(command).chain(command.nested()).all(|it| match it.spec().name {
                // These have the gateway's own arguments, and neither read nor change a value.
                "exec" | "watch" | "unwatch" => true,
                // These spread a change that has been made.
                "function" if matches!(it.args().bytes(), b"EXPORT" | b"ADOPT") => true,
                name => {
                    let args: Vec<_> = std::iter::once(name.as_bytes()).chain(it.args()).collect();
                    self.check_parsed(&args, Some(it), &budget).is_ok()
                }
            })
    }

    pub fn still_allows_chain(&mut self, chain: Chain) -> bool {
        self.check_implied("chain", b"").is_ok()
            && chain.name().is_none_or(|name| self.check(&[b"set", name.key(), b""]).is_ok())
            && chain.steps().all(|step| self.still_allows(step.command))
    }

    fn check_within(&mut self, args: &[&[u8]], budget: &Budget) -> Result<bool, Refusal> {
        let mut encoded = std::mem::take(&mut self.encoded);
        encode_command(&mut encoded, args);
        let command = Command::parse(&encoded).ok().map(|(command, _)| command);
        let outcome = self.check_parsed(args, command, budget);
        encoded.clear();
        encoded.shrink_to(KEPT_BYTES);
        self.encoded = encoded;
        outcome.map_err(Refusal::NoPermission)
    }

    fn check_parsed(
        &mut self,
        args: &[&[u8]],
        command: Option<Command>,
        budget: &Budget,
    ) -> Result<bool, String> {
        let verb = Words::of(args).verb;
        if command.is_none() && matches!(verb, Verb::Data | Verb::Script) {
            // It gets the error that anyone would.
            return Ok(false);
        }
        if !command.is_some_and(|it| self.is_allowed[usize::from(it.number())]) {
            self.check_name(args, command, budget)?;
        }
        let rest = args[1..].iter().copied();
        match (verb, command) {
            (Verb::Publish, _) => self.check_topics(rest.take(1), TopicKind::Channel, budget),
            (Verb::Subscribe(kind), _) => self.check_topics(rest, kind, budget),
            (Verb::Watch, _) => self.check_keys(rest, false, budget),
            // To a shard, its arguments would be commands.
            (Verb::Exec, _) if args.len() > 1 => Err("EXEC takes no arguments".to_owned()),
            (_, Some(it)) if it.reads_by_pattern() && !self.user.may_read_all_keys() => {
                Err(LACKS_KEY.to_owned())
            }
            (_, Some(it)) => {
                self.check_keys(it.keys().chain(it.destination()), it.is_write(), budget)
            }
            (_, None) => Ok(()),
        }?;
        Ok(command.is_some_and(|it| it.spec().keys == Keys::Script))
    }

    fn check_name(
        &mut self,
        args: &[&[u8]],
        command: Option<Command>,
        budget: &Budget,
    ) -> Result<(), String> {
        let subcommand = args.get(1).copied().unwrap_or_default();
        let number = command.map(|it| usize::from(it.number()));
        if self.allowed_calls.iter().any(|it| Some(it.0) == number && *it.1 == *subcommand) {
            return Ok(());
        }
        budget.spend(STEPS_PER_RULE * (1 + self.user.command_rules()))?;
        // A verb is found only by its exact letters.
        let verb = String::from_utf8_lossy(args[0]).to_ascii_lowercase();
        let spec = command.map(Command::spec);
        let name = spec.map_or(&*verb, |spec| spec.name);
        let call = Call { name, subcommand, spec };
        let may_run = match name {
            // A client cannot find its way without these, and they tell nothing about the data.
            "cluster" | "asking" | "session" => !self.user.is_kept_from(call),
            _ => needs_no_login(name) || self.user.may_run(call),
        };
        let has_parts = || subcommands(name).next().or(self.user.parts_of(name).next()).is_some();
        match number.filter(|_| may_run) {
            Some(number) if !has_parts() => self.is_allowed[number] = true,
            Some(number) if subcommand.len() <= MAX_KEPT_WORD_BYTES => {
                self.allowed_calls.truncate(MAX_KEPT_CALLS - 1);
                self.allowed_calls.insert(0, (number, subcommand.into()));
            }
            _ => {}
        }
        may_run.then_some(()).ok_or_else(|| lacks_command(name))
    }

    fn check_keys<'a>(
        &self,
        keys: impl Iterator<Item = &'a [u8]>,
        is_write: bool,
        budget: &Budget,
    ) -> Result<(), String> {
        let patterns = self.user.key_patterns(is_write);
        check_names(keys, patterns, LACKS_KEY, |own, key| budget.matches(own, key))
    }

    /// As in Redis, a pattern must be one of the user's own, letter for letter.
    fn check_topics<'a>(
        &self,
        names: impl Iterator<Item = &'a [u8]>,
        kind: TopicKind,
        budget: &Budget,
    ) -> Result<(), String> {
        check_names(names, self.user.channel_patterns(), LACKS_CHANNEL, |own, name| match kind {
            TopicKind::Pattern => budget.spend(own.len()).map(|()| own == b"*" || own == name),
            _ => budget.matches(own, name),
        })
    }

    pub fn may_hear<'a>(&self, mut topics: impl Iterator<Item = &'a Topic>) -> bool {
        let budget = Budget::new();
        topics.all(|it| self.check_topics([&*it.name].into_iter(), it.kind, &budget).is_ok())
    }

    /// Whether `MONITOR` may show it a command that names these keys. One that names none may be about anything.
    pub fn may_see(&self, database: Database, keys: &[Box<[u8]>]) -> bool {
        match keys {
            _ if self.check_database(database).is_err() => false,
            [] => self.user.may_read_all_keys() && self.user.channel_patterns().any(|it| it == "*"),
            _ => {
                let budget = Budget(Cell::new(MAX_MONITOR_STEPS));
                self.check_keys(keys.iter().map(|key| &**key), false, &budget).is_ok()
            }
        }
    }

    /// What must go with each of the user's scripts.
    pub fn permit(&mut self) -> Permit<'_> {
        Permit(self.permit.get_or_insert_with(|| self.user.permit()))
    }
}

fn lacks_command(name: &str) -> String {
    format!("this user has no permissions to run the '{name}' command")
}

/// Fails with `lack` unless each name fits some pattern.
fn check_names<'a, 'p>(
    names: impl Iterator<Item = &'a [u8]>,
    patterns: impl Iterator<Item = &'p str> + Clone,
    lack: &str,
    fits: impl Fn(&[u8], &[u8]) -> Result<bool, &'static str>,
) -> Result<(), String> {
    // A command's names are mostly alike, so this keeps a long one within its budget.
    let mut last_fit = None;
    'names: for name in names {
        for pattern in last_fit.into_iter().chain(patterns.clone()) {
            if fits(pattern.as_bytes(), name)? {
                last_fit = Some(pattern);
                continue 'names;
            }
        }
        return Err(lack.to_owned());
    }
    Ok(())
}

impl Budget {
    fn new() -> Budget {
        Budget(Cell::new(MAX_MATCH_STEPS))
    }

    fn spend(&self, steps: usize) -> Result<(), &'static str> {
        self.0.get().checked_sub(steps + 1).map(|left| self.0.set(left)).ok_or(TOO_LONG)
    }

    fn matches(&self, pattern: &[u8], name: &[u8]) -> Result<bool, &'static str> {
        glob::matches_within(pattern, name, |steps| self.spend(steps))
    }
}
