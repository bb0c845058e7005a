//! The coordinator's store: `embedded` for a coordinator that has it to itself, and in `etcd` for
//! several.

pub mod embedded;
pub mod etcd;
mod reserve;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Of one entry.
fn checksum(name: &str, value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(name.as_bytes()))
}
