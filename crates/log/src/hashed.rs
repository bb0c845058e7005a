//! Blocks and chunks on their way to a writer, and the hashes that go with them.

use tidemark_dpr::Position;
use tidemark_proto::copy::Payload;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// The last blocks before a position, oldest first, for a new owner to give to copies that lack them.
#[derive(Default)]
pub struct Recent {
    pub(crate) base: Position,
    pub(crate) blocks: Vec<Vec<u8>>,
}

/// Hashes a block or a chunk while it grows. Its newest bytes are in the cache then, whereas at a
/// seal the event loop would have to stop and fetch them all again.
#[derive(Clone, Default)]
pub struct RunningHash {
    state: Xxh3Default,
    bytes: usize,
}

impl RunningHash {
    const STEP_BYTES: usize = 4 << 10;

    /// `so_far` must begin with whatever was given before.
    #[inline]
    pub fn follow(&mut self, so_far: &[u8]) {
        if so_far.len() >= self.bytes + Self::STEP_BYTES {
            self.state.update(&so_far[self.bytes..]);
            self.bytes = so_far.len();
        }
    }

    /// Also starts again, for the next.
    pub fn finish(&mut self, whole: Vec<u8>) -> Hashed {
        if self.bytes == 0 {
            return whole.into();
        }
        let RunningHash { mut state, bytes } = std::mem::take(self);
        state.update(&whole[bytes..]);
        Hashed { hash: state.digest(), bytes: whole }
    }
}

/// A block or a chunk, ready for a [`Writer`](crate::Writer).
pub struct Hashed {
    pub(crate) hash: u64,
    pub(crate) bytes: Vec<u8>,
}

impl Hashed {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl<T: Into<Vec<u8>>> From<T> for Hashed {
    fn from(bytes: T) -> Hashed {
        let bytes = bytes.into();
        Hashed { hash: xxh3_64(&bytes), bytes }
    }
}

impl From<Hashed> for Payload {
    fn from(Hashed { hash, bytes }: Hashed) -> Payload {
        Payload { hash, bytes: bytes.into() }
    }
}
