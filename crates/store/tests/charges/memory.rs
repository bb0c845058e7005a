//! The memory that a store counts, against what it allocates.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use tidemark_store::{Changes, Execution, Limits, MAX_WORK};

use crate::rows::rows;
use crate::scene::{PLAIN, STRETCHES, Scene, Stretch};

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

/// The bytes held and the bytes counted, once the row has run on ever new keys.
fn fill(stretch: Stretch, row: &str, keys: usize) -> (usize, usize) {
    let before = HELD_BYTES.get();
    let mut scene = Scene::empty();
    for number in 0..keys {
        scene.run(&stretch.encode(row, &number.to_string()), Limits::NONE);
        scene.changes = Changes::default();
        if scene.store.is_empty() {
            break;
        }
    }
    ((HELD_BYTES.get() - before) as usize, scene.store.memory_bytes())
}

fn held_per_counted(row: &str) -> f64 {
    let (held, counted) = fill(PLAIN, row, 200_000);
    held as f64 / counted as f64
}

#[test]
fn whatever_a_command_creates_takes_about_the_memory_that_is_counted() {
    /// Pages are taken ahead of need.
    const SPARE_BYTES: usize = 2 << 20;
    let larger = Stretch { value_bytes: 1100, repeats: 2, ..PLAIN };
    for (stretch, keys) in
        [(PLAIN, 20_000), (Stretch { repeats: 200, ..PLAIN }, 500), (larger, 4000)]
    {
        for row in rows() {
            let (held, counted) = fill(stretch, row, keys);
            assert!(
                held <= counted * 5 / 4 + SPARE_BYTES,
                "{row}: {held} for {counted}, with {stretch:?}"
            );
        }
    }
}

#[test]
fn no_command_takes_a_store_past_its_limit_or_grows_it_by_more_than_its_work() {
    /// A removal may split a block.
    const SPLIT_BYTES: usize = 1 << 10;
    const KEPT_BYTES: usize = 64 << 10;
    for stretch in STRETCHES {
        let mut scene = Scene::new(stretch);
        for row in rows().chain(["append S x"]) {
            for room_bytes in [0, 1 << 30] {
                let before = scene.store.memory_bytes();
                let limits = Limits {
                    memory_bytes: before + room_bytes,
                    work: MAX_WORK / 10,
                    ..Limits::NONE
                };
                let Execution { work, refusal, .. } =
                    scene.run(&stretch.encode(row, Scene::TAG), limits);
                // A table keeps the room that it took for a command that was undone.
                let most = if refusal.is_some() { KEPT_BYTES } else { room_bytes + SPLIT_BYTES };
                let grown = scene.store.memory_bytes().saturating_sub(before);
                assert!(grown <= work.min(most), "{row}: {grown}, with {stretch:?}");
                scene.undo();
            }
        }
    }
}

#[test]
fn collections_of_one_element_take_about_the_memory_that_is_counted() {
    let strings = held_per_counted(&format!("set K {}", "x".repeat(100)));
    assert!(strings < 1.3, "{strings}");
    let twelve = format!("rpush K{}", " sword".repeat(12));
    let ratios = [
        "rpush K sword",
        "zadd K 1 ann",
        &twelve,
        "hsetex K ex 99 fields 1 a b",
        "xadd K * gold 5",
    ]
    .map(held_per_counted);
    let is_counted = ratios.iter().all(|ratio| (0.9..1.1).contains(ratio));
    assert!(is_counted, "they take {ratios:.2?} times their count");
}
