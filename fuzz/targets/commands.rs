//! Any commands into a store: each gives one reply, and redo, undo and a snapshot all agree with it.
//! Each is first tried under tight limits, and a refusal must leave no trace.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_command::{Command, Reply};
use tidemark_fuzz::{START, command_from};
use tidemark_store::{Changes, Limits, SnapshotCursor, Store};

/// Past this a run only tests the allocator.
const MAX_BYTES: usize = 1 << 20;
const ROOMY: Limits =
    Limits { work: 10_000_000, memory_bytes: MAX_BYTES, reply_bytes: MAX_BYTES, ..Limits::NONE };

fuzz_target!(|input: &[u8]| {
    let (mut store, mut replayed, mut undos) = (Store::new(1), Store::new(2), Vec::new());
    let mut now = START.wall;
    for line in input.split(|&byte| byte == b'\n') {
        let encoded = command_from(line);
        let Ok((command, _)) = Command::parse(&encoded) else { continue };
        let (before, mut changes, mut reply) = (store.digest(), Changes::default(), Vec::new());
        // The fuzzer varies the limits by way of the input's length.
        let memory_bytes = store.memory_bytes() + input.len() % 7 * 10_000;
        let tight =
            Limits { work: input.len() * 97 % 5000, memory_bytes, reply_bytes: 64, ..ROOMY };
        for limits in [tight, Limits { work: 200_000, ..tight }, ROOMY] {
            let mut hints = [store.hint(command)];
            Store::prefetch([&store].into_iter(), &mut hints);
            let execution = store.execute_within(
                (command, []),
                &hints[0],
                now,
                &mut changes,
                &mut reply,
                limits,
            );
            if execution.refusal.is_none() {
                break;
            }
            assert_eq!((store.digest(), changes.bytes(), reply.len()), (before, 0, 0));
        }
        if store.memory_bytes() + reply.len() > MAX_BYTES {
            return;
        }
        assert!(reply.is_empty() || Reply::decode(&reply).unwrap().1.is_empty());
        now.0 += 400;
        store.expire(now, &mut changes, 1);
        let (redo, undo) = changes.seal();
        replayed.apply(&redo).unwrap();
        assert_eq!(replayed.digest(), store.digest());
        undos.push((undo, before));
    }
    let (mut cursor, mut snapshot, mut loaded) = (SnapshotCursor::default(), vec![], Store::new(3));
    while !store.snapshot_step(&mut cursor, &mut snapshot, 64) {}
    loaded.apply(&snapshot).unwrap();
    assert_eq!(loaded.digest(), store.digest());
    for (undo, before) in undos.into_iter().rev() {
        store.undo(undo);
        assert_eq!(store.digest(), before);
    }
});
