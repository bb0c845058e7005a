//! One worker's share of the Tidewater workload, on one thread with no network: 8 of 128 shards,
//! every sixteenth leaderboard starting with the largest, and the commands that reach them.
//!
//!     cargo run --release -p tidemark-store --example tidewater [NAME…]
//!
//! With names, such as `mix` or `zincrby`, it runs only those rows. Times include parsing,
//! prefetching, replies, redo and undo, and are the median over rounds.

use std::time::{Duration, Instant};

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidemark_command::{Command, encode_command};
use tidemark_dpr::WallTime;
use tidemark_store::{Changes, Limits, Loader, MAX_BATCH, Store};

#[path = "../../cli/src/heap/allocator.rs"]
mod allocator;
#[allow(dead_code, reason = "no thread keeps a stock here")]
#[path = "../../cli/src/heap/slabs.rs"]
mod slabs;
#[allow(dead_code, reason = "no thread trims the heap here")]
#[path = "../../cli/src/heap/trim.rs"]
mod trim;

const SHARDS: usize = 8;
const WORKERS: usize = 16;
const PLAYERS: usize = 12_000_000;
const ROUNDS: usize = 8000;
/// Commands between seals: few enough that the scheduler interrupts few rounds.
const ROUND: usize = 256;

/// Each command with its weight. This worker's boards get 2.9 times the average share.
const MIX: [(&str, f64); 10] = [
    ("debit", 20.0),
    ("incrby", 20.0),
    ("get", 35.0),
    ("set", 20.0),
    ("hgetall", 5.0),
    ("hincrby", 10.0),
    ("zincrby", 58.0),
    ("zrevrank", 11.6),
    ("zrevrange", 2.9),
    ("zadd", 5.0),
];

/// Encoded commands, and the shard of each.
#[derive(Default)]
struct Requests {
    bytes: Vec<u8>,
    shards: Vec<usize>,
}

impl Requests {
    fn push(&mut self, shard: usize, line: &str) {
        encode_command(&mut self.bytes, &line.split(' ').map(str::as_bytes).collect::<Vec<_>>());
        self.shards.push(shard % SHARDS);
    }
}

struct Players {
    rng: SmallRng,
    board_sizes: Vec<usize>,
    boards: WeightedIndex<usize>,
}

impl Players {
    fn new() -> Players {
        let weight = |board: usize| ((board + 1) as f64).powf(-0.99);
        let scale = PLAYERS as f64 / (0..1000).map(weight).sum::<f64>();
        let sizes = (0..1000).step_by(WORKERS).map(|board| (weight(board) * scale) as usize);
        let board_sizes: Vec<_> = sizes.collect();
        let boards = WeightedIndex::new(&board_sizes).unwrap();
        Players { rng: SmallRng::seed_from_u64(1), board_sizes, boards }
    }

    fn member(&self, board: usize, n: usize) -> usize {
        n * (PLAYERS / self.board_sizes[board])
    }

    fn add(&mut self, name: &str, requests: &mut Requests) {
        let shard = self.rng.random_range(0..PLAYERS / WORKERS);
        let (me, n) = (shard * WORKERS, self.rng.random_range(1..=20));
        let board = if name.ends_with("-big") { 0 } else { self.rng.sample(&self.boards) };
        let place = self.rng.random_range(0..self.board_sizes[board]);
        let (member, queue) = (self.member(board, place), board % 16);
        let state = "x".repeat(self.rng.random_range(64..=256));
        let (shard, line) = match name.trim_end_matches("-big") {
            "debit" | "incrby" => (shard, format!("{name} gold:{{{me}}} {n}")),
            "get" => (shard, format!("get state:{{{me}}}")),
            "set" => (shard, format!("set state:{{{me}}} {state}")),
            "set-ex" => (shard, format!("set state:{{{me}}} {state} ex 60")),
            "hgetall" => (shard, format!("hgetall inv:{{{me}}}")),
            "hincrby" => (shard, format!("hincrby inv:{{{me}}} {} 1", n % 16)),
            "zincrby" => (board, format!("zincrby board:{{{board}}} {n} {member}")),
            "zrevrank" => (board, format!("zrevrank board:{{{board}}} {member}")),
            "zrevrange" => (board, format!("zrevrange board:{{{board}}} 0 9 withscores")),
            _ if n <= 2 => (queue, format!("zpopmin queue:{{{queue}}} 10")),
            _ => (queue, format!("zadd queue:{{{queue}}} {} {me}", me % 3001)),
        };
        requests.push(shard, &line);
    }
}

