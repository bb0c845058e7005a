//! Clients that offer more than the cluster can run are slowed, and lose nothing.

use std::collections::{BTreeMap, VecDeque};

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, MAX_READ_BYTES_PER_POLL, Port};
use tidemark_proto::Outcome;

use crate::rig::Rig;

const STEP_MS: u64 = 10;
/// The worker runs 50,000 commands a second, and a request costs it as much as one more command.
const WORK_PER_STEP: isize = 500;

struct Flood {
    rig: Rig,
    /// In the order in which the driver reads them.
    senders: VecDeque<(ConnectionId, Vec<u8>)>,
    value_bytes: usize,
    work_per_step: isize,
    work_left: isize,
    /// The commands that have been read, and each connection's results.
    read: usize,
    results: BTreeMap<ConnectionId, usize>,
    errors: usize,
    now_ms: u64,
    heard_at_ms: BTreeMap<ConnectionId, u64>,
}

impl Flood {
    fn new() -> Flood {
        let (senders, results, heard_at_ms) = Default::default();
        Flood {
            rig: Rig::new(),
            senders,
            value_bytes: 160,
            work_per_step: WORK_PER_STEP,
            work_left: 0,
            read: 0,
            results,
            errors: 0,
            now_ms: 0,
            heard_at_ms,
        }
    }

    fn add(&mut self, connections: usize, port: Port, key: &str) -> Vec<ConnectionId> {
        let ids: Vec<_> = (0..connections).map(|_| self.rig.connect_stock(port)).collect();
        let (bytes, value) = (self.value_bytes, "x".repeat(self.value_bytes));
        let set = format!("*3\r\n$3\r\nSET\r\n$3\r\n{key}\r\n${bytes}\r\n{value}\r\n");
        self.senders.extend(ids.iter().map(|&id| (id, set.clone().into_bytes())));
        ids
    }

    fn step(&mut self) {
        let Flood { rig, senders, .. } = self;
        let mut read_bytes = 0;
        for _ in 0..senders.len() {
            let (id, command) = &senders[0];
            if read_bytes < MAX_READ_BYTES_PER_POLL {
                if rig.gateway.wants_input(*id) {
                    let count = (rig.gateway.read_bytes(*id) / command.len()).max(1);
                    rig.gateway.handle_input(*id, &command.repeat(count));
                    (self.read, read_bytes) =
                        (self.read + count, read_bytes + count * command.len());
                }
                senders.rotate_left(1);
            }
        }
        self.work_left = self.work_left.min(0) + self.work_per_step;
        while self.work_left > 0 && rig.has_requests() {
            let before = rig.ran;
            rig.deliver(Outcome::Ran(rig.open_version()), &Reply::Int(1));
            self.work_left -= 1 + (rig.ran - before) as isize;
        }
        rig.commit();
        rig.confirm();
        rig.pass_ms(STEP_MS);
        self.now_ms += STEP_MS;
        for &(id, _) in &self.senders {
            let heard = rig.read(id);
            self.heard_at_ms.extend((!heard.is_empty()).then_some((id, self.now_ms)));
            let results = heard.iter().filter(|it| *it == ":1").count();
            *self.results.entry(id).or_default() += results;
            self.errors += heard.len() - results;
        }
    }

    /// Returns the results a second of each of `ids`.
    fn run(&mut self, seconds: u64, ids: &[ConnectionId]) -> Vec<usize> {
        self.results.clear();
        (0..seconds * 1000 / STEP_MS).for_each(|_| self.step());
        ids.iter().map(|id| self.results[id] / seconds as usize).collect()
    }
}

/// Returns a flood that has lasted for longer than a timeout, and its connections.
fn flood(connections: usize, port: Port) -> (Flood, Vec<ConnectionId>) {
    let mut flood = Flood::new();
    let ids = flood.add(connections, port, "{b}");
    flood.run(5, &ids);
    (flood, ids)
}

