//! TCP as a process sees it: ordered streams that stall, time out and break.
//!
//! A cut loses nothing at once. Packets wait, as they would for a retransmission, until the cut
//! heals or their sender gives up. Even then they may arrive, long after it has moved on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidemark_dpr::Time;
use tidemark_proto::Trust;

use super::dice::Dice;

/// What the real sockets are set to.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(2);
/// It doubles with each loss of the same packet.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSIONS: u32 = 3;
const PACKET_BYTES: usize = 1400;
const HEADER_BYTES: u64 = 66;
/// A full link's queue is this long. The rest waits in the busy sockets, and holds up no light one.
const LONGEST_QUEUE: Duration = Duration::from_millis(300);
const LIGHT_SOCKET_BYTES: u64 = 16 << 10;
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// A machine. Nodes come first, then the clients' machines.
pub type Host = usize;

/// One run of one process. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pid(pub usize);

/// A process, as the network knows it.
#[derive(Clone, Copy, Debug)]
pub struct Me {
    pub pid: Pid,
    pub host: Host,
    pub trust: Trust,
    /// Its monotonic clock, less the true time.
    pub clock_offset_ns: i64,
}

pub fn address(host: Host, port: u16) -> SocketAddr {
    SocketAddr::from(([10, 0, (host >> 8) as u8, host as u8], port))
}

/// One end of a connection: the even number dialled, and the odd one after it answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket(usize);

impl Socket {
    pub fn peer(self) -> Socket {
        Socket(self.0 ^ 1)
    }
}

#[derive(Debug)]
pub enum Arrival {
    Accepted(Trust),
    Data(Bytes),
    Closed,
}

enum Packet {
    Open(SocketAddr, Trust),
    Data(Bytes),
    Keepalive,
    Close,
}

struct End {
    host: Host,
    /// `None` before it is accepted and after it is closed.
    owner: Option<Pid>,
    /// What it has sent that has not arrived, each with when it was sent.
    outbound: VecDeque<(Time, Packet)>,
    held_until: Time,
    /// Where it was dialled to, if this end dialled.
    dialled: Option<SocketAddr>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Alarm {
    /// The oldest outbound packet may arrive.
    Carry,
    Break,
}

#[derive(Default)]
pub struct Network {
    ends: Vec<End>,
    open: BTreeSet<Socket>,
    listeners: BTreeMap<SocketAddr, Pid>,
    alarms: BinaryHeap<Reverse<(Time, Socket, Alarm)>>,
    /// Nothing passes from the first to the second.
    pub cuts: Vec<(Host, Host)>,
    /// Nothing passes from the first to the second on connections that it dialled to this port.
    pub firewalls: Vec<(Host, Host, u16)>,
    pub powered_off: BTreeSet<Host>,
    /// The most that is added to each packet to or from a host.
    pub delays: BTreeMap<Host, Duration>,
    /// What is added to every packet from the first host to the second.
    pub lags: BTreeMap<(Host, Host), Duration>,
    /// The same, for what a host sends on the connections that it dialled to a port.
    pub port_lags: BTreeMap<(Host, u16), Duration>,
    /// The share of the packets that a host loses, of those that it sends to another.
    pub losses: BTreeMap<Host, f64>,
    /// Nothing larger than a packet passes from the first host to the second, as with a wrong MTU.
    pub narrow_paths: Vec<(Host, Host)>,
    /// The second host has been given the address that the first one had.
    pub readdressed: BTreeMap<Host, Host>,
    /// The bytes a second that a host can send to others. The rest wait, all in one queue.
    pub capacities: BTreeMap<Host, u64>,
    /// For each of those, when its queue will be empty, and how many bytes have joined it.
    queues: BTreeMap<Host, (Time, u64)>,
    /// How many writes there have been.
    pub sends: u64,
    max_latency_us: u64,
}

impl Network {
    pub fn new(max_latency_us: u64) -> Network {
        Network { max_latency_us, ..Network::default() }
    }

    pub fn listen(&mut self, address: SocketAddr, pid: Pid) {
        self.listeners.insert(address, pid);
    }

    pub fn connect(&mut self, me: Me, to: SocketAddr, now: Time, dice: &mut Dice) -> Socket {
        let IpAddr::V4(ip) = to.ip() else { unreachable!("no such address is given out") };
        let (socket, named) = (Socket(self.ends.len()), Host::from(ip.to_bits() as u16));
        let host = self.readdressed.get(&named).copied().unwrap_or(named);
        let (to, far) = (address(host, to.port()), (host, None, None));
        for (host, owner, dialled) in [(me.host, Some(me.pid), Some(to)), far] {
            let outbound = VecDeque::new();
            self.ends.push(End { host, owner, outbound, held_until: now, dialled });
        }
        self.open.insert(socket);
        self.push(socket, Packet::Open(to, me.trust), now, dice);
        socket
    }

    /// The address that an accepted socket's peer dialled.
    pub fn local_address(&self, accepted: Socket) -> SocketAddr {
        self.ends[accepted.peer().0].dialled.expect("its peer dialled")
    }

