//! What values take with the real sizes of blocks, which the crate's own tests make tiny.

use tidemark_command::{Command, encode_command};
use tidemark_dpr::WallTime;
use tidemark_store::{Changes, Store};

#[test]
fn a_stream_of_small_entries_takes_no_more_than_in_redis() {
    let (mut store, mut changes, mut encoded) = (Store::new(0), Changes::default(), Vec::new());
    encode_command(&mut encoded, &[b"xadd", b"s", b"*", b"a", b"1"]);
    let (xadd, _) = Command::parse(&encoded).unwrap();
    for n in 0..400_000 {
        store.execute(xadd, WallTime(1_800_000_000_000 + n / 300), &mut changes, &mut Vec::new());
    }
    assert!(store.memory_bytes() < 8 << 20, "{} bytes", store.memory_bytes());
}
