//! Writing a reply.

use crate::data::{Scalar, Score};
use crate::reply::Item;

/// Proof that something was written: a command cannot succeed without one.
pub struct Done(());

pub struct Out<'r> {
    pub bytes: &'r mut Vec<u8>,
    /// No bulk string takes `bytes` past this length.
    pub limit: usize,
    /// How long those would have been that are left out for that reason.
    pub omitted_bytes: usize,
}

impl Out<'_> {
    #[inline(always)]
    pub fn item(&mut self, item: Item) -> Done {
        item.encode(self.bytes);
        Done(())
    }

    #[inline]
    pub fn ok(&mut self) -> Done {
        self.item(Item::Status("OK"))
    }

    #[inline]
    pub fn nil(&mut self) -> Done {
        self.item(Item::Nil)
    }

    #[inline]
    pub fn int(&mut self, n: impl Into<i64>) -> Done {
        self.item(Item::Int(n.into()))
    }

    #[inline]
    pub fn count(&mut self, n: usize) -> Done {
        self.int(n as i64)
    }

    #[inline]
    pub fn array(&mut self, len: usize) -> Done {
        self.item(Item::Array(len))
    }

    #[inline(always)]
    pub fn bulk(&mut self, bytes: &[u8]) -> Done {
        if self.bytes.len() + bytes.len() > self.limit {
            self.omitted_bytes += 1 + bytes.len();
            return Done(());
        }
        self.item(Item::Bulk(bytes))
    }

    /// A bulk string, or nil.
    #[inline]
    pub fn string(&mut self, value: Option<Scalar>) -> Done {
        match value {
            Some(value) => value.with_bytes(|bytes| self.bulk(bytes)),
            None => self.nil(),
        }
    }

    /// A double, or nil.
    #[inline]
    pub fn score(&mut self, score: Option<Score>) -> Done {
        self.item(score.map_or(Item::Nil, |score| Item::Double(score.get())))
    }

    /// An aggregate of bulk strings.
    pub fn bulks(&mut self, head: fn(usize) -> Item<'static>, all: &[impl AsRef<[u8]>]) -> Done {
        let done = self.item(head(all.len()));
        all.iter().for_each(|bytes| _ = self.bulk(bytes.as_ref()));
        done
    }
}
