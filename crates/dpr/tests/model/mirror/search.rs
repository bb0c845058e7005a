//! The order of events in a scenario, and what must hold after each.

use stateright::{Model, Property};
use tidemark_dpr::probe::{observe, planted};
use tidemark_dpr::{Offer, Position, Seq, ShardId};

use super::state::{Answer, Player, State, writes};

const ONCE: &str = "no write is applied twice";
const LOST: &str = "what a session is told is lost does not survive";
const CLOSED: &str = "what a committed write's session saw before it is committed";
const COMMITTED: &str = "what a session hears is committed is in a committed log";
const FOR_EVER: &str = "neither a committed log nor a session's commit point goes back";
const PREFIX: &str = "the cut reaches no operation without its session's earlier ones";
pub const FRESH: &str = "no read is committed before it runs";
pub const SAFETY: &[&str] = &[ONCE, LOST, CLOSED, PREFIX, COMMITTED, FOR_EVER];
pub const PROGRESS: &str = "every session finishes with no help from a mirror";
pub const BENEFIT: &str = "the cut passes silent shards, and leaves out only last requests";

#[derive(Clone)]
pub struct Scenario {
    /// Each session's operations: the shard, and whether it writes.
    pub scripts: Vec<Vec<(ShardId, bool)>>,
    pub options: String,
    pub flaw: Option<&'static str>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Run {
    state: State,
    /// Each may reach any leader, at any time.
    offers: Vec<(ShardId, Offer)>,
    /// A bit for each of the scenario's faults that has happened.
    spent: u8,
    has_gone_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Request { player: usize, has_view: bool, is_answered: bool },
    LearnOfRollback(usize),
    MirrorLastRequest(usize),
    On(ShardId, ShardStep),
    TakeOffer(usize),
    ChangeLeader,
    RollBack,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ShardStep {
    Follow,
    Seal,
    Report,
    RecordStream,
    Release,
    /// After the pieces up to this one have arrived.
    StopMirror(Seq),
    GiveUp,
    RestartMirror,
    BeginStream,
    LosePiece,
    Kill,
}

use ShardStep::*;

/// What an owner does by itself to have its work committed.
const OWN_WORK: [ShardStep; 3] = [Seal, Report, Follow];

impl Scenario {
    /// In `scripts`, `A` writes shard 0 and `b` reads shard 1. Each letter of `options` allows one
    /// [fault](fault_of), but for these. With `D` an owner may be slow to hear of a cut. With `F`
    /// owners start with no stream. With `E` nothing runs after a rollback, to keep the search small.
    /// With `S` a shard that has moved enters service together with its first stream.
    pub fn new(scripts: &str, options: &str) -> Scenario {
        let op =
            |it: u8| (ShardId((it.to_ascii_lowercase() - b'a').into()), it.is_ascii_uppercase());
        let scripts = scripts.split(' ').map(|script| script.bytes().map(op).collect()).collect();
        Scenario { scripts, options: options.into(), flaw: None }
    }

    fn has(&self, option: char) -> bool {
        self.options.contains(option)
    }

    fn with_flaw<T>(&self, work: impl FnOnce() -> T) -> T {
        observe(self.flaw, work).0
    }

    /// The bit that a step would spend, or `None` if it is a fault of which none is left.
    fn cost(&self, run: &Run, step: Step) -> Option<u8> {
        let Some(fault) = fault_of(&run.state, step) else { return Some(0) };
        self.options.match_indices(fault).map(|(at, _)| 1 << at).find(|bit| run.spent & bit == 0)
    }

    fn prepare_to_send(&self, state: &mut State, player: usize, has_view: bool) -> Option<()> {
        state.hear_of_mirrors(player);
        if has_view && !planted("a session waits only for the mirror") {
            state.catch_up(player)?;
        }
        let (Player { session, answers, .. }, script) =
            (&state.players[player], &self.scripts[player]);
        let may_send = session.unmirrored().is_none_or(|(shard, _)| {
            let (next, was_write) = (script[answers.len()].0, script[answers.len() - 1].1);
            planted("a session does not wait")
                || (planted("a session does not wait for a read") && !was_write)
                || (planted("one part serves for a run on a shard") && next == shard)
        });
        may_send.then_some(())
    }

