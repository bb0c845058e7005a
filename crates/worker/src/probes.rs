//! Round trips to other nodes, by which the leader tells that a machine is slow.
//!
//! Each worker probes a worker on three other nodes, one probe at a time. It goes straight from one
//! event loop to the other, so it is late if packets are late or lost, or if either loop waits for a
//! core. Time that a loop spent on its own work does not count, since that work would follow its
//! shards to any machine.
//!
//! For the same reason, little is held against a worker while it is *saturated*, which means
//! that its own work fills its loop or its machine. Packets then queue there for long and uneven
//! times. A queue lets some probes through quickly, and a slow network lets none. A saturated
//! prober's queue delays the answers of all its targets alike, so it holds against each only what
//! the others do not show.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_dpr::{NodeId, Time};
use tidemark_proto::{Layout, Link, Member, RoundTrips, WorkerId, WorkerToWorker};

use super::context::{Context, Timer};

const PROBE_EVERY: Duration = Duration::from_millis(50);
/// How often to probe a worker whose recent answer was late. Only a few probes are lost on a lossy
/// path, so many are needed to measure the loss.
const PROBE_A_SUSPECT_EVERY: Duration = Duration::from_millis(10);
/// A little less than the soonest that a lost packet is sent again.
const LATE: Duration = Duration::from_millis(15);
/// A share is taken of at least this many, so that one late probe of a few says little.
const MIN_PROBES: usize = 40;
/// What is reported covers this much time.
const WINDOW: Duration = Duration::from_secs(2);
/// The most of the window that one probe stands for, so that a single stall counts for little.
const MAX_WEIGHT: Duration = Duration::from_millis(600);
/// Nothing is reported of a worker that has not answered for this long. It is down, and not slow.
const STALE_AFTER: Duration = Duration::from_secs(3);
/// How much of each round trip is excused while the target is saturated. A delay of 100 ms still
/// shows.
const SATURATED_WAIT: Duration = Duration::from_millis(45);
/// A long turn can make one answer look saturated. This many in the window show that the worker is.
const SATURATED_ANSWERS: usize = 8;
const SATURATED_CORE_SHARE: f64 = 0.75;
const READ_PROCESSOR_TIME_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Probes {
    targets: Vec<Target>,
    /// The event loop's processor time, and when it was read.
    processor_time: (Duration, Time),
    /// How much of a core the loop used before that.
    core_share: f64,
    saturated_until: Time,
}

struct Target {
    worker: WorkerId,
    member: Member,
    link: Option<Link>,
    is_awaited: bool,
    due: Time,
    answered_at: Time,
    samples: Samples,
}

#[derive(Clone, Copy)]
struct Sample {
    round_trip: Duration,
    /// The round trip with nothing excused.
    whole: Duration,
    /// The time that it stands for.
    weight: Duration,
    is_saturated: bool,
}

/// Recent round trips, newest last.
#[derive(Default)]
struct Samples(VecDeque<Sample>);

impl Samples {
    fn add(&mut self, sample: Sample) {
        self.0.push_back(Sample { weight: sample.weight.min(MAX_WEIGHT), ..sample });
        let mut total: Duration = self.0.iter().map(|it| it.weight).sum();
        while let Some(oldest) = self.0.front().filter(|it| total - it.weight >= WINDOW) {
            total -= oldest.weight;
            self.0.pop_front();
        }
    }

    fn interval(&self) -> Duration {
        let is_suspect = self.0.iter().any(|it| it.round_trip >= LATE && !it.is_saturated);
        if is_suspect { PROBE_A_SUSPECT_EVERY } else { PROBE_EVERY }
    }

    fn is_saturated(&self) -> bool {
        self.0.iter().filter(|it| it.is_saturated).count() >= SATURATED_ANSWERS
    }

    /// The time that `of` reaches for `span` of the window. It goes by time, and not by count, so
    /// that it rises after only a few slow answers.
    fn reached_for(&self, span: Duration, of: fn(&Sample) -> Duration) -> Option<Duration> {
        let mut sorted: Vec<_> = self.0.iter().map(|it| (of(it), it.weight)).collect();
        sorted.sort_unstable();
        let mut total = Duration::ZERO;
        let is_reached = |(_, weight): &(Duration, Duration)| {
            total += *weight;
            total >= span
        };
        Some(sorted.into_iter().rev().find(is_reached)?.0)
    }

    fn figures(&self, of: fn(&Sample) -> Duration, min_probes: usize) -> Option<RoundTrips> {
        let median = self.reached_for(WINDOW / 2, of)?;
        let mut all: Vec<_> = self.0.iter().map(of).collect();
        let late_from = *all.select_nth_unstable(self.0.len() / 2).1 + LATE;
        let late = all.iter().filter(|&&it| it >= late_from).count();
        Some(RoundTrips { median, late_percent: (100 * late / all.len().max(min_probes)) as u8 })
    }

