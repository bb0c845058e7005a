//! The links that carry steps: one to each worker that runs any, opened when first needed.
//!
//! A link has two batches unanswered at most, and the steps that come meanwhile make up the next. So
//! the busier the workers are, the less each step costs them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{ChainNumber, Incarnation, ShardId, Time, WorldLine};
use tidemark_proto::{HoldId, HoldRelease, Link, Member, Steps, Tunnels, View, WorkerToWorker};

use crate::context::{Context, Timer};

const MAX_BATCHES_IN_FLIGHT: usize = 2;
const MAX_BATCH_STEPS: usize = 512;
const MAX_BATCH_HOLDS: usize = 8192;
/// A batch ends with the step that takes it past this size.
const MAX_BATCH_BYTES: usize = 256 << 10;
/// A link that owes an answer for this long is replaced. After a partition, the kernel could take
/// many seconds to try it again.
const SILENCE: Duration = Duration::from_secs(1);
/// The timeout is extended by one [`SILENCE`] for each this many bytes in the batch, so that a slow
/// network still makes progress.
const BYTES_PER_SILENCE: usize = 1 << 20;

/// A chain's home, and its number there.
pub(super) type ChainId = (ShardId, ChainNumber);

/// A chain, and the shard that is asked for its check or its next step.
pub(super) type Asked = (ChainId, ShardId);

type PeerId = (SocketAddr, Incarnation);

#[derive(Default)]
struct Peer {
    link: Option<Link>,
    unsent: VecDeque<Asked>,
    releases: Vec<(HoldId, HoldRelease)>,
    old_holds: BTreeSet<HoldId>,
    floors_of: BTreeSet<ShardId>,
    /// The batches in flight, oldest first, each with its size in bytes.
    in_flight: VecDeque<(Vec<Asked>, usize)>,
    /// When the oldest of those was sent, or the one before it was answered.
    waits_since: Time,
}

impl Peer {
    fn gives_up_at(&self) -> Option<Time> {
        let (_, bytes) = self.in_flight.front()?;
        Some(self.waits_since + SILENCE * (1 + bytes / BYTES_PER_SILENCE) as u32)
    }

    fn has_unsent(&self) -> bool {
        !(self.unsent.is_empty()
            && self.releases.is_empty()
            && self.floors_of.is_empty()
            && self.old_holds.is_empty())
    }
}

#[derive(Default)]
pub(super) struct Peers {
    worldline: WorldLine,
    peers: BTreeMap<PeerId, Peer>,
    by_link: BTreeMap<Link, PeerId>,
    /// Those that may have something to send.
    dirty: Vec<PeerId>,
    pub tunnels: Tunnels,
}

impl Peers {
    /// Forgets every step, and the workers that are gone. What is in flight may still run, and its
    /// answer is dropped.
    pub fn follow(&mut self, cx: &mut Context) {
        let Some(view) = &cx.view else { return };
        let worldline = view.frontier.worldline;
        if std::mem::replace(&mut self.worldline, worldline) != worldline {
            self.peers.values_mut().for_each(|peer| peer.releases.clear());
        }
        if self.peers.is_empty() {
            return;
        }
        let members: BTreeSet<_> = view.layout.members().map(|(_, it)| id_of(it)).collect();
        self.peers.retain(|id, peer| {
            peer.unsent.clear();
            peer.in_flight.iter_mut().for_each(|(asked, _)| asked.clear());
            if let Some(link) = peer.link.filter(|_| !members.contains(id)) {
                cx.links.close(link);
                self.by_link.remove(&link);
            }
            members.contains(id)
        });
    }

    pub fn push(&mut self, to: Member, asked: Asked) {
        self.peer_to_send_to(to).unsent.push_back(asked);
    }

    pub fn ask_floor(&mut self, to: Member, home: ShardId) {
        self.peer_to_send_to(to).floors_of.insert(home);
    }

    pub fn ask_about_hold(&mut self, to: Member, id: HoldId) {
        self.peer_to_send_to(to).old_holds.insert(id);
    }

    /// It overtakes whatever is unsent, so none of the chain's checks may be.
    pub fn release(&mut self, at: Member, id: HoldId, release: HoldRelease) {
        self.peer_to_send_to(at).releases.push((id, release));
    }

    fn peer_to_send_to(&mut self, member: Member) -> &mut Peer {
        let peer = self.peers.entry(id_of(member)).or_default();
        if !peer.has_unsent() {
            self.dirty.push(id_of(member));
        }
        peer
    }

