//! A session written out as printable text, with a MAC so that any gateway can trust it.
//!
//! ```text
//! token   = base64 of: database u4 | format u4 | session's id u128 | numbers | MAC
//! numbers = world-line | issued | when it was made | receipt | count | span… | stamp
//! receipt = 0, or 1 | shard | number
//! span    = operations from here on | shard | version's step up | its reply's age when it was made
//! ```
//!
//! Numbers are LEB128, and times are in milliseconds. The layout is postcard's, which wrote the first
//! tokens. But a gateway reads one and writes one for every command, and postcard took a tenth of it.

use std::fmt;
use std::time::Duration;

use base64_simd::{AsOut, URL_SAFE_NO_PAD as BASE64};
use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;
use tidemark_command::Database;
use tidemark_dpr::{Edge, Now, Session, SessionId, ShardId, Stamp, Version, WallTime, WorldLine};

/// Its MAC is SipHash.
const FORMAT: u8 = 2;
/// The first release's tokens had no stamp, and a BLAKE3 hash.
const UNSTAMPED_FORMAT: u8 = 1;
const FORMAT_BITS: u8 = 4;
const MAC_BYTES: usize = 16;
/// The most that a span takes, and that everything else does, with every number at its largest.
const MAX_SPAN_BYTES: usize = 33;
const MAX_OTHER_BYTES: usize = 92;
const NUMBERS_AT: usize = 17;
const KEPT_BYTES: usize = 64 << 10;

/// Drawn when the cluster is founded, so a token is good in no other cluster.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKey(pub [u8; 32]);

impl fmt::Debug for TokenKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TokenKey(secret)")
    }
}

impl TokenKey {
    /// What a native client with only the password is given instead. Such clients can hand sessions
    /// to each other with it, but no gateway accepts what it signs.
    pub fn for_clients(&self) -> TokenKey {
        TokenKey(blake3::derive_key("tidemark native clients' token key", &self.0))
    }

