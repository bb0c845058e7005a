//! A client that writes a whole pipeline before it reads can always finish writing it.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};

use crate::rig::{OP_TIMEOUT_MS, Rig};

/// What redis-py allows a write.
const WRITE_TIMEOUT_MS: u64 = 5000;
/// A writer that is blocked is woken only once about this much has been read.
const SOCKET_BYTES: usize = 2 << 20;

fn encode(words: &[&str]) -> Vec<u8> {
    let bulks: String = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())).collect();
    format!("*{}\r\n{bulks}", words.len()).into_bytes()
}

/// Writes as a stock client does, and reads nothing. The worker gives `reply`, or is silent.
fn write(rig: &mut Rig, id: ConnectionId, pipeline: &[u8], reply: Option<&Reply>) {
    for part in pipeline.chunks(SOCKET_BYTES) {
        let mut waited_ms = 0;
        for bytes in part.chunks(32 << 10) {
            while !rig.gateway.wants_input(id) {
                assert!(!rig.gateway.is_finished(id), "it was dropped");
                assert!(waited_ms < WRITE_TIMEOUT_MS, "the write timed out");
                rig.pass_ms(50);
                waited_ms += 50;
            }
            rig.gateway.handle_input(id, bytes);
            rig.settle();
            if reply.is_some() {
                rig.serve_all(|_| reply);
            }
        }
    }
}

/// Reads `count` lines, within two timeouts.
fn read(rig: &mut Rig, id: ConnectionId, count: usize, reply: Option<&Reply>) -> Vec<String> {
    let (mut heard, mut waited_ms) = (Vec::new(), 0);
    while heard.len() < count {
        assert!(waited_ms < 2 * OP_TIMEOUT_MS, "only {} of {count} came", heard.len());
        if reply.is_some() {
            rig.serve_all(|_| reply);
        }
        let lines = rig.read(id);
        if lines.is_empty() {
            rig.pass_ms(50);
            waited_ms += 50;
        }
        heard.extend(lines);
    }
    assert_eq!(heard.len(), count);
    heard
}

fn count(heard: &[String], start: &str) -> usize {
    heard.iter().filter(|line| line.starts_with(start)).count()
}

#[test]
fn a_long_pipeline_with_long_replies_is_served_though_it_is_written_first() {
    let (value, reply) = ("x".repeat(100_000), Reply::Bulk(vec![b'x'; 100_000]));
    for port in [Port::Session, Port::Fast] {
        let mut rig = Rig::new();
        let id = rig.connect_to(port);
        write(&mut rig, id, &encode(&["GETSET", "{a}", &value]).repeat(600), Some(&reply));
        assert_eq!(count(&read(&mut rig, id, 600, Some(&reply)), "$100000"), 600);
    }
}

#[test]
fn what_there_is_no_room_to_read_ahead_is_refused_and_does_not_run() {
    let (value, reply) = ("x".repeat(100_000), Reply::Bulk(vec![b'x'; 100_000]));
    for port in [Port::Session, Port::Fast] {
        let mut rig = Rig::new();
        rig.shows_refused = true;
        let id = rig.connect_to(port);
        write(&mut rig, id, &encode(&["GETSET", "{a}", &value]).repeat(1200), Some(&reply));
        let heard = read(&mut rig, id, 1200, Some(&reply));
        let error = if port == Port::Session { "-TRYAGAIN" } else { "-REFUSED" };
        let [ran, refused, halted] = ["$", error, "-HALTED"].map(|it| count(&heard, it));
        assert_eq!((ran, ran + refused + halted), (rig.ran, 1200));
        if port == Port::Session {
            assert_eq!((refused, count(&heard[..ran], "$")), (1, ran), "what ran is a prefix");
        } else {
            assert!(refused > 0 && halted == 0);
        }
    }
}

