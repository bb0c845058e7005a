//! Sees that every shard ends with the newest committed [catalog](tidemark_command::catalog) of functions,
//! even if the gateway that was spreading it has died, or a shard has started again empty.
//!
//! The owner of shard 0 offers its catalog to every shard, and every other worker offers its own to
//! shard 0. Once a shard has said that it has as new a one, it is not asked again until it is loaded
//! anew or the cluster rolls back. So no link stays open, and a cluster with no functions sends nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidemark_command::catalog::Catalog;
use tidemark_dpr::{Edge, Epoch, Now, ShardId, Time, WorldLine};
use tidemark_proto::{FunctionsHeld, FunctionsOffer, Link, WorkerToWorker};

use crate::context::{CHORES_EVERY, Context};

const ROUND_EVERY: Duration = Duration::from_secs(1);
/// A round lasts that much longer for each this many bytes of the catalog, in case the network is slow.
const BYTES_PER_ROUND: usize = 256 << 10;
const FIRST: ShardId = ShardId(0);

/// The newest catalog that this worker's shards have.
struct Newest {
    catalog: Bytes,
    worldline: WorldLine,
    /// It is committed once this is.
    seen_at: Edge,
    epoch: Epoch,
    /// The shards that are known to have it, each in one epoch.
    holders: BTreeMap<ShardId, Epoch>,
}

#[derive(Default)]
pub(super) struct Functions {
    newest: Option<Newest>,
    /// Those of this round.
    links: Vec<Link>,
    round_at: Time,
}

impl Functions {
    pub fn do_chores(&mut self, cx: &mut Context, now: Now) {
        if now.time < self.round_at {
            return;
        }
        self.round_at = now.time + ROUND_EVERY;
        self.links.drain(..).for_each(|link| cx.links.close(link));
        if !self.has_committed_catalog(cx) {
            return;
        }
        let Some((newest, view)) = self.newest.as_ref().zip(cx.view.as_ref()) else { return };
        let has_first = view.layout.route(FIRST) == Some(cx.config.member);
        let shards = ShardId::all(if has_first { view.settings.shards } else { 1 });
        let is_unsure =
            |it: &ShardId| newest.holders.get(it) != Some(&view.layout.shards[it.index()].epoch);
        let owners = shards.filter(is_unsure).filter_map(|shard| view.layout.route(shard));
        let others = owners.filter(|&owner| owner != cx.config.member);
        let offer = FunctionsOffer { version: Catalog(&newest.catalog).version(), catalog: None };
        for (address, process) in BTreeMap::from_iter(others.map(|it| (it.address, it.incarnation)))
        {
            let link = cx.links.connect(address);
            cx.links.send(link, &WorkerToWorker::JobsFor(view.cluster, process));
            cx.links.send(link, &WorkerToWorker::FunctionsOffer(offer.clone()));
            self.links.push(link);
        }
        adopt(cx, now, Catalog(&newest.catalog));
    }

    /// Brings `newest` up to date, and says whether no rollback can take it back.
    fn has_committed_catalog(&mut self, cx: &Context) -> bool {
        let serving = cx.shards.iter().filter(|shard| shard.is_serving());
        let best = serving.max_by_key(|shard| shard.store.functions().version());
        let best = best.filter(|shard| shard.store.functions().version() > 0);
        let Some((shard, view)) = best.zip(cx.view.as_ref()) else { return false };
        let (Catalog(catalog), worldline) = (shard.store.functions(), view.frontier.worldline);
        self.newest.take_if(|it| {
            (it.worldline, it.seen_at.shard, it.epoch) != (worldline, shard.id, shard.epoch)
                || Catalog(&it.catalog).version() != Catalog(catalog).version()
        });
        let Newest { seen_at, .. } = self.newest.get_or_insert_with(|| Newest {
            catalog: Bytes::copy_from_slice(catalog),
            worldline,
            seen_at: Edge { shard: shard.id, version: shard.versions.open() },
            epoch: shard.epoch,
            holders: BTreeMap::new(),
        });
        shard.versions.oldest_uncommitted().is_none()
            || view.frontier.cut.covers(seen_at.shard, seen_at.version)
    }

    pub fn handle_held(&mut self, cx: &mut Context, link: Link, held: FunctionsHeld) {
        let Some(newest) = self.newest.as_mut().filter(|_| self.links.contains(&link)) else {
            return;
        };
        if held.worldline == newest.worldline {
            newest.holders.extend(held.shards);
        }
        if held.is_behind {
            let (version, catalog) = (Catalog(&newest.catalog).version(), newest.catalog.clone());
            self.round_at = self.round_at + ROUND_EVERY * (catalog.len() / BYTES_PER_ROUND) as u32;
            let offer = FunctionsOffer { version, catalog: Some(catalog) };
            cx.links.send(link, &WorkerToWorker::FunctionsOffer(offer));
        }
    }

    pub fn forget(&mut self, link: Link) {
        self.links.retain(|&other| other != link);
    }
}

pub(super) fn handle_offer(cx: &mut Context, now: Now, link: Link, offer: FunctionsOffer) {
    if let Some(catalog) = offer.catalog {
        return adopt(cx, now, Catalog(&catalog));
    }
    let Some(view) = &cx.view else { return };
    let serving = cx.shards.iter().filter(|shard| shard.is_serving());
    let holders = serving.clone().filter(|it| it.store.functions().version() >= offer.version);
    let shards: Vec<_> = holders.map(|shard| (shard.id, shard.epoch)).collect();
    let is_behind = shards.len() < serving.count();
    let held = FunctionsHeld { worldline: view.frontier.worldline, shards, is_behind };
    cx.links.send(link, &WorkerToWorker::FunctionsHeld(held));
}

/// Gives a committed catalog to this worker's shards that have an older one.
fn adopt(cx: &mut Context, now: Now, catalog: Catalog) {
    let able = cx.shards.iter().filter(|shard| shard.may_log() && cx.is_open_for_work());
    let behind = able.filter(|shard| shard.store.functions().version() < catalog.version());
    for id in behind.map(|shard| shard.id).collect::<Vec<_>>() {
        cx.shards.get_mut(id).expect("it has just been found").adopt_functions(now, catalog);
        cx.tend_by(now.time + CHORES_EVERY);
    }
}
