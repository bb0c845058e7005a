//! Who answers a question that a cluster client puts to every master, and then adds up.
//!
//! The client may not have heard of the newer masters, and shards may move while it asks. So the
//! [senior](tidemark_proto::Masters) answers for the whole cluster, and the others as if they were empty.
//!
//! That role passes on only when the senior loses its last shard. A client may have asked the next
//! senior just before that. It then asks the former one, or, like GLIDE, whoever now has the former
//! one's slots. So for a while neither of those answers as if it were empty.
//!
//! Nor does any junior until one of the senior's shards has answered it. A client passes over a senior
//! that is down, and does not go back to a junior that then takes its place.

use std::time::Duration;

use tidemark_command::Command;
use tidemark_dpr::{ShardId, Time};
use tidemark_proto::{View, WorkerId};

use crate::conversation::Conversation;
use crate::refusal::Refusal;
use crate::turn::{Step, Turn};

/// How long a client may take to pass through the masters that have nothing to say.
pub const HANDOVER_SPAN: Duration = Duration::from_secs(5);
/// How long it may pause in its scan of the senior.
const SCAN_SPAN: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rank {
    /// So is any gateway that no worker hosts.
    Senior,
    /// It was the senior a moment ago.
    Former,
    /// It has the last slots of a former senior, so scans that were under way there begin again here.
    Successor,
    Junior,
}

impl Rank {
    /// Whether it gives the whole of a sum or a list, and not nothing. A former senior cannot know which
    /// of those its client needs. No client repeats a command after this error, and so hides it.
    pub fn counts(self) -> Result<bool, Refusal> {
        match self {
            Rank::Senior => Ok(true),
            Rank::Former => Err(Refusal::other(
                "another master has just begun to answer for the whole cluster; ask them all again",
            )),
            Rank::Successor | Rank::Junior => Ok(false),
        }
    }
}

/// What one worker has seen of the role.
#[derive(Clone, Default)]
pub struct Handovers {
    senior: Option<WorkerId>,
    /// Some that the senior owns, and among them the last that it will lose.
    its_shards: Vec<ShardId>,
    former_until: Time,
    successor_until: Time,
}

impl Handovers {
    pub fn review(&mut self, now: Time, view: &View, me: WorkerId) {
        let (senior, owner) = (view.senior_master(), |&shard: &ShardId| view.layout.owner(shard));
        if let Some(former) = self.senior.replace(senior).filter(|&former| former != senior) {
            let takers: Vec<_> = self.its_shards.drain(..).map(|shard| owner(&shard)).collect();
            if former == me {
                self.former_until = now + HANDOVER_SPAN;
            } else if takers.contains(&me) && !takers.contains(&senior) {
                self.successor_until = now + SCAN_SPAN;
            }
        }
        self.its_shards.retain(|shard| owner(shard) == senior);
        if self.its_shards.is_empty() {
            let all = ShardId::all(view.settings.shards);
            self.its_shards.extend(all.filter(|shard| owner(shard) == senior));
        }
    }

    fn rank(mut self, now: Time, view: &View, me: WorkerId) -> Rank {
        // The view may be a little ahead of the last review.
        self.review(now, view, me);
        match () {
            () if self.senior == Some(me) => Rank::Senior,
            () if now < self.former_until => Rank::Former,
            () if now < self.successor_until => Rank::Successor,
            () => Rank::Junior,
        }
    }
}

impl Conversation {
    /// What becomes of a command that a junior may not yet answer as if it were empty.
    #[inline]
    pub fn await_senior(
        &mut self,
        turn: &mut Turn,
        command: Command,
    ) -> Option<Result<Step, Refusal>> {
        match command.spec().name {
            "dbsize" | "keys" | "pubsub" => self.probe_senior(turn),
            "scan" if command.args().next() == Some(b"0") => self.probe_senior(turn),
            _ => None,
        }
    }

    #[cold]
    fn probe_senior(&mut self, turn: &mut Turn) -> Option<Result<Step, Refusal>> {
        if matches!(turn.rank(), Rank::Successor | Rank::Junior)
            && let Some(outcome) = self.check_list(turn)
        {
            self.plain.senior_probe = None;
            return Some(outcome);
        }
        let (view, senior) = (turn.view(), turn.view().senior_master());
        let is_seniors = |shard: &ShardId| view.layout.owner(*shard) == senior;
        match self.plain.senior_probe.take() {
            _ if matches!(turn.rank(), Rank::Senior | Rank::Former) => return None,
            Some((shard, true)) if is_seniors(&shard) => return None,
            Some((_, has_answered)) if !has_answered || turn.is_overdue => {
                return Some(Err(Refusal::NotRun));
            }
            _ if !self.plain.is_empty() => {}
            _ => {
                let shard = ShardId::all(view.settings.shards).find(is_seniors);
                self.plain.probe_senior(shard.unwrap_or(ShardId(0)), turn.deadline);
            }
        }
        Some(Ok(Step::Later))
    }
}

impl Turn<'_> {
    pub fn rank(&self) -> Rank {
        self.home.map_or(Rank::Senior, |it| {
            it.handovers.clone().rank(self.now.time, self.view(), it.worker)
        })
    }
}
