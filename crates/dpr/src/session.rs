//! A session is a small value: who it is, how far it has got, and where its uncommitted
//! operations ran. Nothing visits it on a commit or a rollback. It catches up when next used.
//!
//! A session has one request in flight. That request carries its world-line and one *edge*: the
//! shard and version of its previous operation, unless that is known to be committed. Reads, misses
//! and failed conditions are operations too.
//!
//! A session also knows the time of its oldest uncommitted reply. Its client holds it back at nine
//! tenths of `max_loss`. The last tenth allows for clocks that differ, when a token changes
//! gateways.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::probe::planted;
use crate::{Cut, Frontier, Part, Seq, ShardId, Time, Version, WorldLine};

/// Drawn at random, so that sessions are made without asking anyone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(#[serde(with = "postcard::fixint::le")] pub u128);

impl SessionId {
    /// For plain commands, which belong to no session, and are promised no bound on their loss.
    pub const NONE: SessionId = SessionId(0);

    /// Its low 80 bits, which are all that a tombstone keeps. A token has such an id, since each of its
    /// writes logs it twice. Among 200 million, the chance that any two are the same is 1 in 60 million.
    #[inline]
    #[must_use]
    pub fn shortened(self) -> SessionId {
        SessionId(self.0 & ((1 << 80) - 1))
    }
}

/// Where an operation ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Edge {
    pub shard: ShardId,
    pub version: Version,
}

/// What a session lost: operations `kept + 1 ..= issued`, and any whose fate was unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[error("ROLLBACK worldline={worldline} kept={kept} issued={issued}")]
pub struct Rollback {
    /// The world-line that the rollback began. Later rollbacks do not change it.
    pub worldline: WorldLine,
    pub kept: u64,
    pub issued: u64,
}

/// A session as a [`Frontier`] sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is in the frontier's world-line and has lost nothing.
    Current,
    /// Ask again with a newer frontier. This one is older than the session, or shows a loss that
    /// may not be told yet, because some worker could still answer the session.
    Undecided,
    Lost(Rollback),
    /// The cut that ended its world-line is no longer kept, and it was never judged by that.
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AckError {
    #[error("the rollback is not known here yet")]
    Undecided,
    #[error("the session has been idle for too long")]
    Expired,
    #[error("this session was not rolled back to world-line {0}")]
    WrongWorldLine(WorldLine),
}

/// The first operation of one uncommitted (shard, version). Three million sessions hold a few
/// each, so it is packed: the wrapping fields are only ever compared with values close by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Span {
    version_and_shard: u64,
    /// As one word, so that a span is passed in two registers.
    first_and_replied_ms_wrapping: u64,
}

impl Span {
    #[inline]
    fn new(edge: Edge, first: u64, replied_ms_wrapping: u32) -> Span {
        let version_and_shard = edge.version.0 << 16 | u64::from(edge.shard.0);
        let first_and_replied_ms_wrapping = first << 32 | u64::from(replied_ms_wrapping);
        Span { version_and_shard, first_and_replied_ms_wrapping }
    }

    #[inline]
    fn edge(self) -> Edge {
        let packed = self.version_and_shard;
        Edge { shard: ShardId(packed as u16), version: Version(packed >> 16) }
    }

    #[inline]
    fn age(self, now: Time) -> Duration {
        // Another thread may have stamped the reply a moment after `now` was read.
        let replied_ms = self.first_and_replied_ms_wrapping as u32;
        let age_ms = wrapping_ms(now).wrapping_sub(replied_ms).cast_signed();
        Duration::from_millis(age_ms.max(0) as u64)
    }
}

/// Stands for the part of a last request that is known to be lost. No held shard reaches it. A token keeps
/// it, and so can tell of the loss after any number of renewals, when the cut is long forgotten.
const LOST_PART: Part = Part(Part::WHOLE.0 - 1);

#[inline(always)]
fn has_span(spans: &[Span], at: Edge) -> bool {
    let newest = spans.iter().rev().map(|span| span.edge());
    newest.take_while(|edge| edge.version == at.version).any(|edge| edge == at)
}

