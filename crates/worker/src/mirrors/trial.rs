//! The rivals of mirrors, and other ways to pace a stream, for measurement only (journal 221).
//!
//! - `TIDEMARK_TRIAL=reply-waits`: no reply leaves until its part is mirrored or committed.
//! - `TIDEMARK_TRIAL=no-waits`: every reply says that its part is mirrored. That is not safe. It gives the
//!   least that the design in which no session waits could cost.
//! - `TIDEMARK_TRIAL_GAP_US` and `TIDEMARK_TRIAL_WINDOW`: the least time between two frames of pieces,
//!   and how many may be unanswered.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use tidemark_dpr::Seq;
use tidemark_proto::{Link, Links};

pub(crate) struct Trial {
    pub reply_waits: bool,
    pub no_waits: bool,
    pub gap: Duration,
    pub window: usize,
}

pub(crate) static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let is = |name| std::env::var("TIDEMARK_TRIAL").is_ok_and(|it| it == name);
    let number = |name| std::env::var(name).ok().and_then(|it| it.parse::<u64>().ok());
    Trial {
        reply_waits: is("reply-waits"),
        no_waits: is("no-waits"),
        gap: Duration::from_micros(number("TIDEMARK_TRIAL_GAP_US").unwrap_or(0)),
        window: number("TIDEMARK_TRIAL_WINDOW").map_or(usize::MAX, |it| it as usize),
    }
});

/// One shard's replies, oldest first.
#[derive(Default)]
pub(crate) struct HeldReplies {
    replies: VecDeque<(Link, Seq, usize)>,
    bytes: Vec<u8>,
}

impl HeldReplies {
    pub fn hold(&mut self, link: Link, seq: Seq, reply: &[u8]) {
        self.replies.push_back((link, seq, reply.len()));
        self.bytes.extend_from_slice(reply);
    }

    /// Unless they are safe, they leave as they would have at once.
    pub fn release(&mut self, through: Seq, is_safe: bool, links: &mut Links) {
        let mut start = 0;
        while let Some(&(link, _, length)) = self.replies.front().filter(|it| it.1 <= through) {
            self.replies.pop_front();
            let reply = &mut self.bytes[start..start + length];
            if is_safe {
                reply[length - 8..length - 4].fill(0);
            }
            links.out(link).extend_from_slice(reply);
            start += length;
        }
        self.bytes.drain(..start);
    }
}
