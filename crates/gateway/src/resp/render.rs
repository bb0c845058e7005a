//! Writes replies, the gateway's own and the shards', in the version that a connection asked for.

use std::fmt::Display;

use tidemark_command::format_double;
use tidemark_command::reply::{Item, Malformed, Reader};

/// How deep a shard's reply may nest. A script's may come close.
const MAX_DEPTH: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

/// Appends to a buffer. An aggregate is its header, and then as many values as that promises.
pub struct Writer<'a> {
    out: &'a mut Vec<u8>,
    protocol: Protocol,
    is_for_go_redis: bool,
}

impl<'a> Writer<'a> {
    #[inline]
    pub fn new(out: &'a mut Vec<u8>, protocol: Protocol) -> Self {
        Writer { out, protocol, is_for_go_redis: false }
    }

    /// If a pipeline's first reply begins with `TRYAGAIN` and a space, go-redis sends all of it again,
    /// though the rest may have run. So it is given a colon after that code.
    #[inline]
    pub fn for_go_redis(self, is_for_go_redis: bool) -> Self {
        Writer { is_for_go_redis, ..self }
    }

    /// Renders the next value of a shard's encoded replies.
    #[inline]
    pub fn value(&mut self, replies: &mut Reader) -> Result<(), Malformed> {
        self.nested(replies, MAX_DEPTH)
    }

    fn nested(&mut self, replies: &mut Reader, depth_left: usize) -> Result<(), Malformed> {
        let item = replies.next()?;
        self.item(item);
        let wraps_pairs = matches!(
            (item, self.protocol),
            (Item::Pairs(_), Protocol::Resp3) | (Item::Keyed(_), Protocol::Resp2)
        );
        for child in 0..item.children() {
            if wraps_pairs && child % 2 == 0 {
                self.array(2);
            }
            self.nested(replies, depth_left.checked_sub(1).ok_or(Malformed)?)?;
        }
        Ok(())
    }

    #[inline]
    pub fn item(&mut self, item: Item) -> &mut Self {
        use Protocol::{Resp2, Resp3};
        match (item, self.protocol) {
            (Item::Nil, Resp2) => self.raw(b"$-1\r\n"),
            (Item::NilArray, Resp2) => self.raw(b"*-1\r\n"),
            (Item::Nil | Item::NilArray, Resp3) => self.raw(b"_\r\n"),
            (Item::Status(status), _) => self.status(status),
            (Item::Error(error), _) => self.line(b'-', error.as_bytes()),
            (Item::Int(n), _) => self.number(b':', n),
            (Item::Bulk(bytes), _) => self.bulk(bytes),
            (Item::Double(x), _) => self.double(x),
            (Item::Array(n), _) | (Item::Set(n), Resp2) | (Item::Pairs(n), Resp3) => self.array(n),
            (Item::Map(n) | Item::Pairs(n), Resp2) => self.array(2 * n),
            (Item::Keyed(n), Resp2) => self.array(n),
            (Item::Map(n) | Item::Keyed(n), Resp3) => self.number(b'%', n),
            (Item::Set(n), Resp3) => self.number(b'~', n),
        }
    }

    pub fn ok(&mut self) -> &mut Self {
        self.raw(b"+OK\r\n")
    }

    pub fn status(&mut self, status: &str) -> &mut Self {
        self.line(b'+', status.as_bytes())
    }

    /// `error` begins with its code, such as `ERR`.
    #[cold]
    pub fn error(&mut self, error: impl Display) -> &mut Self {
        let mut error = error.to_string();
        if self.is_for_go_redis && error.starts_with("TRYAGAIN ") {
            error.insert("TRYAGAIN".len(), ':');
        }
        self.line(b'-', error.as_bytes())
    }

    pub fn int(&mut self, n: impl itoa::Integer) -> &mut Self {
        self.number(b':', n)
    }

