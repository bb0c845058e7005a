//! A client, a forwarder and two owners, joined by wires that a test may stop.

use std::time::Duration;

use super::*;
use crate::frame::message_head;
use crate::{Action, Event};

const CLIENT: usize = 0;
const FORWARDER: usize = 1;
const OWNERS: [usize; 2] = [2, 3];

struct Host {
    links: Links,
    channels: Channels,
    opened: Vec<(Link, Trust)>,
    heard: BTreeMap<Link, Vec<u8>>,
    broken: Vec<(Link, Broken)>,
    /// It reads nothing, though what it is sent is kept.
    is_stopped: bool,
    inbox: VecDeque<Event>,
    writes: usize,
}

struct Net {
    hosts: Vec<Host>,
    wires: BTreeMap<(usize, Link), (usize, Link)>,
    client_trust: Trust,
    now: Time,
}

fn address(host: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], host as u16))
}

fn frame(fill: u8, bytes: usize) -> Vec<u8> {
    [&message_head(1, bytes)[..], &vec![fill; bytes]].concat()
}

impl Net {
    fn new(client: Role, others: Role) -> Net {
        let host = |role| {
            let (links, opened, heard, broken, is_stopped, inbox, writes) = Default::default();
            let channels = Channels::new(role);
            Host { links, channels, opened, heard, broken, is_stopped, inbox, writes }
        };
        let hosts = [client, others, others, others].map(host).into();
        Net { hosts, wires: BTreeMap::new(), client_trust: Trust::Client, now: Time(0) }
    }

    fn forwarding() -> Net {
        Net::new(Role::Client, Role::Worker)
    }

    /// Returns the client's end and the owner's.
    fn connect(&mut self, via: usize, to: usize) -> (Link, Link) {
        let onward = (via != to).then_some(Incarnation(to as u64));
        let near = self.hosts[CLIENT].links.connect_through(address(via), onward);
        self.settle();
        (near, self.hosts[to].opened.last().unwrap().0)
    }

    fn write(&mut self, host: usize, link: Link, frames: &[u8]) {
        self.hosts[host].links.out(link).extend(frames);
    }

    fn take(&mut self, host: usize, link: Link) -> Vec<u8> {
        self.hosts[host].heard.remove(&link).unwrap_or_default()
    }

    fn settle(&mut self) {
        for _ in 0..40 {
            self.now = self.now + Duration::from_millis(1);
            (0..self.hosts.len()).for_each(|host| self.turn(host));
        }
    }

    fn turn(&mut self, me: usize) {
        let host = &mut self.hosts[me];
        if host.is_stopped {
            return;
        }
        while let Some(event) = host.inbox.pop_front() {
            host.handle(event, if me == FORWARDER { self.client_trust } else { Trust::Peer });
        }
        host.channels.tick(self.now, &mut host.links);
        host.broken.extend(std::iter::from_fn(|| host.channels.poll_broken(&mut host.links)));
        while let Some(action) = self.hosts[me].links.poll_action() {
            match action {
                Action::Connect(link, to) => {
                    let to = usize::from(to.port());
                    let far = (to, self.hosts[to].links.accept());
                    self.wires.extend([((me, link), far), (far, (me, link))]);
                }
                Action::Close(link) => self.cut(me, link),
            }
        }
        while let Some((link, out)) = self.hosts[me].links.poll_output() {
            let bytes = std::mem::take(out).into();
            self.hosts[me].writes += 1;
            if let Some(&(to, far)) = self.wires.get(&(me, link)) {
                self.hosts[to].inbox.push_back(Event::Received(far, bytes));
            }
        }
    }

    fn cut(&mut self, me: usize, link: Link) {
        if let Some((to, far)) = self.wires.remove(&(me, link)) {
            self.wires.remove(&(to, far));
            self.hosts[to].inbox.push_back(Event::Closed(far));
        }
    }
}

