//! Exactly once: one session writes to one shard, while any attempt may be delayed for ever.
//!
//! An *disk job* is a command in the hands of a gateway or a native client, which may send it twice.
//! The application gives up on a disk job by starting another with `RETRY`; the first goes on.
//! A stock client does the same unseen, with another `DO`: a *repeat*.

use std::time::Duration;

use stateright::{Model, Property};
use tidemark_dpr::{ClientId, *};

use crate::{prove, refute};

const NOW: Time = Time(0);
const SHARD: ShardId = ShardId(0);
const SESSION: SessionId = SessionId(1);

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    PinRepeats,
    AnswerRetryOnceCommitted,
    RetryNamesThePinsVersion,
    HintMatchesWorldLine,
    RefuseOldWorldLines,
    UndoReceipts,
    RefuseBelowTheHorizon,
    KeepTheSerial,
    LeaveTombstones,
    DoubtForgottenWrites,
    DoubtLostWrites,
}

#[derive(Clone, Copy)]
struct Retries {
    is_native: bool,
    writes: u8,
    retries: u8,
    repeats: u8,
    resends: u8,
    rollbacks: u32,
    may_expire: bool,
    /// Whether the token may follow a rollback between two writes, as it does by a read or an `ACK`.
    may_renew: bool,
    without: Option<Rule>,
}

/// The application's writes are numbered from 1, and never renumbered.
type Write = u8;

#[derive(Clone, Debug, PartialEq, Hash)]
struct DiskJob {
    write: Write,
    session: Session,
    made_in: WorldLine,
    attempt: Attempt,
    /// The world-line in which it was last sent.
    sent_in: Option<WorldLine>,
    /// A `RETRY`'s answer, held until its version is committed.
    held: Option<(Version, u8)>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Request {
    disk_job: usize,
    worldline: WorldLine,
    made_in: WorldLine,
    write: Write,
    claim: Claim,
    /// Whether its sender still listens for the reply.
    is_awaited: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    frontier: Frontier,
    versions: Versions<(usize, ReceiptsUndo)>,
    receipts: Receipts,
    losses: Losses,
    /// The writes that have taken effect. Each replies with its place here.
    applied: Vec<Write>,
    sealed: usize,
    token: Session,
    /// The answered writes that are not known to be lost, with their replies.
    answered: Vec<(Write, u8)>,
    told_lost: Vec<Write>,
    writes: Write,
    /// Only the last can answer the application, and only while it waits.
    disk_jobs: Vec<DiskJob>,
    is_waiting: bool,
    requests: Vec<Request>,
    hints: Vec<(WorldLine, u64)>,
    retries: u8,
    resends: u8,
    repeated: Vec<Write>,
    /// An attempt that the application was waiting for has been called stale.
    is_refused: bool,
    has_expired: bool,
    has_dropped_tombstones: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Do,
    Retry,
    Repeat,
    Send(usize),
    Deliver(usize),
    AnswerHeld,
    Hint(usize),
    Acknowledge,
    Renew,
    Seal,
    Commit,
    RollBack,
    Expire,
    DropTombstones,
}

impl State {
    fn start(&mut self, attempt: Attempt) {
        let (write, session) = (self.writes, self.token.clone());
        let made_in = session.worldline();
        self.disk_jobs.push(DiskJob {
            write,
            session,
            made_in,
            attempt,
            sent_in: None,
            held: None,
        });
        self.is_waiting = true;
    }

    fn answer(&mut self, version: Version, reply: u8, is_native: bool) {
        // A disk job that has answered sends nothing more.
        let disk_job = self.disk_jobs.pop().expect("one is awaited");
        self.token = disk_job.session;
        self.token.record(Edge { shard: SHARD, version }, 1, NOW);
        self.answered.push((disk_job.write, reply));
        self.hints.extend((!is_native).then_some((self.token.worldline(), self.token.issued())));
        self.stop_waiting();
    }

    fn stop_waiting(&mut self) {
        self.is_waiting = false;
        self.requests.iter_mut().for_each(|request| request.is_awaited = false);
    }

    fn seal(&mut self) {
        self.versions.advance_to(self.versions.open().next(), NOW, || {
            let length = std::mem::replace(&mut self.sealed, self.applied.len());
            let undo = (length, self.receipts.seal(&mut Vec::new()));
            Checkpoint { position: Position::default(), bytes: 0, undo }
        });
    }

