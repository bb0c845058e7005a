//! `tidemark init`: founds a cluster on nodes that wait with blank disks.

use tidemark_node::admin::{Admin, founding};

use crate::target::Target;

pub fn run(target: &Target) -> anyhow::Result<()> {
    let status = founding::found(&Admin::new(&target.cluster()?))?;
    println!("Founded a cluster of {} shards. Node {} leads.", status.shards.len(), status.leader);
    Ok(())
}
