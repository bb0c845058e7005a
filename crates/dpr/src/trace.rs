//! A trial's histograms and switches.
#![allow(clippy::all)]
use std::cell::RefCell;
use std::io::Write;
use std::sync::LazyLock;
use std::time::Instant;
static START: LazyLock<Instant> = LazyLock::new(Instant::now);
static X: LazyLock<u32> =
    LazyLock::new(|| std::env::var("TRIAL").map_or(0, |it| it.parse().unwrap()));
static TO: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("TRIAL_TRACE").ok());
#[inline]
pub fn x(bit: u32) -> bool {
    *X & bit != 0
}
#[inline]
pub fn us() -> u64 {
    if TO.is_some() { START.elapsed().as_micros() as u64 } else { 0 }
}
thread_local! { static H: RefCell<(u64, Vec<[u32; 1024]>)> = RefCell::new((0, vec![[0; 1024]; 16])); }
#[inline]
pub fn since(kind: usize, from: u64) -> u64 {
    if TO.is_some() { note(kind, from) } else { 0 }
}
fn note(kind: usize, from: u64) -> u64 {
    let now = us();
    H.with_borrow_mut(|(at, all)| {
        all[kind][(((now - from) / 4) as usize).min(1023)] += 1;
        if now > *at + 1_000_000 {
            *at = now;
            let t = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
            let bytes: Vec<u8> =
                [t].iter().chain(all.as_flattened()).flat_map(|it| it.to_le_bytes()).collect();
            all.fill([0; 1024]);
            std::fs::File::options()
                .append(true)
                .create(true)
                .open(TO.as_ref().unwrap())
                .unwrap()
                .write_all(&bytes)
                .unwrap();
        }
    });
    now
}
