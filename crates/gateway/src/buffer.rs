//! Bytes that are appended at one end and taken from the other.

const MAX_SPARE_BUFFERS: usize = 8192;
const MAX_SPARE_BUFFER_BYTES: usize = 512;

/// What an empty buffer keeps allocated, so that ordinary commands and replies allocate nothing.
const KEPT_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub struct Buffer {
    bytes: Vec<u8>,
    taken: usize,
}

impl Buffer {
    /// What has not been taken.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[self.taken..]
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
            self.bytes.drain(..std::mem::take(&mut self.taken));
            self.bytes.shrink_to(KEPT_BYTES.max(2 * left));
        }
    }

    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.bytes.capacity()
    }
}

/// Empty buffers that a gateway's connections share, so that a reply which must wait its turn
/// allocates nothing.
#[derive(Default)]
pub struct SpareBuffers(Vec<Vec<u8>>);

impl SpareBuffers {
    #[inline]
    pub fn take(&mut self) -> Vec<u8> {
        self.0.pop().unwrap_or_default()
    }

    #[inline]
    pub fn give(&mut self, mut buffer: Vec<u8>) {
        let is_handy = (1..=MAX_SPARE_BUFFER_BYTES).contains(&buffer.capacity());
        if is_handy && self.0.len() < MAX_SPARE_BUFFERS {
            buffer.clear();
            self.0.push(buffer);
        }
    }
}