#[inline]
fn wrapping_ms(time: Time) -> u32 {
    (time.0 / 1_000_000) as u32
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Session {
    id: SessionId,
    worldline: WorldLine,
    issued: u64,
    /// Oldest first. Their versions never go down, and each depends on those before it.
    spans: SmallVec<[Span; 5]>,
    /// The part that holds the last request. Unless it is `ANY`, that request has the last span to itself.
    last_part: Part,
}

impl Session {
    /// A session with no operations. It joins the current world-line when first used.
    pub fn new(id: SessionId) -> Session {
        Session {
            id,
            worldline: WorldLine(1),
            issued: 0,
            spans: SmallVec::new(),
            last_part: Part::ANY,
        }
    }

    pub fn id(&self) -> SessionId {
        self.id
    }

    pub fn worldline(&self) -> WorldLine {
        self.worldline
    }

    /// How many operations have been answered.
    pub fn issued(&self) -> u64 {
        self.issued
    }

    /// How many were known to be committed at the last [`catch_up`](Self::catch_up).
    pub fn committed(&self) -> u64 {
        self.spans.first().map_or(self.issued, |&oldest| self.first_of(oldest) - 1)
    }

    /// The one dependency that the next request carries; the rest follow by transitivity.
    /// Once it is committed, so is the whole session.
    #[inline]
    pub fn after(&self) -> Option<Edge> {
        self.spans.last().map(|newest| newest.edge())
    }

    /// Whether another operation may be sent without putting more than `max_loss` at risk.
    /// Shards' own bounds cannot promise that, since a session can move on to quiet shards.
    #[inline]
    pub fn may_send(&self, now: Time, max_loss: Duration) -> bool {
        self.spans.first().is_none_or(|oldest| oldest.age(now) < max_loss)
            || planted("never hold a session back")
    }

    /// Counts `operations` more as answered, by `at` in the session's world-line.
    #[inline(always)]
    pub fn record(&mut self, at: Edge, operations: u64, now: Time) {
        self.record_in(at, Part::ANY, operations, now);
    }

    /// The same, for a reply that names a part of its version.
    #[inline(always)]
    pub fn record_in(&mut self, at: Edge, part: Part, operations: u64, now: Time) {
        if part != Part::ANY || !has_span(&self.spans, at) {
            self.spans.push(Span::new(at, self.issued + 1, wrapping_ms(now)));
        }
        self.issued += operations;
        self.last_part = part;
    }

    /// Its last request, unless that is known to be mirrored or committed. Until it is, the session
    /// must send no other.
    #[inline]
    pub fn unmirrored(&self) -> Option<(ShardId, Seq)> {
        if self.last_part == Part::ANY {
            return None;
        }
        self.after().map(|Edge { shard, version }| (shard, Seq { version, part: self.last_part }))
    }

    /// Takes an owner's word of how far its shard is mirrored.
    pub fn note_mirrored(&mut self, worldline: WorldLine, shard: ShardId, through: Seq) {
        let is_current =
            worldline == self.worldline || planted("an acknowledgement outlives its world-line");
        if is_current && self.unmirrored().is_some_and(|(at, seq)| at == shard && seq <= through) {
            self.forget_last_part();
        }
    }

    /// The last request no longer needs a span to itself.
    #[inline]
    fn forget_last_part(&mut self) {
        self.last_part = Part::ANY;
        if self.spans.split_last().is_some_and(|(last, earlier)| has_span(earlier, last.edge())) {
            self.spans.pop();
        }
    }

    /// What a token must keep beside the [spans](Self::spans).
    #[inline]
    pub fn last_part(&self) -> Part {
        self.last_part
    }

    /// Completes a [`restore`](Self::restore).
    #[inline]
    pub fn restore_last_part(&mut self, part: Part) {
        self.last_part = part;
        if part == Part::ANY || self.spans.is_empty() {
            self.forget_last_part();
        }
    }

    /// Drops what has been committed, and follows rollbacks that cost the session nothing.
    ///
    /// A session is judged by the cut that ended *its* world-line. The current cut has since
    /// covered the same numbers with other operations.
    #[inline(always)]
    pub fn catch_up(&mut self, frontier: &Frontier) -> Standing {
        if self.worldline > frontier.worldline {
            return Standing::Undecided;
        }
        let cut = frontier.cut_of(self.worldline);
        if let Some(cut) = cut {
            self.drop_committed(cut);
        }
        if self.worldline == frontier.worldline || self.spans.is_empty() {
            self.worldline = frontier.worldline;
            return Standing::Current;
        }
        let worldline = self.worldline.next();
        match cut {
            None if self.last_part != LOST_PART => Standing::Expired,
            Some(_) if frontier.fenced < worldline && !planted("tell before the fence") => {
                Standing::Undecided
            }
            _ => {
                self.last_part = LOST_PART;
                Standing::Lost(Rollback { worldline, kept: self.committed(), issued: self.issued })
            }
        }
    }

    /// Accepts the loss in the rollback that began `worldline`. Numbering goes on from what was
    /// kept. Repeating it does nothing, and in particular never accepts a later loss.
    pub fn acknowledge(
        &mut self,
        worldline: WorldLine,
        frontier: &Frontier,
    ) -> Result<(), AckError> {
        match self.catch_up(frontier) {
            Standing::Expired => Err(AckError::Expired),
            _ if worldline <= self.worldline => Ok(()),
            Standing::Lost(loss) if loss.worldline == worldline => {
                (self.worldline, self.issued, self.last_part) = (worldline, loss.kept, Part::ANY);
                self.spans.clear();
                Ok(())
            }
            Standing::Undecided => Err(AckError::Undecided),
            Standing::Current | Standing::Lost(_) => Err(AckError::WrongWorldLine(worldline)),
        }
    }

    /// Moves the session out. What stays behind gives the same id, world-line and counts, and is
    /// good for nothing else.
    #[inline]
    pub fn take(&mut self) -> Session {
        let mut spans = SmallVec::new();
        if let Some(&oldest) = self.spans.first() {
            spans.push(oldest);
        }
        std::mem::replace(self, Session { spans, ..*self })
    }

    /// The uncommitted spans as `(first operation, where, age of its reply)`, for a token.
    #[inline]
    pub fn spans(&self, now: Time) -> impl ExactSizeIterator<Item = (u64, Edge, Duration)> + '_ {
        self.spans.iter().map(move |&span| (self.first_of(span), span.edge(), span.age(now)))
    }

    /// The inverse of [`spans`](Self::spans), possibly in another process.
    #[inline]
    pub fn restore(
        id: SessionId,
        worldline: WorldLine,
        issued: u64,
        spans: impl IntoIterator<Item = (u64, Edge, Duration)>,
        now: Time,
    ) -> Session {
        let span = |(first, edge, age): (u64, Edge, Duration)| {
            let age_ms = age.as_millis().min(i32::MAX as u128 / 2) as u32;
            Span::new(edge, first, wrapping_ms(now).wrapping_sub(age_ms))
        };
        let mut session = Session { worldline, issued, ..Session::new(id) };
        spans.into_iter().for_each(|it| session.spans.push(span(it)));
        session
    }

    #[inline(always)]
    fn drop_committed(&mut self, cut: &Cut) {
        let edges = self.spans.iter().map(|span| span.edge());
        let mut committed = edges.take_while(|edge| cut.covers(edge.shard, edge.version)).count();
        if cut.held().len() > 0 {
            committed = self.spans_within(cut);
        }
        if committed == self.spans.len() {
            self.last_part = Part::ANY;
        }
        if committed == self.spans.len() && self.spans.spilled() {
            self.spans = SmallVec::new();
        } else if committed == self.spans.len() {
            self.spans.clear();
        } else if committed > 0 {
            self.spans.drain(..committed);
        }
    }

    /// How many spans are committed, if some shards are held. An offer has all that its mirror
    /// acknowledged, so only the last request can be in a held version and yet outside the cut.
    #[cold]
    fn spans_within(&self, cut: &Cut) -> usize {
        let is_within = |&(count, span): &(usize, &Span)| {
            let Edge { shard, version } = span.edge();
            let part = match count == self.spans.len() {
                true if planted("the last request keeps no part") => Part::ANY,
                true => self.last_part,
                false if planted("a span needs its whole version") => Part::WHOLE,
                false => Part::ANY,
            };
            cut.reaches(shard, Seq { version, part })
        };
        (1..).zip(&self.spans).take_while(is_within).count()
    }

    #[inline]
    fn first_of(&self, span: Span) -> u64 {
        let first = (span.first_and_replied_ms_wrapping >> 32) as u32;
        self.issued - u64::from((self.issued as u32).wrapping_sub(first))
    }
}
