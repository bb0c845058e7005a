//! A whole cluster on one thread, for the targets to throw bytes at: the real coordinator, worker,
//! client and gateway, with links and disks in memory and no delay.

pub mod store;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client::Core;
use tidemark_coordinator::{Contents, Coordinator, CoordinatorConfig, CoordinatorStore};
use tidemark_dpr::{ClientId, Incarnation, NodeId, Now, ShardId, Time, WallTime};
use tidemark_gateway::{ConnectionId, Gateway, GatewayConfig, Port, Ports, Shared, Tag};
use tidemark_log::MemDisk;
use tidemark_proto::{Action, Event, Link, Links, Member, Settings, TokenKey, Trust, WorkerId};
use tidemark_worker::{MarkFile, ShardDisk, Tuning, Worker, WorkerConfig};

pub const SHARDS: usize = 2;
pub const START: Now = Now { time: Time(1_000_000_000), wall: WallTime(1_800_000_000_000) };
/// The gateway's. A real one is random.
pub const CLIENT_ID: ClientId = ClientId(0x9f31_c2d4_77ab_0e65_48d1_b3fa_260c_e917);
const ENTROPY: [u8; 32] = [7; 32];
/// Turns without time passing. A pipeline that needs more goes on after the next step of time.
const MAX_TURNS: usize = 200;
const STEP: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Process {
    Coordinator,
    Worker,
    Client,
}

pub struct Cluster {
    pub now: Now,
    pub worker: Worker,
    pub gateway: Gateway,
    pub shared: Arc<Shared>,
    coordinator: Coordinator,
    store: Contents,
    core: Core<Tag>,
    disks: Vec<ShardDisk>,
    marks: MarkFile,
    far_ends: BTreeMap<(Process, Link), (Process, Link)>,
    /// What the worker has sent on links that a target made.
    pub overheard: Vec<u8>,
    connections: usize,
}

pub fn token_key() -> TokenKey {
    TokenKey(blake3::derive_key("tidemark token key", &ENTROPY))
}

fn address(process: Process) -> SocketAddr {
    ([127, 0, 0, 1], 1 + process as u16).into()
}

fn coordinator() -> Coordinator {
    let second = Duration::from_secs(1);
    let (max_loss, session_ttl, lease) = (second, 3600 * second, second);
    let config = CoordinatorConfig {
        follow_above_bytes: tidemark_coordinator::FOLLOW_ABOVE_BYTES,
        node: NodeId(0),
        rank: 0,
        site: Default::default(),
        colleagues: Vec::new(),
        settings: Settings { shards: SHARDS, copies: 1, max_loss, session_ttl, lease },
        founders: vec![1],
        founds_unasked: true,
        sets_copies: true,
        nodes: vec![NodeId(0)],
        is_store_shared: false,
        fall_back_after: None,
        waits_for_store: true,
        evict_stalled_after: None,
        balance_above: None,
        max_memory_bytes: None,
        min_checkpoint: Duration::ZERO,
        large_above: usize::MAX,
        max_witnesses: tidemark_coordinator::MAX_WITNESSES,
        store_bytes_per_swap: 0,
        sealing_key: Default::default(),
        former_sealing_keys: Vec::new(),
        entropy: ENTROPY,
    };
    Coordinator::new(config, START)
}

fn worker() -> Worker {
    let config = WorkerConfig {
        cluster_name: String::new(),
        worker: WorkerId { node: NodeId(0), index: 0 },
        member: Member { address: address(Process::Worker), incarnation: Incarnation(1) },
        node_workers: 1,
        zone: None,
        supervisor: Incarnation(0),
        dead: Vec::new(),
        coordinators: vec![address(Process::Coordinator)],
        relays: Vec::new(),
        on_disk: Vec::new(),
        disk: Default::default(),
        mark: None,
        tuning: Tuning { max_memory_bytes: Some(16 << 20), ..Tuning::default() },
    };
    Worker::new(config, START)
}

impl Cluster {
    pub fn serving() -> Cluster {
        Cluster::with_password(None)
    }

