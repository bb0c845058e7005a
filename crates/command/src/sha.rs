//! The names of scripts.

use std::fmt;

use sha1::{Digest, Sha1};

/// The SHA-1 of a script's source in lower-case hexadecimal, which is its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sha(pub [u8; 40]);

impl Sha {
    /// The work of hashing each byte.
    pub const BYTE_WORK: usize = 3;

    pub fn of(source: &[u8]) -> Sha {
        let digest = Sha1::digest(source);
        Sha(std::array::from_fn(|at| {
            b"0123456789abcdef"[usize::from(digest[at / 2] >> (4 - at % 2 * 4) & 0xf)]
        }))
    }

    /// In either case.
    pub fn parse(text: &[u8]) -> Option<Sha> {
        let text: [u8; 40] = text.try_into().ok()?;
        text.iter().all(u8::is_ascii_hexdigit).then(|| Sha(text.map(|b| b.to_ascii_lowercase())))
    }
}

impl fmt::Display for Sha {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(f)
    }
}
