//! Carries the actors of the [queue workload](crate::queues) to real gateways, each on a thread.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidemark_gateway::Ports;

use super::Shared;
use super::resp::{Redis, TIMEOUT};
use crate::queues::{Actor, Move};

pub const PAUSE_MS: usize = 40;

/// Runs until the actor is done, or `has_given_up` says so.
pub fn run(shared: &Shared, mut actor: Actor, mut rng: SmallRng, has_given_up: impl Fn() -> bool) {
    let (mut link, dice) = (None, &mut |below| rng.random_range(0..below));
    while !actor.is_done() && !has_given_up() {
        if step(shared, &mut actor, &mut link, dice).is_err() {
            link = None;
            actor.handle_closed(shared.now(), dice, &mut shared.queues.lock().unwrap());
        }
    }
}

fn step(
    shared: &Shared,
    actor: &mut Actor,
    link: &mut Option<Redis>,
    dice: &mut dyn FnMut(usize) -> usize,
) -> io::Result<()> {
    let next =
        actor.next(shared.now(), shared.is_stopping(), dice, &mut shared.queues.lock().unwrap());
    match (next, &mut *link) {
        (Some(Move::Send(commands)), Some(redis)) => redis.send(&commands)?,
        (Some(Move::Send(commands)), None) => {
            let target = &shared.target;
            let gateway = target.gateways[dice(target.gateways.len())];
            let ports = Ports::above(gateway.port());
            let address = SocketAddr::new(
                gateway.ip(),
                if actor.is_durable { ports.durable } else { ports.fast },
            );
            link.insert(Redis::connect(address, target.security.password.as_deref())?)
                .send(&commands)?;
        }
        (Some(Move::HangUp), _) => *link = None,
        (None, None) => std::thread::sleep(actor.due - shared.now()),
        (None, Some(redis)) => match redis
            .wait((actor.due - shared.now()).max(Duration::from_millis(1)))
        {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
            Ok(()) => {
                let reply = redis.receive(TIMEOUT)?;
                actor.handle_reply(shared.now(), reply, dice, &mut shared.queues.lock().unwrap());
            }
        },
    }
    Ok(())
}
