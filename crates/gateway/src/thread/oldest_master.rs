//! Who answers a question that a cluster client puts to every master, and then adds up.
//!
//! The client may not have heard of the newer masters, and shards may move while it asks. So the
//! [oldest master](tidemark_proto::Masters) answers for the whole cluster, and the others as if they were empty.
//!
//! That role passes on only when the oldest master loses its last shard. A client may have asked the
//! next one just before that. It then asks the former one, or, like GLIDE, whoever now has the former
//! one's slots. So for a while neither of those answers as if it were empty.
//!
//! Nor does any other until one of the oldest master's shards has answered it. A client passes over a
//! master that is down, and does not go back to one that then takes its place.

use std::time::Duration;

use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{View, WorkerId};

use crate::command::Refusal;

/// How long a client may take to pass through the masters that have nothing to say.
pub const HANDOVER_SPAN: Duration = Duration::from_secs(5);
/// How long it may pause in its scan of the oldest master.
const SCAN_SPAN: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    /// So is any gateway that no worker hosts.
    Oldest,
    /// It was the oldest master a moment ago.
    Former,
    /// It has the last slots of a former oldest master, so scans that were under way there begin again here.
    Successor,
    Other,
}

impl Rank {
    /// Whether it gives the whole of a sum or a list, and not nothing. A former oldest master cannot know which
    /// of those its client needs. No client repeats a command after this error, and so hides it.
    pub fn counts(self) -> Result<bool, Refusal> {
        match self {
            Rank::Oldest => Ok(true),
            Rank::Former => Err(Refusal::other(
                "another master has just begun to answer for the whole cluster; ask them all again",
            )),
            Rank::Successor | Rank::Other => Ok(false),
        }
    }
}

/// What one worker has seen of the role.
#[derive(Clone, Default)]
pub struct Handovers {
    oldest: Option<WorkerId>,
    /// Some that the oldest master owns, and among them the last that it will lose.
    its_shards: Vec<ShardId>,
    former_until: Time,
    successor_until: Time,
}

impl Handovers {
    pub fn review(&mut self, now: Time, view: &View, me: WorkerId) {
        let (oldest, owner) = (view.oldest_master(), |&shard: &ShardId| view.layout.owner(shard));
        if let Some(former) = self.oldest.replace(oldest).filter(|&former| former != oldest) {
            let takers: Vec<_> = self.its_shards.drain(..).map(|shard| owner(&shard)).collect();
            if former == me {
                self.former_until = now + HANDOVER_SPAN;
            } else if takers.contains(&me) && !takers.contains(&oldest) {
                self.successor_until = now + SCAN_SPAN;
            }
        }
        self.its_shards.retain(|shard| owner(shard) == oldest);
        if self.its_shards.is_empty() {
            let all = ShardId::all(view.settings.shards);
            self.its_shards.extend(all.filter(|shard| owner(shard) == oldest));
        }
    }

    pub fn rank(mut self, now: Time, view: &View, me: WorkerId) -> Rank {
        // The view may be a little ahead of the last review.
        self.review(now, view, me);
        match () {
            () if self.oldest == Some(me) => Rank::Oldest,
            () if now < self.former_until => Rank::Former,
            () if now < self.successor_until => Rank::Successor,
            () => Rank::Other,
        }
    }
}
