//! Undoing the blocking pops whose gateway has not claimed them, as when it has died.
//!
//! That is safe at any moment, since no reply leaves without a claim. But a claim is answered from memory. So a
//! pop from before the shard last lost part of its log may have been claimed, and only its gateway may undo it.

use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Now, Time, Version, WorldLine};
use tidemark_proto::View;

use super::Shard;

/// A gateway has at least this long to claim a pop that is committed.
const TIME_TO_CLAIM: Duration = Duration::from_secs(2);

/// It begins anew at a load, and when anything is undone.
#[derive(Default)]
pub(super) struct Returns {
    /// The log has all that has run since this world-line began.
    whole_since: Option<WorldLine>,
    /// When to undo the pops up to that version.
    next: Option<(Time, Version)>,
}

impl Shard {
    /// A cluster that is closed will take no more claims, so it undoes every pop at once.
    pub fn return_loans(&mut self, now: Now, view: &View) {
        let whole_since = *self.returns.whole_since.get_or_insert(view.frontier.worldline);
        if !(self.store.has_loans() && self.may_log()) {
            return self.returns.next = None;
        }
        let due = self.returns.next.take_if(|(at, _)| *at <= now.time).map(|(_, through)| through);
        self.returns.next.get_or_insert((now.time + TIME_TO_CLAIM, self.versions.committed().0));
        let is_closed = view.restore.as_ref().is_some_and(|it| it.id.is_of_switchover());
        let Some(through) = is_closed.then_some(self.versions.open()).or(due) else { return };
        let bytes = self.changes.redo_len();
        let is_due = |worldline, version, has_had_time| {
            version <= through && worldline >= whole_since && (has_had_time || is_closed)
        };
        self.store.return_loans(now.wall, &mut self.changes, is_due);
        if self.changes.redo_len() > bytes {
            reached("queues: a shard returns a pop");
            self.note_changes(now.time);
        }
    }
}
