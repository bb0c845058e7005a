//! Checks that no write starts long after its client has hung up, and no order once it is half as old as its name.
//!
//! A history would show that only if a later write happened to be overtaken. This sees every such start, by the
//! true time. It needs a build with debug assertions, as planted bugs do.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_dpr::probe::reached;

use super::env::Env;
use super::network::{Arrival, Host, Socket};

/// Begins the name of each key that is watched. Its number and a colon follow.
const MARK: &str = "watched:";
/// For rounding, and the turns that a process takes to wake.
const SLACK: Duration = Duration::from_millis(10);
/// A way that is slow lengthens the margin, and is still taken for slow a little later.
const SLOW_FOR: Duration = Duration::from_secs(3);

struct Watched {
    /// An order's seconds.
    lifetime: Option<Duration>,
    /// When it reached its gateway's machine, and which that is.
    came: Option<(Time, Host)>,
    hung_up_at: Option<Time>,
}

#[derive(Default)]
pub struct LateStarts {
    pub is_on: bool,
    watched: Vec<Watched>,
    by_socket: BTreeMap<Socket, usize>,
    slow_at: Option<Time>,
}

impl LateStarts {
    /// Gives the key for the only write that this client's socket will carry.
    pub fn watch(&mut self, socket: Socket, lifetime: Option<Duration>) -> String {
        self.by_socket.insert(socket.peer(), self.watched.len());
        self.watched.push(Watched { lifetime, came: None, hung_up_at: None });
        format!("{MARK}{}:", self.watched.len() - 1)
    }
}

/// Something has reached a machine, whose process may be paused.
pub fn note_arrival(env: &mut Env, (host, socket): (Host, Socket), arrival: &Arrival) {
    let Env { late_starts, network, now, .. } = env;
    if !(network.delays.is_empty() && network.losses.is_empty()) {
        late_starts.slow_at = Some(*now);
    }
    let Some(&number) = late_starts.by_socket.get(&socket) else { return };
    let watched = &mut late_starts.watched[number];
    match arrival {
        Arrival::Accepted(_) => {}
        Arrival::Data(_) => _ = watched.came.get_or_insert((*now, host)),
        Arrival::Closed => watched.hung_up_at = Some(*now),
    }
}

/// Panics if these commands, which have just started, are late.
pub fn check(env: &Env, commands: &[u8]) {
    let (text, it) = (String::from_utf8_lossy(commands), &env.late_starts);
    let Some(number) = text.split_once(MARK).and_then(|(_, rest)| rest.split(':').next()) else {
        return;
    };
    let Watched { lifetime, came, hung_up_at } = it.watched[number.parse::<usize>().expect(MARK)];
    let (came_at, host) = came.expect("it has run");
    // Clocks need not agree, but they must run at about the same rate.
    if env.machines[host].gateway_jumped_at.is_some() {
        return;
    }
    let (age, margin) = (env.now - came_at, env.shape.settings.grace());
    assert!(
        lifetime.is_none_or(|it| age <= it / 2 + SLACK),
        "LateOrder: order {number} began {age:?} after it came, and its name lasts {lifetime:?}"
    );
    if let Some(gone_for) = hung_up_at.map(|at| env.now - at) {
        reached("sim: a write starts after its client has hung up");
        assert!(
            gone_for <= margin + SLACK || it.slow_at.is_some_and(|at| env.now - at < SLOW_FOR),
            "LateWrite: write {number} started {gone_for:?} after its client had hung up"
        );
    }
}
