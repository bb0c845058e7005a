//! A client's end of [forwarding](tidemark_proto::forwarding): which forwarder carries each link.
//!
//! Nodes with neighbouring ids form a group, and a client uses one forwarder of each, chosen by its
//! own *place* among the clients. A forwarder must not pass its own trouble on to its group, so one
//! that fails, or is much slower than the rest to answer a ping, is left for the next. A worker
//! that its forwarder cannot reach is reached directly, and so is a group whose forwarders keep
//! failing. Each such detour ends after a while.
//!
//! [`Forwarding`] is a state machine that sits between a [`Core`] and its driver. To the core,
//! every change of path is a link that broke.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_dpr::{NodeId, Now, ShardId, Time};
use tidemark_proto::forwarding::{CONTROL, Control, MAX_CHANNELS, PORTS_BELOW_WORKER};
use tidemark_proto::trunk::{Carried, Channel, entry, split};
use tidemark_proto::{Event, Layout, Link, Links, Member, WorkerId};

use crate::Core;

const REVIEW_EVERY: Duration = Duration::from_millis(20);
/// A forwarder is left once a ping has taken this long, and so many times as long as is usual.
const MIN_PING_TIMEOUT: Duration = Duration::from_millis(80);
const TIMES_THE_USUAL: u32 = 5;
/// The first ping also waits for the connection.
const FIRST_PING_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many forwarders in a row have not answered at all, a group is reached directly.
const MAX_FAILURES: usize = 3;
const DETOUR_LASTS: Duration = Duration::from_secs(30);
const MAX_IDLE_BYTES: usize = 64 << 10;

type GroupId = usize;

pub struct Forwarding {
    place: usize,
    /// Fixed by the first view.
    nodes_per_group: Option<usize>,
    groups: BTreeMap<GroupId, Group>,
    /// By the index of the trunk's link.
    trunks: Vec<Option<Trunk>>,
    /// By the index of the core's link.
    routes: Vec<Option<ForwardedLink>>,
    /// Workers that their forwarder could not reach, and until when they are reached directly.
    unreachable: BTreeMap<SocketAddr, (Member, Time)>,
    /// The core's links that bypass the forwarders, and when each is to be closed.
    direct: Vec<(Link, Time)>,
    usual_ping: Duration,
    review_at: Time,
}

#[derive(Default)]
struct Group {
    trunk: Option<Link>,
    /// How many forwarders it has left, and when it goes back to its first choice.
    detour: Option<(usize, Time)>,
    failures: usize,
}

struct Trunk {
    link: Link,
    group: GroupId,
    reading: Channel,
    /// By channel. `None` once it is closed.
    channels: Vec<Option<(Link, Member)>>,
    has_answered: bool,
    /// Whether it has carried anything since the last ping. An idle trunk is not pinged.
    is_in_use: bool,
    pinged_at: Option<Time>,
}

#[derive(Clone, Copy)]
struct ForwardedLink {
    trunk: Link,
    channel: Channel,
}

impl Forwarding {
    /// Clients with consecutive places spread evenly over the forwarders.
    pub fn new<T>(place: usize, core: &mut Core<T>) -> Forwarding {
        core.carry_requests(true);
        Forwarding {
            place,
            nodes_per_group: None,
            groups: BTreeMap::new(),
            trunks: Vec::new(),
            routes: Vec::new(),
            unreachable: BTreeMap::new(),
            direct: Vec::new(),
            usual_ping: Duration::ZERO,
            review_at: Time(0),
        }
    }

    /// Moves what the core has written onto the trunks. Call it before each flush.
    pub fn send<T>(&mut self, now: Now, core: &mut Core<T>) {
        if now.time >= self.review_at {
            self.review(now, core);
        }
        while let Some((link, to)) = core.links().poll_carried_connect() {
            *entry(&mut self.routes, link) = self.open(now.time, link, to, core);
        }
        let links = core.links();
        while let Some(link) = links.poll_carried_close() {
            if let Some(ForwardedLink { trunk, channel }) = entry(&mut self.routes, link).take()
                && let Some(trunk) = trunk_at(&mut self.trunks, trunk)
            {
                trunk.channels[usize::from(channel.0)] = None;
                Control::Close(channel.0).encode(links.out(trunk.link));
            }
            links.recycle(link);
        }
        while let Some((link, out, _)) = links.poll_carried() {
            let mut frames = std::mem::take(out);
            let ForwardedLink { trunk, channel } =
                self.routes[link.index()].expect("it was opened");
            channel.carry(&frames, links.out(trunk));
            trunk_at(&mut self.trunks, trunk).expect("links end with their trunk").is_in_use = true;
            frames.clear();
            frames.shrink_to(MAX_IDLE_BYTES);
            links.give_back(link, frames);
        }
    }

