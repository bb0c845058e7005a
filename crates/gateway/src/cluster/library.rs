//! What follows from the name that a cluster client gives its library.

use crate::conversation::Conversation;

/// These keep to one connection from `WATCH` to `EXEC`, and list the slots if they cannot reach a worker.
/// A client that names no library is taken to do the same.
const STEADY: [&[u8]; 4] = [b"redis-py", b"valkey-py", b"go-redis", b"jedis"];
/// These pick a worker at random for a slot whose listed owner they have lost, and count on `MOVED`.
const RANDOM_PICKERS: [&[u8]; 3] = [b"ioredis", b"iovalkey", b"Glide"];
/// These reconnect without listing the slots, and have no timer for that.
const OLD_LIST_KEEPERS: [&[u8]; 2] = [b"redis-py", b"valkey-py"];
/// These ignore a `sunsubscribe` that they did not ask for. They leave a former owner by themselves.
const SELF_UNSUBSCRIBING: [&[u8]; 3] = [b"redis-py", b"valkey-py", b"Glide"];

#[derive(Default)]
pub struct Library {
    /// The digest of its name, unless it is steady.
    pub unsteady: Option<blake3::Hash>,
    pub unsubscribes_itself: bool,
    pub picks_at_random: bool,
    pub keeps_old_lists: bool,
}

impl Library {
    pub fn named(name: &[u8]) -> Library {
        let is_among = |names: &[&[u8]]| names.iter().any(|it| name.starts_with(it));
        Library {
            unsteady: (!is_among(&STEADY)).then(|| blake3::hash(name)),
            unsubscribes_itself: is_among(&SELF_UNSUBSCRIBING),
            keeps_old_lists: is_among(&OLD_LIST_KEEPERS),
            picks_at_random: is_among(&RANDOM_PICKERS),
        }
    }
}

impl Conversation {
    /// Of all that two connections of one cluster client are known to share.
    pub(super) fn client_digest(&self, library: &[u8; blake3::KEY_LEN]) -> u64 {
        let name = self.client_name.as_deref().unwrap_or_default();
        let names = format!("{} {} {name}", self.peer.ip().to_canonical(), self.user_name());
        let digest = blake3::keyed_hash(library, names.as_bytes());
        u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a hash is longer"))
    }
}
