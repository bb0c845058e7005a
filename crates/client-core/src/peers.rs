//! The links that carry requests: one for each worker, opened when first needed.
//!
//! A client at a multiplexer may have two, one carried and one of its own. New requests take the
//! kind that its driver last chose, and replies come back on either. They are given up together.
//!
//! With two hops a worker is reached through an [entry](super::entries). If that cannot reach it,
//! or no entry works, the client goes directly for a while. Only direct links say that a path is broken.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use slab::Slab;
use tidemark_dpr::probe::reached;
use tidemark_dpr::{ClientId, ClusterId, Incarnation, Time};
use tidemark_proto::channels::Broken;
use tidemark_proto::{
    ClientToWorker, GroupSize, Link, Links, Member, Moment, Release, RestoreId, TrustedToWorker,
    Tunnels, entry,
};

use super::entries::Entries;
use super::pacing::Allowance;
use super::worker_clock::WorkerClock;

const FIRST_RECONNECT: Duration = Duration::from_millis(1);
const LONGEST_RECONNECT: Duration = Duration::from_millis(100);
/// Hints gather for this long, and then go with the next request to their worker.
const RELEASE_GATHER: Duration = Duration::from_millis(1);
/// They wait no longer than this for one.
const RELEASE_DELAY: Duration = Duration::from_millis(50);
/// A worker takes about 40 µs over so many, in which it answers nobody.
const MAX_RELEASES: usize = 256;
/// A request that is given up stays in its link's buffer, though its slot goes to the next. So a
/// link is left once this much has been given up on it with no answer in between.
const MAX_ABANDONED_BYTES: usize = 4 << 20;
/// A worker is unreachable once its links have broken for this long with no answer, and no longer gap.
const UNREACHABLE_AFTER: Duration = Duration::from_secs(3);
/// Entries are tried for this long. The client then goes directly for as long, and twice that next time.
const ENTRY_TRIAL: Duration = Duration::from_secs(2);
const MAX_DIRECT_DOUBLINGS: u32 = 5;
/// About what a request takes beyond its commands.
const REQUEST_HEAD_BYTES: usize = 64;