    pub fn with_password(password: Option<&str>) -> Cluster {
        let op_timeout = Duration::from_secs(2);
        let disk = |shard| ShardDisk::new(MemDisk::new().fs(&format!("shard-{shard}")));
        let shared = Arc::new(Shared::default());
        let mut cluster = Cluster {
            now: START,
            worker: worker(),
            marks: MarkFile::new(Arc::new(MemDisk::new()), 0, Incarnation(1)),
            gateway: Gateway::new(GatewayConfig {
                op_timeout,
                password: password.map(Into::into),
                ports: Ports::above(6379),
                first_client_id: 1,
            })
            .sharing(shared.clone()),
            shared,
            coordinator: coordinator(),
            store: Contents::default(),
            core: Core::new(CLIENT_ID, vec![address(Process::Worker)]),
            disks: ShardId::all(SHARDS).map(disk).collect(),
            far_ends: BTreeMap::new(),
            overheard: Vec::new(),
            connections: 0,
        };
        cluster.wait_ms(100);
        cluster
    }

    /// It is answered from memory, unless it needs a password.
    pub fn connect(&mut self) -> ConnectionId {
        let id = self.connect_to(Port::Session);
        self.say(id, b"SESSION BEGIN\r\n");
        id
    }

    pub fn connect_to(&mut self, port: Port) -> ConnectionId {
        let id = ConnectionId(self.connections);
        self.connections += 1;
        self.gateway.handle_accept(
            self.now,
            &mut self.core,
            id,
            address(Process::Client),
            port,
            std::time::Duration::ZERO,
        );
        id
    }

    /// Sends bytes to the gateway, if it wants them, and returns what comes back at once.
    pub fn say(&mut self, id: ConnectionId, bytes: &[u8]) -> Vec<u8> {
        if self.gateway.wants_input(id) && !bytes.is_empty() {
            self.gateway.handle_input(id, bytes);
        }
        self.settle();
        let heard = self.gateway.unsent(id).to_vec();
        self.gateway.handle_sent(id, heard.len());
        heard
    }

    /// Sends commands, and returns all that comes back by the time that they could have committed.
    pub fn converse(&mut self, id: ConnectionId, bytes: &[u8]) -> Vec<u8> {
        let mut heard = self.say(id, bytes);
        for _ in 0..5 {
            self.wait_ms(100);
            heard.extend(self.say(id, b""));
        }
        heard
    }

    /// Whatever has been thrown at it, an honest client's writes must still run and commit.
    pub fn assert_healthy(&mut self) {
        self.wait_ms(100);
        let id = self.connect();
        let mut heard = self.say(id, b"DEL {a}probe\r\nDEL {b}probe\r\nSESSION WAIT 1000\r\n");
        for _ in 0..60 {
            if heard.ends_with(b":2\r\n") {
                return;
            }
            self.wait_ms(20);
            heard.extend(self.say(id, b""));
        }
        panic!("the cluster is wedged: {}", heard.escape_ascii());
    }

    pub fn wait_ms(&mut self, ms: u64) {
        for _ in 0..ms.div_ceil(STEP.as_millis() as u64) {
            self.settle();
            self.now.time = self.now.time + STEP;
            self.now.wall.0 += STEP.as_millis() as u64;
        }
        self.settle();
    }

    pub fn settle(&mut self) {
        (0..MAX_TURNS).take_while(|_| self.turn()).for_each(drop);
    }

    /// Returns whether anything happened.
    fn turn(&mut self) -> bool {
        let (now, mut is_busy) = (self.now, false);
        self.coordinator.tick(now);
        if let Some(request) = self.coordinator.poll_store() {
            self.coordinator.handle_store(now, self.store.call(request));
            is_busy = true;
        }
        self.worker.tick(now);
        while let Some(task) = self.worker.poll_disk() {
            let shard = task.shard;
            let done = self.disks[shard.index()].run(vec![task]);
            done.into_iter().for_each(|done| self.worker.handle_disk(now, shard, done));
            is_busy = true;
        }
        while let Some(question) = self.worker.poll_question() {
            let (link, verdict) = self.marks.answer(question);
            self.worker.handle_verdict(link, verdict);
            is_busy = true;
        }
        while self.worker.take_garbage().is_some() {}
        self.core.tick(now);
        self.gateway.advance(now, &mut self.core);
        while self.gateway.poll_changed().is_some() {}
        for process in [Process::Client, Process::Worker, Process::Coordinator] {
            is_busy |= self.carry(process);
        }
        is_busy || self.gateway.next_deadline().is_some_and(|at| at <= now.time)
    }

