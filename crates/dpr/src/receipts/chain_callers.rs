//! How a chain and its caller's receipt change together.
//!
//! While a chain is open, its caller's receipt holds the chain's number in place of a reply. The
//! closing puts the whole reply there, with its own version. Each method adds to the tail's notes,
//! if it is given them.

use super::chains::BEGINNING_INDEX;
use super::notes::note_entries;
use super::{ChainRecord, Chains, Claim, Receipts, StepId};
use crate::probe::planted;
use crate::{ChainNumber, ShardId, Version};

/// The first byte of a placeholder. No reply or recorded refusal starts with it.
const OPEN: u8 = 0xFC;

impl ChainNumber {
    /// The bytes that a receipt holds in place of this chain's reply, until the chain closes.
    pub fn placeholder(self) -> [u8; 9] {
        let mut bytes = [OPEN; 9];
        bytes[1..].copy_from_slice(&self.0.to_le_bytes());
        bytes
    }

    /// The chain that a receipt's replies stand for, if it is still open.
    pub fn in_receipt(replies: &[u8]) -> Option<ChainNumber> {
        Some(ChainNumber(u64::from_le_bytes(replies.strip_prefix(&[OPEN])?.try_into().ok()?)))
    }
}

impl Receipts {
    #[inline]
    pub fn chains(&self) -> &Chains {
        &self.chains
    }

    pub fn chains_mut(&mut self) -> &mut Chains {
        &mut self.chains
    }

    /// Records a chain under the next number. `claim` must be its caller's.
    pub fn open_chain(
        &mut self,
        claim: &Claim,
        record: ChainRecord,
        open: Version,
        notes: Option<&mut Vec<u8>>,
    ) -> ChainNumber {
        note_entries(notes, |mut note| {
            let caller = record.caller;
            let number = self.chains.open(record, note.as_deref_mut());
            self.sessions.record(caller, claim, open, &number.placeholder());
            self.note_session(caller, note);
            number
        })
    }

    /// Remembers a step's result, even a failure: run again, it might give another.
    pub fn record_step(&mut self, id: StepId, result: &[u8], notes: Option<&mut Vec<u8>>) {
        let notes = notes.filter(|_| !planted("chains: save no step's receipt"));
        note_entries(notes, |note| self.chains.record_step(id, result, note));
    }

    /// Remembers on a chain's home that all its checks have passed, so its first step may run elsewhere.
    pub fn record_beginning(
        &mut self,
        (home, chain): (ShardId, ChainNumber),
        notes: Option<&mut Vec<u8>>,
    ) {
        self.record_step(StepId { home, chain, index: BEGINNING_INDEX }, &[1], notes);
    }

    /// Remembers what a check holds for a chain, in place of any earlier hold under that number.
    pub fn record_hold(
        &mut self,
        chain: (ShardId, ChainNumber),
        hold: &[u8],
        notes: Option<&mut Vec<u8>>,
    ) {
        note_entries(notes, |note| self.chains.record_hold(chain, hold, note));
    }

    /// Removes a chain's record, and gives its caller's receipt the reply. `failure` is what to
    /// tell the operator, if a step failed on the data.
    pub fn close_chain(
        &mut self,
        number: ChainNumber,
        (reply, failure): (&[u8], Option<&str>),
        open: Version,
        notes: Option<&mut Vec<u8>>,
    ) {
        note_entries(notes, |mut note| {
            let caller = self.chains.close(number, failure, note.as_deref_mut());
            self.sessions.amend(caller, &number.placeholder(), open, reply);
            self.note_session(caller, note);
        });
    }
}
