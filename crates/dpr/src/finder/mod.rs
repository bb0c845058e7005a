//! Finds the greatest consistent cut.
//!
//! Start with every shard at the end of its reports. A report that depends on a shard standing
//! below the report's own version cannot be in the cut, so lower its shard to just before it, and
//! repeat until nothing moves. Shards only go down, and only when forced to, so the result is the
//! greatest cut and no search is made for any one version.
//!
//! Mirrors' [`offers`] also start inside the cut and are dropped only when forced, so two silent
//! shards can meet each other's needs.

mod offers;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::offers::Offers;
use crate::probe::planted;
use crate::{Cut, Deps, MirrorStream, Offer, Position, Seq, ShardId, Version};

/// A shard's statement that its versions in `after + 1 ..= through` are persisted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// Where the previous report ended. The cut advances only along reports with no gap.
    pub after: Version,
    pub through: Version,
    /// The last version here that holds operations; the numbers above it were skipped by a jump.
    /// Each of `deps` must reach it.
    pub needs: Version,
    pub deps: Deps,
    /// Where the shard's log ends at `through`.
    pub position: Position,
}

/// One shard's reports above the cut.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Reported {
    reports: VecDeque<Report>,
    /// A shard out of service is frozen at the cut. All that survives of it is committed, so a
    /// dependency on it is always met.
    in_service: bool,
    /// Whether the disk that they speak of may be gone, so that no cut takes them.
    is_doubted: bool,
}

impl Reported {
    fn new(in_service: bool) -> Reported {
        Reported { reports: VecDeque::new(), in_service, is_doubted: false }
    }

    fn count_within(&self, ceiling: Version) -> usize {
        self.reports.partition_point(|report| report.through <= ceiling)
    }

