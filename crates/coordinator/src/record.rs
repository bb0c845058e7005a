//! What the coordinator keeps in its store, and how it is founded and claimed. [`entries`] has its stored
//! form, which is split by how often each part changes.

mod deltas;
mod entries;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, Frontier, NodeId, Position, Time, WallTime, WorldLine};
use tidemark_proto::{
    Announced, Date, EraId, Eras, Kept, Layout, Mark, Node, Phase, Placement, Revision, TokenKey,
    Uptime, View,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) use self::deltas::Deltas;
pub(super) use self::entries::*;
use super::CoordinatorConfig;
use super::disputes::{self, Disputes};
use super::domains::Domains;
use super::lost::LostOperations;
use super::rewind::Rewound;
use super::sealing::{Lenders, SealedKey};
use super::witnesses::{Marking, Nodes};

/// One run of one coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CoordinatorId(u128);

/// The points at which a record's history was made to part from another's.
#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// The ids of the marks that `tidemark rewind` has made.
    pub rewinds: Vec<u64>,
    /// If the cluster is a copy, the coordinator that first claimed it as one.
    pub copied_by: Option<CoordinatorId>,
}

impl Lineage {
    /// Names its rewinds. A copy shares them with its original.
    pub fn id(&self) -> u64 {
        Announced::lineage_of(&self.rewinds)
    }
}

/// Every world-line `below` this one had ended by that date.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Watched {
    pub below: WorldLine,
    pub since: Date,
}

pub(super) struct Record {
    pub view: View,
    /// Where each shard's log ends at the cut. It is how an old or damaged disk is recognised.
    pub positions: Vec<Position>,
    /// The process that wrote last.
    pub leader: CoordinatorId,
    /// Where that process listens, for a standby whose config does not name it.
    pub leader_address: Option<SocketAddr>,
    pub marking: Marking,
    /// The key for tokens as it is stored. The view has it only once it has been
    /// [opened](Record::open_token_key). `None` for an earlier release's.
    pub sealed_key: Option<SealedKey>,
    pub lineage: Lineage,
    /// The last of its rewinds.
    pub rewound: Option<Rewound>,
    pub disputes: Disputes,
    /// An era and when it began, so that those before it can be forgotten once their tokens have expired.
    pub dated_era: Option<(EraId, Date)>,
    /// The last change that a release from before there were terms made to it.
    pub upgraded_at: Option<Mark>,
    pub watched: Watched,
    pub lost: LostOperations,
}

/// How many copies the cluster was founded with.
pub fn copies_on_record(kept: &Kept) -> Option<usize> {
    Some(Record::decode_kept(kept).ok()?.view.settings.copies)
}

impl CoordinatorConfig {
    fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.entropy)
    }

    fn derive_id(&self, purpose: &str) -> u128 {
        u128::from_le_bytes(*self.derive(purpose).first_chunk().expect("a key is longer"))
    }

    pub(super) fn token_key(&self) -> TokenKey {
        TokenKey(self.derive("tidemark token key"))
    }

    fn seal(&self, key: &TokenKey, cluster: ClusterId) -> SealedKey {
        self.sealing_key.seal(key, cluster, &self.derive("tidemark sealing nonces"))
    }

    pub(super) fn mark_seed(&self) -> u64 {
        self.derive_id("tidemark mark ids") as u64
    }

    pub(super) fn term_id(&self, now: Time) -> u64 {
        xxh3_64_with_seed(&now.0.to_le_bytes(), self.derive_id("tidemark term ids") as u64)
    }

    pub(super) fn era_after(&self, last: EraId, now: Time) -> EraId {
        let input = [last.0.into(), now.0].map(u64::to_le_bytes);
        let id = blake3::keyed_hash(&self.derive("tidemark era ids"), input.as_flattened());
        EraId(u32::from_le_bytes(*id.as_bytes().first_chunk().expect("a hash is longer")))
    }

    pub(super) fn shared_address(&self) -> Option<SocketAddr> {
        self.site.address.filter(|_| self.is_store_shared)
    }

    /// The nodes that a new cluster waits for. Any of them might hold the data of an earlier one.
    pub(super) fn first_nodes(&self) -> Nodes {
        (0..self.founders.len() as u16).map(NodeId).chain(self.nodes.iter().copied()).collect()
    }

    pub(super) fn process_id(&self) -> CoordinatorId {
        CoordinatorId(self.derive_id("tidemark coordinator id"))
    }
}