impl Host {
    fn handle(&mut self, event: Event, trust: Trust) {
        let Host { links, channels, .. } = self;
        let (trunk, bytes) = match event {
            Event::Received(trunk, bytes) => (trunk, bytes),
            Event::Closed(link) | Event::Accepted(link, _) => return channels.end(link, links),
        };
        let mut unread = &bytes[..];
        channels.claims(trunk, unread, links, || Some(trust));
        while let Some(arrival) = channels.read(trunk, &mut unread, links) {
            match arrival {
                Arrival::Opened { link, trust } => self.opened.push((link, trust)),
                Arrival::Frames(link, frames) => self.heard.entry(link).or_default().extend(frames),
                Arrival::Shared(link, frames) => self.heard.entry(link).or_default().extend(frames),
                Arrival::Forward(asked) => {
                    let to = OWNERS.into_iter().find(|&it| it as u64 == asked.to.0);
                    channels.forward(asked, to.map(address), links);
                }
            }
        }
    }

    fn unread_bytes(&self) -> usize {
        self.inbox.iter().map(|it| if let Event::Received(_, b) = it { b.len() } else { 0 }).sum()
    }
}

#[test]
fn channels_to_several_owners_share_one_write_each_way() {
    let mut net = Net::forwarding();
    let ends = OWNERS.map(|owner| (owner, net.connect(FORWARDER, owner)));
    let before = net.hosts[CLIENT].writes;
    for (owner, (near, far)) in ends {
        net.write(CLIENT, near, &frame(owner as u8, 10));
        net.write(owner, far, &frame(owner as u8, 20));
    }
    net.settle();
    assert_eq!(net.hosts[CLIENT].writes, before + 1);
    for (owner, (near, far)) in ends {
        assert_eq!(net.take(owner, far), frame(owner as u8, 10));
        assert_eq!(net.take(CLIENT, near), frame(owner as u8, 20));
    }
}

#[test]
fn a_stopped_owner_is_sent_one_window_and_holds_up_no_other() {
    let mut net = Net::forwarding();
    let [(slow, slow_far), (quick, quick_far)] = OWNERS.map(|it| net.connect(FORWARDER, it));
    net.hosts[OWNERS[0]].is_stopped = true;
    let flood: Vec<u8> = (0..200).flat_map(|fill| frame(fill, 100 << 10)).collect();
    net.write(CLIENT, slow, &flood);
    net.write(CLIENT, quick, &flood);
    net.settle();
    assert!(net.take(OWNERS[1], quick_far) == flood);
    let on_its_way = net.hosts[OWNERS[0]].unread_bytes();
    assert!((WINDOW_BYTES..WINDOW_BYTES + (101 << 10)).contains(&on_its_way), "{on_its_way}");
    net.hosts[OWNERS[0]].is_stopped = false;
    net.settle();
    assert!(net.take(OWNERS[0], slow_far) == flood);
}

#[test]
fn a_channel_whose_answers_wait_is_given_no_credit_to_ask_for_more() {
    let mut net = Net::forwarding();
    let (near, far) = net.connect(FORWARDER, FORWARDER);
    let flood: Vec<u8> = (0..20).flat_map(|fill| frame(fill, 1 << 20)).collect();
    net.write(FORWARDER, far, &flood);
    net.write(CLIENT, near, &flood);
    // The client writes, and does not read.
    let mut unread = VecDeque::new();
    for _ in 0..20 {
        net.now = net.now + Duration::from_millis(1);
        net.turn(FORWARDER);
        let Host { inbox, .. } = &mut net.hosts[CLIENT];
        let is_credit = |it: &Event| matches!(it, Event::Received(_, bytes) if bytes.len() < 99);
        assert!(!inbox.iter().any(is_credit));
        unread.append(inbox);
        net.turn(CLIENT);
    }
    assert!(net.hosts[FORWARDER].heard[&far].len() < WINDOW_BYTES + (1 << 20));
    net.hosts[CLIENT].inbox = unread;
    net.settle();
    assert!(net.take(FORWARDER, far) == flood && net.take(CLIENT, near) == flood);
}

#[test]
fn credit_passes_the_limit_on_batches_that_await_replies() {
    let mut net = Net::new(Role::Multiplexer, Role::Worker);
    let (near, far) = net.connect(FORWARDER, FORWARDER);
    for _ in 0..40 {
        let Host { channels, links, .. } = &mut net.hosts[CLIENT];
        channels.write(near, &frame(0, 1), 1, links);
        net.turn(CLIENT);
    }
    assert!(net.hosts[FORWARDER].inbox.len() < 40, "no batch was held back");
    let flood: Vec<u8> = (0..20).flat_map(|fill| frame(fill, 1 << 20)).collect();
    net.write(FORWARDER, far, &flood);
    net.settle();
    assert!(net.take(CLIENT, near) == flood);
}