/// How long to wait before connecting again, after `failures` in a row.
pub fn reconnect_delay(failures: u32) -> Duration {
    (FIRST_RECONNECT * (1 << failures.min(8))).min(LONGEST_RECONNECT)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PeerId(usize);

struct Peer {
    address: SocketAddr,
    link: Option<Link>,
    /// The link of the kind that new requests are not using.
    unused: Option<Link>,
    failures: u32,
    incarnation: Incarnation,
    /// When the first and the last of a run of those failures came.
    failed: (Time, Time),
    abandoned_bytes: usize,
    has_answered: bool,
    releases: Vec<Release>,
    releases_go_at: Time,
    allowance: Option<Box<Allowance>>,
    two_hops: TwoHops,
    clock: WorkerClock,
}

#[derive(Default)]
struct TwoHops {
    /// The worker's last word.
    advised: Option<GroupSize>,
    /// Set while new links are to take them.
    size: Option<GroupSize>,
    /// That of the present link.
    entry: Option<Member>,
    /// Since when entries have failed, with no answer in between.
    failing_since: Option<Time>,
    /// The worker's advice is not taken before then.
    direct_until: Time,
    doublings: u32,
}

impl Peer {
    fn has(&self, link: Link) -> bool {
        self.link == Some(link) || self.unused == Some(link)
    }

    fn is_unreachable(&self) -> bool {
        self.failures > 0 && self.failed.1 - self.failed.0 >= UNREACHABLE_AFTER
    }

    fn hang_up(&mut self, links: &mut Links) {
        self.two_hops.entry = None;
        self.clock.note_lost_link();
        self.link.take().into_iter().chain(self.unused.take()).for_each(|link| links.close(link));
    }
}

pub struct Peers {
    client: ClientId,
    cluster: Option<ClusterId>,
    pub restore: Option<RestoreId>,
    pub tunnels: Tunnels,
    pub entries: Entries,
    peers: Slab<Peer>,
    by_member: BTreeMap<(SocketAddr, Incarnation), PeerId>,
    by_link: Vec<Option<PeerId>>,
    releases_due: Option<Time>,
}

impl Peers {
    pub fn new(client: ClientId) -> Peers {
        Peers {
            client,
            cluster: None,
            restore: None,
            tunnels: Tunnels::default(),
            entries: Entries::new(client),
            peers: Slab::new(),
            by_member: BTreeMap::new(),
            by_link: Vec::new(),
            releases_due: None,
        }
    }

    /// From now on, workers of any other cluster will refuse this client.
    pub fn join(&mut self, cluster: ClusterId) {
        self.cluster = Some(cluster);
    }

    pub fn hello(&self) -> ClientToWorker {
        ClientToWorker::Hello { client: self.client, cluster: self.cluster }
    }

    /// Returns the peer for a member. A new process at an old address is a new peer, because a
    /// machine that lost power never closed its connections.
    pub fn meet(&mut self, Member { address, incarnation }: Member) -> PeerId {
        *self.by_member.entry((address, incarnation)).or_insert_with(|| {
            PeerId(self.peers.insert(Peer {
                address,
                link: None,
                unused: None,
                failures: 0,
                incarnation,
                failed: Default::default(),
                abandoned_bytes: 0,
                has_answered: false,
                releases: Vec::new(),
                releases_go_at: Time(0),
                allowance: None,
                two_hops: TwoHops::default(),
                clock: WorkerClock::default(),
            }))
        })
    }

    pub fn knows(&self, Member { address, incarnation }: Member) -> bool {
        self.by_member.contains_key(&(address, incarnation))
    }

    /// Forgets every other peer, and closes its links. Returns those of them that no direct link reached.
    pub fn keep_only(&mut self, wanted: &BTreeSet<PeerId>, links: &mut Links) -> Vec<Member> {
        let mut unreachable = Vec::new();
        self.by_member.retain(|&(address, incarnation), id| {
            let is_wanted = wanted.contains(id);
            if !is_wanted {
                let mut peer = self.peers.remove(id.0);
                peer.hang_up(links);
                let member = Member { address, incarnation };
                let is_cut = peer.is_unreachable() || self.tunnels.in_use().any(|it| it == member);
                unreachable.extend(is_cut.then_some(member));
            }
            is_wanted
        });
        unreachable
    }

    #[inline]
    fn peer(&mut self, id: PeerId) -> &mut Peer {
        &mut self.peers[id.0]
    }

    #[inline]
    pub fn address(&self, id: PeerId) -> SocketAddr {
        self.peers[id.0].address
    }

    pub fn member(&self, id: PeerId) -> Member {
        let Peer { address, incarnation, .. } = self.peers[id.0];
        Member { address, incarnation }
    }

    /// The link that requests take, if there is one.
    #[inline]
    pub fn open_link(&self, id: PeerId) -> Option<Link> {
        self.peers.get(id.0)?.link
    }

    /// The place for it, unless the peer has been forgotten.
    #[inline(always)]
    pub fn allowance(&mut self, id: PeerId) -> Option<&mut Option<Box<Allowance>>> {
        Some(&mut self.peers.get_mut(id.0)?.allowance)
    }

    #[inline(always)]
    pub fn clock(&mut self, id: PeerId) -> &mut WorkerClock {
        &mut self.peer(id).clock
    }

    pub fn handle_clock(&mut self, now: Time, id: PeerId, reading: Moment, links: &mut Links) {
        let Peer { clock, link, .. } = self.peer(id);
        clock.note_answer(now, reading);
        // On a way that is always slow, only requests keep the questions going.
        if let Some(link) =
            link.filter(|&it| clock.is_trip_unconfirmed() && clock.poll_question(now, it))
        {
            links.send(link, &ClientToWorker::ReadClock);
        }
    }

    pub fn at(&self, link: Link) -> Option<PeerId> {
        let is_on = |id: &PeerId| self.peers.get(id.0).is_some_and(|peer| peer.has(link));
        // A broken link's index can go to a new link before the news of the break is handled.
        let usual = self.by_link.get(link.index()).copied().flatten().filter(is_on);
        usual.or_else(|| self.by_member.values().copied().find(is_on))
    }

    /// Chooses the kind of link that new requests take.
    #[inline]
    pub fn carry(&mut self, is_carried: bool, links: &mut Links) {
        if links.carry_requests(is_carried) != is_carried {
            for (_, peer) in &mut self.peers {
                std::mem::swap(&mut peer.link, &mut peer.unused);
            }
        }
    }

    /// The link to write a request to.
    #[inline(always)]
    pub fn link(&mut self, now: Time, id: PeerId, links: &mut Links) -> Link {
        let peer = self.peer(id);
        match peer.link {
            Some(link) if peer.releases.is_empty() || now < peer.releases_go_at => link,
            _ => self.connect_and_release(id, links),
        }
    }

    #[cold]
    fn connect_and_release(&mut self, id: PeerId, links: &mut Links) -> Link {
        let link = self.peer(id).link.unwrap_or_else(|| {
            let Peer { address, incarnation, .. } = *self.peer(id);
            let tunnel = self.tunnels.connect(incarnation, links);
            let link = tunnel.or_else(|| self.connect_by_entry(id, links));
            let link = link.unwrap_or_else(|| links.connect_for_requests(address));
            links.send(link, &self.hello());
            links.send(link, &ClientToWorker::RequestsFor(incarnation));
            if let Some(id) = self.restore {
                links.send(link, &TrustedToWorker::Restoring(id));
            }
            *entry(&mut self.by_link, link) = Some(id);
            *self.peer(id).link.insert(link)
        });
        let releases = std::mem::take(&mut self.peer(id).releases);
        if !releases.is_empty() {
            links.send(link, &TrustedToWorker::Release(releases));
        }
        link
    }

    fn connect_by_entry(&mut self, id: PeerId, links: &mut Links) -> Option<Link> {
        let size = self.peer(id).two_hops.size?;
        let (link, entry) = self.entries.connect(self.member(id), size, links);
        self.peer(id).two_hops.entry = Some(entry);
        Some(link)
    }

    /// Call it after [`keep_only`](Self::keep_only). Returns the entries that have gone.
    pub fn regroup(&mut self) -> Vec<Member> {
        self.entries.follow(self.by_member.values().map(|&id| self.member(id)).collect())
    }

    #[inline]
    pub fn has_entry(&self, id: PeerId) -> bool {
        self.peers[id.0].two_hops.entry.is_some()
    }

    /// The entries through which replies are owed.
    pub fn owing_entries(&self, links: &Links) -> Vec<Member> {
        let owes = |peer: &&Peer| {
            peer.link.iter().chain(&peer.unused).any(|&it| links.is_owed_replies(it))
        };
        let mut entries = Vec::new();
        for entry in
            self.peers.iter().map(|it| it.1).filter(owes).filter_map(|it| it.two_hops.entry)
        {
            entries.extend((!entries.contains(&entry)).then_some(entry));
        }
        entries
    }

    pub fn note_advice(&mut self, id: PeerId, size: Option<GroupSize>) {
        self.peer(id).two_hops.advised = size;
    }

    /// Follows the worker's advice or the client's `own` choice, whichever has the larger groups.
    /// Returns whether that has closed its links.
    pub fn choose_way(
        &mut self,
        now: Time,
        id: PeerId,
        own: Option<GroupSize>,
        links: &mut Links,
    ) -> bool {
        let member = self.member(id);
        let has_tunnel = self.tunnels.in_use().any(|it| it == member);
        let peer = self.peer(id);
        let size = peer.two_hops.advised.into_iter().chain(own).max_by_key(|it| it.workers());
        let is_new = size != peer.two_hops.size && now >= peer.two_hops.direct_until && !has_tunnel;
        if is_new {
            peer.two_hops.size = size;
            peer.hang_up(links);
        }
        is_new
    }

    /// Call it in place of [`note_failure`](Self::note_failure), if the peer has an entry.
    pub fn note_entry_failure(&mut self, now: Time, id: PeerId, broken: Broken) {
        let peer = &mut self.peers[id.0];
        let hops = &mut peer.two_hops;
        peer.failed = (now, now);
        if broken == Broken::Trunk {
            hops.entry.into_iter().for_each(|entry| self.entries.leave(entry));
        }
        if broken == Broken::Channel || now - *hops.failing_since.get_or_insert(now) >= ENTRY_TRIAL
        {
            reached("hops: a client goes directly for a while");
            (hops.advised, hops.size, hops.failing_since) = (None, None, None);
            hops.direct_until = now + ENTRY_TRIAL * (1 << hops.doublings);
            hops.doublings = (hops.doublings + 1).min(MAX_DIRECT_DOUBLINGS);
        }
    }

    pub fn answered(&mut self, id: PeerId) {
        let peer = self.peer(id);
        peer.two_hops.failing_since = None;
        (peer.failures, peer.abandoned_bytes, peer.has_answered) = (0, 0, true);
    }

    /// How many have answered since the last call.
    pub fn take_count_of_answered(&mut self) -> usize {
        self.peers.iter_mut().map(|(_, it)| usize::from(std::mem::take(&mut it.has_answered))).sum()
    }

    pub fn count_of_paced(&self) -> usize {
        self.peers
            .iter()
            .filter(|(_, it)| it.allowance.as_ref().is_some_and(|it| it.has_gap()))
            .count()
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.peers.len()
    }

    pub fn all(&self) -> Vec<PeerId> {
        self.by_member.values().copied().collect()
    }

    /// A request on `link` has been given up. Returns whether the link should be too.
    pub fn abandon_request(&mut self, link: Link, command_bytes: usize) -> bool {
        let Some(id) = self.at(link) else { return false };
        let peer = self.peer(id);
        peer.abandoned_bytes += REQUEST_HEAD_BYTES + command_bytes;
        peer.abandoned_bytes > MAX_ABANDONED_BYTES
    }

    /// Call it before each [`disconnect`](Self::disconnect). Returns the process if it is unreachable.
    pub fn note_failure(&mut self, now: Time, id: PeerId) -> Option<Incarnation> {
        let peer = self.peer(id);
        let (first, last) = peer.failed;
        let is_run = peer.failures > 0 && now - last < UNREACHABLE_AFTER;
        peer.failed = (if is_run { first } else { now }, now);
        (now - peer.failed.0 >= UNREACHABLE_AFTER).then_some(peer.incarnation)
    }

    /// Gives up the peer's links. Returns how long to wait before making another.
    pub fn disconnect(&mut self, id: PeerId, links: &mut Links) -> Duration {
        let peer = self.peer(id);
        peer.hang_up(links);
        peer.releases.clear();
        peer.allowance = None;
        peer.abandoned_bytes = 0;
        peer.failures = peer.failures.saturating_add(1);
        reconnect_delay(peer.failures - 1)
    }

    pub fn release(&mut self, now: Time, id: PeerId, release: Release, links: &mut Links) {
        self.releases_due.get_or_insert(now + RELEASE_DELAY);
        let peer = self.peer(id);
        if peer.releases.is_empty() {
            peer.releases_go_at = now + RELEASE_GATHER;
        }
        peer.releases.push(release);
        if peer.releases.len() >= MAX_RELEASES {
            self.connect_and_release(id, links);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.releases_due
    }

    pub fn tick(&mut self, now: Time, links: &mut Links) {
        if self.releases_due.take_if(|due| *due <= now).is_some() {
            let owed = self.peers.iter().filter(|(_, peer)| !peer.releases.is_empty());
            let due = |peer: &Peer| peer.releases_go_at + (RELEASE_DELAY - RELEASE_GATHER);
            for (id, due) in owed.map(|(id, it)| (PeerId(id), due(it))).collect::<Vec<_>>() {
                if due <= now {
                    self.connect_and_release(id, links);
                } else {
                    self.releases_due = Some(self.releases_due.map_or(due, |it| it.min(due)));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_break_is_noticed_even_after_its_links_index_has_been_reused() {
        let (mut peers, links) = (Peers::new(ClientId(1)), &mut Links::default());
        let [first, second] = [1, 2].map(|port| {
            let address = SocketAddr::from(([127, 0, 0, 1], port));
            peers.meet(Member { address, incarnation: Incarnation(1) })
        });
        let broken = peers.link(Time(0), first, links);
        links.forget(broken);
        assert_eq!(peers.link(Time(0), second, links).index(), broken.index());
        assert_eq!(peers.at(broken), Some(first));
    }
}
