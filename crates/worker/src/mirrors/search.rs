//! An owner's link to its mirror, and the search for another.
//!
//! The owner chooses, since it is the one that sees a mirror fail. It greets the nodes that follow its
//! own in turn, those of other zones first, and stays with the first that answers. From one in its own
//! zone it goes on looking.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Link, Links, Member, Pieces, View, WorkerId, WorkerToWorker};

use crate::context::{CHORES_EVERY, Context};

/// A mirror is replaced once it has owed an answer for this long, and for a few of its round trips.
const ACK_TIMEOUT: Duration = Duration::from_millis(40);
const ROUND_TRIPS: u32 = 3;
/// The time to answer a greeting, and the pause before the next. Both double with each round of the
/// nodes in which none has.
const GREETING_TIMEOUT: Duration = Duration::from_millis(50);
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const MAX_DOUBLINGS: u32 = 6;
/// The pause instead, while it has a mirror in its own zone.
const LEISURELY_PAUSE: Duration = Duration::from_millis(500);
const MAX_UNSENT_BYTES: usize = 64 << 20;

pub(super) struct Peer {
    pub worker: WorkerId,
    pub member: Member,
    pub link: Link,
    /// When each frame that it has yet to answer was made.
    unanswered: VecDeque<Time>,
    waited: Duration,
    timeout: Duration,
}

impl Peer {
    /// Pieces count as requests, so those that wait for an answer leave together.
    #[inline]
    pub fn send(&mut self, now: Time, records: &[u8], links: &mut Links) {
        Pieces(records).encode(links.request(self.link));
        self.unanswered.push_back(now);
    }

    #[inline]
    pub fn owes_since(&self) -> Option<Time> {
        self.unanswered.front().copied()
    }

    #[inline]
    pub fn note_answer(&mut self, links: &mut Links) {
        links.note_replies(self.link, 1);
        self.unanswered.pop_front();
        self.waited = Duration::ZERO;
    }

    /// Whether to give it up, now that `gap` more has passed.
    pub fn has_failed(&mut self, cx: &mut Context, now: Time, gap: Duration) -> bool {
        if !self.unanswered.is_empty() {
            self.waited += gap;
            cx.tend_by(now + CHORES_EVERY);
        }
        self.waited > self.timeout
            || (!self.unanswered.is_empty() && cx.links.out(self.link).len() > MAX_UNSENT_BYTES)
            || cx.view.as_ref().and_then(|it| it.layout.member(self.worker)) != Some(self.member)
    }
}

#[derive(Default)]
pub(super) struct Search {
    /// It has been greeted, and has yet to answer.
    greeted: Option<Peer>,
    /// The nodes that have failed in this round.
    failed: Vec<NodeId>,
    rounds: u32,
    greet_at: Time,
    has_candidates: bool,
}

impl Search {
    /// Whether there are other nodes, and they have not all failed twice.
    pub fn may_soon_succeed(&self) -> bool {
        self.has_candidates && self.rounds < 2
    }

    /// `mirror` is the node of the one that it has.
    pub fn review(&mut self, cx: &mut Context, now: Time, gap: Duration, mirror: Option<NodeId>) {
        if let Some(peer) = &mut self.greeted {
            if peer.has_failed(cx, now, gap) {
                let link = peer.link;
                cx.close(now, link);
                self.handle_closed(cx, now, link);
            }
            return;
        }
        let (Some(view), me) = (&cx.view, cx.config.worker) else { return };
        let is_near = |node| view.zones.are_shared(me.node, node);
        let pause =
            if mirror.is_some() { LEISURELY_PAUSE } else { FIRST_PAUSE * (1 << self.rounds) };
        if mirror.is_some_and(|node| !is_near(node)) {
            return;
        } else if now < self.greet_at + pause {
            return cx.tend_by(self.greet_at + pause);
        }
        let mut candidates = candidates(view, me);
        self.has_candidates = !candidates.is_empty();
        candidates.retain(|(it, _)| mirror.is_none() || !is_near(it.node));
        if candidates.iter().all(|(it, _)| self.failed.contains(&it.node)) {
            self.rounds = MAX_DOUBLINGS.min(self.rounds + u32::from(!self.failed.is_empty()));
            self.failed.clear();
        }
        // A node that has failed may have taken its zone with it.
        let is_doubted = |node| self.failed.iter().any(|&it| view.zones.are_shared(it, node));
        let untried = candidates.into_iter().filter(|(it, _)| !self.failed.contains(&it.node));
        self.greet_at = now;
        let Some((worker, member)) =
            untried.min_by_key(|(it, _)| (is_doubted(it.node), is_near(it.node)))
        else {
            return;
        };
        let link = cx.links.connect(member.address);
        cx.links.make_urgent(link);
        cx.links.send(link, &WorkerToWorker::JobsFor(view.cluster, member.incarnation));
        let (waited, timeout) = (Duration::ZERO, GREETING_TIMEOUT * (1 << self.rounds));
        let peer = Peer { worker, member, link, unanswered: VecDeque::new(), waited, timeout };
        self.greeted.insert(peer).send(now, &[], &mut cx.links);
        cx.tend_by(now + CHORES_EVERY);
    }

    /// Gives the new mirror, if `link` is that of the greeting.
    pub fn handle_answer(&mut self, link: Link) -> Option<Peer> {
        let peer = self.greeted.take_if(|peer| peer.link == link)?;
        (self.failed, self.rounds) = Default::default();
        Some(Peer { timeout: ACK_TIMEOUT + peer.waited * ROUND_TRIPS, ..peer })
    }

    pub fn handle_closed(&mut self, cx: &mut Context, now: Time, link: Link) {
        if let Some(peer) = self.greeted.take_if(|peer| peer.link == link) {
            self.note_failed(peer.worker.node);
            cx.tend_by(now);
        }
    }

    pub fn note_failed(&mut self, node: NodeId) {
        self.failed.push(node);
    }
}

/// The worker like `me` on each other node, in order of choice.
fn candidates(View { layout, zones, .. }: &View, me: WorkerId) -> Vec<(WorkerId, Member)> {
    let others = layout.nodes.range(me.node..).skip(1).chain(layout.nodes.range(..me.node));
    let ring = others.filter_map(|(&node, it)| {
        let worker = WorkerId { node, index: me.index.checked_rem(it.workers.len() as u16)? };
        Some((worker, layout.member(worker)?))
    });
    let is_near = |(it, _): &(WorkerId, Member)| zones.are_shared(me.node, it.node);
    // Otherwise a zone's run of nodes would all choose the one that follows it.
    let neighbours = ring.clone().take_while(is_near).count();
    let (near, mut far): (Vec<_>, Vec<_>) = ring.partition(is_near);
    let skipped = neighbours.checked_rem(far.len()).unwrap_or(0);
    far.rotate_left(skipped);
    [far, near].concat()
}
