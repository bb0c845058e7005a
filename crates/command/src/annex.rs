//! The *annex*: what a gateway sends along with a script, or with a transaction that has scripts.
//!
//! ```text
//! MARK | the command, with its database's prefix | the annex, after its length
//! ```
//!
//! An annex is encoded as a command's words are. The first is the user's [`Permit`], or empty. Then
//! come the hash and the source of each script that the command names by its hash, once each.
//!
//! A blocking pop has one too, and so does the push that undoes it. Theirs has a *note* in place of a source.
//!
//! It lies outside the arguments, so no client's value is taken for it. Nor is it part of what makes
//! two attempts the same command, since gateways differ in what they know. A native client that
//! writes its own gains nothing: a permit only forbids, and a shard checks each source's hash.

use crate::permit::Permit;
use crate::{CommandWriter, Sha, varint, words_of};

/// No command has 0 arguments, and no database has this number.
pub(crate) const MARK: [u8; 2] = [0, 0xA0];

/// Stands in place of a hash, and is too short to be one.
const POP_NOTE: &[u8] = b"pop";
const CLAIMED_NOTE: &[u8] = b"claimed";
const DELIVERED_NOTE: &[u8] = b"delivered";

/// The default is that of a command which has none.
#[derive(Clone, Copy, Default)]
pub struct Annex<'a>(pub(crate) &'a [u8]);

impl<'a> Annex<'a> {
    /// Gives an annex to the one encoded command in `request`.
    pub fn attach<'s>(
        request: &mut Vec<u8>,
        permit: Option<Permit>,
        sources: impl IntoIterator<Item = (Sha, &'s [u8])>,
    ) {
        Annex::attach_with(request, |writer| {
            writer.push(permit.map_or(&[], |permit| permit.0));
            for (sha, source) in sources {
                writer.push(&sha.0);
                writer.push(source);
            }
        });
    }

    /// With a note, a blocking pop that takes something gives a second reply. That is the note for a push that
    /// puts it back. The pop's own is empty, or else has the [terms](crate::popped::ClaimTerms) on which it must be claimed.
    pub fn attach_pop_note(request: &mut Vec<u8>, note: &[u8]) {
        Annex::attach_note(request, POP_NOTE, note);
    }

    /// Such a write does not run. It only says that a pop from its key will not be undone.
    pub fn attach_delivered_note(request: &mut Vec<u8>, note: &[u8]) {
        Annex::attach_note(request, DELIVERED_NOTE, note);
    }

    /// Nor does this. It says that the pop's reply is about to be given.
    pub fn attach_claimed_note(request: &mut Vec<u8>, note: &[u8]) {
        Annex::attach_note(request, CLAIMED_NOTE, note);
    }

    #[inline]
    pub fn claimed_note(self) -> Option<&'a [u8]> {
        self.note(CLAIMED_NOTE)
    }

    #[inline]
    pub fn pop_note(self) -> Option<&'a [u8]> {
        self.note(POP_NOTE)
    }

    #[inline]
    pub fn delivered_note(self) -> Option<&'a [u8]> {
        self.note(DELIVERED_NOTE)
    }

    fn attach_note(request: &mut Vec<u8>, kind: &[u8], note: &[u8]) {
        Annex::attach_with(request, |writer| {
            [&[], kind, note].into_iter().for_each(|it| writer.push(it))
        });
    }

    #[inline]
    fn note(self, kind: &[u8]) -> Option<&'a [u8]> {
        if self.0.is_empty() {
            return None;
        }
        self.sources().next().filter(|(mark, _)| *mark == kind).map(|(_, note)| note)
    }

    fn attach_with(request: &mut Vec<u8>, write: impl FnOnce(&mut CommandWriter)) {
        let mut annex = Vec::new();
        let mut writer = CommandWriter::new(&mut annex);
        write(&mut writer);
        writer.finish();
        request.splice(..0, MARK);
        varint::put_bytes(request, &annex);
    }

    pub fn permit(self) -> Option<Permit<'a>> {
        words_of(self.0).next().filter(|rules| !rules.is_empty()).map(Permit)
    }

    /// Each source, after what is claimed to be its hash.
    pub fn sources(self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let mut words = words_of(self.0).skip(1);
        std::iter::from_fn(move || words.next().zip(words.next()))
    }
}