    fn apply(&self, before: &Run, step: Step) -> Option<Run> {
        let mut run = before.clone();
        run.spent |= self.cost(before, step)?;
        let Run { state, offers, .. } = &mut run;
        match step {
            Step::Request { player, has_view, is_answered } => {
                self.prepare_to_send(state, player, has_view)?;
                let op = self.scripts[player][state.players[player].answers.len()];
                state.request(player, op, is_answered)?;
            }
            Step::LearnOfRollback(player) => state.catch_up(player)?,
            Step::TakeOffer(index) => state.take_offer(offers[index].0, offers[index].1),
            Step::ChangeLeader => state.change_leader(),
            Step::RollBack => state.roll_back(),
            Step::On(id, Follow) => state.follow(id),
            Step::On(id, Seal) => state.shard(id).seal(),
            Step::On(id, Report) => state.report(id),
            Step::On(id, RecordStream) => state.record_stream(id)?,
            Step::On(id, Release) => {
                state.release(id)?;
                if self.has('S') && !planted("serve before a stream is recorded") {
                    state.record_stream(id).expect("all before the stream is committed");
                }
            }
            Step::MirrorLastRequest(player) => {
                let (id, seq) = state.players[player].session.unmirrored()?;
                let stream = state.shard(id).fed()?;
                state.deliver(id, stream, seq)?;
            }
            Step::On(id, StopMirror(received)) => {
                let stream = state.shard(id).recorded?;
                state.deliver(id, stream, received);
                let offer = (id, state.stop_mirror(id)?);
                (!offers.contains(&offer)).then(|| offers.push(offer))?;
                offers.sort_by_key(|(id, offer)| (*id, offer.stream));
            }
            Step::On(id, GiveUp) => state.failed.insert(id).then_some(())?,
            Step::On(id, RestartMirror) => state.shard(id).restart_mirror(),
            Step::On(id, BeginStream) => state.shard(id).begin_stream(),
            Step::On(id, LosePiece) => state.shard(id).in_flight.pop().map(drop)?,
            Step::On(id, Kill) => {
                let has_replied = state.players.iter().any(|it| !it.answers.is_empty());
                state.shard(id).kill(has_replied);
            }
        }
        state.settle(!self.has('D'));
        if self.flaw.is_none() {
            state.tidy();
            state.pass_on_acks();
            offers.retain(|(id, offer)| state.shards[id.index()].recorded == Some(offer.stream));
        }
        (run != *before).then_some(run)
    }

    fn finishes(&self, run: &Run) -> bool {
        let (state, mut steps) = (&run.state, Vec::new());
        let mut scripts = state.players.iter().zip(&self.scripts);
        if self.has('E') || scripts.all(|(player, script)| state.committed(player) == script.len())
        {
            return true;
        }
        self.actions(run, &mut steps);
        let is_sure = |step: &Step| {
            fault_of(state, *step).is_none()
                && !matches!(
                    step,
                    Step::TakeOffer(_) | Step::MirrorLastRequest(_) | Step::On(_, StopMirror(_))
                )
        };
        steps.into_iter().filter(is_sure).any(|step| self.apply(run, step).is_some())
    }

    fn own_work(&self, run: &Run, id: ShardId) -> Option<Run> {
        let mut enabled = OWN_WORK.into_iter().filter(|&step| is_enabled(&run.state, id, step));
        enabled.find_map(|step| self.apply(run, Step::On(id, step)))
    }

