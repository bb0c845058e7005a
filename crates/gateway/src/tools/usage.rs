//! Figures about the whole cluster. The gateway's driver asks the coordinator for them, and only
//! when a command wants them, so they cost nothing on a cluster that nobody watches.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidemark_dpr::{Now, Time, WallTime};
use tidemark_proto::Usage;

/// The coordinator is asked at most this often.
const GOOD_FOR_MS: u64 = 100;
/// Clients send `INFO` as they connect, so it must be answered even if the coordinator is away.
const MAX_WAIT_MS: u64 = 250;
const POLL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct UsageCache {
    state: Mutex<State>,
    /// Tells the driver to fetch the figures. Without it there are none.
    request: Option<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
struct State {
    usage: Arc<Usage>,
    /// While the driver has yet to answer.
    asked_at: Option<WallTime>,
    answered_at: WallTime,
}

impl UsageCache {
    pub fn new(request: impl Fn() + Send + Sync + 'static) -> UsageCache {
        UsageCache { state: Mutex::default(), request: Some(Box::new(request)) }
    }

    /// The driver's answer. If it has none, the last figures stand.
    pub fn set(&self, now: WallTime, usage: Option<Usage>) {
        let mut state = self.state.lock().unwrap();
        (state.asked_at, state.answered_at) = (None, now);
        usage.into_iter().for_each(|usage| state.usage = Arc::new(usage));
    }

    /// The figures, or when to ask again.
    pub(crate) fn get(&self, now: Now) -> Result<Arc<Usage>, Time> {
        let mut state = self.state.lock().unwrap();
        let Some(request) = &self.request else { return Ok(state.usage.clone()) };
        let age_ms = |at: WallTime| now.wall.0.abs_diff(at.0);
        if age_ms(state.answered_at) <= GOOD_FOR_MS {
            return Ok(state.usage.clone());
        }
        let asked_at = *state.asked_at.get_or_insert_with(|| {
            request();
            now.wall
        });
        if age_ms(asked_at) < MAX_WAIT_MS { Err(now.time + POLL) } else { Ok(state.usage.clone()) }
    }
}
