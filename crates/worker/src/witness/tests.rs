use std::sync::Arc;

use tidemark_dpr::{Incarnation, Version};
use tidemark_log::{MemDisk, Volume};
use tidemark_proto::{Links, Mark, Revision};

use super::slots::{FILE, OLD_FILE};
use tidemark_dpr::NodeId;
use tidemark_proto::{Announced, EraId, Holder, Point};

use super::*;

const CLUSTER: ClusterId = ClusterId(u128::MAX);

fn term(number: u64) -> Term {
    Term { number, id: u64::MAX }
}

fn edition(number: u64, count: u64) -> Edition {
    Edition { term: term(number), mark: Mark { cluster: CLUSTER, count, ..Mark::default() } }
}

fn record(edition: Edition) -> Kept {
    let (layout, cut) = (vec![7; 10_000], edition.mark.count.to_le_bytes().to_vec());
    let entries = vec![("layout".to_owned(), layout.into()), ("cut".to_owned(), cut.into())];
    Kept { entries, edition, revision: Revision(1) }
}

/// One process.
struct Witness(MarkFile);

impl Witness {
    fn start(disk: &MemDisk, worker: u16) -> Witness {
        Witness(MarkFile::new(Arc::new(disk.clone()), worker, Incarnation(rand::random())))
    }

    fn ask(&self, term: Term, job: Job) -> Verdict {
        let link = Links::default().accept();
        self.0.answer(Question { link: Some(link), cluster: Some(CLUSTER), term, round: 0, job }).1
    }

    fn offer(&self, edition: Edition, cleared: Option<Run>) -> Answer {
        self.ask(edition.term, Job::Accept { record: record(edition), cleared }).answer
    }

    /// As from a coordinator whose check has passed.
    #[track_caller]
    fn accept(&self, edition: Edition) {
        let run = self.ask(edition.term, Job::Promise).run;
        assert_eq!(self.offer(edition, Some(run)), Answer::Accepted(edition.mark.count));
    }

    /// The editions that it says it has accepted, and that it can give.
    fn report(&self) -> [Option<Edition>; 2] {
        let answer = self.ask(Term::default(), Job::Report { known: None }).answer;
        let Answer::Report { held, record: given, .. } = answer else { panic!("{answer:?}") };
        assert!(given.as_ref().is_none_or(|it| **it == record(it.edition)));
        [held, given.map(|it| it.edition)]
    }
}

#[test]
fn every_worker_of_a_node_gives_the_newest_record_that_any_of_them_accepted() {
    let disk = &MemDisk::new();
    Witness::start(disk, 0).accept(edition(1, 9));
    Witness::start(disk, 17).accept(edition(2, 5));
    assert_eq!(Witness::start(disk, 3).report(), [Some(edition(2, 5)); 2]);

    let (link, cluster) = (Links::default().accept(), Some(ClusterId(1)));
    let foreign =
        Question { link: Some(link), cluster, term: term(9), round: 0, job: Job::Promise };
    assert!(matches!(Witness::start(disk, 0).0.answer(foreign).1.answer, Answer::Failed(_)));
}

#[test]
fn an_older_record_of_the_same_term_replaces_nothing_whichever_worker_is_offered_it() {
    let disk = &MemDisk::new();
    let (first, second) = (Witness::start(disk, 0), Witness::start(disk, 17));
    second.accept(edition(1, 1));
    first.accept(edition(1, 5));
    // A worker has two files, so it takes two records to overwrite the newest.
    for witness in [&first, &second] {
        (3..5).for_each(|count| drop(witness.offer(edition(1, count), None)));
        assert_eq!(Witness::start(disk, 3).report(), [Some(edition(1, 5)); 2]);
    }
}

#[test]
fn a_promise_by_one_worker_binds_the_others_and_their_successors() {
    let disk = &MemDisk::new();
    let first = Witness::start(disk, 0);
    first.accept(edition(1, 1));
    Witness::start(disk, 1).ask(term(2), Job::Promise);
    assert_eq!(first.ask(term(1), Job::Confirm).promised, term(2));
    assert_eq!(first.offer(edition(1, 2), None), Answer::Refused);
    assert_eq!(Witness::start(disk, 0).ask(term(1), Job::Promise).promised, term(2));
}