    /// A change to the receipts is logged like any other.
    fn note_change(&mut self) {
        if self.receipts.is_changed() {
            self.versions.record(None, NOW);
        }
    }
}

impl Retries {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Sending again is free after a rollback; otherwise it takes a broken link.
    fn send(&self, state: &mut State, index: usize) -> Option<()> {
        let disk_job = &mut state.disk_jobs[index];
        (disk_job.session.catch_up(&state.frontier) == Standing::Current).then_some(())?;
        let worldline = disk_job.session.worldline();
        if disk_job.sent_in == Some(worldline) {
            state.resends = Some(state.resends + 1).filter(|&n| n <= self.resends)?;
        }
        if disk_job.sent_in.replace(worldline).is_some() && disk_job.attempt == Attempt::First {
            disk_job.attempt = Attempt::Again;
        }
        disk_job.held = None;
        let serial = disk_job.write + if self.has(Rule::KeepTheSerial) { 0 } else { state.resends };
        let (caller, number) = match self.is_native {
            true => (Caller::Slot(ClientId(7), 0), u64::from(serial)),
            false => (Caller::Session(SESSION), disk_job.session.issued() + 1),
        };
        let (write, attempt, made_in) = (disk_job.write, disk_job.attempt, disk_job.made_in);
        // Different writes may well be the same command, but then a lost repeat can stand for the next.
        let fingerprint = if self.repeats > 0 { write.into() } else { 0 };
        let claim = Claim { caller, number, fingerprint, stamp: Stamp(write.into()), attempt };
        let own = state.requests.iter_mut().filter(|request| request.disk_job == index);
        own.for_each(|request| request.is_awaited = false);
        state.requests.push(Request {
            disk_job: index,
            worldline,
            made_in,
            write,
            claim,
            is_awaited: true,
        });
        Some(())
    }

    fn deliver(&self, state: &mut State, index: usize) {
        let Request { disk_job, worldline, made_in, write, mut claim, is_awaited } =
            state.requests.remove(index);
        if worldline != state.frontier.worldline && self.has(Rule::RefuseOldWorldLines) {
            return;
        }
        let is_retry = claim.attempt == Attempt::Retry;
        match self.without {
            Some(Rule::PinRepeats) => claim.attempt = Attempt::First,
            Some(Rule::RetryNamesThePinsVersion) if is_retry => claim.attempt = Attempt::Again,
            Some(Rule::RefuseBelowTheHorizon) if state.has_expired => claim.stamp = Stamp(99),
            // No tombstone is looked for above the stamps that it was left with.
            Some(Rule::LeaveTombstones) if !is_awaited => claim.stamp = Stamp(99),
            _ => {}
        }
        let is_awaited = is_awaited && state.is_waiting && disk_job + 1 == state.disk_jobs.len();
        let open = state.versions.open();
        let is_forgotten = state.receipts.may_have_forgotten(SESSION, claim.stamp);
        let may_be_late = (is_forgotten && self.has(Rule::DoubtForgottenWrites))
            || (state.losses.may_include(SESSION, made_in) && self.has(Rule::DoubtLostWrites));
        let (version, reply) = match state.receipts.check(&claim, open) {
            Verdict::Stale => return state.is_refused |= is_awaited,
            Verdict::Repeat { version, replies } => (version, replies[0]),
            Verdict::New if may_be_late && !(is_retry || self.is_native) => return,
            Verdict::New => {
                let reply = state.applied.len() as u8;
                state.applied.push(write);
                state.receipts.record(&claim, open, &[reply]);
                (open, reply)
            }
        };
        state.versions.record(None, NOW);
        if !is_awaited {
            return;
        }
        if is_retry && self.has(Rule::AnswerRetryOnceCommitted) {
            state.disk_jobs[disk_job].held = Some((version, reply));
        } else if state.resends < self.resends
            || state.retries < self.retries
            || state.repeated.len() < self.repeats.into()
        {
            // The reply may yet be lost, so taking it is a step of its own.
            state.disk_jobs[disk_job].held = Some((version, reply));
        } else {
            state.answer(version, reply, self.is_native);
        }
    }

    fn answer_held(&self, state: &mut State) -> Option<()> {
        let disk_job = state.disk_jobs.last().filter(|_| state.is_waiting)?;
        let (version, reply) = disk_job.held?;
        if disk_job.attempt == Attempt::Retry && self.has(Rule::AnswerRetryOnceCommitted) {
            state.frontier.cut_of(disk_job.sent_in?)?.covers(SHARD, version).then_some(())?;
        }
        state.answer(version, reply, self.is_native);
        Some(())
    }