    /// When [`send`](Self::send) next has work of its own.
    pub fn next_deadline(&self) -> Option<Time> {
        let is_watched = |trunk: &Trunk| trunk.is_in_use || trunk.pinged_at.is_some();
        self.trunks.iter().flatten().any(is_watched).then_some(self.review_at)
    }

    /// Gives the core an event, or what a trunk's event means for the core's links.
    pub fn handle_event<T>(&mut self, now: Now, event: Event, core: &mut Core<T>) {
        match event {
            Event::Received(link, bytes) if trunk_at(&mut self.trunks, link).is_some() => {
                self.receive(now, link, &bytes, core);
            }
            Event::Closed(link) if trunk_at(&mut self.trunks, link).is_some() => {
                self.leave_forwarder(now, link, core);
            }
            event => core.handle_event(now, event),
        }
    }

    fn receive<T>(&mut self, now: Now, link: Link, bytes: &[u8], core: &mut Core<T>) {
        let trunk = trunk_at(&mut self.trunks, link).expect("the caller checked");
        for Carried { channel, frames, .. } in split(bytes, &mut trunk.reading) {
            if channel != CONTROL {
                if let Some(&Some((carried, _))) = trunk.channels.get(usize::from(channel.0))
                    && core.links().is_open(carried)
                {
                    core.handle_received(now, carried, frames);
                }
                continue;
            }
            for control in Control::decode(frames).flatten() {
                if let Control::Close(channel) = control
                    && let Some((carried, member)) =
                        trunk.channels.get_mut(usize::from(channel)).and_then(Option::take)
                {
                    self.unreachable.insert(member.address, (member, now.time + DETOUR_LASTS));
                    break_link(now, carried, core);
                } else if control == Control::Ping
                    && let Some(sent) = trunk.pinged_at.take()
                {
                    self.usual_ping = (self.usual_ping * 31 + (now.time - sent)) / 32;
                    trunk.has_answered = true;
                    self.groups.entry(trunk.group).or_default().failures = 0;
                }
            }
        }
    }

    /// Gives the link a channel, or else a connection of its own.
    fn open<T>(
        &mut self,
        now: Time,
        link: Link,
        to: SocketAddr,
        core: &mut Core<T>,
    ) -> Option<ForwardedLink> {
        if !core.links().is_open(link) {
            return None;
        }
        let layout = &core.view().expect("requests are routed by a view").layout;
        let Some((group, member, forwarder)) = self.choose(now, to, layout) else {
            core.links().connect_directly(link, to);
            self.direct.push((link, now + DETOUR_LASTS));
            return None;
        };
        let links = core.links();
        let trunk = self.trunk_to(now, group, forwarder, links);
        let channel = Channel(trunk.channels.len() as u16);
        trunk.channels.push(Some((link, member)));
        Control::Open(to).encode(links.out(trunk.link));
        Some(ForwardedLink { trunk: trunk.link, channel })
    }

    /// The worker's group, and the forwarder to use if that has no trunk. `None` means no
    /// forwarder.
    fn choose(
        &mut self,
        now: Time,
        to: SocketAddr,
        layout: &Layout,
    ) -> Option<(GroupId, Member, Option<SocketAddr>)> {
        let (worker, member) = layout.members().find(|(_, member)| member.address == to)?;
        if self.unreachable.get(&to).is_some_and(|&(it, until)| it == member && now < until) {
            return None;
        }
        let size = *self.nodes_per_group.get_or_insert(nodes_per_group(layout.nodes.len()));
        let group_of = |node: NodeId| usize::from(node.0) / size;
        let id = group_of(worker.node);
        let group = self.groups.entry(id).or_default();
        let has_room = |link| {
            trunk_at(&mut self.trunks, link).is_some_and(|it| it.channels.len() < MAX_CHANNELS)
        };
        if group.trunk.is_some_and(has_room) {
            return Some((id, member, None));
        }
        // A node that is dead, slow or draining has lost its shards, and is no forwarder either.
        let serving = ShardId::all(layout.shards.len())
            .map(|shard| (shard, layout.shards[shard.index()].owner))
            .filter(|&(shard, node)| group_of(node) == id && layout.route(shard).is_some());
        let nodes: BTreeSet<NodeId> = serving.map(|(_, node)| node).collect();
        let nth = self.place.wrapping_add(group.detour.map_or(0, |(left, _)| left));
        let &node = nodes.iter().nth(nth.checked_rem(nodes.len())?)?;
        let mut address = layout.member(WorkerId { node, index: 0 })?.address;
        address.set_port(address.port().wrapping_sub(PORTS_BELOW_WORKER));
        (group.failures < MAX_FAILURES).then_some((id, member, Some(address)))
    }