#[test]
fn a_suspect_accepts_only_a_record_that_names_its_own_run() {
    let disk = &MemDisk::new();
    let earlier = Witness::start(disk, 0).ask(term(1), Job::Promise).run;
    let witness = Witness::start(disk, 0);
    for cleared in [None, Some(earlier)] {
        assert_eq!(witness.offer(edition(1, 1), cleared), Answer::Refused);
    }
    assert_eq!(witness.report(), [None; 2]);
    witness.accept(edition(1, 1));
    assert_eq!(witness.offer(edition(1, 2), None), Answer::Accepted(2));
}

#[test]
fn damage_to_the_newest_record_does_not_pass_for_a_torn_write() {
    let disk = &MemDisk::new();
    let witness = Witness::start(disk, 0);
    (1..=3).for_each(|count| witness.accept(edition(1, count)));
    disk.overwrite("record.0.1", 21, &[0x5a]).unwrap();
    assert_eq!(Witness::start(disk, 0).report(), [3, 2].map(|count| Some(edition(1, count))));
    disk.overwrite(FILE, 0, &[0x5a; 4096]).unwrap();
    assert_eq!(Witness::start(disk, 0).report()[0], None);
}

#[test]
fn a_torn_write_leaves_the_record_before() {
    let disk = &MemDisk::new();
    let witness = Witness::start(disk, 0);
    (1..=3).for_each(|count| witness.accept(edition(1, count)));
    disk.overwrite("record.0.0", 21, &[0x5a]).unwrap();
    assert_eq!(Witness::start(disk, 0).report(), [Some(edition(1, 3)); 2]);
}

#[test]
fn marks_with_a_bad_sector_end_the_run_and_are_not_read_again_if_they_mend() {
    let disk = &MemDisk::new();
    let witness = Witness::start(disk, 0);
    witness.accept(edition(1, 4));
    for (count, file) in [(5, FILE), (6, "marks.1"), (7, "marks.2")] {
        assert!(disk.break_sector(0, |_, name| name == file));
        assert_eq!(witness.offer(edition(1, count), None), Answer::Refused);
        assert_eq!(witness.report(), [Some(edition(1, count - 1)); 2]);
        witness.accept(edition(1, count));
    }
    disk.mend_sectors();
    assert_eq!(Witness::start(disk, 1).0.newest(), Some(edition(1, 7)));
}

#[test]
fn a_worker_whose_files_are_deleted_is_suspect_and_writes_them_again() {
    let disk = &MemDisk::new();
    let witness = Witness::start(disk, 0);
    witness.accept(edition(2, 4));
    disk.wipe();
    assert!(witness.ask(term(1), Job::Confirm).is_suspect);
    assert_eq!(witness.ask(term(1), Job::Promise).promised, term(2));
    assert_eq!(Witness::start(disk, 1).report(), [Some(edition(2, 4)); 2]);
}

#[test]
fn a_large_record_reads_back_whole_as_entries_come_and_go_and_its_damage_is_mended() {
    let disk = &MemDisk::new();
    let witness = Witness::start(disk, 0);
    witness.accept(edition(1, 1));
    let mut entries = vec![("old".to_owned(), Bytes::from(vec![1; 300_000]))];
    for count in 2..260 {
        entries.push((count.to_string(), vec![count as u8; 100].into()));
        match count {
            100 => drop(entries.remove(50)),
            150 => entries.truncate(20),
            200 => [0, 1].into_iter().for_each(|turn| {
                disk.overwrite(&format!("record.0.{turn}"), 1000, &[0x5a]).unwrap();
            }),
            _ => {}
        }
        let record = Kept { entries: entries.clone(), ..record(edition(1, count)) };
        let job = Job::Accept { record: record.clone(), cleared: None };
        assert_eq!(witness.ask(term(1), job).answer, Answer::Accepted(count));
        assert!(witness.0.record() == Some(record) || (200..210).contains(&count), "{count}");
    }
}

#[test]
fn a_witness_goes_on_when_its_disk_is_full() {
    let disk = &MemDisk::new();
    Witness::start(disk, 0).accept(edition(1, 1));
    disk.set_full(true);
    let witness = Witness::start(disk, 0);
    (2..5).for_each(|count| witness.accept(edition(2, count)));
}

