//! All that goes by the name which a client gives its library in `CLIENT SETINFO`.
//!
//! A name is matched by its start, since frameworks add a tag, as in `redis-py(django-redis_v6)`.
//! Python's asyncio clients give the same names as its blocking ones.

/// What a library does with its default settings.
#[derive(Clone, Copy)]
pub struct Library {
    /// It may fail one call and send the next, so a credit may come without its debit. Some send again only
    /// what a break left unanswered. node-redis sends what it still held, and drops calls that waited too long.
    pub leaves_gaps: bool,
    /// Whatever becomes of a pipeline, it does not send the answered commands again.
    pub keeps_replies: bool,
    /// It waits for a reply without limit, so it may be [untimed](crate::client::TimeoutPolicy).
    pub waits_without_limit: bool,
    /// It may have one timeout for writing a whole pipeline.
    pub times_whole_write: bool,
    /// It drops each call that it could not write within 5 s, and sends the next.
    pub drops_slow_calls: bool,
    /// It repeats commands in ways that the others do not. `conversation/deadlines.rs` has the rules.
    pub is_go_redis: bool,
    /// On invalid RESP it fails what it has sent, repeats nothing, and takes a new connection. That ends
    /// a halt. Set this only once the real library has been tried, or its source read.
    pub leaves_on_invalid_reply: bool,
    /// Its cluster client keeps to one connection from `WATCH` to `EXEC`, and lists the slots if it
    /// cannot reach a worker.
    pub is_steady: bool,
    /// It picks a worker at random for a slot whose listed owner it has lost, and counts on `MOVED`.
    pub picks_at_random: bool,
    /// It picks so for each command of a batch, and has a timer that lists the slots.
    pub scatters_batches: bool,
    /// It reconnects without listing the slots, and has no timer for that.
    pub keeps_old_lists: bool,
    /// It puts a question to all its masters at once, and has a timer that lists the slots.
    pub asks_masters_at_once: bool,
    /// It ignores a `sunsubscribe` that it did not ask for, and leaves a former owner by itself.
    pub unsubscribes_itself: bool,
}

/// One that gives a name which is not in the table.
const OTHER: Library = Library {
    leaves_gaps: false,
    keeps_replies: false,
    waits_without_limit: false,
    times_whole_write: false,
    drops_slow_calls: false,
    is_go_redis: false,
    leaves_on_invalid_reply: false,
    is_steady: false,
    picks_at_random: false,
    scatters_batches: false,
    keeps_old_lists: false,
    asks_masters_at_once: false,
    unsubscribes_itself: false,
};

const REDIS_PY: Library = Library {
    times_whole_write: true,
    leaves_on_invalid_reply: true,
    is_steady: true,
    keeps_old_lists: true,
    unsubscribes_itself: true,
    ..OTHER
};

const GO_REDIS: Library = Library {
    times_whole_write: true,
    is_go_redis: true,
    leaves_on_invalid_reply: true,
    is_steady: true,
    ..OTHER
};

const NODE_REDIS: Library = Library {
    leaves_gaps: true,
    keeps_replies: true,
    waits_without_limit: true,
    drops_slow_calls: true,
    ..OTHER
};

const IOREDIS: Library = Library { picks_at_random: true, drops_slow_calls: false, ..NODE_REDIS };

const GLIDE: Library = Library {
    picks_at_random: true,
    scatters_batches: true,
    asks_masters_at_once: true,
    unsubscribes_itself: true,
    ..OTHER
};

const TABLE: [(&[u8], Library); 9] = [
    (b"redis-py", REDIS_PY),
    (b"valkey-py", REDIS_PY),
    (b"ioredis", IOREDIS),
    (b"iovalkey", IOREDIS),
    (b"node-redis", NODE_REDIS),
    (b"Lettuce", Library { leaves_gaps: true, keeps_replies: true, ..OTHER }),
    (b"go-redis", GO_REDIS),
    (b"jedis", Library { leaves_on_invalid_reply: true, is_steady: true, ..OTHER }),
    (b"Glide", GLIDE),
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
