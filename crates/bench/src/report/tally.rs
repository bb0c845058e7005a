//! Raw counts. Those of threads add up to a process's, and those of processes to a run's.

use serde::{Deserialize, Serialize};

use super::Histogram;
use crate::model::Ledger;

/// How many wrong answers and errors are described. All are counted.
const MAX_COMPLAINTS: usize = 20;
const AFTER_RESTART: &str = "after the restart, ";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The measured window, tick by tick.
    pub ticks: Vec<Tick>,
    /// Operations of the window that were answered or committed after it. They count towards
    /// times but not towards the rate.
    pub overtime: Tick,
    pub realms: Vec<RealmTally>,
    pub purchase_wait_us: Histogram,
    /// Replies to all but the writes of states. It is empty unless those are large.
    pub small_reply_us: Histogram,
    pub offered_ops: f64,
    pub unsent_ops: u64,
    pub actions_taken_over: u64,
    pub logins: u64,
    pub debits: u64,
    pub debits_worked: u64,
    pub answers_checked: u64,
    pub audit_checks: u64,
    pub wrong_answers: u64,
    pub errors: u64,
    pub rollbacks: u32,
    pub sessions_rolled_back: u64,
    pub trades_finished: u64,
    pub ledger: Ledger,
    /// From the audit after a restart. It balances by itself, and is empty if there was none.
    pub ledger_after_restart: Ledger,
    pub complaints: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    pub reply_us: Histogram,
    pub commit_us: Histogram,
    /// The longest that a thread went without any answer while it was owed one.
    pub longest_gap_us: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RealmTally {
    pub commit_us: Histogram,
    pub lost_ops: u64,
}

impl Tick {
    pub fn merge(&mut self, other: &Tick) {
        self.reply_us.merge(&other.reply_us);
        self.commit_us.merge(&other.commit_us);
        self.longest_gap_us = self.longest_gap_us.max(other.longest_gap_us);
    }
}

impl Tally {
    #[cold]
    pub fn wrong(&mut self, describe: impl FnOnce() -> String) {
        self.wrong_answers += 1;
        if self.complaints.len() < MAX_COMPLAINTS {
            self.complaints.push(describe());
        }
    }

    /// Errors take at most half of the descriptions, so that they cannot hide a wrong answer.
    #[cold]
    pub fn error(&mut self, describe: impl FnOnce() -> String) {
        self.errors += 1;
        if self.complaints.len() < MAX_COMPLAINTS / 2 {
            self.complaints.push(describe());
        }
    }

    /// Marks an audit's findings as those of the second.
    pub fn after_restart(mut self) -> Tally {
        self.complaints.iter_mut().for_each(|it| it.insert_str(0, AFTER_RESTART));
        Tally { ledger: Ledger::default(), ledger_after_restart: self.ledger, ..self }
    }

    /// What is wrong with the ledgers, once every part has been merged.
    pub fn imbalances(&self) -> Vec<String> {
        let [first, second] =
            [self.ledger, self.ledger_after_restart].map(|it| it.imbalances(self.errors > 0));
        first.into_iter().chain(second.iter().map(|it| format!("{AFTER_RESTART}{it}"))).collect()
    }

    pub fn merge(&mut self, other: &Tally) {
        merge_each(&mut self.ticks, &other.ticks, Tick::merge);
        merge_each(&mut self.realms, &other.realms, |realm, other| {
            realm.commit_us.merge(&other.commit_us);
            realm.lost_ops += other.lost_ops;
        });
        self.overtime.merge(&other.overtime);
        self.purchase_wait_us.merge(&other.purchase_wait_us);
        self.small_reply_us.merge(&other.small_reply_us);
        self.offered_ops += other.offered_ops;
        self.unsent_ops += other.unsent_ops;
        self.actions_taken_over += other.actions_taken_over;
        self.logins += other.logins;
        self.debits += other.debits;
        self.debits_worked += other.debits_worked;
        self.answers_checked += other.answers_checked;
        self.audit_checks += other.audit_checks;
        self.wrong_answers += other.wrong_answers;
        self.errors += other.errors;
        self.rollbacks = self.rollbacks.max(other.rollbacks);
        self.sessions_rolled_back += other.sessions_rolled_back;
        self.trades_finished += other.trades_finished;
        self.ledger.merge(&other.ledger);
        self.ledger_after_restart.merge(&other.ledger_after_restart);
        self.complaints.extend_from_slice(&other.complaints);
        self.complaints.truncate(MAX_COMPLAINTS);
    }
}

fn merge_each<T: Default>(sums: &mut Vec<T>, parts: &[T], merge: impl Fn(&mut T, &T)) {
    sums.resize_with(sums.len().max(parts.len()), T::default);
    sums.iter_mut().zip(parts).for_each(|(sum, part)| merge(sum, part));
}
