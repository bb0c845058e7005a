//! A token lives for its TTL of the cluster's service, and not much longer, whatever the clocks do.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_proto::Trust;

use super::*;
use crate::sim::env::{GATEWAY_PORT, OPERATOR_HOST};
use crate::sim::network::{Arrival, Me, address};
use crate::sim::process::{Inbox, Program};
use crate::sim::run::settle;

const TTL: Duration = Duration::from_secs(16);
const DAY: Duration = Duration::from_secs(86_400);
const NODES: usize = 3;

/// Keeps what a gateway says.
struct Listener(Rc<RefCell<String>>);

impl Program for Listener {
    fn run(&mut self, _: &mut Env, _: Me, inbox: Inbox) -> Option<Time> {
        for (_, arrival) in inbox {
            if let Arrival::Data(bytes) = arrival {
                self.0.borrow_mut().push_str(&String::from_utf8_lossy(&bytes));
            }
        }
        None
    }
}

/// The words of the reply.
fn ask(world: &mut World, gateway: Host, command: &str) -> Vec<String> {
    let reply = Rc::<RefCell<String>>::default();
    world.spawn((OPERATOR_HOST, Role::Client, Trust::Client), |env, me, _| {
        let socket = env.connect(me, address(gateway, GATEWAY_PORT));
        env.send(socket, format!("{command}\r\n").into());
        Listener(reply.clone())
    });
    let is_answered = |_| {
        play(world, 1);
        let text = reply.borrow();
        let lines = match text.chars().next() {
            Some('*') => 4,
            Some('$') => 2,
            _ => 1,
        };
        text.matches('\n').count() == lines
    };
    assert!((0..60_000).any(is_answered));
    reply.take().split_whitespace().map(str::to_owned).collect()
}

/// The count or the error code that a retry of the token's `INCR` ends in.
fn retry(world: &mut World, gateway: Host, token: &str) -> String {
    let command = format!("SESSION RETRY {token} INCR n");
    let reply =
        (0..10).map(|_| ask(world, gateway, &command)).find(|it| it[0] != "-INDOUBT").unwrap();
    reply[if reply[0] == "*2" { 3 } else { 0 }].trim_start_matches(':').to_owned()
}

fn servers(world: &World, hosts: &[Host]) -> Vec<Pid> {
    world.processes().filter(|it| hosts.contains(&it.me.host)).map(|it| it.me.pid).collect()
}

fn jump(world: &mut World, hosts: &[Host]) {
    servers(world, hosts).into_iter().for_each(|pid| world.jump_clock(pid, 2 * DAY));
}

fn step(world: &mut World, hosts: &[Host], days: i64) {
    hosts.iter().for_each(|&host| world.env.machines[host].wall_offset_ms += days * 86_400_000);
}

fn suspend(world: &mut World, hosts: &[Host], span: Duration) {
    let until = world.env.now + span;
    servers(world, hosts).into_iter().for_each(|pid| world.suspend(pid, until));
}

fn reboot(world: &mut World, hosts: &[Host], after: Duration) {
    hosts.iter().for_each(|&host| world.power_off(host));
    world.run_for(after);
    hosts.iter().for_each(|&host| world.boot(host));
}

/// Each is given the nodes, with the leader's first. With each is how long it keeps all of them stopped.
type Story = (fn(&mut World, &[Host]), Duration);

const STOP: Duration = TTL.saturating_mul(3);
const STORIES: [Story; 9] = [
    (|world, nodes| jump(world, &nodes[..1]), Duration::ZERO),
    (jump, Duration::ZERO),
    (
        |world, nodes| {
            jump(world, &nodes[2..]);
            reboot(world, &nodes[..2], Duration::ZERO);
        },
        Duration::ZERO,
    ),
    (
        |world, nodes| {
            jump(world, &nodes[..1]);
            reboot(world, &nodes[1..], Duration::ZERO);
        },
        Duration::ZERO,
    ),
    (|world, nodes| step(world, nodes, 2), Duration::ZERO),
    (|world, nodes| step(world, nodes, -2), Duration::ZERO),
    (|world, nodes| suspend(world, &nodes[..1], TTL / 2), Duration::ZERO),
    (|world, nodes| suspend(world, nodes, STOP), STOP),
    (
        |world, nodes| {
            step(world, nodes, 365);
            reboot(world, nodes, STOP);
        },
        STOP,
    ),
];

fn idle_cluster(seed: u64) -> World {
    let mut world = cluster_with(seed, NODES, 2, NODES, |shape| shape.settings.session_ttl = TTL);
    settle(&mut world).unwrap();
    world
}

/// What becomes of a write that has run and of one that has not, just before their tokens' time is up,
/// and of the first some time after.
fn outcomes(seed: u64, (fault, stop): Story) -> [String; 3] {
    let world = &mut idle_cluster(seed);
    let made = world.env.now;
    let [used, unused] = [0, 1].map(|gateway| ask(world, gateway, "SESSION NEW").remove(1));
    assert_eq!(retry(world, 0, &used), "1");
    play(world, 4000);
    let leader = usize::from(status(world).leader.0);
    fault(world, &[0, 1, 2].map(|nth| (leader + nth) % NODES));
    world.run_for(made + stop + (TTL - Duration::from_millis(500)) - world.env.now);
    let [again, first] = [&used, &unused].map(|token| retry(world, 1, token));
    world.run_for(TTL / 2);
    let late = retry(world, 0, &used);
    let reached = probe::observe(None, || world.run_for(2 * TTL)).1;
    assert!(again != "1" || reached.contains_key("receipts: one expires"));
    [again, first, late]
}

#[test]
fn no_jump_step_suspension_or_stop_ends_a_token_early_or_keeps_it_for_ever() {
    for (nth, story) in STORIES.into_iter().enumerate() {
        for seed in 0..3 {
            assert_eq!(outcomes(seed, story), ["1", "2", "-BADTOKEN"], "story {nth}, seed {seed}");
        }
    }
}

#[test]
#[cfg(debug_assertions)]
fn a_jump_that_ages_tokens_or_receipts_is_caught() {
    for bug in ["count a jump of the clock", "age receipts by the worker's clock"] {
        let [again, ..] = probe::observe(Some(bug), || outcomes(0, STORIES[1])).0;
        assert_eq!(again, "-BADTOKEN", "{bug}");
    }
}

/// Its question waits in the gateway's socket, ahead of any news.
#[test]
fn a_token_that_was_refused_is_not_served_by_a_machine_that_wakes() {
    let answer = |seed| {
        let world = &mut idle_cluster(seed);
        let question = format!("SESSION WAIT 0 {}", ask(world, 0, "SESSION NEW")[1]);
        suspend(world, &[1], 2 * TTL);
        world.run_for(2 * TTL - Duration::from_millis(100));
        assert_eq!(ask(world, 0, &question)[0], "-BADTOKEN");
        ask(world, 1, &question).remove(0)
    };
    (0..3).for_each(|seed| assert_eq!(answer(seed), "-BADTOKEN"));
    let with_bug = probe::observe(Some("judge a token by an old view"), || [0, 1, 2].map(answer)).0;
    assert!(
        !cfg!(debug_assertions) || with_bug.contains(&":0".into()),
        "it goes unnoticed: {with_bug:?}"
    );
}