    fn trunk_to(
        &mut self,
        now: Time,
        group: GroupId,
        new: Option<SocketAddr>,
        links: &mut Links,
    ) -> &mut Trunk {
        let current = &mut self.groups.entry(group).or_default().trunk;
        let Some(address) = new else {
            return current.and_then(|link| trunk_at(&mut self.trunks, link)).expect("it has room");
        };
        let link = *current.insert(links.connect(address));
        Control::Ping.encode(links.out(link));
        entry(&mut self.trunks, link).insert(Trunk {
            link,
            group,
            reading: CONTROL,
            channels: vec![None],
            has_answered: false,
            is_in_use: false,
            pinged_at: Some(now),
        })
    }

    /// Pings the forwarders, leaves those that are slow, and ends the detours that are over.
    fn review<T>(&mut self, now: Now, core: &mut Core<T>) {
        self.review_at = now.time + REVIEW_EVERY;
        let timeout = MIN_PING_TIMEOUT.max(self.usual_ping * TIMES_THE_USUAL);
        let mut slow = Vec::new();
        for trunk in self.trunks.iter_mut().flatten() {
            let timeout =
                if trunk.has_answered { timeout } else { timeout.max(FIRST_PING_TIMEOUT) };
            match trunk.pinged_at {
                Some(sent) => slow.extend((now.time - sent > timeout).then_some(trunk.link)),
                None if std::mem::take(&mut trunk.is_in_use) => {
                    trunk.pinged_at = Some(now.time);
                    Control::Ping.encode(core.links().out(trunk.link));
                }
                None => {}
            }
        }
        slow.into_iter().for_each(|link| self.leave_forwarder(now, link, core));

        let mut over = Vec::new();
        for group in self.groups.values_mut() {
            if group.detour.is_some_and(|(_, until)| until <= now.time) {
                over.extend(std::mem::take(group).trunk);
            }
        }
        over.into_iter().for_each(|link| drop(self.end_trunk(now, link, core)));
        self.unreachable.retain(|_, (_, until)| now.time < *until);
        for (link, _) in self.direct.extract_if(.., |(_, until)| *until <= now.time) {
            break_link(now, link, core);
        }
    }

    fn leave_forwarder<T>(&mut self, now: Now, link: Link, core: &mut Core<T>) {
        let Some(trunk) = self.end_trunk(now, link, core) else { return };
        tracing::debug!("leaving the forwarder of group {}", trunk.group);
        let group = self.groups.entry(trunk.group).or_default();
        let left = group.detour.map_or(0, |(left, _)| left) + 1;
        group.detour = Some((left, now.time + DETOUR_LASTS));
        group.failures += usize::from(!trunk.has_answered);
    }

    fn end_trunk<T>(&mut self, now: Now, link: Link, core: &mut Core<T>) -> Option<Trunk> {
        let trunk = entry(&mut self.trunks, link).take_if(|trunk| trunk.link == link)?;
        core.links().close(link);
        trunk.channels.iter().flatten().for_each(|&(carried, _)| break_link(now, carried, core));
        Some(trunk)
    }
}

/// About half the square root. A larger group would save the client links, and cost each worker
/// some.
fn nodes_per_group(nodes: usize) -> usize {
    (nodes.isqrt() / 2).max(2).next_power_of_two()
}

fn trunk_at(trunks: &mut [Option<Trunk>], link: Link) -> Option<&mut Trunk> {
    trunks.get_mut(link.index())?.as_mut().filter(|trunk| trunk.link == link)
}

/// Tells the core that a link broke, unless the core has closed it. The core then closes it.
fn break_link<T>(now: Now, link: Link, core: &mut Core<T>) {
    if core.links().is_open(link) {
        core.handle_event(now, Event::Closed(link));
        core.links().close(link);
    }
}
