//! The file that says whose data directory this is. It is text, so that an operator can read it.
//!
//! ```text
//! cluster 6f1c0e2a9b7d4c3e8a5f0b1d2c3e4f50
//! node 1
//! address 10.0.0.2:6379
//! directory 131073-1799111811000000000
//! check 9a3b5c7d1e2f4a60
//! ```

use std::fs::{self, File, Metadata};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use tidemark_dpr::{ClusterId, NodeId};
use tidemark_log::{DiskFs, Fs};
use xxhash_rust::xxh3::xxh3_64;

pub const FILE: &str = "label";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub cluster: ClusterId,
    pub node: NodeId,
    /// Where the node listened.
    pub address: SocketAddr,
    /// The [`identity`] of the directory in which it was written.
    pub directory: String,
}

/// Stays the same when a directory is renamed or its disk is mounted elsewhere, and differs in a
/// copy of it. Device numbers are left out, since they may change with each boot.
pub fn identity(directory: &Metadata) -> String {
    let born = directory.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    format!("{}-{}", directory.ino(), born.unwrap_or_default().as_nanos())
}

impl Label {
    /// A damaged label counts as none, since a node with a damaged disk must still be refilled.
    pub fn read(dir: &Path) -> Option<Label> {
        let text = fs::read_to_string(dir.join(FILE)).ok()?;
        let mut values = text.split_whitespace().skip(1).step_by(2);
        let label = Label {
            cluster: ClusterId(u128::from_str_radix(values.next()?, 16).ok()?),
            node: NodeId(values.next()?.parse().ok()?),
            address: values.next()?.parse().ok()?,
            directory: values.next()?.to_owned(),
        };
        (label.to_text() == text).then_some(label)
    }

    /// Writes in place. A node's workers may all do so at once, since they write the same bytes.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        let (text, mut options) = (self.to_text(), File::options());
        let file = options.write(true).create(true).mode(0o600).open(dir.join(FILE))?;
        file.write_all_at(text.as_bytes(), 0)?;
        file.set_len(text.len() as u64)?;
        file.sync_all()?;
        DiskFs::new(dir.into()).sync_dir()
    }

    fn to_text(&self) -> String {
        let Label { cluster, node, address, directory } = self;
        let text =
            format!("cluster {cluster}\nnode {node}\naddress {address}\ndirectory {directory}\n");
        format!("{text}check {:016x}\n", xxh3_64(text.as_bytes()))
    }
}