    /// If the target is saturated, the lower quartile stands in for the median. No answer in the
    /// window then counts as late, since packets begin to queue before a worker finds that it is
    /// saturated. Otherwise `own`, which is the prober's share of the figures, is taken off.
    fn summary(&self, own: RoundTrips) -> Option<RoundTrips> {
        if self.is_saturated() {
            let median = self.reached_for(WINDOW * 3 / 4, |it| it.round_trip)?;
            return Some(RoundTrips { median, late_percent: 0 });
        }
        let RoundTrips { median, late_percent } = self.figures(|it| it.round_trip, MIN_PROBES)?;
        Some(RoundTrips {
            median: median.saturating_sub(own.median.min(SATURATED_WAIT)),
            late_percent: late_percent.saturating_sub(own.late_percent),
        })
    }
}

/// The workers that `me` probes. They are far from it in the order of ids, and so seldom share its
/// zone. A cluster of two nodes has no probes, since they could not show which is the slow one.
fn choose_targets(layout: &Layout, me: WorkerId) -> Vec<(WorkerId, Member)> {
    let staying = layout.nodes.iter().filter(|(_, node)| !node.is_draining);
    let nodes: Vec<(NodeId, usize)> = staying.map(|(&id, it)| (id, it.workers.len())).collect();
    let count = nodes.len();
    let Some(at) = nodes.iter().position(|&(id, _)| id == me.node).filter(|_| count >= 3) else {
        return Vec::new();
    };
    let mut steps = vec![count / 3, count / 2, count - count / 3];
    steps.dedup();
    let target = |step: usize| {
        let (node, workers) = nodes[(at + step) % count];
        let worker = WorkerId { node, index: me.index.checked_rem(workers as u16)? };
        Some((worker, layout.member(worker)?))
    };
    steps.into_iter().filter_map(target).collect()
}

impl Probes {
    pub fn follow(&mut self, cx: &mut Context, now: Time) {
        let Some(view) = &cx.view else { return };
        let (mut wanted, links) = (choose_targets(&view.layout, cx.config.worker), &mut cx.links);
        self.targets.retain(|target| {
            let at = wanted.iter().position(|&it| it == (target.worker, target.member));
            target.link.filter(|_| at.is_none()).into_iter().for_each(|link| links.close(link));
            at.map(|at| wanted.swap_remove(at)).is_some()
        });
        for (worker, member) in wanted {
            let (link, is_awaited, samples) = Default::default();
            let (due, answered_at) = (now, now);
            self.targets.push(Target {
                worker,
                member,
                link,
                is_awaited,
                due,
                answered_at,
                samples,
            });
            cx.timers.set(Timer::Probe, now);
        }
    }

    pub fn send(&mut self, cx: &mut Context, now: Time) {
        for target in self.targets.iter_mut().filter(|it| it.due <= now) {
            target.is_awaited &= target.link.take_if(|link| !cx.links.is_open(*link)).is_none();
            target.due = now + PROBE_EVERY;
            if !std::mem::replace(&mut target.is_awaited, true) {
                let link = *target.link.get_or_insert_with(|| cx.connect(target.member.address));
                cx.links.send(link, &WorkerToWorker::Ping(now));
            }
        }
        cx.timers.set(Timer::Probe, self.targets.iter().map(|it| it.due).min());
    }

    /// `theirs` is the time that the other loop spent on its own work.
    pub fn handle_answer(
        &mut self,
        cx: &mut Context,
        now: Time,
        link: Link,
        sent: Time,
        theirs: Duration,
    ) {
        let excused = self.last_turn(cx, now).saturating_add(theirs);
        let is_saturated = theirs >= SATURATED_WAIT;
        let Some(target) = self.targets.iter_mut().find(|it| it.link == Some(link)) else { return };
        let whole = now - sent;
        let round_trip = whole.saturating_sub(excused);
        let weight = whole.max(target.samples.interval());
        target.samples.add(Sample { round_trip, whole, weight, is_saturated });
        (target.is_awaited, target.answered_at) = (false, now);
        target.due = sent + target.samples.interval();
        cx.timers.set_by(Timer::Probe, target.due);
        if round_trip >= MAX_WEIGHT / 2 {
            cx.uplink.send_states_soon();
        }
    }

    /// How much of a probe's wait this worker's own work explains, for its answer to say.
    pub fn excuse(&self, cx: &Context, now: Time) -> Duration {
        let is_saturated = now < self.saturated_until;
        self.last_turn(cx, now) + if is_saturated { SATURATED_WAIT } else { Duration::ZERO }
    }

