//! The next few actions, drawn ahead so that what they will touch can be fetched meanwhile.

use std::collections::VecDeque;

use tidemark_dpr::Time;

use super::actors::Actors;
use crate::model::Model;
use crate::operation::Operation;
use crate::random::{Rng, Weighted};
use crate::target::PlayerSession;
use crate::workload::Action;

/// An actor is fetched this many actions ahead, and its player's records half as many.
const LOOKAHEAD: usize = 16;

#[derive(Clone, Copy)]
pub struct Plan {
    pub action: Action,
    pub actor: u32,
    /// The actor's player and first operation, if it was free when last looked at.
    pub prepared: Option<(u32, Operation)>,
}

pub struct Agenda {
    mix: Weighted<Action>,
    plans: VecDeque<Plan>,
}

impl Agenda {
    pub fn new(model: &Model, actors: &Actors<impl PlayerSession>, rng: &mut Rng) -> Agenda {
        let mix = model.world.workload.mix.iter().map(|(&action, &weight)| (action, weight));
        let mix = Weighted::new(&mix.collect::<Vec<_>>());
        let mut agenda = Agenda { mix, plans: VecDeque::with_capacity(LOOKAHEAD) };
        (0..LOOKAHEAD).for_each(|_| agenda.draw(actors, rng));
        agenda
    }

    #[inline]
    fn draw(&mut self, actors: &Actors<impl PlayerSession>, rng: &mut Rng) {
        let action = self.mix.pick(rng.bits());
        self.plans.push_back(Plan { action, actor: actors.draw(rng), prepared: None });
    }

    #[inline]
    pub fn pop(
        &mut self,
        due: Time,
        model: &Model,
        actors: &Actors<impl PlayerSession>,
        rng: &mut Rng,
    ) -> Plan {
        let soon = &mut self.plans[LOOKAHEAD / 2];
        if let Some(player) = actors.player_if_free(soon.actor) {
            let operation = Operation::first(soon.action, player, due, model.world, rng);
            model.prefetch(player, operation);
            actors.prefetch_session(soon.actor);
            soon.prepared = Some((player, operation));
        }
        let plan = self.plans.pop_front().expect("one is drawn for each that is taken");
        self.draw(actors, rng);
        plan
    }
}
