//! What the client itself costs: a closed loop against workers that do nothing but answer.
//!
//!     cargo run --release -p tidemark-client --example round_trip
//!
//! Times are the client thread's processor time, in the quickest of many stretches: the one that
//! the rest of the machine disturbed least.

#[path = "../../client-core/tests/common/mod.rs"]
mod common;

use std::net::SocketAddr;
use std::time::Duration;

use tidemark_client::{Call, Core, Mode, Options, Reactor};
use tidemark_dpr::{ClientId, Edge, Now, Session, ShardId, Version};
use tidemark_proto::{
    Change, ClientToWorker, Event, Feed, Frame, Frames, Link, Links, Message, Outcome, Revision,
    Step, Trust, View, WorkerToClient,
};
use tidemark_runtime::{Hub, Security};

const WORKERS: usize = 16;
const SHARDS: usize = 128;
const STRETCHES: usize = 200;
const OPERATIONS_PER_STRETCH: u64 = 20_000;
const COMMAND: &[u8] = &[0; 32];

fn processor_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the call to write.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Nanoseconds an operation. `turn` returns how many it completed, and the time that it took.
fn quickest(mut turn: impl FnMut() -> (u64, Duration)) -> f64 {
    let stretch = |_| {
        let (mut operations, mut spent) = (0, Duration::ZERO);
        while operations < OPERATIONS_PER_STRETCH {
            let (count, time) = turn();
            (operations, spent) = (operations + count, spent + time);
        }
        spent.as_nanos() as f64 / operations as f64
    };
    (0..STRETCHES).map(stretch).fold(f64::INFINITY, f64::min)
}

/// Every operation runs in a version that is already committed, so no session is ever held back.
fn view_of(workers: &[SocketAddr]) -> View {
    let mut view = common::view_of(workers, SHARDS);
    view.frontier.cut = [Version(1); SHARDS].into_iter().collect();
    view
}

fn answer(frames: &[u8], view: &View, out: &mut Vec<u8>) {
    for frame in Frames(frames).flatten() {
        match frame {
            Frame::Request(request) => request.reply(out, |body| {
                body.extend_from_slice(&[0; 8]);
                Outcome::Ran(Version(1))
            }),
            Frame::Message(message)
                if matches!(message.decode().unwrap(), ClientToWorker::Subscribe) =>
            {
                WorkerToClient::Feed(Feed::Whole(view.clone().into())).encode(out);
            }
            _ => {}
        }
    }
}

/// Submits every completed session again, to a shard drawn from its tag. Returns how many.
fn resubmit(core: &mut Core<u64>, now: Now, timeout: Option<Duration>) -> u64 {
    let (deadline, mut count) = (timeout.map(|timeout| now.time + timeout), 0);
    while let Some(done) = core.poll_completion() {
        assert!(done.result.is_ok());
        let tag = done.tag.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
        let shard = ShardId((tag >> 48) as u16 % SHARDS as u16);
        let call = Call { shard, commands: COMMAND, operations: 1, mode: Mode::Native, deadline };
        core.submit(now, done.session, call, tag);
        count += 1;
    }
    count
}

/// Leaves `count` sessions among the completions.
fn start_sessions(core: &mut Core<u64>, now: Now, count: u64) {
    for tag in 0..count {
        let session = core.new_session();
        core.wait_committed(now, session, None, tag);
    }
}

fn answers_in_memory(core: &mut Core<u64>, view: &View) -> Vec<Event> {
    let mut events = Vec::new();
    while let Some((link, requests)) = core.links().poll_output() {
        let mut replies = Vec::new();
        answer(requests, view, &mut replies);
        requests.clear();
        events.push(Event::Received(link, replies.into()));
    }
    events
}