struct Worker {
    stores: Vec<(Store, Changes)>,
    /// Each shard's redo, since it was last cleared.
    logs: Vec<Vec<Vec<u8>>>,
}

impl Worker {
    #[inline(never)]
    fn run(&mut self, requests: &Requests, prefetch: bool) -> Duration {
        let started = Instant::now();
        let (mut rest, mut replies) = (&requests.bytes[..], Vec::new());
        let (mut batch, mut hints) = (Vec::new(), Vec::new());
        for shards in requests.shards.chunks(MAX_BATCH) {
            for &shard in shards {
                let command;
                (command, rest) = Command::parse(rest).unwrap();
                hints.push(self.stores[shard].0.hint(command));
                batch.push((shard, command));
            }
            if prefetch {
                Store::prefetch(shards.iter().map(|&shard| &self.stores[shard].0), &mut hints);
            }
            replies.clear();
            for ((shard, command), hint) in batch.drain(..).zip(hints.drain(..)) {
                let ((store, changes), now) =
                    (&mut self.stores[shard], WallTime(1_800_000_000_000));
                store.execute_within(
                    (command, []),
                    &hint,
                    now,
                    changes,
                    &mut replies,
                    Limits::NONE,
                );
            }
        }
        for ((_, changes), log) in self.stores.iter_mut().zip(&mut self.logs) {
            log.push(changes.seal().0);
        }
        started.elapsed()
    }

    /// Returns the growth of the process, and of the stores' own estimate, for each of `count`.
    fn load(&mut self, count: usize, mut add: impl FnMut(usize, &mut Requests)) -> (usize, usize) {
        let before = (resident_bytes(), self.memory_bytes());
        for start in (0..count).step_by(1000) {
            let mut requests = Requests::default();
            (start..count.min(start + 1000)).for_each(|n| add(n, &mut requests));
            self.run(&requests, true);
            self.logs.iter_mut().for_each(Vec::clear);
        }
        ((resident_bytes() - before.0) / count, (self.memory_bytes() - before.1) / count)
    }

    fn memory_bytes(&self) -> usize {
        self.stores.iter().map(|(store, _)| store.memory_bytes()).sum()
    }
}

fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/statm").expect("this benchmark needs Linux");
    status.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096
}

fn load(worker: &mut Worker, players: &mut Players) {
    let items: String = (0..16).map(|item| format!(" {item} {}", item % 10)).collect();
    let keys = worker.load(PLAYERS / WORKERS, |n, requests| {
        let (me, state) = (n * WORKERS, "x".repeat(players.rng.random_range(64..=256)));
        requests.push(n, &format!("set gold:{{{me}}} 1000000"));
        requests.push(n, &format!("set state:{{{me}}} {state}"));
        requests.push(n, &format!("hset inv:{{{me}}}{items}"));
    });
    let sizes = players.board_sizes.iter().enumerate();
    let places: Vec<_> =
        sizes.flat_map(|(board, &size)| (0..size).map(move |n| (board, n))).collect();
    let members = worker.load(places.len(), |n, requests| {
        let (board, place) = places[n];
        let (score, member) = (players.rng.random_range(0..1024), players.member(board, place));
        requests.push(board, &format!("zadd board:{{{board}}} {score} {member}"));
    });
    println!("bytes a player, resident (estimated): keys {} ({})", keys.0, keys.1);
    println!("                                      board {} ({})", members.0, members.1);
}

fn measure(worker: &mut Worker, players: &mut Players, name: &str) {
    let mix = WeightedIndex::new(MIX.map(|(_, weight)| weight)).unwrap();
    worker.logs.iter_mut().for_each(Vec::clear);
    let mut times = [Vec::new(), Vec::new()];
    for round in 0..ROUNDS {
        let mut requests = Requests::default();
        for _ in 0..ROUND {
            let name = if name == "mix" { MIX[players.rng.sample(&mix)].0 } else { name };
            players.add(name, &mut requests);
        }
        let prefetch = round % 8 != 0;
        times[usize::from(prefetch)].push(worker.run(&requests, prefetch));
    }
    let [plain, prefetched] = times.map(|times| median(times).as_nanos() as usize / ROUND);
    let redo = worker.logs.iter().flatten().map(Vec::len).sum::<usize>() / (ROUNDS * ROUND);
    println!("{name:14}{prefetched:6} ns{plain:6} ns without prefetch{redo:6} bytes of redo");
}

