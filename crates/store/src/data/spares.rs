//! Entries that were just overwritten, kept by size for the next overwrite.
//!
//! Their memory is still cached. The allocator would instead wait for its own records of a cold
//! page to free one, and hand out another block that is just as cold.

use super::Entry;

/// Sizes are multiples of this.
const STEP_BYTES: usize = 16;
const MAX_BYTES: usize = 1024;
const MAX_OF_A_SIZE: usize = 32;

#[derive(Default)]
pub struct Spares(Vec<Vec<Entry>>);

impl Spares {
    #[inline]
    pub fn take(&mut self, bytes: usize) -> Option<Entry> {
        self.0.get_mut(bytes / STEP_BYTES)?.pop()
    }

    #[inline]
    pub fn give(&mut self, bytes: usize, entry: Entry) {
        let size = bytes / STEP_BYTES;
        if bytes <= MAX_BYTES && size >= self.0.len() {
            self.0.resize_with(size + 1, Vec::new);
        }
        if let Some(spares) = self.0.get_mut(size).filter(|spares| spares.len() < MAX_OF_A_SIZE) {
            spares.push(entry);
        }
    }
}
