//! Ends the chains that a backup's cut left unfinished, before the restored cluster opens.
//!
//! Each is driven from its record, as its shard would have. A step that is in the cut is answered by
//! its receipt, and any other is run on whichever shard of the new cluster has its key. A chain with
//! no step in the cut may not have passed its check, and is left out. One that is finished writes its name's key.

use std::collections::BTreeMap;

use tidemark_command::chain::{Course, Findings, Step};
use tidemark_command::shard_of;
use tidemark_dpr::{ChainNumber, Receipts, ShardId, StepId, StepVerdict};

use super::notes::StepNotes;
use super::target::{Stop, Target};

/// `shards` has what each of the backup's shards knew of chains. With `notes` it may be repeated,
/// since the same results lead to the same steps in the same order.
pub(super) fn settle(
    shards: &[Receipts],
    target: &mut Target,
    notes: Option<&StepNotes>,
) -> Result<(), Stop> {
    let mut number = 0;
    let mut run = |target: &mut Target, step: Step, opened_at| {
        number += 1;
        target.run_step(step, opened_at, notes.map(|it| it.once(step.slot(), number)))
    };
    for (home, receipts) in ShardId::all(shards.len()).zip(shards) {
        let chains = receipts.chains();
        for (chain, record) in chains.records() {
            let mut course = Course::new(record.commands.clone());
            if !learn_receipts(shards, home, chain, &mut course) {
                continue;
            }
            while let Some(step) = course.next_step() {
                let id = StepId { home, chain, index: course.index() };
                let result =
                    match shards[shard_of(step.slot(), shards.len()).index()].chains().check(id) {
                        StepVerdict::Repeat(result) => result.to_vec(),
                        StepVerdict::New => run(target, step, Some(record.opened_at))?,
                        StepVerdict::Stale => return Err(Stop::Unsettled(home, chain)),
                    };
                course.advance(&result)?;
            }
            if let Some(name) = course.name() {
                let (mut reply, mut write) = (Vec::new(), Vec::new());
                course.write_reply(&mut reply);
                if let Some(step) = name.closing(&reply, target.uptime(), &mut write) {
                    run(target, step, None)?;
                }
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

/// Returns whether any shard has one.
fn learn_receipts(
    shards: &[Receipts],
    home: ShardId,
    chain: ChainNumber,
    course: &mut Course,
) -> bool {
    let mut places = BTreeMap::<ShardId, u64>::new();
    for (index, step) in course.steps() {
        *places.entry(shard_of(step.slot(), shards.len())).or_default() |= 1 << index;
    }
    let mut has_step = false;
    for (shard, indices) in places {
        let receipts = shards[shard.index()].chains().results(home, chain);
        course.learn(Findings::of_receipts(receipts.inspect(|_| has_step = true), indices));
    }
    has_step
}

fn report(commands: &str) {
    tracing::error!(
        "a step of a chain in the backup failed, and the chain stands in part; \
         repair it by hand: {commands}"
    );
}
