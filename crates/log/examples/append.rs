//! Measures the log's write path: many replicas, each syncing one block every 50 ms.
//!
//! `cargo run --release -p tidemark-log --example append -- DIR [REPLICAS] [BLOCK_KIB] [SECONDS]`

use std::error::Error;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, thread};

use tidemark_dpr::{ClusterId, Epoch, NodeId, Position, ShardId, Time};
use tidemark_log::{DiskFs, Replica, Writer};

const PERIOD: Duration = Duration::from_millis(50);
/// Time for every replica to make its directory and first segment.
const WARM_UP: Duration = Duration::from_secs(1);
const NODE: NodeId = NodeId(0);

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<_> = env::args().skip(1).collect();
    let dir = PathBuf::from(args.first().ok_or("name a directory to write in")?);
    let number = |at: usize, default| args.get(at).map_or(Ok(default), |text| text.parse::<u32>());
    let (replicas, block_kib, seconds) = (number(1, 128)?, number(2, 400)?, number(3, 5)?);
    let (block_bytes, blocks) = (block_kib as usize * 1024, seconds * 20);

    let start = Instant::now() + WARM_UP;
    let (tips, latencies): (Vec<_>, Vec<_>) = in_parallel(replicas, |shard| {
        let first = start + PERIOD * shard / replicas;
        write(open(&dir, shard), first, blocks, block_bytes)
    })
    .into_iter()
    .unzip();
    let mut latencies = latencies.concat();
    latencies.sort();
    let megabytes = (latencies.len() * block_bytes) as f64 / 1e6;
    let at = |percent: usize| latencies[latencies.len() * percent / 100];
    let rate = megabytes / start.elapsed().as_secs_f64();
    println!("write {rate:.0} MB/s, to persisted p50 {:.1?} p99 {:.1?}", at(50), at(99));
    if let Some(cpu) = cpu_seconds() {
        println!("{:.2} CPU seconds a GB", cpu / megabytes * 1e3);
    }

    let start = Instant::now();
    let load = |shard| open(&dir, shard).load_in_one_pass(tips[shard as usize], &mut |_| Ok(()));
    in_parallel(replicas, load).into_iter().collect::<Option<Vec<_>>>().ok_or("a load failed")?;
    println!("cold load {:.0} MB/s", megabytes / start.elapsed().as_secs_f64());
    Ok((0..replicas).try_for_each(|shard| open(&dir, shard).discard())?)
}

/// User and system time so far, where Linux's `/proc` gives them in hundredths.
fn cpu_seconds() -> Option<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    stat.split(' ').skip(13).take(2).map(|ticks| Some(ticks.parse::<f64>().ok()? / 100.0)).sum()
}

fn open(dir: &Path, shard: u32) -> Replica {
    let fs = DiskFs::new(dir.join(format!("shard-{shard}")));
    Replica::new(Box::new(fs), ClusterId(0), ShardId(shard as u16))
}

fn in_parallel<T: Send>(count: u32, work: impl Fn(u32) -> T + Sync) -> Vec<T> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || work(index))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a thread panicked")).collect()
    })
}

/// Returns the tip, and how long each block took to persist.
fn write(
    mut replica: Replica,
    first: Instant,
    blocks: u32,
    size: usize,
) -> (Position, Vec<Duration>) {
    let footprint = replica.load(Position::default(), &mut |_| Ok(())).expect("a writable disk");
    let mut writer = Writer::new(Epoch(1), Position::default(), footprint, 1);
    writer.set_copies(&[NODE], Time(0));
    let mut latencies = Vec::new();
    for block in 0..blocks {
        thread::sleep((first + PERIOD * block).saturating_duration_since(Instant::now()));
        let end = writer.append(vec![block as u8 | 1; size].into());
        let start = Instant::now();
        while let Some((_, job)) = writer.poll_job() {
            replica
                .run(vec![job])
                .into_iter()
                .for_each(|ack| writer.handle_ack(NODE, ack, Time(0)));
        }
        latencies.push(start.elapsed());
        assert!(writer.is_persisted(end), "{:?}", writer.copies().next());
        writer.commit(end);
    }
    (writer.tip(), latencies)
}
