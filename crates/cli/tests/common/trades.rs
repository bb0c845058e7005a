//! A load whose state shows whether each session has kept an exact prefix.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};

use redis::RedisResult;

use super::{Client, Cluster};

const TRADERS: usize = 4;
/// Each trader's session goes round this many accounts, which lie on all the shards.
pub const ACCOUNTS: usize = 24;

/// Sessions that pass a coin round a ring of accounts: a debit here, then a credit there. Each
/// account counts both, and appends every debit to a list, since a list shows a replay done twice.
pub struct Trades {
    pub is_over: Arc<AtomicBool>,
    pub threads: Vec<JoinHandle<RedisResult<()>>>,
}

impl Trades {
    /// Returns once every trader has been round once, and that is committed.
    pub fn start(cluster: &Cluster) -> Trades {
        let is_over = Arc::new(AtomicBool::new(false));
        let start = |trader| {
            let (mut client, is_over) = (cluster.connect(), is_over.clone());
            go_round(&mut client, trader).unwrap();
            client.commit();
            thread::spawn(move || {
                while !is_over.load(Relaxed) {
                    go_round(&mut client, trader)?;
                }
                Ok(())
            })
        };
        Trades { threads: (0..TRADERS).map(start).collect(), is_over }
    }

    pub fn finish(self) -> RedisResult<()> {
        self.is_over.store(true, Relaxed);
        self.threads.into_iter().try_for_each(|thread| thread.join().unwrap())
    }
}

fn go_round(client: &mut Client, trader: usize) -> RedisResult<()> {
    let mut pipe = redis::pipe();
    for account in 0..ACCOUNTS {
        pipe.rpush(format!("debits:{trader}:{account}"), "coin");
        pipe.incr(format!("credits:{trader}:{}", (account + 1) % ACCOUNTS), 1);
    }
    pipe.exec(&mut client.0)
}

/// Checks that what remains of each session is an exact prefix, so that no credit lacks its debit.
/// Returns how many whole rounds the slowest has made.
pub fn audit(cluster: &Cluster) -> u64 {
    let mut client = cluster.connect();
    let mut count = |command: String| client.call::<Option<u64>>(&command).unwrap().unwrap_or(0);
    let rounds = (0..TRADERS).map(|trader| {
        let steps = (0..ACCOUNTS).flat_map(|account| {
            let next = (account + 1) % ACCOUNTS;
            [format!("LLEN debits:{trader}:{account}"), format!("GET credits:{trader}:{next}")]
        });
        let counts: Vec<u64> = steps.map(&mut count).collect();
        let (first, last) = (counts[0], counts[counts.len() - 1]);
        assert!(counts.is_sorted_by(|a, b| a >= b) && first - last <= 1, "no prefix: {counts:?}");
        last
    });
    rounds.min().unwrap()
}
