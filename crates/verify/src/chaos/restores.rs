//! Restores moments of a run from its archive, each into a new cluster of another shape, and reads
//! them for the checker.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use tidemark_archive::{ArchiveError, Bucket, Index, Moment, Timestamp, Url};
use tidemark_dpr::{Time, WallTime};
use tidemark_runtime::Security;

use super::cluster::HEAL_TIMEOUT;
use super::host::{self, Daemon};
use super::load::{Target, read_restored};
use crate::history::{FinalRead, Restored, Workload};

pub const ARCHIVE_DIR: &str = "archive";

pub struct Archive<'a> {
    /// The run's directory.
    dir: &'a Path,
    index: Index,
    /// When the history's clock showed zero.
    began: WallTime,
}

fn wall_time() -> WallTime {
    WallTime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

impl<'a> Archive<'a> {
    /// `now` is by the history's clock.
    pub fn open(dir: &'a Path, now: Time) -> Result<Archive<'a>> {
        let began = WallTime(wall_time().0 - (now - Time(0)).as_millis() as u64);
        let index = Index::new(Bucket::create(&Url::Directory(dir.join(ARCHIVE_DIR)))?);
        Ok(Archive { dir, index, began })
    }

    /// Returns once it has a cut that must hold all that is committed now.
    pub fn wait_until_current(&self) -> Result<()> {
        let wanted = wall_time().0 + 1100;
        host::persist(HEAL_TIMEOUT, || {
            ensure!(Moment::find(&self.index, None)?.time.0 > wanted, "the archive has stopped");
            Ok(())
        })
    }

    /// The newest cut, and random ones before it. A time in a gap gives the cut before the gap.
    pub fn restore(
        &self,
        count: usize,
        port: u16,
        workload: &Workload,
        rng: &mut SmallRng,
    ) -> Result<Vec<Restored>> {
        let newest = Moment::find(&self.index, None)?.time;
        let restore = |n| {
            let at = if n == 0 { newest.0 } else { rng.random_range(self.began.0..newest.0) };
            let time = match Moment::find(&self.index, Some(WallTime(at))) {
                Err(gap @ ArchiveError::Gap { before, .. }) => {
                    println!("{gap}");
                    before.time
                }
                Err(ArchiveError::TooOld { oldest }) if oldest.number == 1 => oldest.time,
                found => found?.time,
            };
            let shards = rng.random_range(1..=2 * workload.shards());
            let reads = self.restore_into(&format!("restored-{n}"), (shards, port), time, workload);
            let reads = reads.with_context(|| format!("cannot restore {}", Timestamp(time)))?;
            let time = Time(0) + Duration::from_millis(time.0.saturating_sub(self.began.0));
            Ok(Restored { time, reads })
        };
        (0..count).map(restore).collect()
    }

    fn restore_into(
        &self,
        name: &str,
        (shards, port): (usize, u16),
        time: WallTime,
        workload: &Workload,
    ) -> Result<Vec<FinalRead>> {
        let (dir, program) = (self.dir.join(name), std::env::current_exe()?);
        let tidemark = |words: &str| {
            let mut command = Command::new(&program);
            command.args(words.split(' ')).arg("--dir").arg(&dir);
            command
        };
        let mut up =
            tidemark(&format!("up --shards {shards} --workers 1 --lease-ms 5000 --port {port}"));
        let log = self.dir.join(format!("{name}.log"));
        let up = Daemon::start(&mut up, &log)?;
        host::persist(HEAL_TIMEOUT, || {
            let is_ready = std::fs::read_to_string(&log)?.lines().any(|it| it.starts_with("ready"));
            ensure!(is_ready, "its cluster did not start; see {}", log.display());
            Ok(())
        })?;
        let mut restore = tidemark(&format!("restore --at {}", Timestamp(time)));
        host::run(restore.arg(self.dir.join(ARCHIVE_DIR)))?;
        let target = Target {
            gateways: Vec::new(),
            seeds: tidemark_client::seeds_in(&dir)?,
            security: Security::default(),
            has_plain_ports: false,
            op_timeout: Duration::ZERO,
        };
        let reads = read_restored(&target, workload);
        host::halt(&[up.pid()], rustix::process::Signal::TERM)?;
        reads
    }
}
