//! A session written out as printable text, with a MAC so that any gateway can trust it.

use std::fmt;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use serde::{Deserialize, Serialize};
use tidemark_dpr::{Edge, Now, Session, SessionId, ShardId, Stamp, Version, WallTime, WorldLine};

/// A [`Body`], and then a stamp.
const FORMAT: u8 = 2;
/// The first release's tokens had no stamp.
const UNSTAMPED_FORMAT: u8 = 1;
const MAC_BYTES: usize = 16;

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

    fn mac(&self, bytes: &[u8]) -> [u8; MAC_BYTES] {
        *blake3::keyed_hash(&self.0, bytes).as_bytes().first_chunk().expect("a hash is longer")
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
}

#[derive(Serialize, Deserialize)]
struct Body {
    format: u8,
    id: SessionId,
    worldline: WorldLine,
    issued: u64,
    made: WallTime,
    receipt: Option<(ShardId, u64)>,
    /// Each is (operations from here on, shard, version's step up, age of its reply at `made`).
    spans: Vec<(u64, ShardId, u64, u64)>,
}

impl Body {
    /// Native clients sign tokens too, so a good MAC does not show that the numbers are honest.
    fn is_possible(&self) -> bool {
        let is_issued = |later: u64| later < self.issued.min(u32::MAX.into());
        self.issued < u64::MAX / 2 && self.spans.iter().all(|&(later, ..)| is_issued(later))
    }
}

impl Token {
    /// Writes out `session` as of `now`.
    pub fn encode(
        session: &Session,
        receipt: Option<(ShardId, u64)>,
        stamp: Stamp,
        key: &TokenKey,
        now: Now,
    ) -> String {
        let (issued, mut previous) = (session.issued(), 0);
        let spans = session.spans(now.time).map(|(first, edge, age)| {
            let step =
                edge.version.0.wrapping_sub(std::mem::replace(&mut previous, edge.version.0));
            (issued - first, edge.shard, step, age.as_millis() as u64)
        });
        let (id, worldline, spans) = (session.id(), session.worldline(), spans.collect());
        let body = Body { format: FORMAT, id, worldline, issued, made: now.wall, receipt, spans };
        let mut bytes = postcard::to_stdvec(&(body, stamp)).expect("a vector takes any write");
        let mac = key.mac(&bytes);
        bytes.extend_from_slice(&mac);
        BASE64.encode(bytes)
    }

    pub fn decode(text: &[u8], key: &TokenKey, ttl: Duration, now: Now) -> Result<Token, BadToken> {
        let bytes = BASE64.decode(text).map_err(|_| BadToken::Invalid)?;
        let (bytes, mac) = bytes.split_last_chunk::<MAC_BYTES>().ok_or(BadToken::Invalid)?;
        // One wide comparison, so that timing does not show how much of a guess was right.
        if u128::from_le_bytes(*mac) != u128::from_le_bytes(key.mac(bytes)) {
            return Err(BadToken::Invalid);
        }
        let (body, rest): (Body, _) =
            postcard::take_from_bytes(bytes).map_err(|_| BadToken::Invalid)?;
        let stamp = match body.format {
            FORMAT => postcard::from_bytes(rest).ok(),
            UNSTAMPED_FORMAT => Some(Stamp::of_first_release(body.made)),
            _ => None,
        };
        let stamp = stamp.filter(|_| body.is_possible()).ok_or(BadToken::Invalid)?;
        let idle = Duration::from_millis(now.wall.0.saturating_sub(body.made.0));
        if idle > ttl {
            return Err(BadToken::Expired);
        }
        let mut version = Version(0);
        let spans = body.spans.iter().map(|&(later, shard, step, age_ms)| {
            version.0 = version.0.wrapping_add(step);
            (body.issued - later, Edge { shard, version }, Duration::from_millis(age_ms) + idle)
        });
        let session = Session::restore(body.id, body.worldline, body.issued, spans, now.time);
        Ok(Token { session, stamp, receipt: body.receipt })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signed_token_that_no_session_could_have_made_is_refused() {
        let key = TokenKey([3; 32]);
        let decode = |issued, later| {
            let (id, worldline, spans) =
                (SessionId(1), WorldLine(1), vec![(later, ShardId(0), 1, 0)]);
            let body = Body {
                format: FORMAT,
                id,
                worldline,
                issued,
                made: WallTime(0),
                receipt: None,
                spans,
            };
            let bytes = postcard::to_stdvec(&(body, Stamp(1))).unwrap();
            let text = BASE64.encode([&bytes[..], &key.mac(&bytes)].concat());
            Token::decode(text.as_bytes(), &key, Duration::MAX, Now::default()).map(drop)
        };
        assert_eq!(decode(5, 4), Ok(()));
        for (issued, later) in [(5, 5), (5, 6), (u64::MAX, 0)] {
            assert_eq!(decode(issued, later), Err(BadToken::Invalid));
        }
    }
}
