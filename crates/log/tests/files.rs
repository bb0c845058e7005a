//! Real files, harmed as real disks and operators harm them.

mod common;

use std::fs;
use std::path::PathBuf;

use common::{CLUSTER, Rig, SHARD, load, replica};
use tempfile::TempDir;
use tidemark_dpr::{ClusterId, NodeId, Position, ShardId};
use tidemark_log::Recipient::All;
use tidemark_log::{DiskFs, Fs, LoadError, Replica, end_with};
use tidemark_proto::CopyState;
use tidemark_proto::copy::Payload;
use xxhash_rust::xxh3::xxh3_64;

/// A shard's directory, which does not exist yet.
struct Dir(TempDir);

impl Dir {
    fn new() -> Self {
        Self(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap())
    }

    /// Commits "a", "b" and "c", each alone in a sector.
    fn with_abc(segment_bytes: u64) -> (Self, Rig, [Position; 3]) {
        let dir = Self::new();
        let mut rig = Rig::new(vec![replica(dir.fs()).with_segment_bytes(segment_bytes)], 1);
        let ends = ["a", "b", "c"].map(|text| rig.commit(text));
        (dir, rig, ends)
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("node-0/shard-17")
    }

    fn fs(&self) -> Box<dyn Fs> {
        Box::new(DiskFs::new(self.path()))
    }

    fn load(&self, target: Position) -> Result<Vec<String>, LoadError> {
        load(&mut replica(self.fs()), target)
    }

    fn files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.path()).unwrap();
        let mut files: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        files.sort();
        files
    }

    /// Like rot, it leaves the file's time alone, so only reading can find it.
    fn edit(&self, file: usize, edit: impl FnOnce(&mut Vec<u8>)) {
        let path = &self.files()[file];
        let modified = path.metadata().unwrap().modified().unwrap();
        let mut bytes = fs::read(path).unwrap();
        edit(&mut bytes);
        fs::write(path, bytes).unwrap();
        fs::File::open(path).unwrap().set_modified(modified).unwrap();
    }
}

const ONE_FILE: u64 = u64::MAX;
const A_FILE_EACH: u64 = 1;

#[test]
fn payloads_of_every_awkward_size_come_back_whole() {
    let dir = Dir::new();
    assert!(dir.load(Position::default()).unwrap().is_empty());
    let sizes = [1, 3999, 4000, 4001, 4047, 4048, 4049, (1 << 20) - 48, 1 << 20, (5 << 20) + 1];
    let text = |size| (0..size).map(|at| char::from(b'a' + (at % 23) as u8)).collect::<String>();
    let texts = sizes.map(text);

    let mut rig = Rig::new(vec![replica(dir.fs())], 1);
    rig.snapshot(&[&texts[4], "", &texts[8]]);
    for text in &texts {
        rig.commit(text);
    }
    for text in &texts {
        rig.writer.append(text.clone().into());
    }
    rig.pump();
    let chunks = [texts[4].clone(), String::new(), texts[8].clone()];
    assert!(dir.load(rig.writer.tip()).unwrap() == [&chunks[..], &texts, &texts].concat());
}

#[test]
fn a_torn_tail_loses_only_itself_and_is_left_in_place() {
    let (dir, _, [_, b, c]) = Dir::with_abc(ONE_FILE);
    dir.edit(0, |bytes| bytes.truncate(2 * 4096 + 30));
    assert_eq!(dir.load(b).unwrap(), ["a", "b"]);
    assert_eq!(fs::metadata(&dir.files()[0]).unwrap().len(), 2 * 4096 + 30);

    let error = dir.load(c).unwrap_err().to_string();
    assert!(error.starts_with("shard 17: the log in"), "{error}");
    let parts = ["ends at byte 2 but 3 is committed", "may only have lagged", "restore this disk"];
    assert!(parts.iter().all(|part| error.contains(part)), "{error}");
}

/// Makes a file as releases before 0.3.0 wrote it, if each of its writes is one sector.
fn drop_parity(bytes: &mut [u8]) {
    const PARITY_KIND: u8 = 6;
    for (index, sector) in bytes.chunks_mut(4096).enumerate() {
        let mut at = if index == 0 { 48 } else { 0 };
        while sector[at] != PARITY_KIND {
            at += 48 + usize::from(sector[at + 8]);
        }
        sector[at..].fill(0);
    }
}

#[test]
fn a_flipped_bit_anywhere_in_a_block_is_noticed() {
    let (dir, _, [a, _, c]) = Dir::with_abc(ONE_FILE);
    dir.edit(0, |bytes| drop_parity(bytes));
    for at in 4096..4096 + 49 {
        dir.edit(0, |bytes| bytes[at] ^= 0x10);
        assert!(matches!(dir.load(c), Err(LoadError::Broken { breaks_at: 2, .. })));
        dir.edit(0, |bytes| bytes[at] ^= 0x10);
    }
    dir.edit(0, |bytes| bytes[4096] ^= 1);
    assert_eq!(dir.load(a).unwrap(), ["a"]);
}

