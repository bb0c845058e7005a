//! Requests that may no longer be sent, as when their user has lost its rights.
//!
//! One that is in flight still gets its reply. Any other fails when it would next be sent.

use super::Core;
use super::table::{Goal, Place};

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
}