    /// Nothing that the socket sends arrives before `until`.
    pub fn hold(&mut self, socket: Socket, until: Time) {
        self.ends[socket.0].held_until = until;
    }

    pub fn is_cut(&self, from: Host, to: Host) -> bool {
        self.cuts.contains(&(from, to)) || self.powered_off.contains(&to)
    }

    pub fn send(&mut self, socket: Socket, bytes: Bytes, now: Time, dice: &mut Dice) {
        if self.ends[socket.0].owner.is_some() {
            self.sends += 1;
            let leaves_at = self.join_queue(socket, bytes.len() as u64 + HEADER_BYTES, now);
            self.push(socket, Packet::Data(bytes), leaves_at, dice);
        }
    }

    /// Returns when the bytes will have left their host.
    fn join_queue(&mut self, socket: Socket, bytes: u64, now: Time) -> Time {
        let (from, to) = (self.ends[socket.0].host, self.ends[socket.peer().0].host);
        let Some(per_s) = self.capacities.get(&from).filter(|_| from != to) else { return now };
        let (empty_at, total) = self.queues.entry(from).or_default();
        *empty_at = now.max(*empty_at) + Duration::from_nanos(bytes * 1_000_000_000 / per_s);
        *total += bytes;
        let size = |(_, it): &(Time, Packet)| if let Packet::Data(it) = it { it.len() } else { 0 };
        let unsent = bytes + self.ends[socket.0].outbound.iter().map(size).sum::<usize>() as u64;
        if unsent < LIGHT_SOCKET_BYTES { (*empty_at).min(now + LONGEST_QUEUE) } else { *empty_at }
    }

    /// The bytes that a host has sent while it had a capacity.
    #[cfg(test)]
    pub fn carried(&self, host: Host) -> u64 {
        self.queues.get(&host).map_or(0, |&(_, total)| total)
    }

    /// Returns whose it was, if it was open.
    pub fn close(&mut self, socket: Socket, now: Time, dice: &mut Dice) -> Option<Pid> {
        let owner = self.disown(socket)?;
        self.push(socket, Packet::Close, now, dice);
        Some(owner)
    }

    /// A process has ended. Its kernel closes its sockets, unless that has lost power too.
    pub fn end_process(&mut self, pid: Pid, now: Time, dice: &mut Dice) {
        self.listeners.retain(|_, listener| *listener != pid);
        let own = self.open.iter().filter(|socket| self.ends[socket.0].owner == Some(pid));
        for socket in own.copied().collect::<Vec<_>>() {
            let end = &mut self.ends[socket.0];
            if self.powered_off.contains(&end.host) {
                end.outbound.truncate(dice.within(0..end.outbound.len() + 1));
                self.disown(socket);
            } else {
                self.close(socket, now, dice);
            }
        }
    }

    /// Holds up what some socket sends, and then breaks it. Its bytes arrive late, or never.
    pub fn sever(&mut self, now: Time, dice: &mut Dice) {
        if let Some(socket) = dice.any(self.open.iter().copied()) {
            let breaks_at = now + dice.micros(100..100_000);
            self.hold(socket, breaks_at + dice.millis(1..1500));
            self.alarms.push(Reverse((breaks_at, socket, Alarm::Break)));
        }
    }

    /// Holds up what a host sends on the connections that it has dialled to these ports. Some of those
    /// that others have dialled to its own lose their answers, and soon break.
    pub fn muffle(&mut self, host: Host, ports: Range<u16>, now: Time, dice: &mut Dice) {
        let until = now + dice.millis(10..300);
        for socket in ports.flat_map(|port| self.dialled(port)).collect::<Vec<_>>() {
            if self.ends[socket.0].host == host {
                self.hold(socket, until);
            } else if self.ends[socket.peer().0].host == host && dice.chance(0.3) {
                self.hold(socket.peer(), until);
                self.alarms.push(Reverse((now + dice.micros(1000..20_000), socket, Alarm::Break)));
            }
        }
    }

    /// The open sockets that were dialled to a port.
    pub fn dialled(&self, port: u16) -> impl Iterator<Item = Socket> + '_ {
        let is_to_port = move |to: SocketAddr| to.port() == port;
        self.open.iter().copied().filter(move |it| self.ends[it.0].dialled.is_some_and(is_to_port))
    }

    #[cfg(test)]
    pub fn owner(&self, socket: Socket) -> Option<Pid> {
        self.ends[socket.0].owner
    }

    /// They would otherwise still arrive, even at a machine that was off when they were sent.
    #[cfg(test)]
    pub fn lose_packets_of_ended_processes(&mut self) {
        self.ends.iter_mut().filter(|end| end.owner.is_none()).for_each(|end| end.outbound.clear());
    }

    /// Holds up every connection that a host has now, as a firewall that forgot them would. New
    /// ones work.
    pub fn black_hole(&mut self, host: Host, until: Time) {
        for ends in self.ends.chunks_mut(2).filter(|ends| ends.iter().any(|end| end.host == host)) {
            ends.iter_mut().for_each(|end| end.held_until = until);
        }
    }