#[test]
fn a_transaction_that_is_refused_in_part_runs_none_of_its_commands() {
    let mut rig = Rig::new();
    rig.shows_refused = true;
    let id = rig.connect_to(Port::Fast);
    let (token, value) = (rig.new_token(id), "x".repeat(30_000));
    let (set, reply) = (encode(&["SET", "{a}", &value]), Reply::Bulk(vec![b'x'; 200_000]));
    let transaction = [encode(&["MULTI"]), set.repeat(3), encode(&["EXEC"])].concat();
    let head = ["SESSION", "DO", &token, "TRANSACTION"];
    let with_token = encode(&[&head[..], &["3", "SET", "{a}", &value].repeat(3)].concat());
    let pair = [transaction, with_token].concat();
    write(&mut rig, id, &pair.repeat(500), Some(&reply));
    let mut heard = Vec::new();
    for _ in 0..1000 {
        rig.serve_all(|name| Some(&reply).inspect(|_| assert_eq!(name, "exec")));
        rig.pass_ms(2);
        heard.extend(rig.read(id));
    }
    heard.retain(|line| !line.starts_with('$') || line == "$200000");
    heard.retain(|line| line != "*2");
    assert_eq!((heard.len(), count(&heard, "$")), (3000, rig.ran));
    assert!(count(&heard, "-REFUSED") > 0 && count(&heard, "-INDOUBT") > 0);
    for replies in heard.chunks(6) {
        assert_eq!(replies[0], "+OK");
        assert!(count(replies, "+QUEUED") == 3 || replies[4].starts_with('-'), "{replies:?}");
        assert!(replies[5] != "-REFUSED", "a token's write may be a repeat");
    }
}

#[test]
fn a_select_that_was_shed_still_stops_the_commands_behind_it() {
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_to(port);
        let echo = encode(&["ECHO", &"x".repeat(100_000)]);
        let pipeline = [echo.repeat(200), encode(&["SELECT", "1"]), echo.repeat(1000)].concat();
        write(&mut rig, id, &pipeline, None);
        assert_eq!(read(&mut rig, id, 1201, None)[200], "-TRYAGAIN");
        assert_eq!(rig.say_codes(id, "FLUSHDB"), "-ERR");
    }
}

#[test]
fn in_an_outage_every_pipeline_can_be_written_and_is_soon_answered() {
    let mut rig = Rig::new();
    rig.shows_refused = true;
    rig.stop_serving();
    let pipeline = encode(&["SET", "{a}", &"x".repeat(1000)]).repeat(12_000);
    // Non-readers make the thread short of memory, and between them they fill its room for input.
    let echoes = encode(&["ECHO", &"x".repeat(60_000)]).repeat(1300);
    for crowd in [4, 2] {
        for _ in 0..crowd {
            let id = rig.connect_to(Port::Fast);
            write(&mut rig, id, &echoes[..if crowd == 4 { 17 << 20 } else { echoes.len() }], None);
        }
        let id = rig.connect_to(Port::Fast);
        write(&mut rig, id, &pipeline, None);
        assert_eq!(count(&read(&mut rig, id, 12_000, None), "-REFUSED"), 12_000);
    }
}

#[test]
fn in_an_outage_no_command_of_a_long_pipeline_is_refused_before_its_timeout() {
    let waited_ms = shortest_wait_in_an_outage("PING");
    assert!(waited_ms >= OP_TIMEOUT_MS, "refused after {waited_ms} ms");
}

#[test]
#[should_panic(expected = "open bug E40:")]
fn nor_is_one_of_a_library_that_times_its_whole_write() {
    let waited_ms = shortest_wait_in_an_outage("CLIENT SETINFO LIB-NAME redis-py");
    assert!(waited_ms >= OP_TIMEOUT_MS, "open bug E40: refused after {waited_ms} ms");
}

/// Sends 180 MB while no shard serves, and returns the least time that a command took to be refused.
fn shortest_wait_in_an_outage(greeting: &str) -> u64 {
    const COMMANDS: usize = 6000;
    let mut rig = Rig::new();
    rig.shows_refused = true;
    rig.stop_serving();
    let (id, set) = (rig.connect_to(Port::Fast), encode(&["SET", "{a}", &"x".repeat(30_000)]));
    rig.say(id, greeting);
    let (mut sent_at, mut refused, mut now_ms, mut shortest_ms) = (Vec::new(), 0, 0, u64::MAX);
    // It reads its replies as it writes, so nothing but the outage holds it up.
    while refused < COMMANDS {
        assert!(now_ms < 4 * OP_TIMEOUT_MS, "only {refused} were answered");
        while sent_at.len() < COMMANDS && rig.gateway.wants_input(id) {
            rig.gateway.handle_input(id, &set);
            rig.settle();
            sent_at.push(now_ms);
        }
        for line in rig.read(id) {
            assert_eq!(line, "-REFUSED");
            shortest_ms = shortest_ms.min(now_ms - sent_at[refused]);
            refused += 1;
        }
        rig.pass_ms(50);
        now_ms += 50;
    }
    shortest_ms
}

