//! A session does not pass on what only one machine knows. Its next request waits until its last is
//! [mirrored](tidemark_dpr::Mirror) or committed.
//!
//! Every reply says how far its shard is mirrored, so a session that has paused seldom waits. For one
//! that must, the client asks the owner. That question may be lost, since a commit ends the wait too.

use std::collections::VecDeque;

use tidemark_dpr::probe::{planted, reached};
use tidemark_dpr::{Cut, Part, RanAt, Seq, Session, SessionId, ShardId, Time, Version, WorldLine};
use tidemark_proto::{ClientToWorker, Parts};

use super::Core;
use super::table::{Goal, Key, Pending, Until};

/// What is known of one shard's mirror, in the view's world-line.
#[derive(Default)]
pub(super) struct Mirrored {
    through: Seq,
    /// The owner has been asked for this much, on the link that is open now.
    asked: Seq,
    /// No parked session waits for more than this.
    awaited: Seq,
    /// How many operations have been answered in each later part of the newest version or two.
    answered: VecDeque<(Seq, u64)>,
}

impl Mirrored {
    /// The link is gone, or leads to another owner.
    pub fn forget_question(&mut self) {
        self.asked = Seq::default();
    }

    /// How many operations were answered in the rest of the version in which `cut` holds this shard.
    pub fn answered_past(&self, shard: ShardId, cut: &Cut) -> u64 {
        let end = cut.end_of(shard);
        let rest = self.answered.iter().filter(|(seq, _)| seq.version == end.version && *seq > end);
        rest.map(|&(_, count)| count).sum()
    }

    /// Keeps `answered` short while the mirror says nothing.
    pub fn note_committed(&mut self, through: Version) {
        self.answered.retain(|(seq, _)| seq.version > through);
    }
}

impl<T> Core<T> {
    /// Parks a request if its session must wait, and says whether it has. The session's last request
    /// is not committed.
    #[inline]
    pub(super) fn awaits_mirror(&mut self, now: Time, key: Key) -> bool {
        let Pending { session, goal: Goal::Run(run), .. } = &mut self.table[key] else {
            return false;
        };
        let Some((shard, seq)) = session.unmirrored() else { return false };
        // A gateway's lane stays on its shard, and keeps a sequence number for each batch.
        let is_lane = session.id() == SessionId::NONE && run.shard == shard;
        let Some(known) = self.mirrored.get_mut(shard.index()).filter(|_| !is_lane) else {
            return false;
        };
        let worldline = session.worldline();
        if seq <= known.through || planted("a session does not wait") {
            session.note_mirrored(worldline, shard, seq);
            return false;
        }
        reached("mirrors: a session waits");
        known.awaited = known.awaited.max(seq);
        if let Some(route) = self.lanes[shard.index()].route.filter(|_| seq > known.asked) {
            known.asked = seq;
            let link = self.peers.link(now, route.peer, &mut self.links);
            self.links.send(link, &ClientToWorker::AwaitMirror(worldline, shard, seq));
        }
        self.park(key, Until::Mirrored(shard, seq.version, seq.part));
        true
    }

    /// Whether a session need not wait, by what is known already.
    pub(super) fn is_known_mirrored(&self, session: &mut Session) -> bool {
        if let Some((shard, _)) = session.unmirrored()
            && let Some(known) = self.mirrored.get(shard.index())
        {
            session.note_mirrored(session.worldline(), shard, known.through);
        }
        session.unmirrored().is_none()
    }

    /// Takes a reply's parts off its body. Returns the replies, and the part that holds them.
    #[inline]
    pub(super) fn take_parts<'a>(
        &mut self,
        now: Time,
        (worldline, shard, version): (WorldLine, ShardId, Version),
        body: &'a [u8],
    ) -> Option<(&'a [u8], Part)> {
        let (replies, Parts { ran, mirrored }) = Parts::split(body)?;
        if mirrored != Part::ANY {
            self.handle_mirrored(now, worldline, shard, Seq { version, part: mirrored });
        }
        Some((replies, ran))
    }

    /// For the count of lost operations, which is otherwise kept by whole versions.
    #[inline]
    pub(super) fn count_in_part(&mut self, at: RanAt, operations: u32) {
        let answered = &mut self.mirrored[at.shard.index()].answered;
        match answered.back_mut() {
            Some((seq, count)) if *seq == at.seq() => *count += u64::from(operations),
            _ => answered.push_back((at.seq(), operations.into())),
        }
    }

    #[inline]
    pub(super) fn handle_mirrored(
        &mut self,
        now: Time,
        worldline: WorldLine,
        shard: ShardId,
        through: Seq,
    ) {
        let Some(known) = self.mirrored.get_mut(shard.index()).filter(|it| through > it.through)
        else {
            return;
        };
        if self.subscription.view.as_ref().is_none_or(|it| it.frontier.worldline != worldline) {
            return;
        }
        let has_waiters = known.awaited > std::mem::replace(&mut known.through, through);
        while known.answered.front().is_some_and(|&(seq, _)| seq <= through) {
            known.answered.pop_front();
        }
        if has_waiters {
            self.wake_mirrored(now, shard, through);
        }
    }

    fn wake_mirrored(&mut self, now: Time, shard: ShardId, through: Seq) {
        let first = Until::Mirrored(shard, Version(0), Part::ANY);
        let last = Until::Mirrored(shard, through.version, through.part);
        while let Some(until) = { self.parked.groups_from(first).next() }.filter(|it| *it <= last) {
            while let Some(key) = self.parked.pop(until) {
                self.advance(now, key);
            }
        }
    }
}
