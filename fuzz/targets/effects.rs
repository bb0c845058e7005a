//! Any bytes as the contents of a log block or a snapshot chunk, as if past the checksums: an error
//! or a store that works, never a panic.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_dpr::Receipts;
use tidemark_store::{Changes, Store};

fuzz_target!(|bytes: &[u8]| {
    let _may_be_corrupt = Receipts::default().apply(bytes);
    let mut store = Store::new(1);
    if store.apply(bytes).is_ok() {
        let (mut cursor, mut snapshot) = (store.begin_snapshot(&Changes::default()), Vec::new());
        while !store.snapshot_step(&mut cursor, &mut snapshot, 64) {}
        Store::new(2).apply(&snapshot).unwrap();
    }
});