#[test]
fn a_record_always_has_room_to_grow_when_the_disk_fills() {
    let disk = &MemDisk::new();
    let witness = Witness::start(disk, 0);
    witness.accept(edition(1, 1));
    let offer = |count, bytes| {
        let entries = vec![("layout".to_owned(), vec![7; bytes].into())];
        let record = Kept { entries, ..record(edition(1, count)) };
        witness.ask(term(1), Job::Accept { record, cleared: None }).answer
    };
    let size = disk.read_file("record.0.0").unwrap().len();
    (2..4).for_each(|count| assert_eq!(offer(count, size - 200), Answer::Accepted(count)));
    disk.set_full(true);
    assert_eq!(offer(4, size + 200), Answer::Accepted(4));
}

#[test]
fn the_marks_of_earlier_releases_are_reported_and_outlast_a_promise_on_a_full_disk() {
    let mark = Mark { highest: Version(9), ..edition(0, 0).mark };
    for (file, bytes) in [(OLD_FILE, encode(&(CLUSTER, Version(9)))), (FILE, encode(&mark))] {
        let disk = &MemDisk::new();
        disk.overwrite(file, 0, &bytes).unwrap();
        disk.set_full(true);
        for number in 1..4 {
            let witness = Witness::start(disk, 0);
            assert_eq!(witness.report(), [Some(Edition { term: Term::default(), mark }), None]);
            assert_eq!(witness.ask(term(number), Job::Promise).answer, Answer::Promised);
        }
    }
}

#[test]
fn an_earlier_releases_mark_is_not_hidden_by_another_workers_record() {
    let disk = &MemDisk::new();
    Witness::start(disk, 1).accept(edition(1, 5));
    let bare = edition(0, 9).mark;
    disk.overwrite(FILE, 0, &encode(&bare)).unwrap();
    let marks = Witness::start(disk, 2).0;
    assert_eq!(marks.newest(), Some(edition(1, 5)));
    assert_eq!(later_bare(disk), Some(bare));
}

/// Writes a mark as a release from before there were terms does, in the slot at that offset.
fn write_bare(disk: &MemDisk, offset: usize, count: u64) -> Mark {
    let mark = Mark { id: count, ..edition(0, count).mark };
    let mut slot = encode(&mark);
    slot.resize(128, 0);
    disk.overwrite(FILE, offset, &slot).unwrap();
    mark
}

fn later_bare(disk: &MemDisk) -> Option<Mark> {
    let answer = Witness::start(disk, 3).ask(Term::default(), Job::Report { known: None }).answer;
    let Answer::Report { later_bare, .. } = answer else { panic!("{answer:?}") };
    later_bare
}

#[test]
fn an_earlier_releases_mark_that_came_after_the_record_is_known_whatever_its_count_and_time() {
    let disk = &MemDisk::new();
    let before = write_bare(disk, 128, 9);
    assert_eq!(later_bare(disk), Some(before));
    Witness::start(disk, 0).accept(edition(1, 9));
    assert_eq!(later_bare(disk), None);
    let after = write_bare(disk, 256, 4);
    assert_eq!(later_bare(disk), Some(after));
    // A disk that was only old is like any other once it has accepted a record again.
    Witness::start(disk, 5).accept(edition(2, 9));
    assert_eq!(later_bare(disk), None);
}

#[test]
fn beside_a_record_with_no_ids_a_mark_is_known_to_be_later_if_a_promise_has_gone() {
    let disk = &MemDisk::new();
    write_bare(disk, 128, 9);
    Witness::start(disk, 0).accept(edition(2, 9));
    // Worker 1 has a record from an upgrade that was backed out before this one.
    for (name, term) in [("record.0.0", 2), ("record.0.1", 2), ("record.1.0", 1)] {
        let bytes = [encode(&record(edition(term, 9))), vec![0; 64]].concat();
        disk.overwrite(name, 0, &bytes).unwrap();
    }
    assert_eq!(later_bare(disk), None);
    write_bare(disk, 0, 10);
    let after = write_bare(disk, tidemark_log::SECTOR_BYTES / 2, 11);
    assert_eq!(later_bare(disk), Some(after));
}

#[test]
fn the_loss_of_the_records_does_not_make_an_earlier_releases_mark_seem_later() {
    let disk = &MemDisk::new();
    write_bare(disk, 128, 9);
    Witness::start(disk, 0).accept(edition(1, 9));
    ["record.0.0", "record.0.1"].iter().for_each(|it| disk.overwrite(it, 21, &[0x5a]).unwrap());
    assert_eq!(later_bare(disk), None);
}

