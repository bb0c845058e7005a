//! A forwarder carries clients' requests to the workers of its group, and their replies back, so
//! that a large cluster's packets are full. [`tidemark_proto::forwarding`] has the idea and the
//! protocol.
//!
//! It reads no request, and connects as a client does. So its callers gain no rights by using it.
//!
//! [`Forwarder`] is a state machine, and [`spawn`] gives it a thread.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use std::{io, thread};

use tidemark_dpr::Time;
use tidemark_proto::forwarding::{self, CONTROL, Control};
use tidemark_proto::trunk::{self, Carried, Channel, entry, split};
use tidemark_proto::{
    ClientToWorker, Event, Link, Links, MAX_REQUEST_BYTES, Message, Trust, count_requests,
};
use tidemark_runtime::{Clock, Hub, Security, WriteLimit};

/// A trunk is closed once this much waits for its worker to answer earlier batches.
const MAX_UNSENT_BYTES: usize = 2 * MAX_REQUEST_BYTES;
/// Large requests and replies leave large buffers behind.
const SHRINK_EVERY: Duration = Duration::from_secs(1);
const KEPT_BYTES_PER_LINK: usize = 256 << 10;

pub struct Forwarder {
    links: Links,
    /// The only addresses that it connects to.
    workers: BTreeSet<SocketAddr>,
    /// By link index.
    clients: Vec<Option<Client>>,
    /// By link index.
    trunks: Vec<Option<Trunk>>,
    /// The trunk that takes new channels to each worker.
    by_address: BTreeMap<SocketAddr, Link>,
}

struct Client {
    link: Link,
    reading: Channel,
    /// By the client's channel. `None` once it is closed.
    routes: Vec<Option<ForwardedChannel>>,
}

#[derive(Clone, Copy)]
struct ForwardedChannel {
    trunk: Link,
    channel: Channel,
}

/// A connection to a worker.
struct Trunk {
    link: Link,
    address: SocketAddr,
    reading: Channel,
    /// By the worker's channel: the client, and its own channel. `None` once it is closed.
    callers: Vec<Option<(Link, Channel)>>,
}

impl Forwarder {
    pub fn new(workers: impl IntoIterator<Item = SocketAddr>) -> Forwarder {
        Forwarder {
            links: Links::default(),
            workers: workers.into_iter().collect(),
            clients: Vec::new(),
            trunks: Vec::new(),
            by_address: BTreeMap::new(),
        }
    }

    pub fn handle_event(&mut self, event: Event) {
        match event {
            Event::Accepted(link, _) => {
                let client = Client { link, reading: CONTROL, routes: vec![None] };
                *entry(&mut self.clients, link) = Some(client);
            }
            Event::Received(link, bytes) => {
                if let Some(client) = self.take_client(link) {
                    self.hear_client(client, &bytes);
                } else {
                    self.hear_worker(link, &bytes);
                }
            }
            Event::Closed(link) => match self.take_client(link) {
                Some(client) => self.end_client(client),
                None => self.end_trunk(link),
            },
        }
    }

    fn take_client(&mut self, link: Link) -> Option<Client> {
        entry(&mut self.clients, link).take_if(|client| client.link == link)
    }

    fn hear_client(&mut self, mut client: Client, bytes: &[u8]) {
        let mut reading = client.reading;
        let is_valid = split(bytes, &mut reading).all(|Carried { channel, frames, .. }| {
            if channel == CONTROL {
                return Control::decode(frames)
                    .all(|control| control.is_some_and(|it| self.obey(&mut client, it)));
            }
            let route = client.routes.get(usize::from(channel.0));
            route.map(|&route| route.map(|route| self.forward(route, frames))).is_some()
        });
        if is_valid {
            let index = client.link.index();
            self.clients[index] = Some(Client { reading, ..client });
        } else {
            tracing::warn!("the forwarder is closing a connection that sent a malformed frame");
            self.end_client(client);
        }
    }

    /// Returns whether the client has kept to the protocol.
    fn obey(&mut self, client: &mut Client, control: Control) -> bool {
        match control {
            Control::Open(_) if client.routes.len() >= forwarding::MAX_CHANNELS => return false,
            Control::Open(address) => {
                let channel = Channel(client.routes.len() as u16);
                let is_worker = self.workers.contains(&address);
                client.routes.push(is_worker.then(|| self.open(address, (client.link, channel))));
                if !is_worker {
                    Control::Close(channel.0).encode(self.links.out(client.link));
                }
            }
            Control::Close(channel) => {
                let route = client.routes.get_mut(usize::from(channel)).and_then(Option::take);
                route.inspect(|&route| self.close(route));
            }
            Control::Ping => control.encode(self.links.out(client.link)),
        }
        true
    }

