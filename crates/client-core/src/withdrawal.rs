//! Requests that may no longer be sent, as when their user has lost its rights.
//!
//! One that is in flight still gets its reply. Any other fails when it would next be sent.

use tidemark_dpr::Time;

use super::table::{Goal, Key, Kind, Place};
use super::{Core, Failure};

impl<T> Core<T> {
    /// `is_unwanted` gets each request's tag and commands, and whether it may have run.
    #[cold]
    pub fn withdraw_requests(&mut self, mut is_unwanted: impl FnMut(&T, &[u8], bool) -> bool) {
        for key in self.table.keys() {
            let (pending, commands) = self.table.with_commands(key);
            let Goal::Run(run) = &pending.goal else { continue };
            let may_have_run = run.is_doubtful() || matches!(pending.place, Place::InFlight(..));
            if is_unwanted(pending.tag(), commands, may_have_run) {
                pending.run().is_withdrawn = true;
            }
        }
    }

    #[cold]
    pub(super) fn fail_withdrawn(&mut self, now: Time, key: Key) {
        let run = self.table[key].run();
        if !run.is_doubtful() {
            return self.complete(key, Err(Failure::NotRun));
        }
        if let (Kind::Native, Some(ticket), shard) = (run.kind, run.ticket, run.shard) {
            self.note_kept(now, shard, ticket.slot);
        }
        self.complete(key, Err(Failure::InDoubt));
    }
}
