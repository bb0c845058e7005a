//! What a node remembers of its archive, in a file of its directory.

use std::fs::OpenOptions;
use std::io::Write;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidemark_archive::Url;
use tidemark_proto::ArchiveId;

use crate::data_dir::DataDir;

const FILE: &str = "archived";

#[derive(Serialize, Deserialize)]
pub struct Memo {
    /// The leader's archive, and the highest number that its index has had.
    pub used: (ArchiveId, u64),
    /// Where this node's config had the archive.
    pub url: Url,
}

impl Memo {
    pub fn read(dir: &Path) -> Option<Memo> {
        let text = std::fs::read_to_string(dir.join(FILE)).ok()?;
        serde_json::from_str(text.lines().next()?).ok()
    }

    /// It is written in place, so that a crash or a full disk leaves the last one. Every node has it,
    /// so one disk that fails to take it does no harm.
    pub fn write(&self, dir: &DataDir) {
        let (Ok(Some(root)), Ok(line)) = (dir.root(), serde_json::to_string(self)) else { return };
        let file = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .open(root.path().join(FILE));
        let _ = file.and_then(|mut it| it.write_all(format!("{line}\n").as_bytes()));
    }
}
