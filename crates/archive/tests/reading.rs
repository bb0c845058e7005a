//! Archives that are written by hand, from real stores' blocks, and what is read back from them.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use object_store::memory::InMemory;
use tempfile::TempDir;
use tidemark_archive::changes::{self, Query, Start};
use tidemark_archive::{
    ArchiveError, ArchivedCut, Base, Body, Bucket, Entry, Index, Moment, Object, ObjectId, Resume,
    Run, Snapshot, Url,
};
use tidemark_command::{Command, Database, encode_command, shard_of, slot_of};
use tidemark_dpr::{ClusterId, NodeId, Position, Receipts, ShardId, WallTime};
use tidemark_log::end_with;
use tidemark_proto::copy::Payload;
use tidemark_proto::{EraId, Point, RestoreId};
use tidemark_store::{Changes, Loader, Store};
use tidemark_worker::payload::{apply, pack};

const SHARDS: usize = 2;

#[derive(Default)]
struct Log {
    blocks: Vec<Payload>,
    /// How many of them are in a cut.
    archived: usize,
}

impl Log {
    fn position(&self, blocks: usize) -> Position {
        self.blocks[..blocks].iter().fold(Position::default(), end_with)
    }
}

/// Entry `n` has the time `n` seconds.
struct Author {
    dir: TempDir,
    index: Index,
    stores: [Store; SHARDS],
    logs: [Log; SHARDS],
    entries: u64,
    since: u64,
}

fn open(dir: &Path) -> Index {
    Index::new(Bucket::open(&Url::Directory(dir.into())).unwrap())
}

/// Readers do without it, but the fixture must show its form.
fn resume() -> Resume {
    let (point, restore) = (Point { era: EraId(1), progress: 2 }, Some(RestoreId(3)));
    Resume { point, restore, oldest_period: 4, bases: vec![Base { since: 5, offset: 6 }] }
}

impl Author {
    fn new() -> Author {
        let dir = tempfile::tempdir().unwrap();
        let (index, stores) = (open(dir.path()), [1, 2].map(Store::new));
        Author { dir, index, stores, logs: Default::default(), entries: 0, since: 1 }
    }

    /// Each command is a block of its first key's shard.
    fn run(&mut self, commands: &str) -> &mut Self {
        for command in commands.split("; ") {
            let words = Vec::from_iter(command.split(' ').map(str::as_bytes));
            self.run_on(shard_of(slot_of(words[1]), SHARDS), Database::SHARDED, &words);
        }
        self
    }

    fn run_on(&mut self, shard: ShardId, database: Database, words: &[&[u8]]) {
        let (mut encoded, mut changes, mut reply) = (Vec::new(), Changes::default(), Vec::new());
        database.write_prefix(&mut encoded);
        encode_command(&mut encoded, words);
        let (command, _) = Command::parse(&encoded).unwrap();
        self.stores[shard.index()].execute(command, WallTime(1), &mut changes, &mut reply);
        let block = pack(changes.seal().0, |_| ()).0;
        assert!(!block.is_empty(), "{}", String::from_utf8_lossy(&reply));
        self.logs[shard.index()].blocks.push(Payload::new(block));
    }

    fn digests(&self) -> Vec<u128> {
        self.stores.iter().map(|it| it.digest().into()).collect()
    }

    fn append(&mut self, body: Body) {
        self.entries += 1;
        let (number, time) = (self.entries, WallTime(self.entries * 1000));
        assert!(self.index.append(&Entry { number, cluster: ClusterId(7), time, body }).unwrap());
    }

    fn cut(&mut self) -> Vec<u128> {
        self.cut_with(|_, _| {})
    }

    /// Every shard gets a snapshot, so no earlier entry is needed.
    fn cut_with_snapshots(&mut self) -> Vec<u128> {
        self.since = self.entries + 1;
        let logs = Vec::from_iter(self.logs.iter().map(|it| it.blocks.clone()));
        self.cut_with(|cut, object| {
            for (shard, blocks) in ShardId::all(SHARDS).zip(&logs) {
                let (at, chunks) = (cut.positions[shard.index()], vec![object.add(blocks)]);
                cut.snapshots.push(Snapshot { shard, position: at, chunks });
            }
        })
    }

    fn cut_with(&mut self, edit: impl FnOnce(&mut ArchivedCut, &mut Object)) -> Vec<u128> {
        let mut object = Object::new(ObjectId::new(NodeId(0), 0));
        let mut cut = ArchivedCut { since: self.since, resume: resume(), ..ArchivedCut::default() };
        for (shard, log) in ShardId::all(SHARDS).zip(&mut self.logs) {
            let start = std::mem::replace(&mut log.archived, log.blocks.len());
            if start < log.archived {
                cut.runs.push(object.add_run(shard, log.position(start), &log.blocks[start..]));
            }
            cut.positions.push(log.position(log.archived));
        }
        edit(&mut cut, &mut object);
        self.index.bucket().put_object(object).unwrap();
        self.append(Body::Cut(cut));
        self.digests()
    }