    #[inline]
    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        let bytes = bytes.as_ref();
        self.out.reserve(bytes.len() + 32);
        self.count(b'$', bytes.len()).raw(bytes).raw(b"\r\n")
    }

    /// Text for a person to read, which RESP3 marks as such.
    pub fn text(&mut self, text: &str) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.bulk(text),
            Protocol::Resp3 => {
                self.number(b'=', text.len() + 4).raw(b"txt:").raw(text.as_bytes()).raw(b"\r\n")
            }
        }
    }

    #[inline]
    pub fn array(&mut self, count: usize) -> &mut Self {
        self.count(b'*', count)
    }

    /// Begins something that no command asked for.
    pub fn push(&mut self, count: usize) -> &mut Self {
        self.count(if self.protocol == Protocol::Resp3 { b'>' } else { b'*' }, count)
    }

    pub fn map(&mut self, count: usize) -> &mut Self {
        self.item(Item::Map(count))
    }

    fn double(&mut self, x: f64) -> &mut Self {
        let start = self.out.len();
        format_double(self.out, x);
        let digits = smallvec::SmallVec::<[u8; 32]>::from_slice(&self.out[start..]);
        self.out.truncate(start);
        match self.protocol {
            Protocol::Resp2 => self.bulk(digits),
            Protocol::Resp3 => self.line(b',', &digits),
        }
    }

    /// An error may quote what a client sent, which must not be able to end the line.
    fn line(&mut self, kind: u8, text: &[u8]) -> &mut Self {
        self.out.push(kind);
        self.out.extend(text.iter().map(|&b| if b == b'\r' || b == b'\n' { b' ' } else { b }));
        self.raw(b"\r\n")
    }

    /// Most counts are short, and a copy of a known length needs no call.
    #[inline]
    fn count(&mut self, kind: u8, n: usize) -> &mut Self {
        let digit = |n: usize| b'0' + (n % 10) as u8;
        match n {
            0..10 => self.raw(&[kind, digit(n), b'\r', b'\n']),
            10..100 => self.raw(&[kind, digit(n / 10), digit(n), b'\r', b'\n']),
            _ => self.number(kind, n),
        }
    }

    #[inline]
    fn number(&mut self, kind: u8, n: impl itoa::Integer) -> &mut Self {
        self.out.push(kind);
        self.raw(itoa::Buffer::new().format(n).as_bytes()).raw(b"\r\n")
    }

    #[inline]
    fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.out.extend_from_slice(bytes);
        self
    }
}

#[cfg(test)]
mod tests {
    use tidemark_command::Reply;

    use super::*;

    fn render(reply: &Reply, protocol: Protocol) -> String {
        let (mut encoded, mut out) = (Vec::new(), Vec::new());
        reply.encode(&mut encoded);
        Writer::new(&mut out, protocol).value(&mut Reader::new(&encoded)).unwrap();
        String::from_utf8(out).unwrap().replace("\r\n", " ")
    }

    #[test]
    fn each_version_gets_its_own_shapes() {
        let pair = vec![(Reply::Bulk(b"a".to_vec()), Reply::Double(1.5))];
        let all = Reply::Array(vec![
            Reply::Nil,
            Reply::NilArray,
            Reply::Set(vec![Reply::Int(-1)]),
            Reply::Map(pair.clone()),
            Reply::Pairs(pair),
        ]);
        let resp2 = "*5 $-1 *-1 *1 :-1 *2 $1 a $3 1.5 *2 $1 a $3 1.5 ";
        assert_eq!(render(&all, Protocol::Resp2), resp2);
        assert_eq!(render(&all, Protocol::Resp3), "*5 _ _ ~1 :-1 %1 $1 a ,1.5 *1 *2 $1 a ,1.5 ");
    }

    #[test]
    fn an_error_cannot_smuggle_in_a_second_reply() {
        let mut out = Vec::new();
        Writer::new(&mut out, Protocol::Resp2).error("ERR no such key 'a\r\n+OK'");
        assert_eq!(out, b"-ERR no such key 'a  +OK'\r\n");
    }
}
