use tidemark_dpr::{Incarnation, ShardId, Version, WallTime};
use tidemark_proto::{Ask, DiskOrigin, Mark, Member, Run, Settings, Show, Stamp, WorkerId};

use super::*;
use crate::Contents;
use crate::witnesses::Lull;
use crate::{CoordinatorStore, Rewind};

pub(crate) fn config() -> CoordinatorConfig {
    let second = Duration::from_secs(1);
    let settings =
        Settings { shards: 1, copies: 1, max_loss: second, session_ttl: second, lease: second };
    CoordinatorConfig {
        node: NodeId(0),
        rank: 0,
        site: Default::default(),
        colleagues: Vec::new(),
        settings,
        founders: vec![1],
        founds_unasked: true,
        sets_copies: true,
        nodes: vec![NodeId(0)],
        is_store_shared: false,
        fall_back_after: None,
        waits_for_store: true,
        evict_stalled_after: None,
        balance_above: None,
        follow_above_bytes: crate::FOLLOW_ABOVE_BYTES,
        max_memory_bytes: None,
        min_checkpoint: Duration::ZERO,
        large_above: tidemark_membership::LARGE_CLUSTER_WORKERS,
        max_witnesses: crate::MAX_WITNESSES,
        store_bytes_per_swap: crate::ETCD_BYTES_PER_SWAP,
        sealing_key: Default::default(),
        former_sealing_keys: Vec::new(),
        entropy: [1; 32],
    }
}

fn blank_join() -> Join {
    Join {
        worker: WorkerId { node: NodeId(0), index: 0 },
        member: Member { address: ([10, 0, 0, 1], 1).into(), incarnation: Incarnation(1) },
        node_workers: 1,
        zone: None,
        supervisor: Incarnation(0),
        dead: Vec::new(),
        tails: Default::default(),
        saved: vec![],
        is_blank: true,
        disk: DiskOrigin::default(),
        seen: None,
        mark: None,
    }
}

/// Whether a coordinator refuses its store, if a disk has joined before it reads it. That disk has a
/// mark of an earlier release, which `change` makes from the store's.
fn is_refused(is_copy: bool, change: impl FnOnce(Mark) -> Mark) -> bool {
    let config = config();
    let (mut record, mut store) = (Record::found(&config), Contents::default());
    record.view.revision = Revision(1);
    store.call(StoreRequest::Swap(record.replace(&store)));
    let join = Join {
        is_blank: false,
        disk: DiskOrigin { is_copy, ..DiskOrigin::default() },
        mark: Some(Edition { term: Term::default(), mark: change(record.marking.mark) }),
        ..blank_join()
    };
    let (now, mut standby) = (Now::default(), Standby::new(Time::default(), None));
    let reply = store.call(standby.poll_store(now.time, &config, [&join].into_iter()).unwrap());
    standby.handle_store(now, &config, Setbacks::default(), reply).is_err()
}

#[test]
fn the_mark_on_a_copied_disk_is_not_held_against_the_store_before_that_disk_has_been_judged() {
    assert!(is_refused(false, |mark| Mark { count: 9, ..mark }));
    assert!(!is_refused(true, |mark| Mark { count: 9, ..mark }));
}

#[test]
fn a_note_from_before_there_were_marks_refutes_a_store_with_a_lower_version() {
    assert!(is_refused(false, |mark| Mark { highest: Version(9), ..mark }));
    assert!(!is_refused(false, |mark| mark));
}

#[test]
fn no_cluster_is_founded_while_a_node_in_the_config_is_away_however_long_that_is() {
    let config = CoordinatorConfig { nodes: vec![NodeId(0), NodeId(1)], ..config() };
    let (mut standby, mut store) = (Standby::new(Time::default(), None), Contents::default());
    for hours in 0..3 {
        let time = Time::default() + Duration::from_secs(3600 * hours);
        let reply =
            store.call(standby.poll_store(time, &config, [&blank_join()].into_iter()).unwrap());
        standby
            .handle_store(Now { time, ..Now::default() }, &config, Setbacks::default(), reply)
            .unwrap();
        assert!(standby.excuse().contains("waits for node 1"), "{}", standby.excuse());
    }
}