#[test]
#[should_panic(expected = "open bug E570:")]
fn a_copy_that_has_a_whole_block_in_place_of_a_mirrors_part_is_not_called_damaged() {
    let (dir, mut rig, [_, _, c]) = Dir::with_abc(ONE_FILE);
    rig.write("a whole version");
    let error = dir.load(end_with(c, &Payload::new(b"a whole".to_vec()))).unwrap_err();
    assert!(!matches!(error, LoadError::Broken { .. }), "open bug E570: {error}");
}

#[test]
fn damage_to_an_undone_block_or_a_file_header_does_no_harm() {
    let (dir, mut rig, [_, _, c]) = Dir::with_abc(ONE_FILE);
    rig.write("undone");
    rig.writer.roll_back(c);
    let d = rig.commit("d");
    dir.edit(0, |bytes| {
        bytes[20] ^= 1;
        bytes[3 * 4096..4 * 4096].fill(0xff);
    });
    assert_eq!(dir.load(d).unwrap(), ["a", "b", "c", "d"]);
}

#[test]
fn a_missing_segment_is_noticed_and_the_copy_is_refilled() {
    let (dir, mut rig, [_, _, c]) = Dir::with_abc(A_FILE_EACH);
    fs::remove_file(&dir.files()[1]).unwrap();
    assert!(matches!(dir.load(c), Err(LoadError::Broken { breaks_at: 2, .. })));

    rig.restart(0, dir.fs());
    assert!(!rig.writer.is_persisted(c));
    rig.snapshot(&["abc"]);
    assert_eq!(dir.files().len(), 1);
    assert_eq!(dir.load(c).unwrap(), ["abc"]);
}

#[test]
fn a_damaged_snapshot_is_not_used_and_a_failed_load_deletes_nothing() {
    let (dir, mut rig, [_, _, c]) = Dir::with_abc(ONE_FILE);
    rig.snapshot(&["one", "two", "three"]);
    dir.edit(0, |bytes| drop_parity(bytes));
    dir.edit(0, |bytes| bytes[4096 + 49] ^= 1);
    let files = dir.files();
    assert!(dir.load(c).is_err());
    assert_eq!(dir.files(), files);
}

#[test]
fn damage_since_the_files_were_indexed_is_caught_by_a_load_and_not_claimed_again() {
    let (dir, mut rig, [_, _, c]) = Dir::with_abc(ONE_FILE);
    dir.edit(0, |bytes| drop_parity(bytes));
    dir.edit(0, |bytes| bytes[4096 + 48] ^= 1);
    assert!(matches!(load(&mut rig.replicas[0], c), Err(LoadError::Damaged { .. })));
    rig.writer.handle_link_down(NodeId(0), rig.now);
    rig.wait_ms(20);
    assert!(rig.writer.needs_refill());
}

#[test]
fn files_deleted_under_a_running_copy_are_not_counted() {
    let (dir, mut rig, _) = Dir::with_abc(ONE_FILE);
    fs::remove_dir_all(dir.path()).unwrap();
    let d = rig.write("d");
    rig.wait_ms(100);
    assert!(!rig.writer.is_persisted(d));
    rig.snapshot(&["abcd"]);
    assert_eq!(dir.load(d).unwrap(), ["abcd"]);
}

#[test]
fn another_clusters_or_shards_files_are_neither_read_nor_touched() {
    let (dir, _, [_, _, c]) = Dir::with_abc(ONE_FILE);
    let files = dir.files();
    for (cluster, shard) in [(ClusterId(CLUSTER.0 + 1), SHARD), (CLUSTER, ShardId(18))] {
        let mut stranger = Replica::new(dir.fs(), cluster, shard);
        assert!(matches!(load(&mut stranger, c), Err(LoadError::Foreign { .. })));
        assert!(stranger.discard().is_err());
        let rig = Rig::new(vec![stranger], 1);
        assert!(matches!(rig.state(0), CopyState::Failed(why) if why.contains("belongs to")));
        assert_eq!(dir.files(), files);
    }
}

fn set_format(bytes: &mut [u8], format: u8) {
    bytes[8] = format;
    let check = xxh3_64(&bytes[..40]);
    bytes[40..48].copy_from_slice(&check.to_le_bytes());
}

#[test]
fn a_later_format_is_refused_by_name() {
    let (dir, _, [_, _, c]) = Dir::with_abc(ONE_FILE);
    dir.edit(0, |bytes| set_format(bytes, 3));
    assert!(matches!(dir.load(c), Err(LoadError::Format { format: 3, .. })));
}