    /// For every set of silent owners that leaves the others with nothing more to say.
    fn benefits(&self, run: &Run) -> bool {
        let is_idle =
            |id: &ShardId| !run.state.failed.contains(id) && self.own_work(run, *id).is_none();
        let idle: Vec<ShardId> = run.state.ids().filter(is_idle).collect();
        (0..1 << idle.len()).all(|set| {
            let others = (0..).zip(&idle).filter(|(bit, _)| set >> bit & 1 == 1);
            self.benefits_with(run.clone(), &others.map(|(_, &id)| id).collect::<Vec<_>>())
        })
    }

    fn benefits_with(&self, mut run: Run, others: &[ShardId]) -> bool {
        for id in run.state.ids().filter(|id| !others.contains(id)) {
            // Nothing is promised for a shard with no stream on record, or whose mirror has restarted.
            // But a move alone must not leave it without one.
            let Some(offer) = run.state.stop_mirror(id) else { return !self.has('S') };
            run.state.take_offer(id, offer);
        }
        run.state.settle(false);
        while let Some(next) = others.iter().find_map(|&id| self.own_work(&run, id)) {
            run = next;
        }
        let state = &run.state;
        let has_all = |&id: &ShardId| {
            state.frontier.cut.covers(id, state.shards[id.index()].owner.versions.newest_used())
        };
        let loses_little = |player: &Player| {
            player.session.worldline() < state.frontier.worldline
                || player.answers.len() <= state.committed(player) + 1
        };
        others.iter().all(has_all) && state.players.iter().all(loses_little)
    }
}

/// The letter that allows a step, if it is a fault.
fn fault_of(state: &State, step: Step) -> Option<char> {
    Some(match step {
        Step::Request { is_answered: false, .. } => 'U',
        Step::ChangeLeader => 'L',
        Step::On(id, StopMirror(_)) if !state.failed.contains(&id) => 'Q',
        Step::On(id, Release) if !state.shards[id.index()].owner.is_adopted => 'M',
        Step::On(_, GiveUp) => 'T',
        Step::On(_, RestartMirror) => 'R',
        Step::On(_, BeginStream) => 'N',
        Step::On(_, LosePiece) => 'G',
        Step::On(_, Kill) => 'K',
        _ => return None,
    })
}

fn is_enabled(state: &State, id: ShardId, step: ShardStep) -> bool {
    let shard = &state.shards[id.index()];
    match step {
        Follow | StopMirror(_) | GiveUp | RestartMirror | LosePiece => true,
        _ if !state.is_current(id) => false,
        Seal => shard.owner.versions.is_used(),
        BeginStream => !shard.owner.is_adopted,
        RecordStream => shard.has_new_stream(),
        Report | Release | Kill => true,
    }
}

fn extends(log: Position, start: Position) -> bool {
    writes(log).take(start.offset as usize).eq(writes(start))
}

fn survive(state: &State, answers: &[Answer]) -> bool {
    answers.iter().all(|it| extends(state.finder.positions()[it.at.shard.index()], it.seen))
}

fn committed_writes(state: &State) -> impl Iterator<Item = (&Player, usize, usize)> {
    let all = state.finder.positions().iter().flat_map(|&log| writes(log));
    all.map(|op| op.parts()).map(|[player, index, losses]| (&state.players[player], index, losses))
}

impl Model for Scenario {
    type State = Run;
    type Action = Step;

    fn init_states(&self) -> Vec<Run> {
        let shards = self.scripts.iter().flatten().map(|(id, _)| id.index() + 1).max().unwrap();
        let mut state = State::new(shards, self.scripts.len(), !self.has('F'));
        for id in state.ids().filter(|_| !self.has('F')) {
            state.shard(id).begin_stream();
            state.record_stream(id);
        }
        state.settle(true);
        vec![Run { state, offers: vec![], spent: 0, has_gone_back: false }]
    }

