//! A service that pipelines chains with no session on the durable port, where those with names run side by side.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tidemark_gateway::Ports;

use super::Shared;
use super::resp::{Redis, TIMEOUT, outcome, value};
use crate::history::{Ask, Outcome, SessionKind, SessionLog};

const MAX_PIPELINE: usize = 8;

pub fn run(shared: &Shared, mut rng: SmallRng) -> Vec<SessionLog> {
    let mut logs = Vec::new();
    while !shared.is_stopping() {
        let gateway = shared.target.gateways.choose(&mut rng).expect("there is a gateway");
        let durable = SocketAddr::new(gateway.ip(), Ports::above(gateway.port()).durable);
        match Redis::connect(durable, shared.target.security.password.as_deref()) {
            Ok(redis) => logs.push(send_orders(shared, redis, &mut rng)),
            Err(_) => sleep(Duration::from_millis(20)),
        }
    }
    logs
}

/// Goes on until the connection breaks, or the load stops.
fn send_orders(shared: &Shared, mut redis: Redis, rng: &mut SmallRng) -> SessionLog {
    let (workload, mut is_open) = (&shared.workload, true);
    let mut log = SessionLog::new(SessionKind::Durable);
    while is_open && !shared.is_stopping() {
        let count = rng.random_range(1..=MAX_PIPELINE);
        let chains: Vec<_> = (0..count).map(|_| workload.draw_chain()).collect();
        let commands: Vec<_> = chains.iter().map(|&it| workload.command(it).0).collect();
        let sent = shared.now();
        is_open = redis.send(&commands).is_ok();
        for ask in chains.into_iter().map(Ask::Do) {
            let reply = is_open.then(|| redis.receive(TIMEOUT).ok()).flatten();
            is_open = reply.is_some();
            let outcome = reply.map_or(Outcome::Unknown, |reply| match outcome(ask, &reply) {
                Outcome::Value(_) => value(workload, ask, &reply),
                other => other,
            });
            log.record(sent, shared.now(), ask, outcome);
        }
        sleep(shared.think(rng, 1, count, 0.02));
    }
    log
}
