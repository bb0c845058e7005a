//! What follows from the name that a cluster client gives its library.

/// These keep to one connection from `WATCH` to `EXEC`, and list the slots if they cannot reach a worker.
/// A client that names no library is taken to do the same.
const STEADY: [&[u8]; 4] = [b"redis-py", b"valkey-py", b"go-redis", b"jedis"];
/// These pick a worker at random for a slot whose listed owner they have lost, and count on `MOVED`.
const RANDOM_PICKERS: [&[u8]; 3] = [b"ioredis", b"iovalkey", b"Glide"];
/// These ignore a `sunsubscribe` that they did not ask for. They leave a former owner by themselves.
const SELF_UNSUBSCRIBING: [&[u8]; 3] = [b"redis-py", b"valkey-py", b"Glide"];

#[derive(Default)]
pub struct Library {
    /// The digest of its name, unless it is steady.
    pub unsteady: Option<blake3::Hash>,
    pub unsubscribes_itself: bool,
    pub picks_at_random: bool,
}

impl Library {
    pub fn named(name: &[u8]) -> Library {
        let is_among = |names: &[&[u8]]| names.iter().any(|it| name.starts_with(it));
        Library {
            unsteady: (!is_among(&STEADY)).then(|| blake3::hash(name)),
            unsubscribes_itself: is_among(&SELF_UNSUBSCRIBING),
            picks_at_random: is_among(&RANDOM_PICKERS),
        }
    }
}
