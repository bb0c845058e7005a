//! A trial: snapshots made by folding the log, so that the event loop reads no keys for them.
//!
//! A snapshot begins at the tip as usual. Once that position is committed, a thread loads it from
//! this node's files into a scratch store, and walks that. The event loop only passes chunks on.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;

use tidemark_dpr::{Position, ReceiptsCursor, ShardId};
use tidemark_log::{Hashed, Replica, Volume};
use tidemark_store::SnapshotCursor;

use super::disk::{Recovered, pack};

const MAX_QUEUED_CHUNKS: usize = 4;
const CHUNK_BYTES: usize = 512 << 10;
const RECEIPTS_IN_A_CHUNK: usize = 10_000;

/// If the channel closes before `End`, the files could not be read.
pub(super) enum Folded {
    Chunk(Hashed),
    End,
}

pub(super) fn start(
    volume: &Arc<dyn Volume>,
    cluster: u128,
    shard: ShardId,
    position: Position,
) -> Receiver<Folded> {
    let (sender, chunks) = sync_channel(MAX_QUEUED_CHUNKS);
    let replica = Replica::new(volume.shard(shard), cluster, shard);
    let builder = thread::Builder::new().name("fold".to_owned());
    let _ = builder.spawn(move || fold(replica, position, &sender));
    chunks
}

fn fold(mut replica: Replica, position: Position, out: &SyncSender<Folded>) -> Option<()> {
    super::threads::yield_to_requests();
    let mut scratch = Recovered::new(position.checksum);
    replica.read_in_one_pass(position, &mut |payload| scratch.apply(payload))?;
    let send = |(chunk, is_done): (Vec<u8>, bool)| {
        if !chunk.is_empty() {
            out.send(Folded::Chunk(chunk.into())).ok()?;
        }
        Some(is_done)
    };
    let (mut keys, mut receipts) = (SnapshotCursor::default(), ReceiptsCursor::default());
    loop {
        let mut chunk = Vec::with_capacity(CHUNK_BYTES + CHUNK_BYTES / 8);
        let is_done = scratch.store.snapshot_step(&mut keys, &mut chunk, CHUNK_BYTES);
        if send(pack(chunk, |_| is_done))? {
            break;
        }
    }
    let mut step =
        |out: &mut _| scratch.receipts.snapshot_step(&mut receipts, out, RECEIPTS_IN_A_CHUNK);
    while !send(pack(Vec::new(), &mut step))? {}
    out.send(Folded::End).ok()
}