    pub fn send_keepalives(&mut self, now: Time, dice: &mut Dice) {
        let idle = self.open.iter().filter(|socket| self.ends[socket.0].outbound.is_empty());
        for socket in idle.copied().collect::<Vec<_>>() {
            self.push(socket, Packet::Keepalive, now, dice);
        }
    }

    pub fn next_alarm(&self) -> Option<Time> {
        self.alarms.peek().map(|Reverse((at, ..))| *at)
    }

    /// Handles the next alarm, and says who is to hear of it.
    pub fn step(&mut self, dice: &mut Dice) -> Option<(Pid, Socket, Arrival)> {
        let Reverse((now, socket, alarm)) = self.alarms.pop()?;
        let end = &self.ends[socket.0];
        if alarm == Alarm::Break {
            return self.give_up(socket, now, dice);
        }
        let &(sent_at, ref packet) = end.outbound.front()?;
        let to = self.ends[socket.peer().0].host;
        let is_large = matches!(packet, Packet::Data(bytes) if bytes.len() > PACKET_BYTES);
        let is_walled = |at: SocketAddr| self.firewalls.contains(&(end.host, to, at.port()));
        let is_cut = self.is_cut(end.host, to)
            || end.dialled.is_some_and(is_walled)
            || (is_large && self.narrow_paths.contains(&(end.host, to)));
        if is_cut || now < end.held_until {
            let retry_at = if is_cut { now + dice.millis(20..200) } else { end.held_until };
            self.alarms.push(Reverse((retry_at, socket, Alarm::Carry)));
            let is_hopeless = now - sent_at > UNACKNOWLEDGED_TIMEOUT;
            return is_hopeless.then(|| self.give_up(socket, now, dice))?;
        }
        let (_, packet) = self.ends[socket.0].outbound.pop_front()?;
        self.schedule(socket, now, dice);
        self.arrive(socket.peer(), packet, now, dice)
    }

    fn arrive(
        &mut self,
        at: Socket,
        packet: Packet,
        now: Time,
        dice: &mut Dice,
    ) -> Option<(Pid, Socket, Arrival)> {
        match (packet, self.ends[at.0].owner) {
            (Packet::Open(address, trust), _) if self.listeners.contains_key(&address) => {
                let pid = self.listeners[&address];
                self.ends[at.0].owner = Some(pid);
                self.open.insert(at);
                Some((pid, at, Arrival::Accepted(trust)))
            }
            (Packet::Data(bytes), Some(pid)) => Some((pid, at, Arrival::Data(bytes))),
            (Packet::Keepalive, Some(_)) => None,
            (Packet::Close, _) => Some((self.disown(at)?, at, Arrival::Closed)),
            _ => {
                self.push(at, Packet::Close, now, dice);
                None
            }
        }
    }

    fn give_up(
        &mut self,
        socket: Socket,
        now: Time,
        dice: &mut Dice,
    ) -> Option<(Pid, Socket, Arrival)> {
        let pid = self.disown(socket)?;
        let outbound = &mut self.ends[socket.0].outbound;
        if dice.chance(0.3) {
            outbound.truncate(dice.within(0..outbound.len() + 1));
        }
        if dice.chance(0.5) {
            self.push(socket, Packet::Close, now, dice);
        }
        Some((pid, socket, Arrival::Closed))
    }

    fn disown(&mut self, socket: Socket) -> Option<Pid> {
        self.open.remove(&socket);
        self.ends[socket.0].owner.take()
    }

    fn push(&mut self, socket: Socket, packet: Packet, now: Time, dice: &mut Dice) {
        self.ends[socket.0].outbound.push_back((now, packet));
        if self.ends[socket.0].outbound.len() == 1 {
            self.schedule(socket, now, dice);
        }
    }

    fn schedule(&mut self, socket: Socket, now: Time, dice: &mut Dice) {
        let Some(&(sent_at, _)) = self.ends[socket.0].outbound.front() else { return };
        let mut due = sent_at + dice.micros(20..self.max_latency_us);
        let path = (self.ends[socket.0].host, self.ends[socket.peer().0].host);
        due = due + self.lags.get(&path).copied().unwrap_or_default();
        let to_port = self.ends[socket.0].dialled.filter(|_| path.0 != path.1);
        let port_lag = to_port.and_then(|to| self.port_lags.get(&(path.0, to.port())));
        due = due + port_lag.copied().unwrap_or_default();
        if let Some(&share) = self.losses.get(&path.0).filter(|_| path.0 != path.1) {
            let lost = (0..MAX_RETRANSMISSIONS).take_while(|_| dice.chance(share)).count();
            due = due + RETRANSMIT_AFTER * ((1 << lost) - 1);
        }
        for end in [socket, socket.peer()] {
            if let Some(&most) = self.delays.get(&self.ends[end.0].host) {
                due = due + most * dice.within(1..17) as u32 / 16;
            }
        }
        self.alarms.push(Reverse((due.max(now), socket, Alarm::Carry)));
    }
}