    fn acknowledge(&self, state: &mut State) -> Option<()> {
        let Standing::Lost(loss) = state.token.catch_up(&state.frontier) else { return None };
        state.told_lost.extend(state.answered.drain(loss.kept as usize..).map(|(write, _)| write));
        if state.is_waiting {
            state.told_lost.push(state.writes);
            state.disk_jobs.pop();
        }
        state.stop_waiting();
        state.token.acknowledge(loss.worldline, &state.frontier).ok()
    }

    fn roll_back(&self, state: &mut State) {
        state.seal();
        state.versions.roll_back(|(length, undo)| {
            state.applied.truncate(length);
            state.losses.note(&undo, state.frontier.worldline.next());
            if self.has(Rule::UndoReceipts) {
                state.receipts.undo(undo);
            }
        });
        state.sealed = state.applied.len();
        let frontier = &mut state.frontier;
        let recovery = Recovery::new(frontier.cut.clone(), WallTime(0));
        frontier.recoveries.insert(frontier.worldline, recovery.into());
        frontier.worldline = frontier.worldline.next();
        frontier.fenced = frontier.worldline;
    }

    /// Every receipt expires, however new it is.
    fn expire(state: &mut State) {
        let (stamp, retention, tombstones) = (Stamp(99), Duration::ZERO, Default::default());
        state.receipts.sweep(
            Sweep {
                now: NOW,
                cluster_uptime: NOW,
                stamp,
                retention,
                is_short_of_memory: false,
                tombstones,
            },
            2,
        );
        state.has_expired = true;
    }

    /// Time passes while memory is short.
    fn drop_tombstones(state: &mut State) {
        let (stamp, retention, tombstones) = (Stamp(0), Duration::MAX, Default::default());
        for now in [NOW, NOW + MIN_TOMBSTONE_LIFE] {
            state.receipts.sweep(
                Sweep {
                    now,
                    cluster_uptime: now,
                    stamp,
                    retention,
                    is_short_of_memory: true,
                    tombstones,
                },
                2,
            );
        }
        state.has_dropped_tombstones = true;
    }
}

impl Model for Retries {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            frontier: Frontier::new(1),
            versions: Versions::new(SHARD, 1, Version(0), Position::default()),
            receipts: Receipts::default(),
            losses: Losses::since(WorldLine(1)),
            applied: vec![],
            sealed: 0,
            token: Session::new(SESSION),
            answered: vec![],
            told_lost: vec![],
            writes: 0,
            disk_jobs: vec![],
            is_waiting: false,
            requests: vec![],
            hints: vec![],
            retries: 0,
            resends: 0,
            repeated: vec![],
            is_refused: false,
            has_expired: false,
            has_dropped_tombstones: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_sealed = state.frontier.cut[SHARD].next() < state.versions.open();
        let is_doing = state.disk_jobs.last().is_some_and(|it| it.attempt != Attempt::Retry);
        let may_repeat = is_doing && state.repeated.len() < self.repeats.into();
        let may_drop = !(self.is_native || self.may_expire || state.has_dropped_tombstones)
            && state.receipts.is_empty()
            && !state.answered.is_empty();
        let possible = [
            (Step::Do, !state.is_waiting && state.writes < self.writes),
            (Step::Retry, state.is_waiting && state.retries < self.retries),
            (Step::Repeat, state.is_waiting && may_repeat),
            (Step::DropTombstones, may_drop),
            (Step::AnswerHeld, true),
            (Step::Acknowledge, true),
            (Step::Renew, self.may_renew && !state.is_waiting),
            (Step::Seal, state.versions.is_used() && !is_sealed),
            (Step::Commit, is_sealed),
            (Step::RollBack, state.frontier.worldline.0 <= self.rollbacks),
            (Step::Expire, self.may_expire && !state.has_expired),
        ];
        steps.extend(possible.into_iter().filter(|(_, is_possible)| *is_possible).map(|s| s.0));
        steps.extend((0..state.disk_jobs.len()).map(Step::Send));
        steps.extend((0..state.requests.len()).map(Step::Deliver));
        steps.extend((0..state.hints.len()).map(Step::Hint));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Do => {
                state.writes += 1;
                state.start(Attempt::First);
            }
            Step::Retry => {
                state.retries += 1;
                state.start(Attempt::Retry);
            }
            Step::Repeat => {
                state.repeated.push(state.writes);
                state.start(Attempt::First);
            }
            Step::DropTombstones => Self::drop_tombstones(&mut state),
            Step::Send(disk_job) => self.send(&mut state, disk_job)?,
            Step::Deliver(request) => self.deliver(&mut state, request),
            Step::AnswerHeld => self.answer_held(&mut state)?,
            Step::Hint(index) => {
                let (worldline, number) = state.hints.remove(index);
                if worldline == state.frontier.worldline || !self.has(Rule::HintMatchesWorldLine) {
                    state.receipts.release(Caller::Session(SESSION), number, state.versions.open());
                }
            }
            Step::Acknowledge => self.acknowledge(&mut state)?,
            Step::Renew => _ = state.token.catch_up(&state.frontier),
            Step::Seal => state.seal(),
            Step::Commit => {
                state.frontier.cut[SHARD] = state.frontier.cut[SHARD].next();
                state.versions.commit(state.frontier.cut[SHARD], drop);
            }
            Step::RollBack => self.roll_back(&mut state),
            Step::Expire => Self::expire(&mut state),
        }
        state.note_change();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, state: &State| state.applied.is_sorted_by(|a, b| a < b)),
            Property::always(LOST, |_, state: &State| {
                state.told_lost.iter().all(|write| !state.applied.contains(write))
            }),
            Property::always(REPLY, |_, state: &State| {
                let mut token = state.token.clone();
                let kept = match token.catch_up(&state.frontier) {
                    Standing::Lost(loss) => loss.kept,
                    _ => token.issued(),
                };
                let mut kept = state.answered[..kept as usize].iter();
                kept.all(|(write, reply)| state.applied.get(usize::from(*reply)) == Some(write))
            }),
            Property::always(SERVED, |_, state: &State| !state.is_refused || state.has_expired),
            Property::sometimes("every write lands after a loss", |model: &Self, state: &State| {
                !state.told_lost.is_empty() && state.applied.contains(&model.writes)
            }),
        ]
    }
}