    fn carry(&mut self, from: Process) -> bool {
        let mut is_busy = false;
        while let Some(action) = self.links(from).poll_action() {
            match action {
                Action::Connect(link, _) => {
                    // The only client here is a gateway's, so every link is a peer's.
                    let (to, trust) = match from {
                        Process::Client => (Process::Worker, Trust::Peer),
                        _ => (Process::Coordinator, Trust::Peer),
                    };
                    let far = self.links(to).accept();
                    self.far_ends.extend([((from, link), (to, far)), ((to, far), (from, link))]);
                    self.deliver(to, Event::Accepted(far, trust));
                }
                Action::Close(link) => {
                    let Some((to, far)) = self.far_ends.remove(&(from, link)) else { continue };
                    if self.links(to).forget(far) {
                        self.deliver(to, Event::Closed(far));
                    }
                }
            }
        }
        while let Some((link, out)) = self.links(from).poll_output() {
            let out = std::mem::take(out);
            match self.far_ends.get(&(from, link)) {
                Some(&(to, far)) => self.deliver(to, Event::Received(far, out.into())),
                None => self.overheard.extend(out),
            }
            is_busy = true;
        }
        is_busy
    }

    fn links(&mut self, of: Process) -> &mut Links {
        match of {
            Process::Coordinator => self.coordinator.links(),
            Process::Worker => self.worker.links(),
            Process::Client => self.core.links(),
        }
    }

    fn deliver(&mut self, to: Process, event: Event) {
        match to {
            Process::Coordinator => self.coordinator.handle_event(self.now, event),
            Process::Worker => self.worker.handle_event(self.now, event),
            Process::Client => self.core.handle_event(self.now, event),
        }
    }
}

/// Panics unless `bytes` is whole RESP2 or RESP3 values. A reply that broke the framing would let
/// one command's data pass for the answer to the next.
pub fn assert_resp(all: &[u8]) {
    let (mut bytes, mut owed) = (all, 0);
    while let Some((&kind, rest)) = bytes.split_first() {
        let end = rest.iter().position(|byte| b"\r\n".contains(byte)).expect("a line ends");
        let count = || str::from_utf8(&rest[..end]).unwrap().parse::<i64>().unwrap();
        bytes = rest[end..].strip_prefix(b"\r\n").expect("a line ends in both");
        owed = (owed - 1).max(0);
        match kind {
            b'+' | b'-' | b',' | b'_' => {}
            b':' => drop(count()),
            b'$' if count() == -1 => {}
            b'$' | b'=' => bytes = bytes[count() as usize..].strip_prefix(b"\r\n").unwrap(),
            b'*' | b'~' | b'>' => owed += count().max(0),
            b'%' => owed += 2 * count(),
            _ => panic!("not RESP: {}", all.escape_ascii()),
        }
    }
    assert_eq!(owed, 0, "an aggregate is cut short: {}", all.escape_ascii());
}

/// Reads a command from a line of words. The first byte picks its name from the table, so that the
/// fuzzer spends its time on arguments.
pub fn command_from(line: &[u8]) -> Vec<u8> {
    let (&pick, words) = line.split_first().unwrap_or((&0, &[]));
    let names: Vec<_> = tidemark_command::SPECS.iter().map(|spec| spec.name.as_bytes()).collect();
    let mut args = vec![names[usize::from(pick) % names.len()]];
    args.extend(words.split(|&byte| byte == b' ').skip(1));
    let mut command = Vec::new();
    tidemark_command::encode_command(&mut command, &args);
    command
}

/// A command as a client of the Redis protocol sends it.
pub fn request(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = format!("*{}\r\n", words.len()).into_bytes();
    for word in words.iter().map(AsRef::as_ref) {
        bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
    }
    bytes
}
