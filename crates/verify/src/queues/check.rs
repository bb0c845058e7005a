//! Holds what the queue workload's clients saw against its final state.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_dpr::Time;

use super::{Attempt, Ending, Fate, Final, Job, Ledger, QUEUES, Subscription};
use crate::checker::{Rule, Violation};
use crate::history::History;

/// With no fault, a consumer is not left waiting this long beside a job. It is less than the time after
/// which a blocked request is sent again unasked, so a lost wake-up shows.
const LONGEST_WAKE: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QueueTally {
    pub jobs_taken: u64,
    pub messages_heard: u64,
    pub subscribers_disconnected: u64,
    pub increments: u64,
    pub watches_broken: u64,
}

impl std::ops::Add for QueueTally {
    type Output = QueueTally;

    fn add(self, other: QueueTally) -> QueueTally {
        QueueTally {
            jobs_taken: self.jobs_taken + other.jobs_taken,
            messages_heard: self.messages_heard + other.messages_heard,
            subscribers_disconnected: self.subscribers_disconnected
                + other.subscribers_disconnected,
            increments: self.increments + other.increments,
            watches_broken: self.watches_broken + other.watches_broken,
        }
    }
}

/// Nothing, if there were no queues.
impl std::fmt::Display for QueueTally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let QueueTally {
            jobs_taken,
            messages_heard,
            subscribers_disconnected,
            increments,
            watches_broken,
        } = self;
        if *self == QueueTally::default() {
            return Ok(());
        }
        writeln!(
            f,
            "{jobs_taken} jobs taken, {messages_heard} messages heard, {subscribers_disconnected} subscribers \
             disconnected, {increments} watched increments, {watches_broken} refused by a watch"
        )
    }
}

struct Checker<'a> {
    history: &'a History,
    ledger: &'a Ledger,
    violations: Vec<Violation>,
    tally: QueueTally,
}

pub fn check(history: &History) -> (Vec<Violation>, QueueTally) {
    let ledger = &history.queues;
    let mut checker =
        Checker { history, ledger, violations: Vec::new(), tally: QueueTally::default() };
    ledger.surprises.iter().for_each(|it| checker.object(Rule::Protocol, it.clone()));
    if !ledger.pushes.is_empty() && ledger.finals.len() < QUEUES {
        checker.object(Rule::Progress, "the queues could not be read at the end".to_owned());
    }
    for (queue, end) in ledger.finals.iter().enumerate() {
        let places: BTreeMap<Job, usize> = end.log.iter().copied().zip(0..).collect();
        checker.check_pushes(queue, end, &places);
        checker.check_pops(queue, end);
        checker.check_increments(queue, end);
        for subscription in ledger.subscriptions.iter().filter(|it| it.queue == queue) {
            checker.check_subscription(subscription, end, &places);
        }
    }
    (checker.violations, checker.tally)
}

fn of_queue(attempts: &[Attempt], queue: usize) -> impl Iterator<Item = (usize, &Attempt)> {
    attempts.iter().enumerate().filter(move |(_, attempt)| attempt.queue == queue)
}

