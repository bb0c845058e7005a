//! Reading a copy for a follower, while its jobs go on or another process writes to it.
//!
//! That changes nothing on the disk, and what is read is committed, so it is an ancestor of any
//! position that is later asked for. The real load then needs only the blocks in between.

use tidemark_dpr::Position;
use tidemark_proto::copy::Payload;

use super::files::Span;
use super::index::{IN_SHARED_LOG, Place, RecoveryPlan};
use super::loading::{Apply, replay_blocks, replay_snapshot};
use super::{LoadError, Replica};
use crate::format::Footprint;
use crate::records::Records;

/// What leads to a position, with its files open. So it needs no replica, and no prune has to wait for it.
pub struct Replay {
    is_from_start: bool,
    snapshot: Option<(Box<Records>, Span)>,
    runs: Vec<Run>,
}

enum Run {
    InFile(Box<Records>, Vec<Place>),
    Staged(Vec<Payload>),
}

impl Replay {
    /// Whether it is for an empty store, and not for the one that was to be continued.
    pub fn is_from_start(&self) -> bool {
        self.is_from_start
    }

    /// Gives `apply` the payloads in order, each verified. Says whether all were read and accepted.
    pub fn run(self, apply: Apply<'_>) -> bool {
        self.snapshot.is_none_or(|(records, span)| replay_snapshot(*records, span, apply).is_ok())
            && self.runs.into_iter().all(|run| match run {
                Run::InFile(records, places) => replay_blocks(*records, &places, apply).is_ok(),
                Run::Staged(blocks) => blocks.iter().all(|it| apply(&it.bytes).is_ok()),
            })
    }
}

impl Replica {
    /// Like [`load`](Self::load), but it only reads.
    pub fn check(&mut self, committed: Position) -> Result<(), LoadError> {
        self.directory.read_to(committed, &mut |_| Ok(())).map(drop)
    }

    /// Brings the index up to date with files that another process writes to, or has just let go of.
    pub fn survey_beside_writer(&mut self) -> Result<(), LoadError> {
        self.directory.survey_beside_writer()
    }

    /// Opens what leads from `base` to `committed`, or failing that from the start. It goes by the
    /// index as it is, and reads only the files' headers.
    pub fn open_replay(&mut self, base: Option<Position>, committed: Position) -> Option<Replay> {
        let directory = &mut self.directory;
        let rest = base.and_then(|base| directory.index.path(base, committed).ok());
        let is_from_start = rest.is_none();
        let RecoveryPlan { snapshot, blocks, .. } = match rest {
            Some(blocks) => RecoveryPlan { snapshot: None, blocks, floor: base? },
            None => directory.index.plan(committed).ok()?,
        };
        let snapshot = match snapshot {
            Some((name, span)) => Some((Box::new(directory.read(name).ok()?), span)),
            None => None,
        };
        let open = |run: &[Place]| match run[0].file {
            IN_SHARED_LOG => {
                let payload = |place: &Place| directory.index.staged[place.at as usize].1.clone();
                Some(Run::Staged(run.iter().map(payload).collect()))
            }
            name => Some(Run::InFile(Box::new(directory.read(name).ok()?), run.to_vec())),
        };
        let runs = blocks.chunk_by(|a, b| a.file == b.file).map(open).collect::<Option<_>>()?;
        Some(Replay { is_from_start, snapshot, runs })
    }

    /// The same from the start, for a check that is to take no simulated time.
    pub fn open_unmetered_replay(&mut self, committed: Position) -> Option<Replay> {
        let meter = std::mem::take(&mut self.directory.meter);
        let replay = self.open_replay(None, committed);
        self.directory.meter = meter;
        replay
    }

    /// Finishes the load of a shard that has been followed as far as `base`. It gives `apply` the
    /// blocks after that. If it fails, an ordinary load may still work.
    pub fn load_after(
        &mut self,
        base: Position,
        target: Position,
        apply: Apply<'_>,
    ) -> Result<Footprint, LoadError> {
        self.close();
        self.directory.refresh_changed()?;
        self.directory.replay_after(base, target, apply)
    }

    /// Closes the files and forgets what they hold, so that another process may take them over.
    pub fn let_go(&mut self) {
        self.close();
        self.leave_shared_log();
        self.directory.let_go();
    }
}
