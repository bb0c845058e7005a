//! The archive: a cluster's log, kept outside it in a directory or on S3.
//!
//! Nodes upload blocks and snapshots in [`Object`]s. About once a second the leader adds a committed
//! cut to the [`Index`], in an [`Entry`] that says where its data is. Readers go by the index alone,
//! so an object that no entry names changes nothing.
//!
//! Every call here blocks, so none belongs on an event loop.

mod bucket;
mod error;
mod format;
mod index;
mod reader;
mod times;
mod url;
pub mod writer;

pub use bucket::{Bucket, Listed};
pub use error::ArchiveError;
pub use format::{
    ArchivedCut, Base, Body, Entry, Extent, Flaw, Object, ObjectId, Resume, Run, Snapshot,
};
pub use index::Index;
pub use reader::{Arrival, Blocks, Follower, Moment, NEXT_CUT_WITHIN, changes};
pub use times::{CutLabel, Timestamp};
pub use url::Url;
