//! What a worker allocates for a client's frame. It has a program to itself, to count that.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use tidemark_dpr::{Cut, Incarnation, NodeId, Now, WorldLine};
use tidemark_proto::{
    Change, CoordinatorToNode, Event, Feed, Links, Member, Revision, Step, Trust, WorkerId,
};
use tidemark_worker::{Tuning, Worker, WorkerConfig};

thread_local! {
    static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        // SAFETY: as the caller promises.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as the caller promises.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[test]
fn a_message_that_only_peers_send_is_refused_before_it_is_decoded() {
    let address = ([127, 0, 0, 1], 1).into();
    let config = WorkerConfig {
        cluster_name: String::new(),
        worker: WorkerId { node: NodeId(0), index: 0 },
        member: Member { address, incarnation: Incarnation(1) },
        node_workers: 1,
        zone: None,
        supervisor: Incarnation(0),
        dead: Vec::new(),
        coordinators: vec![address],
        relays: Vec::new(),
        on_disk: Vec::new(),
        disk: Default::default(),
        mark: None,
        tuning: Tuning::default(),
    };
    let mut worker = Worker::new(config, Now::default());
    let client = worker.links().accept();
    worker.handle_event(Now::default(), Event::Accepted(client, Trust::Client));

    let changes = vec![Change::Cut(Cut::zero(Cut::MAX_SHARDS)); 100];
    let step = Step { revision: Revision(1), changes, fenced: WorldLine(1) };
    let mut links = Links::default();
    let link = links.accept();
    links.send(link, &CoordinatorToNode::Feed(Feed::Step(step)));
    let frame = std::mem::take(links.out(link));
    assert!(frame.len() < 1000);

    ALLOCATED_BYTES.set(0);
    worker.handle_event(Now::default(), Event::Received(client, frame.into()));
    assert!(ALLOCATED_BYTES.get() < 100_000, "{} bytes", ALLOCATED_BYTES.get());
    assert!(!worker.links().is_open(client));
}
