//! The links that carry steps: one to each worker that runs any, opened when first needed.
//!
//! A link has two batches unanswered at most, and the steps that come meanwhile make up the next. So
//! the busier the workers are, the less each step costs them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{ChainNumber, Incarnation, ShardId, Time};
use tidemark_proto::{Link, Member, Steps, WorkerToWorker};

use crate::context::{Context, Timer};

const MAX_BATCHES_IN_FLIGHT: usize = 2;
const MAX_BATCH_STEPS: usize = 512;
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

type PeerId = (SocketAddr, Incarnation);

struct Peer {
    member: Member,
    link: Option<Link>,
    unsent: VecDeque<ChainId>,
    floors_of: BTreeSet<ShardId>,
    /// Whether a batch is due even if it is empty, for the word of free memory in its answer.
    asks_room: bool,
    /// The batches in flight, oldest first, each with its size in bytes.
    in_flight: VecDeque<(Vec<(ChainId, ShardId)>, usize)>,
    /// When the oldest of those was sent, or the one before it was answered.
    waits_since: Time,
}

impl Peer {
    fn gives_up_at(&self) -> Option<Time> {
        let (_, bytes) = self.in_flight.front()?;
        Some(self.waits_since + SILENCE * (1 + bytes / BYTES_PER_SILENCE) as u32)
    }

    fn has_unsent(&self) -> bool {
        self.asks_room || !(self.unsent.is_empty() && self.floors_of.is_empty())
    }
}

#[derive(Default)]
pub(super) struct Peers {
    peers: BTreeMap<PeerId, Peer>,
    by_link: BTreeMap<Link, PeerId>,
    /// Those that may have something to send.
    dirty: Vec<PeerId>,
}

impl Peers {
    /// Forgets every step, and the workers that are gone. What is in flight may still run, and its
    /// answer is dropped.
    pub fn follow(&mut self, cx: &mut Context) {
        let Some(view) = cx.view.as_ref().filter(|_| !self.peers.is_empty()) else { return };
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

    pub fn push(&mut self, to: Member, chain: ChainId) {
        self.peer_to_send_to(to).unsent.push_back(chain);
    }

    pub fn ask_floor(&mut self, to: Member, home: ShardId) {
        self.peer_to_send_to(to).floors_of.insert(home);
    }

    pub fn ask_room(&mut self, of: Member) {
        let peer = self.peer_to_send_to(of);
        peer.asks_room = peer.in_flight.is_empty();
    }

    fn peer_to_send_to(&mut self, member: Member) -> &mut Peer {
        let peer = self.peers.entry(id_of(member)).or_insert_with(|| {
            let (link, unsent, floors_of, asks_room, in_flight, waits_since) = Default::default();
            Peer { member, link, unsent, floors_of, asks_room, in_flight, waits_since }
        });
        if !peer.has_unsent() {
            self.dirty.push(id_of(member));
        }
        peer
    }

    #[inline]
    pub fn has_unsent(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// `write` appends a chain's next step, and gives its shard.
    pub fn send(
        &mut self,
        cx: &mut Context,
        now: Time,
        write: impl Fn(&Context, ChainId, &mut Vec<u8>) -> ShardId,
    ) {
        let Some(view) = &cx.view else { return };
        let (cluster, worldline) = (view.cluster, view.frontier.worldline);
        for id @ (address, process) in self.dirty.drain(..) {
            let Some(peer) = self.peers.get_mut(&id) else { continue };
            while peer.has_unsent() && peer.in_flight.len() < MAX_BATCHES_IN_FLIGHT {
                let link = *peer.link.get_or_insert_with(|| {
                    let link = cx.links.connect(address);
                    cx.links.send(link, &WorkerToWorker::JobsFor(cluster, process));
                    self.by_link.insert(link, id);
                    link
                });
                let steps = peer.unsent.len().min(MAX_BATCH_STEPS);
                let (mut asked, mut requests) =
                    (Vec::with_capacity(steps), Vec::with_capacity(64 * steps));
                while asked.len() < steps && requests.len() < MAX_BATCH_BYTES {
                    let chain = peer.unsent.pop_front().expect("they were counted");
                    asked.push((chain, write(cx, chain, &mut requests)));
                }
                if peer.in_flight.is_empty() {
                    peer.waits_since = now;
                }
                peer.in_flight.push_back((asked, requests.len()));
                peer.asks_room = false;
                let floors_of = std::mem::take(&mut peer.floors_of).into_iter().collect();
                let steps = Steps { worldline, requests: requests.into(), floors_of };
                cx.links.send(link, &WorkerToWorker::Steps(steps));
            }
            peer.gives_up_at().into_iter().for_each(|at| cx.timers.set_by(Timer::Chains, at));
        }
    }

    /// Whose the link's next answer is, and the steps that it is for, each with its shard.
    pub fn take_answered(
        &mut self,
        link: Link,
        now: Time,
    ) -> Option<(Member, Vec<(ChainId, ShardId)>)> {
        let id = *self.by_link.get(&link)?;
        let peer = self.peers.get_mut(&id).expect("a link has a peer");
        peer.waits_since = now;
        self.dirty.push(id);
        Some((peer.member, peer.in_flight.pop_front()?.0))
    }

    /// Closes a link, if it is a peer's, and returns the chains that were waiting for that peer.
    pub fn hang_up(&mut self, cx: &mut Context, link: Link) -> Vec<ChainId> {
        let Some(peer) = self.by_link.remove(&link).and_then(|id| self.peers.remove(&id)) else {
            return Vec::new();
        };
        cx.links.close(link);
        let in_flight = peer.in_flight.into_iter().flat_map(|(asked, _)| asked);
        in_flight.map(|(chain, _)| chain).chain(peer.unsent).collect()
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
