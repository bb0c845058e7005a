//! Keeps queues at the clients, by telling each link how fast it may send.
//!
//! A worker under load times echoes on the links that carry its log. Their *delay*, beyond the least
//! that it has seen, is how long the log queues on its way to the other disks. The disks' own time is
//! left out, since no reply should wait for a slow disk. Each round's delay sets both parts of a [`Grant`]:
//!
//! - The **gap** bounds the batches that all links send together, and so the packets. The bound falls as
//!   the delay grows. Batches become fuller, and no request is turned away.
//! - The **bytes** are limited only while the [`Throttle`] is on.
//!
//! A worker that has few links and no delay grants no limit, and sends no message.

mod throttle;

use std::num::NonZeroU64;
use std::time::Duration;

use tidemark_dpr::Time;
use tidemark_proto::{Grant, Link, Links, WorkerToClient};

use self::throttle::{Reading, Throttle};

const ROUND: Duration = Duration::from_millis(50);
/// Rates are averaged over about this long, and a link counts for as long after its last batch.
const AVERAGED: Duration = Duration::from_millis(200);
/// The least delay that the network has is taken to be this, until a lower one is seen.
const FIRST_BASE: Duration = Duration::from_millis(20);
/// This delay halves the bound on batches, and a longer one divides it by the square: 10 ms leave a fortieth.
const BATCHES_HALVED_AT: Duration = Duration::from_micros(1600);
/// The share of [`GrantLimits::max_batches_per_s`] that is left under any delay.
const LEAST_SHARE_OF_BATCHES: f64 = 0.025;
/// About what a request takes beyond its commands.
const REQUEST_HEAD_BYTES: usize = 40;
const MAX_GAP_MS: u64 = 64;
const LOG_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub struct GrantLimits {
    /// At about 10 µs for a read and a write, the default takes 40% of a worker's time.
    pub max_batches_per_s: f64,
    /// Less than this, in requests and replies, fills no link.
    pub min_throttled_bytes_per_s: f64,
}

impl Default for GrantLimits {
    fn default() -> GrantLimits {
        GrantLimits { max_batches_per_s: 40_000.0, min_throttled_bytes_per_s: 128e3 }
    }
}

/// What one link has had, and been granted. Pairs are for the requests that ran, and then their replies.
#[derive(Clone, Copy, Default)]
struct Meter {
    link: Option<Link>,
    /// In this round.
    bytes: [usize; 2],
    bytes_per_s: [f64; 2],
    last_batch_at: Time,
    granted: Grant,
}

pub(super) struct Grants {
    limits: GrantLimits,
    /// By link index.
    meters: Vec<Meter>,
    round_began: Time,
    /// In this round.
    batches: u32,
    /// The connection that brought the last, and when.
    last_batch: (u32, Time),
    batches_per_s: f64,
    /// When the oldest ping was sent that is newer than any echo.
    unanswered_since: Option<Time>,
    /// The quickest of this round.
    echo: Option<Duration>,
    base: Duration,
    /// Of the last few rounds, newest first.
    delays: [Duration; 5],
    gap: Duration,
    log_at: Time,
    throttle: Throttle,
}

impl Grants {
    pub fn new(limits: GrantLimits) -> Grants {
        Grants {
            limits,
            meters: Vec::new(),
            round_began: Time(0),
            batches: 0,
            last_batch: (0, Time(0)),
            batches_per_s: 0.0,
            unanswered_since: None,
            echo: None,
            base: FIRST_BASE,
            delays: Default::default(),
            gap: Duration::ZERO,
            log_at: Time(0),
            throttle: Throttle::default(),
        }
    }

    /// How far apart a link's batches must be.
    #[inline]
    pub fn gap(&self) -> Duration {
        self.gap
    }

    /// How far apart the batches of all links together must be.
    pub fn packet_gap(&self) -> Duration {
        if self.gap.is_zero() {
            Duration::ZERO
        } else {
            Duration::from_secs_f64(1.0 / self.allowed_batches_per_s())
        }
    }

