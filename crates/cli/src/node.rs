//! `tidemark node`: one machine of a real cluster.

use std::path::PathBuf;

use tidemark_dpr::NodeId;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's config, the same on every machine. See docs/configuration.md
    #[arg(long, value_name = "FILE", env = "TIDEMARK_CONFIG")]
    config: PathBuf,
    /// Which of the config's nodes this machine is
    #[arg(long, value_name = "N", env = "TIDEMARK_NODE")]
    id: u16,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let founds_unasked = std::env::var_os("TIDEMARK_INIT").is_some_and(|it| it == "1");
    Ok(tidemark_node::run(&args.config, NodeId(args.id), founds_unasked)?)
}
