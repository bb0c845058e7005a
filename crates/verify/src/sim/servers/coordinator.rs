//! A [`Coordinator`], and its thread that waits on the store.

use tidemark_coordinator::{
    Coordinator, CoordinatorConfig, CoordinatorStore, Site, StoreReply, StoreRequest,
};
use tidemark_dpr::probe::reached;
use tidemark_dpr::{NodeId, Time};
use tidemark_membership::LARGE_CLUSTER_WORKERS;

use crate::sim::env::{COORDINATOR_PORT, Env, REFUSED_WRITE_HANGS, STORE_HOST};
use crate::sim::network::{Me, address};
use crate::sim::process::{Inbox, Program, Wires};

pub struct CoordinatorProcess {
    coordinator: Coordinator,
    wires: Wires,
    /// The call to the store, and when it moves on.
    call: Option<(Time, Call)>,
    /// Only then may it refuse to lead.
    has_met_an_old_store: bool,
    has_stopped: bool,
}

enum Call {
    Asking(StoreRequest),
    Answering(StoreReply),
}

impl CoordinatorProcess {
    pub fn new(env: &mut Env, me: Me) -> CoordinatorProcess {
        let config = CoordinatorConfig {
            node: NodeId(me.host as u16),
            rank: me.host,
            site: Site {
                coordinators: (0..env.shape.coordinators as u16).map(NodeId).collect(),
                address: (!env.old_configs.is_empty()).then(|| address(me.host, COORDINATOR_PORT)),
                zones: env.zones(),
                ..Site::default()
            },
            colleagues: env
                .coordinators_for(me.host)
                .into_iter()
                .filter(|&other| other != address(me.host, COORDINATOR_PORT))
                .collect(),
            settings: env.shape.settings.clone(),
            founders: env.shape.founders.clone(),
            founds_unasked: !env.has_blank_lone_node,
            sets_copies: true,
            nodes: (0..env.nodes).map(|it| NodeId(it as u16)).collect(),
            is_store_shared: env.shape.coordinators > 1,
            fall_back_after: env.shape.may_fall_back.then(|| env.shape.fall_back_after()),
            waits_for_store: env.shape.waits_for_store,
            balance_above: env.shape.balance_above,
            follow_above_bytes: match env.shape.has_followers {
                true => 0,
                false => tidemark_coordinator::FOLLOW_ABOVE_BYTES,
            },
            max_memory_bytes: env.shape.room_for_moves,
            evict_stalled_after: env.shape.evict_stalled_after,
            min_checkpoint: env.shape.min_checkpoint,
            large_above: if env.shape.is_large { 0 } else { LARGE_CLUSTER_WORKERS },
            max_witnesses: env.shape.max_witnesses,
            store_bytes_per_swap: env.shape.store_bytes_per_swap,
            sealing_key: Default::default(),
            former_sealing_keys: Vec::new(),
            entropy: std::array::from_fn(|_| env.dice.bits() as u8),
        };
        env.network.listen(address(me.host, COORDINATOR_PORT), me.pid);
        let coordinator = Coordinator::new(config, env.clock(me));
        CoordinatorProcess {
            coordinator,
            wires: Wires::default(),
            call: None,
            has_met_an_old_store: false,
            has_stopped: false,
        }
    }
}

/// Takes a request to the store, or as far toward it as faults allow.
fn ask(env: &mut Env, me: Me, request: StoreRequest) -> (Time, Call) {
    let is_shared = env.shape.coordinators > 1;
    let writes = matches!(&request, StoreRequest::Swap(swap) if swap.next != swap.expected);
    let stalled_until = match (is_shared, writes) {
        (true, _) => env.store.stalled_until,
        (false, true) => env.store.stalled_until.max(env.machines[me.host].disk_stalled_until),
        (false, false) => Time(0),
    };
    if env.now < stalled_until {
        return (stalled_until, Call::Asking(request));
    }
    let is_cut = env.network.is_cut(me.host, STORE_HOST) || env.network.is_cut(STORE_HOST, me.host);
    if (is_shared && is_cut) || (env.now < env.store.failing_until && env.dice.chance(0.5)) {
        abandon(env, request);
        let failed = StoreReply::Failed("a simulated failure".into());
        return (env.now + env.dice.millis(1..1000), Call::Answering(failed));
    }
    let is_write = matches!(request, StoreRequest::Swap(_) | StoreRequest::TryWrite);
    let delay = env.store.delay * if is_write { 2 } else { 1 };
    let reply = match &mut env.store.split {
        _ if env.store.is_read_only && is_write => {
            let failed = StoreReply::Failed("a simulated lack of space".into());
            return (env.now + REFUSED_WRITE_HANGS, Call::Answering(failed));
        }
        Some((host, contents)) if *host == me.host => contents.call(request),
        _ => env.store.call(env.now, request),
    };
    (env.now + delay + env.dice.micros(50..env.shape.max_store_us), Call::Answering(reply))
}

/// Nobody will hear how a request ended. A shared store may act on it at any later time.
fn abandon(env: &mut Env, request: StoreRequest) {
    if matches!(request, StoreRequest::Swap(_)) && env.dice.chance(0.5) {
        reached("store: a swap outlives its caller");
        let is_late = env.shape.coordinators > 1;
        let at = if is_late { env.now + env.dice.millis(1..2000) } else { env.now };
        env.store.late.push((at, request));
    }
}

impl Program for CoordinatorProcess {
    fn run(&mut self, env: &mut Env, me: Me, inbox: Inbox) -> Option<Time> {
        let now = env.clock(me);
        for event in self.wires.events(self.coordinator.links(), inbox) {
            self.coordinator.handle_event(now, event);
        }
        self.has_met_an_old_store |= env.store.is_old();
        match self.call.take_if(|(due, _)| *due <= env.now) {
            Some((_, Call::Asking(request))) => self.call = Some(ask(env, me, request)),
            Some((_, Call::Answering(reply))) => self.coordinator.handle_store(now, reply),
            None => {}
        }
        self.coordinator.tick(now);
        self.has_stopped = self.coordinator.has_stopped(now);
        if let Some(reason) = self.coordinator.refusal() {
            // Any other store is written again. This one is refused while no worker can be reached.
            let is_excused = self.has_met_an_old_store && reason.contains("has been emptied");
            assert!(is_excused, "a coordinator refused to lead: {reason}");
            reached("coordinator: refuses an old store");
        }
        if let Some(request) = self.coordinator.poll_store() {
            assert!(self.call.is_none(), "the store takes one request at a time");
            let due = env.now + env.dice.micros(50..env.shape.max_store_us);
            self.call = Some((due, Call::Asking(request)));
        }
        self.wires.flush(self.coordinator.links(), env, me);
        let call = self.call.iter().map(|(due, _)| *due);
        call.chain(env.true_time(me, self.coordinator.next_deadline())).min()
    }

    fn is_done(&self) -> bool {
        self.coordinator.refusal().is_some() || self.has_stopped
    }

    fn stop(&mut self, env: &mut Env, me: Me) {
        self.coordinator.stop(env.clock(me));
    }

    fn die(&mut self, env: &mut Env, _: Me) {
        if let Some((_, Call::Asking(request))) = self.call.take() {
            abandon(env, request);
        }
    }
}