    #[cfg(test)]
    pub fn set_gap(&mut self, gap: Duration) {
        self.gap = gap;
    }

    pub fn is_throttling(&self) -> bool {
        self.throttle.is_confirmed()
    }

    /// Counts requests that have arrived together. Returns whether they are their link's first of the round.
    #[inline]
    pub fn note_batch(&mut self, now: Time, link: Link, links: &Links) -> bool {
        if self.meters.len() <= link.index() {
            self.meters.resize(link.index() + 1, Meter::default());
        }
        let meter = &mut self.meters[link.index()];
        if meter.link != Some(link) {
            *meter = Meter { link: Some(link), ..Meter::default() };
        }
        let batch = (links.connection_of(link), now);
        let is_new = std::mem::replace(&mut self.last_batch, batch) != batch;
        self.batches += u32::from(is_new && !links.is_looped(link));
        std::mem::replace(&mut meter.last_batch_at, now) <= self.round_began
    }

    /// Only for a request that has been admitted. A refusal is short, and would make the next seem cheap.
    #[inline(always)]
    pub fn note_work(&mut self, link: Link, command_bytes: usize, reply_bytes: usize) {
        if let Some(meter) = self.meters.get_mut(link.index()) {
            meter.bytes[0] += REQUEST_HEAD_BYTES + command_bytes;
            meter.bytes[1] += reply_bytes;
        }
    }

    /// Tells a link that has just sent requests of any change in its grant.
    pub fn renew(&mut self, link: Link, links: &mut Links) {
        let meter = &mut self.meters[link.index()];
        let [asked, answered] = meter.bytes_per_s;
        let of_requests = if asked > 0.0 { asked / (asked + answered) } else { 1.0 };
        let bytes_per_s = self.throttle.share().map(|share| (share * of_requests).ceil() as u64);
        let makes_packets = !links.is_looped(link) && !links.is_gathered(link);
        let gap = self.gap * u32::from(makes_packets);
        let grant = Grant { gap, bytes_per_s: bytes_per_s.and_then(NonZeroU64::new) };
        if std::mem::replace(&mut meter.granted, grant) != grant {
            links.send(link, &WorkerToClient::Grant(grant));
        }
    }

    /// The second of a round's two echoes says nothing new.
    pub fn handle_echo(&mut self, now: Time, sent: Time) {
        if self.unanswered_since.is_some_and(|since| sent >= since) {
            self.unanswered_since = (sent < self.round_began).then(|| sent + ROUND);
            self.echo = Some(self.echo.map_or(now - sent, |it| it.min(now - sent)));
        }
    }

    /// Ends the round if it is over. `log_wait` is how long the oldest sealed version has waited for the
    /// disks. `ping` sends two pings, and returns whether it could.
    pub fn review(
        &mut self,
        now: Time,
        log_wait: impl FnOnce() -> Duration,
        ping: impl FnOnce() -> bool,
    ) {
        if now < self.round_began + ROUND {
            return;
        }
        let span = now - std::mem::replace(&mut self.round_began, now);
        let (links, busiest_per_s, total_per_s) = self.average(now, span);
        let is_loaded = total_per_s >= self.limits.min_throttled_bytes_per_s;
        let echo = self.echo.take();
        self.base = echo.map_or(self.base, |echo| echo.min(self.base));
        let waited = echo.unwrap_or(now - self.unanswered_since.unwrap_or(now));
        let delay = waited.saturating_sub(self.base);
        self.delays.rotate_right(1);
        self.delays[0] = delay;
        self.gap = self.gap_among(links);
        if !self.gap.is_zero() && now >= self.log_at {
            self.log_at = now + LOG_EVERY;
            tracing::info!(links, ?delay, gap = ?self.gap, "pacing its clients");
        }
        let is_answered = echo.is_some() || self.unanswered_since.is_none();
        let log_wait = if self.is_throttling() { log_wait() } else { Duration::ZERO };
        let reading = Reading { delay, is_answered, log_wait, busiest_per_s, is_loaded };
        if self.throttle.review(now, reading).is_err() {
            self.base = waited;
        }
        let is_timed = (is_loaded || self.throttle.share().is_some()) && ping();
        self.unanswered_since = is_timed.then(|| self.unanswered_since.unwrap_or(now));
    }

