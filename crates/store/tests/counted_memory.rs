//! The memory that a store counts, against what it allocates. It has a program to itself, to count that.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use tidemark_command::{Command, encode_command};
use tidemark_dpr::WallTime;
use tidemark_store::{Changes, Store};

thread_local! {
    static HELD_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD_BYTES.set(HELD_BYTES.get() + layout.size() as isize);
        // SAFETY: as the caller promises.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HELD_BYTES.set(HELD_BYTES.get() - layout.size() as isize);
        // SAFETY: as the caller promises.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// Bytes held for each byte counted, once the command has run for many values of its `#`.
fn held_per_counted(line: &str) -> f64 {
    let before = HELD_BYTES.get();
    let mut store = Store::new(0);
    for number in 0..200_000 {
        let (line, mut encoded) = (line.replace('#', &number.to_string()), Vec::new());
        encode_command(&mut encoded, &line.split(' ').map(str::as_bytes).collect::<Vec<_>>());
        let (command, _) = Command::parse(&encoded).unwrap();
        store.execute(command, WallTime(1), &mut Changes::default(), &mut Vec::new());
    }
    (HELD_BYTES.get() - before) as f64 / store.memory_bytes() as f64
}

#[test]
fn collections_of_one_element_take_about_the_memory_that_is_counted() {
    let strings = held_per_counted(&format!("set # {}", "x".repeat(100)));
    assert!(strings < 1.3, "{strings}");
    let twelve = format!("rpush #{}", " sword".repeat(12));
    let ratios = ["rpush # sword", "zadd # 1 ann", &twelve, "hsetex # ex 99 fields 1 a b"]
        .map(held_per_counted);
    let is_counted = ratios.iter().all(|ratio| (0.9..1.1).contains(ratio));
    assert!(is_counted, "they take {ratios:.2?} times their count");
}
