//! The next few actions, drawn ahead so that what they will touch can be fetched meanwhile.
//!
//! They are drawn a batch at a time. Each fetch also misses the TLB, and a processor overlaps those
//! misses only if the fetches are close together.

use tidemark_dpr::Time;

use super::actors::Actors;
use crate::model::Model;
use crate::operation::Operation;
use crate::random::{Rng, Weighted};
use crate::target::PlayerSession;
use crate::workload::Action;

const BATCH: usize = 16;

#[derive(Clone, Copy)]
pub struct Plan {
    pub action: Action,
    pub actor: u32,
    /// Who had the actor when the plan was made.
    pub player: u32,
    pub operation: Operation,
}

pub struct Agenda {
    mix: Weighted<Action>,
    /// Two batches. One is being taken, while the records of the other's players are on the way.
    plans: [Plan; 2 * BATCH],
    next: usize,
    /// The actors of the batch after those, which are on the way.
    actors: [u32; BATCH],
}

impl Agenda {
    pub fn new(model: &Model, actors: &Actors<impl PlayerSession>, rng: &mut Rng) -> Agenda {
        let mix = model.world.workload.mix.iter().map(|(&action, &weight)| (action, weight));
        let blank = Plan { action: Action::Top, actor: 0, player: 0, operation: Operation::Top };
        let mut agenda = Agenda {
            mix: Weighted::new(&mix.collect::<Vec<_>>()),
            plans: [blank; _],
            next: 0,
            actors: std::array::from_fn(|_| actors.draw(rng)),
        };
        agenda.plan(0, Time(0), model, actors, rng);
        agenda
    }

    #[inline(always)]
    pub fn pop(
        &mut self,
        due: Time,
        model: &Model,
        actors: &Actors<impl PlayerSession>,
        rng: &mut Rng,
    ) -> Plan {
        let at = self.next % self.plans.len();
        if at.is_multiple_of(BATCH) {
            self.plan(BATCH - at, due, model, actors, rng);
        }
        self.next = at + 1;
        self.plans[at]
    }

    #[inline(never)]
    fn plan(
        &mut self,
        first: usize,
        due: Time,
        model: &Model,
        actors: &Actors<impl PlayerSession>,
        rng: &mut Rng,
    ) {
        for (plan, &actor) in self.plans[first..].iter_mut().zip(&self.actors) {
            let (action, player) = (self.mix.pick(rng.bits()), actors.last_player(actor));
            let operation = Operation::first(action, player, due, model.world, rng);
            model.prefetch_to_send(player, operation);
            actors.prefetch_session(actor);
            *plan = Plan { action, actor, player, operation };
        }
        self.actors.fill_with(|| actors.draw(rng));
    }
}