    fn actions(&self, run: &Run, steps: &mut Vec<Step>) {
        let state = &run.state;
        for (player, Player { session, answers, .. }) in state.players.iter().enumerate() {
            let is_behind = session.worldline() < state.frontier.worldline;
            let is_over = self.has('E') && session.worldline().0 > 1;
            steps.extend(is_behind.then_some(Step::LearnOfRollback(player)));
            if answers.len() == self.scripts[player].len() || is_over {
                continue;
            }
            steps.extend(session.unmirrored().map(|_| Step::MirrorLastRequest(player)));
            for is_answered in [true, false] {
                let request = |has_view| Step::Request { player, has_view, is_answered };
                steps.push(request(false));
                steps.extend((!is_behind && session.after().is_some()).then(|| request(true)));
            }
        }
        for id in state.ids() {
            let pieces = state.shards[id.index()].in_flight.iter().map(|piece| piece.through);
            let stops = pieces.chain([Seq::default()]).map(StopMirror);
            let faults = [Release, GiveUp, RestartMirror, BeginStream, LosePiece, Kill];
            let all = OWN_WORK.into_iter().chain([RecordStream]).chain(stops).chain(faults);
            let is_over = self.has('E') && state.shards[id.index()].owner.worldline.0 > 1;
            let enabled = all.filter(|&step| !is_over && is_enabled(state, id, step));
            steps.extend(enabled.map(|step| Step::On(id, step)));
        }
        steps.extend((0..run.offers.len()).map(Step::TakeOffer));
        steps.push(Step::ChangeLeader);
        steps.extend((!state.failed.is_empty()).then_some(Step::RollBack));
        steps.retain(|&step| self.cost(run, step).is_some());
    }

    fn next_state(&self, before: &Run, step: Step) -> Option<Run> {
        self.with_flaw(|| {
            let mut run = self.apply(before, step)?;
            let (old, new) = (&before.state, &run.state);
            let mut logs = old.finder.positions().iter().zip(new.finder.positions());
            let mut players = old.players.iter().zip(&new.players);
            run.has_gone_back |= logs.any(|(&was, &is)| !extends(is, was))
                || players.any(|(was, is)| new.committed(is) < old.committed(was));
            Some(run)
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, Run { state, .. }: &Run| {
                let is_once = |log, op| writes(log).filter(|&it| it == op).count() == 1;
                state.finder.positions().iter().all(|&log| writes(log).all(|op| is_once(log, op)))
            }),
            Property::always(LOST, |_, Run { state, .. }: &Run| {
                committed_writes(state).all(|(player, index, losses)| {
                    player.kept[losses..].iter().all(|&kept| index < kept)
                })
            }),
            Property::always(CLOSED, |_, Run { state, .. }: &Run| {
                committed_writes(state).all(|(Player { answers, kept, .. }, index, losses)| {
                    let seen = index + usize::from(losses == kept.len());
                    survive(state, &answers[..seen.min(answers.len())])
                })
            }),
            Property::always(PREFIX, |_, Run { state, .. }: &Run| {
                let is_outside = |it: &Answer| !it.at.is_in(&state.frontier.cut);
                let mut current = state
                    .players
                    .iter()
                    .filter(|it| it.session.worldline() == state.frontier.worldline);
                current.all(|player| player.answers.iter().map(is_outside).is_sorted())
            }),
            Property::always(COMMITTED, |model: &Self, Run { state, .. }: &Run| {
                let is_true = |it: &Player| survive(state, &it.answers[..state.committed(it)]);
                model.with_flaw(|| state.players.iter().all(is_true))
            }),
            Property::always(FOR_EVER, |_, run: &Run| !run.has_gone_back),
            Property::always(FRESH, |_, run: &Run| !run.state.has_premature_commit),
            Property::always(PROGRESS, |model: &Self, run| model.with_flaw(|| model.finishes(run))),
            Property::always(BENEFIT, |model: &Self, run| model.with_flaw(|| model.benefits(run))),
            Property::sometimes("a shard is held", |_, Run { state, .. }: &Run| {
                state.frontier.cut.held().len() > 0
            }),
        ]
    }
}
