//! Applying a large load on a second thread, while the first goes on reading and verifying it.
//!
//! A small load starts no thread, and so neither does the simulator.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, ScopedJoinHandle};

/// This much is applied by the thread that reads it.
const SMALL_LOAD_BYTES: usize = 8 << 20;
/// Payloads are handed over in batches of about this size, and the reader stays this many ahead.
const BATCH_BYTES: usize = 1 << 20;
const BATCHES_AHEAD: usize = 16;

type Outcome = Result<(), String>;

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    lens: Vec<usize>,
}

impl Batch {
    fn apply(&self, apply: &mut impl FnMut(&[u8]) -> Outcome) -> Outcome {
        let mut rest = &self.bytes[..];
        self.lens.iter().try_for_each(|&len| apply(rest.split_off(..len).expect("it was added")))
    }
}

/// Gives `apply` the payloads that `read` gives to its argument, in order. `read` may hear late of one
/// that was rejected, or never, so the result is then `None`.
pub fn apply_beside<T>(
    apply: impl FnMut(&[u8]) -> Outcome + Send,
    read: impl FnOnce(&mut dyn FnMut(&[u8]) -> Outcome) -> Option<T>,
) -> Option<T> {
    thread::scope(|scope| {
        let (mut own, mut own_bytes, mut batch) = (Some(apply), 0, Batch::default());
        let mut helper: Option<(SyncSender<Batch>, ScopedJoinHandle<Outcome>)> = None;
        let result = read(&mut |payload| {
            if let Some(mut apply) = own.take_if(|_| own_bytes > SMALL_LOAD_BYTES) {
                let (sender, batches) = sync_channel::<Batch>(BATCHES_AHEAD);
                let work = move || batches.into_iter().try_for_each(|it| it.apply(&mut apply));
                let thread = thread::Builder::new().name("load".into()).spawn_scoped(scope, work);
                helper = thread.ok().map(|thread| (sender, thread));
            }
            if let Some(apply) = &mut own {
                own_bytes += payload.len();
                return apply(payload);
            }
            let (sender, _) = helper.as_ref().ok_or("cannot start a thread")?;
            batch.bytes.reserve(BATCH_BYTES.saturating_sub(batch.bytes.len()));
            batch.bytes.extend_from_slice(payload);
            batch.lens.push(payload.len());
            if batch.bytes.len() >= BATCH_BYTES / 2 {
                sender
                    .send(std::mem::take(&mut batch))
                    .or(Err("an earlier payload was rejected"))?;
            }
            Ok(())
        });
        let Some((sender, thread)) = helper else { return result.filter(|_| own.is_some()) };
        // It fails only if the thread has, which shows next.
        let _ = sender.send(batch);
        drop(sender);
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).ok().and(result)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which payloads of 100 kB were applied, and whether the load worked.
    fn load(count: u32, rejected: Option<u32>) -> (Vec<u32>, bool) {
        let mut applied = Vec::new();
        let apply = |payload: &[u8]| {
            let number = u32::from_le_bytes(*payload.last_chunk().unwrap());
            applied.push(number);
            if Some(number) == rejected { Err("corrupt".to_owned()) } else { Ok(()) }
        };
        let read = |apply: &mut dyn FnMut(&[u8]) -> Outcome| {
            (0..count).try_for_each(|it| apply(&it.to_le_bytes().repeat(25_000))).ok()
        };
        let has_worked = apply_beside(apply, read).is_some();
        (applied, has_worked)
    }

    #[test]
    fn every_payload_is_applied_in_order_and_one_that_is_rejected_fails_the_load() {
        for count in [1, 85, 86, 500] {
            assert_eq!(load(count, None), ((0..count).collect(), true));
            for bad in [0, count / 2, count - 1] {
                assert_eq!(load(count, Some(bad)), ((0..=bad).collect(), false));
            }
        }
    }
}
