//! Compares three cut finders on the same reports, and draws the result.
//!
//!     cargo run --release -p tidemark-dpr --example cut_finders -- journal/32-cut-finders.svg
//!
//! Time is simulated. A finder has one core: it takes the reports that have arrived, searches, and
//! the clock moves on by the processor time that this really took, or by a millisecond if that is
//! more. A version's lag runs from its own report until it is in the cut, so it includes the wait
//! for whatever the finder thinks that it depends on.

mod finders;
mod plot;
mod stream;

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidemark_dpr::{CutFinder, ShardId};

use self::finders::{Finder, GraphSearch, Minimum};
use self::stream::{Pattern, Persisted, stream};

const SIZES: [usize; 3] = [128, 1_024, 8_192];
const PATTERNS: [Pattern; 3] = [Pattern::Dense, Pattern::Realms, Pattern::Sparse];
const VERSIONS: u64 = 40;
const SEARCH_GAP: Duration = Duration::from_millis(1);

static HELD_BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counting;

// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD_BYTES.fetch_add(layout.size(), Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Measures {
    mean_lag_ms: f64,
    /// Processor time for each second of reports. Above 1, the finder falls ever further behind.
    cores: f64,
    peak_kb: f64,
    kb_per_s: f64,
}

impl Measures {
    const TITLES: [&str; 4] = ["mean lag, ms", "cores", "peak memory, kB", "reports, kB/s"];

    fn values(&self) -> [f64; 4] {
        [self.mean_lag_ms, self.cores, self.peak_kb, self.kb_per_s]
    }
}

struct Row {
    pattern: Pattern,
    shards: usize,
    finder: &'static str,
    measures: Measures,
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn measure<F: Finder>(shards: usize, stream: &[Persisted]) -> (&'static str, Measures) {
    let reports: Vec<_> = stream.iter().map(F::encode).collect();
    let mut waiting = vec![VecDeque::new(); shards];
    stream.iter().for_each(|one| waiting[one.shard.index()].push_back((one.version, one.at)));
    let baseline = HELD_BYTES.load(Relaxed);
    let mut finder = F::new(shards);
    let [mut now, mut busy, mut lag] = [Duration::ZERO; 3];
    let (mut taken, mut peak_bytes) = (0, 0);
    while taken < stream.len() {
        now = now.max(stream[taken].at);
        let (arrived, began) = (stream.partition_point(|one| one.at <= now), cpu_time());
        reports[taken..arrived].iter().for_each(|report| finder.take(report));
        peak_bytes = peak_bytes.max(HELD_BYTES.load(Relaxed) - baseline);
        finder.advance();
        let spent = cpu_time() - began;
        for (shard, waiting) in ShardId::all(shards).zip(&mut waiting) {
            while let Some(&(_, at)) = waiting.front().filter(|w| w.0 <= finder.committed(shard).0)
            {
                lag += now + spent - at;
                waiting.pop_front();
            }
        }
        (taken, busy, now) = (arrived, busy + spent, now + spent.max(SEARCH_GAP));
    }
    assert!(waiting.iter().all(VecDeque::is_empty), "once all is persisted, all is committed");
    let seconds = VERSIONS as f64 / 20.0;
    let measures = Measures {
        mean_lag_ms: lag.as_secs_f64() * 1e3 / stream.len() as f64,
        cores: busy.as_secs_f64() / seconds,
        peak_kb: peak_bytes as f64 / 1e3,
        kb_per_s: reports.iter().map(Vec::len).sum::<usize>() as f64 / 1e3 / seconds,
    };
    (F::NAME, measures)
}

fn main() -> std::io::Result<()> {
    println!("| Pattern | Shards | Finder | {} |", Measures::TITLES.join(" | "));
    println!("|{}", " --- |".repeat(7));
    let mut rows = Vec::new();
    for (pattern, shards) in PATTERNS.into_iter().flat_map(|p| SIZES.map(|shards| (p, shards))) {
        let stream = stream(pattern, shards, VERSIONS);
        for measure in [measure::<GraphSearch>, measure::<Minimum>, measure::<CutFinder>] {
            let (finder, measures) = measure(shards, &stream);
            let [lag, cores, kb, rate] = measures.values();
            println!(
                "| {pattern:?} | {shards} | {finder} | {lag:.1} | {cores:.4} | {kb:.0} | {rate:.0} |"
            );
            rows.push(Row { pattern, shards, finder, measures });
        }
    }
    std::env::args().nth(1).map_or(Ok(()), |path| std::fs::write(path, plot::svg(&rows)))
}
