//! `tidemark drain`: moves everything off a node, under load and with no rollback.

use indicatif::{ProgressBar, ProgressStyle};
use tidemark_dpr::NodeId;
use tidemark_node::admin::{Admin, is_last_coordinator};

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The node's id
    node: u16,
    // This ends a drain, which otherwise outlasts the node's absence
    // (journal/06-placement-and-copies.md). No gain was measured. It is off because it reverses the
    // command. Use it once the node is back, or a new machine has taken its id.
    /// Let the node have shards again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.target.cluster()?;
    let (admin, node) = (Admin::new(&cluster), NodeId(args.node));
    if args.undo {
        admin.set_draining(node, false)?;
        println!("node {node} takes shards again");
        return Ok(());
    }
    let style = ProgressStyle::with_template("draining {bar:40} {pos}/{len} shards {wide_msg}")?;
    let bar = ProgressBar::new(0).with_style(style);
    let mut latest = None;
    let copies_left = admin.drain(node, |left, status| {
        latest = Some(status.clone());
        let total = bar.length().unwrap_or(0).max(left as u64);
        bar.set_length(total);
        bar.set_position(total - left as u64);
        let mut held = status.shards.iter().filter(|shard| shard.placement.copies.contains(&node));
        bar.set_message(held.find_map(|shard| shard.problem.clone()).unwrap_or_default());
    })?;
    bar.finish_and_clear();
    if copies_left > 0 {
        println!("no other node can take its {copies_left} spare copies; add one to replace it");
    }
    let verdict = match is_last_coordinator(&cluster, &latest.expect("a drain sees a status"), node)
    {
        true => {
            "no shard, but runs the only coordinator that stays, so nothing is served while it is stopped"
        }
        false => "nothing and can be stopped",
    };
    println!("node {node} serves {verdict}; `--undo` gives it shards again");
    Ok(())
}
