//! Which step of a chain comes next, and what its caller is told.
//!
//! A step that fails *stops* the chain, and the debits before it are paid back. That is no longer
//! possible once any other command has taken effect, so then the rest runs, and the reply says what failed.
//!
//! A chain that is driven again must go the way that it went before. Its steps' receipts see to that,
//! unless some were lost with their shard. So the course also heeds which later receipts exist.

use std::fmt::Write;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Deadlines, FAILED_UNRUN, Name, PAID_BACK, Role, Step, commands_in, is_condition};
use crate::Command;
use crate::reply::{Item, Malformed, Reader};

/// An account gives this much of a command that took effect, since nobody has to run that again.
const SHOWN_BYTES: usize = 1 << 10;

/// What the check of a chain has found on one shard, or on several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// The last command that has a receipt.
    reached: u8,
    /// The command that stopped the chain, if any pay-back has a receipt.
    stopped_at: Option<u8>,
    /// The first command that would fail, with its error.
    pub failure: Option<(u8, String)>,
}

impl Findings {
    /// From one shard's receipts, in order. `indices` has a bit for each command that belongs to that shard.
    /// That alone shows a pay-back in a log of 0.2.0, which left them unmarked.
    pub fn of_receipts<'a>(receipts: impl Iterator<Item = (u8, &'a [u8])>, indices: u64) -> Self {
        let (mut found, mut first_debit) = (Findings::default(), None);
        for (index, result) in receipts {
            if indices.unbounded_shr(index.into()) & 1 == 1 && !is_marked(result, PAID_BACK) {
                found.reached = index;
                first_debit = first_debit.or(error_in(result).is_none().then_some(index));
            } else {
                // Debits are paid back in order, and the shards of earlier ones may have been lost.
                let stopped_at = index.checked_sub(1 + first_debit.unwrap_or(0));
                found.stopped_at = found.stopped_at.or(stopped_at);
            }
        }
        found
    }

    fn merge(&mut self, other: Findings) {
        self.reached = self.reached.max(other.reached);
        self.stopped_at = self.stopped_at.into_iter().chain(other.stopped_at).min();
        self.failure = self.failure.take().into_iter().chain(other.failure).min();
    }
}

fn is_marked(result: &[u8], mark: Item) -> bool {
    let mut reader = Reader::new(result);
    reader.skip_value().is_ok() && reader.next() == Ok(mark)
}

fn error_in(result: &[u8]) -> Option<&str> {
    if let Ok(Item::Error(error)) = Reader::new(result).next() { Some(error) } else { None }
}

/// How far one chain has got.
#[derive(Clone, Debug)]
pub struct Course {
    record: Arc<[u8]>,
    /// How much of that comes before the commands.
    name_bytes: usize,
    command_ends: Vec<usize>,
    /// One for each step so far. It is empty for the pay-back of a debit that took nothing.
    results: Vec<u8>,
    result_ends: Vec<usize>,
    findings: Findings,
    /// The command whose failure has stopped the chain.
    stopped_at: Option<u8>,
    /// Whether anything but a debit has taken effect.
    is_irreversible: bool,
}

/// The part of `bytes` with this index, if each part ends where `ends` says.
fn part<'a>(bytes: &'a [u8], ends: &[usize], index: u8) -> &'a [u8] {
    let index = usize::from(index);
    &bytes[index.checked_sub(1).map_or(0, |before| ends[before])..ends[index]]
}

impl Course {
    /// `record` is what [`Chain::as_bytes`](super::Chain::as_bytes) gave.
    pub fn new(record: Arc<[u8]>) -> Course {
        let (_, commands) = Name::split(&record).expect("a chain is parsed before it begins");
        let ends = commands_in(commands).scan(0, |end, command| {
            *end += command.as_bytes().len();
            Some(*end)
        });
        Course {
            command_ends: ends.collect(),
            name_bytes: record.len() - commands.len(),
            record,
            results: Vec::with_capacity(32),
            result_ends: Vec::new(),
            findings: Findings::default(),
            stopped_at: None,
            is_irreversible: false,
        }
    }

