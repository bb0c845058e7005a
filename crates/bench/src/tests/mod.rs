//! Whole runs against a fake cluster: an honest one is never blamed, and a dishonest one always is.

mod fake;
mod lies;

use std::time::Duration;

use self::fake::Fake;
use crate::random::Stripe;
use crate::report::{Outcome, Report};
use crate::run::Settings;
use crate::workload::Workload;

const EVERY_ACTION: &str = "[mix]
    trade = 8\nread_state = 2\nwrite_state = 2\npeek = 2\npoke = 1\ninventory = 1\nloot = 1
    rank = 1\ntop = 1\nmatchmake = 3\npurchase = 0.2";

/// A small game, with `sections` added.
fn settings(sections: &str) -> Settings {
    let mut workload = Workload::parse(sections).unwrap();
    (workload.sessions, workload.players, workload.rate) = (200, 600, 30_000.0);
    (workload.world.boards, workload.world.queues) = (6, 3);
    Settings {
        workload,
        seed: 11,
        warmup: Duration::ZERO,
        window: Duration::from_millis(400),
        part: Stripe::ALL,
        threads: 2,
        in_flight: 16,
        may_overwrite: false,
    }
}

fn play(fake: &Fake, settings: &Settings) -> Report {
    Report::new(fake.run(settings, None).unwrap())
}

#[track_caller]
fn assert_clean(report: &Report) {
    assert_eq!((report.wrong_answers, report.errors), (0, 0), "{report}");
    assert!(report.answers_checked > 100 && report.audit_checks > 0, "{report}");
}

#[test]
fn an_honest_cluster_is_never_blamed_whatever_the_settings() {
    for sections in [
        "",
        "[world]\nrealms = 4\n[skew]\ndrift_s = 0.05",
        "[world]\nrealms = 20\nitems = 200\nstate_bytes = [0, 12]",
        "[skew]\nactor = 3\nother = 3\nboard = 5\n[burst]\nevery_s = 0.1\nfor_s = 0.02\ntimes = 4",
    ] {
        assert_clean(&play(&Fake::new(|_| ()), &settings(&format!("{sections}\n{EVERY_ACTION}"))));
    }
}

#[test]
fn the_model_stays_exact_through_rollbacks_and_half_done_trades_are_finished() {
    for mix in ["", EVERY_ACTION] {
        let fake = Fake::new(|cluster| cluster.rollback_every = Some(151));
        let report = play(&fake, &settings(&format!("[world]\nrealms = 2\n{mix}")));
        assert_clean(&report);
        assert!(report.trades_finished_after_rollback > 0 && report.logins > 0, "{report}");
        assert!(report.realms.iter().all(|realm| realm.lost_ops > 0), "{report}");
    }
}

#[test]
fn the_model_stays_exact_when_most_operations_commit_between_rollbacks() {
    for mix in ["", EVERY_ACTION] {
        let fake = Fake::new(|cluster| cluster.rollback_every = Some(1_013));
        assert_clean(&play(&fake, &settings(&format!("[world]\nrealms = 2\n{mix}"))));
    }
}

#[test]
fn a_rollback_during_the_load_is_made_good() {
    let mut settings = settings("");
    settings.threads = 1;
    // Looking for other data takes ten requests, and clearing and loading some twenty.
    for request in [2, 12, 17, 22, 27] {
        let fake = Fake::new(|cluster| cluster.rollback_at = Some(request));
        assert_clean(&play(&fake, &settings));
    }
}

#[test]
fn a_run_is_not_confused_by_what_an_earlier_one_left() {
    let fake = Fake::new(|_| ());
    assert_clean(&play(&fake, &settings("[world]\nitems = 20\nstate_ttl_s = 1")));
    assert_clean(&play(&fake, &Settings { seed: 12, ..settings("") }));
}