impl Record {
    /// A new cluster. Each founder gets a run of shards, whose copies are spread over its group.
    pub fn found(config: &CoordinatorConfig) -> Record {
        let (shards, founders) = (config.settings.shards, config.founders.len());
        let domains = Domains::of((0..founders as u16).map(NodeId), &config.site.zones);
        let owners =
            (0..shards).map(|shard| NodeId((shard * founders.min(shards) / shards) as u16));
        let copies = domains.first_copies(owners, config.settings.full_copies());
        let place = |copies| Placement::new(copies, Phase::Loading(Position::default()));
        let node =
            |&workers: &u16| Node { workers: vec![None; workers.into()], is_draining: false };
        let nodes = (0..).map(NodeId).zip(config.founders.iter().map(node)).collect();
        let view = View {
            revision: Revision::default(),
            cluster: ClusterId(config.derive_id("tidemark cluster id")),
            token_key: config.token_key(),
            settings: config.settings.clone(),
            layout: Layout { founders, nodes, shards: copies.into_iter().map(place).collect() },
            frontier: Frontier::new(shards),
            restore: None,
            restored: None,
            masters: Default::default(),
            in_one_zone: Default::default(),
            archives: Vec::new(),
            streams: Default::default(),
            zones: config.site.zones.clone(),
            eras: Default::default(),
            uptime: Uptime::default(),
        };
        let (positions, marking) = (vec![Position::default(); shards], Marking::first(&view));
        let sealed_key = Some(config.seal(&view.token_key, view.cluster));
        Record {
            view,
            positions,
            leader: config.process_id(),
            leader_address: config.shared_address(),
            marking,
            sealed_key,
            lineage: Lineage::default(),
            rewound: None,
            disputes: Disputes::default(),
            dated_era: None,
            upgraded_at: None,
            watched: Watched::default(),
            lost: LostOperations::default(),
        }
    }

    /// Whether `tidemark rewind` wrote it, and no coordinator has claimed it since.
    pub fn is_just_rewound(&self) -> bool {
        self.lineage.rewinds.last() == Some(&self.marking.term.id)
    }

    /// Whether this record has made progress in an era that another of the same lineage never had.
    pub fn has_parted_from(&self, lineage: &Lineage, eras: &Eras) -> bool {
        self.lineage == *lineage && self.view.eras.have_parted_from(&self.view.frontier, eras)
    }

    /// Whether its history lacks `commit`, and no operator has given that up.
    pub fn lacks(&self, commit: &Announced) -> bool {
        disputes::lacks(&self.view, self.rewound.as_ref(), commit)
            && !self.disputes.is_given_up(commit)
    }

    /// Gives the view its key for tokens, and seals that under the present peer secret. If no secret
    /// opens it, there is a new key, so that changing the secret never keeps a cluster from starting.
    /// Gives `false` if it has drawn a new one.
    pub fn open_token_key(&mut self, config: &CoordinatorConfig, lenders: &Lenders) -> bool {
        let mut keys = [&config.sealing_key].into_iter().chain(&config.former_sealing_keys);
        let opened = match &self.sealed_key {
            Some(sealed) => (keys.find_map(|key| key.open(sealed, self.view.cluster)))
                .or_else(|| lenders.open(config, sealed, self.view.cluster)),
            None => Some(self.view.token_key.clone()),
        };
        let is_kept = opened.is_some();
        self.set_token_key(config, opened.unwrap_or_else(|| config.token_key()));
        is_kept
    }

    pub fn set_token_key(&mut self, config: &CoordinatorConfig, key: TokenKey) {
        self.sealed_key = Some(config.seal(&key, self.view.cluster));
        self.view.token_key = key;
    }

    /// Every claim must, since nothing shows whether the record has been claimed before, in a copy.
    pub fn begin_era(&mut self, config: &CoordinatorConfig, now: Time) {
        self.view.eras.begin(config.era_after(self.view.point().era, now), &self.view.frontier);
    }

    /// For a claim that has begun its era. The first begins the uptime, and later ones forget old eras.
    pub fn date_claim(&mut self, wall: WallTime) {
        self.view.uptime.begin(wall, &self.view.settings);
        let now = self.view.uptime.now;
        match self.dated_era.filter(|&(_, began)| began <= now) {
            Some((_, began)) if now <= began + self.view.settings.retention() => return,
            Some((era, _)) => self.view.eras.forget_before(era),
            None => {}
        }
        self.dated_era = self.view.eras.are_many().then(|| (self.view.point().era, now));
    }
}