/// The store after a leader has begun an era in it, and has committed something at that time.
pub(crate) fn gone_on(config: &CoordinatorConfig, mut store: Contents, at: u64) -> Contents {
    let mut record = Record::decode(&store).unwrap_or_else(|_| Record::found(config));
    record.begin_era(config, Time(store.revision.0));
    record.open_token_key(config, &Lenders::default());
    record.view.revision.0 += 1;
    record.view.frontier.cut[ShardId(0)] = Version(at);
    let Edition { term, mark } = record.marking.edition();
    record.marking.term = Term { number: term.number + 1, id: at };
    record.marking.mark = Mark { count: mark.count + 1, at: WallTime(at), ..mark };
    store.call(StoreRequest::Swap(record.replace(&store)));
    store
}

pub(crate) fn kept(theirs: Contents) -> Kept {
    let edition = Record::decode(&theirs).unwrap().marking.edition();
    let entries = theirs.entries.into_iter().map(|(name, value)| (name, value.into())).collect();
    Kept { entries, edition, revision: theirs.revision }
}

/// From a witness that has this record.
fn report_of(theirs: Contents) -> Verdict {
    let theirs = kept(theirs);
    let (edition, record) = (theirs.edition, Some(Box::new(theirs)));
    Verdict {
        disk: Default::default(),
        unasked_for: Duration::ZERO,
        term: Term::default(),
        round: 0,
        writes: false,
        run: Run { incarnation: Incarnation(1), losses: 0 },
        is_suspect: true,
        promised: edition.term,
        answer: Answer::Report { held: Some(edition), record, later_bare: None, dispute: None },
    }
}

/// Whether a store that was rewound at that time, and used, is refused when `nodes` of its three
/// witnesses have a record that lacks the rewind, and was last changed at time 20.
fn is_rewind_refused(at: u64, nodes: u16) -> bool {
    let config = CoordinatorConfig { founders: vec![1; 3], ..config() };
    let mut store = gone_on(&config, Contents::default(), 1);
    let theirs = gone_on(&config, store.clone(), 20);
    let (rewind, all) = (Rewind::of(store.clone()).unwrap(), [0, 1, 2].map(NodeId));
    store.call(StoreRequest::Swap(rewind.into_swap(None, &all, &[], WallTime(at), [2; 32])));
    let mut store = gone_on(&config, store, 40);

    let verdict = report_of(theirs);
    let mut standby = Standby::new(Time::default(), None);
    let mut read = |standby: &mut Standby, time| {
        let reply = store.call(standby.poll_store(time, &config, [].into_iter()).unwrap());
        standby.handle_store(Now { time, ..Now::default() }, &config, Setbacks::default(), reply)
    };
    read(&mut standby, Time::default()).unwrap();
    for node in 1..=nodes {
        let join = Join { worker: WorkerId { node: NodeId(node), index: 0 }, ..blank_join() };
        standby.handle_verdict(
            Time::default(),
            &config,
            (&join, Links::default().accept()),
            verdict.clone(),
        );
    }
    read(&mut standby, Time::default() + WATCH_EVERY).is_err()
}

#[test]
fn a_rewind_gives_up_only_what_came_before_it() {
    assert!(!is_rewind_refused(30, 1));
    assert!(is_rewind_refused(10, 1));
}

#[test]
fn a_rewind_that_most_witnesses_never_saw_is_refused_whatever_the_clocks_said() {
    assert!(is_rewind_refused(30, 2));
}

/// Has a new coordinator claim the store at that time, with no witnesses to ask, and gives its view.
/// The cluster has served ever since time zero.
fn claim_at(store: &mut Contents, wall: WallTime) -> tidemark_proto::View {
    claim_with(&config(), store, wall)
}

fn claim_with(
    config: &CoordinatorConfig,
    store: &mut Contents,
    wall: WallTime,
) -> tidemark_proto::View {
    let mut served = Record::decode(store).unwrap();
    served.view.uptime.now = tidemark_proto::Date(wall.0 as i64);
    store.entries.extend(served.replace(store).puts);
    let now = Now { time: Time(store.revision.0), wall };
    let mut standby = Standby::new(now.time, None);
    let reply = store.call(standby.poll_store(now.time, config, [].into_iter()).unwrap());
    standby.handle_store(now, config, Setbacks::default(), reply).unwrap();
    let mut record = standby.claim.unwrap().draft.unwrap().record;
    record.view.revision.0 += 1;
    store.call(StoreRequest::Swap(record.replace(store)));
    record.view
}

