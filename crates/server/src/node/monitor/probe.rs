//! Measures reply and commit latency as a client would, so that the hot path need not.
//!
//! Ten times a second a new session reads a missing key on the next shard, and waits for that read
//! to commit. A read opens a version like any other operation, so the probe runs only while someone
//! is collecting its readings, and an unwatched idle cluster stays idle.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use tidemark_client::{Call, Completion, ConnectError, Mode, Options, Reactor};
use tidemark_dpr::{NodeId, ShardId, Time};
use tidemark_store::{encode_command, shard_of, slot_of};

use crate::node::Cluster;

const INTERVAL: Duration = Duration::from_millis(100);
/// For the reply, and again for the commit. With the interval, it bounds the probes under way.
const TIMEOUT: Duration = Duration::from_secs(5);
const STOP_UNWATCHED_AFTER: Duration = Duration::from_secs(150);

const REPLY_BUCKETS_S: [f64; 11] =
    [0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.05, 0.25, 1.0, 5.0];
const COMMIT_BUCKETS_S: [f64; 10] = [0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1.0, 5.0];

#[derive(Clone)]
pub struct Readings {
    pub reply_s: Histogram,
    pub commit_s: Histogram,
    pub failures: Counter,
}

#[derive(Clone)]
pub struct Probe {
    pub readings: Readings,
    options: Options,
    shards: usize,
    /// `Some` exactly while its thread runs.
    watched_at: Arc<Mutex<Option<Instant>>>,
}

enum Awaiting {
    Reply { since: Time },
    Commit { since: Time },
}

impl Probe {
    pub fn new(cluster: &Cluster, node: NodeId) -> Probe {
        let readings = Readings {
            reply_s: Histogram::new(REPLY_BUCKETS_S),
            commit_s: Histogram::new(COMMIT_BUCKETS_S),
            failures: Counter::default(),
        };
        let source_ip = cluster.machines[&node].source_ip();
        let options =
            Options { seeds: cluster.seeds(node), source_ip, security: cluster.security() };
        Probe { readings, options, shards: cluster.config.shards, watched_at: Arc::default() }
    }

    pub fn keep_going(&self) {
        let mut watched_at = self.watched_at.lock().unwrap();
        if watched_at.replace(Instant::now()).is_none() {
            let probe = self.clone();
            let run = move || {
                if let Err(error) = probe.run() {
                    tracing::warn!("the latency probe has stopped: {error}");
                    *probe.watched_at.lock().unwrap() = None;
                }
            };
            if std::thread::Builder::new().name("probe".into()).spawn(run).is_err() {
                *watched_at = None;
            }
        }
    }

    fn run(&self) -> Result<(), ConnectError> {
        let mut reactor = Reactor::new(&self.options)?;
        let start = rand::random_range(0..self.shards);
        for shard in ShardId::all(self.shards).cycle().skip(start) {
            let is_stale = |at: &mut Instant| at.elapsed() > STOP_UNWATCHED_AFTER;
            if self.watched_at.lock().unwrap().take_if(is_stale).is_some() {
                break;
            }
            let next = self.send(&mut reactor, shard) + INTERVAL;
            while reactor.now().time < next {
                reactor.turn(Some(next - reactor.now().time))?;
                while let Some(completion) = reactor.core().poll_completion() {
                    self.note(&mut reactor, completion);
                }
            }
        }
        Ok(())
    }

    fn send(&self, reactor: &mut Reactor<Awaiting>, shard: ShardId) -> Time {
        let mut keys = (0..).map(|number: u32| format!("tidemark-probe:{number}"));
        let key = keys.find(|key| shard_of(slot_of(key.as_bytes()), self.shards) == shard);
        let mut commands = Vec::new();
        encode_command(&mut commands, &[b"EXISTS", key.expect("keys never run out").as_bytes()]);
        let (now, session) = (reactor.now(), reactor.core().new_session());
        let deadline = Some(now.time + TIMEOUT);
        let call = Call { shard, commands: &commands, operations: 1, mode: Mode::Native, deadline };
        reactor.core().submit(now, session, call, Awaiting::Reply { since: now.time });
        now.time
    }

    fn note(&self, reactor: &mut Reactor<Awaiting>, completion: Completion<Awaiting>) {
        let (now, Completion { session, tag, result }) = (reactor.now(), completion);
        match tag {
            _ if result.is_err() => drop(self.readings.failures.inc()),
            Awaiting::Reply { since } => {
                self.readings.reply_s.observe((now.time - since).as_secs_f64());
                let tag = Awaiting::Commit { since: now.time };
                reactor.core().wait_committed(now, session, Some(now.time + TIMEOUT), tag);
            }
            Awaiting::Commit { since } => {
                self.readings.commit_s.observe((now.time - since).as_secs_f64());
            }
        }
    }
}