#[test]
fn a_mark_that_a_power_cut_brings_back_does_not_seem_later() {
    let disk = &MemDisk::new();
    write_bare(disk, 128, 8);
    Witness::start(disk, 0).accept(edition(1, 9));
    // This worker's promise already notes the record, so its other slot is written with no sync.
    let late = Witness::start(disk, 1);
    late.accept(edition(1, 9));
    let synced = disk.read_file(FILE).unwrap();
    (10..13).for_each(|count| late.accept(edition(1, count)));
    disk.overwrite(FILE, 0, &synced).unwrap();
    assert_eq!(later_bare(disk), None);
}

impl Witness {
    fn stamp(&self, number: u64, from: Option<Stamp>, to: Stamp) -> bool {
        let job = Job::Stamp { from, to, highest: Version(0) };
        self.ask(term(number), job).answer == Answer::Stamped(to)
    }
}

#[test]
fn a_stamp_is_replaced_only_by_a_leader_that_knows_it_and_has_not_been_deposed() {
    let (disk, [first, second]) = (&MemDisk::new(), [1, 2].map(|starts| Stamp { starts, id: 7 }));
    let witness = Witness::start(disk, 0);
    witness.accept(edition(2, 1));
    assert!(witness.stamp(2, None, first));
    assert!(!witness.stamp(2, None, second) && !witness.stamp(1, Some(first), second));
    assert!(Witness::start(disk, 17).stamp(2, Some(first), second));
    assert_eq!(witness.ask(term(2), Job::Confirm).disk.stamp, Some(second));
}

#[test]
fn a_running_worker_writes_back_a_stamp_that_is_lost_but_leaves_that_of_another_disk() {
    let (disk, [own, other]) = (&MemDisk::new(), [2, 1].map(|id| Stamp { starts: id, id }));
    assert!(Witness::start(disk, 0).stamp(1, None, other));
    let (other_disk, witness) = (disk.image(), Witness::start(disk, 0));
    assert!(witness.stamp(1, Some(other), own));
    for (image, expected) in [(Default::default(), own), (other_disk, other)] {
        disk.restore(image);
        witness.ask(term(1), Job::Confirm);
        witness.accept(edition(1, 1));
        assert_eq!(Witness::start(disk, 1).0.disk().stamp, Some(expected));
    }
}

fn commit(era: u32, progress: u64) -> Announced {
    Announced { point: Point { era: EraId(era), progress }, edition: edition(1, 1), lineage: 0 }
}

fn noted(disk: &MemDisk) -> Vec<(Holder, Announced)> {
    let witness = Witness::start(disk, 3);
    let has_note = witness.0.disk().has_note;
    let report = witness.ask(Term::default(), Job::Report { known: None });
    let Answer::Report { dispute, .. } = report.answer else { panic!("{report:?}") };
    assert_eq!(has_note, dispute.is_some());
    dispute.iter().flat_map(|it| it.commits()).collect()
}

#[test]
fn a_nodes_note_of_a_dispute_only_grows_whichever_worker_is_given_it() {
    let (disk, node) = (&MemDisk::new(), Holder::Node(NodeId(2)));
    for (worker, era, progress) in [(0, 1, 5), (17, 2, 3), (0, 1, 4), (1, 2, 6)] {
        let mut note = Box::<DisputeNote>::default();
        note.add([(node, commit(era, progress))]);
        let verdict = Witness::start(disk, worker).ask(Term::default(), Job::NoteDispute(note));
        assert_eq!(verdict.answer, Answer::Noted);
    }
    assert_eq!(noted(disk), [(node, commit(1, 5)), (node, commit(2, 6))]);
}

#[test]
fn a_note_of_0_3_0_counts_unless_the_node_has_since_got_a_record_of_another_term() {
    for (noted_term, commits) in [(1, 3), (7, 0)] {
        let disk = &MemDisk::new();
        let witness = Witness::start(disk, 0);
        witness.ask(term(1), Job::Promise);
        witness.accept(edition(1, 1));
        let [lacked, shown] = [0, 1].map(|node| vec![(NodeId(node), commit(node.into(), 5))]);
        let old: disputes::OldNote = ([term(noted_term)].into(), lacked, Some(commit(1, 6)), shown);
        disk.overwrite("dispute", 0, &encode(&old)).unwrap();
        assert_eq!(noted(disk).len(), commits);
    }
}