#[test]
fn a_cluster_that_holds_other_data_is_left_alone_unless_it_may_be_overwritten() {
    let refusal = |fake: &Fake| fake.run(&settings(""), None).unwrap_err().to_string();
    let (live, used) = (Fake::new(|_| ()), Fake::new(|_| ()));
    live.call(&[b"SET", b"gold:{7}", b"12"]);
    assert!(refusal(&live).contains("\"gold:{7}\""));
    assert_eq!(live.call(&[b"GET", b"gold:{7}"]), tidemark_command::Reply::Bulk(b"12".into()));
    assert_clean(&play(&live, &Settings { may_overwrite: true, ..settings("") }));

    assert_clean(&play(&used, &settings("[world]\nrealms = 2")));
    assert_clean(&play(&used, &settings("")));
    used.call(&[b"SET", b"gold:{ann}", b"12"]);
    assert!(refusal(&used).contains("\"gold:{ann}\""));
}

#[test]
fn churn_goes_on_when_no_player_is_offline() {
    let mut settings = settings("");
    settings.workload.players = settings.workload.sessions;
    let report = play(&Fake::new(|_| ()), &settings);
    assert_clean(&report);
    assert!(report.logins > 0, "{report}");
}

#[test]
fn churn_goes_on_when_there_is_work_for_every_session() {
    let mut settings = Settings { in_flight: 1_000, ..settings("[mix]\nread_state = 1") };
    settings.workload.rate = 0.0;
    let report = play(&Fake::new(|_| ()), &settings);
    assert_clean(&report);
    assert!(report.logins > 0, "{report}");
}

#[test]
fn a_world_needs_no_items_or_queues_that_its_mix_does_not_use() {
    let mut settings = settings("[world]\nitems = 0\nqueues = 0\n[mix]\ninventory = 1\nloot = 0");
    settings.workload.world.queues = 0;
    assert_clean(&play(&Fake::new(|_| ()), &settings));
}

#[test]
fn the_load_offered_is_the_rate_asked_for_even_if_none_of_it_can_be_answered_in_time() {
    let mut settings = settings("");
    settings.workload.rate = 1e9;
    let report = play(&Fake::new(|_| ()), &settings);
    assert_clean(&report);
    assert!(report.offered_ops_per_s.abs_diff(1_000_000_000) < 10_000_000, "{report}");
    assert!(report.unsent_ops > 350_000_000 && report.ops_per_s < 100_000_000, "{report}");
    assert!(report.reply_us.p50 > 1_000_000, "{report}");
}

#[test]
fn a_stall_is_charged_to_every_operation_that_fell_due_during_it() {
    let mut stall = Duration::from_millis(300);
    let fake = Fake::new(|cluster| {
        cluster.server = Some(Box::new(move |words, run| {
            std::thread::sleep(std::mem::take(&mut stall));
            run(words)
        }));
    });
    // Three quarters of the window is stalled, so the median operation waits 100 ms.
    let report = play(&fake, &settings("[mix]\nread_state = 1"));
    assert!(report.reply_us.p50 > 90_000 && report.longest_gap_ms >= 300.0, "{report}");
    assert_eq!(report.timeline[1].ops_per_s, 0);
}

#[test]
fn a_rate_of_zero_runs_flat_out_and_leaves_nothing_unsent() {
    let mut settings = settings("");
    settings.workload.rate = 0.0;
    let report = play(&Fake::new(|_| ()), &settings);
    assert_clean(&report);
    assert_eq!(report.unsent_ops, 0);
}

#[test]
fn parts_balance_together_and_may_meet_again_on_the_same_cluster() {
    let fake = Fake::new(|cluster| cluster.rollback_every = Some(2_003));
    let part = |first| {
        let part = Stripe { first, step: 2 };
        let settings = Settings { part, threads: first + 1, ..settings(EVERY_ACTION) };
        let printed = serde_json::to_value(play(&fake, &settings)).unwrap();
        serde_json::from_value::<Outcome>(printed["part"].clone()).unwrap()
    };
    let both = || {
        std::thread::scope(|s| [0, 1].map(|i| s.spawn(move || part(i))).map(|t| t.join().unwrap()))
    };
    let (first, second) = (both(), both());
    assert_clean(&Report::new(Outcome::merge(first.to_vec()).unwrap()));
    assert_clean(&Report::new(Outcome::merge(second.to_vec()).unwrap()));
    assert!(!first[0].tally.ledger.imbalances(false).is_empty());
    assert!(Outcome::merge(vec![first[0].clone()]).is_err());
    assert!(Outcome::merge(vec![first[0].clone(), second[1].clone()]).is_err());
}
