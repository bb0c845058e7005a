//! What a named user's script may do.
//!
//! Only gateways know users, and only a shard sees what a script calls. So a gateway sends the user's
//! rights along with such a command, in its [annex](crate::annex).

use std::collections::BTreeSet;

use crate::{Command, CommandWriter, words_of};

/// One of a permit's rules. Keys and channels are given as patterns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ForbidsCommand,
    /// A `command|subcommand` that is allowed though its command is forbidden.
    AllowsPart,
    /// The reverse.
    ForbidsPart,
    AllowsReading,
    AllowsWriting,
    AllowsChannel,
}

/// What [`Permit::encode`] gave.
#[derive(Clone, Copy)]
pub struct Permit<'a>(pub &'a [u8]);

impl<'a> Permit<'a> {
    pub fn encode(rules: impl IntoIterator<Item = (Rule, impl AsRef<str>)>) -> Vec<u8> {
        let mut encoded = Vec::new();
        let mut writer = CommandWriter::new(&mut encoded);
        for (rule, text) in rules {
            writer.push(&[&[rule as u8], text.as_ref().as_bytes()].concat());
        }
        writer.finish();
        encoded
    }

    /// Its size, which is also a measure of the work of searching it.
    pub fn bytes(self) -> usize {
        self.0.len()
    }

    pub fn rules(self, kind: Rule) -> impl Iterator<Item = &'a [u8]> {
        words_of(self.0).filter_map(move |word| word.strip_prefix(&[kind as u8]))
    }

    /// Whether it is plain from their rules that this allows all that the other does.
    pub fn includes(self, other: Permit<'a>) -> bool {
        let set = |permit: Permit<'a>, kind| permit.rules(kind).collect::<BTreeSet<_>>();
        let has_all = |kind| {
            self.rules(kind).any(|it| it == b"*") || set(self, kind).is_superset(&set(other, kind))
        };
        [Rule::AllowsReading, Rule::AllowsWriting, Rule::AllowsChannel].into_iter().all(has_all)
            && set(self, Rule::ForbidsCommand).is_subset(&set(other, Rule::ForbidsCommand))
            && set(self, Rule::ForbidsPart).is_subset(&set(other, Rule::ForbidsPart))
            && set(self, Rule::AllowsPart).is_superset(&set(other, Rule::AllowsPart))
    }

    /// Whether [`allows_running`](Self::allows_running) may depend on the command's first argument.
    pub fn names_parts_of(self, command: Command) -> bool {
        let has_any = |kind| self.parts(kind, command.spec().name.as_bytes()).next().is_some();
        has_any(Rule::AllowsPart) || has_any(Rule::ForbidsPart)
    }

    fn parts(self, kind: Rule, name: &[u8]) -> impl Iterator<Item = &'a [u8]> {
        self.rules(kind).filter_map(move |it| it.strip_prefix(name)?.strip_prefix(b"|"))
    }

    /// Whether the command may run at all, whatever its keys.
    pub fn allows_running(self, command: Command) -> bool {
        let (name, subcommand) = (command.spec().name.as_bytes(), command.args().bytes());
        let has_part = |kind| self.parts(kind, name).any(|it| it.eq_ignore_ascii_case(subcommand));
        match self.rules(Rule::ForbidsCommand).any(|it| it == name) {
            true => has_part(Rule::AllowsPart),
            false => !has_part(Rule::ForbidsPart),
        }
    }
}
