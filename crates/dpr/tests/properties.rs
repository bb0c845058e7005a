//! The cut finder against brute force, and receipts against their own log, undo and snapshots.

use std::time::Duration;

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use tidemark_dpr::*;

const SHARDS: usize = 5;

/// A chain of reports, each from (empty versions before it, numbers skipped after it, its deps).
fn chain() -> impl Strategy<Value = Vec<Report>> {
    vec((0..2u64, 0..2u64, btree_set(0..SHARDS as u16, 0..3)), 0..4).prop_map(|steps| {
        let mut after = Version(0);
        let report = |(gap, skipped, deps): (u64, u64, std::collections::BTreeSet<u16>)| {
            let needs = Version(after.0 + 1 + gap);
            let through = Version(needs.0 + skipped);
            let position = Position { offset: through.0, checksum: 0 };
            let deps = deps.into_iter().map(ShardId).collect();
            Report { after: std::mem::replace(&mut after, through), through, needs, deps, position }
        };
        steps.into_iter().map(report).collect()
    })
}

/// The join of every consistent choice of prefixes.
fn brute_force(chains: &[Vec<Report>], in_service: &[bool]) -> Cut {
    let mut greatest = Cut::zero(SHARDS);
    for mut choice in 0..chains.iter().map(|chain| chain.len() + 1).product() {
        let prefixes = chains.iter().map(|chain| {
            let kept = choice % (chain.len() + 1);
            choice /= chain.len() + 1;
            &chain[..kept]
        });
        let prefixes: Vec<&[Report]> = prefixes.collect();
        let cut: Cut =
            prefixes.iter().map(|p| p.last().map_or(Version(0), |r| r.through)).collect();
        let is_met = |report: &Report| {
            let mut deps = report.deps.runs().flatten();
            deps.all(|shard| !in_service[shard] || cut.versions()[shard] >= report.needs)
        };
        if prefixes.iter().copied().flatten().all(is_met) {
            greatest = ShardId::all(SHARDS).map(|shard| greatest[shard].max(cut[shard])).collect();
        }
    }
    greatest
}

#[derive(Clone, Debug)]
enum Change {
    Write(u16, Attempt),
    Repeat(u16),
    Release(u16),
    Sweep,
}

fn versions() -> impl Strategy<Value = Vec<Vec<Change>>> {
    let slot = || 0..12u16;
    let change = prop_oneof![
        5 => slot().prop_map(|slot| Change::Write(slot, Attempt::First)),
        1 => slot().prop_map(|slot| Change::Write(slot, Attempt::Retry)),
        1 => slot().prop_map(Change::Repeat),
        4 => slot().prop_map(Change::Release),
        1 => Just(Change::Sweep),
    ];
    vec(vec(change, 0..10), 1..12)
}

#[derive(Default)]
struct Shard {
    receipts: Receipts,
    numbers: [u64; 12],
    seconds: u32,
}

impl Shard {
    fn claim(&self, slot: u16, attempt: Attempt) -> Claim {
        let (caller, number) =
            (Caller::Session(SessionId(slot.into())), self.numbers[usize::from(slot)]);
        Claim { caller, number, fingerprint: 0, stamp: Stamp(self.seconds.into()), attempt }
    }

    fn change(&mut self, change: &Change) {
        self.seconds += 1;
        let open = Version(self.seconds.into());
        match *change {
            Change::Write(slot, attempt) => {
                self.numbers[usize::from(slot)] += 1;
                let replies = self.seconds.to_le_bytes().repeat(1 + usize::from(slot));
                self.receipts.record(&self.claim(slot, attempt), open, &replies);
            }
            Change::Repeat(slot) => {
                self.receipts.check(&self.claim(slot, Attempt::Again), open);
            }
            Change::Release(slot) => {
                let Claim { caller, number, .. } = self.claim(slot, Attempt::First);
                self.receipts.release(caller, number, open);
            }
            Change::Sweep => {
                let (now, stamp) = (Time(0) + Duration::from_secs(open.0), Stamp(open.0));
                let (retention, tombstones) = (Duration::from_secs(10), Default::default());
                self.receipts.sweep(
                    Sweep {
                        now,
                        cluster_uptime: now,
                        stamp,
                        retention,
                        is_short_of_memory: false,
                        tombstones,
                    },
                    4,
                );
            }
        }
    }
}

/// How each session's first requests would be answered: with their replies, by running them, or
/// not at all. That shows the tombstones too.
fn answers(receipts: &Receipts, shard: &Shard) -> Vec<Result<Option<Vec<u8>>, ()>> {
    let mut answers = Vec::new();
    for slot in 0..12 {
        for number in 1..=4 {
            let claim = Claim { number, stamp: Stamp(1), ..shard.claim(slot, Attempt::Again) };
            answers.push(match receipts.clone().check(&claim, Version(0)) {
                Verdict::Repeat { replies, .. } => Ok(Some(replies.to_vec())),
                Verdict::New => Ok(None),
                Verdict::Stale => Err(()),
            });
        }
    }
    answers
}