/// An idle cluster's view is a minute old as it dates the token, whose write then has that minute stored.
#[test]
fn a_fresh_token_has_the_whole_of_a_ttl_that_has_just_been_lowered() {
    let mut store = gone_on(&config(), Contents::default(), 1);
    let [dating, _, view] = [(86_400, 0), (30, 60_000), (15, 60_000)].map(|(ttl_s, uptime_ms)| {
        let mut config = config();
        config.settings.session_ttl = Duration::from_secs(ttl_s);
        claim_with(&config, &mut store, WallTime(uptime_ms))
    });
    let date = dating.uptime.now;
    let horizon = |ms| view.uptime.advanced_by(Duration::from_millis(ms), &view.settings).horizon;
    assert_eq!([1000, 15_000, 15_001].map(|ms| date < horizon(ms)), [false, false, true]);
    assert!(view.uptime.now < horizon(16_500), "later tokens get no extra time");
}

#[test]
fn an_era_is_remembered_for_as_long_as_its_tokens_live_however_often_the_leader_changes() {
    let mut store = gone_on(&config(), Contents::default(), 1);
    let retention_ms = config().settings.retention().as_millis() as u64;
    let (changes_per_retention, mut points) = (1100, Vec::new());
    let mut workers = Record::decode(&store).unwrap().view;
    for change in 0..4 * changes_per_retention {
        let view = claim_at(&mut store, WallTime(change * retention_ms / changes_per_retention));
        points.push(view.point());
        let oldest_live = points[change.saturating_sub(changes_per_retention) as usize];
        assert!(view.eras.include(oldest_live), "after {change} changes");
        workers = workers.fill_in(view.outline()).unwrap_or_else(|| view.clone());
        assert!(workers.eras == view.eras, "after {change} changes");
    }
    assert!(!workers.eras.include(points[changes_per_retention as usize]), "they pile up");
}

/// A store as a release from before there were terms left it, at that change and time.
fn of_earlier_release(config: &CoordinatorConfig, count: u64, at: u64) -> Contents {
    let (mut record, mut store) = (Record::found(config), Contents::default());
    record.view.revision = Revision(count);
    record.marking.mark = Mark { count, id: at, at: WallTime(at), ..record.marking.mark };
    store.call(StoreRequest::Swap(record.replace(&store)));
    store
}

/// Whether `store` is refused beside a witness that has the record of an upgrade, which was made at
/// change 5 and time 10, and ran until time 20. Another disk has it too, and may have a bare mark.
fn is_refused_beside_upgrade(store: Contents, bare: Option<Contents>) -> bool {
    let upgraded = gone_on(&config(), of_earlier_release(&config(), 5, 10), 15);
    refusal_beside(gone_on(&config(), upgraded, 20), store, bare).is_some()
}

fn refusal_beside(
    upgraded: Contents,
    mut store: Contents,
    bare: Option<Contents>,
) -> Option<String> {
    let config = config();
    let held = Some(Record::decode(&upgraded).unwrap().marking.edition());
    let witness =
        Join { worker: WorkerId { node: NodeId(1), index: 0 }, mark: held, ..blank_join() };
    let verdict = report_of(upgraded);
    let mut own = verdict.clone();
    let Answer::Report { later_bare, .. } = &mut own.answer else { panic!() };
    *later_bare = bare.map(|it| Record::decode(&it).unwrap().marking.mark);
    let join = Join { is_blank: false, mark: held, ..blank_join() };
    let mut standby = Standby::new(Time::default(), None);
    let mut read = |standby: &mut Standby, time| {
        let reply =
            store.call(standby.poll_store(time, &config, [&join, &witness].into_iter()).unwrap());
        standby.handle_store(Now { time, ..Now::default() }, &config, Setbacks::default(), reply)
    };
    let (first, link) = (read(&mut standby, Time::default()), Links::default().accept());
    standby.handle_verdict(Time::default(), &config, (&witness, link), verdict);
    standby.handle_verdict(Time::default(), &config, (&join, link), own);
    let refusal = first.and_then(|()| read(&mut standby, Time::default() + 2 * QUIET_STORE)).err();
    refusal.or_else(|| standby.claim.unwrap().draft.is_none().then_some(standby.excuse))
}

