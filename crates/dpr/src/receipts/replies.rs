//! The replies that a receipt keeps.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// A native client says when it has received this much, so that its slot need not keep it.
pub const LARGE_REPLIES_BYTES: usize = 4 << 10;
/// This much takes no memory outside its receipt. A slot keeps more only while it is in use.
pub const INLINE_REPLIES_BYTES: usize = 16;
/// About what the allocator adds to each block.
const BLOCK_OVERHEAD_BYTES: usize = 16;

/// Every request has a reply, so empty ones are those that have been dropped since they arrived.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Replies(SmallVec<[u8; INLINE_REPLIES_BYTES]>);

impl Replies {
    #[inline]
    pub fn new(bytes: &[u8]) -> Replies {
        Replies(SmallVec::from_slice(bytes))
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
