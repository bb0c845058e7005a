//! `tidemark restore --follow` and `tidemark promote`.

use indicatif::ProgressBar;
use tidemark_archive::{CutLabel, Url};
use tidemark_node::backup::{self, Progress, Standby};
use tidemark_runtime::Clock;

use crate::backup::with_bar;
use crate::target::Target;

#[derive(clap::Args)]
pub struct PromoteArgs {
    /// The archive [default: the one that the standby follows]
    url: Option<Url>,
    // It is off because it loses confirmed writes. Use it when the old cluster runs but cannot be used or
    // stopped (journal/1040-one-cluster-serves.md). It also saves the four seconds for which the index is watched.
    /// Go ahead even if the old cluster still adds cuts. That closes it for good, and loses its last writes
    #[arg(long)]
    yes: bool,
    /// Open the standby with the last cut that it has. Nothing then closes the old cluster, so keep that stopped
    #[arg(long, conflicts_with = "url")]
    archive_is_lost: bool,
    /// With --archive-is-lost, open it even if it has only part of a cut
    #[arg(long, requires = "archive_is_lost")]
    torn: bool,
    #[command(flatten)]
    target: Target,
}

pub fn follow(url: &Url, target: &Target) -> anyhow::Result<()> {
    let (line, mut is_following) = (ProgressBar::new_spinner(), false);
    let last = backup::follow(&target.cluster()?, url, |progress| match progress {
        Progress::Loading(done, shards) => {
            is_following = false;
            line.set_message(format!("loading {done}/{shards} shards"));
        }
        Progress::Reached(cut) => {
            if !std::mem::replace(&mut is_following, true) {
                line.suspend(|| println!("following {url} from {cut}"));
            }
            line.set_message(format!("at {cut}"));
        }
        Progress::Stalled(cut, waited) => {
            is_following = false;
            line.suspend(|| {
                eprintln!(
                    "the archive has had no cut for {waited:?}, so the standby stays at {cut}. Its \
                     source may be down or behind. If that has been rewound or given a new URL, no \
                     cut will come; follow its new archive"
                );
            });
        }
    });
    line.finish_and_clear();
    report(last?);
    Ok(())
}

pub fn promote(args: PromoteArgs) -> anyhow::Result<()> {
    let cluster = args.target.cluster()?;
    let last = if args.archive_is_lost {
        let last = backup::open_without_archive(&cluster, args.yes, args.torn)?;
        eprintln!(
            "Nothing has closed the old cluster, so keep it stopped. If its archive comes back, run \
             `tidemark promote URL --yes` on this one"
        );
        match last {
            backup::Opened::At(cut) => Some(cut),
            backup::Opened::Torn => None,
            backup::Opened::AsPrepared => {
                println!("the standby is open, as the interrupted run had prepared it");
                return Ok(());
            }
        }
    } else {
        let standby = Standby::find(&cluster, args.url.as_ref())?;
        let was_open = standby.has_opened_without_archive;
        let last = with_bar("restoring", |show| standby.promote(args.yes, show))?;
        if was_open {
            println!(
                "the standby was open already; the archive has now ended, which closes the old cluster"
            );
            return Ok(());
        }
        Some(last)
    };
    let Some(last) = last else {
        println!("the standby is open, with only part of its last cut");
        return Ok(());
    };
    let age_s = Clock::new().now().wall.0.saturating_sub(last.time.0) / 1000;
    eprintln!(
        "its last cut is {age_s} s old; whatever the old cluster confirmed since then is lost"
    );
    report(last);
    Ok(())
}

pub fn report(last: CutLabel) {
    println!("the standby is open, with all that was committed at {last}");
}