#[test]
fn the_record_of_an_upgrade_that_was_backed_out_replaces_nothing_that_came_after_it() {
    let earlier = |count, at| of_earlier_release(&config(), count, at);
    // It went on from the same change, also with a slow clock, or from an older one.
    // The last two may only be old, which no disk can show.
    for (count, at) in [(6, 30), (6, 1), (3, 30), (5, 10), (3, 5)] {
        assert!(is_refused_beside_upgrade(earlier(count, at), None));
        assert!(is_refused_beside_upgrade(Contents::default(), Some(earlier(count, at))));
    }
    assert!(is_refused_beside_upgrade(gone_on(&config(), earlier(6, 30), 40), None));
    assert!(!is_refused_beside_upgrade(plain_upgrade(), None));
    assert!(!is_refused_beside_upgrade(Contents::default(), None));
}

fn rewound(mut store: Contents, at: u64) -> Contents {
    let rewind = Rewind::of(store.clone()).unwrap();
    let swap = rewind.into_swap(None, &[NodeId(0)], &[], WallTime(at), [at as u8; 32]);
    store.call(StoreRequest::Swap(swap));
    store
}

/// An upgrade that was made at change 5 and time 10, was rewound at time 16, and ran until time 20.
fn rewound_upgrade() -> Contents {
    let upgraded = gone_on(&config(), of_earlier_release(&config(), 5, 10), 15);
    let mut store = rewound(upgraded, 16);
    let mut record = Record::decode(&store).unwrap();
    record.open_token_key(&config(), &Lenders::default());
    (record.marking.term.number, record.view.revision.0) =
        (record.marking.term.number + 1, record.view.revision.0 + 1);
    record.marking.mark.at = WallTime(20);
    store.call(StoreRequest::Swap(record.replace(&store)));
    store
}

#[test]
fn a_rewind_that_could_not_see_an_abandoned_upgrades_rewind_is_told_to_be_made_again() {
    let earlier = of_earlier_release(&config(), 6, 30);
    let refusal = refusal_beside(rewound_upgrade(), rewound(earlier.clone(), 40), Some(earlier));
    assert!(refusal.as_ref().unwrap().contains("run `tidemark rewind` again"), "{refusal:?}");
}

#[test]
fn an_upgrade_that_was_rewound_with_a_fast_clock_replaces_nothing_that_came_after_it() {
    let earlier = |count, at| of_earlier_release(&config(), count, at);
    let is_refused = |store, bare| refusal_beside(rewound_upgrade(), store, bare).is_some();
    assert!(is_refused(earlier(6, 12), None));
    assert!(is_refused(Contents::default(), Some(earlier(6, 12))));
    assert!(is_refused(earlier(5, 10), None));
    assert!(is_refused(Contents::default(), Some(earlier(5, 10))));
    assert!(!is_refused(Contents::default(), None));
}

/// The earlier release's own store at change 5 and time 10, which was rewound at time 16 and then claimed.
fn upgraded_by_a_rewind() -> Contents {
    gone_on(&config(), rewound(of_earlier_release(&config(), 5, 10), 16), 20)
}

/// The same, if acc411f made the rewind.
fn upgraded_by_a_rewind_that_kept_no_mark() -> Contents {
    let mut store = upgraded_by_a_rewind();
    store.entries.remove("upgraded-at");
    store
}

/// What a witness reports. The numbers are the count and the time of a mark of the earlier release.
#[derive(Clone, Copy)]
enum Disk {
    /// It has the record, and no such mark has come since.
    Upgraded,
    /// It has the record, and this mark came after it.
    Marked(u64, u64),
    /// It has this mark, and no trace of the upgrade.
    Bare(u64, u64),
    /// The same, and the record does not say that it has ever had one.
    Away(u64, u64),
    /// It has this mark and no record, but has promised the record's term.
    Promised(u64, u64),
    Silent,
}
use Disk::*;