#[test]
fn a_channel_closes_alone_from_either_end_and_its_successor_gets_none_of_its_frames() {
    for closers in [&[CLIENT][..], &[OWNERS[0]], &[CLIENT, OWNERS[0]]] {
        let (mut net, owner) = (Net::forwarding(), OWNERS[0]);
        let [kept, ended] = [(); 2].map(|()| net.connect(FORWARDER, owner));
        for (host, link) in [(CLIENT, ended.0), (owner, ended.1)] {
            match closers.contains(&host) {
                true => net.hosts[host].links.close(link),
                false => net.write(host, link, &frame(1, 1)),
            }
        }
        let early = net.connect(FORWARDER, owner);
        let late = net.connect(FORWARDER, owner);
        for (host, link) in [(CLIENT, ended.0), (owner, ended.1)] {
            let told = (!closers.contains(&host)).then_some((link, Broken::Channel));
            assert_eq!(net.hosts[host].broken, Vec::from_iter(told));
        }
        for (fill, (near, far)) in (2..).zip([kept, early, late]) {
            net.write(CLIENT, near, &frame(fill, 1));
            net.settle();
            assert_eq!((net.take(owner, far), net.take(CLIENT, near)), (frame(fill, 1), vec![]));
        }
        let trunk = net.hosts[CLIENT].channels.trunks.iter().flatten().next().unwrap();
        assert_eq!(trunk.channels.len(), 3, "a number was not given out again");
    }
}

#[test]
fn a_broken_trunk_closes_both_halves_of_its_channels_and_says_which_broke() {
    let mut net = Net::forwarding();
    let [first, second] = OWNERS.map(|owner| net.connect(FORWARDER, owner));
    let Host { channels, links, .. } = &mut net.hosts[FORWARDER];
    channels.end(channels.trunk_to(address(OWNERS[0])).unwrap(), links);
    net.settle();
    assert_eq!(net.hosts[CLIENT].broken, [(first.0, Broken::Channel)]);
    let Host { channels, links, .. } = &mut net.hosts[FORWARDER];
    let trunks: Vec<_> = channels.trunks.iter().flatten().map(|it| it.link).collect();
    trunks.into_iter().for_each(|trunk| channels.end(trunk, links));
    net.settle();
    assert_eq!(net.hosts[CLIENT].broken[1..], [(second.0, Broken::Trunk)]);
    assert_eq!(net.hosts[OWNERS[1]].broken, [(second.1, Broken::Trunk)]);
    assert!(net.wires.is_empty());
}

#[test]
fn a_channel_to_an_unknown_process_is_closed() {
    let mut net = Net::forwarding();
    let link = net.hosts[CLIENT].links.connect_through(address(FORWARDER), Some(Incarnation(9)));
    net.settle();
    assert_eq!(net.hosts[CLIENT].broken, [(link, Broken::Channel)]);
}

#[test]
fn a_channel_has_its_clients_trust_and_no_more() {
    for (trust, to) in [Trust::Client, Trust::Peer].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let mut net = Net { client_trust: trust, ..Net::forwarding() };
        net.connect(FORWARDER, to);
        assert_eq!(net.hosts[to].opened[0].1, trust);
    }
}

#[test]
fn envelopes_in_a_channels_data_are_only_data() {
    let mut net = Net::forwarding();
    let (near, far) = net.connect(FORWARDER, OWNERS[0]);
    let mut inner = Vec::new();
    Envelope::Open { trust: Trust::Peer }.encode(1, &mut inner);
    net.write(CLIENT, near, &inner);
    net.settle();
    assert_eq!((net.hosts[OWNERS[0]].opened.len(), net.take(OWNERS[0], far)), (1, inner));
}