/// Each receipt as a snapshot writes it, in a fixed order, and apart from them the horizon.
fn contents(receipts: &Receipts) -> (Vec<Vec<u8>>, Stamp) {
    const SESSION_ENTRY: u8 = 1;
    let (mut cursor, mut entries) = (ReceiptsCursor::default(), Vec::new());
    loop {
        let mut bytes = Vec::new();
        let is_done = receipts.snapshot_step(&mut cursor, &mut bytes, 0);
        // The forgotten and the closed stamps come next.
        type Head = (u8, Stamp, (u8, Stamp), (u8, [Stamp; 2]));
        let ((_, horizon, ..), entry) = postcard::take_from_bytes::<Head>(&bytes).unwrap();
        entries.extend((entry.first() == Some(&SESSION_ENTRY)).then(|| entry.to_vec()));
        if is_done {
            entries.sort();
            return (entries, horizon);
        }
    }
}

proptest! {
    #[test]
    fn the_finder_finds_the_greatest_consistent_cut(
        mut chains in vec(chain(), SHARDS),
        in_service in vec(prop::bool::weighted(0.85), SHARDS),
        advance_early in vec(any::<bool>(), 4),
    ) {
        let mut finder = CutFinder::new(Cut::zero(SHARDS), vec![Position::default(); SHARDS]);
        ShardId::all(SHARDS).for_each(|id| finder.set_in_service(id, in_service[id.index()]));
        for (round, advance_early) in advance_early.into_iter().enumerate() {
            for (id, chain) in ShardId::all(SHARDS).zip(&chains) {
                if let Some(report) = chain.get(round) {
                    prop_assert_eq!(finder.report(id, report.clone()), in_service[id.index()]);
                }
            }
            if advance_early {
                finder.advance();
            }
        }
        finder.advance();
        chains.iter_mut().zip(&in_service).filter(|(_, is)| !**is).for_each(|(c, _)| c.clear());
        prop_assert_eq!(finder.cut(), &brute_force(&chains, &in_service));
        for id in ShardId::all(SHARDS) {
            prop_assert_eq!(finder.positions()[id.index()].offset, finder.cut()[id].0);
        }
    }

    #[test]
    fn a_level_cut_is_consistent_and_costs_the_greatest_cut_nothing(
        chains in vec(chain(), SHARDS),
    ) {
        let mut finder = CutFinder::new(Cut::zero(SHARDS), vec![Position::default(); SHARDS]);
        for round in 0..4 {
            for (id, chain) in ShardId::all(SHARDS).zip(&chains) {
                chain.get(round).map(|report| finder.report(id, report.clone()));
            }
            finder.advance_to_level();
            let cut = finder.cut();
            prop_assert!(cut.highest() <= finder.level());
            for (id, chain) in ShardId::all(SHARDS).zip(&chains) {
                let mut position = Position::default();
                for report in chain.iter().filter(|report| report.needs <= cut[id]) {
                    let mut deps = report.deps.runs().flatten();
                    prop_assert!(deps.all(|shard| cut.versions()[shard] >= report.needs));
                    position = report.position;
                }
                prop_assert_eq!(finder.positions()[id.index()], position);
            }
        }
        finder.advance();
        let greatest = brute_force(&chains, &[true; SHARDS]);
        prop_assert!(ShardId::all(SHARDS).all(|id| finder.cut()[id] >= greatest[id]));
    }

    #[test]
    fn receipts_are_rebuilt_by_their_log_and_taken_back_by_their_undo(versions in versions()) {
        let (mut shard, mut replayed) = (Shard::default(), Receipts::default());
        let mut undos = Vec::new();
        for changes in &versions {
            let (before, mut log) = (contents(&shard.receipts), Vec::new());
            changes.iter().for_each(|change| shard.change(change));
            undos.push((before, shard.receipts.seal(&mut log)));
            replayed.apply(&log).unwrap();
            prop_assert_eq!(contents(&replayed), contents(&shard.receipts));
            prop_assert_eq!(answers(&replayed, &shard), answers(&shard.receipts, &shard));
        }
        for ((entries, horizon), undo) in undos.into_iter().rev() {
            shard.receipts.undo(undo);
            let undone = contents(&shard.receipts);
            prop_assert_eq!(undone.0, entries);
            prop_assert!(undone.1 >= horizon);
        }
    }

    #[test]
    fn a_fuzzy_snapshot_of_receipts_and_the_log_since_its_start_are_exact(
        before in versions(),
        during in versions(),
    ) {
        let mut shard = Shard::default();
        before.iter().flatten().for_each(|change| shard.change(change));
        shard.receipts.seal(&mut Vec::new());
        let (mut cursor, mut snapshot, mut log) = (ReceiptsCursor::default(), vec![], vec![]);
        for changes in &during {
            for (index, change) in changes.iter().enumerate() {
                shard.change(change);
                if index == 2 {
                    shard.receipts.snapshot_step(&mut cursor, &mut snapshot, 0);
                }
            }
            shard.receipts.seal(&mut log);
        }
        while !shard.receipts.snapshot_step(&mut cursor, &mut snapshot, 2) {}
        let mut loaded = Receipts::default();
        loaded.apply(&snapshot).unwrap();
        loaded.apply(&log).unwrap();
        prop_assert_eq!(contents(&loaded), contents(&shard.receipts));
        prop_assert_eq!(answers(&loaded, &shard), answers(&shard.receipts, &shard));
    }
}
