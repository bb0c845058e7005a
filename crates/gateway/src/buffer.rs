//! Bytes that are appended at one end and taken from the other.

/// What an empty buffer keeps allocated, so that ordinary commands and replies allocate nothing.
const KEPT_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub struct Buffer {
    bytes: Vec<u8>,
    taken: usize,
    /// How many have been taken and are no longer in `bytes`.
    dropped: usize,
}

impl Buffer {
    /// What has not been taken.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[self.taken..]
    }

    #[inline]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.taken..]
    }

    /// How many have ever been taken.
    #[inline]
    pub fn start(&self) -> usize {
        self.dropped + self.taken
    }

    /// How many have ever been appended.
    #[inline]
    pub fn end(&self) -> usize {
        self.dropped + self.bytes.len()
    }

    /// Only to append to.
    #[inline]
    pub fn tail(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    /// The rest moves down only once it is the smaller part, so each byte moves once on average.
    #[inline]
    pub fn take(&mut self, count: usize) {
        self.taken += count;
        let left = self.bytes.len() - self.taken;
        if left == 0 || self.taken > left.max(KEPT_BYTES) {
            self.dropped += self.taken;
            self.bytes.drain(..std::mem::take(&mut self.taken));
            self.bytes.shrink_to(KEPT_BYTES.max(2 * left));
        }
    }

    /// How much can be appended without allocating.
    #[inline]
    pub fn free_bytes(&self) -> usize {
        self.bytes.capacity() - self.bytes.len()
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.bytes.capacity()
    }
}
