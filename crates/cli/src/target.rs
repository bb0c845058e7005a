//! Which cluster an operator's command is about.

use std::path::{Path, PathBuf};

use tidemark_node::admin::{Report, roll_call};
use tidemark_node::{Cluster, up};

#[derive(clap::Args)]
pub struct Target {
    /// The directory of a cluster started with `tidemark up`
    #[arg(long, value_name = "D", default_value = up::DEFAULT_DIR)]
    dir: PathBuf,
    /// The config of a cluster started with `tidemark node`
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    config: Option<PathBuf>,
}

impl Target {
    /// From a path that may be either.
    pub fn at(path: PathBuf) -> Target {
        Target { config: (!path.is_dir()).then(|| path.clone()), dir: path }
    }

    /// For a command that talks to the cluster.
    pub fn cluster(&self) -> anyhow::Result<Cluster> {
        Ok(match &self.config {
            Some(file) => roll_call::without_strangers(Cluster::load(file)?)?,
            None => up::open_running(&self.dir)?,
        })
    }

    /// For a command that only reads its settings.
    pub fn settings(&self) -> anyhow::Result<Cluster> {
        Ok(self.config.as_deref().map_or_else(|| up::open(&self.dir), Cluster::load)?)
    }

    /// The option that named it, unless it is the default.
    pub fn option(&self) -> Option<(&'static str, &Path)> {
        let dir = (self.dir != Path::new(up::DEFAULT_DIR)).then_some(("--dir", &*self.dir));
        self.config.as_deref().map(|file| ("--config", file)).or(dir)
    }

    pub fn report(&self) -> anyhow::Result<Report> {
        Ok(match &self.config {
            Some(file) => Report::of_cluster(&Cluster::load(file)?)?,
            None => Report::of_dir(&self.dir)?,
        })
    }
}
