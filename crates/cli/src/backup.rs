//! `tidemark backup` and `tidemark restore`.

use std::collections::BTreeSet;

use anyhow::ensure;
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_archive::{Timestamp, Url};
use tidemark_dpr::ShardId;
use tidemark_node::admin::runs;
use tidemark_node::backup::{self, Source};

use crate::accept::SHARDS_GO_BACK;
use crate::confirm::confirm;
use crate::target::Target;

#[derive(clap::Args)]
pub struct BackupArgs {
    /// A new or empty directory, or s3://bucket/prefix
    #[arg(value_name = "URL")]
    to: Url,
    /// How much of its data each worker is asked for in a second, unless the writes outrun that
    #[arg(long, value_name = "SIZE", default_value = "32MiB")]
    rate: ByteSize,
    /// Leave out these shards, such as 3,8-11, so that the others are saved while they do not serve
    #[arg(long, value_name = "SHARDS", value_parser = parse_shards)]
    without: Option<Shards>,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A backup or an archive: a directory, or s3://bucket/prefix
    #[arg(value_name = "URL")]
    from: Url,
    /// Load the archive's last cut at or before this time, such as 2027-01-31T13:20:00Z [default: its newest]
    #[arg(long, value_name = "TIME")]
    at: Option<Timestamp>,
    // This shows that a backup would load, with no cluster (journal/72-backups-of-any-size.md). No
    // gain was measured. It is off because it restores nothing. Use it before you rely on a backup.
    /// Only check that the backup or the cut is whole and would load. This needs no cluster
    #[arg(long)]
    check: bool,
    /// Replace only these shards, such as 3,8-11, in a cluster that keeps its others
    #[arg(long, value_name = "SHARDS", value_parser = parse_shards, conflicts_with = "check")]
    shards: Option<Shards>,
    // This lets a script replace shards. It is off because committed writes are lost. Use it only once
    // you have read the warning (journal/262-a-lost-shard.md). No gain was measured.
    /// With --shards, do not ask first
    #[arg(long, requires = "shards")]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

/// Ascending, and each once.
#[derive(Clone, Default)]
pub struct Shards(pub Vec<ShardId>);

pub fn parse_shards(text: &str) -> Result<Shards, &'static str> {
    const HOW: &str = "give numbers and rising ranges, such as 3,8-11";
    let mut shards = BTreeSet::new();
    for run in text.split(',') {
        let (first, last) = run.split_once('-').unwrap_or((run, run));
        let [first, last] = [first, last].map(|it| it.trim().parse::<u16>().map_err(|_| HOW));
        let run = Some(first?..=last?).filter(|run| !run.is_empty()).ok_or(HOW)?;
        shards.extend(run.map(ShardId));
    }
    Ok(Shards(shards.into_iter().collect()))
}

pub fn backup(args: BackupArgs) -> anyhow::Result<()> {
    ensure!(args.rate.0 > 0, "a rate of 0 would never finish");
    let cluster = args.target.cluster()?;
    let Shards(left_out) = args.without.unwrap_or_default();
    let take = |show: Show| backup::take_to(&cluster, &args.to, &left_out, args.rate.0, show);
    let manifest = with_bar("copying", take)?;
    let bytes = manifest.shards.iter().map(|shard| shard.bytes).sum();
    let held = describe(manifest.shards.len(), &manifest.taken_at, bytes);
    println!("{} holds {held}{}", args.to, note_gaps(&manifest.left_out));
    Ok(())
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    let at = args.at.map(|it| it.0);
    let source = with_bar("fetching", |show| Source::open(&args.from, at, show))?;
    let (count, time, gaps) = (source.shards(), source.time(), note_gaps(source.left_out()));
    if args.check {
        with_bar("checking", |show| {
            ShardId::all(count)
                .try_for_each(|it| source.verify(it).map(|()| show(it.index() + 1, count)))
        })?;
        println!("{} is whole: {}{gaps}", args.from, describe(count, &time, source.bytes()));
        return Ok(());
    }
    let cluster = args.target.cluster()?;
    let keys = if let Some(Shards(shards)) = &args.shards {
        println!(
            "Shards {} will lose their keys, and get those that they had at {time}.\n\
             The whole cluster is closed to clients until that is done.\n\n{SHARDS_GO_BACK}",
            runs(shards),
        );
        if !args.yes {
            confirm("accept")?;
        }
        with_bar("restoring", |show| backup::restore_shards(&cluster, &source, shards, show))?
    } else {
        with_bar("restoring", |show| backup::restore(&cluster, &source, show))?
    };
    println!("restored {keys} keys, and all are committed{gaps}");
    println!("they are as they were at {time}");
    Ok(())
}

fn describe(shards: usize, time: &str, bytes: u64) -> String {
    format!("{shards} shards as committed at {time}, in {}", ByteSize(bytes))
}

fn note_gaps(left_out: &[ShardId]) -> String {
    match left_out.is_empty() {
        true => String::new(),
        false => format!(". The backup was taken without shards {}", runs(left_out)),
    }
}

type Show<'a> = &'a mut dyn FnMut(usize, usize);

fn with_bar<T>(doing: &'static str, work: impl FnOnce(Show) -> T) -> T {
    let style = ProgressStyle::with_template("{msg} {bar:40} {pos}/{len} shards");
    let bar = ProgressBar::new(0).with_style(style.expect("it is valid")).with_message(doing);
    let result = work(&mut |done, shards| {
        bar.set_length(shards as u64);
        bar.set_position(done as u64);
    });
    bar.finish_and_clear();
    result
}
