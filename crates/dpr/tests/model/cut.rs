//! The cut and rollback: shards that run, seal, persist and fail in every order.
//!
//! A log position here spells out the operations before it, so the properties compare what
//! sessions are told with what the committed logs really hold, and never trust version numbers.
//!
//! A shard's process may also be killed, and its successor then adopts its tail. The model leaves out
//! receipts, the copies and the tail's encoding, which the simulator covers.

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
    PublishBeforeReplying,
    AdoptWithEveryDependency,
    AdoptInTheTailsWorldLine,
    AdoptBeforeClosing,
    ReleaseOnceCommitted,
}

#[derive(Clone, Copy)]
struct Cluster {
    shards: usize,
    sessions: usize,
    operations: usize,
    last_version: u64,
    failures: u8,
    lost_reports: u8,
    kills: u8,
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

/// Which process has the shard.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Process {
    Loaded,
    /// It has been admitted in a killed one's place, and has not heard so.
    Successor,
    /// It has the tail's versions and no data.
    Adopter,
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
    process: Process,
    /// For each operation since the load, its version and the log's length after it.
    tail: Vec<(Version, usize)>,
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
            process: Process::Loaded,
            tail: vec![],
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
        self.tail.clear();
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
    kills: u8,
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
    Kill,
    Adopt,
    Release,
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
        if shard.life == Life::Dead || shard.process != Process::Loaded || is_stopped || is_refused
        {
            return None;
        }
        let after = player.session.after();
        shard.advance_to(after.map_or(Version(0), |edge| edge.version));
        shard.versions.record(after.filter(|_| self.has(Rule::RecordDependencies)), NOW);
        state.previous.push(player.ops.last().copied());
        let op = state.previous.len() as Op;
        shard.memory.push(op);
        shard.tail.extend((self.kills > 0).then_some((shard.versions.open(), shard.memory.len())));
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

    /// Builds the versions again from the tail alone, as `Shard::adopt` does in the worker.
    fn adopt(&self, state: &mut State, id: ShardId) {
        let shard = &mut state.shards[id.index()];
        if !self.has(Rule::PublishBeforeReplying) && shard.versions.is_used() {
            shard.tail.pop();
        }
        let (base, position) = shard.versions.committed();
        let mut versions = Versions::new(id, self.shards, base, position);
        let mut length = position.offset as usize;
        for run in shard.tail.chunk_by(|a, b| a.0 == b.0).filter(|run| run[0].0 > base) {
            let (version, end) = run[run.len() - 1];
            versions.advance_to(version, NOW, || unreachable!("the one before is sealed"));
            versions.record(None, NOW);
            for on in ShardId::all(self.shards).filter(|_| self.has(Rule::AdoptWithEveryDependency))
            {
                versions.record(Some(Edge { shard: on, version }), NOW);
            }
            let (position, undo) =
                (spell(&shard.memory[..end]), std::mem::replace(&mut length, end));
            versions.advance_to(version.next(), NOW, || Checkpoint { position, bytes: 0, undo });
        }
        shard.memory.truncate(length);
        (shard.versions, shard.sealed, shard.process) = (versions, length, Process::Adopter);
        if !self.has(Rule::AdoptInTheTailsWorldLine) {
            shard.worldline = state.frontier.worldline;
        } else if shard.worldline == state.frontier.worldline {
            shard.versions.commit(state.frontier.cut[id], drop);
        }
    }

    /// Most steps are not, and copying a state to find that out would be most of the check's time.
    fn is_enabled(&self, state: &State, id: ShardId, step: ShardStep) -> bool {
        let (shard, is_failing) = (&state.shards[id.index()], state.is_failing());
        let is_current = shard.worldline == state.frontier.worldline;
        let is_alive = shard.life != Life::Dead;
        let is_trusted = is_current && shard.belief == Belief::InService;
        let is_successor = shard.process == Process::Successor;
        match step {
            ShardStep::Kill => is_alive && state.kills < self.kills,
            ShardStep::Adopt => is_successor,
            ShardStep::Close if is_successor => {
                is_failing && is_trusted && !self.has(Rule::AdoptBeforeClosing)
            }
            // It may as well have adopted first, which tells nobody anything.
            _ if is_successor => false,
            ShardStep::Release => shard.process == Process::Adopter && is_trusted && !is_failing,
            ShardStep::Seal => {
                shard.versions.is_used() && shard.versions.open().0 <= self.last_version
            }
            ShardStep::Follow => is_trusted && shard.versions.open() < state.highest(),
            ShardStep::Report => is_alive,
            ShardStep::LoseReport => is_trusted && state.lost_reports < self.lost_reports,
            ShardStep::ReportAgain => is_trusted && state.lost_reports > 0,
            ShardStep::Suspect => {
                shard.belief == Belief::InService && state.failures < self.failures
            }
            ShardStep::Flush => is_failing && is_trusted && shard.life == Life::Serving,
            ShardStep::Close => {
                is_trusted && shard.life == Life::Flushing && self.is_reported(state, id)
            }
            ShardStep::LearnOfRollback => !is_current && shard.belief != Belief::Evicted,
            ShardStep::Lapse => shard.belief == Belief::Evicted,
            ShardStep::Load => !is_alive || !self.has(Rule::RestartForcesRollback),
        }
    }

