//! The cut and rollback: shards that run, seal, persist and fail in every order.
//!
//! A log position here spells out the operations before it, so the properties compare what
//! sessions are told with what the committed logs really hold, and never trust version numbers.

use stateright::{Model, Property};
use tidemark_dpr::*;

use crate::{prove, refute};

const NOW: Time = Time(0);

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    RecordDependencies,
    PersistBeforeReporting,
    UnbrokenChains,
    StopWhenFlushing,
    CloseOnlyOnceReported,
    FreezeOnlyAtTheRollback,
    RestartForcesRollback,
    IgnoreOldReports,
    RefuseOldWorldLines,
    JudgeByOwnCut,
    FenceBeforeTelling,
}

#[derive(Clone, Copy)]
struct Cluster {
    shards: usize,
    sessions: usize,
    operations: usize,
    last_version: u64,
    failures: u8,
    lost_reports: u8,
    without: Option<Rule>,
}

/// Operations are numbered from 1 in the order that they ran, and a log is their hex digits.
type Op = u8;

fn spell(log: &[Op]) -> Position {
    let checksum = log.iter().rev().fold(0, |digits, &op| digits << 4 | u64::from(op));
    Position { offset: log.len() as u64, checksum }
}

fn read(position: Position) -> Vec<Op> {
    (0..position.offset).map(|index| (position.checksum >> (4 * index) & 15) as Op).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Life {
    Serving,
    Flushing,
    Dead,
}

/// What the coordinator believes. A shard that it suspects or has evicted may well be serving.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Belief {
    InService,
    Suspected,
    Evicted,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Shard {
    worldline: WorldLine,
    life: Life,
    belief: Belief,
    /// A version's undo is the length of the log before it.
    versions: Versions<usize>,
    memory: Vec<Op>,
    sealed: usize,
    disk: Vec<Op>,
}

impl Shard {
    fn load(id: ShardId, state: &State) -> Shard {
        let (frontier, position) = (&state.frontier, state.finder.positions()[id.index()]);
        Shard {
            worldline: frontier.worldline,
            life: Life::Serving,
            belief: Belief::InService,
            versions: Versions::new(id, frontier.cut.shards(), frontier.cut[id], position),
            memory: read(position),
            sealed: position.offset as usize,
            disk: read(position),
        }
    }

    fn advance_to(&mut self, floor: Version) {
        self.versions.advance_to(floor, NOW, || {
            let undo = std::mem::replace(&mut self.sealed, self.memory.len());
            Checkpoint { position: spell(&self.memory), bytes: 0, undo }
        });
    }

    fn roll_back(&mut self, id: ShardId, frontier: &Frontier) {
        self.advance_to(self.versions.open().next());
        self.versions.commit(frontier.cut_of(self.worldline).unwrap()[id], drop);
        self.versions.roll_back(|length| self.memory.truncate(length));
        self.sealed = self.memory.len();
        self.disk.truncate(self.sealed);
        (self.worldline, self.life) = (frontier.worldline, Life::Serving);
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Player {
    session: Session,
    /// Its answered operations, less those that it has acknowledged losing.
    ops: Vec<Op>,
    is_told: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    shards: Vec<Shard>,
    players: Vec<Player>,
    finder: CutFinder,
    frontier: Frontier,
    /// For each operation, the one before it in its session.
    previous: Vec<Option<Op>>,
    told_lost: Vec<Op>,
    failures: u8,
    lost_reports: u8,
    answered_after_told: bool,
}

impl State {
    fn is_committed(&self, op: Op) -> bool {
        self.finder.positions().iter().any(|&position| read(position).contains(&op))
    }

    fn highest(&self) -> Version {
        let current = self.shards.iter().filter(|s| s.worldline == self.frontier.worldline);
        current.map(|shard| shard.versions.open()).max().unwrap_or_default()
    }

    fn is_failing(&self) -> bool {
        self.shards.iter().any(|shard| shard.belief == Belief::Suspected)
    }

    fn roll_back(&mut self) {
        let recovery = Recovery::new(self.finder.cut().clone(), WallTime(0));
        self.frontier.recoveries.insert(self.frontier.worldline, recovery.into());
        self.frontier.worldline = self.frontier.worldline.next();
        self.finder.roll_back();
        for (id, shard) in ShardId::all(self.shards.len()).zip(&mut self.shards) {
            if shard.belief == Belief::Suspected {
                shard.belief = Belief::Evicted;
                self.finder.set_in_service(id, false);
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Run(usize, ShardId),
    CatchUp(usize),
    Acknowledge(usize),
    On(ShardId, ShardStep),
    RollBack,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum ShardStep {
    Seal,
    Follow,
    Report,
    LoseReport,
    ReportAgain,
    Suspect,
    Flush,
    Close,
    LearnOfRollback,
    Lapse,
    Load,
}

impl Cluster {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The session need not have caught up: its gateway's view may be as stale as it likes.
    fn run(&self, state: &mut State, player: usize, id: ShardId) -> Option<()> {
        let (player, shard) = (&mut state.players[player], &mut state.shards[id.index()]);
        let is_stopped = shard.life == Life::Flushing && self.has(Rule::StopWhenFlushing);
        let is_refused = match player.session.worldline().cmp(&shard.worldline) {
            std::cmp::Ordering::Less => self.has(Rule::RefuseOldWorldLines),
            order => order.is_gt(),
        };
        if shard.life == Life::Dead || is_stopped || is_refused {
            return None;
        }
        let after = player.session.after();
        shard.advance_to(after.map_or(Version(0), |edge| edge.version));
        shard.versions.record(after.filter(|_| self.has(Rule::RecordDependencies)), NOW);
        state.previous.push(player.ops.last().copied());
        let op = state.previous.len() as Op;
        shard.memory.push(op);
        player.ops.push(op);
        player.session.record(Edge { shard: id, version: shard.versions.open() }, 1, NOW);
        state.answered_after_told |= player.is_told;
        Some(())
    }

    fn catch_up(&self, state: &mut State, player: usize) {
        let (player, mut frontier) = (&mut state.players[player], state.frontier.clone());
        if !self.has(Rule::JudgeByOwnCut) {
            let current = Recovery::new(frontier.cut.clone(), WallTime(0));
            frontier.recoveries.values_mut().for_each(|kept| *kept = current.clone().into());
        }
        if let Standing::Lost(loss) = player.session.catch_up(&frontier)
            && !std::mem::replace(&mut player.is_told, true)
        {
            state.told_lost.extend(&player.ops[loss.kept as usize..]);
        }
    }

    fn report(&self, state: &mut State, id: ShardId, is_delivered: bool) -> Option<()> {
        let shard = &mut state.shards[id.index()];
        let mut report = shard.versions.poll_report(|_| true)?;
        if self.has(Rule::PersistBeforeReporting)
            && report.position.offset > shard.disk.len() as u64
        {
            shard.disk = read(report.position);
        }
        if !self.has(Rule::UnbrokenChains) {
            report.after = Version(0);
        }
        let is_current = shard.worldline == state.frontier.worldline;
        if is_delivered && (is_current || !self.has(Rule::IgnoreOldReports)) {
            state.finder.report(id, report);
        }
        Some(())
    }

    fn step_shard(&self, state: &mut State, id: ShardId, step: ShardStep) -> Option<()> {
        let (highest, is_failing) = (state.highest(), state.is_failing());
        let shard = &mut state.shards[id.index()];
        let (open, is_current) =
            (shard.versions.open(), shard.worldline == state.frontier.worldline);
        let is_alive = shard.life != Life::Dead;
        let is_trusted = is_current && shard.belief == Belief::InService;
        let is_reported = shard.versions.oldest_uncommitted().is_none()
            || state.finder.persisted(id).next() >= open
            || !self.has(Rule::CloseOnlyOnceReported);
        match step {
            ShardStep::Seal if shard.versions.is_used() && open.0 <= self.last_version => {
                shard.advance_to(open.next());
            }
            ShardStep::Follow if is_trusted => shard.advance_to(highest),
            ShardStep::Report if is_alive => self.report(state, id, true)?,
            ShardStep::LoseReport if is_trusted && state.lost_reports < self.lost_reports => {
                state.lost_reports += 1;
                self.report(state, id, false)?;
            }
            ShardStep::ReportAgain if is_trusted && state.lost_reports > 0 => {
                shard.versions.commit(state.frontier.cut[id], drop);
                shard.versions.report_again();
            }
            ShardStep::Suspect if shard.belief == Belief::InService => {
                state.failures = Some(state.failures + 1).filter(|&n| n <= self.failures)?;
                shard.belief = Belief::Suspected;
                if !self.has(Rule::FreezeOnlyAtTheRollback) {
                    state.finder.set_in_service(id, false);
                }
            }
            ShardStep::Flush if is_failing && is_trusted && shard.life == Life::Serving => {
                shard.life = Life::Flushing;
                if shard.versions.is_used() {
                    shard.advance_to(open.next());
                }
            }
            ShardStep::Close if is_trusted && shard.life == Life::Flushing && is_reported => {
                state.finder.close(id, Version(highest.0 - 1));
            }
            ShardStep::LearnOfRollback if !is_current && shard.belief != Belief::Evicted => {
                shard.roll_back(id, &state.frontier);
            }
            ShardStep::Lapse if shard.belief == Belief::Evicted => {
                // Nothing of a dead shard matters but its disk, so such states are made equal.
                let disk = std::mem::take(&mut shard.disk);
                let (life, belief, worldline) = (Life::Dead, Belief::Evicted, WorldLine(0));
                state.shards[id.index()] =
                    Shard { life, belief, worldline, disk, ..Shard::load(id, state) };
            }
            ShardStep::Load if !is_alive || !self.has(Rule::RestartForcesRollback) => {
                state.shards[id.index()] = Shard::load(id, state);
                state.finder.set_in_service(id, true);
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let player = Player { session: Session::new(SessionId(0)), ops: vec![], is_told: false };
        let mut state = State {
            shards: vec![],
            players: vec![player; self.sessions],
            finder: CutFinder::new(Cut::zero(self.shards), vec![Position::default(); self.shards]),
            frontier: Frontier::new(self.shards),
            previous: vec![],
            told_lost: vec![],
            failures: 0,
            lost_reports: 0,
            answered_after_told: false,
        };
        state.shards = ShardId::all(self.shards).map(|id| Shard::load(id, &state)).collect();
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use ShardStep::*;
        for player in 0..self.sessions {
            // Players are alike, so the first operation may as well be the first player's.
            if state.previous.len() < self.operations && player <= state.previous.len() {
                steps.extend(ShardId::all(self.shards).map(|id| Step::Run(player, id)));
            }
            steps.push(Step::CatchUp(player));
            steps.extend(state.players[player].is_told.then_some(Step::Acknowledge(player)));
        }
        for id in ShardId::all(self.shards) {
            let work = [Seal, Follow, Report, LoseReport, ReportAgain];
            let failure = [Suspect, Flush, Close, LearnOfRollback, Lapse, Load];
            steps.extend(work.into_iter().chain(failure).map(|step| Step::On(id, step)));
        }
        steps.extend(state.is_failing().then_some(Step::RollBack));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Run(player, id) => self.run(&mut state, player, id)?,
            Step::CatchUp(player) => self.catch_up(&mut state, player),
            Step::Acknowledge(player) => {
                let Player { session, ops, is_told } = &mut state.players[player];
                session.acknowledge(session.worldline().next(), &state.frontier).ok()?;
                ops.truncate(session.issued() as usize);
                *is_told = false;
            }
            Step::On(id, step) => self.step_shard(&mut state, id, step)?,
            Step::RollBack => state.roll_back(),
        }
        state.finder.advance();
        state.frontier.cut.clone_from(state.finder.cut());
        let alive = state.shards.iter().filter(|shard| shard.life != Life::Dead);
        let oldest = alive.map(|shard| shard.worldline).min();
        let oldest = oldest.filter(|_| self.has(Rule::FenceBeforeTelling));
        state.frontier.fenced = oldest.unwrap_or(state.frontier.worldline);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, state: &State| {
                let mut logs = state.shards.iter().zip(state.finder.positions());
                logs.all(|(shard, &position)| shard.disk.starts_with(&read(position)))
            }),
            Property::always(CLOSED, |_, state: &State| {
                let mut ops = (1..).zip(&state.previous).filter(|(op, _)| state.is_committed(*op));
                ops.all(|(_, previous)| previous.is_none_or(|op| state.is_committed(op)))
            }),
            Property::always(COMMITTED, |_, state: &State| {
                state.players.iter().all(|Player { session, ops, .. }| {
                    ops[..session.committed() as usize].iter().all(|&op| state.is_committed(op))
                })
            }),
            Property::always(LOST, |_, state: &State| {
                !state.told_lost.iter().any(|&op| state.is_committed(op))
            }),
            Property::always(REFUSED, |_, state: &State| !state.answered_after_told),
            Property::sometimes("a session is told", |_, state: &State| {
                !state.told_lost.is_empty()
            }),
            Property::sometimes("the cut passes a failed shard", |_, state: &State| {
                let recovery = state.frontier.recoveries.values().next_back();
                state.shards.iter().any(|shard| shard.belief == Belief::Evicted)
                    && recovery.is_some_and(|recovery| recovery.cut != state.frontier.cut)
            }),
        ]
    }
}

const DURABLE: &str = "the cut is on disk";
const CLOSED: &str = "what is committed has its predecessor committed";
const COMMITTED: &str = "what a session hears is committed is in a committed log";
const LOST: &str = "what a session hears is lost is never committed";
const REFUSED: &str = "a session that has been told is refused until it acknowledges";

const SMALL: Cluster = Cluster {
    shards: 2,
    sessions: 1,
    operations: 3,
    last_version: 2,
    failures: 1,
    lost_reports: 0,
    without: None,
};

#[test]
fn two_sessions_keep_exact_prefixes_through_a_failure() {
    prove(Cluster { sessions: 2, ..SMALL });
}

#[test]
fn a_session_keeps_an_exact_prefix_through_two_failures() {
    prove(Cluster { failures: 2, ..SMALL });
}

#[test]
fn a_session_keeps_an_exact_prefix_when_a_report_is_lost() {
    prove(Cluster { lost_reports: 1, ..SMALL });
}

#[test]
fn a_flush_of_two_shards_spares_only_what_does_not_need_the_third() {
    prove(Cluster { shards: 3, last_version: 1, ..SMALL });
}

#[test]
fn every_rule_of_the_cut_is_needed() {
    for (rule, property) in [
        (Rule::RecordDependencies, CLOSED),
        (Rule::PersistBeforeReporting, DURABLE),
        (Rule::UnbrokenChains, CLOSED),
        (Rule::StopWhenFlushing, COMMITTED),
        (Rule::CloseOnlyOnceReported, COMMITTED),
        (Rule::FreezeOnlyAtTheRollback, CLOSED),
        (Rule::RestartForcesRollback, COMMITTED),
        (Rule::IgnoreOldReports, LOST),
        (Rule::RefuseOldWorldLines, CLOSED),
        (Rule::JudgeByOwnCut, COMMITTED),
        (Rule::FenceBeforeTelling, REFUSED),
    ] {
        let sessions = if rule == Rule::JudgeByOwnCut { 2 } else { 1 };
        let shards = if rule == Rule::IgnoreOldReports { 3 } else { 2 };
        refute(
            Cluster { shards, sessions, lost_reports: 1, without: Some(rule), ..SMALL },
            property,
        );
    }
}
