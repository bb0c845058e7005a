//! Counts the bytes that loads read, so that a long load can be told from one that is stuck.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::ReadFile;

/// A large record is counted in steps of this size.
const STEP_BYTES: usize = 256 << 10;

/// Clones share one count, which any thread may read while others add to it.
#[derive(Clone, Default)]
pub struct ReadMeter(Arc<AtomicU64>);

impl ReadMeter {
    pub fn bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn watch(&self, file: Box<dyn ReadFile>) -> Box<dyn ReadFile> {
        Box::new(Metered { file, meter: self.clone() })
    }
}

struct Metered {
    file: Box<dyn ReadFile>,
    meter: ReadMeter,
}

impl ReadFile for Metered {
    fn size(&self) -> u64 {
        self.file.size()
    }

    fn read_at(&mut self, mut offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        for step in buffer.chunks_mut(STEP_BYTES) {
            self.file.read_at(offset, step)?;
            offset += step.len() as u64;
            self.meter.0.fetch_add(step.len() as u64, Ordering::Relaxed);
        }
        Ok(())
    }
}