/// Whether `record` is kept from replacing `store`, after its witnesses have made each round of reports.
fn is_held_back(mut record: Contents, mut store: Contents, rounds: &[&[Disk]]) -> bool {
    let mut decoded = Record::decode(&record).unwrap();
    decoded.marking.witnesses = (0..rounds[0].len() as u16).map(NodeId).collect();
    let is_away = |node: &NodeId| matches!(rounds[0][usize::from(node.0)], Away(..));
    decoded.marking.unmarked = decoded.marking.audience().filter(is_away).collect();
    record.call(StoreRequest::Swap(decoded.replace(&record)));
    let (config, mut time) = (config(), Time::default());
    let mut standby = Standby::new(time, Some(decoded.view.cluster));
    let mut read = |standby: &mut Standby| {
        time = time + QUIET_STORE;
        let reply = store.call(standby.poll_store(time, &config, [].into_iter()).unwrap());
        let now = Now { time, ..Now::default() };
        standby.handle_store(now, &config, Setbacks::default(), reply).unwrap();
    };
    read(&mut standby);
    let bare = |count, at| Record::decode(&of_earlier_release(&config, count, at)).unwrap().marking;
    for disks in rounds {
        for (node, &disk) in (0..).map(NodeId).zip(*disks) {
            let mut verdict = report_of(record.clone());
            let Answer::Report { held, record, later_bare, .. } = &mut verdict.answer else {
                panic!()
            };
            match disk {
                Upgraded => {}
                Marked(count, at) => *later_bare = Some(bare(count, at).mark),
                Bare(count, at) | Away(count, at) | Promised(count, at) => {
                    let edition = bare(count, at).edition();
                    (*held, *record, *later_bare) = (Some(edition), None, Some(edition.mark));
                }
                Silent => continue,
            }
            if let Bare(..) | Away(..) = disk {
                verdict.promised = Term::default();
            }
            let join = Join { worker: WorkerId { node, index: 0 }, ..blank_join() };
            let link = Links::default().accept();
            standby.handle_verdict(Time::default(), &config, (&join, link), verdict);
        }
        read(&mut standby);
    }
    match standby.claim.as_ref().unwrap().draft.as_ref() {
        Some(draft) => assert!(draft.source == record),
        None => {
            let excuse = standby.excuse();
            assert!(excuse.contains("backed out"), "{excuse}");
            // The disks may mislead, so the remedy that loses nothing comes first.
            let before_rewind = excuse.split("tidemark rewind").next().unwrap();
            assert!(before_rewind.contains("if no upgrade was backed out"), "{excuse}");
        }
    }
    standby.claim.unwrap().draft.is_none()
}

/// The earlier release has gone on to that change at time 1. Its store is then kept, or lost.
#[track_caller]
fn assert_replaces_nothing(record: Contents, count: u64) {
    let (marked, bare, away) = (Marked(count, 1), Bare(count, 1), Away(count, 1));
    let cases: [&[Disk]; 6] = [
        &[marked],
        &[marked, marked, Upgraded],
        &[away, away, Upgraded],
        &[away, marked, Upgraded, Upgraded, Silent],
        &[bare, bare, Upgraded, Upgraded, Upgraded],
        &[marked, marked, Upgraded, Upgraded, Upgraded],
    ];
    for (case, disks) in cases.into_iter().enumerate() {
        for store in [of_earlier_release(&config(), count, 1), Contents::default()] {
            assert!(is_held_back(record.clone(), store, &[disks]), "case {case}");
        }
    }
}

fn plain_upgrade() -> Contents {
    gone_on(&config(), of_earlier_release(&config(), 5, 10), 15)
}

#[test]
fn an_upgrade_that_began_with_a_rewind_replaces_nothing_that_came_after_it_with_a_slow_clock() {
    assert_replaces_nothing(upgraded_by_a_rewind(), 6);
}

#[test]
fn a_rewind_that_kept_no_mark_of_the_upgrade_replaces_nothing_that_came_after_it() {
    assert_replaces_nothing(upgraded_by_a_rewind_that_kept_no_mark(), 6);
}

#[test]
fn an_earlier_release_that_went_on_from_an_older_copy_with_a_slow_clock_is_not_replaced() {
    assert_replaces_nothing(plain_upgrade(), 4);
}

#[test]
fn an_old_disk_or_a_node_that_missed_the_upgrade_is_refused_too_since_it_may_be_a_back_out() {
    for (record, count) in [(plain_upgrade(), 4), (upgraded_by_a_rewind(), 6)] {
        let (marked, away, promised) = (Marked(count, 1), Away(count, 1), Promised(count, 1));
        let cases: [&[Disk]; 5] = [
            &[marked, Upgraded],
            &[marked, Upgraded, Silent],
            &[Bare(count, 1), Upgraded, Upgraded, Silent, Silent],
            &[away, marked, Upgraded, Upgraded, Upgraded],
            &[Upgraded, promised, promised],
        ];
        for (case, disks) in cases.into_iter().enumerate() {
            for store in [of_earlier_release(&config(), count, 1), Contents::default()] {
                assert!(is_held_back(record.clone(), store, &[disks]), "case {case}");
            }
        }
    }
}

