//! Writing the archive. The leader's [`Indexer`] decides, and each node's [`Uploader`] does as it is told.
//!
//! 1. Each second the indexer takes a committed cut, as a position in every shard's log.
//! 2. It orders the blocks since the cut before from each shard's owner, or else from another copy.
//! 3. That node walks back from the position through its files, and uploads what it finds. So nothing
//!    is ever stored that is uncommitted, or that a rollback or a mirror has made a sibling of the log.
//! 4. Once all of a cut is stored, it is appended to the index, if that number is still free.
//!
//! No worker takes part, and uploaders remember no progress, so a new leader only reads the last entry.
//! A file that a copy removes is kept until a cut that was taken afterwards is in the index.
//! If some block is on no node, the index gets a gap, and every shard starts again from a snapshot.
//!
//! The leader first claims the URL, then has that recorded, and only then appends. So every later leader
//! knows of any index that a standby could be promoted from, and waits for it if it is not mounted.
//!
//! | Module | Its part | I/O |
//! | --- | --- | --- |
//! | `sampler` | Takes cuts from the leader's views | no |
//! | `indexer` | The queue of cuts, and gaps | no |
//! | `tip` | The end of the index, and the next entry's time and period | no |
//! | `chain` | When a shard gets a snapshot | no |
//! | `orders` | Which node is asked for what, and when a block counts as lost | no |
//! | `backlog` | The queue's cuts, kept by a few nodes for the next leader | no |
//! | `releases` | When a node may delete a removed file | no |
//! | `uploader` | Carries out an order | yes |
//! | `requests` | The indexer's reads and writes of the index, and deleting what is too old | yes |

mod backlog;
mod chain;
mod indexer;
mod messages;
mod orders;
mod releases;
mod requests;
mod sampler;
#[cfg(test)]
mod tests;
mod tip;
mod uploader;

pub use backlog::Backlog;
pub use indexer::Indexer;
pub use messages::{Order, Progress, Serial, Task, ToIndexer, ToUploader};
pub use releases::Releases;
pub use requests::{Reply, Request};
pub use sampler::{Sample, Sampler};
pub use uploader::{Activity, Uploader};
