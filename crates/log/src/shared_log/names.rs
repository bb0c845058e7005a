//! A shared log's name, and those of its files and markers.

use std::fmt;

use tidemark_dpr::{ClusterId, Incarnation, ShardId};

use crate::format::{FileKind, FileName, Identity};

/// Each worker process has its own shared log, and never writes to an earlier one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SharedLogId {
    pub cluster: ClusterId,
    /// The worker's index on its node.
    pub worker: u16,
    pub incarnation: Incarnation,
}

impl fmt::Display for SharedLogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:016x}", self.cluster, self.worker, self.incarnation.0)
    }
}

impl SharedLogId {
    /// The file in a shard's directory that says that some of its blocks may be in this shared log.
    pub(crate) fn marker(self) -> String {
        format!("{self}.spool")
    }

    pub(crate) fn parse_marker(text: &str) -> Option<Self> {
        Self::parse(text.strip_suffix(".spool")?)
    }

    pub(super) fn file(self, number: u64) -> String {
        format!("{self}.{}", self.salted(number).1)
    }

    pub(crate) fn parse_file(text: &str) -> Option<(Self, u64)> {
        let (id, name) = text.split_once('.')?;
        let name = FileName::parse(name).filter(|name| name.kind == FileKind::Segment)?;
        Some((Self::parse(id)?, name.number))
    }

    /// What a file's records are salted with. They are valid in no other shared log, and in no segment.
    pub(crate) fn salted(self, number: u64) -> (Identity, FileName) {
        let cluster = ClusterId(self.cluster.0 ^ u128::from(self.incarnation.0));
        (
            Identity { cluster, shard: ShardId(u16::MAX) },
            FileName { number, kind: FileKind::Segment },
        )
    }

    fn parse(text: &str) -> Option<Self> {
        let mut parts = text.split('-');
        let id = Self {
            cluster: ClusterId(u128::from_str_radix(parts.next()?, 16).ok()?),
            worker: parts.next()?.parse().ok()?,
            incarnation: Incarnation(u64::from_str_radix(parts.next()?, 16).ok()?),
        };
        (id.to_string() == text).then_some(id)
    }
}
