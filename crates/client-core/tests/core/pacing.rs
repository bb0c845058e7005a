//! Keeping to a worker's grants.

use std::num::NonZeroU64;
use std::time::Duration;

use tidemark_client_core::{Failure, Mode};
use tidemark_dpr::probe;
use tidemark_proto::channels::HopLimits;
use tidemark_proto::{Grant, Link, WorkerToClient};

use crate::script::{Script, ran};

/// Shard 0's worker has answered one request, and given this grant.
fn granted(gap_ms: u64, bytes_per_s: u64) -> (Script, Link) {
    let mut script = Script::new();
    script.start(0, Mode::Native, None);
    let sent = script.one_sent();
    let (gap, bytes_per_s) = (Duration::from_millis(gap_ms), NonZeroU64::new(bytes_per_s));
    script.tell(sent.link, &WorkerToClient::Grant(Grant { gap, bytes_per_s }));
    script.answer(sent, ran(1));
    script.done();
    (script, sent.link)
}

/// Starts `count` requests, and then answers all that is sent. Returns how many were, in each millisecond.
fn sent_in_each_ms(script: &mut Script, count: impl Fn(usize) -> usize, ms: usize) -> Vec<usize> {
    let turn = |at| {
        (0..count(at)).for_each(|_| script.start(0, Mode::Native, None));
        let sent = script.sent();
        sent.iter().for_each(|&it| script.answer(it, ran(1)));
        script.pass(1);
        sent.len()
    };
    (0..ms).map(turn).collect()
}

#[test]
fn a_quiet_link_sends_at_once_and_a_busy_one_once_in_each_gap() {
    let (mut script, _) = granted(4, 0);
    assert_eq!(sent_in_each_ms(&mut script, |_| 2, 9), [2, 0, 0, 0, 8, 0, 0, 0, 8]);
}

#[test]
fn a_backlog_leaves_at_the_granted_rate_and_all_at_once_when_that_is_lifted() {
    let (mut script, link) = granted(0, 100_000);
    script.start(0, Mode::Native, None);
    let mut frame = Vec::new();
    let first = script.one_sent();
    first.request.encode(&mut frame);
    script.answer(first, ran(1));
    let sent: usize =
        sent_in_each_ms(&mut script, |at| 900 * usize::from(at == 0), 100).iter().sum();
    assert!((10_000..11_000).contains(&(sent * frame.len())), "{sent} of {} bytes", frame.len());
    script.tell(link, &WorkerToClient::Grant(Grant::default()));
    assert_eq!(sent + script.sent().len(), 900);
}

#[test]
fn a_worker_that_is_slow_to_answer_is_sent_no_burst_afterwards() {
    let (mut script, _) = granted(20, 100_000);
    (0..900).for_each(|_| script.start(0, Mode::Native, None));
    script.pass(300);
    let early = script.sent();
    early.iter().for_each(|&sent| script.answer(sent, ran(1)));
    script.pass(1);
    let (early, late) = (early.len(), script.sent().len());
    assert!(early + late < 300 && late > 0, "{early}, {late}");
}

#[test]
fn a_gap_alone_times_no_request_out() {
    let (mut script, _) = granted(30, 0);
    sent_in_each_ms(&mut script, |_| 1, 1);
    script.done();
    script.start(0, Mode::Native, script.in_ms(10));
    assert_eq!(script.one_sent().request.shard.0, 0);
}

#[test]
fn a_request_that_times_out_behind_a_grant_has_not_run_and_other_workers_do_not_wait() {
    let (mut script, _) = granted(30, 100);
    sent_in_each_ms(&mut script, |_| 1, 1);
    script.done();
    script.start(0, Mode::Native, script.in_ms(10));
    script.start(1, Mode::Native, None);
    assert_eq!(script.one_sent().request.shard.0, 1);
    script.pass(10);
    assert_eq!(script.failure(), Failure::NotRun);
}

#[test]
fn a_client_with_time_to_spare_chooses_two_hops_only_if_its_workers_ask_for_gaps() {
    for gap_ms in [0, 4] {
        let ((), reached) = probe::observe(None, || {
            let (mut script, _) = granted(gap_ms, 0);
            let period = Duration::from_millis(20);
            let limits =
                HopLimits { period, ends: 1, workers: 2, packets_per_s: 0, ..Default::default() };
            script.core.set_hop_limits(limits);
            for _ in 0..2 {
                sent_in_each_ms(&mut script, |ms| usize::from(ms % 5 == 0), 20);
                script.core.tick(script.now);
            }
        });
        assert_eq!(reached.contains_key("hops: a client chooses two"), gap_ms > 0);
    }
}