    pub fn name(&self) -> Option<Name<'_>> {
        Name::split(&self.record).ok()?.0
    }

    fn commands(&self) -> &[u8] {
        &self.record[self.name_bytes..]
    }

    /// Every command, with its index.
    pub fn steps(&self) -> impl Iterator<Item = (u8, Step<'_>)> {
        (0..).zip(commands_in(self.commands()).map(|command| Step { command, role: Role::Forward }))
    }

    pub fn command_bytes(&self, index: u8) -> &[u8] {
        part(self.commands(), &self.command_ends, index)
    }

    fn command(&self, index: u8) -> Command<'_> {
        Command::parse(self.command_bytes(index)).expect("a chain is parsed before it begins").0
    }

    fn result(&self, index: u8) -> Option<&[u8]> {
        (index < self.index()).then(|| part(&self.results, &self.result_ends, index))
    }

    /// How many steps have a result, which is also the index of the next.
    pub fn index(&self) -> u8 {
        self.result_ends.len() as u8
    }

    /// Takes in what a check has found. Every shard's receipts must be known before the first step.
    pub fn learn(&mut self, mut findings: Findings) {
        if let Some((index, error)) = &mut findings.failure {
            *error = self.with_place(*index, error);
        }
        self.findings.merge(findings);
    }

    /// The first command that a check has found to fail.
    pub fn foreseen_failure(&self) -> Option<u8> {
        self.findings.failure.as_ref().map(|&(index, _)| index)
    }

    /// Whether a check could still change its way.
    pub fn is_undecided(&self) -> bool {
        !(self.is_irreversible || self.is_stopped() || self.findings.failure.is_some())
            && usize::from(self.index()) < self.command_ends.len()
    }

    /// Whether all that is left is to pay back.
    pub fn is_stopped(&self) -> bool {
        self.stopped_at.is_some()
    }

    /// Whether the next command would stop the chain by failing.
    fn may_stop(&self) -> bool {
        match self.findings.stopped_at {
            Some(index) => self.index() == index,
            None => self.index() >= self.findings.reached && !self.is_irreversible,
        }
    }

    /// The debit whose turn it is to be paid back.
    fn next_debit(&self) -> Option<u8> {
        let stopped_at = self.stopped_at?;
        Some(self.index() - stopped_at - 1)
            .filter(|&index| index < stopped_at && is_condition(self.command(index)))
    }

    /// `None` once the chain is over.
    pub fn next_step(&self) -> Option<Step<'_>> {
        if self.is_stopped() {
            let debit = self.next_debit()?;
            let role = Role::PayBack(Deadlines::in_result(self.result(debit)?));
            return Some(Step { command: self.command(debit), role });
        }
        self.command_ends.get(usize::from(self.index()))?;
        let error = match &self.findings {
            Findings { stopped_at: Some(_), .. } => {
                Some("ERR a command of the chain failed on a shard that has since been lost")
            }
            Findings { failure, .. } => failure.as_ref().map(|(_, error)| error.as_str()),
        };
        let role = error.filter(|_| self.may_stop()).map_or(Role::Forward, Role::Fail);
        Some(Step { command: self.command(self.index()), role })
    }

    /// Takes the result of the next step.
    pub fn advance(&mut self, result: &[u8]) -> Result<(), Malformed> {
        let is_debit = is_condition(self.next_step().ok_or(Malformed)?.command);
        Reader::new(result).skip_value()?;
        if error_in(result).is_none() {
            self.is_irreversible |= !is_debit;
        } else if !self.is_stopped() && self.may_stop() {
            self.stopped_at = Some(self.index());
        }
        self.results.extend_from_slice(result);
        self.result_ends.push(self.results.len());
        while self.next_debit().is_some_and(|debit| self.error(debit).is_some()) {
            self.result_ends.push(self.results.len());
        }
        Ok(())
    }

    /// What came of a command itself. Past the one that stopped the chain, the results are pay-backs'.
    fn own_result(&self, index: u8) -> Option<&[u8]> {
        self.result(index).filter(|_| self.stopped_at.is_none_or(|last| index <= last))
    }

    fn error(&self, index: u8) -> Option<&str> {
        error_in(self.result(index)?)
    }

    fn pay_back_error(&self, debit: u8) -> Option<&str> {
        self.error(self.stopped_at? + 1 + debit)
    }

    fn with_place(&self, index: u8, error: &str) -> String {
        format!("{error}, in command {} ('{}')", index + 1, self.command(index).spec().name)
    }

    /// Whether a chain that is over is neither whole nor absent.
    fn stands_in_part(&self) -> bool {
        let first = self.stopped_at.map_or(0, |index| index + 1);
        (first..self.index()).any(|index| self.error(index).is_some())
    }

    /// Appends the reply of a chain that is over. If none of it stands, that is the error that stopped
    /// it. Otherwise it says what became of each command.
    pub fn write_reply(&self, out: &mut Vec<u8>) {
        if let Some(index) = self.stopped_at.filter(|_| !self.stands_in_part()) {
            let result = self.result(index).expect("it has failed");
            let error = error_in(result).expect("it has failed");
            return match is_marked(result, FAILED_UNRUN) {
                true => Item::Error(error).encode(out),
                false => Item::Error(&self.with_place(index, error)).encode(out),
            };
        }
        Item::Array(self.command_ends.len()).encode(out);
        for index in 0..self.command_ends.len() as u8 {
            let mut fail = |what: &str| {
                Item::Error(&format!("ERR command {} {what}", index + 1)).encode(out);
            };
            match (self.own_result(index), self.pay_back_error(index)) {
                (None, _) => fail("did not run"),
                (_, Some(error)) => fail(&format!("ran, and its pay-back failed: {error}")),
                (Some(it), _) if self.is_stopped() && error_in(it).is_none() => {
                    fail("was paid back");
                }
                (Some(it), _) => out.extend(Reader::new(it).skip_value().expect("it was read")),
            }
        }
    }

    /// If the chain stands in part: every command, and what came of it.
    pub fn describe_failure(&self) -> Option<String> {
        if !self.stands_in_part() {
            return None;
        }
        let database = self.command(0).database();
        let select = (!database.is_sharded()).then(|| format!("SELECT {database}"));
        let commands =
            self.steps().map(|(index, step)| describe(step.command, self.own_result(index)));
        let pay_backs = self.steps().filter_map(|(debit, step)| {
            let result = self.result(self.stopped_at? + 1 + debit).filter(|it| !it.is_empty())?;
            Some(format!("pay-back of {}", describe(step.command, Some(result))))
        });
        Some(select.into_iter().chain(commands).chain(pay_backs).collect::<Vec<_>>().join("; "))
    }
}

fn describe(command: Command, result: Option<&[u8]>) -> String {
    let (outcome, mut room) = match result.map(|it| Reader::new(it).next()) {
        None => ("did not run".into(), SHOWN_BYTES),
        Some(Ok(Item::Error(error))) => (format!("FAILED ({error})"), usize::MAX),
        Some(Ok(Item::Int(number))) => (format!("ran ({number})"), SHOWN_BYTES),
        Some(_) => ("ran".into(), SHOWN_BYTES),
    };
    let mut text = command.spec().name.to_uppercase();
    for arg in command.args() {
        _ = write!(text, " \"{}\"", arg[..arg.len().min(room)].escape_ascii());
        let Some(left) = room.checked_sub(arg.len().max(1)) else {
            text += "...";
            break;
        };
        room = left;
    }
    format!("{text} {outcome}")
}

#[cfg(test)]
mod tests;
