//! The contract's "Sessions over the Redis protocol", on real processes.
//!
//! With two shards on two nodes, keys tagged `{b}` are on node 0 and those tagged `{a}` on node 1.

mod activity;
mod blocking;
mod chains;
mod cluster;
mod cluster_moves;
mod cluster_shares;
#[path = "../common/mod.rs"]
mod common;
mod credentials;
mod databases;
mod fatal;
mod faults;
mod limits;
mod messages;
mod once;
mod ports;
mod raw;
mod receipts;
mod rights;
mod scripts;
mod sessions;
mod stock;
mod stopping;
mod users;
mod watch;

/// For a test that kills a worker in order to get a rollback, or pauses one in order to stall its shard.
const NO_RECOVERY: &str = "--on-crash rollback";
const TWO_NODES: &str = "--shards 2 --nodes 2 --workers 2 --gateway-threads 2";
