//! A report for people.

use std::fmt::{self, Display, Formatter};

use indicatif::HumanCount as Count;

use super::{Percentiles, Report};

impl Percentiles<f64> {
    fn in_ms(&self) -> String {
        let Percentiles { p50, p99, p999, max } = self;
        format!("p50 {p50:.1} ms   p99 {p99:.1} ms   p99.9 {p999:.1} ms   max {max:.1} ms")
    }
}

impl Percentiles<u64> {
    fn in_us(&self) -> String {
        let Percentiles { p50, p99, p999, max } = self;
        format!("p50 {p50} µs   p99 {p99} µs   p99.9 {p999} µs   max {max} µs")
    }
}

impl Report {
    fn rows(&self) -> Vec<(String, String)> {
        let mut rows = Vec::new();
        let mut row = |name: &str, text: String| rows.push((name.into(), text));
        let Report { seconds, threads, shards, seed, load_s, audit_s, .. } = self;
        let (sessions, players) = (Count(self.sessions.into()), Count(self.players.into()));
        row("run", format!("{sessions} sessions, {players} players, {shards} shards, seed {seed}"));
        row(
            "",
            format!(
                "{threads} threads; load {load_s:.1} s, measured {seconds} s, audit {audit_s:.1} s"
            ),
        );
        let (answered, offered) = (Count(self.ops_per_s), Count(self.offered_ops_per_s));
        row("rate", format!("{answered} operations a second, of {offered} offered"));
        if self.unsent_ops > 0 {
            row("", format!("FELL BEHIND: {} were due but never sent", Count(self.unsent_ops)));
        }
        row("reply", self.reply_us.in_us());
        if self.small_reply_us.max > 0 {
            row("  small", self.small_reply_us.in_us());
        }
        row("", format!("longest gap in answers {:.1} ms", self.longest_gap_ms));
        for (name, times) in [("commit", &self.commit_ms), ("purchase", &self.purchase_wait_ms)] {
            if times.max > 0.0 {
                row(name, times.in_ms());
            }
        }
        for (index, realm) in self.realms.iter().enumerate() {
            let (commit, lost) = (realm.commit_ms.in_ms(), Count(realm.lost_ops));
            row(&format!("realm {index}"), format!("{commit}   {lost} lost"));
        }
        if let Some(cores) = self.server_cores {
            row("servers", format!("{cores:.1} cores"));
        }
        if let Some(share) = self.debits_worked_share {
            row("debits", format!("{:.2}% worked", share * 100.0));
        }
        if self.rollbacks > 0 {
            let (lost, sessions) = (Count(self.lost_ops), Count(self.sessions_rolled_back));
            row(
                "rollbacks",
                format!("{}; {sessions} sessions lost {lost} operations", self.rollbacks),
            );
            row("", format!("{} trades finished afterwards", self.trades_finished_after_rollback));
        }
        let (answers, audited) = (Count(self.answers_checked), Count(self.audit_checks));
        let (wrong, errors) = (Count(self.wrong_answers), Count(self.errors));
        row(
            "checked",
            format!("{answers} answers and {audited} in the audit: {wrong} wrong, {errors} errors"),
        );
        if self.part.is_some() {
            row("", "gold and queues are not balanced yet: use --json, and bench-merge".into());
        }
        self.complaints.iter().for_each(|complaint| row("!", complaint.clone()));
        rows
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.rows().iter().try_for_each(|(name, text)| writeln!(f, "{name:<10} {text}"))
    }
}
