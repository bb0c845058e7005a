//! `tidemark backup` and `tidemark restore`.

use std::path::PathBuf;

use anyhow::ensure;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_node::backup::{self, Manifest};

use crate::target::Target;

#[derive(clap::Args)]
pub struct BackupArgs {
    /// A new or empty directory
    to: PathBuf,
    /// How much of its data each worker is asked for in a second, unless the writes outrun that
    #[arg(long, value_name = "SIZE", default_value = "32MiB")]
    rate: ByteSize,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The directory of a backup
    from: PathBuf,
    // This shows that a backup would load, with no cluster (journal/72-backups-of-any-size.md). No
    // gain was measured. It is off because it restores nothing. Use it before you rely on a backup.
    /// Only check that the backup is whole and would load. This needs no cluster
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    target: Target,
}

pub fn backup(args: BackupArgs) -> anyhow::Result<()> {
    ensure!(args.rate.0 > 0, "a rate of 0 would never finish");
    let cluster = args.target.cluster()?;
    let manifest = with_bar("copying", |show| backup::take(&cluster, &args.to, args.rate.0, show))?;
    println!("{} holds {}", args.to.display(), describe(&manifest));
    Ok(())
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    if args.check {
        println!("{} is whole: {}", args.from.display(), describe(&Manifest::verify(&args.from)?));
    } else {
        let cluster = args.target.cluster()?;
        let keys = with_bar("restoring", |show| backup::restore(&cluster, &args.from, show))?;
        println!("restored {keys} keys, and all are committed");
    }
    Ok(())
}

fn describe(Manifest { shards, taken_at, .. }: &Manifest) -> String {
    let size = ByteSize(shards.iter().map(|shard| shard.bytes).sum());
    format!("{} shards as committed at {taken_at}, in {size}", shards.len())
}

fn with_bar<T>(doing: &'static str, work: impl FnOnce(&mut dyn FnMut(usize, usize)) -> T) -> T {
    let style = ProgressStyle::with_template("{msg} {bar:40} {pos}/{len} shards");
    let bar = ProgressBar::new(0).with_style(style.expect("it is valid")).with_message(doing);
    let result = work(&mut |done, shards| {
        bar.set_length(shards as u64);
        bar.set_position(done as u64);
    });
    bar.finish_and_clear();
    result
}
