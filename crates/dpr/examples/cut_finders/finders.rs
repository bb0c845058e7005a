//! The three finders. Each takes reports as bytes, as it would from the network.

use std::collections::VecDeque;

use tidemark_dpr::{Cut, CutFinder, Position, Report, ShardId, Version};

use crate::stream::Persisted;

pub trait Finder {
    const NAME: &str;
    fn new(shards: usize) -> Self;
    /// The shard's side. Every kind of report names a log position.
    fn encode(persisted: &Persisted) -> Vec<u8>;
    fn take(&mut self, report: &[u8]);
    fn advance(&mut self);
    fn committed(&self, shard: ShardId) -> Version;
}

fn position(version: u64) -> Position {
    Position { offset: version * 200_000, checksum: version }
}

/// The paper's exact finder: keep the graph, and commit each version whose closure is persisted.
pub struct GraphSearch {
    cut: Cut,
    /// For each shard, the dependencies of each persisted version above the cut.
    graph: Vec<VecDeque<Vec<(ShardId, Version)>>>,
}

impl GraphSearch {
    /// A shard for each uncommitted version that `start` needs, if all are persisted. `reach` marks
    /// what has been visited, and is left as the new cut.
    fn closure(&self, start: (ShardId, Version), reach: &mut Cut) -> Option<Vec<ShardId>> {
        let (mut queue, mut touched) = (VecDeque::from([start]), Vec::new());
        while let Some((shard, version)) = queue.pop_front() {
            while reach[shard] < version {
                let index = (reach[shard].0 - self.cut[shard].0) as usize;
                let Some(deps) = self.graph[shard.index()].get(index) else {
                    touched.into_iter().for_each(|shard| reach[shard] = self.cut[shard]);
                    return None;
                };
                reach[shard] = reach[shard].next();
                touched.push(shard);
                queue.extend(deps.iter().filter(|&&(other, needed)| reach[other] < needed));
            }
        }
        Some(touched)
    }
}

impl Finder for GraphSearch {
    const NAME: &str = "graph search";

    fn new(shards: usize) -> Self {
        GraphSearch { cut: Cut::zero(shards), graph: vec![VecDeque::new(); shards] }
    }

    fn encode(Persisted { shard, version, deps, .. }: &Persisted) -> Vec<u8> {
        let deps: Vec<_> = deps.iter().map(|&other| (other, Version(*version))).collect();
        postcard::to_stdvec(&(shard, version, position(*version), deps)).unwrap()
    }

    fn take(&mut self, report: &[u8]) {
        let (shard, _, _, deps): (ShardId, u64, Position, _) =
            postcard::from_bytes(report).unwrap();
        self.graph[shard.index()].push_back(deps);
    }

    fn advance(&mut self) {
        let mut reach = self.cut.clone();
        for shard in ShardId::all(self.graph.len()) {
            while let Some(closure) = self.closure((shard, self.cut[shard].next()), &mut reach) {
                for member in closure {
                    self.graph[member.index()].pop_front();
                    self.cut[member] = self.cut[member].next();
                }
            }
        }
    }

    fn committed(&self, shard: ShardId) -> Version {
        self.cut[shard]
    }
}

/// The paper's approximate finder. It tracks no dependencies, so every shard waits for the slowest.
pub struct Minimum {
    persisted: Vec<Version>,
    lowest: Version,
}

impl Finder for Minimum {
    const NAME: &str = "minimum";

    fn new(shards: usize) -> Self {
        Minimum { persisted: vec![Version(0); shards], lowest: Version(0) }
    }

    fn encode(Persisted { shard, version, .. }: &Persisted) -> Vec<u8> {
        postcard::to_stdvec(&(shard, version, position(*version))).unwrap()
    }

    fn take(&mut self, report: &[u8]) {
        let (shard, version, _): (ShardId, _, Position) = postcard::from_bytes(report).unwrap();
        self.persisted[shard.index()] = version;
    }

    fn advance(&mut self) {
        self.lowest = self.persisted.iter().copied().min().unwrap_or_default();
    }

    fn committed(&self, _: ShardId) -> Version {
        self.lowest
    }
}

impl Finder for CutFinder {
    const NAME: &str = "fixpoint";

    fn new(shards: usize) -> Self {
        CutFinder::new(Cut::zero(shards), vec![Position::default(); shards])
    }

    fn encode(Persisted { shard, version, deps, .. }: &Persisted) -> Vec<u8> {
        let (after, through) = (Version(version - 1), Version(*version));
        let (deps, position) = (deps.iter().copied().collect(), position(*version));
        let report = Report { after, through, needs: through, deps, position };
        postcard::to_stdvec(&(shard, report)).unwrap()
    }

    fn take(&mut self, report: &[u8]) {
        let (shard, report) = postcard::from_bytes(report).unwrap();
        assert!(self.report(shard, report), "each shard's reports arrive in order");
    }

    fn advance(&mut self) {
        CutFinder::advance(self);
    }

    fn committed(&self, shard: ShardId) -> Version {
        self.cut()[shard]
    }
}