#[test]
fn an_earlier_releases_store_is_refused_beside_any_record_until_it_is_deleted() {
    for (count, at) in [(4, 1), (5, 10), (6, 30)] {
        let store = of_earlier_release(&config(), count, at);
        let is_refused = || is_held_back(plain_upgrade(), store.clone(), &[&[Upgraded; 3]]);
        assert!(is_refused());
        let bug = Some("a record replaces an earlier release's store");
        assert!(!cfg!(debug_assertions) || !tidemark_dpr::probe::observe(bug, is_refused).0);
    }
    assert!(!is_held_back(plain_upgrade(), Contents::default(), &[&[Upgraded; 3]]));
}

#[test]
fn reports_from_before_another_coordinators_claim_hold_its_record_back_only_until_the_next() {
    let (stale, lost) = ([Upgraded, Bare(6, 1), Bare(6, 1)], Contents::default());
    assert!(is_held_back(upgraded_by_a_rewind(), lost.clone(), &[&stale]));
    assert!(!is_held_back(upgraded_by_a_rewind(), lost, &[&stale, &[Upgraded; 3]]));
}

#[test]
fn the_claim_that_upgrades_a_store_takes_no_witness_to_have_had_a_record() {
    let mut store = of_earlier_release(&config(), 5, 10);
    let mut record = Record::decode(&store).unwrap();
    record.marking.unmarked.clear();
    store.call(StoreRequest::Swap(record.replace(&store)));
    let mut claim = Claim::new(Time::default(), store.clone(), 1);
    claim.witnesses = Witnesses::new(Term { number: 1, id: 1 }, 1);
    claim.draft = Some(Draft {
        record,
        source: store.clone(),
        objection: None,
        lacks: None,
        has_new_key: false,
    });
    store.call(StoreRequest::Swap(claim.seal()));
    assert_eq!(Record::decode(&store).unwrap().marking.unmarked, [NodeId(0)].into());
}

#[test]
fn an_earlier_release_that_ran_on_only_one_of_the_upgrades_witnesses_is_not_replaced() {
    let store = of_earlier_release(&config(), 4, 1);
    let disks = [Bare(4, 1), Upgraded, Upgraded];
    assert!(is_held_back(plain_upgrade(), store, &[&disks]), "it is written over");
}

/// The worker of a node on that machine.
fn running_on(machine: u8, node: u16, cluster: ClusterId) -> Join {
    let (address, incarnation) = (([10, 0, 0, machine], 1).into(), Incarnation(machine.into()));
    Join {
        worker: WorkerId { node: NodeId(node), index: 0 },
        member: Member { address, incarnation },
        is_blank: false,
        seen: Some((cluster, Revision(1))),
        ..blank_join()
    }
}

/// Whether a coordinator on machine `own` finds that these machines vouch for a record which has nodes
/// 0, 1 and 2 on machines 0, 1 and 3. Machine 2 was node 2 before. `change` may alter what each says.
fn do_vouch(own: u8, machines: &[u8], change: impl Fn(u8, &mut Verdict)) -> bool {
    let node_on = |machine: u8| u16::from(machine.min(2));
    let mut config =
        CoordinatorConfig { founders: vec![1; 3], node: NodeId(node_on(own)), ..config() };
    config.settings.copies = 2;
    let first = gone_on(&config, Contents::default(), 1);
    let cluster = Record::decode(&first).unwrap().view.cluster;
    let join_of = |machine| running_on(machine, node_on(machine), cluster);
    // Machine 4 has the disk of machine 3.
    let stamp_on = |machine: u8| Stamp { starts: 1, id: machine.min(3).into() };
    let with_machines = |mut store: Contents, machines: [u8; 3]| {
        let mut record = Record::decode(&store).unwrap();
        for Join { worker, member, .. } in machines.map(join_of) {
            record.view.layout.nodes.get_mut(&worker.node).unwrap().workers = vec![Some(member)];
        }
        record.marking.unmarked.clear();
        let stamps = machines.map(|it| (NodeId(node_on(it)), stamp_on(it)));
        record.marking.disks.stamps = BTreeMap::from(stamps).into();
        record.marking.mark.count += 1;
        store.call(StoreRequest::Swap(record.replace(&store)));
        store
    };
    let before = with_machines(first, [0, 1, 2]);
    let mut store = with_machines(before.clone(), [0, 1, 3]);
    config.site.nodes.insert(config.node, join_of(own).member.address);

    let (now, mut links) = (Now::default(), Links::default());
    let mut standby = Standby::new(now.time, None);
    let reply = store.call(standby.poll_store(now.time, &config, [].into_iter()).unwrap());
    standby.handle_store(now, &config, Setbacks::default(), reply).unwrap();
    let mut visitors = BTreeMap::new();
    for &machine in machines {
        let (join, link) = (join_of(machine), links.accept());
        let held = if machine == 2 { &before } else { &store };
        let mut verdict = Verdict { is_suspect: false, ..report_of(held.clone()) };
        verdict.disk.stamp = Some(stamp_on(machine));
        change(machine, &mut verdict);
        visitors.insert(link, Some(join.clone()));
        standby.ask_witnesses(now.time, &visitors, &mut links);
        standby.handle_verdict(now.time, &config, (&join, link), verdict);
    }
    standby.claim.unwrap().is_vouched_for()
}

