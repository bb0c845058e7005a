//! `SESSION WAIT` and `WAITAOF`, which cover the writes that their connection has answered, with a
//! token or without.

use std::time::Duration;

use hashbrown::HashMap;
use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Cut, Frontier, RanAt, Seq, ShardId, Time, WorldLine};

use crate::keyword::integer;
use crate::limits::KEPT_DEPTH;
use crate::refusal::Refusal;
use crate::resp::Writer;
use crate::turn::Turn;

/// The answered writes that are not known to be committed.
#[derive(Default)]
pub struct Writes {
    worldline: WorldLine,
    /// One for each shard is enough, because they are judged as each world-line ends.
    newest: HashMap<ShardId, Seq>,
    /// The world-line that began with the first loss that no wait has reported.
    unreported: Option<WorldLine>,
    /// The same for the latest loss, until that is among the [losses](super::losses).
    unrecorded: Option<WorldLine>,
    pub others: Others,
    /// A wait that answered for those has failed.
    has_doubted_others: bool,
}

/// What is known of other connections' writes, for a wait that may have been [parted](super::parted).
#[derive(Default)]
pub enum Others {
    #[default]
    Ignored,
    /// With where each probe ran, until that is committed.
    Awaited(Vec<RanAt>),
    MayBeLost,
}

impl Others {
    pub fn note(&mut self, probe: RanAt) {
        if let Others::Awaited(probes) = self {
            probes.push(probe);
        }
    }

    fn last_uncommitted(&mut self, cut: &Cut) -> Option<RanAt> {
        let Others::Awaited(probes) = self else { return None };
        probes.retain(|at| !at.is_in(cut));
        probes.iter().copied().max_by_key(|at| at.seq())
    }
}

impl Writes {
    #[inline]
    pub fn follow(&mut self, frontier: &Frontier) {
        let ended = std::mem::replace(&mut self.worldline, frontier.worldline);
        if ended != frontier.worldline && matches!(self.others, Others::Awaited(_)) {
            self.others = Others::MayBeLost;
        }
        if ended == frontier.worldline || self.newest.is_empty() {
            return;
        }
        let cut = frontier.cut_of(ended).filter(|_| !planted("report a write that survived"));
        let has_survived = |(shard, seq)| cut.is_some_and(|cut| cut.reaches(shard, seq));
        if !self.newest.drain().all(has_survived) && !planted("forget a lost plain write") {
            self.note_loss(ended.next());
        }
    }

    #[inline]
    pub fn note(&mut self, at: RanAt, cut: &Cut) {
        let (shard, seq) = (at.shard, at.seq());
        if at.is_in(cut) {
            return;
        }
        if self.newest.len() == self.newest.capacity() && !self.newest.contains_key(&shard) {
            self.drop_committed(cut);
        }
        let newest = self.newest.entry(shard).or_insert(seq);
        if !planted("wait for a shard's first write only") {
            *newest = seq.max(*newest);
        }
    }

    /// The same for a write whose world-line may have ended since it ran.
    #[inline]
    pub fn note_in(&mut self, worldline: WorldLine, at: RanAt, frontier: &Frontier) {
        self.follow(frontier);
        if worldline == frontier.worldline {
            self.note(at, &frontier.cut);
        } else if !frontier.cut_of(worldline).is_some_and(|cut| at.is_in(cut)) {
            self.note_loss(worldline.next());
        }
    }

    fn note_loss(&mut self, began: WorldLine) {
        self.unreported.get_or_insert(began);
        self.unrecorded = Some(began);
    }

    pub fn has_unreported_loss(&self) -> bool {
        self.unreported.is_some()
    }

    pub fn take_unrecorded_loss(&mut self, frontier: &Frontier) -> Option<WorldLine> {
        self.follow(frontier);
        self.unrecorded.take()
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.newest.allocation_size()
    }

    /// Leaves as much room again, so that its cost is spread over the notes that fill it.
    fn drop_committed(&mut self, cut: &Cut) {
        self.newest.retain(|&shard, &mut seq| !cut.reaches(shard, seq));
        self.newest.shrink_to(KEPT_DEPTH.max(2 * self.newest.len()));
        self.newest.reserve(self.newest.len());
    }

    /// The one that is likely to be committed last.
    pub fn last_uncommitted(&mut self, cut: &Cut) -> Option<RanAt> {
        self.drop_committed(cut);
        let last = self.newest.iter().map(|(&shard, &seq)| (seq, shard)).max();
        last.map(|(seq, shard)| RanAt::new(shard, seq))
    }
}

pub struct Wait {
    pub(super) is_waitaof: bool,
    pub(super) is_cluster_client: bool,
    /// It may have been sent again, along with the wait that answers for other connections' writes.
    pub(super) may_be_repeat: bool,
    pub(super) limit: Limit,
}

/// A wait's time runs from when the commands before it have been answered.
pub(super) enum Limit {
    For(Duration),
    Until(Time),
}

impl Wait {
    pub fn of_session(limit: Duration) -> Wait {
        Wait {
            is_waitaof: false,
            is_cluster_client: false,
            may_be_repeat: false,
            limit: Limit::For(limit),
        }
    }

    /// As in Redis, a timeout of 0 is no limit, and asking for no disk at all waits for nothing.
    pub fn of_waitaof(local: &[u8], replicas: &[u8], timeout_ms: &[u8]) -> Result<Wait, Refusal> {
        let asked: (u64, u64) = (integer(local)?, integer(replicas)?);
        let limit = match (asked, integer(timeout_ms)?) {
            ((2.., _), _) => return Err(Refusal::other("numlocal must be 0 or 1")),
            ((0, 0), _) => Limit::For(Duration::ZERO),
            (_, 0) => Limit::Until(Time(u64::MAX)),
            (_, ms) => Limit::For(Duration::from_millis(ms)),
        };
        Ok(Wait { is_waitaof: true, is_cluster_client: false, may_be_repeat: false, limit })
    }

    /// Writes the reply, or says what it waits for and until when.
    pub fn answer(
        &mut self,
        turn: &Turn,
        writes: &mut Writes,
        reply: &mut Writer,
    ) -> Result<(), (RanAt, Time)> {
        if let Some(worldline) = writes.unreported.take() {
            reached("gateway: a wait reports a lost plain write");
            reply.error(Refusal::LostWrite(worldline));
            writes.has_doubted_others |=
                !matches!(std::mem::take(&mut writes.others), Others::Ignored);
            return Ok(());
        }
        if matches!(writes.others, Others::MayBeLost)
            || (self.may_be_repeat && writes.has_doubted_others)
        {
            reply.error(Refusal::WaitMayBeParted);
            (writes.others, writes.has_doubted_others) = (Others::Ignored, true);
            return Ok(());
        }
        let until = match self.limit {
            Limit::For(limit) => turn.now.time + limit,
            Limit::Until(until) => until,
        };
        self.limit = Limit::Until(until);
        let view = turn.view();
        let cut = &view.frontier.cut;
        let committed = match writes.last_uncommitted(cut).or(writes.others.last_uncommitted(cut)) {
            Some(edge) if turn.now.time < until => return Err((edge, until)),
            uncommitted => usize::from(uncommitted.is_none()),
        };
        if committed == 1 {
            writes.others = Others::Ignored;
        }
        if self.is_waitaof {
            reply.array(2).int(committed).int(committed * (view.settings.copies - 1));
        } else {
            reply.int(committed);
        }
        Ok(())
    }
}
