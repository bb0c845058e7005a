//! What a named user's script may do.
//!
//! Only gateways know users, and only a shard sees what a script calls. So a gateway adds the user's
//! rights to such a command as its last argument, and the shard takes them off again. A client that
//! adds a permit of its own gains nothing: only the last one counts, and it can only forbid.

use crate::{Args, CommandWriter, words_of};

const MARK: &[u8] = b"\0tidemark permit\0";

/// One of a permit's rules. Keys and channels are given as patterns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ForbidsCommand,
    AllowsReading,
    AllowsWriting,
    AllowsChannel,
}

#[derive(Clone, Copy)]
pub struct Permit<'a>(&'a [u8]);

impl<'a> Permit<'a> {
    /// The argument to add.
    pub fn encode<'r>(rules: impl Iterator<Item = (Rule, &'r str)>) -> Vec<u8> {
        let mut argument = MARK.to_vec();
        let mut writer = CommandWriter::new(&mut argument);
        rules.for_each(|(rule, text)| writer.push(&[&[rule as u8], text.as_bytes()].concat()));
        writer.finish();
        argument
    }

    /// Removes the last argument if it is a permit.
    pub fn take_from(args: &mut Args<'a>) -> Option<Permit<'a>> {
        let permit = args.clone().last()?.strip_prefix(MARK).map(Permit)?;
        args.drop_last();
        Some(permit)
    }

    /// Its size, which is also a measure of the work of searching it.
    pub fn bytes(self) -> usize {
        self.0.len()
    }

    pub fn rules(self, kind: Rule) -> impl Iterator<Item = &'a [u8]> {
        words_of(self.0).filter_map(move |word| word.strip_prefix(&[kind as u8]))
    }
}