#[test]
fn a_large_command_that_waits_for_room_is_read_meanwhile_and_refused_in_time() {
    let mut rig = Rig::new();
    rig.shows_refused = true;
    let set = encode(&["SET", "{a}", &"x".repeat(45_000_000)]);
    for _ in 0..3 {
        let id = rig.connect();
        rig.gateway.handle_input(id, &set);
        rig.settle();
    }
    let late = rig.connect_to(Port::Fast);
    write(&mut rig, late, &set[..SOCKET_BYTES], None);
    rig.pass_ms(OP_TIMEOUT_MS / 2);
    assert!(rig.read(late).is_empty());
    // The three before it are still in flight, as they would be if others had taken their place.
    rig.pass_ms_without_timeouts(OP_TIMEOUT_MS / 2);
    assert_eq!(rig.gateway.unsent(late)[..8], *b"-INDOUBT");
    write(&mut rig, late, &[&set[SOCKET_BYTES..], b"PING\r\n"].concat(), None);
    assert_eq!(rig.read(late), ["-REFUSED", "+PONG"]);
}

/// Has other connections take the thread past its room for input, with 30 MiB each.
fn crowd(rig: &mut Rig) {
    let unfinished = [&b"*2\r\n$4\r\nECHO\r\n$60000000\r\n"[..], &vec![0; 30 << 20]].concat();
    for _ in 0..8 {
        let id = rig.connect();
        rig.gateway.handle_input(id, &unfinished);
        rig.settle();
    }
}

#[test]
fn a_short_command_that_has_arrived_in_part_is_not_taken_for_another_kind() {
    let large = encode(&["SET", "{a}", &"x".repeat(40 << 20)]);
    let (multi, exec) = (encode(&["MULTI"]), encode(&["EXEC"]));
    // The rest of its first command comes after all before that has been shed.
    let play = |before: &[&[u8]], after: &dyn Fn(&str) -> Vec<u8>| {
        let mut rig = Rig::new();
        rig.shows_refused = true;
        let id = rig.connect_to(Port::Fast);
        let token = rig.new_token(id);
        let after = after(&token);
        rig.send(id, &format!("SESSION DO {token} GET {{a}}"));
        rig.gateway.handle_input(id, &[&before.concat(), &after[..10]].concat());
        rig.settle();
        crowd(&mut rig);
        rig.gateway.handle_input(id, &after[10..]);
        rig.serve_all(|name| Some(&Reply::Int(1)).inspect(|_| assert_ne!(name, "debit")));
        rig.pass_ms(5);
        let mut heard = rig.read(id);
        heard.retain(|line| !line.starts_with(['*', '$']));
        heard[1..].join(" ")
    };
    let transaction = |_: &str| [&multi[..], &encode(&["DEBIT", "{a}", "1"]), &exec].concat();
    assert_eq!(play(&[&large], &transaction), "-REFUSED +OK +QUEUED :1");
    let end = |_: &str| [&exec[..], &encode(&["PING"])].concat();
    assert_eq!(play(&[&multi, &large], &end), "+OK +QUEUED -REFUSED +PONG");
    let retry = |token: &str| encode(&["SESSION", "DO", token, "INCR", "{a}"]);
    assert_eq!(play(&[&large], &retry), "-REFUSED :1");
}

