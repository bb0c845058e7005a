//! What this build calls itself, and beside which others it can run.
//!
//! Two processes talk if they have the same protocol, or if the newer also speaks the one before its own.
//! Only the newer can know that, so it says so in its greeting, and the older takes its word.
//!
//! A release that sets [`Release::speaks_previous`] takes on all the work of a mixed cluster. While any node
//! is older, it must send, store and log only what that node can read. It may add fields at the very end
//! of a message, since a reader ignores what is left of a frame. A new kind of message closes the link.
//! Once it has written anything newer, it must stop making the offer, so that no old build joins again.

use std::sync::LazyLock;

/// Raised by any change that an older process would misread.
const PROTOCOL: u16 = 17;
/// The one before has other requests, and other reports of faults.
const SPEAKS_PREVIOUS: bool = false;

#[derive(Clone, Debug)]
pub struct Release {
    pub name: String,
    pub protocol: u16,
    /// Whether it can run beside a release whose protocol is one less.
    pub speaks_previous: bool,
}

impl Release {
    pub fn this() -> &'static Release {
        static THIS: LazyLock<Release> = LazyLock::new(|| {
            Release::stand_in().unwrap_or_else(|| Release {
                name: env!("CARGO_PKG_VERSION").into(),
                protocol: PROTOCOL,
                speaks_previous: SPEAKS_PREVIOUS,
            })
        });
        &THIS
    }

    /// Lets a test have a release that does not exist yet, with `TIDEMARK_STAND_IN="0.6.0 18 true"`.
    /// A release build ignores it.
    fn stand_in() -> Option<Release> {
        let text = std::env::var("TIDEMARK_STAND_IN").ok().filter(|_| cfg!(debug_assertions))?;
        let mut words = text.split(' ');
        Some(Release {
            name: words.next()?.into(),
            protocol: words.next()?.parse().ok()?,
            speaks_previous: words.next()?.parse().ok()?,
        })
    }

    /// Given what the other end's greeting says.
    pub(crate) fn talks_to(&self, protocol: u16, speaks_previous: bool) -> bool {
        match i32::from(protocol) - i32::from(self.protocol) {
            0 => true,
            1 => speaks_previous,
            -1 => self.speaks_previous,
            _ => false,
        }
    }
}

impl std::fmt::Display for Release {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} (protocol {})", self.name, self.protocol)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ends_agree_that_only_equals_and_willing_neighbours_talk() {
        let release =
            |protocol, speaks_previous| Release { name: "".into(), protocol, speaks_previous };
        for older in [release(10, false), release(10, true)] {
            for (newer, is_expected) in [
                (release(10, false), true),
                (release(11, true), true),
                (release(11, false), false),
                (release(12, true), false),
                (release(u16::MAX, true), false),
            ] {
                assert_eq!(older.talks_to(newer.protocol, newer.speaks_previous), is_expected);
                assert_eq!(newer.talks_to(older.protocol, older.speaks_previous), is_expected);
            }
        }
    }
}
