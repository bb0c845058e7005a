//! Holds a running script to its user's permit.
//!
//! A permit may list hundreds of commands, and a script may make 200,000 calls. So the permit is
//! searched only once for each command, and once for each kind of pattern.

use std::collections::BTreeSet;

use tidemark_command::permit::{Permit, Rule};
use tidemark_command::{Command, Keys};

use crate::commands::{Fail, scan};
use crate::db::Db;
use crate::limits::Refusal;

pub struct Rights<'p> {
    permit: Permit<'p>,
    /// The commands that have been found to be allowed, each with its subcommand if that mattered.
    allowed: BTreeSet<(&'static str, Option<Vec<u8>>)>,
    /// Of each kind, the pattern that matched last is first.
    patterns: Vec<(Rule, Vec<&'p [u8]>)>,
}

impl<'p> Rights<'p> {
    pub fn new(permit: Permit<'p>) -> Self {
        Rights { permit, allowed: BTreeSet::new(), patterns: Vec::new() }
    }

    pub fn check(&mut self, db: &Db, command: Command) -> Result<(), Fail> {
        let lack = match command.spec().keys {
            _ if !self.allows_running(db, command)? => "run this command or subcommand",
            Keys::Channel if self.allows(db, Rule::AllowsChannel, command.args().bytes())? => {
                return Ok(());
            }
            Keys::Channel => "publish to the channel mentioned in the command",
            _ if self.allows_keys(db, command)? => return Ok(()),
            _ => "access at least one of the keys mentioned in the command arguments",
        };
        Err(format!("ERR The user executing the script can't {lack}").into())
    }

    fn allows_running(&mut self, db: &Db, command: Command) -> Result<bool, Refusal> {
        let (name, part) = (command.spec().name, || command.args().bytes().to_vec());
        if self.allowed.contains(&(name, None)) || self.allowed.contains(&(name, Some(part()))) {
            return Ok(true);
        }
        db.charge(self.permit.bytes())?;
        let is_allowed = self.permit.allows_running(command);
        if is_allowed {
            self.allowed.insert((name, self.permit.names_parts_of(command).then(part)));
        }
        Ok(is_allowed)
    }

    fn allows_keys(&mut self, db: &Db, command: Command) -> Result<bool, Refusal> {
        let rule = if command.is_write() { Rule::AllowsWriting } else { Rule::AllowsReading };
        for key in command.keys().chain(command.destination()) {
            if !self.allows(db, rule, key)? {
                return Ok(false);
            }
        }
        if !command.reads_by_pattern() {
            return Ok(true);
        }
        db.charge(self.permit.bytes())?;
        Ok(self.permit.rules(Rule::AllowsReading).any(|pattern| pattern == b"*"))
    }

    fn allows(&mut self, db: &Db, rule: Rule, name: &[u8]) -> Result<bool, Refusal> {
        let known = self.patterns.iter().position(|(kind, _)| *kind == rule);
        let place = known.unwrap_or(self.patterns.len());
        if known.is_none() {
            db.charge(self.permit.bytes())?;
            self.patterns.push((rule, self.permit.rules(rule).collect()));
        }
        let patterns = &mut self.patterns[place].1;
        for at in 0..patterns.len() {
            if scan::matches(db, patterns[at], name)? {
                patterns[..=at].rotate_right(1);
                return Ok(true);
            }
        }
        Ok(false)
    }
}
