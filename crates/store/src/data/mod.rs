//! The structures that hold values. None of them ever moves more than a few thousand elements at
//! once, however large it grows.

mod arena;
mod cells;
#[allow(unsafe_code)]
mod entry;
mod fields;
mod list;
mod packed;
#[allow(unsafe_code)]
mod region;
mod scalar;
mod score;
mod table;
mod text;
mod timers;
mod tree;
mod zset;

pub use cells::{CellName, Cells, NODE_BYTES};
pub use entry::{Entries, Entry, EntryMut, Value};
pub use fields::{FieldTable, Fields};
pub use list::{Index, List, ROOT_BYTES};
pub use packed::Packed;
pub use region::Region;
pub use scalar::{Scalar, numeral_word};
pub use score::{Score, Scored};
pub use table::{Bucket, Key, Place, Table, Walk, same};
pub use text::Text;
pub use tidemark_dpr::cache::prefetch_bytes as prefetch;
pub use timers::{Deadline, Timers};
pub use tree::{Handle, Node};
pub use zset::{MemberKey, Union, Zset, sort_scored};

/// The longest string or command. A snapshot carries a string whole, so it must fit well in a
/// frame.
pub const MAX_STRING_BYTES: usize = 64 << 20;

/// A value's type, as a user sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    String,
    Hash,
    Set,
    List,
    Zset,
    Stream,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Kind::String => "string",
            Kind::Hash => "hash",
            Kind::Set => "set",
            Kind::List => "list",
            Kind::Zset => "zset",
            Kind::Stream => "stream",
        }
    }
}

/// A value that has allocations of its own.
pub enum Collection {
    /// A hash or a set that has outgrown [`Packed`].
    Fields(Kind, FieldTable),
    List(List),
    Zset(Zset),
    Stream(Cells),
}

impl Collection {
    pub fn new(kind: Kind, seed: u64, region: &Region) -> Self {
        match kind {
            Kind::List => Collection::List(List::default()),
            Kind::Zset => Collection::Zset(Zset::new(seed, region)),
            Kind::Stream => Collection::Stream(Cells::default()),
            _ => Collection::Fields(kind, FieldTable::new(seed, region)),
        }
    }

    #[inline]
    pub fn kind(&self) -> Kind {
        match self {
            Collection::Fields(kind, _) => *kind,
            Collection::List(_) => Kind::List,
            Collection::Zset(_) => Kind::Zset,
            Collection::Stream(_) => Kind::Stream,
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Collection::Fields(_, fields) => fields.len(),
            Collection::List(list) => list.len(),
            Collection::Zset(zset) => zset.len(),
            Collection::Stream(cells) => cells.len(),
        }
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Collection::Fields(_, fields) => fields.memory_bytes(),
                Collection::List(list) => list.memory_bytes(),
                Collection::Zset(zset) => zset.memory_bytes(),
                Collection::Stream(cells) => cells.memory_bytes(),
            }
    }
}
