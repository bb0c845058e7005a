//! Restores moments of a run from its archive, each into a new cluster of another shape, and reads
//! them for the checker. One more is a standby, which follows the whole run.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use rustix::process::Signal;
use tidemark_archive::{ArchiveError, Bucket, Index, Moment, Timestamp, Url};
use tidemark_dpr::{Time, WallTime};
use tidemark_runtime::Security;

use super::cluster::HEAL_TIMEOUT;
use super::host::{self, Daemon};
use super::load::{Target, read_restored};
use crate::history::{Restored, Workload};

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

    /// Starts a cluster that follows the archive from its first cut.
    pub fn start_standby(&self, shards: usize, port: u16) -> Result<Standby> {
        host::persist(HEAL_TIMEOUT, || Ok(Moment::find(&self.index, None)?))?;
        let cluster = NewCluster::start(self.dir.join("standby"), shards, port)?;
        let mut follow = cluster.tidemark("restore --follow")?;
        let log = self.dir.join("follower.log");
        let _follower = Daemon::start(follow.arg(self.dir.join(ARCHIVE_DIR)), &log)?;
        Ok(Standby { cluster, _follower })
    }

    /// The standby once it is promoted, the newest cut, and random ones before it. A time in a gap
    /// gives the cut before the gap.
    pub fn restore(
        &self,
        standby: Standby,
        (count, port): (usize, u16),
        workload: &Workload,
        rng: &mut SmallRng,
    ) -> Result<Vec<Restored>> {
        let newest = Moment::find(&self.index, None)?.time;
        host::run(&mut standby.cluster.tidemark("promote")?)?;
        let promoted = self.read(standby.cluster, newest, workload);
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
            let cluster = NewCluster::start(self.dir.join(format!("restored-{n}")), shards, port)?;
            let mut restore = cluster.tidemark(&format!("restore --at {}", Timestamp(time)))?;
            host::run(restore.arg(self.dir.join(ARCHIVE_DIR)))?;
            self.read(cluster, time, workload)
        };
        [promoted].into_iter().chain((0..count).map(restore)).collect()
    }

    fn read(&self, cluster: NewCluster, time: WallTime, workload: &Workload) -> Result<Restored> {
        let target = Target {
            gateways: Vec::new(),
            seeds: tidemark_client::seeds_in(&cluster.dir)?,
            security: Security::default(),
            has_plain_ports: false,
            op_timeout: Duration::ZERO,
        };
        let reads = read_restored(&target, workload);
        host::halt(&[cluster.up.pid()], Signal::TERM)?;
        let time = Time(0) + Duration::from_millis(time.0.saturating_sub(self.began.0));
        Ok(Restored { time, reads: reads.with_context(|| cluster.dir.display().to_string())? })
    }
}

pub struct Standby {
    cluster: NewCluster,
    _follower: Daemon,
}

struct NewCluster {
    dir: PathBuf,
    up: Daemon,
}

impl NewCluster {
    fn start(dir: PathBuf, shards: usize, port: u16) -> Result<NewCluster> {
        let words = format!("up --shards {shards} --workers 1 --lease-ms 5000 --port {port}");
        let log = dir.with_extension("log");
        let up = Daemon::start(&mut tidemark(&words, &dir)?, &log)?;
        host::persist(HEAL_TIMEOUT, || {
            let is_ready = std::fs::read_to_string(&log)?.lines().any(|it| it.starts_with("ready"));
            ensure!(is_ready, "a new cluster did not start; see {}", log.display());
            Ok(())
        })?;
        Ok(NewCluster { dir, up })
    }

    fn tidemark(&self, words: &str) -> Result<Command> {
        tidemark(words, &self.dir)
    }
}

fn tidemark(words: &str, dir: &Path) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(words.split(' ')).arg("--dir").arg(dir);
    Ok(command)
}
