//! Receipts are logged only when their version is sealed. A *note* records one at once, for a process
//! that must seal that version after this one has died.
//!
//! ```text
//! slot    = 0 u8 | length u32 | client u128 | slot u16 | serial u64 | stamp u64 | replies
//! entries = 1 u8 | length u32 | a session's receipt, a closed stamp or a change to a chain, as in the log
//! ```
//!
//! Releases and expiry leave no note. A receipt that outlives either refuses or answers the same
//! attempts as before, and expires again.

use super::slots::Slot;
use super::{Caller, Claim, CorruptReceipts, Entry, Journal, Receipts, Stamp};
use crate::append::{append_first, append_from, read_fresh};
use crate::{SessionId, Version};

const SLOT: u8 = 0;
const ENTRIES: u8 = 1;
const HEAD_BYTES: usize = 5;
const SLOT_FIELDS_BYTES: usize = 34;

impl Receipts {
    /// Notes the receipt that has just been recorded for this claim.
    #[inline(always)]
    pub fn note_record(&self, claim: &Claim, replies: &[u8], notes: &mut Vec<u8>) {
        let Caller::Slot(client, slot) = claim.caller else {
            return self.note_pin(&{ *claim }, notes);
        };
        let start = notes.len();
        append_from(notes, &[SLOT; HEAD_BYTES + SLOT_FIELDS_BYTES]);
        let head = &mut notes[start..][..HEAD_BYTES + SLOT_FIELDS_BYTES];
        head[1..5].copy_from_slice(&((SLOT_FIELDS_BYTES + replies.len()) as u32).to_le_bytes());
        head[5..21].copy_from_slice(&client.0.to_le_bytes());
        head[21..23].copy_from_slice(&slot.to_le_bytes());
        head[23..31].copy_from_slice(&claim.number.to_le_bytes());
        head[31..].copy_from_slice(&claim.stamp.0.to_le_bytes());
        match read_fresh(replies) {
            Some(short) => append_first(notes, short, replies.len()),
            None => notes.extend_from_slice(replies),
        }
    }

    /// Notes a session's receipt as it now is. A repeat changes nothing in a slot.
    pub fn note_pin(&self, claim: &Claim, notes: &mut Vec<u8>) {
        let Caller::Session(id) = claim.caller else { return };
        note_entries(Some(notes), |note| self.note_session(id, note));
    }

    #[inline]
    pub(super) fn note_session(&self, id: SessionId, note: Option<&mut Vec<u8>>) {
        if let Some(note) = note {
            Journal(note).write(Entry::Session(id, self.sessions.receipts.get(&id)));
        }
    }

    /// Notes the stamp that has just been closed.
    pub fn note_closed(&self, notes: &mut Vec<u8>) {
        note_entries(Some(notes), |note| {
            note.map(|it| Journal(it).write(Entry::Closed(self.closed)))
        });
    }

    /// Appends to `log` what [`seal`](Self::seal) would have, for the notes made in `version`.
    pub fn log_notes(
        mut notes: &[u8],
        version: Version,
        log: &mut Vec<u8>,
    ) -> Result<(), CorruptReceipts> {
        while !notes.is_empty() {
            log_note(&mut notes, version, log).ok_or(CorruptReceipts)?;
        }
        Ok(())
    }
}

/// Makes one note of the entries that `write` appends, if notes are kept.
#[inline]
pub(super) fn note_entries<T>(
    notes: Option<&mut Vec<u8>>,
    write: impl FnOnce(Option<&mut Vec<u8>>) -> T,
) -> T {
    let Some(notes) = notes else { return write(None) };
    let start = notes.len();
    notes.extend_from_slice(&[ENTRIES; HEAD_BYTES]);
    let result = write(Some(notes));
    let len = (notes.len() - start - HEAD_BYTES) as u32;
    notes[start + 1..start + HEAD_BYTES].copy_from_slice(&len.to_le_bytes());
    result
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

fn log_note(notes: &mut &[u8], version: Version, log: &mut Vec<u8>) -> Option<()> {
    let ([kind], len) = (take(notes)?, u32::from_le_bytes(take(notes)?));
    let note = &mut notes.split_off(..len as usize)?;
    if kind == ENTRIES {
        log.extend_from_slice(note);
        return Some(());
    }
    let (client, slot) = (u128::from_le_bytes(take(note)?), u16::from_le_bytes(take(note)?));
    let (serial, stamp) = (u64::from_le_bytes(take(note)?), u64::from_le_bytes(take(note)?));
    let mut journal = Journal(log);
    journal.write(Entry::Client(client, Stamp(stamp)));
    journal.write(Entry::Slot(slot, &Slot::new(serial, version, note)));
    Some(())
}