impl Checker<'_> {
    fn object(&mut self, rule: Rule, summary: String) {
        self.violations.push(Violation { rule, summary, evidence: Vec::new() });
    }

    fn is_near_fault(&self, from: Time, to: Time) -> bool {
        self.history
            .faults
            .iter()
            .any(|it| it.began <= to && from <= it.ended + self.history.recovery)
    }

    fn check_pushes(&mut self, queue: usize, end: &Final, places: &BTreeMap<Job, usize>) {
        if places.len() < end.log.len() {
            self.object(Rule::ExactlyOnce, format!("queue {queue} has a job twice: {:?}", end.log));
        }
        for (job, push) in of_queue(&self.ledger.pushes, queue) {
            match (push.fate, places.contains_key(&job)) {
                (Fate::Done(_), false)
                    if push.is_durable
                        || !self.is_near_fault(push.sent, push.ended + LONGEST_WAKE) =>
                {
                    self.object(Rule::AnswerIsFinal, format!("job {job} is lost: {push:?}"));
                }
                (Fate::NotRun, true) => {
                    self.object(Rule::NotExecuted, format!("job {job} was pushed: {push:?}"))
                }
                _ => {}
            }
        }
    }

    fn check_pops(&mut self, queue: usize, end: &Final) {
        let pops: Vec<_> = of_queue(&self.ledger.pops, queue).zip(&end.taken).collect();
        for &((number, pop), taken) in &pops {
            let rule = match (pop.fate, &taken[..]) {
                (Fate::Done(job), &[only]) if job == only => continue,
                (Fate::Done(_), []) if !pop.is_durable => continue,
                (Fate::Nil | Fate::NotRun | Fate::Unknown, []) | (Fate::Unknown, [_]) => continue,
                (Fate::Done(_), []) => Rule::AnswerIsFinal,
                (Fate::NotRun, _) => Rule::NotExecuted,
                _ => Rule::ExactlyOnce,
            };
            self.object(rule, format!("pop {number} took {taken:?}: {pop:?}"));
        }
        let takers: BTreeMap<Job, &Attempt> = pops
            .iter()
            .flat_map(|&((_, pop), taken)| taken.iter().map(move |&job| (job, pop)))
            .collect();
        let (gone, left) = end.log.split_at(end.log.len().saturating_sub(end.waiting.len()));
        let taken = end.taken.iter().map(Vec::len).sum::<usize>();
        if left != end.waiting
            || taken != gone.len()
            || !gone.iter().all(|it| takers.contains_key(it))
        {
            self.object(
                Rule::ExactlyOnce,
                format!("the jobs of queue {queue} do not add up: {end:?}"),
            );
        }
        self.tally.jobs_taken += taken as u64;
        for &job in &end.log {
            let (push, taker) = (self.ledger.pushes[job], takers.get(&job));
            if let Some(pop) = taker.filter(|it| it.ended + LONGEST_WAKE < push.sent)
                && !self.is_near_fault(pop.sent, push.ended)
            {
                self.object(
                    Rule::NotExecuted,
                    format!("job {job} went to a client that had left: {pop:?}"),
                );
            }
        }
        for &((number, pop), _) in
            pops.iter().filter(|((_, it), _)| it.ended - it.sent > LONGEST_WAKE)
        {
            let since = Time(pop.ended.0 - LONGEST_WAKE.as_nanos() as u64);
            let was_there = |job: &&Job| {
                let push = self.ledger.pushes[**job];
                let is_pushed = matches!(push.fate, Fate::Done(_)) && push.ended < since;
                is_pushed && takers.get(job).is_none_or(|taker| taker.ended >= pop.ended)
            };
            if let Some(job) =
                end.log.iter().find(was_there).filter(|_| !self.is_near_fault(pop.sent, pop.ended))
            {
                self.object(
                    Rule::Progress,
                    format!("pop {number} waited beside job {job}: {pop:?}"),
                );
            }
        }
    }

    fn check_increments(&mut self, queue: usize, end: &Final) {
        if !end.counted.iter().copied().eq(1..=end.counted.len()) {
            let summary = format!("a watched counter of queue {queue} went {:?}", end.counted);
            self.object(Rule::LinearizableKeys, summary);
        }
        for (_, increment) in of_queue(&self.ledger.increments, queue) {
            self.tally.watches_broken += u64::from(increment.fate == Fate::Nil);
            if matches!(increment.fate, Fate::Done(count) if increment.is_durable && count > end.counted.len())
            {
                self.object(Rule::AnswerIsFinal, format!("an increment is lost: {increment:?}"));
            }
        }
        self.tally.increments += end.counted.len() as u64;
    }

    /// From its confirmation on, it must have heard an unbroken run of the log.
    fn check_subscription(
        &mut self,
        it: &Subscription,
        end: &Final,
        places: &BTreeMap<Job, usize>,
    ) {
        self.tally.messages_heard += it.heard.len() as u64;
        let Some(confirmed) = it.confirmed else { return };
        if let Some(job) = it.heard.iter().find(|job| !places.contains_key(job)) {
            return self
                .object(Rule::Messages, format!("job {job} was heard of and rolled back: {it:?}"));
        }
        let pushes = &self.ledger.pushes;
        let first_owed = end.log.iter().position(|&job| pushes[job].sent > confirmed);
        let first_owed = first_owed.unwrap_or(end.log.len());
        // Those that were published while it was subscribing are not owed.
        let owed = &it.heard[it.heard.partition_point(|job| places[job] < first_owed)..];
        let is_in_order = it.heard.is_sorted_by(|a, b| places[a] < places[b]);
        let is_answered = |job: &Job| matches!(pushes[*job].fate, Fate::Done(_));
        let is_disturbed = self.is_near_fault(it.sent, it.ended);
        let flaw = if !is_in_order || !end.log[first_owed..].starts_with(owed) {
            "missed a message, or heard one twice or out of order"
        } else if it.ending == Ending::Complete
            && end.log[first_owed + owed.len()..]
                .iter()
                .any(|job| is_answered(job) && pushes[*job].ended + LONGEST_WAKE < it.ended)
        {
            "missed the last messages, and was not disconnected"
        } else if it.ending == Ending::Disconnected && !is_disturbed {
            "was disconnected with no fault"
        } else if it.heard.iter().any(|job| is_answered(job) && pushes[*job].ended < it.sent)
            && !is_disturbed
        {
            "heard what was published before it subscribed"
        } else {
            self.tally.subscribers_disconnected += u64::from(it.ending == Ending::Disconnected);
            return;
        };
        self.object(Rule::Messages, format!("a subscriber {flaw}: {it:?} of {:?}", end.log));
    }
}
