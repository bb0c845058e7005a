//! Has a client list the slots again, if its list may lack the [oldest master](super::oldest_master).
//!
//! That is so only at a worker that was a master before the oldest master last became one. redis-py may keep
//! such a list for ever, since it reconnects to a restarted worker without listing the slots. It does list them
//! after `CLUSTERDOWN`, and then asks again by itself. So a connection gets that before its first empty answer.
//!
//! One such error from each of those would be more than the client retries. So every gateway tells one worker
//! who has listed the slots, and a client that has just done so is spared.
//!
//! No error makes GLIDE list the slots, though its timer does. But it asks all its masters at once. So it gets
//! an empty answer only if its host has listed the slots under this oldest master, or asks that one too.

use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::{Post, WorkerId};

use crate::command::{Refusal, Start, Wait};
use crate::conversation::Conversation;
use crate::thread::{HANDOVER_SPAN, Turn};

/// How long a client may take from listing the slots to asking its last master.
const RECENT: Duration = HANDOVER_SPAN;
/// How long a question waits for word that the oldest master has had it too.
const PAIRING_WAIT: Duration = Duration::from_secs(1);

/// One connection's part.
#[derive(Default)]
pub struct ListCheck {
    /// The one that its client is taken to know.
    oldest: Option<WorkerId>,
    question: Option<u64>,
    waits_until: Option<Time>,
}

impl Conversation {
    fn as_lister(&self) -> Option<u64> {
        (self.cluster_client.is_some() && self.client.library().keeps_old_lists)
            .then(|| self.client_digest(&[0; _]))
    }

    /// Its client is being given the slots.
    pub(super) fn note_listing(&self, turn: &mut Turn) {
        let client = self.as_lister().or_else(|| self.as_asker(turn));
        if let Some(client) = client.filter(|_| turn.view().masters.has_had_breaks()) {
            turn.core.tell_of_client(Post::Listing(client));
        }
    }

    /// It leaves out the name, since the connections on which GLIDE's timer lists the slots have their own.
    fn as_asker(&self, turn: &Turn) -> Option<u64> {
        (self.cluster_client.is_some() && self.client.library().asks_masters_at_once).then(|| {
            let (host, oldest) = (self.peer.ip().to_canonical(), turn.view().oldest_master());
            let digest = blake3::hash(format!("{host} {} {oldest}", self.user_name()).as_bytes());
            u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a hash is longer"))
        })
    }

    /// This is the oldest master, and its client has put a question to every master that it knows.
    pub(super) fn note_ask(&self, turn: &mut Turn) {
        if let Some(client) = self.as_asker(turn).filter(|_| turn.view().masters.has_had_breaks()) {
            turn.core.tell_of_client(Post::AskedOldest(client));
        }
    }

    /// The last check before this master answers such a question as if it were empty.
    pub(super) fn await_pairing(&mut self, turn: &mut Turn) -> Start<()> {
        let (asker, oldest, now) =
            (self.as_asker(turn), turn.view().oldest_master(), turn.now.time);
        let master =
            turn.home.map(|it| it.worker).filter(|&it| turn.view().masters.predates_oldest(it));
        let (Some(client), Some(state), Some(master)) = (asker, &mut self.cluster_client, master)
        else {
            return Ok(());
        };
        let (check, asked) =
            (&mut state.list_check, |number| Post::AskedOther { client, master, number });
        if check.oldest == Some(oldest) {
            // Or a neighbour's question would be paired in place of this one.
            turn.core.tell_of_client(asked(None));
            return Ok(());
        }
        let until = *check.waits_until.get_or_insert(now + PAIRING_WAIT);
        match turn.core.poll_listing_age(|number| asked(Some(number)), &mut check.question) {
            Some(Duration::ZERO) => {
                *check = ListCheck { oldest: Some(oldest), ..ListCheck::default() }
            }
            age if now < until || (age.is_none() && !turn.is_overdue) => {
                Wait::Briefly.when(true)?
            }
            _ => {
                *check = ListCheck::default();
                let why = "your list of the masters may lack the one that answers for all; ask every \
                           master at once after listing the slots, or use the durable port";
                return Err(Refusal::other(why).into());
            }
        }
        Ok(())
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
        let ask = |number| Post::AskListingAge { client: lister, number };
        let age = turn.core.poll_listing_age(ask, &mut check.question);
        Wait::Briefly.when(age.is_none() && !turn.is_overdue)?;
        *check = ListCheck { oldest: Some(oldest), ..ListCheck::default() };
        if age.is_none_or(|age| age > RECENT) { Err(Refusal::OldList.into()) } else { Ok(()) }
    }
}
