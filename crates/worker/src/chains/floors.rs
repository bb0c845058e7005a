//! Drops the receipts of chains that are over, and then [forgets](tidemark_dpr::Chains::forget) their homes.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::probe::reached;
use tidemark_dpr::{ChainNumber, ShardId, Time, Version};

use super::serve::change_shards;
use crate::context::Context;

/// A home is forgotten this long after it was found idle. A step that has been on its way for longer is refused, and
/// its link has been replaced by then. No safety rests on this.
const FORGET_AFTER: Duration = Duration::from_secs(2);

type Floor = (ShardId, ChainNumber);

#[derive(Default)]
pub(super) struct Floors {
    /// Every chain below a floor that this worker has heard was closed by this version.
    closed_by: Version,
    /// Each shard's idle homes, and the same version for those.
    idle: (BTreeMap<ShardId, Vec<Floor>>, Version),
    forget_at: Time,
}

impl Floors {
    pub fn raise(&mut self, cx: &mut Context, now: Time, floors: &[Floor], closed_by: Version) {
        if floors.is_empty() {
            return;
        }
        self.closed_by = self.closed_by.max(closed_by);
        let (floors, mut risen) = (BTreeMap::from_iter(floors.iter().copied()), Vec::new());
        change_shards(cx, now, |shard| {
            let chains = shard.receipts.chains_mut();
            risen.extend(chains.homes().filter_map(|home| Some((home, *floors.get(&home)?))));
            risen.drain(..).for_each(|(home, floor)| chains.raise_floor(home, floor));
        });
    }

    pub fn forget_homes(&mut self, cx: &mut Context, now: Time) {
        let Some(view) = cx.view.as_ref().filter(|_| now >= self.forget_at) else { return };
        // A floor that came with a load is no newer than the view.
        let next_closed_by = self.closed_by.max(view.frontier.cut.highest());
        let (idle, closed_by) = std::mem::take(&mut self.idle);
        if !idle.is_empty() {
            reached("chains: a home is forgotten");
            change_shards(cx, now, |shard| {
                let homes = idle.get(&shard.id).into_iter().flatten();
                homes.for_each(|&home| shard.receipts.chains_mut().forget(home, closed_by));
            });
        }
        let idle =
            cx.shards.iter().map(|it| (it.id, Vec::from_iter(it.receipts.chains().idle_homes())));
        self.idle = (idle.filter(|(_, homes)| !homes.is_empty()).collect(), next_closed_by);
        self.forget_at = now + FORGET_AFTER;
    }
}

/// The floors of those `homes` that this worker serves, and a version by which the chains below them were closed.
pub(super) fn floors_here(cx: &Context, homes: &[ShardId]) -> (Vec<Floor>, Version) {
    let homes = homes.iter().filter_map(|&home| cx.shards.get(home)).filter(|it| it.is_serving());
    let closed_by = homes.clone().map(|home| home.versions.committed().0).max();
    (
        homes.map(|home| (home.id, home.receipts.chains().floor())).collect(),
        closed_by.unwrap_or_default(),
    )
}
