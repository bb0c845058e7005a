//! Commands on a bare store.

use tidemark_command::{Command, Reply, encode_command};
use tidemark_store::{Changes, Hint, Limits, Store};

use crate::START;

/// Past this a run only tests the allocator.
const MAX_BYTES: usize = 1 << 20;
const ROOMY: Limits =
    Limits { work: 10_000_000, memory_bytes: MAX_BYTES, reply_bytes: MAX_BYTES, ..Limits::NONE };

/// Runs encoded commands on a new store, and returns it unless it grew too large. `knob` varies the limits.
///
/// Each command gives one reply, and redo, undo and a snapshot all agree with it. Each is first tried under
/// tight limits, and a refusal must leave no trace.
pub fn assert_recoverable(commands: impl Iterator<Item = Vec<u8>>, knob: usize) -> Option<Store> {
    let (mut store, mut replayed, mut undos) = (Store::new(1), Store::new(2), Vec::new());
    let mut now = START.wall;
    for encoded in commands {
        let Ok((command, _)) = Command::parse(&encoded) else { continue };
        let (before, mut changes, mut reply) = (store.digest(), Changes::default(), Vec::new());
        let memory_bytes = store.memory_bytes() + knob % 7 * 10_000;
        let tight = Limits { work: knob * 97 % 5000, memory_bytes, reply_bytes: 64, ..ROOMY };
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
            return None;
        }
        assert!(reply.is_empty() || Reply::decode(&reply).unwrap().1.is_empty());
        now.0 += 400;
        store.expire(now, &mut changes, 1);
        let (redo, undo) = changes.seal();
        replayed.apply(&redo).unwrap();
        assert_eq!(replayed.digest(), store.digest());
        undos.push((undo, before));
    }
    let (mut cursor, mut snapshot, mut loaded) = (store.begin_snapshot(&Changes::default()), vec![], Store::new(3));
    while !store.snapshot_step(&mut cursor, &mut snapshot, 64) {}
    loaded.apply(&snapshot).unwrap();
    assert_eq!(loaded.digest(), store.digest());
    for (undo, before) in undos.into_iter().rev() {
        store.undo(undo);
        assert_eq!(store.digest(), before);
    }
    Some(loaded)
}

/// The reply to one command.
pub fn run(store: &mut Store, words: &[&[u8]]) -> Reply {
    let (mut encoded, mut reply) = (Vec::new(), Vec::new());
    encode_command(&mut encoded, words);
    let command = (Command::parse(&encoded).unwrap().0, []);
    let changes = &mut Changes::default();
    let execution =
        store.execute_within(command, &Hint::NONE, START.wall, changes, &mut reply, ROOMY);
    if execution.refusal.is_some() { Reply::Nil } else { Reply::decode(&reply).unwrap().0 }
}
