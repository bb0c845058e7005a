//! Ends the chains that a backup's cut left unfinished, before the restored cluster opens.
//!
//! Each is driven from its record, as its shard would have. A step that is in the cut is answered by
//! its receipt, and any other is run on whichever shard of the new cluster has its key. A chain with
//! no step in the cut may not have passed its check, and is left out.

use tidemark_command::chain::{Course, Findings};
use tidemark_command::shard_of;
use tidemark_dpr::{ChainNumber, Receipts, ShardId, StepId, StepVerdict};

use super::target::{Stop, Target};

/// `shards` has what each of the backup's shards knew of chains.
pub(super) fn settle(shards: &[Receipts], target: &mut Target) -> Result<(), Stop> {
    for (home, receipts) in ShardId::all(shards.len()).zip(shards) {
        let chains = receipts.chains();
        for (chain, record) in chains.records() {
            let mut course = Course::new(record.commands.clone());
            if chains.results(home, chain).next().is_none() {
                continue;
            }
            course.learn(find_receipts(shards, home, chain, &course));
            while let Some(step) = course.next_step() {
                let id = StepId { home, chain, index: course.index() };
                let result =
                    match shards[shard_of(step.slot(), shards.len()).index()].chains().check(id) {
                        StepVerdict::Repeat(result) => result.to_vec(),
                        StepVerdict::New => target.run_step(step, record.opened_at)?,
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

fn find_receipts(
    shards: &[Receipts],
    home: ShardId,
    chain: ChainNumber,
    course: &Course,
) -> Findings {
    let places: Vec<_> = course.steps().map(|(_, it)| shard_of(it.slot(), shards.len())).collect();
    let mut findings = Findings::default();
    for shard in &places {
        for (index, result) in shards[shard.index()].chains().results(home, chain) {
            findings.note_receipt(index, result, places.get(usize::from(index)) == Some(shard));
        }
    }
    findings
}

fn report(commands: &str) {
    tracing::error!(
        "a step of a chain in the backup failed, and the chain stands in part; \
         repair it by hand: {commands}"
    );
}