    /// The first byte is the format. It is signed too, so neither kind of MAC passes for the other.
    #[inline]
    fn mac(&self, bytes: &[u8]) -> [u8; MAC_BYTES] {
        if bytes.first() == Some(&UNSTAMPED_FORMAT) {
            let hash = blake3::keyed_hash(&self.0, bytes);
            return *hash.as_bytes().first_chunk().expect("a hash is longer");
        }
        let key = self.0.first_chunk().expect("the key is longer");
        SipHasher24::new_with_key(key).hash(bytes).as_bytes()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadToken {
    #[error("the token is damaged, forged or from another cluster")]
    Invalid,
    #[error("the session has been idle for longer than the cluster's session TTL")]
    Expired,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    pub session: Session,
    /// For every attempt at the session's next request.
    pub stamp: Stamp,
    /// The shard and number of the last request, if that was a write and so left a receipt.
    pub receipt: Option<(ShardId, u64)>,
    /// Where all of its commands run.
    pub database: Database,
}

impl Token {
    /// Writes out a `session` as of `now`.
    pub fn encode(
        session: &Session,
        receipt: Option<(ShardId, u64)>,
        database: Database,
        stamp: Stamp,
        key: &TokenKey,
        now: Now,
    ) -> String {
        let mut buffer = TokenBuffer::default();
        let text = buffer.encode(session, receipt, database, stamp, key, now);
        String::from_utf8_lossy(text).into_owned()
    }

    pub fn decode(text: &[u8], key: &TokenKey, ttl: Duration, now: Now) -> Result<Token, BadToken> {
        TokenBuffer::default().decode(text, key, ttl, now)
    }
}

/// Room to read and write tokens in, for a caller that has many and should not allocate for each.
#[derive(Default)]
pub struct TokenBuffer {
    bytes: Vec<u8>,
    text: Vec<u8>,
}

impl TokenBuffer {
    /// As [`Token::encode`], but only lends the text.
    #[inline]
    pub fn encode(
        &mut self,
        session: &Session,
        receipt: Option<(ShardId, u64)>,
        database: Database,
        stamp: Stamp,
        key: &TokenKey,
        now: Now,
    ) -> &[u8] {
        let spans = session.spans(now.time);
        let bytes = room(&mut self.bytes, MAX_OTHER_BYTES + spans.len() * MAX_SPAN_BYTES);
        bytes[0] = database.number() << FORMAT_BITS | FORMAT;
        bytes[1..NUMBERS_AT].copy_from_slice(&session.id().0.to_le_bytes());
        let mut out = Writer { bytes, at: NUMBERS_AT };
        out.put(session.worldline().0.into()).put(session.issued()).put(now.wall.0);
        match receipt {
            None => out.put(0),
            Some((shard, number)) => out.put(1).put(shard.0.into()).put(number),
        };
        out.put(spans.len() as u64);
        let mut previous = 0;
        for (first, Edge { shard, version }, age) in spans {
            let step = version.0.wrapping_sub(std::mem::replace(&mut previous, version.0));
            let age_ms = age.as_secs() * 1000 + u64::from(age.subsec_millis());
            out.put(session.issued() - first).put(shard.0.into()).put(step).put(age_ms);
        }
        let length = out.put(stamp.0).at;
        let mac = key.mac(&bytes[..length]);
        bytes[length..][..MAC_BYTES].copy_from_slice(&mac);
        let signed = &bytes[..length + MAC_BYTES];
        BASE64.encode(signed, room(&mut self.text, BASE64.encoded_length(signed.len())).as_out())
    }

    /// As [`Token::decode`].
    #[inline]
    pub fn decode(
        &mut self,
        text: &[u8],
        key: &TokenKey,
        ttl: Duration,
        now: Now,
    ) -> Result<Token, BadToken> {
        let bytes = room(&mut self.bytes, BASE64.estimated_decoded_length(text.len()));
        let bytes = BASE64.decode(text, bytes.as_out()).map_err(|_| BadToken::Invalid)?;
        let (body, mac) = bytes.split_last_chunk().ok_or(BadToken::Invalid)?;
        // One wide comparison, so that timing does not show how much of a guess was right.
        if u128::from_le_bytes(*mac) != u128::from_le_bytes(key.mac(body)) {
            return Err(BadToken::Invalid);
        }
        read(body, ttl, now).unwrap_or(Err(BadToken::Invalid))
    }

    /// Gives back what a very long token has left allocated.
    pub fn shrink(&mut self) {
        if self.bytes.len() > KEPT_BYTES {
            *self = TokenBuffer::default();
        }
    }
}

/// `None` if it is malformed. Native clients sign tokens too, so a good MAC does not show that the
/// numbers are honest.
#[inline(always)]
fn read(body: &[u8], ttl: Duration, now: Now) -> Option<Result<Token, BadToken>> {
    let (&[first, ref id @ ..], numbers) = body.split_first_chunk::<NUMBERS_AT>()?;
    let (database, format) = (Database::new(first >> FORMAT_BITS)?, first % (1 << FORMAT_BITS));
    let mut input = Reader(numbers);
    let worldline = WorldLine(input.take()?.try_into().ok()?);
    let issued = input.take().filter(|&issued| issued < u64::MAX / 2)?;
    let made = WallTime(input.take()?);
    let receipt = match input.take()? {
        0 => None,
        1 => Some((input.take_shard()?, input.take()?)),
        _ => return None,
    };
    let idle_ms = now.wall.0.saturating_sub(made.0);
    let (mut missing, mut version) = (input.take()?, Version(0));
    let spans = std::iter::from_fn(|| {
        let rest = missing.checked_sub(1)?;
        let later = input.take().filter(|&later| later < issued.min(u32::MAX.into()))?;
        let shard = input.take_shard()?;
        version.0 = version.0.wrapping_add(input.take()?);
        let age = Duration::from_millis(input.take()?.saturating_add(idle_ms));
        missing = rest;
        Some((issued - later, Edge { shard, version }, age))
    });
    let id = SessionId(u128::from_le_bytes(*id));
    let session = Session::restore(id, worldline, issued, spans, now.time);
    let stamp = match format {
        _ if missing > 0 => return None,
        FORMAT => Stamp(input.take()?),
        UNSTAMPED_FORMAT => Stamp::of_first_release(made),
        _ => return None,
    };
    if Duration::from_millis(idle_ms) > ttl {
        return Some(Err(BadToken::Expired));
    }
    Some(Ok(Token { session, stamp, receipt, database }))
}

/// The first `length` bytes of a buffer, whatever they hold.
#[inline(always)]
fn room(buffer: &mut Vec<u8>, length: usize) -> &mut [u8] {
    if buffer.len() < length {
        buffer.resize(length, 0);
    }
    &mut buffer[..length]
}

struct Writer<'a> {
    bytes: &'a mut [u8],
    at: usize,
}

impl Writer<'_> {
    #[inline(always)]
    fn put(&mut self, mut number: u64) -> &mut Self {
        while number >= 0x80 {
            self.bytes[self.at] = number as u8 | 0x80;
            (self.at, number) = (self.at + 1, number >> 7);
        }
        self.bytes[self.at] = number as u8;
        self.at += 1;
        self
    }
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    #[inline(always)]
    fn take(&mut self) -> Option<u64> {
        let (mut number, mut shift) = (0, 0);
        while shift < u64::BITS {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
            shift += 7;
        }
        None
    }

