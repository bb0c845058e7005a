//! All that goes by the name which a client gives its library in `CLIENT SETINFO`.
//!
//! A name is matched by its start, since frameworks add a tag, as in `redis-py(django-redis_v6)`.
//! Python's asyncio clients give the same names as its blocking ones.

/// What a library does with its default settings.
#[derive(Clone, Copy)]
pub struct Library {
    /// After a break it sends again only what was unanswered, so a credit may come without its debit.
    pub resends_unanswered: bool,
    /// Whatever becomes of a pipeline, it does not send the answered commands again.
    pub keeps_replies: bool,
    /// It waits for a reply without limit, so it may be [untimed](crate::client::TimeoutPolicy).
    pub waits_without_limit: bool,
    /// It may have one timeout for writing a whole pipeline.
    pub times_whole_write: bool,
    /// It repeats commands in ways that the others do not. `conversation/deadlines.rs` has the rules.
    pub is_go_redis: bool,
    /// How it is made to leave a halted connection. Set this only with a test of the real library.
    pub dismissal: Option<Dismissal>,
    /// Its cluster client keeps to one connection from `WATCH` to `EXEC`, and lists the slots if it
    /// cannot reach a worker.
    pub is_steady: bool,
    /// It picks a worker at random for a slot whose listed owner it has lost, and counts on `MOVED`.
    pub picks_at_random: bool,
    /// It reconnects without listing the slots, and has no timer for that.
    pub keeps_old_lists: bool,
    /// It ignores a `sunsubscribe` that it did not ask for, and leaves a former owner by itself.
    pub unsubscribes_itself: bool,
}

/// The ways to end a halt. `conversation/dismissal.rs` says when.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dismissal {
    /// For a library that would repeat its writes if the connection closed.
    InvalidReply,
    /// For one that repeats nothing, or has been refused every write. A spare error would end a
    /// program whose ioredis has no listener for errors.
    Disconnect,
}

/// One that gives a name which is not in the table.
const OTHER: Library = Library {
    resends_unanswered: false,
    keeps_replies: false,
    waits_without_limit: false,
    times_whole_write: false,
    is_go_redis: false,
    dismissal: None,
    is_steady: false,
    picks_at_random: false,
    keeps_old_lists: false,
    unsubscribes_itself: false,
};

const REDIS_PY: Library = Library {
    times_whole_write: true,
    dismissal: Some(Dismissal::InvalidReply),
    is_steady: true,
    keeps_old_lists: true,
    unsubscribes_itself: true,
    ..OTHER
};

const NODE_REDIS: Library = Library {
    keeps_replies: true,
    waits_without_limit: true,
    dismissal: Some(Dismissal::Disconnect),
    ..OTHER
};

pub(super) const IOREDIS: Library =
    Library { resends_unanswered: true, picks_at_random: true, ..NODE_REDIS };

const TABLE: [(&[u8], Library); 9] = [
    (b"redis-py", REDIS_PY),
    (b"valkey-py", REDIS_PY),
    (b"ioredis", IOREDIS),
    (b"iovalkey", IOREDIS),
    (b"node-redis", NODE_REDIS),
    (b"Lettuce", Library { resends_unanswered: true, keeps_replies: true, ..OTHER }),
    (b"go-redis", Library { times_whole_write: true, is_go_redis: true, is_steady: true, ..OTHER }),
    (b"jedis", Library { is_steady: true, ..OTHER }),
    (b"Glide", Library { picks_at_random: true, unsubscribes_itself: true, ..OTHER }),
];

impl Default for Library {
    /// Older releases of ioredis and node-redis give no name, and wait without limit.
    fn default() -> Library {
        Library { waits_without_limit: true, is_steady: true, ..OTHER }
    }
}

impl Library {
    pub fn named(name: &[u8]) -> Library {
        TABLE.iter().find(|(start, _)| name.starts_with(start)).map_or(OTHER, |&(_, it)| it)
    }
}