    fn open(&mut self, address: SocketAddr, caller: (Link, Channel)) -> ForwardedChannel {
        let known = self.by_address.get(&address).and_then(|it| self.trunks[it.index()].as_mut());
        let trunk = match known.filter(|trunk| trunk.callers.len() < trunk::MAX_CHANNELS) {
            Some(trunk) => trunk,
            None => {
                let (link, reading) = (self.links.connect(address), Channel::default());
                self.by_address.insert(address, link);
                let trunk = Trunk { link, address, reading, callers: Vec::new() };
                entry(&mut self.trunks, link).insert(trunk)
            }
        };
        let channel = Channel(trunk.callers.len() as u16);
        trunk.callers.push(Some(caller));
        // A worker wants channels opened in order, and a channel opens with its first frame.
        channel.carry(&ClientToWorker::Forwarded.to_frame(), self.links.out(trunk.link));
        ForwardedChannel { trunk: trunk.link, channel }
    }

    #[inline]
    fn forward(&mut self, ForwardedChannel { trunk, channel }: ForwardedChannel, frames: &[u8]) {
        let out = self.links.requests(trunk, count_requests(frames));
        channel.carry(frames, out);
        if out.len() > MAX_UNSENT_BYTES {
            self.end_trunk(trunk);
        }
    }

    fn hear_worker(&mut self, link: Link, bytes: &[u8]) {
        let Some(trunk) = trunk_at(&mut self.trunks, link) else { return };
        let mut answered = 0;
        for Carried { channel, frames, replies } in split(bytes, &mut trunk.reading) {
            answered += replies;
            if let Some(&Some((client, channel))) = trunk.callers.get(usize::from(channel.0)) {
                channel.carry(frames, self.links.out(client));
            }
        }
        self.links.note_replies(link, answered);
    }

    /// A worker keeps a channel for as long as its trunk, so the trunk ends with its last caller.
    fn close(&mut self, route: ForwardedChannel) {
        let Some(trunk) = trunk_at(&mut self.trunks, route.trunk) else { return };
        trunk.callers[usize::from(route.channel.0)] = None;
        if trunk.callers.iter().all(Option::is_none) {
            self.end_trunk(route.trunk);
        }
    }

    fn end_client(&mut self, client: Client) {
        self.links.close(client.link);
        client.routes.into_iter().flatten().for_each(|route| self.close(route));
    }

    /// Its callers' routes stay until they close them. What they send meanwhile is dropped.
    fn end_trunk(&mut self, link: Link) {
        let Some(trunk) = entry(&mut self.trunks, link).take_if(|it| it.link == link) else {
            return;
        };
        self.links.close(link);
        if self.by_address.get(&trunk.address) == Some(&link) {
            self.by_address.remove(&trunk.address);
        }
        for (client, channel) in trunk.callers.into_iter().flatten() {
            Control::Close(channel.0).encode(self.links.out(client));
        }
    }
}

fn trunk_at(trunks: &mut [Option<Trunk>], link: Link) -> Option<&mut Trunk> {
    trunks.get_mut(link.index())?.as_mut().filter(|trunk| trunk.link == link)
}

/// Runs a forwarder on a thread of its own, for as long as the process lives. Returns its address.
pub fn spawn(
    mut forwarder: Forwarder,
    mut limit: WriteLimit,
    listen: SocketAddr,
    source_ip: Option<IpAddr>,
    security: &Security,
) -> io::Result<SocketAddr> {
    let mut hub = Hub::new(source_ip, security, Trust::Client)?;
    let address = hub.listen(listen)?;
    let (clock, mut events, mut shrink_at) = (Clock::new(), Vec::new(), Time::default());
    let run = move || loop {
        if let Err(error) = hub.poll(&mut forwarder.links, None, &mut events) {
            return tracing::error!(
                "this node's forwarder has stopped; clients use others: {error}"
            );
        }
        events.drain(..).for_each(|event| forwarder.handle_event(event));
        let now = clock.now().time;
        limit.flush(now, &mut hub, &mut forwarder.links);
        if now >= shrink_at {
            forwarder.links.shrink_to(KEPT_BYTES_PER_LINK);
            shrink_at = now + SHRINK_EVERY;
        }
        // It reads nothing until it may write again, so a packet that arrives wakes nobody.
        thread::sleep(limit.next_round() - clock.now().time);
    };
    thread::Builder::new().name("forwarder".to_owned()).spawn(run).map(|_| address)
}