#[test]
fn a_tokens_transaction_that_loses_a_command_is_in_doubt() {
    let mut rig = Rig::new();
    rig.shows_refused = true;
    let id = rig.connect_to(Port::Fast);
    let token = rig.new_token(id);
    let set = encode(&["SET", "{a}", &"x".repeat(40 << 20)]);
    rig.send(id, "MULTI");
    // While three large requests are in flight, a fourth command waits and is then shed.
    for _ in 0..4 {
        let other = rig.connect();
        rig.gateway.handle_input(other, &set);
        rig.settle();
    }
    rig.gateway.handle_input(id, &encode(&["SET", "{a}", &"x".repeat(200_000)]));
    rig.settle();
    rig.pass_ms_without_timeouts(OP_TIMEOUT_MS + 1);
    let heard = rig.say_codes(id, &format!("SESSION RETRY {token} EXEC;PING"));
    assert_eq!(heard, "+OK -REFUSED -INDOUBT +PONG", "an earlier attempt may have run");
}

#[test]
fn a_client_that_only_ever_writes_takes_no_room_from_others() {
    let (mut rig, large) = (Rig::new(), Reply::Bulk(vec![b'x'; 1 << 20]));
    let id = rig.connect_to(Port::Fast);
    write(&mut rig, id, &encode(&["ECHO", &"x".repeat(60_000)]).repeat(300), None);
    // No two in a row are of one kind, so each that is shed leaves a note of its own.
    let commands = b"TIME\nX\n".repeat(10_000);
    for _ in 0..3000 {
        if rig.gateway.wants_input(id) {
            rig.gateway.handle_input(id, &commands);
        }
        rig.pass_ms(10);
    }
    let bystander = rig.connect();
    rig.send(bystander, "GET {a}");
    rig.serve_all(|_| Some(&large));
    assert_eq!(rig.read(bystander), ["$1048576"]);
    assert!(!rig.gateway.wants_input(id) && !rig.gateway.is_finished(id));
}

/// Writes `SET`s of 16 kB as redis.asyncio does, with one timeout for them all, and returns how long
/// that took. The cluster is sound, but runs and commits only `batch` requests every `every_ms`.
fn write_to_a_slow_cluster(port: Port, sets: usize, batch: usize, every_ms: u64) -> u64 {
    let mut rig = Rig::new();
    let id = rig.connect_stock(port);
    let set = encode(&["SET", "{a}", &"x".repeat(16_000)]);
    let (mut unwritten, mut heard, mut written_ms) = (sets, Vec::new(), 0);
    while heard.len() < sets {
        while unwritten > 0 && rig.gateway.wants_input(id) {
            rig.gateway.handle_input(id, &set);
            rig.settle();
            unwritten -= 1;
        }
        written_ms += if unwritten > 0 { every_ms } else { 0 };
        rig.pass_ms(every_ms);
        for _ in 0..batch {
            if !rig.requests().is_empty() {
                rig.serve();
            }
        }
        rig.commit();
        rig.publish();
        heard.extend(rig.read(id));
    }
    assert_eq!((count(&heard, ":1"), rig.ran), (sets, sets));
    written_ms
}

#[test]
fn a_library_can_soon_write_a_long_pipeline_that_runs_slowly_but_never_stalls() {
    for (port, batch, every_ms) in [(Port::Session, 1, 20), (Port::Durable, 4, 100)] {
        let written_ms = write_to_a_slow_cluster(port, 3000, batch, every_ms);
        assert!(written_ms < WRITE_TIMEOUT_MS / 2, "{port:?}: the write took {written_ms} ms");
    }
}

#[test]
fn a_library_can_soon_write_a_pipeline_that_is_too_long_to_read_ahead() {
    let written_ms = write_to_a_slow_cluster(Port::Session, 6000, 1, 20);
    assert!(written_ms < WRITE_TIMEOUT_MS, "the write took {written_ms} ms");
}

/// Has `library` write `sets` commands for as long as redis.asyncio would. Returns how many it wrote.
fn write_until_the_timeout(rig: &mut Rig, id: ConnectionId, library: &str, sets: usize) -> usize {
    rig.say(id, &format!("CLIENT SETINFO LIB-NAME {library}"));
    let mut written = 0;
    for _ in 0..WRITE_TIMEOUT_MS / 20 {
        written += write_ahead(rig, id, sets - written);
        if !rig.requests().is_empty() {
            rig.serve();
        }
        rig.commit();
        rig.publish();
        rig.pass_ms(20);
    }
    written
}