    /// Makes a report end at `version`, if one runs past it with nothing more to log or depend on.
    fn split_at(&mut self, version: Version) {
        let index = self.count_within(version);
        if index > 0 && self.reports[index - 1].through == version {
            return;
        }
        if let Some(report) = self.reports.get_mut(index).filter(|it| it.needs <= version) {
            let (through, position) = (report.through, report.position);
            report.through = version;
            let deps = Deps::default();
            let rest = Report { after: version, through, needs: version, deps, position };
            self.reports.insert(index + 1, rest);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CutFinder {
    cut: Cut,
    positions: Vec<Position>,
    shards: Vec<Reported>,
    offers: Offers,
}

/// The standing of a shard that holds nothing back.
const UNBOUNDED: Version = Version(u64::MAX);

impl CutFinder {
    /// Resumes from a durable cut, with every shard in service.
    pub fn new(cut: Cut, positions: Vec<Position>) -> CutFinder {
        assert_eq!(cut.shards(), positions.len());
        let shards = vec![Reported::new(true); positions.len()];
        CutFinder { cut, positions, shards, offers: Offers::default() }
    }

    /// The newest cut found. It must be made durable before anyone hears of it.
    pub fn cut(&self) -> &Cut {
        &self.cut
    }

    /// Where each shard's log ends at the cut.
    pub fn positions(&self) -> &[Position] {
        &self.positions
    }

    pub fn persisted(&self, shard: ShardId) -> Version {
        self.shards[shard.index()].reports.back().map_or(self.cut[shard], |last| last.through)
    }

    /// Whether every shard in service has reported up to the same version. The greatest cut then
    /// takes in every report, and waiting would not improve it.
    pub fn is_level(&self) -> bool {
        let mut ends = self.ends();
        ends.next().is_none_or(|first| ends.all(|end| end == first))
    }

    /// How far each shard in service has reported. Nobody waits for one whose mirror has made an offer.
    fn ends(&self) -> impl Iterator<Item = Version> {
        let shards = ShardId::all(self.shards.len()).zip(&self.shards);
        let awaited = shards.filter(|(shard, it)| it.in_service && !self.has_offer(*shard));
        awaited.map(|(shard, _)| self.persisted(shard))
    }

    /// Takes a report, unless it is already covered or leaves a gap. Returns whether it was taken.
    pub fn report(&mut self, shard: ShardId, report: Report) -> bool {
        let persisted = self.persisted(shard);
        let reported = &mut self.shards[shard.index()];
        if !reported.in_service || report.after > persisted || report.through <= persisted {
            return false;
        }
        match reported.reports.back_mut() {
            // Folding empty versions keeps memory flat however long the cut is stuck.
            Some(last) if report.deps.is_empty() && report.position == last.position => {
                last.through = report.through;
            }
            _ => reported.reports.push_back(report),
        }
        true
    }

    /// Makes this the one stream from which the shard's offers are taken, if it is later than the last
    /// and all before it is committed. It must be of the present world-line and epoch, and be made
    /// durable with the cut. Returns whether it was recorded.
    pub fn record_stream(
        &mut self,
        shard: ShardId,
        stream: MirrorStream,
        begins_after: Version,
    ) -> bool {
        let is_due = self.cut.covers(shard, begins_after)
            || planted("record a stream before the last is committed");
        self.shards[shard.index()].in_service && is_due && self.offers.record_stream(shard, stream)
    }

    /// Takes an offer from the stream on record. Returns whether that is news.
    pub fn offer(&mut self, shard: ShardId, offer: Offer) -> bool {
        !(planted("no offer is empty") && self.cut.reaches(shard, offer.through))
            && self.offers.take(shard, offer)
    }

    #[inline]
    pub fn has_offer(&self, shard: ShardId) -> bool {
        self.offers.get(shard).is_some()
    }

    /// Whether some of the shard is committed, or may yet be, on a mirror's word alone. Its owner does
    /// not know which copies have that.
    pub fn rests_on_offer(&self, shard: ShardId) -> bool {
        self.cut.is_held(shard)
            || self.offers.get(shard).is_some_and(|it| !self.cut.reaches(shard, it.through))
    }

    /// Counts the numbers up to `through` as empty, for a shard that has reported all that it will
    /// ever run in this world-line.
    pub fn close(&mut self, shard: ShardId, through: Version) {
        let last = self.shards[shard.index()].reports.back();
        let position = last.map_or(self.positions[shard.index()], |last| last.position);
        let after = self.persisted(shard);
        self.report(
            shard,
            Report { after, through, needs: after, deps: Deps::default(), position },
        );
    }

    /// Lowers a shard to `last`, above which its numbers in the cut hold no operation. Nobody may have
    /// heard of those, and the world-line must end at this cut.
    pub fn give_back(&mut self, shard: ShardId, last: Version) {
        self.cut.set_end(shard, Seq::whole(last));
    }

    /// Freezes a shard at the cut, or lets it go on. Freezing is safe only at a rollback, or once
    /// everything that the shard ran is in the cut.
    pub fn set_in_service(&mut self, shard: ShardId, in_service: bool) {
        self.shards[shard.index()] = Reported::new(in_service);
        self.offers.remove(shard);
    }

    /// While a shard is doubted, no cut moves its log's end. A rollback ends that.
    pub fn set_doubted(&mut self, shard: ShardId, is_doubted: bool) {
        self.shards[shard.index()].is_doubted = is_doubted;
    }

    /// Whether it has reported a block that is not committed.
    pub fn has_new_blocks(&self, shard: ShardId) -> bool {
        let last = self.shards[shard.index()].reports.back();
        last.is_some_and(|it| it.position != self.positions[shard.index()])
    }

    /// Gives up all the data of a shard that is out of service. Make that durable with the cut.
    pub fn start_afresh(&mut self, shard: ShardId) {
        assert!(!self.shards[shard.index()].in_service, "its owner would go on from the old end");
        self.positions[shard.index()] = self.positions[shard.index()].fresh_start();
    }

    /// Forgets everything above the cut, whose numbers the next world-line will use again, and ends
    /// every stream. The caller must first keep the cut, by which the old world-line is judged. A shard
    /// that is held in it must leave service, since its owner cannot undo just a part of a version.
    pub fn roll_back(&mut self) {
        (self.cut, self.offers) = (self.cut.rounded_up(), Offers::default());
        self.shards.iter_mut().for_each(|it| *it = Reported::new(it.in_service));
    }

    /// Moves to the greatest consistent cut. Returns whether any shard advanced.
    pub fn advance(&mut self) -> bool {
        self.advance_within(UNBOUNDED)
    }

    /// The highest version that every shard in service has persisted.
    pub fn level(&self) -> Version {
        self.ends().min().unwrap_or_default()
    }

    /// Like `advance`, but takes no shard above the level, so that the cut is short to send.
    pub fn advance_to_level(&mut self) -> bool {
        let level = self.level();
        let is_behind = |(reported, &at): (&Reported, &Version)| reported.in_service && at < level;
        if !self.shards.iter().zip(self.cut.versions()).any(is_behind) {
            return false;
        }
        for (reported, &committed) in self.shards.iter_mut().zip(self.cut.versions()) {
            if committed < level {
                reported.split_at(level);
            }
        }
        self.advance_within(level)
    }

    fn advance_within(&mut self, ceiling: Version) -> bool {
        let (kept, offers) = self.greatest(ceiling);
        let mut advanced = false;
        for (shard, kept) in ShardId::all(kept.len()).zip(kept) {
            if let Some(last) = self.shards[shard.index()].reports.drain(..kept).next_back() {
                self.cut.set_end(shard, Seq::whole(last.through));
                self.positions[shard.index()] = last.position;
                advanced = true;
            }
        }
        for (shard, Offer { through, position, .. }) in offers {
            if !self.cut.reaches(shard, through)
                || (planted("an offer beats the owner's blocks") && through != Seq::default())
            {
                self.cut.set_end(shard, through);
                self.positions[shard.index()] = position;
                let reported = &mut self.shards[shard.index()];
                reported.reports.drain(..reported.count_within(self.cut[shard]));
                advanced = true;
            }
        }
        advanced
    }

    /// How many of each shard's reports lie inside the greatest consistent cut up to `ceiling`, and
    /// which offers do.
    fn greatest(&self, ceiling: Version) -> (Vec<usize>, BTreeMap<ShardId, Offer>) {
        let shards = ShardId::all(self.shards.len());
        let usable = |(it, at): (&Reported, &Position)| match it.is_doubted {
            true => it.reports.partition_point(|it| it.through <= ceiling && it.position == *at),
            false => it.count_within(ceiling),
        };
        let mut kept: Vec<usize> = self.shards.iter().zip(&self.positions).map(usable).collect();
        let mut offers: BTreeMap<ShardId, Offer> = self.offers.iter().collect();
        let mut standing =
            MinTree::new(shards.clone().map(|s| self.standing(s, kept[s.index()], &offers)));
        let mut waiting: Vec<ShardId> = shards.filter(|shard| kept[shard.index()] > 0).collect();
        loop {
            let mut lowered = false;
            waiting.retain(|&shard| {
                let kept = &mut kept[shard.index()];
                let mut reports = self.shards[shard.index()].reports.iter().take(*kept);
                let is_unmet = |r: &Report| r.deps.runs().any(|run| standing.min(run) < r.needs);
                if let Some(first_unmet) = reports.position(is_unmet) {
                    *kept = first_unmet;
                    standing.lower(shard.index(), self.standing(shard, first_unmet, &offers));
                    lowered = true;
                }
                *kept > 0
            });
            let is_unmet = |&(&shard, offer): &(&ShardId, &Offer)| {
                !self.cut.reaches(shard, offer.through) && !self.is_met(shard, offer, &standing)
            };
            for shard in offers.iter().filter(is_unmet).map(|(&it, _)| it).collect::<Vec<_>>() {
                offers.remove(&shard);
                standing.lower(shard.index(), self.standing(shard, kept[shard.index()], &offers));
                lowered = true;
            }
            if !lowered {
                return (kept, offers);
            }
            // Alternating direction settles a series of dependencies that runs either way.
            waiting.reverse();
        }
    }

    fn is_met(&self, shard: ShardId, offer: &Offer, standing: &MinTree) -> bool {
        let needs = offer.through.version;
        let is_short = |(other, _)| other != shard && self.persisted(other) < needs;
        if planted("offers do not meet each other's needs") && self.offers.iter().any(is_short) {
            return false;
        }
        standing.min(0..self.shards.len()) >= needs || planted("an offer needs nothing")
    }

    /// The highest dependency that a shard meets, if the cut has `kept` of its reports, and `offers`.
    fn standing(&self, shard: ShardId, kept: usize, offers: &BTreeMap<ShardId, Offer>) -> Version {
        let reported = &self.shards[shard.index()];
        let version = match kept {
            _ if !reported.in_service => return UNBOUNDED,
            0 => self.cut[shard],
            _ => reported.reports[kept - 1].through,
        };
        let Some(&Offer { through, .. }) = self.offers.get(shard) else { return version };
        let stands = offers.contains_key(&shard)
            || through <= Seq::whole(version)
            || planted("an offer stands before the cut reaches it");
        let is_passed = through < Seq::whole(version);
        match stands {
            true if planted("an offer meets only its own version") => version.max(through.version),
            true if planted("an offer falls when the cut passes it") && is_passed => version,
            true => UNBOUNDED,
            false => version,
        }
    }
}

/// The lowest version in any run of shards, in logarithmic time. Leaves fill the second half.
struct MinTree(Vec<Version>);

impl MinTree {
    fn new(leaves: impl Iterator<Item = Version>) -> MinTree {
        let mut nodes: Vec<Version> = leaves.collect();
        let count = nodes.len();
        nodes.extend_from_within(..);
        for node in (1..count).rev() {
            nodes[node] = nodes[2 * node].min(nodes[2 * node + 1]);
        }
        MinTree(nodes)
    }

    fn lower(&mut self, leaf: usize, to: Version) {
        let mut node = leaf + self.0.len() / 2;
        while node > 0 && self.0[node] > to {
            self.0[node] = to;
            node /= 2;
        }
    }

    fn min(&self, run: Range<usize>) -> Version {
        let count = self.0.len() / 2;
        let (mut start, mut end) = (run.start + count, run.end.min(count) + count);
        let mut lowest = UNBOUNDED;
        while start < end {
            if start % 2 == 1 {
                lowest = lowest.min(self.0[start]);
            }
            if end % 2 == 1 {
                lowest = lowest.min(self.0[end - 1]);
            }
            (start, end) = (start.div_ceil(2), end / 2);
        }
        lowest
    }
}
