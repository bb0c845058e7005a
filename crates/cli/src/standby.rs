//! `tidemark restore --follow` and `tidemark promote`.

use indicatif::ProgressBar;
use tidemark_archive::{CutLabel, Url};
use tidemark_node::backup::{self, Progress, Standby};

use crate::backup::with_bar;
use crate::target::Target;

#[derive(clap::Args)]
pub struct PromoteArgs {
    /// The archive [default: the one that the standby follows]
    url: Option<Url>,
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
    let standby = Standby::find(&cluster, args.url.as_ref())?;
    report(with_bar("restoring", |show| standby.promote(show))?);
    Ok(())
}

pub fn report(last: CutLabel) {
    println!("the standby is open, with all that was committed at {last}");
}
