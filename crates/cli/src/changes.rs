//! `tidemark changes`.

use std::ffi::OsString;
use std::io::{self, BufWriter, IsTerminal};
use std::os::unix::ffi::OsStringExt;

use anyhow::{bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_archive::changes::{self, Query, Start};
use tidemark_archive::{ArchiveError, Bucket, Index, NEXT_CUT_WITHIN, Timestamp, Url};

#[derive(clap::Args)]
pub struct Args {
    /// An archive: a directory, or s3://bucket/prefix
    url: Url,
    /// Begin with the first cut at or after this time, such as 2027-01-31T13:20:00Z [default: the oldest]
    #[arg(long, value_name = "TIME")]
    from: Option<Timestamp>,
    /// Begin with the cut after the one of this number
    #[arg(long, value_name = "CUT", conflicts_with = "from")]
    after: Option<u64>,
    /// End with the last cut at or before this time. It fails if the archive does not reach that
    #[arg(long, value_name = "TIME")]
    to: Option<Timestamp>,
    /// Only keys that match this, as for KEYS. Flushes and cuts are always printed
    #[arg(long = "match", value_name = "GLOB")]
    pattern: Option<OsString>,
    /// Wait for new cuts, and print each as it comes
    #[arg(long)]
    follow: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (from, to) = (args.from.map(|it| it.0), args.to.map(|it| it.0));
    ensure!(from.zip(to).is_none_or(|(from, to)| from <= to), "--to is before --from");
    let query = Query {
        start: from.map(Start::From).or(args.after.map(Start::After)).unwrap_or_default(),
        to,
        pattern: args.pattern.map(OsString::into_vec),
        follows: args.follow,
        patience: NEXT_CUT_WITHIN,
    };
    let (index, out) = (Index::new(Bucket::open(&args.url)?), io::stdout().lock());
    let bar = if out.is_terminal() { ProgressBar::hidden() } else { ProgressBar::new(0) };
    bar.set_style(ProgressStyle::with_template("reading {bar:40} {pos}/{len} cuts")?);
    let result = changes::write(&index, &query, BufWriter::new(out), |done, all| {
        bar.set_length(all);
        bar.set_position(done);
    });
    bar.finish_and_clear();
    match result {
        // Whoever reads has had enough, as `head` does.
        Err(ArchiveError::Output(error)) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        Err(
            error @ (ArchiveError::Gap { after: Some(next), .. }
            | ArchiveError::TooOld { oldest: next }),
        ) => {
            bail!("{error}. To go on from there, give --after {}", next.number)
        }
        other => Ok(other?),
    }
}
