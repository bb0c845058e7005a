//! What a gateway knows of the worker that hosts it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use tidemark_command::{shard_of, slot_of};
use tidemark_dpr::{ClientId, Epoch, Now, RanAt, ShardId, Time, WorldLine};
use tidemark_proto::{Event, Figures, Hold, Link, Links, Revision, View, WorkerId};

use super::oldest_master::Handovers;

/// How often the worker is asked for its view and its shards.
const REVIEW_EVERY: Duration = Duration::from_millis(50);

/// The worker that hosts a gateway.
pub trait Host {
    fn links(&mut self) -> &mut Links;
    fn handle_event(&mut self, now: Now, event: Event);
    fn handle_received(&mut self, now: Now, link: Link, bytes: &[u8]);
    /// Runs requests in order, up to the first that is not simple or does not run, and gives their replies.
    fn run_in_order(&mut self, now: Now, client: ClientId, requests: &[u8], replies: &mut Vec<u8>);
    /// What becomes of one of those that names this part.
    fn judge(&self, worldline: WorldLine, at: RanAt) -> Hold;
    fn view(&self) -> Option<&View>;
    fn shards(&self) -> impl Iterator<Item = ShardId>;
    /// Its share of the last census, and when that came.
    fn figures(&self) -> Option<&(Time, Figures)>;
}

#[derive(Default)]
pub(crate) struct News {
    pub has_lost_shards: bool,
    /// It has become the oldest master, or ceased to be.
    pub has_new_rank: bool,
}

/// Which worker hosts a gateway, and which shards have been there.
#[derive(Clone)]
pub struct Home {
    pub(crate) worker: WorkerId,
    /// The one for native clients, as the view has it.
    pub(crate) address: SocketAddr,
    pub(super) handovers: Handovers,
    held: BTreeSet<ShardId>,
    /// Of every shard, the epoch in which it was first seen in service.
    first_epochs: Vec<Option<Epoch>>,
    reviewed_at: Option<Time>,
    /// That of the gateway's own view, by which the next two were judged.
    revision: Revision,
    lost: BTreeSet<ShardId>,
    pub(crate) is_oldest: bool,
    pub(crate) figures: Option<(Time, Figures)>,
}

impl Home {
    pub fn new(worker: WorkerId, address: SocketAddr) -> Home {
        let (handovers, held, first_epochs, reviewed_at, revision, lost, is_oldest) =
            Default::default();
        Home {
            worker,
            address,
            handovers,
            held,
            first_epochs,
            reviewed_at,
            revision,
            lost,
            is_oldest,
            figures: None,
        }
    }

    #[inline]
    pub fn is_drained(&self, host: &impl Host) -> bool {
        host.view().is_some_and(|view| view.has_drained(self.worker))
    }

    /// Call it in each turn of the worker, even before there is a gateway.
    #[inline]
    pub fn review(&mut self, now: Time, host: &impl Host) {
        if self.reviewed_at.is_some_and(|at| now < at + REVIEW_EVERY) {
            return;
        }
        self.reviewed_at = Some(now);
        self.figures = host.figures().cloned();
        let Some(view) = host.view() else { return };
        self.handovers.review(now, view, self.worker);
        let is_served = |shard: &ShardId| view.layout.route(*shard).is_some();
        self.held.extend(host.shards().filter(is_served));
        self.first_epochs.resize(view.settings.shards, None);
        for (shard, first) in ShardId::all(view.settings.shards).zip(&mut self.first_epochs) {
            if first.is_none() && is_served(&shard) {
                *first = Some(view.layout.shards[shard.index()].epoch);
            }
        }
    }

    #[inline]
    pub(crate) fn follow(&mut self, view: &View) -> News {
        if std::mem::replace(&mut self.revision, view.revision) == view.revision {
            return News::default();
        }
        let lost =
            self.held.iter().copied().filter(|&shard| view.layout.owner(shard) != self.worker);
        let lost_before = std::mem::replace(&mut self.lost, lost.collect());
        let was_oldest =
            std::mem::replace(&mut self.is_oldest, view.oldest_master() == self.worker);
        News {
            has_lost_shards: !self.lost.is_subset(&lost_before),
            has_new_rank: was_oldest != self.is_oldest,
        }
    }

    /// Whether a shard has been here and has left, so that clients may still take it to be here.
    #[inline]
    pub(crate) fn has_lost(&self, shard: ShardId) -> bool {
        self.lost.contains(&shard)
    }

    pub(crate) fn has_lost_key(&self, view: &View, key: &[u8]) -> bool {
        self.has_lost(shard_of(slot_of(key), view.settings.shards))
    }

    /// Whether a shard that is in this epoch has moved or restarted, and has never been here.
    pub(crate) fn has_moved_between_others(&self, shard: ShardId, epoch: Epoch) -> bool {
        let first = self.first_epochs.get(shard.index()).copied().flatten();
        first.is_some_and(|first| first < epoch) && !self.held.contains(&shard)
    }
}
