//! Has a client list the slots again, if its list may lack the [oldest master](super::oldest_master).
//!
//! That is so only at a worker that was a master before the oldest master last became one. redis-py may keep
//! such a list for ever, since it reconnects to a restarted worker without listing the slots. It does list them
//! after `CLUSTERDOWN`, and then asks again by itself. So a connection gets that before its first empty answer.
//!
//! One such error from each of those would be more than the client retries. So every gateway tells one worker
//! who has listed the slots, and a client that has just done so is spared.

use std::time::Duration;

use tidemark_proto::WorkerId;

use crate::command::{Refusal, Start, Wait};
use crate::conversation::Conversation;
use crate::thread::{HANDOVER_SPAN, Turn};

/// How long a client may take from listing the slots to asking its last master.
const RECENT: Duration = HANDOVER_SPAN;

/// One connection's part.
#[derive(Default)]
pub struct ListCheck {
    /// The one that its client is taken to know.
    oldest: Option<WorkerId>,
    question: Option<u64>,
}

impl Conversation {
    fn as_lister(&self) -> Option<u64> {
        (self.cluster_client.is_some() && self.client.library().keeps_old_lists)
            .then(|| self.client_digest(&[0; _]))
    }

    /// Its client is being given the slots.
    pub(super) fn note_listing(&self, turn: &mut Turn) {
        if let Some(client) = self.as_lister().filter(|_| turn.view().masters.has_had_breaks()) {
            turn.core.tell_of_listing(client);
        }
    }

    /// What becomes of a command that this master may not answer as if it were empty.
    pub(super) fn check_list(&mut self, turn: &mut Turn) -> Start<()> {
        let (lister, oldest) = (self.as_lister(), turn.view().oldest_master());
        let (Some(lister), Some(client), Some(home)) =
            (lister, &mut self.cluster_client, turn.home)
        else {
            return Ok(());
        };
        let check = &mut client.list_check;
        if check.oldest == Some(oldest) || !turn.view().masters.predates_oldest(home.worker) {
            return Ok(());
        }
        let age = turn.core.poll_listing_age(lister, &mut check.question);
        Wait::Briefly.when(age.is_none() && !turn.is_overdue)?;
        *check = ListCheck { oldest: Some(oldest), question: None };
        if age.is_none_or(|age| age > RECENT) { Err(Refusal::OldList.into()) } else { Ok(()) }
    }
}
