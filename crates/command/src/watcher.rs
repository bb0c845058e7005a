//! How a gateway tells a shard whose `WATCH` or transaction this is, if the client's library may send
//! the two on different connections.
//!
//! `WATCH` and a transaction's condition both have pairs of a key and an id. A [`Watcher`] is one more
//! pair, behind those.

use std::sync::LazyLock;

use crate::{SLOTS, slot_of};

/// No watch's id begins with this.
const MARK: &[u8] = b"\0by:";

/// A short key in each slot. It routes a command as the client's own keys do.
static KEYS: LazyLock<Vec<[u8; 2]>> = LazyLock::new(|| {
    let mut keys = vec![[0; 2]; SLOTS];
    (0..=u16::MAX).map(u16::to_le_bytes).for_each(|key| keys[usize::from(slot_of(&key))] = key);
    keys
});

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Watcher {
    pub slot: u16,
    /// A digest of all that one client's connections are known to share. Other clients may have it too.
    pub client: u64,
    /// Connections that have the same one are open side by side, and so belong to different clients.
    pub group: u64,
    pub connection: u64,
    /// It grows with each of that connection's transactions, and whenever it gives up its watches.
    pub round: u64,
}

impl Watcher {
    pub fn to_pair(self) -> [Vec<u8>; 2] {
        let numbers = [self.client, self.group, self.connection, self.round].map(u64::to_le_bytes);
        [KEYS[usize::from(self.slot)].into(), [MARK, numbers.as_flattened()].concat()]
    }

    pub fn from_pair((key, word): (&[u8], &[u8])) -> Option<Watcher> {
        let (&[client, group, connection, round], []) = word.strip_prefix(MARK)?.as_chunks() else {
            return None;
        };
        let [client, group, connection, round] =
            [client, group, connection, round].map(u64::from_le_bytes);
        Some(Watcher { slot: slot_of(key), client, group, connection, round })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watcher_of_any_slot_is_read_as_it_was_written() {
        for slot in 0..SLOTS as u16 {
            let watcher = Watcher { slot, client: 1, group: 2, connection: 3, round: 4 };
            let [key, word] = watcher.to_pair();
            assert_eq!(Watcher::from_pair((&key, &word)), Some(watcher));
        }
    }
}