const ONCE: &str = "writes take effect once each, in order";
const LOST: &str = "a write that was reported lost stays lost";
const SERVED: &str = "the newest token is never called stale";
const REPLY: &str = "a surviving write got the reply of its one execution";

const TOKEN: Retries = Retries {
    is_native: false,
    writes: 2,
    retries: 1,
    repeats: 0,
    resends: 1,
    rollbacks: 1,
    may_expire: false,
    may_renew: false,
    without: None,
};
const STOCK: Retries = Retries { retries: 0, repeats: 1, ..TOKEN };
const NATIVE: Retries = Retries { is_native: true, retries: 0, writes: 3, resends: 2, ..TOKEN };

#[test]
fn a_tokens_write_takes_effect_once_however_late_an_attempt_arrives() {
    prove(Retries { retries: 2, ..TOKEN });
    prove(Retries { retries: 2, resends: 0, may_renew: true, ..TOKEN });
}

#[test]
fn a_tokens_write_takes_effect_once_through_two_rollbacks() {
    prove(Retries { rollbacks: 2, resends: 0, ..TOKEN });
}

#[test]
fn a_repeated_do_takes_effect_once_however_late_an_attempt_arrives() {
    prove(STOCK);
    prove(Retries { retries: 1, resends: 0, may_renew: true, ..STOCK });
    prove(Retries { repeats: 2, resends: 0, ..STOCK });
    prove(Retries { retries: 1, resends: 0, may_expire: true, ..STOCK });
}

#[test]
fn a_write_takes_effect_once_even_if_its_receipt_expires_early() {
    prove(Retries { may_expire: true, ..TOKEN });
    prove(Retries { may_expire: true, resends: 1, ..NATIVE });
}

#[test]
fn a_native_write_takes_effect_once_in_its_slot() {
    prove(Retries { rollbacks: 2, ..NATIVE });
}

#[test]
fn every_rule_of_retries_is_needed() {
    for (model, rule, property) in [
        (TOKEN, Rule::PinRepeats, ONCE),
        (TOKEN, Rule::AnswerRetryOnceCommitted, LOST),
        // Only a late `RETRY` gets past the doubt that a dropped tombstone leaves.
        (
            Retries { retries: 2, resends: 0, may_renew: true, ..TOKEN },
            Rule::RetryNamesThePinsVersion,
            ONCE,
        ),
        (TOKEN, Rule::HintMatchesWorldLine, SERVED),
        (TOKEN, Rule::RefuseOldWorldLines, LOST),
        (TOKEN, Rule::UndoReceipts, REPLY),
        (Retries { may_expire: true, ..TOKEN }, Rule::RefuseBelowTheHorizon, ONCE),
        (NATIVE, Rule::KeepTheSerial, ONCE),
        (STOCK, Rule::LeaveTombstones, ONCE),
        (STOCK, Rule::DoubtForgottenWrites, ONCE),
        (STOCK, Rule::DoubtLostWrites, LOST),
    ] {
        refute(Retries { without: Some(rule), ..model }, property);
    }
}
