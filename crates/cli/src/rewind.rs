//! `tidemark rewind`: the last resort when only an old copy of the coordinator's store is left.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use tidemark_node::admin::rewind::{Plan, RewindError, advise_doing_without};
use tidemark_node::admin::runs;
use tidemark_proto::Mark;

use crate::backup::{Shards, parse_shards};
use crate::confirm::confirm;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    // This lets a script rewind. It is off because a rewind loses committed writes for good. Use it
    // only once you know what will be lost. No gain was measured, and journal/67-a-lost-store.md
    // covers the command but not this flag.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    // It is off because the store's record is the usual one to go back to. Use it when `status` shows two
    // histories, to keep a node's (journal/341-two-histories.md), or when the store is lost too.
    // No gain was measured.
    /// Start from the record in this directory's files `record.*`, in place of the store's
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
    // It is off because a log that falls short usually means that the store is the wrong one. Use it when
    // a refusal names it, and no newer store exists (journal/732-a-rewind-gives-up-what-is-named.md).
    // No gain was measured.
    /// Go ahead though the logs of these shards, such as 3,8-11, are damaged. They stay out of service
    #[arg(long, value_name = "SHARDS", value_parser = parse_shards)]
    without: Option<Shards>,
    #[command(flatten)]
    target: Target,
}

impl Args {
    /// As the operator would type it again, but for `--yes` and `--without`.
    fn command(&self) -> String {
        let from = self.from.as_deref().map(|dir| ("--from", dir));
        let options = self.target.option().into_iter().chain(from);
        options.fold("tidemark rewind".to_owned(), |command, (name, path)| {
            let path = path.to_string_lossy();
            format!("{command} {name} {}", shlex::try_quote(&path).unwrap_or_default())
        })
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Shards(without) = args.without.clone().unwrap_or_default();
    let plan = match Plan::make(&args.target.settings()?, args.from.as_deref(), &without) {
        Err(ref error @ RewindError::ShardsOutOfReach { ref shards, count, .. }) => {
            anyhow::bail!("{error}{}", advise_doing_without(&args.command(), shards, count))
        }
        plan => plan?,
    };
    let (kept, worldline) = plan.kept;
    let source = if args.from.is_some() { "That record" } else { "The store" };
    println!("{source} ends at {}, in world-line {worldline}.", describe(kept));
    match plan.seen.filter(|seen| seen.refutes(&kept)) {
        _ if args.from.is_some() => println!("The store's own history will be given up."),
        Some(seen) => println!(
            "The cluster went on at least to {}. If the witnesses still have their record, starting \
             every node with no rewind loses none of that.",
            describe(seen)
        ),
        None => println!("No node on this machine has seen a later change, so it may not be old."),
    }
    println!(
        "\nGoing back to it loses, for good:\n  \
         - every write after that, though clients were told that it was committed;\n  \
         - every drain and every move of a shard after that;\n  \
         - every session. Tokens will get BADTOKEN, and programs that use the native client must be restarted.\n"
    );
    if plan.stays_closed() {
        println!(
            "The cluster will stay closed to clients, since a switchover or a promoted standby has closed it. \
             `tidemark backup` can still read it.\n"
        );
    }
    if !plan.unchecked.is_empty() {
        println!(
            "Shards {} are on other machines, or on a disk that does not show whose it is, so their \
             logs were not checked. The nodes will read them as they start, and change \
             nothing if one falls short. If they have commits that this machine never heard of, \
             `tidemark status` will say so, and `tidemark accept lost-commits` gives those up too.\n",
            runs(&plan.unchecked)
        );
    }
    if !plan.lost.is_empty() {
        println!(
            "Shards {} have lost their only disk, or you have named them. They stay out of service until their logs are put back.\n",
            runs(&plan.lost)
        );
    }
    if !args.yes {
        println!("A newer store will be of no use once the cluster has started.");
        confirm("rewind")?;
    }
    plan.carry_out()?;
    println!("Rewound. Start every node.");
    Ok(())
}

fn describe(Mark { count, highest, at, .. }: Mark) -> String {
    if count == 0 {
        return format!("version {highest}");
    }
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(at.0));
    format!("change {count} (version {highest}), made at {time}")
}