#[test]
fn the_format_on_disk_does_not_change_by_accident() {
    let (dir, mut rig, _) = Dir::with_abc(ONE_FILE);
    rig.write("d");
    rig.snapshot(&["abcd"]);
    assert!(dir.files().iter().all(|path| fs::read(path).unwrap()[8] == 2));
    let bytes: Vec<_> = dir.files().iter().flat_map(|path| fs::read(path).unwrap()).collect();
    assert_eq!(
        (rig.writer.tip().checksum, xxh3_64(&bytes)),
        (12520952745730581842, 13850943707255142309)
    );
}

#[test]
fn the_files_of_releases_without_parity_load_count_and_pass_the_scrub() {
    let (dir, mut rig, [_, _, c]) = Dir::with_abc(ONE_FILE);
    let d = rig.write("d");
    rig.snapshot(&["abcd"]);
    (0..2).for_each(|file| dir.edit(file, |bytes| drop_parity(bytes)));
    (0..2).for_each(|file| dir.edit(file, |bytes| set_format(bytes, 1)));
    let bytes: Vec<_> = dir.files().iter().flat_map(|path| fs::read(path).unwrap()).collect();
    assert_eq!(xxh3_64(&bytes), 11631483503523865566, "these are the bytes that 0.2 wrote");

    rig.restart(0, dir.fs());
    rig.writer.scrub(u64::MAX);
    rig.pump();
    assert!(rig.writer.is_persisted(d));
    assert_eq!(dir.load(c).unwrap(), ["a", "b", "c"]);
    assert_eq!(dir.load(d).unwrap(), ["abcd"]);
}

#[test]
fn a_payload_that_the_store_rejects_fails_the_load() {
    let (dir, _, [_, _, c]) = Dir::with_abc(ONE_FILE);
    let loaded = replica(dir.fs()).load(c, &mut |_| Err("unknown type".into()));
    assert!(matches!(loaded, Err(LoadError::Rejected { reason, .. }) if reason == "unknown type"));
}

#[test]
fn restarts_leave_no_trail_of_empty_segments_and_discard_leaves_nothing() {
    let (dir, _, [_, _, c]) = Dir::with_abc(ONE_FILE);
    for _ in 0..5 {
        dir.load(c).unwrap();
    }
    assert_eq!(dir.files().len(), 2);
    replica(dir.fs()).discard().unwrap();
    assert!(!dir.path().exists());
    replica(dir.fs()).discard().unwrap();
}

#[test]
fn a_scrub_finds_a_flipped_bit_in_any_record_and_the_file_goes_only_once_replaced() {
    // A snapshot's begin, two chunks and its end, and then two blocks.
    for (file, sector) in [(0, 0), (0, 1), (0, 2), (0, 3), (1, 0), (1, 1)] {
        let (dir, mut rig, _) = Dir::with_abc(ONE_FILE);
        rig.writer.begin_snapshot(All, rig.now);
        for chunk in ["one", "two"] {
            rig.pump();
            rig.writer.snapshot_chunk(All, chunk.into(), rig.now);
        }
        rig.pump();
        rig.writer.end_snapshot(All, rig.now);
        let [_, e] = ["d", "e"].map(|text| rig.commit(text));
        let is_found = |rig: &mut Rig| {
            rig.writer.scrub(100);
            rig.pump();
            !rig.writer.is_persisted(e)
        };
        assert!(!(0..20).any(|_| is_found(&mut rig)));

        dir.edit(file, |bytes| bytes[sector * 4096 + if sector == 0 { 60 } else { 48 }] ^= 1);
        let files = dir.files();
        assert!((0..8).any(|_| is_found(&mut rig)), "file {file}, sector {sector}");
        rig.wait_ms(100);
        assert!(matches!(rig.state(0), CopyState::Failed(why) if why.contains("read back")));
        assert!(rig.writer.needs_refill() && dir.files() == files);

        rig.snapshot(&["abcde"]);
        assert_eq!((rig.state(0), dir.files().len()), (CopyState::Current, 1));
        assert_eq!(dir.load(e).unwrap(), ["abcde"]);
    }
}

#[test]
fn a_step_of_a_scrub_reads_only_so_far() {
    let (dir, mut rig, [_, _, c]) = Dir::with_abc(ONE_FILE);
    dir.edit(0, |bytes| bytes[2 * 4096 + 48] ^= 1);
    let steps = (1..10).find(|_| {
        rig.writer.scrub(4096);
        rig.pump();
        !rig.writer.is_persisted(c)
    });
    assert_eq!(steps, Some(3));
}
