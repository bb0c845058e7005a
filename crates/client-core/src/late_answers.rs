//! Answers to retries that timed out while they waited for a commit.
//!
//! A read leaves no receipt, so each retry runs it again in the open version. If every commit takes
//! longer than the timeout, none would ever be answered. But all those retries are one operation.
//! So the first answer is kept, and a later retry gives it if it has been committed meanwhile, just
//! as the first would have if it had waited for longer.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::{Frontier, Session, SessionId, Stamp, Time};

use super::table::Held;

/// No more are kept once they take this much.
const MAX_BYTES: usize = 4 << 20;
/// An answer is dropped between one and two of these after its commit.
const SWEEP_EVERY: Duration = Duration::from_secs(60);

struct Entry {
    /// These three tell the operation from the session's others.
    issued: u64,
    stamp: Stamp,
    commands: Box<[u8]>,
    held: Box<Held>,
    is_due: bool,
}

impl Entry {
    fn bytes(&self) -> usize {
        size_of::<(SessionId, Entry, Held)>() + self.commands.len() + self.held.replies.len()
    }
}

/// All are of the view's world-line.
#[derive(Default)]
pub struct LateAnswers {
    entries: BTreeMap<SessionId, Entry>,
    bytes: usize,
    sweep_at: Time,
}

impl LateAnswers {
    /// Takes an answer that is still uncommitted as its retry times out. Returns an earlier answer
    /// to the same operation, if that is committed.
    pub fn exchange(
        &mut self,
        session: &Session,
        (stamp, commands): (Stamp, &[u8]),
        held: Box<Held>,
        frontier: &Frontier,
    ) -> Option<Box<Held>> {
        let issued = session.issued();
        let earlier = self.remove(session.id()).filter(|it| {
            (it.issued, it.stamp, &*it.commands, it.held.worldline)
                == (issued, stamp, commands, held.worldline)
        });
        let entry = match earlier {
            Some(entry) if entry.held.is_committed(frontier) => return Some(entry.held),
            Some(entry) => entry,
            None if self.bytes >= MAX_BYTES => return None,
            None => Entry { issued, stamp, commands: commands.into(), held, is_due: false },
        };
        self.bytes += entry.bytes();
        self.entries.insert(session.id(), entry);
        None
    }

    /// The session's retry has been answered.
    pub fn forget(&mut self, session: SessionId) {
        self.remove(session);
    }

    /// Drops those that nobody has come back for.
    pub fn sweep(&mut self, now: Time, frontier: &Frontier) {
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + SWEEP_EVERY;
        self.entries.retain(|_, entry| {
            !std::mem::replace(&mut entry.is_due, entry.held.is_committed(frontier))
        });
        self.bytes = self.entries.values().map(Entry::bytes).sum();
    }

    fn remove(&mut self, session: SessionId) -> Option<Entry> {
        self.entries.remove(&session).inspect(|entry| self.bytes -= entry.bytes())
    }
}
