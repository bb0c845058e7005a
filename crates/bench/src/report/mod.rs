//! What a run found: raw counts that can be merged, and the figures that are printed from them.

mod histogram;
mod tally;
mod text;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

pub use self::histogram::{Histogram, Recorder};
pub use self::tally::{RealmTally, Tally, Tick};
use crate::random::Stripe;

/// One process's findings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub setup: Setup,
    pub part: Stripe,
    pub threads: u32,
    pub load_s: f64,
    pub audit_s: f64,
    pub server_cores: Option<f64>,
    pub tally: Tally,
}

/// What all parts of one run have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    /// Tells this run from any other, even with the same seed.
    pub run: u32,
    pub seed: u64,
    pub sessions: u32,
    pub players: u32,
    pub shards: usize,
    pub window_ms: u64,
    pub tick_ms: u64,
}

/// `docs/bench.md` explains each field.
#[derive(Debug, Serialize)]
pub struct Report {
    pub ops_per_s: u64,
    pub offered_ops_per_s: u64,
    pub unsent_ops: u64,
    pub actions_taken_over: u64,
    pub sessions: u32,
    pub players: u32,
    pub reply_us: Percentiles<u64>,
    pub small_reply_us: Percentiles<u64>,
    pub commit_ms: Percentiles<f64>,
    pub purchase_wait_ms: Percentiles<f64>,
    pub longest_gap_ms: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub server_cores: Option<f64>,
    pub answers_checked: u64,
    pub audit_checks: u64,
    pub wrong_answers: u64,
    pub errors: u64,
    pub lost_ops: u64,
    pub rollbacks: u32,
    pub sessions_rolled_back: u64,
    pub trades_finished_after_rollback: u64,
    pub debits_worked_share: Option<f64>,
    pub logins: u64,
    pub seed: u64,
    pub seconds: f64,
    pub threads: u32,
    pub shards: usize,
    pub load_s: f64,
    pub audit_s: f64,
    pub complaints: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub realms: Vec<Realm>,
    pub timeline: Vec<Moment>,
    /// Present if this is one part of several, whose ledger only `bench-merge` can balance.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub part: Option<Outcome>,
}

#[derive(Debug, Serialize)]
pub struct Percentiles<T> {
    pub p50: T,
    pub p99: T,
    pub p999: T,
    pub max: T,
}

#[derive(Debug, Serialize)]
pub struct Realm {
    pub commit_ms: Percentiles<f64>,
    pub lost_ops: u64,
}

#[derive(Debug, Serialize)]
pub struct Moment {
    pub at_ms: u64,
    pub ops_per_s: u64,
    pub reply_p99_us: u64, pub reply_p50_us: u64,
    pub commit_p99_ms: f64,
    pub longest_gap_ms: f64,
}

impl<T> Percentiles<T> {
    fn of(histogram: &Histogram, unit: impl Fn(u64) -> T) -> Percentiles<T> {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|at| unit(histogram.quantile(at)));
        Percentiles { p50, p99, p999, max }
    }
}

fn as_ms(us: u64) -> f64 {
    us as f64 / 1e3
}

impl Outcome {
    /// Joins every part of one run.
    pub fn merge(mut parts: Vec<Outcome>) -> Result<Outcome> {
        parts.sort_by_key(|outcome| outcome.part.first);
        let step = parts.len() as u32;
        let all = (0..step).map(|first| Stripe { first, step });
        ensure!(
            step > 0 && parts.iter().map(|outcome| outcome.part).eq(all),
            "give the report of each part exactly once"
        );
        let mut whole = parts.remove(0);
        for part in parts {
            ensure!(part.setup == whole.setup, "these reports are from different runs");
            whole.tally.merge(&part.tally);
            whole.threads += part.threads;
            whole.load_s = whole.load_s.max(part.load_s);
            whole.audit_s = whole.audit_s.max(part.audit_s);
        }
        Ok(Outcome { part: Stripe::ALL, ..whole })
    }
}

impl Report {
    pub fn new(outcome: Outcome) -> Report {
        let part = (outcome.part != Stripe::ALL).then(|| outcome.clone());
        let Outcome { setup, threads, load_s, audit_s, server_cores, mut tally, .. } = outcome;
        if part.is_none() {
            let imbalances = tally.imbalances();
            tally.wrong_answers += imbalances.len() as u64;
            tally.complaints.extend(imbalances);
        }
        let mut all = Tick::default();
        tally.ticks.iter().for_each(|tick| all.merge(tick));
        let (answered, seconds) = (all.reply_us.count(), setup.window_ms as f64 / 1e3);
        all.merge(&tally.overtime);
        let realm = |realm: &RealmTally| Realm {
            commit_ms: Percentiles::of(&realm.commit_us, as_ms),
            lost_ops: realm.lost_ops,
        };
        Report {
            ops_per_s: (answered as f64 / seconds) as u64,
            offered_ops_per_s: (tally.offered_ops / seconds) as u64,
            unsent_ops: tally.unsent_ops,
            actions_taken_over: tally.actions_taken_over,
            sessions: setup.sessions,
            players: setup.players,
            reply_us: Percentiles::of(&all.reply_us, |us| us),
            small_reply_us: Percentiles::of(&tally.small_reply_us, |us| us),
            commit_ms: Percentiles::of(&all.commit_us, as_ms),
            purchase_wait_ms: Percentiles::of(&tally.purchase_wait_us, as_ms),
            longest_gap_ms: as_ms(all.longest_gap_us),
            server_cores: server_cores.map(|cores| (cores * 100.0).round() / 100.0),
            answers_checked: tally.answers_checked,
            audit_checks: tally.audit_checks,
            wrong_answers: tally.wrong_answers,
            errors: tally.errors,
            lost_ops: tally.realms.iter().map(|realm| realm.lost_ops).sum(),
            rollbacks: tally.rollbacks,
            sessions_rolled_back: tally.sessions_rolled_back,
            trades_finished_after_rollback: tally.trades_finished,
            debits_worked_share: (tally.debits > 0)
                .then(|| tally.debits_worked as f64 / tally.debits as f64),
            logins: tally.logins,
            seed: setup.seed,
            seconds,
            threads,
            shards: setup.shards,
            load_s,
            audit_s,
            realms: tally.realms.iter().filter(|_| tally.realms.len() > 1).map(realm).collect(),
            timeline: timeline(&tally.ticks, &setup),
            complaints: tally.complaints,
            part,
        }
    }
}

fn timeline(ticks: &[Tick], setup: &Setup) -> Vec<Moment> {
    let starts = (0..setup.window_ms).step_by(setup.tick_ms as usize);
    let moment = |(at_ms, tick): (u64, &Tick)| Moment {
        at_ms,
        ops_per_s: tick.reply_us.count() * 1_000 / setup.tick_ms.min(setup.window_ms - at_ms),
        reply_p50_us: tick.reply_us.quantile(0.5),
        reply_p99_us: tick.reply_us.quantile(0.99),
        commit_p99_ms: as_ms(tick.commit_us.quantile(0.99)),
        longest_gap_ms: as_ms(tick.longest_gap_us),
    };
    starts.zip(ticks).map(moment).collect()
}