#[test]
fn a_flood_keeps_the_rate_shares_it_fairly_and_fails_nothing() {
    for port in Port::PLAIN {
        let (mut few, ids) = flood(4, port);
        let peak: usize = few.run(2, &ids).iter().sum();
        let (mut many, ids) = flood(1000, port);
        let mut rates = many.run(10, &ids);
        rates.sort_unstable();
        let total: usize = rates.iter().sum();
        assert_eq!(many.errors, 0, "{port:?}");
        assert!(total >= peak * 8 / 10, "{port:?}: {total} a second, and {peak} with few");
        assert!(rates[0] * 2 >= rates[999], "{port:?}: from {} to {}", rates[0], rates[999]);
        let unrun = many.read - many.rig.ran;
        assert!(unrun < 3 * total, "{port:?}: {unrun} commands were read ahead");
    }
}

#[test]
fn a_flood_fails_nothing_when_the_cluster_slows_to_a_third() {
    let (mut flood, ids) = flood(1000, Port::Durable);
    flood.work_per_step /= 3;
    let rates = flood.run(15, &ids);
    assert_eq!(flood.errors, 0);
    assert!(rates.iter().all(|&rate| rate > 0));
}

/// Results and errors a second, from six seconds after a stall of a worker that runs 15,000.
fn rates_after_an_outage() -> (usize, usize) {
    let mut flood = Flood::new();
    let ids = flood.add(1000, Port::Durable, "{b}");
    for (work_per_step, seconds) in [(150, 5), (0, 4), (150, 6)] {
        flood.work_per_step = work_per_step;
        flood.run(seconds, &ids);
    }
    let errors = flood.errors;
    let rate = flood.run(3, &ids).iter().sum();
    (rate, (flood.errors - errors).div_ceil(3))
}

#[test]
fn a_flood_on_a_slow_cluster_recovers_from_an_outage() {
    let (rate, errors) = rates_after_an_outage();
    assert!(rate >= 12_000, "{rate} a second, of 15,000");
    assert!(errors < rate / 10, "{errors} errors a second");
}

#[test]
#[should_panic(expected = "open bug D540:")]
fn a_flood_on_a_slow_cluster_fails_nothing_once_it_has_recovered() {
    let (_, errors) = rates_after_an_outage();
    assert!(errors == 0, "open bug D540: {errors} errors a second");
}

#[test]
#[should_panic(expected = "open bug D540:")]
fn a_flood_on_a_very_slow_cluster_is_only_slowed() {
    let mut flood = Flood { work_per_step: 30, ..Flood::new() };
    let ids = flood.add(100, Port::Fast, "{b}");
    flood.run(5, &ids);
    let (ran, errors) = (flood.rig.ran, flood.errors);
    assert!(errors < ran, "open bug D540: {errors} commands failed, and {ran} ran");
}

#[test]
fn no_pipeline_that_has_written_is_left_in_silence_while_it_queues_in_an_outage() {
    let mut flood = Flood::new();
    let ids = flood.add(5000, Port::Durable, "{b}");
    flood.run(4, &ids);
    assert!(ids.iter().all(|id| flood.results[id] > 0));
    flood.work_per_step = 0;
    for _ in 0..5000 / STEP_MS {
        flood.step();
        let silence_ms = flood.heard_at_ms.values().map(|at| flood.now_ms - at).max().unwrap();
        assert!(silence_ms <= 4600, "redis-py sends its pipeline again after 5 s");
    }
}

#[test]
fn a_flood_of_large_values_is_not_read_into_memory_while_the_cluster_stalls_now_and_then() {
    let mut flood = Flood { value_bytes: 20_000, ..Flood::new() };
    let ids = flood.add(3000, Port::Fast, "{b}");
    for _ in 0..4 {
        for (work_per_step, seconds) in [(80, 2), (0, 1)] {
            flood.work_per_step = work_per_step;
            flood.run(seconds, &ids);
        }
    }
    let unrun = flood.read - flood.rig.ran;
    assert_eq!(flood.errors, 0);
    assert!(unrun < 4 * ids.len(), "{unrun} commands were read ahead");
}

