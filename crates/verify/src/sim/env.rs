//! All that lies outside the processes: the true time, machines, the network and the store.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tidemark_coordinator::{Contents, CoordinatorStore, StoreReply, StoreRequest};
use tidemark_dpr::{Incarnation, NodeId, Now, Time, WallTime};
use tidemark_gateway::{Port, Ports};
use tidemark_log::MemDisk;
use tidemark_membership::BeingFreed;
use tidemark_proto::{ClusterStatus, WorkerId, Zone, Zones};

use super::dice::Dice;
use super::late_starts::LateStarts;
use super::network::{Host, Me, Network, Pid, Socket, address};
use super::shape::Shape;
use super::tail::TailBytes;
use crate::history::{History, Workload};

/// The most that a random run grows to. A story may have a thousand.
pub const MAX_NODES: usize = 6;
pub const MAX_GATEWAYS: usize = 3;
pub const PLAYER_HOSTS: [Host; 2] = [1024, 1025];
/// Where a shared store runs.
pub const STORE_HOST: Host = 1026;
/// It is never cut off, and its clock is right.
pub const OPERATOR_HOST: Host = 1027;

pub const GATEWAY_PORT: u16 = 6379;
pub const COORDINATOR_PORT: u16 = 6380;
pub const RELAY_PORT: u16 = 6382;
pub const FIRST_WORKER_PORT: u16 = 6389;
const MAX_PAST_STORES: usize = 8;
/// No store is put back in an instant.
const STORE_DOWNTIME: Duration = Duration::from_millis(310);
const EPOCH_MS: u64 = 1_800_000_000_000;

pub fn worker_address(worker: WorkerId) -> SocketAddr {
    address(worker.node.0.into(), FIRST_WORKER_PORT + worker.index)
}

#[derive(Default)]
pub struct Machine {
    pub workers: u16,
    pub disk: MemDisk,
    pub disk_stalled_until: Time,
    /// Added to each of its workers' disk disk jobs.
    pub disk_delay: Duration,
    /// How long its disk takes over each KiB of a load, so that a small shard can stand for a large one.
    pub read_time_per_kib: Duration,
    /// How long a disk job that syncs takes, while the disk makes progress, as over a large value.
    pub write_time: Duration,
    /// Until then, its workers are at their memory limit.
    pub memory_full_until: Time,
    /// At other times, by the index of the worker.
    pub memory_limits: BTreeMap<u16, usize>,
    pub wall_offset_ms: i64,
    /// When its gateway's monotonic clock last jumped ahead, which brings timeouts forward.
    pub gateway_jumped_at: Option<Time>,
    /// Each ends a run of its supervisor.
    pub power_losses: u64,
    /// The workers that its supervisor has seen exit.
    pub dead: Vec<(WorkerId, Incarnation)>,
    /// Those that have been killed, and whose memory is still being freed.
    pub being_freed: Arc<Mutex<BeingFreed>>,
    /// The memory that its supervisor holds for each worker, by index.
    pub tails: BTreeMap<u16, TailBytes>,
    /// The next worker to start here is killed after so many steps.
    pub next_worker_steps: Option<u64>,
    /// A worker here has exited because its timeout ran out, while something still needed it.
    pub has_worker_given_up: bool,
}

/// How long a store that takes no writes keeps the caller of one waiting.
pub const REFUSED_WRITE_HANGS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Store {
    contents: Contents,
    /// Requests whose callers have given up, and when each takes effect all the same.
    pub late: Vec<(Time, StoreRequest)>,
    pub stalled_until: Time,
    /// Added to each request, and twice to a swap.
    pub delay: Duration,
    pub failing_until: Time,
    /// It can be read, and takes no writes.
    pub is_read_only: bool,
    /// The store has split, and this host's coordinator reaches only these contents.
    pub split: Option<(Host, Contents)>,
    /// Its contents before each of the last few changes, newest first.
    past: VecDeque<Contents>,
    /// Whether it has gone back, and no coordinator has written its record there since.
    is_old: bool,
}

impl Store {
    pub fn call(&mut self, now: Time, request: StoreRequest) -> StoreReply {
        self.late.sort_by_key(|(at, _)| *at);
        for (_, late) in self.late.extract_if(.., |(at, _)| *at <= now).collect::<Vec<_>>() {
            self.apply(late);
        }
        self.apply(request)
    }

    fn apply(&mut self, request: StoreRequest) -> StoreReply {
        if let StoreRequest::Swap(swap) = &request
            && swap.expected == self.contents.revision
            && !swap.puts.is_empty()
        {
            let is_founded = !self.contents.entries.is_empty();
            let puts = |entry: &str| swap.puts.iter().any(|(name, _)| name == entry);
            if self.is_old && (puts("term") || puts("mark")) {
                (self.is_old, self.past) = (false, VecDeque::new());
            } else if !self.is_old && is_founded && puts("mark") {
                self.past.truncate(MAX_PAST_STORES - 1);
                self.past.push_front(self.contents.clone());
            }
        }
        self.contents.call(request)
    }

