//! The replies that a receipt keeps.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::append::read_fresh;

/// A native client says when it has received this much, so that its slot need not keep it.
pub const LARGE_REPLIES_BYTES: usize = 4 << 10;
/// This much takes no memory outside its receipt. A slot keeps more only while it is in use.
pub const INLINE_REPLIES_BYTES: usize = 16;
/// About what the allocator adds to each block.
const BLOCK_OVERHEAD_BYTES: usize = 16;

/// A request's encoded replies. Every request has some, so an empty value means that they were
/// dropped after the client received them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Replies(SmallVec<[u8; INLINE_REPLIES_BYTES]>);

impl Replies {
    #[inline]
    pub fn new(bytes: &[u8]) -> Replies {
        Replies(SmallVec::from_slice(bytes))
    }

    /// Replaces them. Short ones go straight to their place, and not by way of the stack.
    #[inline(always)]
    pub fn set(&mut self, bytes: &[u8]) {
        match read_fresh(bytes) {
            Some(short) if !self.0.spilled() => {
                let padded = u128::from(u64::from_le_bytes(short)).to_le_bytes();
                self.0 = SmallVec::from_buf_and_len(padded, bytes.len());
            }
            _ => *self = Replies::new(bytes),
        }
    }

    #[inline]
    pub fn get(&self) -> Option<&[u8]> {
        (!self.0.is_empty()).then_some(&self.0)
    }

    /// The memory that they take outside their receipt.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        Replies::heap_bytes_for(self.0.len())
    }

    #[inline]
    pub fn heap_bytes_for(len: usize) -> usize {
        if len > INLINE_REPLIES_BYTES { len + BLOCK_OVERHEAD_BYTES } else { 0 }
    }
}

impl Serialize for Replies {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Replies {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Replies, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Replies::new)
    }
}