    /// Returns how many links are in use, and the bytes a second of the busiest and of all.
    fn average(&mut self, now: Time, span: Duration) -> (usize, f64, f64) {
        let weight = span.div_duration_f64(AVERAGED).min(1.0);
        let follow = |rate: &mut f64, count: usize| {
            *rate += (count as f64 / span.as_secs_f64() - *rate) * weight;
        };
        follow(&mut self.batches_per_s, std::mem::take(&mut self.batches) as usize);
        let (mut links, mut busiest, mut total) = (0, 0.0_f64, 0.0);
        for meter in &mut self.meters {
            let rates = meter.bytes_per_s.iter_mut();
            rates.zip(std::mem::take(&mut meter.bytes)).for_each(|(rate, it)| follow(rate, it));
            let both: f64 = meter.bytes_per_s.iter().sum();
            links += usize::from(meter.link.is_some() && now - meter.last_batch_at < AVERAGED);
            (busiest, total) = (busiest.max(both), total + both);
        }
        (links, busiest, total)
    }

    fn allowed_batches_per_s(&self) -> f64 {
        let mut delays = self.delays;
        delays.sort_unstable();
        let most = self.limits.max_batches_per_s;
        let lateness = delays[delays.len() / 2].div_duration_f64(BATCHES_HALVED_AT);
        most * LEAST_SHARE_OF_BATCHES.max(1.0 / (1.0 + lateness.powi(2)))
    }

    /// In whole milliseconds, so a few links are given none.
    fn gap_among(&self, links: usize) -> Duration {
        let allowed_per_s = self.allowed_batches_per_s();
        // A gap lowers the rate, so it stays until that is well below the bound.
        let needed_from = if self.gap.is_zero() { allowed_per_s } else { allowed_per_s / 3.0 };
        let gap_ms = (1000.0 * links as f64 / allowed_per_s) as u64;
        Duration::from_millis(gap_ms.min(MAX_GAP_MS)) * u32::from(self.batches_per_s > needed_from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gap in ms, after a second in which each link sends `per_ms` batches in each millisecond.
    fn gap_ms(clients: usize, per_ms: u64, echo_us: impl Fn(u64) -> u64) -> u128 {
        let (mut grants, mut links) = (Grants::new(GrantLimits::default()), Links::default());
        let clients: Vec<_> = (0..clients).map(|_| links.accept()).collect();
        for tick in 0..1000 * per_ms {
            let now = Time(1_000_000_000 + tick * 1_000_000 / per_ms);
            for &link in &clients {
                grants.note_batch(now, link, &links);
                grants.note_work(link, 50, 50);
            }
            let mut is_pinged = false;
            grants.review(now, Duration::default, || !std::mem::replace(&mut is_pinged, true));
            if is_pinged {
                grants.handle_echo(now + Duration::from_micros(echo_us(tick / per_ms)), now);
            }
        }
        grants.gap.as_millis()
    }

    #[test]
    fn the_gap_grows_with_the_clients_so_that_their_batches_do_not() {
        let gaps = [(16, 20), (30, 1), (200, 1), (400, 1), (4000, 1)];
        assert_eq!(
            gaps.map(|(clients, per_ms)| gap_ms(clients, per_ms, |_| 100)),
            [0, 0, 5, 10, 64]
        );
    }

    #[test]
    fn a_lasting_queue_lengthens_the_gap_and_distance_or_one_stall_does_not() {
        assert_eq!(gap_ms(30, 1, |ms| if ms < 300 { 1000 } else { 9000 }), 19);
        assert_eq!(gap_ms(30, 1, |_| 9000), 0);
        assert_eq!(gap_ms(30, 1, |ms| if ms == 900 { 40_000 } else { 100 }), 0);
    }
}