#[test]
fn a_machine_that_was_replaced_while_it_ran_does_not_vouch_for_a_record() {
    let lose_disk = |machine, verdict: &mut Verdict| {
        if machine == 0 {
            verdict.answer =
                Answer::Report { held: None, record: None, later_bare: None, dispute: None };
        }
    };
    for own in [1, 2] {
        assert!(!do_vouch(own, &[1, 2], |_, _| ()), "it makes a second majority");
        assert!(!do_vouch(own, &[0, 1, 2], lose_disk), "it makes up for a lost disk");
    }
}

#[test]
fn neither_a_replaced_machine_nor_one_that_has_moved_keeps_sound_witnesses_waiting() {
    for machines in [&[1, 3][..], &[1, 2, 3], &[0, 1, 2]] {
        assert!(do_vouch(1, machines, |_, _| ()), "{machines:?}");
    }
    assert!(do_vouch(1, &[0, 1, 2], |_, verdict| verdict.is_suspect = true));
    // A claim has cleared node 2 on machine 4, but no leader has admitted it there.
    assert!(do_vouch(1, &[1, 4], |_, _| ()));
}

#[test]
fn a_replaced_machine_that_has_restarted_does_not_make_up_for_a_lost_disk() {
    let change = |machine, verdict: &mut Verdict| match machine {
        0 => {
            verdict.answer =
                Answer::Report { held: None, record: None, later_bare: None, dispute: None }
        }
        _ => verdict.is_suspect = machine == 2,
    };
    assert!(!do_vouch(1, &[0, 1, 2], change), "it counts as any other suspect");
}

#[test]
fn old_leases_run_from_the_claim_unless_every_worker_of_most_witnesses_has_spoken() {
    let (term, mut marking) = (Term { number: 2, id: 1 }, Record::found(&config()).marking);
    marking.witnesses = (0..3).map(NodeId).collect();
    let (mut lull, at) = (Lull::default(), |ms| Time::default() + Duration::from_millis(ms));
    let mut promise = |marking: &_, node, index, ms, is_suspect| {
        let join = Join {
            worker: WorkerId { node: NodeId(node), index },
            node_workers: 2,
            ..blank_join()
        };
        let show = Show { cluster: None, term, round: 0, ask: Ask::Promise };
        let unasked_for = Duration::from_millis(ms);
        let verdict =
            Verdict { unasked_for, is_suspect, ..Verdict::agreeing(&show, Incarnation(1)) };
        lull.note(at(1000), term, marking, &join, &verdict);
        lull.since(marking)
    };
    assert_eq!(promise(&marking, 1, 0, 500, false), None);
    assert_eq!(promise(&marking, 2, 0, 500, false), None);
    assert_eq!(promise(&marking, 1, 1, 300, false), None);
    assert_eq!(promise(&marking, 2, 1, 500, true), None);
    assert_eq!(promise(&marking, 2, 1, 500, false), Some(at(700)));
    marking.former = (2..5).map(NodeId).collect();
    assert_eq!(promise(&marking, 2, 1, 500, false), None);
}