    #[inline(always)]
    fn take_shard(&mut self) -> Option<ShardId> {
        self.take()?.try_into().ok().map(ShardId)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: TokenKey = TokenKey([3; 32]);

    /// As earlier releases declared it for postcard.
    #[derive(Serialize)]
    struct Head {
        format: u8,
        id: SessionId,
        worldline: WorldLine,
        issued: u64,
        made: WallTime,
        receipt: Option<(ShardId, u64)>,
        spans: usize,
    }

    type Span = (u64, ShardId, u64, u64);

    fn head(format: u8, issued: u64, spans: usize) -> Head {
        let (id, worldline) = (SessionId(1), WorldLine(1));
        Head { format, id, worldline, issued, made: WallTime(0), receipt: None, spans }
    }

    fn decode(body: &[u8], mac: [u8; MAC_BYTES]) -> Result<(), BadToken> {
        let text = BASE64.encode_to_string([body, &mac].concat());
        Token::decode(text.as_bytes(), &KEY, Duration::MAX, Now::default()).map(drop)
    }

    #[test]
    fn a_signed_token_that_no_session_could_have_made_is_refused() {
        let decode = |issued, later, spans| {
            let span: Span = (later, ShardId(0), 1, 0);
            let body = postcard::to_stdvec(&(head(FORMAT, issued, spans), span, Stamp(1))).unwrap();
            decode(&body, KEY.mac(&body))
        };
        assert_eq!(decode(5, 4, 1), Ok(()));
        for (issued, later, spans) in [(5, 5, 1), (5, 6, 1), (u64::MAX, 0, 1), (5, 4, usize::MAX)] {
            assert_eq!(decode(issued, later, spans), Err(BadToken::Invalid));
        }
    }

    #[test]
    fn only_the_first_release_signs_with_blake3() {
        let outcomes = [UNSTAMPED_FORMAT, FORMAT].map(|format| {
            let body = postcard::to_stdvec(&(head(format, 0, 0), Stamp(1))).unwrap();
            decode(&body, *blake3::keyed_hash(&KEY.0, &body).as_bytes().first_chunk().unwrap())
        });
        assert_eq!(outcomes, [Ok(()), Err(BadToken::Invalid)]);
    }

    #[test]
    fn the_largest_numbers_fit_their_bounds() {
        let (most, shard) = (u64::MAX, ShardId(u16::MAX));
        let (worldline, made, receipt) = (WorldLine(u32::MAX), WallTime(most), Some((shard, most)));
        let head = Head { worldline, made, receipt, ..head(FORMAT, most, usize::MAX) };
        let span: Span = (most, shard, most, most);
        let other_bytes = postcard::to_stdvec(&(head, Stamp(most))).unwrap().len();
        assert_eq!(other_bytes + MAC_BYTES, MAX_OTHER_BYTES);
        assert_eq!(postcard::to_stdvec(&span).unwrap().len(), MAX_SPAN_BYTES);
    }

    #[test]
    fn a_token_is_byte_for_byte_what_postcard_wrote() {
        let (made, receipt) = (WallTime(1 << 41), Some((ShardId(300), 70_000)));
        let head = Head { made, receipt, ..head(FORMAT, 70_000, 2) };
        let spans: [Span; 2] = [(200, ShardId(5), 1 << 30, 900), (0, ShardId(300), 1, 0)];
        let body = postcard::to_stdvec(&(head, spans, Stamp(1 << 33))).unwrap();
        let text = BASE64.encode_to_string([&body[..], &KEY.mac(&body)].concat());
        let now = Now { wall: made, ..Now::default() };
        let token = Token::decode(text.as_bytes(), &KEY, Duration::ZERO, now).unwrap();
        assert_eq!((token.session.committed(), token.receipt), (69_799, receipt));
        assert_eq!(
            Token::encode(&token.session, receipt, token.database, token.stamp, &KEY, now),
            text
        );
    }
}
