//! Searches for a seed that shows a planted bug.
//!
//! Some bugs show in one seed of thousands, so a search first tries the seed that it found last time.
//! A change to the servers' timing makes seeds tell other stories, which only makes the tests slow
//! until `UPDATE_SEEDS=1 cargo test -p tidemark-verify planted` has written down new ones.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Mutex;

use super::Campaign;

const MAX_SEEDS: u64 = 10_000;
const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/sim/tests/catching.txt");

/// Tests run side by side.
static FILE_LOCK: Mutex<()> = Mutex::new(());

pub fn assert_caught(test: &str, sound: Campaign, bug: &'static str) {
    let test = test.trim_start_matches("tidemark_verify::sim::tests::");
    let planted = Campaign { bug: Some(bug), ..sound };
    let last = FILE_LOCK.lock().map(|_held| read().get(test).copied()).unwrap();
    let seed = last.filter(|&seed| planted.run_one(seed).0.is_err()).unwrap_or_else(|| {
        *planted.run(0..MAX_SEEDS).failures.first_key_value().expect("it goes unnoticed").0
    });
    sound.run_one(seed).0.expect("the seed fails without the bug too");
    if std::env::var_os("UPDATE_SEEDS").is_some() {
        let _held = FILE_LOCK.lock().unwrap();
        let mut seeds = read();
        seeds.insert(test.to_owned(), seed);
        let lines = seeds.iter().map(|(test, seed)| format!("{test} {seed}\n"));
        fs::write(FILE, lines.collect::<String>()).unwrap();
    }
}

fn read() -> BTreeMap<String, u64> {
    let text = fs::read_to_string(FILE).unwrap();
    let pairs = text.lines().map(|line| line.split_once(' ').expect("a test and a seed"));
    pairs.map(|(test, seed)| (test.to_owned(), seed.parse().unwrap())).collect()
}