    /// Loses so many changes, if it has had them, or everything.
    pub fn go_back(&mut self, now: Time, changes: Option<usize>) -> Option<()> {
        let old =
            self.past.get(changes.unwrap_or(MAX_PAST_STORES) - 1).filter(|_| !self.is_old())?;
        let old = if changes.is_some() { old.clone() } else { Contents::default() };
        self.put(now, old);
        Some(())
    }

    pub fn copy(&self) -> Contents {
        self.contents.clone()
    }

    pub fn put(&mut self, now: Time, old: Contents) {
        (self.contents, self.is_old) = (old, true);
        self.stalled_until = self.stalled_until.max(now + STORE_DOWNTIME);
        self.late.clear();
    }

    pub fn is_old(&self) -> bool {
        self.is_old
    }
}

pub struct Env {
    pub now: Time,
    pub dice: Dice,
    pub shape: Shape,
    pub network: Network,
    /// By host.
    pub machines: Vec<Machine>,
    /// How many hosts are nodes.
    pub nodes: usize,
    pub store: Store,
    pub history: History,
    pub late_starts: LateStarts,
    /// The first fault of a storm has begun, and the last has not.
    pub is_storming: bool,
    /// The faults are over, and players do only what it takes to learn their operations' fate.
    pub is_settling: bool,
    /// The only founder runs on an empty disk. Like `tidemark node`, it then founds no cluster unasked.
    pub has_blank_lone_node: bool,
    /// Where each process that has a cluster library reaches it, for the fast port and the durable one.
    pub libraries: BTreeMap<Pid, [SocketAddr; 2]>,
    /// The operator's latest answer, and when it was asked for.
    pub status: Option<(Time, ClusterStatus)>,
    /// The furthest that any worker has heard of.
    pub frontier: Option<tidemark_dpr::Frontier>,
    /// The node that the operator wants drained.
    pub draining: Option<NodeId>,
    /// Those whose earlier drains it does not undo.
    pub still_draining: Vec<NodeId>,
    /// The risk that the operator accepts, for as long as this is set.
    pub accepting: Option<tidemark_proto::Risk>,
    /// A node that will never come back, unless the cluster asks for an empty one in its place.
    pub lost: Option<Host>,
    /// When a coordinator last did ask.
    pub replacement_asked_at: Option<Time>,
    /// The nodes whose config is from when node 0 had the only coordinator.
    pub old_configs: Vec<Host>,
    /// The nodes whose config has taken the coordinator away from node 0.
    pub new_configs: Vec<Host>,
}

impl Env {
    /// Whether a player's next operation is to be a chain.
    pub fn wants_chain(&mut self) -> bool {
        self.shape.extras.has_chains && self.dice.chance(0.3)
    }

    pub fn new(shape: Shape, mut dice: Dice) -> Env {
        let settings = &shape.settings;
        let workload = Workload::new(dice.bits() >> 56, settings.shards).with(shape.extras);
        let mut history = History::new(workload, settings.max_loss);
        history.may_expire = settings.session_ttl < Duration::from_secs(60);
        history.may_forget = shape.forgets_tombstones();
        // The promise allows clocks to differ by a tenth of the most that may be lost.
        let skew_ms = settings.max_loss.as_millis() as usize / 12;
        // The offsets are less than that, and a wall clock is rounded to a millisecond.
        history.clock_error = Duration::from_millis(skew_ms as u64);
        if shape.has_wild_clocks {
            (history.max_loss, history.clock_error) = (Duration::MAX, Duration::MAX);
        }
        let machine = |host: Host| Machine {
            workers: shape.founders.get(host).copied().unwrap_or(1),
            wall_offset_ms: match (MAX_NODES..PLAYER_HOSTS[0]).contains(&host) {
                true => 0,
                false => dice.within(0..skew_ms) as i64,
            },
            ..Machine::default()
        };
        Env {
            now: Time(0),
            network: Network::new(shape.max_latency_us),
            machines: (0..=OPERATOR_HOST).map(machine).collect(),
            nodes: shape.founders.len(),
            store: Store::default(),
            history,
            late_starts: LateStarts::default(),
            is_storming: false,
            is_settling: false,
            has_blank_lone_node: false,
            libraries: BTreeMap::new(),
            status: None,
            frontier: None,
            draining: None,
            still_draining: Vec::new(),
            accepting: None,
            lost: None,
            replacement_asked_at: None,
            old_configs: Vec::new(),
            new_configs: Vec::new(),
            dice,
            shape,
        }
    }

