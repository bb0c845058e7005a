//! The coordinator.

mod store;

pub use store::{Contents, CoordinatorStore, StoreReply, StoreRequest, Swap};
