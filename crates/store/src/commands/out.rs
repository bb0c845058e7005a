//! Writing a reply.

use tidemark_command::reply::{Item, put_short_bulk};

use crate::data::{Scalar, Score, numeral_word};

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

    #[inline(always)]
    pub fn ok(&mut self) -> Done {
        self.item(Item::Status("OK"))
    }

    #[inline(always)]
    pub fn nil(&mut self) -> Done {
        self.item(Item::Nil)
    }

    #[inline(always)]
    pub fn int(&mut self, n: impl Into<i64>) -> Done {
        self.item(Item::Int(n.into()))
    }

    #[inline(always)]
    pub fn count(&mut self, n: usize) -> Done {
        self.int(n as i64)
    }

    #[inline(always)]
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
    #[inline(always)]
    pub fn string(&mut self, value: Option<Scalar>) -> Done {
        match value {
            Some(Scalar::Bytes(bytes)) => self.bulk(bytes),
            Some(Scalar::Int(n)) => self.digits(n),
            None => self.nil(),
        }
    }

    /// An integer as a bulk string. A short one is left to the check of the whole reply's length.
    #[inline(always)]
    fn digits(&mut self, n: i64) -> Done {
        let Some((text, len)) = numeral_word(n) else { return self.many_digits(n) };
        put_short_bulk(self.bytes, text, len);
        Done(())
    }

    fn many_digits(&mut self, n: i64) -> Done {
        self.bulk(itoa::Buffer::new().format(n).as_bytes())
    }

    /// A double, or nil.
    #[inline(always)]
    pub fn score(&mut self, score: Option<Score>) -> Done {
        self.item(score.map_or(Item::Nil, |score| Item::Double(score.get())))
    }

    /// A key of a map. Its value comes next.
    pub fn field(&mut self, name: &str) -> &mut Self {
        self.bulk(name.as_bytes());
        self
    }

    /// For a reply that has been appended to `bytes` by other means.
    pub fn written(&mut self) -> Done {
        Done(())
    }

    /// Somewhere to write elements before their number is known, to [`append`](Self::append) then.
    pub fn aside<'b>(&self, bytes: &'b mut Vec<u8>) -> Out<'b> {
        Out { bytes, limit: self.limit.saturating_sub(self.bytes.len()), omitted_bytes: 0 }
    }

    pub fn append(&mut self, aside: &Out) {
        self.bytes.extend_from_slice(aside.bytes);
        self.omitted_bytes += aside.omitted_bytes;
    }

    /// An aggregate of bulk strings.
    pub fn bulks(&mut self, head: fn(usize) -> Item<'static>, all: &[impl AsRef<[u8]>]) -> Done {
        let done = self.item(head(all.len()));
        all.iter().for_each(|bytes| _ = self.bulk(bytes.as_ref()));
        done
    }
}