fn median(mut times: Vec<Duration>) -> Duration {
    times.sort();
    times[times.len() / 2]
}

/// Returns the times for the snapshot, for the log, and for putting the sorted sets in order.
fn reload(snapshot: &[u8], log: &[Vec<u8>]) -> (Store, [Duration; 3]) {
    let (mut loader, started) = (Loader::new(100), Instant::now());
    loader.apply(snapshot).unwrap();
    let loaded = started.elapsed();
    log.iter().for_each(|redo| loader.apply(redo).unwrap());
    let replayed = started.elapsed();
    let store = loader.finish();
    (store, [loaded, replayed - loaded, started.elapsed() - replayed])
}

/// Snapshots each shard, loads it, and replays the mix over it, as a restart would.
fn recover(worker: &mut Worker, players: &mut Players) {
    let (mut steps, mut snapshots) = (Vec::new(), vec![Vec::new(); SHARDS]);
    for ((store, _), snapshot) in worker.stores.iter().zip(&mut snapshots) {
        let (mut cursor, mut step, mut done) =
            (store.begin_snapshot(&Changes::default()), Vec::new(), false);
        while !done {
            let started = Instant::now();
            done = store.snapshot_step(&mut cursor, &mut step, 16 << 10);
            steps.push(started.elapsed());
            snapshot.append(&mut step);
        }
    }
    let (bytes, total) =
        (snapshots.iter().map(Vec::len).sum::<usize>(), steps.iter().sum::<Duration>());
    println!("snapshot: {} MB in {total:.2?}, {:.1?} a step", bytes / 1_000_000, median(steps));
    measure(worker, players, "mix");
    let (mut loading, mut replaying) = (Duration::ZERO, Duration::ZERO);
    let mut copies = Vec::new();
    for (shard, snapshot) in snapshots.iter().enumerate() {
        let (copy, [load, replay, sort]) = reload(snapshot, &worker.logs[shard]);
        (loading, replaying) = (loading + load + sort, replaying + replay);
        assert_eq!(copy.digest(), worker.stores[shard].0.digest());
        copies.push(copy);
    }
    let each = replaying.as_nanos() as usize / (ROUNDS * ROUND);
    println!("load: {loading:.2?}; replay: {each} ns for each command of the mix");
}

/// The shard with the largest board, as after a kill: its snapshot, then two million moves.
fn recover_big(worker: &mut Worker, players: &mut Players) {
    let (mut cursor, mut snapshot) =
        (worker.stores[0].0.begin_snapshot(&Changes::default()), Vec::new());
    worker.stores[0].0.snapshot_step(&mut cursor, &mut snapshot, usize::MAX);
    measure(worker, players, "zincrby-big");
    let (copy, [load, replay, sort]) = reload(&snapshot, &worker.logs[0]);
    println!("largest shard: load {load:.2?}, replay {replay:.2?}, sort {sort:.2?}");
    assert_eq!(copy.digest(), worker.stores[0].0.digest());
}

/// Lets the deadlines from `set-ex` pass.
fn expire(worker: &mut Worker) {
    const KEYS: usize = 128;
    let mut calls = Vec::new();
    for (store, changes) in &mut worker.stores {
        let mut more = true;
        while more {
            let started = Instant::now();
            more = store.expire(WallTime(u64::MAX), changes, KEYS);
            changes.seal();
            calls.push(started.elapsed());
        }
    }
    println!("expiry: {} ns a key", median(calls).as_nanos() as usize / KEYS);
}

fn main() {
    let stores = (0..SHARDS).map(|shard| (Store::new(shard as u64), Changes::default())).collect();
    let (mut worker, mut players) =
        (Worker { stores, logs: vec![Vec::new(); SHARDS] }, Players::new());
    load(&mut worker, &mut players);
    let mut names: Vec<_> = std::env::args().skip(1).collect();
    if names.is_empty() {
        let others = ["zincrby-big", "zrevrank-big", "recover", "recover-big", "set-ex", "expire"];
        names = MIX.iter().map(|&(name, _)| name).chain(others).map(String::from).collect();
    }
    for name in names {
        match name.as_str() {
            "recover" => recover(&mut worker, &mut players),
            "recover-big" => recover_big(&mut worker, &mut players),
            "expire" => expire(&mut worker),
            name => measure(&mut worker, &mut players, name),
        }
    }
}
