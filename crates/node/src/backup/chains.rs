//! Ends the chains that a backup's cut left unfinished, before the restored cluster opens.
//!
//! Each is driven from its record, as its shard would have. A step that is in the cut is answered by
//! its receipt, and any other is run on whichever shard of the new cluster has its key.

use tidemark_command::chain::Course;
use tidemark_command::shard_of;
use tidemark_dpr::{Receipts, ShardId, StepId, StepVerdict};

use super::target::{Stop, Target};

/// `shards` has what each of the backup's shards knew of chains.
pub(super) fn settle(shards: &[Receipts], target: &mut Target) -> Result<(), Stop> {
    for (home, receipts) in ShardId::all(shards.len()).zip(shards) {
        let chains = receipts.chains();
        for (chain, record) in chains.records() {
            let mut course = Course::new(record.commands.clone());
            while let Some(step) = course.next_step() {
                let id = StepId { home, chain, index: course.index() };
                let result =
                    match shards[shard_of(step.slot(), shards.len()).index()].chains().check(id) {
                        StepVerdict::Repeat(result) => result.to_vec(),
                        StepVerdict::New => target.run_step(step)?,
                        StepVerdict::Stale => return Err(Stop::Unsettled(home, chain)),
                    };
                course.advance(&result)?;
            }
            course.describe_failure().inspect(|commands| report(commands));
        }
        chains.failures().for_each(report);
    }
    let unfinished: usize = shards.iter().map(|it| it.chains().records().len()).sum();
    if unfinished > 0 {
        tracing::info!("ended the backup's {unfinished} unfinished chains");
    }
    Ok(())
}

fn report(commands: &str) {
    tracing::error!(
        "a step of a chain in the backup failed on the data, and nothing was paid back for it; \
         repair it by hand: {commands}"
    );
}