    /// The loop's own work in its last turn. Overdue chores show how long it was held up.
    fn last_turn(&self, cx: &Context, now: Time) -> Duration {
        self.own_work(now - cx.timers.get(Timer::Chores).unwrap_or(now))
    }

    pub fn note_saturation(&mut self, now: Time) {
        self.saturated_until = now + WINDOW;
    }

    pub fn round_trips(&self, now: Time) -> Vec<(WorkerId, RoundTrips)> {
        let of =
            |it: &Target| Some((it.worker, it.samples.summary(self.own_share(now, it.worker))?));
        self.answering(now).filter_map(of).collect()
    }

    fn answering(&self, now: Time) -> impl Iterator<Item = &Target> {
        self.targets.iter().filter(move |it| now - it.answered_at < STALE_AFTER)
    }

    /// The most that this worker's own queue can have added to a target's figures, which is the best
    /// that any other target shows. A fixed excuse would not do: a node is judged by its best
    /// figures, so one saturated prober would hide the faults of all its targets.
    fn own_share(&self, now: Time, target: WorkerId) -> RoundTrips {
        if now >= self.saturated_until {
            return RoundTrips::default();
        }
        let best = |a: RoundTrips, b: RoundTrips| RoundTrips {
            median: a.median.min(b.median),
            late_percent: a.late_percent.min(b.late_percent),
        };
        let others = self.answering(now).filter(|it| it.worker != target);
        others
            .filter_map(|it| it.samples.figures(|it| it.whole, 1))
            .reduce(best)
            .unwrap_or_default()
    }

    #[inline]
    pub fn note_processor_time(&mut self, now: Time, read: impl FnOnce() -> Duration) {
        let (then, read_at) = self.processor_time;
        if now - read_at >= READ_PROCESSOR_TIME_EVERY {
            self.processor_time = (read(), now);
            let used = self.processor_time.0.saturating_sub(then);
            self.core_share = used.div_duration_f64(now - read_at).min(1.0);
            if self.core_share >= SATURATED_CORE_SHARE {
                self.note_saturation(now);
            }
        }
    }

    /// An answer leaves at the end of the turn, which may be as long again as the last.
    fn own_work(&self, held_up: Duration) -> Duration {
        held_up.mul_f64(2.0 * self.core_share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The summary of these round trips, each with whether the target said that it was saturated.
    fn summary_of(answers: impl Iterator<Item = (u64, bool)>) -> RoundTrips {
        let mut samples = Samples::default();
        for (ms, is_saturated) in answers {
            let round_trip = Duration::from_millis(ms);
            let weight = round_trip.max(samples.interval());
            samples.add(Sample { round_trip, whole: round_trip, weight, is_saturated });
        }
        samples.summary(RoundTrips::default()).unwrap()
    }

    /// The median and the late share, of a path that has been quick and then has these round trips.
    fn summary(round_trips_ms: impl IntoIterator<Item = u64>) -> (u128, u8) {
        let summary = summary_of([1; 50].into_iter().chain(round_trips_ms).map(|ms| (ms, false)));
        (summary.median.as_millis(), summary.late_percent)
    }

    #[test]
    fn a_second_of_late_or_lost_packets_shows_and_one_long_stall_does_not() {
        assert_eq!(summary([100; 10]).0, 100);
        assert_eq!(summary([600; 2]).0, 600);
        assert_eq!(summary([[1, 1, 1, 1, 205]; 5].concat()).0, 205);
        assert_eq!(summary([[1, 1, 1, 1, 25]; 40].concat()), (1, 20));
        assert_eq!(summary([8000, 1, 1]), (1, 2));
    }

    #[test]
    fn answers_that_queued_just_before_saturation_was_noticed_do_not_count_as_late() {
        let onset = [[2, 25]; 20].concat().into_iter().map(|ms| (ms, false));
        let answers = [(2, false); 50].into_iter().chain(onset).chain([(0, true); 9]);
        assert_eq!(summary_of(answers).late_percent, 0);
    }

    #[test]
    fn one_long_turn_of_the_target_does_not_hide_its_loss() {
        let lossy = [[1, 1, 1, 1, 25]; 40].concat().into_iter().map(|ms| (ms, false));
        let answers = lossy.chain([(0, true)]);
        assert!(summary_of(answers).late_percent >= 19);
    }

    #[test]
    fn a_loop_that_is_held_up_is_excused_only_as_far_as_it_had_a_core() {
        let excused_ms = |used_ms| {
            let mut probes = Probes::default();
            let now = Time(0) + Duration::from_secs(1);
            probes.note_processor_time(now, || Duration::from_millis(used_ms));
            probes.own_work(Duration::from_millis(80)).as_millis()
        };
        assert_eq!([excused_ms(1000), excused_ms(125)], [160, 20]);
    }
}
