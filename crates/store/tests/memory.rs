//! What values take with the real sizes of blocks, which the crate's own tests make tiny.

use tidemark_command::{Command, Reply, encode_command};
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

fn run(store: &mut Store, changes: &mut Changes, line: &str) -> Reply {
    let (mut encoded, mut out) = (Vec::new(), Vec::new());
    encode_command(&mut encoded, &line.split(' ').map(str::as_bytes).collect::<Vec<_>>());
    store.execute(Command::parse(&encoded).unwrap().0, WallTime(0), changes, &mut out);
    Reply::decode(&out).unwrap().0
}

#[test]
fn a_wide_hash_of_counters_takes_a_few_bytes_for_each() {
    let (mut store, mut changes) = (Store::new(0), Changes::default());
    for (key, field) in (0..100).flat_map(|key| (0..500).map(move |field| (key, field))) {
        run(&mut store, &mut changes, &format!("hincrby inv:{key} {field} 1"));
    }
    assert!(store.memory_bytes() < 100 * 500 * 4, "{} bytes", store.memory_bytes());
}

/// Its count takes two more bytes from 255 fields on, and it becomes a table at 513.
#[test]
fn a_hash_keeps_its_fields_through_every_width_and_through_snapshots_and_undo() {
    let (mut store, mut changes) = (Store::new(0), Changes::default());
    let check = |store: &mut Store, count: i64| {
        let mut copy = Store::new(1);
        let (mut cursor, mut bytes) = (store.begin_snapshot(&Changes::default()), Vec::new());
        while !store.snapshot_step(&mut cursor, &mut bytes, 1 << 10) {}
        copy.apply(&bytes).unwrap();
        for store in [store, &mut copy] {
            let mut ask = |line: &str| run(store, &mut Changes::default(), line);
            assert_eq!(ask("hlen h"), Reply::Int(count));
            assert_eq!(ask(&format!("hexists h {count}")), Reply::Int(0));
            let values = (0..count).map(|field| ask(&format!("hstrlen h {field}")));
            assert!(values.eq((0..count).map(|it| Reply::Int(if it % 7 == 0 { 3 } else { 1 }))));
        }
    };
    for most in [300, 520] {
        let mut undos = Vec::new();
        for field in 0..most {
            let value = if field % 7 == 0 { 999 } else { 1 };
            run(&mut store, &mut changes, &format!("hset h {field} {value}"));
            undos.push(changes.seal().1);
            check(&mut store, field + 1);
        }
        while let Some(undo) = undos.pop() {
            store.undo(undo);
            check(&mut store, undos.len() as i64);
        }
    }
}