/// A core that has a view, and the link of its feed.
fn fed_core() -> (Core<u64>, View, Link) {
    let workers: Vec<_> = (0..WORKERS as u8).map(|at| ([10, 0, 0, at], 1).into()).collect();
    let (view, mut core) = (view_of(&workers), Core::new(ClientId(1), workers));
    core.tick(Now::default());
    let Some(Event::Received(feed, bytes)) = answers_in_memory(&mut core, &view).pop() else {
        unreachable!("it subscribes at its first tick")
    };
    core.handle_event(Now::default(), Event::Received(feed, bytes));
    (core, view, feed)
}

fn core_alone(in_flight: u64, timeout: Option<Duration>) -> f64 {
    let ((mut core, view, _), mut now) = (fed_core(), Now::default());
    start_sessions(&mut core, now, in_flight);
    quickest(|| {
        now.time = now.time + Duration::from_micros(200);
        let events = answers_in_memory(&mut core, &view);
        let start = processor_time();
        events.into_iter().for_each(|event| core.handle_event(now, event));
        (resubmit(&mut core, now, timeout), processor_time() - start)
    })
}

/// The cost of a cut that concerns none of a million waiting sessions.
fn cut_with_a_million_waiting() -> Duration {
    let ((mut core, view, feed), now) = (fed_core(), Now::default());
    for tag in 0..1_000_000 {
        let mut session: Session = core.new_session();
        let (shard, version) = (ShardId((tag % SHARDS as u64) as u16), Version(2 + tag % 5));
        session.record(Edge { shard, version }, 1, now.time);
        core.wait_committed(now, session, None, tag);
    }
    let start = processor_time();
    for revision in (2..1002).map(Revision) {
        let changes = vec![Change::Cut(view.frontier.cut.clone())];
        let step = Feed::Step(Step { revision, changes, fenced: view.frontier.fenced });
        core.handle_event(now, Event::Received(feed, WorkerToClient::Feed(step).to_frame()));
    }
    (processor_time() - start) / 1000
}

fn start_workers() -> std::io::Result<Vec<SocketAddr>> {
    let (mut hubs, mut addresses) = (Vec::new(), Vec::new());
    for _ in 0..WORKERS {
        let mut hub = Hub::new(None, &Security::default(), Trust::Peer)?;
        addresses.push(hub.listen(([127, 0, 0, 1], 0).into())?);
        hubs.push(hub);
    }
    for mut hub in hubs {
        let (view, mut links, mut events) = (view_of(&addresses), Links::default(), Vec::new());
        std::thread::spawn(move || {
            while hub.poll(&mut links, None, &mut events).is_ok() {
                for event in events.drain(..) {
                    if let Event::Received(link, frames) = event {
                        answer(&frames, &view, links.out(link));
                    }
                }
                hub.flush(&mut links);
            }
        });
    }
    Ok(addresses)
}

fn over_loopback(options: &Options, in_flight: u64) -> Result<f64, Box<dyn std::error::Error>> {
    let mut reactor = Reactor::new(options)?;
    reactor.wait_for_view(Duration::from_secs(5))?;
    let now = reactor.now();
    start_sessions(reactor.core(), now, in_flight);
    Ok(quickest(|| {
        let (start, now) = (processor_time(), reactor.now());
        let count = resubmit(reactor.core(), now, None);
        reactor.turn(None).expect("polling works");
        (count, processor_time() - start)
    }))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = Options { seeds: start_workers()?, ..Options::default() };
    println!("ns an operation, one thread, {WORKERS} workers, {SHARDS} shards");
    println!("in flight  core alone  with deadlines  over loopback");
    for in_flight in [256, 1024, 4096] {
        let plain = core_alone(in_flight, None);
        let timed = core_alone(in_flight, Some(Duration::from_secs(5)));
        let sockets = over_loopback(&options, in_flight)?;
        println!("{in_flight:9}  {plain:10.0}  {timed:14.0}  {sockets:13.0}");
    }
    println!("a cut, with a million sessions waiting: {:?}", cut_with_a_million_waiting());
    Ok(())
}