    fn is_reported(&self, state: &State, id: ShardId) -> bool {
        let versions = &state.shards[id.index()].versions;
        versions.oldest_uncommitted().is_none()
            || state.finder.persisted(id).next() >= versions.open()
            || !self.has(Rule::CloseOnlyOnceReported)
    }

    fn step_shard(&self, state: &mut State, id: ShardId, step: ShardStep) -> Option<()> {
        let (highest, is_reported) = (state.highest(), self.is_reported(state, id));
        let shard = &mut state.shards[id.index()];
        let open = shard.versions.open();
        match step {
            ShardStep::Kill => {
                (shard.process, shard.life) = (Process::Successor, Life::Serving);
                state.kills += 1;
            }
            ShardStep::Adopt => self.adopt(state, id),
            ShardStep::Release => {
                shard.versions.commit(state.frontier.cut[id], drop);
                let is_early = is_reported && !self.has(Rule::ReleaseOnceCommitted);
                (shard.versions.oldest_uncommitted().is_none() || is_early).then_some(())?;
                shard.belief = Belief::Evicted;
                state.finder.set_in_service(id, false);
            }
            ShardStep::Seal => shard.advance_to(open.next()),
            ShardStep::Follow => shard.advance_to(highest),
            ShardStep::Report => self.report(state, id, true)?,
            ShardStep::LoseReport => {
                state.lost_reports += 1;
                self.report(state, id, false)?;
            }
            ShardStep::ReportAgain => {
                shard.versions.commit(state.frontier.cut[id], drop);
                shard.versions.report_again();
            }
            ShardStep::Suspect => {
                state.failures += 1;
                shard.belief = Belief::Suspected;
                if !self.has(Rule::FreezeOnlyAtTheRollback) {
                    state.finder.set_in_service(id, false);
                }
            }
            ShardStep::Flush => {
                shard.life = Life::Flushing;
                if shard.versions.is_used() {
                    shard.advance_to(open.next());
                }
            }
            ShardStep::Close => state.finder.close(id, Version(highest.0 - 1)),
            ShardStep::LearnOfRollback => shard.roll_back(id, &state.frontier),
            ShardStep::Lapse => {
                // Nothing of a dead shard matters but its disk, so such states are made equal.
                let disk = std::mem::take(&mut shard.disk);
                let (life, belief, worldline) = (Life::Dead, Belief::Evicted, WorldLine(0));
                state.shards[id.index()] =
                    Shard { life, belief, worldline, disk, ..Shard::load(id, state) };
            }
            ShardStep::Load => {
                state.shards[id.index()] = Shard::load(id, state);
                state.finder.set_in_service(id, true);
            }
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
            kills: 0,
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
            let failure =
                [Suspect, Flush, Close, LearnOfRollback, Lapse, Load, Kill, Adopt, Release];
            let enabled =
                work.into_iter().chain(failure).filter(|&it| self.is_enabled(state, id, it));
            steps.extend(enabled.map(|step| Step::On(id, step)));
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
            Property::sometimes(
                "a tail is committed and released",
                |model: &Self, state: &State| {
                    let is_done =
                        |it: &Shard| it.process == Process::Adopter && it.belief == Belief::Evicted;
                    model.kills == 0
                        || state.failures == 0
                            && state.shards.iter().any(|it| is_done(it) && !it.tail.is_empty())
                },
            ),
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
    kills: 0,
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

#[test]
fn a_session_keeps_an_exact_prefix_through_two_kills_and_a_failure() {
    prove(Cluster { kills: 2, ..SMALL });
}

#[test]
fn every_rule_of_the_tail_is_needed() {
    for (rule, property) in [
        (Rule::PublishBeforeReplying, COMMITTED),
        (Rule::AdoptWithEveryDependency, CLOSED),
        (Rule::AdoptInTheTailsWorldLine, LOST),
        (Rule::AdoptBeforeClosing, COMMITTED),
        (Rule::ReleaseOnceCommitted, COMMITTED),
    ] {
        let size = match rule {
            Rule::AdoptInTheTailsWorldLine => {
                Cluster { shards: 3, operations: 2, last_version: 1, ..SMALL }
            }
            _ => SMALL,
        };
        refute(Cluster { kills: 1, without: Some(rule), ..size }, property);
    }
}