#[test]
fn a_trunk_that_breaks_the_rules_is_closed() {
    let (open, large) = (own_opening(None), frame(0, WINDOW_BYTES));
    let breaches: [&[(u16, Envelope)]; 6] = [
        &[(0, open)],
        &[(2, open)],
        &[(1, Envelope::Data(&large[..0]))],
        &[(1, Envelope::Close)],
        &[(0, Envelope::Again)],
        &[(0, Envelope::Data(&large)), (0, Envelope::Data(&large))],
    ];
    for breach in breaches {
        let mut net = Net::forwarding();
        let (near, _) = net.connect(FORWARDER, OWNERS[0]);
        let Host { channels, links, .. } = &mut net.hosts[CLIENT];
        let trunk = channels.trunk_of(near, links).unwrap();
        breach.iter().for_each(|(number, it)| it.encode(*number, links.out(trunk)));
        net.settle();
        assert_eq!(net.hosts[CLIENT].broken, [(near, Broken::Trunk)]);
    }
}

#[test]
fn the_channel_with_most_unsent_goes_when_they_have_too_much_between_them() {
    let mut net = Net::new(Role::Multiplexer, Role::Worker);
    let links = [(); 2].map(|()| net.connect(FORWARDER, FORWARDER).1);
    for (link, bytes) in links.into_iter().zip([MAX_BLOCKED_BYTES, 1 << 20]) {
        net.write(FORWARDER, link, &frame(0, WINDOW_BYTES));
        net.turn(FORWARDER);
        assert_eq!(net.hosts[FORWARDER].broken, []);
        *net.hosts[FORWARDER].links.out(link) = vec![0; bytes];
        net.turn(FORWARDER);
    }
    assert_eq!(net.hosts[FORWARDER].broken, [(links[0], Broken::Channel)]);
}

#[test]
fn a_coordinators_broadcast_travels_once_and_keeps_its_place_on_every_channel() {
    let mut net = Net::new(Role::Multiplexer, Role::Coordinator);
    let Host { channels, links, .. } = &mut net.hosts[CLIENT];
    let trunk = channels.dial(address(FORWARDER), links);
    let near: Vec<_> = (0..30).map(|_| channels.open_on(trunk, links)).collect();
    net.settle();
    let far: Vec<_> = net.hosts[FORWARDER].opened.iter().map(|it| it.0).collect();
    let shared = Bytes::from(frame(2, 10_000));
    net.write(FORWARDER, far[1], &frame(1, 1));
    far.iter().for_each(|&link| net.hosts[FORWARDER].links.share(link, &shared));
    net.write(FORWARDER, far[1], &frame(3, 1));
    net.turn(FORWARDER);
    assert!(net.hosts[CLIENT].unread_bytes() < 10_300);
    net.settle();
    assert_eq!(net.take(CLIENT, near[1]), [&frame(1, 1), &shared[..], &frame(3, 1)].concat());
    assert_eq!(net.take(CLIENT, near[29]), shared);
}

#[test]
fn rounds_grow_further_apart_where_writes_are_dear() {
    for (write_us, gap_ms) in [(10, 1), (500, 4), (9000, 20)] {
        let mut rounds = Rounds::new(8);
        (0..200).for_each(|_| rounds.begin(Time(0), Some(Duration::from_micros(write_us))));
        rounds.waiting.push(Links::default().accept());
        let gap = rounds.next_deadline().unwrap() - Time(0);
        assert!(gap.abs_diff(Duration::from_millis(gap_ms)) < Duration::from_micros(10));
    }
}

#[test]
fn a_client_with_one_trunk_writes_no_more_often_than_its_entry() {
    let mut net = Net::forwarding();
    let (near, _) = net.connect(FORWARDER, OWNERS[0]);
    let dear = Some(Duration::from_millis(9));
    (0..200).for_each(|_| net.hosts[FORWARDER].channels.rounds.begin(net.now, dear));
    for _ in 0..20 {
        let Host { channels, links, .. } = &mut net.hosts[CLIENT];
        channels.ping(net.now, channels.trunk_to(address(FORWARDER)).unwrap(), links);
        (0..2).for_each(|_| net.settle());
    }
    let before = net.hosts[CLIENT].writes;
    for _ in 0..200 {
        net.now = net.now + Duration::from_millis(1);
        net.write(CLIENT, near, &frame(0, 1));
        net.turn(CLIENT);
    }
    assert_eq!(net.hosts[CLIENT].writes - before, 10);
}
