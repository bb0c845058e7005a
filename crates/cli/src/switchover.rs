//! `tidemark switchover`.

use std::path::PathBuf;

use indicatif::ProgressBar;
use tidemark_node::backup::{switch_over, undo_switchover};

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The standby's config, or its directory if it was started with `tidemark up`
    #[arg(long, value_name = "CONFIG", required_unless_present = "undo")]
    to: Option<PathBuf>,
    /// Reopen the old cluster, if the standby has not been promoted
    #[arg(long)]
    undo: bool,
    /// With --undo, if the archive is gone for good. First make sure that no standby has been promoted,
    /// or both clusters will be open
    #[arg(long, requires = "undo")]
    archive_is_lost: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let old = args.target.cluster()?;
    let Some(to) = args.to.filter(|_| !args.undo) else {
        let was_closed = undo_switchover(&old, args.archive_is_lost)?;
        println!("the cluster {}", if was_closed { "is open again" } else { "was not closed" });
        return Ok(());
    };
    let line = ProgressBar::new_spinner();
    let last = switch_over(&old, &Target::at(to).cluster()?, |it| line.set_message(it.to_owned()));
    line.finish_and_clear();
    crate::standby::report(last?);
    Ok(())
}