    /// What a process reads from its clocks.
    pub fn clock(&self, me: Me) -> Now {
        let wall_ms = EPOCH_MS + self.now.0 / 1_000_000;
        let wall = wall_ms.wrapping_add_signed(self.machines[me.host].wall_offset_ms);
        Now { time: Time(self.now.0.wrapping_add_signed(me.clock_offset_ns)), wall: WallTime(wall) }
    }

    /// When a process's clock will show `deadline`.
    pub fn true_time(&self, me: Me, deadline: Option<Time>) -> Option<Time> {
        Some(self.now + (deadline? - self.clock(me).time))
    }

    /// The founding workers, from a random one on.
    pub fn seeds(&mut self) -> Vec<SocketAddr> {
        let nodes = (0..).map(NodeId).zip(&self.shape.founders);
        let workers =
            nodes.flat_map(|(node, &n)| (0..n).map(move |index| WorkerId { node, index }));
        let mut seeds: Vec<_> = workers.map(worker_address).collect();
        let first = self.dice.within(0..seeds.len());
        seeds.rotate_left(first);
        seeds
    }

    pub fn coordinators(&self) -> Vec<SocketAddr> {
        (0..self.shape.coordinators).map(|host| address(host, COORDINATOR_PORT)).collect()
    }

    /// Those that a node's config names.
    pub fn coordinators_for(&self, host: Host) -> Vec<SocketAddr> {
        let count = if self.old_configs.contains(&host) { 1 } else { usize::MAX };
        let dropped = usize::from(self.new_configs.contains(&host));
        self.coordinators().into_iter().take(count).skip(dropped).collect()
    }

    /// The nodes whose relays workers use.
    pub fn relays(&self) -> Vec<Host> {
        let Shape { founders, coordinators, is_large, .. } = &self.shape;
        let nodes: Vec<Host> = (0..founders.len()).filter(|_| *is_large).collect();
        // As many as a large cluster would have if each worker stood for two.
        let workers = 2 * usize::from(founders.iter().sum::<u16>());
        tidemark_membership::choose_nodes(&nodes, |host| host < *coordinators, workers)
    }

    pub fn relays_for(&self, worker: WorkerId) -> Vec<SocketAddr> {
        let relay = |host| (NodeId(host as u16), address(host, RELAY_PORT));
        let relays = self.relays().into_iter().map(relay).collect();
        tidemark_membership::order_for(worker, &relays, &self.zones())
    }

    pub fn zone_of(&self, host: Host) -> Option<Zone> {
        let zones = self.shape.zones;
        host.checked_rem(zones.len()).map(|place| Zone(zones[place].to_string()))
    }

    pub fn zones(&self) -> Zones {
        (0..self.nodes)
            .filter_map(|host| Some((NodeId(host as u16), self.zone_of(host)?)))
            .collect()
    }

    /// The nodes that may fail together with this one, itself among them.
    pub fn zone_around(&self, host: Host) -> Vec<Host> {
        let zone = self.zone_of(host);
        (0..self.nodes)
            .filter(|&it| it == host || (zone.is_some() && self.zone_of(it) == zone))
            .collect()
    }

    pub fn gateways(&self) -> Vec<SocketAddr> {
        let hosts = (0..self.nodes.min(MAX_GATEWAYS)).filter(|&host| Some(host) != self.lost);
        hosts.map(|host| address(host, GATEWAY_PORT)).collect()
    }

    /// Whether a node could go, and leave enough for every copy.
    pub fn has_spare_node(&self) -> bool {
        let gone = usize::from(self.lost.is_some()) + usize::from(self.draining.is_some());
        self.nodes - gone > self.shape.settings.full_copies()
    }

    /// How long a disk takes over something. In a storm it now and then takes far longer.
    pub fn disk_time(&mut self) -> Duration {
        let is_slow = self.is_storming;
        let time = self.dice.micros(50..self.shape.max_disk_us);
        if is_slow && self.dice.chance(0.01) { self.dice.millis(20..400) } else { time }
    }

    pub fn connect(&mut self, me: Me, to: SocketAddr) -> Socket {
        self.network.connect(me, to, self.now, &mut self.dice)
    }

    /// To the process's cluster library if it has one, and otherwise to any of the gateways.
    pub fn connect_to_gateway(&mut self, me: Me, port: Port) -> Socket {
        if let Some(addresses) = self.libraries.get(&me.pid) {
            return self.connect(me, addresses[usize::from(port == Port::Durable)]);
        }
        let ip = self.dice.pick(&self.gateways()).ip();
        self.connect(me, SocketAddr::new(ip, Ports::above(GATEWAY_PORT).number(port)))
    }

    pub fn send(&mut self, socket: Socket, bytes: Bytes) {
        self.network.send(socket, bytes, self.now, &mut self.dice);
    }

    pub fn close(&mut self, socket: Socket) {
        self.network.close(socket, self.now, &mut self.dice);
    }
}
