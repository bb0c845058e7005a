//! Loading a shard ahead of time. The migration target to a shard that is being migrated reads its files while
//! the owner still serves it, so that only the end of the log is left to read at the handover.

use std::collections::BTreeMap;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{Position, ShardId};
use tidemark_proto::Phase;

use super::context::Context;
use super::disk::Work;
use super::loads::Loads;

/// The shards that this worker is migration target to. What a preload loads stays with the shard's disk.
#[derive(Default)]
pub(super) struct Preloads(BTreeMap<ShardId, Preload>);

struct Preload {
    position: Position,
    /// Whether it worked, once it is over.
    outcome: Option<bool>,
}

impl Preloads {
    /// Those that are over, each with the position that it loaded unless it failed.
    pub fn outcomes(&self) -> Vec<(ShardId, Option<Position>)> {
        let over = self.0.iter().filter_map(|(&shard, it)| Some((shard, it.outcome?, it.position)));
        over.map(|(shard, has_worked, position)| (shard, has_worked.then_some(position))).collect()
    }

    /// After a change of layout, and of the loads that follow from it.
    pub fn follow_layout(&mut self, cx: &mut Context, loads: &Loads) {
        let Some(view) = cx.view.as_ref().filter(|_| cx.is_admitted()) else { return };
        let me = cx.config.worker;
        let placements = ShardId::all(view.settings.shards).zip(&view.layout.shards);
        // The migration target to a shard that is out of service already has it in memory.
        let placements = placements.filter(|(_, at)| !matches!(at.phase, Phase::Loading(_)));
        let migration_targets =
            placements.filter_map(|(shard, at)| Some((shard, at.owner, at.migration_target?)));
        let mine = migration_targets.filter(|(_, node, migration_target)| {
            (*node, migration_target.index) == (me.node, me.index)
        });
        let wanted: BTreeMap<_, _> =
            mine.map(|(shard, _, migration_target)| (shard, migration_target.position)).collect();
        self.0.retain(|&shard, preload| {
            let is_wanted = wanted.get(&shard) == Some(&preload.position);
            if !is_wanted && !loads.is_given(shard) {
                reached("worker: drops a preload");
                cx.disk.push(view, shard, Work::Forget);
            }
            is_wanted
        });
        for (shard, position) in wanted {
            self.0.entry(shard).or_insert_with(|| {
                let work = Work::Preload { position, seed: view.token_key.hash_seed(shard) };
                cx.disk.push(view, shard, work);
                Preload { position, outcome: None }
            });
        }
    }

    pub fn finish(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        position: Position,
        has_worked: bool,
    ) {
        if let Some(it) = self.0.get_mut(&shard).filter(|it| it.position == position) {
            it.outcome = Some(has_worked);
            cx.uplink.send_states_soon();
        }
    }
}