#[test]
fn a_library_that_would_send_a_pipeline_again_has_its_excess_refused() {
    const SETS: usize = 20_000;
    for port in Port::ALL {
        let mut rig = Rig::new();
        let id = rig.connect_stock(port);
        assert_eq!(write_until_the_timeout(&mut rig, id, "redis-py", SETS), SETS, "{port:?}");
        let mut heard = Vec::new();
        while heard.len() < SETS {
            step(&mut rig);
            heard.extend(rig.read(id));
        }
        if port == Port::Session {
            assert_eq!(heard.split_off(SETS), ["-HALTED", "HALTED"], "the halt ends");
        }
        assert_eq!((count(&heard, ":1"), count(&heard, "-")), (rig.ran, SETS - rig.ran));
        assert!(port != Port::Session || count(&heard[..rig.ran], ":1") == rig.ran);
    }
}

#[test]
fn a_session_of_node_redis_is_halted_before_it_would_drop_a_call() {
    const SETS: usize = 20_000;
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    rig.say(id, "SESSION BEGIN");
    assert_eq!(write_until_the_timeout(&mut rig, id, "node-redis", SETS), SETS);
    let mut heard = Vec::new();
    while heard.len() < SETS {
        step(&mut rig);
        heard.extend(rig.read(id));
    }
    assert_eq!(count(&heard[..rig.ran], ":1"), rig.ran);
    assert_eq!(count(&heard, "-HALTED"), SETS - rig.ran - 1);
}

#[test]
fn such_a_library_is_only_slowed_if_its_name_says_that_it_does_not_resend() {
    const SETS: usize = 20_000;
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Fast);
    rig.say(id, "CLIENT SETNAME no-resend-loader");
    let written = write_until_the_timeout(&mut rig, id, "redis-py", SETS);
    assert!(written < SETS);
    assert_eq!(count(&rig.read(id), "-"), 0);
}

#[test]
fn a_loader_with_no_timeout_for_its_whole_write_is_only_slowed() {
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    assert!(write_until_the_timeout(&mut rig, id, "loader", 20_000) < 20_000);
    assert_eq!(count(&rig.read(id), "-"), 0);
}

/// Writes up to `sets` commands of 16 kB while they are read, and returns how many that was.
fn write_ahead(rig: &mut Rig, id: ConnectionId, sets: usize) -> usize {
    let (set, mut written) = (encode(&["SET", "{a}", &"x".repeat(16_000)]), 0);
    while written < sets && rig.gateway.wants_input(id) {
        rig.gateway.handle_input(id, &set);
        rig.settle();
        written += 1;
    }
    written
}

/// Runs and commits the requests that the worker holds, and lets 20 ms pass.
fn step(rig: &mut Rig) {
    (0..rig.requests().len()).for_each(|_| rig.serve());
    rig.commit();
    rig.publish();
    rig.pass_ms(20);
}

#[test]
fn libraries_that_are_only_slowed_take_no_room_from_one_whose_replies_are_unread() {
    let mut rig = Rig::new();
    let loaders = [(); 3].map(|_| rig.connect_stock(Port::Session));
    for _ in 0..75 {
        for id in loaders {
            write_ahead(&mut rig, id, usize::MAX);
            rig.read(id);
        }
        step(&mut rig);
    }
    let id = rig.connect_to(Port::Fast);
    let echo = encode(&["ECHO", &"x".repeat(60_000)]);
    for written in 0..1000 {
        assert!(rig.gateway.wants_input(id), "only {written} commands were read");
        rig.gateway.handle_input(id, &echo);
        rig.settle();
    }
}

#[test]
fn a_stall_shorter_than_the_timeout_fails_nothing_that_was_read_early() {
    const SETS: usize = 3000;
    let mut rig = Rig::new();
    let id = rig.connect_stock(Port::Session);
    let (mut unwritten, mut heard) = (SETS, Vec::new());
    for steps in 0.. {
        unwritten -= write_ahead(&mut rig, id, unwritten);
        if steps == 250 {
            assert!(unwritten == 0 && heard.len() < SETS / 2, "the stall must come in the middle");
            (0..20).for_each(|_| rig.pass_ms(100));
        }
        step(&mut rig);
        heard.extend(rig.read(id));
        if heard.len() == SETS {
            break;
        }
    }
    assert_eq!(count(&heard, ":1"), SETS);
}