    fn gap(&mut self) {
        self.logs.iter_mut().for_each(|log| log.archived = log.blocks.len());
        self.append(Body::Gap { why: "a disk was full".into() });
    }
}

fn restore(index: &Index, at_ms: Option<u64>) -> Result<(u64, Vec<u128>), ArchiveError> {
    let moment = Moment::find(index, at_ms.map(WallTime))?;
    let load = |shard| {
        let (mut loader, mut receipts) = (Loader::new(0), Receipts::default());
        moment.read(shard, &mut |payload| apply(payload, &mut receipts, |it| loader.apply(it)))?;
        Ok(loader.finish().digest().into())
    };
    Ok((moment.number, ShardId::all(moment.shards()).map(load).collect::<Result<_, _>>()?))
}

fn refusal(index: &Index, at_ms: u64) -> String {
    restore(index, Some(at_ms)).unwrap_err().to_string()
}

/// The lines without their times, and then any error.
fn changes(index: &Index, query: Query) -> Vec<String> {
    let mut out = Vec::new();
    let result = changes::write(index, &query, &mut out, |_, _| {});
    let shorten = |line: &str| {
        let parsed: serde_json::Value = serde_json::from_str(line).unwrap();
        line.replace(&format!(r#""time":{},"#, parsed["time"]), "").replace('"', "")
    };
    let lines = std::str::from_utf8(&out).unwrap().lines().map(shorten);
    lines.chain(result.err().map(|it| it.to_string())).collect()
}

fn starting(start: Start) -> Query {
    Query { start, ..Query::default() }
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    paths.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect()
}

/// Cuts 1 to 3, a gap, and cuts 5 to 7. Cuts 3 and 5 have snapshots. Returns each number's digests.
fn story() -> (Author, Vec<Vec<u128>>) {
    let mut author = Author::new();
    let states = vec![
        Vec::new(),
        author.run("RPUSH a 1; RPUSH b 1").cut(),
        author.run("RPUSH a 2; HSET {b}h f v; RENAME {b}h {b}g").cut(),
        author.run("RPUSH b 3").cut_with_snapshots(),
        (author.run("RPUSH a 4").gap(), Vec::new()).1,
        author.cut_with_snapshots(),
        author.run("RPUSH a 6; SET b six").cut(),
        author.cut(),
    ];
    (author, states)
}

#[test]
fn a_time_gets_the_last_cut_at_or_before_it_or_the_nearest_times() {
    let (Author { index, dir: _dir, .. }, states) = story();
    for (at_ms, number) in [(1000, 1), (1999, 1), (2000, 2), (3000, 3), (5000, 5), (9000, 7)] {
        assert_eq!(
            restore(&index, Some(at_ms)).unwrap(),
            (number, states[number as usize].clone())
        );
    }
    assert_eq!(restore(&index, None).unwrap().0, 7);
    assert!(refusal(&index, 999).ends_with("1970-01-01T00:00:01.000Z (cut 1)"));
    for at_ms in [3001, 4000, 4999] {
        let said = refusal(&index, at_ms);
        assert!(
            ["a disk was full", "(cut 3)", "(cut 5)"].iter().all(|it| said.contains(it)),
            "{said}"
        );
    }
    // Cut 2 is still listed, but needs entry 1.
    index.delete(1..2).unwrap();
    assert!(refusal(&index, 2000).ends_with("(cut 3)"), "{}", refusal(&index, 2000));
}

#[test]
fn runs_may_overlap_or_pass_the_cut_and_a_partial_block_is_not_followed() {
    let mut author = Author::new();
    author.run("RPUSH a 1; RPUSH a 2");
    let shard = shard_of(slot_of(b"a"), SHARDS);
    let mut forked = author.logs[shard.index()].blocks.clone();
    forked.push(Payload::new(vec![0xff; 100]));
    let replace = |cut: &mut ArchivedCut, run: Run| cut.runs = vec![run];
    let first =
        author.cut_with(|cut, it| replace(cut, it.add_run(shard, Position::default(), &forked)));
    let log = &author.run("RPUSH a 3").logs[shard.index()];
    let (from, blocks) = (log.position(1), log.blocks[1..].to_vec());
    let second = author.cut_with(|cut, it| replace(cut, it.add_run(shard, from, &blocks)));
    assert_eq!(restore(&author.index, Some(1000)).unwrap().1, first);
    assert_eq!(restore(&author.index, Some(2000)).unwrap().1, second);
    assert_eq!(changes(&author.index, starting(Start::After(1))).len(), 2);
}

#[test]
fn any_one_object_that_is_lost_or_damaged_gives_an_exact_answer_or_a_refusal() {
    let (Author { index, dir, .. }, states) = story();
    let queries = || [Start::After(1), Start::After(5)].map(|it| changes(&index, starting(it)));
    let (whole, mut refusals) = (queries(), 0);
    for file in files_in(dir.path()) {
        let bytes = fs::read(&file).unwrap();
        let flipped = (0..bytes.len()).step_by(11).map(|at| {
            let mut rotten = bytes.clone();
            rotten[at] ^= 4;
            Some(rotten)
        });
        for damage in [None, Some(Vec::new()), Some(bytes[..bytes.len() / 2].into())]
            .into_iter()
            .chain(flipped)
        {
            // With the last entry gone, the archive only seems to be a second behind.
            if damage.is_none() && file.ends_with("000000000007") {
                continue;
            }
            damage.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
            for number in [1, 2, 3, 5, 6, 7] {
                match restore(&index, Some(number * 1000)) {
                    Ok(got) => {
                        assert_eq!(got, (number, states[number as usize].clone()), "{file:?}")
                    }
                    Err(_) => refusals += 1,
                }
            }
            assert!(restore(&index, Some(4500)).is_err(), "{file:?}");
            for (got, whole) in queries().iter().zip(&whole) {
                let (last, lines) = got.split_last().unwrap();
                assert!(
                    got == whole || (whole.starts_with(lines) && !last.starts_with('{')),
                    "{got:?}"
                );
            }
        }
        fs::write(&file, bytes).unwrap();
    }
    assert!(refusals > 0);
}

#[test]
fn every_kind_of_change_has_its_line() {
    let mut author = Author::new();
    author.run(
        "SET a 1 PXAT 5000; INCR a; PERSIST a; APPEND a x; DEL a; HSET {a}h f 1; \
         HPEXPIREAT {a}h 7000 FIELDS 1 f; HDEL {a}h f; SADD {a}s m; SREM {a}s m; \
         ZADD {a}z 1.5 m inf n; ZREM {a}z m; RPUSH {a}l 1 2 3; XADD {a}x 1-1 f v",
    );
    author.cut();
    author.run("PEXPIREAT {a}z 9000; RENAME {a}z {a}y; RENAME {a}l {a}k");
    let (three, one) = (Database::new(3).unwrap(), ShardId(1));
    author.run_on(one, three, &[b"SET", b"\xff", b"\"\n"]);
    author.run_on(one, three, &[b"FLUSHDB"]);
    author.run_on(one, Database::SHARDED, &[b"FLUSHDB"]);
    author.cut();
    let expected = [
        "{cut:1,db:0,key:a,op:set,value:1,deadline:5000}",
        "{cut:1,db:0,key:a,op:set,value:2,deadline:5000}",
        "{cut:1,db:0,key:a,op:expire,deadline:null}",
        "{cut:1,db:0,key:a,op:changed}",
        "{cut:1,db:0,key:a,op:del}",
        "{cut:1,db:0,key:{a}h,op:hset,field:f,value:1}",
        "{cut:1,db:0,key:{a}h,op:expire,field:f,deadline:7000}",
        "{cut:1,db:0,key:{a}h,op:hdel,field:f}",
        "{cut:1,db:0,key:{a}h,op:del}",
        "{cut:1,db:0,key:{a}s,op:sadd,field:m}",
        "{cut:1,db:0,key:{a}s,op:srem,field:m}",
        "{cut:1,db:0,key:{a}s,op:del}",
        "{cut:1,db:0,key:{a}z,op:zadd,field:m,value:1.5}",
        "{cut:1,db:0,key:{a}z,op:zadd,field:n,value:inf}",
        "{cut:1,db:0,key:{a}z,op:zrem,field:m}",
        "{cut:1,db:0,key:{a}l,op:changed}",
        "{cut:1,db:0,key:{a}x,op:changed}",
        "{cut:1,op:cut}",
        "{cut:2,db:0,key:{a}z,op:expire,deadline:9000}",
        "{cut:2,db:0,key:{a}z,op:del}",
        "{cut:2,db:0,key:{a}y,op:zadd,field:n,value:inf}",
        "{cut:2,db:0,key:{a}y,op:expire,deadline:9000}",
        "{cut:2,db:0,key:{a}l,op:del}",
        "{cut:2,db:0,key:{a}k,op:changed}",
        r"{cut:2,db:3,key:{base64:/w==},op:set,value:\\n}",
        "{cut:2,db:3,op:flush,slots:[0,16383]}",
        "{cut:2,db:0,op:flush,slots:[8192,16383]}",
        "{cut:2,op:cut}",
    ];
    assert_eq!(changes(&author.index, Query::default()), expected);
    let matching = Query { pattern: Some(b"*y".into()), ..starting(Start::After(1)) };
    assert_eq!(changes(&author.index, matching), [&expected[20..22], &expected[25..]].concat());
}

#[test]
fn changes_begin_and_end_where_asked_and_never_pass_a_gap() {
    let (Author { index, dir: _dir, .. }, _) = story();
    let cuts = |start, to_ms: Option<u64>| {
        let lines = changes(&index, Query { to: to_ms.map(WallTime), ..starting(start) });
        let name = |line: &String| match line.strip_prefix("{cut:") {
            Some(rest) => rest.strip_suffix(",op:cut}").map(String::from),
            None => Some(line.split([',', ';']).next().unwrap().into()),
        };
        Vec::from_iter(lines.iter().filter_map(name)).join(" ")
    };
    let from = |ms| Start::From(WallTime(ms));
    assert_eq!(cuts(Start::Oldest, None), "1 2 3 the archive has a gap there");
    assert_eq!(cuts(from(0), Some(3000)), "1 2 3");
    assert_eq!(cuts(from(2000), Some(2999)), "2");
    assert_eq!(cuts(from(2001), Some(3001)), "3 the archive has a gap there");
    assert_eq!(cuts(from(4500), None), "the archive has a gap there");
    assert_eq!(cuts(Start::After(5), None), "6 7");
    assert_eq!(cuts(Start::After(7), None), "");
    assert_eq!(cuts(Start::After(4), None), "the archive has no cut 4");
    assert_eq!(cuts(Start::After(8), None), "the archive has no cut 8");
    assert_eq!(cuts(Start::After(5), Some(7000)), "6 7");
    assert_eq!(cuts(Start::After(5), Some(7001)), "the archive does not reach that time");
    index.delete(1..5).unwrap();
    assert_eq!(cuts(Start::Oldest, None), "6 7");
    assert_eq!(cuts(Start::After(2), None), "the archive does not go back so far");
    assert_eq!(cuts(from(0), None), "the archive does not go back so far");
}

#[test]
fn following_from_a_time_to_come_gives_no_earlier_cut() {
    let mut author = Author::new();
    author.run("SET a 1").cut();
    let (index, to) = (author.index.clone(), Some(WallTime(3000)));
    let query = Query { follows: true, to, ..starting(Start::From(WallTime(2500))) };
    let reader = std::thread::spawn(move || changes(&index, query));
    // Only so that the reader is likely to find the index as it is now.
    std::thread::sleep(std::time::Duration::from_millis(100));
    (2..=4).for_each(|value| drop(author.run(&format!("SET a {value}")).cut()));
    assert_eq!(reader.join().unwrap(), ["{cut:3,db:0,key:a,op:set,value:3}", "{cut:3,op:cut}"]);
}

/// It is the [`story`], and then a mark. Never write it again: add another beside it.
#[test]
fn an_archive_of_format_1_still_opens() {
    let index = open(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1"));
    let (author, states) = story();
    for number in [1, 2, 3, 5, 6, 7] {
        let state = states[number as usize].clone();
        assert_eq!(restore(&index, Some(number * 1000)).unwrap(), (number, state));
    }
    assert_eq!(changes(&index, Query::default()), changes(&author.index, Query::default()));
    assert_eq!(index.get(7).unwrap().unwrap().cut().unwrap().resume, resume());
    assert_eq!(index.get(8).unwrap().unwrap().body, Body::Promoted { by: ClusterId(8) });
    assert_eq!(restore(&index, None).unwrap().0, 7);
}

#[test]
fn both_ends_and_any_time_are_found_among_several_folders_of_entries() {
    let url = Url::Directory("memory".into());
    let index = Index::new(Bucket::over(&url, Arc::new(InMemory::new())).unwrap());
    for number in 990..3010 {
        let positions = vec![Position::default()];
        let body = Body::Cut(ArchivedCut { positions, since: number, ..ArchivedCut::default() });
        let time = WallTime(number * 1000);
        index.append(&Entry { number, cluster: ClusterId(7), time, body }).unwrap();
    }
    index.delete(1500..2600).unwrap();
    assert_eq!((index.first().unwrap(), index.last().unwrap()), (Some(990), Some(3009)));
    for number in [990, 999, 1000, 1498, 2600, 3009] {
        assert_eq!(restore(&index, Some(number * 1000 + 1)).unwrap().0, number);
    }
    let said = refusal(&index, 2_000_000);
    assert!(said.contains("(cut 1499)") && said.contains("(cut 2600)"), "{said}");
}