    #[inline]
    pub fn has_unsent(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// `write` appends a chain's request.
    pub fn send(
        &mut self,
        cx: &mut Context,
        now: Time,
        write: impl Fn(&Context, Asked, &mut Vec<u8>),
    ) {
        let Some(view) = &cx.view else { return };
        let (cluster, worldline) = (view.cluster, view.frontier.worldline);
        for id @ (address, process) in self.dirty.drain(..) {
            let Some(peer) = self.peers.get_mut(&id) else { continue };
            while peer.has_unsent() && peer.in_flight.len() < MAX_BATCHES_IN_FLIGHT {
                let link = *peer.link.get_or_insert_with(|| {
                    let tunnel = self.tunnels.connect(process, &mut cx.links);
                    let link = tunnel.unwrap_or_else(|| cx.links.connect(address));
                    cx.links.send(link, &WorkerToWorker::JobsFor(cluster, process));
                    self.by_link.insert(link, id);
                    link
                });
                let steps = peer.unsent.len().min(MAX_BATCH_STEPS);
                let (mut asked, mut requests) =
                    (Vec::with_capacity(steps), Vec::with_capacity(64 * steps));
                while asked.len() < steps && requests.len() < MAX_BATCH_BYTES {
                    let next = peer.unsent.pop_front().expect("they were counted");
                    write(cx, next, &mut requests);
                    asked.push(next);
                }
                if peer.in_flight.is_empty() {
                    peer.waits_since = now;
                }
                peer.in_flight.push_back((asked, requests.len()));
                let releases = std::mem::take(&mut peer.releases);
                let floors_of = std::mem::take(&mut peer.floors_of).into_iter().collect();
                let old_holds = std::iter::from_fn(|| peer.old_holds.pop_first());
                let (old_holds, requests) =
                    (old_holds.take(MAX_BATCH_HOLDS).collect(), requests.into());
                let steps = Steps { worldline, releases, requests, floors_of, old_holds };
                cx.links.send(link, &WorkerToWorker::Steps(steps));
            }
            peer.gives_up_at().into_iter().for_each(|at| cx.timers.set_by(Timer::Chains, at));
        }
    }

    /// What the link's next answer is for.
    pub fn take_answered(&mut self, link: Link, now: Time) -> Option<Vec<Asked>> {
        let id = *self.by_link.get(&link)?;
        let peer = self.peers.get_mut(&id).expect("a link has a peer");
        peer.waits_since = now;
        self.dirty.push(id);
        Some(peer.in_flight.pop_front()?.0)
    }

    /// Closes a link, if it is a peer's, and returns the chains that were waiting for that peer.
    pub fn hang_up(&mut self, cx: &mut Context, now: Time, link: Link) -> Vec<Asked> {
        let removed = self.by_link.remove(&link).and_then(|id| self.peers.remove_entry(&id));
        let Some(((address, incarnation), peer)) = removed else { return Vec::new() };
        self.tunnels.note_failure(now, Member { address, incarnation });
        self.tunnels.next_deadline().into_iter().for_each(|at| cx.timers.set_by(Timer::Chains, at));
        cx.links.close(link);
        let in_flight = peer.in_flight.into_iter().flat_map(|(asked, _)| asked);
        in_flight.chain(peer.unsent).collect()
    }

    /// Returns the tunnels that must be given up, and sets the timer for the next review.
    pub fn review_tunnels(&mut self, cx: &mut Context, now: Time) -> Vec<Link> {
        let is_due = self.tunnels.next_deadline().is_some_and(|at| at <= now);
        let review = |view: &View| {
            self.tunnels.review(now, &view.layout, Some(cx.config.worker.node), &mut cx.links)
        };
        let given_up = cx.view.as_ref().filter(|_| is_due).map(review).unwrap_or_default();
        self.tunnels.next_deadline().into_iter().for_each(|at| cx.timers.set_by(Timer::Chains, at));
        given_up
    }

    /// A link that has owed an answer for too long. If there is none, it sets the timer for the next.
    pub fn silent_link(&self, cx: &mut Context, now: Time) -> Option<Link> {
        let waiting = self.peers.values().filter_map(|peer| peer.gives_up_at().zip(peer.link));
        let (at, link) = waiting.min()?;
        if now < at {
            cx.timers.set_by(Timer::Chains, at);
            return None;
        }
        reached("chains: a silent link is replaced");
        Some(link)
    }
}

fn id_of(member: Member) -> PeerId {
    (member.address, member.incarnation)
}