#[test]
fn a_flood_is_not_read_into_memory_after_a_pause_and_goes_on() {
    let (mut flood, ids) = flood(1000, Port::Fast);
    let rate: usize = flood.run(2, &ids).iter().sum();
    flood.rig.set_lease_ms(600);
    flood.rig.pass_ms(1000);
    flood.run(1, &ids);
    let waiting = flood.read - flood.rig.ran - flood.errors;
    assert!(waiting < 4 * rate, "{waiting} commands were read ahead");
    // What was read just after the pause is refused, since its clients may have left.
    flood.run(3, &ids);
    let errors = flood.errors;
    assert!(flood.run(3, &ids).iter().sum::<usize>() >= rate * 8 / 10);
    assert_eq!(flood.errors, errors);
}

#[test]
fn after_a_pause_no_write_runs_until_the_driver_has_been_to_every_socket() {
    let mut rig = Rig::new();
    rig.set_lease_ms(600);
    let id = rig.connect_stock(Port::Fast);
    rig.settle();
    rig.gateway.set_mid_pass(true);
    rig.gateway.handle_input(id, b"INCR {b}\n");
    for ms in [1000, 0, 0, 100, 100, 100] {
        rig.pass_ms_without_timeouts(ms);
        rig.turn();
    }
    assert!(!rig.has_requests(), "its hang-up may be unread");
    rig.gateway.set_mid_pass(false);
    rig.confirm();
    rig.pass_ms(200);
    assert_eq!(rig.requests(), [["incr"]]);
}

/// How much of 10 MB is unwritten after four seconds.
fn unwritten_beside(flooders: usize, greeting: &str) -> usize {
    let (mut flood, _) = flood(flooders, Port::Fast);
    let id = flood.rig.connect_stock(Port::Fast);
    flood.rig.say(id, greeting);
    let (set, mut unwritten) = (format!("SET {{b}} {}\n", "x".repeat(10_000)), 1000);
    for _ in 0..4000 / STEP_MS {
        while unwritten > 0 && flood.rig.gateway.wants_input(id) {
            flood.rig.gateway.handle_input(id, set.as_bytes());
            unwritten -= 1;
        }
        flood.step();
    }
    unwritten
}

#[test]
fn a_library_with_a_timeout_can_write_its_whole_pipeline_during_a_flood() {
    assert_eq!(unwritten_beside(1000, "CLIENT SETINFO LIB-NAME redis-py"), 0);
}

#[test]
fn so_can_any_library_while_the_writers_that_queue_are_few() {
    assert_eq!(unwritten_beside(100, "PING"), 0);
}

#[test]
fn a_light_client_does_not_queue_behind_a_flood() {
    let (mut flood, _) = flood(1000, Port::Fast);
    let (id, ran) = (flood.rig.connect_stock(Port::Fast), flood.rig.ran);
    flood.rig.send(id, "GET {b}");
    while flood.rig.hear(id).is_empty() {
        flood.step();
    }
    assert!(flood.rig.ran - ran < 30_000, "it waited for {} commands", flood.rig.ran - ran);
}

#[test]
fn a_flood_for_a_shard_that_is_down_leaves_the_others_their_rate() {
    let mut flood = Flood::new();
    let sound = flood.add(20, Port::Fast, "{b}");
    let before: usize = flood.run(2, &sound).iter().sum();
    flood.rig.set_second_shard_serving(false);
    flood.add(200, Port::Fast, "{a}");
    let after: usize = flood.run(8, &sound).iter().sum();
    assert!(after >= before * 8 / 10, "{after} a second, and {before} before");
}

#[test]
#[should_panic(expected = "open bug D300:")]
fn a_flood_on_the_durable_port_from_libraries_with_a_timeout_is_only_slowed() {
    let mut flood = Flood::new();
    let ids = flood.add(1000, Port::Durable, "{b}");
    for &id in &ids {
        flood.rig.say(id, "CLIENT SETINFO LIB-NAME redis-py");
    }
    flood.run(5, &ids);
    let (ran, errors) = (flood.rig.ran, flood.errors);
    assert!(errors < ran, "open bug D300: {errors} commands were refused, and {ran} ran");
}
