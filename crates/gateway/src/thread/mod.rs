//! What the connections of one thread share, and borrow in each [`Turn`].

mod client_lines;
mod fair_queue;
mod gaps;
mod home;
mod limits;
mod monitors;
mod oldest_master;
mod shared;
mod sources;
mod spikes;
mod tag;
mod topics;
mod turn;

pub use self::client_lines::{Description, NO_SUBSCRIPTIONS, State, StateWriter};
pub use self::fair_queue::{BYTES_PER_COMMAND, FairQueue, Flow, Load, MAX_SHARE_BYTES};
pub use self::gaps::{Gaps, Poll, Touch};
pub use self::home::{Home, Host};
pub use self::limits::{
    Claimant, Demand, Forecast, Grant, Holdings, KEPT_DEPTH, LARGE_INPUT_BYTES, LAST_INPUT_DELAY,
    MAX_BACKLOG_BYTES, MAX_READ_BYTES_PER_POLL, MAX_SHARED_REPLY_BYTES, ROOM_POLL, Room,
};
pub use self::monitors::{MAX_WATCHERS, MonitorEvent, Watcher};
pub use self::oldest_master::{HANDOVER_SPAN, Rank};
pub use self::shared::{CommandCount, Share, Shared};
pub use self::sources::Sources;
pub use self::spikes::{EVENTS, History};
pub use self::tag::{BatchId, CallId, ConnectionId, Purpose, Tag};
pub use self::topics::Topics;
pub use self::turn::{GatewayConfig, Turn, with_grace};
