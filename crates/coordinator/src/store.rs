//! The coordinator's store: read, and compare-and-swap. The swap decides which coordinator leads.

use std::collections::BTreeMap;

use tidemark_dpr::probe::reached;
use tidemark_proto::Revision;

/// Named values and the one revision that guards them all. An empty store is at revision 0.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    pub revision: Revision,
    pub entries: BTreeMap<String, Vec<u8>>,
}

impl Contents {
    /// The swap that turns these contents into `wanted`.
    pub(super) fn swap_to(&self, wanted: &Contents) -> Swap {
        let changed =
            wanted.entries.iter().filter(|&(name, new)| self.entries.get(name) != Some(new));
        let puts = changed.map(|(name, value)| (name.clone(), value.clone())).collect();
        let gone = self.entries.keys().filter(|&name| !wanted.entries.contains_key(name));
        Swap {
            expected: self.revision,
            next: wanted.revision,
            puts,
            deletes: gone.cloned().collect(),
        }
    }
}

/// A standby cannot tell which of these it was.
pub(super) fn log_store_written_again() {
    reached("coordinator: writes a store again that has gone back");
    tracing::warn!(
        "the coordinator's store has missed some changes, or has been emptied or put back; writing it \
         again from the witnesses' record"
    );
}

/// Atomic and durable: if the store is at `expected`, make these changes and move it to `next`.
///
/// A coordinator that has the store to itself proves that it is alive with a swap that changes
/// nothing, `next` included. That one need not touch a disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Swap {
    pub expected: Revision,
    pub next: Revision,
    pub puts: Vec<(String, Vec<u8>)>,
    pub deletes: Vec<String>,
}

/// Every read is linearizable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreRequest {
    Read,
    ReadRevision,
    Swap(Swap),
    /// Takes as long as a swap, and fails if one would, but changes nothing. The answer is `Conflict`.
    TryWrite,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreReply {
    Contents(Contents),
    Revision(Revision),
    Swapped,
    /// The store was not at the expected revision, and is unchanged.
    Conflict,
    /// Why there is no answer. A swap may have happened, or may happen still.
    Failed(String),
}

/// A store that blocks its caller. It is given a thread of its own, and one request at a time.
pub trait CoordinatorStore: Send {
    fn call(&mut self, request: StoreRequest) -> StoreReply;
}

/// Contents alone are a store that forgets everything with its process. The simulator uses one.
impl CoordinatorStore for Contents {
    fn call(&mut self, request: StoreRequest) -> StoreReply {
        match request {
            StoreRequest::Read => StoreReply::Contents(self.clone()),
            StoreRequest::ReadRevision => StoreReply::Revision(self.revision),
            StoreRequest::TryWrite => StoreReply::Conflict,
            StoreRequest::Swap(swap) if swap.expected != self.revision => StoreReply::Conflict,
            StoreRequest::Swap(swap) => {
                self.revision = swap.next;
                self.entries.retain(|name, _| !swap.deletes.contains(name));
                self.entries.extend(swap.puts);
                StoreReply::Swapped
            }
        }
    }
}
