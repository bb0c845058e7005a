//! A stock Redis client, and steady work for it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};

use redis::{FromRedisValue, RedisResult};
use tidemark_command::{shard_of, slot_of};

use super::{TIMEOUT, eventually};

/// A key that lives on `shard`.
pub fn key_on(shard: usize, shards: usize) -> String {
    let mut keys = (0..).map(|number| format!("counter:{number}"));
    keys.find(|key| shard_of(slot_of(key.as_bytes()), shards).index() == shard).unwrap()
}

/// Runs `read` with SIGCHLD blocked. If a child exits while its parent thread is spawning another, that
/// signal goes to any other thread. A read with a timeout then fails, and the library does not retry it.
fn uninterrupted<T>(read: impl FnOnce() -> T) -> T {
    let mask = |how| {
        // SAFETY: the set is initialised before it is used, and the old mask is not asked for.
        unsafe {
            let mut set = std::mem::zeroed();
            libc::sigemptyset(&mut set);
            libc::sigaddset(&mut set, libc::SIGCHLD);
            libc::pthread_sigmask(how, &set, std::ptr::null_mut());
        }
    };
    mask(libc::SIG_BLOCK);
    let result = read();
    mask(libc::SIG_UNBLOCK);
    result
}

/// One connection, and so one session.
pub struct Client(pub redis::Connection);

impl Client {
    pub fn connect(gateway: &str) -> Client {
        let client = redis::Client::open(format!("redis://{gateway}")).unwrap();
        let mut connection = client.get_connection().unwrap();
        connection.set_read_timeout(Some(TIMEOUT)).unwrap();
        // It would otherwise be answered only after each commit. The other two ports refuse this.
        if uninterrupted(|| redis::cmd("SESSION").arg("BEGIN").exec(&mut connection)).is_err() {
            let _ = uninterrupted(|| redis::cmd("RESET").exec(&mut connection));
        }
        Client(connection)
    }

    /// `command` is split at spaces.
    pub fn call<T: FromRedisValue>(&mut self, command: &str) -> RedisResult<T> {
        let words: Vec<_> = command.split(' ').collect();
        uninterrupted(|| redis::Cmd::new().arg(words).query(&mut self.0))
    }

    /// Waits until all that this session has done is committed.
    pub fn commit(&mut self) {
        eventually("a commit", || {
            let committed: u64 = self.call("SESSION WAIT 1000").unwrap();
            let info: std::collections::HashMap<String, redis::Value> =
                self.call("SESSION INFO").unwrap();
            info["issued"] == redis::Value::Int(committed as i64)
        });
    }

    /// Adds one to a counter on each shard, and returns them all.
    pub fn count(&mut self, shards: usize) -> Vec<u64> {
        (0..shards).map(|s| self.call(&format!("INCR {}", key_on(s, shards))).unwrap()).collect()
    }

    pub fn counters(&mut self, shards: usize) -> Vec<u64> {
        let mut get = |key| self.call::<Option<u64>>(&format!("GET {key}")).unwrap().unwrap_or(0);
        (0..shards).map(|shard| get(key_on(shard, shards))).collect()
    }
}

/// One session that counts on every shard without pause, and tolerates no error and no wrong count.
pub struct Load {
    rounds: Arc<AtomicU64>,
    is_over: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl Load {
    pub fn start(gateway: &str, shards: usize) -> Load {
        let mut client = Client::connect(gateway);
        let rounds = Arc::new(AtomicU64::new(client.counters(shards)[0]));
        let is_over = Arc::new(AtomicBool::new(false));
        let (done, must_stop) = (rounds.clone(), is_over.clone());
        let thread = thread::spawn(move || {
            while !must_stop.load(Relaxed) {
                assert_eq!(client.count(shards), vec![done.load(Relaxed) + 1; shards]);
                done.fetch_add(1, Relaxed);
            }
            client.commit();
        });
        let load = Load { rounds, is_over, thread };
        load.wait_for_progress();
        load
    }

    pub fn wait_for_progress(&self) {
        let goal = self.rounds.load(Relaxed) + 20;
        eventually("the load to go on", || {
            assert!(!self.thread.is_finished(), "the load has failed");
            self.rounds.load(Relaxed) >= goal
        });
    }

    /// Commits, and returns what every counter holds.
    pub fn finish(self) -> u64 {
        self.wait_for_progress();
        self.is_over.store(true, Relaxed);
        self.thread.join().unwrap();
        self.rounds.load(Relaxed)
    }
}
